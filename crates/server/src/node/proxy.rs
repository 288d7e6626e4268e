//! Watching a proxy in front of the public port. Whom it turns away does not show at the port, so the node calls its
//! own public URL from the close until the seal, as a member would. It is busy whenever a call fails.
//!
//! A node that cannot reach that URL knows nothing of its members, so it is busy too.
//!
//! A node that ends TLS itself sees its callers, but not that they refuse its certificate, or never arrive. So it watches
//! the certificate's dates, and calls itself too. Many such machines cannot reach their own address, so a failure counts
//! there only once a call has got through, or if the certificate is for another name.

use std::{sync::Arc, time::Duration};

use parmix_api::NoBallot;
use parmix_port::tls::Certificate;
use parmix_system::unix_ms;
use reqwest::{StatusCode, Url};
use tokio::time::{Instant, sleep};

use super::Node;
use crate::Error;

const PAUSE: Duration = Duration::from_millis(100);
/// Before the closing period, calls only warn the operator.
const LONG_PAUSE: Duration = Duration::from_secs(60);
/// The three round trips to a proxy on the same continent, and the wait that the port itself may impose.
const PATIENCE: Duration = Duration::from_millis(750);
/// A port with no proxy knows whom it keeps waiting, so its calls only ask whether anybody can get there at all.
const DIRECT_PAUSE: Duration = Duration::from_millis(250);
/// Two such calls fit in the shortest closing period.
const DIRECT_PATIENCE: Duration = Duration::from_millis(1500);

impl Node {
    /// Is busy from the close until the seal whenever it has no valid certificate.
    pub(crate) async fn watch_certificate(
        self: Arc<Self>,
        certificate: Arc<Certificate>,
    ) -> Result<(), Error> {
        while !self.ledger.snapshot().progress.closed() {
            let now_ms = self.clock.now_ms();
            if self.is_closing(now_ms) && !certificate.is_valid_at(unix_ms()) {
                self.turned_away.note_busy(now_ms);
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }

    fn is_closing(&self, now_ms: u64) -> bool {
        (self.ledger.close_ms()..=self.ledger.watch_until_ms()).contains(&now_ms)
    }

    /// Calls this server's public URL until the seal. A server with no proxy gives the `certificate` that it serves.
    pub(crate) async fn watch_own_url(
        self: Arc<Self>,
        certificate: Option<Arc<Certificate>>,
    ) -> Result<(), Error> {
        let Some(url) = self.round().node(self.me).map(|me| &me.url) else { return Ok(()) };
        let (caller, is_direct) = (Caller::new(url), certificate.is_some());
        let host = Url::parse(url).ok().and_then(|url| Some(url.host_str()?.to_owned()));
        let names_host = |it: &Arc<Certificate>| host.as_ref().is_none_or(|host| it.names(host));
        let (mut next_warning, mut has_got_through) = (Instant::now(), false);
        while !self.ledger.snapshot().progress.closed() {
            sleep(if is_direct { DIRECT_PAUSE } else { PAUSE }).await;
            let began_ms = self.clock.now_ms();
            let is_closing = self.is_closing(began_ms);
            let may_warn = Instant::now() >= next_warning;
            // The port answers "not now" until the node has caught up, whatever the proxy does.
            if !self.may_answer() || !(is_closing || may_warn) {
                continue;
            }
            let must_pass = has_got_through || !certificate.as_ref().is_some_and(names_host);
            if !must_pass && !may_warn {
                continue;
            }
            let outcome = match &caller {
                Ok(caller) if is_direct => caller.reach().await,
                Ok(caller) => caller.call().await,
                Err(error) => Err(error.clone()),
            };
            if may_warn {
                next_warning = Instant::now() + LONG_PAUSE;
            }
            has_got_through |= outcome.is_ok();
            if !must_pass {
                continue;
            }
            self.turned_away.note_own_call(began_ms, outcome.is_ok());
            if may_warn && let Err(error) = outcome {
                tracing::warn!(
                    url,
                    error,
                    "this node's own call to its public URL failed; if that is so at the close, it will ask for an extension"
                );
            }
        }
        Ok(())
    }
}

struct Caller {
    http: reqwest::Client,
    url: String,
}

impl Caller {
    fn new(public_url: &str) -> Result<Self, String> {
        let mut http =
            reqwest::Client::builder().no_proxy().pool_max_idle_per_host(0).timeout(PATIENCE);
        if public_url.starts_with("http:") {
            // A machine with no CA certificates can still use plain HTTP.
            http = http.tls_certs_only([]);
        }
        // A look-up goes the way that a ballot does, and so waits for no reader. This member has no receipt to read.
        let url = format!("{public_url}/v1/members/{}", u32::MAX);
        Ok(Self { http: http.build().map_err(describe)?, url })
    }

    /// Fails if two calls in a row get no answer of any kind. A full port may drop one, and judges that itself.
    async fn reach(&self) -> Result<(), String> {
        let call = || self.http.get(&self.url).timeout(DIRECT_PATIENCE).send();
        if call().await.is_ok() { Ok(()) } else { call().await.map(drop).map_err(describe) }
    }

    /// Calls on a new connection. Only the node's own answer counts, and not a proxy's refusal or "not found".
    async fn call(&self) -> Result<(), String> {
        let response = self.http.get(&self.url).send().await.map_err(describe)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(describe)?);
        let is_nodes = serde_json::from_slice::<NoBallot>(&body).is_ok();
        if status == StatusCode::NOT_FOUND && is_nodes { Ok(()) } else { Err(status.to_string()) }
    }
}

fn describe(error: reqwest::Error) -> String {
    let first: &dyn std::error::Error = &error;
    std::iter::successors(Some(first), |error| error.source()).last().unwrap_or(first).to_string()
}

#[tokio::test]
async fn a_call_fails_if_the_proxy_keeps_it_waiting_though_none_has_ever_got_through() {
    // Callers wait in the kernel's backlog, where the node's own port sees nothing of them.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let caller = Caller::new(&format!("http://{}/rounds/a", listener.local_addr().unwrap()));
    assert!(caller.unwrap().call().await.is_err());
}

#[tokio::test]
async fn a_call_fails_if_the_proxy_turns_it_away() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let answer = async |axum::extract::Path(code)| match StatusCode::from_u16(code) {
        Ok(status) => (status, r#"{"voting": "open", "halves": [], "now_ms": 1}"#),
        Err(_) => (StatusCode::NOT_FOUND, "<h1>Another site's page</h1>"),
    };
    let path = format!("/{{code}}/v1/members/{}", u32::MAX);
    let proxy = axum::Router::new().route(&path, axum::routing::get(answer));
    tokio::spawn(async { axum::serve(listener, proxy).await });
    for code in [404, 403, 429, 502, 503, 0] {
        let url = Caller::new(&format!("http://{address}/{code}")).unwrap().url;
        // A crowded host must not make this call late.
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        assert_eq!(Caller { http, url }.call().await.is_ok(), code == 404, "{code}");
    }
}
