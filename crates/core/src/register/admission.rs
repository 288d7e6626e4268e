//! Acts and changes, from their arrival to the pool.

use parmix_crypto::BoxKey;
use parmix_protocol::{
    Invalid, Place, Reason, SignedChange,
    chain::NodeId,
    register::{Act, MAX_PREKEYS, RegisterState, SignedAct},
};

use super::{Board, RegisterCore, acts::Deadline};
use crate::{
    Effects, Now,
    gossip::Gossip,
    ledger::{Admission, ChangePool, Decision, Retry},
};

impl Board {
    /// Whether an authentic act could come next.
    pub(super) fn allows_act(&self, act: &SignedAct) -> Result<(), Invalid> {
        match act.body {
            // Only a block's own sections can show a fact.
            Act::Fact { .. } => return Err(Reason::Malformed.into()),
            Act::Close { round, close_ms } => {
                let progress = self.cores.get(&round).map(|core| core.ledger().snapshot().progress);
                // The round may be a block ahead of the register, and have this very close.
                let is_applied = |progress: &parmix_protocol::Progress| {
                    progress.times().close_ms == close_ms
                        && progress.times() != progress.round().manifest().times
                };
                if let Some(progress) = progress.filter(|progress| !is_applied(progress)) {
                    progress.allows_close(close_ms)?;
                }
            }
            _ => {}
        }
        self.state.clone().apply_new_act(act)
    }

    /// Whether an authentic change could come next, but for rounds that are behind or about to be sealed.
    pub(super) fn allows_change(&self, change: &SignedChange) -> Result<(), Invalid> {
        self.state.allows(&change.body)?;
        for core in self.state.pending_rounds().filter_map(|round| self.cores.get(&round.id())) {
            // These two last as long as the round is pending, and then the stage moves on. So they are final.
            if let veto @ Err(Invalid::Refused(Reason::AlreadySubmitted | Reason::OnPaper)) =
                core.chain().allows(change)
            {
                return veto;
            }
        }
        Ok(())
    }

    fn judge_act(&self, act: &SignedAct, clock_ms: u64) -> Result<(), Invalid> {
        let verdict = self.allows_act(act);
        match Deadline::of(&self.state, act) {
            _ if matches!(verdict, Err(Invalid::Refused(_))) => verdict,
            // Lateness is never a final refusal. A block that got its votes in time may become final at any later moment.
            Some(deadline) if deadline.stops_leader(clock_ms) => Err(Invalid::OutOfTurn),
            _ => verdict,
        }
    }
}

fn decision(place: Option<Place>, verdict: &Result<(), Invalid>) -> Option<Decision> {
    match (place, verdict) {
        (Some(place), _) => Some(Decision::Input(place)),
        (None, Err(Invalid::Refused(reason))) => Some(Decision::Refused(*reason)),
        (None, _) => None,
    }
}

/// `pool` is called if the entry is valid and undecided, and says whether it found room.
fn admission(
    place: Option<Place>,
    verdict: Result<(), Invalid>,
    pool: impl FnOnce() -> bool,
) -> Admission {
    match decision(place, &verdict) {
        Some(decision) => Admission::Decided(decision),
        None if verdict.is_err() => Admission::Retry(Retry::Early),
        None if pool() => Admission::Accepted,
        None => Admission::Retry(Retry::Busy),
    }
}

impl RegisterCore {
    /// Fails for an entry that `uses_roll`, once this node has stopped. Only a [founded](parmix_protocol::register::Lineage)
    /// successor makes that refusal final, and the core knows of none.
    pub(super) fn check_running(&self, uses_roll: bool) -> Result<(), Invalid> {
        if uses_roll && self.is_stopped() { Err(Invalid::OutOfTurn) } else { Ok(()) }
    }

    /// Checks and pools an act.
    pub fn admit_act(&self, act: &SignedAct, clock_ms: u64) -> Admission {
        if self.register.as_server(self.me).is_none() {
            return Admission::Retry(Retry::Witness);
        }
        self.take_act(act, clock_ms, true)
    }

    fn take_act(&self, act: &SignedAct, clock_ms: u64, is_own: bool) -> Admission {
        let seen = self.board();
        if let verdict @ Err(_) = seen.state.authenticate_act(act) {
            return admission(seen.state.place_of(act), verdict, || false);
        }
        let (mut pools, board) = (self.pools.lock(), self.board());
        let author = board.state.author(&act.body).ok().flatten();
        let verdict = board.judge_act(act, clock_ms).and(self.check_running(act.body.uses_roll()));
        admission(board.state.place_of(act), verdict, || pools.acts.insert(act, author, is_own))
    }

    /// Checks and pools an issuer's change to the register.
    pub fn admit_change(&self, change: &SignedChange) -> Admission {
        if self.register.as_server(self.me).is_none() {
            return Admission::Retry(Retry::Witness);
        }
        self.take_change(change, true)
    }

