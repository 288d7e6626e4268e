//! Promise 9, against one server's public port: floods from a thousand addresses, and more members than it has room
//! for. The rates are measured by rehearsals; these tests pin who is served, and what is said of it.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parmix_api::bundle::BACKLOG_HEADER;
use parmix_client::Outcome;
use parmix_port::net::Access;
use parmix_protocol::{Receipt, Stage};
use serde_json::json;
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};

use super::nodes::{MIB, Nodes, SERVERS, WITNESS, eventually};
use crate::harness::parmix;

const ATTACKERS: Ipv4Addr = Ipv4Addr::new(127, 200, 0, 0);
pub(super) const MEMBERS: Ipv4Addr = Ipv4Addr::new(127, 16, 0, 0);
const PROXY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 9);

pub(super) fn address(first: Ipv4Addr, number: u32) -> Ipv4Addr {
    Ipv4Addr::from_bits(first.to_bits() + number)
}

/// Server 0's public port.
#[derive(Clone)]
struct Port {
    target: SocketAddr,
    prefix: String,
}

struct Answer {
    status: u16,
    body: Vec<u8>,
}

impl Port {
    fn of(nodes: &Nodes) -> Self {
        Self { target: nodes.settings(0).listen.http, prefix: nodes.prefix() }
    }

    /// A GET if `body` is empty, and otherwise a POST. `headers` are whole lines.
    fn request(&self, path: &str, headers: &str, body: &[u8]) -> Bytes {
        let method = if body.is_empty() && path != "/v1/bundles" { "GET" } else { "POST" };
        let prefix = &self.prefix;
        let head = format!("{method} {prefix}{path} HTTP/1.1\r\nhost: x\r\n{headers}");
        [format!("{head}content-length: {}\r\n\r\n", body.len()).as_bytes(), body].concat().into()
    }

    async fn send(&self, from: Ipv4Addr, request: &[u8]) -> io::Result<TcpStream> {
        let socket = TcpSocket::new_v4()?;
        socket.bind((from, 0).into())?;
        let mut stream = socket.connect(self.target).await?;
        stream.write_all(request).await.map(|()| stream)
    }

    async fn ask(&self, from: Ipv4Addr, request: &[u8]) -> io::Result<Answer> {
        read_answer(&mut self.send(from, request).await?).await
    }
}

async fn read_answer(stream: &mut TcpStream) -> io::Result<Answer> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(stream.read_u8().await?.into());
    }
    let len = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; len.map_or(0, |len| len.parse().unwrap())];
    stream.read_exact(&mut body).await?;
    Ok(Answer { status: head[9..12].parse().unwrap(), body })
}

/// Starts a thousand attackers, and returns once they have been dropped, or answered with `status`, ten thousand times.
fn flood(nodes: &Nodes, status: u16, attack: impl Fn(u32) -> (Ipv4Addr, Bytes)) -> JoinSet<()> {
    parmix_system::make_room_for_files();
    let (mut attackers, turned_away) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    for number in 0..1000 {
        let (port, (from, request), turned_away) =
            (Port::of(nodes), attack(number), turned_away.clone());
        let attacker = async move {
            loop {
                let is_served = port.ask(from, &request).await.is_ok_and(|it| it.status != status);
                turned_away.fetch_add(usize::from(!is_served), Relaxed);
                sleep(Duration::from_millis(20)).await;
            }
        };
        attackers.spawn_on(attacker, nodes.runtime.handle());
    }
    eventually("the flood was turned away", || (turned_away.load(Relaxed) > 10_000).then_some(()));
    attackers
}

fn forgery(nodes: &Nodes) -> Vec<u8> {
    let mut forged = nodes.ballot().to_vec();
    forged[100] ^= 1;
    forged
}

/// A member looks their code up and then votes. Neither request may be dropped or told "busy".
pub(super) fn visit(nodes: &Nodes, from: Ipv4Addr, headers: &str) {
    let (port, ballot) = (Port::of(nodes), nodes.ballot());
    let ask =
        |path, body| nodes.runtime.block_on(port.ask(from, &port.request(path, headers, body)));
    assert_eq!(ask("/v1/members/999", &[]).unwrap().status, 404);
    let receipt = eventually("the board decided", || {
        let Answer { status, body } = ask("/v1/submissions", &ballot).unwrap();
        let said = String::from_utf8_lossy(&body);
        assert!(status == 200 || said.contains("not decided yet"), "{status} {said}");
        (status == 200).then_some(body)
    });
    nodes.keep(Outcome::Receipt(Receipt::from_bytes(&receipt).unwrap()));
}

