//! The rounds of one register that have begun and not finished, and how gossip finds them.

use std::{
    collections::{BTreeMap, VecDeque},
    fs, io,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use parmix_core::{
    disk::{Disk, Note},
    job::JobError,
};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Round,
    chain::{Fork, NodeId},
};
use parmix_system::durable::write_durably;

use super::{
    followed::{Common, Followed, Purpose},
    kept_inputs::ParentOf,
};
use crate::{Error, disk::note_path, folder::RegisterFolder};

/// A peer may apply the block that begins a round a moment sooner, and send its deal at once. So many of its small
/// messages wait for so long, which saves the round a repeat.
const EARLY_MESSAGES: usize = 16;
const EARLY_MESSAGE_BYTES: usize = 16 << 10;
const EARLY_BY: Duration = Duration::from_millis(250);

pub(super) struct LiveRounds {
    common: Arc<Common>,
    folder: RegisterFolder,
    tables: Mutex<Tables>,
}

#[derive(Default)]
struct Tables {
    live: BTreeMap<Digest, Arc<Followed>>,
    /// A round that has just finished still hears its peers while it copies the record.
    listening: BTreeMap<Digest, Weak<Followed>>,
    early: BTreeMap<NodeId, VecDeque<(Instant, Digest, Bytes)>>,
}

impl LiveRounds {
    pub(super) fn new(common: Arc<Common>, folder: RegisterFolder) -> Self {
        Self { common, folder, tables: Mutex::default() }
    }

    pub(super) fn get(&self, id: Digest) -> Option<Arc<Followed>> {
        self.tables.lock().live.get(&id).cloned()
    }

    pub(super) fn all(&self) -> Vec<Arc<Followed>> {
        self.tables.lock().live.values().cloned().collect()
    }

    pub(super) fn begin(
        &self,
        round: &Arc<Round>,
        parent_of: ParentOf,
    ) -> Result<Arc<Followed>, Error> {
        let (id, folder) = (round.id().0, self.folder.begin_round(round)?);
        let followed =
            Arc::new(Followed::open(&self.common, folder, round, Purpose::TakePart, parent_of)?);
        let mut early = Vec::new();
        {
            let tables = &mut *self.tables.lock();
            tables.live.insert(id, followed.clone());
            tables.listening.retain(|_, round| round.strong_count() > 0);
            tables.listening.insert(id, Arc::downgrade(&followed));
            for (&from, messages) in &tables.early {
                let own =
                    messages.iter().filter(|(at, to, _)| *to == id && at.elapsed() < EARLY_BY);
                early.extend(own.map(|(_, _, message)| (from, message.clone())));
            }
        }
        self.spread_fork(None)?;
        for (from, message) in early {
            followed.inboxes.deliver(from, message);
        }
        Ok(followed)
    }

    pub(super) fn finish(&self, id: RoundId) -> Result<Option<Arc<Followed>>, Error> {
        self.spread_fork(None)?;
        Ok(self.tables.lock().live.remove(&id.0))
    }

    pub(super) fn deliver(&self, from: NodeId, round: Digest, message: Bytes) {
        let mut tables = self.tables.lock();
        if let Some(followed) = tables.listening.get(&round).and_then(Weak::upgrade) {
            drop(tables);
            followed.inboxes.deliver(from, message);
        } else if message.len() <= EARLY_MESSAGE_BYTES {
            let early = tables.early.entry(from).or_default();
            early.push_back((Instant::now(), round, Bytes::copy_from_slice(&message)));
            if early.len() > EARLY_MESSAGES {
                early.pop_front();
            }
        }
    }

    /// A fork is the whole board's. So evidence that the board has `found`, or that any round has heard, is kept in the
    /// register's journal and given to every round, later ones too.
    pub(super) fn spread_fork(&self, found: Option<Fork>) -> Result<(), Error> {
        let (path, rounds) = (note_path(&self.folder.journal_dir(), Note::Fork), self.all());
        let evidence = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let heard = || rounds.iter().find_map(|round| round.files.note(Note::Fork));
                let new = found.map(|fork| fork.to_bytes()).or_else(|| heard().map(Vec::from));
                let Some(new) = new else { return Ok(()) };
                write_durably(&path, &new).map(|()| new)
            }
            kept => kept,
        };
        let fork: Fork = evidence.and_then(|it| borsh::from_slice(&it)).map_err(JobError::Disk)?;
        rounds.iter().try_for_each(|round| round.take_fork(fork.clone()))
    }
}
