//! Records of rounds on a register.

use parmix_crypto::{Digest, MemberId, RoundId};
use parmix_protocol::{
    Changes, Entry, IssuerId, Mark, SignedChange, Stub,
    chain::Finality,
    manifest::Manifest,
    outcome::{Decides, Rule, Turnout},
    register::Act,
};
use parmix_record::folder::{REGISTER, SERIES};

use super::{Case, after, tampered::replace};
use crate::{Home, Parties, Plan, Play, TIMES, WINDOW_MS};

const PROPOSED: Plan = Plan { home: Home::Register, ..Plan::SMALL };
const CALLED: Plan = Plan { home: Home::Series, ..Plan::SMALL };
const EARLIEST_CLOSE_MS: u64 = TIMES.open_ms + WINDOW_MS;

pub(super) fn honest() -> Vec<Case> {
    let mut changed = Play::new(PROPOSED);
    changed.changes =
        Some(Changes { reissued: vec![1], added: 0, revoked: 0, inputs: 0, on_paper: 0 });
    changed.post([changed.parties.issue(12, 0, 0)]);
    let mut inheriting = correction(1);
    inheriting.changes =
        Some(Changes { reissued: vec![0], added: 0, revoked: 0, inputs: 0, on_paper: 2 });
    inheriting.post([inherited(12, 0), inherited(13, 0)]);
    let mut returning = correction(1);
    returning.changes =
        Some(Changes { reissued: vec![0], added: 1, revoked: 1, inputs: 0, on_paper: 1 });
    let entries = return_with_mark(&returning);
    returning.open().post(entries);
    let mut closed = Play::new(CALLED);
    closed.open().close(EARLIEST_CLOSE_MS);
    let before_first_cutoff = closed.parties.extension(0..4, TIMES.cutoff_ms - 1000);
    let apart = Plan { home: Home::Register, ..Plan::APART };
    let mut succeeding = Play::new(Plan { home: Home::Successor, ..PROPOSED });
    succeeding.changes = changed.changes.clone();
    succeeding.post([succeeding.parties.issue(12, 0, 0)]);
    vec![
        Case::valid("on-a-successor-with-a-change", succeeding.finish().files()),
        Case::valid("on-a-register-with-a-change-from-before", changed.finish().files()),
        Case::valid("correction", correction(0).finish().files()),
        Case::valid("correction-with-inherited-marks", inheriting.finish().files()),
        Case::valid("correction-with-a-mark-that-follows-a-return", returning.finish().files()),
        Case::valid(
            "on-a-register-with-regions",
            Play::new(Plan { home: Home::Register, ..Plan::REGIONS }).finish().files(),
        ),
        Case::valid("on-a-register-answers-alone", Play::new(apart).finish_track().short_files()),
        Case::valid("called-and-closed", closed.clone().finish().files()),
        Case::valid(
            "called-closed-and-extended",
            closed.extend(before_first_cutoff).finish().files(),
        ),
    ]
}

pub(super) fn forged() -> Vec<Case> {
    [papers, anchors, openings, closes, inherited_marks]
        .into_iter()
        .flat_map(|cases| cases())
        .collect()
}

