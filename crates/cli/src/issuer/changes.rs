//! `parmix issuer look-up`, `reissue`, `revoke`, `paper`, `add` and `drop`.
//!
//! Each command that changes the roll takes the lock, asks the board, notes on the disk what it is about to do, and
//! only then does it. A credential is shown only once its change is on the board, and is noted as delivered only
//! once it has been shown or its letter is on the disk. So each command can be run again after a crash.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    ops::Range,
    os::fd::AsFd,
    path::PathBuf,
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::{ProgressBar, ProgressFinish};
use parmix_api::{HalfState, Voting};
use parmix_client::{Credential, Slot, printable};
use parmix_crypto::{Digest, MemberId};
use parmix_pages::Hosts;
use parmix_protocol::{Action, IssuerId, Reason, constituency::ConstituencyId};
use serde_json::{Value, json};

use super::{
    desk::{self, Desk, Found, Setback, changeable_halves, may_be_void},
    history::{Balance, ByMember, Change, Event, spellings},
    map::{Pseudonym, Reissue, SlotNote},
    merge,
    old_boards::OthersMarks,
    out::Out,
};
use crate::{
    exit::Exit,
    files,
    output::{Output, count},
    terms::Terms,
};

/// How many members are worked on at once. A server takes 256 changes from one address.
const AT_ONCE: usize = 64;
/// The column in which the second issuer's list has the voter numbers that the first gave.
const NUMBER_COLUMN: &str = "late_number";
/// The salt of a key whose credential is never shown.
const NOBODY: &[u8] = b"nobody";
const MAY_HAVE_PAPER: &str = "is marked for good, and the code is void. Members were revoked or given paper in a \
    replaced round, and this folder cannot tell who. Give a paper ballot only if you and any other issuer are sure \
    that this member is none of them, or in exchange for the old one";
const SAME_ID_HAD_PAPER: &str = "is marked for good, and the code is void. In a replaced round, whose ids were in \
    another column, this id was marked for paper. If that is the same person, give them a paper ballot only in \
    exchange for that one. If not, give them one";
const NOT_NOTED: &str = "the lines above are true, but could not be noted as done";

#[derive(clap::Args)]
pub struct IssueArgs {
    #[command(flatten)]
    desk: desk::Args,
    /// Write letters to a new folder of this name, and do not print the links and codes
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    #[command(flatten)]
    desk: desk::Args,
    /// To move members: revoke nobody unless this constituency has a place left for each, and keep those places.
    /// Then add them there
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
}

#[derive(clap::Args)]
pub struct AddArgs {
    #[command(flatten)]
    issue: IssueArgs,
    /// For the second issuer: the voter number that the first gave. A list has them in a column late_number
    #[arg(long, conflicts_with = "list")]
    number: Option<u32>,
    /// The members' constituency, if the round has them. A list has it in the same column as the members' list
    #[arg(long, value_name = "NAME", conflicts_with = "list")]
    constituency: Option<String>,
    /// Add them though another member's id differs only by leading zeros. You have checked that they are two people
    #[arg(long)]
    other_person: bool,
}

/// What became of one member, for a script and for a person.
type Report = Result<(Value, String), Setback>;

/// A credential whose change is on the board.
struct Issued {
    credential: Credential,
    /// Whether an earlier command made it, and was cut short.
    is_left_over: bool,
}

pub async fn look_up(args: &desk::Args) -> Result<ExitCode> {
    let mut desk = Desk::open(args).await?;
    // A long list must not keep the help desk's changes waiting.
    desk.map.unlock();
    let Terms { vote, voted, .. } = desk.terms();
    // A whole roll takes most of an hour.
    let bar = ProgressBar::new(desk.people().len() as u64).with_finish(ProgressFinish::AndClear);
    let reports = each(desk.people(), async |who| {
        bar.inc(1);
        let Found { slot, unfinished } = desk.find(&who).await?;
        let unfinished = unfinished.map(|slot| Setback::Unfinished(desk.place(slot)));
        let (slot, found) = unfinished.map_or(slot.ok_or(Setback::Stranger), Err)?;
        let is_void = match &found {
            Slot::Unused { halves, .. } => is_void(&desk, slot, desk.own(halves)).await?,
            Slot::Used(_) => false,
        };
        let (state, words) = match found {
            Slot::Used(_) => ("voted", format!("has {voted}")),
            Slot::Unused { halves, .. } if halves.iter().any(|it| it.paper) => {
                ("on-paper", "is marked as voting on paper".to_owned())
            }
            Slot::Unused { halves, .. } if is_void || halves.iter().all(|it| it.revoked) => {
                ("revoked", "is revoked".to_owned())
            }
            Slot::Unused { voting: Voting::Closed, .. } => ("not-voted", format!("did not {vote}")),
            Slot::Unused { .. } => ("not-voted", format!("has not {voted}")),
        };
        Ok((
            json!({"state": state, "voter_number": slot}),
            format!("{words} ({})", desk.place(slot)),
        ))
    });
    let reports = reports.await;
    drop(bar);
    show(&desk, args.output, reports)
}

