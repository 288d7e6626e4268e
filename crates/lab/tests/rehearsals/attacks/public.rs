//! Denial-of-service tests of one server's ports. Attackers have loopback addresses of their own.
//!
//! The nodes may open only 1024 files, which keeps the floods small and is what some systems give.

use std::{
    fs, io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parmix_api::bundle::{self, Frame};
use parmix_client::{Client, Outcome};
use parmix_crypto::MemberId;
use parmix_port::tls::Tls;
use parmix_protocol::{Reason, Receipt, Refusal, Round, Signed, Stage, federation::round_name};
use parmix_system::unix_ms;
use reqwest::StatusCode;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::JoinSet,
};

use super::nodes::{MIB, Nodes, eventually};

const OPEN_FILES: usize = 1024;
const MOST_MEMORY: u64 = 150 * MIB;

fn with_few_files() -> Nodes {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    let mut nodes = Nodes::new();
    nodes.prelude = format!("ulimit -n {OPEN_FILES}");
    nodes
}

/// Nodes whose operator has listed the attackers, and members, as senders of bundles.
fn taking_bundles_from_all() -> Nodes {
    let nodes = with_few_files();
    let mut settings = nodes.settings(0);
    settings.port.bundles_from = vec!["127.0.0.0/8".parse().unwrap()];
    nodes.configure(0, &settings);
    nodes
}

async fn connect(attacker: u16, target: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(4096)?;
    let [high, low] = attacker.to_be_bytes();
    socket.bind(([127, 1, high, low], 0).into())?;
    socket.connect(target).await
}

fn post(nodes: &Nodes, path: &str, declared_len: usize, body: &[u8]) -> Vec<u8> {
    post_in(&nodes.stage.round, path, declared_len, body)
}

fn post_in(round: &Round, path: &str, declared_len: usize, body: &[u8]) -> Vec<u8> {
    let path = format!("/rounds/{}{path}", round_name(round.manifest().nonce));
    let head = format!("POST {path} HTTP/1.1\r\nhost: x\r\ncontent-length: {declared_len}\r\n\r\n");
    [head.as_bytes(), body].concat()
}

/// Connections that send one of `openings` each, and then neither send nor read.
fn stall(nodes: &Nodes, target: SocketAddr, count: usize, openings: &[&[u8]]) -> Vec<TcpStream> {
    let open = |(number, opening): (usize, &&[u8])| {
        nodes.runtime.block_on(async {
            let mut stream = connect(number as u16 % 8, target).await.unwrap();
            // The node may have hung up already.
            let _ = stream.write_all(opening).await;
            stream
        })
    };
    openings.iter().cycle().take(count).enumerate().map(open).collect()
}

/// A member who knows only one server, and takes "busy" for an answer.
struct Member<'a> {
    nodes: &'a Nodes,
    url: String,
}

impl Member<'_> {
    /// Each request has a new connection.
    fn ask(&self, path: &str, body: Option<Bytes>) -> Bytes {
        let http = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        let (http, url) = (http.build().unwrap(), format!("{}{path}", self.url));
        eventually("an honest request was answered", || {
            let request = body.clone().map_or(http.get(&url), |body| http.post(&url).body(body));
            let (status, answer) = self.nodes.runtime.block_on(async {
                let response = request.timeout(Duration::from_secs(50)).send().await.unwrap();
                (response.status(), response.bytes().await.unwrap())
            });
            let said = String::from_utf8_lossy(&answer);
            // A slow machine can make the board late, but never makes a node busy.
            let is_late = status == StatusCode::SERVICE_UNAVAILABLE && !said.contains("busy");
            assert!(status.is_success() || is_late, "{path}: {status} {said}");
            status.is_success().then_some(answer)
        })
    }

    fn votes(&self) {
        let receipt = self.ask("/v1/submissions", Some(self.nodes.ballot()));
        self.nodes.keep(Outcome::Receipt(Receipt::from_bytes(&receipt).unwrap()));
    }
}

