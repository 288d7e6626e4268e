//! Keeping the pool across a restart, so that a node still knows what it held in time.
//!
//! A healthy board decides a submission within a fraction of a second, so until the cutoff is near only
//! those that have waited longer are written. No vote waits for these writes: a node that forgets a
//! submission can only fail to vote for it.
//!
//! The file is a run of records: `held_ms ‖ queue ‖ submission ‖ checksum`.

use bytes::Bytes;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Round, State, Submission};

use super::pool::{Pool, Pooled, QueueId};
use crate::{disk::PoolWrite, drain::Cutoff};

const SAVE_AFTER_MS: u64 = 500;
/// The file is written afresh when it has this many records more than twice the pool's.
const SPARE_RECORDS: usize = 10_000;
const BLOCK_QUEUE: u16 = u16::MAX;
const HEAD_LEN: usize = 8 + 2;
const CHECKSUM_LEN: usize = 32;

#[derive(Default)]
pub(super) struct Saver {
    /// What the file held at the start, until the node has caught up and can tell what is undecided.
    restored: Vec<(QueueId, Pooled)>,
    /// The pool's submissions below this number are in the file.
    saved: u64,
    records: usize,
    /// A crash may have left half a record, after which nothing can be appended.
    must_replace: bool,
}

impl Saver {
    /// Reads the file, and leaves out records that are damaged.
    pub(super) fn load(&mut self, round: &Round, file: &[u8]) {
        let records = file.chunks(HEAD_LEN + Submission::len(round) + CHECKSUM_LEN);
        self.restored = records.filter_map(|record| decode(round, record)).collect();
        self.must_replace = !file.is_empty();
    }

    /// Pools the loaded submissions that are still undecided. They were checked before they were saved.
    pub(super) fn restore_into(&mut self, pool: &mut Pool, state: &State) {
        for (queue_id, Pooled { submission, held_ms }) in self.restored.drain(..) {
            if state.refusal(&submission).is_none() {
                pool.insert(queue_id, &submission, held_ms);
            }
        }
    }

    /// The write that is due. It counts as made from now on.
    pub(super) fn next_write(
        &mut self,
        round: &Round,
        pool: &Pool,
        cutoff: Cutoff,
        now_ms: u64,
    ) -> Option<PoolWrite> {
        let is_stale = self.records > 2 * (pool.len() + self.restored.len()) + SPARE_RECORDS;
        let replaces = std::mem::take(&mut self.must_replace) || is_stale;
        let (mut bytes, saved_before) = (Vec::new(), self.saved);
        if replaces {
            for (queue_id, pooled) in &self.restored {
                encode(round, *queue_id, pooled, &mut bytes);
            }
            (self.saved, self.records) = (0, self.restored.len());
        }
        let is_near = now_ms + cutoff.delta_ms() >= cutoff.at_ms;
        for (number, pooled) in pool.since(self.saved) {
            // A new file must have all that the old one had.
            let was_saved = number < saved_before;
            let has_waited = now_ms.abs_diff(pooled.held_ms) >= SAVE_AFTER_MS;
            if !(is_near || was_saved || has_waited) {
                break;
            }
            encode(round, pool.queue_of(number).unwrap_or(QueueId::Block), pooled, &mut bytes);
            (self.saved, self.records) = (number + 1, self.records + 1);
        }
        if replaces {
            Some(PoolWrite::Replace(bytes))
        } else {
            (!bytes.is_empty()).then_some(PoolWrite::Append(bytes))
        }
    }
}

fn encode(round: &Round, queue_id: QueueId, pooled: &Pooled, file: &mut Vec<u8>) {
    let queue_id = match queue_id {
        QueueId::Server(server) => server.0,
        QueueId::Block => BLOCK_QUEUE,
    };
    let head = [&pooled.held_ms.to_le_bytes()[..], &queue_id.to_le_bytes()].concat();
    let body = [&head[..], pooled.submission.bytes()].concat();
    file.extend_from_slice(&body);
    file.extend(checksum(round, &body).0);
}

fn decode(round: &Round, record: &[u8]) -> Option<(QueueId, Pooled)> {
    let (body, sum) = record.split_last_chunk::<CHECKSUM_LEN>()?;
    let (held_ms, rest) = body.split_first_chunk().filter(|_| checksum(round, body).0 == *sum)?;
    let (queue_id, submission) = rest.split_first_chunk()?;
    let queue_id = match u16::from_le_bytes(*queue_id) {
        BLOCK_QUEUE => QueueId::Block,
        server => QueueId::Server(ServerId(server)),
    };
    let submission = Submission::parse(round, Bytes::copy_from_slice(submission)).ok()?;
    Some((queue_id, Pooled { submission, held_ms: u64::from_le_bytes(*held_ms) }))
}

fn checksum(round: &Round, body: &[u8]) -> Digest {
    Digest::tagged("parmix v3 saved submission", &[&round.id().0.0, body])
}
