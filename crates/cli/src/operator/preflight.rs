//! `parmix preflight`: checks a node's machine, its settings and its rounds, while there is time to
//! mend them.

use std::{
    fs,
    io::ErrorKind,
    num::NonZeroU32,
    os::unix::fs::MetadataExt,
    path::Path,
    process::ExitCode,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::join_all;
use indicatif::HumanBytes;
use parmix_api::host::Trouble;
use parmix_budget::{
    memory::{Budget, most_bytes_of_changes},
    needs::{Needs, with_slack},
};
use parmix_client::{Client, FederationClient, Hosts, Options, printable};
use parmix_crypto::{
    BatchId, MemberId, PublicKey, RoundSecret, ServerId, Step, shuffle, submission,
};
use parmix_port::{
    capacity::{self, Capacity, Machine},
    tls::{Certificate, Validity},
};
use parmix_protocol::{
    Roll, Round, Stage, Submission,
    chain::NodeId,
    federation::{Document, Kind},
    register::Standing,
};
use parmix_record::Size;
use parmix_server::{
    MOST_IO_THREADS, check_time,
    folder::{
        Folder, FolderError, ItemFolder, Joined, Listen, Membership, RoundFolder, RoundState,
        Settings,
    },
    is_trial,
};
use parmix_system::{
    durable::{free_bytes, write_durably},
    unix_ms,
};
use rustix::process::{Resource, getrlimit};
use serde::Serialize;
use tokio::{net::lookup_host, time::timeout};

use super::{
    place::{NodeDir, in_one_line},
    rounds::on_the_board,
};
use crate::{
    exit::Exit,
    output::{Output, utc},
};

const WAIT: Duration = Duration::from_secs(3);
/// Long enough for the system to give up on two resolvers, and ask a third.
const LOOK_UP_WAIT: Duration = Duration::from_secs(20);
const SAMPLE_ROWS: usize = 4096;
const SLOW_SYNC: Duration = Duration::from_millis(50);
const SLOW_MIX_S: f64 = 600.0;
/// 2.4 million members peak at about 500 a second.
const ENOUGH_MEMBERS_PER_SECOND: f64 = 500.0;
/// For the logs, the changes to the roll, and whatever else does not follow the turnout.
const SPARE_BYTES: u64 = 1 << 30;
const ENOUGH_FILES: u64 = 16_384;
/// The least memory in which a server has played its part in a round of so many ballots. The estimate of a node's peak is
/// lower, since its caches shrink to fit, but it leaves the system nothing for the roll and the indexes.
const MEASURED_MEMORY: (u64, u64) = (2 << 30, 12_000_000);
/// A round's tolerance for clocks, unless its organiser sets another.
const USUAL_TOLERANCE_MS: u64 = 500;
const HAS_JOURNAL: &str = "the node has the record of its own votes";
const NO_JOURNAL: &str = "the node was restored, or has lost the record of its votes";
const NEEDS_JOURNALS: &str = "it can vote only if about two thirds of the nodes have kept theirs";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeDir,
    /// The most ballots that you expect in a round [default: the whole roll]
    #[arg(long, value_name = "BALLOTS")]
    turnout: Option<NonZeroU32>,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Grade {
    Ok,
    Warn,
    Fail,
}

/// A longer manifest limits the members a second more than all else that they are sent.
const LONG_MANIFEST_BYTES: u64 = 16 << 10;

/// The turnout that the operator plans for.
#[derive(Clone, Copy)]
struct Turnout(Option<NonZeroU32>);

impl Turnout {
    fn of(self, round: &Round) -> u32 {
        let slots = round.manifest().members + round.manifest().issuing.late_members;
        self.0.map_or(slots, |ballots| slots.min(ballots.get()))
    }

    fn in_words(self, round: &Round) -> String {
        self.0.map_or("a full turnout".into(), |_| format!("a turnout of {}", self.of(round)))
    }
}

type Finding = (Grade, String);

#[derive(Serialize)]
struct Line {
    check: &'static str,
    grade: Grade,
    detail: String,
}

pub async fn run(args: Args) -> Result<ExitCode> {
    let folder = args.node.folder();
    let (membership, settings) = (folder.membership()?, folder.settings()?);
    let running = match folder.lock() {
        Err(FolderError::InUse(_)) => true,
        locked => locked.map(|_| false)?,
    };
    let mut findings = vec![
        ("ports", if running { public_url(&membership).await } else { Ok(ports(&settings)) }),
        ("tls", tls(&folder, &settings).await),
        ("peers", Ok(peers(&membership, &settings).await)),
        ("sync", sync(&folder)),
        ("files", Ok(open_files())),
        ("time", Ok(time_source(&membership, &settings))),
        ("members", members(&folder, &membership, &settings).await),
    ];
    findings.push(("clock", clock(&folder, &membership).await));
    if running {
        findings.extend(troubles(&membership).await?.into_iter().map(|it| ("ready", Ok(it))));
    }
    for series in folder.items()?.iter().filter(|item| item.kind() == Kind::Series) {
        match of_series(&folder, series, Turnout(args.turnout)).await {
            Ok(more) => findings.extend(more),
            Err(error) => findings.push(("series", Err(error))),
        }
    }
    for round in folder.rounds()? {
        // Whether such a round matters is for the node to say, which hears its peers.
        if round.state() == RoundState::Proposed
            && !round.was_approved()?
            && matches!(round.check_secret(), Err(FolderError::NoSecret))
        {
            let fact =
                format!("this node lacks the secret of the proposed round {:.12}", round.id());
            let advice = "if it is to be held, restore its backup, or ask for a new proposal";
            findings.push(("secrets", Ok((Grade::Warn, format!("{fact}; {advice}")))));
            continue;
        }
        if matches!(round.state(), RoundState::Proposed | RoundState::Approved) {
            match of_round(&folder, &round, Turnout(args.turnout)).await {
                Ok(more) => findings.extend(more),
                Err(error) => findings.push(("round", Err(error))),
            }
        } else if round.state() == RoundState::Fetching
            && round.is_approved()
            && !round.is_retired()
        {
            findings.push(("round", Ok(unfetched(&round, running))));
        }
    }
    let mut code = ExitCode::SUCCESS;
    for (check, finding) in findings {
        let (grade, detail) = finding.unwrap_or_else(|error| (Grade::Fail, format!("{error:#}")));
        let label = match grade {
            Grade::Ok => "ok",
            Grade::Warn => "WARN",
            Grade::Fail => {
                code = Exit::Wrong.into();
                "FAIL"
            }
        };
        let words = format!("{label:<5} {check:<8} {detail}");
        args.output.print(Line { check, grade, detail }, words)?;
    }
    Ok(code)
}

/// Why the running node is not ready, in its own words. `ports` tells of a node that does not answer.
async fn troubles(node: &Membership) -> Result<Vec<Finding>> {
    let hosts = Hosts::new(node.federation.nodes.iter().map(|node| &node.url))?;
    let troubles = hosts.status(node.me).await.map(|status| status.troubles).unwrap_or_default();
    let finding = |Trouble { message, needs_operator }| {
        (if needs_operator { Grade::Fail } else { Grade::Warn }, printable(&message))
    };
    Ok(troubles.into_iter().map(finding).collect())
}

async fn of_round(
    host: &Folder,
    folder: &RoundFolder,
    turnout: Turnout,
) -> Result<[(&'static str, Result<Finding>); 7]> {
    let node = folder.read()?;
    let client = Client::new(node.round.clone(), vec![], Options::default())?;
    Ok([
        ("round", Ok((Grade::Ok, in_one_line(folder)))),
        ("secrets", Ok(secrets(folder, &node))),
        ("journal", journal(folder, &node, &client).await),
        ("space", space(host, folder, &node, turnout).await),
        ("memory", memory_on(host, &node.round, turnout)),
        ("link", Ok(link(&node.round, &node.settings, turnout))),
        ("speed", speed(&node.round, node.me, &node.settings, turnout)),
    ])
}

/// Checks a meeting that may yet hold votes, by a vote with one motion.
async fn of_series(
    host: &Folder,
    item: &ItemFolder,
    turnout: Turnout,
) -> Result<Vec<(&'static str, Result<Finding>)>> {
    if !is_ahead(item) {
        return Ok(Vec::new());
    }
    if on_the_board(host, item).await.is_some_and(Standing::is_final) {
        return Ok(Vec::new());
    }
    let Document::Series(series) = item.document()? else { return Ok(Vec::new()) };
    let (round, settings) = (Round::new(series.file().smallest_round())?, host.settings()?);
    let has_journal = round.manifest().register.map(|id| host.register(id).has_journal());
    let journal = if has_journal.transpose()? == Some(true) {
        (Grade::Ok, HAS_JOURNAL.into())
    } else {
        (Grade::Warn, format!("{NO_JOURNAL}; {NEEDS_JOURNALS}"))
    };
    let (free, votes) = (free_bytes(item.path())?, series.file().most_rounds);
    let each = Needs::of(&round, turnout.of(&round)).with_record();
    let all = each * u64::from(votes) + SPARE_BYTES;
    let fact = format!(
        "{} free; at {} all {votes} votes need {}",
        HumanBytes(free),
        turnout.in_words(&round),
        HumanBytes(all)
    );
    let otherwise = if free < each + SPARE_BYTES { Grade::Fail } else { Grade::Warn };
    Ok(vec![
        ("series", Ok((Grade::Ok, in_one_line(item)))),
        ("journal", Ok(journal)),
        ("space", Ok(grade(free >= all, otherwise, fact, "make room"))),
        ("memory", memory_on(host, &round, turnout)),
        ("link", Ok(link(&round, &settings, turnout))),
        ("speed", speed(&round, host.membership()?.me, &settings, turnout)),
    ])
}

/// Whether a round or a series is proposed or approved here, and its last moment has not passed.
fn is_ahead(item: &ItemFolder) -> bool {
    matches!(item.state(), RoundState::Proposed | RoundState::Approved)
        && item.proposal().is_none_or(|it| unix_ms() <= it.terms.until_ms)
}

/// A restored node has approved a round, and has yet to get its manifest and its roll.
fn unfetched(folder: &RoundFolder, is_running: bool) -> Finding {
    let fact = format!("round {:.12} lacks its manifest or its roll, and cannot run", folder.id());
    if is_running {
        (
            Grade::Fail,
            format!(
                "{fact}; if that lasts, check `peers`, and that this node is in the round's federation"
            ),
        )
    } else {
        (Grade::Warn, format!("{fact}; start the node, which fetches them"))
    }
}

/// A finding: just `fact` if the check passed, and otherwise `fact` with advice.
fn grade(is_well: bool, otherwise: Grade, fact: String, advice: &str) -> Finding {
    if is_well { (Grade::Ok, fact) } else { (otherwise, format!("{fact}; {advice}")) }
}

fn time_source(node: &Membership, settings: &Settings) -> Finding {
    let nodes = node.federation.nodes.iter().map(|node| (&*node.board, &*node.url));
    match check_time(settings) {
        Ok(fact) => (Grade::Ok, fact),
        Err(_) if is_trial(nodes) => (
            Grade::Warn,
            "the time is not authenticated, which only a trial on one machine can do without"
                .into(),
        ),
        Err(fault) => (Grade::Fail, fault.to_string()),
    }
}

fn secrets(folder: &RoundFolder, node: &Joined) -> Finding {
    if let Err(error) = folder.check_secret() {
        let mut advice = match error {
            FolderError::NoSecret => {
                "the round secret is lost; restore the round's backup".to_owned()
            }
            error => error.to_string(),
        };
        // A restored node hears again of the rounds of the last week, also of those that have ended.
        if !folder.is_approved() && unix_ms() > node.round.manifest().times.cutoff_ms {
            advice += &format!(
                ", or if the round has ended, drop it with `parmix retire --round {:.12} --remove`",
                folder.id()
            );
        }
        return (Grade::Fail, advice);
    }
    (Grade::Ok, format!("they match the manifest of round {:.12}", node.round.id()))
}

/// A node without its journal votes only once its peers have shown that this is safe.
async fn journal(folder: &RoundFolder, node: &Joined, client: &Client) -> Result<Finding> {
    let Some(register) = folder.register() else {
        return Ok((Grade::Ok, "a round of version 3 is only served, and needs none".into()));
    };
    if register.has_journal()? {
        return Ok((Grade::Ok, HAS_JOURNAL.into()));
    }
    let probes = node.round.nodes().map(|id| timeout(WAIT, client.status(id)));
    let statuses = Vec::from_iter(join_all(probes).await.into_iter().flatten().flatten());
    let has_started = statuses.iter().any(|it| it.height > 0);
    let mut stalls = statuses.iter().filter_map(|it| it.stalled.as_ref());
    let open_ms = node.round.manifest().times.open_ms;
    let (grade, advice) = if let Some(stalled) = stalls.find(|it| it.for_good) {
        (Grade::Fail, format!("a node says that {}", parmix_client::excerpt(&stalled.message)))
    } else if has_started {
        (Grade::Warn, NEEDS_JOURNALS.to_owned())
    } else if unix_ms() < open_ms {
        (Grade::Warn, format!("start it before the round opens, at {}", utc(open_ms)))
    } else {
        let advice = "the opening has passed and no node shows a block, so it may never vote; \
                      start it all the same, and tell the organiser";
        (Grade::Fail, advice.to_owned())
    };
    Ok((grade, format!("{NO_JOURNAL}; {advice}")))
}

fn ports(settings: &Settings) -> Finding {
    let Listen { board, blobs, http } = settings.listen;
    for address in [board, blobs, http] {
        match parmix_system::listen(address, 1) {
            Ok(_) => {}
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return (
                    Grade::Warn,
                    format!("{address} needs the rights that the systemd unit gives"),
                );
            }
            Err(error) => return (Grade::Fail, format!("cannot listen on {address}: {error}")),
        }
    }
    (Grade::Ok, format!("{board}, {blobs} and {http} are free"))
}

async fn public_url(node: &Membership) -> Result<Finding> {
    Ok(match FederationClient::new(&node.federation)?.probe(node.me).await {
        Ok(()) => (Grade::Ok, "the node is running, and answers at its public URL".into()),
        Err(fault) => (Grade::Fail, format!("the node is running, but its public URL {fault}")),
    })
}

async fn tls(folder: &Folder, settings: &Settings) -> Result<Finding> {
    let url = folder.identity()?.url;
    let is_https = url.starts_with("https:");
    let behind_proxy = settings.listen.http.ip().is_loopback();
    Ok(match &settings.tls {
        Some(_) if !is_https => (Grade::Fail, "there is a certificate, but the URL is http".into()),
        Some(tls) => {
            let stored = Certificate::load(folder.path(), tls)?.validity();
            let usable = stored.filter(|it| (it.from_ms..it.until_ms).contains(&unix_ms()));
            match served_certificate(&url).await.filter(|&served| Some(served) != stored) {
                Some(served) if usable.is_some_and(|it| it.until_ms > served.until_ms) => {
                    let (grade, words) = certificate(Some(served), unix_ms());
                    let advice = "That is the one in use, and the node has a later one on its disk; reload it";
                    (grade, format!("{words}. {advice}"))
                }
                Some(_) => {
                    let (grade, words) = certificate(stored, unix_ms());
                    let fact = "That is the one on the disk, which the node would take at its next start; it now serves another";
                    (grade, format!("{words}. {fact}"))
                }
                None => certificate(stored, unix_ms()),
            }
        }
        None if is_https && behind_proxy && settings.port.proxies.is_empty() => {
            let advice =
                "left to a proxy; name it in `port.proxies`, or all members count as one address";
            (Grade::Warn, advice.into())
        }
        None if is_https && !settings.port.proxies.is_empty() => (
            Grade::Ok,
            "left to a proxy, which the node must be able to call at its public URL".into(),
        ),
        None => (Grade::Warn, "there is no certificate; see `parmix init --help`".into()),
    })
}

/// The certificate that members get at `url`. If no handshake succeeds, the check of the ports says so.
async fn served_certificate(url: &str) -> Option<Validity> {
    let http = reqwest::Client::builder().no_proxy().tls_info(true).timeout(WAIT).build().ok()?;
    let response = http.get(format!("{url}/healthz")).send().await.ok()?;
    Validity::of(response.extensions().get::<reqwest::tls::TlsInfo>()?.peer_certificate()?).ok()
}

fn certificate(validity: Option<Validity>, now_ms: u64) -> Finding {
    let Some(validity) = validity else {
        return (Grade::Warn, "no certificate yet; once the node runs, its log says why".into());
    };
    let (start, end) = (utc(validity.from_ms), utc(validity.until_ms));
    if now_ms < validity.from_ms {
        let advice = "use one that is valid now, or check this machine's clock";
        return (Grade::Fail, format!("the certificate is not valid before {start}; {advice}"));
    }
    if now_ms >= validity.until_ms {
        return (Grade::Fail, format!("the certificate expired on {end}; renew it"));
    }
    let fact = format!("the certificate is valid until {end}");
    grade(now_ms < validity.renew_at_ms(), Grade::Warn, fact, "it should have been renewed by now")
}

/// What came of calling one of another node's ports, from the best to the worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Call {
    Answered,
    SlowName,
    Unanswered,
    NoName,
}

