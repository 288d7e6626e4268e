//! A TCP connection with a long round trip, made without root: bytes wait in this process for half of it,
//! each way.

use std::{
    collections::VecDeque,
    io,
    net::Ipv4Addr,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep, sleep_until},
};

use super::route::{RETRANSMIT, Route};
use crate::dial;

/// A receiver's window: no more than this is read ahead.
const MAX_CHUNKS_IN_FLIGHT: usize = 64;

/// The browser's end of a connection.
pub struct Link(Option<Wire>);

/// The socket, and the bytes that are on their way with the time at which each chunk arrives.
struct Wire {
    route: Route,
    socket: TcpStream,
    outward: VecDeque<(Instant, Bytes)>,
    /// An empty chunk is the end of the stream.
    inward: VecDeque<(Instant, io::Result<Bytes>)>,
    is_first_write: bool,
    has_server_closed: bool,
    timer: Pin<Box<Sleep>>,
}

impl Link {
    pub async fn connect(source: Option<Ipv4Addr>, route: Route) -> io::Result<Self> {
        while route.is_cut_outward() || route.is_cut_inward() {
            sleep(RETRANSMIT).await;
        }
        // A server accepts a connection when the third packet arrives, and the first bytes come right behind
        // that. So the real connection is made at that moment, and the first write has no further delay.
        sleep(route.round_trip() * 3 / 2 + route.connect_delay()).await;
        while route.is_member_cut_off() {
            sleep(RETRANSMIT).await;
        }
        let socket = match dial::connect(source, route.address).await {
            Ok(socket) => socket,
            Err(error) => {
                sleep(route.round_trip() / 2).await;
                return Err(error);
            }
        };
        Ok(Self(Some(Wire {
            route,
            socket,
            outward: VecDeque::new(),
            inward: VecDeque::new(),
            is_first_write: true,
            has_server_closed: false,
            timer: Box::pin(sleep(Duration::ZERO)),
        })))
    }

    fn wire(&mut self) -> io::Result<&mut Wire> {
        self.0.as_mut().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }
}

impl Wire {
    /// When so many bytes arrive that are sent now, unless earlier ones hold them up.
    fn arrival(&self, bytes: usize) -> Instant {
        Instant::now() + self.route.round_trip() / 2 + self.route.loss_delay(bytes)
    }

    /// Writes the chunks that are due. Returns when the next one is.
    fn send(&mut self, cx: &mut Context<'_>) -> Option<Instant> {
        let now = Instant::now();
        while let Some((due, chunk)) = self.outward.front_mut() {
            if *due <= now && self.route.is_cut_outward() {
                *due = now + RETRANSMIT;
            }
            if *due > now {
                return Some(*due);
            }
            match Pin::new(&mut self.socket).poll_write(cx, chunk) {
                Poll::Pending => return None,
                Poll::Ready(Ok(written)) if written < chunk.len() => chunk.advance(written),
                Poll::Ready(Ok(_)) => drop(self.outward.pop_front()),
                // The server has hung up, which the reading side will find out in its own time.
                Poll::Ready(Err(_)) => self.outward.clear(),
            }
        }
        None
    }

    /// Reads what the server has sent, and notes when the browser will see it.
    fn receive(&mut self, cx: &mut Context<'_>) {
        let mut space = [std::mem::MaybeUninit::uninit(); 1 << 14];
        while !self.has_server_closed && self.inward.len() < MAX_CHUNKS_IN_FLIGHT {
            let mut buffer = ReadBuf::uninit(&mut space);
            let Poll::Ready(read) = Pin::new(&mut self.socket).poll_read(cx, &mut buffer) else {
                return;
            };
            self.has_server_closed = buffer.filled().is_empty();
            let chunk = read.map(|()| Bytes::copy_from_slice(buffer.filled()));
            self.inward.push_back((self.arrival(buffer.filled().len()), chunk));
        }
    }

    /// Moves bytes both ways, and is ready when the browser has something to read.
    fn poll_arrival(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        loop {
            let next_write = self.send(cx);
            self.receive(cx);
            let now = Instant::now();
            if let Some((due, _)) = self.inward.front_mut().filter(|(due, _)| *due <= now) {
                if !self.route.is_cut_inward() {
                    return Poll::Ready(());
                }
                *due = now + RETRANSMIT;
            }
            let next_read = self.inward.front().map(|&(due, _)| due);
            let Some(next) = next_write.into_iter().chain(next_read).min() else {
                return Poll::Pending;
            };
            if self.timer.deadline() != next {
                self.timer.as_mut().reset(next);
            }
            ready!(self.timer.as_mut().poll(cx));
        }
    }

