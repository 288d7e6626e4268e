//! The rehearsal itself: what it leaves behind, and how it drives nodes that it did not start.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpStream,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use parmix_lab::{Ports, generate::Shape, summary::Summary};
use parmix_protocol::Round;
use parmix_system::unix_ms;
use rustix::{
    process::{Signal, kill_process},
    thread::sched_getaffinity,
};
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{
    PARMIX, children, cluster_permit, eventually, folder, lab, parmix, play, rehearse, small,
};

/// A process that is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// The state, as one letter, of each live node whose folder is under `dir`.
fn nodes_under(dir: &Path) -> Vec<char> {
    let state = |process: fs::DirEntry| {
        let read = |file| fs::read_to_string(process.path().join(file)).ok();
        read("cmdline").filter(|line| line.contains(&format!("serve\0{}", dir.display())))?;
        read("stat")?.rsplit(") ").next()?.chars().next()
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(state).collect()
}

#[test]
fn a_rehearsal_that_is_killed_leaves_no_node_behind_not_even_a_paused_one() {
    let (dir, _permit) = (folder(), cluster_permit());
    let (workload, out) = (dir.path().join("workload"), dir.path().join("out"));
    let pause =
        serde_json::from_value(json!({"after": "open", "server": 0, "do": "pause"})).unwrap();
    Shape { window_s: 3600.0, ..small() }.write_with(&workload, vec![pause]).unwrap();
    let mut command = lab();
    command.arg("rehearse").arg(workload).arg("--out").arg(&out).stderr(Stdio::null());
    let mut rehearsal = Running(command.spawn().unwrap());
    eventually("a node was paused", || {
        assert!(rehearsal.0.try_wait().unwrap().is_none());
        nodes_under(&out).contains(&'T').then_some(())
    });
    assert_eq!(nodes_under(&out).len(), 11);
    drop(rehearsal);
    eventually("every node ended", || nodes_under(&out).is_empty().then_some(()));
}

fn of_five_nodes() -> Shape {
    Shape { servers: 4, tolerate: 1, submissions: 50, batches: Some(2), ..small() }
}

/// Prepares and starts five nodes, each as its own machine would, and prepares a folder for each of the `clients`.
fn start_apart(dir: &TempDir, shape: &Shape, ports: &mut Ports, clients: &[&str]) -> Vec<Running> {
    shape.write(&dir.path().join("workload")).unwrap();
    let first_port = ports.reserve_run(15).unwrap().port();
    let open_at = unix_ms() / 1000 + if shape.browsers { 25 } else { 20 };
    let prepare = |out: &str, only: &str| {
        let line = format!(
            "rehearse workload --out {out} --prepare --hosts 127.0.0.1 --seed test \
             --first-port {first_port} --open-at {open_at} --only {only}"
        );
        let output = lab().current_dir(dir).args(line.split_whitespace()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    let start = |node: usize| {
        prepare(&format!("host-{node}"), &node.to_string());
        let folder = dir.path().join(format!("host-{node}/nodes/{node}"));
        Running(parmix().arg("serve").arg(folder).stderr(Stdio::null()).spawn().unwrap())
    };
    let nodes: Vec<_> = (0..5).map(start).collect();
    clients.iter().for_each(|out| prepare(out, "--roll roll.bin"));
    nodes
}

#[test]
fn machines_that_each_prepare_their_own_node_make_one_round_that_clients_attach_to() {
    let (dir, _permit) = (folder(), cluster_permit());
    let mut ports = Ports::default();
    let nodes = start_apart(&dir, &of_five_nodes(), &mut ports, &["out", "onlooker"]);

    // To a second rehearsal that sends nothing, the first one's ballots are stuffed.
    fs::copy(dir.path().join("workload/round.json"), dir.path().join("round.json")).unwrap();
    fs::write(dir.path().join("clients.jsonl"), "").unwrap();
    let mut onlooker = lab();
    onlooker.current_dir(&dir).args(["rehearse", ".", "--out", "onlooker", "--attach"]);
    let onlooker = thread::spawn(move || onlooker.output().unwrap());

    let played = play(dir, &["--attach"]).published();
    let onlooker = onlooker.join().unwrap();
    drop(nodes);
    let said = String::from_utf8_lossy(&onlooker.stdout);
    assert!(
        !onlooker.status.success() && said.contains("an input was sent by no client"),
        "{said}"
    );
    let costs = &played.summary.costs;
    assert!(costs.window_cpu_s > 0.0 && costs.peak_rss_mib > 0.0 && costs.received_mib > 0.0);
    assert!(played.lines("shuffles.jsonl").len() >= 2 * 4);
}

#[test]
fn players_send_each_request_once_and_a_judge_that_misses_reports_gives_no_verdict() {
    let (dir, _permit) = (folder(), cluster_permit());
    let mut ports = Ports::default();
    let nodes = start_apart(&dir, &of_five_nodes(), &mut ports, &["out", "player", "forsaken"]);
    let [judge, other_judge] = [(); 2].map(|()| ports.reserve().unwrap().to_string());
    let attach = |flags: String| {
        let mut lab = lab();
        lab.current_dir(&dir).args(["rehearse", "workload", "--attach"]).args(flags.split(' '));
        thread::spawn(move || lab.output().unwrap())
    };
    let players = [0, 1].map(|it| attach(format!("--out player --part {it}/2 --judge {judge}")));

    // The other judge's only player calls, and then reports nothing.
    let forsaken = attach(format!("--out forsaken --players 1 --listen {other_judge}"));
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let round = Round::parse(read("out/manifest.json").as_bytes()).unwrap().id();
    let requests = read("workload/clients.jsonl").lines().count() as u64;
    let greeting = json!({"round": round, "requests": requests, "part": {"number": 0, "of": 1}});
    let call = eventually("the judge listened", || TcpStream::connect(&other_judge).ok());
    serde_json::to_writer(call, &greeting).unwrap();

    let played = play(dir, &["--attach", "--players", "2", "--listen", &judge]).published();
    let forsaken = forsaken.join().unwrap();
    drop(nodes);
    let said = String::from_utf8_lossy(&forsaken.stderr);
    assert!(!forsaken.status.success() && said.contains("cannot be judged"), "{said}");
    assert!(players.into_iter().all(|player| player.join().unwrap().status.success()));
    let history = played.lines("history.jsonl");
    let mut ids = Vec::from_iter(history.iter().map(|line| line["id"].as_u64().unwrap()));
    ids.sort_unstable();
    assert!(ids.into_iter().eq(0..requests));
    let counts = played.summary.requests;
    assert_eq!((played.summary.inputs, counts.receipt + counts.refused), (50, history.len()));
}

#[test]
fn players_can_be_browsers_and_the_judge_hears_whether_each_kept_up() {
    let (dir, _permit) = (folder(), cluster_permit());
    let mut ports = Ports::default();
    let shape = Shape { browsers: true, think_s: 2.0, last_ms: 1000, ..of_five_nodes() };
    let nodes = start_apart(&dir, &shape, &mut ports, &["out", "player-0", "player-1"]);
    let judge = ports.reserve().unwrap().to_string();
    let start = |part| {
        let line = format!("rehearse workload --attach --out player-{part} --part {part}/2");
        let mut lab = lab();
        lab.current_dir(&dir).args(line.split(' ')).args(["--judge", &judge]);
        Running(lab.stdout(Stdio::null()).spawn().unwrap())
    };
    let mut players = [0, 1].map(start);
    let mut judging = lab();
    judging.current_dir(&dir).args(["rehearse", "workload", "--attach", "--out", "out"]);
    let judging = judging.args(["--players", "2", "--listen", &judge]).stdout(Stdio::null());
    let mut judging = Running(judging.spawn().unwrap());

    // The second player's browsers stand still for the first two seconds of the window.
    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let open_ms =
        Round::parse(read("out/manifest.json").as_bytes()).unwrap().manifest().times.open_ms;
    let browsers = eventually("the browsers began", || {
        Some(children(players[1].0.id(), "browsers")).filter(|found| !found.is_empty())
    });
    for (after_ms, signal) in [(0, Signal::STOP), (2000, Signal::CONT)] {
        thread::sleep(Duration::from_millis((open_ms + after_ms).saturating_sub(unix_ms())));
        browsers.iter().for_each(|&process| kill_process(process, signal).unwrap());
    }

    assert_eq!(judging.0.wait().unwrap().code(), Some(5), "the run is void");
    drop(nodes);
    assert!(players.iter_mut().all(|player| player.0.wait().unwrap().success()));
    let summary: Summary = serde_json::from_str(&read("out/summary.json")).unwrap();
    let (counts, generator) = (summary.requests, summary.generator.unwrap());
    assert!(summary.broken.is_empty(), "{:?}", summary.broken);
    assert_eq!(counts.receipt + counts.refused, read("workload/clients.jsonl").lines().count());
    assert!(summary.inputs > 0 && summary.connections_per_member >= Some(1.0));
    assert_eq!(generator.processes, 2);
    assert!(generator.starved_by_process[1].waited_ms(0.0, 3000.0) > 0.0);
    assert!(summary.send_lag_ms.unwrap().max > 50.0);
}

#[test]
fn distance_between_nodes_delays_every_receipt_and_lasts_through_a_cut() {
    let shape = Shape { servers: 4, tolerate: 1, submissions: 50, batches: Some(2), ..small() };
    let cut = json!({"after": "open", "at_ms": 500, "for_ms": 1000, "server": 1, "do": "cut"});
    let played =
        rehearse(&Shape { node_round_trip_ms: 100.0, tidy: true, ..shape }, [cut]).published();
    // A block needs a proposal and two rounds of votes.
    for line in played.lines("history.jsonl") {
        assert!(
            line["done_ms"].as_f64().unwrap() - line["sent_ms"].as_f64().unwrap() >= 150.0,
            "{line}"
        );
    }
}

#[test]
fn a_server_has_its_cores_to_itself_and_more_than_the_host_has_are_refused() {
    let (dir, _permit) = (folder(), cluster_permit());
    let start = |cores| {
        let shape = Shape { servers: 1, tolerate: 0, submissions: 1, window_s: 3600.0, ..small() };
        Shape { server_cores: vec![cores], ..shape }.write(&dir.path().join("workload")).unwrap();
        let mut command = lab();
        command.current_dir(&dir).args(["rehearse", "workload", "--out", "out"]);
        Running(command.stderr(Stdio::null()).spawn().unwrap())
    };
    let all = sched_getaffinity(None).unwrap().count();
    assert_eq!(start(all as usize).0.wait().unwrap().code(), Some(1));

    let rehearsal = start(1);
    eventually("the round began", || dir.path().join("out/history.jsonl").exists().then_some(()));
    let mut counts = Vec::new();
    for node in children(rehearsal.0.id(), "serve") {
        counts.push(sched_getaffinity(Some(node)).unwrap().count());
    }
    counts.sort_unstable();
    assert_eq!(counts, [1, all - 1], "the cores of the server and of the witness");
}

#[test]
fn a_workload_that_does_not_fit_its_round_is_refused_before_any_node_starts() {
    let dir = folder();
    small().write(dir.path()).unwrap();
    let request =
        json!({"id": 41, "at_ms": 0, "via": 0, "do": "submit", "member": 0, "choices": [[3], []]});
    fs::write(dir.path().join("clients.jsonl"), request.to_string()).unwrap();
    let output = lab().current_dir(&dir).args(["rehearse", ".", "--out", "out"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains("41") && said.contains("no option 4"),
        "{said}"
    );
    assert!(!dir.path().join("out").exists());
}

#[test]
fn a_person_can_vote_in_the_demo_with_the_link_that_it_prints() {
    let (dir, _permit) = (folder(), cluster_permit());
    let mut demo = lab();
    demo.current_dir(&dir).args(["demo", "--submissions", "20", "--open", "0.25"]);
    demo.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut demo = Running(demo.spawn().unwrap());
    let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut after = |words| lines.find_map(|line| Some(line.split_once(words)?.1.to_owned()));
    let (node, link) = (after("Follow it at ").unwrap(), after(": vote at ").unwrap());

    let answers = ["--answer", "1", "--answer", "", "--answer", "5,3", "--comment", "I was here"];
    let cast = parmix()
        .current_dir(&dir)
        .args(["submit", &link, "--url", &node])
        .args(answers)
        .args(["--local", "Uma"])
        .output()
        .unwrap();
    assert!(cast.status.success(), "{}", String::from_utf8_lossy(&cast.stderr));

    let rest = lines.collect::<Vec<_>>().join("\n");
    assert!(demo.0.wait().unwrap().success(), "{rest}");
    for said in [
        "The Islands: Who should be your delegate?  Elected: ",
        "Anonymity",
        "Coastal Region fell silent",
        "Lakes Region offered a false",
    ] {
        assert!(rest.contains(said), "{rest}");
    }
    let outputs = fs::read_to_string(dir.path().join("out/demo/output.jsonl")).unwrap();
    assert!(outputs.contains(r#""choices":[[0],[],[4,2]]"#));
    assert!(outputs.contains(r#""comment":"I was here""#));
}

#[test]
fn the_clients_example_sends_a_message_and_reads_it_among_the_others() {
    let (dir, _permit) = (folder(), cluster_permit());
    let mut demo = lab();
    demo.current_dir(&dir).args(["demo", "--messages", "--submissions", "20", "--open", "0.25"]);
    demo.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut demo = Running(demo.spawn().unwrap());
    let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut after = |words| lines.find_map(|line| Some(line.split_once(words)?.1.to_owned()));
    let (node, link) = (after("Follow it at ").unwrap(), after(": vote at ").unwrap());

    fs::write(dir.path().join("link.txt"), link).unwrap();
    let example = Command::new(PARMIX.with_file_name("examples/message"))
        .args([&node, "I was here"])
        .stdin(fs::File::open(dir.path().join("link.txt")).unwrap())
        .output()
        .unwrap();
    assert!(example.status.success(), "{}", String::from_utf8_lossy(&example.stderr));
    let messages = String::from_utf8(example.stdout).unwrap();
    assert!(messages.lines().count() > 10 && messages.lines().any(|it| it == "I was here"));
}
