//! `parmix submit`.

use std::{
    io,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{
    Client, Credential, Error, Failures, NodeError, Opening, Options, Outcome, Slot,
    named_by_codes, printable,
};
use parmix_crypto::{MemberId, RoundId};
use parmix_protocol::{
    Reason, Receipt, Round, Submission,
    ballot::{Ballot, Choice, Kind, Question},
    constituency::Constituency,
};
use serde_json::json;
use tokio::time::sleep;
use zeroize::Zeroizing;

use super::{fate, receipt, waiting::Waiting};
use crate::{
    exit::Exit,
    files,
    output::{Output, utc},
    source::RoundLocation,
    terms::Terms,
};

/// A code has 32 letters and digits, and what follows the # of a link has about 72.
const LONGEST_CODE: usize = 48;
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Without `--patience`, the command waits for an opening that is at most this far off.
const OPENING_PATIENCE: Duration = Duration::from_secs(60);
/// After this long without an outcome, the member is told that the command is still trying.
const NOTICE_AFTER: Duration = Duration::from_secs(10);
const STILL_TRYING: &str =
    "No answer yet. Still trying: leave this running, or stop it and run it again.";
/// Only the manifest says how long the vote could be extended. Until the command has it, it assumes the usual allowance.
const MANIFEST_PATIENCE: Duration = Duration::from_secs(90 * 60);
/// A node that does not know the round may have just started, or be about to begin it.
const BEGINNING_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The link or the code on your letter, or - to read it from standard input, where other users cannot
    /// see it. A code needs --manifest
    #[arg(allow_hyphen_values = true)]
    link: String,
    /// In a round with two issuers: the link or the code from the other one, or - for the next line
    #[arg(long, value_name = "LINK", allow_hyphen_values = true)]
    and: Option<String>,
    /// Cast the ballot of the member with this voter number, whose proxy you hold. Give each ballot its own --receipt
    #[arg(long = "for", value_name = "NUMBER")]
    giver: Option<u32>,
    /// Once for each question, in order: an option's text, or option numbers such as 3,1 (see
    /// `parmix explain`); "" leaves it blank. Where options are numbers, '#2' is the second and =2 the one called 2
    #[arg(long, value_name = "CHOICES")]
    answer: Vec<String>,
    /// The same for each question that only your constituency is asked
    #[arg(long, value_name = "CHOICES")]
    local: Vec<String>,
    /// Free text: a comment, or the message in a round with no questions. It is published as
    /// written, and can identify you
    #[arg(long, visible_alias = "message", value_name = "TEXT")]
    comment: Option<String>,
    // Sends a waiting ballot without its answers being typed again. Off, since they may not be what
    // the member now means. Use it to finish a run that was cut short. See
    // journal/bugs/bug-09-the-earlier-answers.md.
    /// Send what an earlier run has left waiting, whatever its answers were
    #[arg(long, conflicts_with_all = ["answer", "local", "comment"])]
    resend: bool,
    /// Where to save the receipt. Until there is one, what you sent waits beside it
    #[arg(long, value_name = "FILE", default_value = "receipt.bin")]
    receipt: PathBuf,
    /// Give up after this long. Without it, the command tries for as long as the vote could still be extended
    #[arg(long, value_name = "SECONDS")]
    patience: Option<u16>,
    /// The id of the round that your answers are for. With --url, it is needed if your code serves several votes, or the
    /// vote was corrected
    #[arg(long, value_name = "ID")]
    round: Option<RoundId>,
    #[command(flatten)]
    source: RoundLocation,
    #[command(flatten)]
    output: Output,
}

