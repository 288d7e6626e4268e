//! The statements that an operator can sign with the server's key: `abort` and `give-up`.

use std::{pin::pin, process::ExitCode, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use parmix_client::{Client, Options};
use parmix_protocol::{GiveUp, MAX_REASON_BYTES, Signable, Signed, Stage, Statement};
use parmix_server::{folder::RoundState, unix_ms};
use serde_json::json;

use super::place::NodeRound;
use crate::{exit::Exit, output::Output};

const PAUSE: Duration = Duration::from_millis(250);
const LOOKS: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    round: NodeRound,
    /// Why, for the public. It cannot be taken back
    #[arg(long)]
    reason: String,
    #[command(flatten)]
    output: Output,
}

pub async fn abort(args: Args) -> Result<ExitCode> {
    let (client, request) = sign(&args, Statement::Abort)?;
    let needed = client.round().majority();
    let posted = client.post_statement(&request).await;
    let mut views = pin!(client.follow(PAUSE).take(LOOKS));
    while let Some(status) = views.next().await {
        let status = match status {
            Ok(status) => status,
            Err(_) if posted.is_ok() => continue,
            Err(_) => break,
        };
        let (asking, aborted) = (status.abort_requests.len(), status.stage == Stage::Aborted);
        let json = json!({"requests": asking, "needed": needed, "aborted": aborted});
        if aborted {
            return args.output.done(json, "The round is aborted, and will never be decrypted.");
        }
        if status.stage >= Stage::Embargoed {
            args.output.print(json, "It is too late to abort: the last shuffle is accepted.")?;
            return Ok(Exit::Wrong.into());
        }
        if status.abort_requests.contains(&request.server) {
            let words = format!("The request is on the board: {asking} of the {needed} needed.");
            return args.output.done(json, words);
        }
        if posted.is_err() {
            break;
        }
    }
    posted?;
    eprintln!(
        "The request is not on the board yet, which may lack a quorum. Run this again later; \
         meanwhile `parmix give-up` needs no quorum."
    );
    Ok(Exit::Unavailable.into())
}

pub async fn give_up(args: Args) -> Result<ExitCode> {
    let (client, notice) = sign(&args, |reason| GiveUp { reason, time_ms: unix_ms() })?;
    let nodes = client.post_give_up(&notice).await?;
    let words = format!(
        "{nodes} nodes now show the notice. It lapses in a day, so run this again each day for as long as it holds. \
         Keep the node running: a result overrides it."
    );
    args.output.done(json!({"nodes": nodes, "notice": notice}), words)
}

fn sign<T: Signable>(args: &Args, say: impl FnOnce(String) -> T) -> Result<(Client, Signed<T>)> {
    let reason = args.reason.clone();
    ensure!(reason.len() <= MAX_REASON_BYTES, "shorten the reason to {MAX_REASON_BYTES} bytes");
    let (round, me, key) =
        args.round.find(&[RoundState::Approved, RoundState::Retired])?.signer()?;
    let server = round.as_server(me).context("only a server can say this, not a witness")?;
    let signed = Signed::new(round.id(), server, &key, say(reason));
    Ok((Client::new(round, vec![], Options::default())?, signed))
}
