//! The model: an organiser, the nodes with their operators, and the boards.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parmix_crypto::{Digest, RoundId};
use parmix_protocol::register::{RegisterId, Standing};

use super::{Rules, promises::Broken, rules_of_0_5_0};
use crate::life::{
    Asked, Board, Ending, Life, Listing, LiveRound, Observed, OnBoard, Place, Plan, Register,
    Report, Stored, Vote, plan,
};

const HOUR_MS: u64 = 3_600_000;

/// A board's final blocks, up to some height.
#[derive(Clone, Default)]
pub(super) struct Chain {
    pub height: u64,
    pub listed: BTreeMap<Digest, Entry>,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub standing: Standing,
    pub has_opened: bool,
    pub approvals: BTreeSet<usize>,
}

pub(super) struct Founded {
    pub chain: Chain,
    parent: Option<RegisterId>,
    has_roll: bool,
    at_ms: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Proposal {
    pub is_series: bool,
    pub place: Place,
}

/// All that a node loses with its disk.
#[derive(Clone, Default)]
pub(super) struct Disk {
    pub stored: Stored,
    pub chains: BTreeMap<RegisterId, Chain>,
    /// The registers on which it has started without a journal.
    pub lost_journals: BTreeSet<RegisterId>,
}

#[derive(Default)]
pub(super) struct Node {
    pub disk: Disk,
    pub is_down: bool,
    pub lies: bool,
    /// What its operator has ever said yes to, on any disk.
    pub approved: BTreeSet<Digest>,
    /// The proposals from before its last restore, whose one-time keys it has lost.
    lost_keys: BTreeSet<Digest>,
    reports: BTreeMap<usize, Arc<Report>>,
}

pub(super) struct World {
    pub rules: Rules,
    pub nodes: Vec<Node>,
    pub servers: usize,
    pub tolerate: usize,
    pub registers: BTreeMap<RegisterId, Founded>,
    pub proposals: BTreeMap<Digest, Proposal>,
    pub now_ms: u64,
    pub broken: BTreeSet<Broken>,
    /// The seed, and how many numbers have been drawn.
    draws: [u64; 2],
}

impl World {
    pub(super) fn new(seed: u64, rules: Rules) -> Self {
        let count = 5 + seed as usize % 7;
        let (servers, tolerate) = (count - if count > 8 { 2 } else { 1 }, (count - 1) / 3);
        let mut world = Self {
            rules,
            nodes: Vec::new(),
            servers,
            tolerate,
            registers: BTreeMap::new(),
            proposals: BTreeMap::new(),
            now_ms: 0,
            broken: BTreeSet::new(),
            draws: [seed, 0],
        };
        // The rules of 0.5.0 get no liars, so that what they break is their own fault.
        let liars = if rules == Rules::Present { world.draw(tolerate + 1) } else { 0 };
        for me in 0..count {
            world.nodes.push(Node {
                disk: world.new_disk(me),
                lies: me < liars,
                ..Node::default()
            });
        }
        world
    }

    fn new_disk(&self, me: usize) -> Disk {
        let (is_server, tolerate) = (me < self.servers, self.tolerate);
        Disk { stored: Stored { is_server, tolerate, ..Stored::default() }, ..Disk::default() }
    }

    fn new_id(&mut self) -> Digest {
        self.draws[1] += 1;
        Digest::of(self.draws.map(u64::to_le_bytes).as_flattened())
    }

    fn draw(&mut self, below: usize) -> usize {
        usize::from(u16::from_le_bytes(*self.new_id().0.first_chunk().unwrap())) % below
    }

    /// Most of the bodies, a few, or one. Operators act on their folders, whether or not their nodes run.
    fn some_nodes(&mut self) -> Vec<usize> {
        let (count, first) = (self.nodes.len(), self.draw(self.nodes.len()));
        let many = [count, count, count - 1, self.quorum(), self.tolerate + 1, 1][self.draw(6)];
        (first..first + many).map(|node| node % count).collect()
    }

    /// A recent one, more often than not.
    fn some_proposal(&mut self) -> Option<(Digest, Proposal)> {
        let mut all = Vec::from_iter(self.proposals.clone());
        all.sort_by_key(|(_, proposal)| std::cmp::Reverse(proposal.place.at_ms));
        let reach = [1, 2, all.len().max(1)][self.draw(3)];
        all.get(self.draw(reach)).copied()
    }

