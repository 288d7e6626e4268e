//! Which slots of a round are used, a stretch of the roll at a time, and how a reader comes to believe it.
//!
//! A reader takes every stretch, so no server learns whom it is interested in.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::{
    Digest, RoundId,
    sign::{Signature, SigningKey, VerifyingKey},
};
use parmix_protocol::{Round, Stub};

/// Stretch `n` begins at slot `n` times this.
pub const STRETCH_SLOTS: u32 = 1 << 18;
/// The most that a signed stretch takes, with a mark in every slot.
pub const MAX_STRETCH_BYTES: usize = 34 * STRETCH_SLOTS as usize;

/// What a round holds for some consecutive slots. They are numbered from 0 within the stretch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    /// Whether the round could take no more before the slots were read.
    pub is_closed: bool,
    /// A bit for each slot, lowest first, which is set if the round has its ballot.
    pub ballots: Vec<u8>,
    /// The slots that are marked as voting on paper.
    pub marks: BTreeMap<u32, Option<Stub>>,
}

/// The slots of each stretch of a round, the late ones included.
pub fn stretches(round: &Round) -> impl ExactSizeIterator<Item = std::ops::Range<u32>> + use<> {
    let slots = round.manifest().members + round.manifest().issuing.late_members;
    let firsts = (0..slots).step_by(STRETCH_SLOTS as usize);
    firsts.map(move |first| first..slots.min(first.saturating_add(STRETCH_SLOTS)))
}

impl Stretch {
    /// Whether the round has the ballot of this slot.
    pub fn has_ballot(&self, slot: u32) -> bool {
        self.ballots.get(slot as usize / 8).is_some_and(|byte| byte >> (slot % 8) & 1 == 1)
    }

    /// A server's signature, and then the stretch.
    pub fn signed(&self, round: RoundId, number: u32, key: &SigningKey) -> Vec<u8> {
        let body = borsh::to_vec(self).expect("a stretch is short");
        [&key.sign(&digest(round, number, &body).0).0[..], &body].concat()
    }

    /// The stretch in an answer, if `key` has signed it as this stretch of this round.
    pub fn read(answer: &[u8], round: RoundId, number: u32, key: VerifyingKey) -> Option<Self> {
        let (signature, body) = answer.split_first_chunk()?;
        key.verify(&digest(round, number, body).0, &Signature(*signature)).ok()?;
        borsh::from_slice(body).ok()
    }

    /// A bit for each slot that has a ballot or a mark.
    fn taken(&self) -> Vec<u8> {
        let mut taken = self.ballots.clone();
        for slot in self.marks.keys() {
            if let Some(byte) = taken.get_mut(*slot as usize / 8) {
                *byte |= 1 << (slot % 8);
            }
        }
        taken
    }
}

fn digest(round: RoundId, number: u32, body: &[u8]) -> Digest {
    Digest::tagged("parmix v4 turnout", &[&round.0.0, &number.to_le_bytes(), body])
}

/// The servers' answers about one stretch. What it says of each slot takes the word of T + 1 servers.
///
/// While ballots arrive, no two servers may ever give the same stretch. So each slot is settled by itself, and a server
/// that has once called a slot unused keeps counting for that. Any other slot is soon taken at every honest server.
#[derive(Debug)]
pub struct Witnesses {
    needed: usize,
    bytes: usize,
    /// By whether the round was closed, and by server.
    said: BTreeMap<(bool, usize), Said>,
}

#[derive(Debug)]
struct Said {
    latest: Stretch,
    once_unused: Vec<u8>,
}

impl Witnesses {
    /// For a stretch of so many slots. `needed` is T + 1.
    pub fn new(slots: usize, needed: usize) -> Self {
        Self { needed, bytes: slots.div_ceil(8), said: BTreeMap::new() }
    }

