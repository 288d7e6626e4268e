//! Giving assurances that the round is open, and gathering T + 1 for members' pages (spec: Assurances).

use std::collections::VecDeque;

use parmix_crypto::Digest;
use parmix_protocol::{
    Assurance, Signed,
    assurance::{self, HANDED_OUT_MS},
    chain::NodeId,
};

use super::{Core, Effects, Now};
use crate::gossip::{Gossip, Outgoing};

/// So many of this server's challenges may await their assurances. No page waits for an older one.
const MAX_CHALLENGES: usize = 64;

#[derive(Default)]
pub(super) struct Assurances {
    /// Whether the node had caught up at its last heartbeat.
    pub(super) caught_up: bool,
    /// Oldest first.
    challenges: VecDeque<Challenge>,
}

/// One of this server's challenges, with the assurances that it has so far.
struct Challenge {
    own: Assurance,
    by: Vec<Signed<Assurance>>,
}

impl Core {
    fn assure(&self, challenge: Digest, now: Now) -> Option<Signed<Assurance>> {
        let (round, board) = (self.ledger.round(), self.ledger.snapshot().progress);
        let me = round.as_server(self.ledger.me())?;
        let is_open = board.opening().is_some() && !board.closed() && board.ending().is_none();
        if !is_open || !self.assurances.lock().caught_up {
            return None;
        }
        let withdrawn = assurance::hash_for(&board);
        let body = Assurance { at_ms: now.clock.unix_ms(), withdrawn, challenge };
        Some(Signed::new(round.id(), me, &self.key, body))
    }

    pub(super) fn send_challenge(&self, root: Digest, now: Now) -> Option<Effects> {
        let own = self.assure(root, now)?;
        let mut assurances = self.assurances.lock();
        if assurances.challenges.len() == MAX_CHALLENGES {
            assurances.challenges.pop_front();
        }
        assurances.challenges.push_back(Challenge { own: own.body, by: Vec::new() });
        drop(assurances);
        let send = vec![Outgoing::to_all(Gossip::Challenge(root))];
        Some(Effects { send, assured: self.add_assurance(own), ..Effects::default() })
    }

    pub(super) fn hear_challenge(&self, from: NodeId, root: Digest, now: Now) -> Option<Outgoing> {
        Some(Outgoing { to: Some(from), gossip: Gossip::Assurance(self.assure(root, now)?) })
    }

    /// Returns whether an honest node could have sent it. One that is of no use is not checked, as most come too late.
    pub(super) fn hear_assurance(
        &self,
        from: NodeId,
        signed: Signed<Assurance>,
        now: Now,
        effects: &mut Effects,
    ) -> bool {
        if from != signed.server.into() {
            return false;
        }
        let is_wanted = self.assurances.lock().challenges.iter().any(|it| it.wants(&signed));
        if !is_wanted || signed.body.at_ms.abs_diff(now.clock.unix_ms()) > HANDED_OUT_MS {
            return true;
        }
        if signed.check(self.ledger.round()).is_err() {
            return false;
        }
        effects.assured = self.add_assurance(signed);
        true
    }

    /// Returns all those of its challenge, if it makes them T + 1.
    fn add_assurance(&self, signed: Signed<Assurance>) -> Option<Vec<Signed<Assurance>>> {
        let challenges = &mut self.assurances.lock().challenges;
        let place = challenges.iter().position(|it| it.wants(&signed))?;
        let by = &mut challenges.get_mut(place)?.by;
        by.push(signed);
        if by.len() < self.ledger.round().threshold() {
            return None;
        }
        by.sort_by_key(|signed| signed.server);
        challenges.remove(place).map(|it| it.by)
    }
}

impl Challenge {
    fn wants(&self, signed: &Signed<Assurance>) -> bool {
        let Assurance { challenge, withdrawn, .. } = signed.body;
        (challenge, withdrawn) == (self.own.challenge, self.own.withdrawn)
            && self.by.iter().all(|it| it.server != signed.server)
    }
}
