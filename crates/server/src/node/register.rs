//! A node's part in one register: its core, driven by the board and the clock.

use std::{path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use parmix_board::{Board, Mode};
use parmix_core::{Effects, PENALTY_MS, register::RegisterCore};
use parmix_crypto::{Digest, RoundId, ServerId, sign::SigningKey};
use parmix_protocol::{
    Signable, Signed,
    chain::NodeId,
    register::{Listed, Register, RegisterId, Series, Standing},
};
use tokio::{
    sync::{Notify, mpsc, watch},
    task::spawn_blocking,
    time::sleep,
};

use super::{
    Chain,
    status::{FORKED, STRANDED},
};
use crate::{
    Error,
    clock::RoundClock,
    folder::{Folder, RegisterFolder},
    life,
};

/// The parts of a running register, for the request handlers and for its rounds.
pub(crate) struct RegisterNode {
    pub register: Arc<Register>,
    pub me: NodeId,
    pub key: SigningKey,
    /// Whether it has ever lost its journal on this register.
    pub has_lost_votes: bool,
    pub host_folder: Folder,
    pub folder: RegisterFolder,
    /// The successor that the node's lineage proves, if any.
    pub founded_successor: parking_lot::Mutex<Option<RegisterId>>,
    pub core: Arc<RegisterCore>,
    pub board: Board,
    /// The register's own chain.
    pub chain: Chain,
    pub clock: RoundClock,
    /// The height of the board.
    pub blocks: watch::Sender<u64>,
    pub tick_soon: Notify,
}

/// Where the file of a series is kept for its rounds' records, which outlast it.
pub(crate) fn series_file(folder: &RegisterFolder, series: Digest) -> PathBuf {
    folder.data_dir().join(format!("chains/{series}.json"))
}

/// That file, unless it is missing or damaged.
pub(crate) fn kept_series(folder: &RegisterFolder, id: Digest) -> Option<Bytes> {
    let bytes = std::fs::read(series_file(folder, id)).ok()?;
    Series::parse(&bytes).is_ok_and(|series| series.id() == id).then(|| bytes.into())
}

impl RegisterNode {
    /// Wakes for each final block of the board.
    pub(crate) fn subscribe(&self) -> watch::Receiver<u64> {
        self.blocks.subscribe()
    }

    /// Returns once the register's own chain is longer than `height`.
    pub(crate) async fn section_after(&self, height: u64) {
        let mut blocks = self.subscribe();
        while self.core.state().height() <= height {
            let _ = blocks.changed().await;
        }
    }

    /// Says that the core has accepted something to relay and to propose.
    pub(crate) fn wake(&self) {
        self.tick_soon.notify_one();
        self.chain.wake();
    }

    pub(crate) fn caught_up(&self) -> bool {
        self.board.health().mode == Mode::Voting
    }

    /// Whether a series is within its hours, or members may be gathering for it.
    pub(crate) fn is_sitting(&self) -> bool {
        const GATHERING_MS: u64 = 3_600_000;
        let (state, now_ms) = (self.core.state(), self.clock.now_ms());
        let approved = state.listed().iter().filter(|it| it.standing == Standing::Approved);
        let mut hours =
            approved.filter_map(|it| state.series(it.id)).flat_map(|it| &it.file().hours);
        hours.any(|&[from_ms, to_ms]| now_ms + GATHERING_MS >= from_ms && now_ms <= to_ms)
    }

    /// Whether the register has had a meeting, and no chair can call a vote any more.
    pub(crate) fn has_adjourned(&self) -> bool {
        let (state, now_ms) = (self.core.state(), self.clock.now_ms());
        let has_hours_left = |series: &Arc<parmix_protocol::register::Series>| {
            series.file().hours.iter().any(|&[_, to_ms]| now_ms <= to_ms)
        };
        let mut has_met = false;
        for listed in state.listed().iter().filter(|listed| listed.is_series) {
            match listed.standing {
                Standing::Approved if state.series(listed.id).is_some_and(has_hours_left) => {
                    return false;
                }
                Standing::Approved | Standing::Ended => has_met = true,
                _ => {}
            }
        }
        has_met
    }

    pub(crate) fn server(&self) -> Option<ServerId> {
        self.register.as_server(self.me)
    }

    /// Signs as a server, unless it is a witness.
    pub(crate) fn sign<T: Signable>(&self, body: T) -> Option<Signed<T>> {
        Some(Signed::new(self.register.id().as_round(), self.server()?, &self.key, body))
    }

    /// The manifest or the `series.json` that has this id.
    pub(crate) async fn file(&self, id: Digest) -> Option<Bytes> {
        let state = self.core.state();
        if let Some(round) = state.round(RoundId(id)) {
            return Some(round.manifest().to_bytes().into());
        }
        if let Some(series) = state.series(id) {
            return Some(series.file().to_bytes().into());
        }
        if state.listed().iter().find(|listed| listed.id == id)?.is_series {
            let folder = self.folder.clone();
            return spawn_blocking(move || kept_series(&folder, id)).await.ok()?;
        }
        let path = self.host_folder.round(RoundId(id)).manifest_file();
        tokio::fs::read(path).await.ok().map(Bytes::from)
    }

    /// What the node's plan needs to know of this board.
    pub(crate) fn facts(&self) -> life::Board {
        let (state, server) = (self.core.state(), self.server());
        let listing = |listed: &Listed| life::Listing {
            id: listed.id,
            is_series: listed.is_series,
            standing: listed.standing,
            has_opened: listed.has_opened,
            has_own_approval: server.is_some_and(|own| state.approvals(listed.id).contains(&own)),
        };
        life::Board {
            height: self.core.height(),
            trouble: self.trouble(),
            has_successor: self.successor().is_some(),
            is_stopped: self.core.is_stopped(),
            listed: state.listed().iter().map(listing).collect(),
        }
    }

    /// The founded register that has taken this one's place.
    pub(crate) fn successor(&self) -> Option<RegisterId> {
        self.core.state().successor().or(*self.founded_successor.lock())
    }

    /// Whether the board or any of its live rounds has shown a fork.
    pub(crate) fn knows_of_fork(&self) -> bool {
        self.folder.knows_of_fork() || self.core.rounds().iter().any(|round| round.knows_of_fork())
    }

    /// Whether its board can never take an entry again that counts.
    pub(crate) fn is_lost(&self) -> bool {
        self.knows_of_fork() || !self.board.health().stranded.is_empty()
    }

    /// Why the board could take no entry from this node now, in words for its operator.
    pub(crate) fn trouble(&self) -> Option<String> {
        let (health, committee) = (self.board.health(), self.register.committee());
        let (nodes, quorum) = (committee.keys().len(), committee.quorum());
        let waiting_for = |out: &[NodeId], why: &str| {
            let name = |&node| Some(format!("{} (node {node})", self.register.node(node)?.name));
            let names = Vec::from_iter(out.iter().filter_map(name)).join(", ");
            Some(format!("the board is waiting for {names}: {why}"))
        };
        let out = if health.mode == Mode::Voting { &health.not_voting } else { &health.unheard };
        if self.knows_of_fork() {
            Some(FORKED.to_owned())
        } else if !health.stranded.is_empty() {
            waiting_for(&health.stranded, STRANDED)
        } else if nodes - out.len() < quorum {
            waiting_for(out, &format!("it needs {quorum} of its {nodes} nodes"))
        } else {
            (health.mode != Mode::Voting).then(|| "this node is catching up".to_owned())
        }
    }

    pub(crate) fn carry_out(&self, effects: &Effects) {
        for outgoing in &effects.send {
            self.chain.send(outgoing);
        }
        if effects.wake_board {
            self.wake();
        }
    }

    /// Gives the core one peer's gossip about the register's own chain.
    pub(crate) async fn keep_reading(
        self: Arc<Self>,
        from: NodeId,
        mut queue: mpsc::Receiver<Bytes>,
    ) -> Result<(), Error> {
        while let Some(message) = queue.recv().await {
            let this = self.clone();
            let hear = move || this.core.hear(from, message, this.clock.now());
            let effects = spawn_blocking(hear).await?;
            self.carry_out(&effects);
            if !effects.liars.is_empty() {
                tracing::warn!(peer = %from, "a peer sent forged or malformed gossip");
                sleep(Duration::from_millis(PENALTY_MS)).await;
            }
        }
        Ok(())
    }

    /// Relays what waits for a block, and sleeps while nothing does.
    pub(crate) async fn keep_ticking(self: Arc<Self>) -> Result<(), Error> {
        const LEAST_GAP: Duration = Duration::from_millis(5);
        const LONGEST_GAP: Duration = Duration::from_millis(100);
        loop {
            tokio::select! {
                () = self.tick_soon.notified() => {}
                () = sleep(LONGEST_GAP), if self.core.is_waiting() => {}
            }
            self.carry_out(&self.core.tick(self.clock.now()));
            sleep(LEAST_GAP).await;
        }
    }
}