pub async fn run(mut args: Args) -> Result<ExitCode> {
    let credential = read_credential(std::mem::take(&mut args.link), &args.source)?;
    let other = args.and.take().map(|text| read_credential(text, &args.source)).transpose()?;
    let patience = args.patience.map(|seconds| Duration::from_secs(seconds.into()));
    let defaults = Options::default();
    let options = Options { patience: patience.unwrap_or(defaults.patience), ..defaults };
    let client = connect(&args, &credential, options).await?;
    let round = client.round();
    let Terms { ballot, cast, .. } = Terms::of(round.manifest());
    round.check_witnesses().context(format!("this round would not keep your {ballot} secret"))?;
    require_whole(round, &credential, other.as_ref())?;
    let member = whose_ballot(round, credential.member(), args.giver)?;
    let is_own = |submission: &Submission| submission.member() == member;

    // A second run waits here, and then finds what the first has left.
    let waiting = if args.receipt.exists() { None } else { Some(Waiting::beside(&args.receipt)?) };
    let Some(waiting) = waiting.filter(|_| !args.receipt.exists()) else {
        let saved = Receipt::from_bytes(&files::read(&args.receipt)?).ok();
        let saved =
            saved.and_then(|saved| Some((saved.submission(round).ok().filter(is_own)?, saved)));
        let (submission, saved) = saved.with_context(|| in_the_way(&args.receipt))?;
        if fate::is_called_off(&client).await {
            return fate::show_called_off(args.output, round);
        }
        eprintln!("You have {cast} a {ballot} already, and the first stands. Nothing was sent.");
        return receipt::show(args.output, round, &args.receipt, &saved, &submission, true);
    };

    let halves = [Some(&credential), other.as_ref()];
    let is_replaced = |saved: Submission| {
        let is_newer = |half: &&Credential| {
            saved.versions().get(half.issuer().index()) < Some(&half.version())
        };
        is_own(&saved) && halves.iter().flatten().any(is_newer)
    };
    let is_void = |bytes| Submission::parse(round, bytes).is_ok_and(is_replaced);
    if waiting.submission()?.is_some_and(is_void) {
        waiting.clear()?;
    }
    let given = if args.resend { None } else { Some(self::ballot(round, member, &args)?) };
    let plaintext = given.as_ref().map(|given| round.encode(member, given));
    let plaintext = plaintext.transpose()?.map(Zeroizing::new);
    let saved = waiting.submission()?.map(|saved| {
        Submission::parse(round, saved)
            .ok()
            .filter(is_own)
            .with_context(|| in_the_way(waiting.path()))
    });
    let saved = saved.transpose()?;
    if let (Some(saved), Some(plaintext)) = (&saved, &plaintext) {
        ensure!(
            waiting.holds(&halves, saved, plaintext)?,
            "nothing was sent: an earlier {ballot} of yours waits in {path}, and says something else. It may be on \
                 the board already. To send it again, give --resend. To try this one in its place, delete {path}: \
                 whichever reaches the board first then counts",
            path = waiting.path().display()
        );
    }
    let none_waits = || format!("no {ballot} waits in {}", waiting.path().display());
    ensure!(saved.is_some() || plaintext.is_some(), none_waits());

    let is_cast = if saved.is_some() { "may NOT be" } else { "is NOT" };
    let opening = await_opening(&client, member, patience).await;
    let is_proved = matches!(opening, Ok(Opening::Proved { .. }));
    if !is_proved && fate::is_called_off(&client).await {
        waiting.clear_any()?;
        return fate::show_called_off(args.output, round);
    }
    let is_resent = saved.is_some();
    let (key, first) = match opening.context(format!("your {ballot} {is_cast} {cast}"))? {
        Opening::Proved { key, server } => (key, server),
        Opening::Closed => return refuse(Reason::Closed, round, &waiting, args.output),
        Opening::NotYet { .. } => {
            let opens = utc(round.manifest().times.open_ms);
            let words = format!(
                "Your {ballot} is NOT {cast}, and nothing was signed: the round opens {opens}, and the servers \
                 do not say that it is time. Run this again then."
            );
            args.output.print(json!({"outcome": "not-open"}), words)?;
            return Ok(Exit::Unavailable.into());
        }
    };
    let submission = if let Some(saved) = saved {
        ensure!(saved.check_proof(round, key).is_ok(), in_the_way(waiting.path()));
        eprintln!("Sending your earlier {ballot} again, since it may be on the board already.");
        saved
    } else {
        let plaintext = plaintext.with_context(none_waits)?;
        let bytes = credential.submission_for(
            member,
            other.as_ref(),
            key,
            &plaintext,
            &*files::random_seed()?,
        )?;
        let submission = Submission::parse(round, bytes)?;
        waiting.keep(&halves, &submission, &plaintext)?;
        submission
    };
    if let Some(given) = &given {
        show_choices(round, member, given);
    }
    let outcome = client.cast_until(submission.bytes().clone(), first, give_up(&client, patience));
    let outcome = tokio::select! {
        outcome = outcome => outcome,
        () = fate::until_forked(&client) => return fate::show_forked(args.output, round),
    };
    let is_news = !is_resent && matches!(outcome, Outcome::Receipt(_));
    if !is_news && fate::is_called_off(&client).await {
        waiting.clear_any()?;
        return fate::show_called_off(args.output, round);
    }
    conclude(outcome, &client, &submission, &waiting, &args).await
}