pub async fn revoke(RevokeArgs { desk: args, to }: &RevokeArgs) -> Result<ExitCode> {
    let mut desk = Desk::open_to_change(args).await?;
    let to = match to {
        Some(name) => Some(refuse_without_places(&desk, name).await?),
        None => None,
    };
    let vote = desk.terms().vote;
    let mut found = each(desk.people(), async |who| desk.changeable(&who).await).await;
    let last_words = ByMember::of(desk.map.balance(desk.client.round(), &desk.plan).last_words);
    for (member, found) in desk.list.members().iter().zip(&mut found) {
        if let Ok((slot, _)) = found {
            let change = Change::Revoke { from: desk.home_of(*slot) };
            if let Err(setback) = refuse_undoing(&last_words, &member.id, &change) {
                *found = Err(setback);
            }
        }
    }
    refuse_past_allowance(&desk, &mut found);
    for (who, _) in desk.people().into_iter().zip(&found).filter(|(_, found)| found.is_ok()) {
        desk.map.keep_place(who, to);
    }
    let slots = found.iter().map(|found| found.as_ref().ok().map(|&(slot, _)| slot));
    desk.announce(
        slots.map(|slot| Some((slot, Change::Revoke { from: desk.home_of(slot?) }))).collect(),
    )?;
    let reports = each(found, async |found| {
        let (slot, halves, is_closed) = match found {
            Err(Setback::Sealed(slot, halves)) if desk.own(&halves).revoked => (slot, halves, true),
            found => found.map(|(slot, halves)| (slot, halves, false))?,
        };
        let is_void = revoke_half(&desk, slot, &halves).await?;
        let mut others = halves.iter().enumerate().filter(|&(at, _)| at != desk.map.id.index());
        let (state, words) = if is_void || others.all(|(_, half)| half.revoked) {
            ("revoked", "is revoked".to_owned())
        } else if is_closed {
            ("half-revoked", "is revoked by you alone, and the round has closed".to_owned())
        } else {
            (
                "half-revoked",
                format!("is revoked by you, and can {vote} until the other issuer does the same"),
            )
        };
        Ok((json!({"state": state, "voter_number": slot}), words))
    });
    let reports = reports.await;
    for (who, report) in desk.people().into_iter().zip(&reports) {
        // A member whose revocation is refused cannot move.
        if report.as_ref().is_err_and(|setback| !matches!(setback, Setback::Unknown(_))) {
            desk.map.keep_place(who, None);
        }
    }
    desk.note_answers(&reports);
    conclude(&mut desk, args.output, reports)
}

/// The issuer may be following a list of changes to make again that is older than the member's last one.
fn refuse_undoing(last_words: &ByMember, id: &[u8], change: &Change) -> Result<(), Setback> {
    let undone = last_words.about(id).find(|it| it.is_undone_by(change));
    undone.map_or(Ok(()), |undone| Err(Setback::Undoes(undone.to_string())))
}

/// Revokes nobody unless all fit. Two issuers would spend what is left on different members, and so revoke none.
fn refuse_past_allowance(desk: &Desk, found: &mut [Result<(MemberId, Vec<HalfState>), Setback>]) {
    let confirmed = desk.map.confirmed().iter().filter(|it| it.body.action == Action::Revoke);
    let mut spent = HashSet::<_>::from_iter(confirmed.map(|it| it.body.member));
    let (done, wanted): (Vec<_>, Vec<_>) =
        found.iter().flatten().partition(|(_, halves)| desk.own(halves).revoked);
    spent.extend(done.iter().map(|(slot, _)| *slot));
    let most = desk.client.round().manifest().most_revocations() as usize;
    let left = most.saturating_sub(spent.len());
    if wanted.iter().filter(|(slot, _)| !spent.contains(slot)).count() <= left {
        return;
    }
    eprintln!(
        "You have {} left, which is too few, so nobody was revoked. Name fewer members, the same as any other \
         issuer does, or propose a correction.",
        count(left, "revocation")
    );
    for found in found {
        if found.as_ref().is_ok_and(|(_, halves)| !desk.own(halves).revoked) {
            *found = Err(Setback::Refused(Reason::TooManyRevocations));
        }
    }
}

/// A revocation cannot be undone, so a move must know beforehand that each member can be added. Returns the
/// constituency's first late slot.
async fn refuse_without_places(desk: &Desk, name: &str) -> Result<MemberId> {
    let late = desk.client.round().constituencies().late_slots(constituency_called(desk, name)?);
    let (wanted, mut from) = (desk.list.members().len(), late.start);
    let mut others = desk.map.moving_to(&late);
    desk.people().iter().for_each(|who| _ = others.remove(who));
    for left in 0..wanted + others.len() {
        match next_free(desk, &late, &mut from).await {
            Ok(_) => {}
            Err(Setback::Full) if left >= wanted => {
                bail!("nobody was revoked, since {}", Setback::Kept.in_words(desk.terms()))
            }
            Err(Setback::Full) => bail!(
                "{name} has {} left for late members, and this move needs {wanted}; nobody was revoked",
                count(left, "place")
            ),
            Err(setback) => bail!("{}; nobody was revoked", setback.in_words(desk.terms())),
        }
    }
    Ok(MemberId(late.start))
}

fn constituency_called(desk: &Desk, name: &str) -> Result<ConstituencyId> {
    desk.map.people.constituency(name).with_context(|| {
        format!("there is no constituency {name:?}; spell it as the members' list does")
    })
}

