//! `parmix verify`.

use std::{
    fmt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_budget::memory::Budget;
use parmix_client::{excerpt, printable};
use parmix_crypto::{Digest, RoundId};
use parmix_office::result::follow::{self, Followed, Keep, Request, verify_share_offline};
use parmix_protocol::{Receipt, Round, anonymity::Figures, chain::Extent, result::RoundResult};
use parmix_record::{Flaw, Known, Mixed, NotMixed, Share, TrackAnonymity, Verified, VerifiedShare};
use parmix_stv::Count;
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    declare::{self, Item},
    given_up,
    progress::ProgressDisplay,
    shares,
    words::Words,
};
use crate::{
    exit::Exit,
    files,
    output::Output,
    source::{Mirrors, RoundLocation, block_on},
    terminal::here,
    terms::Terms,
};

#[derive(clap::Args)]
#[command(after_help = "\
Exit codes:
  0  the record is right, whether the round was published or aborted
  1  it could not be checked, or claims another protocol version; do not rely on it
  3  the record is wrong, or the receipt's submission is not in it
  4  with --follow: the round stands still, and a majority of the servers has given it up
  5  the receipt's submission was not counted, because the round was aborted
  6  with --share: this share found no flaw, which is no verdict")]
pub struct Args {
    /// A record from `parmix fetch`, or with --follow the folder to write it into
    ///
    /// With --follow and no folder, each part is thrown away once it is checked. That needs far less disk, in
    /// TMPDIR or else /var/tmp.
    #[arg(required_unless_present_any = ["follow", "join"])]
    record: Option<PathBuf>,
    // Checks while the servers mix: 2.4 million ballots were verified 49 to 52 s after the cutoff,
    // against 203 to 211 s on an earlier commit that fetched first. Off, since it needs the nodes,
    // and waits as long as the round takes. Use it to audit a round that is still running. See
    // journal/following-a-round.md.
    /// Follow the round to its end, and check each part as it appears
    ///
    /// Start it at any time, best before the cutoff. It needs --manifest or --url, and waits however long
    /// the round takes. If it is stopped, the same command goes on from what the folder holds.
    #[arg(long)]
    follow: bool,
    // The answers of 2.4 million ballots take 2.3 GB, where the whole record takes 6.7, and are
    // ready first. Off, since the comments then go unchecked. Use it when only the outcome matters.
    // See journal/a-smaller-record.md.
    /// With --follow and comments apart: stop once the answers are verified, and fetch no comment
    #[arg(long, requires = "follow")]
    answers: bool,
    #[command(flatten)]
    source: RoundLocation,
    /// With --follow: an HTTP cache to ask for blobs before the nodes. It need not be trusted
    #[arg(long, value_name = "URL")]
    cache: Option<String>,
    #[command(flatten)]
    mirrors: Mirrors,
    /// The round's id, from a source that you trust. Anyone can make up a round that verifies
    #[arg(long, value_name = "ID")]
    round: Option<RoundId>,
    /// Also confirm that the submission in this receipt was mixed
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Also give the exact anonymity against an attacker who recognizes these inputs
    ///
    /// Each line is a JSON object with the digest of a "submission", and either its "comment", which
    /// no other output may have, or its "output_batch".
    #[arg(long, value_name = "FILE", requires = "record")]
    known: Option<PathBuf>,
    // The verdict then owes nothing to this project's own curve arithmetic. Off, since a shuffle
    // takes 71 to 82 µs a row to verify, against 10 to 16 with IFMA. Use it for a second opinion,
    // or in a dispute. See journal/eight-lanes.md.
    /// Do all curve arithmetic with the curve25519-dalek library alone, which takes longer
    #[arg(long)]
    reference: bool,
    // Each machine does its share of the arithmetic and fetches only those blobs. Off, since every one still reads the
    // whole board, and you must trust them all. Use it to audit a large round after its end. See
    // journal/an-auditor-on-several-machines.md.
    /// Do one share of the work, such as 2/8, and print what --join needs
    #[arg(long, value_name = "I/N")]
    share: Option<Share>,
    /// Give one verdict from what all the shares have printed. Take only files that you have made yourself
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["record", "follow", "share", "receipt", "known", "reference"])]
    join: Vec<PathBuf>,
    /// With --follow: print how far it has come on standard error, as JSON lines, for bench/timeline.py
    #[arg(long, requires = "follow", hide = true)]
    events: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    if args.reference {
        ensure!(parmix_crypto::use_reference_arithmetic(), "other arithmetic is already in use");
    }
    if !args.join.is_empty() {
        ensure!(!args.is_online(), "--join reads only its files, and takes only --round");
        return shares::join(&args.join, args.round, args.output);
    }
    // A mistyped path should not cost a whole verification.
    let receipt = args.receipt.as_deref().map(files::read).transpose()?;
    let known = args.known.as_deref().map(read_known).transpose()?;
    let (known, known_name) = known.unzip();

    let passed = match check(args)? {
        Verdict::Right(passed) => passed,
        Verdict::Wrong => return Ok(Exit::Wrong.into()),
        Verdict::GivenUp(code) => return Ok(code),
    };
    let verified = passed.if_all_pass();
    let options = json!([receipt.as_deref().map(Digest::of), known_name, args.reference]);
    let report = Report {
        items: &declare::items_with(verified.record().progress(), verified.result(), &[])?,
        receipt: receipt.map(|bytes| verified.confirm(&Receipt::from_bytes(&bytes)?)),
        known: known.map(|known| verified.record().anonymity(&known)).transpose()?,
        id_compared: args.round.is_some() || args.source.manifest.is_some(),
        verified,
    };
    let exit_code = match report.receipt {
        None | Some(Ok(_)) => 0,
        Some(Err(NotMixed::Aborted)) => Exit::Aborted as u8,
        Some(Err(_)) => Exit::Wrong as u8,
    };
    if args.share.is_some() {
        let options = Digest::of(options.to_string().as_bytes());
        return shares::print(&passed, options, (report.json(), &report, exit_code));
    }
    args.output.print(report.json(), &report).map(|()| exit_code.into())
}

