//! Compact blocks, after Bitcoin's BIP 152: a leader names the entries that its peers probably hold.
//!
//! Gossip has already brought most entries to every node. Sent again in a block, they would all have to
//! pass through one leader's link, once for each peer. So a large block travels as a list of names. A
//! node takes what it has from its app, and asks the leader for the rest. The result is treated like any
//! block from that leader, and is checked against its header in the same way.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use parmix_crypto::{Digest, Domain};
use parmix_protocol::chain::{
    Block, ENTRY_OVERHEAD, Header, MAX_BLOCK_ENTRIES, NodeId, ShortName, WHOLE_BLOCK_BYTES,
};

use crate::{
    app::App,
    blocks::Blocks,
    error::Error,
    links::Channel,
    message::encode,
    votes::{Certificates, Keys},
    watched::Watched,
};

/// While the leader's answer is on its way, gossip may bring the entries first, and usually does within milliseconds.
/// The pause between two looks doubles from the first of these to the second.
const LOOK_AGAIN: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(10));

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
    ShortNamed(ShortName),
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
        if block.encoded_len() <= WHOLE_BLOCK_BYTES || !self.blocks.links.carries_compact_blocks() {
            return (Channel::Blocks, encode(block));
        }
        let keys = Vec::from_iter(block.entries().iter().map(|entry| self.app.key_of(entry)));
        let hashed = Vec::from_iter(Domain::PLAIN.hash_each(block.entries()).into_iter().zip(keys));
        let keyless = hashed.iter().filter(|(_, key)| key.is_none()).map(|&(digest, _)| digest);
        let mut held = self.app.gossiped(&Vec::from_iter(keyless)).into_iter();
        let entries = block.entries().iter().zip(hashed).map(|(entry, (digest, key))| match key {
            Some(key) => Entry::ShortNamed(ShortName::new(key, digest, block.digest())),
            None if held.next().flatten().is_some() => Entry::Named(digest),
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
        let (began, mut pause) = (tasks.now(), LOOK_AGAIN.0);
        let mut partial = self.look_up(leader, Partial::new(header, entries)).await?;
        let asked = partial.missing();
        if !asked.is_empty() {
            links.send(
                [leader],
                Channel::Compact,
                encode(&Message::Want(header.view, asked.clone())),
            );
        }
        while !partial.is_whole() {
            let answer = self.assembling.until(|all| {
                all.get_mut(&leader).filter(|assembly| assembly.view == header.view)?.answer.take()
            });
            match tasks.within(pause, answer).await {
                Some(entries) => {
                    let mut sent = BTreeMap::from_iter(asked.iter().copied().zip(entries));
                    let Partial { entries, named, short_named, .. } = &mut partial;
                    fill(entries, named, |at| sent.remove(&at).map(Bytes::from));
                    fill(entries, short_named, |at| sent.remove(&at).map(Bytes::from));
                }
                // Give up on assembling the block. If a quorum votes for it all the same, it is fetched whole.
                None if tasks.since(began) > backoff.current() => return Ok(()),
                None => pause = LOOK_AGAIN.1.min(2 * pause),
            }
            partial = self.look_up(leader, partial).await?;
        }
        Ok(())
    }

    /// Fills in what the app has, and hands the block on if it is then whole.
    async fn look_up(&self, leader: NodeId, mut partial: Partial) -> Result<Partial, Error> {
        let (app, blocks) = (self.app.clone(), self.blocks.clone());
        let look_up = move || {
            let Partial { header, entries, named, short_named } = &mut partial;
            let mut held = app.gossiped(&names_of(named)).into_iter();
            fill(entries, named, |_| held.next().flatten());
            let mut held = app.relayed(&names_of(short_named), header.digest()).into_iter();
            fill(entries, short_named, |_| held.next().flatten());
            if let Some(bytes) = partial.encode() {
                blocks.receive_block(leader, bytes);
                // Here no task waits while they are freed.
                partial.entries.clear();
            }
            Ok(partial)
        };
        self.blocks.tasks.blocking(look_up).await
    }
}

/// A block, some of whose entries may still be missing.
struct Partial {
    header: Header,
    entries: Vec<Bytes>,
    named: Missing<Digest>,
    short_named: Missing<ShortName>,
}

/// The positions of some entries, and their names.
type Missing<Name> = Vec<(u32, Name)>;

fn names_of<Name: Copy>(missing: &Missing<Name>) -> Vec<Name> {
    missing.iter().map(|&(_, name)| name).collect()
}

/// Asks `find` for each missing entry in turn, by its position.
fn fill<Name>(
    entries: &mut [Bytes],
    missing: &mut Missing<Name>,
    mut find: impl FnMut(u32) -> Option<Bytes>,
) {
    missing.retain(|&(at, _)| {
        let found = find(at).zip(entries.get_mut(at as usize));
        found.map(|(entry, place)| *place = entry).is_none()
    });
}

impl Partial {
    fn new(header: Header, entries: Vec<Entry>) -> Self {
        let (mut named, mut short_named) = (Vec::new(), Vec::new());
        let entries = (0..).zip(entries).map(|(at, entry)| {
            match entry {
                Entry::Whole(bytes) => return bytes.into(),
                Entry::Named(digest) => named.push((at, digest)),
                Entry::ShortNamed(name) => short_named.push((at, name)),
            }
            Bytes::new()
        });
        Self { header, entries: entries.collect(), named, short_named }
    }

    fn is_whole(&self) -> bool {
        self.named.is_empty() && self.short_named.is_empty()
    }

    /// The positions of the missing entries, in order.
    fn missing(&self) -> Vec<u32> {
        let mut positions = Vec::from_iter(self.named.iter().map(|&(at, _)| at));
        positions.extend(self.short_named.iter().map(|&(at, _)| at));
        positions.sort_unstable();
        positions
    }

    /// The block's encoding, unless an entry is missing or it would be too long for a block.
    fn encode(&self) -> Option<Bytes> {
        let len: usize = self.entries.iter().map(Bytes::len).sum();
        if !self.is_whole() || len > Block::MAX_LEN {
            return None;
        }
        let mut bytes = Vec::with_capacity(Header::LEN + len + ENTRY_OVERHEAD * self.entries.len());
        self.header.serialize(&mut bytes).ok()?;
        for entry in &self.entries {
            entry.as_ref().serialize(&mut bytes).ok()?;
        }
        Some(bytes.into())
    }
}