#[test]
fn a_flood_from_a_thousand_addresses_keeps_out_neither_lone_members_nor_those_who_share_an_address()
{
    let mut nodes = Nodes::new();
    nodes.open();
    let (port, old) = (Port::of(&nodes), nodes.vote(1).remove(0));
    let requests = [
        port.request("/v1/submissions", "", &forgery(&nodes)),
        port.request("/v1/submissions", "", &old),
        port.request("/v1/members/0", "", &[]),
    ];
    let attackers =
        flood(&nodes, 503, |n| (address(ATTACKERS, n), requests[n as usize % 3].clone()));
    for number in 1..=20 {
        visit(&nodes, address(MEMBERS, number), "");
        visit(&nodes, MEMBERS, "");
    }
    assert!(nodes.log(0).contains("flooded"));
    nodes.finish(0);
    drop(attackers);
    assert!(nodes.peak_memory(0) < 150 * MIB, "{}", nodes.peak_memory(0));
}

#[test]
fn strangers_who_read_without_pause_get_only_their_share_of_the_uplink_and_members_get_in() {
    const BYTES_PER_SECOND: f64 = 1e6;
    let mut nodes = Nodes::new();
    let mut settings = nodes.settings(0);
    settings.port = Access { readers_mbit_s: 8.try_into().unwrap(), ..Access::default() };
    nodes.configure(0, &settings);
    nodes.open();
    let (port, began) = (Port::of(&nodes), std::time::Instant::now());
    let description = Bytes::from("GET /v1/openapi.json HTTP/1.1\r\nhost: x\r\n\r\n");
    let of_round = ["/v1/status", "/v1/manifest", "/v1/blocks?from=1"];
    let requests =
        of_round.map(|path| port.request(path, "", &[])).into_iter().chain([description]);
    let (mut readers, read) = (JoinSet::new(), Arc::new(AtomicUsize::new(0)));
    for (number, request) in (0..).zip(requests) {
        let (port, read) = (Port::of(&nodes), read.clone());
        let reader = async move {
            let mut stream = port.send(address(ATTACKERS, number), &request).await.unwrap();
            while let Ok(answer) = read_answer(&mut stream).await {
                read.fetch_add(answer.body.len(), Relaxed);
                stream.write_all(&request).await.unwrap();
            }
        };
        readers.spawn_on(reader, nodes.runtime.handle());
    }
    visit(&nodes, MEMBERS, "");
    let read = eventually("4 MB were read", || Some(read.load(Relaxed)).filter(|&it| it > 4 << 20));
    // A slow host only makes this hold more easily. The first second's worth goes at once.
    let allowed = (began.elapsed().as_secs_f64() + 1.1) * BYTES_PER_SECOND;
    assert!(read as f64 <= allowed, "{read} bytes were read where {allowed} were allowed");
}

#[test]
fn behind_a_named_proxy_forgeries_keep_out_no_member_even_at_the_forgers_own_address() {
    let mut nodes = Nodes::new();
    let mut settings = nodes.settings(0);
    settings.port.proxies = vec![format!("{PROXY}/32").parse().unwrap()];
    nodes.configure(0, &settings);
    nodes.open();
    let (port, forged) = (Port::of(&nodes), forgery(&nodes));
    // The attackers claim to be the member, and the proxy adds who they are.
    let claim = |n| format!("x-forwarded-for: {MEMBERS}, {}\r\n", address(ATTACKERS, n % 10));
    let _attackers =
        flood(&nodes, 422, |n| (PROXY, port.request("/v1/submissions", &claim(n), &forged)));
    for number in 0..10 {
        for from in [MEMBERS, address(ATTACKERS, number)] {
            visit(&nodes, PROXY, &format!("x-forwarded-for: {from}\r\n"));
        }
    }
    assert_eq!(nodes.until_status(0, |_| true).turned_away, []);
}

