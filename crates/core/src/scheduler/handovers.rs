//! When a server gives one of its seats to another.
//!
//! Routes are planned from speeds that are stated before the seal, but a server on a shared host gets more or less of its
//! cores from one second to the next. So servers tell each other how fast they get work done. Each works out from the
//! board what every server has left to do, and so when it will end. One that will end long after the others names an heir
//! for one seat, on the board, and all nodes then [exchange the two](super::routes) in that batch's route.
//!
//! A server gives away only its own work, so a liar can take none. It can attract work by claiming a high rate, as far as by
//! stating a high speed, and only from a server that is behind an honest one. The exception is a server whose speed missed the
//! seal. It was given no seats, so it may take them from anyone, up to what a stated speed would have brought it. See
//! `journal/handing-over-seats.md`.

use std::{cmp::Reverse, collections::BTreeMap};

use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::{Attempt, Mix, OfferId, Progress, Task};

use super::{
    Duty, Scheduler,
    group::current,
    is_small_batch,
    routes::first_step,
    speeds::{self, Speeds},
};
use crate::tuning::handover::{
    BATCHES_PER_SERVER, CHECK, COMBINE, ENDORSE, LEAST_RATE, MARGIN, PERMUTE, PROVE, SHARE,
};

/// The work that is left on one batch.
struct Seats {
    /// Its shuffle that is due, or its share.
    next: Task,
    work: BTreeMap<ServerId, u64>,
}

impl Scheduler {
    /// A shuffle that is due, and the server to which this one should give its seat on that batch's committee. It
    /// gives up only a seat that `is_free` of work which it has begun.
    pub(crate) fn handover(
        &self,
        progress: &Progress,
        mix: &Mix,
        is_free: impl Fn(Task) -> bool,
    ) -> Option<(Task, ServerId)> {
        let me = self.me.filter(|me| self.contact.work_rates.contains_key(me))?;
        let attempts = Vec::from_iter(self.open_tracks(mix).chain(current(mix).beside()));
        let due = attempts.iter().flat_map(|attempt| mix.due_in(attempt));
        if mix.is_early() || !due.into_iter().any(|task| may_move(progress, mix, task)) {
            return None;
        }
        let all = Vec::from_iter(attempts.iter().flat_map(|it| self.seats(progress, mix, it)));
        let (servers, liars) = (progress.round().server_count(), progress.round().threshold() - 1);
        // Until enough rates are known, a fast server with many seats would look like one that is behind.
        speeds::usual(&self.contact.work_rates, servers, liars)?;
        let rates = Speeds::within(1.0, &self.contact.work_rates, servers, liars);
        let ends = |server| {
            let left: u64 = all.iter().filter_map(|seats| seats.work.get(&server)).sum();
            left as f64 / rates.get(server)
        };

        let mut heirs = Vec::new();
        for server in progress.round().servers() {
            let is_sound = self.contact.present.contains(&server)
                && !progress.blamed().contains_key(&server)
                && !self.demotions.contains_in_any_queue(server);
            heirs.extend(is_sound.then(|| (ends(server), server)));
        }
        heirs.sort_by(|one, other| one.0.total_cmp(&other.0));
        // Of the first T + 1, one is honest. Those that are not sound count among the T.
        let &(honest_end, _) = heirs.get(liars.saturating_sub(servers - heirs.len()))?;
        let (own_end, stated) = (ends(me), Speeds::of(progress));

        let mut own = Vec::new();
        for seats in all.iter().filter(|it| may_move(progress, mix, it.next) && is_free(it.next)) {
            own.extend(seats.work.get(&me).map(|&work| (work, seats)));
        }
        // Each handover costs one download, so the seat with most work left goes first. Among equals each server picks
        // another batch, or two would name the same heir for it.
        own.sort_by_key(|&(work, it)| {
            (Reverse(work), (it.next.batch().index() + me.index()) % servers)
        });
        for (work, Seats { next, work: seated }) in own {
            let shuffle = (PERMUTE + PROVE) * work_unit(mix, next.batch());
            let margin = (MARGIN * work.max(shuffle)) as f64;
            for &(end, heir) in heirs.iter().filter(|it| !seated.contains_key(&it.1)) {
                let end = if stated.is_left_out(heir) { end } else { end.max(honest_end) };
                let with_margin = end + margin / rates.get(heir);
                // On a much slower server the batch would be the last, however little else that server has to do.
                let is_quick = rates.get(heir) >= LEAST_RATE * rates.get(me);
                if is_quick
                    && with_margin < own_end
                    && self.order.routes().would_follow(mix, *next, me, heir)
                {
                    return Some((*next, heir));
                }
            }
        }
        None
    }

