//! Records of general meetings: weights, colleges, an own electorate, a chair's close, and proxies.

use parmix_crypto::MemberId;
use parmix_protocol::{
    Changes,
    ballot::Form,
    constituency::ConstituencyId,
    electors::{Electors, Slots},
    manifest::{Chair, Manifest},
    outcome::{Decides, Motion, Rule},
    proxies::Proxies,
    weighting::{Bloc, College, Weighting},
};
use parmix_record::folder;
use serde_json::{Value, json};

use super::{Case, after, tampered::replace};
use crate::{Home, Parties, Plan, Play, TIMES};

/// The four constituencies have 8, 2, 3 and 4 inputs. The first two count alike, and the third votes openly.
const WEIGHTED: Plan = Plan { by_constituency: false, amend: weigh, ..Plan::REGIONS };
const SHARED: Plan = Plan { amend: share, ..WEIGHTED };
const PROPOSED: Plan = Plan { home: Home::Register, paper: 1, ..Plan::SMALL };
const FROM_MS: u64 = TIMES.open_ms + 20_000;

fn weigh(form: &mut Form) {
    let bloc = |ids: &[u16], weight, college, min_inputs: u32| Bloc {
        constituencies: ids.iter().copied().map(ConstituencyId).collect(),
        weight,
        college: Some(college),
        open: min_inputs == 1,
        assumed_known: min_inputs / 2,
        min_inputs,
    };
    let blocs = vec![bloc(&[0, 1], 1, 0, 6), bloc(&[2], 50, 1, 1), bloc(&[3], 2, 1, 4)];
    let colleges = ["Members", "Societies"].map(|name| College { name: name.into(), share: None });
    form.weighting = Some(Weighting { blocs, colleges: colleges.into() });
    let half: Motion = "at least half of the votes".parse().unwrap();
    let also = vec![Motion { by_head: true, ..half }, Motion { college: Some(1), ..half }];
    form.questions[0].rule = Some(Rule { also, ..Rule::new(Decides::Motion(half), None) });
    form.questions[1].rule = Some(Rule::seats(3));
}

fn share(form: &mut Form) {
    weigh(form);
    form.questions[1].rule = None;
    for (college, share) in weighting(form).colleges.iter_mut().zip(["2/3", "1/3"]) {
        college.share = Some(share.parse().unwrap());
    }
}

fn weighting(form: &mut Form) -> &mut Weighting {
    form.weighting.as_mut().unwrap()
}

fn electors(slots: impl IntoIterator<Item = u32>) -> Option<Electors> {
    Some(Electors::new("Delegates".into(), &Slots::from_iter(slots.into_iter().map(MemberId))))
}

/// Members 1 and 13 are left out, and so is late slot 15. Member 1 holds the proxies of 2 and 11, and member 0 that of 12.
fn delegates(manifest: &mut Manifest) {
    manifest.electors = electors((0..15).filter(|slot| ![1, 13].contains(slot)));
    manifest.proxies = Some(Proxies { most_each: 2, held: vec![[2, 1], [11, 1], [12, 0]] });
}

fn chaired(manifest: &mut Manifest) {
    manifest.chair =
        Some(Chair { key: Parties::chair_key().public(), from_ms: FROM_MS, notice_ms: 1000 });
}

fn opened(plan: Plan, edit: fn(&mut Manifest)) -> Play {
    let mut play = Play::of(Parties::edited(plan, edit));
    // Late slot 14 is an elector's, and is empty unless a case fills it.
    play.electorate_changes.extend(play.round().electors().map(|_| (0, -1)));
    play.open();
    play
}

fn with_proxies() -> Play {
    let mut play = opened(PROPOSED, delegates);
    let by_proxy = [play.submission_by(1, 2, 0, &[0]), play.submission_by(1, 11, 0, &[0])];
    play.submit(&by_proxy).finish();
    play
}