async fn peers(node: &Membership, settings: &Settings) -> Finding {
    let others = node.federation.numbered().filter(|&(id, _)| id != node.me);
    let probes = others.map(|(id, peer)| async move {
        let moved = settings.peers.get(&id).map(|moved| (&moved.board, &moved.blobs));
        let (board, blobs) = moved.unwrap_or((&peer.board, &peer.blobs));
        let (board, blobs) = tokio::join!(call(board), call(blobs));
        (board.max(blobs), format!("{} (node {id})", printable(&peer.name)))
    });
    let (calls, mut troubles) = (join_all(probes).await, Vec::new());
    for (outcome, trouble, advice) in [
        (Call::Unanswered, "cannot reach", "if they are running, check both firewalls"),
        (
            Call::NoName,
            "cannot look up the name of",
            "check /etc/resolv.conf, and their name servers",
        ),
        (Call::SlowName, "it takes seconds to look up the name of", "check /etc/resolv.conf"),
    ] {
        let names = Vec::from_iter(calls.iter().filter(|it| it.0 == outcome).map(|it| &*it.1));
        if !names.is_empty() {
            troubles.push(format!("{trouble} {}; {advice}", names.join(", ")));
        }
    }
    if troubles.is_empty() {
        return (Grade::Ok, "every other node takes connections on both ports".into());
    }
    (Grade::Warn, troubles.join(". Also, "))
}

