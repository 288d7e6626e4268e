//! What a clerk may do. Nothing here returns a code, and every act goes into the [log](crate::log).
//!
//! The front says who is acting, as `by`. It must have made sure of that, since the rule of two people rests on it.

mod directory;
mod misspelt;
mod requests;

use std::time::Duration;

use anyhow::{Context, Result};
use parmix_crypto::RoundId;
use parmix_desk::{Done, PseudonymKey, Refusal, Turnout};
use parmix_protocol::Reason;
use serde::Serialize;

pub use self::{
    directory::{Directory, Found},
    requests::{Cells, Change, Ticket, confirm, decline, pending, request},
};
use crate::{
    Folder,
    blocking::block_on,
    issuer::{
        self,
        desk::{Named, Setback, Visit},
        map,
        which::{Choice, Several, Which},
    },
    log::{self, Act, Authors, Entry, Log, Step, Subject},
    mail,
};

/// A member is waiting on the telephone.
const PATIENCE: Duration = Duration::from_secs(30);

/// What came of an act.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(tag = "kind", rename_all = "kebab-case")]
#[schema(as = DeskOutcome)]
pub enum Outcome {
    Done,
    /// This issuer has revoked the member, who can vote until the other does the same.
    HalfRevoked,
    /// The first issuer has added the member, whose new code works once the second does the same.
    HalfAdded,
    /// Mail cannot reach the member, so their letter waits in the day's folder for the post.
    ForPost,
    /// The answer to a look-up.
    Found(Finding),
    /// The answers to a look-up that could mean more than one vote.
    FoundInEach {
        findings: Vec<Finding>,
    },
    /// `why` is a clause for the clerk to read.
    Refused {
        why: String,
    },
    /// The servers gave no certain answer, and a change may yet be made. Trying again is safe.
    Uncertain,
}

/// How a member stands in one vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[schema(as = DeskFinding)]
pub struct Finding {
    pub standing: Standing,
    /// The vote's title, unless the nodes have none.
    pub title: Option<String>,
    pub round: Option<RoundId>,
    /// No ballot of an aborted round counts.
    pub is_aborted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "kebab-case")]
#[schema(as = MemberStanding)]
pub enum Standing {
    Voted,
    OnPaper,
    NotVoted,
    /// No vote has been called yet, or the nodes have removed the last.
    OnRoll,
    /// The second issuer has yet to add them.
    HalfAdded,
    Revoked,
    /// This vote has its own electorate, which leaves them out.
    LeftOut,
}

/// A line of the log.
#[derive(Serialize, utoipa::ToSchema)]
pub struct Logged {
    #[serde(flatten)]
    pub entry: Entry,
    /// `None` once the key for pseudonyms is destroyed.
    pub subject: Option<Subject>,
}

/// Whether a member has voted, in each vote that could be meant.
pub fn look_up(folder: &Folder, by: &str, id: &str) -> Result<Outcome> {
    let outcome = match look_up_in(folder, id, Which::Meant) {
        Ok(outcome) => outcome,
        Err(error) => look_up_in_each(folder, id, error.downcast()?)?,
    };
    log::append(
        folder,
        &[Entry::new(
            &key(folder)?,
            &Authors::alone(by),
            Act::LookUp,
            Step::Done,
            &Subject::member(id),
        )?],
    )?;
    Ok(outcome)
}

fn look_up_in(folder: &Folder, id: &str, round: Which) -> Result<Outcome> {
    let mut found = block_on(issuer::look_up::look_up(folder, &Visit { round, ..visit(id) }))?;
    let mut outcome = Outcome::of(found.outcomes.pop().context("a look-up had no outcome")?);
    if let (Outcome::Found(finding), Some(round)) = (&mut outcome, found.round) {
        finding.title = Some(round.manifest().title.to_string());
        finding.round = Some(round.id());
        finding.is_aborted = found.is_aborted;
    }
    Ok(outcome)
}

fn look_up_in_each(folder: &Folder, id: &str, Several(rounds): Several) -> Result<Outcome> {
    let mut findings = Vec::new();
    for Choice { id: round, is_aborted, .. } in rounds {
        match look_up_in(folder, id, Which::Id(round))? {
            Outcome::Found(finding) => findings.push(Finding { is_aborted, ..finding }),
            other => return Ok(other),
        }
    }
    Ok(Outcome::FoundInEach { findings })
}

