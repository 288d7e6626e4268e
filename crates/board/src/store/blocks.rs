//! The stored blocks, and which of them are final.
//!
//! A block is written once, when the node is about to vote for it or has fetched it. A later
//! record names a block that has a certificate, which makes it final with all its ancestors. Those
//! are a *run*, and their proofs are put together when they are wanted. Nothing is visible here
//! before it is synced.
//!
//! Now and then a *checkpoint* records where the blocks are that have become final since the one before. A start reads
//! only the checkpoints and what follows the last. They are also the index of old blocks, so memory holds only their places.

use std::{
    collections::{BTreeMap, VecDeque},
    iter::once,
    mem::replace,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use parmix_crypto::Digest;
use parmix_protocol::chain::{Block, Certificate, Finality, Header};

use super::{
    file::File,
    log::{Batch, Log, MAX_RECORD_LEN, Place},
    span::Span,
};
use crate::{Error, message::encode};

/// Followed by a block.
pub(super) const BLOCK: u8 = 0;
/// Followed by the digest of a block that is earlier in the file, and its [`Finality`].
const FINAL: u8 = 1;
/// Followed by a [`Checkpoint`].
const CHECKPOINT: u8 = 2;
/// A start reads and hashes about this much at most. Checkpoints then take about a hundredth of the file.
const CHECKPOINT_EVERY_BYTES: u64 = 8 << 20;
/// How far below the tip blocks can still be found by their digest.
const NAMED_DEPTH: u64 = 128;
/// How many checkpoints stay decoded, for readers who go through old blocks in order.
const CACHED_SPANS: usize = 4;
const CACHED_BLOCKS: usize = 24;
const CACHED_BYTES: usize = 24 << 20;

/// The last final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tip {
    pub height: u64,
    pub view: u64,
    pub digest: Digest,
}

pub(crate) struct Store {
    log: Log,
    index: Mutex<Index>,
}

type Named = BTreeMap<Digest, (Header, Place)>;

struct Index {
    tip: Tip,
    /// The blocks that have become final since the last checkpoint.
    recent: Span,
    /// Each checkpoint's place and the height of its tip, in order.
    checkpoints: Vec<(Place, u64)>,
    /// The checkpoints read last, newest first.
    spans: VecDeque<Span>,
    named: Named,
    /// The blocks written last, newest first.
    cache: VecDeque<(Arc<Block>, Place)>,
    /// The last checkpoint and the tip that it has, or else the file's start and the genesis.
    checkpointed: (Place, Tip),
}

/// The index as it stands after all earlier records, less what earlier checkpoints have.
#[derive(BorshSerialize, BorshDeserialize)]
struct Checkpoint {
    previous: (Place, Tip),
    tip: Tip,
    finals: Vec<(Place, Place)>,
    descendants: Vec<Header>,
    named: Vec<(Header, Place)>,
}

impl Checkpoint {
    fn decode(record: &[u8]) -> Option<Self> {
        Self::try_from_slice(record.strip_prefix(&[CHECKPOINT])?).ok()
    }

    fn into_span(self) -> Span {
        Span { after: self.previous.1.height, finals: self.finals, descendants: self.descendants }
    }
}

impl Store {
    /// `synced` is a small file of its own, in which the store notes how much of `file` is on the disk.
    pub fn open(
        file: Box<dyn File>,
        synced: Box<dyn File>,
        genesis: Digest,
    ) -> Result<Self, Error> {
        let restored =
            Log::bookmark(&*file, &*synced)?.and_then(|last| Index::restore(&*file, last, genesis));
        let mut index = restored.unwrap_or_else(|| Index::new(genesis));
        let first = index.checkpointed.0;
        let log = Log::open(file, synced, first, |place, record| {
            index.replay(place, record).ok_or(Error::OtherRound)
        })?;
        if index.checkpointed.0 != first {
            log.set_bookmark(index.checkpointed.0)?;
        }
        Ok(Self { log, index: Mutex::new(index) })
    }

    /// Opens the store of a board that will never run again.
    pub fn open_to_read(file: Box<dyn File>, genesis: Digest) -> Result<Self, Error> {
        let mut index = Index::new(genesis);
        let log = Log::open_to_read(file, |place, record| {
            index.replay(place, record).ok_or(Error::OtherRound)
        })?;
        Ok(Self { log, index: Mutex::new(index) })
    }