impl Args {
    fn is_online(&self) -> bool {
        self.source.manifest.is_some()
            || !self.source.url.is_empty()
            || self.cache.is_some()
            || !self.mirrors.urls.is_empty()
    }

    /// What a share prints is for `--join`.
    fn output_of_flaws(&self) -> Output {
        Output { json: self.output.json || self.share.is_some() }
    }
}

/// Prints the result of a round whose manifest the caller trusts.
pub fn print_result(verified: &Verified, items: &[Item<'_>], output: Output) -> Result<()> {
    let report = Report { verified, items, id_compared: true, receipt: None, known: None };
    output.print(report.json(), &report)
}

/// What came of a check. Anything but a right record has been printed.
pub enum Verdict<T = Verified> {
    Right(Box<T>),
    Wrong,
    GivenUp(ExitCode),
}

fn check(args: &Args) -> Result<Verdict<VerifiedShare>> {
    ensure!(
        args.follow || !args.is_online(),
        "--manifest, --url, --cache and --mirror go with --follow"
    );
    limit_memory();
    match &args.record {
        Some(dir) if !args.follow => {
            let share = args.share.unwrap_or(Share::WHOLE);
            let verdict = verify_share_offline(&here(), dir, args.round, share)?;
            conclude(verdict, args.round.or_else(|| round_in(dir)), true, args.output_of_flaws())
        }
        _ => block_on(follow(args)),
    }
}

fn round_in(dir: &Path) -> Option<RoundId> {
    files::read_round(&dir.join(files::MANIFEST)).ok().map(|round| round.id())
}

fn conclude<T>(
    verdict: Result<T, Flaw>,
    round: Option<RoundId>,
    is_kept: bool,
    output: Output,
) -> Result<Verdict<T>> {
    match verdict {
        Ok(verified) => Ok(Verdict::Right(Box::new(verified))),
        Err(flaw) => {
            let json = json!({
                "valid": false, "check": flaw.check(), "error": flaw.to_string(),
                "signers": flaw.signers(), "round": round,
            });
            let mut words = format!("The record is WRONG: {}.", excerpt(&flaw.to_string()));
            if !is_kept {
                words += "\nTo keep the evidence, run this again with a folder for the record.";
            }
            output.print(json, words).map(|()| Verdict::Wrong)
        }
    }
}

pub fn limit_memory() {
    Budget::new(None).apply_to_verifier();
}

fn read_known(path: &Path) -> Result<(Vec<Known>, Digest)> {
    let bytes = files::read(path)?;
    let lines = serde_json::Deserializer::from_slice(&bytes).into_iter();
    lines.collect::<Result<_, _>>().map(|known| (known, Digest::of(&bytes))).with_context(|| {
        format!("{} is no list of known inputs; see `parmix verify --help`", path.display())
    })
}

async fn follow(args: &Args) -> Result<Verdict<VerifiedShare>> {
    let client =
        args.source.connect(args.round, follow::options(args.answers, &args.mirrors.urls)).await?;
    // Many systems keep /tmp in memory.
    let scratch = std::env::var_os("TMPDIR").map_or("/var/tmp".into(), PathBuf::from);
    let keep = args.record.as_deref().map_or(Keep::Nothing { scratch: &scratch }, Keep::In);
    let request = Request { keep, cache: args.cache.as_deref(), answers_only: args.answers };
    let (folder, progress) = (here(), ProgressDisplay::new(client.round().clone())?);
    let following = async {
        if let Some(share) = args.share {
            return follow::follow_share(&client, request, share, |news| progress.show(news)).await;
        }
        Ok(match follow::follow(&folder, &client, request, |news| progress.show(news)).await? {
            Followed::Right(verified) => Followed::Right(Box::new((*verified).into())),
            Followed::Wrong(flaw) => Followed::Wrong(flaw),
            Followed::GivenUp(given_up) => Followed::GivenUp(given_up),
        })
    };
    let followed = tokio::select! {
        followed = following => followed?,
        never = progress.print_events(), if args.events => match never {},
        // Unwinding removes the scratch files.
        _ = tokio::signal::ctrl_c(), if args.record.is_none() => bail!("stopped before the end; nothing was decided"),
    };
    if args.events {
        progress.print_event();
    }
    drop(progress);
    conclude_following(client.round(), followed, args.record.is_some(), args.output_of_flaws())
}

pub fn conclude_following<T>(
    round: &Round,
    followed: Followed<T>,
    is_kept: bool,
    output: Output,
) -> Result<Verdict<T>> {
    match followed {
        Followed::Right(verified) => Ok(Verdict::Right(verified)),
        Followed::Wrong(flaw) => conclude(Err(flaw), Some(round.id()), is_kept, output),
        Followed::GivenUp(given_up) => {
            given_up::report(round, &given_up, output).map(Verdict::GivenUp)
        }
    }
}

/// What there is to say about a record that is right.
struct Report<'a> {
    verified: &'a Verified,
    items: &'a [Item<'a>],
    id_compared: bool,
    receipt: Option<Result<Mixed, NotMixed>>,
    known: Option<Vec<TrackAnonymity>>,
}

