//! The addresses that this server or another has just served, while they are overloaded.
//!
//! A page that waits calls one server after another. When one has answered, the page cannot stop its other connections:
//! its system goes on calling for a minute, and each would cost a handshake. At the end of a backlog nine callers in ten
//! are of that kind, and only their addresses tell them from members who still wait. So overloaded servers tell each
//! other whom they have served, and those callers wait behind the rest.
//!
//! A false report refuses nobody, and a port that has time serves every caller.

use std::{
    collections::VecDeque,
    mem,
    net::IpAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// Servers exchange only so many bits of an address's hash. A thousand addresses of IPv4 share each value.
const TAG_BITS: u32 = 22;
/// An address is remembered for this long at least, and twice as long at most. So long after an overload, all is forgotten.
const GENERATION: Duration = Duration::from_secs(40);
/// A member is noted for the opening and for the ballot, each perhaps at two servers. More than that is a shared address.
const MAX_NOTES_OF_A_MEMBER: u8 = 4;
/// In a count of notes, and in the last byte of a reported tag, this says that a ballot has come.
const CAST: u8 = 1 << 7;
/// So many of its own latest notes are kept for the others, which is seconds' worth.
const MAX_REPORTED: usize = 1 << 14;

/// How far a member has come with one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Served {
    /// The page needs no other server, unless it loses its connection.
    Opening,
    /// Nor does it then, unless that server fails.
    Ballot,
}

/// It holds nothing outside an overload, and 8 MiB in one.
#[derive(Default)]
pub struct ServedLately(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    spell: Option<Spell>,
    /// How many addresses this server has ever noted.
    noted: u64,
}

struct Spell {
    ends: Instant,
    /// How often each tag was noted by any server in this generation, and in the one before.
    notes: [Vec<u8>; 2],
    generation_ends: Instant,
    /// This server's latest, oldest first.
    own: VecDeque<[u8; 4]>,
}

/// Every server must get the same, so it has no key.
fn tag(address: IpAddr) -> u32 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let prefix = match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => (address.to_bits() >> u64::BITS) as u64,
    };
    (prefix.wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - TAG_BITS)) as u32
}

fn no_notes() -> Vec<u8> {
    vec![0; 1 << TAG_BITS]
}

impl Inner {
    fn spell(&mut self, now: Instant) -> Option<&mut Spell> {
        self.spell.take_if(|spell| now >= spell.ends);
        let spell = self.spell.as_mut()?;
        if now >= spell.generation_ends {
            let [latest, earlier] = &mut spell.notes;
            *earlier = mem::replace(latest, no_notes());
            spell.generation_ends = now + GENERATION;
        }
        Some(spell)
    }
}

impl Spell {
    fn count(&mut self, note: [u8; 4]) {
        let ([latest, _], [a, b, c, flags]) = (&mut self.notes, note);
        if let Some(count) = latest.get_mut(u32::from_le_bytes([a, b, c, 0]) as usize) {
            *count = ((*count & !CAST) + 1).min(!CAST) | ((*count | flags) & CAST);
        }
    }
}

impl ServedLately {
    /// The length of the longest [`report`](Self::report).
    pub const MAX_REPORT_BYTES: usize = size_of::<u64>() + MAX_REPORTED * size_of::<u32>();

    /// Begins to keep notes, or goes on for longer.
    pub fn note_overload(&self, now: Instant) {
        let (mut inner, ends) = (self.0.lock(), now + GENERATION);
        if let Some(spell) = inner.spell(now) {
            spell.ends = ends;
        } else {
            let (notes, own) = ([no_notes(), no_notes()], VecDeque::new());
            inner.spell = Some(Spell { ends, notes, generation_ends: ends, own });
        }
    }

    /// Whether the port is overloaded, or was a short while ago.
    pub fn is_needed(&self, now: Instant) -> bool {
        self.0.lock().spell(now).is_some()
    }

    pub(super) fn note(&self, address: IpAddr, served: Served, now: Instant) {
        let mut inner = self.0.lock();
        let Some(spell) = inner.spell(now) else { return };
        let [a, b, c, _] = tag(address).to_le_bytes();
        let note = [a, b, c, if served == Served::Ballot { CAST } else { 0 }];
        spell.count(note);
        if spell.own.len() == MAX_REPORTED {
            spell.own.pop_front();
        }
        spell.own.push_back(note);
        inner.noted += 1;
    }

