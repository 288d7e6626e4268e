//! A liar's part in a register's board. Each round's [`Liar`] changes its own section of a block.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_board::{App, Proposal, Stored, Verdict, Work, lab::Outlet};
use parmix_core::gossip::{Gossip, address, addressee};
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Fork, Header, NodeId, ShortName, join, split};

use super::Liar;

/// The liar of each round, by its chain. It outlives the round's secret, and goes on lying about the record.
pub(super) type Liars = Mutex<BTreeMap<Digest, Arc<Liar>>>;

type Sections = Vec<(Digest, Block)>;

pub(super) struct Voter {
    honest: Arc<dyn App>,
    liars: Arc<Liars>,
    /// The last final section of each chain.
    tips: Mutex<BTreeMap<Digest, Header>>,
}

impl Voter {
    pub(super) fn new(honest: Arc<dyn App>, liars: Arc<Liars>) -> Self {
        Self { honest, liars, tips: Mutex::default() }
    }

    fn liars(&self) -> Vec<Arc<Liar>> {
        self.liars.lock().values().cloned().collect()
    }

    /// An empty section that could follow `pending` in `chain`, for a liar who wants one where an honest leader has none.
    fn next_section(&self, chain: Digest, pending: &[Arc<Block>]) -> Option<Block> {
        let unfinal = pending.iter().flat_map(|block| sections_of(block));
        let unfinal = unfinal.filter(|(id, _)| *id == chain).map(|(_, it)| *it.header());
        let last =
            unfinal.chain(self.tips.lock().get(&chain).copied()).max_by_key(|it| it.height)?;
        Some(Block::new(last.height + 1, last.digest(), last.time_ms, Vec::new()))
    }
}

fn sections_of(block: &Block) -> Sections {
    split(block).unwrap_or_default().into_iter().map(|it| (it.chain, it.block)).collect()
}

fn entries_of(sections: &Sections) -> Vec<Bytes> {
    join(sections.iter().map(|(chain, section)| (*chain, section)))
}

fn section_for<'a>(liar: &Liar, sections: &'a Sections) -> Option<&'a Block> {
    sections.iter().find(|(id, _)| *id == liar.round().id().0).map(|(_, section)| section)
}

/// Puts the liar's section in the place of the honest one. The register's section goes, since it may speak of that one,
/// and voters should find fault with nothing but the lie.
fn replace(liar: &Liar, sections: &mut Sections, section: Block) {
    let (chain, register) = (liar.round().id().0, liar.round().manifest().register);
    sections.retain(|(id, _)| *id != chain && Some(*id) != register.map(|id| id.0));
    sections.push((chain, section));
    sections.sort_by_key(|(id, _)| *id);
}

/// What a leader proposes at `height` in place of the `honest` block. `next_section` gives an empty one for a chain.
pub fn false_proposal(
    liars: &[Arc<Liar>],
    height: u64,
    honest: Proposal,
    next_section: impl Fn(Digest) -> Option<Block>,
) -> Proposal {
    let block = Block::new(height, Digest::default(), honest.time_ms, honest.entries.clone());
    let (mut sections, mut has_lied) = (sections_of(&block), false);
    for liar in liars {
        let next = || next_section(liar.round().id().0);
        let Some(section) = section_for(liar, &sections).cloned().or_else(next) else {
            continue;
        };
        let &Header { height: number, parent, time_ms, .. } = section.header();
        let truth = Proposal { time_ms, entries: section.entries().to_vec() };
        let told = liar.propose(truth.clone());
        if told != truth {
            let section = Block::new(number, parent, told.time_ms, told.entries);
            replace(liar, &mut sections, section.in_view(height));
            has_lied = true;
        }
    }
    if has_lied { Proposal { entries: entries_of(&sections), ..honest } } else { honest }
}

/// What a leader shows `peer` in place of its block.
pub fn shown_block(liars: &[Arc<Liar>], peer: NodeId, block: &Arc<Block>) -> Arc<Block> {
    let mut sections = sections_of(block);
    for liar in liars {
        let Some(honest) = section_for(liar, &sections).cloned().map(Arc::new) else {
            continue;
        };
        let shown = liar.show(peer, &honest);
        if shown != honest {
            replace(liar, &mut sections, Arc::unwrap_or_clone(shown));
            let &Header { height, view, parent, time_ms, .. } = block.header();
            let twin = Block::new(height, parent, time_ms, entries_of(&sections));
            return Arc::new(twin.in_view(view));
        }
    }
    block.clone()
}

impl App for Voter {
    fn resume(&self, stored: &Stored) -> Result<(), parmix_board::Error> {
        self.honest.resume(stored)
    }

    fn height(&self) -> u64 {
        self.honest.height()
    }

    fn work(&self, pending: &[Arc<Block>], now_ms: u64) -> Work {
        self.honest.work(pending, now_ms)
    }

    fn propose(&self, pending: &[Arc<Block>], now_ms: u64, room: usize) -> Proposal {
        let height = pending.last().map_or(self.height(), |block| block.header().height) + 1;
        let honest = self.honest.propose(pending, now_ms, room);
        false_proposal(&self.liars(), height, honest, |chain| self.next_section(chain, pending))
    }

    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        self.honest.gossiped(digests)
    }

    fn relayed(&self, names: &[ShortName], block: Digest) -> Vec<Option<Bytes>> {
        self.honest.relayed(names, block)
    }

    fn verify(&self, pending: &[Arc<Block>], block: &Block, now_ms: u64) -> Verdict {
        let honest = self.honest.verify(pending, block, now_ms);
        self.liars().iter().fold(honest, |verdict, liar| liar.vote(verdict))
    }

    fn finalize(&self, block: Arc<Block>) {
        self.tips.lock().extend(sections_of(&block).iter().map(|(id, it)| (*id, *it.header())));
        self.honest.finalize(block);
    }

    fn forked(&self, _: Fork) {}

    fn is_sealed(&self) -> bool {
        self.honest.is_sealed()
    }

    fn takes_input(&self, block: &Block) -> bool {
        self.honest.takes_input(block)
    }

    fn message(&self, from: NodeId, bytes: Bytes) {
        self.honest.message(from, bytes);
    }
}

impl Outlet for Voter {
    fn reaches(&self, _: NodeId) -> bool {
        !self.liars().iter().any(|liar| liar.is_silent())
    }

    fn wastes_its_view(&self) -> bool {
        self.liars().iter().any(|liar| liar.wastes_its_view())
    }

    fn tells(&self, peer: NodeId, gossip: &Bytes) -> Bytes {
        let told = || {
            let (chain, message) = addressee(gossip.clone())?;
            let hidden = [Gossip::WORDS_TAG, Gossip::PRESENCES_TAG];
            message.first().filter(|tag| hidden.contains(tag))?;
            let liar = self.liars.lock().get(&chain).cloned()?;
            Some(address(chain, &liar.tell(peer, borsh::from_slice(&message).ok()?)))
        };
        told().unwrap_or_else(|| gossip.clone())
    }

    fn shows(&self, peer: NodeId, block: &Arc<Block>) -> Arc<Block> {
        shown_block(&self.liars(), peer, block)
    }
}
