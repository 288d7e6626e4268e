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
/// A connection is small only if its client has sent no more than this since it was last small. TLS keeps a record
/// until all of it has come, and a client could send most of one behind its request.
const MAX_READ_BEFORE_REST: usize = 4 << 10;
/// A last write of up to this length waits for the end of TLS and of TCP, so that all three share a packet.
const SHORT_WRITE: usize = 8 << 10;

/// What a connection's socket and its requests share.
pub(super) struct Meter {
    /// Its place in the table of its present lane.
    place: Mutex<Arc<Place>>,
    /// How much more the client may send before it has made a whole request.
    allowance: AtomicUsize,
    is_reader: AtomicBool,
    /// What has been written since the connection last counted as having moved.
    written: AtomicUsize,
    is_next_write_last: AtomicBool,
    is_resting: AtomicBool,
    /// What has been read since the connection last rested.
    read: AtomicUsize,
}

pub(super) struct Metered<S> {
    socket: S,
    meter: Arc<Meter>,
    /// Whether the last write found no room.
    is_stalled: bool,
    /// Makes closing the socket discard what it has not sent.
    discard: fn(&S),
    /// Makes the socket send no part of a packet until it is shut down.
    cork: fn(&S),
}

impl Metered<TcpStream> {
    pub(super) fn new(socket: TcpStream, meter: Arc<Meter>) -> Self {
        let discard =
            |socket: &TcpStream| _ = SockRef::from(socket).set_linger(Some(Duration::ZERO));
        let cork = |socket: &TcpStream| _ = SockRef::from(socket).set_tcp_cork(true);
        Self { socket, meter, is_stalled: false, discard, cork }
    }
}

impl<S> Metered<S> {
    #[cfg(test)]
    pub(super) fn without_options(socket: S, meter: Arc<Meter>) -> Self {
        Self { socket, meter, is_stalled: false, discard: |_| {}, cork: |_| {} }
    }

    fn before_write(&self, len: usize) {
        if self.meter.is_next_write_last.swap(false, Relaxed) && len <= SHORT_WRITE {
            (self.cork)(&self.socket);
        }
    }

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
        let (is_reader, written, is_next_write_last, is_resting, read) = Default::default();
        Arc::new(Self {
            place: Arc::new(place).into(),
            allowance: HEAD_BYTES.into(),
            is_reader,
            written,
            is_next_write_last,
            is_resting,
            read,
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

    /// Says that the next write ends the connection's last answer.
    pub(super) fn expect_last_write(&self) {
        self.is_next_write_last.store(true, Relaxed);
    }

    /// Takes only part of a place until the client next sends, if the connection is small.
    pub(super) fn rest(&self) {
        if self.read.load(Relaxed) <= MAX_READ_BEFORE_REST {
            self.read.store(0, Relaxed);
            self.is_resting.store(true, Relaxed);
            self.place.lock().rest();
        }
    }

    pub(super) fn is_resting(&self) -> bool {
        self.is_resting.load(Relaxed)
    }

    fn has_read(&self, len: usize) {
        self.read.fetch_add(len, Relaxed);
        if len > 0 && self.is_resting.swap(false, Relaxed) {
            self.place.lock().wake(Instant::now());
        }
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
        let len = buffer.filled().len() - before;
        self.meter.allowance.store(left.saturating_sub(len.max(LEAST_READ)), Relaxed);
        self.meter.has_read(len);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Metered<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.before_write(bytes.len());
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.wrote(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.before_write(slices.iter().map(|slice| slice.len()).sum());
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
    let mut socket = Metered::without_options(&[0; 1000][..], meter);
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

#[cfg(test)]
#[tokio::test]
async fn a_short_last_answer_shares_its_packet_with_the_end_of_the_connection() {
    use tokio::{io::AsyncWriteExt, net::TcpListener};

    use super::{accounts::Standing, table::Table, tcp_info::tcp_info};

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let meter = Meter::new(Table::new(1).take(Standing::Fresh, Instant::now()).unwrap());
    let mut socket = Metered::new(listener.accept().await.unwrap().0, meter.clone());
    let packets_sent = |socket: &Metered<_>| tcp_info(&socket.socket).unwrap().tcpi_data_segs_out;
    socket.write_all(b"an earlier answer").await.unwrap();
    assert_eq!(packets_sent(&socket), 1);
    meter.expect_last_write();
    socket.socket.set_nodelay(true).unwrap();
    socket.write_all(b"the last answer, and ").await.unwrap();
    socket.write_all(b"the end of TLS").await.unwrap();
    socket.shutdown().await.unwrap();
    assert_eq!(packets_sent(&socket), 2);
}
