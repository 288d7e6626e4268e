//! Offers an output before anyone else. Its plaintexts and claim are true, but its tally counts one
//! ballot too many.

use parmix_core::job::{Job, JobError, Worker};
use parmix_protocol::{Progress, Statement, Task, tally::Tally};

use super::{Liar, Lie, Said};

pub struct FalseTally;

impl Lie for FalseTally {
    fn grabs(&self, task: Task) -> bool {
        matches!(task, Task::Output { .. })
    }

    fn does(&self, liar: &Liar, job: &Job, progress: &Progress) -> Said {
        let &Job::Combine { batch, .. } = job else { return Ok(None) };
        let mut statements = liar.honest.run(job, progress)?.statements;
        if let [Statement::Offer(offer)] = statements.as_mut_slice()
            && let Some(blob) = offer.blobs.last_mut()
        {
            let form = progress.mix().ok_or(JobError::NotDue)?.track_of(batch).form();
            let tally = liar.disk.read(*blob).and_then(|bytes| Tally::from_bytes(form, &bytes));
            let mut tally = tally.ok_or(JobError::Missing)?;
            tally.ballots += 1;
            *blob = liar.store(&tally.to_bytes())?;
        }
        Ok(Some(statements))
    }
}
