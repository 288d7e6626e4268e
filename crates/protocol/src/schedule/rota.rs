//! One node's list of who is on duty for what, and of when to call someone else.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{BatchId, ServerId};

use super::{
    candidates,
    duty::{Duty, Kind, needed, open_duties},
    follows_on, is_spot_check,
    pace::{Pace, first_patience_ms},
};
use crate::{Mix, Progress, Task, Work};

/// One server's part in one duty.
struct Call {
    at_ms: u64,
    delivered_ms: Option<u64>,
    was_late: bool,
    /// The server delivered before it was called, and its turn has not come since.
    unasked: bool,
}

type Calls = BTreeMap<ServerId, Call>;

/// Calls servers to duties, and calls more when they fail. A server once called stays called, and the
/// first to be accepted wins.
pub struct Rota {
    me: Option<ServerId>,
    duties: BTreeMap<Duty, Calls>,
    paces: BTreeMap<Kind, Pace>,
    /// When each batch's latest shuffle was offered.
    offered_ms: BTreeMap<BatchId, u64>,
    /// Those who were late and then beaten, at checking (`true`) or at doing. They are called last, so
    /// that one slow server costs one wait and not one for each step.
    tardy: BTreeSet<(ServerId, bool)>,
    /// Those with an offer that has gone unaccepted for too long. They are called last to do anything
    /// meanwhile, so that neighbours who withhold are waited for together and not one after another.
    unserving: BTreeSet<ServerId>,
}

impl Rota {
    /// An empty rota for the node of server `me`, or of a witness.
    pub fn new(me: Option<ServerId>) -> Self {
        Self {
            me,
            duties: BTreeMap::new(),
            paces: BTreeMap::new(),
            offered_ms: BTreeMap::new(),
            tardy: BTreeSet::new(),
            unserving: BTreeSet::new(),
        }
    }

    /// Brings the rota up to date. `now_ms` is any clock that does not jump.
    pub fn update(&mut self, progress: &Progress, present: &BTreeSet<ServerId>, now_ms: u64) {
        let Some(mix) = progress.mix().filter(|_| progress.ending().is_none()) else {
            return self.duties.clear();
        };
        let mut open: BTreeMap<_, _> = (open_duties(progress, mix).into_iter())
            .filter(|&duty| !self.puts_off(progress, mix, duty, present))
            .map(|duty| (duty, Calls::new()))
            .collect();
        let mut before = std::mem::take(&mut self.duties);
        let wanted = wanted_offers(&before);
        for (&duty, calls) in &mut before {
            // Liars can make any number of other offers, and decide how long checking them takes.
            let sets_pace = !matches!(duty, Duty::Check(work) if !wanted.contains(&work));
            self.note_deliveries(mix, duty, calls, sets_pace, now_ms);
        }
        for (duty, calls) in before {
            match open.get_mut(&duty) {
                Some(open) => *open = calls,
                None => self.close(progress, mix, duty, &calls),
            }
        }
        self.unserving = unserving(&open);
        for (&duty, calls) in &mut open {
            self.staff(progress, mix, duty, calls, present, now_ms);
        }
        self.duties = open;
    }

    /// Each call that has not been answered on the board, with its time.
    pub fn pending(&self) -> impl Iterator<Item = (Duty, ServerId, u64)> {
        self.duties.iter().flat_map(|(&duty, calls)| {
            let pending = calls.iter().filter(|(_, call)| call.delivered_ms.is_none());
            pending.map(move |(&server, call)| (duty, server, call.at_ms))
        })
    }

    /// Whether anyone is to be called to a duty.
    pub fn is_open(&self, duty: Duty) -> bool {
        self.duties.contains_key(&duty)
    }

    /// The servers that would be called to a duty, best first.
    pub fn line_up(
        &self,
        progress: &Progress,
        duty: Duty,
        present: &BTreeSet<ServerId>,
    ) -> Vec<ServerId> {
        let mut line = candidates(progress, duty);
        line.retain(|server| present.contains(server));
        line.sort_by_key(|&server| self.is_tardy(server, duty));
        line
    }

