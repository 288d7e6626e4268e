//! Finishing: follows the round to its end, verifies it, and writes the result's files.
//!
//! Nothing is written to `result/` unless the whole record has verified.

use std::{io::Write, path::PathBuf};

use anyhow::{Context, Result};
use parmix_client::{Client, Fetched};
use parmix_crypto::Digest;
use parmix_protocol::{Round, Stage, ballot::Kind, result::Outcome};
use parmix_record::{Record, Verified, export};
use parmix_system::{
    durable::{create_dir_durably, move_durably},
    unix_ms,
};
use serde::Serialize;

use super::{in_force::InForce, totals};
use crate::{
    Folder,
    blocking::block_on,
    board::Board,
    files::{self, RECORD, RESULT, TOTALS},
    log::Log,
    output::utc,
    plan::Plan,
    result::{
        added::Added,
        declare::{self, Item, Sentence},
        follow::{self, Followed, Keep, Request},
        majorities::Reckoning,
        report, shortfall,
        words::Words,
    },
};

pub const REPORT: &str = "report.html";

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Ending {
    /// The record is right, and these `files` are in the folder `result`.
    Written {
        files: Vec<String>,
        questions: Vec<Declared>,
        /// The whole result.
        words: String,
        /// A line for each question that has a rule.
        outcomes: String,
        is_aborted: bool,
        /// Nothing may be announced until the paper ballots' totals are added.
        awaits_paper: bool,
        /// What must stand beside the outcomes, such as whether they have the room's totals.
        caveat: Option<&'static str>,
        /// Why the round was aborted.
        why_aborted: Option<String>,
        /// The [fingerprint](totals::fingerprint) of the totals that were added.
        #[serde(skip)]
        totals_seen: Digest,
    },
    /// Nothing may be announced.
    Wrong { flaw: String },
    /// A majority of the servers expects no result. One may still come.
    GivenUp { is_forked: bool },
}

/// One question's result, with any votes that were counted by hand.
#[derive(Serialize, utoipa::ToSchema)]
pub struct Declared {
    title: String,
    /// Set for a local question.
    constituency: Option<String>,
    outcome: Option<Sentence>,
    /// What the record alone gives, if `outcome` includes votes that were counted by hand.
    online_outcome: Option<Sentence>,
    /// Whether the votes are only first preferences.
    is_ranked: bool,
    /// Whether ballots do not all count alike.
    is_weighted: bool,
    /// In a vote with weights or colleges, each majority of a motion. The bare counts need not show how those fell.
    majorities: Vec<Reckoning>,
    options: Vec<String>,
    /// For each option, by weight if some ballots have several votes. There are none if the question was never opened.
    votes: Vec<u64>,
    /// The ballots that chose something, counted in the same way.
    chose: u64,
    /// Each option's ballots, if the votes are by weight.
    ballots: Option<Vec<u64>>,
}

impl Declared {
    fn of(round: &Round, item: &Item<'_>) -> Self {
        let by_head = item.last().map(|decided| &decided.counts);
        let counts = item.by_weight.as_ref().or(by_head);
        let in_parts =
            item.last().filter(|_| item.form.is_some_and(|form| form.weighting.is_some()));
        Self {
            title: item.question.title.to_string(),
            constituency: item.constituency.map(|id| declare::names(round, &[id])),
            outcome: item.outcome(),
            online_outcome: item.online_outcome(),
            is_ranked: matches!(item.question.kind, Kind::Ranked { .. }),
            is_weighted: item.is_weighted(),
            majorities: in_parts.map(|decided| item.reckonings(decided)).unwrap_or_default(),
            options: item.option_titles(),
            ballots: item.by_weight.as_ref().and(by_head).map(|counts| counts.tally.counts.clone()),
            votes: counts.map(|counts| counts.tally.counts.clone()).unwrap_or_default(),
            chose: counts.map_or(0, |counts| counts.chose()),
        }
    }
}

