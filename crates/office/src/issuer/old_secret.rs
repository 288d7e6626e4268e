//! The `issuer.secret` of parmix 0.3.0, which is only ever read.
//!
//! It holds the seed, the key for pseudonyms, and then batches of notes, each `"note" ‖ u32(length) ‖ notes ‖ checksum`.
//! A bad batch at the end is one that a crash cut short.

#![allow(dead_code, reason = "the fields give the notes their lengths")]

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use parmix_crypto::{Digest, MemberId, RoundId};
use parmix_desk::{People, PseudonymKey};
use parmix_protocol::{Action, Round, register::Seats};
use zeroize::Zeroizing;

use super::map::{FILE, Map, Published};
use crate::Folder;

const HEAD_LEN: usize = 64;
const MAGIC: &[u8; 4] = b"note";
const FRAMING_LEN: usize = MAGIC.len() + size_of::<u32>() + size_of::<Digest>();

/// A hashed id, as from [`PseudonymKey::rank`].
type Rank = [u8; 16];

#[derive(BorshDeserialize)]
enum Note {
    Roll(Digest, PseudonymKey, People),
    Slot(RoundId, MemberId, SlotNote),
    Event(Event),
    Letters(RoundId),
    Confirmed(RoundId, MemberId, [u8; 2], Action, [u8; 64]),
    Restoring(RoundId, bool),
}

#[derive(BorshDeserialize)]
enum SlotNote {
    Late(Rank),
    Reissuing(u8, [u8; 32]),
    Delivered(u8),
    Showing(u8, Digest),
    DoneIn(Digest),
    ListFinished,
    Moving(Rank),
    NotMoving(Rank),
}

#[derive(BorshDeserialize)]
enum Event {
    Asked(RoundId, Digest, String, Vec<u8>, Option<MemberId>, Asked),
    Answered(Digest, Vec<u8>, bool),
    Copied(RoundId, Vec<u8>, [u8; 32]),
    Adding(Digest),
    Matched(RoundId),
    Namesakes(RoundId, [Vec<u8>; 2]),
    Partner([u8; 32]),
    MarkedByOther(Digest, [u8; 32], [u8; 16]),
    Strange(RoundId, Vec<u8>),
}

#[derive(BorshDeserialize)]
enum Asked {
    Revoke(String),
    Add(String),
    Paper,
    Drop,
    DropPaper,
}

/// What the file says of one round.
pub struct OldMap {
    pub map: Map,
    /// The late members whose addition the board confirmed, oldest first.
    late: Vec<(Rank, MemberId)>,
}

impl OldMap {
    pub fn open(folder: &Folder, round: &Round) -> Result<Self> {
        Self::parse(round, &Zeroizing::new(folder.read(FILE)?))
    }

    /// A member's slots, oldest first.
    pub fn slots(&self, id: &[u8]) -> Vec<MemberId> {
        let (desk, rank) = (&self.map.0, self.map.0.key().rank(id));
        let late = self.late.iter().filter(|(who, _)| *who == rank).map(|&(_, slot)| slot);
        desk.people()
            .slot(desk.key(), id)
            .expect("these people are in memory")
            .into_iter()
            .chain(late)
            .collect()
    }

    fn parse(round: &Round, bytes: &[u8]) -> Result<Self> {
        let damaged = || format!("{FILE} is damaged; put back its newest backup");
        let (manifest, seed) = (round.manifest(), bytes.first_chunk().with_context(damaged)?);
        let (mut roll, mut late, mut confirmed) = (None, Vec::new(), HashSet::new());
        for note in notes(bytes).with_context(damaged)? {
            match note {
                Note::Roll(digest, key, people) if digest == manifest.roll => {
                    roll = Some((key, people))
                }
                Note::Slot(of, slot, SlotNote::Late(who)) if of == round.id() => {
                    late.push((who, slot))
                }
                Note::Confirmed(of, slot, ..) if of == round.id() => _ = confirmed.insert(slot),
                _ => {}
            }
        }
        late.retain(|(_, slot)| confirmed.contains(slot));
        let (key, people) =
            roll.with_context(|| format!("{FILE} does not know this round's roll"))?;
        let seats = round
            .constituencies()
            .iter()
            .map(|(_, it)| Seats { members: it.members, late_members: it.late_members });
        let published = Published {
            line: round.id(),
            roll: manifest.roll,
            issuing: &manifest.issuing,
            seats: seats.collect(),
        };
        Ok(Self { map: Map::fitted(&published, seed, manifest.roll, key, people)?, late })
    }
}

/// Whether parmix 0.3.0 has changed a roll from this folder.
pub fn has_confirmed_a_change(folder: &Folder) -> Result<bool> {
    if !folder.has(FILE)? {
        return Ok(false);
    }
    let notes = notes(&Zeroizing::new(folder.read(FILE)?))?;
    Ok(notes.iter().any(|note| matches!(note, Note::Confirmed(..))))
}

fn notes(bytes: &[u8]) -> Result<Vec<Note>> {
    let (mut notes, mut at) = (Vec::new(), HEAD_LEN);
    while let Some(mut body) = batch_at(bytes, at) {
        at += FRAMING_LEN + body.len();
        while !body.is_empty() {
            notes.push(Note::deserialize(&mut body)?);
        }
    }
    ensure!(
        (at..bytes.len()).all(|later| batch_at(bytes, later).is_none()),
        "byte {at} begins a bad batch"
    );
    Ok(notes)
}

/// The body of the batch that starts here, if it is whole.
fn batch_at(bytes: &[u8], at: usize) -> Option<&[u8]> {
    let (&len, rest) = bytes.get(at..)?.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(len) as usize)?;
    let checksum = Digest::tagged("parmix v3 issuer notes", &[&(at as u64).to_le_bytes(), body]);
    rest.starts_with(&checksum.0).then_some(body)
}

/// That folder saw a round with changes, and then its correction, in which eve was added again.
#[test]
#[allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "this is a test")]
fn a_secret_of_version_0_3_0_still_says_whose_each_slot_is() {
    let round =
        Round::parse(include_bytes!("../../../cli/tests/fixtures/issuer-0.3.0/manifest.json"))
            .unwrap();
    let mut bytes =
        include_bytes!("../../../cli/tests/fixtures/issuer-0.3.0/issuer.secret").to_vec();
    let old = OldMap::parse(&round, &bytes).unwrap();
    let on_roll = (1..=10).flat_map(|id: u32| old.slots(id.to_string().as_bytes()));
    assert_eq!(HashSet::<_>::from_iter(on_roll), (0..10).map(MemberId).collect());
    assert_eq!((old.slots(b"eve"), old.slots(b"fay")), (vec![MemberId(10)], vec![]));
    assert_eq!(old.map.0.key().0, bytes[32..HEAD_LEN]);

    assert!(OldMap::parse(&round, &bytes[..bytes.len() - 1]).is_ok(), "a torn end is no damage");
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    assert!(OldMap::parse(&round, &bytes).is_err());
}
