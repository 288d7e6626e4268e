//! Commonware's Simplex engine, and the adapters between it and the rest of the board.

mod ahead;
mod app_calls;
mod automaton;
mod context;
mod journal;
mod network;
mod outbox;
mod storage;
mod vote_count;
mod vote_files;
pub(crate) mod vote_log;

use std::{sync::Arc, time::Duration};

use commonware_consensus::{
    simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy, elector::RoundRobin},
    types::ViewDelta,
};
use commonware_cryptography::Sha256;
use commonware_parallel::Sequential;
use commonware_runtime::Supervisor;
use commonware_utils::{NZDuration, NZUsize};

pub(crate) use self::{
    app_calls::AppCalls,
    automaton::Automaton,
    context::{Context, Environment},
    journal::Journal,
    network::Network,
    outbox::Outbox,
    storage::VoteStorage,
    vote_count::VoteCount,
    vote_files::VoteFiles,
};
use crate::{
    error::Error,
    follow::BlockFollower,
    guard::Guard,
    links::Channel,
    votes::{EPOCH, payload},
};

/// Longer than any view rests.
const NEVER: Duration = Duration::from_hours(24 * 3650);

/// Runs the engine until it stops, and says why.
pub(crate) async fn run<E: Environment>(
    context: Context<E>,
    automaton: Automaton,
    guard: Arc<Guard>,
) -> Error {
    let (BlockFollower { blocks, certificates, backoff, tasks, .. }, network) =
        (&*automaton.follower, &automaton.network);
    let floor = match certificates.finalization() {
        Some(finalization) => Floor::Finalized(finalization),
        None => Floor::Genesis(payload(blocks.committee.genesis())),
    };
    // The pacemaker times the views. The engine only requires that its own three timeouts rise.
    let view = backoff.base();
    let [leader_timeout, certification_timeout, inactivity] = [1, 2, 3].map(|times| NEVER * times);
    let config = simplex::Config {
        scheme: network.keys.signer(guard),
        elector: RoundRobin::<Sha256>::default(),
        blocker: network.blocker(),
        automaton: automaton.clone(),
        relay: automaton.clone(),
        reporter: automaton.clone(),
        track_historical_votes: false,
        strategy: Sequential,
        partition: journal::PARTITION.into(),
        mailbox_size: NZUsize!(256),
        epoch: EPOCH,
        floor,
        replay_buffer: journal::BUFFER,
        write_buffer: journal::BUFFER,
        page_cache: journal::page_cache(),
        leader_timeout,
        certification_timeout,
        timeout_retry: view / 4,
        view_retention: ViewDelta::new(4),
        skip: SkipPolicy::Enabled { timeout: inactivity, budget: SkipBudget::Participants },
        fetch_timeout: NZDuration!(view / 2),
        fetch_retry_delay: view / 20,
        forward: ForwardPolicy::Disabled,
    };
    let [votes, certificates, resolver] =
        [Channel::Votes, Channel::Certificates, Channel::Resolver]
            .map(|channel| network.open(channel));
    let engine = simplex::Engine::new(context.child("simplex"), config);
    let ended = engine.start(votes, certificates, resolver).await;
    // When one of the engine's tasks panics, the runtime reports the reason, which is better than ours.
    tasks.sleep(Duration::from_millis(100)).await;
    Error::Engine(ended.err().map_or("the engine ended".into(), |error| error.to_string()))
}