/// Returns whether the half is void, as [`is_void`] means it.
async fn revoke_half(desk: &Desk, slot: MemberId, halves: &[HalfState]) -> Result<bool, Setback> {
    let own = desk.own(halves);
    if own.revoked {
        let is_void = is_void(desk, slot, own).await?;
        // The run that made it may have had no answer.
        desk.confirm(desk.map.issuer.revoke(desk.client.round().id(), slot, own.version));
        return Ok(is_void);
    }
    let mut version = own.version;
    // The second issuer cannot revoke a late slot that it has not filled, and may yet fill it. A key that nobody
    // has keeps that slot from ever voting.
    let is_late = slot.0 >= desk.client.round().manifest().members;
    if is_late && halves.iter().any(|half| half.version == 0) {
        match desk.issue(slot, version, NOBODY).await {
            Ok(_) => version += 1,
            Err(Setback::Refused(_)) => return Err(Setback::HalfAdded(desk.place(slot))),
            Err(setback) => return Err(setback),
        }
    }
    desk.send(&desk.map.issuer.revoke(desk.client.round().id(), slot, version)).await?;
    Ok(version > own.version)
}

/// Whether this issuer has revoked its half of a late slot after giving it a key that nobody has.
async fn is_void(desk: &Desk, slot: MemberId, own: HalfState) -> Result<bool, Setback> {
    if !own.revoked || own.version < 2 || slot.0 < desk.client.round().manifest().members {
        return Ok(false);
    }
    // A revoked half takes no new key, so this only asks for the receipt of its last one.
    match desk.issue(slot, own.version - 1, NOBODY).await {
        Err(unknown @ Setback::Unknown(_)) => Err(unknown),
        outcome => Ok(outcome.is_ok()),
    }
}

pub async fn paper(args: &desk::Args) -> Result<ExitCode> {
    let mut desk = Desk::open_for_paper(args).await?;
    let allowed = desk.client.round().manifest().issuing.paper;
    ensure!(allowed > 0, "this round's manifest allows no paper ballots");
    // The servers may show a marked member as unmarked. If this mark had the bytes of the last, it would get that
    // one's receipt, and the member a second paper.
    let noise = files::random_seed()?;
    let Balance { mut owed, dropped_marks, .. } = desk.map.balance(desk.client.round(), &desk.plan);
    let mut of_other_columns = HashSet::new();
    for change in owed.iter().filter(|change| change.other_column.is_some()) {
        if change.change == Change::Paper {
            eprintln!(
                "Warning: {change}. Whatever a line below says, that person gets no second paper."
            );
            of_other_columns.insert(change.id.clone());
        } else {
            eprintln!(
                "Warning: {change}. Until then that person gets no paper, whatever a line below says."
            );
        }
    }
    // Giving up a mark does not take the paper back.
    let of_unsure_ids = dropped_marks.iter().filter(|mark| mark.other_column.is_some());
    let of_unsure_ids = HashSet::<_>::from_iter(of_unsure_ids.map(|mark| mark.id.clone()));
    owed.extend(dropped_marks);
    let (owed, of_other_issuer) = (ByMember::of(owed), OthersMarks::in_notes(desk.map.history()));

    let found = each(desk.people(), async |who| {
        let (slot, halves) = desk.changeable(&who).await?;
        // This issuer's addition may have been on its way while the other voided the slot.
        let is_late = slot.0 >= desk.client.round().manifest().members;
        if is_late && !desk.own(&halves).revoked && halves.iter().any(may_be_void) {
            return Err(Setback::Voided);
        }
        Ok((slot, halves))
    });
    let (mut plans, mut changes) = (Vec::new(), Vec::new());
    for (mut found, member) in found.await.into_iter().zip(desk.list.members()) {
        let id = member.id.as_slice();
        let may_be_theirs = |old: &[u8]| old == id || may_be_one_member(&desk, old, id);
        let theirs = Vec::from_iter(owed.about(id).filter(|change| may_be_theirs(&change.id)));
        // A mark is for good, so the member could no longer be revoked or moved.
        if let Ok((slot, _)) = &found {
            let stay = Change::Add { to: desk.home_of(*slot) };
            if let Some(change) = theirs.iter().find(|change| change.is_undone_by(&stay)) {
                found = Err(Setback::Owed(change.to_string()));
            }
        }
        let marks = theirs.iter().filter(|change| change.change == Change::Paper);
        let mut marked = Vec::from_iter(marks.map(|mark| mark.id.clone()));
        marked.extend(of_other_columns.get(id).cloned());
        let slot = found.as_ref().ok().map(|&(slot, _)| slot);
        if slot.is_some() {
            marked
                .extend(spellings(id).filter(|old| of_other_issuer.has(old) && may_be_theirs(old)));
        }
        let mut had_paper = about_earlier_paper(id, &marked);
        if had_paper.is_none()
            && slot.is_some()
            && spellings(id).any(|old| of_unsure_ids.contains(&old))
        {
            had_paper = Some(SAME_ID_HAD_PAPER.to_owned());
        }
        // The other issuer, or a run that was cut short, may have made an earlier round's mark again.
        let is_made_again = had_paper.is_some() && matches!(found, Err(Setback::OnPaper));
        if desk.has_strange_changes && had_paper.is_none() {
            ensure!(
                desk.map.id == IssuerId(0),
                "members were revoked or given paper in a round that this one replaces, and this folder cannot \
                 tell who; nothing was changed. Leave paper ballots to the first issuer"
            );
            // The first issuer must be able to make the marks of a lost folder again.
            had_paper = slot.map(|_| MAY_HAVE_PAPER.to_owned());
        }
        changes.push((slot.is_some() || is_made_again).then_some((slot, Change::Paper)));
        plans.push((found, had_paper));
    }
    let unanswered = desk.map.history().unanswered_marks(desk.client.round().id());
    desk.announce(changes)?;
    let reports = each(plans, async |(found, had_paper)| {
        if let (Some(again), Err(Setback::OnPaper)) = (&had_paper, &found) {
            return Ok((json!({"state": "on-paper"}), again.clone()));
        }
        let (slot, halves) = found?;
        let (round, version) = (desk.client.round().id(), desk.own(&halves).version);
        // Until the mark has its receipt, the member's code could still cast a ballot.
        desk.send(&desk.map.issuer.mark(round, slot, version, &noise)).await?;
        let first = "is marked for good, and the code is void. HAND OUT one paper ballot now";
        let (state, words) =
            had_paper.as_deref().map_or(("hand-out", first), |again| ("on-paper", again));
        Ok((json!({"state": state, "voter_number": slot}), words.to_owned()))
    });
    let reports = Vec::from_iter(reports.await.into_iter().zip(desk.list.members()));
    let reports =
        each(reports, async |(report, member)| match (report, unanswered.get(&member.id)) {
            (Err(Setback::OnPaper), Some(&slot)) => Err(recall_mark(&desk, slot, &noise).await),
            (report, _) => report,
        });
    let reports = reports.await;
    if reports.iter().any(|it| matches!(it, Err(Setback::OnPaperUnanswered))) {
        eprintln!("Give paper only as each member's line below says.");
    } else if reports.iter().any(Result::is_err) {
        eprintln!("Hand out paper only where a line below says HAND OUT.");
    }
    desk.note_answers(&reports);
    conclude(&mut desk, args.output, reports)
}