impl Report<'_> {
    fn json(&self) -> ReportJson<'_> {
        let receipt = self.receipt.as_ref().map(|receipt| match receipt {
            Ok(mixed) => {
                json!({"mixed": true, "local_aborted": mixed.local_aborted, "input": mixed})
            }
            Err(why) => json!({"mixed": false, "error": why.to_string()}),
        });
        // Like `result`, these rest on the record alone.
        let winners = self.items.iter().filter_map(|item| item.online.as_ref()?.transfers.as_ref());
        ReportJson {
            valid: true,
            result: self.verified.result(),
            winners: winners.collect(),
            receipt,
            known: self.known.as_ref().and_then(|tracks| tracks.first()),
            known_by_track: self.known.as_deref(),
            questions: self.items.iter().any(|item| item.total.is_some()).then_some(self.items),
        }
    }
}

/// A struct, since a [`Value`] would take hundreds of bytes for each ranking.
#[derive(Serialize)]
struct ReportJson<'a> {
    valid: bool,
    result: &'a RoundResult,
    winners: Vec<&'a Count>,
    receipt: Option<Value>,
    known: Option<&'a TrackAnonymity>,
    known_by_track: Option<&'a [TrackAnonymity]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    questions: Option<&'a [Item<'a>]>,
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (record, result) = (self.verified.record(), self.verified.result());
        writeln!(
            f,
            "{}",
            Words(record.round(), result, self.items, &record.progress().shortfalls())
        )?;
        if let Some(tracks) = &self.known {
            write_known(f, record.round(), tracks)?;
        }
        writeln!(
            f,
            "The record is right. Checked: {} submissions, and the proofs of {} shuffles, outputs \
             and accusations.",
            result.inputs,
            record.progress().recorded().len()
        )?;
        if record.extent() != Extent::Whole {
            writeln!(
                f,
                "It holds the answers alone. Each comment is there only as a hash that its member signed. Not \
                 checked: that the comments are well formed, mixed or decrypted."
            )?;
        }
        if !self.id_compared {
            writeln!(
                f,
                "Compare the round's id with one from a source that you trust, or pass --round."
            )?;
        }
        let number = Terms::of(record.round().manifest()).number;
        let is_all_local = record.round().manifest().form.questions.is_empty();
        match &self.receipt {
            Some(Ok(Mixed { member, input, local_aborted: true, .. })) if is_all_local => writeln!(
                f,
                "The submission of {number} {member} is input {input}. NONE of its answers was counted: \
                 too few voted in that constituency to keep them secret, so its questions were aborted."
            ),
            Some(Ok(Mixed { member, input, batch, local_aborted: true, .. })) => writeln!(
                f,
                "The submission of {number} {member} is input {input}. It entered the mix in batch \
                 {batch}, and its answers to the common questions are among the outputs.\n\
                 Its answers to the local questions were NOT counted: too few voted in that \
                 constituency to keep them secret, so those questions were aborted."
            ),
            Some(Ok(Mixed { member, input, batch, .. })) => writeln!(
                f,
                "The submission of {number} {member} is input {input}. It entered the mix in batch \
                 {batch}, and is among the outputs."
            ),
            Some(Err(why)) => writeln!(f, "NOT confirmed: {why}."),
            None => Ok(()),
        }
    }
}

