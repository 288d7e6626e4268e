//! Officers, members and restarts at random, on a board whose blocks become final late. [`Net::step`] checks every block.

use std::{collections::BTreeMap, sync::Arc};

use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{
    Round, Stage, Statement,
    register::{Kind, SignedAct, Standing},
};
use rayon::prelude::*;

use crate::net::{FOUR, Net};

struct Run {
    net: Net,
    random: Digest,
    series: Digest,
    /// Each round, with the number of its vote.
    rounds: Vec<(Arc<Round>, usize)>,
    /// Acts that their authors keep sending.
    acts: Vec<SignedAct>,
}

impl Run {
    fn below(&mut self, bound: usize) -> usize {
        self.random = Digest::of(&self.random.0);
        u32::from_le_bytes(*self.random.0.first_chunk().unwrap()) as usize % bound
    }

    fn propose(&mut self) {
        let (number, opens_in_ms) = (self.rounds.len(), self.below(8000) as u64);
        let position = number.wrapping_sub(self.below(5));
        let corrected = self.rounds.get(position).cloned();
        let round = self.net.round(
            &format!("Round {number}"),
            opens_in_ms,
            corrected.as_ref().map(|(round, _)| round),
        );
        self.acts.extend(self.net.proposal_of(&round));
        self.acts.extend((0..4).map(|server| self.net.approval(round.id().0, server)));
        self.rounds.push((round, corrected.map_or(number, |(_, vote)| vote)));
    }

    fn do_something(&mut self) {
        let (state, member, now_ms) = (self.net.state(), self.below(14) as u32, self.net.now_ms);
        let version = state.credentials().halves(MemberId(member)).next().unwrap().version();
        let live = Vec::from_iter(state.live_rounds().cloned());
        for round in &live {
            if self.rounds.iter().all(|(known, _)| known.id() != round.id()) {
                self.rounds.push((round.clone(), self.rounds.len()));
            }
        }
        let (round, node) = (live.get(self.below(live.len().max(1))), self.below(4));
        match (self.below(300), round) {
            (0..2, _) => self.propose(),
            (2, _) => self.acts.push(self.net.call(self.series, now_ms, now_ms + 30_000)),
            (3, _) => self.net.restart(node),
            (4..14, _) => self.net.lag = node,
            (14..30, _) => {
                _ = self.net.nodes[node].core.admit_change(&self.net.reissue(member, version))
            }
            (30, Some(round)) => self.net.all_say(round, Statement::Abort("by chance".into())),
            (31..35, Some(round)) => self.acts.push(self.net.close(round, now_ms + 10_000)),
            (35..38, Some(round)) => {
                _ = self
                    .net
                    .first()
                    .round(round.id())
                    .unwrap()
                    .admit(&self.net.mark(round, member), now_ms)
            }
            (38..120, Some(round)) => match self.net.progress(round) {
                progress if progress.stage() == Stage::Intake => {
                    _ = self.net.cast(round, member, version)
                }
                progress if progress.stage() == Stage::Published => {
                    self.net.all_say(
                        round,
                        Statement::Archived { end_height: progress.end_height().unwrap() },
                    );
                }
                _ => {}
            },
            _ => {}
        }
        self.acts.retain(|act| self.net.first().act_decision(act, now_ms).is_none());
        self.acts.iter().for_each(|act| _ = self.net.nodes[node].core.admit_act(act, now_ms));
    }

    /// Checks each round's own chain against the register's, and returns the number of results.
    fn judge(&self) -> usize {
        let (state, mut held, mut intakes) = (self.net.state(), BTreeMap::new(), Vec::new());
        for (round, vote) in &self.rounds {
            let (progress, chain) = (self.net.replay(round), self.net.chain(round.id().0));
            let copies = chain
                .iter()
                .flat_map(|section| section.entries())
                .filter(|entry| Kind::of(entry) == Kind::Change);
            assert!(copies.eq(state.changes().take(progress.credentials().register_changes())));
            let is_aborted = progress.stage() == Stage::Aborted;
            assert_eq!(state.standing(round.id().0) == Some(Standing::Aborted), is_aborted);
            let Some(opened) = progress.opening() else { continue };
            assert!(
                is_aborted || held.insert(vote, progress.stage()).is_none(),
                "a vote was held twice"
            );
            let has_ballots =
                |entries: &[bytes::Bytes]| entries.iter().any(|entry| entry[0] % 2 == 0);
            let from = chain[opened.place.height as usize - 1].header().view;
            let last = chain.iter().rfind(|section| has_ballots(section.entries()));
            intakes.push((from, last.map_or(from, |section| section.header().view), opened.stage));
        }
        intakes.sort();
        assert!(intakes.is_sorted_by(|one, next| one.1 <= next.0 && one.2 < next.2), "{intakes:?}");
        held.values().filter(|&&stage| stage == Stage::Published).count()
    }
}

#[test]
fn no_vote_is_held_twice_and_every_round_has_the_registers_changes() {
    let seeds = std::env::var("PARMIX_SEEDS").map_or(8, |seeds| seeds.parse::<u64>().unwrap());
    let run = |seed: u64| {
        let mut net = Net::new(FOUR);
        let series = net.sit(net.series_file());
        let mut run = Run {
            net,
            random: Digest::of(&seed.to_le_bytes()),
            series,
            rounds: vec![],
            acts: vec![],
        };
        for _ in 0..1500 {
            run.do_something();
            run.net.step();
        }
        run.judge()
    };
    let named = |seed| {
        std::panic::catch_unwind(|| run(seed)).unwrap_or_else(|_| panic!("with seed {seed}"))
    };
    let results: usize = (0..seeds).into_par_iter().map(named).sum();
    assert!(results >= seeds as usize / 2, "only {results} rounds had a result");
}