/// What to say of a marked slot that an earlier run tried to mark. That is never HAND OUT: the run may have said so
/// before it was killed, and each copy of the folder would say so again.
async fn recall_mark(desk: &Desk, slot: MemberId, noise: &[u8; 32]) -> Setback {
    if let Ok(Slot::Unused { halves, .. }) = desk.look_up(slot).await {
        let own = desk.own(&halves);
        if !own.paper && halves.iter().any(|half| half.paper) {
            return Setback::OnPaper;
        }
        // The first mark's bytes are lost. These do as well to keep back a letter, or to put the mark back.
        let is_kept = desk.map.confirmed_in(slot).iter().any(|it| it.body.action == Action::Paper);
        if own.paper && !is_kept {
            desk.confirm(desk.map.issuer.mark(desk.client.round().id(), slot, own.version, noise));
        }
    }
    // Asking the desks would not show who was revoked in a replaced round.
    if desk.has_strange_changes { Setback::OnPaper } else { Setback::OnPaperUnanswered }
}

/// What to say in place of HAND OUT, if a replaced round has `marked` ids that are or may be this member's.
fn about_earlier_paper(id: &[u8], marked: &[Vec<u8>]) -> Option<String> {
    let namesake = printable(&String::from_utf8_lossy(marked.first()?));
    Some(if marked.iter().any(|old| old == id) {
        "is marked again, and the code is void. They were marked in the replaced round too, so give them a paper \
         ballot only in exchange for that one"
            .to_owned()
    } else {
        format!(
            "is marked for good, and the code is void. In the replaced round {namesake} was marked for paper. If \
             that is the same person, give them a paper ballot only in exchange for that one. If not, give them one"
        )
    })
}

pub fn drop_earlier(args: &desk::Args) -> Result<ExitCode> {
    let mut desk = Desk::open_offline(args)?;
    let Balance { owed, made_again, last_words, .. } =
        desk.map.balance(desk.client.round(), &desk.plan);
    let (mut by_id, mut marks) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
    for change in owed {
        let kind = if change.change == Change::Paper { &mut marks } else { &mut by_id };
        kind.entry(change.id.clone()).or_default().push(change);
    }
    // With two issuers, such a change waits for the other's half until it is dropped.
    let halved = made_again.into_iter().filter(|_| desk.client.round().issuer_count() == 2);
    for change in halved.chain(last_words) {
        by_id.entry(change.id.clone()).or_insert(vec![change]);
    }
    let (mut reports, mut dropped) = (Vec::new(), Vec::new());
    for member in desk.list.members() {
        // A mark is never given up along with another change: its member would have a code beside the paper.
        let (changes, advice) = match (by_id.remove(&member.id), marks.remove(&member.id)) {
            (Some(changes), Some(_)) => (
                Some(changes),
                ". Their mark for paper is STILL OWED: if they are on this roll, run `parmix issuer paper`",
            ),
            (None, Some(marks)) => (
                Some(marks),
                ". Unless they are marked under another id, take their paper back before they get a code",
            ),
            (changes, None) => (changes, ""),
        };
        reports.push(changes.ok_or(Setback::NothingOwed).map(|changes| {
            let given_up = Vec::from_iter(changes.iter().map(ToString::to_string)).join("; ");
            dropped.extend(changes);
            let words =
                format!("stays as they now are in this round. Given up: {given_up}{advice}");
            (json!({"state": "dropped"}), words)
        }));
    }
    desk.give_up(&dropped)?;
    show(&desk, args.output, reports)
}

