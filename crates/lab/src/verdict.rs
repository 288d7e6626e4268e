//! Tells the [`Judge`] all that a rehearsal saw, and checks that the round made the progress it owed.

use std::collections::{BTreeSet, HashSet};

use parmix_api::Mirror;
use parmix_core::tuning::remix::PATIENCE_MS;
use parmix_crypto::ServerId;
use parmix_protocol::{Reason, chain::Block};

use crate::{
    Played, Rehearsal,
    clients::{Answer, Outcome},
    events::Sighting,
    judge::{Breach, Closing, Judge, Outage, Outages, Pace, RoundOutcome, Terms, Valid},
    script::Line,
    summary::{Applied, Requests, Spread, rounded},
    workload::{Disk, FaultLine, Harm, Moment, Share},
};

/// A ballot that this host sent more than this long after the close says nothing about the nodes.
const HELD_UP_MS: f64 = 1000.0;

/// The outages that each member met. A cut of some members excuses nothing for the others.
struct Met {
    /// Of the cuts of members, the largest first. Whoever is in one is in all before it.
    shares: Vec<Share>,
    /// For those who are in none of the cuts, in one, and so on.
    outages: Vec<Outages>,
}

#[expect(clippy::indexing_slicing, reason = "`outages` is one longer than `shares`")]
impl Met {
    /// Those of the `number`th request.
    fn by(&self, number: usize) -> &Outages {
        &self.outages[self.shares.iter().filter(|share| share.includes(number as u64)).count()]
    }

    fn by_anyone(&self) -> &Outages {
        &self.outages[self.shares.len()]
    }
}

impl Rehearsal {
    /// A judge who has heard the requests, the board's `blocks`, the answers and the nodes' events.
    pub(crate) fn judge(&self, played: &Played, blocks: impl Iterator<Item = Block>) -> Judge {
        let (manifest, liars) = (self.round.manifest(), self.workload.liars());
        let mut judge = Judge::new(Terms {
            clock_error_ms: self.clock_error_ms(),
            liars: liars.clone(),
            guests: self.options.guests as usize,
            ..Terms::of(manifest, manifest.times.open_ms)
        });
        let requests = || self.sent(played);
        for (line, answer) in requests() {
            judge.sent(line.id, line.digest, line.valid, answer.sent_ms);
        }
        blocks.for_each(|block| drop(judge.block(&self.round, &block)));
        let met = self.outages(played);
        let closing = self.closing(&judge, met.by_anyone());
        for (number, (line, answer)) in requests().enumerate() {
            let closing = Closing { outages: met.by(number), ..closing };
            if is_owed(&closing, &line, &answer) && !is_held_up(played, &closing, &line, &answer) {
                judge.owes_input(line.digest);
            }
        }
        for (line, _) in requests().filter(|(_, answer)| answer.outcome == Outcome::Receipt) {
            judge.receipt(line.digest);
        }
        for (line, answer) in requests() {
            answer.reason.inspect(|&reason| judge.refusal(line.digest, reason, answer.done_ms));
        }
        for Sighting { id, digest, is_accepted, is_after_ending } in self.events.offers(&liars) {
            // Nothing can name a liar after the last block. An honest server is held to its rule for ever.
            let is_beyond = judge.shuffles().is_of_later_attempt(id.task.batch().0);
            if !((is_after_ending || is_beyond) && liars.contains(&id.author.index())) {
                judge.signed(id, digest);
            }
            // The record may end before a remix that the nodes went on to.
            if is_accepted && !is_beyond {
                judge.reported_accepted(id, digest);
            }
        }
        judge
    }

