//! The two halves of a TCP connection, as commonware uses them. Its own cannot be made from a connection
//! that someone else has accepted.

use std::{io, sync::Arc};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use commonware_runtime::{Error, IoBufs};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, BufReader},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    time::Instant,
};

use super::{handshakes::Handshake, patience::Patience};

const BUFFER_BYTES: usize = 64 << 10;
/// The most that waits in the kernel and is not yet on the wire. The rest waits in this node's own queues, where a
/// vote can overtake gossip.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 32 << 10;

/// A send takes the socket out, and puts it back only if it completes. So nothing follows half a message.
pub(crate) struct Sink {
    socket: Option<OwnedWriteHalf>,
    patience: Arc<Patience>,
    /// Only for an incoming call, until its handshake is over.
    handshake: Option<Arc<Handshake>>,
}

/// As with [`Sink`], a read that fails or is cancelled closes the socket.
pub(crate) struct Stream {
    socket: Option<BufReader<OwnedReadHalf>>,
    patience: Arc<Patience>,
    /// Only for an incoming call, until its handshake is over.
    handshake: Option<Arc<Handshake>>,
}

/// A send or a read fails when no byte has moved for as long as [`Patience`] allows. A whole message may take longer,
/// or a full link would drop every large one half way and begin it again.
pub(super) fn split(
    socket: TcpStream,
    handshake: Option<Arc<Handshake>>,
) -> io::Result<(Sink, Stream)> {
    socket.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    // What is unsent when a link is dropped is stale.
    socket.set_zero_linger()?;
    let (reader, writer) = socket.into_split();
    let reader = BufReader::with_capacity(BUFFER_BYTES, reader);
    let patience = Arc::new(Patience::default());
    let sink =
        Sink { socket: Some(writer), patience: patience.clone(), handshake: handshake.clone() };
    Ok((sink, Stream { socket: Some(reader), patience, handshake }))
}

impl commonware_runtime::Sink for Sink {
    async fn send(&mut self, bytes: impl Into<IoBufs> + Send) -> Result<(), Error> {
        let (mut socket, mut bytes) = (self.socket.take().ok_or(Error::Closed)?, bytes.into());
        self.handshake.take_if(|handshake| {
            handshake.note_send();
            handshake.is_over()
        });
        let began = Instant::now();
        while bytes.has_remaining() {
            let sent = self.patience.wait(began, socket.write_buf(&mut bytes)).await;
            let Ok(1..) = sent.ok_or(Error::Timeout)? else { return Err(Error::SendFailed) };
        }
        self.socket = Some(socket);
        Ok(())
    }
}

impl Stream {
    async fn read(&mut self, len: usize) -> Result<Bytes, Error> {
        let mut socket = self.socket.take().ok_or(Error::Closed)?;
        let mut bytes = BytesMut::with_capacity(len).limit(len);
        let began = Instant::now();
        while bytes.has_remaining_mut() {
            let read = self.patience.wait(began, socket.read_buf(&mut bytes)).await;
            let Ok(1..) = read.ok_or(Error::Timeout)? else { return Err(Error::RecvFailed) };
        }
        self.socket = Some(socket);
        Ok(bytes.into_inner().freeze())
    }
}

impl commonware_runtime::Stream for Stream {
    async fn recv(&mut self, len: usize) -> Result<IoBufs, Error> {
        self.handshake.take_if(|handshake| handshake.is_over());
        let Some(handshake) = self.handshake.clone() else {
            return self.read(len).await.map(IoBufs::from);
        };
        let bytes = tokio::select! {
            biased;
            () = handshake.ended() => return Err(Error::Closed),
            bytes = self.read(len) => bytes?,
        };
        handshake.note_received(&bytes);
        Ok(bytes.into())
    }

    fn peek(&self, most: usize) -> &[u8] {
        let buffered = self.socket.as_ref().map_or(&[][..], BufReader::buffer);
        buffered.get(..most).unwrap_or(buffered)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use commonware_runtime::Stream as _;
    use tokio::{net::TcpListener, time::sleep};

    use super::*;

    #[tokio::test]
    async fn a_message_may_outlast_the_patience_while_its_bytes_keep_coming_and_silence_may_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let patience = Duration::from_secs(5);
        let (_sink, mut stream) = split(listener.accept().await.unwrap().0, None).unwrap();
        let trickle = async {
            for _ in 0..30 {
                peer.write_all(&[0]).await.unwrap();
                sleep(patience / 20).await;
            }
        };
        let (message, ()) = tokio::join!(stream.recv(30), trickle);
        assert!(message.is_ok());
        assert!(matches!(stream.recv(1).await, Err(Error::Timeout)));
    }

    /// Both timers run on one thread, so a busy machine does not change their order.
    #[tokio::test]
    async fn a_connection_that_a_firewall_forgets_is_dropped_within_four_seconds() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _silent = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (_sink, mut stream) = split(listener.accept().await.unwrap().0, None).unwrap();
        let allowed = async { sleep(Duration::from_secs(4)).await };
        tokio::select! {
            biased;
            read = stream.recv(1) => assert!(matches!(read, Err(Error::Timeout))),
            () = allowed => panic!("the connection is still open"),
        }
    }
}