/// The slot to cast for. Fails if the round would refuse it, and says what its ballot's sender should know first.
fn whose_ballot(round: &Round, own: MemberId, giver: Option<u32>) -> Result<MemberId> {
    let (member, manifest) = (giver.map_or(own, MemberId), round.manifest());
    let held = Vec::from_iter(round.held_by(own).map(|member| member.to_string())).join(", ");
    ensure!(
        member == own || round.holder_of(member) == Some(own),
        "you do not hold the proxy of voter number {member} in this vote. You hold {}",
        if held.is_empty() { "none" } else { &held }
    );
    if member == own && !held.is_empty() {
        eprintln!("You also hold the proxies of voter numbers {held}. Cast each with --for.");
    }
    if let Some(electors) = manifest.electors.as_ref().filter(|_| round.leaves_out(member)) {
        bail!(
            "nothing was sent, since this vote is only for: {}. You are not listed among them. If that is a mistake, tell \
             the organiser now",
            printable(&electors.who)
        );
    }
    if let Some(holder) = round.holder_of(own).filter(|_| member == own) {
        eprintln!(
            "Voter number {holder} holds your proxy. Whichever of you casts first has cast your ballot."
        );
    }
    if round.constituencies().of(member).is_some_and(|id| manifest.form.is_open(id)) {
        eprintln!("This constituency votes openly, so this ballot is NOT secret.");
    }
    Ok(member)
}

/// A client of the round that the member has named. It is never simply the one that is open, since the answers may
/// have been written for another.
async fn connect(args: &Args, credential: &Credential, options: Options) -> Result<Client> {
    let by_link = (!args.source.url.is_empty()).then_some(credential.round());
    let patience = args.patience.map_or(MANIFEST_PATIENCE, |_| options.patience);
    let connect = async || args.source.connect(args.round.or(by_link), options.clone()).await;
    let client = keep_trying(connect, patience).await?;
    let (round, named) = (client.round(), credential.round());
    ensure!(
        named_by_codes(round) == named,
        "this manifest is that of round {}, and your link is for another vote; use the letter for this one",
        round.id()
    );
    // Any manifest can claim to be of a successor, and the link's hash cannot refute that.
    ensure!(
        round.manifest().line.is_none() || args.round.is_some(),
        "the servers have changed since your letter was written; give the round's id with --round, from a source that you trust"
    );
    Ok(client)
}

/// Connects again while the nodes may be on their way back, or about to begin the round.
async fn keep_trying<T>(connect: impl AsyncFn() -> Result<T>, patience: Duration) -> Result<T> {
    let (began, mut last_away, mut is_told) = (tokio::time::Instant::now(), Duration::ZERO, false);
    loop {
        let connected = connect().await;
        let Some(Error::Unavailable { failures, .. }) =
            connected.as_ref().err().and_then(|it| it.downcast_ref())
        else {
            return connected;
        };
        let is_answer =
            |it: &_| matches!(it, NodeError::False(_) | NodeError::Declined { status: ..500, .. });
        if !failures.0.values().all(is_answer) {
            last_away = began.elapsed();
        }
        if began.elapsed() >= patience.min(last_away + BEGINNING_PATIENCE) {
            return connected;
        }
        if !std::mem::replace(&mut is_told, true) {
            eprintln!("{STILL_TRYING}{failures}");
        }
        sleep(ASK_EVERY).await;
    }
}

/// Ends when a step has been tried for long enough.
async fn give_up(client: &Client, patience: Option<Duration>) {
    if let Some(patience) = patience {
        return sleep(patience).await;
    }
    let mut too_late = std::pin::pin!(client.too_late());
    if tokio::time::timeout(NOTICE_AFTER, &mut too_late).await.is_err() {
        eprintln!("{STILL_TRYING}");
        too_late.await;
    }
}

/// Waits for an opening that is near.
async fn await_opening(
    client: &Client,
    member: MemberId,
    patience: Option<Duration>,
) -> Result<Opening<'_>, Error> {
    let latest = Instant::now() + patience.unwrap_or(OPENING_PATIENCE);
    loop {
        match client.opening_until(member, give_up(client, patience)).await? {
            // One server that claims that the time has come must not set the pace.
            Opening::NotYet { left } if left < latest.saturating_duration_since(Instant::now()) => {
                sleep(left.clamp(ASK_EVERY / 4, ASK_EVERY)).await;
            }
            opening => return Ok(opening),
        }
    }
}

