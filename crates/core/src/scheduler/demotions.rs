//! Which servers are called last, so that a slow one delays the round once and not at every step.
//!
//! A server is demoted in three ways:
//!
//! - It timed out, and another did its duty or it had said that it was fast. That lasts until it next wins a duty of the same queue.
//! - Its smaller delays add up. A timeout must allow for bad luck, so a server that always delivered just
//!   in time could otherwise make every step several times longer.
//! - T+1 servers, and so an honest one, have said that they could not get its offers while it was present.

use std::collections::{BTreeMap, BTreeSet};

use parmix_crypto::ServerId;
use parmix_protocol::{Mix, Task};

use super::{
    call::Call,
    duty::{Duty, Queue},
    routes::follows_on,
    speeds::Speeds,
    timeouts::Times,
};
use crate::tuning::delay::{FREE_MS, FREE_PERCENT, LIMIT_FLOOR_MS};

#[derive(Default)]
pub(super) struct Demotions {
    timed_out: BTreeSet<(ServerId, Queue)>,
    /// Those whose total delay is over the limit, or who have starved too many.
    slowest: BTreeSet<ServerId>,
    total_ms: BTreeMap<ServerId, u64>,
    /// For each server whose total delay is over its limit, that limit.
    exceeded_ms: BTreeMap<ServerId, u64>,
    /// For each author, the servers that were starved of its offers.
    pub(super) starved_by: BTreeMap<ServerId, BTreeSet<ServerId>>,
    /// How long duties usually take from the call.
    usual: BTreeMap<Queue, Times>,
    speeds: Speeds,
    /// How often a server has been demoted or restored.
    changes: u64,
}

impl Demotions {
    pub(super) fn contains(&self, server: ServerId, queue: Queue) -> bool {
        self.timed_out.contains(&(server, queue)) || self.slowest.contains(&server)
    }

    pub(super) fn contains_in_any_queue(&self, server: ServerId) -> bool {
        self.contains(server, Queue::Making) || self.contains(server, Queue::Checking)
    }

    pub(super) fn changes(&self) -> u64 {
        self.changes
    }

    pub(super) fn demote(&mut self, server: ServerId, queue: Queue) {
        self.changes += u64::from(self.timed_out.insert((server, queue)));
    }

    pub(super) fn restore(&mut self, server: ServerId, queue: Queue) {
        self.changes += u64::from(self.timed_out.remove(&(server, queue)));
    }

    /// A server that said it was fast has more seats, and each would cost a timeout. So its first demotes it.
    pub(super) fn note_timeout(&mut self, server: ServerId) {
        if self.speeds.get(server) > 1.0 {
            self.demote(server, Queue::Making);
            self.demote(server, Queue::Checking);
        }
    }

    /// Learns how long duties usually take, now that a server has answered `call`.
    pub(super) fn learn(
        &mut self,
        mix: &Mix,
        duty: Duty,
        server: ServerId,
        call: &Call,
        now_ms: u64,
    ) {
        // A shuffle that was made in advance seems to take no time.
        let is_timed = duty.queue() == Queue::Checking || !follows_on(mix, duty.task());
        if is_timed && is_weighed(duty, call) {
            self.usual.entry(duty.queue()).or_default().note(server, now_ms - call.at_ms, mix);
        }
    }

    /// Adds to a server's total delay, or takes off it, now that it has answered `call`.
    pub(super) fn note(&mut self, mix: &Mix, duty: Duty, server: ServerId, call: &Call) {
        if is_weighed(duty, call) {
            self.add_delay(mix, duty, server, call);
        }
    }

    /// Weighs the time that `call` has taken so far.
    pub(super) fn add_delay(&mut self, mix: &Mix, duty: Duty, server: ServerId, call: &Call) {
        let Some(usual_ms) = self.usual.get(&duty.queue()).and_then(Times::usual_ms) else {
            return;
        };
        let free_ms = FREE_MS + usual_ms * FREE_PERCENT / 100;
        // A long queue is not the server's fault, so the time counts only up to that of a usual queue. A shuffle
        // usually waits behind no other, and a check behind half of T checks.
        let queued = if duty.queue() == Queue::Making {
            1
        } else {
            u64::from(mix.phase_steps()).div_ceil(2)
        };
        // A server that said it was fast has asked for a longer queue, and answers for it.
        let queued_ms = (queued * call.waited_ms) as f64 * self.speeds.get(server).max(1.0);
        let took_ms = call.total_ms.min(queued_ms as u64);
        // Time that is excused is not time saved. A server that delivers two slow duties together wins nothing back.
        let took_ms = took_ms.max(call.total_ms.min(free_ms));
        let total_ms = self.total_ms.entry(server).or_default();
        *total_ms = (*total_ms + took_ms).saturating_sub(free_ms);
    }

    /// Demotes those who have starved `threshold` servers, and then those whose total delay is over the limit:
    /// the worst first, and no more than `max_demoted`.
    pub(super) fn review(&mut self, threshold: usize, max_demoted: usize) {
        let step_ms: u64 = self.usual.values().filter_map(Times::usual_ms).sum();
        let mut over = Vec::new();
        for (server, total_ms) in &self.total_ms {
            // The limit rises when the others slow down. That must not restore a server which has won back no time.
            let earlier_ms = self.exceeded_ms.remove(server).unwrap_or(u64::MAX);
            let limit_ms = earlier_ms.min(LIMIT_FLOOR_MS + step_ms);
            if *total_ms > limit_ms {
                self.exceeded_ms.insert(*server, limit_ms);
                over.push((server, total_ms));
            }
        }
        over.sort_by_key(|&(_, &ms)| ms);
        let mut worst = Vec::new();
        for (&author, starved) in &self.starved_by {
            if starved.len() >= threshold {
                worst.push(author);
            }
        }
        worst.extend(over.into_iter().rev().map(|(&server, _)| server));
        let before = std::mem::take(&mut self.slowest);
        for server in worst {
            if self.slowest.len() < max_demoted {
                self.slowest.insert(server);
            }
        }
        self.changes += u64::from(self.slowest != before);
    }

    /// Early work has only the cores that intake leaves, so its delays say little about the mix after the seal. And a server
    /// does not know that it is demoted: it would make each of its shuffles beside its stand-in.
    pub(super) fn forget_delays(&mut self) {
        self.total_ms.clear();
        self.exceeded_ms.clear();
    }

    pub(super) fn begin_group(&mut self, speeds: Speeds) {
        self.speeds = speeds;
        self.usual.clear();
    }
}

pub(super) fn is_weighed(duty: Duty, call: &Call) -> bool {
    !call.is_starved && matches!(duty.task(), Task::Shuffle { .. })
}
