//! One node's folder through random lives. Its operator, its boards, the calendar and a dishonest organiser act in any
//! order, and the node is restarted, is restored, runs out of disk and changes its federation.

use parmix_protocol::register::RegisterId;
use parmix_system::durable::FILES_LEFT;

use super::{
    life::{run, work_of},
    *,
};

/// The positions of a vote and of its correction. A board withdraws the one as it approves the other.
const CORRECTED: [usize; 2] = [1, 4];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Board {
    Unlisted,
    Running,
    Ended,
    /// It has ended with no chain of its own.
    Withdrawn,
}

/// What has happened to a round on the node's present disk.
#[derive(Default)]
struct Here {
    is_approved: bool,
    is_removed: bool,
    has_run: bool,
    has_finished: bool,
    is_owed_secret: bool,
    held: Option<Lock>,
}

struct Vote {
    round: Round,
    /// A chair's round has no proposal.
    sent: Option<Sent>,
    board: Board,
    here: Here,
}

struct World {
    bodies: Bodies,
    /// The first votes of two registers in use, and of one that nobody approves.
    firsts: [Sent; 3],
    votes: Vec<Vote>,
    restores: usize,
    has_new_bodies: bool,
    /// How many of the registers have reached the present disk.
    registers_held: usize,
}

impl Vote {
    fn register(&self) -> RegisterId {
        self.round.manifest().register.unwrap()
    }
}

impl World {
    fn new() -> Self {
        let bodies = Bodies::new();
        let (firsts, mut votes) = ([(); 3].map(|()| bodies.propose()), Vec::new());
        for first in &firsts {
            bodies.deliver_register(first, &bodies.folders[0]).unwrap();
        }
        // The second register runs only by the approval of its one vote.
        bodies.folders[0].approve(firsts[0].register.id(), bodies.now_ms).unwrap();
        let mut add = |round, sent| {
            votes.push(Vote { round, sent, board: Board::Unlisted, here: Here::default() })
        };
        let later = bodies.later(&firsts[0]);
        for sent in [firsts[0].clone(), later.clone(), firsts[1].clone()] {
            add(sent.round(), Some(sent));
        }
        add(bodies.called(&firsts[0], &bodies.folders[0].register(firsts[0].register_id())), None);
        let correction = bodies.propose_with(bodies.new_keys(), Some(&later), |_| ());
        add(correction.round(), Some(correction));
        Self { bodies, firsts, votes, restores: 0, has_new_bodies: false, registers_held: 3 }
    }

