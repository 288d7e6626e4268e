//! Which servers shuffle each batch when nobody fails. It follows from the board alone, so all nodes agree.
//!
//! The T+1 servers that shuffle a batch in one phase are its *committee*. They check each other's offers, and the last
//! committee also decrypts the batch. So a server's work goes with the number of its seats, and it gets seats in proportion
//! to the speed that it has stated.
//!
//! The plan begins as a ring, in which each batch moves on by one server a step. That is best if the servers are equal
//! and each has as many batches. One seat at a time is then changed, for as long as that evens out the work.
//! During the mix a server can [hand over](super::handovers) a seat, and then changes places with its heir in that route.

use std::{
    borrow::Cow,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use parmix_crypto::{BatchId, ServerId, Step};
use parmix_protocol::{Mix, Progress, SeatHandover, Task, layout::Layout};

use super::{group::weight, speeds::Speeds};
use crate::tuning::routes::{CHAIN_COSTS, STEP_COST};

/// For each batch and phase, all servers in the order in which they are called: the committee, and then its stand-ins.
#[derive(Default)]
pub struct Routes(BTreeMap<(BatchId, Step), Vec<ServerId>>);

impl Routes {
    /// The routes of every batch. They hold until the next remix.
    pub fn new(progress: &Progress, mix: &Mix) -> Self {
        // The batches that are worked on at the same time.
        let mut stages = BTreeMap::<_, Vec<BatchId>>::new();
        for attempt in mix.attempts() {
            let layout = attempt.track().layout();
            for batch in layout.all_batches() {
                let is_early = layout.early_batches().any(|early| early == batch);
                for first_step in mix.steps_of(batch).step_by(mix.phase_steps().into()) {
                    let is_late = !is_early && first_step == 0 && layout.early_batches().len() > 0;
                    let stage = (attempt.has_questions(), is_early, is_late, Step(first_step));
                    stages.entry(stage).or_default().push(batch);
                }
            }
        }
        let (mut routes, speeds) = (Self::default(), Speeds::of(progress));
        // Late batches are little work, but all of phase two waits for the last of them.
        let hurried = speeds.sparing_the_slow();
        for ((.., is_late, first_step), batches) in stages {
            let after_early_work = batches
                .first()
                .map(|&batch| mix.track_of(batch).layout())
                .filter(|layout| first_step.0 > 0 && layout.early_batches().len() > 0)
                .map(|layout| Speeds::for_batches(progress, layout.batches().into()));
            let speeds =
                if is_late { &hurried } else { after_early_work.as_ref().unwrap_or(&speeds) };
            routes.plan(mix, batches, first_step, speeds);
        }
        routes
    }

    /// The committee that each batch of phase two will have, by its position, if the real seal keeps this early `layout`
    /// and the speeds stay as they are.
    pub fn foresee_second_phase(
        progress: &Progress,
        mix: &Mix,
        layout: Layout,
    ) -> Vec<Vec<ServerId>> {
        let Some((first_server, weight)) = second_phase_after_early_work(mix, layout) else {
            return Vec::new();
        };
        let works = vec![Work { weight, is_decrypted: true }; layout.batches().into()];
        let seats = mix.phase_steps().into();
        let speeds = Speeds::for_batches(progress, works.len());
        let mut routes = plan(&works, &speeds, seats, first_server);
        routes.iter_mut().for_each(|route| route.truncate(seats));
        routes
    }

    /// Whose turn `task` is when nobody fails, once its input is accepted.
    pub fn first_choice(&self, mix: &Mix, task: Task) -> Option<ServerId> {
        let route = self.of(mix, task);
        match task {
            Task::Shuffle { .. } if !follows_on(mix, task) => route.first().copied(),
            Task::Shuffle { step, .. } => {
                let before = self.holder(mix, task, author_before(mix, task, step)?);
                starting_at(&route, before).nth(1)
            }
            Task::Share { batch } | Task::Output { batch } => {
                let last = author_before(mix, task, Step(mix.steps_of(batch).end))?;
                Some(self.holder(mix, task, last))
            }
        }
    }

    /// The route of a task's batch in the task's phase.
    pub(super) fn of(&self, mix: &Mix, task: Task) -> Cow<'_, [ServerId]> {
        let mut route = Cow::from(self.planned(mix, task));
        for SeatHandover { from, to } in self.followed(mix, task) {
            for server in route.to_mut().iter_mut().filter(|it| [from, to].contains(it)) {
                *server = if *server == from { to } else { from };
            }
        }
        route
    }

    /// Who now has the seat that `server` had in a task's batch and phase.
    pub(super) fn holder(&self, mix: &Mix, task: Task, server: ServerId) -> ServerId {
        self.followed(mix, task).iter().find(|it| it.from == server).map_or(server, |it| it.to)
    }

    /// Whether the board would take this handover, and nodes would follow it.
    pub(super) fn would_follow(&self, mix: &Mix, task: Task, from: ServerId, to: ServerId) -> bool {
        mix.handovers(task.batch(), first_step(mix, task)).iter().all(|it| it.from != from)
            && self.fits(mix, task, &self.followed(mix, task), SeatHandover { from, to })
    }

    fn planned(&self, mix: &Mix, task: Task) -> &[ServerId] {
        self.0.get(&(task.batch(), first_step(mix, task))).map_or(&[], Vec::as_slice)
    }

    /// The handovers that change the route of a task's batch in the task's phase.
    fn followed(&self, mix: &Mix, task: Task) -> Vec<SeatHandover> {
        let mut followed = Vec::new();
        for &handover in mix.handovers(task.batch(), first_step(mix, task)) {
            if self.fits(mix, task, &followed, handover) {
                followed.push(handover);
            }
        }
        followed
    }

    /// The heir must be a stand-in further down the route, or a liar could give itself a seat. And no server moves twice, or
    /// liars could pass one seat around.
    fn fits(&self, mix: &Mix, task: Task, earlier: &[SeatHandover], next: SeatHandover) -> bool {
        let place = |server| self.planned(mix, task).iter().position(|&it| it == server);
        let has_moved = |server| earlier.iter().any(|it| it.from == server || it.to == server);
        place(next.to) > place(next.from)
            && place(next.to) >= Some(mix.phase_steps().into())
            && !has_moved(next.from)
            && !has_moved(next.to)
    }

    /// Sets the routes of `batches` in the phase that begins with `first_step`.
    pub(super) fn plan(
        &mut self,
        mix: &Mix,
        mut batches: Vec<BatchId>,
        first_step: Step,
        speeds: &Speeds,
    ) {
        let foreseen = |batch| {
            let layout = mix.track_of(batch).layout();
            second_phase_after_early_work(mix, layout).filter(|_| first_step.0 > 0)
        };
        let first_server = batches.first().map_or(0, |&batch| {
            foreseen(batch).map_or(batch.index() + first_step.index(), |(first, _)| first)
        });
        let weight = |batch| foreseen(batch).map_or_else(|| weight(mix, batch), |(_, it)| it);
        batches.sort_by_cached_key(|&batch| Reverse(weight(batch)));
        let work = |&batch: &BatchId| Work {
            weight: weight(batch),
            is_decrypted: mix.steps_of(batch).end == first_step.0 + mix.phase_steps(),
        };
        let works = Vec::from_iter(batches.iter().map(work));
        let routes = plan(&works, speeds, mix.phase_steps().into(), first_server);
        self.0.extend(batches.into_iter().map(|batch| (batch, first_step)).zip(routes));
    }
}

