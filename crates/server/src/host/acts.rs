//! What a node puts on a register's chain: the acts that its folder holds, and its prekeys.

use std::{fs, sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_core::ledger::Admission;
use parmix_protocol::register::{Listed, SignedAct, Standing};
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use super::live_rounds::LiveRounds;
use crate::{Error, folder::FolderError, node::RegisterNode};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A folder's time of change may be this coarse, so a second change soon after the first need not move it.
const COARSEST_STAMP: Duration = Duration::from_secs(2);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Posts each act in the folder until the board has decided it. The operator's commands only write there.
pub(super) async fn post(node: Arc<RegisterNode>, rounds: Arc<LiveRounds>) -> Result<(), Error> {
    let (dir, mut blocks) = (node.folder.path().join("acts"), node.subscribe());
    let (mut read_at, mut undecided) = (None, Vec::new());
    let mut looked = tokio::time::Instant::now() - LOOK_EVERY;
    loop {
        let changed_at = fs::metadata(&dir).and_then(|dir| dir.modified()).ok();
        if changed_at != read_at && looked.elapsed() >= LOOK_EVERY {
            looked = tokio::time::Instant::now();
            match block_in_place(|| read(&node, &rounds)) {
                Ok(acts) => {
                    let is_recent = |at: &std::time::SystemTime| {
                        at.elapsed().is_ok_and(|age| age < COARSEST_STAMP)
                    };
                    (undecided, read_at) = (acts, changed_at.filter(|at| !is_recent(at)));
                }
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

/// Keeps fresh box keys on the board while a series is approved, so that the chair's call needs nothing of this server.
pub(super) async fn offer_prekeys(node: Arc<RegisterNode>) -> Result<(), Error> {
    if node.server().is_none() {
        return Ok(());
    }
    loop {
        // A node that is behind would destroy the key of a round that it has yet to hear of.
        while !node.caught_up() {
            sleep(LOOK_EVERY).await;
        }
        let state = node.core.state();
        let is_running = |it: &Listed| it.is_series && it.standing == Standing::Approved;
        let offered = block_in_place(|| {
            if !state.listed().iter().any(is_running) {
                return node.folder.destroy_prekeys();
            }
            let keys = node.folder.prekeys()?;
            node.carry_out(&node.core.offer_prekeys(keys));
            Ok(())
        });
        match offered {
            Ok(()) => node.section_after(state.height()).await,
            Err(error) => {
                tracing::warn!(%error, "cannot renew this server's prekeys");
                sleep(TRY_AGAIN_AFTER).await;
            }
        }
    }
}
