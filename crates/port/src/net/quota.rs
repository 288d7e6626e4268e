//! A quota on requests in progress, so that no one client can take all of a scarce resource.

use std::{collections::HashMap, hash::Hash, sync::Arc};

use parking_lot::Mutex;

/// A client may use the reserved permits while it holds at most one in this many of all permits.
const SMALL_SHARE: usize = 512;

/// The permits of one resource, for clients that are told apart by `K`.
pub struct Quota<K> {
    in_all: usize,
    each: usize,
    taken: Arc<Mutex<Taken<K>>>,
}

struct Taken<K> {
    in_all: usize,
    by: HashMap<K, usize>,
}

/// The right to have some requests in progress. It is given back when dropped.
pub struct Permit<K: Eq + Hash> {
    key: K,
    count: usize,
    taken: Arc<Mutex<Taken<K>>>,
}

impl<K: Copy + Eq + Hash> Quota<K> {
    /// So many permits in all, and so many for each client.
    pub fn new(in_all: usize, each: usize) -> Self {
        Self { in_all, each, taken: Arc::new(Mutex::new(Taken { in_all: 0, by: HashMap::new() })) }
    }

    /// Takes a permit for the client `key`, if one is free. The last quarter of the permits is reserved for
    /// clients that hold few, so that it takes many clients to shut a newcomer out.
    pub fn take(&self, key: K) -> Option<Permit<K>> {
        self.take_many(key, 1)
    }

    /// How many permits are held.
    pub fn taken(&self) -> usize {
        self.taken.lock().in_all
    }

    /// Takes `count` permits, if each of them could be taken in turn.
    pub fn take_many(&self, key: K, count: usize) -> Option<Permit<K>> {
        let mut taken = self.taken.lock();
        let own = taken.by.get(&key).copied().unwrap_or(0) + count;
        let kept = if own <= self.in_all / SMALL_SHARE + 1 { 0 } else { self.in_all / 4 };
        (own <= self.each && taken.in_all + count <= self.in_all - kept).then(|| {
            taken.in_all += count;
            taken.by.insert(key, own);
            Permit { key, count, taken: self.taken.clone() }
        })
    }
}

impl<K: Eq + Hash> Drop for Permit<K> {
    fn drop(&mut self) {
        let mut taken = self.taken.lock();
        taken.in_all -= self.count;
        match taken.by.get_mut(&self.key) {
            Some(own) if *own > self.count => *own -= self.count,
            _ => drop(taken.by.remove(&self.key)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_origin_cannot_take_every_permit() {
        let quota = Quota::new(3, 2);
        let taken = ['a', 'a', 'a', 'b', 'c'].map(|origin| quota.take(origin));
        assert_eq!(taken.each_ref().map(Option::is_some), [true, true, false, true, false]);
        drop(taken);
        assert!(quota.take('a').is_some());
    }

    #[test]
    fn a_bundle_counts_as_each_of_its_submissions() {
        let quota = Quota::new(1024, 1024);
        let bundle = quota.take_many('a', 768);
        assert!(bundle.is_some() && quota.take('a').is_none() && quota.take_many('b', 4).is_none());
        assert!(quota.take_many('b', 3).is_some());
        drop(bundle);
        assert!(quota.take_many('a', 768).is_some());
    }

    #[test]
    fn a_few_greedy_origins_leave_permits_for_newcomers() {
        let quota = Quota::new(64, 16);
        let greedy: Vec<_> = (0..800).filter_map(|tries| quota.take(tries / 100)).collect();
        let newcomers: Vec<_> = (8..99).filter_map(|origin| quota.take(origin)).collect();
        assert_eq!((greedy.len(), newcomers.len()), (48 + 5, 11));
    }
}