/// The issuer replaces so many codes of 12 electors, of whom 12 make a crowd, and all vote. Their share of its allowance
/// is 10.
fn with_new_codes(replaced: u32) -> Play {
    let plan = Plan { inputs: 17, reissues: 14, min_inputs: 12, ..PROPOSED };
    let mut play = Play::of(Parties::edited(plan, |manifest| manifest.electors = electors(0..12)));
    let p = play.parties.clone();
    play.open().post((0..replaced).map(|member| p.issue(member, 0, 0)));
    let ballots = Vec::from_iter(
        (0..12).map(|member| play.submission_at(member, 0, &[u8::from(member < replaced)])),
    );
    play.changes = Some(Changes {
        reissued: vec![replaced],
        added: 0,
        revoked: 0,
        inputs: replaced,
        on_paper: 0,
    });
    play.submit(&ballots).at(TIMES.cutoff_ms - 1).post([]).seal();
    play
}

/// A holder casts for a member who was added.
fn for_a_late_member() -> Play {
    let mut play = Play::of(Parties::edited(PROPOSED, |manifest| {
        manifest.proxies = Some(Proxies { most_each: 1, held: vec![[14, 0]] });
    }));
    let added = play.parties.issue(14, 0, 0);
    let by_proxy = play.open().post([added]).submission_by(0, 14, 0, &[0]);
    play.changes =
        Some(Changes { reissued: vec![0], added: 1, revoked: 0, inputs: 1, on_paper: 0 });
    play.submit(&[by_proxy]).finish();
    play
}

pub(super) fn honest() -> Vec<Case> {
    let played = |name, plan| Case::valid(name, Play::new(plan).finish().files());
    let mut changed = opened(PROPOSED, delegates);
    let p = changed.parties.clone();
    changed.post([p.issue(14, 0, 0), p.issue(15, 0, 0), p.revoke(13, 0, 0), p.issue(1, 0, 0)]);
    let by_proxy = changed.submission_by(1, 11, 0, &[1]);
    changed.changes =
        Some(Changes { reissued: vec![1], added: 2, revoked: 1, inputs: 1, on_paper: 0 });
    changed.electorate_changes.clear();
    let mut divided =
        Play::of(Parties::edited(Plan { home: Home::Register, ..SHARED }, |manifest| {
            manifest.electors = electors(1..19);
            manifest.proxies = Some(Proxies { most_each: 1, held: vec![[18, 0]] });
        }));
    let across_blocs = divided.open().submission_by(0, 18, 0, &[0]);
    vec![
        played("weights", WEIGHTED),
        played("weights-by-constituency", Plan { by_constituency: true, ..WEIGHTED }),
        played("shares", SHARED),
        played(
            "weights-in-a-series",
            Plan {
                home: Home::Series,
                amend: |form| {
                    share(form);
                    form.constituencies.iter_mut().for_each(|it| it.questions.clear())
                },
                ..WEIGHTED
            },
        ),
        played(
            "a-bloc-with-no-ballot",
            Plan {
                amend: |form| {
                    share(form);
                    form.constituencies[2].members += 4;
                    form.constituencies[3].members -= 4
                },
                ..WEIGHTED
            },
        ),
        Case::valid(
            "a-short-bloc-aborts",
            Play::new(SHORT).open().intake().seal().abort([3]).files(),
        ),
        Case::valid("electorate-and-proxies", with_proxies().files()),
        Case::valid("electorate-after-additions", changed.submit(&[by_proxy]).finish().files()),
        Case::valid(
            "electorate-with-shares-and-a-proxy",
            divided.submit(&[across_blocs]).finish().files(),
        ),
        Case::valid(
            "closed-in-the-hall",
            opened(PROPOSED, chaired).close(FROM_MS).finish().files(),
        ),
        Case::valid("new-codes-within-an-electorates-share", with_new_codes(10).finish().files()),
        Case::valid("new-codes-beyond-an-electorates-share", with_new_codes(11).abort([3]).files()),
        Case::valid("proxy-of-an-added-member", for_a_late_member().files()),
        Case::valid("not-closed-in-the-hall", opened(PROPOSED, chaired).finish().files()),
    ]
}

/// The last bloc lacks one ballot, which all the others' do not make up for.
const SHORT: Plan = Plan {
    amend: |form| {
        weigh(form);
        weighting(form).blocs[2].min_inputs = 5
    },
    ..WEIGHTED
};

pub(super) fn forged() -> Vec<Case> {
    [misstated, manifests, entries].into_iter().flat_map(|cases| cases()).collect()
}

