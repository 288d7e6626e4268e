//! Which inputs are mixed together: a round's tracks, as a function of the manifest and the seal alone.
//!
//! No column of an input is in two tracks. If it were, the difference of their tallies would show the votes of those
//! who are in only one. A constituency that is *short* of inputs gets no track of its own. Its common answers go into
//! a pool with others', and its local answers are never decrypted. With a [weighting](crate::weighting), each bloc
//! is divided by itself.

use std::cmp::Reverse;

use parmix_crypto::{BatchId, Digest};

use crate::{
    Round, Track,
    constituency::{Constituencies, Constituency, ConstituencyId, Turnout},
    early::EarlyPlan,
    layout::Layout,
    weighting::Bloc,
};

/// One track, before the coin has assigned its inputs to its batches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackPlan {
    /// Its kind, its size and its batches.
    pub layout: Layout,
    /// Whose inputs it mixes, in ascending order.
    pub constituencies: Vec<ConstituencyId>,
    /// How many of its inputs an attacker is assumed to know.
    pub assumed_known: u32,
}

/// Whether a constituency has too few inputs to hide its members by itself.
pub fn is_short(constituency: &Constituency, turnout: Turnout) -> bool {
    turnout.counted() < constituency.min_inputs
}

/// The tracks of a round with this `turnout` in each constituency, in the order of their batch numbers. There are
/// none if the round has too few inputs, and must abort.
pub fn tracks(round: &Round, turnout: &[Turnout]) -> Option<Vec<TrackPlan>> {
    let (manifest, constituencies) = (round.manifest(), round.constituencies());
    if turnout.iter().map(|it| it.counted()).sum::<u32>() < manifest.min_inputs {
        return None;
    }
    let everybody = everybody(round);
    let common = match &manifest.form.weighting {
        Some(weighting) => {
            let of_blocs = weighting.blocs.iter().map(|bloc| groups_of(round, bloc, turnout));
            of_blocs.collect::<Option<Vec<_>>>()?.concat()
        }
        None => {
            let pool = pool(constituencies, turnout)?;
            if manifest.form.by_constituency {
                alone_or_pooled(&everybody, &pool)
            } else {
                vec![everybody.clone()]
            }
        }
    };

    let mut tracks = Vec::new();
    for &kind in manifest.form.tracks() {
        let groups = match kind {
            Track::Ballots | Track::Answers => {
                let mut groups = common.clone();
                groups.sort_unstable();
                groups
            }
            Track::Comments => vec![everybody.clone()],
            Track::Local => with_local_tracks(constituencies, turnout),
        };
        for group in groups {
            let first_batch = tracks.last().map_or(BatchId(0), |it: &TrackPlan| it.layout.end());
            tracks.push(plan(round, turnout, kind, group, first_batch));
        }
    }
    Some(tracks)
}

/// The constituencies of each common track of a bloc, unless it has too few inputs to hide them.
fn groups_of(round: &Round, bloc: &Bloc, turnout: &[Turnout]) -> Option<Vec<Vec<ConstituencyId>>> {
    let own = || bloc.constituencies.iter().filter_map(|id| turnout.get(id.index()));
    if own().all(|it| it.inputs == 0) {
        return Some(Vec::new());
    }
    if !bloc.open && own().map(|it| it.counted()).sum::<u32>() < bloc.min_inputs {
        return None;
    }
    if bloc.open || !round.manifest().form.by_constituency {
        return Some(vec![bloc.constituencies.clone()]);
    }
    let is_own = |id| bloc.constituencies.binary_search(&id).is_ok();
    // The whole bloc has its crowd, so it can serve as the pool.
    let pool = pool_among(round.constituencies(), turnout, is_own);
    Some(alone_or_pooled(&bloc.constituencies, pool.as_ref().unwrap_or(&bloc.constituencies)))
}

/// What an early seal at this `turnout` fixes, unless there is nothing to mix early.
pub fn early_plan(round: &Round, turnout: &[Turnout]) -> Option<EarlyPlan> {
    early_kinds(round).next()?;
    let (inputs, assumed_known) = inputs_and_known(round, turnout, &everybody(round));
    EarlyPlan::new(round.manifest(), inputs, assumed_known)
}

