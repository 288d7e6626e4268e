//! The handle to a board that runs on real threads, sockets and disks.

use std::{
    any::Any,
    fs, io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use bytes::Bytes;
use commonware_p2p::Address;
use commonware_runtime::{Runner, Supervisor, tokio as real};
use parking_lot::{Mutex, RwLock};
use parmix_protocol::chain::{Block, Finality, NodeId};
use tokio::sync::{oneshot, watch};

use crate::{
    app::App,
    config::Config,
    engine::{VoteCount, VoteFiles},
    error::Error,
    guard::Mark,
    health::Health,
    links::{Channel, Transport},
    mesh,
    probe::SyncDisks,
    replica::{Parts, Replica},
    store::{File, OsFile, SYNCED_FILE, Store, replace, store_again, sync_folder},
    tasks::Tasks,
    votes::Keys,
};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// What release 0.5.0 wrote and synced in a new file of votes, before the first vote.
const SECTION_HEADER_LEN: u64 = 4096;

/// Marks `journal_dir` as the journal of a key that has never voted in this round.
///
/// Never call it for a key restored from a backup: without the mark, the node takes care not to
/// contradict votes that it has forgotten. An existing journal is left as it is.
pub fn init_journal(journal_dir: &Path) -> Result<(), Error> {
    let (folder, path) = (journal_dir.join("board"), mark_path(journal_dir));
    if !path.try_exists().map_err(Error::disk(&path))? {
        fs::create_dir_all(&folder).map_err(Error::disk(&folder))?;
        // The mark appears whole or not at all, since an empty one says that the journal is lost.
        replace(&path, &draft_path(journal_dir), &Mark::encode(0))?;
    }
    sync_folder(&folder).and_then(|()| sync_folder(journal_dir))
}

/// Whether `journal_dir` says that it holds all the node's votes that still matter.
pub fn has_journal(journal_dir: &Path) -> Result<bool, Error> {
    let path = mark_path(journal_dir);
    let is_there = path.try_exists().map_err(Error::disk(&path))?;
    Ok(is_there && Mark(Box::new(OsFile::open_to_read(&path)?)).bound()?.is_some())
}

/// As [`has_journal`], and no vote that the node has synced is missing from it. Ask only while the board does not run.
pub fn has_whole_journal(journal_dir: &Path, data_dir: &Path) -> Result<bool, Error> {
    let (note, votes) = (data_dir.join(SYNCED_FILE), VoteFiles::within(journal_dir.join("board")));
    let is_short = note.try_exists().map_err(Error::disk(&note))?
        && VoteCount::open(Box::new(OsFile::open_to_read(&note)?), &votes)?.is_log_short();
    Ok(!is_short && has_journal(journal_dir)?)
}

/// The last view in the files of votes that releases up to 0.5.0 write. This program removes them at its first sync.
pub fn last_old_view(journal_dir: &Path) -> Result<Option<u64>, Error> {
    VoteFiles::within(journal_dir.join("board")).last_old_view()
}

fn mark_path(journal_dir: &Path) -> PathBuf {
    journal_dir.join("board/mark")
}

fn draft_path(journal_dir: &Path) -> PathBuf {
    journal_dir.join("board/draft")
}

/// Copies the mark and each file of votes into a new file, so that what the node reads there is on the disk.
///
/// An earlier run may have ended at a failed sync. Its bytes can still be read, and no further sync of the old
/// file would store them. The files are small.
fn renew_journal(journal_dir: &Path, votes: &VoteFiles) -> Result<(), Error> {
    let (folder, draft) = (journal_dir.join("board"), draft_path(journal_dir));
    let mark = mark_path(journal_dir);
    renew(&mark, &draft, &fs::read(&mark).map_err(Error::disk(&mark))?)?;
    let paths = votes.paths()?;
    for path in &paths {
        let bytes = if votes.is_log(path) { fs::read(path) } else { read_section(path) };
        renew(path, &draft, &bytes.map_err(Error::disk(path))?)?;
    }
    if !paths.is_empty() {
        sync_folder(&votes.folder)?;
    }
    sync_folder(&folder)
}

fn renew(path: &Path, draft: &Path, bytes: &[u8]) -> Result<(), Error> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match replace(path, draft, bytes) {
        // A node with a full disk must still serve its old rounds, and writing in place takes no room.
        Err(Error::Disk { cause, .. }) if matches!(cause.kind(), StorageFull | QuotaExceeded) => {
            let _ = fs::remove_file(draft);
            store_again(&OsFile::open(path)?, 0..bytes.len() as u64).map_err(Error::disk(path))
        }
        outcome => outcome,
    }
}

/// A file of release 0.5.0 whose first sync failed may be unreadable for good. It holds no vote, and counts as empty.
fn read_section(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).or_else(|error| {
        let holds_no_vote = fs::metadata(path)?.len() <= SECTION_HEADER_LEN;
        if holds_no_vote && fs::read(path).is_err() { Ok(Vec::new()) } else { Err(error) }
    })
}

