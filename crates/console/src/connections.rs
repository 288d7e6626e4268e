//! Accepting connections, with or without TLS.

use std::{net::IpAddr, sync::Arc, time::Duration};

use axum::{
    Router,
    http::{HeaderMap, Request},
};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parmix_port::{net::Origin, tls::Certificate};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpListener,
    sync::Semaphore,
    time::{sleep, timeout},
};
use tower::ServiceExt;

/// Well under the usual limit of 1,024 open files, so that callers cannot make a job fail for want of one.
const MAX_CONNECTIONS: usize = 512;
/// For a handshake, and for a request's headers.
const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

pub async fn serve(listener: TcpListener, certificate: Option<Arc<Certificate>>, router: Router) {
    let tls = certificate.map(Certificate::acceptor);
    let room = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(place) = room.clone().acquire_owned().await {
        let Ok((stream, peer)) = listener.accept().await else {
            sleep(PAUSE_AFTER_FAILURE).await;
            continue;
        };
        let (tls, router) = (tls.clone(), router.clone());
        tokio::spawn(async move {
            let _place = place;
            let Some(tls) = tls else { return answer(stream, peer.ip(), router).await };
            if let Ok(Ok(stream)) = timeout(GREETING_TIMEOUT, tls.accept(stream)).await {
                answer(stream, peer.ip(), router).await;
            }
        });
    }
}

async fn answer(stream: impl AsyncRead + AsyncWrite + Unpin, peer: IpAddr, router: Router) {
    let service = service_fn(|mut request: Request<_>| {
        let origin = origin_of(peer, request.headers());
        request.extensions_mut().insert(origin);
        router.clone().oneshot(request)
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(GREETING_TIMEOUT);
    // A browser that hangs up is no fault of the console's.
    _ = http.serve_connection(TokioIo::new(stream), service).await;
}

/// Who is calling, for taking turns and for nothing else. A proxy on this machine names the caller last in its header.
fn origin_of(peer: IpAddr, headers: &HeaderMap) -> Origin {
    let last = headers.get_all("x-forwarded-for").iter().next_back();
    let named = last.and_then(|list| list.to_str().ok()?.rsplit(',').next()?.trim().parse().ok());
    Origin::of(named.filter(|_| peer.to_canonical().is_loopback()).unwrap_or(peer))
}
