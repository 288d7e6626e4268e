//! The end of a round's secret (spec 3.18). It follows the board, and no clock has a say.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use parmix_core::{Event, disk::Disk};
use parmix_protocol::{Progress, Statement};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Error,
    node::{Mixing, Node},
};

/// A statement may be lost on its way, or the board may lack a quorum.
const SAY_AGAIN_AFTER: Duration = Duration::from_secs(2);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// Says on the board that this server holds the record, whenever that is true and the board lacks its word.
///
/// It takes no round secret, so a server that was retired by hand still helps the others to retire.
pub(super) async fn say_archived(node: Arc<Node>) -> Result<(), Error> {
    let Some(me) = node.server().filter(|_| node.round().manifest().version > 3) else {
        return Ok(());
    };
    let mut verified = node.results.mirror.verified_to();
    loop {
        let end_height = *verified.borrow_and_update();
        let progress = node.ledger.snapshot().progress;
        if progress.is_key_retired() {
            return Ok(());
        }
        let is_due = |_: &u64| {
            progress.end_height() == end_height
                && !progress.archived_by().contains(&me)
                && holds_record(&node, &progress)
        };
        let Some(end_height) = end_height.filter(is_due) else {
            tokio::select! {
                _ = verified.changed() => {}
                () = sleep(SAY_AGAIN_AFTER) => {}
            }
            continue;
        };
        if let Some(signed) = node.sign(Statement::Archived { end_height }) {
            node.driver.handle(Event::Statement(signed))?;
        }
        sleep(SAY_AGAIN_AFTER).await;
    }
}

/// A blob may have been found damaged since the record was verified.
fn holds_record(node: &Node, progress: &Progress) -> bool {
    progress.record_blobs().iter().all(|held| node.files.holds(held.blob))
}

/// Destroys the round secret once the board has retired its key.
///
/// The round is not started again for that, as it is after `parmix retire`: every server would drop its readers at the
/// same moment, just after the result.
pub(super) async fn destroy_secret(
    node: Arc<Node>,
    mixing: Option<Arc<Mixing>>,
    has_shed_secret: Arc<AtomicBool>,
) -> Result<(), Error> {
    let mut blocks = node.ledger.subscribe();
    if blocks.wait_for(|now| now.progress.is_key_retired()).await.is_err() {
        return Ok(());
    }
    if node.folder.knows_of_fork() {
        return Ok(());
    }
    mixing.inspect(|mixing| mixing.drop_worker());
    has_shed_secret.store(true, SeqCst);
    // The record is served whether or not the secret can be destroyed.
    loop {
        let folder = node.folder.clone();
        match spawn_blocking(move || folder.follow_retired_key()).await? {
            Ok(()) => return Ok(()),
            Err(error) => {
                tracing::error!(%error, "cannot destroy the round secret or its backup; trying again in a minute")
            }
        }
        sleep(TRY_AGAIN_AFTER).await;
    }
}