/// The look-up has a time limit of its own, so that a slow resolver is not taken for a firewall.
async fn call(address: &str) -> Call {
    let began = Instant::now();
    let Ok(Ok(found)) = timeout(LOOK_UP_WAIT, lookup_host(address)).await else {
        return Call::NoName;
    };
    let (is_slow, found) = (began.elapsed() > WAIT, Vec::from_iter(found));
    match timeout(WAIT, parmix_server::connect_to_any(found)).await {
        Ok(Ok(_)) if is_slow => Call::SlowName,
        Ok(Ok(_)) => Call::Answered,
        _ => Call::Unanswered,
    }
}

/// Compares with the median of the other nodes' clocks, which a minority cannot move far.
async fn clock(folder: &Folder, node: &Membership) -> Result<Finding> {
    let offsets = super::clock::offsets(node).await?;
    let Some(ahead) = offsets.get(offsets.len() / 2) else {
        return Ok((Grade::Warn, "no other node answers yet; check again when they run".into()));
    };
    let fact = format!("{ahead:+} ms from the median of {} other nodes", offsets.len());
    let tolerance = |item: &ItemFolder| Some(item.document().ok()?.manifest()?.times.tolerance_ms);
    let strictest =
        folder.items()?.iter().filter(|it| !it.is_retired()).filter_map(tolerance).min();
    let allowed = strictest.unwrap_or(USUAL_TOLERANCE_MS) / 2;
    Ok(grade(ahead.unsigned_abs() <= allowed.into(), Grade::Fail, fact, "turn on NTP, with NTS"))
}

