//! `parmix status`.

use std::{collections::BTreeMap, fmt, process::ExitCode, time::Duration};

use anyhow::Result;
use parmix_api::{LOST_SECRET, Mirror, NOT_RUNNING, SECRET_OVERDUE, Status, TaskStatus};
use parmix_client::{Client, Error, NodeError, excerpt, printable};
use parmix_office::{approvals::Approvals, fate::Fate, result::shortfall};
use parmix_protocol::{
    Round, Stage,
    chain::{Fork, NodeId},
    register::Standing,
};
use parmix_system::unix_ms;
use serde_json::json;

use super::declare::percent;
use super::given_up;
use crate::{
    exit::Exit,
    output::{Output, node_name, node_names, utc},
    source::NamedRoundLocation,
    terms::Terms,
};

const PAUSE: Duration = Duration::from_secs(1);
const OWN_CALL_FAILED: &str = "It gets no answer when it calls its own public URL. If that is so at the close, it \
    asks for a later cutoff. Its log has the reason.";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: NamedRoundLocation,
    /// Print each change, until the round ends or is given up
    #[arg(long)]
    watch: bool,
    /// Print each change, until the round reaches this stage: ready, intake, sealed, mixing, embargoed, decrypting, answers-published or published
    #[arg(long, value_name = "STAGE", value_parser = stage)]
    until: Option<Stage>,
    /// Print a line for each node, as that node reports it
    #[arg(long, conflicts_with_all = ["watch", "until"])]
    nodes: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    show(args).await.or_else(|error| {
        let Some(words) = error.downcast_ref().and_then(not_approved) else { return Err(error) };
        eprintln!("{words}");
        Ok(Exit::Unavailable.into())
    })
}

/// One sentence for all the nodes that do not run the round, if there are any, and a line for each other fault.
fn not_approved(error: &Error) -> Option<String> {
    let Error::Unavailable { failures, .. } = error else { return None };
    let mut others = failures.clone();
    others.0.retain(|_, fault| !is_not_running(fault));
    (others != *failures).then(|| {
        format!(
            "The round waits for approvals, unless it was removed: too few of the nodes that answered run it. After a change \
             of bodies, those that leave may also have to run `parmix hand-over`. `parmix propose` names them.{others}"
        )
    })
}

fn is_not_running(fault: &NodeError) -> bool {
    matches!(fault, NodeError::Declined { message, .. } if message.starts_with(NOT_RUNNING))
}

/// The servers that are up and off the board of a strict round, which may need them to confirm its mix.
fn unconfirming(round: &Round, status: &Status, statuses: &[Result<Status, NodeError>]) -> String {
    let is_off = |(_, own): &(_, &Result<_, _>)| own.as_ref().is_err_and(is_not_running);
    let names = node_names(round, round.servers().zip(statuses).filter(is_off).map(|(it, _)| it));
    let may_wait = round.manifest().strict_secrecy && status.stage < Stage::Published;
    match round.manifest().register.filter(|_| may_wait && !names.is_empty()) {
        Some(register) => format!(
            "  Under strict secrecy the result may have to wait for {names}, who do not run the board. Each can join it \
             with `parmix approve --round {:.12}`.\n",
            register.0
        ),
        None => String::new(),
    }
}

fn has_begun(statuses: &[Result<Status, NodeError>]) -> bool {
    statuses.iter().flatten().any(|status| status.stage > Stage::KeyGeneration)
}

async fn missing_approvals(round: &Round) -> Result<String> {
    Ok(Approvals::ask(round.manifest().nodes(), round.id().0).await?.missing())
}

/// Why there is no overview, and what the nodes that answered say on their own word.
fn unconfirmed(round: &Round, statuses: &[Result<Status, NodeError>], error: &Error) -> String {
    let awaits_approvals = not_approved(error).filter(|_| !has_begun(statuses));
    let mut words = awaits_approvals.unwrap_or_else(|| format!("UNCONFIRMED: {error}"));
    let mut notices = BTreeMap::new();
    for status in statuses.iter().flatten() {
        let (name, stage) = (node_name(round, status.node), stage_name(status.stage));
        words += &format!("\n  {name} says: {stage}");
        if let Some(stalled) = &status.stalled {
            words += &format!(", NO PROGRESS: {}", excerpt(&stalled.message));
        }
        for notice in status.gave_up.iter().take(round.server_count()) {
            if notice.body.is_fresh(status.now_ms) && notice.check(round).is_ok() {
                notices.insert(notice.server, printable(&notice.body.reason));
            }
        }
    }
    for (server, why) in notices {
        words += &format!("\n  {} has given up: {why}", node_name(round, server));
    }
    words
}

