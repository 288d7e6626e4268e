//! The bytes of one connection, below TLS: a bound on what a client may send, and word of what it has read.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::table::Place;

/// Room for a handshake and the head of a request.
const HEAD_BYTES: usize = 24 << 10;
/// Each read counts as at least this many bytes, since waking for one byte costs as much as for a packet.
const LEAST_READ: usize = 512;
/// A reader has moved once it has taken this much. If any answer counted, connections that only chatter would
/// outlast every download.
const READERS_STEP: usize = 16 << 10;

/// What a connection's socket and its requests share.
pub(super) struct Meter {
    /// Its place in the table of its present lane.
    place: Mutex<Arc<Place>>,
    /// How much more the client may send before it has made a whole request.
    allowance: AtomicUsize,
    is_reader: AtomicBool,
    /// What has been written since the connection last counted as having moved.
    written: AtomicUsize,
}

pub(super) struct Metered<S> {
    socket: S,
    meter: Arc<Meter>,
    /// Whether the last write found no room.
    is_stalled: bool,
    /// Makes closing the socket discard what it has not sent.
    discard: fn(&S),
}

impl Metered<TcpStream> {
    pub(super) fn new(socket: TcpStream, meter: Arc<Meter>) -> Self {
        let discard =
            |socket: &TcpStream| _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        Self { socket, meter, is_stalled: false, discard }
    }
}

impl<S> Metered<S> {
    fn wrote(&mut self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.is_stalled = written.is_pending();
        if let Poll::Ready(Ok(len)) = written {
            self.meter.wrote(len, Instant::now());
        }
        written
    }
}

/// Otherwise the kernel would keep an evicted reader's bytes for minutes, outside any table.
impl<S> Drop for Metered<S> {
    fn drop(&mut self) {
        if self.is_stalled {
            (self.discard)(&self.socket);
        }
    }
}

impl Meter {
    pub(super) fn new(place: Place) -> Arc<Self> {
        let (is_reader, written) = Default::default();
        Arc::new(Self {
            place: Arc::new(place).into(),
            allowance: HEAD_BYTES.into(),
            is_reader,
            written,
        })
    }

    pub(super) fn place(&self) -> Arc<Place> {
        self.place.lock().clone()
    }

    pub(super) fn change_place(&self, place: Place, is_reader: bool) {
        self.is_reader.store(is_reader, Relaxed);
        *self.place.lock() = Arc::new(place);
    }

    /// Lets the client send a body of this length, with its framing, and then another head.
    pub(super) fn allow_body(&self, bytes: usize) {
        self.allowance.store(bytes.saturating_mul(2).saturating_add(HEAD_BYTES), Relaxed);
    }

    fn wrote(&self, len: usize, now: Instant) {
        let written = self.written.fetch_add(len, Relaxed) + len;
        if written >= READERS_STEP || !self.is_reader.load(Relaxed) {
            self.written.store(0, Relaxed);
            self.place.lock().has_progressed(now);
        }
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
        self.wrote(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.wrote(written)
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
    let mut socket = Metered { socket: &[0; 1000][..], meter, is_stalled: false, discard: |_| {} };
    for _ in 0..HEAD_BYTES / LEAST_READ {
        socket.read_u8().await.unwrap();
    }
    assert_eq!(socket.read_u8().await.unwrap_err().kind(), io::ErrorKind::QuotaExceeded);
}

#[cfg(test)]
#[test]
fn a_download_outlasts_readers_that_only_chatter() {
    use futures::FutureExt;

    use super::{accounts::Standing, table::Table};

    let (table, start) = (Table::new(2), Instant::now());
    let [download, chatter] = [(); 2].map(|()| {
        let meter = Meter::new(Table::new(1).take(Standing::Fresh, start).unwrap());
        meter.change_place(table.take(Standing::Doubtful, start).unwrap(), true);
        meter
    });
    download.wrote(READERS_STEP, start + Duration::from_secs(1));
    chatter.wrote(200, start + Duration::from_secs(2));
    let _newcomer = table.take(Standing::Doubtful, start + Duration::from_secs(2)).unwrap();
    let is_evicted = |meter: Arc<Meter>| meter.place().evicted().now_or_never().is_some();
    assert_eq!([download, chatter].map(is_evicted), [false, true]);
}