    /// See [`File::simulated_delay`].
    pub fn simulated_delay(&self) -> BoxFuture<'static, ()> {
        self.log.simulated_delay()
    }

    pub fn tip(&self) -> Tip {
        self.index.lock().tip
    }

    /// The header of a stored block that is recent or not yet final.
    pub fn header(&self, digest: &Digest) -> Option<Header> {
        self.index.lock().named.get(digest).map(|(header, _)| *header)
    }

    /// A stored block, if it needs no reading.
    pub fn cached(&self, digest: &Digest) -> Option<Arc<Block>> {
        let index = self.index.lock();
        index.cached_at(index.named.get(digest)?.1)
    }

    /// The encoding of a stored block that is recent or not yet final.
    pub fn encoded(&self, digest: &Digest) -> Result<Option<Bytes>, Error> {
        let place = self.index.lock().named.get(digest).map(|(_, place)| *place);
        place.map(|place| self.content(place)).transpose()
    }

    /// The height at which the run ends that holds the final block at `height`.
    pub fn end_of_run(&self, height: u64) -> Result<Option<u64>, Error> {
        self.in_span(height, |span| span.end_of_run(height))
    }

    /// The encoding of the final block at `height`, with its own certificate if it has one.
    pub fn encoded_final(
        &self,
        height: u64,
    ) -> Result<Option<(Bytes, Option<Certificate>)>, Error> {
        let Some((block, proof)) = self.places(height)? else { return Ok(None) };
        let mut certificate = None;
        if self.end_of_run(height)? == Some(height) {
            let (_, finality) = self.proof(proof)?;
            certificate = finality.descendants.is_empty().then_some(finality.certificate);
        }
        Ok(Some((self.content(block)?, certificate)))
    }

    /// The final block at `height`.
    pub fn block_at(&self, height: u64) -> Result<Option<Arc<Block>>, Error> {
        let Some((place, _)) = self.places(height)? else { return Ok(None) };
        let cached = self.index.lock().cached_at(place);
        cached.map_or_else(|| self.decode(&self.content(place)?), Ok).map(Some)
    }

    /// The final block at `height`, with its proof.
    pub fn final_block(&self, height: u64) -> Result<Option<(Arc<Block>, Finality)>, Error> {
        let find = |span: &Span| Some((span.places(height)?.1, span.later_in_run(height)?));
        let Some((proof, later)) = self.in_span(height, find)? else { return Ok(None) };
        let (_, mut finality) = self.proof(proof)?;
        finality.descendants.splice(..0, later);
        Ok(self.block_at(height)?.map(|block| (block, finality)))
    }

    /// Decodes a block that was read from this store.
    pub fn decode(&self, bytes: &Bytes) -> Result<Arc<Block>, Error> {
        Block::from_bytes(bytes).map(Arc::new).map_err(|_| self.log.corrupt())
    }

    /// Durably stores `kept`, whether or not they ever become final, and makes `certified` the ends of the next runs.
    /// The proofs must have been checked, and the blocks between them must be stored or among `kept`.
    pub fn write(
        &self,
        kept: &[Arc<Block>],
        certified: &[(Arc<Block>, Finality)],
    ) -> Result<(), Error> {
        let mut batch = self.log.batch()?;
        let mut tip = self.tip();
        let checkpoint = certified.first().and_then(|_| self.push_checkpoint_if_due(&mut batch));
        let (mut new, mut records) = (Named::new(), Vec::new());
        let steps = kept.iter().map(|block| (block, None));
        for (block, finality) in steps.chain(certified.iter().map(|(block, it)| (block, Some(it))))
        {
            let (digest, header) = (block.digest(), *block.header());
            let is_new = self.header(&digest).is_none() && !new.contains_key(&digest);
            // Writing to memory cannot fail.
            let append = |bytes: &mut Vec<u8>| _ = (BLOCK, block).serialize(bytes);
            let place = is_new.then(|| batch.push_with(1 + block.encoded_len(), append));
            new.extend(place.map(|place| (digest, (header, place))));
            if finality.is_some() {
                self.index.lock().between(tip, &header, &new).ok_or(Error::Fork(tip.height))?;
                tip = Tip::at(&header);
            }
            records.push((
                block,
                place,
                finality.map(|it| batch.push(&encode(&(FINAL, digest, it)))),
            ));
        }
        batch.write_and_sync()?;
        let mut index = self.index.lock();
        if let Some(place) = checkpoint {
            index.note_checkpoint(place);
        }
        for (block, place, proof) in records {
            if let Some(place) = place {
                index.add(block, place);
            }
            if let Some(proof) = proof {
                index.finalize(&block.digest(), proof).ok_or_else(|| self.log.corrupt())?;
            }
        }
        drop(index);
        checkpoint.map_or(Ok(()), |place| self.log.set_bookmark(place))
    }

    /// As [`Store::write`], with no other blocks.
    pub fn commit(&self, certified: &[(Arc<Block>, Finality)]) -> Result<(), Error> {
        self.write(&[], certified)
    }

    /// `batch` must be empty, since the index knows only of synced records.
    fn push_checkpoint_if_due(&self, batch: &mut Batch) -> Option<Place> {
        let index = self.index.lock();
        if batch.next_place().bytes_after(index.checkpointed.0) < CHECKPOINT_EVERY_BYTES {
            return None;
        }
        let record = encode(&(CHECKPOINT, index.checkpoint()));
        // Liars can make a run of any length.
        (record.len() <= MAX_RECORD_LEN).then(|| batch.push(&record))
    }

    fn places(&self, height: u64) -> Result<Option<(Place, Place)>, Error> {
        self.in_span(height, |span| span.places(height))
    }

    /// Looks at the span that holds the final block at `height`. No lock is held while a checkpoint is read.
    fn in_span<T>(
        &self,
        height: u64,
        look: impl FnOnce(&Span) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let index = self.index.lock();
        if let Some(span) = once(&index.recent).chain(&index.spans).find(|it| it.holds(height)) {
            return Ok(look(span));
        }
        let first_with = index.checkpoints.partition_point(|(_, tip)| *tip < height);
        let Some(&(place, _)) = index.checkpoints.get(first_with).filter(|_| height > 0) else {
            return Ok(None);
        };
        drop(index);
        let checkpoint = Checkpoint::decode(&self.log.read(place)?);
        let span = checkpoint.ok_or_else(|| self.log.corrupt())?.into_span();
        let (found, spans) = (look(&span), &mut self.index.lock().spans);
        spans.truncate(CACHED_SPANS - 1);
        spans.push_front(span);
        Ok(found)
    }

    fn content(&self, place: Place) -> Result<Bytes, Error> {
        Ok(self.log.read(place)?.slice(1..))
    }

    fn proof(&self, place: Place) -> Result<(Digest, Finality), Error> {
        borsh::from_slice(&self.content(place)?).map_err(|_| self.log.corrupt())
    }
}