/// All rounds share one disk, so it must also have room for each other round that is approved and has not ended.
async fn space(
    host: &Folder,
    folder: &RoundFolder,
    node: &Joined,
    turnout: Turnout,
) -> Result<Finding> {
    let mut beside = Space::default();
    for other in host.rounds()? {
        let is_corrected = host.is_corrected(other.digest())?;
        if other.id() != folder.id() && other.state() == RoundState::Approved && !is_corrected {
            // A round that cannot be read fails its own check.
            let more = still_needed(&other, turnout).await.unwrap_or_default();
            beside.least += more.least;
            beside.ample += more.ample;
        }
    }
    let (free, Space { least, with_record, ample, what }) =
        (free_bytes(folder.path())?, still_needed(folder, turnout).await?);
    let [has, needs, copying, safe] = [free, least, with_record, ample].map(HumanBytes);
    if least == 0 {
        let fact = format!("{has} free; {what} needs {copying}");
        return Ok(grade(free >= with_record + beside.least, Grade::Warn, fact, "make room"));
    }
    let mut fact = format!(
        "{has} free; {what} needs {needs} more, {copying} with a copy of the record, and {safe} if servers fail or lie"
    );
    if beside.least > 0 {
        fact += &format!("; the other rounds need {}", HumanBytes(beside.least));
    }
    if free < least + beside.least {
        return Ok((
            Grade::Fail,
            format!("{fact}; make room, or give the `--turnout` that you expect"),
        ));
    }
    let advice = if node.settings.mirror && free < with_record + beside.least {
        "this node will neither copy nor verify the record until it has room"
    } else {
        "make room if you can"
    };
    Ok(grade(free >= ample + beside.ample, Grade::Warn, fact, advice))
}