    /// Whether this is the check of an offer that jumps a queue. Were all those checked, a quick liar could
    /// take every batch, and its neighbours would have everyone's work.
    fn puts_off(
        &self,
        progress: &Progress,
        mix: &Mix,
        duty: Duty,
        present: &BTreeSet<ServerId>,
    ) -> bool {
        let Duty::Check(work @ Work { task, author }) = duty else { return false };
        let Some(calls) = self.duties.get(&Duty::Do(task)) else { return false };
        let asked = |server: &ServerId| calls.get(server).filter(|call| !call.unasked);
        if matches!(task, Task::Share { .. }) || asked(&author).is_some() {
            return false;
        }
        let mut ahead =
            candidates(progress, Duty::Do(task)).into_iter().take_while(|&it| it != author);
        ahead.any(|it| present.contains(&it) && asked(&it).is_some_and(|call| !call.was_late))
            && !is_spot_check(progress, mix, work)
    }

    /// A server never passes over itself: the others may still be counting on it.
    fn is_tardy(&self, server: ServerId, duty: Duty) -> bool {
        let was_beaten = self.tardy.contains(&(server, duty.kind() == Kind::Check));
        (Some(server) != self.me && was_beaten) || self.is_unserving(server, duty)
    }

    fn is_unserving(&self, server: ServerId, duty: Duty) -> bool {
        Some(server) != self.me && duty.kind() != Kind::Check && self.unserving.contains(&server)
    }

    fn note_deliveries(
        &mut self,
        mix: &Mix,
        duty: Duty,
        calls: &mut Calls,
        sets_pace: bool,
        now_ms: u64,
    ) {
        for (&server, call) in calls {
            if call.delivered_ms.is_none() && duty.delivered_by(mix, server) {
                call.delivered_ms = Some(now_ms);
                let mut began_ms = call.at_ms;
                if let Duty::Do(task @ Task::Shuffle { batch, .. }) = duty {
                    // An early start must not make shuffles look quicker than one that starts cold.
                    let input_ms = self.offered_ms.insert(batch, now_ms);
                    began_ms = input_ms
                        .filter(|_| follows_on(mix, task))
                        .map_or(began_ms, |ms| ms.min(began_ms));
                }
                if duty.kind() == Kind::Output {
                    // Time spent behind shares is excused as it passes, and must not also stretch the patience.
                    began_ms = self.start_ms(Kind::Output, server, began_ms);
                }
                if sets_pace {
                    self.paces.entry(duty.kind()).or_default().delivered(server, began_ms, now_ms);
                }
            }
        }
    }

    /// Remembers, of a duty that is over, who was late and beaten, and who won in time.
    fn close(&mut self, progress: &Progress, mix: &Mix, duty: Duty, calls: &Calls) {
        let won = |server: ServerId| match duty {
            Duty::Do(Task::Share { .. }) => Some(duty.delivered_by(mix, server)),
            Duty::Do(task) => Some(mix.accepted_offer(task)?.work().author == server),
            // Nobody is to blame for not checking blobs that were never served.
            Duty::Check(work) => (mix.offer(work)?.vouchers().len()
                >= progress.round().threshold())
            .then(|| duty.delivered_by(mix, server)),
        };
        for (&server, call) in calls {
            let mark = (server, duty.kind() == Kind::Check);
            match won(server) {
                Some(true) if !call.was_late => drop(self.tardy.remove(&mark)),
                Some(false) if call.was_late => drop(self.tardy.insert(mark)),
                _ => {}
            }
        }
    }