pub async fn reissue(args: &IssueArgs) -> Result<ExitCode> {
    let (mut desk, hosts, out) = args.open().await?;
    // The servers may show an old version. With the same key as last time, the change would be the same too, and
    // its old receipt would make a lost credential pass for a new one.
    let salt = *files::random_seed()?;
    let list = desk.list_digest("reissue");
    let found = each(desk.people(), async |who| match desk.changeable(&who).await {
        Err(Setback::Sealed(slot, _)) => Err(reissue_after_seal(&desk, slot, list).await),
        found => found,
    });
    let found = found.await;
    let owed = desk.map.balance(desk.client.round(), &desk.plan).owed;
    let mut refusals = Vec::new();
    for member in desk.list.members() {
        let lacking = owed.iter().find(|change| change.concerns(&member.id));
        refusals.push(lacking.map(|change| Setback::Owed(change.to_string())));
    }
    let mut plans = Vec::new();
    let slots = found.iter().map(|found| found.as_ref().ok().map(|&(slot, _)| slot));
    if let Some(slots) = slots.collect::<Option<Vec<_>>>() {
        desk.map.finish_list_if_done_apart(list, &slots);
    }
    for (found, refusal) in found.into_iter().zip(refusals) {
        // The new code would work until the change is made again.
        let found = refusal.map_or(found, Err);
        plans.push(found.and_then(|(slot, halves)| {
            let (own, earlier) = (desk.own(&halves), desk.map.undelivered(slot, list));
            if desk.map.is_done_in(slot, list) && !own.revoked {
                return Err(Setback::DoneBefore(slot));
            }
            let new = Reissue { version: own.version, salt };
            desk.map.note(slot, SlotNote::Reissuing(new));
            // The receipt of an earlier reissue would not show that the half has been revoked since.
            Ok((slot, new, if own.revoked { Vec::new() } else { earlier }))
        }));
    }
    desk.announce(Vec::new())?;
    let issued = each(plans, async |plan| {
        let (slot, new, earlier) = plan?;
        reissue_once(&desk, slot, new, &earlier).await
    });
    let issued = issued.await;
    let news = "has a new credential, and the old one no longer works";
    args.deliver(&mut desk, &hosts, out, issued, list, news)
}

/// Tells an unfinished command for `list` whose reissue is on the board from one that comes too late.
async fn reissue_after_seal(desk: &Desk, slot: MemberId, list: Digest) -> Setback {
    let made = Setback::MadeEarlier(slot, "reissue");
    if desk.map.is_done_in(slot, list) {
        return made;
    }
    for reissue in desk.map.undelivered(slot, list) {
        // A closed board takes no change, so this only asks for a receipt.
        match desk.issue(slot, reissue.version, &reissue.salt).await {
            Ok(_) => return made,
            Err(unknown @ Setback::Unknown(_)) => return unknown,
            Err(_) => {}
        }
    }
    Setback::Closed
}

/// Makes the reissue `new`, unless one of the `earlier` ones that were never delivered is the half's latest. A
/// second run then spends no more of the allowance.
async fn reissue_once(
    desk: &Desk,
    slot: MemberId,
    new: Reissue,
    earlier: &[Reissue],
) -> Result<Issued, Setback> {
    // An earlier reissue may have led to the version that the board shows, or may still overtake the new one.
    let before = earlier.iter().filter(|it| it.version.checked_add(1) == Some(new.version));
    let rivals = earlier.iter().filter(|it| it.version == new.version);
    let mut refusal = Setback::Overtaken;
    for reissue in before.chain([&new]).chain(rivals) {
        match desk.issue(slot, reissue.version, &reissue.salt).await {
            Ok(credential) => {
                return Ok(Issued { credential, is_left_over: reissue.salt != new.salt });
            }
            Err(Setback::Overtaken) => {}
            // Another of them may have got in between the look-up and the seal.
            Err(Setback::Closed) => refusal = Setback::Closed,
            Err(setback) => return Err(setback),
        }
    }
    Err(refusal)
}