/// A verified record, with the votes that were counted by hand.
pub struct Declaration {
    pub verified: Box<Verified>,
    pub totals: Vec<Added>,
    /// Where those are written, or should be.
    pub totals_file: PathBuf,
    totals_seen: Digest,
}

/// [`verify`], and then write the [`Declaration`].
pub fn finish(folder: &Folder) -> Result<Ending> {
    let show = |news: Fetched<'_>| match news {
        Fetched::Blobs { done, total } => folder.advance("Fetching the record", done, total),
        Fetched::Proofs { done, total } => folder.advance("Checking the proofs", done, total),
        _ => {}
    };
    let declaration = match verify(folder, &InForce::settled(folder)?, &[], show)? {
        Followed::Right(verified) => Declaration::new(folder, verified)?,
        Followed::Wrong(flaw) => return Ok(Ending::Wrong { flaw: flaw.to_string() }),
        Followed::GivenUp(given_up) => {
            return Ok(Ending::GivenUp { is_forked: given_up.is_forked });
        }
    };
    let (verified, items) = (&declaration.verified, declaration.items()?);
    let (round, shortfalls) =
        (verified.record().round(), verified.record().progress().shortfalls());
    let words = Words(round, verified.result(), &items, &shortfalls);
    Ok(Ending::Written {
        files: declaration.write(folder)?,
        questions: items.iter().map(|item| Declared::of(round, item)).collect(),
        outcomes: words.outcomes().to_string(),
        words: words.to_string(),
        is_aborted: declaration.is_aborted(),
        awaits_paper: items.iter().any(Item::awaits_paper),
        caveat: declare::caveat(round, &items),
        why_aborted: shortfall::why_aborted(round, verified.result(), &shortfalls),
        totals_seen: declaration.totals_seen,
    })
}

/// Waits for the vote's round to end, and keeps its record in the folder.
pub fn verify(
    folder: &Folder,
    vote: &InForce,
    mirrors: &[String],
    show: impl Fn(Fetched<'_>) + Sync,
) -> Result<Followed> {
    let round = vote.round().clone();
    let cutoff_ms = round.manifest().times.cutoff_ms;
    let is_chaired = round.manifest().series.is_some();
    if !is_chaired && let Ok(register) = folder.register() {
        Board::of(&register.into())?.refuse_if_withdrawn(round.id().0)?;
    }
    if round.manifest().early_close().is_none() && unix_ms() < cutoff_ms {
        folder.say(format!(
            "The cutoff is at {}. This waits for the result. If you stop it, it goes on from there next time.",
            utc(cutoff_ms)
        ));
    }
    // A slip in this file should not cost a whole verification.
    totals::read(folder, round.id())?;
    let show = |news: Fetched<'_>| {
        // The early answers lack any totals, so their outcomes could be announced in error.
        if !(matches!(news, Fetched::Answers(_)) && totals::exist(folder)) {
            show(news);
        }
    };
    let request =
        Request { keep: Keep::In(&folder.path(RECORD)), cache: None, answers_only: false };
    block_on(async {
        let client = Client::new(round, vec![], follow::options(false, mirrors))?;
        follow::follow(folder, &client, request, show).await
    })
}

/// Where the help desk of the round in `folder` works.
fn desk_folder(folder: &Folder, round: &parmix_protocol::Round) -> Folder {
    // A chair's vote is in chair/votes/N, unless the chair has taken that folder elsewhere.
    let meeting =
        round.manifest().early_close().filter(|_| !folder.path(crate::plan::FILE).exists());
    let meeting = meeting.map(|_| folder.within("../../.."));
    let is_of_round = |it: &Folder| it.register().is_ok_and(|it| Some(it.line()) == round.line());
    let own = meeting.filter(is_of_round).unwrap_or_else(|| folder.clone());
    // A later vote on a register has its help desk in the first one's folder.
    let home = Plan::read(&own).ok().and_then(|plan| plan.register).map(|home| own.within(home));
    home.filter(|home| home.dir().is_dir()).unwrap_or(own)
}

