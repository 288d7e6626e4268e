//! Following a round to its end, and verifying its record.

use std::{
    io::ErrorKind,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use indicatif::DecimalBytes;
use parmix_api::Status;
use parmix_client::{Client, Fetched, GivenUp, NodeError, Options};
use parmix_crypto::RoundId;
use parmix_protocol::{Round, Stage, chain::Extent};
use parmix_record::{Error, Flaw, Part, Share, Size, Verified, VerifiedShare, folder::BOARD};
use tokio::time::sleep;

use crate::{Folder, fate};

const LOOK_EVERY: Duration = Duration::from_secs(20);
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub keep: Keep<'a>,
    /// An HTTP cache to ask before the nodes.
    pub cache: Option<&'a str>,
    pub answers_only: bool,
}

/// What becomes of the record.
#[derive(Clone, Copy)]
pub enum Keep<'a> {
    In(&'a Path),
    Nothing { scratch: &'a Path },
}

pub enum Followed<T = Verified> {
    Right(Box<T>),
    Wrong(Flaw),
    GivenUp(GivenUp),
}

/// For a client that waits however long the round takes.
pub fn options(answers_only: bool, mirrors: &[String]) -> Options {
    Options {
        patience: Duration::MAX,
        answers_only,
        mirrors: mirrors.to_vec(),
        ..Options::default()
    }
}

/// It goes on from whatever an earlier call has kept.
pub async fn follow(
    folder: &Folder,
    client: &Client,
    Request { keep, cache, answers_only }: Request<'_>,
    show: impl Fn(Fetched<'_>) + Sync,
) -> Result<Followed> {
    loop {
        if let Keep::In(dir) = keep
            && parmix_record::is_complete(dir)
            && let Some(verdict) = verify_or_reopen(folder, dir, client.round(), answers_only)?
        {
            return Ok(
                verdict.map_or_else(Followed::Wrong, |verified| Followed::Right(verified.into()))
            );
        }
        folder.say(forecast(client.round(), answers_only, matches!(keep, Keep::In(_))));
        let reached = Reached::default();
        let show = |news: Fetched<'_>| show(reached.note(news));
        let download = async {
            match keep {
                Keep::In(dir) => client.follow_record(cache, dir, show).await,
                Keep::Nothing { scratch } => client.stream_record(cache, scratch, show).await,
            }
        };
        match (unless_given_up(client, download, &reached, answers_only).await, keep) {
            (Err(error), Keep::In(dir)) if is_taken(&error) && parmix_record::is_complete(dir) => {
                folder.say("Another command has fetched the record meanwhile. Checking that.");
            }
            (followed, _) => return followed,
        }
    }
}

/// Whether a download found its folder full, as it does after it has waited for another one's lock.
fn is_taken(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref(),
        Some(parmix_client::Error::Record(Error::Io { error, .. })) if error.kind() == ErrorKind::DirectoryNotEmpty
    )
}

/// As [`follow`], for one share of the work.
pub async fn follow_share(
    client: &Client,
    Request { keep, cache, answers_only }: Request<'_>,
    share: Share,
    show: impl Fn(Fetched<'_>) + Sync,
) -> Result<Followed<VerifiedShare>> {
    let Keep::Nothing { scratch } = keep else {
        bail!("a share fetches only part of the record, and keeps none; leave out the folder")
    };
    let reached = Reached::default();
    let download = client.stream_share(cache, scratch, share, |news| show(reached.note(news)));
    unless_given_up(client, download, &reached, answers_only).await
}

/// How far the certified board has come.
#[derive(Default)]
struct Reached {
    has_ballots: AtomicBool,
    has_answers: AtomicBool,
    has_ended: AtomicBool,
}

impl Reached {
    fn note<'a>(&self, news: Fetched<'a>) -> Fetched<'a> {
        if let Fetched::Blocks { stage, inputs, .. } = news {
            self.has_ballots.fetch_or(inputs > 0, Relaxed);
            self.has_answers.fetch_or(stage >= Stage::AnswersPublished, Relaxed);
            self.has_ended.fetch_or(stage >= Stage::Published, Relaxed);
        }
        news
    }
}

async fn unless_given_up<T>(
    client: &Client,
    download: impl Future<Output = Result<T, parmix_client::Error>>,
    Reached { has_ballots, has_answers, has_ended }: &Reached,
    answers_only: bool,
) -> Result<Followed<T>> {
    let abandonment = async {
        let mut given_up = wait_for(client).await;
        // A certified ending counts for more than anybody's word, and so do certified answers.
        given_up.answers_stand |= has_answers.load(Relaxed);
        if has_ended.load(Relaxed) || (given_up.answers_stand && answers_only) {
            std::future::pending::<()>().await;
        }
        given_up
    };
    let withdrawal = async {
        // A round that has opened cannot be withdrawn.
        while !has_ballots.load(Relaxed) {
            fate::refuse_if_dead(client.round()).await?;
            sleep(LOOK_EVERY).await;
        }
        anyhow::Ok(())
    };
    let verdict = tokio::select! {
        Err(error) = withdrawal => return Err(error),
        verdict = download => verdict,
        given_up = abandonment => return Ok(Followed::GivenUp(given_up)),
    };
    match verdict {
        Ok(verified) => Ok(Followed::Right(verified.into())),
        // Every file was checked as it came, so only something on this machine can have changed the folder.
        Err(parmix_client::Error::Record(Error::Flaw(flaw))) if flaw.check() == "files" => {
            bail!(
                "the record's folder was changed meanwhile, which says nothing against the record: {flaw}"
            )
        }
        Err(parmix_client::Error::Record(Error::Flaw(flaw))) => Ok(Followed::Wrong(flaw)),
        Err(error) => Err(error.into()),
    }
}