/// What a round may yet add to the disk.
#[derive(Default)]
struct Space {
    least: u64,
    with_record: u64,
    ample: u64,
    what: String,
}

async fn still_needed(folder: &RoundFolder, turnout: Turnout) -> Result<Space> {
    let round = Arc::new(folder.manifest()?);
    let client = Client::new(round.clone(), vec![], Options::default())?;
    let status = timeout(WAIT, client.overview()).await.ok().and_then(Result::ok);
    if let Some(ended) = status.as_ref().filter(|status| status.stage >= Stage::Published) {
        // The node may still be copying the record.
        let held = bytes_in(&folder.data_dir().join("blobs"));
        let rest = Needs::of(&round, ended.inputs).record_blobs.saturating_sub(held);
        let rest = with_slack(rest);
        return Ok(Space {
            least: 0,
            with_record: rest,
            ample: rest,
            what: "the rest of the record".into(),
        });
    }
    // The roll and the ballots so far are in the register's folder, among those of its other rounds.
    let ballots =
        status.map_or(0, |status| u64::from(status.inputs)) * Submission::len(&round) as u64;
    let stored = Roll::file_len(&round) + ballots + bytes_in(&folder.data_dir());
    let more = |all: u64| all.saturating_sub(stored) + SPARE_BYTES;
    let needs = Needs::of(&round, turnout.of(&round));
    Ok(Space {
        least: more(needs.common + needs.own_blobs),
        with_record: more(needs.with_record()),
        // Takeovers, a remix, or what liars offer can make as many shuffles again.
        ample: more(needs.with_record() + needs.own_blobs + needs.record_blobs),
        what: turnout.in_words(&round),
    })
}

