//! The tracks that the specification gives for a seal, worked out here without the state machine.

use std::{cmp::Reverse, collections::BTreeSet, ops::Range};

use parmix_protocol::{Track, ballot::Comments, proxies::BY_PROXY, weighting::Bloc};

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
    /// Its early and late batches, if it keeps early work. Its `batches` then have only phase two.
    pub first_phase: Vec<u32>,
}

/// What an early seal fixes.
#[derive(Clone, Debug)]
pub(super) struct Early {
    kinds: Vec<Track>,
    inputs: u64,
    held_back: u64,
    batches: u32,
    /// The batches of phase two.
    pub parts: u32,
}

impl Early {
    /// The early seal of a round of `slots` in which these members have inputs, unless those are too few.
    pub fn of(terms: &Terms, voters: &BTreeSet<u32>, slots: u32) -> Option<Self> {
        let common =
            if terms.comments == Comments::Apart { Track::Answers } else { Track::Ballots };
        let mut kinds =
            Vec::from_iter((!terms.by_constituency && terms.blocs.is_empty()).then_some(common));
        kinds.extend((terms.comments == Comments::Apart).then_some(Track::Comments));
        let (inputs, assumed) = whole(terms, voters);
        let roomy = wanted(terms, (3 * inputs / 2).min(slots.into()), terms.most_batches.into());
        let parts = roomy.min((inputs.saturating_sub(assumed) / u64::from(terms.min_cell)).isqrt());
        if parts < 2 || inputs <= u64::from(terms.one_batch_rows) || kinds.is_empty() {
            return None;
        }
        let (hidden, crowd) = (inputs - assumed.max(2 * inputs / 5), crowd(terms, parts));
        let held_back = (4 * crowd * inputs).div_ceil(hidden).max(inputs.div_ceil(16));
        let rows = inputs.checked_sub(held_back)?;
        let batches = fitting(terms, rows, rows * hidden / inputs / (2 * crowd))?;
        Some(Self { kinds, inputs, held_back, batches, parts: parts as u32 })
    }

    /// The early batches of all tracks together.
    pub fn all_batches(&self) -> u32 {
        self.batches * self.kinds.len() as u32
    }

    /// The late batches of each track, if the work is kept when these members have inputs.
    fn late_batches(&self, terms: &Terms, voters: &BTreeSet<u32>) -> Option<u32> {
        let ((all, assumed), early) = (whole(terms, voters), self.inputs);
        let (known, crowd) = (assumed.max(2 * all / 5), crowd(terms, self.parts.into()));
        let in_early = (early - self.held_back) * early.saturating_sub(known) / early;
        let known_late = known.min(all - early);
        let in_cover = self.held_back * early.saturating_sub(known - known_late) / early;
        let in_late = in_cover + all - early - known_late;
        let late = fitting(terms, all - early + self.held_back, in_late / crowd);
        let has_room = u64::from(self.parts) >= wanted(terms, all, 1);
        late.filter(|_| has_room && in_early >= crowd * u64::from(self.batches))
    }
}

fn crowd(terms: &Terms, parts: u64) -> u64 {
    u64::from(terms.min_cell) * (parts + u64::from(terms.min_cell.min(60)))
}

fn wanted(terms: &Terms, rows: u64, unit: u64) -> u64 {
    let each = u64::from(terms.batch_rows) * unit;
    (unit * if each == 0 { 1 } else { rows.div_ceil(each).max(1) }).min(512)
}

fn fitting(terms: &Terms, rows: u64, most: u64) -> Option<u32> {
    let batches = most.min(wanted(terms, rows, terms.most_batches.into()));
    (batches >= wanted(terms, rows, 1)).then_some(batches as u32)
}

/// The inputs of a track that has everybody's, and how many are assumed known.
fn whole(terms: &Terms, voters: &BTreeSet<u32>) -> (u64, u64) {
    let everybody = BTreeSet::from_iter(0..terms.regions.len());
    let (inputs, known) = inputs_and_known(terms, &sealed(terms, voters), &everybody);
    (inputs.into(), known.into())
}

/// A constituency at the seal.
struct Sealed<'a> {
    number: usize,
    region: &'a Region,
    inputs: u32,
    /// Those that the roll's members cast themselves.
    on_roll: u32,
    by_proxy: u32,
}

impl Sealed<'_> {
    fn is_short(&self) -> bool {
        self.on_roll < self.region.min_inputs
    }
}

fn sealed<'a>(terms: &'a Terms, voters: &BTreeSet<u32>) -> Vec<Sealed<'a>> {
    let mut sealed = Vec::new();
    for (number, region) in terms.regions.iter().enumerate() {
        let on_roll = voters.range(region.slots.clone()).count() as u32;
        let by_proxy =
            voters.range(BY_PROXY..).filter(|&&it| region.has(it - BY_PROXY)).count() as u32;
        let inputs = on_roll + by_proxy + voters.range(region.late_slots.clone()).count() as u32;
        sealed.push(Sealed { number, region, inputs, on_roll, by_proxy });
    }
    sealed
}

