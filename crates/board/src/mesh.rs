//! Authenticated, encrypted TCP connections between all nodes.

use std::{net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, ed25519::PublicKey};
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, Ingress, Receiver, Recipients, Sender,
    authenticated::lookup,
};
use commonware_runtime::{Quota, Supervisor, tokio::Context};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{Hostname, NZU32, NZUsize, ordered::Map};
use parking_lot::Mutex;
use parmix_protocol::chain::NodeId;

use crate::{
    Config, Error,
    links::{Channel, MAX_MESSAGE_BYTES, Transport},
    port::{MAX_HANDSHAKES, PING_INTERVAL, PortContext},
    replica::Replica,
    tasks::Tasks,
    votes::Keys,
};

/// The clock difference that a handshake allows. A wrong clock must not cut a node off, and ephemeral keys
/// already prevent replays.
const ANY_SKEW: Duration = Duration::from_hours(24 * 365 * 100);

/// Where to call a peer. Each body chooses its own address, so one that makes no sense must cost only that peer.
pub(crate) fn address_of_peer(text: &str) -> Address {
    parse_address(text).unwrap_or_else(|| {
        tracing::warn!("{text:?} is not a host:port, so this node cannot call that peer");
        // Nothing can listen on port 0.
        Address::Symmetric(SocketAddr::from(([127, 0, 0, 1], 0)))
    })
}

fn parse_address(text: &str) -> Option<Address> {
    if let Ok(socket) = text.parse() {
        return Some(Address::Symmetric(socket));
    }
    let (host, port) = text.rsplit_once(':')?;
    let ingress = Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? };
    Some(Address::Asymmetric { ingress, egress: SocketAddr::from(([0, 0, 0, 0], 0)) })
}

/// Starts the network. Returns its sending side, and a function that passes all it receives to a replica.
pub(crate) fn connect(
    context: Context,
    config: &Config,
    keys: &Arc<Keys>,
    addresses: Vec<Address>,
) -> (Box<dyn Transport>, impl FnOnce(&Arc<Replica>, &Tasks) + use<>) {
    let handshake = Cups::<_, ChaCha20Poly1305>::new(
        Sake {
            signer: keys.private().clone(),
            synchrony_bound: ANY_SKEW,
            max_handshake_age: ANY_SKEW,
            version: sake::Version::V1,
        },
        cups::Version::V1,
    );
    // Peers may sit behind proxies or share a host, so only keys tell them apart.
    let handshakes = Quota::per_second(NZU32!(1024));
    let settings = lookup::Config {
        handshake,
        namespace: config.committee.namespace(),
        // The host has bound the port, so this address is not used.
        listen: SocketAddr::from(([0, 0, 0, 0], 0)),
        allow_private_ips: true,
        allow_dns: true,
        bypass_ip_check: true,
        max_message_size: MAX_MESSAGE_BYTES as u32,
        max_peers_per_set: NonZeroUsize::new(addresses.len()).unwrap_or(NonZeroUsize::MIN),
        mailbox_size: NZUsize!(512),
        send_batch_size: NZUsize!(8),
        handshake_timeout: Duration::from_secs(2),
        dial_timeout: Duration::from_secs(2),
        // The dialler wakes this often, also while every peer is connected.
        peer_connection_cooldown: Duration::from_millis(300),
        max_concurrent_handshakes: NZU32!(MAX_HANDSHAKES),
        allowed_handshake_rate_per_ip: handshakes,
        allowed_handshake_rate_per_subnet: handshakes,
        ping_frequency: PING_INTERVAL,
        dial_frequency: Duration::from_millis(50),
        tracked_peer_sets: NonZeroUsize::MIN,
        block_duration: Duration::from_secs(1),
    };
    let (port, round) = (config.port.clone(), config.committee.round());
    let context = PortContext::new(context.child("mesh"), port, round);
    let (mut network, mut directory) = lookup::Network::new(context, settings);
    // Two nodes that dial each other refuse each other's calls, so only the earlier one dials.
    let mut callers: Vec<_> = keys.in_order().iter().cloned().zip(addresses).collect();
    let called = callers.split_off(config.me.index());
    let [called, callers] = [called, callers].map(Map::from_iter_dedup);
    directory.track(0, AddressableTrackedPeers::new(called, callers));
    let (senders, receivers): (Vec<_>, Vec<_>) = (Channel::ALL.into_iter())
        .map(|channel| network.register(channel as u64, quota(channel)))
        .map(|(sender, receiver)| (Mutex::new(sender), receiver))
        .unzip();
    network.start();
    let transport = Mesh { keys: keys.clone(), senders, _directory: directory };
    let keys = keys.clone();
    let feed = move |replica: &Arc<Replica>, tasks: &Tasks| {
        for (channel, mut receiver) in Channel::ALL.into_iter().zip(receivers) {
            let (replica, keys) = (replica.clone(), keys.clone());
            tasks.spawn(async move {
                while let Ok((key, bytes)) = receiver.recv().await {
                    if let Some(from) = keys.node(&key) {
                        replica.receive(from, channel, bytes.into());
                    }
                }
                Err(Error::Engine("the network closed".into()))
            });
        }
    };
    (Box::new(transport), feed)
}

/// A peer that sends faster than this is slowed down. The network sets aside about 6 kB for each message of a burst, for good.
fn quota(channel: Channel) -> Quota {
    match channel {
        Channel::Gossip => Quota::per_second(NZU32!(20_000)).allow_burst(NZU32!(256)),
        _ => Quota::per_second(NZU32!(1000)).allow_burst(NZU32!(48)),
    }
}

struct Mesh<S> {
    keys: Arc<Keys>,
    senders: Vec<Mutex<S>>,
    _directory: lookup::Oracle<PublicKey>,
}

impl<S: Sender<PublicKey = PublicKey>> Transport for Mesh<S> {
    fn send(&self, to: &[NodeId], channel: Channel, bytes: Bytes) {
        let to = to.iter().filter_map(|node| self.keys.in_order().get(node.index()).cloned());
        if let Some(sender) = self.senders.get(channel as usize) {
            sender.lock().send(Recipients::Some(to.collect()), bytes, channel.is_urgent());
        }
    }
}

#[test]
fn a_board_calls_exactly_the_addresses_that_a_federation_may_list() {
    let (label, long) = ("a".repeat(63), "a".repeat(64));
    let (name, long_name) = ("a.".repeat(126) + "a", "a.".repeat(126) + "aa");
    let good = ["a-1.example", "192.0.2.1", "[::1]", &label, &name];
    let bad = ["", "a..b", "a.", "-a", "a-", "a_b", "é", "::1", "http://a", &long, &long_name];
    for host in good.into_iter().chain(bad) {
        for port in [":443", ":65536", ":", ""] {
            let (address, is_good) =
                (format!("{host}{port}"), good.contains(&host) && port == ":443");
            assert_eq!(parse_address(&address).is_some(), is_good, "{address}");
            assert_eq!(parmix_system::can_be_called(&address), is_good, "{address}");
        }
    }
}
