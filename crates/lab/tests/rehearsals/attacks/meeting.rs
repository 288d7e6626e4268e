//! Many rounds on one register, and what a register costs between them.

use std::{fs, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use parmix_api::{Mirror, register::Opening};
use parmix_client::{Client, Issuer, Options, Outcome, RegisterClient};
use parmix_core::tuning::presence::BOARD_STALLED_MS;
use parmix_crypto::{MemberId, ServerId, sign::SigningKey};
use parmix_protocol::{
    Reason, Stage,
    ballot::Question,
    chain::NodeId,
    register::{Act, Call, Series, Wording},
};
use parmix_server::folder::Folder;
use parmix_system::unix_ms;
use serde_json::json;

use super::nodes::{MIB, Nodes, WITNESS, eventually};
use crate::harness::PATIENCE;

const VOTERS: u32 = 6;
const WINDOW_MS: u64 = 120_000;

struct Meeting {
    client: RegisterClient,
    series: Arc<Series>,
    issuer: Issuer,
    chair: SigningKey,
    questions: Vec<Question>,
    /// How far the nodes' clocks are ahead.
    ahead_ms: u64,
    rounds: Vec<Client>,
}

impl Meeting {
    /// Founds one more register on running nodes.
    fn found(nodes: &Nodes) -> Self {
        Self::of_members(nodes, 10)
    }

    fn of_members(nodes: &Nodes, members: u32) -> Self {
        let first = nodes.stage.round.manifest();
        let settings = json!({"members": members, "window_s": 60, "servers": first.servers.len(), "tolerate": first.tolerate, "repeat": 20,
                              "comment_bytes": 0, "questions": [{"options": 2, "max": 1}]});
        let sitting = nodes.stage.add_series(&serde_json::from_value(settings).unwrap()).unwrap();
        let options = Options { patience: PATIENCE, ..Options::default() };
        let meeting = Self {
            client: RegisterClient::new(sitting.register, vec![], options).unwrap(),
            series: sitting.series,
            issuer: sitting.issuer,
            chair: sitting.chair,
            questions: sitting.questions,
            ahead_ms: 0,
            rounds: Vec::new(),
        };
        (0..first.node_count()).for_each(|node| meeting.until_ready(nodes, node));
        meeting
    }

    fn until_ready(&self, nodes: &Nodes, node: usize) {
        eventually("a node had caught up, and knew every server's prekeys", || {
            let status = nodes.runtime.block_on(self.client.status(NodeId(node as u16))).ok()?;
            (status.caught_up && status.prekeys.len() == nodes.stage.round.server_count())
                .then_some(())
        });
    }

    fn call(&mut self, nodes: &Nodes) -> &Client {
        let (number, open_ms) = (self.rounds.len() as u32 + 1, unix_ms() + self.ahead_ms);
        let (title, questions) = (format!("Motion {number}").into(), self.questions.clone());
        let wording = Wording { title, description: None, questions };
        let call = Call::new(self.series.id(), number, open_ms, open_ms + WINDOW_MS, &wording);
        let round = nodes.runtime.block_on(self.client.call(call, &self.chair)).unwrap().unwrap();
        eventually("the round opened", || {
            let opened = nodes.runtime.block_on(self.client.opening()).ok()??;
            (opened.round == round.round().id()).then_some(())
        });
        self.rounds.push(round);
        self.rounds.last().unwrap()
    }

    fn ballot(&self, nodes: &Nodes, round: &Client, member: u32) -> Bytes {
        let line = self.client.register().line().as_round();
        let (key, form) =
            (nodes.runtime.block_on(round.key()).unwrap(), &round.round().manifest().form);
        let credential = self.issuer.credential(line, MemberId(member));
        credential.submission(key, &form.spoiled(), &[member as u8; 32]).unwrap()
    }

    /// Has the members vote in the last round that was called, and waits until node 0 has retired it.
    fn decide(&mut self, nodes: &Nodes) {
        let round = self.rounds.last().unwrap();
        let ballots = Vec::from_iter((0..VOTERS).map(|member| self.ballot(nodes, round, member)));
        let sent = ballots.into_iter().map(|ballot| round.submit(ballot, ServerId(0)));
        for outcome in nodes.runtime.block_on(futures::future::join_all(sent)) {
            assert!(matches!(outcome, Outcome::Receipt(_)), "{outcome:?}");
        }
        self.ahead_ms = round.round().manifest().times.cutoff_ms + 1000 - unix_ms();
        nodes.set_clocks(self.ahead_ms);
        let folder = Folder::new(nodes.path(0)).round(round.round().id());
        eventually("the round was retired", || folder.is_key_retired().then_some(()));
    }

    fn hold_a_vote(&mut self, nodes: &Nodes) {
        self.call(nodes);
        self.decide(nodes);
    }

    /// Deletes these folders of the register and of each of its rounds.
    fn lose(&self, nodes: &Nodes, node: usize, names: &[&str]) {
        let folder = Folder::new(nodes.path(node));
        let rounds = self.rounds.iter().map(|it| folder.round(it.round().id()).path().to_owned());
        for dir in rounds.chain([folder.register(self.client.register().id()).path().to_owned()]) {
            names.iter().for_each(|name| drop(fs::remove_dir_all(dir.join(name))));
        }
    }

    /// Requires that a node has verified every round, and has none of their secrets.
    fn until_all_verified(&self, nodes: &mut Nodes, node: usize) {
        for round in &self.rounds {
            let folder = Folder::new(nodes.path(node)).round(round.round().id());
            let status = eventually("a node had verified a round and retired it", || {
                assert_eq!(nodes.ended(), None);
                let status = nodes.runtime.block_on(round.status(NodeId(node as u16))).ok()?;
                (status.mirror == Mirror::Verified && folder.is_secret_gone()).then_some(status)
            });
            assert_eq!((status.stage, status.inputs), (Stage::Published, VOTERS));
        }
    }
}

fn running(mut nodes: Nodes) -> Nodes {
    (0..nodes.stage.round.manifest().node_count()).for_each(|node| nodes.start(node));
    nodes.until_status(0, |status| status.stage == Stage::Ready);
    nodes
}

#[test]
fn a_server_that_is_killed_emptied_and_restored_in_a_meeting_ends_with_every_record() {
    let mut nodes = running(Nodes::new());
    let mut meeting = Meeting::found(&nodes);
    meeting.hold_a_vote(&nodes);

    // It dies in one vote, misses the next, and returns in the third.
    meeting.call(&nodes);
    nodes.kill(3);
    meeting.decide(&nodes);
    meeting.hold_a_vote(&nodes);
    meeting.call(&nodes);
    nodes.start(3);
    meeting.decide(&nodes);
    for lost in [&["data"][..], &["data", "journal", "secrets"]] {
        nodes.kill(3);
        meeting.lose(&nodes, 3, lost);
        nodes.start(3);
        meeting.hold_a_vote(&nodes);
    }

    // Without server 2, the key and the board both need it.
    meeting.until_ready(&nodes, 3);
    meeting.until_all_verified(&mut nodes, 3);
    nodes.kill(2);
    meeting.hold_a_vote(&nodes);
    meeting.until_all_verified(&mut nodes, 3);

    // Alone, it serves every record from its disk, and has replayed none of them to start.
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    nodes.start(3);
    meeting.until_all_verified(&mut nodes, 3);
    for round in &meeting.rounds {
        let (dir, id) = (nodes.path(round.round().id()), round.round().id());
        nodes.runtime.block_on(round.fetch_record(NodeId(3), &dir, |_| ())).unwrap();
        parmix_record::verify(&dir, Some(id), |_, _, _| ()).unwrap();
        assert!(!nodes.log(3).contains(&format!("{id:.12}")), "{}", nodes.log(3));
    }
}

#[test]
fn a_waiting_page_hears_of_the_opening_the_close_and_the_result_and_a_late_ballot_of_its_reason() {
    let mut nodes = running(Nodes::new());
    let mut meeting = Meeting::found(&nodes);
    let register = meeting.client.register().clone();
    let url = format!("{}/registers/{}", register.node(NodeId(0)).unwrap().url, register.name());
    let wait = |query: &str| {
        let url = format!("{url}/v1/opening?{query}");
        nodes.runtime.spawn(async {
            let answer = reqwest::get(url).await.unwrap().bytes().await.unwrap();
            serde_json::from_slice::<Opening>(&answer).unwrap()
        })
    };
    let heard = |waiting| {
        let news: Result<Opening, _> = nodes.runtime.block_on(waiting);
        news.map(|it| (it.stage, it.news, it.receipt.is_some(), it.close.is_some())).unwrap()
    };

    let waiting: tokio::task::JoinHandle<Opening> = wait("after=0");
    let round = meeting.call(&nodes).round().clone();
    assert_eq!(heard(waiting), (1, Opening::OPEN, true, false));
    let waiting = wait("after=1&news=0");
    // A shorter wait ends while that one goes on.
    assert_eq!(heard(wait("after=1&news=0&wait_ms=100")), (1, Opening::OPEN, false, false));
    let close = Act::Close { round: round.id(), close_ms: round.manifest().times.close_ms - 1000 };
    let closed =
        nodes.runtime.block_on(meeting.client.post(&close.sign(register.id(), &meeting.chair)));
    assert!(matches!(closed, Outcome::Receipt(_)), "{closed:?}");
    assert_eq!(heard(waiting), (1, Opening::CLOSED, false, true));
    let waiting = wait("after=1&news=1");
    meeting.decide(&nodes);
    assert_eq!(heard(waiting), (1, Opening::ENDED, false, true));

    // After a restart the round is only on the disk.
    let late = meeting.ballot(&nodes, &meeting.rounds[0], VOTERS);
    (0..=WITNESS).for_each(|node| nodes.kill(node));
    (0..=WITNESS).for_each(|node| nodes.start(node));
    let outcome = nodes.runtime.block_on(meeting.rounds[0].submit(late, ServerId(0)));
    assert!(matches!(outcome, Outcome::Refused(Reason::Closed)), "{outcome:?}");
}

#[test]
fn a_round_that_waits_its_turn_does_not_call_a_board_stalled_that_is_busy_with_another() {
    let nodes = running(Nodes::new());
    let mut meeting = Meeting::of_members(&nodes, 1000);
    meeting.call(&nodes);
    let wording = Wording {
        title: "Next".to_owned().into(),
        description: None,
        questions: meeting.questions.clone(),
    };
    let call = Call::new(meeting.series.id(), 2, unix_ms(), unix_ms() + 3 * WINDOW_MS, &wording);
    let next = nodes.runtime.block_on(meeting.client.call(call, &meeting.chair)).unwrap().unwrap();
    let status = || nodes.runtime.block_on(next.status(NodeId(0)));
    eventually("the next round had its key", || {
        status().ok().filter(|it| it.stage == Stage::Ready)
    });

    // A hundred ballots a second leave the board no rest.
    let (open, until_ms) = (&meeting.rounds[0], unix_ms() + BOARD_STALLED_MS + 2000);
    for member in (0..1000).take_while(|_| unix_ms() < until_ms) {
        let (client, ballot) = (open.clone(), meeting.ballot(&nodes, open, member));
        nodes.runtime.spawn(async move { client.submit(ballot, ServerId(0)).await });
        thread::sleep(Duration::from_millis(10));
    }
    let status = status().unwrap();
    assert!(status.ready && status.stalled.is_none(), "{status:?}");
}

/// That is one more register with an approved series, on one of eleven nodes.
#[test]
fn a_register_that_waits_costs_a_node_under_ten_mib() {
    const REGISTERS: u64 = 8;
    const WATCHED: Duration = Duration::from_secs(5);
    let nodes = running(Nodes::with(json!({"servers": 9, "tolerate": 3})));
    let peak_bytes = || {
        // This is the length of a measurement, and waits for nothing.
        thread::sleep(WATCHED);
        nodes.usage(0).peak_rss_bytes
    };
    let before = peak_bytes();
    (0..REGISTERS).for_each(|_| drop(Meeting::found(&nodes)));
    let each = (peak_bytes() - before) / REGISTERS;
    assert!(each < 10 * MIB, "each register takes {each} bytes");
}
