//! The end of a round's secret (spec 3.18). It follows the board, and no clock has a say.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parmix_core::{Event, disk::Disk};
use parmix_crypto::RoundId;
use parmix_protocol::{Progress, register::Standing};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Error,
    folder::RoundState,
    node::{Node, RegisterNode},
};

/// A statement may be lost on its way, or the board may lack a quorum.
const SAY_AGAIN_AFTER: Duration = Duration::from_secs(2);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(60);

/// Says on the board that this node holds the record, whenever that is true and the board lacks its word.
///
/// It takes no round secret, so a server that was retired by hand still helps the others to retire.
pub(super) async fn say_archived(node: Arc<Node>) -> Result<(), Error> {
    if node.round().manifest().version == 3 || node.me.index() >= node.round().archivists() {
        return Ok(());
    }
    let mut verified = node.results.mirror.verified_to();
    loop {
        let end_height = *verified.borrow_and_update();
        let progress = node.ledger.snapshot().progress;
        if progress.is_key_retired() {
            return Ok(());
        }
        let is_due = |_: &u64| {
            progress.end_height() == end_height
                && !progress.archived_by().contains(&node.me)
                && holds_record(&node, &progress)
        };
        let Some(end_height) = end_height.filter(is_due) else {
            tokio::select! {
                _ = verified.changed() => {}
                () = sleep(SAY_AGAIN_AFTER) => {}
            }
            continue;
        };
        node.driver.handle(Event::Statement(node.sign_archived(end_height)))?;
        sleep(SAY_AGAIN_AFTER).await;
    }
}

/// A blob may have been found damaged since the record was verified. The copy of a removed round does not count, since
/// it goes as soon as the key is retired.
fn holds_record(node: &Node, progress: &Progress) -> bool {
    node.folder.state() != RoundState::Removed
        && progress.record_blobs().iter().all(|held| node.files.holds(held.blob))
}

/// Notes each round's seal. Destroys the secret of each that the board has retired, aborted or withdrawn, whether or not
/// it ever began.
pub(super) async fn destroy_secrets(node: Arc<RegisterNode>) -> Result<(), Error> {
    let mut followed = BTreeMap::new();
    loop {
        let (state, mut has_failed) = (node.core.state(), false);
        if state.height() > 0 {
            let folder = node.folder.clone();
            spawn_blocking(move || folder.note_begun()).await??;
        }
        for (position, listed) in state.listed().iter().enumerate() {
            let standing = listed.standing;
            let is_due = standing.is_final() || standing == Standing::Sealed;
            if listed.is_series || !is_due || followed.get(&position) == Some(&standing) {
                continue;
            }
            // A stored board may list an id twice, and then only its last entry counts.
            if state.standing(listed.id) != Some(listed.standing) {
                continue;
            }
            let (folder, id) = (node.folder.clone(), RoundId(listed.id));
            let follow = move || {
                // A mark that fails must not put off the end of the secret.
                let noted = folder.note_seal(id, standing);
                if standing.is_final() { folder.end_round(id, standing).and(noted) } else { noted }
            };
            match spawn_blocking(follow).await? {
                Ok(()) => drop(followed.insert(position, standing)),
                Err(error) if standing == Standing::Sealed => {
                    has_failed = true;
                    tracing::warn!(%error, "cannot note the seal of round {id:.12}; trying again in a minute");
                }
                // The record is served whether or not the secret can be destroyed.
                Err(error) => {
                    has_failed = true;
                    tracing::error!(%error, "cannot destroy the secret of round {id:.12} or its backup; trying again in a minute");
                }
            }
        }
        tokio::select! {
            () = node.section_after(state.height()) => {}
            () = sleep(TRY_AGAIN_AFTER), if has_failed => {}
        }
    }
}
