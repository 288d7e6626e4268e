//! `node.toml`: what an operator decides alone, and may change at any time.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
};

use parmix_port::{net::Access, tls::Tls};
use parmix_protocol::{Round, chain::NodeId, federation::Federation, manifest::NodeInfo};
use serde::{Deserialize, Serialize};

/// A node's local settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// Whether to keep a copy of the whole record.
    #[serde(default = "yes")]
    pub mirror: bool,
    /// Whether to check every proof of that copy after the result.
    #[serde(default = "yes")]
    pub verify: bool,
    /// The threads for cryptography. By default, one a core.
    pub threads: Option<usize>,
    /// The memory that the node may use, in MiB. By default, what its cgroup allows, or three quarters of the machine's.
    pub memory_mib: Option<u64>,
    /// The operator's word that the time comes from this trusted source, which the node cannot see. With it, a node
    /// that has no NTS can approve rounds. It is off, since the node then asks no daemon and raises no alarm. Set it for PTP,
    /// a receiver or a container's host. See journal/authenticated-time.md.
    pub time_source: Option<String>,
    /// Where it listens.
    pub listen: Listen,
    /// Who may do more on the public port than a member may.
    #[serde(default, skip_serializing_if = "is_default")]
    pub port: Access,
    /// The certificate of the public port. Without one, that port speaks plain HTTP.
    pub tls: Option<Tls>,
    /// Where to reach other nodes, if not where the manifest says.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<NodeId, Peer>,
}

/// A node's three ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    /// For the board's links.
    pub board: SocketAddr,
    /// For other nodes that fetch blobs.
    pub blobs: SocketAddr,
    /// For members and observers.
    pub http: SocketAddr,
}

/// Another node's addresses, each `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// Its board link.
    pub board: String,
    /// Its blobs.
    pub blobs: String,
}

impl Settings {
    /// The defaults.
    pub fn new(listen: Listen) -> Self {
        Self {
            mirror: true,
            verify: true,
            threads: None,
            memory_mib: None,
            time_source: None,
            listen,
            port: Access::default(),
            tls: None,
            peers: BTreeMap::new(),
        }
    }

    /// `peers` goes by the numbers of `federation`. A round of an earlier federation has other numbers.
    pub(super) fn renumber_peers<'a>(
        &mut self,
        federation: &Federation,
        nodes: impl Iterator<Item = &'a NodeInfo>,
    ) {
        let mut by_federation = std::mem::take(&mut self.peers);
        for (id, node) in (0..=u16::MAX).map(NodeId).zip(nodes) {
            let moved = federation.number_of(node.key).and_then(|it| by_federation.remove(&it));
            self.peers.extend(moved.map(|moved| (id, moved)));
        }
    }

    /// Where to reach every node of the round, in order.
    pub fn addresses(&self, round: &Round) -> Vec<Peer> {
        let listed =
            |node: &NodeInfo| Peer { board: node.board.clone(), blobs: node.blobs.clone() };
        let nodes = round.nodes().zip(round.manifest().nodes());
        nodes
            .map(|(id, node)| self.peers.get(&id).cloned().unwrap_or_else(|| listed(node)))
            .collect()
    }
}

impl Listen {
    /// The ports that a node publishes, on every interface unless it names a loopback address.
    pub fn as_published(board: &str, blobs: &str, url: &str) -> Option<Self> {
        let (scheme, rest) = url.split_once("://")?;
        let authority = rest.split('/').next()?;
        let usual = if scheme == "https" { 443 } else { 80 };
        let http =
            on_same_port(authority).or_else(|| on_same_port(&format!("{authority}:{usual}")));
        Some(Self { board: on_same_port(board)?, blobs: on_same_port(blobs)?, http: http? })
    }
}

fn on_same_port(address: &str) -> Option<SocketAddr> {
    let (host, port) = address.rsplit_once(':')?;
    let port = port.parse().ok()?;
    Some(match address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V4(_)) => (Ipv4Addr::UNSPECIFIED, port).into(),
        _ if host == "localhost" => (Ipv4Addr::LOCALHOST, port).into(),
        // A name may lead to either family, and this address takes both.
        _ => (Ipv6Addr::UNSPECIFIED, port).into(),
    })
}

fn yes() -> bool {
    true
}

fn is_default(access: &Access) -> bool {
    *access == Access::default()
}

#[test]
fn a_node_with_a_host_name_listens_on_both_families() {
    let listen = Listen::as_published("north.example:1", "192.0.2.1:2", "https://north.example");
    let Listen { board, blobs, http } = listen.unwrap();
    assert_eq!([board, blobs, http].map(|it| it.to_string()), ["[::]:1", "0.0.0.0:2", "[::]:443"]);
}
