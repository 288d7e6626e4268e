//! A general meeting's rules: nobody counts twice, and no weight or proxy leaves a small crowd.

#![allow(clippy::indexing_slicing, reason = "this is test code")]

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parmix_conformance::{Home, Parties, Plan, Play};
use parmix_crypto::{MemberId, RoundId};
use parmix_protocol::{
    Round, Submission, Track,
    constituency::{ConstituencyId, Turnout},
    electors::{Electors, Slots},
    partition,
    proxies::Proxies,
    weighting::{Bloc, Weighting},
};
use proptest::prelude::*;

const MEMBERS: u32 = 6;
const PLAN: Plan = Plan {
    home: Home::Register,
    inputs: MEMBERS - 3,
    late_members: 2,
    paper: 2,
    comment_bytes: 20,
    ..Plan::SMALL
};

#[derive(Clone, Copy, Debug)]
enum Deed {
    /// With the code that they have now, or else their first.
    Vote {
        person: u32,
        is_current: bool,
    },
    /// By their holder, or else by whoever is next on the roll.
    VoteFor {
        person: u32,
        is_holder: bool,
    },
    /// Any submission that was ever signed, in any round.
    Replay(usize),
    Reissue(u32),
    Revoke(u32),
    Move(u32),
    Mark(u32),
}

/// Who is an elector, and whose proxy each of the first two members holds.
type Lists = (BTreeSet<u32>, BTreeMap<u32, u32>);

fn deed() -> impl Strategy<Value = Deed> {
    let (person, mostly) = (|| 0..MEMBERS, || prop::bool::weighted(0.8));
    prop_oneof![
        4 => (person(), mostly()).prop_map(|(person, is_current)| Deed::Vote { person, is_current }),
        4 => (person(), mostly()).prop_map(|(person, is_holder)| Deed::VoteFor { person, is_holder }),
        2 => any::<usize>().prop_map(Deed::Replay),
        1 => person().prop_map(Deed::Reissue),
        1 => person().prop_map(Deed::Revoke),
        2 => person().prop_map(Deed::Move),
        1 => person().prop_map(Deed::Mark),
    ]
}

fn lists() -> impl Strategy<Value = Lists> {
    (
        prop::collection::btree_set(0..MEMBERS + 2, 4..9),
        prop::collection::btree_map(2..MEMBERS, 0..2u32, 1..5),
    )
}

fn round_with((electors, held): &Lists, follows: Option<RoundId>) -> Play {
    Play::of(Parties::edited(PLAN, |manifest| {
        let slots = Slots::from_iter(electors.iter().chain(held.keys()).copied().map(MemberId));
        manifest.electors = Some(Electors::new("Some".into(), &slots));
        let held = held.iter().map(|(&member, &holder)| [member, holder]).collect();
        (manifest.proxies, manifest.follows) = (Some(Proxies { most_each: 4, held }), follows);
    }))
}

/// What a vote's rounds have in common: the roll's changes, and all that anybody has signed.
struct Vote {
    /// Each person's slot, and the version of their code.
    codes: Vec<(u32, u8)>,
    owners: Vec<u32>,
    changes: Vec<Bytes>,
    signed: Vec<Bytes>,
}