/// A node's board. It runs until it fails, is stopped, or the last clone is dropped.
#[derive(Clone)]
pub struct Board(Arc<Handle>);

struct Handle {
    replica: Arc<RwLock<Weak<Replica>>>,
    ended: watch::Receiver<Option<Error>>,
    running: Mutex<Option<(oneshot::Sender<()>, thread::JoinHandle<()>)>>,
}

impl Board {
    /// Starts the board on threads of its own, and returns at once.
    pub fn start(config: Config, app: Arc<dyn App>) -> Result<Self, Error> {
        Self::start_over(config, app, |transport, _| transport)
    }

    /// As [`Board::start`], sending over what `wrap` makes of the network.
    pub(crate) fn start_over(
        config: Config,
        app: Arc<dyn App>,
        wrap: impl FnOnce(Box<dyn Transport>, &Arc<Keys>) -> Box<dyn Transport> + Send + 'static,
    ) -> Result<Self, Error> {
        let launch = Launch::prepare(config, app)?;
        let replica = Arc::<RwLock<Weak<Replica>>>::default();
        let (stop, stopped) = oneshot::channel();
        let (end, ended) = watch::channel(None);
        let (slot, span) = (replica.clone(), tracing::Span::current());
        let run = move || {
            let _within = span.enter();
            let error = catch_unwind(AssertUnwindSafe(|| launch.run(wrap, &slot, stopped)));
            end.send_replace(Some(error.unwrap_or_else(|panic| Error::Engine(reason(&*panic)))));
        };
        let thread = parmix_system::spawn_thread("board", run);
        let thread = thread.map_err(|error| Error::Engine(error.to_string()))?;
        Ok(Self(Arc::new(Handle { replica, ended, running: Mutex::new(Some((stop, thread))) })))
    }

    /// Tells the board that [`App::work`] may have a new answer.
    pub fn wake(&self) {
        if let Some(replica) = self.replica() {
            replica.work.notify_one();
        }
    }

    /// Sends gossip to one node or to all others. It is dropped for a node that is unreachable or
    /// has some megabytes waiting, and if longer than [`MAX_GOSSIP_BYTES`](crate::MAX_GOSSIP_BYTES).
    pub fn send(&self, to: Option<NodeId>, bytes: Bytes) {
        if let Some(replica) = self.replica() {
            let to = replica.links.others().filter(|peer| to.is_none_or(|to| to == *peer));
            replica.links.send(to, Channel::Gossip, bytes);
        }
    }

    /// As [`Board::send`] to all, for news of entries. A node that is far behind gets those in history, and not twice.
    pub fn relay(&self, bytes: Bytes) {
        if let Some(replica) = self.replica() {
            replica.links.send(replica.links.near_tip(), Channel::Gossip, bytes);
        }
    }

    /// The final block at `height` and its proof, if this node has stored it.
    pub async fn finalized(&self, height: u64) -> Option<(Arc<Block>, Finality)> {
        self.replica()?
            .blocks
            .blocking(move |blocks| blocks.store.final_block(height))
            .await
            .ok()?
    }

    /// As [`Board::finalized`], without the proof, which can be long.
    pub async fn block(&self, height: u64) -> Option<Arc<Block>> {
        self.replica()?.blocks.blocking(move |blocks| blocks.store.block_at(height)).await.ok()?
    }

    /// Whether its [`health`](Self::health) says `Voting`. This is cheap enough to ask for every request.
    pub fn is_voting(&self) -> bool {
        self.replica().is_some_and(|replica| replica.mode() == crate::Mode::Voting)
    }

    /// How the board is doing. A board that has ended is never `Voting`.
    pub fn health(&self) -> Health {
        self.replica().map(|replica| replica.health()).unwrap_or_default()
    }

    /// Waits until the board has ended, and says why.
    pub async fn failed(&self) -> Error {
        let mut ended = self.0.ended.clone();
        let error = ended.wait_for(Option::is_some).await;
        error.ok().and_then(|error| error.clone()).unwrap_or(Error::Stopped)
    }

    /// Ends the board, and waits for its threads. The app's own methods must not call this.
    pub fn stop(&self) {
        if let Some((stop, thread)) = self.0.running.lock().take() {
            drop(stop);
            let _ = thread.join();
        }
    }

    fn replica(&self) -> Option<Arc<Replica>> {
        self.0.replica.read().upgrade().filter(|_| self.0.ended.borrow().is_none())
    }
}

/// All that can be checked or opened before the board's thread starts.
struct Launch {
    config: Config,
    app: Arc<dyn App>,
    keys: Arc<Keys>,
    addresses: Vec<Address>,
    blocks: OsFile,
    synced: OsFile,
    probe: OsFile,
    /// Missing if the disk has no room for it.
    data_probe: Option<OsFile>,
}

