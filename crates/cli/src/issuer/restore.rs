//! Putting confirmed changes back on a board that has lost them.
//!
//! If nearly all nodes lose their journals before the opening, they begin the board again, and cannot know it. The
//! issuer can: it keeps each change that had a receipt, and the same bytes are valid on the new board.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use parmix_api::{HalfState, Voting};
use parmix_client::{Client, Options, Outcome, Slot};
use parmix_crypto::MemberId;
use parmix_protocol::{Action, Change, Progress, Round, SignedChange};
use tokio::time::timeout;

use super::{map::Map, old_boards::in_words};
use crate::{
    output::{count, some_of},
    terms::Terms,
};

const SLOTS_AT_ONCE: usize = 64;
/// Servers may be a moment behind a receipt.
const LAG: Duration = Duration::from_secs(3);
pub const UNANSWERED: &str = "Warning: too few servers answered to show that they still have your changes to the \
                              roll. If nodes were restored, run this again.";

/// A confirmed change that could not be put back.
struct Lost<'a> {
    change: &'a SignedChange,
    /// Whether the servers have refused it.
    is_for_good: bool,
}

/// Whether a command could look for lost changes before it began its own work.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    Done,
    /// The servers gave no certain answer, so the board may have begun again.
    Unanswered,
}

/// Sends the confirmed changes again if the board lacks them, and warns of any that it no longer takes.
pub async fn lost_changes(round: &Arc<Round>, map: &mut Map, patience: Duration) -> Result<Check> {
    let (Some(first), Some(last)) = (map.confirmed().first(), map.confirmed().last()) else {
        return Ok(Check::Done);
    };
    let client = Client::new(round.clone(), vec![], Options { patience, ..Options::default() })?;
    // A board that began again lacks the first change. Another copy of the folder may have put that one back.
    if !map.is_restoring() {
        match tokio::join!(stays_missing(&client, first), stays_missing(&client, last)) {
            (Some(true), _) | (_, Some(true)) => {}
            (Some(false), Some(false)) => return Ok(Check::Done),
            (None, _) | (_, None) => {
                eprintln!("{UNANSWERED}");
                return Ok(Check::Unanswered);
            }
        }
    }
    eprintln!(
        "WARNING: the servers do not show changes to the roll that they had confirmed. Sending those again. \
         Tell the bodies, and any other desk that has made changes."
    );
    // The first and the last may get through, and one between them not. A full disk must not keep them all back.
    let noted = map.note_restoring(true);
    let mut by_slot = BTreeMap::<_, Vec<_>>::new();
    for change in map.confirmed() {
        by_slot.entry(change.body.member).or_default().push(change);
    }
    let sent = stream::iter(by_slot.into_values()).map(|changes| send_again(&client, changes));
    let lost = sent.buffer_unordered(SLOTS_AT_ONCE).concat().await;
    let is_settled = lost.iter().all(|lost| lost.is_for_good);
    if !lost.is_empty() {
        let changes = Vec::from_iter(lost.iter().map(|lost| lost.change));
        eprintln!("WARNING: {}", describe(round, map, &changes));
    }
    if !is_settled {
        eprintln!(
            "Some may yet be put back, and the next command tries again. With two issuers, the other must run one too."
        );
    }
    noted.and_then(|()| map.note_restoring(!is_settled))?;
    Ok(Check::Done)
}

/// A look-up that is no older than the slot's `confirmed` changes, but for any that the board has lost for good.
pub async fn look_up(
    client: &Client,
    slot: MemberId,
    confirmed: &[SignedChange],
    check: Check,
) -> Result<Slot> {
    let found = client.look_up(slot).await?;
    let Slot::Unused { halves, .. } = &found else { return Ok(found) };
    let (mut awaited, mut is_behind) = (Vec::new(), false);
    for change in confirmed {
        // Sending it again tells servers that are behind from a board that will never show it.
        if !is_shown(&change.body, halves) {
            // Putting back only this slot's changes could hide from the next check that the others are lost too.
            ensure!(
                check == Check::Done,
                "the servers do not show a change that they had confirmed"
            );
            match client.change(change).await {
                Outcome::Receipt(_) => is_behind = true,
                Outcome::Refused(_) => continue,
                Outcome::Unknown(failures) => {
                    bail!("the servers do not show a change that they had confirmed{failures}")
                }
            }
        }
        awaited.push(change);
    }
    if !is_behind {
        return Ok(found);
    }
    let is_current = |voting, halves: &[HalfState]| {
        voting == Voting::Closed || awaited.iter().all(|change| is_shown(&change.body, halves))
    };
    Ok(client.look_up_where(slot, is_current).await?)
}

