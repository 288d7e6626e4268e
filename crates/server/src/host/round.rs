//! One round's tasks and routes, on its register's threads.

use std::{
    collections::HashSet,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use axum::routing::get;
use parmix_api::Mirror as Verdict;
use parmix_core::{job::JobError, worker::Honest};
use parmix_crypto::{RoundSecret, ServerId};
use parmix_protocol::federation::round_name;
use parmix_store::Alarm;
use tokio::{
    task::{JoinSet, block_in_place, spawn_blocking},
    time::sleep,
};

use super::{
    followed::{Common, Followed},
    retiring,
    wiring::WorkerParts,
};
use crate::{
    Error,
    folder::RoundFolder,
    http::{self, Listed, Served},
    node::{Chain, Driver, Meters, Mirror, Mixing, Node, RegisterNode, Results, Tasks},
    peers::SharedPeers,
    transfer::{self, Arriving, Fetcher},
};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A round's tasks, which end when this is dropped.
pub(super) struct RunningRound {
    listed: Option<Listed>,
    node: Arc<Node>,
    common: Arc<Common>,
    tasks: Tasks,
    /// Gossip reaches the round for as long as this is held.
    _followed: Arc<Followed>,
}

impl RunningRound {
    /// A `verdict` is what this node found in an earlier run, and saves it verifying the record again.
    pub(super) fn start(
        followed: Arc<Followed>,
        common: &Arc<Common>,
        chain: Chain,
        register: Option<&Arc<RegisterNode>>,
        verdict: Option<Verdict>,
    ) -> Result<Self, Error> {
        let node = Arc::new(assemble(&followed, common, chain, register)?);
        let mut tasks = Tasks { set: JoinSet::new(), span: followed.span.clone() };
        let verify = common.settings.verify && verdict.is_none();
        node.load_signatures();
        if let Some(verdict) = verdict {
            node.results.mirror.set_status(verdict);
        }
        tasks.spawn(node.clone().gather_signatures());
        tasks.spawn(watch_store(followed.inputs.alarm.clone()));
        tasks.spawn(super::write_behind::while_voting(followed.clone()));
        tasks.spawn(retry_unreadable(node.clone()));
        tasks.spawn(node.clone().log_trouble());
        tasks.spawn(until_let_go(node.clone(), node.fetcher.clone().run()));
        tasks.spawn(until_let_go(node.clone(), fetch_owed(node.clone())));
        let results = node.results.clone().run(common.settings.mirror, verify);
        tasks.spawn(until_let_go(node.clone(), results));
        if let Some(unread) = followed.unread.lock().take() {
            if let Some(server) = node.server() {
                // The first heartbeat must not call a server unable that is about to read its secret.
                node.driver.has_worker.store(may_have_secret(&node.folder), SeqCst);
                tasks.spawn(work(server, node.clone(), followed.clone(), common.clone()));
                if common.wiring.admit(node.round()).is_ok() {
                    tasks.spawn(work_without_secret(node.clone()));
                }
                let may_extend = node.round().manifest().times.auto_extend_ms > 0;
                let site = &common.resources.site;
                if may_extend && (site.has_proxy() || site.certificate.is_some()) {
                    let certificate = site.certificate.clone().filter(|_| !site.has_proxy());
                    tasks.spawn(node.clone().watch_own_url(certificate));
                }
                if may_extend && let Some(certificate) = &site.certificate {
                    tasks.spawn(node.clone().watch_certificate(certificate.clone()));
                }
            }
            tasks.spawn(retiring::say_archived(node.clone()));
            node.driver.start(unread, &mut tasks);
            tasks.spawn(watch_consents(followed.clone()));
            followed.span.in_scope(|| tracing::info!(node = %node.me, "running"));
        }
        Ok(Self { listed: None, node, common: common.clone(), tasks, _followed: followed })
    }

    pub(super) fn node(&self) -> &Arc<Node> {
        &self.node
    }

    /// Begins to answer on the public port, and on the port where nodes fetch blobs.
    pub(super) fn list(&mut self) {
        let (node, wiring, site) = (&self.node, &self.common.wiring, &self.common.resources.site);
        let traffic = Arc::new(http::Traffic::new());
        let mut public = http::router(node, site, traffic.clone());
        public.router = wiring.public(public.router, node);
        public.shortcut.take_if(|_| !wiring.allows_shortcuts());
        let blobs =
            transfer::router(node.core.clone(), node.files.clone(), node.fetcher.arriving());
        let signer = node.clone();
        let blobs = blobs.route("/signatures", get(async move || signer.result_signatures()));
        let (round, blobs) = (node.round().clone(), wiring.blobs(blobs, node));
        self.listed = Some(site.list(Served { round, node: node.clone(), public, blobs, traffic }));
    }

    /// Ends the round's tasks once no write is under way, so that none fails unnoticed, or runs into the round's next start.
    pub(super) async fn stop(self) -> Result<(), Error> {
        self.node.fetcher.finish_writes().await.map_err(Error::from_disk)
    }

    /// Returns when the round can no longer keep its promises on this node.
    pub(super) async fn failed(&mut self) -> Error {
        while let Some(ended) = self.tasks.set.join_next().await {
            if let Err(error) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                return error;
            }
        }
        std::future::pending().await
    }

    /// As [`failed`](Self::failed), for a round that its board still runs. If the operator removes its record meanwhile,
    /// the node follows only its chain from then on.
    pub(super) async fn run_live(&mut self) -> Error {
        let node = self.node.clone();
        tokio::select! {
            error = self.failed() => return error,
            () = let_go(&node.folder) => self.listed = None,
        }
        let lasting = node.ledger.snapshot().progress.lasting_blobs();
        let mut blobs = HashSet::from_iter(node.files.stored_since_start());
        blobs.extend(lasting.into_iter().map(|held| held.blob.digest));
        block_in_place(|| node.files.discard(&blobs));
        self.failed().await
    }
}

