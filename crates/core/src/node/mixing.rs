//! Turns the mixer's plan into signed statements and a driver's assignments.

use parmix_protocol::Signed;

use super::{Assignments, Core, Effects, Now};
use crate::{
    gossip::{Gossip, Outgoing},
    mixer::Plan,
    peers::Contact,
};

impl Core {
    pub(super) fn poll_mixer(&self, contact: &Contact, now: Now) -> Assignments {
        let (round, mut effects) = (self.ledger.round(), Effects::default());
        let (Some(mixer), Some(me)) = (&self.mixer, round.as_server(self.ledger.me())) else {
            let progress = self.ledger.snapshot().progress;
            return Assignments { progress, start: Vec::new(), fetch: Vec::new(), effects };
        };
        let mut mixer = mixer.lock();
        let progress = self.ledger.snapshot().progress;
        mixer.expect(self.ledger.expected_mix());
        let Plan { fetch, start, post, early_outputs, appeal, missing } =
            mixer.poll(&progress, contact, now.steady_ms());
        drop(mixer);
        self.notices.lock().missing_blobs = missing.iter().map(|held| held.blob.digest).collect();

        if let Some(appeal) = appeal {
            effects.send.push(Outgoing::to_all(Gossip::Appeal(appeal)));
        }
        for early in early_outputs {
            effects.send.push(Outgoing::to_all(Gossip::EarlyOutput(early)));
        }
        let sign = |statement| Signed::new(round.id(), me, &self.key, statement);
        self.add_posts(post.into_iter().map(sign).collect(), &mut effects);
        Assignments { progress, start, fetch, effects }
    }
}
