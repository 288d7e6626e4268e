//! The rankings of one question, packed: millions of members may each give another.

use std::{cmp::Ordering, collections::BTreeMap, fmt};

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error as _, SeqAccess, Visitor},
};

/// Ends a ranking. It is less than any option's first byte, so packed rankings sort as their options do.
const END: u8 = 0;
/// Comes before an option that needs two bytes. Any other is one byte, its number plus one.
const WIDE: u8 = 0xff;
/// A count has seven bits in a byte, the lowest first. This bit says that more follow.
const MORE: u8 = 0x80;
/// A builder packs its rankings when it has so many, since each takes a hundred bytes until then.
const MAX_UNPACKED: usize = 1 << 15;

/// How many ballots gave each ranking. JSON shows `[ranking, count]` pairs in ascending order.
// A ranking takes two bytes more than it has options, and clones share their bytes.
#[derive(Clone, Default, PartialEq, Eq, utoipa::ToSchema)]
#[schema(value_type = Vec<(Vec<u16>, u64)>)]
pub struct Rankings(Bytes);

/// The options of one ranking, from the first preference down.
#[derive(Clone)]
pub struct Ranking<'a>(&'a [u8]);

/// Collects rankings that come in any order.
#[derive(Default)]
pub struct RankingsBuilder {
    unpacked: BTreeMap<Vec<u16>, u64>,
    packed: Vec<Rankings>,
}

impl Rankings {
    /// Each ranking and its ballots, in ascending order of the rankings.
    pub fn iter(&self) -> impl Iterator<Item = (Ranking<'_>, u64)> {
        let mut rest = self.0.as_ref();
        std::iter::from_fn(move || take_pair(&mut rest).map(|(it, count)| (Ranking(it), count)))
    }

    /// Whether nobody ranked any option.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The same rankings in order, a few kilobytes at a time, for writing a large file in little memory.
    pub fn parts(&self) -> impl Iterator<Item = Self> + Send + use<> {
        const PART_BYTES: usize = 4 << 10;
        let mut all = self.0.clone();
        std::iter::from_fn(move || {
            let mut rest = all.as_ref();
            while all.len() - rest.len() < PART_BYTES && take_pair(&mut rest).is_some() {}
            let len = all.len() - rest.len();
            (len > 0).then(|| Self(all.split_to(len)))
        })
    }

    /// The ballots of both.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        if self.is_empty() || other.is_empty() {
            return if self.is_empty() { other } else { self };
        }
        let mut sum = Vec::with_capacity(self.0.len() + other.0.len());
        let (mut lefts, mut rights) = (self.0.as_ref(), other.0.as_ref());
        let (mut left, mut right) = (take_pair(&mut lefts), take_pair(&mut rights));
        loop {
            let order = match (left, right) {
                (Some((left, _)), Some((right, _))) => left.cmp(right),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (None, None) => return Self::packed(sum),
            };
            let (mut ranking, mut ballots) = (&[][..], 0u64);
            if let Some(pair) = left.filter(|_| order.is_le()) {
                ((ranking, ballots), left) = (pair, take_pair(&mut lefts));
            }
            if let Some((same, more)) = right.filter(|_| order.is_ge()) {
                (ranking, ballots) = (same, ballots.saturating_add(more));
                right = take_pair(&mut rights);
            }
            sum.extend_from_slice(ranking);
            push_count(&mut sum, ballots);
        }
    }

    /// The most memory that `ballots` rankings of up to `max` of so many `options` can take.
    pub fn most_bytes(options: usize, max: usize, ballots: u64) -> u64 {
        let (mut possible, mut of_this_length) = (0u64, 1u64);
        for earlier in 0..max.min(options) {
            of_this_length = of_this_length.saturating_mul((options - earlier) as u64);
            possible = possible.saturating_add(of_this_length);
        }
        let width = if options < usize::from(WIDE) { 1 } else { 3 };
        // Each further byte of a count takes at least 128 ballots.
        possible.min(ballots) * (width * max as u64 + 2) + ballots / 128
    }

    fn packed(bytes: Vec<u8>) -> Self {
        Self(bytes.into_boxed_slice().into())
    }
}

/// Adds up `parts` two by two. Adding each to one growing sum would copy that sum once for each part.
pub(crate) fn sum_in_pairs<T>(mut parts: Vec<T>, add: impl Fn(T, T) -> T) -> Option<T> {
    while parts.len() > 1 {
        let mut rest = std::mem::take(&mut parts).into_iter();
        while let Some(first) = rest.next() {
            parts.push(match rest.next() {
                Some(second) => add(first, second),
                None => first,
            });
        }
    }
    parts.pop()
}

fn push_pair(bytes: &mut Vec<u8>, ranking: &[u16], ballots: u64) {
    for &option in ranking {
        match u8::try_from(option) {
            Ok(narrow) if narrow < WIDE - 1 => bytes.push(narrow + 1),
            _ => {
                bytes.push(WIDE);
                bytes.extend(option.to_be_bytes());
            }
        }
    }
    push_count(bytes, ballots);
}

/// Ends a ranking, and appends its count.
fn push_count(bytes: &mut Vec<u8>, mut ballots: u64) {
    bytes.push(END);
    while ballots >= u64::from(MORE) {
        bytes.push(ballots as u8 | MORE);
        ballots >>= 7;
    }
    bytes.push(ballots as u8);
}

