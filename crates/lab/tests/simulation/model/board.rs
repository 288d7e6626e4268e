//! A model of the board, as the nodes see it: rotating leaders, a quorum of real verdicts, blocks that
//! are built on before they are final, and blocks that never become so, and no block while none is due. The engine itself is simulated
//! in its own crate.

use std::{collections::BTreeMap, sync::Arc};

use parmix_board::{Verdict, Work};
use parmix_core::register::UnsavedVote;
use parmix_lab::lies::{false_proposal, shown_block};
use parmix_protocol::{
    Progress,
    chain::{BASE_BLOCK_BYTES, Block, NodeId, split},
};

use super::World;
use crate::scenario::CUTOFF_MS;

const GAP_MS: u64 = 20;
/// How long entries gather if they can, and how often a board at rest shows that it is well.
const GATHER_MS: u64 = 250;
/// The time lost on a leader that is gone, or whose block finds no quorum.
const SKIP_MS: u64 = 300;
/// How long a voter waits for its clock to reach a block's deadline.
const SOON_MS: u64 = 500;
const MOST_UNSETTLED: usize = 3;

#[derive(Default)]
pub struct Board {
    pub chain: Vec<Arc<Block>>,
    /// The round's sections in those blocks.
    pub sections: Vec<Arc<Block>>,
    /// The round's state after the whole chain, as the nodes that are up to date have it.
    pub progress: Option<Arc<Progress>>,
    pub ended_ms: Option<u64>,
    unsettled: Vec<Arc<Block>>,
    view: u64,
}

impl Board {
    pub fn learn(&mut self, progress: Arc<Progress>, now_ms: u64) {
        if progress.ending().is_some() {
            self.ended_ms.get_or_insert(now_ms);
        }
        self.progress = Some(progress);
    }
}

impl World {
    pub(super) fn next_view(&mut self, delay_ms: u64) {
        self.board.view += 1;
        if !self.board.unsettled.is_empty() && self.dice.percent(40) {
            self.board.unsettled.clear();
            self.trace(format_args!("the unsettled blocks are abandoned"));
            self.count("abandoned fork");
        }
        if self.board.unsettled.is_empty() {
            self.part();
        }
        let began_ms = self.now_ms + delay_ms;
        self.after(delay_ms + GAP_MS, move |world| world.lead(began_ms));
    }

    fn can_vote(&self, node: usize) -> bool {
        self.is_awake(node) && self.nodes[node].process.as_ref().is_some_and(|it| it.votes)
    }

    /// A new block's ancestors, from a little below what the node has applied.
    fn pending(&mut self, node: usize) -> Vec<Arc<Block>> {
        let from = self.process(node).height().saturating_sub(1);
        [&self.board.chain[from..], &self.board.unsettled].concat()
    }

    fn lead(&mut self, began_ms: u64) {
        let leader = self.board.view as usize % self.nodes.len();
        let voters = (0..self.nodes.len())
            .filter(|&node| self.can_vote(node) && self.can_talk(leader, node));
        let voters: Vec<_> = voters.collect();
        if !voters.contains(&leader) || voters.len() < self.setup.round.committee().quorum() {
            return self.next_view(SKIP_MS);
        }
        let is_stalled = self.scenario.no_blocks_ms.contains(&self.now_ms);
        if is_stalled || self.liar(leader).is_some_and(|liar| liar.wastes_its_view()) {
            return self.next_view(SKIP_MS);
        }
        let (pending, clock_ms) = (self.pending(leader), self.clock_ms(leader));
        let core = self.process(leader).register.clone();
        let (waited_ms, work) = (self.now_ms - began_ms, core.work(&pending, clock_ms));
        let can_wait = work == Work::Gather || !self.board.unsettled.is_empty();
        if work != Work::Urgent && !(can_wait && waited_ms >= GATHER_MS) {
            let is_heartbeat = waited_ms % GATHER_MS < GAP_MS;
            if is_heartbeat && !can_wait && self.rest(&voters) {
                return self.next_view(SKIP_MS);
            }
            return self.after(GAP_MS, move |world| world.lead(began_ms));
        }
        let Some(mut proposal) =
            self.save_vote(leader, core.propose(&pending, clock_ms, BASE_BLOCK_BYTES))
        else {
            return self.next_view(SKIP_MS);
        };
        let (height, parent) = pending
            .last()
            .map_or((0, self.setup.founded.register().committee().genesis()), |last| {
                (last.header().height, last.digest())
            });
        if let Some(liar) = self.liar(leader).cloned() {
            proposal = false_proposal(&[liar], height + 1, proposal, |_| Some(self.next_section()));
        }
        let block = Block::new(height + 1, parent, proposal.time_ms, proposal.entries);
        self.collect_votes(leader, &voters, &Arc::new(block.in_view(self.board.view)));
    }

    fn section_in(&self, block: &Block) -> Option<Arc<Block>> {
        let mut sections = split(block).unwrap().into_iter();
        Some(Arc::new(sections.find(|section| section.chain == self.setup.round.id().0)?.block))
    }

