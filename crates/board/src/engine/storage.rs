//! The engine's storage: its sections in memory, written behind it to the [vote log](super::vote_log).
//!
//! On a disk of its own the engine would make and remove a file for each view, and wait for ten syncs. Here its sync only
//! takes a place in the [`Outbox`], and one sync of the log serves all that has gathered.
//!
//! A vote that finds a sync under way waits for two. On a busy board most would, since each follows a certificate closely.
//! So a slow disk is left idle for a moment while only certificates wait for it.

use std::{collections::BTreeSet, mem::take, ops::RangeInclusive, sync::Arc, time::Duration};

use commonware_runtime::{
    self as runtime, Blob, BlobVersion, Handle, IoBufs, IoBufsMut, ReadOptions, WriteOptions,
};
use parmix_api::shortage::Shortage;

use super::{
    outbox::Outbox,
    vote_count::VoteCount,
    vote_log::{Changes, Sections, VoteFolder, VoteLog, numbered},
};
use crate::{error::Error, tasks::Tasks, timings::Part, watched::Watched};

/// How long to wait for a file descriptor.
const SHORTAGE_PAUSE: Duration = Duration::from_millis(20);
/// A sync that no vote waits for is put off for as long as the last one took, unless that is under the first of these. The
/// second is more than it takes to build a block and check it.
const PUT_OFF: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(50));

pub(crate) struct VoteStorage {
    state: Watched<State>,
    folder: Box<dyn VoteFolder>,
    count: VoteCount,
    outbox: Arc<Outbox>,
    tasks: Tasks,
}

#[derive(Default)]
struct State {
    sections: Sections,
    is_damaged: bool,
    /// The views whose sections differ from those that were last given to the log.
    changed: BTreeSet<u64>,
    /// How many syncs the engine has asked for, and how many of those the log has served.
    asked: u64,
    served: u64,
    /// How many it had asked for when it last cast a vote that should not wait.
    hurried: u64,
}

/// One section, which the engine takes for a file.
pub(crate) struct Section {
    storage: Arc<VoteStorage>,
    view: u64,
}

impl VoteStorage {
    /// `found` is what `folder` durably holds, or `None` if that is damaged.
    pub fn new(
        folder: Box<dyn VoteFolder>,
        found: Option<Sections>,
        count: VoteCount,
        outbox: Arc<Outbox>,
        tasks: Tasks,
    ) -> Self {
        let found = found.filter(|_| !count.is_log_short());
        let is_damaged = found.is_none();
        let state = State { sections: found.unwrap_or_default(), is_damaged, ..State::default() };
        Self { state: Watched::new(state), folder, count, outbox, tasks }
    }

    pub fn is_damaged(&self) -> bool {
        self.state.with(|state| state.is_damaged)
    }

    /// Gives up a damaged journal. The engine must not have started.
    pub async fn discard(self: Arc<Self>) -> Result<(), Error> {
        self.state.with(|state| *state = State::default());
        let tasks = self.tasks.clone();
        tasks.blocking(move || self.folder.set_aside().and_then(|()| self.count.clear())).await
    }

    /// Says that a vote waits for the syncs that have been asked for.
    pub fn hurry(&self) {
        self.state.update(|state| state.hurried = state.asked);
    }

    /// Serves the engine's syncs for as long as it runs.
    pub async fn write_behind(self: Arc<Self>) -> Result<(), Error> {
        let (mut log, mut took): (Option<VoteLog>, _) = (None, Duration::ZERO);
        loop {
            self.state.until_true(|state| state.asked > state.served).await;
            if took >= PUT_OFF.0 {
                let vote = self.state.until_true(|state| state.hurried > state.served);
                self.tasks.within(took.min(PUT_OFF.1), vote).await;
            }
            let (began, open) = (self.tasks.now(), log.filter(|log| !log.is_full()));
            let (asked, changes) =
                self.state.with(|state| (state.asked, state.take_changes(open.is_none())));
            let (storage, number) = (self.clone(), self.count.next());
            let changes = numbered(changes, number);
            let noted = move |log| storage.count.note(number).map(|()| log);
            let written = match open {
                Some(open) => {
                    open.file().simulated_delay().await;
                    self.tasks.blocking(move || noted(open.append(&changes)?)).await?
                }
                None => {
                    let log = self.begin_log(changes).await?;
                    self.tasks.blocking(move || noted(log)).await?
                }
            };
            (log, took) = (Some(written), self.tasks.since(began));
            self.tasks.spent(Part::SyncVote, began);
            self.state.update(|state| state.served = asked);
        }
    }

    /// Running out of descriptors is no reason to stop.
    async fn begin_log(self: &Arc<Self>, all: Changes) -> Result<VoteLog, Error> {
        let all = Arc::new(all);
        loop {
            let (storage, all) = (self.clone(), all.clone());
            match self.tasks.blocking(move || Ok(VoteLog::begin(&*storage.folder, &all))).await? {
                Err(Error::Disk { cause, .. }) if Shortage::behind(&*cause).is_some() => {
                    Shortage::Files.warn("open the vote journal");
                    self.tasks.sleep(SHORTAGE_PAUSE).await;
                }
                Err(error) => return Err(error),
                Ok(log) => {
                    log.file().simulated_delay().await;
                    return Ok(log);
                }
            }
        }
    }

