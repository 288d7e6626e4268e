//! Measures how many members a second a vote can have, as far as this machine goes, for `parmix preflight`.
//!
//! It plays members' visits through the real door, with TLS, on loopback, and reads the CPU time of the thread that served
//! them. It then times the disk on a full block. A link cannot be measured from one end, so that
//! figure is worked out. `bench/capacity.py` holds the figure for the cores against real nodes.

use std::{
    convert::Infallible,
    hint::black_box,
    io::{self, Write},
    num::NonZeroU32,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Router, body::Body, http::request::Parts, response::Response};
use bytes::Bytes;
use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, ready, try_join_all},
    stream,
};
use parmix_crypto::sign::{Signature, SigningKey, VerifyingKey};
use parmix_protocol::chain::MAX_BLOCK_BYTES;
use rustix::time::{ClockId, clock_gettime};
use tokio::{
    runtime::{Builder, Handle},
    time::sleep,
};

use crate::{
    net::{
        Access, Accounts, Door, Handler, Lane, Origin, RequestBody, Route, Season, Service,
        Shortcut,
    },
    tls::Certificate,
};

/// So many browsers visit at once, each so many times.
const BROWSERS: u32 = 32;
const VISITS_EACH: u32 = 8;
/// A ballot with a full comment, and what a block adds to it.
const BALLOT_BYTES: usize = 340;
/// The answers of a visit: the opening with its proof and assurances, the look-up at the review, and the receipt.
const OPENING_BYTES: usize = 3500;
const LOOK_UP_BYTES: usize = 120;
const RECEIPT_BYTES: usize = 1500;
/// All that a server sends to a visitor: a handshake, those answers, and the heads of packets and answers.
const VISIT_BYTES: usize = 3000 + OPENING_BYTES + LOOK_UP_BYTES + RECEIPT_BYTES + 1500;
/// The opening waits for other servers, and the receipt for a block. Only the waking costs CPU, so the wait is short.
const WAIT: Duration = Duration::from_millis(1);
/// A real visit costs this many times the one here, which has warm caches and no ledger. This and the next two were
/// measured on real nodes: see journal/preflights-members-a-second.md.
const REAL_VISIT: f64 = 2.2;
/// Every node checks, orders and stores every ballot and presence. That costs as much as so many visits here.
const VISITS_PER_BALLOT: f64 = 0.28;
/// A board that makes blocks without pause costs as much as so many of them a second, however few ballots it has.
const BOARDS_VISITS_A_SECOND: f64 = 300.0;
/// The share of the cores that can be used before members wait.
const USABLE: f64 = 0.9;
/// A view waits for so many small syncs beside its block's, and this long for the network.
const SYNCS_PER_VIEW: u32 = 3;
const VIEW_NETWORK: Duration = Duration::from_millis(80);

/// How many members a second the whole vote can have before each part of this machine is full.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// By its cores.
    pub cores: f64,
    /// By its disk.
    pub disk: f64,
    /// By each 100 Mbit/s of its link.
    pub link: f64,
}

/// What the figures depend on.
pub struct Machine<'a> {
    /// The node's own certificate, if it has one.
    pub certificate: Option<Arc<Certificate>>,
    /// The threads of its port.
    pub threads: usize,
    /// A folder on its disk.
    pub folder: &'a Path,
    /// The share of the members who come to it.
    pub share: f64,
    /// How many nodes the board has.
    pub nodes: usize,
}

/// It blocks for a second or two.
pub fn measure(machine: Machine<'_>) -> io::Result<Capacity> {
    let Machine { certificate, threads, folder, share, nodes } = machine;
    let visit_s = time_visit(Certificate::self_signed().map_err(io::Error::other)?)?.as_secs_f64();
    // A dearer key, such as RSA's, adds to a visit and to nothing else.
    let own_visit = certificate.filter(|it| it.validity().is_some()).map(time_visit).transpose()?;
    let key_s = own_visit.map_or(0.0, |own| (own.as_secs_f64() - visit_s).max(0.0));
    let member_s = share * (REAL_VISIT * visit_s + key_s) + VISITS_PER_BALLOT * visit_s;
    let cores_for_members = USABLE * threads as f64 - BOARDS_VISITS_A_SECOND * visit_s;
    // A server relays its own members' ballots to every other node, and with each about as much of presence.
    let sent_bytes = share * (VISIT_BYTES + 2 * BALLOT_BYTES * nodes.saturating_sub(1)) as f64;
    let received_bytes = (2 * BALLOT_BYTES) as f64;
    Ok(Capacity {
        cores: cores_for_members.max(0.0) / member_s,
        disk: (MAX_BLOCK_BYTES / BALLOT_BYTES) as f64 / time_view(folder)?.as_secs_f64(),
        link: 100e6 / 8.0 / sent_bytes.max(received_bytes),
    })
}

