//! One browser's network stack. It opens, keeps and reuses connections by Chromium's rules.

use std::{
    collections::VecDeque,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared},
};
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    client::conn::{http1, http2},
    header::{ACCEPT, CONNECTION, HOST, HeaderName, HeaderValue},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use parmix_api::bundle::{FRAME_TYPE, Frame};
use tokio::{
    sync::oneshot,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{
    TlsConnector,
    client::TlsStream,
    rustls::{ClientConfig, client::Resumption},
};

use super::{
    line::Line,
    link::Link,
    route::{Conditions, Route},
    tickets::Tickets,
};
use crate::dial;

/// Chromium gives up on a TLS handshake after this long.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// How a handshake ends if the server hangs up on it.
const HUNG_UP: [io::ErrorKind; 2] = [io::ErrorKind::ConnectionReset, io::ErrorKind::UnexpectedEof];
/// Chromium makes no more connections to one server.
pub const MAX_OPENING: usize = 6;
/// If the only connection that it is making to a server has had no answer for this long, it makes another beside it.
const BACKUP_AFTER: Duration = Duration::from_millis(250);
/// A node answers this at once.
const PROBE: &str = "/v1/key?keep";
const MAX_ANSWER_BYTES: usize = 4 << 20;
/// What Chromium sends with each of the page's requests.
const HEADERS: [(&str, &str); 13] = [
    ("pragma", "no-cache"),
    ("cache-control", "no-cache"),
    ("sec-ch-ua-platform", "\"Android\""),
    (
        "user-agent",
        "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) \
         Chrome/143.0.0.0 Mobile Safari/537.36",
    ),
    ("sec-ch-ua", "\"Chromium\";v=\"143\", \"Not A(Brand\";v=\"24\""),
    ("sec-ch-ua-mobile", "?1"),
    ("origin", "https://vote.example.org"),
    ("sec-fetch-site", "cross-site"),
    ("sec-fetch-mode", "cors"),
    ("sec-fetch-dest", "empty"),
    ("range", "bytes=0-"),
    ("accept-encoding", "identity"),
    ("accept-language", "en-GB,en;q=0.9"),
];

/// What all the browsers of one process share.
pub struct Internet {
    pub servers: Vec<SocketAddr>,
    pub conditions: Arc<Conditions>,
    /// What the path of each request begins with.
    pub round_path: String,
    pub tls: ClientConfig,
    /// The first time that this machine could not open a connection for want of files, ports or memory.
    pub shortage: Mutex<Option<String>>,
}

/// What a server answered.
pub struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
}

/// One browser's connections, and its page's probes of silent servers.
pub struct Network {
    stack: Arc<Stack>,
    /// They end with the page, and not with the request that began them.
    probes: Mutex<JoinSet<bool>>,
}

/// It ends with whether the server has answered.
type Probe = Shared<BoxFuture<'static, bool>>;

struct Stack {
    internet: Arc<Internet>,
    /// The number of its visit.
    browser: u64,
    source: Option<Ipv4Addr>,
    servers: Vec<Arc<Mutex<Pool>>>,
    opened: Arc<AtomicU32>,
    /// Whether a server has said that it holds the ballot.
    is_acknowledged: AtomicBool,
}

/// A browser's connections to one server that no request is using.
#[derive(Default)]
struct Pool {
    idle: Vec<Connection>,
    /// How many are being made. Each goes on when the request that began it is dropped.
    opening: usize,
    /// The requests that have no connection, oldest first. The next that is made or freed goes to the oldest,
    /// whichever began it. So does the failure to make one.
    waiting: VecDeque<oneshot::Sender<Result<Connection>>>,
    /// Holds this server's session tickets, so that a later connection of the same visit can resume.
    tls: Option<Arc<ClientConfig>>,
    line: Line,
    /// The latest, which may be over. The page's requests wait for it.
    probe: Option<WeakShared<BoxFuture<'static, bool>>>,
}

enum Connection {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

impl Pool {
    fn offer(&mut self, mut connection: Result<Connection>) {
        while let Some(request) = self.waiting.pop_front() {
            let Err(unwanted) = request.send(connection) else { return };
            connection = unwanted;
        }
        self.idle.extend(connection);
    }
}

impl Network {
    pub fn new(internet: Arc<Internet>, browser: u64, source: Option<Ipv4Addr>) -> Self {
        let servers = internet.servers.iter().map(|_| Arc::default()).collect();
        let (opened, is_acknowledged) = Default::default();
        let stack = Stack { internet, browser, source, servers, opened, is_acknowledged };
        Self { stack: Arc::new(stack), probes: Mutex::default() }
    }

    /// How many connections this browser has begun.
    pub fn connections(&self) -> u32 {
        self.stack.opened.load(Relaxed)
    }

