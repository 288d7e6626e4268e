//! Turns a seed into a scenario.

use parmix_lab::{
    lies::{Name, TimedLie},
    workload::{Disk, Moment},
};
use parmix_protocol::chain::quorum_for;
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{
    CLOSING_MS, CUTOFF_MS, Cue, Demand, Harm, Leaves, Mishap, Point, Restart, Scenario, Strike,
    Weather,
};

/// Servers, witnesses and T. The three boards of nine come up most.
const BOARDS: [(usize, usize, usize); 10] = [
    (9, 2, 3),
    (9, 2, 3),
    (9, 2, 3),
    (9, 1, 3),
    (9, 0, 3),
    (7, 4, 3),
    (7, 1, 2),
    (5, 2, 2),
    (4, 0, 1),
    (3, 2, 1),
];

/// The lies that are drawn. One more would give every seed another scenario, so later lies have cases
/// of their own instead.
pub fn lies() -> Vec<Name> {
    Name::all().iter().copied().filter(|&name| name < Name::FalseTally).collect()
}

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64, stream: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(stream);
        Self(rng)
    }

    pub fn between(&mut self, least: u64, most: u64) -> u64 {
        self.0.random_range(least..=most)
    }

    pub fn below(&mut self, count: usize) -> usize {
        self.between(0, count as u64 - 1) as usize
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.between(1, 100) <= chance
    }

    pub fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        items.shuffle(&mut self.0);
    }

    pub fn bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }
}

pub fn scenario(seed: u64) -> Scenario {
    let mut dice = Dice::new(seed, 0);
    let (servers, witnesses, tolerate) = dice.one_of(&BOARDS);
    let mut scenario = Scenario::calm(seed, servers, witnesses, tolerate);
    scenario.batches = dice.one_of(&[1, 2, 2, 3, 3, 4]);
    scenario.members = u32::from(scenario.batches.pow(2)) + dice.between(0, 4) as u32;
    scenario.min_inputs = if dice.percent(3) { 100 } else { 1 };
    scenario.weather = Weather {
        latency_ms: dice.one_of(&[2, 20, 80]),
        load_percent: dice.one_of(&[10, 100, 400]),
        lost_gossip_percent: dice.one_of(&[0, 5, 30]),
        unsettled_percent: dice.one_of(&[0, 15, 40]),
    };
    let shuffle_ms = dice.one_of(&[10, 100, 600]);
    for machine in &mut scenario.machines {
        machine.shuffle_ms = dice.between(shuffle_ms, 2 * shuffle_ms);
    }
    let mut author = Author { dice, scenario };
    match author.dice.between(1, 100) {
        1..=55 => drop(author.at_most_t()),
        56..=75 => author.storm(),
        76..=82 => author.wipe_all_in_turn(),
        83..=87 => author.abort(),
        _ => author.more_than_t(),
    }
    author.scenario
}

/// The faults and lies of [`scenario`], with a crowd at the close and, mostly, an allowance. What strikes near the
/// cutoff there strikes near the close here, if `is_at_close`. Liars also lie about the closing period.
pub fn closing_scenario(seed: u64, is_at_close: bool) -> Scenario {
    use Name::*;
    let (mut scenario, mut dice) = (scenario(seed), Dice::new(seed, 6));
    (scenario.closing_members, scenario.ends_at_seal) = (8, true);
    scenario.auto_extend_ms = dice.one_of(&[0, 120_000, 120_000, 120_000]);
    for strike in &mut scenario.strikes {
        // The run ends before the mix, so those strikes come now.
        if !matches!(strike.cue, Cue::Start | Cue::Recovered(_)) {
            strike.cue = Cue::Start;
            strike.after_ms += CUTOFF_MS - dice.one_of(&[0, 500, 3000]);
        }
        if is_at_close && strike.after_ms >= CUTOFF_MS - 3000 {
            strike.after_ms -= CLOSING_MS;
        }
    }
    if scenario.demand < Demand::Receipts && dice.percent(30) {
        let (at_ms, longest_ms) = (dice.between(CUTOFF_MS - 2 * CLOSING_MS, CUTOFF_MS), 40_000);
        for server in 0..scenario.servers {
            let flood = Strike::for_good(server, Cue::Start, at_ms, Harm::Flood);
            scenario.strikes.push(flood.lasting(dice.between(500, longest_ms)));
        }
    }
    let can_spare_votes = scenario.demand == Demand::Receipts;
    for server in 0..scenario.servers {
        let name = dice.one_of(&[
            FalseWord,
            WithholdWord,
            FalseConsent,
            AdmitLate,
            LastMoment,
            SlowLeader,
        ]);
        if scenario.is_liar(server) && (name != LastMoment || can_spare_votes) {
            scenario = scenario.with_lie(server, name);
        }
    }
    scenario
}

