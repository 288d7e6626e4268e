//! Stretches of final blocks, for a node that is behind: which ones to send, and which to believe.
//!
//! A *run* is a block with a certificate, and the blocks before it that have none. Most runs are one block, and an
//! answer holds many. But liars can make a run of any length. One that does not fit is sent from its end backwards,
//! so that each block is proved by one that the asker already has.

use std::sync::Arc;

use parmix_crypto::Digest;
use parmix_protocol::chain::{BASE_BLOCK_BYTES, Block, Certificate, Committee, MAX_BLOCK_BYTES};

use crate::{
    error::Error,
    message::{History, encode},
    store::Store,
};

/// The most blocks in one answer. Checking their certificates takes some tenths of a second.
const MAX_BLOCKS: usize = 256;

/// A block that is known to be final, and its certificate if it has one of its own.
pub(crate) type Checked = (Arc<Block>, Option<Certificate>);

/// How many answers of the usual size an answer of `len` bytes amounts to, and so how much longer it may take.
pub(crate) fn size_in_answers(len: usize) -> u32 {
    ((len.min(MAX_BLOCK_BYTES) + BASE_BLOCK_BYTES / 2) / BASE_BLOCK_BYTES).max(1) as u32
}

/// The answer to a peer that lacks the blocks `first..=last`, and the height to ask for next if whole runs filled it.
pub(crate) fn read(store: &Store, first: u64, last: u64) -> Result<(History, Option<u64>), Error> {
    let (mut history, mut len, mut next) = (History::new(), 0, first);
    while let Some(end) = store.end_of_run(next)? {
        let mut run = History::new();
        let mut is_whole = end <= last;
        for height in (next..=end.min(last)).rev() {
            let Some((block, certificate)) = store.encoded_final(height)? else { break };
            len += block.len() + encode(&certificate).len();
            let count = history.len() + run.len();
            if count > 0 && (len > BASE_BLOCK_BYTES || count == MAX_BLOCKS) {
                is_whole = false;
                break;
            }
            run.push((block.into(), certificate));
        }
        if !is_whole && !history.is_empty() {
            return Ok((history, Some(next)));
        }
        history.extend(run.into_iter().rev());
        if !is_whole {
            break;
        }
        next = end + 1;
    }
    Ok((history, None))
}

/// The blocks of `answer` above height `tip`, oldest first, or none if any of them is not proved final.
/// `missing` names a block that is already known to be final.
pub(crate) fn check(
    committee: &Committee,
    tip: u64,
    missing: Option<Digest>,
    answer: &[u8],
) -> Vec<Checked> {
    let history: History = borsh::from_slice(answer).unwrap_or_default();
    let mut checked: Vec<Checked> = Vec::new();
    for (bytes, certificate) in history.into_iter().take(MAX_BLOCKS).rev() {
        let Ok(block) = Block::from_bytes(&bytes.into()) else { return Vec::new() };
        if block.header().height <= tip {
            break;
        }
        let child = checked.last().map(|(child, _)| child.header());
        let is_in_place = match child {
            Some(child) => child.parent == block.digest(),
            None => certificate.is_some() || missing == Some(block.digest()),
        };
        let is_forged = |it: &Certificate| it.verify(committee, &block.digest()).is_err();
        if !is_in_place || certificate.as_ref().is_some_and(is_forged) {
            return Vec::new();
        }
        checked.push((Arc::new(block), certificate));
    }
    checked.reverse();
    checked
}

#[cfg(test)]
mod tests {
    use parmix_crypto::sign::SigningKey;
    use parmix_protocol::chain::NodeId;
    use proptest::prelude::*;

    use super::*;
    use crate::counter::{committee, entry};

    /// Blocks 5 to 7, with certificates for the `certified` heights.
    fn history(certified: &[u64]) -> History {
        let (committee, key) = (committee(1), SigningKey::from_seed(&[0; 32]));
        let (mut history, mut parent) = (History::new(), Digest::default());
        for height in 5..8 {
            let block = Block::new(height, parent, 0, vec![entry(height)]);
            let certificate = Certificate::sign(&committee, block.header(), &[(NodeId(0), &key)]);
            parent = block.digest();
            history
                .push((encode(&block).into(), certified.contains(&height).then_some(certificate)));
        }
        history
    }

    fn taken(tip: u64, missing: Option<Digest>, history: &History) -> usize {
        check(&committee(1), tip, missing, &encode(history)).len()
    }

    #[test]
    fn history_is_taken_only_above_the_tip() {
        assert_eq!([4, 5, 7].map(|tip| taken(tip, None, &history(&[5, 6, 7]))), [3, 2, 0]);
    }

    #[test]
    fn a_block_without_a_certificate_is_taken_only_as_the_parent_of_a_final_one() {
        assert_eq!(taken(4, None, &history(&[7])), 3);
        let mut unproved = history(&[6]);
        let last = Block::from_bytes(&unproved[2].0.clone().into()).unwrap();
        assert_eq!(taken(4, None, &unproved), 0);
        assert_eq!(taken(4, Some(last.header().parent), &unproved), 0);
        assert_eq!(taken(4, Some(last.digest()), &unproved), 3);
        unproved[0].0 = encode(&Block::new(5, Digest::default(), 0, vec![])).into();
        assert_eq!(taken(4, Some(last.digest()), &unproved), 0);
    }

    proptest! {
        #[test]
        fn changed_history_is_not_taken_whole(at: prop::sample::Index, flip in 1..=255u8) {
            for certified in [&[5, 6, 7][..], &[7]] {
                let mut answer = encode(&history(certified)).to_vec();
                *at.get_mut(&mut answer) ^= flip;
                prop_assert!(check(&committee(1), 4, None, &answer).len() < 3);
            }
        }
    }
}