/// Where on the ring a track with early batches begins its phase two, and the weight of each batch there.
///
/// Committees fetch their parts before the cutoff, so neither may depend on the late inputs, as numbers and sizes do.
fn second_phase_after_early_work(mix: &Mix, layout: Layout) -> Option<(usize, u64)> {
    let first = layout.early_batches().next()?;
    let in_all = weight(mix, first) * layout.early_batches().len() as u64;
    Some((first.index() + usize::from(mix.phase_steps()), in_all / u64::from(layout.batches())))
}

/// Whether `task` shuffles the output of one earlier shuffle, so that it can be begun in advance.
pub fn follows_on(mix: &Mix, task: Task) -> bool {
    matches!(task, Task::Shuffle { step, .. } if step.0 % mix.phase_steps() != 0)
}

/// The step of a shuffle, or the last one of a batch that is decrypted.
pub(super) fn last_step_by(mix: &Mix, task: Task) -> u16 {
    if let Task::Shuffle { step, .. } = task { step.0 } else { mix.steps_of(task.batch()).end - 1 }
}

/// The step that begins a task's phase.
pub(crate) fn first_step(mix: &Mix, task: Task) -> Step {
    let step = last_step_by(mix, task);
    Step(step - step % mix.phase_steps())
}

/// Once round a route, from `first` on.
pub(super) fn starting_at(route: &[ServerId], first: ServerId) -> impl Iterator<Item = ServerId> {
    let start = route.iter().position(|&server| server == first).unwrap_or(0);
    route.iter().copied().cycle().skip(start).take(route.len())
}

fn author_before(mix: &Mix, task: Task, step: Step) -> Option<ServerId> {
    let before = Task::Shuffle { batch: task.batch(), step: Step(step.0.checked_sub(1)?) };
    Some(mix.accepted_offer(before)?.id().author)
}

