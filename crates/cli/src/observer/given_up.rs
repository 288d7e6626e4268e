//! Telling people that a round is given up, so that they stop waiting.

use std::{process::ExitCode, time::Duration};

use anyhow::Result;
use parmix_client::{Client, GivenUp, excerpt};
use parmix_protocol::Round;
use serde_json::json;
use tokio::time::sleep;

use crate::{
    exit::Exit,
    output::{Output, node_name, node_names},
};

const LOOK_EVERY: Duration = Duration::from_secs(20);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Returns once the round is given up at two looks in a row, so that one lost answer decides nothing.
pub async fn wait_for(client: &Client) -> GivenUp {
    let look = async || client.given_up(&client.statuses().await).await;
    loop {
        if client.may_be_given_up().await && look().await.is_some() {
            sleep(LOOK_AGAIN_AFTER).await;
            if let Some(given_up) = look().await {
                return given_up;
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The exit code is not that of an abort, since a result may yet come, and nothing may be destroyed.
pub fn report(round: &Round, given_up: &GivenUp, output: Output) -> Result<ExitCode> {
    let mut words =
        "The round is given up: it stands still, and a majority of the servers expects no result."
            .to_owned();
    for notice in &given_up.notices {
        let (who, why) = (node_name(round, notice.server), excerpt(&notice.body.reason));
        words += &format!("\n  {who} has given up: {why}");
    }
    if !given_up.unproved.is_empty() {
        let names = node_names(round, given_up.unproved.iter().copied());
        words += &format!("\n  Claiming an ending, with no block to show for it: {names}");
    }
    words += "\nThis is no abort, and there is no result to announce. Keep every file and secret: if the round \
              does end after all, its result stands.";
    let GivenUp { notices, unproved } = given_up;
    let json =
        json!({"round": round.id(), "given_up": true, "notices": notices, "unproved": unproved});
    output.print(json, words)?;
    Ok(Exit::Unavailable.into())
}
