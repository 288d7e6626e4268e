//! The requests of one connection, with no buffers between them.
//!
//! A member's connection is idle for nearly all of its life. Hyper keeps 16 KiB of buffers for it, which have left the
//! processor's caches by the next request. So hyper has the connection only while it has work, and gets fresh buffers
//! each time, which another connection has just used.

use std::{
    convert::Infallible,
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::{Request, header},
    response::Response,
};
use bytes::{Buf, Bytes};
use hyper::{
    body::{Frame, Incoming, SizeHint},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::yield_now,
    time::{Instant, Sleep, sleep},
};

use super::socket::Meter;

pub(super) const BUFFER_BYTES: usize = 16 << 10;
/// How long a member's connection may rest. No browser uses one that has been idle for longer.
const LONGEST_REST: Duration = Duration::from_secs(300);

/// The answer to one request.
pub(super) struct Answer {
    pub(super) response: Response,
    /// Whether the request's body was read to its end. If not, only hyper knows where the next request begins.
    pub(super) is_request_read: bool,
    /// Whether the client may be a member, who now thinks for minutes.
    pub(super) may_rest: bool,
}

/// What hyper is doing with a connection, as seen from its requests, its answers and its writes.
#[derive(Default)]
struct Work {
    /// Requests of whose answers hyper has yet to take the end.
    unanswered: usize,
    /// Whether hyper has begun to write, or to shut the connection down, and has not finished.
    is_writing: bool,
    /// Whether an answer has ended since the wait for a head last began.
    has_answered: bool,
    has_unread_body: bool,
    /// What the latest answer said.
    may_rest: bool,
    /// Whether a request has been handled since the connection last gave up its thread.
    has_had_turn: bool,
}

struct Shared {
    work: Mutex<Work>,
    meter: Arc<Meter>,
}

/// Serves `stream` until it ends, or its client has taken `patience` over the head of a request.
pub(super) async fn serve<A: Future<Output = Answer>>(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    meter: Arc<Meter>,
    patience: Duration,
    answer: impl Fn(Request<Incoming>) -> A,
) {
    let shared = Arc::new(Shared { work: Mutex::default(), meter });
    let service = |request| {
        let (shared, answer) = (&shared, &answer);
        let is_back_to_back = shared.work.lock().begin_request();
        async move {
            // A client that sends requests back to back must not keep this thread to itself.
            if is_back_to_back {
                yield_now().await;
                shared.work.lock().has_had_turn = true;
            }
            let Answer { response, is_request_read, may_rest } = answer(request).await;
            {
                let mut work = shared.work.lock();
                work.has_unread_body |= !is_request_read;
                work.may_rest = may_rest && !work.has_unread_body;
            }
            let is_last =
                response.headers().get(header::CONNECTION).is_some_and(|it| it == "close");
            let watch = |body| WatchedBody { body, shared: shared.clone(), is_last };
            Ok::<_, Infallible>(response.map(watch))
        }
    };
    let mut stream = WatchedStream { stream, unread: Bytes::new(), shared: &shared };
    let mut wait = HeadWait { timer: pin!(sleep(patience)), patience, was_resting: false };
    loop {
        let mut http = Box::new(
            http1::Builder::new()
                .header_read_timeout(None)
                .max_buf_size(BUFFER_BYTES)
                .serve_connection(TokioIo::new(&mut stream), service_fn(&service)),
        );
        let is_idle = poll_fn(|context| {
            shared.work.lock().has_had_turn = false;
            if Pin::new(&mut *http).poll(context).is_ready() {
                return Poll::Ready(false);
            }
            let mut work = shared.work.lock();
            if work.unanswered > 0 || work.is_writing {
                return Poll::Pending;
            }
            match wait.poll(&mut work, &shared.meter, context) {
                Poll::Ready(()) => Poll::Ready(false),
                Poll::Pending if work.has_unread_body => Poll::Pending,
                Poll::Pending => Poll::Ready(true),
            }
        });
        if !is_idle.await {
            return;
        }
        // A copy, since a part would keep the whole buffer.
        let begun_head = {
            let read = http.into_parts().read_buf;
            [read, stream.unread.clone()].concat()
        };
        stream.unread = begun_head.into();
        // Hyper's last read and the timer have both left word to wake this task.
        futures::pending!();
    }
}

/// The wait for the head of the next request.
struct HeadWait<'a> {
    timer: Pin<&'a mut Sleep>,
    patience: Duration,
    was_resting: bool,
}

impl HeadWait<'_> {
    /// Is ready once it has taken too long. It begins with an answer's end, and again with a head's first byte after a
    /// rest.
    fn poll(&mut self, work: &mut Work, meter: &Meter, context: &mut Context<'_>) -> Poll<()> {
        let has_answered = std::mem::take(&mut work.has_answered);
        if has_answered && work.may_rest {
            meter.rest();
        }
        if has_answered || self.was_resting != meter.is_resting() {
            self.was_resting = meter.is_resting();
            let longest = if self.was_resting { LONGEST_REST } else { self.patience };
            self.timer.as_mut().reset(Instant::now() + longest);
        }
        self.timer.as_mut().poll(context)
    }
}

impl Work {
    /// Returns whether another request has had this turn on the thread.
    fn begin_request(&mut self) -> bool {
        self.unanswered += 1;
        std::mem::replace(&mut self.has_had_turn, true)
    }
}