impl Declaration {
    /// It reads the totals anew, since the meeting may have voted during an embargo.
    pub fn new(folder: &Folder, verified: Box<Verified>) -> Result<Self> {
        // Taken first, so that a file which is saved meanwhile counts as changed.
        let totals_seen = totals::fingerprint(folder)?;
        let totals = totals::read(folder, verified.record().round().id())?;
        let mut declaration =
            Self { verified, totals, totals_file: totals::file(folder)?, totals_seen };
        if declaration.is_aborted() && !declaration.totals.is_empty() {
            folder.say(format!("The round was aborted, so the votes in {TOTALS} are left out."));
            declaration.totals.clear();
        }
        Ok(declaration)
    }

    pub fn is_aborted(&self) -> bool {
        self.verified.record().progress().stage() == Stage::Aborted
    }

    pub fn items(&self) -> Result<Vec<Item<'_>>> {
        let items = declare::items_with(
            self.verified.record().progress(),
            self.verified.result(),
            &self.totals,
        );
        items.with_context(|| {
            format!(
                "the record is right, but announce nothing yet. Mend {}, and run this again",
                self.totals_file.display()
            )
        })
    }

    fn by_hand(&self) -> Result<export::ByHand> {
        // A ranked question can take minutes to count.
        let items = if self.totals.is_empty() { Vec::new() } else { self.items()? };
        let of_item =
            |item: &Item<'_>| Some(((item.constituency, item.number), item.by_hand()?.tally));
        Ok(items.iter().filter_map(of_item).collect())
    }

    /// Writes the result's files, and returns their names.
    pub fn write(&self, folder: &Folder) -> Result<Vec<String>> {
        let (Self { verified, totals, .. }, dir) = (self, &folder.path(RESULT));
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        let mut names = Vec::new();
        let mut write = |name: &str, bytes: &[u8]| {
            names.push(name.to_owned());
            files::replace(&dir.join(name), bytes)
        };
        let (record, result) = (verified.record(), verified.result());
        let form = &record.round().manifest().form;
        let log = Log::of_folder(&desk_folder(folder, record.round()))?;
        write(REPORT, report::html(verified, totals, &log)?.as_bytes())?;
        write("result.json", &result.to_bytes())?;
        if let Outcome::Published { .. } = &result.outcome {
            if form.has_questions() {
                write("counts.csv", export::counts_csv(form, result, &self.by_hand()?).as_bytes())?;
            }
            if form.comment_bytes > 0 {
                let mut comments = Vec::new();
                write_comments(record, &mut comments)?;
                let name = if form.has_questions() { "comments.csv" } else { "messages.csv" };
                write(name, &comments)?;
            }
        }
        Ok(names)
    }
}

/// Moves an earlier round's record, result and totals into a folder of their own, so that the vote can be held again.
pub fn set_aside(folder: &Folder) -> Result<()> {
    let (_lock, aside) = (folder.lock()?, folder.path(format!("earlier-{}", unix_ms())));
    create_dir_durably(&aside).with_context(|| files::cannot_write(&aside))?;
    for name in [RECORD, RESULT, TOTALS] {
        if folder.has(name)? {
            move_durably(&folder.path(name), &aside.join(name))
                .with_context(|| files::cannot_write(&aside))?;
        }
    }
    Ok(())
}

/// Every comment of a published record, as CSV.
pub fn write_comments(record: &Record, mut out: impl Write) -> Result<()> {
    out.write_all(export::COMMENTS_HEADING.as_bytes())?;
    for outputs in record.outputs() {
        let ballots = outputs?.into_iter().filter_map(|output| output.ballot);
        for ballot in ballots.filter(|ballot| !ballot.comment.is_empty()) {
            out.write_all(export::comment_csv(&ballot.comment).as_bytes())?;
        }
    }
    Ok(out.flush()?)
}
