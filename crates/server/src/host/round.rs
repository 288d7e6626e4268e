//! Starting one round from its folder, on what the host lends it.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use parmix_board::{Config, Port, Timeouts};
use parmix_core::{Core, Event, Now, Setup, job::JobError, worker::Honest};
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{Consent, Roll, Signed, State, federation::round_name};
use parmix_store::{Alarm, DiskInputs};
use tokio::{
    sync::mpsc,
    task::{JoinSet, spawn_blocking},
};

use super::{board_app::BoardApp, retiring, wiring::Wiring};
use crate::{
    Error,
    clock::{Clock, RoundClock},
    disk::Files,
    folder::{Joined, RoundFolder},
    http::{self, Served, Site},
    memory::Budget,
    node::{Driver, Events, Inboxes, Meters, Mirror, Mixing, Node, Results, WatchedLedger},
    peers::SharedPeers,
    threads::Threads,
    transfer::{self, Arriving, Fetcher},
};

type Wire = dyn Fn(&Joined) -> Box<dyn Wiring> + Send + Sync;

/// What all the rounds of a host share.
pub(super) struct Resources {
    pub(super) clock: Arc<Clock>,
    pub(super) threads: Arc<Threads>,
    /// How many threads a round gets for sockets and timers.
    pub(super) io_threads: usize,
    pub(super) budget: Budget,
    pub(super) port: Port,
    pub(super) site: Arc<Site>,
    pub(super) wire: Box<Wire>,
    pub(super) print_events: bool,
}

/// A round's tasks, which end when this is dropped.
pub(super) struct RunningRound {
    node: Arc<Node>,
    folder: RoundFolder,
    tasks: JoinSet<Result<(), Error>>,
    failures: mpsc::UnboundedReceiver<Error>,
}

impl RunningRound {
    pub(super) fn start(
        folder: &RoundFolder,
        joined: Joined,
        roll: Arc<Roll>,
        alarm: Alarm,
        resources: &Resources,
        wiring: &dyn Wiring,
        has_shed_secret: Arc<AtomicBool>,
    ) -> Result<Self, Error> {
        let Joined { round, me, key_seed, round_secret, settings } = joined;
        let addresses = settings.addresses(&round);
        let (server, key) = (round.as_server(me), SigningKey::from_seed(&key_seed));
        let files =
            Files::open(&folder.data_dir(), &folder.journal_dir()).map_err(JobError::Disk)?;
        let (budget, scratch) = (resources.budget, folder.inputs_dir());
        let inputs = DiskInputs::create(&scratch, &round, budget.indexes(), alarm.clone())?;
        let files = Arc::new(files.with_cache(budget.blobs()));
        let setup = Setup {
            state: State::with_store(round.clone(), inputs),
            roll,
            me,
            key: key.clone(),
            has_worker: server.is_some() && round_secret.is_some(),
            remix_after_ms: wiring.remix_after_ms(),
        };
        let core = Arc::new(Core::start(setup, files.clone()).map_err(JobError::Disk)?);
        let ledger = Arc::new(WatchedLedger::new(core.ledger()));
        let worker = server.zip(round_secret).map(|(me, secret)| {
            let honest = Honest::new(me, secret, core.ledger(), files.clone());
            wiring.worker(honest, core.clone(), files.clone())
        });
        let clock = RoundClock::start(resources.clock.clone());
        for consent in folder.kept_consents()? {
            take_consent(&core, consent, clock.now());
        }
        let has_lost_votes = folder.note_lost_journal()?;
        let events = Arc::new(Events::new(round.id(), resources.print_events));
        let (inboxes, unread) = Inboxes::new(core.clone(), files.clone(), clock.clone());
        let gossip_received = inboxes.received.clone();
        let (fatal, failures) = mpsc::unbounded_channel();
        let board_app = BoardApp {
            core: core.clone(),
            clock: clock.clone(),
            ledger: ledger.clone(),
            files: files.clone(),
            events: events.clone(),
            inboxes,
            fatal,
        };
        let config = Config {
            committee: round.committee().clone(),
            tolerate: round.manifest().tolerate.into(),
            me,
            key_seed,
            port: resources.port.clone(),
            peers: addresses.iter().map(|peer| peer.board.clone()).collect(),
            journal_dir: folder.journal_dir(),
            data_dir: folder.data_dir(),
            blank_until_ms: round.manifest().times.blank_until_ms(),
            clock_offset_ms: resources.clock.offset_ms.clone(),
            timeouts: Timeouts::default(),
        };
        let board = wiring.board(config, Arc::new(board_app))?;

        let peers = Arc::new(SharedPeers::new(core.clone(), clock.clone()));
        let name = round_name(round.manifest().nonce);
        let addresses = addresses.into_iter().map(|peer| format!("{}/rounds/{name}", peer.blobs));
        let arriving = Arriving::new(budget.downloads(), scratch.clone());
        let fetcher =
            Fetcher::new(&round, me, &key, addresses, peers.clone(), files.clone(), arriving);
        let (fetcher, threads) = (Arc::new(fetcher.map_err(Error::Start)?), &resources.threads);
        let results = Arc::new(Results {
            ledger: ledger.clone(),
            files: files.clone(),
            fetcher: fetcher.clone(),
            threads: threads.clone(),
            events: events.clone(),
            meters: Meters { board: board.clone(), gossip_received, fetcher: fetcher.clone() },
            answers: Default::default(),
            published: Default::default(),
            tallies_differ: Default::default(),
            mirror: Mirror::new(
                ledger.clone(),
                board.clone(),
                files.clone(),
                fetcher.clone(),
                threads.clone(),
                peers.clone(),
                (scratch, budget, wiring.remix_after_ms()),
            ),
        });
        let driver = Arc::new(Driver {
            core: core.clone(),
            ledger: ledger.clone(),
            board: board.clone(),
            files: files.clone(),
            fetcher: fetcher.clone(),
            clock,
            events: events.clone(),
            turned_away: Default::default(),
            tick_soon: Default::default(),
            plan_soon: Default::default(),
        });
        let node = Arc::new(Node {
            me,
            key,
            has_worker: worker.is_some(),
            has_lost_votes,
            folder: folder.clone(),
            clock: resources.clock.clone(),
            budget,
            core,
            ledger,
            board,
            files,
            fetcher,
            turned_away: driver.turned_away.clone(),
            driver,
            peers,
            results,
            wait: Default::default(),
        });

        let mut tasks = JoinSet::new();
        node.driver.start(unread, &mut tasks);
        tasks.spawn(watch_stores(alarm));
        tasks.spawn(watch_consent(folder.clone(), node.clone()));
        tasks.spawn(retry_unreadable(node.clone()));
        tasks.spawn(node.clone().log_trouble());
        let may_extend = server.is_some() && round.manifest().times.auto_extend_ms > 0;
        if may_extend && resources.site.has_proxy() {
            tasks.spawn(node.clone().watch_proxy());
        }
        tasks.spawn(node.fetcher.clone().run());
        tasks.spawn(node.results.clone().run(settings.mirror, settings.verify));
        let mixing = worker.map(|worker| {
            Arc::new(Mixing {
                shuffle_rate: Default::default(),
                driver: node.driver.clone(),
                ledger: node.ledger.clone(),
                worker: Some(worker).into(),
                fetcher: node.fetcher.clone(),
                threads: threads.clone(),
                events,
            })
        });
        tasks.spawn(retiring::say_archived(node.clone()));
        tasks.spawn(retiring::destroy_secret(node.clone(), mixing.clone(), has_shed_secret));
        if let Some(mixing) = mixing {
            tasks.spawn(mixing.clone().prepare());
            tasks.spawn(mixing.run());
        }
        tracing::info!(node = %me, "running");
        Ok(Self { node, folder: folder.clone(), tasks, failures })
    }