/// An answer's body. Hyper drops it once it has taken the last byte, and before it writes that.
struct WatchedBody {
    body: Body,
    shared: Arc<Shared>,
    /// Whether the connection ends with it.
    is_last: bool,
}

impl HttpBody for WatchedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for WatchedBody {
    fn drop(&mut self) {
        let mut work = self.shared.work.lock();
        work.unanswered -= 1;
        work.has_answered = true;
        if self.is_last {
            self.shared.meter.expect_last_write();
        }
    }
}

/// The connection as hyper sees it. Hyper flushes it only once its own buffer is empty.
struct WatchedStream<'a, S> {
    stream: S,
    /// The part of a head that had come when the connection was last taken from hyper.
    unread: Bytes,
    shared: &'a Shared,
}

impl<S: Unpin> WatchedStream<'_, S> {
    fn for_writing(&mut self) -> Pin<&mut S> {
        self.shared.work.lock().is_writing = true;
        Pin::new(&mut self.stream)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WatchedStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return Pin::new(&mut self.stream).poll_read(context, buffer);
        }
        let len = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread.copy_to_bytes(len));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WatchedStream<'_, S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        self.shared.work.lock().is_writing = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.for_writing().poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use axum::{body::to_bytes, response::IntoResponse};
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
        task::{JoinHandle, spawn},
    };

    use super::{
        super::{accounts::Standing, socket::Metered, table::Table},
        *,
    };

    const PATIENCE: Duration = Duration::from_secs(60);
    const GET: &str = "GET /member HTTP/1.1\r\nhost: x\r\n\r\n";

    /// Answers each request with its path and its body, between angle brackets.
    async fn echo(request: Request<Incoming>) -> Answer {
        let path = request.uri().path().to_owned();
        let is_request_read = path != "/unread";
        let body = match is_request_read {
            true => to_bytes(Body::new(request.into_body()), usize::MAX).await.unwrap(),
            false => Bytes::new(),
        };
        if path == "/slow" {
            sleep(10 * PATIENCE).await;
        }
        let response = format!("<{path}{}>", body.escape_ascii()).into_response();
        Answer { response, is_request_read, may_rest: path != "/reader" }
    }

    /// The client's end of a link that holds `room` bytes, and the server.
    fn connect(room: usize) -> (DuplexStream, JoinHandle<()>) {
        let place = Table::new(1).take(Standing::Fresh, std::time::Instant::now()).unwrap();
        let ((client, stream), meter) = (duplex(room), Meter::new(place));
        let stream = Metered::without_options(stream, meter.clone());
        (client, spawn(serve(stream, meter, PATIENCE, echo)))
    }

    /// Sends `pieces` a second apart, and returns the answers that have come when the server hangs up.
    async fn answers(pieces: &[&str], room: usize) -> Vec<String> {
        let (mut from, mut to) = tokio::io::split(connect(room).0);
        let send = async {
            for piece in pieces {
                let _ = to.write_all(piece.as_bytes()).await;
                sleep(Duration::from_secs(1)).await;
            }
        };
        let mut text = String::new();
        tokio::join!(send, from.read_to_string(&mut text)).1.unwrap();
        text.split(['<', '>']).skip(1).step_by(2).map(String::from).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn requests_get_the_same_answers_wherever_the_client_pauses() {
        let sent = [
            GET,
            "POST /a HTTP/1.1\r\ncontent-length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n",
            "POST /b HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n",
            "GET /c HTTP/1.1\r\nconnection: close\r\n\r\n",
            GET,
        ]
        .concat();
        for room in [16, BUFFER_BYTES] {
            for first in 0..sent.len() {
                for second in (first..sent.len()).step_by(7) {
                    let pieces = [&sent[..first], &sent[first..second], &sent[second..]];
                    let wanted = ["/member", r"/aGET / HTTP/1.1\r\n\r\n", "/bx", "/c"];
                    assert_eq!(answers(&pieces, room).await, wanted, "{pieces:?} in {room}");
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_nobody_has_read_is_not_taken_for_a_request() {
        let head = format!("POST /unread HTTP/1.1\r\ncontent-length: {}\r\n\r\n", GET.len());
        assert_eq!(answers(&[&head, GET], BUFFER_BYTES).await, ["/unread"]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_small_connection_of_a_member_may_be_silent_for_more_than_a_minute() {
        let long = format!("GET /member HTTP/1.1\r\nlong: {}\r\n\r\n", "x".repeat(5000));
        let cases: [(&[&str], u64); 7] = [
            (&[], 60),
            (&["GET", " /", "x"], 60),
            (&[GET], 300),
            (&[GET, GET], 310),
            (&[GET, "GET", " /", "x"], 70),
            (&[&long], 60),
            (&["GET /reader HTTP/1.1\r\n\r\n"], 60),
        ];
        for (pieces, wanted_s) in cases {
            let ((mut client, server), began) = (connect(BUFFER_BYTES), Instant::now());
            for piece in pieces {
                client.write_all(piece.as_bytes()).await.unwrap();
                sleep(Duration::from_secs(10)).await;
            }
            server.await.unwrap();
            assert_eq!(began.elapsed().as_secs(), wanted_s, "{pieces:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_waits_for_the_node_has_no_time_limit_here() {
        assert_eq!(answers(&[GET, "GET /slow HTTP/1.1\r\n\r\n"], 999).await, ["/member", "/slow"]);
    }
}
