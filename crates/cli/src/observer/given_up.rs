//! Telling people that a round is given up, so that they stop waiting.

use std::process::ExitCode;

use anyhow::Result;
use parmix_client::{GivenUp, excerpt};
pub use parmix_office::result::follow::confirmed;
use parmix_protocol::Round;
use serde_json::json;

use crate::{
    exit::Exit,
    output::{Output, node_name, node_names},
};

/// The exit code is not that of an abort, since a result may yet come, and nothing may be destroyed.
pub fn report(round: &Round, given_up: &GivenUp, output: Output) -> Result<ExitCode> {
    let GivenUp { notices, unproved, is_forked, answers_stand } = given_up;
    let mut words = String::from(if *answers_stand {
        "The comments are given up: the round stands still, and a majority of the servers expects no more of it."
    } else {
        "The round is given up: it stands still, and a majority of the servers expects no result."
    });
    for notice in &given_up.notices {
        let (who, why) = (node_name(round, notice.server), excerpt(&notice.body.reason));
        words += &format!("\n  {who} has given up: {why}");
    }
    if !given_up.unproved.is_empty() {
        let names = node_names(round, given_up.unproved.iter().copied());
        words += &format!("\n  Claiming an ending, with no block to show for it: {names}");
    }
    words += if *is_forked {
        "\nThe board has also FORKED. Announce no result, and keep every file: `parmix status` has the evidence."
    } else if *answers_stand {
        "\nThe answers are published, and their result stands: `parmix verify --follow --answers` checks and prints \
         it. Keep every file and secret, since the comments may yet come."
    } else {
        "\nThis is no abort, and there is no result to announce. Keep every file and secret: if the round does end \
         after all, its result stands."
    };
    let json = json!({
        "round": round.id(), "given_up": true, "notices": notices, "unproved": unproved, "forked": is_forked,
        "answers_stand": answers_stand,
    });
    output.print(json, words)?;
    Ok(if *is_forked { Exit::Wrong } else { Exit::Unavailable }.into())
}