    pub(super) fn quorum(&self) -> usize {
        self.nodes.len() - self.tolerate
    }

    pub(super) fn step(&mut self) {
        self.now_ms += HOUR_MS;
        let (event, me) = (self.draw(16), self.draw(self.nodes.len()));
        match (event, self.some_proposal()) {
            (0, _) | (_, None) => _ = self.propose(None, None),
            (1 | 2, Some((_, last))) => _ = self.propose(Some(last.place.register), None),
            (3, Some((id, last))) if self.entry(id).is_none_or(|it| !it.has_opened) => {
                let register = (self.draw(3) == 0).then_some(last.place.register);
                self.correct(last, register);
            }
            (4, Some((_, last))) => self.change_bodies(last.place.register),
            (5..=8, Some((id, _))) => {
                self.some_nodes().into_iter().for_each(|it| self.approve(it, id))
            }
            (9, Some((id, _))) => self.some_nodes().into_iter().for_each(|it| self.decline(it, id)),
            (10, Some((_, last))) => {
                for node in self.some_nodes() {
                    self.remove_register(node, last.place.register);
                }
            }
            (11, Some((id, _))) => self.advance(id),
            (12 | 13, _) => self.nodes[me].is_down = true,
            (14 | 15, _) => self.restore(me),
            _ => {}
        }
        self.run_nodes();
    }

    /// Starts every node, and lets all the news get around.
    pub(super) fn settle(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.is_down = false);
        (0..4).for_each(|_| self.run_nodes());
    }

    pub(super) fn entry(&self, id: Digest) -> Option<&Entry> {
        self.registers[&self.proposals.get(&id)?.place.register].chain.listed.get(&id)
    }

    fn found(&mut self, parent: Option<RegisterId>) -> RegisterId {
        let (id, at_ms) = (RegisterId(self.new_id()), self.now_ms);
        let founded =
            Founded { chain: Chain::default(), parent, has_roll: parent.is_none(), at_ms };
        self.registers.insert(id, founded);
        id
    }

    fn propose(&mut self, register: Option<RegisterId>, corrects: Option<Proposal>) -> Digest {
        let (id, register) = (self.new_id(), register.unwrap_or_else(|| self.found(None)));
        let vote = corrects.map_or(id, |earlier| earlier.place.vote);
        let is_series = corrects.is_none() && self.draw(3) == 0;
        let place = Place { register, vote, at_ms: self.now_ms };
        self.proposals.insert(id, Proposal { is_series, place });
        id
    }

    /// Often the bodies that are up approve a correction at once, and some then remove the register that it has left.
    fn correct(&mut self, earlier: Proposal, register: Option<RegisterId>) {
        let id = self.propose(register, Some(earlier));
        let up = Vec::from_iter((0..self.nodes.len()).filter(|&node| !self.nodes[node].is_down));
        if self.draw(3) == 0 {
            return;
        }
        self.run_nodes();
        up.iter().for_each(|&node| self.approve(node, id));
        self.run_nodes();
        if register.is_none() && self.draw(2) == 0 {
            up.iter().for_each(|&node| self.remove_register(node, earlier.place.register));
        }
    }

    fn change_bodies(&mut self, parent: RegisterId) {
        let successor = self.found(Some(parent));
        self.propose(Some(successor), None);
    }

    /// A yes to a correction first withdraws the vote's rounds on other registers, as `parmix approve` does.
    fn approve(&mut self, me: usize, id: Digest) {
        let (place, stored) = (self.proposals[&id].place, &mut self.nodes[me].disk.stored);
        let vote = stored.votes.get_mut(&id).filter(|vote| vote.asked == Asked::Nothing);
        let register = stored.registers.get_mut(&place.register).filter(|it| !it.is_removed);
        let Some((vote, register)) = vote.zip(register) else { return };
        (vote.is_approved, register.is_approved) = (true, true);
        self.nodes[me].approved.extend([id, place.register.0]);
        for (old, Proposal { place: earlier, is_series }) in self.proposals.clone() {
            if place.corrects(earlier) && !is_series && self.has_quorum(earlier.register) {
                let chain = &mut self.registers.get_mut(&earlier.register).unwrap().chain;
                let pending = |it: &&mut Entry| !it.has_opened && !it.standing.is_final();
                if let Some(entry) = chain.listed.get_mut(&old).filter(pending) {
                    entry.standing = Standing::Withdrawn;
                    chain.height += 1;
                }
            }
        }
    }

