//! A copy of the register's own sections, so that a start need not read the blocks that hold them.
//!
//! While people vote, each change to the roll shares its block with ballots, so those blocks can be most of the board.
//! The copy is never synced. Its sections are a chain of hashes, and the last is compared with the board's.

use std::{
    fs::File,
    io::{self, BufReader, Write},
    path::Path,
};

use borsh::BorshDeserialize;
use parmix_crypto::Digest;
use parmix_protocol::chain::Block;

use crate::disk::within;

pub(super) struct OwnSections(File);

impl OwnSections {
    pub(super) fn open(data_dir: &Path) -> io::Result<Self> {
        let path = data_dir.join("chains/sections");
        File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(&path)
            .map(Self)
            .map_err(within(&path))
    }

    /// Applies up to `most` sections to `state`, and returns how many. The next to be pushed is the one after those.
    ///
    /// `apply` must refuse a section that does not follow the last. `digest_of` asks the board about a section's number.
    pub(super) fn replay<S: Clone>(
        &self,
        state: &mut S,
        most: usize,
        apply: impl Fn(&mut S, &Block) -> bool,
        digest_of: impl FnOnce(usize) -> Option<Digest>,
    ) -> usize {
        let (mut reader, mut trial) = (BufReader::new(&self.0), state.clone());
        let (mut count, mut len, mut tip) = (0, 0, None);
        while count < most
            && let Ok(section) = Block::deserialize_reader(&mut reader)
            && apply(&mut trial, &section)
        {
            (count, len, tip) = (count + 1, len + section.encoded_len(), Some(section.digest()));
        }
        if tip.is_some() && digest_of(count) == tip {
            *state = trial;
        } else {
            (count, len) = (0, 0);
        }
        // If this or a push fails, the next start stops reading there.
        let _ = self.0.set_len(len as u64);
        count
    }

    pub(super) fn push(&self, section: &Block) {
        let _ = borsh::to_vec(section).and_then(|bytes| (&self.0).write_all(&bytes));
    }
}

#[test]
fn a_copy_that_is_changed_cut_or_of_another_chain_gives_only_the_boards_sections() {
    let chain = |entry: &'static [u8]| {
        let next =
            |last: &Block| Some(Block::new(last.header().height + 1, last.digest(), 0, vec![]));
        let first = Block::new(1, Digest::default(), 0, vec![entry.into()]);
        Vec::from_iter(std::iter::successors(Some(first), next).take(3))
    };
    let (dir, board) = (tempfile::tempdir().unwrap(), chain(b"true"));
    let path = dir.path().join("chains/sections");
    std::fs::create_dir(dir.path().join("chains")).unwrap();
    let bytes = |chain: &[Block]| chain.iter().flat_map(|it| borsh::to_vec(it).unwrap()).collect();
    let whole: Vec<u8> = bytes(&board);
    let replayed = |copy: &[u8]| {
        std::fs::write(&path, copy).unwrap();
        let (own, mut state) = (OwnSections::open(dir.path()).unwrap(), Vec::new());
        let apply = |state: &mut Vec<Block>, next: &Block| {
            let follows =
                next.header().parent == state.last().map(Block::digest).unwrap_or_default();
            follows.then(|| state.push(next.clone())).is_some()
        };
        let count = own.replay(&mut state, 3, apply, |number| Some(board[number - 1].digest()));
        assert_eq!(state, board[..count]);
        board[count..].iter().for_each(|section| own.push(section));
        assert_eq!(std::fs::read(&path).unwrap(), whole);
        count
    };
    assert_eq!([replayed(&whole), replayed(&bytes(&chain(b"false")))], [3, 0]);
    for at in 0..whole.len() {
        let mut changed = whole.clone();
        changed[at] ^= 1;
        assert!(replayed(&changed) < 3 && replayed(&whole[..at]) < 3);
    }
}
