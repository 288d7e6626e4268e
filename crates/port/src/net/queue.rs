//! Connections that wait for their handshake, with a line for each standing.
//!
//! Each line follows Facebook's server queues (Maurer, "Fail at Scale", 2015). While it is short it is first in,
//! first out. Once it is slow the newest goes first, whose client is surely still there. And as in CoDel, a burst
//! may wait long, but a line that has not been empty for that long is an overload, and is kept short.
//!
//! The lines of proxies and of listed addresses are the exception. To drop from them would be blind, and a flood there
//! is turned away for little once its header is read. So they are served in order, and only a lack of room drops from them.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::accounts::Standing;

/// The newest goes first once the oldest has waited this long.
const SLOW: Duration = Duration::from_millis(50);
/// A wait that is reported. The closing period allows for less, as it does for a round trip.
pub(super) const LONG: Duration = Duration::from_millis(250);
/// The longest wait in a burst, or after the machine has stalled.
const INTERVAL: Duration = Duration::from_secs(1);
/// The longest wait in an overload. It ends before a page's hedge, so the page asks one more server and not three.
const TARGET: Duration = Duration::from_millis(250);
/// These lines take turns, and the longest makes room, so that a flood in one shuts nobody else out.
const EQUALS: [Standing; 3] = [Standing::Proxy, Standing::Listed, Standing::Good];
/// The debtors' lines take turns in this order. An address that members share is in one of the last two lines until
/// its first ballot gets in, so those must move too.
const DEBTORS_ROTA: [Standing; 6] = {
    use Standing::{Bad, Doubtful, Shared};
    [Shared, Shared, Doubtful, Shared, Shared, Bad]
};

pub(super) struct Queue<T> {
    capacity: usize,
    /// The place in [`DEBTORS_ROTA`].
    debtors_turn: usize,
    /// [`EQUALS`], in the order of their next turns.
    equals: [Standing; EQUALS.len()],
    lines: [Line<T>; Standing::ALL.len()],
}

struct Line<T> {
    /// Oldest first, each with when it joined. Those who are back come before them all.
    waiting: VecDeque<(Instant, T)>,
    /// How many at the front are back for a second turn.
    back: usize,
    last_empty: Instant,
}

impl<T> Line<T> {
    /// The place of the one that has waited longest for a first turn, or else for a second.
    fn oldest(&self) -> usize {
        if self.back < self.waiting.len() { self.back } else { 0 }
    }

    fn remove(&mut self, place: usize) -> Option<T> {
        self.back -= usize::from(place < self.back);
        self.waiting.remove(place).map(|(_, item)| item)
    }

    fn is_overloaded(&self, now: Instant) -> bool {
        !self.waiting.is_empty() && now >= self.last_empty + INTERVAL
    }

    /// Whether its oldest has waited too long.
    fn is_stale(&self, now: Instant) -> bool {
        let has_waited = |&(joined, _): &(Instant, T)| now >= joined + TARGET;
        self.is_overloaded(now) && self.waiting.get(self.oldest()).is_some_and(has_waited)
    }
}

fn is_served_in_order(line: Standing) -> bool {
    matches!(line, Standing::Proxy | Standing::Listed)
}

impl<T> Queue<T> {
    pub(super) fn new(capacity: usize, now: Instant) -> Self {
        let line = |_| Line { waiting: VecDeque::new(), back: 0, last_empty: now };
        Self { capacity, debtors_turn: 0, equals: EQUALS, lines: Standing::ALL.map(line) }
    }

    pub(super) fn push(&mut self, standing: Standing, item: T, now: Instant) {
        if let Some(line) = self.lines.get_mut(standing as usize) {
            if line.waiting.is_empty() {
                line.last_empty = now;
            }
            line.waiting.push_back((now, item));
        }
    }

