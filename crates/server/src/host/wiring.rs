//! Hooks by which `parmix-liar` wraps the parts of a node.

use std::sync::Arc;

use axum::Router;
use parmix_board::{App, Board, Config};
use parmix_core::{Core, disk::Disk, job::Worker, tuning::remix::PATIENCE_MS, worker::Honest};
use parmix_crypto::{RoundSecret, ServerId, sign::SigningKey};
use parmix_protocol::{Round, manifest::ManifestError};

use crate::node::Node;

/// What a server's worker in one round is made of.
pub struct WorkerParts {
    /// The server.
    pub me: ServerId,
    /// Its signing key.
    pub key: SigningKey,
    /// Its round secret.
    pub secret: RoundSecret,
    /// The round's core.
    pub core: Arc<Core>,
    /// The round's blobs and journal.
    pub disk: Arc<dyn Disk>,
}

/// Hooks for a program that embeds a node. Each may wrap or replace one part of a register, or of one of its rounds.
#[allow(unused_variables, reason = "the names are for those who override these methods")]
pub trait Wiring: Send + Sync {
    /// Whether to work in `round`. A node votes in every round of its register.
    fn admit(&self, round: &Round) -> Result<(), ManifestError> {
        round.check_witnesses()
    }

    /// The worker that does the mixer's jobs in a round.
    fn worker(&self, honest: Honest, parts: WorkerParts, node: &Arc<Node>) -> Arc<dyn Worker> {
        Arc::new(honest)
    }

    /// How long a server tries to fetch a blob before it consents to a remix. `parmix` has no setting for it.
    fn remix_after_ms(&self) -> u64 {
        PATIENCE_MS
    }

    /// Starts the register's board.
    fn board(&self, config: Config, app: Arc<dyn App>) -> Result<Board, parmix_board::Error> {
        Board::start(config, app)
    }

    /// A round's routes on the public port.
    fn public(&self, router: Router, node: &Arc<Node>) -> Router {
        router
    }

    /// Whether members' requests may go straight to their handlers, and so past what [`public`](Self::public) adds.
    fn allows_shortcuts(&self) -> bool {
        false
    }

    /// A round's routes on the port where other nodes fetch blobs.
    fn blobs(&self, router: Router, node: &Arc<Node>) -> Router {
        router
    }
}

/// The wiring of `parmix serve`, which changes nothing.
pub(super) struct Plain;

impl Wiring for Plain {
    fn allows_shortcuts(&self) -> bool {
        true
    }
}
