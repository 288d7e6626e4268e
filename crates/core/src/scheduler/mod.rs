//! Which server does each duty, and when another takes over.
//!
//! This is policy. No promise but speed rests on it, and each node runs a scheduler of its own. Where two
//! disagree, work is done twice or waits for a timeout; the state machine alone says what is valid.
//!
//! The board says which tracks are worked on (`group.rs`), which [`Duty`]s are open and how many servers each needs (`duty.rs`), and in which
//! order servers are called to it (`routes.rs`, `order.rs`). Every update walks that order afresh, until the duty has
//! enough servers that can be counted on. Each server's call is then in one of these states:
//!
//! | state | when | does it work on the duty? | is another called in its place? |
//! |---|---|---|---|
//! | unasked | it is absent, or those before it are enough | no | |
//! | counted on | it is called, and not late | yes | no |
//! | counted on, delivered | its offer waits to be accepted, or its share to be used | it has | no |
//! | doubted | it timed out, or its offer did, or it cannot get its blobs (`starving.rs`) | yes, and it may still be first | yes |
//!
//! A delivery starts a new wait, so a doubted server is counted on again when its offer appears, and its
//! stand-in is let go. No change of the order starts a new wait: whoever is called again has only the rest of
//! its timeout. `Scheduler::can_count_on` has every timeout rule, and `timeouts.rs` learns their
//! lengths. Servers that have been slow are *demoted* to the end of every order (`demotions.rs`).

mod call;
mod demotions;
mod duty;
mod group;
mod order;
mod routes;
mod speeds;
mod starving;
mod timeouts;

use std::collections::{BTreeMap, BTreeSet};

use call::{Call, CallState, Calls};
use demotions::Demotions;
pub use duty::{Duty, Queue};
use duty::{beaten_shuffles, committee, needed, open_duties};
pub use group::{Group, current};
pub(crate) use group::{is_small_batch, is_spare};
use order::Order;
use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Mix, OfferId, Progress, Task};
pub use routes::{Routes, follows_on};
use speeds::Speeds;
use timeouts::Timeouts;

use crate::{
    peers::Contact,
    tuning::timeout::{CHECKS_PER_OFFER, CONGESTED_SLOWDOWN, OVERLOADED_SLOWDOWN},
};

/// One node's list of who is called to which duty.
#[derive(Default)]
pub struct Scheduler {
    me: Option<ServerId>,
    order: Order,
    duties: BTreeMap<Duty, Calls>,
    spot_checks: Vec<OfferId>,
    timeouts: Timeouts,
    demotions: Demotions,
    /// Whether the group that servers work on is the questions', whether the mix is early, and the number of remixes. All that is learned is
    /// about these.
    work: Option<(bool, bool, usize)>,
    /// How many batches of that group have an output on offer.
    outputs_on_offer: usize,
    /// For each author and step, which of its offers out of turn is checked. It holds for one update.
    chosen_spot_checks: BTreeMap<(ServerId, u16), Option<Task>>,
    contact: Contact,
    now_ms: u64,
}

impl Scheduler {
    /// An empty scheduler for the node of server `me`, or of a witness.
    pub fn new(me: Option<ServerId>) -> Self {
        Self { me, ..Self::default() }
    }