    /// Adds one that has had a turn, at which it had not yet spoken. It goes first in its line, or a member whose hello
    /// is a moment late would have to win two draws against a flood that needs only one.
    pub(super) fn rejoin(&mut self, standing: Standing, item: T, now: Instant) {
        self.push(standing, item, now);
        if let Some(line) = self.lines.get_mut(standing as usize)
            && let Some(joined) = line.waiting.pop_back()
        {
            line.waiting.insert(line.back, joined);
            line.back += 1;
        }
    }

    /// Whether it is full of those who stand best. None of them makes room for another: a burst of members waits in
    /// the kernel's backlog instead.
    pub(super) fn is_full(&self) -> bool {
        let [fresh, ..] = &self.lines;
        fresh.waiting.len() >= self.capacity
    }

    /// Whether a few more callers would push a listed one out. The slack is for those who come back for a second turn.
    pub(super) fn is_tight_for_listed(&self) -> bool {
        let [fresh, listed] = [Standing::Fresh, Standing::Listed].map(|line| self.len_of(line));
        listed > 0 && 2 * (fresh + listed) >= self.capacity
    }

    /// Whether more come than can be served, even of those who stand best.
    pub(super) fn is_overloaded(&self, now: Instant) -> bool {
        let [fresh, ..] = &self.lines;
        fresh.is_overloaded(now)
    }

    /// The longest wait so far, if it is [`LONG`]. A caller of any standing may be a member.
    pub(super) fn long_wait(&self, now: Instant) -> Option<Duration> {
        let oldest = self.lines.iter().filter_map(|line| line.waiting.get(line.oldest()));
        let joined = oldest.map(|&(joined, _)| joined).min()?;
        Some(now.saturating_duration_since(joined)).filter(|&wait| wait >= LONG)
    }

    /// The best standing that anyone waits with.
    pub(super) fn best(&self) -> Option<Standing> {
        let mut lines = Standing::ALL.into_iter().zip(&self.lines);
        lines.find(|(_, line)| !line.waiting.is_empty()).map(|(standing, _)| standing)
    }