/// The first track has the worst-hidden sender.
fn write_known(
    f: &mut fmt::Formatter<'_>,
    round: &Round,
    tracks: &[TrackAnonymity],
) -> fmt::Result {
    let Some(TrackAnonymity { figures: least, .. }) = tracks.first() else { return Ok(()) };
    writeln!(
        f,
        "With your {} known inputs, the worst-hidden sender has {:.3} bits of a possible {:.3}.",
        tracks.iter().map(|track| track.figures.known_inputs).sum::<u64>(),
        least.worst_sender_entropy_bits,
        least.ideal_entropy_bits
    )?;
    for TrackAnonymity { track, constituencies, figures } in tracks {
        if tracks.len() > 1 {
            let names = printable(&declare::names(round, constituencies));
            let place = if names.is_empty() { names } else { format!(" of {names}") };
            writeln!(
                f,
                "The {track}{place}: {} known, and at worst {:.3} bits of {:.3}.",
                figures.known_inputs, figures.worst_sender_entropy_bits, figures.ideal_entropy_bits
            )?;
        }
        write_batches(f, figures)?;
    }
    Ok(())
}

fn write_batches(f: &mut fmt::Formatter<'_>, figures: &Figures) -> fmt::Result {
    writeln!(f, "     batch     outputs     unknown     entropy  min-entropy")?;
    for it in &figures.batches {
        writeln!(
            f,
            "{:>10}  {:>10}  {:>10}  {:>10.3}  {:>11.3}",
            it.batch, it.outputs, it.unknown_outputs, it.entropy_bits, it.min_entropy_bits
        )?;
    }
    writeln!(f)
}
