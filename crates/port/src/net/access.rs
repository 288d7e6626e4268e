//! The addresses that an operator has named, and who is behind a request.

use std::{net::IpAddr, num::NonZeroU32};

use axum::http::{HeaderMap, header::FORWARDED};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use super::accounts::Origin;

const FORWARDED_FOR: &str = "x-forwarded-for";
/// A third of a link of 100 Mbit/s, or about a hundred new visitors a second.
const READERS_MBIT_S: NonZeroU32 = NonZeroU32::new(32).unwrap();

/// `[port]` in `node.toml`: who may do more on the public port than a member may.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Access {
    // With bundles, one host took 25,000 ballots a second; without, thousands missed the cutoff at
    // 10,000. Empty, since these networks pass the limits on floods. List a gateway or a
    // load test that you trust. See journal/bundles.md.
    /// The networks that may send bundles. They never count as a flood, and their connections are kept open.
    /// The seal waits for their backlogs.
    pub bundles_from: Vec<IpNet>,
    // Keeps an auditor from being crowded out by other readers. Empty, since these networks pass the
    // limits on floods. List an auditor or a mirror that you trust. See journal/a-senders-window.md.
    /// The networks that read past the public's limits. They may send no bundles, and so can hold no seal.
    pub readers_from: Vec<IpNet>,
    // Lets another machine watch the node. Empty, since metrics show an attacker how well a flood
    // works. List your monitoring host. See journal/the-door.md.
    /// The networks that may read `/metrics`, besides this machine.
    pub metrics_from: Vec<IpNet>,
    // The limits then go by each member's address, and not by the proxy's. Empty, since whoever is
    // listed can claim any address. List your own proxy, if you have one. The gain was not
    // measured. See journal/the-door.md.
    /// Proxies that put each client's address at the end of `X-Forwarded-For`.
    pub proxies: Vec<IpNet>,
    // Lets a few machines play many members. It is 1, since each flooding address gains as much.
    // Raise it only for a load test. The gain was not measured. See journal/the-door.md.
    /// Each address counts as this many, for load tests from a few machines.
    pub address_scale: NonZeroU32,
    /// The most that a round's public page may send, in Mbit/s. It gets a quarter of that during the mix.
    /// While a round is open or mixing, it is also the most for all that strangers read.
    pub readers_mbit_s: NonZeroU32,
}

/// What the sender of one request may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rights {
    /// Whether it may send many ballots in one request.
    pub may_send_bundles: bool,
    /// Whether it is in `readers_from` or `bundles_from`.
    pub may_read_freely: bool,
    /// Whether it is in `metrics_from`.
    pub is_monitor: bool,
    /// Whether it came straight from this machine, as far as its headers show.
    pub is_local: bool,
}

/// The sender of one request.
pub(super) struct Sender {
    pub(super) origin: Origin,
    pub(super) rights: Rights,
    /// Whether a proxy made the connection, so that the sender has not passed the door.
    pub(super) is_proxied: bool,
}

impl Default for Access {
    fn default() -> Self {
        let (bundles_from, readers_from, metrics_from, proxies) = Default::default();
        Self {
            bundles_from,
            readers_from,
            metrics_from,
            proxies,
            address_scale: NonZeroU32::MIN,
            readers_mbit_s: READERS_MBIT_S,
        }
    }
}

impl Access {
    fn lists(&self, address: IpAddr) -> bool {
        is_in(&self.bundles_from, address) || is_in(&self.readers_from, address)
    }

    /// The origin of a connection from `peer`.
    pub(super) fn origin(&self, peer: IpAddr) -> Origin {
        if is_in(&self.proxies, peer) {
            Origin::proxy(peer)
        } else if self.lists(peer) {
            Origin::listed(peer)
        } else {
            Origin::of(peer)
        }
    }

