//! The page's rule that keeps it from using up its connections to a server that is silent: `web/src/net/line.ts`.

use std::time::Duration;

use tokio::time::Instant;

/// Chromium makes the sixth by itself.
const MAX_CONNECTIONS: usize = 5;
/// Linux gives a connection up after this long.
pub const CONNECTING: Duration = Duration::from_secs(132);
/// A server is silent once so many requests have had no answer for so long.
const SILENT_REQUESTS: usize = 2;
const SILENT: Duration = Duration::from_secs(1);
const SHORTEST_PROBE: Duration = Duration::from_secs(16);
const GOLDEN_RATIO: f64 = 1.618;

/// The way to one server.
#[derive(Default)]
pub struct Line {
    /// The least time that the head of an answer has taken.
    pub quickest: Option<Duration>,
    /// When the requests since its last answer were made, oldest first, but for those that were refused or reset.
    unanswered: Vec<Instant>,
}

impl Line {
    pub fn note_request(&mut self, sent: Instant) {
        self.unanswered.push(sent);
    }

    pub fn note_answer(&mut self, sent: Instant) {
        self.unanswered.clear();
        self.quickest = self.quickest.into_iter().chain([sent.elapsed()]).min();
    }

    pub fn note_failure(&mut self, sent: Instant) {
        if let Some(place) = self.unanswered.iter().position(|&it| it == sent) {
            self.unanswered.remove(place);
        }
    }

    /// If the server is silent, how long a probe may take. Each `number` gives another phase.
    pub fn probe_time(&mut self, number: usize, now: Instant) -> Option<Duration> {
        self.unanswered.retain(|&sent| now - sent < CONNECTING);
        if self.unanswered.iter().filter(|&&sent| now - sent >= SILENT).count() < SILENT_REQUESTS {
            return None;
        }
        // The connections that are left must last until the oldest is given up.
        let left = *self.unanswered.first()? + CONNECTING - now;
        let phase = (number as f64 * GOLDEN_RATIO).fract();
        let share = match MAX_CONNECTIONS.saturating_sub(self.unanswered.len()) {
            free @ 2.. => left.mul_f64((0.5 + phase) / free as f64),
            _ => left,
        };
        Some(share.max(SHORTEST_PROBE))
    }
}

#[test]
fn a_silent_server_gets_five_connections_in_the_life_of_one() {
    for number in 0..9 {
        let (mut line, began, mut made) = (Line::default(), Instant::now(), 0);
        let mut now = began;
        while now < began + CONNECTING {
            let probe = line.probe_time(number, now);
            line.note_request(now);
            made += 1;
            now += probe.unwrap_or(4 * SILENT);
        }
        assert_eq!(made, MAX_CONNECTIONS);
    }
}