    fn decline(&mut self, me: usize, id: Digest) {
        let (register, stored) =
            (self.proposals[&id].place.register, &mut self.nodes[me].disk.stored);
        let Some(vote) = stored.votes.get_mut(&id) else { return };
        let takes_yes_back = vote.is_approved && !life(vote).has_reached_board();
        (vote.asked, vote.is_declined, vote.has_secret) = (Asked::Remove, true, false);
        let covers =
            |it: &Vote| is_on(it, register) && it.is_approved && life(it).covers_register();
        if takes_yes_back && !stored.votes.values().any(covers) {
            stored.registers.entry(register).and_modify(|it| it.is_approved = false);
        }
    }

    fn remove_register(&mut self, me: usize, id: RegisterId) {
        for (vote, proposal) in self.proposals.clone() {
            if proposal.place.register == id {
                self.decline(me, vote);
            }
        }
        let disk = &mut self.nodes[me].disk;
        disk.stored.registers.entry(id).and_modify(|register| register.is_removed = true);
        disk.chains.remove(&id);
    }

    /// A round opens or gets its result, or a series ends.
    fn advance(&mut self, id: Digest) {
        let Proposal { is_series, place } = self.proposals[&id];
        let has_quorum = self.has_quorum(place.register);
        let chain = &mut self.registers.get_mut(&place.register).unwrap().chain;
        let Some(entry) = chain.listed.get_mut(&id).filter(|_| has_quorum) else { return };
        entry.standing = match entry.standing {
            Standing::Approved if is_series => Standing::Ended,
            Standing::Approved => Standing::Open,
            Standing::Open => Standing::Retired,
            _ => return,
        };
        entry.has_opened = !is_series;
        chain.height += 1;
    }

    /// The operator restores the identity, and the backup of each round that has not ended.
    fn restore(&mut self, me: usize) {
        let disk = self.new_disk(me);
        let node = &mut self.nodes[me];
        let lost = std::mem::replace(&mut node.disk, disk);
        node.disk.stored.is_newly_restored = true;
        node.reports.clear();
        node.lost_keys.extend(self.proposals.keys().chain(self.registers.keys().map(|id| &id.0)));
        for (id, vote) in lost.stored.votes {
            if vote.is_approved && vote.asked == Asked::Nothing && !vote.is_series {
                node.disk.stored.votes.insert(id, Vote { has_begun: false, ..vote });
            }
        }
    }

    pub(super) fn runs(&self, me: usize, id: RegisterId) -> bool {
        let node = &self.nodes[me];
        let register = node.disk.stored.registers.get(&id);
        !node.is_down && register.is_some_and(|it| it.is_joined() && !it.awaits_roll)
    }

    /// The nodes that run a board, and of those the ones that may vote.
    fn count_on(&self, id: RegisterId) -> (usize, usize) {
        let running = (0..self.nodes.len()).filter(|&node| self.runs(node, id));
        let has_journal = |node: &usize| self.nodes[*node].disk.stored.registers[&id].has_journal;
        (running.clone().count(), running.filter(has_journal).count())
    }

    pub(super) fn has_quorum(&self, id: RegisterId) -> bool {
        self.count_on(id).1 >= self.quorum()
    }

    pub(super) fn has_successor(&self, id: RegisterId) -> bool {
        self.registers.values().any(|later| later.parent == Some(id) && later.has_roll)
    }

    fn run_nodes(&mut self) {
        let up = Vec::from_iter((0..self.nodes.len()).filter(|&node| !self.nodes[node].is_down));
        up.iter().for_each(|&node| self.take_proposals(node));
        for id in Vec::from_iter(self.registers.keys().copied()) {
            self.run_board(id, &up);
        }
        let reports = Vec::from_iter(up.iter().map(|&node| (node, Arc::new(self.report(node)))));
        for &me in &up {
            self.nodes[me].reports.extend(reports.iter().filter(|it| it.0 != me).cloned());
            self.follow_plan(me);
            let heard = up.iter().filter(|&&node| node < self.servers).count();
            self.nodes[me].disk.stored.is_newly_restored &= heard + self.tolerate < self.servers;
        }
    }

