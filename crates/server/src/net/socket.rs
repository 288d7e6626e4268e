//! The bytes of one connection, below TLS: a bound on what a client may send, and word of what it has read.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Instant,
};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::table::Place;

/// Room for a handshake and the head of a request.
const HEAD_BYTES: usize = 24 << 10;
/// Each read counts as at least this many bytes, since waking for one byte costs as much as for a packet.
const LEAST_READ: usize = 512;

/// What a connection's socket and its requests share.
pub(super) struct Meter {
    /// Its place in the table of its present lane.
    place: Mutex<Arc<Place>>,
    /// How much more the client may send before it has made a whole request.
    allowance: AtomicUsize,
}

pub(super) struct Metered<S> {
    pub(super) socket: S,
    pub(super) meter: Arc<Meter>,
}

impl Meter {
    pub(super) fn new(place: Place) -> Arc<Self> {
        Arc::new(Self { place: Arc::new(place).into(), allowance: HEAD_BYTES.into() })
    }

    pub(super) fn place(&self) -> Arc<Place> {
        self.place.lock().clone()
    }

    pub(super) fn change_place(&self, place: Place) {
        *self.place.lock() = Arc::new(place);
    }

    /// Lets the client send a body of this length, with its framing, and then another head.
    pub(super) fn allow_body(&self, bytes: usize) {
        self.allowance.store(bytes.saturating_mul(2).saturating_add(HEAD_BYTES), Relaxed);
    }

    fn wrote(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if written.is_ready() {
            self.place.lock().has_progressed(Instant::now());
        }
        written
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (left, before) = (self.meter.allowance.load(Relaxed), buffer.filled().len());
        if left == 0 {
            return Poll::Ready(Err(io::ErrorKind::QuotaExceeded.into()));
        }
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let counted = LEAST_READ.max(buffer.filled().len() - before);
        self.meter.allowance.store(left.saturating_sub(counted), Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.meter.wrote(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.meter.wrote(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_client_that_sends_a_byte_at_a_time_is_soon_cut_off() {
    use tokio::io::AsyncReadExt;

    use super::{accounts::Standing, table::Table};

    let meter = Meter::new(Table::new(1).take(Standing::Fresh, Instant::now()).unwrap());
    let mut socket = Metered { socket: &[0; 1000][..], meter };
    for _ in 0..HEAD_BYTES / LEAST_READ {
        socket.read_u8().await.unwrap();
    }
    assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
}
