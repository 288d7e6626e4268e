//! Who follows whom when there are so few batches that the round waits for messages, and not for arithmetic.

use parmix_crypto::ServerId;
use parmix_protocol::{Mix, OfferId, Progress, Task};

use super::{
    Duty, Scheduler, committee,
    group::{current, weight},
};
use crate::tuning::chain::MIN_POINTS_FOR_OTHER_CHECKERS;

/// Whether the steps of a phase are [chained](crate::mixer). That is when committees have nothing else to do.
///
/// An early output is not signed, so its author can make others work in vain. That must cost only idle time.
pub(crate) fn is_chained(progress: &Progress, mix: &Mix) -> bool {
    let seats = mix.batch_count() * usize::from(mix.phase_steps());
    !mix.is_early() && seats <= progress.round().server_count()
}

impl Scheduler {
    /// The servers that would be called to the step after `id`, best first, if that shuffle were accepted. Those that have
    /// had an earlier step are still among them.
    pub(crate) fn followers(&self, progress: &Progress, id: OfferId) -> Vec<ServerId> {
        let mut servers = self.order.eligible(progress, Duty::Check(id));
        servers.retain(|server| self.contact.present.contains(server));
        servers.sort_by_key(|&server| self.is_demoted(server, Duty::Do(id.task)));
        servers
    }

    /// Corrects the order of the checkers of a chained shuffle. It begins with those of the committee that the board shows.
    pub(super) fn order_in_chain(&self, progress: &Progress, duty: Duty, servers: &mut [ServerId]) {
        let Duty::Check(OfferId { task: task @ Task::Shuffle { .. }, .. }) = duty else { return };
        let Some(mix) = progress.mix().filter(|mix| is_chained(progress, mix)) else { return };
        let batches: u16 = current(mix).attempts().map(|it| it.track().layout().batches()).sum();
        if batches == 1 && weight(mix, task.batch()) >= MIN_POINTS_FOR_OTHER_CHECKERS {
            return self.put_stand_ins_first(progress, mix, task, servers);
        }
        // The authors of earlier steps that are not accepted yet come just before this one on the route, and so last here.
        let place = duty.step() % mix.phase_steps();
        let unaccepted = usize::from(place).saturating_sub(committee(mix, task).0.len());
        let known = progress.round().threshold() - 1 - unaccepted;
        if let Some(others) = servers.get_mut(known..).filter(|it| it.len() >= unaccepted) {
            others.rotate_right(unaccepted);
        }
    }

    /// A check would hold up the shuffle of a member of the committee. The same stand-ins check every step, so they have
    /// each input decoded already.
    fn put_stand_ins_first(
        &self,
        progress: &Progress,
        mix: &Mix,
        task: Task,
        servers: &mut [ServerId],
    ) {
        let is_able = |server: &&ServerId| {
            self.contact.present.contains(server) && !progress.blamed().contains_key(server)
        };
        let route = self.order.routes().of(mix, task);
        let mut route = Vec::from_iter(route.iter().filter(is_able));
        let seats = route.len().min(mix.phase_steps().into());
        route.rotate_left(seats);
        servers.sort_by_key(|server| route.iter().position(|&other| other == server));
    }
}