    fn take_change(&self, change: &SignedChange, is_own: bool) -> Admission {
        if let Err(reason) =
            change.check_in(self.register.line().as_round(), &self.register.file().issuing)
        {
            return Admission::Decided(Decision::Refused(reason));
        }
        let (mut pools, board) = (self.pools.lock(), self.board());
        let place = board.state.place_of_change(change);
        admission(place, board.allows_change(change).and(self.check_running(true)), || {
            pools.changes.insert(change.clone(), is_own)
        })
    }

    /// What has become of an authentic act. `None` means that it may yet get into the register's chain.
    pub fn act_decision(&self, act: &SignedAct, clock_ms: u64) -> Option<Decision> {
        let board = self.board();
        decision(board.state.place_of(act), &board.judge_act(act, clock_ms))
    }

    /// The same for a change.
    pub fn change_decision(&self, change: &SignedChange) -> Option<Decision> {
        let board = self.board();
        decision(board.state.place_of_change(change), &board.allows_change(change))
    }

    /// Takes gossip about the register's own chain. It may check hundreds of signatures.
    pub fn hear(&self, from: NodeId, message: bytes::Bytes, now: Now) -> Effects {
        let forged = Admission::Decided(Decision::Refused(Reason::BadSignature));
        let is_honest = match borsh::from_slice(&message) {
            Ok(Gossip::Act(act)) => {
                let is_known = self.pools.lock().acts.contains(&act);
                is_known || self.take_act(&act, now.clock.unix_ms(), false) != forged
            }
            Ok(Gossip::Changes(mut changes)) if changes.len() <= ChangePool::MAX_RELAYED => {
                let board = self.board();
                changes.retain(|change| {
                    board.state.allows(&change.body).is_ok()
                        && !self.pools.lock().changes.contains(change)
                });
                changes.iter().all(|change| self.take_change(change, false) != forged)
            }
            _ => false,
        };
        let liars = (!is_honest).then_some(from).into_iter().collect();
        Effects { wake_board: is_honest, liars, ..Effects::default() }
    }

    /// Whether an act or a change waits for a block. Only then does the driver need to call [`RegisterCore::tick`].
    pub fn is_waiting(&self) -> bool {
        let pools = self.pools.lock();
        !(pools.acts.is_empty() && pools.changes.next().next().is_none())
    }

    /// Relays what this server has accepted, and repeats it until it is decided.
    pub fn tick(&self, now: Now) -> Effects {
        let (mut pools, board, clock_ms) = (self.pools.lock(), self.board(), now.clock.unix_ms());
        pools.acts.retain(|act| {
            !Deadline::of(&board.state, act).is_some_and(|deadline| deadline.stops_leader(clock_ms))
        });
        let mut send = pools.acts.relay(now.steady);
        send.extend(pools.changes.relay(now.steady));
        Effects { wake_board: !send.is_empty(), send, ..Effects::default() }
    }

    /// Says which prekeys this server holds. It must then [offer](Self::offer_prekeys) them while a series runs, since it
    /// votes for no call that takes another. With `None` it votes for any.
    pub fn note_held_prekeys(&self, keys: Option<Vec<BoxKey>>) {
        *self.held_prekeys.lock() = keys;
    }

    /// Whether `act` is a call that would take a prekey which this server has lost. A round with T+1 such keys never opens.
    pub(super) fn takes_lost_prekey(&self, state: &RegisterState, act: &SignedAct) -> bool {
        let posted = self.register.as_server(self.me).and_then(|me| state.prekeys(me));
        match (&act.body, posted.and_then(|it| it.keys.first()), &*self.held_prekeys.lock()) {
            (Act::Call(_), Some(oldest), Some(held)) => !held.contains(oldest),
            _ => false,
        }
    }

    /// Pools a list of this server's prekeys, oldest first, unless the board has just these. The next tick relays it.
    pub fn offer_prekeys(&self, mut keys: Vec<BoxKey>) -> Effects {
        let (state, server) = (self.state(), self.register.as_server(self.me));
        let Some((server, posted)) = server.zip(server.and_then(|me| state.prekeys(me))) else {
            return Effects::default();
        };
        self.note_held_prekeys(Some(keys.clone()));
        // A call may have taken a key since the driver read them.
        for round in state.live_rounds() {
            keys.retain(|&key| round.node(self.me).and_then(|me| me.box_key) != Some(key));
        }
        keys.truncate(MAX_PREKEYS);
        if keys == posted.keys {
            return Effects::default();
        }
        let act = Act::Prekeys { server, calls: state.calls(), serial: posted.serial, keys };
        let admission = self.take_act(&act.sign(self.register.id(), &self.key), 0, true);
        if admission != Admission::Accepted {
            // The board limits a server's lists, and only a further call makes room for another.
            self.note_held_prekeys(None);
        }
        Effects { wake_board: admission == Admission::Accepted, ..Effects::default() }
    }
}