/// The verdict on a record that an earlier run has completed, or `None` if it is damaged and must be fetched again.
fn verify_or_reopen(
    folder: &Folder,
    dir: &Path,
    round: &Round,
    answers_only: bool,
) -> Result<Option<Result<Verified, Flaw>>> {
    let (held, path) = (parmix_record::extent_in(dir, round), dir.display());
    let wanted = if answers_only { round.answers_extent() } else { Extent::Whole };
    // Comments are not added to such a folder, since it may have been made so that it holds none.
    ensure!(
        held.is_none_or(|held| held == wanted || held == Extent::Whole),
        "the folder {path} holds the answers alone, and not the whole round; move it away, and run this again"
    );
    match verify_offline(folder, dir, Some(round.id()))? {
        Err(Flaw::OtherRound { found, .. }) => bail!(
            "the folder {path} holds the record of another round, {found:.12}; move it away, and run this again"
        ),
        Err(Flaw::Added(name)) => {
            bail!(
                "the folder {path} holds {name:?}, which is no part of the record; remove it, and run this again"
            )
        }
        Err(flaw) if flaw.may_be_damage() => {
            // Such a flaw is no verdict on the round.
            ensure!(
                held.is_none_or(|held| held == wanted) && parmix_record::reopen(dir, round)?,
                "the folder {path} holds no sound record, and has other files than this command would write; move it \
                 away, or name another"
            );
            folder.say(format!(
                "The copy in {path} is damaged or partial ({}). Fetching it again.",
                flaw.check()
            ));
            Ok(None)
        }
        verdict => Ok(Some(verdict)),
    }
}

pub fn verify_offline(
    folder: &Folder,
    dir: &Path,
    round: Option<RoundId>,
) -> Result<Result<Verified, Flaw>> {
    judge(folder, dir, |progress| parmix_record::verify(dir, round, progress))
}

pub fn verify_share_offline(
    folder: &Folder,
    dir: &Path,
    round: Option<RoundId>,
    share: Share,
) -> Result<Result<VerifiedShare, Flaw>> {
    judge(folder, dir, |progress| parmix_record::verify_share(dir, round, share, progress))
}

/// Every command's verdict on the record in `dir`. The inner error says that it is wrong, and the outer one is no verdict.
fn judge<T>(
    folder: &Folder,
    dir: &Path,
    verify: impl FnOnce(&(dyn Fn(Part, u64, u64) + Sync)) -> Result<T, Error>,
) -> Result<Result<T, Flaw>> {
    refuse_parent(dir)?;
    let verdict = verify(&|part, done, all| {
        folder.advance(if part == Part::Board { "blocks" } else { "proofs" }, done, all);
    });
    // A flaw ends the work early.
    for task in ["blocks", "proofs"] {
        folder.advance(task, 0, 0);
    }
    match verdict {
        Ok(verified) => Ok(Ok(verified)),
        Err(Error::Flaw(flaw)) => Ok(Err(flaw)),
        Err(error) => Err(error.into()),
    }
}

/// A folder that only holds a record is no wrong record.
fn refuse_parent(dir: &Path) -> Result<()> {
    let is_record = |dir: &Path| dir.join(BOARD).exists();
    let mut below =
        std::fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    match below.find(|path| is_record(path)).filter(|_| !is_record(dir)) {
        Some(record) => bail!(
            "{} holds no sound record itself, but a folder in it has one; name {}",
            dir.display(),
            record.display()
        ),
        None => Ok(()),
    }
}

/// What a download will take. It rests on the roll, since no node's word about the turnout can be checked yet.
pub fn forecast(round: &Round, answers_only: bool, keeps_record: bool) -> String {
    let members = round.manifest().entitled();
    let Size { record, scratch, index } = Size::of(round, members, answers_only);
    let is_short = answers_only && round.answers_extent() != Extent::Whole;
    let what = if is_short {
        "the record of the answers, which has no comment"
    } else {
        "the whole record"
    };
    let disk = DecimalBytes(if keeps_record { record + index } else { scratch });
    format!(
        "Fetching {what}. If all {members} members take part, that is up to about {}, and needs {disk} of disk.",
        DecimalBytes(record)
    )
}

/// Returns once the round is given up.
async fn wait_for(client: &Client) -> GivenUp {
    loop {
        if client.may_be_given_up().await
            && let Some(given_up) = confirmed(client, &client.statuses().await).await
        {
            return given_up;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Whether the round is given up by these `statuses`, and again a moment later. One lost answer must decide nothing.
pub async fn confirmed(client: &Client, statuses: &[Result<Status, NodeError>]) -> Option<GivenUp> {
    client.given_up(statuses).await?;
    sleep(LOOK_AGAIN_AFTER).await;
    client.given_up(&client.statuses().await).await
}