impl Tip {
    pub fn at(header: &Header) -> Self {
        Self { height: header.height, view: header.view, digest: header.digest() }
    }

    pub fn is_parent_of(&self, header: &Header) -> bool {
        header.parent == self.digest && header.height == self.height + 1
    }
}

impl Index {
    fn new(genesis: Digest) -> Self {
        let tip = Tip { height: 0, view: 0, digest: genesis };
        let (recent, checkpoints, spans, named, cache) = Default::default();
        Self { tip, recent, checkpoints, spans, named, cache, checkpointed: (Place::FIRST, tip) }
    }

    /// The index at the checkpoint `last`, unless that or an earlier one is damaged.
    fn restore(file: &dyn File, last: Place, genesis: Digest) -> Option<Self> {
        let read = |place| Checkpoint::decode(&Log::peek(file, place)?);
        let (mut index, Checkpoint { tip, named, .. }) = (Self::new(genesis), read(last)?);
        let mut next = (last, tip);
        while next != index.checkpointed {
            let checkpoint =
                read(next.0).filter(|it| it.tip == next.1 && it.previous.0 < next.0)?;
            index.checkpoints.push((next.0, checkpoint.tip.height));
            next = checkpoint.previous;
        }
        index.checkpoints.reverse();
        (index.tip, index.checkpointed, index.recent.after) = (tip, (last, tip), tip.height);
        index.named.extend(named.into_iter().map(|(it, place)| (it.digest(), (it, place))));
        Some(index)
    }

    fn checkpoint(&self) -> Checkpoint {
        Checkpoint {
            previous: self.checkpointed,
            tip: self.tip,
            finals: self.recent.finals.clone(),
            descendants: self.recent.descendants.clone(),
            named: self.named.values().copied().collect(),
        }
    }