/// The tracks that are mixed from the early coin on. They have only their early batches.
pub fn early_tracks(round: &Round, plan: EarlyPlan, early_coin: Digest) -> Vec<TrackPlan> {
    let mut tracks = Vec::new();
    for (position, kind) in (0..).zip(early_kinds(round)) {
        let first = BatchId(position * u32::from(plan.early_batches));
        let layout = Layout::early(kind, plan, early_coin, first);
        tracks.push(TrackPlan { layout, constituencies: everybody(round), assumed_known: 0 });
    }
    tracks
}

/// The late batches of each early track, if a real seal at this `turnout` keeps the early work.
pub fn late_batches(round: &Round, turnout: &[Turnout], plan: EarlyPlan) -> Option<u16> {
    let (inputs, assumed_known) = inputs_and_known(round, turnout, &everybody(round));
    plan.late_batches(round.manifest(), inputs, assumed_known)
}

/// Gives `tracks` the `early` work and its [`late_batches`], if it is kept. Either way no number of an early batch is
/// used again, since a server shuffles only once for each.
pub fn follow_early_work(tracks: &mut [TrackPlan], early: &[Layout], late_batches: Option<u16>) {
    let mut next = early.iter().map(|layout| layout.early_batches().len() as u32).sum::<u32>();
    for track in tracks.iter_mut() {
        let begun = early.iter().find(|begun| begun.track() == track.layout.track());
        if let Some((begun, late_batches)) = begun.zip(late_batches) {
            let late = next..next + u32::from(late_batches);
            next = late.end;
            track.layout = begun.with_late(track.layout.inputs(), late);
        }
    }
    for TrackPlan { layout, .. } in tracks {
        *layout = layout.of(layout.track(), layout.constituency(), BatchId(next));
        next = layout.end().0;
    }
}

/// The kinds whose one track has everybody's inputs, whatever the real seal brings.
fn early_kinds(round: &Round) -> impl Iterator<Item = Track> {
    let form = &round.manifest().form;
    form.tracks().iter().copied().filter(|kind| match kind {
        Track::Ballots | Track::Answers => !form.is_divided(),
        Track::Local => false,
        Track::Comments => true,
    })
}

fn everybody(round: &Round) -> Vec<ConstituencyId> {
    round.constituencies().iter().map(|(id, _)| id).collect()
}

/// The short constituencies, and as many of the largest others as it takes to hide them, in ascending order. It is
/// empty if none is short, and `None` if not even all together are enough.
pub fn pool(constituencies: &Constituencies, turnout: &[Turnout]) -> Option<Vec<ConstituencyId>> {
    pool_among(constituencies, turnout, |_| true)
}

fn pool_among(
    constituencies: &Constituencies,
    turnout: &[Turnout],
    may_join: impl Fn(ConstituencyId) -> bool,
) -> Option<Vec<ConstituencyId>> {
    let (mut pool, mut others) = (Pool::default(), Vec::new());
    for ((id, constituency), &turnout) in constituencies.iter().zip(turnout) {
        if !may_join(id) {
            continue;
        }
        if is_short(constituency, turnout) {
            pool.add(id, constituency, turnout);
        } else {
            others.push((id, constituency, turnout));
        }
    }
    // An attacker may cast two fifths of all inputs, and all of them in the constituencies that join the pool. The
    // short ones' voters must have their crowd even then.
    let hostile = turnout.iter().map(|it| u64::from(it.inputs)).sum::<u64>() * 2 / 5;
    let min_counted = if pool.has_inputs { hostile + u64::from(pool.needed) } else { 0 };
    others.sort_by_key(|&(id, _, turnout)| (Reverse(turnout.counted()), id));
    for (id, constituency, turnout) in others {
        if pool.unknown >= pool.needed && u64::from(pool.counted) >= min_counted {
            break;
        }
        pool.add(id, constituency, turnout);
    }
    // A pool that falls short only of `min_counted` holds everybody, and so hides as well as an undivided round.
    if pool.unknown < pool.needed {
        return None;
    }
    pool.members.sort_unstable();
    Some(pool.members)
}

