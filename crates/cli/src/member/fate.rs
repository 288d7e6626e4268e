//! What has become of a member's round. A receipt and a refusal are both true for ever, and neither tells of an abort.

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use parmix_client::{Client, printable};
use parmix_protocol::{Round, register::Standing};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{exit::Exit, output::Output, terms::Terms};

/// How long a member who has their outcome waits to learn whether it still holds.
const PATIENCE: Duration = Duration::from_secs(3);
/// How often a member who waits for an outcome asks whether the board has forked.
const ASK_EVERY: Duration = Duration::from_secs(10);

/// Whether the round was aborted or withdrawn. If the servers do not say, the member is told so.
pub async fn is_called_off(client: &Client) -> bool {
    let Ok(Ok(standing)) = timeout(PATIENCE, client.standing()).await else {
        eprintln!(
            "The servers do not say whether this round has been aborted. If it has, nothing in it counts."
        );
        return false;
    };
    matches!(standing, Standing::Aborted | Standing::Withdrawn | Standing::Void)
}

/// Returns once T+1 servers say that the board has forked. They would then never give an outcome.
pub async fn until_forked(client: &Client) {
    loop {
        sleep(ASK_EVERY).await;
        if client.overview().await.is_ok_and(|status| status.forked_at.is_some()) {
            return;
        }
    }
}

pub fn show_forked(output: Output, round: &Round) -> Result<ExitCode> {
    let Terms { ballot, .. } = Terms::of(round.manifest());
    let words = format!(
        "This {ballot} gets no receipt: the servers' board has forked, so they count nothing more in round {:.12}. Ask the \
         organiser whether the vote is held again.",
        round.id()
    );
    output.print(json!({"outcome": "unknown", "round": round.id(), "forked": true}), words)?;
    Ok(Exit::Unavailable.into())
}

pub fn show_called_off(output: Output, round: &Round) -> Result<ExitCode> {
    let Terms { ballot, cast, .. } = Terms::of(round.manifest());
    let words = format!(
        "This {ballot} is NOT {cast}: \"{}\", round {:.12}, was called off. No {ballot} in it counts, even with a receipt.\n\
         If it is held again, submit again with the new round's manifest.",
        printable(&round.manifest().title),
        round.id()
    );
    output.print(json!({"outcome": "called-off", "round": round.id()}), words)?;
    Ok(Exit::Aborted.into())
}