/// Takes the first ranking, still packed, and its count off `bytes`.
fn take_pair<'a>(bytes: &mut &'a [u8]) -> Option<(&'a [u8], u64)> {
    let mut len = 0;
    loop {
        match *bytes.get(len)? {
            END => break,
            WIDE => len += 3,
            _ => len += 1,
        }
    }
    let ranking = bytes.split_off(..len)?;
    bytes.split_off_first()?;
    let (mut ballots, mut shift) = (0, 0);
    loop {
        let &byte = bytes.split_off_first()?;
        ballots |= u64::from(byte & !MORE) << shift;
        if byte & MORE == 0 {
            return Some((ranking, ballots));
        }
        shift += 7;
    }
}

impl Iterator for Ranking<'_> {
    type Item = u16;

    #[inline]
    fn next(&mut self) -> Option<u16> {
        let (option, rest) = match self.0 {
            [] => return None,
            [WIDE, high, low, rest @ ..] => (u16::from_be_bytes([*high, *low]), rest),
            [narrow, rest @ ..] => (u16::from(*narrow) - 1, rest),
        };
        self.0 = rest;
        Some(option)
    }
}

impl RankingsBuilder {
    /// Adds so many ballots with this ranking.
    pub fn add(&mut self, ranking: &[u16], ballots: u64) {
        match self.unpacked.get_mut(ranking) {
            Some(earlier) => *earlier = earlier.saturating_add(ballots),
            None => _ = self.unpacked.insert(ranking.to_vec(), ballots),
        }
        if self.unpacked.len() >= MAX_UNPACKED {
            self.pack();
        }
    }

    /// All that was added.
    pub fn finish(mut self) -> Rankings {
        self.pack();
        sum_in_pairs(self.packed, Rankings::merge).unwrap_or_default()
    }

    fn pack(&mut self) {
        let mut bytes = Vec::new();
        for (ranking, ballots) in std::mem::take(&mut self.unpacked) {
            push_pair(&mut bytes, &ranking, ballots);
        }
        self.packed.push(Rankings::packed(bytes));
    }
}

impl<R: AsRef<[u16]>> FromIterator<(R, u64)> for Rankings {
    /// The counts of a ranking that comes more than once are added.
    fn from_iter<I: IntoIterator<Item = (R, u64)>>(pairs: I) -> Self {
        let mut builder = RankingsBuilder::default();
        for (ranking, ballots) in pairs {
            builder.add(ranking.as_ref(), ballots);
        }
        builder.finish()
    }
}

impl fmt::Debug for Rankings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter().map(|(it, count)| (Vec::from_iter(it), count))).finish()
    }
}

impl Serialize for Ranking<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.clone())
    }
}

impl Serialize for Rankings {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Rankings {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Pairs)
    }
}

/// Packs each pair as it is read.
struct Pairs;

impl<'de> Visitor<'de> for Pairs {
    type Value = Rankings;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of rankings with their counts")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut pairs: A) -> Result<Rankings, A::Error> {
        let (mut bytes, mut last) = (Vec::new(), None);
        while let Some((ranking, ballots)) = pairs.next_element::<(Vec<u16>, u64)>()? {
            if last.is_some_and(|last| last >= ranking) {
                return Err(A::Error::custom("the rankings are not in ascending order"));
            }
            push_pair(&mut bytes, &ranking, ballots);
            last = Some(ranking);
        }
        Ok(Rankings::packed(bytes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

    use super::*;

    type Pair = (Vec<u16>, u64);

    fn unpacked(rankings: &Rankings) -> Vec<Pair> {
        Vec::from_iter(rankings.iter().map(|(ranking, count)| (ranking.collect(), count)))
    }

    fn by_a_map(pairs: &[Pair]) -> Vec<Pair> {
        let mut map = BTreeMap::<_, u64>::new();
        for (ranking, count) in pairs {
            *map.entry(ranking.clone()).or_default() += count;
        }
        map.into_iter().collect()
    }

    fn pairs() -> impl Strategy<Value = Vec<Pair>> {
        let option = select(&[0, 1, 253, 254, 255, 256, 999, 0xff00, u16::MAX][..]);
        vec((vec(option, 0..4), select(&[0, 1, 127, 128, 1 << 14, 1 << 56][..])), 0..60)
    }

    proptest! {
        #[test]
        fn packed_rankings_add_up_and_sort_as_in_a_map(some in pairs(), more in pairs()) {
            let right = by_a_map(&[some.clone(), more.clone()].concat());
            let sum = Rankings::from_iter(some).merge(Rankings::from_iter(more));
            prop_assert_eq!(&unpacked(&sum), &right);
            let json = serde_json::to_string(&sum).unwrap();
            prop_assert_eq!(&json, &serde_json::to_string(&right).unwrap());
            prop_assert_eq!(serde_json::from_str::<Rankings>(&json).unwrap(), sum);
        }
    }

    #[test]
    fn many_rankings_are_built_in_parts_and_stay_within_their_bound() {
        let ranking = |seed: u32| [100, 10_000, 1_000_000].map(|it| (seed / it % 60) as u16).into();
        let seeds = (0..200_000u32).map(|it| it.wrapping_mul(2_654_435_761));
        let pairs = Vec::from_iter(seeds.map(|seed| (ranking(seed), 1)));
        let (rankings, right) = (Rankings::from_iter(pairs.clone()), by_a_map(&pairs));
        assert!(right.len() > 2 * MAX_UNPACKED);
        assert_eq!(unpacked(&rankings), right);
        assert_eq!(Vec::from_iter(rankings.parts().flat_map(|part| unpacked(&part))), right);
        assert!(rankings.0.len() as u64 <= Rankings::most_bytes(60, 3, 200_000));
    }

    #[test]
    fn json_with_rankings_out_of_order_or_repeated_is_refused() {
        for json in ["[[[1],1],[[0],1]]", "[[[1],1],[[1],1]]"] {
            assert!(serde_json::from_str::<Rankings>(json).is_err());
        }
    }
}
