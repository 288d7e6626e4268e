//! The incoming calls whose handshakes are under way, and which of them gives way to a new one.
//!
//! The network refuses a newcomer when it has too many, and a caller who says nothing keeps its place for seconds.
//! So callers are ended before it comes to that, beginning with whoever holds the most places.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

/// The network refuses any handshake beyond this many.
pub(crate) const MAX_HANDSHAKES: u32 = 256;
/// The rest of the network's places are for handshakes that are ending.
const MAX_UNDER_WAY: usize = 128;
const MAX_WITH_ENDING: usize = 192;
/// A caller begins with its key, after one byte of length.
const CLAIM_LEN: usize = 1 + 32;
/// Enough for that and its signed hello.
const MAX_HELLO_LEN: usize = 256;

#[derive(Default)]
pub(super) struct Handshakes {
    /// The oldest first.
    under_way: Vec<Weak<Handshake>>,
    ending: Vec<Weak<Handshake>>,
}

/// Shared by the two halves of a connection.
pub(super) struct Handshake {
    from: IpAddr,
    state: Mutex<State>,
    ended: Notify,
}

#[derive(Default)]
struct State {
    /// What the caller sent before this node answered.
    hello: Vec<u8>,
    sends: u8,
}

/// Whom a place counts against.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Holder {
    Address(IpAddr),
    /// Known once the caller has shown a signature. Before that, anyone could claim an honest node's key.
    Key(Vec<u8>),
    Hello(Vec<u8>),
    KeyAtAddress(Vec<u8>, IpAddr),
}

impl Handshakes {
    /// Waits until the network is sure to have a place for another call.
    pub async fn wait_for_room(&mut self) {
        loop {
            self.forget_finished();
            if self.under_way.len() + self.ending.len() < MAX_WITH_ENDING {
                return;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    pub fn admit(&mut self, from: IpAddr) -> Arc<Handshake> {
        self.forget_finished();
        if self.under_way.len() >= MAX_UNDER_WAY {
            self.end_one();
        }
        let from = host_of(from);
        let handshake = Arc::new(Handshake { from, state: Mutex::default(), ended: Notify::new() });
        self.under_way.push(Arc::downgrade(&handshake));
        handshake
    }

    fn forget_finished(&mut self) {
        for list in [&mut self.under_way, &mut self.ending] {
            list.retain(|handshake| handshake.upgrade().is_some_and(|it| !it.is_over()));
        }
    }

    /// Ends the oldest handshake of whoever holds the most. Among equals, an unsigned one goes first.
    ///
    /// Anyone who has overheard a node's hello can send it again. So of one key's calls, those go first that share
    /// their hello or their address with the most others.
    fn end_one(&mut self) {
        let (mut calls, mut counts) = (Vec::new(), HashMap::<Holder, usize>::new());
        for (at, handshake) in self.under_way.iter().enumerate() {
            let Some(holders) = handshake.upgrade().map(|it| it.holders()) else { continue };
            for holder in &holders {
                *counts.entry(holder.clone()).or_default() += 1;
            }
            calls.push((at, holders));
        }
        let rank = |(_, holders): &&(usize, Vec<Holder>)| {
            let mut shares = holders.iter().map(|holder| counts.get(holder).unwrap_or(&0));
            (shares.next(), matches!(holders[..], [Holder::Address(_)]), shares.sum::<usize>())
        };
        let Some(&(at, _)) = calls.iter().rev().max_by_key(rank) else { return };
        let victim = self.under_way.remove(at);
        if let Some(victim) = victim.upgrade() {
            victim.ended.notify_one();
        }
        self.ending.push(victim);
    }
}

impl Handshake {
    pub fn note_received(&self, bytes: &[u8]) {
        let State { hello, sends } = &mut *self.state.lock();
        if *sends == 0 {
            hello.extend(bytes.iter().take(MAX_HELLO_LEN - hello.len()));
        }
    }

    pub fn note_send(&self) {
        let sends = &mut self.state.lock().sends;
        *sends = sends.saturating_add(1);
    }

    /// A node sends once in a handshake, and only in answer to a peer's signature.
    pub fn is_over(&self) -> bool {
        self.state.lock().sends > 1
    }

    /// Returns if this call must give way.
    pub async fn ended(&self) {
        self.ended.notified().await;
    }

    /// Whom the call counts against, and then what tells it from that holder's other calls.
    fn holders(&self) -> Vec<Holder> {
        let State { hello, sends } = &*self.state.lock();
        if *sends == 0 {
            return vec![Holder::Address(self.from)];
        }
        let key = Vec::from_iter(hello.iter().copied().take(CLAIM_LEN));
        let at_address = Holder::KeyAtAddress(key.clone(), self.from);
        vec![Holder::Key(key), Holder::Hello(hello.clone()), at_address]
    }
}

/// One address for all those of one host, which usually has a whole /64.
pub(super) fn host_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures::FutureExt;

    use super::*;

    fn call(handshakes: &mut Handshakes, address: u32, key: Option<u8>) -> Arc<Handshake> {
        let handshake = handshakes.admit(Ipv4Addr::from_bits(address).into());
        if let Some(key) = key {
            handshake.note_received(&[key; 100]);
            handshake.note_send();
        }
        handshake
    }

    /// Whether an honest call from address 0 outlasts a thousand others, each with the address and key from `other`.
    fn survives(key: Option<u8>, other: impl Fn(u32) -> (u32, Option<u8>)) -> bool {
        let mut handshakes = Handshakes::default();
        let honest = call(&mut handshakes, 0, key);
        let others = (1..=1000).map(other).map(|(from, key)| call(&mut handshakes, from, key));
        let _open = Vec::from_iter(others);
        assert_eq!(handshakes.under_way.len(), MAX_UNDER_WAY);
        honest.ended().now_or_never().is_none()
    }

    #[test]
    fn one_address_or_one_key_pushes_out_only_its_own_calls() {
        for key in [None, Some(0)] {
            assert!(survives(key, |_| (1, None)));
            assert!(survives(key, |address| (address, Some(1))));
        }
    }

    #[test]
    fn strangers_push_out_no_signed_call_from_whatever_addresses() {
        assert!(survives(Some(0), |address| (address, None)));
        assert!(survives(Some(0), |_| (0, None)));
    }

    /// Whether a node's call outlasts a thousand of its old hellos, each with the address and number from `replay`.
    fn survives_replays(replay: impl Fn(u32) -> (u32, u32)) -> bool {
        let mut handshakes = Handshakes::default();
        let mut call = |(address, hello): (u32, u32)| {
            let handshake = handshakes.admit(Ipv4Addr::from_bits(address).into());
            handshake.note_received(&[0; CLAIM_LEN]);
            handshake.note_received(&hello.to_le_bytes());
            handshake.note_send();
            handshake
        };
        let honest = call((0, 0));
        let _open = Vec::from_iter((1..=1000).map(replay).map(call));
        honest.ended().now_or_never().is_none()
    }

    #[test]
    fn replays_of_a_nodes_hellos_push_out_only_each_other() {
        assert!(survives_replays(|number| (1, number)));
        assert!(survives_replays(|number| (number, 1 + number % 50)));
        assert!(survives_replays(|_| (0, 1)));
    }
}
