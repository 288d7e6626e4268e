//! How many copies of ballots may be on their way to one server, and how long a repeat waits. It has no clock or socket.
//!
//! A link that is given more than it carries only delays every copy, until each looks lost and is sent again. So the
//! window grows while the server answers promptly, and shrinks when it does not, as TCP's does.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// One ballot can have two requests open at a server.
const SMALLEST: usize = 4;
/// All that a server lets wait is 32,768.
const LARGEST: usize = 1 << 13;
/// A request that takes this much longer than the quickest has stood in a queue.
const QUEUEING: Duration = Duration::from_millis(500);
/// Repeats have this part of the window beyond it, so that a long line of new ballots cannot shut them out.
const SHARE_OF_REPEATS: usize = 4;
/// A request's time says nothing of the link once it is this old.
const FRESH: Duration = Duration::from_secs(2);

/// Whether a copy is its ballot's first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    First,
    Repeat,
}

/// Counts the copies that have been given room, and that the server has not yet acknowledged.
pub(crate) struct Window {
    limit: usize,
    firsts: usize,
    repeats: usize,
    quickest: Duration,
}

impl Window {
    pub fn new(limit: usize) -> Self {
        Self { limit: limit.max(SMALLEST), firsts: 0, repeats: 0, quickest: Duration::MAX }
    }

    /// Takes room for one copy, if there is any.
    pub fn take(&mut self, rank: Rank) -> bool {
        let for_firsts = self.limit.saturating_sub(self.firsts);
        let (used, is_free) = match rank {
            Rank::First => (&mut self.firsts, for_firsts > 0),
            Rank::Repeat => {
                let is_free = self.repeats < for_firsts + self.limit / SHARE_OF_REPEATS;
                (&mut self.repeats, is_free)
            }
        };
        *used += usize::from(is_free);
        is_free
    }

    pub fn give_back(&mut self, rank: Rank) {
        match rank {
            Rank::First => self.firsts -= 1,
            Rank::Repeat => self.repeats -= 1,
        }
    }

    /// Notes that the server has acknowledged so many copies, which still have their room.
    pub fn note_acknowledged(&mut self, copies: usize, took: Duration) {
        self.quickest = self.quickest.min(took);
        // The first request may itself have stood in a queue.
        if took > self.quickest.min(QUEUEING) + QUEUEING {
            self.shrink(copies.div_ceil(2));
        } else if 2 * (self.firsts + self.repeats) >= self.limit {
            // A window that is not used says nothing of the link.
            self.limit = LARGEST.min(self.limit + copies);
        }
    }

    /// Notes copies that got no answer. That costs more than acknowledging them gained, so a liar gets few.
    pub fn note_unanswered(&mut self, copies: usize) {
        self.shrink(2 * copies);
    }

    fn shrink(&mut self, by: usize) {
        self.limit = self.limit.saturating_sub(by).max(SMALLEST);
    }
}

/// How long one server's requests take just now.
#[derive(Default)]
pub(crate) struct Delay {
    /// When each open request left, in that order.
    open: BTreeMap<u64, Instant>,
    /// When the latest ended well, and how long it had taken.
    latest: Option<(Instant, Duration)>,
}

impl Delay {
    pub fn begin(&mut self, request: u64, now: Instant) {
        self.open.insert(request, now);
    }

    pub fn finish(&mut self, request: u64, now: Instant) {
        if let Some(began) = self.open.remove(&request) {
            self.latest = Some((now, now - began));
        }
    }

    pub fn abandon(&mut self, request: u64) {
        self.open.remove(&request);
    }

    pub fn current(&self, now: Instant) -> Duration {
        let latest = self.latest.filter(|&(at, _)| now - at < FRESH).map(|(_, took)| took);
        latest.max(self.open.values().next().map(|&began| now - began)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(window: &mut Window, rank: Rank) -> usize {
        std::iter::from_fn(|| window.take(rank).then_some(())).count()
    }

    /// Fills the window, has it all acknowledged after `took_ms`, and returns how many copies that was.
    fn round_trip(window: &mut Window, took_ms: impl Fn(usize) -> u64) -> usize {
        let copies = fill(window, Rank::First);
        window.note_acknowledged(copies, Duration::from_millis(took_ms(copies)));
        (0..copies).for_each(|_| window.give_back(Rank::First));
        copies
    }

    #[test]
    fn the_window_doubles_on_a_wide_link_and_keeps_a_thin_links_queue_short() {
        let mut window = Window::new(64);
        let wide = [(); 4].map(|()| round_trip(&mut window, |_| 40));
        assert_eq!(wide, [64, 128, 256, 512]);
        // Each copy takes 25 ms: nine servers share 1 Mbit/s.
        let thin = [(); 20].map(|()| round_trip(&mut window, |copies| 40 + 25 * copies as u64));
        assert!(thin[10..].iter().all(|copies| (8..=40).contains(copies)), "{thin:?}");
    }

    #[test]
    fn a_server_that_acknowledges_and_never_answers_gets_the_smallest_window() {
        let mut window = Window::new(64);
        for _ in 0..3 {
            let copies = round_trip(&mut window, |_| 1);
            window.note_unanswered(copies);
        }
        assert_eq!(fill(&mut window, Rank::First), SMALLEST);
    }

    #[test]
    fn repeats_get_what_first_copies_leave_and_a_quarter_more_and_delay_none() {
        let mut window = Window::new(64);
        assert_eq!([fill(&mut window, Rank::First), fill(&mut window, Rank::Repeat)], [64, 16]);
        let mut window = Window::new(64);
        assert_eq!([fill(&mut window, Rank::Repeat), fill(&mut window, Rank::First)], [80, 64]);
    }
}