async fn show(args: Args) -> Result<ExitCode> {
    let client = args.source.connect().await?;
    if let Some((node, fork)) = client.fork().await {
        report_fork(client.round(), node, &fork, args.output)?;
        if !args.nodes {
            return Ok(Exit::Wrong.into());
        }
    }
    if args.nodes {
        return list_nodes(&client, args.output).await;
    }
    let until = args.until.or(args.watch.then_some(Stage::Published));
    let (mut pause, mut last) = (Duration::ZERO, String::new());
    loop {
        tokio::time::sleep(std::mem::replace(&mut pause, PAUSE)).await;
        let statuses = client.statuses().await;
        if let Some(given_up) = given_up::confirmed(&client, &statuses).await
            && !(given_up.answers_stand && until.is_some_and(|it| it <= Stage::AnswersPublished))
        {
            return given_up::report(client.round(), &given_up, args.output);
        }
        let overview = client.overview_of(&statuses);
        let may_be_dead = match &overview {
            Ok(status) => status.stage <= Stage::Intake && status.inputs == 0,
            Err(error) => not_approved(error).is_some(),
        };
        let fate = if may_be_dead { Fate::ask(client.round()).await } else { None };
        fate.map_or(Ok(()), Fate::refuse_if_dead)?;
        let status = match overview {
            Ok(status) => status,
            Err(error) => {
                let mut words = unconfirmed(client.round(), &statuses, &error);
                // A node does not list the approval of a round that it has retired.
                let may_wait = fate
                    .is_none_or(|it| matches!(it.standing, None | Some(Standing::Proposed)))
                    && unix_ms() < client.round().manifest().times.cutoff_ms;
                if may_wait && not_approved(&error).is_some() && !has_begun(&statuses) {
                    words += &missing_approvals(client.round()).await?;
                }
                if let Some((other, _)) = fate.and_then(|fate| fate.in_force) {
                    words += &format!("\n  The round in force is {other}.");
                }
                if std::mem::replace(&mut last, words) != last {
                    eprintln!("{last}");
                }
                if until.is_none() {
                    return Ok(Exit::Unavailable.into());
                }
                continue;
            }
        };
        if statuses.iter().flatten().any(|own| own.forked_at.is_some())
            && let Some((node, fork)) = client.fork().await
        {
            report_fork(client.round(), node, &fork, args.output)?;
            return Ok(Exit::Wrong.into());
        }
        let mut words = Words(client.round(), &status).to_string();
        for own in statuses.iter().flatten() {
            for loss in losses(own) {
                words += &format!("  {} says: {loss}\n", node_name(client.round(), own.node));
            }
        }
        words += &unconfirming(client.round(), &status, &statuses);
        let unauthenticated =
            statuses.iter().flatten().filter(|own| own.time_unauthenticated).count();
        if unauthenticated > 0 && status.stage <= Stage::Embargoed {
            words += &format!(
                "  The time is not authenticated on {unauthenticated} of the nodes; `--nodes` names them.\n"
            );
        }
        if words != last {
            args.output.print(&status, &words)?;
            last = words;
        }
        if status.stage == Stage::Aborted {
            return Ok(Exit::Aborted.into());
        }
        if until.is_none_or(|until| status.stage >= until) {
            return Ok(ExitCode::SUCCESS);
        }
    }
}

/// What a node says that it has lost, has kept too long, or cannot reach. The overview would not show it.
fn losses(status: &Status) -> impl Iterator<Item = String> {
    let secret = status.lost_secret.then(|| LOST_SECRET.to_owned());
    let overdue = status.secret_overdue.then(|| SECRET_OVERDUE.to_owned());
    let unreached = status.own_call_failed.then(|| OWN_CALL_FAILED.to_owned());
    secret
        .into_iter()
        .chain(unreached)
        .chain(status.lost_blobs.as_ref().map(|lost| excerpt(&lost.message)))
        .chain(overdue)
}

fn report_fork(round: &Round, node: NodeId, fork: &Fork, output: Output) -> Result<()> {
    let url = round.node(node).map(|node| format!("{}/v1/fork", node.url)).unwrap_or_default();
    let words = format!(
        "THE BOARD HAS FORKED at block {}: a quorum signed each of two blocks that conflict. Receipts \
         may not hold, and nodes that know of it decrypt nothing more. Announce no result, and keep \
         the evidence, which has been checked: {}",
        fork.height(),
        printable(&url),
    );
    output.print(json!({"forked_at": fork.height(), "evidence": url}), words)
}

