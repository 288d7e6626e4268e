//! Compact blocks, after Bitcoin's BIP 152: a leader names the entries that its peers probably hold.
//!
//! Gossip has already brought most entries to every node. Sent again in a block, they would all have to
//! pass through one leader's link, once for each peer. So a large block travels as a list of digests. A
//! node takes what it has from its app, and asks the leader for the rest. The result is treated like any
//! block from that leader, and is checked against its header in the same way.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Header, MAX_BLOCK_ENTRIES, NodeId};

use crate::{
    app::App,
    blocks::Blocks,
    error::Error,
    links::Channel,
    message::encode,
    votes::{Certificates, Keys},
    watched::Watched,
};

/// A smaller block is sent whole, which spares the round trip that a missing entry costs. Ten copies of
/// it take 26 ms at 100 Mbit/s.
const MAX_WHOLE_BYTES: usize = 1 << 15;
/// While the leader's answer is on its way, gossip may bring the entries first.
const LOOK_AGAIN: Duration = Duration::from_millis(10);

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Block(Header, Vec<Entry>),
    /// Asks a view's leader for the entries at these rising positions.
    Want(u64, Vec<u32>),
    /// The entries that were asked for in a view.
    Entries(u64, Vec<Vec<u8>>),
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Entry {
    Whole(Vec<u8>),
    Named(Digest),
}

pub(crate) struct CompactBlocks {
    app: Arc<dyn App>,
    keys: Arc<Keys>,
    blocks: Arc<Blocks>,
    certificates: Arc<Certificates>,
    /// This node's latest compact block, and the peers who have not yet asked for entries of it.
    own: Mutex<Option<(Arc<Block>, Vec<NodeId>)>>,
    /// Each leader's latest compact block.
    assembling: Watched<BTreeMap<NodeId, Assembly>>,
}

#[derive(Default)]
struct Assembly {
    view: u64,
    answer: Option<Vec<Vec<u8>>>,
}

impl CompactBlocks {
    pub fn new(
        app: Arc<dyn App>,
        keys: Arc<Keys>,
        blocks: Arc<Blocks>,
        certificates: Arc<Certificates>,
    ) -> Self {
        Self {
            app,
            keys,
            blocks,
            certificates,
            own: Mutex::default(),
            assembling: Watched::default(),
        }
    }

    /// The message that carries this node's new block to its peers. It calls the app, and may be slow.
    pub fn announce(&self, block: &Arc<Block>) -> (Channel, Bytes) {
        if block.encoded_len() <= MAX_WHOLE_BYTES || !self.blocks.links.carries_compact_blocks() {
            return (Channel::Blocks, encode(block));
        }
        let digests = Vec::from_iter(block.entries().iter().map(|entry| Digest::of(entry)));
        let held = self.app.gossiped(&digests);
        let entries = block.entries().iter().zip(digests).zip(held);
        let entries = entries.map(|((entry, digest), held)| match held {
            Some(_) => Entry::Named(digest),
            None => Entry::Whole(entry.to_vec()),
        });
        *self.own.lock() = Some((block.clone(), self.blocks.links.others().collect()));
        (Channel::Compact, encode(&Message::Block(*block.header(), entries.collect())))
    }

    pub fn receive(self: &Arc<Self>, from: NodeId, bytes: &[u8]) {
        match borsh::from_slice(bytes) {
            Ok(Message::Block(header, entries)) => {
                if entries.len() <= MAX_BLOCK_ENTRIES && self.admit(from, header.view) {
                    self.blocks.tasks.spawn(self.clone().assemble(from, header, entries));
                }
            }
            Ok(Message::Want(view, positions)) => self.serve(from, view, &positions),
            Ok(Message::Entries(view, entries)) => self.assembling.update(|all| {
                if let Some(assembly) = all.get_mut(&from)
                    && assembly.view == view
                {
                    assembly.answer = Some(entries);
                }
            }),
            Err(error) => tracing::debug!(%from, %error, "ignoring a malformed message"),
        }
    }

