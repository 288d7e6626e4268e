//! Measures how many members a second a vote can have, as far as this machine goes, for `parmix preflight`.
//!
//! It serves some visits through the real door, on loopback, and reads the CPU time of the thread that served them.
//! It then times the disk on a full block. A link cannot be measured from one end, so that figure is worked out.

use std::{
    io::{self, Write},
    num::NonZeroU32,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Router, http::request::Parts, routing::get};
use parmix_crypto::{MemberId, PublicKey, RoundId, sign::SigningKey, submission};
use parmix_protocol::chain::MAX_BLOCK_BYTES;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use crate::{
    net::{Access, Accounts, Door, Lane, RequestBody, Route, Season, Service},
    tls::Certificate,
};

const VISITS: u32 = 100;
/// A ballot with a full comment has so many points, and with what a block adds so many bytes.
const WIDTH: usize = 6;
const BALLOT_BYTES: usize = 340;
/// A look-up's answer, with the proof of the opening and the assurances.
const LOOK_UP_BYTES: usize = 4500;
/// All that a server sends to a visitor: a handshake, that answer, a receipt, and the heads of packets and answers.
const VISIT_BYTES: usize = 3000 + LOOK_UP_BYTES + 1500 + 1500;
/// A real visit costs this many times the one here, which has warm caches, and neither a ledger nor a board.
const REAL_VISIT: f64 = 2.0;
/// Every node checks, orders and stores every ballot and presence. That costs as much as so many checks of one alone.
const CHECKS_PER_BALLOT: f64 = 1.0;
/// The share of the cores that members can have. The rest is for the board's views, and for hedges.
const USABLE: f64 = 0.8;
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

/// It blocks for about a second.
pub fn measure(machine: Machine<'_>) -> io::Result<Capacity> {
    let Machine { certificate, threads, folder, share, nodes } = machine;
    let (visit, check) = time_visit(certificate)?;
    let member_s =
        share * REAL_VISIT * visit.as_secs_f64() + CHECKS_PER_BALLOT * check.as_secs_f64();
    // A server relays its own members' ballots to every other node, and with each about as much of presence.
    let sent_bytes = share * (VISIT_BYTES + 2 * BALLOT_BYTES * nodes.saturating_sub(1)) as f64;
    let received_bytes = (2 * BALLOT_BYTES) as f64;
    Ok(Capacity {
        cores: USABLE * threads as f64 / member_s,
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

/// The CPU time of one visit, which is a handshake, a look-up, a presence and a ballot; and of one ballot's check.
fn time_visit(certificate: Option<Arc<Certificate>>) -> io::Result<(Duration, Duration)> {
    let certificate = match certificate.filter(|it| it.validity().is_some()) {
        Some(certificate) => certificate,
        None => Certificate::self_signed().map_err(io::Error::other)?,
    };
    let check = checker()?;
    let router = Router::new().route("/", get(async || [0; LOOK_UP_BYTES]).post(check.clone()));
    let routes = move |head: &mut Parts, _| {
        let lane = Lane::Intake { has_sequel: head.uri.query() == Some("keep") };
        Route { handler: router.clone().into(), lane, body: RequestBody::Whole(0) }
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
        Door::open(([127, 0, 0, 1], 0).into(), 64, service)?
    };
    let url = format!("https://{}/", door.address()?);
    server.spawn(door.run());

    let server_cpu = async || server.spawn(async { clock_gettime(ClockId::ThreadCPUTime) }).await;
    let used = Builder::new_current_thread().enable_all().build()?.block_on(async {
        let browser = reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        let browser = browser.timeout(Duration::from_secs(10)).build().map_err(io::Error::other)?;
        let before = server_cpu().await?;
        for _ in 0..VISITS {
            let kept = format!("{url}?keep");
            for request in [browser.get(&kept), browser.get(&kept), browser.post(&url)] {
                let response = request.send().await.map_err(io::Error::other)?;
                response.bytes().await.map_err(io::Error::other)?;
            }
        }
        Duration::try_from(server_cpu().await? - before).map_err(io::Error::other)
    })?;
    let before = clock_gettime(ClockId::ThreadCPUTime);
    (0..VISITS).for_each(|_| drop(check()));
    let checking = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - before);
    Ok((used / VISITS, checking.map_err(io::Error::other)? / VISITS))
}

/// A handler that checks a signature and a proof, as of a ballot with a comment.
fn checker() -> io::Result<impl Fn() -> std::future::Ready<()> + Clone + Send + Sync> {
    let (round, member, signer) =
        (RoundId(Default::default()), MemberId(0), SigningKey::from_seed(&[0; 32]));
    let key = Arc::new(PublicKey::stand_in(WIDTH).map_err(io::Error::other)?);
    let body = submission::encrypt(round, &key, member, &[0; 30 * WIDTH], &[0; 32])
        .map_err(io::Error::other)?;
    let (signature, signer) = (signer.sign(&[0; 32]), signer.public());
    Ok(move || {
        let verdicts =
            (signer.verify(&[0; 32], &signature), submission::check(round, &key, member, &body));
        let _ = std::hint::black_box(verdicts);
        std::future::ready(())
    })
}