    /// The next to be served, and the line that it was in.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(Standing, T)> {
        let mut standing = self.best()?;
        if EQUALS.contains(&standing) {
            let due = self.equals.iter().position(|&line| self.len_of(line) > 0)?;
            standing = *self.equals.get(due)?;
            self.equals.rotate_left(due + 1);
        }
        if standing.is_debtor() {
            self.debtors_turn = (self.debtors_turn + 1) % DEBTORS_ROTA.len();
            let &due = DEBTORS_ROTA.get(self.debtors_turn)?;
            if !self.lines.get(due as usize)?.waiting.is_empty() {
                standing = due;
            }
        }
        let line = self.lines.get_mut(standing as usize)?;
        let is_slow = !is_served_in_order(standing) && now >= line.waiting.front()?.0 + SLOW;
        let place = if is_slow && line.back == 0 { line.waiting.len() - 1 } else { 0 };
        Some((standing, line.remove(place)?))
    }

    /// The next that must leave its line, since it has waited too long or there is no room for it.
    pub(super) fn shed(&mut self, now: Instant) -> Option<T> {
        let len = self.len();
        let longest = EQUALS.into_iter().max_by_key(|&line| self.len_of(line))?;
        for (standing, line) in Standing::ALL.into_iter().zip(&mut self.lines).rev() {
            if line.waiting.is_empty() {
                continue;
            }
            let is_spared =
                standing == Standing::Fresh || (EQUALS.contains(&standing) && standing != longest);
            let must_make_room = len > self.capacity && !is_spared;
            if must_make_room || (line.is_stale(now) && !is_served_in_order(standing)) {
                return line.remove(line.oldest());
            }
        }
        None
    }

    pub(super) fn has_room(&self) -> bool {
        self.len() < self.capacity
    }

    fn len(&self) -> usize {
        self.lines.iter().map(|line| line.waiting.len()).sum()
    }

    fn len_of(&self, standing: Standing) -> usize {
        self.lines.get(standing as usize).map_or(0, |line| line.waiting.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_burst_is_served_in_order_and_then_newest_first_and_none_of_it_is_dropped() {
        let start = Instant::now();
        let mut queue = Queue::new(10, start);
        (0..3).for_each(|number| queue.push(Standing::Fresh, number, start));
        assert_eq!(queue.pop(start + MS), Some((Standing::Fresh, 0)));
        assert_eq!(queue.shed(start + 900 * MS), None);
        assert_eq!(queue.pop(start + 900 * MS), Some((Standing::Fresh, 2)));
    }

    #[test]
    fn a_caller_that_is_back_goes_first_in_its_own_line_and_is_the_last_to_make_room() {
        let start = Instant::now();
        let (mut queue, now) = (Queue::new(3, start), start + 2 * SLOW);
        queue.push(Standing::Shared, "old", start);
        queue.rejoin(Standing::Shared, "back", start);
        queue.push(Standing::Shared, "new", now);
        queue.push(Standing::Fresh, "fresh", now);
        assert_eq!([queue.shed(now), queue.shed(now)], [Some("old"), None]);
        assert_eq!([(); 3].map(|()| queue.pop(now).unwrap().1), ["fresh", "back", "new"]);
    }

    #[test]
    fn in_an_overload_nobody_waits_longer_than_the_target() {
        let start = Instant::now();
        let mut queue = Queue::new(usize::MAX, start);
        for now in (0..3000).map(|ms| start + ms * MS) {
            (0..10).for_each(|_| queue.push(Standing::Fresh, now, now));
            let (_, served) = queue.pop(now).unwrap();
            while let Some(joined) = queue.shed(now) {
                assert!(now < start + INTERVAL + MS || now - joined == TARGET);
            }
            assert!(now < start + 2 * SLOW || served == now);
        }
    }

    #[test]
    fn a_proxys_line_is_served_in_order_and_loses_a_caller_only_for_lack_of_room() {
        let start = Instant::now();
        let (mut queue, late) = (Queue::new(3, start), start + 10 * INTERVAL);
        (0..4).for_each(|number| queue.push(Standing::Proxy, number, start));
        assert_eq!([queue.shed(late), queue.shed(late)], [Some(0), None]);
        assert_eq!(queue.pop(late), Some((Standing::Proxy, 1)));
    }

    #[test]
    fn a_flooded_proxy_takes_neither_the_room_nor_all_the_turns_of_those_in_good_standing() {
        let now = Instant::now();
        let mut queue = Queue::new(10, now);
        (0..10).for_each(|number| queue.push(Standing::Proxy, number, now));
        queue.push(Standing::Good, 10, now);
        assert_eq!([queue.shed(now), queue.shed(now)], [Some(0), None]);
        let served = [(); 3].map(|()| queue.pop(now).unwrap().1);
        assert_eq!(served, [1, 10, 2]);
    }

    #[test]
    fn addresses_that_members_share_get_most_of_the_debtors_turns_and_no_line_gets_none() {
        let now = Instant::now();
        let mut queue = Queue::new(usize::MAX, now);
        for standing in [Standing::Shared, Standing::Doubtful, Standing::Bad] {
            (0..60).for_each(|_| queue.push(standing, (), now));
        }
        let mut served = [0; Standing::ALL.len()];
        (0..60).for_each(|_| served[queue.pop(now).unwrap().0 as usize] += 1);
        assert_eq!(served, [0, 0, 0, 0, 0, 40, 10, 10]);
    }

    #[test]
    fn the_best_standing_is_served_first_and_the_worst_makes_room() {
        let now = Instant::now();
        let mut queue = Queue::new(2, now);
        for standing in [Standing::Good, Standing::Bad, Standing::Fresh] {
            queue.push(standing, standing, now);
        }
        assert_eq!([queue.shed(now), queue.shed(now)], [Some(Standing::Bad), None]);
        assert_eq!(queue.best(), Some(Standing::Fresh));
        (0..2).for_each(|_| queue.push(Standing::Fresh, Standing::Fresh, now));
        assert_eq!([queue.shed(now), queue.shed(now)], [Some(Standing::Good), None]);
        assert!(queue.is_full());
    }
}