/// A connection whose submission waits for the board cannot be evicted.
#[test]
fn one_address_cannot_take_every_connection_by_waiting_in_two_stalled_rounds() {
    let mut nodes = with_few_files();
    nodes.open();
    let settings =
        json!({"members": 10, "window_s": 7200, "servers": 4, "tolerate": 1, "comment_bytes": 10});
    let settings = serde_json::from_value(settings).unwrap();
    let (second, issuer) = nodes.stage.add_round(&settings, unix_ms(), &<_>::default()).unwrap();
    let client = Client::new(second.clone(), vec![], <_>::default()).unwrap();
    let key = eventually("it had a key", || nodes.runtime.block_on(client.key()).ok());
    let (credential, spoiled) =
        (issuer.credential(second.id(), MemberId(0)), second.manifest().form.spoiled());
    let ballots = [nodes.ballot(), credential.submission(key, &spoiled, &[1; 32]).unwrap()];
    [3, 4].into_iter().for_each(|node| nodes.kill(node));

    let (target, mut held) = (nodes.settings(0).listen.http, Vec::new());
    for (round, ballot) in [&nodes.stage.round, &second].into_iter().zip(ballots) {
        let request = post_in(round, "/v1/submissions", ballot.len(), &ballot);
        let open = async |_| {
            let mut stream = connect(0, target).await.unwrap();
            let _ = stream.write_all(&request).await;
            stream
        };
        let streams = Vec::from_iter((0..OPEN_FILES / 4).map(|n| nodes.runtime.block_on(open(n))));
        // The last is told "busy", or is dropped.
        nodes.runtime.block_on(streams.last().unwrap().readable()).unwrap();
        held.push(streams);
    }
    Member { nodes: &nodes, url: nodes.url(0) }.ask("/v1/key", None);
}

#[test]
fn stalled_connections_on_every_port_keep_no_member_out_and_do_not_stop_the_mix() {
    let mut nodes = with_few_files();
    nodes.open();
    let listen = nodes.settings(0).listen;
    let member = Member { nodes: &nodes, url: nodes.url(0) };
    (0..8).for_each(|_| member.votes());

    let downloads =
        format!("GET {}/v1/blocks?from=1 HTTP/1.1\r\nhost: x\r\n\r\n", nodes.prefix()).repeat(300);
    let readers = stall(&nodes, listen.http, 96, &[downloads.as_bytes()]);
    // Each connection has had an answer or a "busy". Further answers will fill its buffers.
    readers.iter().for_each(|reader| nodes.runtime.block_on(reader.readable()).unwrap());
    for _ in 0..8 {
        member.votes();
        member.ask("/v1/blocks?from=1", None);
    }

    let long_head = [b"GET / HTTP/1.1\r\nx: ", &[b'x'; 15_000][..]].concat();
    let half_body = post(&nodes, "/v1/submissions", 400, &[0; 200]);
    let openings = [&[][..], b"POST /v1/sub", &long_head, &half_body];
    let _stalled = [listen.http, listen.blobs].map(|port| stall(&nodes, port, 1100, &openings));
    let junk = [b"", &b"\xff\xff\xff\x7f"[..], &long_head];
    let _on_the_board = stall(&nodes, listen.board, 400, &junk);
    let named = junk.map(|junk| [&nodes.stage.round.id().0.0, junk].concat());
    let _in_the_handshake = stall(&nodes, listen.board, 400, &named.each_ref().map(Vec::as_slice));
    (0..8).for_each(|_| member.votes());
    nodes.finish(0);
    assert!(nodes.peak_memory(0) < MOST_MEMORY, "{}", nodes.peak_memory(0));
}

#[test]
fn stalled_tls_handshakes_keep_no_member_out() {
    let mut nodes = with_few_files();
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, key) = (nodes.path("certificate.pem"), nodes.path("key.pem"));
    fs::write(&certificate, certified.cert.pem()).unwrap();
    fs::write(&key, certified.signing_key.serialize_pem()).unwrap();
    let mut settings = nodes.settings(3);
    settings.tls = Some(Tls::Files { certificate, key });
    nodes.configure(3, &settings);
    nodes.open();
    let member = Member { nodes: &nodes, url: nodes.url(3).replace("http:", "https:") };
    member.votes();

    // A whole TLS record of 16 KB that starts a ClientHello of 64 KB.
    let long_hello = [&[22, 3, 1, 0x40, 0, 1, 0, 0xff, 0][..], &[0; 0x4000 - 4]].concat();
    let _stalled = stall(&nodes, settings.listen.http, 1500, &[&[], &[22, 3, 1], &long_hello]);
    (0..8).for_each(|_| member.votes());
    assert!(nodes.peak_memory(3) < MOST_MEMORY, "{}", nodes.peak_memory(3));
}

/// The answers that a flood has had. A connection that was dropped got none.
#[derive(Debug, Default)]
struct Answers {
    busy: AtomicUsize,
}

/// Sends `request` again and again, each time on a new connection.
async fn flood(target: SocketAddr, request: Arc<[u8]>, answers: Arc<Answers>) {
    flood_from(0, Duration::from_millis(250), target, request, answers).await;
}