struct Author {
    dice: Dice,
    scenario: Scenario,
}

impl Author {
    /// Anything at all happens to T nodes or fewer. Returns the others.
    fn at_most_t(&mut self) -> Vec<usize> {
        let Scenario { servers, tolerate, .. } = self.scenario;
        let mut nodes: Vec<_> = (0..self.scenario.nodes()).collect();
        if self.dice.percent(50) {
            self.dice.shuffle(&mut nodes);
        } else {
            nodes[..servers].rotate_left(self.dice.below(servers));
        }
        let count = if self.dice.percent(80) { tolerate } else { self.dice.below(tolerate) };
        let spare = nodes.len() - quorum_for(nodes.len());
        let liars_percent = self.dice.one_of(&[0, 50, 100]);
        for (number, node) in nodes.drain(..count).enumerate() {
            // Nine alone cannot spare a third voter for good, nor give receipts while it is away.
            let needed = number >= spare;
            if needed {
                self.scenario.demand = Demand::Ending;
            }
            let lies = node < servers && self.dice.percent(liars_percent);
            for _ in 0..self.dice.between(1, 3) {
                if lies {
                    self.lie(node, needed);
                } else {
                    let (harm, heals) = (self.any_harm(node), needed || self.dice.percent(65));
                    self.strike(node, harm, heals);
                }
            }
        }
        nodes
    }

    /// Besides that, any node suffers faults that pass and lose no data, or all lose power at once.
    fn storm(&mut self) {
        let others = self.at_most_t();
        self.scenario.demand = Demand::Ending;
        for _ in 0..self.dice.between(2, 12) {
            let node = self.dice.one_of(&others);
            let harm = self.passing_harm(node);
            self.strike(node, harm, true);
        }
        if self.dice.percent(40) {
            let (cue, after_ms) = self.moment(0);
            for node in 0..self.scenario.nodes() {
                let kill =
                    Strike::for_good(node, cue, after_ms, Harm::Kill(Restart::with(Disk::Kept)));
                self.scenario.strikes.push(kill.lasting(self.dice.between(100, 5000)));
            }
        }
    }

    fn wipe_all_in_turn(&mut self) {
        self.scenario.demand = Demand::Ending;
        let (mut cue, mut after_ms) = self.moment(0);
        for node in 0..self.scenario.nodes() {
            let restart =
                Restart::with(self.dice.one_of(&[Disk::Empty, Disk::Old, Disk::Restored]));
            let kill = Strike::for_good(node, cue, after_ms, Harm::Kill(restart));
            self.scenario.strikes.push(kill.lasting(self.dice.between(50, 600)));
            (cue, after_ms) = (Cue::Recovered(node), self.dice.between(1, 300));
        }
    }

    /// Half the operators or more ask to abort, perhaps in a race with the last shuffle.
    fn abort(&mut self) {
        self.at_most_t();
        self.scenario.demand = Demand::Ending;
        let servers = self.scenario.servers;
        let last_step = Cue::Accepted(2 * self.scenario.tolerate as u16 + 1);
        let (cue, after_ms) = if self.dice.percent(50) { (last_step, 1) } else { self.moment(0) };
        for node in 0..self.dice.between(servers as u64 / 2, servers as u64) as usize {
            let ask =
                Strike::for_good(node, cue, after_ms + self.dice.between(0, 300), Harm::AskToAbort);
            self.scenario.strikes.push(ask.lasting(0));
        }
    }

