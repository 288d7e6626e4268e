//! A round's own electorate: the slots of its register that may vote in it (spec 6.3).

use std::{fmt::Write, ops::Range};

use parmix_crypto::MemberId;
use serde::{Deserialize, Serialize};

use crate::text::Text;

/// The longest [`Electors::slots`]. Any half of three million members fits.
pub const MAX_SLOTS_BYTES: usize = 4 << 20;

/// Who may vote in a round, if not all its register's members may.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Electors {
    /// Who they are, for the members who are left out.
    pub who: Text,
    /// How many slots they have.
    pub members: u32,
    /// From slot 0 on, how many slots are left out and how many are in, by turns, with a space between each two numbers.
    pub slots: String,
}

/// A set of slots.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Slots {
    /// In ascending order, and with a gap between each two.
    runs: Vec<Range<u32>>,
}

impl Electors {
    /// The electorate of exactly these slots.
    pub fn new(who: Text, slots: &Slots) -> Self {
        let (mut text, mut end) = (String::new(), 0);
        for run in &slots.runs {
            let space = if text.is_empty() { "" } else { " " };
            _ = write!(text, "{space}{} {}", run.start - end, run.len());
            end = run.end;
        }
        Self { who, members: slots.count_in(0..u32::MAX), slots: text }
    }

    /// Its slots, if they are written in their one form, are as many as it says, and are all below `slot_count`.
    pub fn read(&self, slot_count: u32) -> Option<Slots> {
        if self.slots.len() > MAX_SLOTS_BYTES {
            return None;
        }
        let lengths =
            self.slots.split(' ').map(str::parse).collect::<Result<Vec<u32>, _>>().ok()?;
        let (mut runs, mut end) = (Vec::new(), 0u32);
        for &[gap, length] in lengths.as_chunks().0 {
            if length == 0 || (gap == 0 && !runs.is_empty()) {
                return None;
            }
            let start = end.checked_add(gap)?;
            end = start.checked_add(length)?;
            runs.push(start..end);
        }
        let slots = Slots { runs };
        (end <= slot_count && Self::new(self.who.clone(), &slots) == *self).then_some(slots)
    }
}

impl Slots {
    /// Whether it has this slot.
    pub fn contains(&self, MemberId(slot): MemberId) -> bool {
        let next = self.runs.partition_point(|run| run.end <= slot);
        self.runs.get(next).is_some_and(|run| run.start <= slot)
    }

    /// How many of its slots are in `range`.
    pub fn count_in(&self, range: Range<u32>) -> u32 {
        let first = self.runs.partition_point(|run| run.end <= range.start);
        let overlapping = self.runs.iter().skip(first).take_while(|run| run.start < range.end);
        overlapping
            .map(|run| run.end.min(range.end).saturating_sub(run.start.max(range.start)))
            .sum()
    }
}

impl FromIterator<MemberId> for Slots {
    fn from_iter<I: IntoIterator<Item = MemberId>>(members: I) -> Self {
        let mut slots = Vec::from_iter(members.into_iter().map(|member| member.0));
        slots.sort_unstable();
        let mut runs = Vec::<Range<u32>>::new();
        for slot in slots {
            match runs.last_mut() {
                Some(run) if slot <= run.end => run.end = slot.saturating_add(1),
                _ => runs.push(slot..slot.saturating_add(1)),
            }
        }
        Self { runs }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn slots_are_read_only_in_their_one_form() {
        let read = |slots: &str, members| {
            Electors { who: "Some".into(), members, slots: slots.into() }.read(10).is_some()
        };
        assert!(read("0 2 3 1", 3) && read("9 1", 1));
        for slots in ["", "2", "0 2 3", "0 1 0 1", "0 2 3 0", "00 2", "+0 2", "0  2", "0 2 ", "9 2"]
        {
            assert!(!read(slots, 2), "{slots:?}");
        }
        assert!(!read("0 2", 3) && !read("4294967295 2", 2));
    }

    proptest! {
        #[test]
        fn an_electorate_holds_exactly_the_slots_that_it_was_made_of(
            chosen in prop::collection::btree_set(0..40u32, 1..40),
            from in 0..45u32,
            to in 0..45u32,
        ) {
            let made = Slots::from_iter(chosen.iter().chain(&chosen).copied().map(MemberId));
            let slots = Electors::new("Some".into(), &made).read(40).unwrap();
            prop_assert!((0..45).all(|slot| slots.contains(MemberId(slot)) == chosen.contains(&slot)));
            let within = chosen.iter().filter(|slot| (from..to).contains(slot)).count();
            prop_assert_eq!(slots.count_in(from..to) as usize, within);
        }
    }
}