#[test]
fn one_credential_holds_only_a_few_of_the_connections_that_wait_for_the_board() {
    let mut nodes = Nodes::new();
    nodes.open();
    let (port, ballot) = (Port::of(&nodes), nodes.ballot());
    (1..3).for_each(|node| nodes.kill(node));
    let request = port.request("/v1/submissions", "", &ballot);
    let ask = async |number| {
        // A request that waits is answered after ten seconds.
        let began = std::time::Instant::now();
        assert_eq!(port.ask(address(MEMBERS, number), &request).await.unwrap().status, 503);
        began.elapsed() >= Duration::from_secs(10)
    };
    let has_waited = nodes.runtime.block_on(futures::future::join_all((0..40).map(ask)));
    assert_eq!(has_waited.into_iter().filter(|&it| it).count(), 4);
}

#[test]
fn more_members_than_the_port_holds_are_turned_away_it_says_so_and_all_get_in_when_they_try_again()
{
    let mut nodes = Nodes::new();
    nodes.prelude = "ulimit -n 600".into();
    nodes.open();
    assert_eq!(nodes.until_status(0, |_| true).turned_away, []);
    let (port, ballots) = (Port::of(&nodes), Vec::from_iter((0..600).map(|_| nodes.ballot())));
    let requests = Vec::from_iter(ballots.iter().map(|it| port.request("/v1/submissions", "", it)));

    // While the server is paused the crowd gathers in its backlog, and so arrives all at once.
    nodes.set_paused(0, true);
    let from = |number| address(MEMBERS, number);
    let connect = |number| nodes.runtime.block_on(port.send(from(number), &[])).unwrap();
    let crowd = Vec::from_iter((0..600).map(connect));
    nodes.set_paused(0, false);
    nodes.until_status(0, |status| status.turned_away.iter().any(|spell| spell.connections > 0));
    let members = (0..).zip(crowd).zip(&requests).map(async |((number, mut first), request)| {
        let _ = first.write_all(request).await;
        let mut answer = read_answer(&mut first).await;
        for _ in 0..600 {
            if let Ok(Answer { status: 200, body }) = &answer {
                return Receipt::from_bytes(body).unwrap();
            }
            assert!(answer.is_err() || answer.is_ok_and(|it| it.status == 503));
            sleep(Duration::from_millis(300)).await;
            answer = port.ask(from(number), request).await;
        }
        panic!("member {number} never got in");
    });
    for receipt in nodes.runtime.block_on(futures::future::join_all(members)) {
        nodes.keep(Outcome::Receipt(receipt));
    }

    assert!(nodes.log(0).contains("dropped connections unread, which may be members"));
    let manifest = nodes.path("manifest.json");
    fs::write(&manifest, nodes.stage.round.manifest().to_bytes()).unwrap();
    let said = parmix().args(["status", "--nodes", "--manifest"]).arg(manifest).output().unwrap();
    // On a slow host the trouble lasts long enough to be an overload.
    let said = String::from_utf8_lossy(&said.stdout);
    assert!(
        said.contains("dropped some connections until") || said.contains("OVERLOADED until"),
        "{said}"
    );
    nodes.finish(0);
}

/// More callers come to every server than its port holds, `after_ms` after the close, and a member votes among them.
/// Returns by how much the cutoff then moves, and how long after the manifest's the seal comes.
fn delays_by_a_crowd_ms(after_ms: u64) -> (u64, u64) {
    parmix_system::make_room_for_files();
    let mut nodes = Nodes::with(json!({"auto_extend_s": 1800}));
    nodes.prelude = "ulimit -n 600".into();
    nodes.open();
    let times = nodes.stage.round.manifest().times;
    nodes.set_time(times.close_ms - 3000);
    nodes.until_status(WITNESS, |status| status.now_ms >= times.close_ms + after_ms);

    let mut crowd = Vec::new();
    for server in 0..SERVERS {
        let port = Port { target: nodes.settings(server).listen.http, prefix: nodes.prefix() };
        let callers = (0..600).map(|number| port.send(address(MEMBERS, number), &[]));
        crowd.extend(nodes.runtime.block_on(futures::future::join_all(callers)));
    }
    nodes.vote(1);
    drop(crowd);
    for server in 0..SERVERS {
        nodes.until_status(server, |status| !status.turned_away.is_empty());
    }
    let sealed = nodes.until_status(WITNESS, |status| status.stage > Stage::Intake);
    nodes.finish(0);
    (sealed.cutoff_ms - times.cutoff_ms, sealed.now_ms - times.cutoff_ms)
}

