//! A round's inputs on this node's disk, and the checkpoint from which a start resumes its state.
//!
//! The checkpoint is only a cache. It has a checksum, it has one for each page that it relies on, and it names its
//! section by its hash. If any of these fails, the round is replayed from its first section.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use parmix_core::ledger::Snapshot;
use parmix_crypto::Digest;
use parmix_protocol::{
    Bookmark, Entry, Progress, Round, State, chain::Block, milestone, store::StoreError,
};
use parmix_store::{Alarm, DiskInputs, Inventory};
use parmix_system::bulk;

use super::checkpoint::{read_checked, write_checked};

/// Replaying a section costs about as much as replaying so many inputs.
const INPUTS_PER_SECTION: u64 = 16;
/// The least and the most that a start replays, in inputs. The most takes under a second.
const REPLAYED: (u64, u64) = (1 << 10, 1 << 17);
/// Another release may lay the files out in another way.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Gives the parent of the round's stored section with this number.
pub(super) type ParentOf<'a> = &'a dyn Fn(u64) -> Option<Digest>;

pub(super) struct KeptInputs {
    pub store: Arc<DiskInputs>,
    /// Goes off if the files fail.
    pub alarm: Alarm,
    path: PathBuf,
    /// The digest of the last section applied.
    tip: Mutex<Digest>,
    /// The cost of a replay up to the last checkpoint.
    saved_cost: Mutex<u64>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    release: String,
    bookmark: Bookmark,
    inventory: Inventory,
}

/// A round's checkpoint that has yet to be written.
pub(super) struct RoundCheckpoint {
    store: Arc<DiskInputs>,
    path: PathBuf,
    content: Content,
}

impl KeptInputs {
    /// The inputs in `dir`, with the latest state that they allow: at worst, that before the first section.
    ///
    /// At least one stored section follows a resumed state, so the core learns where the round stands as it always does.
    pub(super) fn open(
        dir: &Path,
        round: &Arc<Round>,
        is_live: bool,
        parent_of: ParentOf,
    ) -> Result<(Self, State), StoreError> {
        let path = dir.join("checkpoint");
        let mut alarm = Alarm::deleting(path.clone());
        let resumed = read_checked(&path).and_then(|Content { release, bookmark, inventory }| {
            if release != RELEASE || parent_of(bookmark.height + 1) != Some(bookmark.tip) {
                return None;
            }
            let store = Arc::new(DiskInputs::resume(dir, round, inventory, alarm.clone()).ok()?);
            let state =
                State::resume(round.clone(), store.clone(), &store.notes().ok()?, bookmark)?;
            let (section, inputs) = (state.height(), state.progress().inputs());
            tracing::info!(section, inputs, "round {:.12} resumes from a checkpoint", round.id());
            Some((store, state))
        });
        let (store, state) = match resumed {
            Some(resumed) => resumed,
            None => {
                if let Err(error) = alarm.check() {
                    tracing::warn!(%error, "replaying the round from its start");
                }
                alarm = Alarm::deleting(path.clone());
                // A slow download may still hold an earlier copy of a finished round, so those make no named files.
                let store = Arc::new(if is_live {
                    DiskInputs::create(dir, round, alarm.clone())?
                } else {
                    DiskInputs::scratch(dir, round)?
                });
                (store.clone(), State::with_shared_store(round.clone(), store))
            }
        };
        let saved_cost = Mutex::new(replay_cost(state.height(), state.progress()));
        Ok((Self { store, alarm, path, tip: Mutex::new(state.tip()), saved_cost }, state))
    }

    /// Notes a section that the state has just applied.
    pub(super) fn note(
        &self,
        (section, entries): (&Block, &[Entry]),
        before: &Progress,
        after: &Progress,
    ) -> Result<(), StoreError> {
        *self.tip.lock() = section.digest();
        self.store.note(&milestone(section, entries, before, after))
    }

    /// A checkpoint of the state as it is `now`, if it is time for one. No section may be applied meanwhile.
    pub(super) fn checkpoint_if_due(&self, now: &Snapshot) -> Option<RoundCheckpoint> {
        let (cost, mut saved_cost) =
            (replay_cost(now.height, &now.progress), self.saved_cost.lock());
        // The gaps double, so that a small round pays for few.
        if cost - *saved_cost < saved_cost.clamp(REPLAYED.0, REPLAYED.1) {
            return None;
        }
        // After a failed write the files may be out of step with the state.
        self.alarm.check().ok()?;
        *saved_cost = cost;
        let content = Content {
            release: RELEASE.into(),
            bookmark: Bookmark::new(now.height, *self.tip.lock(), &now.progress),
            inventory: self.store.inventory(),
        };
        Some(RoundCheckpoint { store: self.store.clone(), path: self.path.clone(), content })
    }
}

impl RoundCheckpoint {
    pub(super) fn save(&self) -> io::Result<()> {
        write_back(&self.store);
        self.store.sync()?;
        write_checked(&self.path, &self.content)
    }
}

/// Hands the inputs to the disk at the pace of bulk. A write that fails here is found when its page is read, by the page's checksum.
pub(super) fn write_back(inputs: &DiskInputs) {
    inputs.each_file(|file| drop(bulk::write_back(file)));
}

fn replay_cost(sections: u64, progress: &Progress) -> u64 {
    sections * INPUTS_PER_SECTION + u64::from(progress.inputs())
}
