//! Measures how fast this machine shuffles.

use std::time::Duration;

use parmix_crypto::{
    BatchId, PublicKey, RoundId, RoundSecret, ServerId, Step, ciphertext_len, shuffle,
};
use rustix::time::{ClockId, clock_gettime};

/// One core shuffles so many bytes in about 15 ms.
const TRIAL_BYTES: usize = 64 << 10;

/// The bytes of ciphertexts that this thread shuffles in a second. It must be the only thread of its pool.
///
/// The trial has no real ballot and no real secret. It counts the thread's own time, since intake may have the cores now
/// and will not after the cutoff.
pub(super) fn shuffle_rate(round: RoundId, key: &PublicKey) -> Option<u64> {
    let input = vec![0; TRIAL_BYTES.next_multiple_of(ciphertext_len(key.width()))];
    let slot = shuffle::Slot { round, batch: BatchId(0), step: Step(0), server: ServerId(0) };
    let began = thread_time()?;
    shuffle::shuffle(&slot, key, &RoundSecret::from_bytes([0; 32]), &input).ok()?;
    let took = thread_time()?.checked_sub(began)?;
    (input.len() as u64 * 1_000_000).checked_div(took.as_micros() as u64)
}

fn thread_time() -> Option<Duration> {
    clock_gettime(ClockId::ThreadCPUTime).try_into().ok()
}
