//! Which server does each duty, and when another takes over.
//!
//! This is policy. No promise but speed rests on it, and each node runs a scheduler of its own. Where two
//! disagree, work is done twice or waits for a timeout; the state machine alone says what is valid.
//!
//! The board says which tracks are worked on (`group.rs`, `window.rs`), which [`Duty`]s are open and how many servers each needs (`duty.rs`), and in which
//! order servers are called to it (`routes.rs`, `order.rs`). Whenever anything that bears on a duty has changed, that order is walked afresh, until the duty has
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
//! its timeout. `lateness.rs` has every timeout rule, and `timeouts.rs` learns their
//! lengths. Servers that have been slow are *demoted* to the end of every order (`demotions.rs`). One that is merely behind
//! gives seats away (`handovers.rs`).

mod call;
mod chain;
mod demotions;
mod duty;
mod group;
mod handovers;
mod lateness;
mod order;
mod routes;
mod speeds;
mod starving;
mod timeouts;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use call::{Call, CallState, Calls};
pub(crate) use chain::is_chained;
use demotions::Demotions;
pub(crate) use duty::committee;
pub use duty::{Duty, Queue};
use duty::{StrayShares, beaten_shuffles, needed, open_duties};
pub use group::{Group, current};
pub(crate) use group::{is_small_batch, is_spare, worth_fetching_ahead};
pub(crate) use handovers::work_unit;
use order::Order;
use parmix_crypto::{BatchId, ServerId};
use parmix_protocol::{Attempt, Mix, OfferId, Progress, Task};
pub(crate) use routes::first_step;
pub use routes::{Routes, follows_on};
use speeds::Speeds;
use timeouts::Timeouts;
use window::Window;