/// A file that goes while a running node's folder is read counts as empty.
fn bytes_in(dir: &Path) -> u64 {
    let mut bytes = 0;
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let Ok(metadata) = entry.metadata() else { continue };
        // Some files have holes, which take their space later.
        bytes += if metadata.is_dir() { bytes_in(&entry.path()) } else { 512 * metadata.blocks() };
    }
    bytes
}

/// All rounds share one process, so it must also have room for each other round that is approved and not retired.
fn memory_on(host: &Folder, round: &Round, turnout: Turnout) -> Result<Finding> {
    let mut others = Vec::new();
    for other in host.rounds()? {
        if other.state() != RoundState::Approved || host.is_corrected(other.digest())? {
            continue;
        }
        // A round that cannot be read fails its own check.
        let Ok(other) = other.manifest() else { continue };
        let follows = round.manifest().follows;
        if other.id() != round.id() && Some(other.id()) != follows {
            others.push(other);
        }
    }
    Ok(memory(round, &others, Budget::new(host.settings()?.memory_mib), turnout))
}

fn memory(round: &Round, others: &[Round], budget: Budget, turnout: Turnout) -> Finding {
    let others = Vec::from_iter(others.iter().map(|other| (other, turnout.of(other))));
    let (has, alone) = (budget.bytes(), budget.peak_up_to(round, turnout.of(round)));
    let needs = budget.peak_beside(round, turnout.of(round), &others);
    let (what, for_changes) = (turnout.in_words(round), most_bytes_of_changes(round));
    let mut fact =
        format!("the node may use {}; {what} needs up to {}", HumanBytes(has), HumanBytes(needs));
    if needs >= alone + (1 << 20) {
        fact += &format!(", of which {} for the node's other rounds", HumanBytes(needs - alone));
    }
    if has < needs {
        let advice = "add memory, ask the organiser for smaller batches or another date, or give the `--turnout` that you expect";
        return (Grade::Fail, format!("{fact}; {advice}"));
    }
    let (bytes, ballots) = MEASURED_MEMORY;
    let measured = bytes * ballots.min(turnout.of(round).into()) / ballots;
    if has < measured {
        let advice = format!(
            "add memory, since no round of this size has been measured with under {} for the node, which takes a machine of {}",
            HumanBytes(measured),
            HumanBytes(measured / 2 * 3)
        );
        return (Grade::Warn, format!("{fact}; {advice}"));
    }
    fact += &format!(
        ", and {} more if the roll is changed as often as it may be",
        HumanBytes(for_changes)
    );
    grade(
        has >= needs + for_changes,
        Grade::Warn,
        fact,
        "add memory, or ask the organiser to allow fewer changes",
    )
}

