//! Records in which the issuers change the roll. The small round has members 0 to 13, of whom 11 to 13 abstain.
//! Slots 14 and 15 are for late members, and each issuer may reissue three credentials.

use bytes::Bytes;
use parmix_crypto::MemberId;
use parmix_protocol::{Action, Changes, Submission};

use super::Case;
use crate::{Parties, Plan, Play};

/// The valid records.
pub(super) fn honest() -> Vec<Case> {
    let mut one = Play::new(Plan::SMALL);
    let p = one.parties.clone();
    one.open().post([p.issue(11, 0, 0)]);
    one.submit_among(&[p.issue(11, 0, 1), one.submission_at(11, 0, &[2])]);
    one.post([p.issue(12, 0, 0), p.revoke(12, 0, 1), p.issue(15, 0, 0), p.issue(14, 0, 0)]);
    one.submit(&[one.submission_at(15, 0, &[1])]).post([p.revoke(14, 0, 1)]);
    one.changes = Some(Changes { reissued: vec![3], added: 2, revoked: 2, inputs: 2, on_paper: 0 });

    // Member 12 is revoked by one issuer and still votes. Slot 15 gets one key, and so no member.
    let mut two = Play::new(Plan::TWO_ISSUERS);
    let p = two.parties.clone();
    two.open().post([
        p.issue(11, 1, 0),
        p.revoke(12, 0, 0),
        p.revoke(13, 1, 0),
        p.revoke(13, 0, 0),
    ]);
    two.post([p.issue(14, 1, 0), p.issue(15, 0, 0), p.issue(14, 0, 0), p.issue(14, 1, 1)]);
    let voters = [(11, [0, 1]), (12, [0, 0]), (14, [1, 2])];
    two.submit(&voters.map(|(member, versions)| two.submission_at(member, 0, &versions)));
    two.changes =
        Some(Changes { reissued: vec![0, 2], added: 1, revoked: 1, inputs: 2, on_paper: 0 });

    let mut aborted = Play::new(Plan::TWO_ISSUERS);
    aborted.at(crate::TIMES.deal_by_ms).post([p.revoke(3, 1, 0)]).abort(0..4);
    aborted.changes =
        Some(Changes { reissued: vec![0, 0], added: 0, revoked: 0, inputs: 0, on_paper: 0 });

    // One person moves, and the other issuer's pseudonyms are its own.
    let mut moved = Play::new(Plan::TWO_ISSUERS);
    moved.open().post([
        p.add(14, 0, 7, 0),
        p.add(15, 1, 7, 0),
        p.revoke(14, 0, 1),
        p.add(15, 0, 7, 1),
    ]);
    moved.changes =
        Some(Changes { reissued: vec![0, 0], added: 1, revoked: 0, inputs: 0, on_paper: 0 });

    // A member of the roll moves twice, and votes from the last slot.
    let mut twice = Play::new(Plan::SMALL);
    let p = twice.parties.clone();
    twice.open().post([p.move_to((11, 0), 14, 0, 7, 0), p.move_to((14, 1), 15, 0, 7, 1)]);
    twice.submit(&[twice.submission_at(15, 0, &[1])]);
    twice.changes =
        Some(Changes { reissued: vec![0], added: 2, revoked: 2, inputs: 1, on_paper: 0 });

    let mut back = Play::new(Plan::SMALL);
    back.open().post([p.revoke(11, 0, 0), p.return_to(11, 14, 0, 7, 0)]);
    back.submit(&[back.submission_at(14, 0, &[1])]);
    back.changes =
        Some(Changes { reissued: vec![0], added: 1, revoked: 1, inputs: 1, on_paper: 0 });

    let mut marked = Play::new(Plan::PAPER);
    let p = marked.parties.clone();
    marked.open().post([p.mark(11, 0, 0), p.issue(11, 0, 0)]);
    marked.changes =
        Some(Changes { reissued: vec![1, 0], added: 0, revoked: 0, inputs: 0, on_paper: 1 });
    vec![
        Case::valid("moved-twice", twice.finish().files()),
        Case::valid("returned", back.finish().files()),
        Case::valid("reissue-after-a-mark", marked.finish().files()),
        Case::valid("added-again-after-a-revocation", moved.finish().files()),
        Case::valid("two-issuers", Play::new(Plan::TWO_ISSUERS).finish().files()),
        Case::valid("changes-by-one-issuer", one.finish().files()),
        Case::valid("changes-by-two-issuers", two.finish().files()),
        Case::valid("half-a-revocation-in-an-aborted-round", aborted.files()),
    ]
}

