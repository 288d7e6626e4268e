//! Who sends what, when, and through which server.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    Shape,
    votes::{Popularity, Tastes},
};
use crate::workload::{Action, Copying, Mangling, Request, Round};

/// Shares of all submissions. With these the closing surge peaks at about 4.5 times the mean rate,
/// like the last hour of Estonia's 2023 election.
const RUSH: f64 = 0.2;
const SURGE: f64 = 0.27;
/// The same in a meeting, where most vote as the chair calls the vote or counts down to its end.
const MEETING_RUSH: f64 = 0.35;
const MEETING_SURGE: f64 = 0.4;
/// The share that the surge of a day's vote brings in its last five minutes.
const LAST_MINUTES: f64 = 0.057;
/// The rush fades, and the surge builds, by a factor of e in this share of the window.
const RAMP: f64 = 0.068;

const RESENT: f64 = 0.02;
const SECOND_BALLOTS: f64 = 0.005;
const GARBAGE: f64 = 0.002;
const HOSTILE: f64 = 0.01;
const HOSTILE_KINDS: usize = 9;
/// Well past any tolerance of the cutoff, so that the answer to a late request is not in doubt.
const LATE_MS: i64 = 3000;

/// The requests of a workload, in order of time.
pub struct Traffic {
    rng: ChaCha8Rng,
    tastes: Tastes,
    servers: Popularity,
    /// Times and members of the first ballots that are still to come, latest first.
    first_ballots: Vec<(u32, u32)>,
    /// Members who cast no ballot in time.
    abstainers: Vec<u32>,
    /// What earlier requests have given rise to, by time and then by order of planning.
    planned: BTreeMap<(i64, usize), Action>,
    plans: usize,
    hostile: usize,
    next_id: i64,
    window_ms: i64,
    known: f64,
    tidy: bool,
}

impl Traffic {
    pub fn new(shape: &Shape, round: &Round) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(shape.seed);
        let mut members: Vec<u32> = (0..round.members).collect();
        members.shuffle(&mut rng);
        let abstainers = members.split_off(shape.submissions as usize);
        let span_ms = round.window_ms() - (round.window_ms() / 4).min(shape.last_ms);
        let mut first_ballots: Vec<_> = (members.into_iter())
            .map(|member| {
                let place = f64::from(member) / f64::from(round.members);
                ((arrival(&mut rng, shape, place) * span_ms as f64) as u32, member)
            })
            .collect();
        first_ballots.sort_unstable_by(|a, b| b.cmp(a));
        let tastes = Tastes::new(&mut rng, round, shape.full_comments);
        let mut servers = Popularity::new(&mut rng, round.servers);
        if shape.busiest_first {
            servers.rank_by_number();
        }
        Self {
            tastes,
            servers,
            rng,
            first_ballots,
            abstainers,
            planned: BTreeMap::new(),
            plans: 0,
            hostile: 0,
            next_id: 0,
            window_ms: round.window_ms() as i64,
            known: shape.known,
            tidy: shape.tidy,
        }
    }

    /// The servers, from the one that takes most traffic to the one that takes least.
    pub fn busiest(&self) -> &[u16] {
        self.servers.ranking()
    }

    fn first_ballot(&mut self, at_ms: i64, member: u32) -> Action {
        if self.tidy {
            return self.submit(member);
        }
        let id = self.next_id;
        // The first requests trigger one of each odd kind, so that a small workload has them all.
        if self.rng.random_bool(RESENT) || id == 0 {
            self.plan_soon(at_ms, Action::Resend { of: id });
        }
        if self.rng.random_bool(SECOND_BALLOTS) || id == 0 {
            let vote = self.tastes.vote(&mut self.rng, member, None);
            self.plan_soon(at_ms, Action::Submit { member, vote, known: false });
        }
        if self.rng.random_bool(HOSTILE) || self.hostile < HOSTILE_KINDS {
            let action = self.hostile(id, member);
            self.plan_soon(at_ms, action);
        }
        if id == 0 {
            self.plan(self.window_ms + LATE_MS, Action::Resend { of: id });
            if let Some(member) = self.abstainers.pop() {
                let vote = self.tastes.vote(&mut self.rng, member, None);
                self.plan(self.window_ms + LATE_MS, Action::Submit { member, vote, known: false });
            }
        }
        if self.rng.random_bool(GARBAGE) || self.first_ballots.len() == 1 {
            return Action::Garbage { member };
        }
        self.submit(member)
    }

    fn submit(&mut self, member: u32) -> Action {
        let known = self.rng.random_bool(self.known) && self.tastes.can_mark();
        let vote = self.tastes.vote(&mut self.rng, member, known.then_some(member));
        Action::Submit { member, vote, known }
    }

    /// The next kind of request that must be refused, aimed at request `of` by `victim`.
    fn hostile(&mut self, of: i64, victim: u32) -> Action {
        self.hostile += 1;
        // It is sent for a member who abstains, so that it cannot be refused merely as a second ballot.
        let abstainer = self.abstainers.get(self.hostile % self.abstainers.len().max(1));
        let member = abstainer.copied().unwrap_or(victim);
        let rng = &mut self.rng;
        match self.hostile % HOSTILE_KINDS {
            0 if member != victim => Action::Copy { member, of, how: Copying::Verbatim },
            1 if member != victim => Action::Copy { member, of, how: Copying::Rerandomized },
            2 => Action::Mangled { member, how: Mangling::Proof },
            3 => Action::Mangled { member, how: Mangling::Point },
            4 => Action::Mangled { member, how: Mangling::Width },
            5 => Action::Stranger { vote: self.tastes.vote(rng, member, None) },
            6 => Action::Foreign { member, vote: self.tastes.vote(rng, member, None) },
            7 => Action::Raw { hex: (0..rng.random_range(1..600)).map(|_| rng.random()).collect() },
            _ => Action::Raw { hex: Vec::new() },
        }
    }

    fn plan_soon(&mut self, now_ms: i64, action: Action) {
        let delay_ms = self.rng.random_range(0..=(self.window_ms / 10).min(5000));
        self.plan(now_ms + delay_ms, action);
    }

    fn plan(&mut self, at_ms: i64, action: Action) {
        self.plans += 1;
        self.planned.insert((at_ms, self.plans), action);
    }
}