pub async fn add(args: &AddArgs) -> Result<ExitCode> {
    let (mut desk, hosts, out) = args.issue.open().await?;
    let (people, numbers) = (desk.people(), args.numbers(&desk)?);
    let Balance { owed, last_words, .. } = desk.map.balance(desk.client.round(), &desk.plan);
    for owed in &owed {
        // A slot can be marked only once it is filled.
        if owed.change == Change::Paper
            && desk.list.members().iter().any(|it| owed.concerns(&it.id))
        {
            eprintln!(
                "Warning: {owed} in a replaced round. Send them no code, and run `parmix issuer paper` next."
            );
        }
    }
    let (mut slots, mut untried) = (Vec::new(), HashMap::new());
    let (owed, last_words) = (ByMember::of(owed), ByMember::of(last_words));
    let ids = Vec::from_iter(desk.list.members().iter().map(|member| member.id.clone()));
    let asked = people.iter().zip(numbers).zip(args.constituencies(&desk)?);
    for (((who, number), home), id) in asked.zip(ids) {
        let late = desk.client.round().constituencies().late_slots(home);
        let from = untried.entry(home).or_insert(late.start);
        let untaken = *from;
        let mut slot = late_slot(&desk, who, number, late, from).await;
        if let Ok(free) = slot
            && let Err(setback) = refuse_namesake(&desk, &owed, &id).and_then(|()| {
                refuse_undoing(&last_words, &id, &Change::Add { to: desk.home_of(free) })
            })
        {
            (slot, *from) = (Err(setback), untaken);
        }
        // An addition that was begun before has passed this check, and must be finished.
        if let Ok(free) = slot
            && !args.other_person
            && !desk.map.late(who).contains(&free)
            && let Err(setback) = refuse_other_spelling(&desk, &id).await
        {
            (slot, *from) = (Err(setback), untaken);
        }
        if let Ok(slot) = slot {
            desk.map.note(slot, SlotNote::Late(*who));
            let (_, change) = desk.addition(who, slot);
            desk.map.take_over([Event::Adding(change.digest())]);
        }
        slots.push((who, slot));
    }
    let taken = slots.iter().map(|(_, slot)| slot.as_ref().ok());
    desk.announce(
        taken.map(|slot| Some((slot.copied(), Change::Add { to: desk.home_of(*slot?) }))).collect(),
    )?;
    let issued = each(slots, async |(who, slot)| {
        Ok(Issued { credential: desk.add(who, slot?).await?, is_left_over: false })
    });
    let issued = issued.await;
    desk.note_answers(&issued);
    let news = match (desk.client.round().issuer_count(), desk.map.id) {
        (2, IssuerId(0)) => "has your half; tell the second issuer the id and this number",
        _ => "is added",
    };
    let list = desk.list_digest("add");
    args.issue.deliver(&mut desk, &hosts, out, issued, list, news)
}

/// Whether the id `old` of an earlier round, with other leading zeros, may be that of the member who has `id` now.
fn may_be_one_member(desk: &Desk, old: &[u8], id: &[u8]) -> bool {
    !desk.has_slot(old) && !desk.map.history().were_two_members(desk.client.round().id(), old, id)
}

/// A spreadsheet may have changed an id's leading zeros between the rounds. Only the issuer can tell.
fn refuse_namesake(desk: &Desk, owed: &ByMember, id: &[u8]) -> Result<(), Setback> {
    let Some(addition) = owed.about(id).find(|it| matches!(it.change, Change::Add { .. })) else {
        return Ok(());
    };
    let (history, round) = (desk.map.history(), desk.client.round().id());
    let is_known_apart =
        |other: &[u8]| addition.id == id && history.were_two_members(round, id, other);
    let is_doubtful =
        |other: &Vec<u8>| other != id && desk.has_slot(other) && !is_known_apart(other);
    spellings(id).find(is_doubtful).map_or(Ok(()), |other| {
        let [owed, listed] =
            [&addition.id, &other].map(|id| printable(&String::from_utf8_lossy(id)));
        Err(Setback::Namesake { owed, listed })
    })
}

/// A caller or a spreadsheet may have dropped an id's leading zeros, and its member must not get a second vote.
async fn refuse_other_spelling(desk: &Desk, id: &[u8]) -> Result<(), Setback> {
    let (map, round) = (&desk.map, desk.client.round());
    let is_listed = |id: &[u8]| map.people.slot(round, &map.order.pseudonym(id)).is_some();
    for other in spellings(id).filter(|other| other != id && desk.has_slot(other)) {
        if (is_listed(id) && is_listed(&other))
            || map.history().were_two_members(round.id(), id, &other)
        {
            continue;
        }
        let Found { slot, unfinished } = desk.find(&map.order.pseudonym(&other)).await?;
        let has_vote = match slot {
            None => false,
            Some((_, Slot::Used(_))) => true,
            Some((slot, Slot::Unused { halves, .. })) => {
                let is_revoked = halves.iter().all(|half| half.revoked)
                    || is_void(desk, slot, desk.own(&halves)).await?;
                !is_revoked || halves.iter().any(|half| half.paper)
            }
        };
        if has_vote || unfinished.is_some() {
            return Err(Setback::OtherSpelling(printable(&String::from_utf8_lossy(&other))));
        }
    }
    Ok(())
}

