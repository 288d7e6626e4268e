//! The statements that an operator can sign with the server's key: `abort`, `give-up` and `end-series`.

use std::{
    pin::pin,
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use parmix_client::{Client, Options};
use parmix_crypto::{Digest, ServerId};
use parmix_office::fate;
use parmix_protocol::{
    GiveUp, MAX_REASON_BYTES, Signable, Signed, Stage, Statement, federation::Kind, register::Act,
};
use parmix_server::folder::{FolderError, RoundState};
use parmix_system::unix_ms;
use serde_json::json;

use super::place::{MAY_BE_OLD, NodeRound, announce, is_recent};
use crate::{board::Board, exit::Exit, output::Output};

const PAUSE: Duration = Duration::from_millis(250);
const OWN_NODE_WAIT: Duration = Duration::from_secs(30);
const LOOKS: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    round: NodeRound,
    /// Why, for the public
    #[arg(long)]
    reason: String,
    #[command(flatten)]
    output: Output,
}

/// Fails if no round was named, and the one that was assumed has ended.
async fn refuse_if_old(given: &NodeRound, assumed: &Client) -> Result<()> {
    if !given.is_named() {
        let has_ended = given.node.folder().round(assumed.round().id()).is_key_retired()
            || assumed.overview().await.is_ok_and(|it| it.stage >= Stage::Published);
        ensure!(!has_ended, MAY_BE_OLD);
    }
    Ok(())
}

pub async fn abort(args: Args) -> Result<ExitCode> {
    let (client, request) = sign(&args, Statement::Abort)?;
    let needed = client.round().majority();
    refuse_if_old(&args.round, &client).await?;
    let (posted, is_alive) =
        tokio::join!(client.post_statement(&request), fate::refuse_if_dead(client.round()));
    is_alive.context("nothing was aborted")?;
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
    refuse_if_old(&args.round, &client).await?;
    // A node that has just started takes no notice until it has begun the round.
    let register = args.round.node.folder().round(client.round().id()).register();
    let is_running = register.is_some_and(|it| it.takes_part())
        && matches!(args.round.node.folder().lock(), Err(FolderError::InUse(_)));
    let is_at_home = async || {
        client.status(notice.server.into()).await.is_ok_and(|own| own.gave_up.contains(&notice))
    };
    let mut nodes = client.post_give_up(&notice).await;
    let end = Instant::now() + OWN_NODE_WAIT;
    let mut has_own = is_at_home().await;
    while is_running && !has_own && Instant::now() < end {
        tokio::time::sleep(PAUSE).await;
        nodes = client.post_give_up(&notice).await.or(nodes);
        has_own = is_at_home().await;
    }
    let nodes = nodes?;
    if !has_own {
        eprintln!(
            "This server's own node does NOT show the notice. Run this again once it serves the round."
        );
    }
    let words = format!(
        "{nodes} nodes now show the notice. It lapses in a day, so run this again each day for as long as it holds. \
         Keep the node running: a result overrides it."
    );
    args.output.done(json!({"nodes": nodes, "notice": notice}), words)
}

#[derive(clap::Args)]
#[command(mut_arg("round", |arg| arg.help("The series' id, or its beginning. It can be left out if there is only one")))]
pub struct EndSeries {
    #[command(flatten)]
    series: NodeRound,
    #[command(flatten)]
    output: Output,
}

pub async fn end_series(args: EndSeries) -> Result<ExitCode> {
    use RoundState::{Approved, Proposed, Removed, Retired};
    let states = [Proposed, Approved, Retired, Removed];
    let series = args.series.find_item(&[Kind::Series], &states, |it| {
        // The folder does not show whether a series is in force: one that has ended stays approved, and a declined one may run.
        it.proposal().is_none_or(|proposal| is_recent(proposal.terms.until_ms))
    })?;
    announce(&series);
    let on = series
        .proposal()
        .and_then(|it| it.terms.on)
        .context("its proposal is missing; let the node run")?;
    let (id, folder) = (series.digest(), args.series.node.folder().register(on.register));
    let register = folder.read()?.into();
    let (board, key) = (Board::of(&register)?, args.series.node.folder().membership()?.key);
    if !args.series.is_named() {
        let has_ended =
            board.ask(|status| status.item(id).is_some_and(|it| it.standing.is_final()));
        ensure!(has_ended.await.agreed() != Some(true), MAY_BE_OLD);
    }
    let server = folder.end_series(id)?.context("only a server can say this, not a witness")?;
    let request = Act::EndSeries { id, server }.sign(on.register, &key);
    // The node of a body that has approved nothing on this register does not run it, and so posts nothing there.
    let post = async {
        board.0.post(&request).await;
        std::future::pending().await
    };
    tokio::select! {
        never = post => never,
        exit = await_end(&board, id, server, args.output) => exit,
    }
}

/// Says how a series stands, once the board has the request of `server` to end it.
async fn await_end(
    board: &Board,
    id: Digest,
    server: ServerId,
    output: Output,
) -> Result<ExitCode> {
    let needed = board.0.register().majority();
    for _ in 0..LOOKS {
        let said = board
            .ask(|status| status.item(id).map(|it| (it.standing.is_final(), it.enders.clone())));
        if let Some((has_ended, enders)) = said.await.agreed().flatten() {
            let json = json!({"requests": enders.len(), "needed": needed, "ended": has_ended});
            if has_ended {
                return output.done(json, "The series has ended. A vote that is open goes on, unless the bodies abort it.");
            }
            if enders.contains(&server) {
                let words = format!(
                    "The request is on the board: {} of the {needed} needed.",
                    enders.len()
                );
                return output.done(json, words);
            }
        }
        tokio::time::sleep(PAUSE).await;
    }
    eprintln!(
        "The request is not on the board yet. The node posts it whenever it runs this series' register. If it does not, \
         run this again later."
    );
    Ok(Exit::Unavailable.into())
}

fn sign<T: Signable>(args: &Args, say: impl FnOnce(String) -> T) -> Result<(Client, Signed<T>)> {
    let reason = args.reason.clone();
    ensure!(reason.len() <= MAX_REASON_BYTES, "shorten the reason to {MAX_REASON_BYTES} bytes");
    let folder = args.round.find_for_statement()?;
    announce(&folder);
    let (round, me, key) = folder.signer()?;
    let server = round.as_server(me).context("only a server can say this, not a witness")?;
    let signed = Signed::new(round.id(), server, &key, say(reason));
    Ok((Client::new(round, vec![], Options::default())?, signed))
}