fn link(round: &Round, settings: &Settings, turnout: Turnout) -> Finding {
    let Needs { board_received, mix_received: [first, rest], .. } =
        Needs::of(round, turnout.of(round));
    let late = rest + (first as f64 * late_share(round)) as u64;
    let [ballots, mix] = [board_received, first + rest].map(HumanBytes);
    let mut fact = format!(
        "at {} a server receives {ballots} of ballots, and {mix} for an equal part of the mix; \
         at 100 Mbit/s that takes {} s after the cutoff",
        turnout.in_words(round),
        late.div_ceil(100_000_000 / 8)
    );
    let manifest_bytes = round.manifest().to_bytes().len() as u64;
    if manifest_bytes > LONG_MANIFEST_BYTES {
        let servers = round.server_count() - usize::from(round.manifest().tolerate);
        let rate = servers as u64 * u64::from(settings.port.readers_mbit_s.get()) * 1_000_000 / 8;
        fact += &format!(
            ". Unless this is its first vote, each ballot page fetches the manifest of {}: with this node's \
             `readers_mbit_s`, {servers} servers can give that to {} members a minute",
            HumanBytes(manifest_bytes),
            60 * rate / manifest_bytes
        );
    }
    (Grade::Ok, fact)
}

/// The share of phase one that waits for the cutoff, if ballots come evenly.
fn late_share(round: &Round) -> f64 {
    let times = round.manifest().times;
    let early_ms = times.early_seal_ms.saturating_sub(times.open_ms) as f64;
    // One early ballot in sixteen is held back.
    1.0 - early_ms / times.close_ms.saturating_sub(times.open_ms).max(1) as f64 * 15.0 / 16.0
}

fn sync(folder: &Folder) -> Result<Finding> {
    const WRITES: u32 = 10;
    let (dir, start) = (tempfile::tempdir_in(folder.path())?, Instant::now());
    (0..WRITES).try_for_each(|_| write_durably(&dir.path().join("probe"), &[0; 4096]))?;
    let each = start.elapsed() / WRITES;
    let fact = format!("a durable write takes {each:.1?}");
    Ok(grade(each < SLOW_SYNC, Grade::Warn, fact, "receipts will be slow; use an SSD"))
}

fn open_files() -> Finding {
    let limit = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let fact = format!("up to {limit} may be open");
    grade(limit >= ENOUGH_FILES, Grade::Warn, fact, "raise the limit, as the systemd unit does")
}

/// How many members a second a vote can have, as far as this node goes.
async fn members(folder: &Folder, node: &Membership, settings: &Settings) -> Result<Finding> {
    let certificate =
        settings.tls.as_ref().and_then(|tls| Certificate::load(folder.path(), tls).ok());
    let cores = std::thread::available_parallelism()?.get();
    let threads = settings.threads.unwrap_or(cores).clamp(1, cores.min(MOST_IO_THREADS));
    let (federation, path) = (&node.federation, folder.path().to_owned());
    let (servers, down) = (federation.server_count(), usize::from(federation.tolerate));
    let share = if node.me.index() < servers { 1.0 / (servers - down) as f64 } else { 0.0 };
    let nodes = federation.nodes.len();
    let measure =
        move || capacity::measure(Machine { certificate, threads, folder: &path, share, nodes });
    let Capacity { cores, disk, link } = tokio::task::spawn_blocking(measure).await??;
    let floods = if settings.port.proxies.is_empty() {
        "A flood of handshakes that outruns it at the close extends the vote, unless nginx is in front"
    } else {
        "Floods of handshakes fall on its proxy"
    };
    // Such a page follows the register at T + 1 servers.
    let connections = down + 1;
    let [by_cores, by_disk, by_link] =
        [cores, disk, link].map(|rate| (rate / 100.0).round() * 100.0);
    let fact = format!(
        "with {down} of the servers down, the vote can have about {by_cores} members a second by this machine's cores, \
         {by_disk} by its disk, and {by_link} by each 100 Mbit/s of its link. That is for one connection a member. \
         Where a chair can close the vote, a page takes {connections}: expect down to \
         1/{connections} of the figures for the cores and the link. \
         In a later vote on one register, the link takes two thirds as many. {floods}"
    );
    let advice = if disk < cores {
        "use an SSD"
    } else {
        "more cores would help, and so would a certificate with a P-256 key"
    };
    Ok(grade(cores.min(disk) >= ENOUGH_MEMBERS_PER_SECOND, Grade::Warn, fact, advice))
}

