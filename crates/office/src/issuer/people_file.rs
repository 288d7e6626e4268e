//! `roll.map`: each member's slot, by the keyed hash of their id. A look-up reads about three pages of it.
//!
//! The file is `checksum ‖ u32(length) ‖ head`, and then pages. A page is up to 32 entries `rank ‖ u32(slot)`, and a
//! checksum. The entries ascend through the file. With a wrong key or a damaged map, members would pass for strangers
//! and could be added a second time, so each checksum covers the key, the head and the page's number.

use std::{
    fs::File,
    io::{self, Read, Write},
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{Digest, MemberId};
use parmix_desk::{DamagedMap, People, PseudonymKey, Rank, Slots};

use crate::files;

pub const ENTRY_LEN: usize = 20;
const PAGE_ENTRIES: usize = 32;
const SUM_LEN: usize = 32;
const PAGE_LEN: usize = PAGE_ENTRIES * ENTRY_LEN + SUM_LEN;
const MAX_HEAD_BYTES: u32 = 16 << 20;
/// A search halves its range after so many guesses, so that even uneven ranks are found soon.
const MOST_GUESSES: u32 = 8;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub roll: Digest,
    /// See [`People::digest`].
    pub people: Digest,
    pub parts: Vec<(String, u32)>,
}

struct Pages {
    file: File,
    /// Where the first page begins.
    start: u64,
    entries: u64,
    head_sum: Digest,
}

/// `entries` must ascend, and be as many as the head's parts have members.
pub fn write(
    out: &mut dyn Write,
    key: &PseudonymKey,
    head: &Head,
    entries: impl Iterator<Item = Result<[u8; ENTRY_LEN]>>,
) -> Result<()> {
    let head = borsh::to_vec(head)?;
    let head_sum = head_sum(key, &head);
    out.write_all(&[&head_sum.0[..], &(head.len() as u32).to_le_bytes(), &head].concat())?;
    let (mut entries, mut page) = (entries.fuse(), Vec::new());
    for number in 0.. {
        page.clear();
        for entry in entries.by_ref().take(PAGE_ENTRIES) {
            page.extend(entry?);
        }
        if page.is_empty() {
            break;
        }
        out.write_all(&page)?;
        out.write_all(&page_sum(head_sum, number, &page))?;
    }
    Ok(())
}

/// The digest of the roll that the map is for, and its people. None if the file or the key is wrong.
pub fn open(path: &Path, key: &PseudonymKey) -> Result<Option<(Digest, People)>> {
    let read = || -> io::Result<_> {
        let (file, mut start, mut head) = (File::open(path)?, Vec::new(), Vec::new());
        (&file).take(SUM_LEN as u64 + 4).read_to_end(&mut start)?;
        let len = start.last_chunk().copied().map_or(0, u32::from_le_bytes);
        (&file).take(len.min(MAX_HEAD_BYTES).into()).read_to_end(&mut head)?;
        Ok((file, start, head))
    };
    let (file, start, head) = read().with_context(|| files::cannot_read(path))?;
    let head_sum = head_sum(key, &head);
    let sound = borsh::from_slice(&head).ok().filter(|_| start.starts_with(&head_sum.0));
    let Some(Head { roll, people, parts }) = sound else { return Ok(None) };
    let entries = parts.iter().map(|&(_, members)| u64::from(members)).sum();
    let pages = Pages { file, start: (start.len() + head.len()) as u64, entries, head_sum };
    // A copy that was cut short shows at once.
    let is_whole = pages.slot([u8::MAX; 16]).is_ok();
    Ok(is_whole.then(|| (roll, People::new(parts, people, pages))))
}

fn head_sum(key: &PseudonymKey, head: &[u8]) -> Digest {
    Digest::tagged("parmix v4 roll map's head", &[&key.0, head])
}

fn page_sum(head_sum: Digest, number: u64, page: &[u8]) -> [u8; SUM_LEN] {
    blake3::Hasher::new_keyed(&head_sum.0)
        .update(page)
        .update(&number.to_le_bytes())
        .finalize()
        .into()
}