    /// Calls more servers to a duty, until as many can be counted on as it needs.
    fn staff(
        &self,
        progress: &Progress,
        mix: &Mix,
        duty: Duty,
        calls: &mut Calls,
        present: &BTreeSet<ServerId>,
        now_ms: u64,
    ) {
        let line = self.line_up(progress, duty, present);
        let call =
            |delivered_ms, unasked| Call { at_ms: now_ms, delivered_ms, was_late: false, unasked };
        for &server in &line {
            if duty.delivered_by(mix, server) && !self.is_tardy(server, duty) {
                calls.entry(server).or_insert(call(Some(now_ms), true));
            }
        }
        let is_counted_on = |server, call: &mut Call| {
            let due_ms = self.due_ms(mix, duty, server, call);
            call.was_late |= due_ms.is_some_and(|due_ms| now_ms > due_ms);
            // Whoever seems to withhold one offer is not waited for with its next.
            let withheld = call.delivered_ms.is_some() && self.is_unserving(server, duty);
            !withheld && due_ms.is_some_and(|due_ms| now_ms <= due_ms)
        };
        let mut missing = needed(progress, mix, duty);
        for (&server, call) in
            calls.iter_mut().filter(|(it, call)| line.contains(it) && !call.unasked)
        {
            missing = missing.saturating_sub(is_counted_on(server, call).into());
        }
        // An offer that nobody asked for may be withheld, so it relieves nobody who comes before its author.
        for server in line {
            match calls.get_mut(&server) {
                _ if missing == 0 => break,
                Some(call) if call.unasked => {
                    call.unasked = false;
                    missing -= usize::from(is_counted_on(server, call));
                }
                None if !duty.delivered_by(mix, server) => {
                    calls.insert(server, call(None, false));
                    missing -= 1;
                }
                _ => {}
            }
        }
    }

    /// Until when a call is counted on, if it is at all.
    fn due_ms(&self, mix: &Mix, duty: Duty, server: ServerId, call: &Call) -> Option<u64> {
        let patience = self.patience_ms(mix, duty.kind());
        let Some(delivered_ms) = call.delivered_ms else {
            return Some(self.start_ms(duty.kind(), server, call.at_ms) + patience);
        };
        // An offer may be withheld. It is given up on after a second set of servers has tried to use it.
        let users = match duty {
            Duty::Check(_) => return None,
            Duty::Do(task @ Task::Share { .. }) => {
                let offered = mix.offer(Work { task, author: server })?;
                offered.accusers().is_empty().then_some(Kind::Output)?
            }
            Duty::Do(_) => Kind::Check,
        };
        Some(delivered_ms + 2 * self.patience_ms(mix, users))
    }

    /// When a server could have begun what it was called to. Shares and outputs stand in one queue, so
    /// delivering either is an excuse.
    fn start_ms(&self, kind: Kind, server: ServerId, called_ms: u64) -> u64 {
        let queue = match kind {
            Kind::Share | Kind::Output => &[Kind::Share, Kind::Output][..],
            kind => &[kind],
        };
        let paces = queue.iter().filter_map(|kind| self.paces.get(kind));
        paces.fold(called_ms, |ms, pace| pace.start(server, ms))
    }

    fn patience_ms(&self, mix: &Mix, kind: Kind) -> u64 {
        let learned = |kind| self.paces.get(&kind)?.patience_ms(mix.phase_steps().into());
        let first = first_patience_ms(mix.layout().size(BatchId(0)));
        let like_a_shuffle = || learned(Kind::Shuffle).map(|shuffle| first.min(3 * shuffle));
        learned(kind).or_else(like_a_shuffle).unwrap_or(first)
    }
}

/// The offers that were asked for, of tasks that are still open.
fn wanted_offers(duties: &BTreeMap<Duty, Calls>) -> BTreeSet<Work> {
    let mut wanted = BTreeSet::new();
    for (&duty, calls) in duties {
        if let Duty::Do(task) = duty {
            let asked = calls.iter().filter(|(_, call)| !call.unasked);
            wanted.extend(asked.map(|(&author, _)| Work { task, author }));
        }
    }
    wanted
}

/// The authors of offers that are overdue for acceptance. Shares are never accepted, and do not count.
fn unserving(duties: &BTreeMap<Duty, Calls>) -> BTreeSet<ServerId> {
    let to_accept =
        duties.iter().filter(|(duty, _)| matches!(duty.kind(), Kind::Shuffle | Kind::Output));
    let calls = to_accept.flat_map(|(_, calls)| calls);
    let overdue = calls.filter(|(_, call)| call.was_late && call.delivered_ms.is_some());
    overdue.map(|(&server, _)| server).collect()
}