    /// The section that the engine calls `name`, and its length. It is made if it is missing.
    pub(super) fn open(
        self: &Arc<Self>,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Section, u64, BlobVersion), runtime::Error> {
        let view = view_named(name)?;
        let len = self.state.with(|state| state.sections.entry(view).or_default().len());
        Ok((Section { storage: self.clone(), view }, len as u64, *versions.end()))
    }

    /// This goes to the log with the next sync. Nothing rests on a removal.
    pub(super) fn remove(&self, name: &[u8]) -> Result<(), runtime::Error> {
        let view = view_named(name)?;
        self.state.with(|state| {
            state.sections.remove(&view);
            state.changed.insert(view);
        });
        Ok(())
    }

    pub(super) fn names(&self) -> Vec<Vec<u8>> {
        self.state.with(|state| state.sections.keys().map(|it| it.to_be_bytes().into()).collect())
    }
}

fn view_named(name: &[u8]) -> Result<u64, runtime::Error> {
    let name = name.try_into().map_err(|_| runtime::Error::WriteFailed)?;
    Ok(u64::from_be_bytes(name))
}

impl State {
    fn take_changes(&mut self, for_new_file: bool) -> Changes {
        let mut views = take(&mut self.changed);
        if for_new_file {
            views = self.sections.keys().copied().collect();
        }
        views.into_iter().map(|view| (view, self.sections.get(&view).cloned())).collect()
    }
}

impl Section {
    fn change(&self, change: impl FnOnce(&mut Vec<u8>)) {
        self.storage.state.with(|state| {
            change(state.sections.entry(self.view).or_default());
            state.changed.insert(self.view);
        });
    }
}

impl Blob for Section {
    async fn read_at_buf(
        &self,
        offset: u64,
        len: usize,
        _: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, runtime::Error> {
        self.read_at(offset, len, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        len: usize,
        _: ReadOptions,
    ) -> Result<IoBufsMut, runtime::Error> {
        let read = |state: &mut State| {
            Some(state.sections.get(&self.view)?.get(offset as usize..)?.get(..len)?.to_vec())
        };
        self.storage.state.with(read).map(Into::into).ok_or(runtime::Error::BlobInsufficientLength)
    }

    async fn write_at(
        &self,
        offset: u64,
        bytes: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), runtime::Error> {
        let bytes = bytes.into().coalesce();
        let place = offset as usize..offset as usize + bytes.len();
        self.change(|section| {
            section.resize(section.len().max(place.end), 0);
            section.splice(place, bytes.as_ref().iter().copied());
        });
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, len: u64) -> Result<(), runtime::Error> {
        self.change(|section| section.resize(len as usize, 0));
        Ok(())
    }

    async fn sync(&self) -> Result<(), runtime::Error> {
        let ask = |state: &mut State| {
            state.asked += u64::from(!state.changed.is_empty());
            state.asked
        };
        let (asked, storage) = (self.storage.state.update(ask), self.storage.clone());
        self.storage.outbox.wait_for(async move {
            storage.state.until_true(|state| state.served >= asked).await;
            Ok(())
        });
        self.storage.outbox.room().await;
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io,
        sync::atomic::{AtomicU8, Ordering::SeqCst},
    };

    use commonware_runtime::{Runner, deterministic};

    use super::*;
    use crate::store::{File, simulated::Folder};

    /// A folder in which the first three tries to make a file find no descriptor.
    struct ShortOfFiles(Folder, AtomicU8);

    impl VoteFolder for ShortOfFiles {
        fn begin_file(&self, bytes: &[u8]) -> Result<Box<dyn File>, Error> {
            if self.1.fetch_add(1, SeqCst) < 3 {
                return Err(Error::disk("votes")(io::Error::from(rustix::io::Errno::MFILE)));
            }
            self.0.begin_file(bytes)
        }

        fn last_number(&self) -> Result<Option<u64>, Error> {
            self.0.last_number()
        }

        fn set_aside(&self) -> Result<(), Error> {
            self.0.set_aside()
        }
    }

    #[test]
    fn the_log_keeps_old_sections_through_new_files_and_a_shortage_of_descriptors() {
        deterministic::Runner::default().start(|context| async move {
            let (tasks, folder) = (Tasks::new(context), Folder::empty());
            let (outbox, old) = (Arc::new(Outbox::new(tasks.clone())), (1, b"old".to_vec()));
            let short = Box::new(ShortOfFiles(folder.clone(), 0.into()));
            let found = Some([old.clone()].into());
            let count = VoteCount::open(Box::new(folder.file("synced")), &folder).unwrap();
            let storage =
                Arc::new(VoteStorage::new(short, found, count, outbox.clone(), tasks.clone()));
            tasks.spawn(outbox.release());
            tasks.spawn(storage.clone().write_behind());
            for view in 2..500_u64 {
                let version = BlobVersion::new(0);
                let (section, ..) = storage.open(&view.to_be_bytes(), version..=version).unwrap();
                section.write_at(0, vec![view as u8; 4096], WriteOptions::SYNC).await.unwrap();
                tasks.sleep(Duration::from_millis(100)).await;
                let expected = [old.clone(), (view, vec![view as u8; 4096])].into();
                assert_eq!(folder.synced().votes(), Some(expected));
                assert!(folder.file("votes").len().unwrap() < 1 << 20);
                storage.remove(&view.to_be_bytes()).unwrap();
            }
        });
    }
}