    fn step(&mut self, [act, which, how, rare, ..]: [u8; 32]) {
        let which = usize::from(which) % self.votes.len();
        match rare {
            0..32 => return self.step_on_a_full_disk(which, act, how),
            32..40 => return self.change_bodies(),
            _ => {}
        }
        let (bodies, vote) = (&self.bodies, &mut self.votes[which]);
        let (node, id) = (&bodies.folders[0], vote.round.id());
        let (folder, register) = (node.round(id), node.register(vote.register()));
        let stranger = self.firsts[2].register_id();
        match act % 20 {
            0..=3 => {
                let Some(sent) = &vote.sent else { return };
                // The organiser may have spoilt its own proposal with false terms.
                let is_here = bodies.deliver(sent, node).is_ok();
                if is_here && how < 192 && node.approve(id.0, bodies.now_ms).is_ok() {
                    vote.here.is_approved = true;
                    vote.here.is_owed_secret |= folder.has_secret();
                }
            }
            4 if folder.manifest().is_ok() => {
                folder.retire().and_then(|_| folder.remove()).unwrap();
                vote.here.is_removed = true;
            }
            5..=7 if vote.board == Board::Unlisted => {
                vote.board = Board::Running;
                if CORRECTED.contains(&which) {
                    self.votes[CORRECTED[0] + CORRECTED[1] - which].board = Board::Withdrawn;
                }
            }
            5..=13 if vote.board == Board::Withdrawn => {
                if register.state() != RoundState::Approved {
                    return;
                }
                vote.here.has_finished |= folder.manifest().is_ok();
                register.end_round(id, Standing::Retired).unwrap();
            }
            5 => {
                vote.board = Board::Ended;
                if how < 128 {
                    folder.follow_ending(Ending::KeyRetired).unwrap();
                }
            }
            8..=11 if register.state() == RoundState::Approved && vote.board != Board::Unlisted => {
                if vote.here.held.is_none() && !vote.here.has_finished {
                    (vote.here.held, vote.here.has_run) =
                        (Some(run(&register, &vote.round).1), true);
                    if vote.sent.is_none() {
                        // A chair's round is approved with its series.
                        folder.mark("approved").unwrap();
                        vote.here.is_owed_secret |= self.restores == 0 && !self.has_new_bodies;
                    }
                } else if vote.board == Board::Ended {
                    register.end_round(id, Standing::Retired).unwrap();
                    (vote.here.held, vote.here.has_finished) = (None, true);
                }
            }
            12 | 13 if vote.board == Board::Ended => {
                folder.follow_ending(Ending::KeyRetired).unwrap()
            }
            14 => node.register(stranger).end_round(id, Standing::Retired).unwrap(),
            15 => drop(bodies.upload(bodies.bare_terms(id, stranger), node)),
            16 => drop(bodies.upload(bodies.stale_terms(id, stranger), node)),
            17 => self.votes.iter_mut().for_each(|vote| vote.here.held = None),
            18 => self.bodies.now_ms += u64::from(how % 20) * DAY_MS,
            19 if how < 128 => self.restore(),
            _ => {}
        }
    }

    /// A step that fails after a few files. The disk then has room again.
    fn step_on_a_full_disk(&mut self, which: usize, act: u8, how: u8) {
        let (bodies, vote) = (&self.bodies, &mut self.votes[which]);
        let (node, id) = (&bodies.folders[0], vote.round.id());
        let (folder, register) = (node.round(id), node.register(vote.register()));
        let runs = register.state() == RoundState::Approved;
        FILES_LEFT.set(usize::from(how % 3));
        match (act % 4, &vote.sent, vote.board) {
            (0, Some(sent), _) => drop(bodies.deliver(sent, node)),
            (1, Some(_), _) if !folder.is_approved() => {
                drop(node.approve(id.0, bodies.now_ms));
                // The command tells its operator which it is.
                vote.here.is_approved |= folder.is_approved();
                vote.here.is_owed_secret |= folder.is_approved() && folder.has_secret();
            }
            (2, _, Board::Running) if runs => drop(register.begin_round(&vote.round)),
            (2, _, Board::Ended) if runs && vote.here.has_run => {
                drop(register.end_round(id, Standing::Retired))
            }
            (3, Some(_), _) if folder.manifest().is_ok() && folder.proposal().is_some() => {
                // That is how an operator makes room.
                folder.retire().and_then(|_| folder.remove()).unwrap();
                vote.here.is_removed = true;
            }
            _ => {}
        }
        drop(node.tidy(bodies.now_ms));
        FILES_LEFT.set(usize::MAX);
    }

    /// The operator tries to join another federation, whatever is under way.
    fn change_bodies(&mut self) {
        let organiser = SigningKey::from_seed(&[2; 32]).public();
        let next = Federation { organiser, ..self.bodies.federation.clone() };
        self.has_new_bodies |= self.bodies.folders[0].join(&next).is_ok();
    }