impl Launch {
    fn prepare(config: Config, app: Arc<dyn App>) -> Result<Self, Error> {
        let keys = Arc::new(Keys::new(&config)?);
        if config.peers.len() != config.committee.keys().len() {
            return Err(Error::Config("there must be one address for each node".into()));
        }
        let addresses = config.peers.iter().map(|peer| mesh::address_of_peer(peer)).collect();
        let blocks = OsFile::open(&config.data_dir.join(crate::store::BLOCKS_FILE))?;
        let synced = OsFile::open(&config.data_dir.join(SYNCED_FILE))?;
        // A missing mark becomes an empty one, which means the same.
        OsFile::open(&mark_path(&config.journal_dir))?;
        let probe = OsFile::open(&config.journal_dir.join("board/probe"))?;
        // The library panics if it cannot open its lock file.
        OsFile::open(&config.journal_dir.join("board/.hold"))?;
        let data_probe = OsFile::open(&config.data_dir.join("board/probe")).ok();
        Ok(Self { config, app, keys, addresses, blocks, synced, probe, data_probe })
    }

    fn run(
        self,
        wrap: impl FnOnce(Box<dyn Transport>, &Arc<Keys>) -> Box<dyn Transport>,
        slot: &RwLock<Weak<Replica>>,
        stopped: oneshot::Receiver<()>,
    ) -> Error {
        let Self { config, app, keys, addresses, blocks, synced, probe, data_probe } = self;
        // The runtime locks this folder, so a second process waits here and touches nothing.
        let settings = real::Config::new()
            .with_storage_directory(config.journal_dir.join("board"))
            .with_worker_threads(2)
            .with_max_blocking_threads(16);
        real::Runner::new(settings).start(|context| async move {
            let vote_folder = Box::new(VoteFiles::within(config.journal_dir.join("board")));
            let open = async {
                renew_journal(&config.journal_dir, &vote_folder)?;
                let votes = vote_folder.read(&context).await?;
                let mark = OsFile::open(&mark_path(&config.journal_dir))?;
                let genesis = config.committee.genesis();
                let note = OsFile::open(synced.path())?;
                let count = VoteCount::open(Box::new(note), &*vote_folder)?;
                Ok((mark, votes, count, Store::open(Box::new(blocks), Box::new(synced), genesis)?))
            };
            let (mark, votes, vote_count, store) = match open.await {
                Ok(opened) => opened,
                Err(error) => return error,
            };
            let (transport, feed) =
                mesh::connect(context.child("network"), &config, &keys, addresses);
            let (transport, mark) = (wrap(transport, &keys), Mark(Box::new(mark)));
            let tasks = Tasks::real(context.child("node"));
            let probe = Arc::new(probe);
            let sync_disks = sync_probes(probe.clone(), data_probe, tasks.clone());
            let parts = Parts {
                app,
                keys,
                store,
                mark,
                vote_folder,
                votes,
                vote_count,
                sync_disks,
                transport,
                tasks: tasks.clone(),
            };
            let replica = Replica::new(&config, parts);
            feed(&replica, &tasks);
            tasks.spawn(probe_disk(probe, tasks.clone()));
            *slot.write() = Arc::downgrade(&replica);
            tokio::select! {
                error = replica.run(context.child("engine")) => error,
                _ = stopped => Error::Stopped,
            }
        })
    }
}

/// A board at rest writes nothing, so a journal's disk that failed weeks before the opening would be found
/// only then. This stops the node at once, while its operator has time.
async fn probe_disk(probe: Arc<OsFile>, tasks: Tasks) -> Result<(), Error> {
    loop {
        tasks.sleep(PROBE_INTERVAL).await;
        let probe = probe.clone();
        tasks.blocking(move || sync_probe(&probe)).await?;
    }
}

fn sync_probe(probe: &OsFile) -> Result<(), Error> {
    // Nothing is opened here, since a shortage of file descriptors is no fault of the disk.
    let written = fs::metadata(probe.path()).and_then(|_| probe.write(0, b"probe"));
    written.and_then(|()| probe.sync()).map_err(Error::disk(probe.path()))
}

/// The probes are files of their own, since a sync of the blocks or the votes could swallow the report of a failure.
fn sync_probes(journal: Arc<OsFile>, data: Option<OsFile>, tasks: Tasks) -> SyncDisks {
    let data = data.map(Arc::new);
    Box::new(move || {
        let (journal, data, tasks) = (journal.clone(), data.clone(), tasks.clone());
        let sync = move || {
            // Only the time counts here. A node with a full disk must still serve its old rounds.
            let _ = data.as_deref().map(sync_probe);
            sync_probe(&journal)
        };
        Box::pin(async move { tasks.blocking(sync).await })
    })
}

fn reason(panic: &(dyn Any + Send)) -> String {
    if let Some(refusal) = parmix_system::NoThread::behind(panic) {
        return refusal.to_string();
    }
    let text = panic.downcast_ref::<String>().map(String::as_str);
    text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a task panicked").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_section_that_is_too_short_for_a_vote_need_not_be_readable() {
        // This file has length 0, and every read of it fails with EIO.
        assert!(read_section(Path::new("/proc/self/mem")).unwrap().is_empty());
    }
}
