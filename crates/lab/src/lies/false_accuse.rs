//! Accuses honest servers of false offers, asks to abort, and is first with false outputs.

use parmix_core::job::{Job, JobError};
use parmix_crypto::{BatchId, decrypt};
use parmix_protocol::{Offer, Offered, Progress, Stage, Statement, Task, plaintexts::pack};

use super::{Liar, Lie, Said};

pub struct FalseAccuse;

impl Lie for FalseAccuse {
    fn grabs(&self, task: Task) -> bool {
        matches!(task, Task::Output { .. })
    }

    fn does(&self, liar: &Liar, job: &Job, progress: &Progress) -> Said {
        let &Job::Combine { batch, .. } = job else { return Ok(None) };
        Ok(Some(vec![Statement::Offer(false_output(liar, progress, batch)?)]))
    }

    /// Odd-numbered servers accuse nobody during the shuffles, so that they are still unblamed at
    /// decryption.
    fn judges(&self, liar: &Liar, offered: &Offered) -> Option<Statement> {
        let id = offered.id();
        let bides = liar.is_odd() && matches!(id.task, Task::Shuffle { .. });
        let accusation = Statement::Accuse { id, offer: offered.digest() };
        (!bides && !liar.is_liar(id.author)).then_some(accusation)
    }

    fn unprompted(&self, _: &Liar, progress: &Progress) -> Vec<Statement> {
        let abort = Statement::Abort("the others are cheating".to_owned());
        Vec::from_iter((progress.stage() == Stage::Mixing).then_some(abort))
    }
}

/// An output in which every ballot is spoiled. Its claim is the one that these plaintexts give, so only
/// the endorsements can show it false; or, from every other odd server, it is the claim of other
/// plaintexts, which only a look at the blob shows.
fn false_output(liar: &Liar, progress: &Progress, batch: BatchId) -> Result<Offer, JobError> {
    let (task, mix) = (Task::Output { batch }, progress.mix().ok_or(JobError::NotDue)?);
    let rows = liar.load(mix, task)?;
    let track = mix.track_of(batch);
    let mut plaintexts = vec![0; track.layout().size(batch) * track.form().row_len()];
    let (claim, endorsement) = decrypt::endorse(
        track.keys(),
        liar.honest.key_share(progress)?,
        batch,
        &rows,
        &plaintexts,
    )?;
    if liar.me.0 % 4 == 3 {
        parmix_crypto::hazmat::mark(&mut plaintexts)?;
    }
    let blobs = vec![liar.store(&pack(&plaintexts))?, liar.store(&track.count(&plaintexts))?];
    let offer = mix.new_offer(task, blobs).ok_or(JobError::NotDue)?;
    Ok(Offer { claim: claim.to_bytes(), endorsement, ..offer })
}