    /// What the round answers on the public port, and on the port where nodes fetch blobs.
    pub(super) fn routes(&self, wiring: &dyn Wiring, site: &Site) -> Served {
        let (node, round) = (&self.node, self.node.round().clone());
        let public = wiring.public(http::router(node, self.folder.clone(), site), node);
        let blobs =
            transfer::router(node.core.clone(), node.files.clone(), node.fetcher.arriving());
        Served { round, node: node.clone(), public, blobs: wiring.blobs(blobs, node) }
    }

    /// Returns when the round can no longer keep its promises on this node.
    pub(super) async fn failed(&mut self) -> Error {
        loop {
            tokio::select! {
                Some(ended) = self.tasks.join_next() => {
                    if let Err(error) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                        return error;
                    }
                }
                Some(error) = self.failures.recv() => return error,
                error = self.node.board.failed() => return error.into(),
            }
        }
    }
}

/// Request handlers may still hold the node, so its board would not stop by itself.
impl Drop for RunningRound {
    fn drop(&mut self) {
        self.tasks.abort_all();
        self.node.board.stop();
    }
}

/// Ends the run once the inputs or the roll cannot be read. Until then the ledger leaves undecided whatever depends
/// on them.
async fn watch_stores(alarm: Alarm) -> Result<(), Error> {
    loop {
        alarm.check()?;
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

/// Takes back each blob that could not be read, as soon as it can be.
async fn retry_unreadable(node: Arc<Node>) -> Result<(), Error> {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let files = node.files.clone();
        if spawn_blocking(move || files.retry_unreadable()).await? {
            node.fetcher.review();
        }
    }
}

/// Picks up a consent that `parmix extend` left in the folder. It may not have reached this node, and only here is it
/// known to be the operator's own.
async fn watch_consent(folder: RoundFolder, node: Arc<Node>) -> Result<(), Error> {
    while !node.ledger.snapshot().progress.closed() {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let folder = folder.clone();
        // A read that fails is tried again, and is no reason to stop the node.
        for consent in spawn_blocking(move || folder.kept_consents()).await?.unwrap_or_default() {
            take_consent(&node.core, consent, node.driver.clock.now());
        }
    }
    Ok(())
}

/// Nobody waits for the answer, and an extension that it completes is saved before any vote.
fn take_consent(core: &Core, consent: Signed<Consent>, now: Now) {
    drop(core.handle(Event::OwnConsent(consent), now));
}