impl Drop for RunningRound {
    fn drop(&mut self) {
        // A reader's fetch outlives its request, and would keep the round in memory while it waited for ever.
        self.node.fetcher.close();
    }
}

async fn let_go(folder: &RoundFolder) {
    while !folder.is_let_go() {
        sleep(LOOK_EVERY).await;
    }
}

/// Ends a `task` that would fetch again what the operator has removed.
async fn until_let_go(
    node: Arc<Node>,
    task: impl Future<Output = Result<(), Error>>,
) -> Result<(), Error> {
    tokio::select! {
        biased;
        () = let_go(&node.folder) => Ok(()),
        outcome = task => outcome,
    }
}

fn assemble(
    followed: &Followed,
    common: &Common,
    chain: Chain,
    register: Option<&Arc<RegisterNode>>,
) -> Result<Node, Error> {
    let Followed { folder, core, ledger, files, clock, events, .. } = followed;
    let Common { me, key, settings, resources, wiring, .. } = common;
    let (round, budget, scratch) = (ledger.round(), resources.budget, folder.inputs_dir());
    let peers = Arc::new(SharedPeers::new(core.clone(), clock.clone()));
    let name = round_name(round.manifest().nonce);
    let addresses = settings.addresses(round);
    let addresses = addresses.into_iter().map(|peer| format!("{}/rounds/{name}", peer.blobs));
    let arriving = Arriving::new(budget.downloads(), scratch);
    let fetcher = Fetcher::new(round, *me, key, addresses, peers.clone(), files.clone(), arriving);
    let (timeline, threads) = (events.clone(), &resources.threads);
    let fetcher = Arc::new(fetcher.map_err(Error::Start)?.reporting(move |it| timeline.emit(it)));
    let gossip_received = followed.inboxes.received.clone();
    let results = Arc::new(Results {
        ledger: ledger.clone(),
        files: files.clone(),
        fetcher: fetcher.clone(),
        threads: threads.clone(),
        events: events.clone(),
        meters: Meters { chain: chain.clone(), gossip_received, fetcher: fetcher.clone() },
        answers: Default::default(),
        published: Default::default(),
        news: Default::default(),
        signatures: Default::default(),
        tallies_differ: Default::default(),
        mirror: Mirror::new(
            ledger.clone(),
            chain.clone(),
            files.clone(),
            fetcher.clone(),
            threads.clone(),
            peers.clone(),
            (followed.inputs.store.clone(), budget, wiring.remix_after_ms()),
        ),
    });
    let driver = Arc::new(Driver {
        core: core.clone(),
        ledger: ledger.clone(),
        chain: chain.clone(),
        files: files.clone(),
        fetcher: fetcher.clone(),
        clock: clock.clone(),
        events: events.clone(),
        has_worker: Default::default(),
        turned_away: Default::default(),
        backlogs: crate::node::Backlogs::open(
            ledger.round().manifest().times,
            folder.journal_dir().join("backlogs"),
        ),
        shared_checks: Default::default(),
        challenges: Default::default(),
        tick_soon: Default::default(),
        plan_soon: Default::default(),
    });
    Ok(Node {
        me: *me,
        key: key.clone(),
        register: register.cloned(),
        is_finished: followed.is_finished.subscribe(),
        is_secret_damaged: Default::default(),
        folder: folder.clone(),
        clock: resources.clock.clone(),
        budget,
        core: core.clone(),
        ledger: ledger.clone(),
        chain,
        files: files.clone(),
        fetcher,
        turned_away: driver.turned_away.clone(),
        driver,
        peers,
        results,
        wait: Default::default(),
    })
}

