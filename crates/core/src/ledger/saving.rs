//! Keeping the pool and the drain's lists across a restart, so that a node still knows what it held in time, and
//! which of that no seal may leave out.
//!
//! A healthy board decides a submission within a fraction of a second, so until the cutoff is near only
//! those that have waited longer are written. No vote waits for these writes: a node that forgets a
//! submission can only fail to vote for it.
//!
//! The file is a run of records of one length, so that damage to one spoils no other. A submission's is
//! `held_ms ‖ queue ‖ submission ‖ checksum`. A list is cut into parts as long as a submission, and each part's is
//! `parts_left ‖ LIST_START or LIST_MORE ‖ part ‖ checksum`.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use bytes::Bytes;
use parmix_crypto::{Digest, ServerId};
use parmix_protocol::{Round, State, Submission, chain::NodeId};

use super::pool::{Pool, Pooled, QueueId};
use crate::{
    disk::PoolWrite,
    drain::{
        Cutoff,
        holdings::{Arrival, HeldList, Holdings},
    },
};

const SAVE_AFTER_MS: u64 = 500;
/// The file is written afresh when it has this many records more than twice the pool's.
const SPARE_RECORDS: usize = 10_000;
const BLOCK_QUEUE: u16 = u16::MAX;
const LIST_START: u16 = u16::MAX - 1;
const LIST_MORE: u16 = u16::MAX - 2;
const HEAD_LEN: usize = 8 + 2;
const CHECKSUM_LEN: usize = 32;

#[derive(Default)]
pub(super) struct Saver {
    /// What the file held at the start, until the node has caught up and can tell what is undecided.
    restored: Vec<(QueueId, Pooled)>,
    /// The lists that it held, until the node has caught up and has reached their cutoff.
    restored_lists: Vec<HeldList>,
    /// The pool's submissions below this number are in the file.
    saved: u64,
    /// How many of each node's lists about the present cutoff are in the file.
    saved_lists: BTreeMap<NodeId, usize>,
    /// How many of the file's records are submissions.
    records: usize,
    /// A crash may have left half a record, after which nothing can be appended.
    must_replace: bool,
}

impl Saver {
    /// Reads the file, and leaves out records that are damaged.
    pub(super) fn load(&mut self, round: &Round, file: &[u8]) {
        // The parts of the list that is being read. A list that lacks one is left out whole.
        let mut list: Option<Vec<u8>> = None;
        for record in file.chunks(HEAD_LEN + Submission::len(round) + CHECKSUM_LEN) {
            match decode_record(round, record) {
                Some((parts_left, tag @ (LIST_START | LIST_MORE), part)) => {
                    if tag == LIST_START {
                        list = Some(Vec::new());
                    }
                    if let Some(bytes) = &mut list {
                        bytes.extend_from_slice(part);
                    }
                    if let Some(bytes) = list.take_if(|_| parts_left == 0) {
                        self.restored_lists.extend(HeldList::deserialize(&mut &bytes[..]).ok());
                    }
                }
                Some((held_ms, tag, bytes)) => {
                    self.restored.extend(decode(round, held_ms, tag, bytes));
                }
                None => list = None,
            }
        }
        self.must_replace = !file.is_empty();
    }

    /// Pools the loaded submissions that are still undecided. They were checked before they were saved.
    pub(super) fn restore_into(&mut self, pool: &mut Pool, state: &State) {
        for (queue_id, Pooled { submission, held_ms }) in self.restored.drain(..) {
            if state.refusal(&submission).is_none() {
                pool.restore(queue_id, &submission, held_ms);
            }
        }
    }

    /// Hands over the loaded lists about `cutoff`. They too were checked before they were saved.
    pub(super) fn restore_lists_into(&mut self, holdings: &mut Holdings, cutoff: Cutoff) {
        // A list about a later cutoff waits, since the node may have yet to learn of that extension again.
        for list in self.restored_lists.extract_if(.., |list| list.cutoff_ms <= cutoff.at_ms) {
            holdings.note_list(list, Arrival::Otherwise);
        }
    }

    /// Notes that the cutoff has moved, so that the lists start afresh.
    pub(super) fn restart_lists(&mut self) {
        self.saved_lists.clear();
    }

    /// The write that is due. It counts as made from now on.
    pub(super) fn next_write(
        &mut self,
        round: &Round,
        pool: &mut Pool,
        holdings: &Holdings,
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
            for list in &self.restored_lists {
                encode_list(round, list, &mut bytes);
            }
            (self.saved, self.records) = (0, self.restored.len());
            self.saved_lists.clear();
        }
        for number in pool.take_amended().into_iter().filter(|&number| number < self.saved) {
            if let Some((queue_id, pooled)) = pool.queue_of(number).zip(pool.numbered(number)) {
                encode(round, queue_id, pooled, &mut bytes);
                self.records += 1;
            }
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
        for node in round.nodes() {
            let (lists, saved) =
                (holdings.lists_of(node), self.saved_lists.entry(node).or_default());
            for list in lists.iter().skip(*saved) {
                encode_list(round, list, &mut bytes);
            }
            *saved = lists.len();
        }
        if replaces {
            Some(PoolWrite::Replace(bytes))
        } else {
            (!bytes.is_empty()).then_some(PoolWrite::Append(bytes))
        }
    }
}

fn encode(round: &Round, queue_id: QueueId, pooled: &Pooled, file: &mut Vec<u8>) {
    let tag = match queue_id {
        QueueId::Server(server) => server.0,
        QueueId::Block => BLOCK_QUEUE,
    };
    encode_record(round, pooled.held_ms, tag, pooled.submission.bytes(), file);
}

fn decode(round: &Round, held_ms: u64, tag: u16, bytes: &[u8]) -> Option<(QueueId, Pooled)> {
    let queue_id = match tag {
        BLOCK_QUEUE => QueueId::Block,
        server => QueueId::Server(ServerId(server)),
    };
    let submission = Submission::parse(round, Bytes::copy_from_slice(bytes)).ok()?;
    Some((queue_id, Pooled { submission, held_ms }))
}

fn encode_list(round: &Round, list: &HeldList, file: &mut Vec<u8>) {
    // Writing to a vector cannot fail.
    let (mut bytes, part_len) = (borsh::to_vec(list).unwrap_or_default(), Submission::len(round));
    let parts = bytes.len().div_ceil(part_len);
    bytes.resize(parts * part_len, 0);
    for (index, part) in bytes.chunks(part_len).enumerate() {
        let tag = if index == 0 { LIST_START } else { LIST_MORE };
        encode_record(round, (parts - 1 - index) as u64, tag, part, file);
    }
}

fn encode_record(round: &Round, number: u64, tag: u16, content: &[u8], file: &mut Vec<u8>) {
    let body = [&number.to_le_bytes()[..], &tag.to_le_bytes(), content].concat();
    file.extend_from_slice(&body);
    file.extend(checksum(round, &body).0);
}

fn decode_record<'a>(round: &Round, record: &'a [u8]) -> Option<(u64, u16, &'a [u8])> {
    let (body, sum) = record.split_last_chunk::<CHECKSUM_LEN>()?;
    let (number, rest) = body.split_first_chunk().filter(|_| checksum(round, body).0 == *sum)?;
    let (tag, content) = rest.split_first_chunk()?;
    Some((u64::from_le_bytes(*number), u16::from_le_bytes(*tag), content))
}

fn checksum(round: &Round, body: &[u8]) -> Digest {
    Digest::tagged("parmix v3 saved submission", &[&round.id().0.0, body])
}
