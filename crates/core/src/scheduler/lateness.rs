//! When a server is late.
//!
//! Time in a queue is nobody's lateness. A server that delivers gets time back for all that waited behind that delivery, and
//! an offer is not late while its checkers are not. Liars gain a bounded time from each delivery, and have only so many to make.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Mix, OfferId, Progress, Task};

use super::{Call, Calls, Duty, Queue, Scheduler, demotions::is_weighed, is_small_batch, is_spare};
use crate::tuning::timeout::{CHECKS_PER_OFFER, CONGESTED_SLOWDOWN, OVERLOADED_SLOWDOWN};

impl Scheduler {
    /// Adds `elapsed_ms` to every call's wait. Time counts less under congestion, and not at all for what is done in spare time.
    pub(super) fn pass_time(&mut self, progress: &Progress, mix: &Mix, elapsed_ms: u64) {
        let slowed_ms = elapsed_ms.div_ceil(self.slowdown(progress));
        let timed = self.duties.iter_mut().filter(|(duty, _)| !is_spare(mix, duty.task()));
        for call in timed.flat_map(|(_, calls)| calls.values_mut()) {
            call.wait(slowed_ms);
        }
    }

    /// How many times slower than the clock the timeouts run just now.
    fn slowdown(&self, progress: &Progress) -> u64 {
        let half_ms = self.timeouts.limit_ms(Queue::Making) / 2;
        let (mut late_authors, mut nearly_late) = (BTreeSet::new(), BTreeSet::new());
        for (&duty, calls) in &self.duties {
            for (&server, call) in calls {
                if call.is_late {
                    late_authors.insert(if let Duty::Check(id) = duty {
                        id.author
                    } else {
                        server
                    });
                }
                // Liars can keep a checker or a combiner waiting, but not a server whose input is accepted.
                let is_own_doing =
                    matches!(duty, Duty::Do(Task::Shuffle { .. } | Task::Share { .. }));
                if is_own_doing && call.is_pending() && !call.is_late && call.waited_ms > half_ms {
                    nearly_late.insert(server);
                }
            }
        }
        let threshold = progress.round().threshold();
        // Among T+1 servers one is honest, so the board is slow, or the timeout too short for these machines.
        if nearly_late.len() >= threshold {
            return OVERLOADED_SLOWDOWN;
        }
        if !self.contact.congested {
            return 1;
        }
        if late_authors.len() >= threshold { OVERLOADED_SLOWDOWN } else { CONGESTED_SLOWDOWN }
    }

    /// Notes what has reached the board for the `changed` batches.
    pub(super) fn note_deliveries(&mut self, mix: &Mix, changed: &BTreeSet<BatchId>) {
        let mut answered = Vec::new();
        for (&duty, calls) in self.duties.iter().filter(|it| changed.contains(&it.0.task().batch()))
        {
            for (&server, call) in calls {
                if !call.delivered && duty.delivered_by(mix, server) {
                    answered.push((server, duty, call.is_asked() && self.is_wanted(mix, duty)));
                }
            }
        }
        let (mut delivered, mut longest) = (Vec::new(), BTreeMap::<ServerId, (Duty, Call)>::new());
        for (server, duty, was_awaited) in answered {
            let calls = self.duties.get_mut(&duty);
            let Some(call) = calls.and_then(|calls| calls.get_mut(&server)) else { continue };
            if was_awaited {
                delivered.push((server, duty, call.at_ms));
                if self.timeouts.learns_from(mix, duty) {
                    self.timeouts.note(mix, duty, server, call.at_ms, self.now_ms);
                    self.demotions.learn(mix, duty, server, call, self.now_ms);
                }
                if is_small_batch(mix, duty.task().batch()) {
                    self.timeouts.note_small(mix, server, call.at_ms, self.now_ms);
                    let is_longest =
                        longest.get(&server).is_none_or(|it| it.1.waited_ms < call.waited_ms);
                    if is_longest && is_weighed(duty, call) {
                        longest.insert(server, (duty, call.clone()));
                    }
                } else {
                    self.demotions.note(mix, duty, server, call);
                }
            }
            call.deliver();
        }
        // Small jobs wait side by side. If each were weighed, one slow block would count against a server a hundred times.
        for (server, (duty, call)) in longest {
            self.demotions.note(mix, duty, server, &call);
        }
        self.excuse_waits(mix, delivered);
    }

    /// Whether the round waits for a duty. Checks of offers that nobody asked for do not count: liars can make any number, and
    /// decide how long they take.
    fn is_wanted(&self, mix: &Mix, duty: Duty) -> bool {
        let was_asked_for = |OfferId { task, author }| {
            let calls = self.duties.get(&Duty::Do(task));
            calls.and_then(|calls| calls.get(&author)).is_some_and(Call::is_asked)
        };
        !matches!(duty, Duty::Check(id) if !was_asked_for(id)) && !is_spare(mix, duty.task())
    }