async fn flood_from(
    attacker: u16,
    pause: Duration,
    target: SocketAddr,
    request: Arc<[u8]>,
    answers: Arc<Answers>,
) {
    for _ in 0..125_000 / pause.as_millis() {
        let exchange = async {
            let mut stream = connect(attacker, target).await?;
            stream.write_all(&request).await?;
            let mut status = [0; 12];
            stream.read_exact(&mut status).await.map(|_| status)
        };
        if let Ok(status) = exchange.await {
            answers.busy.fetch_add(status.ends_with(b"503").into(), Relaxed);
        }
        tokio::time::sleep(pause).await;
    }
}

#[test]
fn a_flood_of_junk_and_replays_is_told_busy_while_members_get_receipts() {
    let mut nodes = with_few_files();
    nodes.open();
    let (target, old) = (nodes.settings(0).listen.http, nodes.vote(1).remove(0));
    let mut forged = nodes.ballot().to_vec();
    forged[100] ^= 1;
    let endless = format!(
        "POST {}/v1/submissions HTTP/1.1\r\nhost: x\r\ntransfer-encoding: chunked\r\n\r\n",
        nodes.prefix()
    );
    let chunked = |bytes| [endless.as_str(), &"1\r\nx\r\n".repeat(bytes)].concat().into_bytes();
    let too_long = chunked(bundle::MOST_BYTES + 1);
    let mut status = [0; 12];
    let mut stream = stall(&nodes, target, 1, &[&too_long]).remove(0);
    nodes.runtime.block_on(stream.read_exact(&mut status)).unwrap();
    assert_eq!(&status, b"HTTP/1.1 413");
    let junk = [
        post(&nodes, "/v1/submissions", old.len(), &old),
        post(&nodes, "/v1/submissions", forged.len(), &forged),
        post(&nodes, "/v1/submissions", 1 << 40, &[0; 50_000]),
        post(&nodes, "/v1/statements", 400, &[1; 400]),
        chunked(10_000),
        too_long,
        format!("GET {}/v1/blocks?from=0 HTTP/1.1\r\nhost: x\r\n\r\n", nodes.prefix()).into_bytes(),
        vec![0xff; 20_000],
    ];
    // Without a quorum, a valid submission occupies a server's request slot for seconds, at no cost to
    // the attacker.
    nodes.until_status(0, |status| status.inputs == 1);
    (1..3).for_each(|node| nodes.kill(node));
    let good = nodes.ballot();
    let waiting = post(&nodes, "/v1/submissions", good.len(), &good);
    let (answers, mut attackers) = (Arc::new(Answers::default()), JoinSet::new());
    let mut attack = |request: &Vec<u8>| {
        let flood = flood(target, request.as_slice().into(), answers.clone());
        attackers.spawn_on(flood, nodes.runtime.handle());
    };
    (0..OPEN_FILES).for_each(|_| attack(&waiting));
    junk.iter().cycle().take(10 * junk.len()).for_each(attack);
    eventually("the flood was told busy", || (answers.busy.load(Relaxed) > 500).then_some(()));

    let url = nodes.url(0);
    Member { nodes: &nodes, url: url.clone() }.ask("/v1/submissions", Some(old));
    (1..3).for_each(|node| nodes.start(node));
    let member = Member { nodes: &nodes, url };
    (0..8).for_each(|_| member.votes());
    drop(attackers);
    nodes.until_status(0, |status| status.stage == Stage::Intake && status.inputs == 10);
    assert!(nodes.peak_memory(0) < MOST_MEMORY, "{}", nodes.peak_memory(0));
}

