//! Putting confirmed changes back on a board that has lost them.
//!
//! If nearly all nodes lose their journals before the opening, they begin the board again, and cannot know it. The
//! issuer can: it keeps each change that had a receipt, and the same bytes are valid on the new board.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{StreamExt, stream};
use parmix_api::HalfState;
use parmix_client::{Client, Options, Outcome, Slot};
use parmix_protocol::{Action, Change, Progress, Round, SignedChange};

use super::{map::Map, old_boards::in_words};
use crate::{
    output::{count, some_of},
    terms::Terms,
};

const SLOTS_AT_ONCE: usize = 64;
/// Servers may be a moment behind a receipt.
const PAUSES_MS: [u64; 5] = [0, 200, 400, 800, 1600];

/// Sends the confirmed changes again if the board lacks them, and warns of any that it no longer takes.
pub async fn lost_changes(round: &Arc<Round>, map: &Map, patience: Duration) -> Result<()> {
    let changes = map.confirmed();
    let Some((last, others)) = changes.split_last() else { return Ok(()) };
    let client = Client::new(round.clone(), vec![], Options { patience, ..Options::default() })?;
    // A board that began again lacks the first change. The last is sent last, so it shows a repair that was cut short.
    let first = others.first().unwrap_or(last);
    if tokio::join!(stays_missing(&client, first), stays_missing(&client, last)) == (false, false) {
        return Ok(());
    }
    eprintln!(
        "WARNING: the servers do not show changes to the roll that they had confirmed. Sending those again. \
         Tell the bodies, and any other desk that has made changes."
    );
    let mut by_slot = BTreeMap::<_, Vec<_>>::new();
    others.iter().for_each(|change| by_slot.entry(change.body.member).or_default().push(change));
    let mut lost = Vec::new();
    for batch in [Vec::from_iter(by_slot.into_values()), vec![vec![last]]] {
        let sent = stream::iter(batch).map(|changes| send_again(&client, changes));
        lost.extend(sent.buffer_unordered(SLOTS_AT_ONCE).concat().await);
    }
    if !lost.is_empty() {
        eprintln!("WARNING: {}", describe(round, map, &lost));
    }
    Ok(())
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
async fn send_again<'a>(client: &Client, changes: Vec<&'a SignedChange>) -> Vec<&'a SignedChange> {
    let mut lost = Vec::new();
    for change in changes {
        if is_missing(client, change).await != Some(false)
            && !matches!(client.change(change).await, Outcome::Receipt(_))
        {
            lost.push(change);
            continue;
        }
        // A receipt is one server's. The command goes on to ask several, and they may be a block behind.
        for _ in 0..50 {
            if is_missing(client, change).await != Some(true) {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }
    lost
}

async fn stays_missing(client: &Client, change: &SignedChange) -> bool {
    for pause_ms in PAUSES_MS {
        tokio::time::sleep(Duration::from_millis(pause_ms)).await;
        if is_missing(client, change).await != Some(true) {
            return false;
        }
    }
    true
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