/// Times a small shuffle under a throwaway key, and scales it to this server's part of the mix.
fn speed(round: &Round, me: NodeId, settings: &Settings, turnout: Turnout) -> Result<Finding> {
    if round.as_server(me).is_none() {
        return Ok((Grade::Ok, "a witness mixes nothing".into()));
    }
    let secret = RoundSecret::from_bytes([0; 32]);
    let key = &PublicKey::stand_in(round.width())?;
    let plaintext = round.manifest().form.spoiled();
    let mut row = submission::encrypt(round.id(), key, MemberId(0), &plaintext, &[0; 32])?;
    row.truncate(round.ciphertext_len());
    let input = row.repeat(SAMPLE_ROWS);
    let slot =
        shuffle::Slot { round: round.id(), batch: BatchId(0), step: Step(0), server: ServerId(0) };

    let pool =
        rayon::ThreadPoolBuilder::new().num_threads(settings.threads.unwrap_or(0)).build()?;
    let (proving, checking) = pool.install(|| -> Result<_> {
        shuffle::prepare(key, SAMPLE_ROWS);
        let start = Instant::now();
        let shuffled = shuffle::shuffle(&slot, key, &secret, &input)?;
        let (proved, start) = (start.elapsed(), Instant::now());
        shuffle::verify(&slot, key, &input, &shuffled.output, &shuffled.proof)?;
        Ok((proved, start.elapsed()))
    })?;
    let (inputs, what) = (turnout.of(round), turnout.in_words(round));
    let steps = Size::phases(round, inputs) * round.threshold();
    let samples = steps as f64 * f64::from(inputs) / SAMPLE_ROWS as f64;
    let own_work = proving + checking * round.manifest().tolerate.into();
    let seconds = own_work.as_secs_f64() * samples / round.server_count() as f64;
    let late = seconds * (1.0 + late_share(round)) / 2.0;
    let (verifying, threads) = (checking.as_secs_f64() * samples, pool.current_num_threads());
    let fact = format!(
        "at {what} an equal part of the shuffles and checks takes about {seconds:.1} s on {threads} threads, \
         {late:.1} s of it after the cutoff, and checking everyone's {verifying:.0} s"
    );
    Ok(grade(late < SLOW_MIX_S, Grade::Warn, fact, "more cores would bring the result sooner"))
}

#[cfg(test)]
mod tests {
    use parmix_conformance::{Parties, Plan};
    use parmix_protocol::manifest::{Manifest, default_batch_rows};

    use super::*;

    fn memory_for(members: u32, ballots: u32, mib: u64) -> Finding {
        let plan = Plan { comment_bytes: 0, ..Plan::nine(1) };
        let mut manifest = Parties::new(plan).round.manifest().clone();
        manifest.batch_rows = default_batch_rows(&manifest.form, members, 9);
        let (min_inputs, assumed_known) = (members / 5 * 2, members / 4);
        let manifest = Manifest { members, min_inputs, assumed_known, min_cell: 100, ..manifest };
        let budget = Budget::new(Some(mib));
        memory(&Round::new(manifest).unwrap(), &[], budget, Turnout(NonZeroU32::new(ballots)))
    }

    #[test]
    fn twelve_million_ballots_ask_for_the_memory_that_was_measured_to_be_enough() {
        // A node takes three quarters of a machine of 2 GiB.
        let (grade, words) = memory_for(52_000_000, 12_000_000, 1536);
        assert!(grade == Grade::Warn && words.contains("a machine of 3.00 GiB"), "{words}");
        for (members, ballots, mib) in
            [(52_000_000, 12_000_000, 2048), (2_400_000, 2_400_000, 1024)]
        {
            let (grade, words) = memory_for(members, ballots, mib);
            assert!(grade == Grade::Ok, "{words}");
        }
    }
}
