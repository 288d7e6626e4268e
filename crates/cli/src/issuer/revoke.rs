//! `parmix issuer revoke`, which is also the first half of a move.

use std::{collections::HashSet, process::ExitCode};

use anyhow::{Result, bail};
use parmix_api::HalfState;
use parmix_crypto::MemberId;
use parmix_protocol::{Action, Reason};
use serde_json::json;

use super::{
    add::next_free,
    desk::{self, Desk, each},
    report::conclude,
    setback::Setback,
};
use crate::output::count;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    desk: desk::Args,
    /// To move members: revoke nobody unless this constituency has a place left for each, and keep those places.
    /// Then add them there
    #[arg(long, value_name = "NAME")]
    to: Option<String>,
}

pub async fn run(Args { desk: args, to }: &Args) -> Result<ExitCode> {
    let mut desk = Desk::open_to_change(args).await?;
    let to = match to {
        Some(name) => Some(refuse_without_places(&desk, name).await?),
        None => None,
    };
    let vote = desk.terms().vote;
    let mut found = each(desk.people(), async |who| desk.changeable(&who).await).await;
    refuse_past_allowance(&desk, &mut found);
    for (who, found) in desk.people().into_iter().zip(&found) {
        // After the close, this still decides whether an export has the member.
        let is_revoked =
            matches!(found, Err(Setback::Sealed(_, halves)) if desk.own(halves).revoked);
        if found.is_ok() || is_revoked {
            desk.map.keep_place(who, to);
        }
    }
    desk.announce()?;
    let reports = each(found, async |found| {
        let (slot, halves, is_closed) = match found {
            Err(Setback::Sealed(slot, halves)) if desk.own(&halves).revoked => (slot, halves, true),
            found => found.map(|(slot, halves)| (slot, halves, false))?,
        };
        let is_void = desk.revoke(slot, &halves).await?;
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
        let is_refused =
            report.as_ref().is_err_and(|setback| !matches!(setback, Setback::Unknown(_)));
        if is_refused && desk.map.moving().contains_key(&who) {
            desk.map.keep_place(who, None);
        }
    }
    conclude(&mut desk, args.output, reports)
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
         issuer does, or have the bodies abort the round and hold the vote again.",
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
    let late = desk.client.round().constituencies().late_slots(desk.constituency_called(name)?);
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