    /// Brings the calls up to date. `now_ms` is any clock that does not jump.
    pub fn update(&mut self, progress: &Progress, contact: &Contact, now_ms: u64) {
        self.contact.clone_from(contact);
        self.spot_checks.clear();
        self.chosen_spot_checks.clear();
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.now_ms, now_ms));
        let Some(mix) = progress.mix().filter(|_| progress.ending().is_none()) else {
            return self.duties.clear();
        };
        // Each group has batches of its own sizes, and a remix brings new ones.
        let work = (current(mix).has_questions(), mix.is_early(), mix.remixes().len());
        if self.work.replace(work) != Some(work) {
            (self.order, self.timeouts) = (Order::new(progress, mix), Timeouts::new(progress, mix));
            self.demotions.begin_group(Speeds::of(progress));
        }
        let has_output = |&batch: &BatchId| mix.offers_for(Task::Output { batch }).next().is_some();
        self.outputs_on_offer = current(mix).batch_ids().filter(has_output).count();
        self.order.update(progress, mix);
        self.pass_time(progress, mix, elapsed_ms);
        let mut before = std::mem::take(&mut self.duties);
        self.note_deliveries(mix, &mut before);
        self.note_starved(mix, &mut before);
        // At most T servers are faulty. If more seem so, the others are slow from doing their work.
        let absent = progress.round().server_count() - contact.present.len();
        let threshold = progress.round().threshold();
        self.demotions.review(threshold, (threshold - 1).saturating_sub(absent));
        let open = open_duties(progress, mix);
        for (duty, calls) in before.extract_if(.., |duty, _| !open.contains(duty)) {
            self.close(progress, mix, duty, &calls);
        }
        // A share's timeout depends on the calls for its output, and a check's on the calls for its task.
        // Reverse order updates outputs before their shares, and tasks before their checks.
        for duty in open.into_iter().rev() {
            if !self.postpones(progress, mix, duty) {
                let mut calls = before.remove(&duty).unwrap_or_default();
                self.call_servers(progress, mix, duty, &mut calls);
                self.duties.insert(duty, calls);
            }
        }
        if !contact.congested {
            self.spot_checks.extend(beaten_shuffles(progress, mix, self.me));
        }
    }

    /// Each call that has not been answered on the board, with the time at which it was made.
    pub fn pending(&self) -> impl Iterator<Item = (Duty, ServerId, u64)> {
        self.duties.iter().flat_map(|(&duty, calls)| {
            let pending = calls.iter().filter(|(_, call)| call.is_pending());
            pending.map(move |(&server, call)| (duty, server, call.at_ms))
        })
    }

    /// Shuffles, made out of turn or beaten, that their first T checkers should look at, so that a liar
    /// gets named. They only accuse: vouches would let a liar that is quick choose a batch's route.
    pub fn spot_checks(&self) -> &[OfferId] {
        &self.spot_checks
    }

    /// Whether anyone is to be called to a duty.
    pub fn is_open(&self, duty: Duty) -> bool {
        self.duties.contains_key(&duty)
    }

    /// The servers that would be called to a duty, best first: the batch's committee, then the rest of its
    /// route, and the demoted last.
    pub fn candidates(&self, progress: &Progress, duty: Duty) -> Vec<ServerId> {
        let mut servers = self.order.eligible(progress, duty);
        servers.retain(|server| self.contact.present.contains(server));
        if let Some(mix) = progress.mix() {
            let (mut committee, to_come) = committee(mix, duty.task());
            let mut next =
                Vec::from_iter(servers.iter().filter(|server| !committee.contains(server)));
            next.sort_by_key(|&&server| self.is_demoted(server, Duty::Do(duty.task())));
            committee.extend(next.into_iter().take(to_come));
            servers.sort_by_key(|server| !committee.contains(server));
        }
        servers.sort_by_key(|&server| self.is_demoted(server, duty));
        servers
    }

    /// A server never demotes itself, since the others may still be counting on it.
    fn is_demoted(&self, server: ServerId, duty: Duty) -> bool {
        Some(server) != self.me && self.demotions.contains(server, duty.queue())
    }

    /// Adds `elapsed_ms` to every call's wait. Time counts less under congestion, and not at all for what is done in spare time.
    fn pass_time(&mut self, progress: &Progress, mix: &Mix, elapsed_ms: u64) {
        let slowed_ms = elapsed_ms.div_ceil(self.slowdown(progress));
        let timed = self.duties.iter_mut().filter(|(duty, _)| !is_spare(mix, duty.task()));
        for call in timed.flat_map(|(_, calls)| calls.values_mut()) {
            call.wait(slowed_ms);
        }
    }

    /// How many times slower than the clock the timeouts run just now.
    fn slowdown(&self, progress: &Progress) -> u64 {
        if !self.contact.congested {
            return 1;
        }
        let mut late_authors = BTreeSet::new();
        for (&duty, calls) in &self.duties {
            let late = calls.iter().filter(|(_, call)| call.is_late);
            late_authors.extend(late.map(|(&server, _)| match duty {
                Duty::Check(id) => id.author,
                Duty::Do(_) => server,
            }));
        }
        let is_overloaded = late_authors.len() >= progress.round().threshold();
        if is_overloaded { OVERLOADED_SLOWDOWN } else { CONGESTED_SLOWDOWN }
    }

    /// Notes what has reached the board. A server works through its queue in order, so each delivery
    /// gives time back to its duties that were queued behind it.
    fn note_deliveries(&mut self, mix: &Mix, duties: &mut BTreeMap<Duty, Calls>) {
        // Checks of other offers do not count: liars can make any number, and decide how long they take.
        let wanted = wanted_offers(duties);
        let mut delivered = Vec::new();
        for (&duty, calls) in duties.iter_mut() {
            let is_wanted = !matches!(duty, Duty::Check(id) if !wanted.contains(&id))
                && !is_spare(mix, duty.task());
            for (&server, call) in calls {
                if call.delivered || !duty.delivered_by(mix, server) {
                    continue;
                }
                if is_wanted && call.is_asked() {
                    delivered.push((server, duty, call.at_ms));
                    if self.timeouts.learns_from(mix, duty) {
                        self.timeouts.note(mix, duty, server, call.at_ms, self.now_ms);
                        self.demotions.learn(mix, duty, server, call, self.now_ms);
                    }
                    self.demotions.note(mix, duty, server, call);
                }
                call.deliver();
            }
        }
        for (server, done, called_ms) in delivered {
            let excused_ms = self.timeouts.excused_ms(mix, done);
            for (duty, calls) in duties.iter_mut().filter(|(duty, _)| duty.queue() == done.queue())
            {
                let is_behind =
                    |call: &&mut Call| (duty.step(), call.at_ms) >= (done.step(), called_ms);
                if let Some(call) =
                    calls.get_mut(&server).filter(|call| !call.delivered).filter(is_behind)
                {
                    call.waited_ms = call.waited_ms.saturating_sub(excused_ms);
                }
            }
        }
    }

    /// Demotes those who were late with a duty that is over, and restores those who did it.
    fn close(&mut self, progress: &Progress, mix: &Mix, duty: Duty, calls: &Calls) {
        let winners = match duty {
            // The board does not say which shares were used.
            Duty::Do(Task::Share { .. }) => None,
            Duty::Do(task) => {
                mix.accepted_offer(task).map(|accepted| [accepted.id().author].into())
            }
            // The checkers of an offer that failed may never have been given its blobs.
            Duty::Check(id) => (mix.offer(id).map(|offered| offered.vouchers()))
                .filter(|vouchers| vouchers.len() >= progress.round().threshold())
                .map(|vouchers| vouchers - &[id.author].into()),
        };
        let Some(winners): Option<BTreeSet<_>> = winners else { return };
        let late = calls.iter().filter(|(_, call)| call.is_late && !call.is_starved);
        self.demotions.timed_out.extend(late.map(|(&server, _)| (server, duty.queue())));
        self.demotions
            .timed_out
            .retain(|(server, queue)| *queue != duty.queue() || !winners.contains(server));
    }

    /// Whether to leave an offer unchecked for now, because it was made out of turn. If all such offers
    /// were checked, a quick liar could take every batch, and rival offers would share full links until
    /// all were late.
    fn postpones(&mut self, progress: &Progress, mix: &Mix, duty: Duty) -> bool {
        let Duty::Check(id) = duty else { return false };
        if !self.is_out_of_turn(progress, id) {
            return false;
        }
        let chosen = self.chosen_spot_checks.entry((id.author, duty.step()));
        if self.contact.congested
            || *chosen.or_insert_with(|| self.order.spot_check(mix, id)) != Some(id.task)
        {
            return true;
        }
        // Only a shuffle can be spot-checked in spare time. A false output shows only through endorsements, so
        // checking it is a duty like any other.
        let is_accused = mix.offer(id).is_some_and(|offered| !offered.accusers().is_empty());
        let is_quiet = matches!(id.task, Task::Shuffle { .. }) && !is_accused;
        self.spot_checks.extend(is_quiet.then_some(id));
        is_quiet
    }

    /// Whether an offer's author was not asked, and a server before it is still counted on.
    fn is_out_of_turn(&self, progress: &Progress, OfferId { task, author }: OfferId) -> bool {
        let Some(calls) = self.duties.get(&Duty::Do(task)) else { return false };
        if matches!(task, Task::Share { .. }) || calls.get(&author).is_some_and(Call::is_asked) {
            return false;
        }
        let order = self.order.eligible(progress, Duty::Do(task));
        let mut before = order
            .iter()
            .take_while(|&&server| server != author)
            .filter_map(|server| calls.get(server));
        before.any(Call::is_counted_on)
    }

    /// Calls a duty's candidates in order, until it has as many as it needs that can be counted on. So an
    /// offer made out of turn, which may be withheld, relieves nobody who comes before its author.
    fn call_servers(&mut self, progress: &Progress, mix: &Mix, duty: Duty, calls: &mut Calls) {
        calls.values_mut().for_each(|call| call.state = CallState::Unasked);
        let mut missing = needed(progress, mix, duty);
        for server in self.candidates(progress, duty) {
            let delivered = duty.delivered_by(mix, server);
            if missing == 0 && !delivered && !calls.get(&server).is_some_and(|call| call.is_late) {
                calls.entry(server).and_modify(Call::let_go);
                continue;
            }
            let call = calls.entry(server).or_insert_with(|| Call::new(self.now_ms, delivered));
            call.take_up(self.now_ms);
            if missing > 0 && self.can_count_on(mix, duty, server, call) {
                call.state = CallState::CountedOn;
                missing -= 1;
            } else if missing > 0 || call.is_late {
                call.state = CallState::Doubted;
            }
        }
    }

    /// The timeout rules. Marks the call as late if one of them applies.
    fn can_count_on(&mut self, mix: &Mix, duty: Duty, server: ServerId, call: &mut Call) -> bool {
        let exceeds = |times, queue| call.waited_ms > times * self.timeouts.limit_ms(queue);
        match duty {
            // Whoever has not delivered gets one timeout.
            _ if !call.delivered => {
                if !call.is_late && exceeds(1, duty.queue()) {
                    call.is_late = true;
                    self.demotions.note_timeout(server);
                }
            }
            // The checker's vouch or accusation has already been taken off the number of servers that the duty
            // needs.
            Duty::Check(_) => return false,
            // Nobody vouches for a share. The only sign that one is withheld is a combiner that is stuck.
            Duty::Do(task @ Task::Share { batch }) => {
                let offered = mix.offer(OfferId { task, author: server });
                let is_accused = offered.is_some_and(|offered| !offered.accusers().is_empty());
                call.is_late |= is_accused || self.is_stuck(mix, batch, call);
            }
            // An offer that is not accepted in time may be withheld. Its author is demoted at once, so
            // that its other offers are not waited for one after another.
            Duty::Do(_) if call.is_late || exceeds(CHECKS_PER_OFFER, Queue::Checking) => {
                call.is_late = true;
                self.demotions.timed_out.insert((server, Queue::Making));
            }
            Duty::Do(_) => {}
        }
        !(call.is_late || (call.delivered && self.is_demoted(server, duty)))
    }

    /// Whether a share and its combiner have both been waited for too long, with no output on offer that can be
    /// counted on. The short timeout applies once T+1 other batches have outputs on offer.
    fn is_stuck(&self, mix: &Mix, batch: BatchId, share: &Call) -> bool {
        let is_behind = self.outputs_on_offer >= mix.phase_steps().into();
        let limit_ms = self.timeouts.limit_ms(Queue::Making);
        let limit_ms = self.timeouts.short_limit_ms().filter(|_| is_behind).unwrap_or(limit_ms);
        let is_overdue = |call: &Call| call.is_late || call.waited_ms > limit_ms;
        is_overdue(share)
            && self.duties.get(&Duty::Do(Task::Output { batch })).is_some_and(|calls| {
                calls.values().any(|call| call.is_pending() && is_overdue(call))
                    && !calls.values().any(|call| call.delivered && call.is_counted_on())
            })
    }
}

/// The offers that were asked for, of tasks that are still open.
fn wanted_offers(duties: &BTreeMap<Duty, Calls>) -> BTreeSet<OfferId> {
    let mut wanted = BTreeSet::new();
    for (&duty, calls) in duties {
        if let Duty::Do(task) = duty {
            let asked = calls.iter().filter(|(_, call)| call.is_asked());
            wanted.extend(asked.map(|(&author, _)| OfferId { task, author }));
        }
    }
    wanted
}
