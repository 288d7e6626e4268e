//! Accepting connections and reading requests, in bounded memory whatever clients do.

use std::{
    convert::Infallible,
    io,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    http::{Request, StatusCode, request::Parts},
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket},
};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use super::connections::{Admitted, ConnectionLimit};

const BACKLOG: u32 = 4096;
/// How long a client may take over the head of a request, again over its body, and again to make
/// room for more of an answer.
const PATIENCE: Duration = Duration::from_secs(60);
const BUFFER_BYTES: usize = 16 << 10;

/// Says from a request's head where it goes. It may rewrite the path.
pub(crate) type Routes = Arc<dyn Fn(&mut Parts) -> Route + Send + Sync>;

/// Where one request goes.
pub(crate) struct Route {
    pub(crate) router: Router,
    /// The longest body, which is read before the handler is called. With none, the handler gets the body as it
    /// arrives, and must bound it itself.
    pub(crate) body_bytes: Option<usize>,
}

/// At most `connections`, and at most one in `share` of the files that the process may open. A node whose
/// sockets took them all could not open its own files, and would stop.
pub(crate) fn connection_limit(connections: usize, share: u64) -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    connections.min(usize::try_from(files / share).unwrap_or(usize::MAX))
}

/// Where a request came from, used only to share resources out fairly. It is never logged.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Origin(IpAddr);

impl Origin {
    /// One IPv6 customer has a whole /64.
    fn of(address: SocketAddr) -> Self {
        Self(match address.ip().to_canonical() {
            IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
            ip => ip,
        })
    }
}

pub(crate) fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn accept(
    listener: TcpListener,
    routes: Routes,
    connections: usize,
    tls: Option<TlsAcceptor>,
) -> Infallible {
    let limit = ConnectionLimit::new(connections);
    loop {
        limit.vacated().await;
        let (stream, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                parmix_api::shortage::warn_if_short("accept a connection", &error);
                tokio::time::sleep(Duration::from_millis(50)).await;
                continue;
            }
        };
        let origin = Origin::of(address);
        let Some(admitted) = limit.take(origin.0) else { continue };
        let _ = stream.set_nodelay(true);
        let mut stream = TimeoutStream::new(stream);
        stream.set_write_timeout(Some(PATIENCE));
        let stream = Box::pin(stream);
        let connection = Arc::new(Connection { routes: routes.clone(), origin, admitted });
        let tls = tls.clone();
        tokio::spawn(async move {
            let serve = async {
                let Some(tls) = tls else { return connection.serve(stream).await };
                if let Ok(Ok(stream)) = tokio::time::timeout(PATIENCE, tls.accept(stream)).await {
                    connection.serve(stream).await;
                }
            };
            tokio::select! {
                () = connection.admitted.evicted() => {}
                () = serve => {}
            }
        });
    }
}

struct Connection {
    routes: Routes,
    origin: Origin,
    admitted: Admitted,
}

impl Connection {
    async fn serve(self: &Arc<Self>, stream: impl AsyncRead + AsyncWrite + Unpin) {
        let service = service_fn(|request| {
            let connection = self.clone();
            async move { Ok::<_, Infallible>(connection.answer(request).await) }
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(BUFFER_BYTES);
        let _ = http.serve_connection(TokioIo::new(stream), service).await;
    }

    /// Handlers see only whole requests, so a client that sends slowly holds nothing but its connection.
    async fn answer(&self, request: Request<Incoming>) -> Response {
        let (mut head, body) = request.into_parts();
        let Route { router, body_bytes } = (self.routes)(&mut head);
        let body = match body_bytes {
            None => Body::new(body),
            Some(most) => match tokio::time::timeout(PATIENCE, read_body(body, most)).await {
                Ok(Some(whole)) => whole.into(),
                Ok(None) => return StatusCode::PAYLOAD_TOO_LARGE.into_response(),
                Err(_) => return StatusCode::REQUEST_TIMEOUT.into_response(),
            },
        };
        head.extensions.insert(self.origin);
        self.admitted.waits_for_node();
        let request = Request::from_parts(head, body);
        let mut handler = pin!(router.oneshot(request));
        let at_once = handler.as_mut().now_or_never();
        let has_waited = at_once.is_none();
        let Ok(response) = if let Some(response) = at_once { response } else { handler.await };
        self.admitted.waits_for_client();
        // Yield, so that a client that sends requests back to back cannot keep this thread to itself.
        if !has_waited {
            tokio::task::yield_now().await;
        }
        response
    }
}

/// Copies each chunk as it comes. Kept as they are, chunks of one byte would take many times the limit.
async fn read_body(body: Incoming, limit: usize) -> Option<Vec<u8>> {
    let (mut chunks, mut whole) = (Body::new(body).into_data_stream(), Vec::new());
    while let Some(chunk) = chunks.next().await {
        whole.extend_from_slice(&chunk.ok().filter(|it| whole.len() + it.len() <= limit)?);
    }
    Some(whole)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn requests_sent_back_to_back_yield_the_thread_after_each() {
        static HANDLED: AtomicUsize = AtomicUsize::new(0);
        let router = Router::new().fallback(async || _ = HANDLED.fetch_add(1, Relaxed));
        let origin = Origin::of(([10, 0, 0, 1], 0).into());
        let admitted = ConnectionLimit::new(1).take(origin.0).unwrap();
        let routes: Routes =
            Arc::new(move |_| Route { router: router.clone(), body_bytes: Some(1) });
        let connection = Arc::new(Connection { routes, origin, admitted });
        let (mut client, stream) = duplex(BUFFER_BYTES);
        let request = b"POST / HTTP/1.1\r\nhost: x\r\ncontent-length: 1\r\n\r\nx";
        client.write_all(&request.repeat(32)).await.unwrap();

        let mut serving = pin!(connection.serve(stream));
        for polls in 1..=8 {
            assert_eq!(serving.as_mut().now_or_never(), None);
            assert!(HANDLED.load(Relaxed) <= polls, "{HANDLED:?} in {polls} polls");
        }
        assert!(HANDLED.load(Relaxed) > 1);
    }
}