/// Sends a member the code that is in force, at the address on file. `password` is the mail server's.
pub fn resend(folder: &Folder, by: &str, id: &str, password: Option<&str>) -> Result<Outcome> {
    use crate::Refusal::{
        CodeForgotten, HalfMoved, MailDeferred, NoVote, OnPaper, RevokedHere, Withheld,
    };
    let kind = mail::Kind::Again { ids: vec![id.to_owned()], by: by.to_owned() };
    let error = match mail::send(
        folder,
        &mail::Request { kind, password, should_stop: &|| false, round: Which::Meant },
    ) {
        Ok(summary) => {
            return Ok(if summary.for_post > 0 { Outcome::ForPost } else { Outcome::Done });
        }
        Err(error) => error,
    };
    let why = match crate::Refusal::of(&error) {
        Some(NoVote { .. }) => "this member has no vote",
        Some(OnPaper { .. }) => "this member votes on paper, so their code is void for this vote",
        Some(RevokedHere { .. }) => {
            "this member was removed here, and can vote only until the other issuer does the same"
        }
        Some(HalfMoved { .. }) => {
            "their new code works only once the other issuer has made the same change, so send it then"
        }
        Some(Withheld { why, .. }) => why,
        Some(CodeForgotten { .. }) => {
            "the first codes are destroyed, so this member needs a new one"
        }
        // A mail server's answer may quote the link.
        Some(MailDeferred { .. }) => "the mail server will not take it now; try again later",
        _ if error.is::<parmix_mail::Error>() => {
            "the mail server cannot be used; ask an officer to send a test, which says why"
        }
        _ => return Err(error),
    };
    Ok(Outcome::Refused { why: why.into() })
}

/// The folder's log, oldest first, with whom each line is about.
pub fn history(folder: &Folder) -> Result<Vec<Logged>> {
    let key = folder.has(map::KEY_FILE)?.then(|| key(folder)).transpose()?;
    let opened = |entry: Entry| Logged {
        subject: key.as_ref().and_then(|key| entry.subject(key)),
        // Beside an id, this would lead to the member's slot on the public board.
        entry: entry.without_change(),
    };
    Ok(Log::of_folder(folder)?.entries.into_iter().map(opened).collect())
}

fn key(folder: &Folder) -> Result<PseudonymKey> {
    Ok(PseudonymKey(*map::read_secret(folder, map::KEY_FILE)?))
}

fn visit(id: &str) -> Visit {
    Visit::of(Named::Ids(vec![id.to_owned()]), PATIENCE)
}

impl Outcome {
    fn of(outcome: Result<Done, Setback>) -> Self {
        match outcome {
            Ok(Done::Found { turnout, .. }) => Self::Found(Finding {
                standing: turnout.into(),
                title: None,
                round: None,
                is_aborted: false,
            }),
            Ok(Done::Revoked { can_still_vote: true, .. }) => Self::HalfRevoked,
            Ok(Done::Revoked { .. } | Done::Code { .. } | Done::HandOut { .. }) => Self::Done,
            Err(Setback::Refused(refusal)) => Self::Refused { why: in_words(refusal) },
            Err(_) => Self::Uncertain,
        }
    }
}

impl From<Turnout> for Standing {
    fn from(turnout: Turnout) -> Self {
        match turnout {
            Turnout::Voted => Self::Voted,
            Turnout::OnPaper(_) => Self::OnPaper,
            Turnout::NotYet | Turnout::Abstained => Self::NotVoted,
            Turnout::Entitled => Self::OnRoll,
            Turnout::HalfAdded => Self::HalfAdded,
            Turnout::Revoked => Self::Revoked,
            Turnout::LeftOut => Self::LeftOut,
        }
    }
}

fn in_words(refusal: Refusal) -> String {
    match refusal {
        Refusal::Stranger => "there is no such member".into(),
        Refusal::OtherSpelling(other) => format!(
            "there is a member {}, who may be the same person",
            String::from_utf8_lossy(&other)
        ),
        Refusal::SameAsRow(row) => format!(
            "a member has the same name and address: {row}. Only if they are two people, ask again and tick the box that \
             says so"
        ),
        Refusal::Incomparable(_) => {
            "another copy of the desk has added members whose rows are not on file here, so this \
             may be one of them. An officer must merge that copy, or import their rows"
                .into()
        }
        Refusal::OtherName(name) => format!("that id is on file as {name}"),
        Refusal::Withheld(why) => why,
        Refusal::UnusualId => {
            "no member has an id of this shape. If it is right, and they are no member under \
                               another, ask again and tick the box that says so"
                .into()
        }
        Refusal::HasSlot(_) => "this member is on the roll already".into(),
        Refusal::Revoked | Refusal::InOldList => "this member has been revoked".into(),
        Refusal::HalfRevoked => {
            "this member was removed or moved here, and their old codes still work until the other \
             issuer does the same. Tell it now, since only it can still void them"
                .into()
        }
        Refusal::Voted => {
            "this member has voted, so nothing can be changed while the vote is open".into()
        }
        Refusal::OnPaper(_) => {
            "this member votes on paper, so nothing can be changed until the vote closes".into()
        }
        Refusal::Superseded => "this was carried out, and a later change has undone it".into(),
        Refusal::DamagedMap => {
            format!("{} is damaged; an officer must put back a backup of it", map::PEOPLE_FILE)
        }
        Refusal::Full => "there is no place left for a late member here".into(),
        Refusal::AwaitsOtherIssuer => "the first issuer must add this member first".into(),
        Refusal::Board(Reason::Closed) => "the register's term has ended".into(),
        Refusal::Board(reason) => reason.to_string(),
    }
}