    /// How far the member at `address` has come, if one has been served from there and no more.
    pub(super) fn get(&self, address: IpAddr, now: Instant) -> Option<Served> {
        let mut inner = self.0.lock();
        let count_in = |notes: &Vec<u8>| notes.get(tag(address) as usize).copied().unwrap_or(0);
        let [latest, earlier] = inner.spell(now)?.notes.each_ref().map(count_in);
        let served = if (latest | earlier) & CAST == 0 { Served::Opening } else { Served::Ballot };
        let count = (latest & !CAST) + (earlier & !CAST);
        (1..=MAX_NOTES_OF_A_MEMBER).contains(&count).then_some(served)
    }

    /// For another server, which has had the first `known` of this one's notes: their number now, and then the new ones.
    pub fn report(&self, known: u64, now: Instant) -> Vec<u8> {
        let mut inner = self.0.lock();
        // If the other knows more than there are, this server has restarted.
        let new = inner.noted.checked_sub(known).unwrap_or(inner.noted);
        let mut report = Vec::from(inner.noted.to_le_bytes());
        if let Some(spell) = inner.spell(now) {
            let notes = spell.own.iter().rev().take(new.try_into().unwrap_or(usize::MAX));
            report.extend(notes.flatten());
        }
        report
    }

    /// Takes another server's [`report`](Self::report), and returns how many of its notes are now known.
    pub fn hear(&self, report: &[u8], now: Instant) -> Option<u64> {
        let (&known, notes) = report.split_first_chunk()?;
        let mut inner = self.0.lock();
        let spell = inner.spell(now)?;
        for &note in notes.as_chunks().0 {
            spell.count(note);
        }
        Some(u64::from_le_bytes(known))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(number: u32) -> IpAddr {
        IpAddr::from((0x0a00_0000 + number).to_be_bytes())
    }

    fn overloaded(now: Instant) -> ServedLately {
        let served = ServedLately::default();
        served.note_overload(now);
        served
    }

    #[test]
    fn a_server_that_has_time_keeps_and_tells_no_address() {
        let (served, start) = (ServedLately::default(), Instant::now());
        served.note(address(1), Served::Opening, start);
        assert_eq!(served.report(0, start), [0; 8]);
        served.note_overload(start);
        served.note(address(2), Served::Ballot, start);
        assert_eq!([1, 2].map(|it| served.get(address(it), start)), [None, Some(Served::Ballot)]);
        assert_eq!(served.report(0, start + GENERATION).len(), 8);
        assert!(!served.is_needed(start + GENERATION));
    }

    #[test]
    fn another_server_hears_each_address_once_and_few_others_are_taken_for_them() {
        let now = Instant::now();
        let (teller, hearer, mut known) = (overloaded(now), overloaded(now), 0);
        for number in 0..20_000 {
            teller.note(address(number), Served::Ballot, now);
            if number % 1000 == 999 {
                known = hearer.hear(&teller.report(known, now), now).unwrap();
            }
        }
        let among = |numbers: std::ops::Range<u32>| {
            numbers
                .filter(|&number| hearer.get(address(number), now) == Some(Served::Ballot))
                .count()
        };
        assert_eq!((among(0..20_000), teller.report(known, now).len()), (20_000, 8));
        assert!(among(20_000..40_000) < 200);
        assert_eq!(teller.report(u64::MAX, now).len(), ServedLately::MAX_REPORT_BYTES);
    }

    #[test]
    fn an_address_is_forgotten_after_two_generations_and_one_that_members_share_never_counts() {
        let start = Instant::now();
        let served = overloaded(start);
        served.note(address(1), Served::Opening, start);
        (0..300).for_each(|_| served.note(address(2), Served::Ballot, start));
        let contains = |second| {
            let now = start + Duration::from_secs(second);
            served.note_overload(now);
            [1, 2].map(|it| served.get(address(it), now).is_some())
        };
        assert_eq!([20, 40, 70].map(contains), [[true, false]; 3]);
        assert_eq!(contains(80), [false; 2]);
    }

    #[test]
    fn a_malformed_report_changes_nothing() {
        let now = Instant::now();
        let served = overloaded(now);
        assert_eq!(served.hear(&[1; 7], now), None);
        assert_eq!(served.hear(&[0xff; 15], now), Some(u64::MAX));
        assert!(served.0.lock().spell(now).unwrap().notes.iter().flatten().all(|&it| it == 0));
    }
}
