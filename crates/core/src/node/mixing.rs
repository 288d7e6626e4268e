//! Turns the mixer's plan into signed statements and a driver's assignments.

use parmix_protocol::{Signed, Statement};

use super::{Assignments, Core, Effects, Now};
use crate::{
    fork,
    gossip::{Gossip, Outgoing},
    job::JobError,
    mixer::Plan,
    peers::Contact,
    worker::{TOO_FEW_INPUTS, one_confirmation::confirm},
};

impl Core {
    /// Confirms the mix, or aborts a round with too few inputs, for a server that lacks the round's secret. Call it now and
    /// then, while the node has caught up.
    ///
    /// Both need only the node's key, and a round may need them of more servers than have a secret left.
    ///
    /// # Errors
    /// If the disk failed, or this server has confirmed another mix.
    pub fn work_without_secret(&self) -> Result<Effects, JobError> {
        let (round, mut effects) = (self.ledger.round(), Effects::default());
        let progress = self.ledger.snapshot().progress;
        let me = round.as_server(self.ledger.me());
        let Some(me) = me.filter(|_| !fork::is_known(self.disk.as_ref())) else {
            return Ok(effects);
        };
        if progress.too_few_inputs() && progress.ending().is_none() {
            let abort = Statement::Abort(TOO_FEW_INPUTS.to_owned());
            self.add_posts(vec![Signed::new(round.id(), me, &self.key, abort)], &mut effects);
        }
        let Some(mix) = progress.mix() else { return Ok(effects) };
        for group in mix.to_confirm().iter().filter(|it| !it.confirmed_by.contains(&me)) {
            let statement =
                confirm(self.disk.as_ref(), self.ledger.round().id(), mix, group.digest)?;
            self.add_posts(vec![Signed::new(round.id(), me, &self.key, statement)], &mut effects);
        }
        Ok(effects)
    }

    pub(super) fn poll_mixer(&self, contact: &Contact, now: Now) -> Assignments {
        let (round, mut effects) = (self.ledger.round(), Effects::default());
        let (Some(mixer), Some(me)) = (&self.mixer, round.as_server(self.ledger.me())) else {
            let progress = self.ledger.snapshot().progress;
            let (start, fetch, probes) = Default::default();
            return Assignments { progress, start, fetch, probes, effects };
        };
        let mut mixer = mixer.lock();
        let last = self.ledger.snapshot().progress;
        let progress = mixer.foresee_coin(last, || self.ledger.with_waiting_coin());
        mixer.expect(self.ledger.expected_mix());
        mixer.foresee(&progress, || self.ledger.waiting_offers());
        let Plan { fetch, start, post, early_outputs, appeal, missing, probes, work_rate } =
            mixer.poll(&progress, contact, now.steady_ms());
        drop(mixer);
        self.peers.lock().presence.note_work_rate(me.into(), work_rate);
        self.notices.lock().missing_blobs = missing.iter().map(|held| held.blob.digest).collect();

        if let Some(appeal) = appeal {
            effects.send.push(Outgoing::to_all(Gossip::Appeal(appeal)));
        }
        for early in early_outputs {
            effects.send.push(Outgoing::to_all(Gossip::EarlyOutput(early)));
        }
        let sign = |statement| Signed::new(round.id(), me, &self.key, statement);
        self.add_posts(post.into_iter().map(sign).collect(), &mut effects);
        Assignments { progress, start, fetch, probes, effects }
    }
}