/// One phase of one batch.
#[derive(Clone, Copy)]
struct Work {
    weight: u64,
    is_decrypted: bool,
}

/// A route for each of `works`, which come heaviest first.
fn plan(works: &[Work], speeds: &Speeds, seats: usize, first_server: usize) -> Vec<Vec<ServerId>> {
    let servers = speeds.servers().count();
    let mut loads = Loads { speeds, seats, servers: vec![(0.0, vec![0.0; seats]); servers] };
    // What begins at each place of the ring.
    let mut starts = BTreeSet::from_iter((0..servers).map(|place| (0, place)));
    let mut routes = Vec::new();
    for &work in works {
        let Some((begun, place)) = starts.pop_first() else { break };
        starts.insert((begun + work.weight, place));
        let route = Vec::from_iter(
            speeds.servers().cycle().skip((first_server + place) % servers).take(servers),
        );
        loads.add(work, &route, 1.0);
        routes.push(route);
    }
    for chain_cost in CHAIN_COSTS.into_iter().filter(|_| !speeds.are_equal()) {
        // The light ones make way for the heavy ones.
        for (&work, route) in works.iter().zip(&mut routes).rev() {
            loads.add(work, route, -1.0);
            loads.improve(work, route, chain_cost);
            loads.add(work, route, 1.0);
        }
    }
    for stand_ins in routes.iter_mut().filter_map(|route| route.get_mut(seats..)) {
        spread(stand_ins);
        // Only the slow go last. If the fast went first, liars would stand in for each other.
        let speed = |&server: &ServerId| speeds.get(server).min(1.0);
        stand_ins.sort_by(|one, other| speed(other).total_cmp(&speed(one)));
    }
    routes
}

/// Puts the stand-in from the far side of the ring first, and then those from either side in turn. In the ring's own
/// order, all the seats of failed neighbours would fall to the few servers after them.
///
/// The order must not depend on who seems absent, or a liar who shows itself to some could make honest servers
/// disagree on which of them stands in for a third.
fn spread(stand_ins: &mut [ServerId]) {
    let mut left = VecDeque::from(stand_ins.to_vec());
    for (place, stand_in) in stand_ins.iter_mut().enumerate() {
        let next = match place {
            0 => left.remove(left.len() / 2),
            _ if place % 2 == 1 => left.pop_front(),
            _ => left.pop_back(),
        };
        *stand_in = next.unwrap_or(*stand_in);
    }
}

/// The work that routes have given the servers. Its floats are only added, multiplied and divided, which every machine does alike.
struct Loads<'a> {
    speeds: &'a Speeds,
    seats: usize,
    /// For each server, its work in all and at each step.
    servers: Vec<(f64, Vec<f64>)>,
}

