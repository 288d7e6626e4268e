//! What has become of a member's round. A receipt and a refusal are both true for ever, and neither tells of an abort.

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use parmix_client::{Client, printable};
use parmix_protocol::{Round, register::Standing};
use serde_json::json;
use tokio::time::timeout;

use crate::{exit::Exit, output::Output, terms::Terms};

/// How long a member who has their outcome waits to learn whether it still holds.
const PATIENCE: Duration = Duration::from_secs(3);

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