    /// A peer can make this node assemble one block for each view that it leads, and none far ahead.
    fn admit(&self, from: NodeId, view: u64) -> bool {
        let horizon = self.certificates.view() + self.keys.in_order().len() as u64;
        if view > horizon || self.keys.leader(view) != from {
            return false;
        }
        self.assembling.with(|all| {
            let assembly = all.entry(from).or_default();
            let is_new = view > assembly.view;
            if is_new {
                *assembly = Assembly { view, answer: None };
            }
            is_new
        })
    }

    /// Answers each peer once for each block, with no entry twice.
    fn serve(&self, peer: NodeId, view: u64, positions: &[u32]) {
        let mut own = self.own.lock();
        let Some((block, unserved)) = own.as_mut() else { return };
        if block.header().view != view {
            return;
        }
        if unserved.contains(&peer) && positions.is_sorted_by(|a, b| a < b) {
            unserved.retain(|other| *other != peer);
            let entries = positions.iter().filter_map(|&at| block.entries().get(at as usize));
            let answer = Message::Entries(view, entries.map(|entry| entry.to_vec()).collect());
            self.blocks.links.send([peer], Channel::Compact, encode(&answer));
        }
    }

    async fn assemble(
        self: Arc<Self>,
        leader: NodeId,
        header: Header,
        entries: Vec<Entry>,
    ) -> Result<(), Error> {
        let Blocks { tasks, links, backoff, .. } = &*self.blocks;
        let (began, mut partial) = (tasks.now(), self.look_up(Partial::new(entries)).await?);
        let asked = Vec::from_iter(partial.missing.keys().copied());
        if !asked.is_empty() {
            links.send(
                [leader],
                Channel::Compact,
                encode(&Message::Want(header.view, asked.clone())),
            );
        }
        while !partial.missing.is_empty() {
            let answer = self.assembling.until(|all| {
                all.get_mut(&leader).filter(|assembly| assembly.view == header.view)?.answer.take()
            });
            match tasks.within(LOOK_AGAIN, answer).await {
                Some(entries) => {
                    for (&at, entry) in asked.iter().zip(entries) {
                        partial.fill(at, entry.into());
                    }
                }
                // Give up on assembling the block. If a quorum votes for it all the same, it is fetched whole.
                None if tasks.since(began) > backoff.current() => return Ok(()),
                None => partial = self.look_up(partial).await?,
            }
        }
        if let Some(bytes) = partial.encode(&header) {
            self.blocks.receive_block(leader, bytes);
        }
        Ok(())
    }

    async fn look_up(&self, mut partial: Partial) -> Result<Partial, Error> {
        let app = self.app.clone();
        let look_up = move || {
            let (positions, digests): (Vec<u32>, Vec<Digest>) = partial.missing.iter().unzip();
            for (at, entry) in positions.into_iter().zip(app.gossiped(&digests)) {
                if let Some(entry) = entry {
                    partial.fill(at, entry);
                }
            }
            Ok(partial)
        };
        self.blocks.tasks.blocking(look_up).await
    }
}

/// A block's entries, some of them still missing.
struct Partial {
    entries: Vec<Bytes>,
    missing: BTreeMap<u32, Digest>,
}

impl Partial {
    fn new(entries: Vec<Entry>) -> Self {
        let mut missing = BTreeMap::new();
        let entries = (0..).zip(entries).map(|(at, entry)| match entry {
            Entry::Whole(bytes) => bytes.into(),
            Entry::Named(digest) => {
                missing.insert(at, digest);
                Bytes::new()
            }
        });
        Self { entries: entries.collect(), missing }
    }

    fn fill(&mut self, at: u32, entry: Bytes) {
        if self.missing.remove(&at).is_some()
            && let Some(place) = self.entries.get_mut(at as usize)
        {
            *place = entry;
        }
    }

    /// The encoding of a block with this header, unless it would be too long for one.
    fn encode(&self, header: &Header) -> Option<Bytes> {
        let len: usize = self.entries.iter().map(Bytes::len).sum();
        if len > Block::MAX_LEN {
            return None;
        }
        let mut bytes = Vec::from(encode(header));
        for entry in &self.entries {
            entry.as_ref().serialize(&mut bytes).ok()?;
        }
        Some(bytes.into())
    }
}