/// The forged ones.
pub(super) fn forged() -> Vec<Case> {
    let mut cases = one_issuer();
    cases.extend(two_issuers());
    let mut play = Play::new(Plan::SMALL);
    let p = play.parties.clone();
    let late = play.clone().open().intake().seal().post([p.issue(11, 0, 0)]).finish().files();
    cases.push(Case::refused("entry", "change-after-the-seal", "closed", late));
    play.open().post([p.issue(11, 0, 0)]).finish();
    cases.push(Case::refused("result", "changes-left-out", "changes", play.files()));
    play.changes =
        Some(Changes { reissued: vec![1], added: 0, revoked: 0, inputs: 1, on_paper: 0 });
    cases.push(Case::refused("result", "changes-miscounted", "changes", play.files()));
    cases
}

fn one_issuer() -> Vec<Case> {
    let mut play = Play::new(Plan::SMALL);
    let (p, case) = (play.parties.clone(), with_block(play.open()));
    let ballot = |member, version| play.submission_at(member, 0, &[version]);
    let old_key = signed(&play, 11, &[(1, (0, 0))]);
    let foreign = Parties::new(Plan { title: "Another round", ..Plan::SMALL }).issue(11, 0, 0);
    let (reissue, revoke) = (p.issue(11, 0, 0), p.revoke(11, 0, 0));
    let reissues = [(11, 0), (11, 1), (12, 0), (13, 0)].map(|(member, at)| p.issue(member, 0, at));
    let revocations = [
        p.issue(14, 0, 0),
        revoke.clone(),
        p.revoke(12, 0, 0),
        p.revoke(13, 0, 0),
        p.revoke(14, 0, 1),
    ];
    let (added, key) = (p.add(14, 0, 7, 0), Parties::half_key(MemberId(14), 0, 1).public());
    let moved = p.move_to((11, 0), 14, 0, 7, 0);
    let stale = [added.clone(), p.revoke(14, 0, 1), p.add(15, 0, 7, 0)];
    vec![
        case("added-twice", "already added", &[added.clone(), p.add(15, 0, 7, 0)]),
        case("added-again-without-a-revocation", "not have yet", &[added, p.add(15, 0, 7, 1)]),
        case("refused-addition-after-a-revocation", "already added", &stale),
        case("addition-skips-a-count", "not have yet", &[p.add(14, 0, 7, 1)]),
        case(
            "addition-without-a-pseudonym",
            "refused",
            &[p.change(14, 0, 0, Action::Issue(key), 0)],
        ),
        case("addition-on-the-roll", "refused", &[p.add(11, 0, 7, 0)]),
        case("return-to-the-roll", "refused", &[p.return_to(12, 11, 0, 7, 0)]),
        case("replaced-credential", "replaced", &[reissue.clone(), ballot(11, 0)]),
        case("replaced-key-under-the-new-version", "not signed", &[reissue.clone(), old_key]),
        case("revoked-credential", "revoked", &[revoke.clone(), ballot(11, 0)]),
        case("credential-before-its-change", "not have yet", &[ballot(11, 1), reissue.clone()]),
        case("late-member-never-added", "not have yet", &[ballot(14, 1)]),
        case("reissue-after-the-ballot", "already submitted", &[ballot(11, 0), reissue.clone()]),
        case("revocation-after-the-ballot", "already submitted", &[ballot(11, 0), revoke.clone()]),
        case("change-replayed", "replaced", &[reissue.clone(), reissue.clone()]),
        case("reissue-without-a-stamp", "refused", &[p.restamped(&reissue, None)]),
        case("revocation-without-a-stamp", "refused", &[p.restamped(&revoke, None)]),
        case("ballot-from-before-a-move", "revoked", &[moved.clone(), ballot(11, 0)]),
        case("move-after-the-ballot", "already submitted", &[ballot(11, 0), moved.clone()]),
        case("move-to-a-taken-slot", "replaced", &[p.add(14, 0, 8, 0), moved.clone()]),
        case("move-to-the-roll", "refused", &[p.move_to((11, 0), 12, 0, 7, 0)]),
        case("move-beside-a-live-slot", "not have yet", &[moved, p.move_to((12, 0), 15, 0, 7, 1)]),
        case("change-skips-a-version", "not have yet", &[p.issue(11, 0, 1)]),
        case("revocation-of-an-old-version", "replaced", &[reissue.clone(), revoke.clone()]),
        case("reissue-after-a-revocation", "revoked", &[revoke, reissue.clone()]),
        case("revocation-of-an-empty-slot", "no such member", &[p.revoke(14, 0, 0)]),
        case("too-many-late-members", "no such member", &[p.issue(16, 0, 0)]),
        case("too-many-reissues", "used up", &reissues),
        case("too-many-revocations", "used up the revocations", &revocations),
        case("change-of-another-round", "not signed", &[foreign]),
        case("change-by-a-stranger", "not signed", &[p.change(11, 0, 0, Action::Revoke, 1)]),
        case("change-by-an-unlisted-issuer", "not signed", &[p.issue(11, 1, 0)]),
        case("change-too-long", "decoded", &[[&reissue[..], &[0]].concat().into()]),
    ]
}