#[test]
fn a_flood_of_forged_bundles_is_told_busy_while_each_in_a_members_bundle_gets_its_own_answer() {
    let mut nodes = taking_bundles_from_all();
    nodes.open();
    let (target, old) = (nodes.settings(0).listen.http, nodes.vote(1).remove(0));
    let mut forged = nodes.ballot().to_vec();
    forged[100] ^= 1;
    let forgeries = forged.repeat(bundle::MOST_BYTES / forged.len());
    let request: Arc<[u8]> = post(&nodes, "/v1/bundles", forgeries.len(), &forgeries).into();
    let (answers, mut attackers) = (Arc::new(Answers::default()), JoinSet::new());
    for _ in 0..OPEN_FILES / 4 {
        attackers.spawn_on(flood(target, request.clone(), answers.clone()), nodes.runtime.handle());
    }
    eventually("the flood was told busy", || (answers.busy.load(Relaxed) > 50).then_some(()));

    let member = Member { nodes: &nodes, url: nodes.url(0) };
    member.votes();
    let mut sent = vec![forged.into(), vec![0xff; old.len()].into(), old];
    sent.extend((0..10).map(|_| nodes.ballot()));
    let frames = eventually("the board decided the whole bundle in time", || {
        let response = member.ask("/v1/bundles", Some(sent.concat().into()));
        let (mut rest, mut frames) = (&response[..], Vec::new());
        while let Some((Frame { index, status, body }, after)) = Frame::read(rest) {
            frames.push((usize::from(index), status, body.to_vec()));
            rest = after;
        }
        frames.sort();
        frames.iter().all(|&(_, status, _)| status != 503).then_some(frames)
    });
    assert!(frames.iter().map(|&(index, ..)| index).eq(0..sent.len()));
    let (refused, receipted) = frames.split_at(2);
    for ((_, status, body), reason) in refused.iter().zip([Reason::BadSignature, Reason::Malformed])
    {
        let refusal: Signed<Refusal> = serde_json::from_slice(body).unwrap();
        assert_eq!((*status, refusal.body.reason), (422, reason));
    }
    for (index, _, body) in receipted {
        let submission = Receipt::from_bytes(body).unwrap().submission(&nodes.stage.round).unwrap();
        assert_eq!(submission.bytes(), &sent[*index]);
    }
    drop(attackers);
    nodes.until_status(0, |status| status.inputs == 12);
    assert!(nodes.peak_memory(0) < MOST_MEMORY, "{}", nodes.peak_memory(0));
}

/// That would be cause for an extension.
#[test]
fn forged_bundles_that_are_told_busy_do_not_count_as_ballots_turned_away() {
    let mut nodes = taking_bundles_from_all();
    nodes.open();
    let (target, mut forged) = (nodes.settings(0).listen.http, nodes.ballot().to_vec());
    forged[100] ^= 1;
    let forgeries = forged.repeat(bundle::MOST_BYTES / forged.len());
    let request: Arc<[u8]> = post(&nodes, "/v1/bundles", forgeries.len(), &forgeries).into();
    let (answers, mut attackers) = (Arc::new(Answers::default()), JoinSet::new());
    for _ in 0..OPEN_FILES / 4 {
        attackers.spawn_on(flood(target, request.clone(), answers.clone()), nodes.runtime.handle());
    }
    eventually("the flood was told busy", || (answers.busy.load(Relaxed) > 50).then_some(()));
    drop(attackers);
    let spells = nodes.until_status(0, |_| true).turned_away;
    assert!(spells.iter().all(|spell| spell.ballots == 0), "{spells:?}");
}

#[test]
fn bundles_that_wait_for_their_turn_take_no_permits_from_single_submissions() {
    let mut nodes = taking_bundles_from_all();
    nodes.open();
    let (target, mut forged) = (nodes.settings(0).listen.http, nodes.ballot().to_vec());
    forged[100] ^= 1;
    // The bundles are small enough that their own quota of submissions does not stop them first.
    let forgeries = forged.repeat(60);
    let request: Arc<[u8]> = post(&nodes, "/v1/bundles", forgeries.len(), &forgeries).into();
    let (answers, mut attackers) = (Arc::new(Answers::default()), JoinSet::new());
    // Addresses that hold one permit each may take the last ones too.
    for attacker in 0..330 {
        let flood = flood_from(
            attacker,
            Duration::from_millis(10),
            target,
            request.clone(),
            answers.clone(),
        );
        attackers.spawn_on(flood, nodes.runtime.handle());
    }
    eventually("the flood was told busy", || (answers.busy.load(Relaxed) > 50).then_some(()));
    let member = Member { nodes: &nodes, url: nodes.url(0) };
    (0..16).for_each(|_| member.votes());
}

/// The nodes run with `--stop-on-failure`, so a round that had to start again would end its process.
#[test]
fn a_node_that_runs_out_of_files_says_so_and_carries_on_when_it_has_some_again() {
    let mut nodes = Nodes::new();
    nodes.open();
    nodes.vote(4);
    let limit = nodes.limit_files(0, 0);
    // Its links stay open, so it goes on voting, and needs new files for its journal.
    nodes.vote(4);
    let _waits_to_be_accepted = stall(&nodes, nodes.settings(0).listen.http, 1, &[b""]);
    eventually("the node said why", || nodes.log(0).contains("out of file descr").then_some(()));
    nodes.limit_files(0, limit);
    nodes.until_status(0, |status| status.inputs == 8);

    // Now in the mix, where it has blobs to fetch and to store.
    nodes.close();
    nodes.until_status(0, |status| status.stage >= Stage::Sealed);
    nodes.limit_files(0, 0);
    nodes.until_status(1, |status| status.stage == Stage::Published);
    nodes.limit_files(0, limit);
    nodes.finish(0);
}
