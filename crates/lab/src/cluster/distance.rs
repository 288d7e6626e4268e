//! Distance between machines, without root: a TCP proxy before a port holds every byte for half a round trip.

use std::{collections::HashMap, io, net::SocketAddr, time::Duration};

use anyhow::Result;
use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{Ports, network};

/// With 16 MiB under way, one connection carries up to 3 Gbit/s at a round trip of 80 ms.
const CHUNK_BYTES: usize = 16 << 10;
const CHUNKS_UNDER_WAY: usize = 1024;

/// The proxies that put ports a round trip away. Dropping it closes them.
pub struct Distance {
    round_trip: Duration,
    /// The proxy of each port that has one.
    far: HashMap<SocketAddr, SocketAddr>,
    ports: Ports,
    proxies: JoinSet<()>,
}

impl Distance {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, far: HashMap::new(), ports: Ports::default(), proxies: JoinSet::new() }
    }

    /// The address at which `target` is a round trip away. It must be called within a tokio runtime.
    pub fn to(&mut self, target: SocketAddr) -> Result<SocketAddr> {
        if let Some(&address) = self.far.get(&target) {
            return Ok(address);
        }
        let (address, round_trip) = (self.ports.reserve()?, self.round_trip);
        let carry = move |caller| carry(caller, target, round_trip);
        self.proxies.spawn(network::proxy(network::listen(address)?, carry));
        self.far.insert(target, address);
        Ok(address)
    }
}

async fn carry(mut caller: TcpStream, target: SocketAddr, round_trip: Duration) -> io::Result<()> {
    // The handshake of TCP.
    sleep(round_trip).await;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let forth = delay(from_caller, to_callee, round_trip / 2);
    tokio::try_join!(forth, delay(from_callee, to_caller, round_trip / 2)).map(drop)
}

async fn delay(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, by: Duration) -> io::Result<()> {
    let (sent, mut under_way) = mpsc::channel(CHUNKS_UNDER_WAY);
    let reading = async move {
        loop {
            let mut chunk = BytesMut::with_capacity(CHUNK_BYTES);
            // A reset ends the stream too, so that what was sent before it still arrives.
            let has_ended = !matches!(from.read_buf(&mut chunk).await, Ok(1..));
            if sent.send((Instant::now() + by, chunk)).await.is_err() || has_ended {
                return Ok(());
            }
        }
    };
    let writing = async move {
        while let Some((due, chunk)) = under_way.recv().await {
            if Instant::now() < due {
                sleep_until(due).await;
            }
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(reading, writing).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_first_answer_takes_two_round_trips_and_a_later_one_takes_one() {
        let (mut ports, round_trip) = (Ports::default(), Duration::from_millis(40));
        let (target, mut distance) = (ports.reserve().unwrap(), Distance::new(round_trip));
        let listener = network::listen(target).unwrap();
        tokio::spawn(network::proxy(listener, async |mut stream: TcpStream| {
            let (mut from, mut to) = stream.split();
            tokio::io::copy(&mut from, &mut to).await.map(drop)
        }));
        let mut began = Instant::now();
        let mut caller = TcpStream::connect(distance.to(target).unwrap()).await.unwrap();
        for round_trips in [2, 1] {
            let sent: Vec<u8> = (0..3 * CHUNK_BYTES).map(|at| (at % 251) as u8).collect();
            let mut echo = vec![0; sent.len()];
            caller.write_all(&sent).await.unwrap();
            caller.read_exact(&mut echo).await.unwrap();
            assert!(echo == sent && began.elapsed() >= round_trips * round_trip);
            began = Instant::now();
        }
        caller.shutdown().await.unwrap();
        assert_eq!(caller.read(&mut [0]).await.unwrap(), 0);
    }
}
