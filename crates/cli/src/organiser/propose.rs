//! `parmix propose`: signs a manifest, and sends it with the roll to every node.

use std::{path::PathBuf, pin::pin, process::ExitCode};

use anyhow::{Result, ensure};
use futures::StreamExt;
use parmix_api::RoundState;
use parmix_client::FederationClient;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Roll,
    federation::{RoundProposal, Terms},
};
use serde_json::json;

use super::federation::Office;
use crate::{
    exit::Exit,
    files,
    output::{Output, node_name, utc},
};

#[derive(clap::Args)]
pub struct Args {
    /// The file from `parmix manifest`
    #[arg(default_value = "manifest.json")]
    manifest: PathBuf,
    /// The roll that it names
    #[arg(long, value_name = "FILE", default_value = "roll.bin")]
    roll: PathBuf,
    /// An earlier proposal that this one corrects. Nodes drop that one, unless they have approved it and it has opened
    #[arg(long, value_name = "ID")]
    replaces: Option<RoundId>,
    #[command(flatten)]
    office: Office,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let Args { office, output, replaces, .. } = &args;
    let (federation, round) = (office.federation()?, files::read_round(&args.manifest)?);
    let (id, roll) = (round.id(), Roll::new(&round, files::open_roll(&args.roll)?)?);
    ensure!(
        *replaces != Some(id),
        "--replaces names this very manifest; make the corrected one first"
    );
    ensure!(
        replaces.is_none_or(|old| office.has_proposed(old)),
        "--replaces names no round that was proposed from here"
    );
    let terms = Terms::of(&federation, office.keys_of(id)?, &round);
    let key = office.key()?;
    let proposal = RoundProposal::new(Terms { replaces: *replaces, ..terms }, &key);
    proposal.check(&federation)?;
    proposal.terms.check_manifest(&federation, &round)?;
    office.note_proposed(id)?;

    let (client, manifest) = (FederationClient::new(&federation)?, round.manifest().to_bytes());
    let mut answers = pin!(client.propose(&proposal, &manifest, &roll, &key));
    let mut holders = 0;
    while let Some((node, answer)) = answers.next().await {
        holders += usize::from(matches!(answer, Ok(RoundState::Proposed | RoundState::Approved)));
        let said = match &answer {
            Ok(RoundState::Fetching) => "has yet to get the roll".into(),
            Ok(RoundState::Proposed) => "has it, and waits for its operator".into(),
            Ok(RoundState::Approved) => "has approved it".into(),
            Ok(RoundState::Retired | RoundState::Removed) => "has retired or removed it".into(),
            Err(error) => error.to_string(),
        };
        let line = json!({"node": node, "state": answer.as_ref().ok(), "said": said});
        output.print(line, format!("  {} {said}", node_name(&round, node)))?;
    }
    // An honest node passes it on to the rest.
    let is_spread = holders >= round.threshold();
    let words = if is_spread {
        format!(
            "Proposed round {id}. Nodes that were not reached get it from the others.\n\
             Announce that id, and ask every body to run `parmix approve` by {}.\n\
             It starts once {} servers and {} nodes in all have approved. To see who has, run this again.",
            utc(round.manifest().times.deal_by_ms),
            round.fewest_dealers(),
            round.committee().quorum(),
        )
    } else {
        format!("Only {holders} nodes hold the proposal. Mend what they say, and run this again.")
    };
    output.print(json!({"round": id, "holders": holders}), words)?;
    Ok(if is_spread { ExitCode::SUCCESS } else { Exit::Unavailable.into() })
}
