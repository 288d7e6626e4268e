//! Measures how many members a second this machine can take, for `parmix preflight`.
//!
//! It serves some visits through the real door, on loopback, and reads the CPU time of the thread that served them.

use std::{io, num::NonZeroU32, sync::Arc, time::Duration};

use axum::{Router, http::request::Parts, routing::get};
use parmix_crypto::{MemberId, PublicKey, RoundId, sign::SigningKey, submission};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};

use crate::{
    net::{Access, Accounts, Door, Lane, RequestBody, Route, Season, Service},
    tls::Certificate,
};

const VISITS: u32 = 100;
/// The share of the intake threads' time that members can have. The rest is for the board, and for members who
/// must ask more than one server.
const USABLE: f64 = 0.5;

/// What a member costs this machine.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// The CPU time of one visit: five handshakes, seven requests, and the check of a ballot. They are spread over
    /// the four servers that a page asks for the opening, where three liars are tolerated.
    pub per_member: Duration,
    /// How many members a second can bring their ballots to this machine.
    pub members_per_second: f64,
}

/// Measures a port of `threads` threads, with the node's own certificate if it has one. It blocks for under a second.
pub fn measure(certificate: Option<Arc<Certificate>>, threads: usize) -> io::Result<Capacity> {
    let certificate = match certificate.filter(|it| it.validity().is_some()) {
        Some(certificate) => certificate,
        None => Certificate::self_signed().map_err(io::Error::other)?,
    };
    let router = Router::new().route("/", get(async || ()).post(checker()?));
    let routes = move |head: &mut Parts, _| {
        let lane = Lane::Intake { has_sequel: head.uri.query() == Some("keep") };
        Route { router: router.clone(), lane, body: RequestBody::Whole(0) }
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
            let asked = ["", "", "", "?keep", "", "?keep"]
                .map(|query| browser.get(format!("{url}{query}")));
            for request in asked.into_iter().chain([browser.post(&url)]) {
                request.send().await.map_err(io::Error::other)?;
            }
        }
        Duration::try_from(server_cpu().await? - before).map_err(io::Error::other)
    })?;
    let per_member = used / VISITS;
    let members_per_second = USABLE * threads as f64 / per_member.as_secs_f64();
    Ok(Capacity { per_member, members_per_second })
}

/// A handler that checks a signature and a proof, as of a ballot with a comment.
fn checker() -> io::Result<impl Fn() -> std::future::Ready<()> + Clone + Send + Sync> {
    const WIDTH: usize = 6;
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