async fn list_nodes(client: &Client, output: Output) -> Result<ExitCode> {
    let statuses = client.statuses().await;
    let cast = Terms::of(client.round().manifest()).cast;
    for (node, status) in client.round().nodes().zip(&statuses) {
        let name = node_name(client.round(), node);
        match status {
            Ok(status) => {
                let Status { height, inputs, stage, .. } = status;
                let ready = match status {
                    Status { ready: true, .. } => "healthy".to_owned(),
                    Status { clock_error_ms: Some(ms), .. } => {
                        format!("ITS CLOCK IS OFF by {ms:+} ms")
                    }
                    Status { stalled: Some(stalled), .. } => {
                        format!("NO BLOCK for {} s", stalled.for_ms / 1000)
                    }
                    Status { caught_up: true, .. } => "NOT READY".to_owned(),
                    _ => "catching up".to_owned(),
                };
                let record = match &status.mirror {
                    Mirror::Partial => String::new(),
                    Mirror::AnswersVerified => ", has verified the answers".into(),
                    Mirror::Complete => ", holds the record".into(),
                    Mirror::Verified => ", has verified the record".into(),
                    Mirror::Refuted(why) => format!(", REFUTES the record: {}", excerpt(why)),
                };
                let overload = status.turned_away.last().map_or(String::new(), |spell| {
                    let what =
                        if spell.overloaded { "OVERLOADED" } else { "dropped some connections" };
                    format!(", {what} until {}", utc(spell.until_ms))
                });
                let wait = status
                    .kept_waiting_ms
                    .map(|ms| format!(", kept callers waiting until {}", utc(ms)));
                let time = if status.time_unauthenticated {
                    ", its time is not authenticated"
                } else {
                    ""
                };
                let wait = wait.unwrap_or_default();
                let stage = stage_name(*stage);
                let mut words = format!(
                    "{name}: {ready}, {stage}, block {height}, {inputs} {cast}{record}{overload}{wait}{time}"
                );
                for loss in losses(status) {
                    words += &format!("\n  {loss}");
                }
                output.print(status, words)?;
            }
            Err(fault) => {
                let json = json!({"node": node, "error": fault.to_string()});
                output.print(json, format!("{name}: {fault}"))?;
            }
        }
    }
    Ok(if statuses.iter().all(Result::is_ok) {
        ExitCode::SUCCESS
    } else {
        Exit::Unavailable.into()
    })
}

struct Words<'a>(&'a Round, &'a Status);

