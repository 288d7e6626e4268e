//! An issuer who changes the roll while members vote, and the members whom that concerns.

use parmix_core::ledger::{Admission, Decision};
use parmix_crypto::{Digest, MemberId, sign::SigningKey};
use parmix_protocol::{Action, Change, IssuerId, Reason, Stamp};

use super::{World, setup::ISSUER_SEED};
use crate::scenario::{CLOSE_MS, CUTOFF_MS, DRIFT_MS, OPEN_MS, TOLERANCE_MS};

const ASK_AGAIN_MS: u64 = 40;
const GIVE_UP_MS: u64 = CUTOFF_MS + 20_000;

/// The key that the issuer gives a member in place of the one on the roll.
pub(super) fn new_key(member: MemberId) -> SigningKey {
    SigningKey::from_seed(&Digest::tagged("a new key", &[&member.0.to_le_bytes()]).0)
}

impl World {
    /// Each change races with a ballot under the old key. Most come near the close or the cutoff, on either side.
    pub(super) fn plan_changes(&mut self) {
        let (count, on_roll) = (self.scenario.changed_members, self.setup.members.len() as u32);
        for number in 0..count {
            let is_late = number % 4 == 3;
            let member = MemberId(if is_late { on_roll + number } else { on_roll - 1 - number });
            let action = if number % 4 == 2 {
                Action::Revoke
            } else if is_late {
                // Every second late member is the one before, added at another desk.
                let pseudonym = u128::from(number / 8).to_le_bytes();
                Action::Add { key: new_key(member).public(), pseudonym, earlier: 0 }
            } else {
                Action::Issue(new_key(member).public())
            };
            let stamp = Some(Stamp { stage: 0, request: u128::from(number).to_le_bytes() });
            let change = Change { stamp, member, issuer: IssuerId(0), version: 0, action };
            let edge_ms = if number / 12 % 2 == 0 { CUTOFF_MS } else { CLOSE_MS };
            let (from_ms, to_ms) = match number % 3 {
                0 => (OPEN_MS / 2, CUTOFF_MS),
                1 => (edge_ms - 600, edge_ms),
                _ => (edge_ms - 1500, edge_ms + 2 * TOLERANCE_MS),
            };
            let (at_ms, server) =
                (self.dice.between(from_ms, to_ms), self.dice.below(self.scenario.servers));
            if !is_late {
                self.add_changed_client(member, 0, (at_ms - 100, at_ms + 300));
            }
            self.after(at_ms, move |world| world.send_change(change, server, at_ms));
        }
    }

    /// Asks the servers in turn until an honest one has decided. The member uses a new key at once.
    fn send_change(&mut self, change: Change, server: usize, first_sent_ms: u64) {
        let votes = self.nodes[server].process.as_ref().is_some_and(|it| it.votes);
        if votes && self.is_awake(server) {
            let line = self.setup.founded.register().line().as_round();
            let signed = change.sign(line, &SigningKey::from_seed(&ISSUER_SEED));
            match self.process(server).register.admit_change(&signed) {
                Admission::Decided(Decision::Input(_)) => {
                    let in_time = first_sent_ms <= self.watch.cutoff_ms() + TOLERANCE_MS + DRIFT_MS;
                    assert!(in_time, "a change first sent at {first_sent_ms} ms is on the board");
                    self.count("change made");
                    if change.action != Action::Revoke {
                        self.add_changed_client(change.member, 1, (self.now_ms, self.now_ms));
                    }
                    return;
                }
                Admission::Decided(Decision::Refused(reason)) => {
                    self.watch.refuses_change(&signed);
                    // It is signed again once the round has opened, and is of no use after the seal.
                    if reason == Reason::OtherStage && signed.stage() == Some(0) {
                        let stamp = change.stamp.map(|stamp| Stamp { stage: 1, ..stamp });
                        return self.send_change(Change { stamp, ..change }, server, first_sent_ms);
                    }
                    return self.count("change refused");
                }
                _ => self.tick_ledger(server),
            }
        }
        if self.now_ms < GIVE_UP_MS {
            let next = (server + 1) % self.scenario.servers;
            self.after(ASK_AGAIN_MS, move |world| world.send_change(change, next, first_sent_ms));
        }
    }
}
