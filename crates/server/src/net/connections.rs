//! A limit on open connections that slow clients cannot use to keep others out.
//!
//! At the limit, a new connection evicts one that is waiting for its own client: the one that has
//! waited longest, from the address that has the most such connections.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap},
    net::IpAddr,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// How many evicted connections may still be open before the port takes no more.
const MOST_LEAVING: usize = 16;

pub(super) struct ConnectionLimit {
    capacity: usize,
    freed: Notify,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Evicted connections count until they have closed.
    taken: usize,
    tickets: u64,
    waiting: HashMap<IpAddr, BTreeMap<u64, Arc<Notify>>>,
}

/// One open connection, counted against the limit until it is dropped.
pub(super) struct Admitted {
    limit: Arc<ConnectionLimit>,
    address: IpAddr,
    ticket: Mutex<u64>,
    evicted: Arc<Notify>,
}

impl ConnectionLimit {
    pub(super) fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, freed: Notify::new(), table: Mutex::default() })
    }

    /// Waits until most evicted connections have closed, since each holds a file descriptor until then.
    pub(super) async fn vacated(&self) {
        while self.table.lock().taken >= self.capacity + MOST_LEAVING {
            self.freed.notified().await;
        }
    }

    /// Admits a connection, unless the limit is reached and the node is at work on every open one.
    pub(super) fn take(self: &Arc<Self>, address: IpAddr) -> Option<Admitted> {
        {
            let mut table = self.table.lock();
            if table.taken >= self.capacity {
                // Among equal crowds the oldest goes. In hash order, it would be each newcomer in turn.
                let rank = |(_, it): &(_, &BTreeMap<u64, _>)| {
                    (it.len(), Reverse(it.keys().next().copied()))
                };
                let (&crowd, waiting) = table.waiting.iter().max_by_key(rank)?;
                let longest = *waiting.first_key_value()?.0;
                table.remove(crowd, longest)?.notify_one();
            }
            table.taken += 1;
        }
        let admitted =
            Admitted { limit: self.clone(), address, ticket: 0.into(), evicted: Arc::default() };
        admitted.waits_for_client();
        Some(admitted)
    }
}

impl Table {
    fn remove(&mut self, address: IpAddr, ticket: u64) -> Option<Arc<Notify>> {
        let waiting = self.waiting.get_mut(&address)?;
        let removed = waiting.remove(&ticket);
        if waiting.is_empty() {
            self.waiting.remove(&address);
        }
        removed
    }
}

impl Admitted {
    /// Marks the connection as safe from eviction: the client has sent a whole request, and the node is
    /// handling it.
    pub(super) fn waits_for_node(&self) {
        self.limit.table.lock().remove(self.address, *self.ticket.lock());
    }

    /// Marks the connection as open to eviction: it waits for the client to read an answer or send a request.
    pub(super) fn waits_for_client(&self) {
        let (mut table, mut ticket) = (self.limit.table.lock(), self.ticket.lock());
        table.remove(self.address, *ticket);
        table.tickets += 1;
        *ticket = table.tickets;
        table.waiting.entry(self.address).or_default().insert(*ticket, self.evicted.clone());
    }

    /// Returns when this connection has been evicted.
    pub(super) async fn evicted(&self) {
        self.evicted.notified().await;
    }
}

impl Drop for Admitted {
    fn drop(&mut self) {
        self.waits_for_node();
        self.limit.table.lock().taken -= 1;
        self.limit.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn with_one_connection_for_each_address_the_oldest_idlers_go_first() {
        let limit = ConnectionLimit::new(100);
        let taken =
            Vec::from_iter((0..110).map(|host| limit.take([10, 0, 0, host].into()).unwrap()));
        for (number, admitted) in taken.iter().enumerate() {
            assert_eq!(admitted.evicted().now_or_never().is_some(), number < 10, "{number}");
        }
    }

    #[test]
    fn a_newcomer_evicts_the_longest_idler_of_the_biggest_crowd_and_never_a_request_in_hand() {
        let limit = ConnectionLimit::new(4);
        let take = |host| limit.take([10, 0, 0, host].into());
        let taken = [1, 2, 2, 2].map(|host| take(host).unwrap());
        taken[1].waits_for_node();
        let newcomer = take(3).unwrap();
        let evicted = taken.each_ref().map(|admitted| admitted.evicted().now_or_never().is_some());
        assert_eq!(evicted, [false, false, true, false]);

        taken.iter().chain([&newcomer]).for_each(Admitted::waits_for_node);
        assert!(take(4).is_none());
        drop(taken);
        assert!(take(4).is_some());
    }
}