fn papers() -> Vec<Case> {
    let files = Play::new(CALLED).finish().files();
    let edited = |file, from, to| files.clone().edit(file, |text| replace(text, from, to));
    let shaped = |plan, name, says, edit: fn(&mut Manifest)| {
        Case::refused(
            "manifest",
            name,
            says,
            Play::of(Parties::edited(plan, edit)).finish().files(),
        )
    };
    let proposed = Play::new(PROPOSED).finish().files();
    vec![
        Case::refused("files", "no-register", "is missing", files.clone().without(REGISTER)),
        Case::refused("files", "no-series", "is missing", files.clone().without(SERIES)),
        Case::refused(
            "files",
            "needless-series",
            "no part",
            proposed.with(SERIES, files.0[SERIES].clone()),
        ),
        Case::refused(
            "manifest",
            "other-register",
            "in its register",
            edited(REGISTER, "A played", "Another"),
        ),
        Case::refused(
            "manifest",
            "register-reformatted",
            "reformatted",
            edited(REGISTER, "\"tolerate\": ", "\"tolerate\":"),
        ),
        Case::refused(
            "manifest",
            "other-series",
            "differs",
            edited(SERIES, "\"most_rounds\": 100", "\"most_rounds\": 99"),
        ),
        shaped(PROPOSED, "more-reissues-than-the-register", "issuers", |manifest| {
            manifest.issuing.reissues += 1
        }),
        shaped(PROPOSED, "other-address-than-the-register", "servers", |manifest| {
            manifest.servers[0].url.push('x')
        }),
        shaped(PROPOSED, "past-the-term", "latest cutoff", |manifest| {
            manifest.times.latest_cutoff_ms += 24 * 3_600_000
        }),
        shaped(CALLED, "smaller-crowd-than-the-series", "differs", |manifest| {
            manifest.assumed_known = 0
        }),
        shaped(CALLED, "later-limit-than-the-series", "differs", |manifest| {
            manifest.times.latest_cutoff_ms += 1
        }),
        shaped(CALLED, "rule-that-the-series-lacks", "not approved", |manifest| {
            manifest.form.questions[0].rule =
                Some(Rule::new(Decides::Seats(1), Some(Turnout::Members(1))))
        }),
        shaped(CALLED, "outside-the-hours", "hours", |manifest| manifest.times.open_ms = 1),
    ]
}

fn anchors() -> Vec<Case> {
    let mut play = Play::new(PROPOSED);
    let (files, last) = (play.finish().files(), *play.blocks.last().unwrap().header());
    let case = |name, says, finality: Finality| {
        Case::refused("board", name, says, files.clone().with_board(&play.blocks, &finality))
    };
    let (mut misplaced, mut unsigned) = (play.finality(), play.finality());
    misplaced.anchor.as_mut().unwrap().index -= 1;
    unsigned.anchor.as_mut().unwrap().header.time_ms += 1;
    let sibling = Parties::new(Plan { title: "Another round", ..PROPOSED });
    vec![
        case("section-certified-as-a-block", "anchor", play.parties.certify_block(&last)),
        case("marker-misplaced", "not at that place", misplaced),
        case("marker-of-another-round", "not at that place", sibling.certify(&last)),
        case("anchor-not-certified", "signature", unsigned),
    ]
}

fn openings() -> Vec<Case> {
    let announced = |plan| Play::new(plan).announce().clone();
    let (entry, opening) = (after("entry", &announced(PROPOSED)), Entry::opening);
    vec![
        entry("no-opening", "not open", &|p| p),
        entry("opened-twice", "not at the stage", &|p| p.post([opening(1), opening(3)])),
        entry("opened-at-an-even-stage", "not at the stage", &|p| p.post([opening(2)])),
        entry("opened-early", "not at the stage", &|p| {
            p.at(TIMES.open_ms - 1).post([opening(1)]).at(TIMES.open_ms)
        }),
        entry("change-signed-for-the-round", "not signed", &|p| {
            let change = SignedChange::parse(&p.parties.issue(12, 0, 0)).unwrap().body;
            p.post([opening(1), change.sign(p.round().id(), &Parties::issuer_key(0)).to_entry()])
        }),
        after("entry", &Play::new(PROPOSED))("opened-without-a-key", "not at the stage", &|p| {
            p.at(TIMES.open_ms).post([opening(1)]).announce()
        }),
        after("entry", &announced(Plan::SMALL))(
            "opened-without-a-register",
            "not at the stage",
            &|p| p.post([opening(1)]),
        ),
        after("entry", &announced(CALLED))(
            "opened-too-late-for-the-window",
            "not at the stage",
            &|p| p.at(TIMES.close_ms - WINDOW_MS + 1).post([opening(1)]),
        ),
    ]
}

