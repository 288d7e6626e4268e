//! What a node puts on a register's chain: the acts that its folder holds, and its prekeys.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    fs,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parmix_core::ledger::Admission;
use parmix_protocol::register::{Listed, SignedAct, Standing};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use super::live_rounds::LiveRounds;
use crate::{Error, exchange::Exchange, folder::FolderError, node::RegisterNode};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A folder's time of change may be this coarse, so a second change soon after the first need not move it.
const COARSEST_STAMP: Duration = Duration::from_secs(2);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// What shows that a folder has changed. Some file systems keep no time of change for one.
#[derive(PartialEq, Eq)]
struct Stamp {
    changed_at: Option<SystemTime>,
    names: BTreeSet<OsString>,
}

impl Stamp {
    fn of(dir: &Path) -> Option<Self> {
        let changed_at = fs::metadata(dir).and_then(|dir| dir.modified()).ok();
        let names = fs::read_dir(dir).ok()?.flatten().map(|entry| entry.file_name()).collect();
        Some(Self { changed_at, names })
    }

    fn is_recent(&self) -> bool {
        self.changed_at.is_some_and(|at| at.elapsed().is_ok_and(|age| age < COARSEST_STAMP))
    }
}

/// Posts each act in the folder until the board has decided it. The operator's commands only write there.
pub(super) async fn post(node: Arc<RegisterNode>, rounds: Arc<LiveRounds>) -> Result<(), Error> {
    let (dir, mut blocks) = (node.folder.path().join("acts"), node.subscribe());
    let (mut read_at, mut undecided) = (None, Vec::new());
    let mut looked = tokio::time::Instant::now() - LOOK_EVERY;
    loop {
        let stamp = Stamp::of(&dir);
        if stamp != read_at && looked.elapsed() >= LOOK_EVERY {
            looked = tokio::time::Instant::now();
            match block_in_place(|| read(&node, &rounds)) {
                Ok(acts) => (undecided, read_at) = (acts, stamp.filter(|it| !it.is_recent())),
                Err(error) => {
                    tracing::warn!(%error, "cannot read the operator's approvals");
                    sleep(TRY_AGAIN_AFTER).await;
                }
            }
        }
        if undecided.is_empty() {
            sleep(LOOK_EVERY).await;
            continue;
        }
        blocks.mark_unchanged();
        if node.caught_up() {
            undecided.retain(|act| match node.core.admit_act(act, node.clock.now_ms()) {
                Admission::Decided(_) => false,
                Admission::Accepted => {
                    node.wake();
                    true
                }
                Admission::Wait | Admission::Retry(_) => true,
            });
        }
        let _ = timeout(LOOK_EVERY / 2, blocks.changed()).await;
    }
}

fn read(node: &RegisterNode, rounds: &LiveRounds) -> Result<Vec<SignedAct>, FolderError> {
    // An operator may approve a round after the board has, and the round then takes its secret.
    for round in rounds.all() {
        node.folder.begin_round(round.ledger.round())?;
    }
    let entries = if node.server().is_some() { node.folder.acts_to_post()? } else { Vec::new() };
    Ok(entries.iter().filter_map(|entry: &Bytes| SignedAct::parse(entry).ok()).collect())
}

/// Follows the node's plan as soon as the board has caught up, since it may hold approvals that the node has lost.
pub(super) async fn take_back_approvals(
    node: Arc<RegisterNode>,
    exchange: Arc<Exchange>,
) -> Result<(), Error> {
    while !node.caught_up() {
        sleep(LOOK_EVERY / 5).await;
    }
    // Tidying tries again, and logs its failures.
    drop(block_in_place(|| exchange.follow_plan()));
    Ok(())
}

/// Keeps fresh box keys on the board while a series is approved, so that the chair's call needs nothing of this server.
pub(super) async fn offer_prekeys(node: Arc<RegisterNode>) -> Result<(), Error> {
    if node.server().is_none() {
        return Ok(());
    }
    loop {
        // A node that is behind would destroy the key of a round that it has yet to hear of. No call follows a successor.
        while !node.caught_up() && node.successor().is_none() {
            sleep(LOOK_EVERY / 10).await;
        }
        let (state, successor) = (node.core.state(), node.successor());
        let is_running = |it: &Listed| it.is_series && it.standing == Standing::Approved;
        let offered = block_in_place(|| {
            if !state.listed().iter().any(is_running) || successor.is_some() {
                node.core.note_held_prekeys(Some(Vec::new()));
                return node.folder.destroy_prekeys();
            }
            let keys = node.folder.prekeys()?;
            node.carry_out(&node.core.offer_prekeys(keys));
            Ok(())
        });
        match offered {
            Ok(()) => {
                // No section tells of a successor.
                while timeout(LOOK_EVERY, node.section_after(state.height())).await.is_err()
                    && node.successor() == successor
                {}
            }
            Err(error) => {
                node.core.note_held_prekeys(None);
                tracing::warn!(%error, "cannot renew this server's prekeys");
                sleep(TRY_AGAIN_AFTER).await;
            }
        }
    }
}

#[test]
fn a_new_act_is_noticed_in_a_folder_whose_time_stands_still() -> std::io::Result<()> {
    let dir = tempfile::tempdir()?;
    let stamp = || {
        let stopped = fs::File::open(dir.path())?.set_modified(SystemTime::UNIX_EPOCH);
        stopped.map(|()| Stamp::of(dir.path()))
    };
    let before = stamp()?;
    assert!(stamp()? == before);
    fs::write(dir.path().join("approval"), b"")?;
    assert!(stamp()? != before);
    Ok(())
}