#[derive(Default)]
struct Pool {
    members: Vec<ConstituencyId>,
    /// Whether anybody voted in it, if only from a late slot.
    has_inputs: bool,
    /// Its inputs that are neither from late slots nor by proxy.
    counted: u32,
    /// The inputs that an attacker is not assumed to know.
    unknown: u32,
    /// The largest crowd that any of its constituencies was promised.
    needed: u32,
}

impl Pool {
    fn add(&mut self, id: ConstituencyId, constituency: &Constituency, turnout: Turnout) {
        let &Constituency { assumed_known, min_inputs, .. } = constituency;
        self.members.push(id);
        self.has_inputs |= turnout.inputs > 0;
        self.counted += turnout.counted();
        self.unknown += turnout.counted().saturating_sub(assumed_known);
        self.needed = self.needed.max(min_inputs - assumed_known);
    }
}

/// Each constituency by itself, but for those of the pool, which takes the place of its first.
fn alone_or_pooled(all: &[ConstituencyId], pool: &[ConstituencyId]) -> Vec<Vec<ConstituencyId>> {
    let mut groups = Vec::new();
    for id in all {
        if pool.first() == Some(id) {
            groups.push(pool.to_vec());
        } else if !pool.contains(id) {
            groups.push(vec![*id]);
        }
    }
    groups
}

fn with_local_tracks(all: &Constituencies, turnout: &[Turnout]) -> Vec<Vec<ConstituencyId>> {
    let mut groups = Vec::new();
    for ((id, constituency), &turnout) in all.iter().zip(turnout) {
        // Nobody else answers a constituency's own questions, so no pool could hide those answers.
        if !constituency.questions.is_empty() && !is_short(constituency, turnout) {
            groups.push(vec![id]);
        }
    }
    groups
}

fn plan(
    round: &Round,
    turnout: &[Turnout],
    kind: Track,
    constituencies: Vec<ConstituencyId>,
    first_batch: BatchId,
) -> TrackPlan {
    let manifest = round.manifest();
    let (inputs, assumed_known) = inputs_and_known(round, turnout, &constituencies);
    let all_inputs: u32 = turnout.iter().map(|it| it.inputs).sum();
    // A track gets its share of the round's batches. Its batches are then no larger than those of an undivided
    // round, and many small tracks do not make many times as much work for the board.
    let share = (u64::from(manifest.batches) * u64::from(inputs)).div_ceil(all_inputs.into());
    let batches = manifest.batches_for(inputs, assumed_known, share as u16);
    let first = constituencies.first().copied().unwrap_or_default();
    let layout =
        Layout::new(inputs, batches).in_version(manifest.version).of(kind, first, first_batch);
    TrackPlan { layout, constituencies, assumed_known }
}

/// The inputs of these constituencies, and how many of them an attacker is assumed to know.
fn inputs_and_known(
    round: &Round,
    turnout: &[Turnout],
    constituencies: &[ConstituencyId],
) -> (u32, u32) {
    let (mut inputs, mut assumed_known, mut by_proxy) = (0, 0, 0);
    for ((id, constituency), turnout) in round.constituencies().iter().zip(turnout) {
        if constituencies.binary_search(&id).is_ok() {
            inputs += turnout.inputs;
            by_proxy += turnout.by_proxy;
            assumed_known += constituency.assumed_known.min(turnout.inputs - turnout.by_proxy);
        }
    }
    let manifest = round.manifest();
    let mut blocs = manifest.form.weighting.iter().flat_map(|weighting| &weighting.blocs);
    if let Some(bloc) = blocs.find(|bloc| bloc.constituencies == constituencies) {
        assumed_known = assumed_known.max(bloc.assumed_known.min(inputs - by_proxy));
    }
    if constituencies.len() == round.constituencies().count() {
        assumed_known = assumed_known.max(manifest.assumed_known);
    }
    // A holder is one person, so their further ballots hide nobody.
    (inputs, assumed_known.saturating_add(by_proxy))
}