impl Loads<'_> {
    /// The last to shuffle a batch also combines its shares, which is as much work again.
    fn weight_at(&self, work: Work, seat: usize) -> f64 {
        work.weight as f64 * if work.is_decrypted && seat + 1 == self.seats { 2.0 } else { 1.0 }
    }

    fn add(&mut self, work: Work, route: &[ServerId], times: f64) {
        for (seat, server) in route.iter().take(self.seats).enumerate() {
            let weight = self.weight_at(work, seat);
            if let Some((in_all, steps)) = self.servers.get_mut(server.index())
                && let Some(at_step) = steps.get_mut(seat)
            {
                *in_all += times * work.weight as f64;
                *at_step += times * weight;
            }
        }
    }

    /// Tries every server in every seat, and keeps each exchange that costs less.
    fn improve(&self, work: Work, route: &mut [ServerId], chain_cost: f64) {
        let mut least = self.cost(work, route, chain_cost);
        for seat in 0..self.seats {
            for other in 0..route.len() {
                route.swap(seat, other);
                let cost = self.cost(work, route, chain_cost);
                if cost < least {
                    least = cost;
                } else {
                    route.swap(seat, other);
                }
            }
        }
    }

    /// What a route adds to a sum of squared times, which is least when they are even: each server's in all, each
    /// server's at each step, and each batch's from its first shuffle to its last.
    fn cost(&self, work: Work, route: &[ServerId], chain_cost: f64) -> f64 {
        let growth = |load: f64, added: f64| added * (2.0 * load + added);
        let (mut cost, mut chain) = (0.0, 0.0);
        for (seat, &server) in route.iter().take(self.seats).enumerate() {
            let (weight, speed) = (self.weight_at(work, seat), self.speeds.get(server));
            if let Some((in_all, steps)) = self.servers.get(server.index())
                && let Some(&at_step) = steps.get(seat)
            {
                cost += (growth(*in_all, work.weight as f64) + STEP_COST * growth(at_step, weight))
                    / speed;
                chain += weight / speed;
            }
        }
        cost + chain_cost * chain * chain
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::routes::{SAME_SPEED, SAME_SPEED_WITH_MANY_SEATS};

    fn seats_of(stated: &[u32], batches: usize) -> Vec<usize> {
        let stated =
            (0..).map(ServerId).zip(stated.iter().copied()).filter(|&(_, speed)| speed > 0);
        let speeds = Speeds::new(&stated.collect(), 9, 3);
        let routes =
            plan(&vec![Work { weight: 1000, is_decrypted: false }; batches], &speeds, 4, 0);
        for route in &routes {
            assert_eq!(BTreeSet::from_iter(route).len(), 9);
        }
        let seats = |server| routes.iter().filter(|route| route[..4].contains(&server)).count();
        speeds.servers().map(seats).collect()
    }

    #[test]
    fn seats_go_with_speed() {
        assert_eq!(seats_of(&[4, 4, 2, 2, 2, 1, 1, 1, 1], 9), [8, 8, 4, 4, 4, 2, 2, 2, 2]);
    }

    #[test]
    fn with_many_seats_servers_that_are_a_quarter_slower_do_not_set_the_pace() {
        let stated = [100, 72, 100, 100, 75, 110, 100, 80, 95];
        let slowest = |same| {
            let speeds = Speeds::within(same, &(0..).map(ServerId).zip(stated).collect(), 9, 3);
            let routes = plan(&[Work { weight: 1000, is_decrypted: true }; 18], &speeds, 4, 0);
            let seats = |server| routes.iter().filter(|route| route[..4].contains(&server)).count();
            let times =
                speeds.servers().zip(stated).map(|(it, speed)| 1000 * seats(it) as u32 / speed);
            times.max().unwrap()
        };
        assert_eq!(slowest(SAME_SPEED), 111);
        assert!(
            slowest(SAME_SPEED_WITH_MANY_SEATS) <= 97,
            "{}",
            slowest(SAME_SPEED_WITH_MANY_SEATS)
        );
    }

    #[test]
    fn the_seats_of_silent_servers_are_shared_evenly() {
        assert_eq!(seats_of(&[5, 5, 0, 0, 0, 5, 5, 5, 5], 9), [6, 6, 0, 0, 0, 6, 6, 6, 6]);
    }

    /// The most seats that a survivor has, with one batch for each server.
    fn most_seats(routes: &[Vec<ServerId>], seats: usize, failed: u32) -> usize {
        let mut taken = vec![0; routes.len()];
        for route in routes {
            let alive = route.iter().filter(|server| failed >> server.0 & 1 == 0);
            alive.take(seats).for_each(|server| taken[server.index()] += 1);
        }
        taken.into_iter().max().unwrap()
    }

    fn even_routes(servers: usize, seats: usize) -> Vec<Vec<ServerId>> {
        let speeds = Speeds::new(&BTreeMap::new(), servers, seats - 1);
        plan(&vec![Work { weight: 1000, is_decrypted: true }; servers], &speeds, seats, 0)
    }

    #[test]
    fn the_seats_of_three_neighbours_that_fail_later_are_shared_evenly() {
        let routes = even_routes(9, 4);
        for first in 0..9 {
            assert_eq!(most_seats(&routes, 4, 7 << first | 7 << first >> 9), 6);
        }
        for failed in (0..1 << 9).filter(|failed: &u32| failed.count_ones() <= 3) {
            assert!(most_seats(&routes, 4, failed) <= 4 + failed.count_ones() as usize);
        }
    }

    #[test]
    fn late_batches_wait_for_no_slow_server_that_the_others_can_do_without() {
        let slow_seats = |stated: [u32; 9]| {
            let speeds = Speeds::new(&(0..).map(ServerId).zip(stated).collect(), 9, 3);
            [speeds.clone(), speeds.sparing_the_slow()].map(|speeds| {
                let routes = plan(&[Work { weight: 1000, is_decrypted: false }; 9], &speeds, 4, 0);
                let seated = routes.iter().flat_map(|route| &route[..4]);
                seated.filter(|&&server| speeds.get(server) < 1.0).count()
            })
        };
        assert_eq!(slow_seats([200, 200, 170, 100, 100, 100, 45, 45, 15]), [2, 0]);
        assert_eq!(slow_seats([100, 100, 100, 100, 66, 66, 66, 66, 66]), [15, 10]);
    }

    #[test]
    fn a_lone_batch_goes_to_the_fastest() {
        assert_eq!(seats_of(&[1, 1, 4, 1, 8, 1, 4, 4, 1], 1), [0, 0, 1, 0, 1, 0, 1, 1, 0]);
    }
}