impl Iterator for Traffic {
    type Item = Request;

    fn next(&mut self) -> Option<Request> {
        let planned_ms = self.planned.first_key_value().map_or(i64::MAX, |(&(at_ms, _), _)| at_ms);
        let (at_ms, action) =
            match self.first_ballots.pop_if(|(at_ms, _)| i64::from(*at_ms) <= planned_ms) {
                Some((at_ms, member)) => (at_ms.into(), self.first_ballot(at_ms.into(), member)),
                None => self.planned.pop_first().map(|((at_ms, _), action)| (at_ms, action))?,
            };
        let via = self.servers.pick(&mut self.rng);
        let request = Request { id: self.next_id, at_ms, exact: false, via, action };
        self.next_id += 1;
        Some(request)
    }
}

/// When a member votes, as a share of the window. `place` is how far down the roll they are, from 0 to 1.
fn arrival(rng: &mut ChaCha8Rng, shape: &Shape, place: f64) -> f64 {
    let (kind, evenly): (f64, f64) = (rng.random(), rng.random());
    let ramp = (-RAMP * (1.0 - evenly).ln()).fract();
    let spread = match f64::from(shape.waves) {
        0.0 => evenly,
        // Within a wave the rate falls from 1.5 to 0.5 times the mean.
        waves => ((place * waves).floor() + 1.5 - (2.25 - 2.0 * evenly).sqrt()) / waves,
    };
    if let Some(idle_s) = shape.idle_s {
        let (idle, last) = (idle_s / shape.window_s, shape.surge_s / shape.window_s);
        let is_late = kind < LAST_MINUTES;
        return if is_late {
            1.0 - last + last * evenly.sqrt()
        } else {
            spread * (1.0 - idle - last)
        };
    }
    let (rush, surge) = if shape.meeting { (MEETING_RUSH, MEETING_SURGE) } else { (RUSH, SURGE) };
    match kind {
        _ if shape.steady => spread,
        _ if kind < rush => ramp,
        _ if kind < rush + surge => 1.0 - ramp,
        _ => spread,
    }
}