    /// The round's times, as the board that the `judge` has seen leaves them.
    fn closing<'a>(&self, judge: &Judge, outages: &'a Outages) -> Closing<'a> {
        let times = self.round.manifest().times;
        // So many wrong clocks can use up the allowance at once.
        let allowance_ms = if self.clock_error_ms() > 0.0 { 0 } else { times.auto_extend_ms };
        let (period_ms, cutoff_ms) = (times.closing_ms() as f64, judge.cutoff_ms());
        let base_ms = judge.base_ms();
        Closing { period_ms, cutoff_ms, base_ms, top_ms: base_ms + allowance_ms as f64, outages }
    }

    /// The pace of the members' ballots. Resends, and ballots that were refused as second ones, are no work done.
    fn pace(&self, played: &Played) -> Pace {
        let (mut waits, mut seen) = (Vec::new(), HashSet::new());
        for (line, answer) in self.sent(played) {
            let is_second = answer.reason == Some(Reason::AlreadySubmitted);
            if line.valid.is_some() && !is_second && seen.insert(line.digest) {
                waits.push((answer.sent_ms, answer.done_ms, answer.outcome == Outcome::Receipt));
            }
        }
        Pace::new(waits)
    }

    /// The breaches of the promise that T faults neither move the cutoff nor hold up the seal.
    pub(crate) fn seal_breaches(&self, played: &Played, judge: &Judge) -> Vec<Breach> {
        let (met, times) = (self.outages(played), self.round.manifest().times);
        let due_ms = |cutoff_ms: f64| {
            let close_ms = cutoff_ms - times.closing_ms() as f64;
            // On other machines, faults may have struck that the workload does not list.
            let is_excused = self.is_attached || self.was_overloaded(played, close_ms, cutoff_ms);
            met.by_anyone().seal_due_ms(close_ms, cutoff_ms).filter(|_| !is_excused)
        };
        let moved = judge.moved_ms().iter().filter(|&&cutoff_ms| due_ms(cutoff_ms).is_some());
        let moved = moved.map(|cutoff_ms| format!("the cutoff at {cutoff_ms} ms")).collect();
        let mut late = Vec::new();
        if let Some((sealed, due_ms)) = played.sealed.zip(due_ms(judge.cutoff_ms()))
            && judge.is_sealed()
            && self.clock.ms(sealed) > due_ms
        {
            late.push(format!("at {:.0} ms, and not by {due_ms} ms", self.clock.ms(sealed)));
        }
        let cases = [("T faults moved the cutoff", moved), ("T faults held up the seal", late)];
        cases.into_iter().filter_map(|(what, cases)| breach(7, what, cases)).collect()
    }

    /// Whether there was a flood in this closing period, or an honest node says that it was short of room then.
    fn was_overloaded(&self, played: &Played, close_ms: f64, cutoff_ms: f64) -> bool {
        let open_ms = self.round.manifest().times.open_ms as f64;
        let spells = played.statuses.iter().flatten().flat_map(|status| &status.turned_away);
        let shortages = spells
            .filter(|spell| spell.overloaded || spell.ballots > 0)
            .map(|spell| [spell.from_ms, spell.until_ms].map(|ms| ms as f64 - open_ms));
        let mut troubles = floods(played).chain(shortages);
        troubles.any(|[from_ms, until_ms]| from_ms < cutoff_ms && until_ms > close_ms)
    }

    /// From the end of the last outage until every request that was due by then had its answer.
    pub(crate) fn outage_to_receipts_s(&self, played: &Played) -> Option<f64> {
        let ended_ms = self.outages(played).by_anyone().last_end_ms()?;
        let mut longest_ms = 0.0_f64;
        for (line, answer) in self.sent(played) {
            if line.at_ms as f64 <= ended_ms {
                if answer.outcome == Outcome::Unknown {
                    return Some(Spread::FOR_EVER);
                }
                longest_ms = longest_ms.max(answer.done_ms - ended_ms);
            }
        }
        Some(rounded(longest_ms / 1000.0))
    }

    /// The breaches of promise 9.
    pub(crate) fn load_breaches(&self, played: &Played, judge: &Judge) -> Vec<Breach> {
        let (met, cutoff_ms) = (self.outages(played), judge.cutoff_ms());
        let (closing, mut kept_out) = (self.closing(judge, met.by_anyone()), Vec::new());
        for (number, (line, answer @ Answer { sent_ms, .. })) in self.sent(played).enumerate() {
            let closing = Closing { outages: met.by(number), ..closing };
            if line.valid.is_some_and(|it| judge.is_sealed() && !judge.has_input(it.member))
                && is_owed(&closing, &line, &answer)
                && !is_held_up(played, &closing, &line, &answer)
                && floods(played)
                    .any(|[from_ms, until_ms]| from_ms < cutoff_ms && until_ms > sent_ms)
            {
                kept_out.push(format!("request {}, sent at {sent_ms:.0} ms", line.id));
            }
        }
        // Faults and floods take capacity away, so only a run without them shows what the round owes.
        let mut slumps = Vec::new();
        if self.workload.round.has_browsers() && self.workload.faults.is_empty() {
            for [from_ms, until_ms, counted] in self.pace(played).slumps(cutoff_ms) {
                slumps.push(format!("{counted:.0} a second from {from_ms} to {until_ms} ms"));
            }
        }
        let cases = [
            ("a flood kept out a ballot that was cast by the close", kept_out),
            ("an overloaded round counted less than 80% of what it had served well", slumps),
        ];
        cases.into_iter().filter_map(|(what, cases)| breach(9, what, cases)).collect()
    }

    /// From each request's `at_ms` to its receipt. With browsers, a valid ballot that got no answer waited for
    /// ever, and so did one that was cast in time and then refused as too late.
    pub(crate) fn receipt_ms(&self, played: &Played, judge: &Judge) -> Option<Spread> {
        let last_ms = judge.cutoff_ms() - self.round.manifest().times.closing_ms() as f64;
        let mut waits = Vec::new();
        for (line, answer) in self.sent(played) {
            let is_lost =
                |valid: Valid| !judge.has_input(valid.member) && line.at_ms as f64 <= last_ms;
            let is_endless = |valid| answer.outcome == Outcome::Unknown || is_lost(valid);
            if answer.outcome == Outcome::Receipt {
                waits.push(answer.done_ms - line.at_ms as f64);
            } else if self.workload.round.has_browsers() && line.valid.is_some_and(is_endless) {
                waits.push(Spread::FOR_EVER);
            }
        }
        Spread::of(waits)
    }

    /// The promises that only real processes can break.
    pub(crate) fn process_breaches(
        &self,
        played: &Played,
        judge: &Judge,
        blamed: &[ServerId],
    ) -> Vec<Breach> {
        let mut broken = Vec::new();
        let mut add = |promise, what, cases| broken.extend(breach(promise, what, cases));
        let refuted = played.statuses.iter().flatten().filter_map(|status| match &status.mirror {
            Mirror::Refuted(why) => Some(why.clone()),
            _ => None,
        });
        add(2, "an honest node refutes its record", refuted.collect());
        add(4, "a node crashed", played.crashes.clone());
        let mut excused = self.workload.liars();
        if self.workload.may_lose_a_blob() {
            // A server computes its shuffle again if no holder serves it. It must give the same bytes.
            let wiped = self.workload.timed_faults().filter(|fault| fault.loses_data());
            excused.extend(wiped.map(|fault| fault.server));
        } else if let Some(remix) =
            played.statuses.iter().flatten().find_map(|it| it.remixes.first())
        {
            add(4, "T faults brought about a remix", vec![format!("for blob {}", remix.blob)]);
        }
        let redone = self.events.redone(&excused);
        add(4, "a server began a shuffle that it had seen accepted", redone);

        let waited_for = played.waited_for.last().cloned();
        match played.outcome() {
            RoundOutcome::Waiting
                if self.outages(played).by_anyone().owes_result() || self.owes_remix(played) =>
            {
                let case = waited_for.unwrap_or_default();
                add(4, "the round did not end, with few enough faults to finish", vec![case]);
            }
            RoundOutcome::Published => {
                let unnamed = judge.equivocators().iter().filter(|liar| !blamed.contains(liar));
                let cases = unnamed.map(|server| format!("server {server}")).collect();
                add(3, "a server signed two shuffles for one slot and is not blamed", cases);
            }
            RoundOutcome::Waiting | RoundOutcome::Aborted => {}
        }
        broken
    }

    /// Counts how the requests ended.
    pub(crate) fn requests(&self, played: &Played, judge: &Judge) -> Requests {
        let (met, cutoff_ms) = (self.outages(played), judge.cutoff_ms());
        let closing = self.closing(judge, met.by_anyone());
        let patience_ms = parmix_client::Options::default().patience.as_millis() as f64;
        let answers_owed = self.workload.troubled_nodes() <= self.nodes_to_spare()
            && self.workload.member_cuts().next().is_none();
        let mut all = Requests { answers_owed, ..Requests::default() };
        for (number, (line, answer)) in self.sent(played).enumerate() {
            let outages = met.by(number);
            let closing = Closing { outages, ..closing };
            let is_left_out = line.valid.is_some_and(|it| !judge.has_input(it.member));
            let is_in_time = line.at_ms as f64 <= closing.close_ms();
            let owed_by = |ms: f64| outages.owes_answer(answer.sent_ms, ms);
            let due_ms = answer.sent_ms + patience_ms;
            // The library's client goes on for longer here than it would by default.
            let is_overdue = !self.workload.round.has_browsers() && answer.done_ms > due_ms;
            let is_unserved = ((answer.outcome == Outcome::Unknown || is_overdue)
                && owed_by(due_ms))
                || (is_left_out && is_in_time && owed_by(due_ms.min(cutoff_ms)));
            let was_held_up = is_left_out
                && is_owed(&closing, &line, &answer)
                && is_held_up(played, &closing, &line, &answer);
            let is_closed = answer.reason == Some(Reason::Closed);
            match answer.outcome {
                Outcome::Receipt => all.receipt += 1,
                Outcome::Refused => all.refused += 1,
                Outcome::Unknown => all.unknown += 1,
            }
            all.unserved += usize::from(is_unserved);
            all.missed_cutoff += usize::from(is_closed && (line.at_ms as f64) < cutoff_ms);
            all.left_out_in_time += usize::from(is_in_time && is_left_out);
            all.held_up += usize::from(was_held_up);
            let ahead_ms = cutoff_ms - answer.sent_ms;
            if is_left_out && ahead_ms > 0.0 {
                all.left_out += 1;
                let earliest_ms = all.earliest_left_out_ms.get_or_insert(0.0);
                *earliest_ms = earliest_ms.max(ahead_ms.round());
            }
        }
        all
    }

    fn outages(&self, played: &Played) -> Met {
        let give_up_ms = self.cutoff_ms() as f64 + self.workload.round.give_up().as_millis() as f64;
        let outage = |Applied { fault, applied_ms }: &Applied| match fault {
            FaultLine::Dishonest(lie) => Some(Outage::throughout(lie.server)),
            FaultLine::Flood(_) | FaultLine::CutMembers(_) => None,
            FaultLine::Timed(fault) if !fault.is_failure() => None,
            // On other machines, someone else applies the faults, at times unknown here.
            FaultLine::Timed(fault) if self.is_attached => Some(Outage::throughout(fault.server)),
            FaultLine::Timed(fault) => applied_ms.map(|from_ms| {
                let ended_ms = fault.for_ms.map(|for_ms| from_ms as f64 + for_ms as f64);
                Outage {
                    node: fault.server,
                    from_ms: from_ms as f64,
                    until_ms: ended_ms.filter(|&ms| ms < give_up_ms).unwrap_or(f64::INFINITY),
                    disk: if let Harm::Kill { disk, .. } = fault.harm { disk } else { Disk::Kept },
                    is_cut_off: matches!(fault.harm, Harm::Pause | Harm::Cut { .. }),
                }
            }),
        };
        let outages: Vec<_> = played.faults.iter().filter_map(outage).collect();
        let mut cuts = Vec::new();
        for Applied { fault, applied_ms } in &played.faults {
            if let (FaultLine::CutMembers(cut), &Some(from_ms)) = (fault, applied_ms) {
                let for_ms = cut.for_ms.map_or(f64::INFINITY, |ms| ms as f64);
                cuts.push((cut.share, from_ms as f64, from_ms as f64 + for_ms));
            }
        }
        cuts.sort_by(|(one, ..), (other, ..)| other.get().total_cmp(&one.get()));
        let with_first = |count| {
            let mut met =
                Outages::new(&outages, self.nodes_to_spare(), self.workload.round.tolerate);
            for &(_, from_ms, until_ms) in cuts.iter().take(count) {
                met.add_member_cut(from_ms, until_ms);
            }
            met
        };
        let shares = cuts.iter().map(|&(share, ..)| share).collect();
        Met { shares, outages: (0..=cuts.len()).map(with_first).collect() }
    }

    /// Whether the round had to end although one server lost its disk, beside as many faults as it can spare.
    fn owes_remix(&self, played: &Played) -> bool {
        let wait_ms = self.options.nodes.remix_after_ms.unwrap_or(PATIENCE_MS);
        // Each of two tracks may need one, and a blob is named only after a while.
        let has_time = self.workload.round.give_up().as_millis() > (3 * wait_ms).into();
        let (nodes, quorum) = (self.round.manifest().node_count(), self.round.committee().quorum());
        let tolerate = usize::from(self.workload.round.tolerate);
        // A server without its journal needs the word of the others that are left, and of all before the seal.
        let can_rejoin = 2 * quorum >= nodes + tolerate.max(nodes / 3) + 2;
        let (mut lost, mut others) = (BTreeSet::new(), BTreeSet::from_iter(self.workload.liars()));
        for fault in self.workload.failures() {
            let is_back = fault.for_ms.is_some_and(|ms| ms < wait_ms);
            let is_sealed = !matches!(
                fault.after,
                Moment::Setup | Moment::Open | Moment::Close | Moment::Cutoff
            );
            let lost_journal = matches!(fault.harm, Harm::Kill { disk: Disk::Restored, .. });
            if fault.loses_data() && is_back && (!lost_journal || (is_sealed && can_rejoin)) {
                lost.insert(fault.server);
            } else {
                others.insert(fault.server);
            }
        }
        has_time
            && played.sealed.is_some()
            && lost.len() <= 1
            && others.len() <= self.nodes_to_spare()
    }

    /// How many nodes can fail or lie at once, with the round still bound to go on.
    fn nodes_to_spare(&self) -> usize {
        let on_the_board = self.round.manifest().node_count() - self.round.committee().quorum();
        let to_confirm = self.round.server_count() - self.round.confirmations_needed();
        on_the_board.min(to_confirm).min(self.workload.round.tolerate.into())
    }

    /// How far the seal's time may be from the observer's clock: zero, unless so many clocks are wrong that it
    /// is not promised.
    fn clock_error_ms(&self) -> f64 {
        let skews = self.workload.timed_faults().filter_map(|fault| match fault.harm {
            Harm::Skew { by_ms } => Some((fault.server, (by_ms as f64).abs())),
            _ => None,
        });
        let (mut wrong, skews): (BTreeSet<_>, Vec<_>) = skews.unzip();
        wrong.extend(self.workload.liars());
        if wrong.len() > self.workload.round.tolerate.into() { skews.iter().sum() } else { 0.0 }
    }
}