    /// The round trip to `server` is no longer than this.
    pub fn quickest(&self, server: usize) -> Option<Duration> {
        self.stack.servers.get(server)?.lock().line.quickest
    }

    pub fn is_acknowledged(&self) -> bool {
        self.stack.is_acknowledged.load(Relaxed)
    }

    /// A GET, or with a `body` a POST. Dropping the future closes an HTTP/1.1 connection that it is using.
    pub async fn fetch(&self, server: usize, path: &str, body: Option<&Bytes>) -> Result<Reply> {
        if let Some(probe) = self.probe_if_silent(server) {
            ensure!(probe.await, "the server is silent");
        }
        self.stack.fetch(server, path, body).await
    }

    fn probe_if_silent(&self, server: usize) -> Option<Probe> {
        let mut pool = self.stack.servers.get(server)?.lock();
        let limit = pool.line.probe_time(server + self.stack.browser as usize, Instant::now())?;
        let running = pool.probe.as_ref().and_then(WeakShared::upgrade);
        if let Some(probe) = running.filter(|probe| probe.peek().is_none()) {
            return Some(probe);
        }
        let stack = self.stack.clone();
        let probe = async move {
            timeout(limit, stack.fetch(server, PROBE, None)).await.is_ok_and(|it| it.is_ok())
        };
        let probe = probe.boxed().shared();
        pool.probe = probe.downgrade();
        self.probes.lock().spawn(probe.clone());
        Some(probe)
    }
}

impl Stack {
    async fn fetch(
        self: &Arc<Self>,
        server: usize,
        path: &str,
        body: Option<&Bytes>,
    ) -> Result<Reply> {
        let began = Instant::now();
        self.with_pool(server, |pool| pool.line.note_request(began));
        let reply = self.exchange(server, path, body, began).await;
        reply.inspect_err(|_| _ = self.with_pool(server, |pool| pool.line.note_failure(began)))
    }

    async fn exchange(
        self: &Arc<Self>,
        server: usize,
        path: &str,
        body: Option<&Bytes>,
        began: Instant,
    ) -> Result<Reply> {
        let under = if path.starts_with("/v1/") { self.internet.round_path.as_str() } else { "" };
        let path = &format!("{under}{path}");
        loop {
            let (mut connection, was_idle) = self.take_connection(server).await?;
            if let Connection::Http2(shared) = &connection {
                self.with_pool(server, |pool| pool.idle.push(Connection::Http2(shared.clone())));
            }
            let response = match connection.send(&self.route(server)?, path, body).await {
                Ok(response) => response,
                // The server may have closed an idle connection just as it was used. Chromium then tries
                // again by itself, and the page never knows.
                Err(_) if was_idle => {
                    self.with_pool(server, |pool| pool.idle.clear());
                    continue;
                }
                Err(error) => return Err(error),
            };
            let (head, body) = response.into_parts();
            self.with_pool(server, |pool| pool.line.note_answer(began));
            let is_framed = head.status == StatusCode::ACCEPTED;
            self.is_acknowledged.fetch_or(is_framed, Relaxed);
            let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
            let body = body.map_err(|error| anyhow!(error))?.to_bytes();
            let is_closing = head.headers.get(CONNECTION).is_some_and(|value| value == "close");
            if matches!(connection, Connection::Http1(_)) && !is_closing {
                self.with_pool(server, |pool| pool.offer(Ok(connection)));
            }
            if !is_framed {
                // From 0, a range is the whole file.
                let is_whole = head.status == StatusCode::PARTIAL_CONTENT;
                return Ok(Reply {
                    status: if is_whole { StatusCode::OK } else { head.status },
                    body,
                });
            }
            let (frame, _) = Frame::read(&body).ok_or_else(|| anyhow!("its frame is cut short"))?;
            return Ok(Reply {
                status: frame.status.try_into()?,
                body: body.slice_ref(frame.body),
            });
        }
    }

    /// A connection, and whether it had been idle.
    async fn take_connection(self: &Arc<Self>, server: usize) -> Result<(Connection, bool)> {
        if let Some(connection) = self.with_pool(server, |pool| pool.idle.pop()).flatten() {
            return Ok((connection, true));
        }
        let (request, given) = oneshot::channel();
        self.with_pool(server, |pool| pool.waiting.push_back(request));
        // Chromium begins a connection for each request, even if it is still making one for an earlier request.
        self.open(server)?;
        Ok((given.await??, false))
    }

    fn with_pool<T>(&self, server: usize, action: impl FnOnce(&mut Pool) -> T) -> Option<T> {
        let mut pool = self.servers.get(server)?.lock();
        pool.idle.retain(|connection| !connection.is_closed());
        Some(action(&mut pool))
    }