impl Pages {
    fn read<'a>(&self, number: u64, buffer: &'a mut [u8]) -> Option<&'a [[u8; ENTRY_LEN]]> {
        let left = self.entries - number * PAGE_ENTRIES as u64;
        let page = buffer.get_mut(..PAGE_ENTRIES.min(left as usize) * ENTRY_LEN + SUM_LEN)?;
        self.file.read_exact_at(page, self.start + number * PAGE_LEN as u64).ok()?;
        let (entries, sum) = page.split_last_chunk()?;
        (*sum == page_sum(self.head_sum, number, entries)).then_some(entries.as_chunks().0)
    }
}

impl Slots for Pages {
    fn slot(&self, rank: Rank) -> Result<Option<MemberId>, DamagedMap> {
        let rank_of = |&[rank @ .., _, _, _, _]: &[u8; ENTRY_LEN]| rank;
        let pages = self.entries.div_ceil(PAGE_ENTRIES as u64);
        // Ranks are spread evenly, so their difference says how many pages lie between them.
        let expected_page =
            |rank| (u128::from_be_bytes(rank) >> 64) as u64 as f64 / u64::MAX as f64 * pages as f64;
        let (mut range, mut guess, mut guesses) = (0..pages, expected_page(rank), 0);
        let mut buffer = [0; PAGE_LEN];
        while !range.is_empty() {
            let number = if guesses < MOST_GUESSES {
                (guess as u64).clamp(range.start, range.end - 1)
            } else {
                range.start.midpoint(range.end - 1)
            };
            let entries = self.read(number, &mut buffer).ok_or(DamagedMap)?;
            match entries.binary_search_by_key(&rank, rank_of) {
                Ok(at) => {
                    let slot = entries.get(at).and_then(|entry| entry.last_chunk());
                    return Ok(slot.map(|slot| MemberId(u32::from_le_bytes(*slot))));
                }
                Err(0) => range.end = number,
                Err(at) if at == entries.len() => range.start = number + 1,
                Err(_) => break,
            }
            let first = entries.first().map(rank_of).ok_or(DamagedMap)?;
            guess = number as f64 + expected_page(rank) - expected_page(first);
            guesses += 1;
        }
        Ok(None)
    }
}

#[test]
fn no_damage_to_a_map_makes_a_member_a_stranger_or_another_member() -> Result<()> {
    let (key, file) = (PseudonymKey([1; 32]), tempfile::NamedTempFile::new()?);
    let entry = |id: u32| super::spool::record(&[&key.rank(&id.to_le_bytes()), &id.to_le_bytes()]);
    let (mut entries, mut whole) = (Vec::from_iter((0..100).map(entry)), Vec::new());
    entries.sort_unstable();
    let head =
        Head { roll: Digest([2; 32]), people: Digest([3; 32]), parts: vec![(String::new(), 100)] };
    write(&mut whole, &key, &head, entries.into_iter().map(Ok))?;

    let is_believed = |bytes: &[u8], key: &PseudonymKey| {
        std::fs::write(&file, bytes)?;
        let Some((_, people)) = open(file.path(), key)? else { return Ok(false) };
        let found =
            Vec::from_iter((0..120_u32).map(|id| (id, people.slot(key, &id.to_le_bytes()))));
        for (id, slot) in &found {
            assert!(slot.is_err() || *slot == Ok((*id < 100).then_some(MemberId(*id))));
        }
        anyhow::Ok(found.iter().all(|(_, slot)| slot.is_ok()))
    };
    assert!(is_believed(&whole, &key)? && !is_believed(&whole, &PseudonymKey([9; 32]))?);
    for at in (0..whole.len()).step_by(7) {
        let flipped =
            Vec::from_iter(whole.iter().enumerate().map(|(i, byte)| byte ^ u8::from(i == at)));
        assert!(!is_believed(&flipped, &key)? && !is_believed(whole.split_at(at).0, &key)?);
    }
    Ok(())
}