impl fmt::Display for Words<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self(round, status) = *self;
        let (manifest, times) = (round.manifest(), round.manifest().times);
        let cast = Terms::of(manifest).cast;
        let (cutoff_ms, speaker) = (status.cutoff_ms, node_name(round, status.node));
        write!(f, "{}: {}", printable(&manifest.title), stage_name(status.stage))?;
        match status.stage {
            Stage::KeyGeneration | Stage::Ready => writeln!(f, "; opens {}", utc(times.open_ms))?,
            Stage::Intake => {
                let Status { inputs, electorate, .. } = *status;
                let (turnout, cutoff) = (percent(inputs.into(), electorate.into()), utc(cutoff_ms));
                let close = utc(status.close_ms(&times));
                writeln!(
                    f,
                    "; {inputs} {cast}, or {turnout} of {electorate}; close {close}; cutoff {cutoff}"
                )?;
                write_shortfall(f, round, status)?;
            }
            _ => writeln!(f, "; {} of {} members took part", status.inputs, status.electorate)?,
        }
        if times.reveal_ms > cutoff_ms && status.stage <= Stage::Embargoed {
            let due = utc(times.reveal_ms);
            writeln!(f, "  The result is due {due}. Nothing is decrypted before then.")?;
        }
        if let Some(extension) = &status.extension {
            let signers = node_names(round, extension.signatures.iter().map(|it| it.server));
            writeln!(f, "  The cutoff was extended to {} by {signers}.", utc(cutoff_ms))?;
        }
        if matches!(status.stage, Stage::AnswersPublished | Stage::Published) {
            match &status.mirror {
                Mirror::Verified => writeln!(f, "  Node {} has verified the result.", status.node)?,
                Mirror::AnswersVerified => writeln!(
                    f,
                    "  Node {} has verified the answers, and not yet the comments.",
                    status.node
                )?,
                Mirror::Refuted(why) => {
                    writeln!(f, "  {speaker} says that the result is REFUTED: {}", excerpt(why))?
                }
                _ => writeln!(
                    f,
                    "  The result is provisional: node {} has not verified it yet.",
                    status.node
                )?,
            }
        }
        if !status.batches.is_empty() {
            writeln!(f, "  Who did each step, says {speaker} (* took it over, ? is under way):")?;
        }
        for batch in &status.batches {
            let number = batch.batch.0;
            let steps: String = batch.steps.iter().map(cell).collect();
            let end = if batch.dealt_on {
                "dealt on".to_owned()
            } else {
                format!("output {}", cell(&batch.output))
            };
            writeln!(f, "  batch {number:>3} {steps} {}", end.trim_end())?;
        }
        if let Some(stalled) = &status.stalled {
            writeln!(f, "  NO PROGRESS, says {speaker}: {}", excerpt(&stalled.message))?;
            if status.height == 0 && status.stage == Stage::KeyGeneration && !stalled.for_good {
                writeln!(f, "  That is normal until enough bodies have approved the round.")?;
            }
        }
        // Do not list the absent nodes again if the message about a stalled board names them.
        let is_named = status.stalled.as_ref().is_some_and(|stalled| !stalled.nodes.is_empty());
        if let Some(waiting) = status.waiting.as_ref().filter(|_| !is_named) {
            writeln!(f, "  {speaker} says that it is {}", excerpt(&waiting.message))?;
        }
        for spell in status.turned_away.iter().filter(|spell| spell.overloaded) {
            let (from, until) = (utc(spell.from_ms), utc(spell.until_ms));
            writeln!(
                f,
                "  OVERLOADED: from {from} to {until}, node {} turned away {} ballots and {} unread connections.",
                status.node, spell.ballots, spell.connections
            )?;
        }
        if !status.absent.is_empty() {
            writeln!(
                f,
                "  Not heard from, says {speaker}: {}",
                node_names(round, status.absent.iter().copied())
            )?;
        }
        for blob in &status.missing {
            let outlook = if status.key_retired {
                "The key is retired, so if nobody has a copy, the record is lost for good."
            } else {
                "If no node serves it within ten minutes, its track is mixed again."
            };
            writeln!(f, "  MISSING: blobs/{blob}. {outlook}")?;
        }
        for candidate in &status.withdrawn {
            if let Some(election) = candidate.election(&round.manifest().form)
                && let Some(option) = election.options.get(usize::from(candidate.option))
            {
                let place = candidate.constituency.map(|id| {
                    format!(" in {}", parmix_office::result::declare::names(round, &[id]))
                });
                let place = printable(&place.unwrap_or_default());
                writeln!(
                    f,
                    "{} has withdrawn from \"{}\"{place}.",
                    printable(&option.title),
                    printable(&election.title)
                )?;
            }
        }
        for remix in &status.remixes {
            let signers = node_names(round, remix.servers.iter().copied());
            writeln!(
                f,
                "  The {} were sent to be mixed again by {signers}: the {} was lost.",
                remix.track, remix.task
            )?;
        }
        if status.remixing {
            writeln!(
                f,
                "  A REMIX IS UNDER WAY. Any earlier result stands. Do not retire the round yet."
            )?;
        }
        for differ in &status.tallies_differ {
            let [earlier, later] = [&differ.signers, &differ.later_signers]
                .map(|it| node_names(round, it.iter().copied()));
            writeln!(
                f,
                "  THE TALLIES DIFFER: {earlier} signed other totals of the {} than {later} did after the remix.",
                differ.track
            )?;
        }
        for blame in &status.blamed {
            writeln!(f, "  Blamed: {} {}", node_name(round, blame.server), blame.evidence)?;
        }
        if !status.abort_requests.is_empty() {
            let askers = node_names(round, status.abort_requests.iter().copied());
            writeln!(f, "  Asking to abort: {askers}")?;
        }
        for notice in &status.gave_up {
            let (who, why) = (node_name(round, notice.server), printable(&notice.body.reason));
            writeln!(f, "  {who} has given up: {why}")?;
        }
        Ok(())
    }
}

/// How far the turnout is from the least with which the round does not abort.
fn write_shortfall(f: &mut fmt::Formatter<'_>, round: &Round, status: &Status) -> fmt::Result {
    match shortfall::in_words(round, &status.shortfalls) {
        Some(lacks) => writeln!(f, "  Without more ballots, the round aborts. {lacks}."),
        None => shortfall::local_warning(round, &status.shortfalls)
            .map_or(Ok(()), |warning| writeln!(f, "  {warning}")),
    }
}

fn cell(task: &TaskStatus) -> String {
    match task.accepted {
        Some(by) if task.first_choice.is_some_and(|first| first != by) => format!("{by:>2}* "),
        Some(by) => format!("{by:>2}  "),
        None if task.due => " ?  ".into(),
        None => " .  ".into(),
    }
}

pub(super) fn stage_name(stage: Stage) -> String {
    json!(stage).as_str().unwrap_or_default().replace('-', " ")
}

fn stage(name: &str) -> serde_json::Result<Stage> {
    serde_json::from_value(name.into())
}