/// The slot for a late member, among the `late` ones of their constituency: the one that they have, or `number`,
/// or else the first free one `from` on.
async fn late_slot(
    desk: &Desk,
    who: &Pseudonym,
    number: Option<u32>,
    late: Range<u32>,
    from: &mut u32,
) -> Result<MemberId, Setback> {
    let number = number.filter(|_| desk.map.id != IssuerId(0));
    let is_as_asked =
        |slot: MemberId| late.contains(&slot.0) && number.is_none_or(|it| it == slot.0);
    let found = desk.find(who).await?;
    // The person must not get a second slot while the board may yet give them this one.
    if let Some(slot) = found.unfinished {
        return is_as_asked(slot)
            .then_some(slot)
            .ok_or_else(|| Setback::Unfinished(desk.place(slot)));
    }
    if let Some((slot, state)) = found.slot {
        let halves = match changeable_halves(slot, state) {
            Err(Setback::Sealed(_, halves)) if is_as_asked(slot) && !desk.own(&halves).revoked => {
                return Err(Setback::MadeEarlier(slot, "addition"));
            }
            halves => halves?,
        };
        let own = desk.own(&halves);
        if !own.revoked {
            return match slot.0 >= desk.client.round().manifest().members {
                true if !is_as_asked(slot) => Err(Setback::Elsewhere(desk.place(slot))),
                true if own.version == 1 => Ok(slot),
                _ => Err(Setback::OnRoll),
            };
        }
        // Only a slot that can never vote frees a person to be added again.
        if !halves.iter().all(|half| half.revoked) && !is_void(desk, slot, own).await? {
            return Err(Setback::HalfRevoked(desk.place(slot)));
        }
    }
    if desk.map.id != IssuerId(0) {
        let slot = MemberId(number.filter(|it| late.contains(it)).ok_or(Setback::Number)?);
        if desk.map.is_set_aside(slot) || !is_free(desk, slot).await? {
            return Err(Setback::Number);
        }
        return await_first_issuer(desk, slot).await.map(|()| slot);
    }
    let slot = next_free(desk, &late, from).await?;
    // The last free slots are those that moves have kept. After a look-up that failed, a later slot may be taken.
    let moving = desk.map.moving_to(&late);
    let mut free = (slot.0..late.end).filter(|&later| !desk.map.is_set_aside(MemberId(later)));
    if !moving.contains(who) && free.nth(moving.len()).is_none() {
        *from = slot.0;
        return Err(Setback::Kept);
    }
    Ok(slot)
}

/// The first of the `late` slots `from` on that this issuer has given to nobody.
async fn next_free(desk: &Desk, late: &Range<u32>, from: &mut u32) -> Result<MemberId, Setback> {
    while *from < late.end {
        let slot = MemberId(*from);
        *from += 1;
        if !desk.map.is_set_aside(slot) && is_free(desk, slot).await? {
            return Ok(slot);
        }
    }
    Err(Setback::Full)
}

/// Whether a late slot has no key from this issuer.
async fn is_free(desk: &Desk, slot: MemberId) -> Result<bool, Setback> {
    let Slot::Unused { halves, .. } = desk.look_up(slot).await? else { return Ok(false) };
    Ok(desk.own(&halves).version == 0)
}

/// Servers may be a moment behind the first issuer's receipt, so a missing key is never a refusal.
async fn await_first_issuer(desk: &Desk, slot: MemberId) -> Result<(), Setback> {
    for pause_ms in [0, 100, 200, 400, 800, 1600] {
        tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        if let Slot::Unused { halves, .. } = desk.look_up(slot).await?
            && let Some(first) = halves.first().filter(|half| half.version > 0)
        {
            return if may_be_void(first) { Err(Setback::Number) } else { Ok(()) };
        }
    }
    Err(Setback::Early)
}

async fn each<I, T>(items: Vec<I>, work: impl AsyncFn(I) -> T) -> Vec<T> {
    stream::iter(items).map(|item| work(item)).buffered(AT_ONCE).collect().await
}

impl IssueArgs {
    /// Fails before anything is changed, if the letters could not be written afterwards.
    async fn open(&self) -> Result<(Desk, Hosts, Option<Out>)> {
        let desk = Desk::open_to_hand_out(&self.desk).await?;
        let hosts = desk.plan.hosts(desk.client.round().manifest())?;
        let out = match &self.out {
            Some(name) => Some(Out::try_out(name, &desk, &hosts).await?),
            None => None,
        };
        Ok((desk, hosts, out))
    }

    fn deliver(
        &self,
        desk: &mut Desk,
        hosts: &Hosts,
        out: Option<Out>,
        issued: Vec<Result<Issued, Setback>>,
        list: Digest,
        news: &str,
    ) -> Result<ExitCode> {
        for Issued { credential, .. } in issued.iter().flatten() {
            let version = credential.version();
            desk.map.note(credential.member(), SlotNote::Showing { version, list });
        }
        let mut written = desk.save();
        if let Some(out) = out.filter(|_| issued.iter().any(Result::is_ok)) {
            let credential = |row: usize| Some(issued.get(row)?.as_ref().ok()?.credential.clone());
            written = written.and_then(|()| out.write(desk, hosts, credential));
        }
        if let Err(error) = written {
            let reports = issued.into_iter().map(|it| it.and(Err(Setback::Unwritten)));
            show(desk, self.desk.output, reports.collect())?;
            return Err(error.context(
                "the changes are made, but their letters are not written. Mend this and run the same \
                 command again, which gives the same new codes",
            ));
        }
        note_delivery(desk, list, &issued);
        let report = |Issued { credential, is_left_over }| {
            let slot = credential.member();
            let (mut json, mut words) = (
                json!({"state": "issued", "voter_number": slot}),
                format!("{news} ({})", desk.place(slot)),
            );
            if let (true, Some(fields)) = (is_left_over, json.as_object_mut()) {
                words += ". An earlier run made it and was cut short: if anyone may have seen it, reissue again";
                fields.insert("left_over".into(), json!(true));
            }
            if let (None, Some(fields)) = (&self.out, json.as_object_mut()) {
                let [link, code, ..] = merge::cells(&credential, hosts);
                words += &format!("\n  Link  {}\n  Code  {}", *link, *code);
                fields.extend([("link".into(), json!(*link)), ("code".into(), json!(*code))]);
            }
            (json, words)
        };
        let reports = issued.into_iter().map(|it| it.map(report)).collect();
        if self.out.is_none() {
            return conclude(desk, self.desk.output, reports);
        }
        // The folder is the delivery, whatever becomes of the lines.
        let shown = show(desk, self.desk.output, reports);
        desk.save().context(NOT_NOTED)?;
        shown
    }
}