    /// Notes that the synced record at `place` is a checkpoint of the index as it stands.
    fn note_checkpoint(&mut self, place: Place) {
        self.checkpointed = (place, self.tip);
        self.checkpoints.push((place, self.tip.height));
        let span = replace(&mut self.recent, Span { after: self.tip.height, ..Span::default() });
        self.spans.truncate(CACHED_SPANS - 1);
        self.spans.push_front(span);
    }

    fn replay(&mut self, place: Place, record: &[u8]) -> Option<()> {
        match record.split_first()? {
            (&BLOCK, mut block) => {
                let header = Header::deserialize(&mut block).ok()?;
                self.named.insert(header.digest(), (header, place));
                Some(())
            }
            (&FINAL, mut proof) => self.finalize(&Digest::deserialize(&mut proof).ok()?, place),
            (&CHECKPOINT, _) => {
                self.note_checkpoint(place);
                Some(())
            }
            _ => None,
        }
    }

    fn add(&mut self, block: &Arc<Block>, place: Place) {
        self.named.insert(block.digest(), (*block.header(), place));
        self.cache.truncate(CACHED_BLOCKS - 1);
        self.cache.push_front((block.clone(), place));
        while self.cache.iter().map(|(block, _)| block.encoded_len()).sum::<usize>() > CACHED_BYTES
        {
            self.cache.pop_back();
        }
    }

    fn cached_at(&self, place: Place) -> Option<Arc<Block>> {
        self.cache.iter().find(|(_, at)| *at == place).map(|(block, _)| block.clone())
    }

    /// The blocks between `tip` and its descendant `last`, oldest first, unless one is neither stored nor `new`.
    fn between(&self, tip: Tip, last: &Header, new: &Named) -> Option<Vec<(Header, Place)>> {
        let (mut between, mut child) = (Vec::new(), *last);
        while !tip.is_parent_of(&child) {
            let (parent, place) = *self.named.get(&child.parent).or(new.get(&child.parent))?;
            if parent.height <= tip.height || child.height.checked_sub(1) != Some(parent.height) {
                return None;
            }
            between.push((parent, place));
            child = parent;
        }
        between.reverse();
        Some(between)
    }