    fn take_proposals(&mut self, me: usize) {
        let Node { disk: Disk { stored, .. }, lost_keys, .. } = &mut self.nodes[me];
        for (&id, founded) in &self.registers {
            let register = stored.registers.entry(id).or_insert(Register {
                has_files: true,
                has_journal: !lost_keys.contains(&id.0),
                is_of_present_federation: true,
                begin_by_ms: founded.at_ms,
                ends_ms: u64::MAX,
                ..Register::default()
            });
            register.awaits_roll = !founded.has_roll;
            let is_rival = |it: &Founded| it.parent == founded.parent && it.has_roll;
            register.is_passed_over = !founded.has_roll && self.registers.values().any(is_rival);
        }
        for (&id, &Proposal { is_series, place }) in &self.proposals {
            let vote = stored.votes.entry(id).or_insert(Vote {
                is_series,
                place: Some(place),
                has_files: true,
                has_secret: !is_series && stored.is_server && !lost_keys.contains(&id),
                cutoff_ms: u64::MAX,
                ..Vote::default()
            });
            let register = stored.registers.get_mut(&place.register).unwrap();
            register.is_approved |= vote.is_approved && life(vote).covers_register();
        }
    }

    fn run_board(&mut self, id: RegisterId, up: &[usize]) {
        let signs = |node: &&usize| self.nodes[**node].disk.stored.registers[&id].is_approved;
        let is_founded = up.iter().filter(signs).count() >= self.quorum()
            && !self.registers[&id].parent.is_some_and(|parent| self.has_successor(parent));
        self.registers.get_mut(&id).unwrap().has_roll |= is_founded;
        let running = Vec::from_iter(up.iter().copied().filter(|&node| self.runs(node, id)));
        // A node rejoins once so many others remember their votes that they are a quorum with it.
        let may_rejoin = self.count_on(id).1 + 1 >= self.quorum();
        for &node in &running {
            let disk = &mut self.nodes[node].disk;
            let register = disk.stored.registers.get_mut(&id).unwrap();
            disk.lost_journals.extend((!register.has_journal).then_some(id));
            register.has_journal |= may_rejoin;
        }
        let mut newest = Chain::default();
        if self.has_quorum(id) && !self.has_successor(id) {
            running.iter().for_each(|&node| self.post_approvals(node, id));
            newest = self.registers[&id].chain.clone();
        }
        for chain in running.iter().filter_map(|&node| self.nodes[node].disk.chains.get(&id)) {
            if chain.height > newest.height {
                newest = chain.clone();
            }
        }
        running.iter().for_each(|&node| self.follow_chain(node, id, &newest));
    }

    fn post_approvals(&mut self, me: usize, register: RegisterId) {
        let chain = &mut self.registers.get_mut(&register).unwrap().chain;
        for (&id, vote) in &self.nodes[me].disk.stored.votes {
            if me >= self.servers
                || !is_on(vote, register)
                || !vote.is_approved
                || vote.asked != Asked::Nothing
            {
                continue;
            }
            let new = Entry {
                standing: Standing::Proposed,
                has_opened: false,
                approvals: BTreeSet::new(),
            };
            let entry = chain.listed.entry(id).or_insert(new);
            if !entry.standing.is_final() && entry.approvals.insert(me) {
                chain.height += 1;
                if entry.approvals.len() == self.servers - self.tolerate {
                    entry.standing = Standing::Approved;
                }
            }
        }
    }

    fn follow_chain(&mut self, me: usize, register: RegisterId, chain: &Chain) {
        let disk = &mut self.nodes[me].disk;
        // In 0.5.0 only an approval kept a board running.
        let has_approved = chain.listed.values().any(|it| it.standing != Standing::Proposed);
        disk.stored.registers.get_mut(&register).unwrap().has_run |=
            if self.rules == Rules::Present { chain.height > 0 } else { has_approved };
        disk.chains.insert(register, chain.clone());
        for (&id, entry) in chain.listed.iter().filter(|(id, _)| !self.proposals[*id].is_series) {
            let vote = disk.stored.votes.get_mut(&id).unwrap();
            vote.has_begun |= entry.approvals.len() >= self.servers - self.tolerate;
            match entry.standing {
                Standing::Withdrawn => end(vote, Ending::Withdrawn),
                Standing::Retired => end(vote, Ending::KeyRetired),
                _ => {}
            }
        }
    }