fn show_choices(round: &Round, member: MemberId, ballot: &Ballot) {
    let form = &round.manifest().form;
    let home = round.constituencies().of(member).and_then(|id| round.constituencies().get(id));
    let questions = form.questions.iter().chain(home.into_iter().flat_map(|it| &it.questions));
    for (question, chosen) in questions.zip(ballot.choices.iter().chain(&ballot.local)) {
        let options = chosen.iter().filter_map(|&option| question.options.get(usize::from(option)));
        let titles = Vec::from_iter(options.map(|option| &*option.title)).join("; ");
        let answer = if chosen.is_empty() { "(blank)" } else { &titles };
        eprintln!("{}", printable(&format!("{}  {answer}", &*question.title)));
    }
}

fn read_credential(text: String, source: &RoundLocation) -> Result<Credential> {
    let text = Zeroizing::new(match text.as_str() {
        "-" => io::stdin().lines().next().context("standard input holds no link")??,
        _ => text,
    });
    if text.contains('#') || text.chars().filter(|it| it.is_alphanumeric()).count() > LONGEST_CODE {
        return Ok(text.parse()?);
    }
    // A code does not name its round, and a node's word for the manifest could steal the ballot.
    let manifest =
        source.manifest.as_ref().context("a code needs --manifest; or give the whole link")?;
    Ok(Credential::from_code(named_by_codes(&files::read_round(manifest)?), &text)?)
}

/// Fails unless there is one credential from each issuer, and all are one member's.
fn require_whole(round: &Round, credential: &Credential, other: Option<&Credential>) -> Result<()> {
    let issuers = round.manifest().issuing.issuers.iter().enumerate();
    let missing = issuers.into_iter().find(|&(at, _)| at != credential.issuer().index());
    match (missing, other) {
        (None, None) => Ok(()),
        (None, Some(_)) => bail!("this round has one issuer; leave out --and"),
        (Some((at, _)), Some(other)) if other.issuer().index() == at => {
            let is_pair =
                (other.round(), other.member()) == (credential.round(), credential.member());
            is_pair.then_some(()).context("the two credentials are not one member's in one round")
        }
        (Some((_, issuer)), _) => {
            bail!("you also need the code from {}; give it with --and", printable(&issuer.name))
        }
    }
}

