//! Running many checks in bounded memory: over blobs that are all at hand, or as blobs arrive.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, future::try_join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use parmix_crypto::BatchId;
use parmix_protocol::{Blob, Held, OfferId};
use rayon::prelude::*;
use tokio::sync::mpsc::UnboundedReceiver;

use super::check::{Check, Checked};
use crate::Error;

/// What the checks that run at one time may take together. One that needs more runs alone.
const MEMORY_BUDGET: usize = 320 << 20;
/// Each check uses every core. A few at once fill the gaps that one leaves while it reads and hashes.
const MAX_LIVE_CHECKS: usize = 4;
/// A check that needs no more memory than this keeps only one core busy, so more of them run at once.
const SMALL_CHECK_BYTES: usize = 4 << 20;
const MAX_LIVE_SMALL_CHECKS: usize = 16;

/// Runs `checks` in order on the current rayon pool, and starts no more once one has failed.
/// `done` hears how many have finished.
///
/// A parallel iterator would not do: a thread that waits inside one check starts on another, so every
/// batch could be in memory at once.
pub(super) fn run_in_order(
    checks: &[Check],
    read: impl Fn(Blob) -> Result<Bytes, Error> + Sync,
    done: impl Fn(u64) + Sync,
) -> Result<Vec<Checked>, Error> {
    let each = checks.iter().map(Check::memory_bytes).max().unwrap_or(0);
    let at_once = (MEMORY_BUDGET / each.max(1)).clamp(1, rayon::current_num_threads());
    let (next, failed) = (AtomicUsize::new(0), AtomicBool::new(false));
    let cascades = Vec::from_iter(checks.chunk_by(|before, check| check.follows(before)));
    let (outcomes, finished) = (Mutex::new(Vec::new()), Mutex::new(0));
    (0..at_once).into_par_iter().with_max_len(1).for_each(|_| {
        while !failed.load(Relaxed) {
            let number = next.fetch_add(1, Relaxed);
            let Some(cascade) = cascades.get(number) else { return };
            let outcome = Check::run_in_turn(cascade, &read);
            let all_hold = |all: &Vec<Checked>| all.iter().all(|it| it.refutation().is_none());
            failed.fetch_or(!outcome.as_ref().is_ok_and(all_hold), Relaxed);
            outcomes.lock().push((number, outcome));
            let mut finished = finished.lock();
            *finished += cascade.len() as u64;
            done(*finished);
        }
    });
    let mut outcomes = outcomes.into_inner();
    outcomes.sort_by_key(|(number, _)| *number);
    let outcomes = outcomes.into_iter().map(|(_, outcome)| outcome);
    Ok(outcomes.collect::<Result<Vec<_>, _>>()?.concat())
}

/// As [`Check::run_in_turn`], but goes on after a check that is refuted, so that each has its outcome.
pub fn run_all(
    checks: &[Check],
    read: impl Fn(Blob) -> Result<Bytes, Error>,
) -> Result<Vec<Checked>, Error> {
    let mut checked = Vec::new();
    while let Some(rest @ [_, ..]) = checks.get(checked.len()..) {
        checked.extend(Check::run_in_turn(rest, &read)?);
    }
    Ok(checked)
}

/// Runs each check as soon as `obtain` has stored the blobs that it needs, until the channel closes.
/// `run` gets those of one batch that follow each other, and should have another thread [run them](run_all).
pub async fn run_as_blobs_arrive<E, Obtained, Ran>(
    mut checks: UnboundedReceiver<Check>,
    obtain: impl Fn(Held) -> Obtained,
    run: impl Fn(Vec<Check>) -> Ran,
) -> Result<Vec<Checked>, E>
where
    Obtained: Future<Output = Result<(), E>>,
    Ran: Future<Output = Result<Vec<Checked>, E>>,
{
    let obtain = &obtain;
    let (mut fetching, mut running) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut ready, mut checked) = (BTreeMap::<(BatchId, OfferId), Check>::new(), Vec::new());
    let (mut free_bytes, mut busy) = (MEMORY_BUDGET, BTreeSet::<BatchId>::new());
    loop {
        // The lowest batch goes first, with all its steps that are here. So a verifier that has fallen behind sums
        // each layer once, and not twice.
        while let Some((&(batch, _), check)) =
            ready.iter().find(|((batch, _), _)| !busy.contains(batch))
        {
            let is_small = check.memory_bytes() <= SMALL_CHECK_BYTES;
            let at_once = if is_small { MAX_LIVE_SMALL_CHECKS } else { MAX_LIVE_CHECKS };
            let bytes = check.memory_bytes().clamp(MEMORY_BUDGET / at_once, MEMORY_BUDGET);
            if bytes > free_bytes {
                break;
            }
            free_bytes -= bytes;
            busy.insert(batch);
            let mut in_turn = Vec::<Check>::new();
            while let Some((&key, _)) = ready.iter().find(|((of, _), check)| {
                *of == batch && in_turn.last().is_none_or(|before| check.follows(before))
            }) {
                in_turn.extend(ready.remove(&key));
            }
            running.push(run(in_turn).map_ok(move |outcome| (outcome, batch, bytes)));
        }
        tokio::select! {
            Some(check) = checks.recv() => fetching.push(async move {
                tokio::select! {
                    biased;
                    () = check.withdrawn() => {}
                    obtained = try_join_all(check.needs().into_iter().map(obtain)) => drop(obtained?),
                }
                Ok(check)
            }),
            Some(check) = fetching.next() => {
                let check = check?;
                ready.insert((check.id().task.batch(), check.id()), check);
            }
            Some(outcome) = running.next() => {
                let (outcome, batch, bytes) = outcome?;
                busy.remove(&batch);
                free_bytes += bytes;
                checked.extend(outcome);
            }
            else => return Ok(checked),
        }
    }
}