fn two_issuers() -> Vec<Case> {
    let mut play = Play::new(Plan::TWO_ISSUERS);
    let (p, case) = (play.parties.clone(), with_block(play.open()));
    let ballot = |member, versions: [u8; 2]| play.submission_at(member, 0, &versions);
    let alone = |issuer| signed(&play, 11, &[(0, (issuer, 0)), (0, (issuer, 0))]);
    let swapped = signed(&play, 11, &[(0, (1, 0)), (0, (0, 0))]);
    let usurped =
        p.change(11, 1, 0, Action::Issue(Parties::half_key(MemberId(11), 0, 0).public()), 0);
    let both = [p.revoke(11, 0, 0), p.revoke(11, 1, 0), ballot(11, [0, 0])];
    vec![
        case("first-issuer-votes-alone", "not signed", &[alone(0)]),
        case("second-issuer-votes-alone", "not signed", &[alone(1)]),
        case("halves-swapped", "not signed", &[swapped]),
        case(
            "issuer-replaces-the-other-half",
            "not signed",
            &[usurped, signed(&play, 11, &[(0, (0, 0)), (1, (0, 0))])],
        ),
        case("second-half-replaced", "replaced", &[p.issue(11, 1, 0), ballot(11, [0, 0])]),
        case("added-by-one-issuer", "not have yet", &[p.issue(14, 0, 0), ballot(14, [1, 1])]),
        case(
            "added-without-a-second-key",
            "no such member",
            &[p.issue(14, 0, 0), ballot(14, [1, 0])],
        ),
        case(
            "addition-that-the-other-issuer-took-back",
            "revoked",
            &[p.issue(14, 0, 0), p.revoke(14, 0, 1), p.issue(14, 1, 0)],
        ),
        case("revoked-by-both-issuers", "revoked", &both),
    ]
}

/// Makes cases that go on from `start` with one block, and then honestly to the end.
pub(super) fn with_block(start: &Play) -> impl Fn(&str, &'static str, &[Bytes]) -> Case + use<> {
    let start = start.clone();
    move |name, says, entries| {
        Case::refused("entry", name, says, start.clone().submit_among(entries).finish().files())
    }
}

/// A member's ballot that names each of these versions, and is signed with the key of that issuer and version.
fn signed(play: &Play, member: u32, halves: &[(u8, (u8, u8))]) -> Bytes {
    let honest = Submission::parse(play.round(), play.submission(member, 0)).unwrap();
    let key = |(issuer, version)| Parties::half_key(MemberId(member), issuer, version);
    let halves = Vec::from_iter(halves.iter().map(|&(named, half)| (named, key(half))));
    Submission::sign_with(play.round().id(), MemberId(member), &halves, honest.body())
}

impl Play {
    /// Posts a block, and counts the submissions in it as inputs.
    fn submit_among(&mut self, entries: &[Bytes]) -> &mut Self {
        let round = self.round().clone();
        self.inputs
            .extend(entries.iter().filter_map(|it| Submission::parse(&round, it.clone()).ok()));
        self.post(entries.to_vec())
    }
}