/// What `finish` says of confirmed changes that a verified record lacks.
pub fn lacking_in(progress: &Progress, round: &Round, map: &Map) -> Option<String> {
    let mut lost = Vec::new();
    for change in map.confirmed() {
        let halves = progress.credentials().halves(change.body.member).map(|half| HalfState {
            version: half.version(),
            revoked: half.is_revoked(),
            paper: half.is_marked(),
        });
        lost.extend((!is_shown(&change.body, &Vec::from_iter(halves))).then_some(change));
    }
    (!lost.is_empty()).then(|| describe(round, map, &lost))
}

/// One slot's changes, in their order. Returns those that are not on the board afterwards.
async fn send_again<'a>(client: &Client, changes: Vec<&'a SignedChange>) -> Vec<Lost<'a>> {
    let mut lost = Vec::new();
    for change in changes {
        if is_missing(client, change).await == Some(false) {
            continue;
        }
        match client.change(change).await {
            // A liar can answer with the receipt from the board that was lost.
            Outcome::Receipt(_) if await_shown(client, change).await.is_some() => {}
            Outcome::Refused(_) => lost.push(Lost { change, is_for_good: true }),
            Outcome::Receipt(_) | Outcome::Unknown(_) => {
                lost.push(Lost { change, is_for_good: false })
            }
        }
    }
    lost
}

/// `None` if the servers give no certain answer.
async fn stays_missing(client: &Client, change: &SignedChange) -> Option<bool> {
    Some(
        is_missing(client, change).await?
            && !matches!(
                timeout(LAG, await_shown(client, change)).await,
                Ok(Some(Slot::Unused { .. }))
            ),
    )
}

/// Waits until T+1 servers show the change, or one shows that its slot is used.
async fn await_shown(client: &Client, change: &SignedChange) -> Option<Slot> {
    let is_current = |_, halves: &[HalfState]| is_shown(&change.body, halves);
    client.look_up_where(change.body.member, is_current).await.ok()
}

/// `None` if the servers give no certain answer.
async fn is_missing(client: &Client, change: &SignedChange) -> Option<bool> {
    match client.look_up(change.body.member).await.ok()? {
        Slot::Unused { halves, .. } => Some(!is_shown(&change.body, &halves)),
        // A used slot takes no change, so this only asks for the receipt.
        Slot::Used(_) => match client.change(change).await {
            Outcome::Receipt(_) => Some(false),
            Outcome::Refused(_) => Some(true),
            Outcome::Unknown(_) => None,
        },
    }
}

fn is_shown(change: &Change, halves: &[HalfState]) -> bool {
    let own = halves.get(change.issuer.index()).copied().unwrap_or_default();
    match change.action {
        Action::Issue(_) => own.version > change.version,
        Action::Revoke => own.revoked,
        Action::Paper => halves.iter().any(|half| half.paper),
    }
}

fn describe(round: &Round, map: &Map, lost: &[&SignedChange]) -> String {
    let (number, ids) = (Terms::of(round.manifest()).number, map.ids_by_slot());
    let line = |change: &&SignedChange| {
        let (slot, action) = (change.body.member, in_words(change.body.action));
        match ids.get(&slot) {
            Some(id) => format!("{id} ({number} {slot}) was {action}"),
            None => format!("{number} {slot} was {action}"),
        }
    };
    format!(
        "the board lacks {} to the roll that the servers had confirmed: {}. Look those members up, and tell the \
         scrutineer if one has used a code that should have been void.",
        count(lost.len(), "change"),
        some_of(&Vec::from_iter(lost.iter().map(line)))
    )
}