    /// More nodes fail or lose their disks. Lies and wrong clocks stay within T.
    fn more_than_t(&mut self) {
        let mut others = self.at_most_t();
        self.scenario.demand = Demand::Nothing;
        others.truncate(self.dice.between(1, others.len() as u64) as usize);
        let together = self.dice.percent(50).then(|| self.moment(0));
        for node in others {
            let (cue, after_ms) = together.unwrap_or_else(|| self.moment(node));
            let harm =
                if self.dice.percent(70) { self.data_loss() } else { self.passing_harm(node) };
            let for_ms = self.dice.percent(60).then(|| self.dice.between(50, 3000));
            self.scenario.strikes.push(Strike { cue, after_ms, node, harm, for_ms });
        }
    }

    fn lie(&mut self, server: usize, must_vote: bool) {
        let name = self.dice.one_of(&lies());
        let name = if must_vote && name == Name::Silent { Name::Withhold } else { name };
        let step = self.step();
        let moments =
            [Moment::Open, Moment::Close, Moment::Step(step), Moment::Offer(step), Moment::Decrypt];
        let from = self.dice.percent(40).then(|| self.dice.one_of(&moments));
        self.scenario.machines[server].timed_lies.push(TimedLie { name, from });
    }

    fn strike(&mut self, node: usize, harm: Harm, heals: bool) {
        let (cue, after_ms) = self.moment(node);
        let longest_ms = self.dice.one_of(&[300, 3000, 20_000]);
        let for_ms = heals.then(|| self.dice.between(50, longest_ms));
        self.scenario.strikes.push(Strike { cue, after_ms, node, harm, for_ms });
    }

    fn step(&mut self) -> u16 {
        self.dice.below(2 * self.scenario.tolerate + 2) as u16
    }

    fn moment(&mut self, node: usize) -> (Cue, u64) {
        use Point::*;
        let (step, soon_ms) = (self.step(), self.dice.between(0, 500));
        match self.dice.between(1, 10) {
            1 => (Cue::Start, soon_ms),
            2 => (Cue::Start, self.dice.between(0, CUTOFF_MS)),
            3 => (Cue::Start, self.dice.between(CUTOFF_MS - 1000, CUTOFF_MS + 1000)),
            4..=6 => (Cue::Accepted(step), soon_ms),
            7 | 8 => (Cue::Decrypt, soon_ms),
            _ => {
                let point =
                    self.dice.one_of(&[Started, Computed, Stored, Posted, OnBoard, Vouched]);
                // The steps that its turn comes to when nobody fails.
                let batch = self.dice.below(self.scenario.batches.into());
                (Cue::Shuffle(node, node.saturating_sub(batch) as u16, point), 0)
            }
        }
    }

    fn any_harm(&mut self, node: usize) -> Harm {
        match self.dice.between(1, 10) {
            1 => Harm::Skew(self.dice.one_of(&[-600_000, -8000, -1500, 1500, 8000, 600_000])),
            2..=5 => self.data_loss(),
            _ => self.passing_harm(node),
        }
    }

    fn data_loss(&mut self) -> Harm {
        let restart = Restart::with(self.dice.one_of(&[Disk::Empty, Disk::Old, Disk::Restored]));
        match self.dice.between(1, 6) {
            1 => Harm::Rot,
            2 => self.bad_write(&[Leaves::Half], Restart::with(Disk::Kept)),
            3 => self.bad_write(&[Leaves::Nothing, Leaves::All], restart),
            _ => Harm::Kill(restart),
        }
    }

    fn passing_harm(&mut self, node: usize) -> Harm {
        match self.dice.between(1, 7) {
            1 => Harm::Kill(Restart::with(Disk::Kept)),
            2 | 3 => self.bad_write(&[Leaves::Nothing, Leaves::All], Restart::with(Disk::Kept)),
            4 => Harm::Pause,
            5 => Harm::Slow,
            _ => {
                let share = self.dice.one_of(&[30, 100]);
                let peers = (0..self.scenario.nodes())
                    .filter(|&peer| peer != node && self.dice.percent(share));
                Harm::Cut { peers: peers.collect(), one_way: self.dice.percent(40) }
            }
        }
    }

    fn bad_write(&mut self, leaves: &[Leaves], restart: Restart) -> Harm {
        let mishap = Mishap { leaves: self.dice.one_of(leaves), kills: self.dice.percent(50) };
        Harm::BadWrite(self.dice.below(6), mishap, restart)
    }
}