    /// Gives time back for what waited behind each delivery, which comes with the time of its call. A server works through each queue
    /// of large jobs in order. A small job takes the cores from all its others, of either queue.
    fn excuse_waits(&mut self, mix: &Mix, delivered: Vec<(ServerId, Duty, u64)>) {
        let (mut for_all_ms, mut large) = (BTreeMap::<ServerId, u64>::new(), Vec::new());
        for (server, done, called_ms) in delivered {
            let excused_ms = self.timeouts.excused_ms(mix, done);
            if is_small_batch(mix, done.task().batch()) {
                let total_ms = for_all_ms.entry(server).or_default();
                *total_ms = total_ms.saturating_add(excused_ms);
            } else {
                large.push((server, done, called_ms, excused_ms));
            }
        }
        if for_all_ms.is_empty() && large.is_empty() {
            return;
        }
        for (duty, calls) in &mut self.duties {
            for (server, call) in calls.iter_mut().filter(|(_, call)| !call.delivered) {
                call.excuse(for_all_ms.get(server).copied().unwrap_or(0));
                for &(_, done, called_ms, excused_ms) in large.iter().filter(|it| it.0 == *server) {
                    let is_behind = (duty.step(), call.at_ms) >= (done.step(), called_ms);
                    if is_behind && duty.queue() == done.queue() {
                        call.excuse(excused_ms);
                    }
                }
            }
        }
    }

    /// Whether a call has become late since its duty's order was last walked.
    pub(super) fn has_new_doubt(&self, mix: &Mix, duty: Duty, calls: &Calls) -> bool {
        calls.iter().any(|(&server, call)| {
            if call.is_late {
                return call.is_counted_on();
            }
            call.is_asked() && self.has_timed_out(mix, duty, server, call)
        })
    }

    /// Marks the call as late if it is, and says whether the duty may rest on it.
    pub(super) fn can_count_on(
        &mut self,
        mix: &Mix,
        duty: Duty,
        server: ServerId,
        call: &mut Call,
    ) -> bool {
        let times_out = !call.is_late && self.has_timed_out(mix, duty, server, call);
        call.is_late |= times_out;
        match duty {
            _ if !call.delivered => {
                if times_out {
                    self.demotions.note_timeout(server);
                }
            }
            // The checker's vouch or accusation has already been taken off the number of servers that the duty
            // needs.
            Duty::Check(_) => return false,
            Duty::Do(task @ Task::Share { .. }) => {
                let offered = mix.offer(OfferId { task, author: server });
                call.is_late |= offered.is_some_and(|offered| !offered.accusers().is_empty());
            }
            // The author of an offer that may be withheld is demoted at once, so that its other offers are not waited for one
            // after another.
            Duty::Do(_) if call.is_late => self.demotions.demote(server, Queue::Making),
            Duty::Do(_) => {}
        }
        !(call.is_late || (call.delivered && self.is_demoted(server, duty)))
    }

    /// The timeout rules.
    fn has_timed_out(&self, mix: &Mix, duty: Duty, author: ServerId, call: &Call) -> bool {
        let exceeds = |times, queue| call.waited_ms > times * self.timeouts.limit_ms(queue);
        match duty {
            // Whoever has not delivered gets one timeout.
            _ if !call.delivered => exceeds(1, duty.queue()),
            Duty::Check(_) => false,
            // Nobody vouches for a share. The only sign that one is withheld is a combiner that is stuck.
            Duty::Do(Task::Share { batch }) => self.is_stuck(mix, batch, call),
            // An offer that is not accepted in time may be withheld.
            Duty::Do(task) => {
                exceeds(CHECKS_PER_OFFER, Queue::Checking)
                    && !self.waits_its_turn(OfferId { task, author })
            }
        }
    }

    /// Whether an offer is merely in the queue of a checker that is counted on. One late checker may be a liar, or slow.
    fn waits_its_turn(&self, id: OfferId) -> bool {
        let limit_ms = self.timeouts.limit_ms(Queue::Checking);
        let checkers = self.duties.get(&Duty::Check(id)).into_iter().flat_map(Calls::values);
        let checkers = checkers.filter(|call| call.is_pending());
        let late = checkers.clone().filter(|call| call.is_late || call.waited_ms > limit_ms);
        checkers.clone().any(Call::is_counted_on) && (late.count() as u64) < CHECKS_PER_OFFER
    }

    /// Whether a share and its combiner have both been waited for too long, with no output on offer that can be
    /// counted on. The short timeout applies once T+1 other batches have outputs on offer.
    fn is_stuck(&self, mix: &Mix, batch: BatchId, share: &Call) -> bool {
        let is_behind = self.outputs_on_offer.len() >= mix.phase_steps().into();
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