    fn report(&self, me: usize) -> Report {
        let all = Vec::from_iter(
            self.proposals.keys().chain(self.registers.keys().map(|id| &id.0)).copied(),
        );
        if self.nodes[me].lies {
            let claimed = BTreeSet::from_iter(all.into_iter().filter(|id| id.0[me] % 4 > 0));
            return Report {
                running: claimed.clone(),
                version: u32::MAX,
                backed: claimed.clone(),
                retired: claimed.clone(),
                withdrawn: claimed,
            };
        }
        self.nodes[me].disk.stored.report(&all)
    }

    pub(super) fn plan(&self, me: usize) -> Plan {
        let Node { disk, reports, .. } = &self.nodes[me];
        let reports = reports.range(..self.servers).map(|(_, report)| report.clone()).collect();
        let mut observed = Observed { now_ms: self.now_ms, reports, ..Observed::default() };
        for (&register, chain) in disk.chains.iter().filter(|(id, _)| self.runs(me, **id)) {
            let trouble = (!self.has_quorum(register)).then(|| "no quorum".to_owned());
            let (has_successor, mut listed) = (self.has_successor(register), Vec::new());
            for (&id, &Entry { standing, has_opened, ref approvals }) in &chain.listed {
                let is_series = self.proposals[&id].is_series;
                let has_own_approval = !standing.is_final() && approvals.contains(&me);
                listed.push(Listing { id, is_series, standing, has_opened, has_own_approval });
                observed.live_rounds.extend((!is_series && standing.is_pending()).then(|| {
                    LiveRound {
                        id: RoundId(id),
                        register: Some(register),
                        trouble: trouble.clone(),
                        is_superseded: has_successor,
                    }
                }));
            }
            let board =
                Board { height: chain.height, trouble, has_successor, is_stopped: false, listed };
            observed.boards.insert(register, board);
        }
        match self.rules {
            Rules::Present => plan(&disk.stored, &observed),
            Rules::Of0_5_0 => rules_of_0_5_0::plan(self, me, observed),
        }
    }

    fn follow_plan(&mut self, me: usize) {
        let plan = self.plan(me);
        self.check_steps(me, &plan);
        for id in plan.certificates_wanted {
            // A liar cannot forge a certificate, and shows none.
            let shows = |peer: usize| {
                let Node { disk, lies, .. } = &self.nodes[peer];
                !lies && self.runs(peer, id) && disk.chains.get(&id).is_some_and(|it| it.height > 0)
            };
            if (0..self.nodes.len()).any(shows) {
                self.nodes[me].disk.stored.registers.get_mut(&id).unwrap().has_run = true;
            }
        }
        let votes = &mut self.nodes[me].disk.stored.votes;
        for (id, ending) in plan.ended {
            end(votes.get_mut(&id.0).unwrap(), ending);
        }
        for id in plan.approvals_to_restore {
            votes.get_mut(&id).unwrap().is_approved = true;
        }
    }
}

pub(super) fn is_on(vote: &Vote, register: RegisterId) -> bool {
    vote.place.is_some_and(|place| place.register == register)
}

fn life(vote: &Vote) -> Life {
    let on_board = match (vote.is_key_retired, vote.has_begun) {
        (true, has_run_here) => OnBoard::Ended { has_run_here },
        (false, true) => OnBoard::Running,
        (false, false) => OnBoard::Waiting,
    };
    Life { asked: vote.asked, on_board }
}

fn end(vote: &mut Vote, ending: Ending) {
    (vote.is_key_retired, vote.has_secret) = (true, false);
    vote.is_withdrawn |= ending == Ending::Withdrawn;
    if vote.asked == Asked::Nothing {
        vote.asked = if vote.is_approved || vote.has_begun { Asked::Retire } else { Asked::Remove };
    }
}
