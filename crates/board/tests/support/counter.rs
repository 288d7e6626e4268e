//! An app whose entries are the numbers from 0 up, and which refuses any other order.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_board::{App, Config, Proposal, Timeouts, Verdict, Work};
use parmix_crypto::{Digest, RoundId, sign::SigningKey};
use parmix_protocol::chain::{
    Block, Committee, ENTRY_OVERHEAD, Fork, Header, NodeId, ShortName, quorum_for,
};

const ENTRY_LEN: usize = 330;

/// One node's app.
#[derive(Default)]
pub struct Counter {
    /// How many entries clients have offered, shared by all nodes.
    pub offered: Arc<AtomicU64>,
    /// Unless this is set, evidence of a fork fails the test.
    pub expects_fork: AtomicBool,
    pub has_seen_fork: AtomicBool,
    /// If not 0, gossip is taken to have brought this app the next entries, but for one in so many.
    /// Which ones differs from app to app.
    pub gossip_misses_every: AtomicU64,
    /// If not 0, entries with this number or a higher one are the input of a later round.
    pub input_from: AtomicU64,
    /// If not 0, the board counts as sealed once so many entries are final.
    pub seal_after: AtomicU64,
    /// Fewer entries than this can wait for others.
    pub gathers_up_to: AtomicU64,
    /// While set, the app always wants a block.
    pub imagines_work: AtomicBool,
    pub applied: Mutex<Applied>,
    /// While this is held, the app cannot apply a block, but answers all else.
    pub disk: Mutex<()>,
    me: u64,
    pub gossip: Mutex<Vec<(NodeId, Bytes)>>,
}

/// What the app has been given.
#[derive(Default)]
pub struct Applied {
    pub headers: Vec<Header>,
    pub entries: u64,
}

impl Counter {
    pub fn new(me: usize, offered: &Arc<AtomicU64>) -> Arc<Self> {
        Arc::new(Self { me: me as u64, offered: offered.clone(), ..Self::default() })
    }

    pub fn entries(&self) -> u64 {
        self.applied.lock().entries
    }

    /// The numbers of the waiting entries that gossip has brought.
    fn held(&self) -> impl Iterator<Item = u64> {
        let (every, applied) = (self.gossip_misses_every.load(SeqCst), self.entries());
        let waiting =
            (applied..self.offered.load(SeqCst)).take(if every == 0 { 0 } else { 40_000 });
        waiting.filter(move |number| !(number + self.me).is_multiple_of(every))
    }

    /// The number that follows `pending`.
    fn next(&self, pending: &[Arc<Block>]) -> u64 {
        let applied = self.applied.lock();
        let height = applied.headers.len() as u64;
        assert!(pending.first().is_none_or(|first| first.header().height <= height + 1), "a gap");
        let unapplied = pending.iter().map(|block| block.header()).filter(|h| h.height > height);
        applied.entries + unapplied.map(|header| u64::from(header.count)).sum::<u64>()
    }
}

pub fn entry(number: u64) -> Bytes {
    let mut entry = number.to_le_bytes().to_vec();
    entry.resize(ENTRY_LEN, 7);
    entry.into()
}

fn counts_from(first: u64, block: &Block) -> bool {
    (first..).zip(block.entries()).all(|(number, entry)| entry.starts_with(&number.to_le_bytes()))
}

impl App for Counter {
    fn height(&self) -> u64 {
        self.applied.lock().headers.len() as u64
    }

    fn work(&self, pending: &[Arc<Block>], _: u64) -> Work {
        match self.offered.load(SeqCst).saturating_sub(self.next(pending)) {
            0 if self.imagines_work.load(SeqCst) => Work::Urgent,
            0 => Work::None,
            waiting if waiting < self.gathers_up_to.load(SeqCst) => Work::Gather,
            _ => Work::Urgent,
        }
    }

    fn propose(&self, pending: &[Arc<Block>], now_ms: u64, room: usize) -> Proposal {
        let waiting = self.next(pending)..self.offered.load(SeqCst);
        let fitting = waiting.take(room / (ENTRY_LEN + ENTRY_OVERHEAD));
        Proposal { time_ms: now_ms, entries: fitting.map(entry).collect() }
    }

    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        let held: HashMap<_, _> = self.held().map(entry).map(|it| (Digest::of(&it), it)).collect();
        digests.iter().map(|digest| held.get(digest).cloned()).collect()
    }

    /// Every other entry has a short name, if gossip brings any.
    fn key_of(&self, entry: &[u8]) -> Option<u32> {
        let number = u32::from_le_bytes(*entry.first_chunk()?);
        (self.gossip_misses_every.load(SeqCst) > 1 && number % 2 == 0).then_some(number)
    }

    fn relayed(&self, names: &[ShortName], block: Digest) -> Vec<Option<Bytes>> {
        let held = HashSet::<u64>::from_iter(self.held());
        let find = |name: &ShortName| {
            let found = entry(*held.get(&name.key.into())?);
            (ShortName::new(name.key, Digest::of(&found), block) == *name).then_some(found)
        };
        names.iter().map(find).collect()
    }

    fn verify(&self, pending: &[Arc<Block>], block: &Block, now_ms: u64) -> Verdict {
        match block.header().time_ms {
            _ if !counts_from(self.next(pending), block) => Verdict::Reject,
            time_ms if time_ms > now_ms => Verdict::NotBefore(time_ms),
            _ => Verdict::Accept,
        }
    }

    fn finalize(&self, block: Arc<Block>) {
        drop(self.disk.lock());
        let mut applied = self.applied.lock();
        assert_eq!(block.header().height, applied.headers.len() as u64 + 1);
        assert!(counts_from(applied.entries, &block), "an invalid block became final");
        applied.headers.push(*block.header());
        applied.entries += u64::from(block.header().count);
    }

    fn forked(&self, fork: Fork) {
        assert!(self.expects_fork.load(SeqCst), "the board has forked at height {}", fork.height());
        self.has_seen_fork.store(true, SeqCst);
    }

    fn takes_input(&self, block: &Block) -> bool {
        let first = self.input_from.load(SeqCst);
        let number = |entry: &Bytes| entry.first_chunk().copied().map(u64::from_le_bytes);
        first > 0 && block.entries().iter().any(|entry| number(entry) >= Some(first))
    }

    fn is_sealed(&self) -> bool {
        (1..=self.entries()).contains(&self.seal_after.load(SeqCst))
    }

    fn message(&self, from: NodeId, bytes: Bytes) {
        self.gossip.lock().push((from, bytes));
    }
}

pub fn committee(nodes: usize) -> Committee {
    let keys = (0..nodes).map(|node| SigningKey::from_seed(&[node as u8; 32]).public()).collect();
    Committee::new(RoundId(Digest::of(b"a round")), keys, quorum_for(nodes))
}

/// The settings of node `me`, whose folders are under `home`.
pub fn config(me: usize, peers: Vec<String>, home: &Path) -> Config {
    Config {
        committee: committee(peers.len()),
        tolerate: 0,
        me: NodeId(me as u16),
        key_seed: [me as u8; 32].into(),
        port: Default::default(),
        peers,
        journal_dir: home.join(format!("{me}/journal")),
        data_dir: home.join(format!("{me}/data")),
        blank_until_ms: 0,
        clock_offset_ms: Arc::default(),
        timeouts: Timeouts::default(),
    }
}
