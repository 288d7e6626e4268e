//! `vectors/delivery.json`. `UPDATE_VECTORS=1 cargo test -p parmix-client --test policy` writes it anew.

use std::{collections::BTreeMap, env, fs, path::Path};

use parmix_client::schedule::{Plan, Schedule};
use parmix_crypto::ServerId;
use serde_json::{Value, json};

const RANDOM: [u16; 7] = [0, 999, 500, 250, 731, 64, 880];

#[derive(Clone, Copy)]
enum Event {
    Failed(usize),
    Refused(usize, &'static str),
    Close(i64),
    Held(i64),
    Timer,
}

/// What a server does with each request, and after how long.
#[derive(Clone, Copy)]
enum Server {
    Silent,
    /// It says that it holds the ballot, and no more.
    Holds(i64),
    Fails(i64),
    Refuses(i64, &'static str),
}

struct Case {
    name: &'static str,
    servers: Vec<Server>,
    threshold: usize,
    closing_ms: i64,
    hedge_ms: i64,
    is_sparing: bool,
    close_ms: Option<i64>,
    /// When the close moves, and where to.
    moves: Vec<(i64, i64)>,
    /// Timers fire only at multiples of this.
    tick_ms: i64,
    until_ms: i64,
}

fn case(name: &'static str, servers: &[Server], close_ms: Option<i64>, until_ms: i64) -> Case {
    Case {
        name,
        servers: servers.into(),
        threshold: 4,
        closing_ms: 10_000,
        hedge_ms: 300,
        is_sparing: false,
        close_ms,
        moves: vec![],
        tick_ms: 1,
        until_ms,
    }
}

fn cases() -> Vec<Case> {
    use Server::{Fails, Holds, Refuses, Silent};
    let (silent, down, closed) = ([Silent; 9], [Fails(7); 9], Refuses(41, "closed"));
    let liar = |reason| Refuses(3, reason);
    let three_silent = [Silent, Silent, Silent, closed, closed, Silent, closed, closed, closed];
    let liars = [liar("closed"), liar("closed"), liar("closed"), Silent, Fails(90), Silent, Silent];
    let differing = [liar("malformed"), liar("revoked"), Silent, closed, closed, closed, closed];
    let sparing = |case| Case { hedge_ms: 1000, is_sparing: true, ..case };
    vec![
        case("silence, long before the close", &silent, Some(3_600_000), 29_000),
        case("every server is down, with no close", &down, None, 20_000),
        case("silence across the close", &silent, Some(6000), 19_000),
        case("every server is down across the close", &down, Some(5000), 12_000),
        case("cast after the close", &silent, Some(-2000), 5000),
        case("refused by all", &[closed; 9], Some(60_000), 5000),
        case("refused beside silent servers", &three_silent, Some(60_000), 5000),
        case("three liars refuse alike", &liars, Some(60_000), 20_000),
        case("liars refuse for other reasons", &differing, Some(60_000), 9000),
        Case {
            hedge_ms: 1000,
            ..case("a look-up beside silent servers", &three_silent, None, 9000)
        },
        Case {
            closing_ms: 4000,
            ..case("a short period, cast at the close", &silent, Some(0), 4000)
        },
        Case { tick_ms: 1000, ..case("timers fire once a second", &down, Some(2500), 9000) },
        Case { tick_ms: 20_000, ..case("the device sleeps", &down, Some(2500), 20_100) },
        Case {
            moves: vec![(5003, 1000)],
            ..case("a server tells a later time", &down, Some(600_000), 9000)
        },
        Case { moves: vec![(3001, 15_000)], ..case("an extension", &down, Some(-500), 18_000) },
        Case { threshold: 1, ..case("one server", &[Silent], Some(5000), 20_000) },
        Case {
            threshold: 2,
            closing_ms: 3_600_000,
            ..case("a long period", &[Fails(7); 4], Some(9000), 29_000)
        },
        case("every server holds it, across the close", &[Holds(50); 9], Some(6000), 12_000),
        sparing(case("a first look-up in silence", &silent, None, 90_000)),
        sparing(case("a first look-up that is turned away", &down, None, 90_000)),
        sparing(case("a first look-up across the close", &down, Some(1500), 6000)),
        sparing(case("a first look-up that is refused", &three_silent, None, 9000)),
    ]
}

fn play(case: &Case) -> Value {
    let Case { threshold, closing_ms, hedge_ms, close_ms, tick_ms, .. } = *case;
    let order = Vec::from_iter((0..case.servers.len() as u16).map(ServerId));
    let mut schedule = Schedule::new(Plan { order, threshold, closing_ms, hedge_ms });
    if case.is_sparing {
        schedule = schedule.sparing();
    }
    close_ms.inspect(|&close_ms| schedule.set_close(close_ms));
    // By time, and then by the number of the request.
    let mut coming = BTreeMap::new();
    coming.extend(case.moves.iter().map(|&(at, to)| ((at, usize::MAX), Event::Close(to))));
    let (mut random, mut steps) = (RANDOM.into_iter().cycle(), Vec::new());
    let (mut now_ms, mut event) = (0, Event::Timer);
    while now_ms <= case.until_ms {
        let mut step = match event {
            Event::Timer => json!({"event": "timer"}),
            Event::Close(close_ms) => {
                schedule.set_close(close_ms);
                json!({"event": "close", "close_ms": close_ms})
            }
            Event::Held(grace_ms) => {
                schedule.set_grace(grace_ms);
                json!({"event": "held", "grace_ms": grace_ms})
            }
            Event::Failed(request) => {
                schedule.failed(request);
                json!({"event": "failed", "request": request})
            }
            Event::Refused(request, reason) => {
                let is_final = schedule.refused(now_ms, request, reason);
                json!({"event": "refused", "request": request, "reason": reason, "final": is_final})
            }
        };
        step["at_ms"] = json!(now_ms);
        if step["final"] == true {
            steps.push(step);
            break;
        }
        let requests = schedule.poll(now_ms, || random.next().unwrap());
        for request in &requests {
            coming.retain(|&(_, number), _| Some(number) != request.replaces);
            let (took_ms, answer) = match case.servers[request.server.index()] {
                Server::Silent => continue,
                Server::Holds(ms) => (ms, Event::Held(300)),
                Server::Fails(ms) => (ms, Event::Failed(request.number)),
                Server::Refuses(ms, reason) => (ms, Event::Refused(request.number, reason)),
            };
            coming.insert((now_ms + took_ms, request.number), answer);
        }
        step["ask"] = requests.iter().map(|it| it.server.0).collect();
        step["cancel"] = requests.iter().filter_map(|it| it.replaces).collect();
        step["wake_ms"] = json!(schedule.wake_ms());
        steps.push(step);

        let timer_ms = (schedule.wake_ms() + tick_ms - 1) / tick_ms * tick_ms;
        (now_ms, event) = match coming.first_entry().filter(|first| first.key().0 <= timer_ms) {
            Some(first) => (first.key().0, first.remove()),
            None => (timer_ms, Event::Timer),
        };
    }
    json!({
        "name": case.name, "servers": case.servers.len(), "threshold": threshold, "closing_ms": closing_ms,
        "hedge_ms": hedge_ms, "sparing": case.is_sparing, "close_ms": close_ms, "random": RANDOM, "steps": steps,
    })
}

#[test]
fn the_schedule_gives_the_traces_of_the_vectors() {
    let traces = json!({"traces": Vec::from_iter(cases().iter().map(play))});
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/delivery.json");
    if env::var_os("UPDATE_VECTORS").is_some() {
        // One step to a line.
        let text = traces.to_string().replace("},{", "},\n{").replace("[{", "[\n{");
        fs::write(&path, text + "\n").unwrap();
    }
    assert!(fs::read_to_string(path).unwrap().parse::<Value>().unwrap() == traces);
}