    /// An empty section that could come next in the round's chain.
    fn next_section(&self) -> Block {
        let unsettled = self.board.unsettled.iter().rev().find_map(|block| self.section_in(block));
        match unsettled.as_ref().or(self.board.sections.last()) {
            Some(last) => Block::new(
                last.header().height + 1,
                last.digest(),
                last.header().time_ms,
                Vec::new(),
            ),
            None => Block::new(1, self.setup.round.committee().genesis(), 0, Vec::new()),
        }
    }

    /// If the write fails, the node stops.
    fn save_vote<T>(&mut self, node: usize, unsaved: UnsavedVote<T>) -> Option<T> {
        unsaved.save().inspect_err(|_| self.stop_for_disk(node)).ok()
    }

    /// The leader has no work. Returns whether so many others have that they give up on it.
    fn rest(&mut self, voters: &[usize]) -> bool {
        let mut busy = 0;
        for &voter in voters {
            let (pending, clock_ms) = (self.pending(voter), self.clock_ms(voter));
            busy += usize::from(self.process(voter).register.work(&pending, clock_ms).is_waiting());
        }
        if busy > self.nodes.len() - self.setup.round.committee().quorum() {
            return true;
        }
        for &voter in voters {
            let process = self.process(voter);
            process.rested_ms = Some(process.steady_ms);
        }
        self.spread_chain();
        false
    }

    fn collect_votes(&mut self, leader: usize, voters: &[usize], block: &Arc<Block>) {
        let mut votes: BTreeMap<_, (Arc<Block>, Vec<u64>)> = BTreeMap::new();
        for &voter in voters {
            let liar = self.liar(leader).filter(|_| voter != leader).cloned();
            let shown = shown_block(liar.as_slice(), NodeId(voter as u16), block);
            let wait_ms = if voter == leader { Some(0) } else { self.vote(voter, &shown) };
            let at_ms = wait_ms.map(|wait_ms| {
                let queued_ms = self.queue_ms(leader, voter) + self.queue_ms(voter, leader);
                wait_ms + queued_ms + self.slowness(voter) * 2 * self.latency()
            });
            votes.entry(shown.digest()).or_insert((shown, Vec::new())).1.extend(at_ms);
        }
        let quorum = self.setup.round.committee().quorum();
        let Some((block, mut times)) = votes.into_values().find(|(_, times)| times.len() >= quorum)
        else {
            self.trace(format_args!("node {leader}'s block finds no quorum"));
            self.count("refused block");
            return self.next_view(SKIP_MS);
        };
        times.sort_unstable();
        self.after(times[quorum - 1], move |world| world.notarize(leader, block));
    }

    /// How long the node waits before it votes for the block, if it does.
    fn vote(&mut self, node: usize, block: &Block) -> Option<u64> {
        let clock_ms = self.clock_ms(node);
        match self.verdict(node, block, clock_ms)? {
            Verdict::Accept => Some(0),
            Verdict::NotBefore(at_ms) if at_ms <= clock_ms + SOON_MS => {
                (self.verdict(node, block, at_ms)? == Verdict::Accept).then(|| at_ms - clock_ms)
            }
            _ => None,
        }
    }

    /// `None` if the node's disk fails.
    fn verdict(&mut self, node: usize, block: &Block, clock_ms: u64) -> Option<Verdict> {
        let pending = self.pending(node);
        let unsaved = self.process(node).register.vote(&pending, block, clock_ms);
        let honest = self.save_vote(node, unsaved)?;
        Some(self.liar(node).map_or(honest, |liar| liar.vote(honest)))
    }

    fn notarize(&mut self, leader: usize, block: Arc<Block>) {
        let (header, digest) = (*block.header(), block.digest());
        self.trace(format_args!(
            "node {leader}'s block {} of {} entries is {digest:?}",
            header.height, header.count
        ));
        self.board.unsettled.push(block);
        let may_linger = self.board.unsettled.len() < MOST_UNSETTLED;
        if !(may_linger && self.dice.percent(self.scenario.weather.unsettled_percent)) {
            self.finalize();
        }
        self.next_view(0);
    }

    fn finalize(&mut self) {
        for block in std::mem::take(&mut self.board.unsettled) {
            self.board.chain.push(block.clone());
            let Some(section) = self.section_in(&block) else { continue };
            self.board.sections.push(section.clone());
            if !self.watch.is_sealed() {
                self.report.seal_ms = self.now_ms.saturating_sub(CUTOFF_MS);
            }
            let cutoff_ms = self.watch.cutoff_ms();
            for cue in self.watch.block(&section, self.now_ms) {
                self.cue(cue);
            }
            if self.watch.cutoff_ms() > cutoff_ms {
                self.report.extended_at_ms = self.now_ms;
            }
        }
        self.spread_chain();
    }

    fn spread_chain(&mut self) {
        for node in 0..self.nodes.len() {
            let delay_ms = self.slowness(node) * self.latency();
            self.in_process(node, delay_ms, move |world| world.follow(node));
        }
    }
}
