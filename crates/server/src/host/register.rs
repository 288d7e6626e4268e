//! Running one register: its board, its own tasks, and a task for each of its rounds.

use std::sync::Arc;

use parmix_board::{Board, Config, Timeouts};
use parmix_core::job::JobError;
use parmix_crypto::sign::SigningKey;
use parmix_protocol::{chain::NodeId, manifest::NodeInfo};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
};
use tracing::Instrument;

use super::{
    Resources, acts,
    backing::{self, Backing},
    board_app::{BoardApp, Notice},
    checkpoint::Checkpoints,
    finished::{Finished, Source},
    followed::{Common, Followed},
    live_rounds::LiveRounds,
    own_sections::OwnSections,
    retiring,
    round::{RunningRound, watch_store},
};
use crate::{
    Error,
    clock::RoundClock,
    folder::{LineWatch, OpenedRegister, RegisterFolder, RoundState},
    http,
    node::{Chain, QUEUED_MESSAGES, RegisterNode},
};

/// Stops the board, which request handlers may still hold, and waits for its last checkpoint. That must not be written
/// into the register's next run.
struct Stopper(Board, Arc<BoardApp>);

impl Drop for Stopper {
    fn drop(&mut self) {
        self.0.stop();
        if let Some(saver) = self.1.saver.lock().take() {
            let _ = saver.join();
        }
    }
}

pub(super) type Tasks = JoinSet<Result<(), Error>>;

/// Aborts the tasks before the board is stopped, which may take long.
struct Aborter<'a>(&'a mut Tasks);

impl Drop for Aborter<'_> {
    fn drop(&mut self) {
        self.0.abort_all();
    }
}