/// Does the server's jobs, from when it has the round secret until the round finishes or its operator retires it.
///
/// The secret comes late if the operator approves or restores the round after the board has begun it.
async fn work(
    me: ServerId,
    node: Arc<Node>,
    followed: Arc<Followed>,
    common: Arc<Common>,
) -> Result<(), Error> {
    if let Err(error) = common.wiring.admit(node.round()) {
        tracing::error!("this server will not work in the round: {error}");
        node.driver.has_worker.store(false, SeqCst);
        return Ok(());
    }
    let mix = async {
        let secret = await_secret(&node).await?;
        node.driver.has_worker.store(true, SeqCst);
        let honest = Honest::new(me, secret.clone(), node.core.ledger(), node.files.clone());
        let (key, core, disk) = (node.key.clone(), node.core.clone(), node.files.clone());
        let worker =
            common.wiring.worker(honest, WorkerParts { me, key, secret, core, disk }, &node);
        let mixing = Arc::new(Mixing {
            shuffle_rate: Default::default(),
            driver: node.driver.clone(),
            ledger: node.ledger.clone(),
            worker,
            fetcher: node.fetcher.clone(),
            threads: common.resources.threads.clone(),
            events: followed.events.clone(),
            budget: node.budget,
        });
        tokio::try_join!(mixing.clone().prepare(), mixing.run()).map(drop)
    };
    let retired_by_hand = async {
        while !node.folder.is_retired() {
            sleep(LOOK_EVERY).await;
        }
    };
    let mut is_finished = node.is_finished.clone();
    // The secret leaves the memory with the worker, once the jobs that have begun are done.
    tokio::select! {
        failed = mix => failed?,
        () = retired_by_hand => {}
        _ = is_finished.wait_for(|&is_finished| is_finished) => {}
    }
    node.driver.has_worker.store(false, SeqCst);
    Ok(())
}

/// Fetches what this server signed for and has lost, whenever it has no worker to do that.
async fn fetch_owed(node: Arc<Node>) -> Result<(), Error> {
    while node.server().is_some() {
        if !node.driver.has_worker.load(SeqCst) {
            node.fetcher.want(node.owed_blobs());
        }
        sleep(4 * LOOK_EVERY).await;
    }
    Ok(())
}

fn may_have_secret(folder: &RoundFolder) -> bool {
    folder.is_approved() && folder.has_secret()
}

/// A damaged secret stops neither the board nor another round.
async fn await_secret(node: &Node) -> Result<RoundSecret, Error> {
    loop {
        if may_have_secret(&node.folder) {
            let folder = node.folder.clone();
            match spawn_blocking(move || folder.read()).await?.map(|joined| joined.round_secret) {
                Ok(Some(secret)) => return Ok(secret),
                Err(error) if !node.is_secret_damaged.swap(true, SeqCst) => {
                    tracing::error!("this server cannot work in this round: {error}");
                }
                Ok(None) | Err(_) => {}
            }
        }
        node.driver.has_worker.store(false, SeqCst);
        sleep(LOOK_EVERY).await;
    }
}

/// Does what needs no secret whenever this server has no worker: its secret is lost, or its operator has left the round
/// to the others. The round may have opened on its approval, and may not be able to end without this.
async fn work_without_secret(node: Arc<Node>) -> Result<(), Error> {
    while !node.is_finished() {
        if !node.driver.has_worker.load(SeqCst) && node.caught_up() {
            let core = node.core.clone();
            match spawn_blocking(move || core.work_without_secret()).await? {
                Ok(effects) => node.driver.carry_out(effects),
                Err(fault @ JobError::Disk(_)) => return Err(fault.into()),
                Err(fault) => {
                    tracing::error!(%fault, "leaving the mix to other servers");
                    break;
                }
            }
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// Ends the run once the inputs or the roll cannot be read. Until then the ledger leaves undecided whatever depends
/// on them.
/// A store that has failed answers nothing more, so its owner must stop and open it anew.
pub(super) async fn watch_store(alarm: Alarm) -> Result<(), Error> {
    loop {
        alarm.check()?;
        sleep(LOOK_EVERY).await;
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

/// A consent that `parmix extend` left in the folder may not have reached this node in any other way.
async fn watch_consents(round: Arc<Followed>) -> Result<(), Error> {
    while !round.ledger.snapshot().progress.closed() {
        sleep(Duration::from_secs(1)).await;
        let round = round.clone();
        // A read that fails is tried again, and is no reason to stop the node.
        let _ = spawn_blocking(move || round.take_consents()).await?;
    }
    Ok(())
}