/// How long a view with a full block takes, if every node has this disk.
fn time_view(folder: &Path) -> io::Result<Duration> {
    const VIEWS: u32 = 3;
    // Random bytes, since some file systems compress.
    let mut block = vec![0; MAX_BLOCK_BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut block);
    let began = Instant::now();
    for _ in 0..VIEWS {
        let mut file = tempfile::tempfile_in(folder)?;
        // A ballot is written in its block, and again among the inputs.
        file.write_all(&block)?;
        file.write_all(&block)?;
        for _ in 0..=SYNCS_PER_VIEW {
            file.write_all(&[0; 128])?;
            file.sync_data()?;
        }
    }
    Ok(VIEW_NETWORK + began.elapsed() / VIEWS)
}

/// The CPU time of one visit: a handshake, the opening, a look-up with a presence, and a ballot.
fn time_visit(certificate: Arc<Certificate>) -> io::Result<Duration> {
    let signer = SigningKey::from_seed(&[0; 32]);
    let answers = Answers { signer: signer.public(), presence: signer.sign(&[0; 32]) };
    let handler = Handler { router: Router::new(), shortcut: Some(Arc::new(answers)) };
    let routes = move |head: &mut Parts, _| {
        let lane = Lane::Intake { has_sequel: head.uri.query() == Some("keep") };
        Route { handler: handler.clone(), lane, body: RequestBody::Whole(BALLOT_BYTES) }
    };
    let server = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let door = {
        let _entered = server.enter();
        let service = Service {
            routes: Arc::new(routes),
            tls: Some(certificate.acceptor()),
            access: Access::default(),
            accounts: Arc::new(Accounts::new(NonZeroU32::MAX)),
            intake: Handle::current(),
            reading: Handle::current(),
            spare: None,
            busy: Router::new(),
            has_room_for: Box::new(|_| true),
            on_shed: Box::new(drop),
            season: Box::new(|| Season::Open),
        };
        Door::open(([127, 0, 0, 1], 0).into(), 8 * BROWSERS as usize, service)?
    };
    let url = format!("https://{}", door.address()?);
    server.spawn(door.run());

    let server_cpu = async || server.spawn(async { clock_gettime(ClockId::ThreadCPUTime) }).await;
    let visit_often = async |browser: &reqwest::Client| {
        for _ in 0..VISITS_EACH {
            let opening = browser.get(format!("{url}/opening?keep"));
            let look_up = browser.get(format!("{url}/member?keep"));
            let ballot = browser.post(format!("{url}/ballot")).body(vec![0; BALLOT_BYTES]);
            for request in [opening, look_up, ballot] {
                request.send().await?.error_for_status()?.bytes().await?;
            }
        }
        reqwest::Result::Ok(())
    };
    let browser = |_| {
        let browser = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        browser.timeout(Duration::from_secs(30)).build().map_err(io::Error::other)
    };
    let used = Builder::new_current_thread().enable_all().build()?.block_on(async {
        let browsers = (0..BROWSERS).map(browser).collect::<io::Result<Vec<_>>>()?;
        let before = server_cpu().await?;
        try_join_all(browsers.iter().map(visit_often)).await.map_err(io::Error::other)?;
        Duration::try_from(server_cpu().await? - before).map_err(io::Error::other)
    })?;
    Ok(used / (BROWSERS * VISITS_EACH))
}

/// Stands in for a round's handlers. A busy port checks presences, and leaves ballots to be checked with those that
/// other servers relay.
struct Answers {
    signer: VerifyingKey,
    presence: Signature,
}

impl Shortcut for Answers {
    fn answer(
        self: Arc<Self>,
        head: &mut Parts,
        _: Origin,
        _: &Bytes,
    ) -> Option<BoxFuture<'static, Response>> {
        let later = |len| sleep(WAIT).map(move |()| vec![0; len]);
        let answer = match head.uri.path() {
            "/opening" => later(OPENING_BYTES).map(Body::from).boxed(),
            "/member" => {
                let _ = black_box(self.signer.verify(&[0; 32], &self.presence));
                ready(Body::from(vec![0; LOOK_UP_BYTES])).boxed()
            }
            _ => {
                let frame = stream::iter([vec![0; 2]]).chain(later(RECEIPT_BYTES).into_stream());
                ready(Body::from_stream(frame.map(Ok::<_, Infallible>))).boxed()
            }
        };
        Some(answer.map(Response::new).boxed())
    }
}

#[cfg(test)]
#[test]
fn a_server_has_less_capacity_than_a_witness_and_more_with_more_cores() {
    let folder = tempfile::tempdir().unwrap();
    let by_cores = |threads, share| {
        let machine =
            Machine { certificate: None, threads, folder: folder.path(), share, nodes: 11 };
        measure(machine).unwrap().cores
    };
    let server = by_cores(2, 1.0);
    assert!(server > 0.0 && server < by_cores(8, 0.0));
}
