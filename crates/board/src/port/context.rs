//! What commonware's network runs on: the board's runtime, with connections through the shared [`Port`].

use std::{
    convert::Infallible,
    hash::{BuildHasher, RandomState},
    iter::once,
    mem::take,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use commonware_runtime::{
    Clock, Error, Handle, Metrics, Name, Network, Resolver, Spawner, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
    tokio::Context,
};
use parking_lot::Mutex;
use parmix_api::shortage::warn_if_short;
use parmix_crypto::RoundId;
use rand_core::{TryCryptoRng, TryRng};
use tokio::{io::AsyncWriteExt, net::TcpStream, sync::mpsc};

use super::{
    Call, Port, connect_to_any,
    handshakes::{Handshakes, host_of},
    socket::{Sink, Stream, split},
};
use crate::names::resolve;

pub(crate) struct PortContext {
    inner: Context,
    line: Line,
    /// The addresses of the name that was last looked up here. Each call has a context of its own.
    found: Mutex<Vec<IpAddr>>,
}

/// One round's use of the port.
#[derive(Clone)]
struct Line {
    port: Port,
    round: RoundId,
}

pub(crate) struct Listener {
    calls: mpsc::Receiver<Call>,
    handshakes: Handshakes,
}

impl PortContext {
    pub fn new(inner: Context, port: Port, round: RoundId) -> Self {
        Self { inner, line: Line { port, round }, found: Mutex::default() }
    }
}

impl Network for PortContext {
    type Listener = Listener;

    async fn bind(&self, _: SocketAddr) -> Result<Listener, Error> {
        let Line { port, round } = &self.line;
        Ok(Listener { calls: port.calls_for(*round), handshakes: Handshakes::default() })
    }

    async fn dial(&self, address: SocketAddr) -> Result<(Sink, Stream), Error> {
        // The library has drawn one of a name's addresses, which may be a dead one.
        let others = take(&mut *self.found.lock()).into_iter().filter(|ip| *ip != address.ip());
        let addresses = once(address).chain(others.map(|ip| SocketAddr::new(ip, address.port())));
        let dial = async {
            let mut socket = connect_to_any(addresses.collect()).await?;
            socket.write_all(&self.line.round.0.0).await?;
            split(socket, None)
        };
        let dialled = dial.await.inspect_err(|error| warn_if_short("call another node", error));
        dialled.map_err(|_| Error::ConnectionFailed)
    }
}

impl commonware_runtime::Listener for Listener {
    type Sink = Sink;
    type Stream = Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Sink, Stream), Error> {
        self.handshakes.wait_for_room().await;
        // The queue closes only when a later start of the same round takes it over. An error would be
        // retried in a tight loop.
        let Some((socket, from)) = self.calls.recv().await else {
            return std::future::pending().await;
        };
        let handshake = Some(self.handshakes.admit(from.ip()));
        let halves = TcpStream::from_std(socket).and_then(|socket| split(socket, handshake));
        halves.map(|(sink, stream)| (alias_of(from), sink, stream)).map_err(|_| Error::Closed)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
}

/// The address that the network is told for a caller. It uses that only to ration calls, also for each /24 or /48, so a
/// stranger could use up the ration of a peer nearby. Here each host gets a /48 of its own, which nobody can predict.
fn alias_of(caller: SocketAddr) -> SocketAddr {
    static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
    let hash = HASHER.hash_one(host_of(caller.ip()));
    SocketAddr::new(Ipv6Addr::from_bits(u128::from(hash) << 64).into(), caller.port())
}

impl Resolver for PortContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        let found = resolve(host).await.map_err(|error| Error::ResolveFailed(error.to_string()))?;
        self.found.lock().clone_from(&found);
        Ok(found)
    }
}

impl Clock for PortContext {
    /// The links use this only for rate limits and timers. If it followed the time of day back, they would pass
    /// nothing until it had made up the step.
    fn current(&self) -> SystemTime {
        crate::tasks::steady_now()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(time.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for PortContext {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for PortContext {}

impl Supervisor for PortContext {
    fn name(&self) -> Name {
        self.inner.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self { inner: self.inner.child(label), line: self.line.clone(), found: Mutex::default() }
    }

    fn with_attribute(self, key: &'static str, value: impl std::fmt::Display) -> Self {
        Self { inner: self.inner.with_attribute(key, value), ..self }
    }
}

impl Spawner for PortContext {
    fn shared(self, blocking: bool) -> Self {
        Self { inner: self.inner.shared(blocking), ..self }
    }

    fn dedicated(self) -> Self {
        Self { inner: self.inner.dedicated(), ..self }
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { inner, line, found } = self;
        inner.spawn(move |inner| task(Self { inner, line, found }))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.inner.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.inner.stopped()
    }
}

impl Metrics for PortContext {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.inner.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.inner.encode()
    }
}

impl TryRng for PortContext {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.inner.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.inner.try_next_u64()
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.inner.try_fill_bytes(bytes)
    }
}

impl TryCryptoRng for PortContext {}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Listener as _, Runner, tokio as real};
    use commonware_utils::{IpAddrExt, net::SubnetMask};
    use parmix_crypto::Digest;

    use super::*;

    #[test]
    fn a_call_to_a_dead_address_of_a_name_goes_on_to_its_others() {
        let dir = tempfile::tempdir().unwrap();
        real::Runner::new(real::Config::new().with_storage_directory(dir.path())).start(
            |inner| async {
                let live = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
                let dead = SocketAddr::from(([127, 0, 0, 2], live.local_addr().unwrap().port()));
                let _dead = drop_packets_at(dead);
                let context = PortContext::new(inner, Port::default(), RoundId(Digest::default()));
                context.resolve("127.0.0.1").await.unwrap();
                assert!(context.dial(dead).await.is_ok() && live.accept().is_ok());
            },
        );
    }

    /// A listener whose queue is full, so that the kernel drops further calls without an answer.
    fn drop_packets_at(address: SocketAddr) -> (socket2::Socket, std::net::TcpStream) {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None);
        let socket = socket.unwrap();
        socket.bind(&address.into()).and_then(|()| socket.listen(0)).unwrap();
        (socket, std::net::TcpStream::connect(address).unwrap())
    }

    #[tokio::test]
    async fn neighbours_share_no_ration_of_calls_and_one_host_has_only_one() {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (sender, calls) = mpsc::channel(1);
        let mut listener = Listener { calls, handshakes: Handshakes::default() };
        let mut ration_of = async |from: &str| {
            let socket = std::net::TcpStream::connect(port.local_addr().unwrap()).unwrap();
            socket.set_nonblocking(true).unwrap();
            sender.send((socket, from.parse().unwrap())).await.unwrap();
            listener.accept().await.unwrap().0.ip().subnet(&SubnetMask::new(24, 48))
        };
        for (one, other, is_one_host) in [
            ("192.0.2.1:1", "192.0.2.2:1", false),
            ("[2001:db8:0:1::1]:1", "[2001:db8:0:2::1]:1", false),
            ("192.0.2.1:1", "192.0.2.1:2", true),
            ("[2001:db8::1]:1", "[2001:db8::2]:1", true),
        ] {
            assert_eq!(ration_of(one).await == ration_of(other).await, is_one_host, "{other}");
        }
    }
}