#[test]
fn ports_that_turn_callers_away_after_the_close_put_the_seal_off_until_a_whole_period_later() {
    let (moved_ms, sealed_ms) = delays_by_a_crowd_ms(2000);
    assert!(sealed_ms >= 2000 && moved_ms <= 20_001, "{sealed_ms}, {moved_ms}");
}

#[test]
fn ports_that_do_so_only_in_the_second_half_of_the_period_move_nothing() {
    assert_eq!(delays_by_a_crowd_ms(6500).0, 0);
}

/// The sender says so once, before the close, and is then silent for two closing periods. The allowance is so long that
/// only its second notice can bring the seal in time.
#[test]
fn a_listed_senders_backlog_puts_the_seal_off_through_a_pause_until_it_is_over() {
    let mut nodes = Nodes::with(json!({"auto_extend_s": 7200}));
    nodes.open();
    let times = nodes.stage.round.manifest().times;
    let tell = |nodes: &Nodes, server, changes| {
        let header = format!("{BACKLOG_HEADER}: 7-{changes}\r\n");
        let port = Port { target: nodes.settings(server).listen.http, prefix: nodes.prefix() };
        let bundle = port.request("/v1/bundles", &header, &[]);
        let answer = nodes.runtime.block_on(port.ask(Ipv4Addr::LOCALHOST, &bundle));
        assert_eq!(answer.unwrap().status, 200);
    };
    nodes.set_time(times.close_ms - 60_000);
    for server in 0..SERVERS {
        nodes.until_status(server, |status| status.now_ms >= times.close_ms - 60_000);
        tell(&nodes, server, 1);
    }
    nodes.vote(1);
    nodes.set_time(times.close_ms - 3000);
    let paused_until_ms = times.cutoff_ms + times.closing_ms();
    let status = nodes.until_status(WITNESS, |status| status.now_ms >= paused_until_ms);
    assert_eq!(status.stage, Stage::Intake);
    nodes.vote(1);
    (0..SERVERS).for_each(|server| tell(&nodes, server, 2));
    nodes.until_status(WITNESS, |status| status.stage > Stage::Intake);
    nodes.finish(0);
}

#[test]
fn the_public_gets_one_answer_a_connection_and_neither_bundles_nor_metrics() {
    let mut nodes = Nodes::new();
    for node in 0..4 {
        let mut settings = nodes.settings(node);
        settings.port = Access::default();
        nodes.configure(node, &settings);
    }
    nodes.open();
    // The library's client tries bundles, and then sends these one by one.
    let (port, old) = (Port::of(&nodes), nodes.vote(100).remove(0));
    let status =
        |from, request: Bytes| nodes.runtime.block_on(port.ask(from, &request)).unwrap().status;
    assert_eq!(status(address(MEMBERS, 1), port.request("/v1/bundles", "", &old)), 403);
    for prefix in [nodes.prefix(), String::new()] {
        let metrics = Port { prefix, ..port.clone() }.request("/metrics", "", &[]);
        assert_eq!(status(address(MEMBERS, 2), metrics.clone()), 403);
        assert_eq!(status(Ipv4Addr::LOCALHOST, metrics), 200);
    }

    nodes.runtime.block_on(async {
        let review = port.request("/v1/members/999?keep", "", &[]);
        let mut kept = port.send(MEMBERS, &review).await.unwrap();
        assert_eq!(read_answer(&mut kept).await.unwrap().status, 404);
        let cast = port.request("/v1/submissions", "", &old);
        kept.write_all(&cast).await.unwrap();
        assert_eq!(read_answer(&mut kept).await.unwrap().status, 200);
        let _ = kept.write_all(&cast).await;
        assert!(read_answer(&mut kept).await.is_err());

        // A look-up costs the same with HEAD, so it must not pass for reading, which is free.
        let head = format!("HEAD {}/v1/members/1 HTTP/1.1\r\nhost: x\r\n", port.prefix);
        let two = format!("{head}\r\n{head}connection: close\r\n\r\n");
        let mut stream = port.send(address(MEMBERS, 3), two.as_bytes()).await.unwrap();
        let mut answers = String::new();
        let _ = stream.read_to_string(&mut answers).await;
        assert_eq!(answers.matches("HTTP/1.1 ").count(), 1, "{answers}");
    });
}