    fn finalize(&mut self, digest: &Digest, proof: Place) -> Option<()> {
        let (before, last) = (self.tip, *self.named.get(digest)?);
        for (header, block) in
            self.between(before, &last.0, &Named::new())?.into_iter().chain([last])
        {
            self.recent.finals.push((block, proof));
            if !before.is_parent_of(&header) {
                self.recent.descendants.push(header);
            }
        }
        self.tip = Tip::at(&last.0);
        if self.tip.height / NAMED_DEPTH > before.height / NAMED_DEPTH {
            self.named.retain(|_, (header, _)| header.height > self.tip.height - NAMED_DEPTH);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::store::simulated::{Cache, Folder};

    fn open(folder: &Folder) -> Store {
        folder.open_store(Digest::default()).unwrap()
    }

    fn chain(len: u64) -> Vec<(Arc<Block>, Finality)> {
        chain_of(len, 1000)
    }

    fn chain_of(len: u64, entry_len: usize) -> Vec<(Arc<Block>, Finality)> {
        let mut parent = Digest::default();
        let next = |height| {
            let block = Block::new(height, parent, 0, vec![vec![height as u8; entry_len].into()]);
            let certificate = Certificate { view: height, parent_view: 0, votes: vec![] };
            parent = block.digest();
            (Arc::new(block), Finality { anchor: None, descendants: vec![], certificate })
        };
        (1..=len).map(next).collect()
    }

    fn stored(store: &Store) -> Vec<(Arc<Block>, Finality)> {
        (1..).map_while(|height| store.final_block(height).unwrap()).collect()
    }

    /// A block every 100 ms for six hours, in runs of two, each with a ballot.
    #[test]
    fn a_store_holds_no_more_in_memory_for_six_hours_of_blocks_than_for_two() {
        let (folder, chain) = (Folder::empty(), chain_of(216_000, 600));
        let bytes_held = |store: &Store| {
            let index = store.index.lock();
            let spans = once(&index.recent).chain(&index.spans);
            spans.map(|it| size_of_val(&*it.finals) + size_of_val(&*it.descendants)).sum::<usize>()
                + size_of_val(&*index.checkpoints)
                + index.named.len() * size_of::<(Digest, Header, Place)>()
        };
        let (store, mut most_held) = (open(&folder), [0; 3]);
        for (part, most) in chain.chunks(72_000).zip(&mut most_held) {
            for run in part.chunks(2) {
                store.write(std::slice::from_ref(&run[0].0), &run[1..]).unwrap();
                *most = bytes_held(&store).max(*most);
            }
        }
        assert!(most_held[2] < most_held[0] + 10_000 && most_held[2] < 4 << 20, "{most_held:?}");
        for store in [store, open(&folder.synced())] {
            for first in (0..100).map(|step| step * 104_729 % 108_000 * 2) {
                let (block, finality) = store.final_block(first as u64 + 1).unwrap().unwrap();
                assert_eq!(block, chain[first].0);
                assert_eq!(finality.descendants, [*chain[first + 1].0.header()]);
            }
            assert!(bytes_held(&store) < 4 << 20);
            assert!(
                store.block_at(0).unwrap().is_none() && store.block_at(216_001).unwrap().is_none()
            );
        }
    }

    /// A store with three checkpoints, and runs of three blocks.
    fn long_store() -> (Folder, Vec<(Arc<Block>, Finality)>) {
        let (folder, chain) = (Folder::empty(), chain_of(135, 200_000));
        let store = open(&folder);
        for run in chain.chunks(3) {
            store.write(&[run[0].0.clone(), run[1].0.clone()], &[]).unwrap();
            store.commit(&run[2..]).unwrap();
        }
        (folder, stored(&store))
    }

    #[test]
    fn a_store_that_starts_from_its_checkpoints_has_the_same_blocks_and_proofs() {
        let (folder, before) = long_store();
        assert!(Log::bookmark(&folder.file("blocks"), &folder.file("synced")).unwrap().is_some());
        assert!(before.len() == 135 && stored(&open(&folder)) == before);
        assert!(matches!(folder.open_store(Digest::of(b"another")), Err(Error::OtherRound)));
    }

    #[test]
    fn a_start_after_a_power_cut_reads_no_old_block_either() {
        let folder = long_store().0.synced();
        folder.file("blocks").write(700_000, b"damage").unwrap();
        assert_eq!(open(&folder).tip().height, 135);
    }

    #[test]
    fn a_start_reads_no_old_block_and_damage_there_is_cut_off_once_it_is_found() {
        let (folder, _) = long_store();
        folder.file("blocks").write(700_000, b"damage").unwrap();
        let store = open(&folder);
        assert_eq!(store.tip().height, 135);
        assert!(matches!(store.block_at(4), Err(Error::Corrupt(_))));
        assert_eq!(open(&folder).tip().height, 3);
    }

    #[test]
    fn a_block_that_is_kept_and_then_committed_is_stored_once() {
        let (folder, chain) = (Folder::empty(), chain(300));
        let store = open(&folder);
        for next in &chain {
            store.write(std::slice::from_ref(&next.0), &[]).unwrap();
            store.commit(std::slice::from_ref(next)).unwrap();
        }
        assert!(folder.file("blocks").len().unwrap() < 300 * 1500);
        assert_eq!(stored(&open(&folder.synced())), chain);
    }

    #[test]
    fn a_run_is_stored_with_one_proof_and_each_of_its_blocks_gets_its_own() {
        let (folder, chain) = (Folder::empty(), chain(300));
        let store = open(&folder);
        store.write(&Vec::from_iter(chain.iter().map(|(block, _)| block.clone())), &[]).unwrap();
        let ends = [1, 298, 300];
        store.commit(&ends.map(|height| chain[height - 1].clone())).unwrap();
        assert!(folder.file("blocks").len().unwrap() < 300 * 1500);
        for stored in [stored(&store), stored(&open(&folder.synced()))] {
            assert_eq!(stored.len(), 300);
            for (height, (block, finality)) in (1..).zip(stored) {
                let end = ends.into_iter().find(|end| *end >= height).unwrap();
                let later = chain[height..end].iter().map(|(block, _)| *block.header());
                assert_eq!(block, chain[height - 1].0);
                assert_eq!(finality.descendants, Vec::from_iter(later));
                assert_eq!(finality.certificate, chain[end - 1].1.certificate);
            }
        }
    }

    #[test]
    fn nothing_becomes_final_at_or_after_a_failed_write_or_sync() {
        for successes in [0, 1] {
            let (folder, chain) = (Folder::empty(), chain(1));
            let store = open(&folder);
            folder.fail_after(successes);
            assert!(matches!(store.commit(&chain), Err(Error::Disk { .. })));
            folder.fail_after(i64::MAX);
            assert!(matches!(store.commit(&chain), Err(Error::Disk { .. })));
            assert_eq!(store.tip().height, 0);
        }
    }

    #[test]
    fn blocks_stored_after_a_failed_sync_and_a_restart_outlast_a_power_cut() {
        for cache in Cache::ALL {
            // The start after the failure may fail too, at any of its steps.
            for successes in 0..12 {
                let (folder, chain) = (Folder::with_cache(cache), chain(6));
                let store = open(&folder);
                store.commit(&chain[..1]).unwrap();
                folder.fail_after(1);
                store.commit(&chain[1..4]).unwrap_err();
                folder.fail_after(successes);
                let _ = folder.open_store(Digest::default());
                folder.fail_after(i64::MAX);
                let store = open(&folder);
                store.commit(&chain[store.tip().height as usize..]).unwrap();
                assert!(stored(&open(&folder.synced())) == chain, "{cache:?}, {successes}");
            }
        }
    }

    #[test]
    fn the_bytes_of_a_failed_sync_are_cut_off_at_once() {
        let (folder, chain) = (Folder::outliving_failures(), chain(2));
        let store = open(&folder);
        store.commit(&chain[..1]).unwrap();
        let len = folder.file("blocks").len().unwrap();
        folder.fail_after(1);
        store.commit(&chain[1..]).unwrap_err();
        assert_eq!(folder.file("blocks").len().unwrap(), len);
    }

    #[test]
    fn a_note_from_before_the_file_was_cut_short_vouches_for_nothing() {
        let (folder, chain) = (Folder::with_cache(Cache::Kept), chain(4));
        open(&folder).commit(&chain).unwrap();
        folder.file("blocks").truncate(1500).unwrap();
        let store = open(&folder);
        folder.fail_after(1);
        store.commit(&chain[1..]).unwrap_err();
        folder.fail_after(i64::MAX);
        assert_eq!(stored(&open(&folder)), stored(&open(&folder.synced())));
    }

    #[test]
    fn a_block_that_does_not_follow_the_tip_is_a_fork() {
        let store = open(&Folder::empty());
        assert!(matches!(store.commit(&chain(2)[1..]), Err(Error::Fork(_))));
    }

    #[test]
    fn a_torn_write_is_not_set_aside() {
        let folder = Folder::empty();
        open(&folder).commit(&chain(2)).unwrap();
        let file = folder.file("blocks");
        file.write(file.len().unwrap(), b"half a record").unwrap();
        assert_eq!((open(&folder).tip().height, file.aside()), (2, vec![]));
    }

    proptest! {
        #[test]
        fn a_changed_bit_costs_no_byte(place: prop::sample::Index, has_note: bool) {
            let folder = Folder::empty();
            open(&folder).commit(&chain(5)).unwrap();
            let file = folder.file("blocks");
            let all = || file.read(0, file.len().unwrap() as usize).unwrap();
            let mut damaged = all();
            *place.get_mut(&mut damaged) ^= 1;
            file.write(0, &damaged).unwrap();
            if !has_note {
                folder.file("synced").truncate(0).unwrap();
            }
            prop_assert!(open(&folder).tip().height < 5);
            prop_assert!([all(), file.aside()].concat() == damaged);
        }

        #[test]
        fn a_damaged_file_opens_as_a_prefix_and_can_be_completed(
            at in 0..7000u64, junk: Vec<u8>, cut_short: bool,
        ) {
            let (folder, chain) = (Folder::empty(), chain(5));
            open(&folder).commit(&chain).unwrap();
            let file = folder.file("blocks");
            if cut_short {
                file.truncate(at).unwrap();
            }
            file.write(at, &junk).unwrap();
            let store = open(&folder);
            let intact = stored(&store);
            prop_assert!(chain.starts_with(&intact) && intact.len() as u64 >= at / 1400);
            store.commit(&chain[intact.len()..]).unwrap();
            prop_assert_eq!(stored(&open(&folder.synced())), chain);
        }
    }
}
