//! The tracks that the specification gives for a seal, worked out here without the state machine.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use parmix_protocol::{Track, ballot::Comments};

use super::terms::{Region, Terms};

/// A track that the round must have.
#[derive(Clone, Debug)]
pub struct Expected {
    /// Its kind.
    pub kind: Track,
    /// The numbers of its constituencies.
    pub regions: BTreeSet<usize>,
    /// The numbers of its batches in its first attempt.
    pub batches: Range<u32>,
}

/// A constituency at the seal.
struct Sealed<'a> {
    number: usize,
    region: &'a Region,
    inputs: u32,
    on_roll: u32,
}

impl Sealed<'_> {
    fn is_short(&self) -> bool {
        self.on_roll < self.region.min_inputs
    }
}

/// The tracks of a round in which these members have inputs, and whether those are too few, so that it must abort.
pub(super) fn expected(terms: &Terms, voters: &BTreeSet<u32>) -> (Vec<Expected>, bool) {
    let mut sealed = Vec::new();
    for (number, region) in terms.regions.iter().enumerate() {
        let on_roll = voters.range(region.slots.clone()).count() as u32;
        let inputs = on_roll + voters.range(region.late_slots.clone()).count() as u32;
        sealed.push(Sealed { number, region, inputs, on_roll });
    }
    let (pool, everybody) = (pool(&sealed), BTreeSet::from_iter(0..sealed.len()));
    let too_few =
        pool.is_none() || sealed.iter().map(|it| it.on_roll).sum::<u32>() < terms.min_inputs;
    let pool = pool.unwrap_or(everybody.clone());

    let mut common = BTreeSet::from([everybody.clone()]);
    if terms.by_constituency {
        common = (&everybody - &pool).into_iter().map(|alone| [alone].into()).collect();
        common.extend((!pool.is_empty()).then_some(pool));
    }
    let kind = if terms.comments == Comments::Apart { Track::Answers } else { Track::Ballots };
    let mut groups = Vec::from_iter(common.into_iter().map(|regions| (kind, regions)));
    for local in sealed.iter().filter(|it| it.region.has_questions && !it.is_short()) {
        groups.push((Track::Local, [local.number].into()));
    }
    groups.extend((terms.comments == Comments::Apart).then_some((Track::Comments, everybody)));

    let (mut tracks, mut end) = (Vec::new(), 0);
    for (kind, regions) in groups {
        let batches = end..end + batches(terms, &sealed, &regions);
        end = batches.end;
        tracks.push(Expected { kind, regions, batches });
    }
    (tracks, too_few)
}

/// The shortest list that has every short constituency, then the largest others, and hides each as it was promised.
/// Unless it has all, it also leaves the short ones' voters their crowd when two fifths of all inputs are taken out.
fn pool(sealed: &[Sealed<'_>]) -> Option<BTreeSet<usize>> {
    let mut ranked = Vec::from_iter(sealed);
    ranked.sort_by_key(|it| (!it.is_short(), Reverse(it.on_roll)));
    let short = Vec::from_iter(sealed.iter().filter(|it| it.is_short()));
    let hostile = sealed.iter().map(|it| u64::from(it.inputs)).sum::<u64>() * 2 / 5;
    let resists = |pool: &[&Sealed<'_>]| {
        let on_roll: u64 = pool.iter().map(|it| u64::from(it.on_roll)).sum();
        let need = |it: &Sealed<'_>| u64::from(it.region.min_inputs - it.region.assumed_known);
        short.iter().all(|it| it.inputs == 0)
            || short.iter().all(|it| on_roll >= hostile + need(it))
    };
    let is_enough = |pool: &&[&Sealed<'_>]| {
        let crowd: u32 =
            pool.iter().map(|it| it.on_roll.saturating_sub(it.region.assumed_known)).sum();
        pool.iter().all(|it| crowd + it.region.assumed_known >= it.region.min_inputs)
            && (pool.len() == sealed.len() || resists(pool))
    };
    let pool = (short.len()..=ranked.len()).filter_map(|len| ranked.get(..len)).find(is_enough)?;
    Some(pool.iter().map(|it| it.number).collect())
}

fn batches(terms: &Terms, sealed: &[Sealed<'_>], regions: &BTreeSet<usize>) -> u32 {
    let own = || sealed.iter().filter(|it| regions.contains(&it.number));
    let inputs: u32 = own().map(|it| it.inputs).sum();
    let mut known = own().map(|it| it.inputs.min(it.region.assumed_known)).sum();
    if regions.len() == sealed.len() {
        known = terms.assumed_known.max(known);
    }
    let all_inputs: u64 = sealed.iter().map(|it| u64::from(it.inputs)).sum();
    let share = (u64::from(terms.most_batches) * u64::from(inputs)).div_ceil(all_inputs.max(1));
    (inputs.saturating_sub(known) / terms.min_cell.max(1)).isqrt().min(share as u32).max(1)
}