/// Runs until the register can no longer keep its promises on this node. `failed` is told at once, before the board's
/// threads have ended.
pub(super) async fn run(
    folder: &RegisterFolder,
    opened: &OpenedRegister,
    resources: &Arc<Resources>,
    tasks: &mut Tasks,
    failed: &dyn Fn(Error),
) -> Result<(), Error> {
    let OpenedRegister { register, first_state, me, key_seed, settings, roll, alarm, .. } = opened;
    let wiring = (resources.wire)();
    // The node is about to post its operator's approvals.
    for round in resources.folder.rounds()? {
        if round.state() == RoundState::Approved
            && let Ok(round) = round.manifest()
            && round.manifest().register == Some(register.id())
        {
            wiring.admit(&round)?;
        }
    }
    let common = Arc::new(Common {
        me: *me,
        key: SigningKey::from_seed(key_seed),
        roll: roll.clone(),
        settings: settings.clone(),
        resources: resources.clone(),
        wiring,
    });
    let (notices, mut noticed) = mpsc::unbounded_channel();
    let (inboxes, unread): (Vec<_>, Vec<_>) =
        register.nodes().map(|_| mpsc::channel(QUEUED_MESSAGES)).unzip();
    let has_lost_votes = folder.note_lost_journal()?;
    let backing = Arc::new(Backing {
        folder: resources.folder.clone(),
        exchange: resources.site.exchange.clone(),
        line: LineWatch::new(folder.clone(), register.clone(), common.key.public()).into(),
        log: folder.open_known()?.into(),
    });
    let app = Arc::new(BoardApp {
        backing: backing.clone(),
        register: register.clone(),
        first_state: first_state.clone(),
        folder: folder.clone(),
        common: common.clone(),
        clock: RoundClock::start(resources.clock.clone()),
        core: Default::default(),
        rounds: Arc::new(LiveRounds::new(common.clone(), folder.clone())),
        finished: Default::default(),
        checkpoints: Checkpoints::open(&folder.data_dir()).map_err(JobError::Disk)?,
        own_sections: OwnSections::open(&folder.data_dir()).map_err(JobError::Disk)?,
        saver: Default::default(),
        heights: Default::default(),
        inboxes,
        blocks: watch::Sender::new(0),
        notices,
    });
    let address = |(id, node): (NodeId, &NodeInfo)| {
        settings.peers.get(&id).map_or(&node.board, |it| &it.board).clone()
    };
    let config = Config {
        committee: register.committee().clone(),
        tolerate: register.file().tolerate.into(),
        me: *me,
        key_seed: key_seed.clone(),
        port: resources.port.clone(),
        peers: register.nodes().zip(register.file().nodes()).map(address).collect(),
        journal_dir: folder.journal_dir(),
        data_dir: folder.data_dir(),
        blank_until_ms: register.file().blank_until_ms(),
        clock_offset_ms: resources.clock.offset_ms.clone(),
        timeouts: Timeouts::default(),
    };
    let Stopper(board, _) = &Stopper(common.wiring.board(config, app.clone())?, app.clone());
    let mut next_notice = async || {
        tokio::select! {
            biased;
            Some(notice) = noticed.recv() => notice,
            error = board.failed() => Notice::Failed(error.into()),
        }
    };

    let core = match next_notice().await {
        Notice::Resumed(core) => core,
        Notice::Failed(error) => return Err(error),
        Notice::Began(_) | Notice::FinishedEarlier(_) => return Err(Error::Panic),
    };
    let (id, heights) = (register.id().0, app.heights.clone());
    let node = Arc::new(RegisterNode {
        register: register.clone(),
        me: *me,
        key: common.key.clone(),
        has_lost_votes,
        host_folder: resources.folder.clone(),
        folder: folder.clone(),
        founded_successor: backing.refresh(&core)?.successor.into(),
        core,
        board: board.clone(),
        chain: Chain::Sections { id, board: board.clone(), heights },
        clock: app.clock.clone(),
        blocks: app.blocks.clone(),
        tick_soon: Default::default(),
    });
    let Aborter(tasks) = &mut Aborter(tasks);
    for (from, queue) in register.nodes().zip(unread) {
        tasks.spawn(node.clone().keep_reading(from, queue));
    }
    tasks.spawn(watch_store(alarm.clone()));
    tasks.spawn(node.clone().keep_ticking());
    tasks.spawn(acts::post(node.clone(), app.rounds.clone()));
    tasks.spawn(acts::offer_prekeys(node.clone()));
    tasks.spawn(backing::keep_watching(backing, node.clone()));
    tasks.spawn(retiring::destroy_secrets(node.clone()));
    let exchange = resources.site.exchange.clone();
    let _running = exchange.add_board(node.clone());
    tasks.spawn(acts::take_back_approvals(node.clone(), exchange));
    let _listed = http::serve_register(&node, &resources.site, resources.budget, tasks);

    let finished = |id| {
        let (common, register, checkpoints) =
            (common.clone(), node.clone(), app.checkpoints.clone());
        let source = Source::Register { common, register, checkpoints };
        Finished { resources: resources.clone(), folder: resources.folder.round(id), source }
    };
    let error = loop {
        tokio::select! {
            biased;
            notice = next_notice() => match notice {
                Notice::Failed(error) => break error,
                Notice::Resumed(_) => {}
                Notice::FinishedEarlier(id) => drop(tasks.spawn(finished(id).serve(None))),
                Notice::Began(round) => {
                    let (span, then) = (round.span.clone(), finished(round.folder.id()));
                    tasks.spawn(run_round(round, common.clone(), node.clone(), then).instrument(span));
                }
            },
            Some(ended) = tasks.join_next() => {
                if let Err(error) = ended.unwrap_or_else(|panic| Err(panic.into())) {
                    break error;
                }
            }
        }
    };
    failed(error);
    Ok(())
}

/// Takes part in a round until it has finished, and then serves its record.
async fn run_round(
    round: Arc<Followed>,
    common: Arc<Common>,
    register: Arc<RegisterNode>,
    then: Finished,
) -> Result<(), Error> {
    let mut is_finished = round.is_finished.subscribe();
    let (id, heights) = (round.folder.id().0, round.heights.clone());
    let chain = Chain::Sections { id, board: register.board.clone(), heights };
    let mut running = RunningRound::start(round, &common, chain, Some(&register), None)?;
    running.list();
    tokio::select! {
        error = running.run_live() => return Err(error),
        _ = is_finished.wait_for(|&is_finished| is_finished) => {}
    }
    if register.caught_up() {
        return then.serve(Some(running)).await;
    }
    // A node that is catching up has the live round to think of first.
    running.stop().await?;
    then.serve(None).await
}
