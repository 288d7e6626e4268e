//! Keeps a node's large writes from holding up receipts, each of which waits for several syncs of the board.

use std::{sync::Arc, time::Duration};

use parmix_protocol::Stage;
use parmix_system::bulk::{self, Urgent};
use tokio::{task::spawn_blocking, time::sleep};

use super::{followed::Followed, kept_inputs::write_back};
use crate::Error;

/// Well within the half minute after which Linux would write all of a file's dirty pages at once.
const BETWEEN_PASSES: Duration = Duration::from_secs(2);

/// While the round takes ballots, has all bulk written at a pace, and hands its unsynced files to the disk in that way.
pub(super) async fn while_voting(round: Arc<Followed>) -> Result<(), Error> {
    let mut snapshots = round.ledger.subscribe();
    let _ = snapshots.wait_for(|now| now.progress.stage() >= Stage::Intake).await;
    let passes = async {
        let _urgent = Urgent::begin();
        loop {
            sleep(BETWEEN_PASSES).await;
            let (inputs, hints) = (round.inputs.store.clone(), round.files.hint_file().file());
            let pass = move || {
                write_back(&inputs);
                hints.inspect(|file| drop(bulk::write_back(file)));
            };
            spawn_blocking(pass).await?;
        }
    };
    tokio::select! {
        biased;
        _ = snapshots.wait_for(|now| now.progress.stage() > Stage::Intake) => Ok(()),
        failed = passes => failed,
    }
}
