//! Offers a decryption share with one false point before anyone else, and gives a false share of the
//! coin.

use parmix_core::job::{Job, JobError};
use parmix_crypto::{Digest, coin, hazmat};
use parmix_protocol::{Progress, Statement, Task};

use super::{Liar, Lie, Said};

pub struct BadShare;

impl Lie for BadShare {
    fn grabs(&self, task: Task) -> bool {
        matches!(task, Task::Share { .. })
    }

    fn does(&self, liar: &Liar, job: &Job, progress: &Progress) -> Said {
        let Some(keys) = progress.keygen().keys() else { return Ok(None) };
        let key_share = || liar.honest.key_share(progress);
        let statement = match *job {
            Job::Coin => {
                Statement::Coin(coin::share(keys, key_share()?, &Digest::of(b"another seal"))?)
            }
            Job::Share { batch } => {
                let task = Task::Share { batch };
                let mix = progress.mix().ok_or(JobError::NotDue)?;
                let rows = liar.load(mix, task)?;
                let share =
                    hazmat::bad_share(mix.track_of(batch).keys(), key_share()?, batch, &rows)?;
                Statement::Offer(
                    mix.new_offer(task, vec![liar.store(&share)?]).ok_or(JobError::NotDue)?,
                )
            }
            _ => return Ok(None),
        };
        Ok(Some(vec![statement]))
    }
}
