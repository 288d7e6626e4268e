//! An issuer's commands, while T+1 servers show what was before a change, and are the first to answer.
//!
//! A receipt comes from one server, so honest ones can do that for a moment.

use std::{
    collections::HashMap,
    io::{self, BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use parmix_lab::Ports;

use crate::{
    corrections::lose_every_journal,
    federation::Federation,
    guide::Desk,
    office::{await_all_servers, issuer, new_vote, propose, start},
};

/// The last answer to each request, by its first line and its body.
type Answers = Arc<Mutex<HashMap<Vec<u8>, Vec<u8>>>>;

/// What stands in front of a server.
#[derive(Clone)]
enum Front {
    /// It delays the requests for this path.
    Slow(&'static str),
    /// It answers the requests for this path as it did the first time.
    Stuck(&'static str, Answers),
}

struct Vote {
    federation: Federation,
    organiser: Desk,
    answers: [Answers; 2],
    /// How many requests the fronts have taken and not yet answered.
    open: Arc<AtomicUsize>,
    _ports: Ports,
}

impl Vote {
    /// So many servers are `stuck` in their answers at `path`, and the others are slow there.
    fn new(path: &'static str, stuck: usize) -> Self {
        let (mut federation, mut ports) = (Federation::set_up_with("http", ""), Ports::default());
        let mut organiser = new_vote(&federation, "vote", toml::Table::new());
        propose(&mut organiser, 0, "");
        start(&mut federation, &organiser);
        organiser.follow("invite");

        let (answers, open) = (<[Answers; 2]>::default(), Arc::<AtomicUsize>::default());
        let servers = federation.nodes.iter_mut().zip(&federation.bodies).take(4);
        for (number, (node, body)) in servers.enumerate() {
            *node = None;
            let (public, inner) = (&body.get("URL")["http://".len()..], ports.reserve().unwrap());
            let settings = body.read("node/node.toml");
            let moved = settings.replace(&format!("\"{public}\""), &format!("\"{inner}\""));
            body.write("node/node.toml", &moved);
            let front = match answers[..stuck].get(number) {
                Some(answers) => Front::Stuck(path, answers.clone()),
                None => Front::Slow(path),
            };
            let (listener, open) = (TcpListener::bind(public).unwrap(), open.clone());
            thread::spawn(move || {
                for stream in listener.incoming().flatten() {
                    let (front, open) = (front.clone(), open.clone());
                    open.fetch_add(1, SeqCst);
                    thread::spawn(move || {
                        let _ = front.answer(&stream, inner);
                        open.fetch_sub(1, SeqCst);
                    });
                }
            });
            *node = Some(body.start("serve"));
        }
        federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
        Self { federation, organiser, answers, open, _ports: ports }
    }

    /// Has the stuck servers show a slot as it is now, from here on.
    fn stick_at(&self, slot: &serde_json::Value) {
        await_all_servers(&self.federation);
        for (answers, body) in self.answers.iter().zip(&self.federation.bodies) {
            answers.lock().unwrap().clear();
            body.wait_for(&format!(r#"curl "$AT/v1/members/{slot}" | grep halves"#));
        }
    }

    fn run(&self, code: i32, command: &str) -> serde_json::Value {
        issuer(&self.organiser, code, &format!("{command} --patience 500"))
    }
}

impl Front {
    fn answer(&self, mut stream: &TcpStream, server: SocketAddr) -> io::Result<()> {
        let (mut reader, mut head) = (BufReader::new(stream), String::new());
        while reader.read_line(&mut head)? > "\r\n".len() {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let ask = || {
            let (mut server, mut answer) = (TcpStream::connect(server)?, Vec::new());
            write!(server, "{}\r\nconnection: close\r\n\r\n", head.trim_end())?;
            server.write_all(&body)?;
            server.read_to_end(&mut answer).map(|_| answer)
        };
        let line = head.lines().next().unwrap_or_default();
        match self {
            Self::Slow(path) if line.contains(path) => thread::sleep(Duration::from_millis(500)),
            Self::Stuck(path, answers) if line.contains(path) => {
                let request = [line.as_bytes(), &body].concat();
                let known = answers.lock().unwrap().get(&request).cloned();
                let mut answer = known.map_or_else(ask, Ok)?;
                while answer.starts_with(b"HTTP/1.1 503") {
                    thread::sleep(Duration::from_millis(100));
                    answer = ask()?;
                }
                if !answer.is_empty() {
                    answers.lock().unwrap().insert(request, answer.clone());
                }
                return stream.write_all(&answer);
            }
            _ => {}
        }
        stream.write_all(&ask()?)
    }
}

#[test]
fn a_look_up_shows_a_revocation_that_has_just_been_put_back() {
    let mut vote = Vote::new("/v1/members/", 2);
    let slot = &vote.run(0, "revoke 3")["voter_number"];
    lose_every_journal(&mut vote.federation);
    vote.stick_at(slot);
    assert_eq!(vote.run(0, "look-up 3")["state"], "revoked");
}

#[test]
fn no_command_goes_by_what_was_before_a_change_that_was_confirmed() {
    let vote = Vote::new("/v1/members/", 2);
    let first = vote.run(0, "add eve --constituency North");
    vote.stick_at(&first["voter_number"]);
    vote.run(0, "revoke eve");
    let second = vote.run(0, "add eve --constituency North");
    assert_ne!(first["link"], second["link"], "a revoked code was given out as a new one");

    vote.run(0, "reissue eve");
    vote.run(3, "add eve --constituency North");
    vote.run(0, "paper eve");
    assert_eq!(vote.run(0, "look-up eve")["state"], "on-paper");
}

#[test]
fn a_liar_s_receipt_from_a_lost_board_does_not_pass_for_a_change_that_is_put_back() {
    let mut vote = Vote::new("/v1/changes", 1);
    vote.run(0, "revoke 3");
    let deadline = Instant::now() + Duration::from_secs(600);
    // A copy that a slow front still holds would put the change on the new board.
    while vote.answers[0].lock().unwrap().is_empty() || vote.open.load(SeqCst) > 0 {
        assert!(Instant::now() < deadline, "the liar never got the receipt, or a front is stuck");
        thread::sleep(Duration::from_millis(100));
    }
    lose_every_journal(&mut vote.federation);
    // The others still answer look-ups, and are no quorum.
    vote.federation.nodes[3..].fill_with(|| None);
    let said = vote.organiser.expect(0, "parmix issuer look-up 1 --patience 40");
    assert!(said.contains("had confirmed: 3 (voter number"), "{said}");
}
