//! Hooks by which `parmix-liar` wraps the parts of a node.

use std::sync::Arc;

use axum::Router;
use parmix_board::{App, Board, Config};
use parmix_core::{Core, disk::Disk, job::Worker, tuning::remix::PATIENCE_MS, worker::Honest};
use parmix_protocol::{Round, manifest::ManifestError};

use crate::node::Node;

/// Hooks for a program that embeds a node. Each may wrap or replace one part of it.
#[allow(unused_variables, reason = "the names are for those who override these methods")]
pub trait Wiring {
    /// Whether to take part in `round`.
    fn admit(&self, round: &Round) -> Result<(), ManifestError> {
        round.check_witnesses()
    }

    /// The worker that does the mixer's jobs.
    fn worker(&self, honest: Honest, core: Arc<Core>, disk: Arc<dyn Disk>) -> Arc<dyn Worker> {
        Arc::new(honest)
    }

    /// How long a server tries to fetch a blob before it consents to a remix. `parmix` has no setting for it.
    fn remix_after_ms(&self) -> u64 {
        PATIENCE_MS
    }

    /// Starts the board.
    fn board(&self, config: Config, app: Arc<dyn App>) -> Result<Board, parmix_board::Error> {
        Board::start(config, app)
    }

    /// The routes of the public port.
    fn public(&self, router: Router, node: &Arc<Node>) -> Router {
        router
    }

    /// The routes of the port where other nodes fetch blobs.
    fn blobs(&self, router: Router, node: &Arc<Node>) -> Router {
        router
    }
}

/// The wiring of `parmix serve`, which changes nothing.
pub(super) struct Plain;

impl Wiring for Plain {}