    /// Takes a server's answer. Returns the stretch once every slot is settled.
    pub fn hear(&mut self, server: usize, stretch: Stretch) -> Option<Stretch> {
        if stretch.ballots.len() != self.bytes {
            return None;
        }
        let is_closed = stretch.is_closed;
        let first = || Said { latest: Stretch::default(), once_unused: vec![0; self.bytes] };
        let said = self.said.entry((is_closed, server)).or_insert_with(first);
        for (unused, taken) in said.once_unused.iter_mut().zip(stretch.taken()) {
            *unused |= !taken;
        }
        said.latest = stretch;

        // That a member did not vote must not rest on an answer from before the seal.
        let alike = self.said.range((is_closed, 0)..=(is_closed, usize::MAX)).map(|(_, said)| said);
        let mut marks = BTreeMap::new();
        for (slot, stub) in alike.clone().flat_map(|said| &said.latest.marks) {
            let agreeing = alike.clone().filter(|said| said.latest.marks.get(slot) == Some(stub));
            if agreeing.count() >= self.needed {
                marks.insert(*slot, *stub);
            }
        }
        let ballots = self.set_in_enough(alike.clone().map(|said| &said.latest.ballots));
        let unused = self.set_in_enough(alike.map(|said| &said.once_unused));
        let settled = Stretch { is_closed, ballots, marks };
        let is_whole =
            settled.taken().iter().zip(unused).all(|(taken, unused)| taken | unused == 0xff);
        is_whole.then_some(settled)
    }

    fn set_in_enough<'a>(&self, bitmaps: impl Iterator<Item = &'a Vec<u8>>) -> Vec<u8> {
        let mut counts = vec![[0_u16; 8]; self.bytes];
        for bitmap in bitmaps {
            for (counts, byte) in counts.iter_mut().zip(bitmap) {
                for (bit, count) in counts.iter_mut().enumerate() {
                    *count += u16::from(byte >> bit & 1);
                }
            }
        }
        let byte = |counts: &[u16; 8]| {
            counts
                .iter()
                .rfold(0, |byte, &count| byte << 1 | u8::from(usize::from(count) >= self.needed))
        };
        counts.iter().map(byte).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open(ballots: u8) -> Stretch {
        Stretch { ballots: vec![ballots], ..Stretch::default() }
    }

    #[test]
    fn three_liars_who_answer_first_and_often_change_no_slot() {
        let stub = |number| Some(Stub { desk: [1; 24], number });
        let truth = Stretch { marks: [(3, stub(1))].into(), ..open(0b0110) };
        let marks =
            [None, Some((3, stub(1))), Some((3, stub(2))), Some((0, None)), Some((u32::MAX, None))];
        for (ballots, mark) in (0..=u8::MAX).flat_map(|it| marks.map(|mark| (it, mark))) {
            let mut witnesses = Witnesses::new(5, 4);
            for (liar, is_closed) in (0..3).flat_map(|it| [(it, false), (it, true), (it, false)]) {
                let lie = Stretch { is_closed, marks: mark.into_iter().collect(), ..open(ballots) };
                assert_eq!(witnesses.hear(liar, lie), None);
            }
            let believed = (3..7).find_map(|server| witnesses.hear(server, truth.clone()));
            assert_eq!(believed, Some(truth.clone()));
        }
    }

    #[test]
    fn a_stretch_is_settled_though_no_two_answers_are_alike() {
        let mut witnesses = Witnesses::new(8, 4);
        let mut growing = (0..8).map(|ballots| (ballots % 4, open((1 << ballots) - 1)));
        let believed = growing.find_map(|(server, stretch)| witnesses.hear(server, stretch));
        assert_eq!(believed, Some(open(0b111)));
    }

    #[test]
    fn an_answer_from_before_the_seal_makes_nobody_an_abstainer() {
        let (mut witnesses, closed) =
            (Witnesses::new(1, 4), |it| Stretch { is_closed: true, ..open(it) });
        assert_eq!(witnesses.hear(3, open(0)), None);
        assert!((0..3).all(|liar| witnesses.hear(liar, closed(0)).is_none()));
        assert_eq!((3..7).find_map(|server| witnesses.hear(server, closed(1))), Some(closed(1)));
    }

    #[test]
    fn a_signature_holds_for_one_server_round_and_stretch() {
        let ([key, other], [round, later]) = (
            [1, 2].map(|it| SigningKey::from_seed(&[it; 32])),
            [1, 2].map(|it| RoundId(Digest([it; 32]))),
        );
        let answer = open(5).signed(round, 0, &key);
        assert_eq!(Stretch::read(&answer, round, 0, key.public()), Some(open(5)));
        for (round, number, key) in [(later, 0, &key), (round, 1, &key), (round, 0, &other)] {
            assert_eq!(Stretch::read(&answer, round, number, key.public()), None);
        }
    }
}
