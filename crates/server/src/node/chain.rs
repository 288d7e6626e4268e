//! One chain of a register's board, which a round's tasks use as if it were a board of their own (spec 5.2).

use std::{ops::Range, sync::Arc};

use parking_lot::RwLock;
use parmix_board::{Board, Health, Stored};
use parmix_core::gossip::{Gossip, Outgoing, address};
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Finality, Section, split};
use tokio::task::spawn_blocking;

/// The height of the block that holds each of a chain's sections, from the first.
///
/// A chain has a section in nearly every block while it takes ballots, so the heights are kept as runs.
#[derive(Clone, Default)]
pub(crate) struct Heights(Arc<RwLock<Vec<Run>>>);

struct Run {
    /// How many sections come before it.
    after: u64,
    heights: Range<u64>,
}

impl Heights {
    pub(crate) fn push(&self, height: u64) {
        let mut runs = self.0.write();
        match runs.last_mut() {
            Some(last) if last.heights.end == height => last.heights.end += 1,
            last => {
                let after = last.map_or(0, |it| it.after + (it.heights.end - it.heights.start));
                runs.push(Run { after, heights: height..height + 1 });
            }
        }
    }

    pub(crate) fn runs(&self) -> Vec<Range<u64>> {
        self.0.read().iter().map(|run| run.heights.clone()).collect()
    }

    pub(crate) fn to_vec(&self) -> Vec<u64> {
        self.runs().into_iter().flatten().collect()
    }

    fn of_section(&self, number: u64) -> Option<u64> {
        let runs = self.0.read();
        let run = runs.get(runs.partition_point(|run| run.after < number).checked_sub(1)?)?;
        run.heights.start.checked_add(number - 1 - run.after).filter(|it| run.heights.contains(it))
    }
}

#[derive(Clone)]
pub(crate) enum Chain {
    Sections {
        id: Digest,
        board: Board,
        heights: Heights,
    },
    /// The board that a round of version 3 had to itself. It no longer runs.
    Stored(Stored),
}

impl Chain {
    /// The section with this number.
    pub(crate) async fn block(&self, number: u64) -> Option<Arc<Block>> {
        match self.clone() {
            Self::Sections { id, board, heights } => {
                let block = board.block(heights.of_section(number)?).await?;
                Some(Arc::new(section_of(&block, id)?.block))
            }
            Self::Stored(stored) => {
                spawn_blocking(move || stored.block(number)).await.ok()?.ok()?
            }
        }
    }

    /// The same, with the proof that it is final.
    pub(crate) async fn finalized(&self, number: u64) -> Option<(Arc<Block>, Finality)> {
        match self.clone() {
            Self::Sections { id, board, heights } => {
                let (block, finality) = board.finalized(heights.of_section(number)?).await?;
                let section = section_of(&block, id)?;
                let finality =
                    Finality::of_section(&block, &block.tree(), section.marker, finality);
                Some((Arc::new(section.block), finality))
            }
            Self::Stored(stored) => {
                spawn_blocking(move || stored.finalized(number)).await.ok()?.ok()?
            }
        }
    }

    /// The chain `other`, with only the section that shares a block with this chain's section `number`.
    pub(crate) fn beside(&self, number: u64, other: Digest) -> Option<Self> {
        let Self::Sections { board, heights: own, .. } = self else { return None };
        let heights = Heights::default();
        heights.push(own.of_section(number)?);
        Some(Self::Sections { id: other, board: board.clone(), heights })
    }

    /// Sends gossip to this chain's core on other nodes.
    pub(crate) fn send(&self, Outgoing { to, gossip }: &Outgoing) {
        if let Self::Sections { id, board, .. } = self {
            match (to, gossip) {
                (None, Gossip::Submissions(_)) => board.relay(address(*id, gossip)),
                _ => board.send(*to, address(*id, gossip)),
            }
        }
    }

    /// Tells the board that an entry may wait for a block.
    pub(crate) fn wake(&self) {
        if let Self::Sections { board, .. } = self {
            board.wake();
        }
    }

    pub(crate) fn is_voting(&self) -> bool {
        matches!(self, Self::Sections { board, .. } if board.is_voting())
    }

    pub(crate) fn health(&self) -> Health {
        match self {
            Self::Sections { board, .. } => board.health(),
            Self::Stored(_) => Health::default(),
        }
    }
}

pub(crate) fn section_of(block: &Block, chain: Digest) -> Option<Section> {
    split(block).ok()?.into_iter().find(|section| section.chain == chain)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_heights_take_one_run_and_each_section_finds_its_block() {
        let (heights, all) =
            (Heights::default(), Vec::from_iter((3..6).chain([8]).chain(10..1000)));
        all.iter().for_each(|&height| heights.push(height));
        assert_eq!(heights.runs(), [3..6, 8..9, 10..1000]);
        assert_eq!(Vec::from_iter((1..).map_while(|number| heights.of_section(number))), all);
        assert_eq!([0, u64::MAX].map(|number| heights.of_section(number)), [None, None]);
    }
}