fn closes() -> Vec<Case> {
    let opened = |plan| Play::new(plan).open().clone();
    let (called, close_ms) = (opened(CALLED), EARLIEST_CLOSE_MS);
    let (entry, register) = (after("entry", &called), called.round().manifest().register.unwrap());
    let close = |round, key| Act::Close { round, close_ms }.sign(register, &key).to_entry();
    vec![
        entry("closed-within-the-window", "does not allow", &|p| p.close(close_ms - 1)),
        entry("closed-no-earlier", "does not allow", &|p| p.close(TIMES.close_ms)),
        entry("closed-twice", "has this already", &|p| p.close(close_ms + 1).close(close_ms)),
        entry("closed-after-an-extension", "past the point", &|p| {
            p.extend(p.parties.extension(0..4, TIMES.cutoff_ms + 1)).close(close_ms)
        }),
        entry("closed-after-the-seal", "closed before", &|p| p.intake().seal().close(close_ms)),
        entry("closed-by-the-organiser", "not signed", &|p| {
            p.close(close_ms).blocks.pop();
            p.post([close(p.round().id(), Parties::organiser_key())])
        }),
        entry("close-of-another-round", "another round", &|p| {
            p.post([close(RoundId(Digest::default()), Parties::chair_key())])
        }),
        after("entry", &opened(PROPOSED))("closed-without-a-series", "does not allow", &|p| {
            p.close(close_ms)
        }),
    ]
}

fn correction(paper: u32) -> Play {
    let follows = |manifest: &mut Manifest| manifest.follows = Some(RoundId(Digest::default()));
    Play::of(Parties::edited(Plan { paper, ..PROPOSED }, follows))
}

fn inherited(member: u32, issuer: u8) -> bytes::Bytes {
    let stub = Stub::new("hall", member).unwrap();
    Entry::inherited(Mark { member: MemberId(member), issuer: IssuerId(issuer), stub })
}

fn return_with_mark(play: &Play) -> [bytes::Bytes; 3] {
    let (parties, late) = (&play.parties, play.parties.round.manifest().members);
    [parties.revoke(12, 0, 0), parties.return_to(12, late, 0, 7, 0), inherited(late, 0)]
}

fn inherited_marks() -> Vec<Case> {
    let entry = after("entry", &correction(1));
    vec![
        after("entry", correction(1).post([inherited(0, 0)]))(
            "ballot-after-an-inherited-mark",
            "paper",
            &|p| p,
        ),
        entry("mark-inherited-twice", "paper", &|p| p.post([inherited(12, 0), inherited(12, 0)])),
        entry("inherited-mark-of-no-member", "roll", &|p| p.post([inherited(1000, 0)])),
        entry("inherited-mark-of-a-revoked-member", "roll", &|p| {
            p.post([p.parties.revoke(12, 0, 0), inherited(12, 0)])
        }),
        entry("inherited-mark-of-no-issuer", "be decoded", &|p| p.post([inherited(12, 1)])),
        entry("mark-inherited-after-the-opening", "not at the stage", &|p| {
            p.open().post([inherited(12, 0)])
        }),
        entry("mark-inherited-a-block-after-the-return", "not at the stage", &|p| {
            let [revocation, returned, mark] = return_with_mark(p);
            p.open().post([revocation, returned]).post([mark])
        }),
        entry("mark-inherited-two-entries-after-the-return", "not at the stage", &|p| {
            let ([revocation, returned, mark], other) =
                (return_with_mark(p), p.parties.issue(13, 0, 0));
            p.open().post([revocation, returned, other, mark])
        }),
        after("entry", &correction(0))("mark-inherited-without-paper", "be decoded", &|p| {
            p.post([inherited(12, 0)])
        }),
        after("entry", &Play::new(Plan { paper: 1, ..PROPOSED }))(
            "mark-inherited-from-no-round",
            "not at the stage",
            &|p| p.post([inherited(12, 0)]),
        ),
    ]
}
