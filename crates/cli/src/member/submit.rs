//! `parmix submit`.

use std::{
    fs, io,
    path::{Path, PathBuf},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use parmix_client::{Client, Credential, Options, Outcome, printable};
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::{
    Receipt, Round, Submission,
    ballot::{Ballot, Kind, Question},
    constituency::Constituency,
};
use serde_json::json;
use zeroize::Zeroizing;

use super::receipt;
use crate::{exit::Exit, files, output::Output, source::RoundLocation, terms::Terms};

/// A code has 39 characters as it is printed, and what follows the # of a link has 72.
const LONGEST_CODE: usize = 63;

#[derive(clap::Args)]
pub struct Args {
    /// The link or the code on your letter, or - to read it from standard input, where other users cannot
    /// see it. A code needs --manifest
    #[arg(allow_hyphen_values = true)]
    link: String,
    /// In a round with two issuers: the link or the code from the other one, or - for the next line
    #[arg(long, value_name = "LINK", allow_hyphen_values = true)]
    and: Option<String>,
    /// Once for each question, in order: an option's text, or option numbers such as 3,1 (see
    /// `parmix explain`); "" leaves it blank
    #[arg(long, value_name = "CHOICES")]
    answer: Vec<String>,
    /// The same for each question that only your constituency is asked
    #[arg(long, value_name = "CHOICES")]
    local: Vec<String>,
    /// Free text: a comment, or the message in a round with no questions. It is published as
    /// written, and can identify you
    #[arg(long, visible_alias = "message", value_name = "TEXT", default_value = "")]
    comment: String,
    /// Where to save the receipt. Until there is one, what you sent waits beside it
    #[arg(long, value_name = "FILE", default_value = "receipt.bin")]
    receipt: PathBuf,
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u16,
    #[command(flatten)]
    source: RoundLocation,
    #[command(flatten)]
    output: Output,
}

pub async fn run(mut args: Args) -> Result<ExitCode> {
    let credential = read_credential(std::mem::take(&mut args.link), &args.source)?;
    let other = args.and.take().map(|text| read_credential(text, &args.source)).transpose()?;
    let options = Options { patience: Duration::from_secs(args.patience.into()), ..<_>::default() };
    let client = args.source.connect(Some(credential.round()), options).await?;
    let round = client.round();
    let Terms { ballot, cast, .. } = Terms::of(round.manifest());
    round.check_witnesses().context(format!("this round would not keep your {ballot} secret"))?;
    require_whole(round, &credential, other.as_ref())?;
    let is_own = |submission: &Submission| submission.member() == credential.member();

    if args.receipt.exists() {
        let saved = Receipt::from_bytes(&files::read(&args.receipt)?).ok();
        let saved =
            saved.and_then(|saved| Some((saved.submission(round).ok().filter(is_own)?, saved)));
        let (submission, saved) = saved.with_context(|| in_the_way(&args.receipt))?;
        eprintln!("You have {cast} a {ballot} already, and the first stands. Nothing was sent.");
        return receipt::show(args.output, round, &args.receipt, &saved, &submission);
    }

    let pending = args.receipt.with_added_extension("pending");
    let halves = [Some(&credential), other.as_ref()];
    let is_replaced = |saved: Submission| {
        let is_newer = |half: &&Credential| {
            saved.versions().get(half.issuer().index()) < Some(&half.version())
        };
        is_own(&saved) && halves.iter().flatten().any(is_newer)
    };
    if fs::read(&pending).is_ok_and(|it| Submission::parse(round, it.into()).is_ok_and(is_replaced))
    {
        fs::remove_file(&pending)?;
    }
    let submission = if pending.exists() {
        let key = client.key().await?;
        let saved = Submission::parse(round, files::read(&pending)?.into()).ok();
        let saved = saved.filter(|saved| is_own(saved) && saved.check_proof(round, key).is_ok());
        let saved = saved.with_context(|| in_the_way(&pending))?;
        eprintln!("Sending your earlier {ballot} again, since it may be on the board already.");
        eprintln!("What you gave this time is not used.");
        saved
    } else {
        let bytes = encrypt(&client, &credential, other.as_ref(), &args).await?;
        files::create(&pending, &bytes)?;
        Submission::parse(round, bytes)?
    };
    send(&client, &submission, &pending, &args).await
}

fn read_credential(text: String, source: &RoundLocation) -> Result<Credential> {
    let text = Zeroizing::new(match text.as_str() {
        "-" => io::stdin().lines().next().context("standard input holds no link")??,
        _ => text,
    });
    if text.contains('#') || text.trim().len() > LONGEST_CODE {
        return Ok(text.parse()?);
    }
    // A code does not name its round, and a node's word for the manifest could steal the ballot.
    let manifest =
        source.manifest.as_ref().context("a code needs --manifest; or give the whole link")?;
    Ok(Credential::from_code(files::read_round(manifest)?.id(), &text)?)
}

/// Fails unless there is one credential from each issuer, and all are one member's.
fn require_whole(round: &Round, credential: &Credential, other: Option<&Credential>) -> Result<()> {
    let issuers = round.manifest().issuing.issuers.iter().enumerate();
    let missing = issuers.into_iter().find(|&(at, _)| at != credential.issuer().index());
    match (missing, other) {
        (None, None) => Ok(()),
        (None, Some(_)) => bail!("this round has one issuer; leave out --and"),
        (Some((at, _)), Some(other)) if other.issuer().index() == at => {
            let is_pair = (other.round(), other.member()) == (round.id(), credential.member());
            is_pair.then_some(()).context("the two credentials are not one member's in one round")
        }
        (Some((_, issuer)), _) => {
            bail!("you also need the code from {}; give it with --and", printable(&issuer.name))
        }
    }
}

async fn encrypt(
    client: &Client,
    credential: &Credential,
    other: Option<&Credential>,
    args: &Args,
) -> Result<Bytes> {
    let (round, member) = (client.round(), credential.member());
    let plaintext = Zeroizing::new(round.encode(member, &ballot(round, member, args)?)?);
    let Terms { ballot, cast, .. } = Terms::of(client.round().manifest());
    let key = client.key().await.context(format!("your {ballot} is NOT {cast}"))?;
    Ok(credential.submission_with(other, key, &plaintext, &*files::random_seed()?)?)
}

async fn send(
    client: &Client,
    submission: &Submission,
    pending: &Path,
    args: &Args,
) -> Result<ExitCode> {
    let Terms { ballot, cast, .. } = Terms::of(client.round().manifest());
    let first = ServerId((submission.member().index() % client.round().server_count()) as u16);
    match client.submit(submission.bytes().clone(), first).await {
        Outcome::Receipt(receipt) => {
            let saved = files::create(&args.receipt, &receipt.to_bytes());
            saved.context(format!("your {ballot} is {cast}; run this again to get its receipt"))?;
            fs::remove_file(pending)?;
            receipt::show(args.output, client.round(), &args.receipt, &receipt, submission)
        }
        Outcome::Refused(reason) => {
            fs::remove_file(pending)?;
            let json = json!({"outcome": "refused", "reason": reason});
            args.output.print(json, format!("This {ballot} is NOT {cast}: {reason}."))?;
            Ok(Exit::Wrong.into())
        }
        Outcome::Unknown(failures) => {
            let words = format!(
                "There is no receipt yet, so your {ballot} may NOT be {cast}. Run the same command \
                 again: it resends {}.{failures}",
                pending.display()
            );
            args.output.print(json!({"outcome": "unknown", "pending": pending}), words)?;
            Ok(Exit::Unavailable.into())
        }
    }
}

fn ballot(round: &Round, member: MemberId, args: &Args) -> Result<Ballot> {
    let form = &round.manifest().form;
    let local = local_answers(round, member, &args.local)?;
    let (given, asked) = (args.answer.len(), form.questions.len());
    ensure!(given == 0 || asked > 0, "this round has no questions; give your text with --message");
    ensure!(
        given == asked,
        "the ballot has {asked} questions and you answered {given}; give --answer once for \
         each, as listed by `parmix explain`"
    );
    let choices = form.questions.iter().zip(&args.answer).map(|(to, text)| choices(to, text));
    Ok(Ballot { choices: choices.collect::<Result<_>>()?, comment: args.comment.clone(), local })
}

fn local_answers(round: &Round, member: MemberId, given: &[String]) -> Result<Vec<Vec<u16>>> {
    let constituencies = round.constituencies();
    let own = constituencies.of(member).and_then(|id| constituencies.get(id));
    let Constituency { name, questions, .. } = own.context("this credential is for no member")?;
    let titles = Vec::from_iter(questions.iter().map(|question| &*question.title));
    ensure!(
        given.is_empty() || !titles.is_empty(),
        "you have no local questions; leave out --local"
    );
    ensure!(
        given.len() == titles.len(),
        "members in {} are also asked {titles:?}; give --local once for each",
        printable(name)
    );
    questions.iter().zip(given).map(|(question, text)| choices(question, text)).collect()
}

/// An option's text comes before a number, since options may be numbers themselves.
fn choices(question: &Question, answer: &str) -> Result<Vec<u16>> {
    let titles = Vec::from_iter(question.options.iter().map(|option| &*option.title));
    let named = |text: &str| (0..).zip(&titles).find(|(_, it)| **it == text).map(|it| it.0);
    if let Some(option) = named(answer) {
        return Ok(vec![option]);
    }
    let parts = answer.split(',').map(str::trim).filter(|part| !part.is_empty());
    let option = |part: &str| {
        let numbered = || part.parse::<u16>().ok()?.checked_sub(1);
        let found = named(part).or_else(numbered);
        found.with_context(|| {
            format!("{part:?} is none of the options {titles:?}, which count from 1")
        })
    };
    let mut choices = parts.map(option).collect::<Result<Vec<_>>>()?;
    match question.kind {
        Kind::One | Kind::UpTo { .. } => choices.sort_unstable(),
        Kind::Ranked { .. } => {}
    }
    Ok(choices)
}

fn in_the_way(path: &Path) -> String {
    let path = path.display();
    format!("{path} is not from this credential; name another file with --receipt")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_names_options_by_text_or_number_and_only_a_ranking_keeps_its_order() {
        let mut question = Question::new("", ["Yes, now", "No", "0"], Kind::UpTo { max: 3 });
        assert_eq!(choices(&question, "Yes, now").unwrap(), [0]);
        assert_eq!(choices(&question, "0, No").unwrap(), [1, 2]);
        assert!(choices(&question, "").unwrap().is_empty());
        assert!(choices(&question, "Maybe").is_err());
        question.kind = Kind::Ranked { max: 3 };
        assert_eq!(choices(&question, "3,1").unwrap(), [2, 0]);
        assert!(choices(&Question::new("", ["Yes", "No"], Kind::One), "0").is_err());
    }
}
