//! Starting one round from its folder, on what the host lends it.

use std::{sync::Arc, time::Duration};

use parmix_board::{Config, Port, Timeouts};
use parmix_core::{
    gossip::Gossip,
    job::{JobError, Worker},
    ledger::Ledger,
    mixer::{Losses, Mixer, Plan, owed},
    worker::Honest,
};
use parmix_crypto::{ServerId, sign::SigningKey};
use parmix_protocol::{Roll, Signed, State, federation::round_name};
use parmix_store::{Alarm, DiskInputs};
use tokio::{
    sync::mpsc,
    task::{JoinSet, spawn_blocking},
};

use super::{board_app::BoardApp, wiring::Wiring};
use crate::{
    Error,
    clock::Clock,
    disk::Files,
    folder::{Joined, KEPT_AFTER_CUTOFF_MS, RoundFolder},
    http::{self, Served, Site},
    memory::Budget,
    node::{
        Events, Gossiper, Inboxes, Meters, Mirror, Mixing, Monitor, Node, Results, keep_saving,
    },
    peers::SharedPeers,
    threads::Threads,
    transfer::{self, Arriving, Fetcher},
};

const CALM_BEFORE_RETIRING_S: u32 = 3;
const ALONE_MS: u64 = 60_000;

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
    ) -> Result<Self, Error> {
        let Joined { round, me, key_seed, round_secret, settings } = joined;
        let addresses = settings.addresses(&round);
        let server = round.as_server(me);
        let files =
            Files::open(&folder.data_dir(), &folder.journal_dir()).map_err(JobError::Disk)?;
        let (budget, scratch) = (resources.budget, folder.inputs_dir());
        let inputs = DiskInputs::create(&scratch, &round, budget.indexes(), alarm.clone())?;
        let ledger = Ledger::with_state(State::with_store(round.clone(), inputs), roll, me);
        let (files, ledger) = (Arc::new(files.with_cache(budget.blobs())), Arc::new(ledger));
        let worker = server.zip(round_secret).map(|(me, secret)| {
            let honest = Honest::new(me, secret, ledger.clone(), files.clone());
            (me, wiring.worker(honest, ledger.clone(), files.clone()))
        });
        let clock = &resources.clock;
        let saving = keep_saving(&folder.data_dir(), files.clone(), ledger.clone(), clock.clone())
            .map_err(JobError::Disk)?;
        ledger.hear_consents(folder.kept_consent()?.as_slice());
        let events = Arc::new(Events::new(round.id(), resources.print_events));
        let (inboxes, unread) = Inboxes::new(&round, clock.clone());
        let gossip_received = inboxes.received.clone();
        let (fatal, failures) = mpsc::unbounded_channel();
        let board_app = BoardApp {
            ledger: ledger.clone(),
            files: files.clone(),
            events: events.clone(),
            inboxes,
            fatal,
        };
        let [key, gossip_key] = [(); 2].map(|()| SigningKey::from_seed(&key_seed));
        let config = Config {
            committee: round.committee().clone(),
            tolerate: round.manifest().tolerate.into(),
            me,
            key_seed,
            port: resources.port.clone(),
            peers: addresses.iter().map(|peer| peer.board.clone()).collect(),
            journal_dir: folder.journal_dir(),
            data_dir: folder.data_dir(),
            opens_ms: round.manifest().times.open_ms,
            clock_offset_ms: resources.clock.offset_ms.clone(),
            timeouts: Timeouts::default(),
        };
        let board = wiring.board(config, Arc::new(board_app))?;

        let gossip =
            Arc::new(Gossiper::new(ledger.clone(), board.clone(), clock.clone(), events.clone()));
        let peers = Arc::new(SharedPeers::new(round.clone(), me, resources.clock.clone()));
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
                (scratch, budget),
            ),
        });
        let node = Arc::new(Node {
            me,
            key,
            has_worker: worker.is_some(),
            folder: folder.clone(),
            clock: clock.clone(),
            budget,
            ledger,
            board,
            files,
            fetcher,
            gossip,
            peers,
            monitor: Monitor::new(&round, me),
            notices: Default::default(),
            turned_away: Default::default(),
            results,
            missing_blobs: Default::default(),
        });

        let mut tasks = JoinSet::new();
        let hearer = node.clone();
        let hear = move |from, gossip| hearer.clone().hear(from, gossip);
        node.gossip.start(gossip_key, unread, hear, &mut tasks);
        tasks.spawn(saving);
        tasks.spawn(watch_stores(alarm));
        tasks.spawn(watch_consent(folder.clone(), node.clone()));
        tasks.spawn(retire_in_time(folder.clone(), node.clone()));
        tasks.spawn(retry_unreadable(node.clone()));
        tasks.spawn(node.clone().beat());
        tasks.spawn(node.clone().watch_board());
        tasks.spawn(node.fetcher.clone().run());
        tasks.spawn(node.results.clone().run(settings.mirror, settings.verify));
        if let Some((me, worker)) = worker {
            start_mixing(
                &node,
                me,
                worker,
                threads.clone(),
                events,
                wiring.remix_after_ms(),
                &mut tasks,
            );
        }
        tracing::info!(node = %me, "running");
        Ok(Self { node, folder: folder.clone(), tasks, failures })
    }

    /// What the round answers on the public port, and on the port where nodes fetch blobs.
    pub(super) fn routes(&self, wiring: &dyn Wiring, site: &Site) -> Served {
        let (node, round) = (&self.node, self.node.round().clone());
        let public = wiring.public(http::router(node, self.folder.clone(), site), node);
        let blobs =
            transfer::router(round.clone(), node.me, node.files.clone(), node.fetcher.arriving());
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

/// Destroys the secret of a round that has ended, a week after its latest cutoff or its last publication,
/// whichever is later. Until then the secret may be needed to compute a lost part of the record again, or for a remix.
async fn retire_in_time(folder: RoundFolder, node: Arc<Node>) -> Result<(), Error> {
    let latest_cutoff_ms = node.round().manifest().times.latest_cutoff_ms;
    let (mut noted_height, mut due_ms) = (None, u64::MAX);
    // A node that has just started needs a moment to hear of a remix, or of a blob that others lack.
    let mut calm_s = 0;
    while calm_s < CALM_BEFORE_RETIRING_S || node.clock.now_ms() < due_ms {
        tokio::time::sleep(Duration::from_secs(1)).await;
        calm_s = if may_retire(&node) { calm_s + 1 } else { 0 };
        let end_height = node.ledger.snapshot().progress.end_height();
        if let Some(height) = end_height.filter(|_| end_height != noted_height) {
            // The node's own clock dates a publication, since a block's time is only its leader's word. If that
            // cannot be saved, a restart merely begins the week again.
            let (folder, now_ms) = (folder.clone(), node.clock.now_ms());
            let ended_ms = spawn_blocking(move || folder.note_ending(height, now_ms)).await?;
            due_ms = latest_cutoff_ms.max(ended_ms.unwrap_or(now_ms)) + KEPT_AFTER_CUTOFF_MS;
            noted_height = end_height;
        }
    }
    if spawn_blocking(move || folder.retire()).await?? {
        tracing::info!("retired: the round secret is destroyed; now destroy the key of its backup");
    }
    Ok(())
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

/// Whether the round has a result, and no remix is under way or in sight.
fn may_retire(node: &Node) -> bool {
    let progress = node.ledger.snapshot().progress;
    let owes = node.server().is_some_and(|me| !owed(&progress, me, node.files.as_ref()).is_empty());
    let lacks_blobs = owes || !node.missing_blobs.borrow().is_empty();
    // A node whose peers are gone never catches up, and must retire all the same.
    let knows_the_board = node.caught_up() || node.peers.now_ms() > ALONE_MS;
    node.results.published.get().is_some()
        && progress.ending().is_some()
        && knows_the_board
        && !lacks_blobs
}

/// Picks up a consent that `parmix extend` left in the folder while it could not reach this node.
async fn watch_consent(folder: RoundFolder, node: Arc<Node>) -> Result<(), Error> {
    while !node.ledger.snapshot().progress.closed() {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let folder = folder.clone();
        // A read that fails is tried again, and is no reason to stop the node.
        if let Ok(Some(consent)) = spawn_blocking(move || folder.kept_consent()).await? {
            node.ledger.hear_consents(&[consent]);
        }
    }
    Ok(())
}

fn start_mixing(
    node: &Arc<Node>,
    me: ServerId,
    worker: Arc<dyn Worker>,
    threads: Arc<Threads>,
    events: Arc<Events>,
    remix_after_ms: u64,
    tasks: &mut JoinSet<Result<(), Error>>,
) {
    let mixing = Arc::new(Mixing {
        ledger: node.ledger.clone(),
        worker,
        peers: node.peers.clone(),
        fetcher: node.fetcher.clone(),
        threads,
        events,
    });
    tasks.spawn(mixing.clone().prepare());
    let losses = Losses::new(me, node.key.clone(), remix_after_ms);
    let (mixer, node) = (Mixer::new(me, node.files.clone(), losses), node.clone());
    tasks.spawn(async move {
        let send = |plan: &mut Plan| {
            for statement in plan.post.drain(..) {
                node.gossip.post(Signed::new(node.round().id(), me, &node.key, statement));
            }
            for early in plan.early_outputs.drain(..) {
                node.gossip.broadcast(Gossip::EarlyOutput(early));
            }
            if let Some(appeal) = plan.appeal.take() {
                node.gossip.broadcast(Gossip::Appeal(appeal));
            }
            node.missing_blobs
                .send_replace(plan.missing.iter().map(|held| held.blob.digest).collect());
        };
        mixing.run(mixer, || node.contact(), send).await
    });
}