async fn conclude(
    mut outcome: Outcome,
    client: &Client,
    submission: &Submission,
    waiting: &Waiting,
    args: &Args,
) -> Result<ExitCode> {
    let Terms { ballot, cast, .. } = Terms::of(client.round().manifest());
    if matches!(outcome, Outcome::Refused(Reason::AlreadySubmitted)) {
        // An issuer can sign its half afresh. That changes a submission's bytes, but not the ballot.
        let is_same = |receipt: &Receipt| {
            receipt.submission(client.round()).is_ok_and(|cast| cast.body() == submission.body())
        };
        match client.look_up(submission.member()).await {
            Ok(Slot::Used(receipt)) if is_same(&receipt) => outcome = Outcome::Receipt(receipt),
            Ok(Slot::Used(_)) => {}
            // The servers that refused have the ballot, so these answers are behind.
            Ok(Slot::Unused { .. }) | Err(_) => outcome = Outcome::Unknown(Failures::default()),
        }
    }
    match outcome {
        Outcome::Receipt(receipt) => {
            let submission = &receipt.submission(client.round())?;
            let saved = files::create(&args.receipt, &receipt.to_bytes());
            saved.context(format!("your {ballot} is {cast}; run this again to get its receipt"))?;
            waiting.clear()?;
            receipt::show(args.output, client.round(), &args.receipt, &receipt, submission, false)
        }
        Outcome::Refused(reason) => refuse(reason, client.round(), waiting, args.output),
        Outcome::Unknown(failures) => {
            let pending = waiting.path();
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

fn refuse(reason: Reason, round: &Round, waiting: &Waiting, output: Output) -> Result<ExitCode> {
    let Terms { ballot, cast, .. } = Terms::of(round.manifest());
    waiting.clear_any()?;
    let json = json!({"outcome": "refused", "reason": reason});
    output.print(json, format!("This {ballot} is NOT {cast}: {reason}."))?;
    Ok(Exit::Wrong.into())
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
    ensure!(
        asked > 0 || !local.is_empty() || args.comment.is_some(),
        "give your text with --message; you can send only one"
    );
    let choices = form.questions.iter().zip(&args.answer).map(|(to, text)| choices(to, text));
    Ok(Ballot {
        choices: choices.collect::<Result<_>>()?,
        comment: args.comment.clone().unwrap_or_default(),
        local,
    })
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

/// The options that an answer names. One that can be read in two ways is refused.
fn choices(question: &Question, answer: &str) -> Result<Vec<u16>> {
    let parts = answer.split(',').map(str::trim).filter(|part| !part.is_empty());
    let listed = parts.map(|part| option(question, part)).collect::<Result<Vec<_>>>();
    // A text may have commas of its own.
    let mut choices = if readings(question, answer).is_empty() {
        listed?
    } else {
        let whole = vec![option(question, answer)?];
        ensure!(
            !listed.is_ok_and(|listed| listed != whole),
            "{answer:?} is one option's text, and also a list of others; give each option's number after a #"
        );
        whole
    };
    match question.kind {
        Kind::One | Kind::UpTo { .. } => choices.sort_unstable(),
        Kind::Ranked { .. } => {}
    }
    Ok(choices)
}

fn option(question: &Question, text: &str) -> Result<u16> {
    let titles = Vec::from_iter(question.options.iter().map(|option| &*option.title));
    match readings(question, text)[..] {
        [option] => Ok(option),
        [] => bail!("{text:?} is none of the options {titles:?}, which count from 1"),
        [one, other, ..] => bail!(
            "{text:?} could be option {} or option {} of {titles:?}; write '#{0}' or '#{1}'",
            one + 1,
            other + 1
        ),
    }
}

/// Every option that `text` could mean: by its title, by `=` and its title, or by its number with or without `#`.
fn readings(question: &Question, text: &str) -> Vec<u16> {
    let number = text.strip_prefix('#').unwrap_or(text).parse::<u16>().ok();
    let mut options = Vec::new();
    let find = |text| {
        crate::names::find(question.options.iter().map(|Choice { title, .. }| &**title), text)
    };
    let named = [find(text), text.strip_prefix('=').and_then(find)];
    for (option, _) in (0u16..).zip(&question.options) {
        let is_named = named.contains(&Some(option.into()));
        if is_named || number == Some(option + 1) {
            options.push(option);
        }
    }
    options
}

fn in_the_way(path: &Path) -> String {
    let path = path.display();
    format!(
        "{path} is not from this credential, or is from another vote; name another file with --receipt"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_is_away_is_waited_for_and_one_that_lacks_the_round_only_briefly() {
        let declined = |status| NodeError::Declined { status, message: String::new() };
        let faults = [NodeError::Slow, declined(502), declined(404), NodeError::lie("")];
        for (fault, wanted_s) in faults.into_iter().zip([60, 60, 5, 5]) {
            let (failures, began) =
                (Failures([(String::new(), fault)].into()), tokio::time::Instant::now());
            let connect = async || Err::<(), _>(failures.clone().of("").into());
            assert!(keep_trying(connect, Duration::from_secs(60)).await.is_err());
            assert_eq!(began.elapsed().as_secs(), wanted_s);
        }
    }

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

    #[test]
    fn an_answer_that_could_mean_two_options_is_refused_and_can_be_given_in_another_way() {
        let days = Question::new("", ["0", "1", "2", "3"], Kind::UpTo { max: 2 });
        let complaint = choices(&days, "2").unwrap_err().to_string();
        assert!(complaint.contains("'#2' or '#3'"), "{complaint}");
        assert!(choices(&days, "0,2").is_err());
        assert_eq!(choices(&days, "#2").unwrap(), [1]);
        assert_eq!(choices(&days, "=2, 0").unwrap(), [0, 2]);

        let scale = Question::new("", ["1", "2", "3"], Kind::One);
        assert_eq!(choices(&scale, "2").unwrap(), [1]);
        let namesakes = Question::new("", ["Jan Berg", "Jan Berg", "1,2"], Kind::UpTo { max: 2 });
        assert!(choices(&namesakes, "Jan Berg").is_err() && choices(&namesakes, "1,2").is_err());
        assert_eq!(choices(&namesakes, "#1,#2").unwrap(), [0, 1]);
    }
}
