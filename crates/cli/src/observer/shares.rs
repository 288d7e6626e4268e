//! What `parmix verify --share` prints, and how `--join` makes one verdict of that.

use std::{collections::BTreeSet, fmt::Display, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{excerpt, printable};
use parmix_crypto::{Digest, RoundId};
use parmix_record::{Share, VerifiedShare};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::{
    exit::Exit,
    files,
    output::{Output, some_of},
};

/// A share that found no flaw.
#[derive(Serialize, Deserialize)]
struct Passed {
    share: Share,
    round: RoundId,
    record: Digest,
    /// Another version might divide the work in another way.
    version: String,
    /// The receipt, the known inputs and the arithmetic that it was given.
    options: Digest,
    /// Only the first share has this, since a result can be large.
    if_all_pass: Option<Verdict>,
}

#[derive(Serialize, Deserialize)]
struct Verdict {
    json: Box<RawValue>,
    words: String,
    exit_code: u8,
}

/// What a share prints when it finds a flaw.
#[derive(Deserialize)]
struct Refuted {
    valid: bool,
    error: String,
    round: Option<RoundId>,
}

pub fn print(
    passed: &VerifiedShare,
    options: Digest,
    (json, words, exit_code): (impl Serialize, impl Display, u8),
) -> Result<ExitCode> {
    let share = passed.share();
    let verdict =
        || anyhow::Ok(Verdict { json: to_raw_value(&json)?, words: words.to_string(), exit_code });
    let printed = Passed {
        share,
        round: passed.if_all_pass().record().round().id(),
        record: passed.record_name(),
        version: env!("CARGO_PKG_VERSION").into(),
        options,
        if_all_pass: (share.index == 0).then(verdict).transpose()?,
    };
    Output { json: true }.print(printed, "")?;
    eprintln!(
        "Share {share} found no flaw. That is no verdict: give every share's output to `parmix verify --join`."
    );
    Ok(Exit::OnlyAShare.into())
}

pub fn join(paths: &[PathBuf], round: Option<RoundId>, output: Output) -> Result<ExitCode> {
    let (mut shares, mut flaws) = (Vec::new(), Vec::new());
    for path in paths {
        let text = files::read_text(path)?;
        if let Ok(flaw @ Refuted { valid: false, .. }) = serde_json::from_str(&text) {
            flaws.push((path.display(), flaw, text));
            continue;
        }
        let passed = serde_json::from_str::<Passed>(&text).map(|passed| (path.display(), passed));
        shares.push(passed.with_context(|| {
            format!("no verdict: {} is not the whole output of `parmix verify --share`; run that share again", path.display())
        }));
    }
    // One flaw in this round is a verdict, whatever is missing.
    if let Some((path, flaw, text)) = flaws.first() {
        let mut others = shares.iter().flatten().map(|(_, passed)| passed.round).chain(round);
        ensure!(
            others.all(|other| flaw.round == Some(other)),
            "no verdict: {path} tells of a flaw, but not in the round of the other shares or of --round; run it again"
        );
        let words = format!("The record is WRONG, says {path}: {}.", excerpt(&flaw.error));
        output.print(serde_json::from_str::<&RawValue>(text)?, words)?;
        return Ok(Exit::Wrong.into());
    }
    let shares = shares.into_iter().collect::<Result<Vec<_>>>()?;
    let (first_path, first) = shares.first().context("name the shares' files")?;
    let mut missing = BTreeSet::from_iter(0..first.share.count);
    for (path, passed) in &shares {
        if let Some(round) = round.filter(|&round| round != passed.round) {
            bail!("no verdict: {path} is of round {}, and not of {round}", passed.round);
        }
        let differences = [
            (passed.round != first.round, "are of different rounds"),
            (
                passed.share.count != first.share.count,
                "divide the work into different numbers of shares",
            ),
            (passed.version != first.version, "come from different versions of parmix"),
            (passed.options != first.options, "differ in --receipt, --known or --reference"),
            (
                passed.record != first.record,
                "are of different records of the round, as with --answers or after a remix",
            ),
        ];
        if let Some((_, how)) = differences.iter().find(|(differs, _)| *differs) {
            bail!("no verdict: {first_path} and {path} {how}; run them again alike");
        }
        missing.remove(&passed.share.index);
    }
    let missing =
        Vec::from_iter(missing.into_iter().map(|index| Share { index, ..first.share }.to_string()));
    ensure!(
        missing.is_empty(),
        "no verdict, since these shares are missing: {}",
        some_of(&missing)
    );
    let verdict = shares.iter().find_map(|(_, passed)| passed.if_all_pass.as_ref());
    let Verdict { json, words, exit_code } =
        verdict.context("no verdict: the first share is damaged; run it again")?;
    output.print(json, Vec::from_iter(words.lines().map(printable)).join("\n"))?;
    Ok((*exit_code).into())
}