/// The tracks of a round in which these members have inputs, and whether those are too few, so that it must abort.
/// `early` is its early seal, if the coin on that was opened.
pub(super) fn expected(
    terms: &Terms,
    voters: &BTreeSet<u32>,
    early: Option<&Early>,
) -> (Vec<Expected>, bool) {
    let sealed = sealed(terms, voters);
    let everybody = BTreeSet::from_iter(0..sealed.len());
    let on_roll = |regions: &BTreeSet<usize>| -> u32 {
        regions.iter().filter_map(|&it| sealed.get(it)).map(|it| it.on_roll).sum()
    };
    let mut too_few = on_roll(&everybody) < terms.min_inputs;
    let mut common = BTreeSet::new();
    let mut divide = |regions: &BTreeSet<usize>| {
        let pool = pool(&sealed, regions).filter(|_| terms.by_constituency);
        let pool = pool.unwrap_or(regions.clone());
        common.extend((regions - &pool).into_iter().map(|alone| BTreeSet::from([alone])));
        common.extend((!pool.is_empty()).then_some(pool));
    };
    if terms.blocs.is_empty() {
        too_few |= pool(&sealed, &everybody).is_none();
        divide(&everybody);
    }
    for bloc in &terms.blocs {
        let regions = regions_of(bloc);
        if sealed.iter().any(|it| it.inputs > 0 && regions.contains(&it.number)) {
            too_few |= !bloc.open && on_roll(&regions) < bloc.min_inputs;
            divide(&regions);
        }
    }
    let kind = if terms.comments == Comments::Apart { Track::Answers } else { Track::Ballots };
    let mut groups = Vec::from_iter(common.into_iter().map(|regions| (kind, regions)));
    for local in sealed.iter().filter(|it| it.region.has_questions && !it.is_short()) {
        groups.push((Track::Local, [local.number].into()));
    }
    groups.extend((terms.comments == Comments::Apart).then_some((Track::Comments, everybody)));

    let kept = early.and_then(|early| Some((early, early.late_batches(terms, voters)?)));
    let first_late = early.map_or(0, Early::all_batches);
    let mut end = first_late + kept.map_or(0, |(early, late)| late * early.kinds.len() as u32);
    let mut tracks = Vec::new();
    for (kind, regions) in groups {
        let (mut count, mut first_phase) = (batches(terms, &sealed, &regions), Vec::new());
        if let Some((early, late)) = kept
            && let Some((at, _)) = (0..).zip(&early.kinds).find(|(_, it)| **it == kind)
        {
            first_phase.extend(at * early.batches..(at + 1) * early.batches);
            first_phase.extend(first_late + at * late..first_late + (at + 1) * late);
            count = early.parts;
        }
        tracks.push(Expected { kind, regions, batches: end..end + count, first_phase });
        end += count;
    }
    (tracks, too_few)
}

fn regions_of(bloc: &Bloc) -> BTreeSet<usize> {
    bloc.constituencies.iter().map(|id| id.index()).collect()
}

/// Among some `regions`, the shortest list that has every short constituency, then the largest others, and hides each as it was promised.
/// Unless it has all, it also leaves the short ones' voters their crowd when two fifths of all inputs are taken out.
fn pool(sealed: &[Sealed<'_>], regions: &BTreeSet<usize>) -> Option<BTreeSet<usize>> {
    let mut ranked = Vec::from_iter(sealed.iter().filter(|it| regions.contains(&it.number)));
    ranked.sort_by_key(|it| (!it.is_short(), Reverse(it.on_roll)));
    let short = Vec::from_iter(ranked.iter().copied().filter(|it| it.is_short()));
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
            && (pool.len() == regions.len() || resists(pool))
    };
    let pool = (short.len()..=ranked.len()).filter_map(|len| ranked.get(..len)).find(is_enough)?;
    Some(pool.iter().map(|it| it.number).collect())
}

fn inputs_and_known(terms: &Terms, sealed: &[Sealed<'_>], regions: &BTreeSet<usize>) -> (u32, u32) {
    let own = || sealed.iter().filter(|it| regions.contains(&it.number));
    let inputs: u32 = own().map(|it| it.inputs).sum();
    let by_proxy: u32 = own().map(|it| it.by_proxy).sum();
    let mut known: u32 =
        own().map(|it| (it.inputs - it.by_proxy).min(it.region.assumed_known)).sum();
    if let Some(bloc) = terms.blocs.iter().find(|bloc| regions_of(bloc) == *regions) {
        known = known.max(bloc.assumed_known.min(inputs - by_proxy));
    }
    if regions.len() == sealed.len() {
        known = terms.assumed_known.max(known);
    }
    (inputs, known + by_proxy)
}

fn batches(terms: &Terms, sealed: &[Sealed<'_>], regions: &BTreeSet<usize>) -> u32 {
    let (inputs, known) = inputs_and_known(terms, sealed, regions);
    if inputs <= terms.one_batch_rows {
        return 1;
    }
    let all_inputs: u64 = sealed.iter().map(|it| u64::from(it.inputs)).sum();
    let share = (u64::from(terms.most_batches) * u64::from(inputs)).div_ceil(all_inputs.max(1));
    let share = wanted(terms, inputs.into(), share);
    (inputs.saturating_sub(known) / terms.min_cell.max(1)).isqrt().min(share as u32).max(1)
}
