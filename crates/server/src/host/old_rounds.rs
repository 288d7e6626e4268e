//! Keeping the rounds of version 3. Each had a board to itself, so no register serves or mends them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parmix_record::folder::ROLL;
use tokio::{
    sync::watch,
    task::{JoinSet, block_in_place},
    time::sleep,
};

use super::{
    Resources,
    finished::{Finished, Source},
    own_board::OwnBoard,
    own_copy::OwnCopy,
};
use crate::{
    Error,
    exchange::{Link, OldRound},
    folder::{RoundFolder, RoundState, Settings},
};

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// The first and the longest pause before peers are asked again.
const PAUSES: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(30));

/// Serves every such round, also one that is restored while the node runs.
pub(super) async fn serve_all(
    resources: Arc<Resources>,
    links: Arc<[Link]>,
    settings: Settings,
) -> Result<(), Error> {
    let (mut seen, mut tasks) = (BTreeSet::new(), JoinSet::new());
    loop {
        for folder in block_in_place(|| resources.folder.rounds()).unwrap_or_default() {
            if !seen.contains(&folder.id()) && folder.was_approved().unwrap_or(false) {
                seen.insert(folder.id());
                tasks.spawn(serve(resources.clone(), folder, links.clone(), settings.clone()));
            }
        }
        tokio::select! {
            Some(ended) = tasks.join_next() => ended??,
            () = sleep(LOOK_EVERY) => {}
        }
    }
}

/// Whether a round is kept here and has no register. A restored round has none until its files show one.
fn may_be_old(folder: &RoundFolder) -> bool {
    folder.state() != RoundState::Removed && folder.register().is_none()
}

async fn serve(
    resources: Arc<Resources>,
    folder: RoundFolder,
    links: Arc<[Link]>,
    settings: Settings,
) -> Result<(), Error> {
    let (board, has_files) = (Arc::new(OwnBoard::new(settings)), watch::Sender::new(false));
    let mut files = has_files.subscribe();
    let serving = async {
        if files.wait_for(|&has_files| has_files).await.is_err() {
            return Ok(());
        }
        let (folder, source) = (folder.clone(), Source::OwnBoard(board.clone()));
        Finished { resources, folder, source }.serve(None).await
    };
    let mending = async {
        while may_be_old(&folder) {
            mend(&folder, &links, &board, &has_files).await;
            // A reading may yet find the roll damaged, and set it aside.
            while folder.state() != RoundState::Removed && folder.path().join(ROLL).exists() {
                sleep(LOOK_EVERY).await;
            }
            sleep(PAUSES.0).await;
        }
        Ok(())
    };
    tokio::try_join!(serving, mending).map(drop)
}

/// Asks each peer for what this copy lacks, until all have given what they have. It rests while the node has a verdict on the record.
async fn mend(
    folder: &RoundFolder,
    links: &[Link],
    board: &OwnBoard,
    has_files: &watch::Sender<bool>,
) {
    let (mut copy, verdict) = (OldRound::new(folder.clone()), OwnCopy::file(folder));
    let roll = folder.roll_file();
    has_files.send_replace(copy.has_files());
    let (mut unasked, mut warned, mut pause) = (Vec::from_iter(links), BTreeSet::new(), PAUSES.0);
    while !unasked.is_empty() {
        for link in std::mem::take(&mut unasked) {
            // The verdict goes if the blocks turn out to be cut short.
            while *has_files.borrow() && verdict.exists() && roll.exists() {
                sleep(LOOK_EVERY).await;
            }
            if !may_be_old(folder) {
                return;
            }
            if let Err(error) = copy.fetch_from(link).await {
                if !*has_files.borrow() && pause == PAUSES.1 && warned.insert(link.peer) {
                    tracing::warn!(peer = %link.peer, "cannot fetch round {:.12}: {error}", folder.id());
                }
                unasked.push(link);
            }
            board.note_height(copy.height());
            has_files.send_replace(copy.has_files());
        }
        sleep(pause).await;
        pause = PAUSES.1.min(2 * pause);
    }
}