/// Whether promise 7 covers a request. It goes by when the request was due, however late this host sent it.
fn is_owed(closing: &Closing<'_>, line: &Line, answer: &Answer) -> bool {
    // A client that has its verdict had nothing left to try.
    let has_given_up = answer.outcome == Outcome::Unknown;
    closing.owes_place(line.at_ms as f64, if has_given_up { answer.done_ms } else { f64::INFINITY })
}

/// Whether this host sent a ballot late, or starved its browser in the half of the closing period that promise 7 needs.
fn is_held_up(played: &Played, closing: &Closing<'_>, line: &Line, answer: &Answer) -> bool {
    let close_ms = closing.close_ms();
    let middle_ms = close_ms + closing.period_ms / 2.0;
    let browsers = played.generator.as_ref().zip(answer.process);
    let starved = browsers.and_then(|(all, own)| all.starved_by_process.get(usize::from(own)));
    let starved_ms = starved.map(|spells| spells.waited_ms(close_ms, middle_ms));
    // A page that servers keep waiting for the opening also sends late, and that is not the host's doing.
    line.at_ms as f64 + answer.lag_ms > close_ms + HELD_UP_MS || starved_ms > Some(HELD_UP_MS)
}

/// When each flood began and ended.
fn floods(played: &Played) -> impl Iterator<Item = [f64; 2]> {
    played.faults.iter().filter_map(|applied| {
        let (FaultLine::Flood(flood), Some(began_ms)) = (&applied.fault, applied.applied_ms) else {
            return None;
        };
        let for_ms = flood.for_ms.map_or(f64::INFINITY, |ms| ms as f64);
        Some([began_ms as f64, began_ms as f64 + for_ms])
    })
}

/// One breach that stands for all these cases, if there are any.
fn breach(promise: u8, what: &'static str, cases: Vec<String>) -> Option<Breach> {
    let count = cases.len() as u64;
    cases.into_iter().next().map(|case| Breach { count, ..Breach::new(promise, what, case) })
}
