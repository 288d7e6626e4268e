//! Watching a proxy in front of the public port. Its own line of callers does not show at the port, so the node joins
//! that line just before the cutoff, and times its wait.

use std::{sync::Arc, time::Duration};

use parmix_protocol::Stage;
use reqwest::StatusCode;
use tokio::time::{Instant, sleep, timeout};

use super::Node;
use crate::Error;

/// A wait is cause for an extension only this soon before the cutoff.
const LAST_CALL_MS: u64 = 5000;
const PAUSE: Duration = Duration::from_millis(100);
/// Earlier than that, calls only find out how long one usually takes.
const LONG_PAUSE: Duration = Duration::from_secs(60);
/// A call is given up once it has taken this much longer than usual.
const LATE: Duration = Duration::from_millis(250);
const FIRST_PATIENCE: Duration = Duration::from_secs(2);

impl Node {
    /// Calls this server's public URL until the seal, and reports when the proxy has fallen behind.
    pub(crate) async fn watch_proxy(self: Arc<Self>) -> Result<(), Error> {
        let Some(mut caller) = self.round().node(self.me).and_then(|me| Caller::new(&me.url))
        else {
            return Ok(());
        };
        let mut next_call = Instant::now();
        loop {
            sleep(PAUSE).await;
            let progress = self.ledger.snapshot().progress;
            if progress.closed() {
                return Ok(());
            }
            let (began_ms, cutoff_ms) = (self.clock.now_ms(), self.ledger.cutoff_ms());
            let is_last_call = (began_ms..began_ms + LAST_CALL_MS).contains(&cutoff_ms);
            if progress.stage() != Stage::Intake || (!is_last_call && Instant::now() < next_call) {
                continue;
            }
            next_call = Instant::now() + LONG_PAUSE;
            if caller.is_behind().await {
                self.turned_away.note_wait(self.clock.now_ms(), LATE.as_millis() as u64, cutoff_ms);
            }
        }
    }
}

struct Caller {
    http: reqwest::Client,
    url: reqwest::Url,
    /// The quickest call so far.
    usual: Option<Duration>,
}

impl Caller {
    fn new(public_url: &str) -> Option<Self> {
        // A look-up goes the way that a ballot does, and so waits for no reader.
        let url = reqwest::Url::parse(&format!("{public_url}/v1/members/0")).ok()?;
        let mut http = reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0);
        if url.scheme() == "http" {
            // A machine with no CA certificates can still use plain HTTP.
            http = http.tls_certs_only([]);
        }
        Some(Self { http: http.build().ok()?, url, usual: None })
    }

    /// Calls on a new connection, as a member does. A failure says nothing until a call has got through, since many
    /// machines cannot reach their own public address.
    async fn is_behind(&mut self) -> bool {
        let (began, patience) =
            (Instant::now(), self.usual.map_or(FIRST_PATIENCE, |usual| usual + LATE));
        let answer = timeout(patience, self.http.get(self.url.clone()).send()).await;
        // A proxy that is full turns its callers away at once.
        let is_served = |status: StatusCode| {
            !status.is_server_error() && status != StatusCode::TOO_MANY_REQUESTS
        };
        if !matches!(answer, Ok(Ok(answer)) if is_served(answer.status())) {
            return self.usual.is_some();
        }
        self.usual = Some(self.usual.unwrap_or(patience).min(began.elapsed()));
        false
    }
}

#[tokio::test]
async fn a_proxy_is_behind_only_if_it_once_answered_and_now_does_not() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let url = format!("http://{}/rounds/a", listener.local_addr().unwrap());
    let mut caller = Caller::new(&url).unwrap();
    assert!(!caller.is_behind().await);

    let served = tokio::net::TcpListener::from_std(listener.try_clone().unwrap()).unwrap();
    let proxy = tokio::spawn(async { axum::serve(served, axum::Router::new()).await });
    let answered = async {
        while caller.usual.is_none() {
            assert!(!caller.is_behind().await);
        }
    };
    timeout(Duration::from_secs(60), answered).await.expect("a call was answered");

    // Callers now wait in the kernel's backlog, where the node's own port sees nothing of them.
    proxy.abort();
    assert!(proxy.await.is_err() && caller.is_behind().await);
}

#[tokio::test]
async fn a_proxy_that_turns_a_call_away_at_once_is_behind() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let answer = async |axum::extract::Path(code)| StatusCode::from_u16(code).unwrap();
    let proxy = axum::Router::new().route("/{code}/v1/members/0", axum::routing::get(answer));
    tokio::spawn(async { axum::serve(listener, proxy).await });
    for (code, is_behind) in [(200, false), (404, false), (429, true), (502, true), (503, true)] {
        let mut caller = Caller::new(&format!("http://{address}/{code}")).unwrap();
        caller.usual = Some(Duration::from_secs(60));
        assert_eq!(caller.is_behind().await, is_behind, "{code}");
    }
}