impl Vote {
    /// Offers the deed to the board. Returns whose vote it has used, if the board takes a ballot or a mark.
    fn offer(&mut self, play: &mut Play, deed: Deed) -> Option<u32> {
        let (p, attempt) = (play.parties.clone(), self.signed.len() as u32);
        let code = |person: u32| self.codes[person as usize];
        let (entry, changed) = match deed {
            Deed::Vote { person, is_current } => {
                let (slot, version) = if is_current { code(person) } else { (person, 0) };
                (play.submission_at(slot, attempt, &[version]), None)
            }
            Deed::VoteFor { person, is_holder } => {
                let holder = play.round().holder_of(MemberId(person)).filter(|_| is_holder);
                let (signer, version) = code(holder.map_or((person + 1) % MEMBERS, |it| it.0));
                (play.submission_by(signer, person, attempt, &[version]), None)
            }
            Deed::Replay(at) => (self.signed.get(at % self.signed.len().max(1))?.clone(), None),
            Deed::Reissue(person) => {
                let (slot, version) = code(person);
                (p.issue(slot, 0, version), Some((person, (slot, version + 1))))
            }
            Deed::Revoke(person) => {
                (p.revoke(code(person).0, 0, code(person).1), Some((person, code(person))))
            }
            Deed::Move(person) => {
                let (to, earlier) =
                    (self.owners.len() as u32, u32::from(code(person).0 >= MEMBERS));
                (p.move_to(code(person), to, 0, person, earlier), Some((person, (to, 1))))
            }
            Deed::Mark(person) => (p.mark(code(person).0, 0, code(person).1), None),
        };
        let submission = Submission::parse(play.round(), entry.clone()).ok();
        self.signed.extend(submission.as_ref().map(|_| entry.clone()));
        play.judge(entry.clone()).ok()?;
        play.post([entry.clone()]);
        if let Some((person, code)) = changed {
            self.codes[person as usize] = code;
            self.owners.extend(matches!(deed, Deed::Move(_)).then_some(person));
            self.changes.push(entry);
            return None;
        }
        let Some(submission) = submission else {
            return if let Deed::Mark(person) = deed { Some(person) } else { None };
        };
        let (member, signer) = (submission.member(), submission.signer());
        assert!(!play.round().leaves_out(member));
        assert!(signer == member || play.round().holder_of(member) == Some(signer));
        Some(self.owners[member.0 as usize])
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// Each round but the last is aborted, and its correction has another electorate and other proxies.
    #[test]
    fn no_member_counts_twice_through_any_mix_of_electorates_proxies_changes_and_corrections(
        rounds in prop::collection::vec((lists(), prop::collection::vec(deed(), 5..25)), 1..3),
    ) {
        let codes = (0..MEMBERS).map(|slot| (slot, 0)).collect();
        let mut vote = Vote { codes, owners: (0..MEMBERS).collect(), changes: vec![], signed: vec![] };
        let mut follows = None;
        for (lists, deeds) in &rounds {
            let mut play = round_with(lists, follows);
            play.open().post(vote.changes.clone());
            let earlier = vote.signed.clone();
            prop_assert!(earlier.into_iter().all(|ballot| play.judge(ballot).is_err()));
            let mut counted = BTreeSet::new();
            for &deed in deeds {
                if let Some(person) = vote.offer(&mut play, deed) {
                    prop_assert!(counted.insert(person), "{person} counts twice, by {deed:?}");
                }
            }
            let state = play.abort(0..4).state();
            let roll = state.progress().credentials();
            let marked = roll.marks().count() as u32;
            prop_assert_eq!(state.progress().inputs() + marked, counted.len() as u32);
            prop_assert_eq!(roll.entitled(), roll.electorate_in(std::slice::from_ref(&(0..MEMBERS + 2))).entitled);
            prop_assert!(counted.len() as u32 <= roll.entitled());
            follows = Some(play.round().id());
        }
    }
}

proptest! {
    #[test]
    fn no_track_mixes_two_blocs_and_each_secret_one_has_its_crowd_of_people(
        cast in prop::collection::vec((0..8u32, 0..3u32), 4),
        by_constituency: bool,
    ) {
        let bloc = |ids: &[u16], weight, min_inputs: u32| Bloc {
            constituencies: ids.iter().copied().map(ConstituencyId).collect(),
            weight,
            college: None,
            open: min_inputs == 1,
            assumed_known: min_inputs / 2,
            min_inputs,
        };
        let blocs = vec![bloc(&[0, 2], 1, 5), bloc(&[1], 9, 1), bloc(&[3], 2, 3)];
        let mut manifest = Parties::new(Plan { by_constituency, ..Plan::REGIONS }).round.manifest().clone();
        manifest.form.weighting = Some(Weighting { blocs: blocs.clone(), colleges: vec![] });
        let turnout = Vec::from_iter(cast.iter().map(|&(own, by_proxy)| Turnout { inputs: own + by_proxy, late_inputs: 0, by_proxy }));
        let people = |ids: &[ConstituencyId]| ids.iter().map(|id| cast[id.index()].0).sum::<u32>();
        let inputs = |ids: &[ConstituencyId]| ids.iter().map(|id| turnout[id.index()].inputs).sum::<u32>();
        let is_short = |it: &Bloc| !it.open && inputs(&it.constituencies) > 0 && people(&it.constituencies) < it.min_inputs;
        let must_abort = blocs.iter().any(is_short) || cast.iter().map(|it| it.0).sum::<u32>() < manifest.min_inputs;

        let tracks = partition::tracks(&Round::new(manifest).unwrap(), &turnout);
        prop_assert_eq!(tracks.is_none(), must_abort);
        let mut mixed = 0;
        for track in tracks.iter().flatten().filter(|it| it.layout.track() == Track::Answers) {
            let own = blocs.iter().find(|bloc| track.constituencies.iter().all(|id| bloc.constituencies.contains(id)));
            prop_assert!(own.is_some_and(|bloc| bloc.open || people(&track.constituencies) >= 2));
            prop_assert!(track.assumed_known >= track.layout.inputs() - people(&track.constituencies));
            mixed += track.layout.inputs();
        }
        prop_assert!(must_abort || mixed == turnout.iter().map(|it| it.inputs).sum::<u32>());
    }
}

proptest! {
    #[test]
    fn a_round_has_a_shortfall_exactly_if_it_would_abort(
        cast in prop::collection::vec((0..8u32, 0..2u32, 0..2u32), 4),
        needs in prop::collection::vec((0..3u32, 1..9u32), 4),
        is_weighted: bool,
        by_constituency: bool,
    ) {
        let mut manifest = Parties::new(Plan { by_constituency, ..Plan::REGIONS }).round.manifest().clone();
        let mut blocs = Vec::new();
        for ((id, own), (known, crowd)) in (0..).zip(&mut manifest.form.constituencies).zip(needs) {
            (own.assumed_known, own.min_inputs) = (known, known + crowd);
            let (constituencies, open) = (vec![ConstituencyId(id)], crowd == 1);
            let (assumed_known, min_inputs) = if open { (0, 1) } else { (known, known + crowd) };
            blocs.push(Bloc { constituencies, weight: 2, college: None, open, assumed_known, min_inputs });
        }
        manifest.form.weighting = is_weighted.then_some(Weighting { blocs, colleges: vec![] });
        let round = Round::new(manifest).unwrap();
        let turnout = Vec::from_iter(cast.iter().map(|&(own, late_inputs, by_proxy)| Turnout { inputs: own + late_inputs + by_proxy, late_inputs, by_proxy }));

        let shortfalls = parmix_protocol::shortfall::Shortfall::all(&round, &turnout);
        prop_assert_eq!(shortfalls.is_empty(), partition::tracks(&round, &turnout).is_some());
    }
}

/// The issuer may replace 40 codes of 103. It replaces those of all 30 electors but one, and votes with them.
#[test]
fn an_issuer_cannot_fill_an_electorates_crowd_with_the_whole_rolls_allowance() {
    let plan = Plan { inputs: 100, reissues: 40, min_inputs: 18, ..PLAN };
    let mut play = Play::of(Parties::edited(plan, |manifest| {
        manifest.electors = Some(Electors::new("Some".into(), &(0..30).map(MemberId).collect()));
    }));
    let p = play.parties.clone();
    play.open().post((1..30).map(|member| p.issue(member, 0, 0)));
    let ballots = Vec::from_iter(
        (0..30).map(|member| play.submission_at(member, 0, &[u8::from(member > 0)])),
    );
    let state = play.submit(&ballots).state();
    let turnout = state.progress().turnout();
    assert_eq!((turnout[0].inputs, turnout[0].counted()), (30, 1 + 13));
    assert!(partition::tracks(play.round(), turnout).is_none());
}