fn misstated() -> Vec<Case> {
    let (mut weighted, mut shared) = (Play::new(WEIGHTED), Play::new(SHARED));
    let case = |play: &Play, name, pointer: &str, value: Value| {
        let mut result = json!(play.result());
        *result.pointer_mut(pointer).unwrap() = value;
        let says = ["declarations", "by_proxy", "electorate"]
            .into_iter()
            .find(|it| pointer.contains(it))
            .unwrap();
        Case::refused("result", name, says, play.files().with(folder::RESULT, result.to_string()))
    };
    vec![
        case(
            weighted.finish(),
            "a-colleges-votes-misstated",
            "/declarations/0/majorities/2/votes",
            json!(1),
        ),
        case(&weighted, "an-election-misweighted", "/declarations/1/weighted/11", json!(13)),
        case(shared.finish(), "shares-misapplied", "/declarations/0/majorities/0/votes", json!(1)),
        case(&with_proxies(), "proxies-miscounted", "/by_proxy", json!(1)),
        case(&with_proxies(), "electorate-miscounted", "/electorate", json!(14)),
    ]
}

fn manifests() -> Vec<Case> {
    let files = [
        Play::new(SHARED).finish().files(),
        with_proxies().files(),
        opened(PROPOSED, chaired).finish().files(),
    ];
    let case = |of: usize, name, says, from, to| {
        Case::refused(
            "manifest",
            name,
            says,
            files[of].clone().edit(folder::MANIFEST, |text| replace(text, from, to)),
        )
    };
    vec![
        case(0, "weight-of-nothing", "at least 1", "\"weight\": 50", "\"weight\": 0"),
        case(0, "secret-bloc-of-one", "two or more", "\"min_inputs\": 4", "\"min_inputs\": 3"),
        case(0, "shares-above-the-whole", "add up", "\"numerator\": 2", "\"numerator\": 3"),
        case(0, "weights-in-version-4", "version 5", "\"version\": 5", "\"version\": 4"),
        case(1, "electors-miscounted", "electorate", "\"members\": 13", "\"members\": 12"),
        case(1, "electors-in-another-form", "electorate", "\"slots\": \"0 1", "\"slots\": \"00 1"),
        case(1, "holder-above-the-limit", "proxy", "\"most_each\": 2", "\"most_each\": 1"),
        case(2, "chair-without-notice", "notice", "\"notice_ms\": 1000", "\"notice_ms\": 999"),
    ]
}

fn entries() -> Vec<Case> {
    let play = opened(PROPOSED, delegates);
    let (entry, p) = (after("entry", &play), &play.parties);
    let (by_proxy, own) = (play.submission_by(1, 11, 0, &[0]), play.submission(11, 1));
    let case = |name, says, entries: &[&bytes::Bytes]| {
        entry(name, says, &|play| play.post(entries.iter().copied().cloned()))
    };
    let mut opened_late = Play::of(Parties::edited(PROPOSED, chaired));
    opened_late.announce().at(FROM_MS - 1).post([parmix_protocol::Entry::opening(1)]);
    vec![
        case("ballot-of-no-elector", "electorate", &[&play.submission(13, 0)]),
        case("mark-of-no-elector", "electorate", &[&p.mark(13, 0, 0)]),
        case("member-after-their-holder", "already submitted", &[&by_proxy, &own]),
        case("holder-after-their-member", "already submitted", &[&own, &by_proxy]),
        case("proxy-of-a-revoked-member", "revoked", &[&p.revoke(11, 0, 0), &by_proxy]),
        case("proxy-of-a-member-on-paper", "paper", &[&p.mark(11, 0, 0), &by_proxy]),
        case("proxy-by-a-revoked-holder", "revoked", &[&p.revoke(1, 0, 0), &by_proxy]),
        case("proxy-with-a-replaced-code", "replaced", &[&p.issue(1, 0, 0), &by_proxy]),
        case("proxy-by-another-holder", "not signed", &[&play.submission_by(0, 11, 0, &[0])]),
        case("proxy-that-nobody-gave", "no such member", &[&play.submission_by(1, 14, 0, &[0])]),
        after("entry", &opened(PROPOSED, chaired))(
            "closed-before-the-hour",
            "does not allow",
            &|p| p.close(FROM_MS - 1),
        ),
        after("entry", &opened_late)("closed-just-after-a-late-opening", "does not allow", &|p| {
            p.close(FROM_MS)
        }),
    ]
}
