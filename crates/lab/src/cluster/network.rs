//! Links that can be cut without root: each runs through a TCP proxy of its own.
//!
//! A cut holds bytes back and closes nothing, as a lost route would. What was held arrives when the
//! cut ends, unless its sender has given up by then.

use std::{collections::HashMap, io, net::SocketAddr};

use anyhow::{Context, Result};
use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    task::JoinSet,
};

/// How much a cut link takes from its sender before the sender blocks.
const HELD_BYTES: usize = 256 << 10;

/// One end of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    /// A server or witness.
    Node(usize),
    /// All the clients.
    Clients,
}

/// One direction of a link: sender, then receiver.
pub type Route = (End, End);

/// How many cuts are in force on a route.
type Cuts = watch::Receiver<usize>;

/// The routes that may be cut, and the proxies that carry them. Dropping it closes them.
pub struct Network {
    routes: HashMap<Route, watch::Sender<usize>>,
    proxies: JoinSet<()>,
}

impl Network {
    /// The routes that a cut of `node` blocks, among `nodes` nodes.
    pub fn routes(node: usize, nodes: usize, peers: Option<&[usize]>, one_way: bool) -> Vec<Route> {
        let others: Vec<End> = match peers {
            Some(peers) => peers.iter().copied().map(End::Node).collect(),
            None => (0..nodes).map(End::Node).chain([End::Clients]).collect(),
        };
        let node = End::Node(node);
        let others = others.into_iter().filter(|&other| other != node);
        let directions = if one_way { 1 } else { 2 };
        others
            .flat_map(|other| [(node, other), (other, node)].into_iter().take(directions))
            .collect()
    }

    /// A network in which these routes can be cut.
    pub fn new(routes: impl IntoIterator<Item = Route>) -> Self {
        let both_ways = routes.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]);
        let routes = both_ways.map(|route| (route, watch::Sender::new(0))).collect();
        Self { routes, proxies: JoinSet::new() }
    }

    /// The address that `from` must dial to reach `to` at `target`.
    ///
    /// That is `target` itself if the link is never cut, and otherwise a proxy on a `spare` port.
    pub fn dial(
        &mut self,
        (from, to): Route,
        target: SocketAddr,
        spare: impl FnOnce() -> Result<SocketAddr>,
    ) -> Result<SocketAddr> {
        let (Some(out), Some(back)) = (self.routes.get(&(from, to)), self.routes.get(&(to, from)))
        else {
            return Ok(target);
        };
        let address = spare()?;
        let listener = listen(address).with_context(|| format!("cannot listen on {address}"))?;
        let (out, back) = (out.subscribe(), back.subscribe());
        let carry = move |caller| carry(caller, target, out.clone(), back.clone());
        self.proxies.spawn(proxy(listener, carry));
        Ok(address)
    }

    /// Whether a cut is in force on `route`.
    pub fn is_cut(&self, route: Route) -> bool {
        self.routes.get(&route).is_some_and(|cuts| *cuts.borrow() > 0)
    }

    /// Starts or ends one cut of `routes`. A route carries traffic when no cut is left on it.
    pub fn set_cut(&self, routes: &[Route], cut: bool) {
        for cuts in routes.iter().filter_map(|route| self.routes.get(route)) {
            cuts.send_modify(|cuts| *cuts = if cut { *cuts + 1 } else { cuts.saturating_sub(1) });
        }
    }
}

pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

/// Has `carry` serve each caller, for ever.
pub(super) async fn proxy<F>(listener: TcpListener, carry: impl Fn(TcpStream) -> F)
where
    F: Future<Output = io::Result<()>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((caller, _)) => drop(connections.spawn(carry(caller))),
            // Out of file descriptors: one comes free when a connection ends.
            Err(_) => drop(connections.join_next().await),
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn carry(
    mut caller: TcpStream,
    target: SocketAddr,
    mut out: Cuts,
    back: Cuts,
) -> io::Result<()> {
    caller.set_nodelay(true)?;
    let (mut from_caller, to_caller) = caller.split();
    let mut early = BytesMut::new();
    hold(&mut from_caller, &mut early, &mut out).await?;
    let mut callee = TcpStream::connect(target).await?;
    callee.set_nodelay(true)?;
    let (from_callee, to_callee) = callee.split();
    let forth = pump(from_caller, to_callee, early, out);
    tokio::try_join!(forth, pump(from_callee, to_caller, BytesMut::new(), back)).map(drop)
}

async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut bytes: BytesMut,
    mut cuts: Cuts,
) -> io::Result<()> {
    loop {
        // The buffer grows only on connections that fill it, since there are thousands of idle ones.
        let room = (2 * bytes.len()).clamp(2048, HELD_BYTES);
        hold(&mut from, &mut bytes, &mut cuts).await?;
        to.write_all_buf(&mut bytes).await?;
        bytes.reserve(room);
        if from.read_buf(&mut bytes).await? == 0 {
            return to.shutdown().await;
        }
    }
}

/// Gathers what is sent for as long as the route is cut. Fails if the sender gives up first.
async fn hold(from: &mut ReadHalf<'_>, held: &mut BytesMut, cuts: &mut Cuts) -> io::Result<()> {
    loop {
        let has_room = held.len() < HELD_BYTES;
        tokio::select! {
            biased;
            open = cuts.wait_for(|&cuts| cuts == 0) => return open.map(drop).map_err(io::Error::other),
            read = from.read_buf(held), if has_room => if read? == 0 {
                return Err(io::ErrorKind::ConnectionAborted.into());
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::ports::Ports;

    const LINK: Route = (End::Node(0), End::Node(1));

    async fn connected(ports: &mut Ports) -> (Network, TcpStream, TcpStream) {
        let mut network = Network::new([LINK]);
        let target = ports.reserve().unwrap();
        let listener = listen(target).unwrap();
        let address = network.dial(LINK, target, || ports.reserve()).unwrap();
        let caller = TcpStream::connect(address).await.unwrap();
        (network, caller, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_one_way_cut_holds_back_only_what_its_node_sends_until_every_cut_has_ended() {
        let mut ports = Ports::default();
        let (network, mut caller, mut callee) = connected(&mut ports).await;
        let routes = Network::routes(0, 2, None, true);
        network.set_cut(&routes, true);
        network.set_cut(&routes, true);
        network.set_cut(&routes, false);
        caller.write_u8(7).await.unwrap();
        for byte in 0..100 {
            callee.write_u8(byte).await.unwrap();
            assert_eq!(caller.read_u8().await.unwrap(), byte);
        }
        assert_eq!(callee.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
        network.set_cut(&routes, false);
        assert_eq!(callee.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_link_that_is_never_cut_has_no_proxy() {
        let target = "127.0.0.1:9".parse().unwrap();
        let mut network = Network::new(Network::routes(0, 3, Some(&[1]), false));
        for link in [(End::Node(0), End::Node(2)), (End::Clients, End::Node(0))] {
            assert_eq!(network.dial(link, target, || panic!("no port is needed")).unwrap(), target);
        }
    }
}
