//! One browser's network stack. It opens, keeps and reuses connections by Chromium's rules.

use std::{
    io,
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    client::conn::{http1, http2},
    header::{CONNECTION, HOST, HeaderName, HeaderValue},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::{task::JoinHandle, time::timeout};
use tokio_rustls::{
    TlsConnector,
    client::TlsStream,
    rustls::{ClientConfig, client::Resumption},
};

use super::{
    link::{Link, Route},
    tickets::Tickets,
};
use crate::dial;

/// Chromium gives up on a TLS handshake after this long.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
/// How a handshake ends if the server hangs up on it.
const HUNG_UP: [io::ErrorKind; 2] = [io::ErrorKind::ConnectionReset, io::ErrorKind::UnexpectedEof];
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
    ("accept", "*/*"),
    ("origin", "https://vote.example.org"),
    ("sec-fetch-site", "cross-site"),
    ("sec-fetch-mode", "cors"),
    ("sec-fetch-dest", "empty"),
    ("accept-encoding", "gzip, deflate, br, zstd"),
    ("accept-language", "en-GB,en;q=0.9"),
];

/// What all the browsers of one process share.
pub struct Internet {
    pub routes: Vec<Arc<Route>>,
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

/// One browser's connections.
pub struct Network {
    internet: Arc<Internet>,
    source: Option<Ipv4Addr>,
    servers: Mutex<Vec<Pool>>,
    opened: Arc<AtomicU32>,
}

/// A browser's connections to one server that no request is using.
#[derive(Default)]
struct Pool {
    idle: Vec<Connection>,
    opening: Vec<Opening>,
    /// Holds this server's session tickets, so that a later connection of the same visit can resume.
    tls: Option<Arc<ClientConfig>>,
}

enum Connection {
    Http1(http1::SendRequest<Full<Bytes>>),
    Http2(http2::SendRequest<Full<Bytes>>),
}

type Opening = JoinHandle<Result<Connection>>;

/// A connection that a request waits for. If the request is dropped, the connection is still made, and a
/// later request may use it.
struct Awaited<'a> {
    network: &'a Network,
    server: usize,
    opening: Option<Opening>,
}

impl Network {
    pub fn new(internet: Arc<Internet>, source: Option<Ipv4Addr>) -> Self {
        let servers = internet.routes.iter().map(|_| Pool::default()).collect();
        Self { internet, source, servers: Mutex::new(servers), opened: Arc::default() }
    }

    /// How many connections this browser has begun.
    pub fn connections(&self) -> u32 {
        self.opened.load(Relaxed)
    }

    /// A GET, or with a `body` a POST. Dropping the future closes an HTTP/1.1 connection that it is using.
    pub async fn fetch(&self, server: usize, path: &str, body: Option<&Bytes>) -> Result<Reply> {
        let path = &format!("{}{path}", self.internet.round_path);
        loop {
            let (mut connection, was_idle) = self.take_connection(server).await?;
            if let Connection::Http2(shared) = &connection {
                self.with_pool(server, |pool| pool.idle.push(Connection::Http2(shared.clone())));
            }
            let response = match connection.send(self.route(server)?, path, body).await {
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
            let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
            let body = body.map_err(|error| anyhow!(error))?.to_bytes();
            let is_closing = head.headers.get(CONNECTION).is_some_and(|value| value == "close");
            if matches!(connection, Connection::Http1(_)) && !is_closing {
                self.with_pool(server, |pool| pool.idle.push(connection));
            }
            return Ok(Reply { status: head.status, body });
        }
    }

    /// A connection, and whether it had been idle.
    async fn take_connection(&self, server: usize) -> Result<(Connection, bool)> {
        loop {
            if let Some(connection) = self.with_pool(server, |pool| pool.idle.pop()).flatten() {
                return Ok((connection, true));
            }
            let take =
                |pool: &mut Pool| pool.opening.pop().unwrap_or_else(|| self.open(server, pool));
            let mut awaited =
                Awaited { network: self, server, opening: self.with_pool(server, take) };
            let opening = awaited.opening.as_mut().ok_or_else(|| anyhow!("no such server"))?;
            let was_idle = opening.is_finished();
            let opened = opening.await;
            awaited.opening = None;
            match opened? {
                Ok(connection) => return Ok((connection, was_idle)),
                // It failed before this request was made, so this request gets a try of its own.
                Err(_) if was_idle => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn with_pool<T>(&self, server: usize, action: impl FnOnce(&mut Pool) -> T) -> Option<T> {
        let mut servers = self.servers.lock();
        let pool = servers.get_mut(server)?;
        pool.idle.retain(|connection| !connection.is_closed());
        Some(action(pool))
    }

    fn route(&self, server: usize) -> Result<&Arc<Route>> {
        self.internet.routes.get(server).ok_or_else(|| anyhow!("no such server"))
    }

    fn open(&self, server: usize, pool: &mut Pool) -> Opening {
        self.opened.fetch_add(1, Relaxed);
        let tls = pool.tls.get_or_insert_with(|| {
            let mut tls = self.internet.tls.clone();
            tls.resumption = Resumption::store(Arc::new(Tickets::default()));
            Arc::new(tls)
        });
        let (tls, internet, source) = (tls.clone(), self.internet.clone(), self.source);
        let route = self.route(server).cloned();
        let opened = self.opened.clone();
        tokio::spawn(async move {
            let route = route?;
            let stream = match internet.shake_hands(source, &route, &tls).await {
                // Chromium suspects an old server, and tries once more at once. So a port that sheds a
                // request has to reset two connections.
                Err(error) if HUNG_UP.contains(&error.kind()) => {
                    opened.fetch_add(1, Relaxed);
                    internet.shake_hands(source, &route, &tls).await?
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
    }
}

impl Internet {
    async fn shake_hands(
        &self,
        source: Option<Ipv4Addr>,
        route: &Arc<Route>,
        tls: &Arc<ClientConfig>,
    ) -> io::Result<TlsStream<Link>> {
        let link = Link::connect(source, route.clone()).await.inspect_err(|error| {
            if dial::is_own_fault(error) {
                self.shortage.lock().get_or_insert_with(|| error.to_string());
            }
        })?;
        let handshake = TlsConnector::from(tls.clone()).connect(route.address.ip().into(), link);
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }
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

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        if let Some(opening) = self.opening.take() {
            self.network.with_pool(self.server, |pool| pool.opening.push(opening));
        }
    }
}