    /// Counts the time for which a server has held a duty that it then gave away. A liar could otherwise wait until
    /// just before each timeout.
    pub(super) fn note_handovers(&mut self, mix: &Mix) {
        for (&duty, calls) in &mut self.duties {
            let (batch, first_step) = (duty.task().batch(), first_step(mix, duty.task()));
            for handover in mix.handovers(batch, first_step) {
                if let Some(call) = calls.get_mut(&handover.from)
                    && !std::mem::replace(&mut call.is_handed_over, true)
                    && call.is_pending()
                {
                    self.demotions.note(mix, duty, handover.from, call);
                }
            }
        }
    }

    fn seats(&self, progress: &Progress, mix: &Mix, attempt: &Attempt) -> Vec<Seats> {
        let mut all = Vec::new();
        for batch in attempt.track().layout().all_batches() {
            let shuffles =
                mix.steps_of(batch).map(|step| Task::Shuffle { batch, step: Step(step) });
            let next = shuffles.into_iter().find(|&task| mix.accepted_offer(task).is_none());
            let work = match next {
                Some(shuffle) if mix.is_due(shuffle) => self.left_to_mix(progress, mix, shuffle),
                None if is_yet_to_be_decrypted(mix, batch) => {
                    let sharers = self.candidates(progress, Duty::Do(Task::Share { batch }));
                    let committee =
                        Vec::from_iter(sharers.into_iter().take(mix.phase_steps().into()));
                    left_to_decrypt(mix, batch, &committee, committee.first())
                }
                _ => continue,
            };
            let work = work.into_iter().map(|(server, it)| (server, it * work_unit(mix, batch)));
            all.push(Seats { next: next.unwrap_or(Task::Share { batch }), work: work.collect() });
        }
        all
    }

    /// What each member of a committee has to do from a `shuffle` that is due until the batch leaves it.
    fn left_to_mix(
        &self,
        progress: &Progress,
        mix: &Mix,
        shuffle: Task,
    ) -> BTreeMap<ServerId, u64> {
        let (batch, duty) = (shuffle.batch(), Duty::Do(shuffle));
        let Some(&author) = self.candidates(progress, duty).first() else { return BTreeMap::new() };
        let check = Duty::Check(OfferId { task: shuffle, author });
        // The author, those who shuffle after it, and those who have shuffled.
        let mut committee = vec![author];
        committee.extend(self.candidates(progress, check));
        committee.truncate(mix.phase_steps().into());
        let end_step = first_step(mix, shuffle).0 + mix.phase_steps();
        let steps = usize::from(end_step - duty.step());
        let mut work = BTreeMap::new();
        if end_step == mix.steps_of(batch).end && is_yet_to_be_decrypted(mix, batch) {
            work = left_to_decrypt(mix, batch, &committee, committee.get(steps - 1));
        }
        for (place, &server) in committee.iter().enumerate() {
            let left = work.entry(server).or_default();
            for step in 0..steps {
                let (duty, cost) =
                    if step == place { (duty, PERMUTE + PROVE) } else { (check, CHECK) };
                if step > 0 || !duty.delivered_by(mix, server) {
                    *left += cost;
                }
            }
        }
        work
    }
}

fn left_to_decrypt(
    mix: &Mix,
    batch: BatchId,
    committee: &[ServerId],
    combiner: Option<&ServerId>,
) -> BTreeMap<ServerId, u64> {
    let unless_done =
        |task, server, cost| if Duty::Do(task).delivered_by(mix, server) { 0 } else { cost };
    let left = |&server: &ServerId| {
        let output = if Some(&server) == combiner { COMBINE } else { ENDORSE };
        let share = unless_done(Task::Share { batch }, server, SHARE);
        (server, share + unless_done(Task::Output { batch }, server, output))
    };
    committee.iter().map(left).collect()
}

fn is_yet_to_be_decrypted(mix: &Mix, batch: BatchId) -> bool {
    mix.track_of(batch).layout().is_decrypted(batch) && mix.output(batch).is_none()
}

/// Whether seats for `task` may move. With few batches or late ones, the round would wait longer for the heir's download than
/// for the slow server.
fn may_move(progress: &Progress, mix: &Mix, task: Task) -> bool {
    let layout = mix.track_of(task.batch()).layout();
    matches!(task, Task::Shuffle { .. })
        && usize::from(layout.batches()) >= BATCHES_PER_SERVER * progress.round().server_count()
        && layout.is_decrypted(task.batch())
        && !is_small_batch(mix, task.batch())
}

/// What the [costs of jobs](crate::tuning::handover) on `batch` are multiples of. Sorting and scalars cost about one more point a row.
pub(crate) fn work_unit(mix: &Mix, batch: BatchId) -> u64 {
    let track = mix.track_of(batch);
    (track.layout().size(batch) * (track.width() + 2)) as u64
}