/// Notes who has their code. If others on the `list` have none, running it again must leave these alone: it would
/// void their letters, and spend the reissues that the others need.
fn note_delivery(desk: &mut Desk, list: Digest, issued: &[Result<Issued, Setback>]) {
    let is_finished = issued.iter().all(|it| matches!(it, Ok(_) | Err(Setback::DoneBefore(_))));
    for outcome in issued {
        match outcome {
            Ok(Issued { credential, .. }) => {
                let slot = credential.member();
                desk.map.note(slot, SlotNote::Delivered(credential.version()));
                desk.map.note(
                    slot,
                    if is_finished { SlotNote::ListFinished } else { SlotNote::DoneIn(list) },
                );
            }
            Err(Setback::DoneBefore(slot)) if is_finished => {
                desk.map.note(*slot, SlotNote::ListFinished)
            }
            Err(_) => {}
        }
    }
    if !is_finished && issued.iter().any(Result::is_ok) {
        eprintln!(
            "Send the new codes. Run this again with the very same members, or with only those who have none."
        );
    }
}

impl AddArgs {
    /// The constituency that was given for each member. Each issuer says it for itself, so that neither can
    /// move a member alone.
    fn constituencies(&self, desk: &Desk) -> Result<Vec<ConstituencyId>> {
        let members = desk.list.members().len();
        let names = match (&desk.plan.constituency_column, &self.constituency) {
            (None, None) => vec![String::new(); members],
            (None, Some(_)) => bail!("this round has no constituencies"),
            (Some(_), Some(name)) => vec![name.clone(); members],
            (Some(column), None) => desk.list.column(column)?.with_context(|| {
                format!(
                    "say where they belong, with --constituency or in a list's column {column:?}"
                )
            })?,
        };
        names.iter().map(|name| constituency_called(desk, name)).collect()
    }

    /// The voter number that was given for each member, if any.
    fn numbers(&self, desk: &Desk) -> Result<Vec<Option<u32>>> {
        let members = desk.list.members().len();
        ensure!(self.number.is_none() || members == 1, "--number is for one member at a time");
        let Some(cells) = desk.list.column(NUMBER_COLUMN)? else {
            return Ok(vec![self.number; members]);
        };
        let number = |cell: &String| {
            cell.trim().parse().with_context(|| format!("{cell:?} is no voter number"))
        };
        cells.iter().map(|cell| number(cell).map(Some)).collect()
    }
}

/// Shows the reports, and only then saves the notes that call the command's work done.
fn conclude(desk: &mut Desk, output: Output, reports: Vec<Report>) -> Result<ExitCode> {
    let exit = show(desk, output, reports)?;
    // If the output goes to a file, that holds the only copy of the new codes.
    let shown = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if shown.metadata()?.is_file() {
        shown.sync_all().context("cannot write the output; run this again")?;
    }
    desk.save().context(NOT_NOTED)?;
    Ok(exit)
}

fn show(desk: &Desk, output: Output, reports: Vec<Report>) -> Result<ExitCode> {
    let mut exit = None;
    for (member, report) in desk.list.members().iter().zip(reports) {
        let id = printable(&String::from_utf8_lossy(&member.id));
        let (mut json, words) = report.unwrap_or_else(|setback| {
            let why = setback.in_words(desk.terms());
            let (state, verdict, code) = match setback {
                Setback::DoneBefore(slot) => {
                    return (json!({"state": "issued-before", "voter_number": slot}), why);
                }
                Setback::MadeEarlier(slot, _) => {
                    return (json!({"state": "made-earlier", "voter_number": slot}), why);
                }
                Setback::Unknown(_) | Setback::Unfinished(_) => {
                    ("unknown", "is UNCERTAIN", Exit::Unavailable)
                }
                Setback::Early => ("unknown", "is NOT added yet", Exit::Unavailable),
                Setback::Unwritten => ("unwritten", "has NO letter yet", Exit::Unavailable),
                _ => ("refused", "FAILED", exit.unwrap_or(Exit::Wrong)),
            };
            exit = Some(code);
            (json!({"state": state, "why": why}), format!("{verdict}: {why}"))
        });
        json.as_object_mut().map(|fields| fields.insert("id".into(), json!(id)));
        output.print(json, format!("{id} {words}"))?;
    }
    Ok(exit.map_or(ExitCode::SUCCESS, ExitCode::from))
}