    /// Does as the operator's guide says after a lost disk.
    fn restore(&mut self) {
        self.restores += 1;
        let name = format!("restored-{}", self.restores);
        let node = self.bodies.restored_as(&name, None);
        for vote in &mut self.votes {
            let (lost, id) = (std::mem::take(&mut vote.here), vote.round.id());
            let secret = self.bodies.folders[0].round(id).read().map(|it| it.round_secret);
            if lost.is_approved && matches!(secret, Ok(Some(_))) {
                self.bodies.restored_as(&name, Some(id));
                vote.here.is_owed_secret = true;
            }
        }
        if self.has_new_bodies {
            // No proposal brings an earlier federation's registers. Peers name those that have run.
            let roll = self.bodies.template.roll.to_bytes().unwrap();
            for first in &self.firsts[..2] {
                node.recall(Kind::Register, first.register.id()).unwrap();
                node.register(first.register_id()).mend(&first.register, &roll[..]).unwrap();
            }
        } else {
            for first in &self.firsts {
                self.bodies.deliver_register(first, &node).unwrap();
            }
            node.tidy(self.bodies.now_ms).unwrap();
            node.approve(self.firsts[0].register.id(), self.bodies.now_ms).unwrap();
        }
        self.registers_held = if self.has_new_bodies { 2 } else { 3 };
        self.bodies.folders[0] = node;
    }

    fn broken_promise(&self) -> Option<&'static str> {
        let node = &self.bodies.folders[0];
        node.tidy(self.bodies.now_ms).unwrap();
        let registers = self.firsts.each_ref().map(|first| node.register(first.register_id()));
        let mut promises = vec![
            (!registers[2].is_approved(), "only the operator approves a register"),
            (
                registers[..self.registers_held].iter().all(|it| it.roll_file().exists()),
                "a register is kept",
            ),
        ];
        for vote @ Vote { board, here, .. } in &self.votes {
            let (folder, has_ended) =
                (node.round(vote.round.id()), matches!(board, Board::Ended | Board::Withdrawn));
            let has_files = work_of(&folder).iter().all(|path| path.exists());
            let needs_secret = here.is_owed_secret && !has_ended && !here.is_removed;
            let needs_files =
                here.held.is_some() || (here.has_run && !(has_ended && here.is_removed));
            let needs_board = here.has_run || (here.is_approved && !here.is_removed);
            let has_board = node.register(vote.register()).state() == RoundState::Approved;
            let is_over = here.has_finished || here.is_removed;
            promises.extend([
                (!needs_secret || folder.has_secret(), "a secret lasts as long as its round"),
                (!is_over || folder.is_secret_gone(), "a secret goes with its round"),
                (!needs_files || has_files, "a journal and a record are kept"),
                (!(here.has_finished && here.is_removed && has_files), "a removal takes effect"),
                (has_ended || !folder.is_key_retired(), "peers are told of no false end"),
                (!needs_board || has_board, "a register in use runs"),
            ]);
        }
        promises.into_iter().find(|(holds, _)| !holds).map(|(_, promise)| promise)
    }
}

/// From this seed on, a life also has a correction, full disks and a change of bodies.
const EVENTFUL: u64 = 1000;

/// With `only`, every step is about that one vote, so that its rarer orders come up.
fn live(seed: u64, steps: u64, only: Option<u8>) {
    let mut world = World::new();
    for step in 0..steps {
        let mut choices = Digest::of([seed, step].map(u64::to_le_bytes).as_flattened()).0;
        choices[1] = only.unwrap_or(choices[1]);
        if seed < EVENTFUL {
            (choices[1], choices[3]) = (choices[1] % 4, u8::MAX);
        }
        world.step(choices);
        assert_eq!(world.broken_promise(), None, "seed {seed}, step {step}");
    }
}

#[test]
fn no_life_destroys_what_is_needed_or_approves_what_the_operator_has_not() {
    (0..12).for_each(|seed| live(seed, 70, None));
}

#[test]
fn no_order_of_events_harms_a_registers_only_vote() {
    (100..132).for_each(|seed| live(seed, 20, Some(2)));
}

#[test]
fn no_order_of_events_harms_a_chairs_vote() {
    (200..212).for_each(|seed| live(seed, 20, Some(3)));
}

#[test]
fn no_correction_full_disk_or_change_of_bodies_destroys_what_is_needed() {
    let seeds = std::env::var("PARMIX_SEEDS").map_or(12, |it| it.parse().unwrap());
    for seed in EVENTFUL..EVENTFUL + seeds {
        live(seed, 70, None);
        live(seed, 25, Some(seed as u8));
    }
}
