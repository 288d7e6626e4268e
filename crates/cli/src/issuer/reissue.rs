//! `parmix issuer reissue`.

use std::process::ExitCode;

use anyhow::Result;
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::Action;

use super::{
    deliver::{IssueArgs, Issued},
    desk::{Desk, each},
    map::{Reissue, SlotNote},
    setback::Setback,
};
use crate::files;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    issue: IssueArgs,
    // Replaces a code that another copy of the folder issued. Off, since the member may have asked two desks for one
    // lost letter, and be about to use the first answer. Use it when that code is lost too. See
    // journal/bug-207-one-desk-undoes-another.md.
    /// Void a new code that another desk has given. You have checked that it is lost too
    #[arg(long)]
    void_other_desks: bool,
}

pub async fn run(Args { issue: args, void_other_desks }: &Args) -> Result<ExitCode> {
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
    let mut plans = Vec::new();
    let slots = found.iter().map(|found| found.as_ref().ok().map(|&(slot, _)| slot));
    if let Some(slots) = slots.collect::<Option<Vec<_>>>() {
        desk.map.finish_list_if_done_apart(list, &slots);
    }
    for found in found {
        plans.push(found.and_then(|(slot, halves)| {
            let (own, earlier) = (desk.own(&halves), desk.map.undelivered(slot, list));
            if desk.map.is_done_in(slot, list) && !own.revoked {
                return Err(Setback::DoneBefore(slot));
            }
            let new = Reissue { version: own.version, salt };
            let may_void =
                *void_other_desks || own.revoked || knows_latest_code(&desk, slot, own.version);
            if may_void {
                desk.map.note(slot, SlotNote::Reissuing(new));
            }
            // The receipt of an earlier reissue would not show that the half has been revoked since.
            Ok((slot, new, may_void, if own.revoked { Vec::new() } else { earlier }))
        }));
    }
    desk.announce()?;
    let issued = each(plans, async |plan| {
        let (slot, new, may_void, earlier) = plan?;
        reissue_once(&desk, slot, new, may_void, &earlier).await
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
/// second run then spends no more of the allowance. Unless it `may_void` the half's present code, that is all it can do.
async fn reissue_once(
    desk: &Desk,
    slot: MemberId,
    new: Reissue,
    may_void: bool,
    earlier: &[Reissue],
) -> Result<Issued, Setback> {
    // An earlier reissue may have led to the version that the board shows, or may still overtake the new one.
    let before = earlier.iter().filter(|it| it.version.checked_add(1) == Some(new.version));
    let racing = earlier.iter().filter(|it| it.version == new.version);
    let voiding = [&new].into_iter().chain(racing).filter(|_| may_void);
    let mut refusal = if may_void { Setback::Overtaken } else { Setback::ReissuedElsewhere };
    for reissue in before.chain(voiding) {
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

/// Whether a half at `version` has its first key, or one that was confirmed to this folder.
fn knows_latest_code(desk: &Desk, slot: MemberId, version: u8) -> bool {
    let first = u8::from(slot.0 >= desk.client.round().manifest().members);
    let issues = desk.map.confirmed_in(slot).iter().map(|it| it.body);
    let mut issues = issues.filter(|it| matches!(it.action, Action::Issue(_)));
    version <= first || issues.any(|it| it.version == version - 1)
}