    /// Who sent a request with these `headers`, on a connection from `peer` to this machine's address `own`.
    pub(super) fn sender(&self, peer: IpAddr, own: IpAddr, headers: &HeaderMap) -> Sender {
        let is_relayed = headers.contains_key(FORWARDED_FOR) || headers.contains_key(FORWARDED);
        let is_proxied = is_relayed && is_in(&self.proxies, peer);
        let client = if is_proxied { self.behind_proxies(headers) } else { Some(peer) };
        // A proxy that the operator has not named must not lend its own rights to the public.
        let entitled = client.filter(|_| is_proxied || !is_relayed);
        let rights = Rights {
            may_send_bundles: entitled.is_some_and(|it| is_in(&self.bundles_from, it)),
            may_read_freely: entitled.is_some_and(|it| self.lists(it)),
            is_monitor: entitled.is_some_and(|it| is_in(&self.metrics_from, it)),
            is_local: entitled == Some(own),
        };
        let origin = client.map_or(Origin::of(peer), |client| self.origin(client));
        Sender { origin, rights, is_proxied }
    }

    /// The last forwarded address that is not a named proxy's. The client wrote all that comes before it.
    fn behind_proxies(&self, headers: &HeaderMap) -> Option<IpAddr> {
        let mut client = None;
        for line in headers.get_all(FORWARDED_FOR).iter().rev() {
            for hop in line.as_bytes().rsplit(|&byte| byte == b',') {
                let hop = address_in(str::from_utf8(hop).ok()?.trim())?.to_canonical();
                if !is_in(&self.proxies, hop) {
                    return Some(hop);
                }
                client = Some(hop);
            }
        }
        client
    }
}

/// Some proxies add the client's port, or put an IPv6 address in brackets.
fn address_in(hop: &str) -> Option<IpAddr> {
    if let Ok(with_port) = hop.parse::<std::net::SocketAddr>() {
        return Some(with_port.ip());
    }
    let bracketed = hop.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    bracketed.unwrap_or(hop).parse().ok()
}

fn is_in(networks: &[IpNet], address: IpAddr) -> bool {
    networks.iter().any(|network| network.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sender(peer: &str, forwarded_for: Option<&'static str>) -> Sender {
        let access: Access = toml::from_str(
            r#"bundles_from = ["10.0.0.0/8"]
               proxies = ["127.0.0.1/32"]"#,
        )
        .unwrap();
        let mut headers = HeaderMap::new();
        if let Some(hops) = forwarded_for {
            headers.insert(FORWARDED_FOR, hops.parse().unwrap());
        }
        access.sender(peer.parse().unwrap(), [127, 0, 0, 1].into(), &headers)
    }

    #[test]
    fn a_proxy_may_add_its_clients_port() {
        for (hops, client) in [
            ("10.0.0.1, 192.0.2.7:51000", "192.0.2.7"),
            ("[2001:db8::7]:51000, 127.0.0.1:80", "2001:db8::7"),
            ("[2001:db8::7]", "2001:db8::7"),
        ] {
            let member = sender("127.0.0.1", Some(hops));
            assert!(member.origin == Origin::of(client.parse().unwrap()), "{hops}");
            assert!(!member.rights.may_send_bundles && !member.rights.is_local);
        }
    }

    #[test]
    fn a_named_proxy_is_believed_about_its_own_client_only() {
        let member = sender("127.0.0.1", Some("10.0.0.1, 192.0.2.7"));
        assert!(member.origin == Origin::of([192, 0, 2, 7].into()));
        assert!(!member.rights.may_send_bundles && !member.rights.is_local);
        assert!(sender("127.0.0.1", Some("10.0.0.1")).rights.may_send_bundles);
        assert!(!sender("127.0.0.1", Some("nonsense")).rights.is_local);
        assert!(sender("127.0.0.1", None).rights.is_local);
    }

    #[test]
    fn anyone_else_gains_nothing_by_naming_an_address() {
        let stranger = sender("192.0.2.7", Some("10.0.0.1"));
        assert!(stranger.origin == Origin::of([192, 0, 2, 7].into()));
        assert!(!stranger.rights.may_send_bundles);
        assert!(!sender("10.0.0.1", Some("192.0.2.7")).rights.may_send_bundles);
    }

    #[test]
    fn a_listed_reader_passes_the_limits_and_can_tell_of_no_backlog() {
        let access: Access = toml::from_str("readers_from = ['192.0.2.0/24']").unwrap();
        let (peer, own) = ("192.0.2.7".parse().unwrap(), "10.0.0.1".parse().unwrap());
        let Sender { origin, rights, .. } = access.sender(peer, own, &HeaderMap::new());
        assert!(origin.is_listed() && rights.may_read_freely && !rights.may_send_bundles);
    }
}