    fn is_awaited(&self, server: usize) -> bool {
        self.with_pool(server, |pool| pool.waiting.iter().any(|it| !it.is_closed())) == Some(true)
    }

    fn route(&self, server: usize) -> Result<Route> {
        let &address =
            self.internet.servers.get(server).ok_or_else(|| anyhow!("no such server"))?;
        let conditions = self.internet.conditions.clone();
        Ok(Route { address, server, browser: self.browser, conditions })
    }

    fn open(self: &Arc<Self>, server: usize) -> Result<()> {
        let shared = self.servers.get(server).ok_or_else(|| anyhow!("no such server"))?;
        let mut pool = shared.lock();
        if pool.opening >= MAX_OPENING {
            return Ok(());
        }
        pool.opening += 1;
        self.opened.fetch_add(1, Relaxed);
        let tls = pool.tls.get_or_insert_with(|| {
            let mut tls = self.internet.tls.clone();
            tls.resumption = Resumption::store(Arc::new(Tickets::default()));
            Arc::new(tls)
        });
        let (tls, internet, source) = (tls.clone(), self.internet.clone(), self.source);
        let route = self.route(server)?;
        let (opened, stack) = (self.opened.clone(), Arc::downgrade(self));
        let is_only = pool.opening == 1;
        // A link is made when its third packet arrives, which is half a round trip after the answer to its first.
        let backup_after = BACKUP_AFTER + route.round_trip() / 2;
        let back_up = async move {
            sleep(backup_after).await;
            if let Some(stack) = stack.upgrade().filter(|it| is_only && it.is_awaited(server)) {
                _ = stack.open(server);
            }
            std::future::pending().await
        };
        let connecting = async move {
            let link = tokio::select! {
                biased;
                link = internet.connect(source, &route) => link?,
                never = back_up => never,
            };
            // Boxed, so that the many calls that are never answered hold no memory for the rest.
            Box::pin(async {
                let stream = match shake_hands(link, &route, &tls).await {
                    // Chromium suspects an old server, and tries once more at once. So a port that sheds a
                    // request has to reset two connections.
                    Err(error) if HUNG_UP.contains(&error.kind()) => {
                        opened.fetch_add(1, Relaxed);
                        shake_hands(internet.connect(source, &route).await?, &route, &tls).await?
                    }
                    stream => stream?,
                };
                if stream.get_ref().1.alpn_protocol() == Some(b"h2") {
                    let (sender, driver) =
                        http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
                    tokio::spawn(driver);
                    Ok(Connection::Http2(sender))
                } else {
                    let (sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
                    tokio::spawn(driver);
                    Ok(Connection::Http1(sender))
                }
            })
            .await
        };
        let pool = Arc::downgrade(shared);
        tokio::spawn(async move {
            let connection = connecting.await;
            if let Some(pool) = pool.upgrade() {
                let mut pool = pool.lock();
                pool.opening -= 1;
                pool.offer(connection);
            }
        });
        Ok(())
    }
}

impl Internet {
    async fn connect(&self, source: Option<Ipv4Addr>, route: &Route) -> io::Result<Link> {
        Link::connect(source, route.clone()).await.inspect_err(|error| {
            if dial::is_own_fault(error) {
                self.shortage.lock().get_or_insert_with(|| error.to_string());
            }
        })
    }
}

async fn shake_hands(
    link: Link,
    route: &Route,
    tls: &Arc<ClientConfig>,
) -> io::Result<TlsStream<Link>> {
    let handshake = TlsConnector::from(tls.clone()).connect(route.address.ip().into(), link);
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

impl Connection {
    fn is_closed(&self) -> bool {
        match self {
            Self::Http1(sender) => sender.is_closed(),
            Self::Http2(sender) => sender.is_closed(),
        }
    }

    async fn send(
        &mut self,
        route: &Route,
        path: &str,
        body: Option<&Bytes>,
    ) -> Result<Response<Incoming>> {
        let mut request = Request::builder();
        request = request.method(if body.is_some() { Method::POST } else { Method::GET });
        for (name, value) in HEADERS {
            request =
                request.header(HeaderName::from_static(name), HeaderValue::from_static(value));
        }
        request = request.header(ACCEPT, if body.is_some() { FRAME_TYPE } else { "*/*" });
        let body = Full::new(body.cloned().unwrap_or_default());
        match self {
            Self::Http1(sender) => {
                request = request.header(HOST, route.address.to_string());
                request = request.header(CONNECTION, "keep-alive").uri(path);
                sender.ready().await?;
                Ok(sender.send_request(request.body(body)?).await?)
            }
            Self::Http2(sender) => {
                request = request.uri(format!("https://{}{path}", route.address));
                Ok(sender.send_request(request.body(body)?).await?)
            }
        }
    }
}