use crate::peers::Contact;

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
    window: Window,
    /// The first track that may not be decrypted yet. When it changes, tracks that were done have work again.
    unreleased: Option<BatchId>,
    strays: StrayShares,
    /// The mix of the last update.
    seen: Option<Mix>,
    /// The number of blamed servers at the last update, and of changes to the demotions.
    standing: (usize, u64),
    /// How often a duty's order has been walked.
    walks: u64,
    /// The batches of the group that have an output on offer.
    outputs_on_offer: BTreeSet<BatchId>,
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
        let is_same_company = self.contact.present == contact.present;
        self.contact.clone_from(contact);
        self.spot_checks.clear();
        self.chosen_spot_checks.clear();
        let elapsed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.now_ms, now_ms));
        let Some(mix) = progress.mix().filter(|_| progress.ending().is_none()) else {
            self.seen = None;
            return self.duties.clear();
        };
        let changed = self.follow(progress, mix);
        let are_routes_same = !self.order.update(progress, mix);
        self.pass_time(progress, mix, elapsed_ms);
        self.note_deliveries(mix, &changed);
        self.note_handovers(mix);
        self.note_starved(mix);
        // At most T servers are faulty. If more seem so, the others are slow from doing their work.
        let absent = progress.round().server_count() - contact.present.len();
        let threshold = progress.round().threshold();
        self.demotions.review(threshold, (threshold - 1).saturating_sub(absent));
        let open = open_duties(progress, mix, &self.window, &self.strays);
        let over = Vec::from_iter(self.duties.extract_if(.., |duty, _| !open.contains(duty)));
        for (duty, calls) in over {
            self.close(progress, mix, duty, &calls);
        }
        let standing = |it: &Self| (progress.blamed().len(), it.demotions.changes());
        let before = self.standing;
        self.standing = standing(self);
        // A share's timeout depends on the calls for its output, and whether to check an offer on the calls for its task.
        // Reverse order updates outputs before their shares, and tasks before their checks.
        for duty in open.into_iter().rev() {
            if self.postpones(progress, mix, duty) {
                self.duties.remove(&duty);
                continue;
            }
            let is_same_order = is_same_company && are_routes_same && standing(self) == before;
            let stands = is_same_order
                && !changed.contains(&duty.task().batch())
                && self.duties.get(&duty).is_some_and(|it| !self.has_new_doubt(mix, duty, it));
            if !stands {
                let mut calls = self.duties.remove(&duty).unwrap_or_default();
                self.call_servers(progress, mix, duty, &mut calls);
                self.duties.insert(duty, calls);
            }
        }
        if !contact.congested {
            self.spot_checks.extend(beaten_shuffles(progress, mix, self.me));
        }
    }

    /// Takes in what the board has changed since the last update, and returns the batches of those tracks.
    fn follow(&mut self, progress: &Progress, mix: &Mix) -> BTreeSet<BatchId> {
        // Each group has batches of its own sizes, and a remix brings new ones.
        let work = (current(mix).has_questions(), mix.is_early(), mix.remixes().len());
        let before = self.work.replace(work);
        if before != Some(work) {
            if before.is_some_and(|(_, was_early, _)| was_early) && !mix.is_early() {
                self.demotions.forget_delays();
            }
            (self.order, self.timeouts) = (Order::new(progress, mix), Timeouts::new(progress, mix));
            self.demotions.begin_group(Speeds::of(progress));
            (self.seen, self.strays, self.outputs_on_offer) = Default::default();
        }
        let seen = self.seen.replace(mix.clone());
        let unreleased = mix.first_unreleased().map(|it| it.track().layout().first_batch());
        if std::mem::replace(&mut self.unreleased, unreleased) != unreleased || seen.is_none() {
            self.window = Window::new(progress, mix);
        }
        let changed = Vec::from_iter(mix.changed_since(seen.as_ref()));
        self.window.update(mix, &changed);
        self.strays.update(mix, self.order.routes(), &changed);
        let batches = changed.iter().flat_map(|attempt| attempt.track().layout().all_batches());
        let batches = BTreeSet::from_iter(batches);
        let has_output = |&&batch: &&BatchId| {
            mix.offers_for(Task::Output { batch }).next().is_some()
                && Group::of(mix, batch).has_questions() == work.0
        };
        self.outputs_on_offer.extend(batches.iter().filter(has_output));
        batches
    }

    /// The tracks that have duties, but for the comments that are mixed in spare time.
    pub fn open_tracks<'a>(&self, mix: &'a Mix) -> impl Iterator<Item = &'a Attempt> {
        self.window.attempts(mix)
    }

    /// How often it has worked out whom to call to a duty. That is a measure of its work.
    pub fn walks(&self) -> u64 {
        self.walks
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
            // The heir of an author checks and decrypts in its place, but has no turn to shuffle.
            if !matches!(duty, Duty::Do(Task::Shuffle { .. })) {
                for member in &mut committee {
                    *member = self.order.routes().holder(mix, duty.task(), *member);
                }
            }
            let mut next =
                Vec::from_iter(servers.iter().filter(|server| !committee.contains(server)));
            next.sort_by_key(|&&server| self.is_demoted(server, Duty::Do(duty.task())));
            committee.extend(next.into_iter().take(to_come));
            servers.sort_by_key(|server| !committee.contains(server));
        }
        self.order_in_chain(progress, duty, &mut servers);
        servers.sort_by_key(|&server| self.is_demoted(server, duty));
        servers
    }

    /// A server never demotes itself, since the others may still be counting on it.
    fn is_demoted(&self, server: ServerId, duty: Duty) -> bool {
        Some(server) != self.me && self.demotions.contains(server, duty.queue())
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
        late.for_each(|(&server, _)| self.demotions.demote(server, duty.queue()));
        winners.into_iter().for_each(|server| self.demotions.restore(server, duty.queue()));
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
        let choose = || {
            if is_spare(mix, id.task) {
                self.order.spot_check(mix, id, mix.track_of(id.task.batch()).layout().all_batches())
            } else {
                self.order.spot_check(mix, id, self.window.batches(mix))
            }
        };
        if self.contact.congested || *chosen.or_insert_with(choose) != Some(id.task) {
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
        self.walks += 1;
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
}