    /// What was sent before the browser hung up still arrives, and the hang-up itself takes as long.
    async fn close(mut self) {
        let closes = self.arrival(0);
        while let Some(due) = std::future::poll_fn(|cx| Poll::Ready(self.send(cx))).await
            && due <= closes
        {
            sleep_until(due).await;
        }
        sleep_until(closes).await;
        // A server must not learn of a member who is cut off even that they have hung up.
        while self.route.is_member_cut_off() {
            sleep(RETRANSMIT).await;
        }
    }
}

impl AsyncRead for Link {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let wire = self.wire()?;
        if wire.has_server_closed && wire.inward.is_empty() {
            return Poll::Ready(Ok(()));
        }
        ready!(wire.poll_arrival(cx));
        if let Some((due, chunk)) = wire.inward.pop_front() {
            let mut chunk = chunk?;
            buffer.put_slice(&chunk.split_to(chunk.len().min(buffer.remaining())));
            if !chunk.is_empty() {
                wire.inward.push_front((due, Ok(chunk)));
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// A write never waits, or the end of a handshake and the first request would not travel together. The
/// reader sends what is due: TLS and HTTP always read after they write.
impl AsyncWrite for Link {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let wire = self.wire()?;
        let is_first = std::mem::take(&mut wire.is_first_write);
        let due = if is_first {
            Instant::now() + wire.route.loss_delay(bytes.len())
        } else {
            wire.arrival(bytes.len())
        };
        wire.outward.push_back((due, Bytes::copy_from_slice(bytes)));
        // The reader may be asleep already, with no timer for this chunk.
        cx.waker().wake_by_ref();
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Some(wire) = self.0.take().filter(|wire| !wire.has_server_closed)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(wire.close());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;
    use crate::{browsers::route::Conditions, workload::Share};

    #[tokio::test]
    async fn neither_bytes_nor_a_hang_up_leave_a_browser_that_is_cut_off() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, conditions) = (listener.local_addr().unwrap(), Arc::<Conditions>::default());
        let route = |browser| Route { address, server: 0, browser, conditions: conditions.clone() };
        let mut ends = Vec::new();
        for browser in [0, 1] {
            let link = Link::connect(None, route(browser)).await.unwrap();
            ends.push((link, listener.accept().await.unwrap().0));
        }
        conditions.cuts.write().members.push(Share::TENTH);
        let mut servers = Vec::new();
        for (mut link, server) in ends {
            link.write_u8(7).await.unwrap();
            servers.push(server);
        }
        assert_eq!(servers[1].read_u8().await.unwrap(), 7);
        assert!(tokio::time::timeout(2 * RETRANSMIT, servers[0].read_u8()).await.is_err());
        conditions.cuts.write().members.clear();
        assert!(servers[0].read_u8().await.is_err());
    }

    #[tokio::test]
    async fn connecting_and_each_exchange_take_a_round_trip_and_the_server_sees_the_browsers_address()
     {
        let round_trip = Duration::from_millis(40);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let conditions = Arc::new(Conditions { round_trip, ..Conditions::default() });
        let route = Route { address, server: 0, browser: 0, conditions };
        let source = Ipv4Addr::new(127, 16, 0, 9);
        let echo = tokio::spawn(async move {
            let (mut socket, from) = listener.accept().await.unwrap();
            let mut heard = Vec::new();
            while let Ok(byte) = socket.read_u8().await {
                heard.push(byte);
                let _ = socket.write_u8(byte).await;
            }
            (from.ip(), heard)
        });

        let began = Instant::now();
        let mut link = Link::connect(Some(source), route).await.unwrap();
        for (byte, round_trips) in [(1, 2), (2, 3)] {
            link.write_u8(byte).await.unwrap();
            assert_eq!(link.read_u8().await.unwrap(), byte);
            assert!(began.elapsed() >= round_trips * round_trip);
        }
        link.write_u8(3).await.unwrap();
        drop(link);
        assert_eq!(echo.await.unwrap(), (source.into(), vec![1, 2, 3]));
    }
}
