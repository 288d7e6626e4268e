//! `round.toml`: the one file that an organiser writes, and the manifest that follows from it.

mod blocs;
mod candidates;
mod colleges;
mod constituencies;
mod faults;
mod lists;
mod naming;
mod obeyed;
mod questions;
mod roles;
mod series;
mod times;
mod turnout;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use parmix_crypto::Digest;
use parmix_pages::Hosts;
use parmix_protocol::{
    ballot::{Comments, Form},
    federation::{Federation, RoundKeys},
    manifest::{
        DEFAULT_MIN_CELL, IssuerInfo, Issuing, Manifest, Times, VERSION, default_batch_rows,
        default_batches, default_one_batch_rows,
    },
    text::Text,
};
use serde::{Deserialize, Serialize};

use self::{
    constituencies::{Division, Overrides},
    questions::Asked,
    turnout::{Limits, Turnout},
};
pub use self::{
    faults::About,
    lists::Lists,
    naming::{Naming, option_called},
    roles::Role,
    series::Vote,
    times::{LEAST_PERIODS, usual_closing_ms},
};
use crate::{Folder, Refusal, files};

pub const FILE: &str = "round.toml";
pub const MEMBERS_FILE: &str = "members.csv";
/// What `parmix new` writes.
pub const TEMPLATE: &str = include_str!("round.toml");
/// What `parmix new --meeting` writes.
pub const MEETING_TEMPLATE: &str = include_str!("meeting.toml");

/// The least default for `late_members` and for `reissues`, so that a small roll has some of each.
const LEAST_CHANGES: u32 = 10;

/// The settings. [`TEMPLATE`] says what each means.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Where it was read. Its paths start there.
    #[serde(skip, default = "unread")]
    pub folder: Folder,
    /// The settings as they were written, without defaults.
    #[serde(skip)]
    written: toml::Table,
    #[serde(default)]
    languages: Vec<String>,
    pub title: Text,
    description: Option<Text>,
    help: Option<Text>,
    #[serde(default)]
    pub words: Vec<PathBuf>,

    #[serde(default = "usual_federation")]
    pub federation: PathBuf,
    /// The folder of an earlier vote, whose register, letters and pages serve this one too.
    pub register: Option<PathBuf>,
    term_ends: Option<toml::Value>,
    pub series: Option<series::Rules>,
    pub members: Option<Members>,
    pub member_count: Option<usize>,
    /// Who `members` are, in a later vote that is only for them.
    electorate: Option<Text>,
    proxies: Option<PathBuf>,
    proxy_count: Option<usize>,
    most_proxies: Option<u32>,
    pub address_columns: Option<Vec<String>>,
    #[serde(default = "usual_id_column")]
    pub id_column: String,
    #[serde(default = "usual_email_column")]
    pub email_column: String,
    pub constituency_column: Option<String>,
    // Gains a count of every question in each constituency. Off, since a member is then hidden only
    // among their constituency's voters. Turn it on if the rules demand such counts, and each
    // constituency has a crowd. What it costs in time by itself was not measured. See
    // journal/constituencies.md.
    #[serde(default)]
    results_by_constituency: bool,
    #[serde(default)]
    constituency: BTreeMap<String, Overrides>,
    #[serde(default)]
    college: BTreeMap<String, colleges::Table>,
    #[serde(default = "usual_issuer")]
    pub issuer: String,
    // With a second issuer, neither alone can vote for members who abstain. Off, since it takes a
    // second organisation, two letters for each member and 65 bytes more for each ballot. Turn it
    // on if members do not trust one issuer. The gain is not a matter of measurement. See
    // journal/changing-the-roll.md.
    pub second_issuer: Option<String>,
    late_members: Option<u32>,
    reissues: Option<u32>,
    // Lets members give up their code for a paper ballot. Off, since an issuer can void that many
    // codes, and a few paper ballots hide nobody. Turn it on if many will vote on paper or in the
    // room. No gain in turnout was measured. See journal/paper-beside-online.md and
    // journal/bugs/bug-60-all-but-one-of-a-track.md.
    #[serde(default)]
    paper_ballots: u32,
    /// Whether the organiser may put on the board that a candidate has withdrawn.
    #[serde(default = "yes")]
    pub withdrawals: bool,
    pub ballot_page: String,
    checker_page: String,
    #[serde(default = "yes")]
    pub printed_letters: bool,

    open: toml::Value,
    close: Option<toml::Value>,
    /// From then on a chair may close the vote, and `close` is only the latest.
    chair_closes_from: Option<toml::Value>,
    chair_notice: Option<String>,
    closing_period: Option<String>,
    /// In place of `close`, which is then a closing period earlier.
    cutoff: Option<toml::Value>,
    // Keeps the result from everybody, operators too, until then. Off, since the result is late,
    // and the servers must stay up for it. Turn it on if the vote closes before the meeting that
    // hears the result. The gain is not a matter of measurement. See journal/the-embargo.md.
    embargo_until: Option<toml::Value>,
    latest_cutoff: Option<toml::Value>,
    auto_extend: Option<String>,
    approve_by: Option<toml::Value>,
    tolerance_ms: Option<u64>,

    lowest_turnout: Option<Turnout>,
    fewest_ballots: Option<u32>,
    /// How long before the close the inputs so far begin to be mixed, or "off".
    early_seal: Option<String>,
    batches: Option<u16>,
    min_cell: Option<u32>,
    // Keeps ballots secret even if three servers and both witnesses fork the board. Off, since the
    // round then finishes with only two of nine servers down, and three can withhold the result.
    // Turn it on if the witnesses are not independent, or a leak is worse than a repeated vote. Its
    // cost in time was not measured. See journal/forks.md.
    #[serde(default)]
    strict_secrecy: bool,

    // Lets members add a comment. Off, since comments are public for good and can give their
    // authors away, and since they are most of the record: 6.7 GB for 2.4 million ballots, where
    // the answers take 2.3. Turn it on if members' own words are wanted. That gain was not
    // measured. See journal/two-tracks.md and journal/a-smaller-record.md.
    #[serde(default)]
    comment_bytes: u16,
    // "together" saves the second mix: 150,000 ballots took 195 s of CPU against 274, and 396 MiB of
    // record against 592. Off, since whoever recognises a comment then reads its author's vote. Turn
    // it on only for a survey in which each comment must stand beside its answers. See
    // journal/two-tracks.md.
    comments: Option<Comments>,
    #[serde(default)]
    question: Vec<Asked>,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = "expected the name of a file, a list of such names, or a number of members"
)]
pub enum Members {
    List(PathBuf),
    /// Files with the same headings, which make one list together.
    Lists(Vec<PathBuf>),
    /// So many members, whose ids count from 1.
    Numbered(u32),
}

/// `roll.json`: what a manifest needs to know about `roll.bin`. It is public.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct RollSummary {
    pub issuers: Vec<IssuerInfo>,
    pub parts: Vec<Part>,
    /// A digest of who is on the roll. Only an issuer can compute it.
    pub people: Digest,
}

/// A constituency's stretch of the roll. A roll without constituencies is one part, with an empty name.
#[derive(
    Clone, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize, utoipa::ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// As in the members' list.
    pub name: String,
    pub members: u32,
}

impl RollSummary {
    pub fn members(&self) -> u32 {
        self.parts.iter().map(|part| part.members).sum()
    }
}

/// All that goes into a manifest besides the plan. The same ingredients always give the same manifest.
pub struct Ingredients<'a> {
    pub federation: &'a Federation,
    pub keys: &'a RoundKeys,
    pub roll: &'a RollSummary,
    pub roll_digest: Digest,
    pub lists: &'a Lists,
    /// The moment from which times such as "in 2h" count.
    pub now_ms: u64,
}

pub fn cannot_use() -> String {
    format!("cannot use {FILE}")
}

impl Plan {
    pub fn read(folder: &Folder) -> Result<Self> {
        let path = &folder.path(FILE);
        ensure!(path.exists(), Refusal::NoPlan);
        let plan = files::read_toml(path)?.map_err(|error| {
            // TOML gives a line at the end of the file to the last table, which surprises everyone once.
            let said = error.to_string();
            let is_in_question = said.contains("unknown field") && said.contains("`options_from`");
            let hint = if is_in_question {
                " (a setting for the whole vote must stand above the first [[question]])"
            } else {
                ""
            };
            error.context(cannot_use() + hint)
        })?;
        Ok(Self { folder: folder.clone(), written: files::read_toml(path)??, ..plan })
    }

    /// How many members a new roll must have.
    pub fn stated_members(&self) -> Result<usize> {
        let numbered = match self.members {
            Some(Members::Numbered(count)) => Some(count as usize),
            _ => None,
        };
        self.member_count.or(numbered).context(
            "say how many members you have, as member_count in round.toml. Take the number from your membership system, and \
             not from the list: only then can it show a row that was lost, or a total that passes for a member",
        )
    }

    /// Whether a chair calls its votes, or closes it.
    pub fn has_chair(&self) -> bool {
        self.series.is_some() || self.chair_closes_from.is_some()
    }

    /// The folder that holds the register and its roll.
    pub fn home(&self) -> PathBuf {
        self.folder.path(self.register.as_deref().unwrap_or(Path::new(".")))
    }

    pub fn manifest(&self, ingredients: &Ingredients<'_>) -> Result<Manifest> {
        let &Ingredients { federation, keys, roll, roll_digest, lists, now_ms } = ingredients;
        let (members, (questions, local)) = (roll.members(), self.questions(&self.question, roll)?);
        let Division { constituencies, weighting, limits, late_members } =
            self.divide(roll, lists, local)?;
        let Limits { min_inputs, assumed_known } = limits;
        let issuing = Issuing {
            issuers: roll.issuers.clone(),
            late_members,
            reissues: self.reissues.unwrap_or((members / 10).max(LEAST_CHANGES)),
            paper: self.paper_share(roll)?,
        };
        let mut form = Form {
            questions,
            comment_bytes: self.comment_bytes,
            comments: Comments::Together,
            constituencies,
            by_constituency: self.results_by_constituency,
            weighting,
        };
        let has_both = (form.has_questions() || self.series.is_some()) && self.comment_bytes > 0;
        form.comments =
            self.comments.unwrap_or(if has_both { Comments::Apart } else { Comments::Together });
        let (servers, witnesses) = keys.nodes(federation);
        let electors = self.electors(lists);
        let slots =
            electors.as_ref().map_or(members.saturating_add(issuing.late_members), |it| it.members);
        let mut times = self.times(now_ms)?;
        let chair = self.chair(times, federation.organiser, now_ms)?;
        let until_ms = chair.map_or(times.close_ms, |chair| chair.from_ms);
        times.early_seal_ms =
            self.early_seal_ms(&form, slots, Times { close_ms: until_ms, ..times })?;
        // An organiser who names the batches gets so many, whatever their size.
        let unless_named = |rows| if self.batches.is_some() { 0 } else { rows };
        let usual_batches = default_batches(&form, slots, servers.len().try_into()?);
        Ok(Manifest {
            version: VERSION,
            register: None,
            line: None,
            series: None,
            follows: None,
            withdrawals: None,
            chair,
            electors,
            proxies: self.proxies(lists),
            title: self.text(&self.title),
            description: self.description.as_ref().map(|text| self.text(text)),
            help: self.help.as_ref().map(|text| self.text(text)),
            languages: self.languages.clone(),
            nonce: keys.nonce(federation),
            tolerate: federation.tolerate,
            batches: self.batches.unwrap_or(usual_batches),
            batch_rows: unless_named(default_batch_rows(&form, slots, servers.len().try_into()?)),
            one_batch_rows: unless_named(default_one_batch_rows(&form)),
            servers,
            witnesses,
            form,
            members,
            roll: roll_digest,
            issuing,
            times,
            assumed_known,
            min_inputs,
            min_cell: self.min_cell.unwrap_or(DEFAULT_MIN_CELL),
            strict_secrecy: self.strict_secrecy,
        })
    }

    /// The manifest limits each issuer's marks, so that neither can use up the other's. `paper_ballots` is their sum.
    fn paper_share(&self, roll: &RollSummary) -> Result<u32> {
        let share = self.paper_ballots / u32::try_from(roll.issuers.len())?.max(1);
        ensure!(
            share > 0 || self.paper_ballots == 0,
            "two issuers share paper_ballots equally, so it must be at least 2"
        );
        Ok(share)
    }

    /// Where the two pages will be, if they may be there.
    pub fn hosts(&self, manifest: &Manifest) -> Result<Hosts> {
        Hosts::new(manifest, &self.ballot_page, &self.checker_page).with_context(cannot_use)
    }

    /// Where the pages were made for, which is where a code's link must lead. The plan may have been edited since, so it
    /// counts only in a folder that has neither the pages nor the note of [`Self::note_hosts`].
    pub fn hosts_in_use(&self, manifest: &Manifest) -> Result<Hosts> {
        let listing = self.folder.path(files::PAGES).join(files::PAGES_LISTING);
        let path = if files::exists(&listing)? {
            listing
        } else {
            self.folder.path(files::PAGE_ADDRESSES)
        };
        if !files::exists(&path)? {
            return self.hosts(manifest);
        }
        let damaged = || format!("{} is damaged; put back a copy of it", path.display());
        let listing: serde_json::Value =
            serde_json::from_str(&files::read_text(&path)?).with_context(damaged)?;
        let url = |page| listing.pointer(page).and_then(|url| url.as_str()).with_context(damaged);
        Hosts::new(manifest, url("/ballot/url")?, url("/checker/url")?)
            .with_context(|| format!("cannot use {}", path.display()))
    }

    /// Notes where the letters that are about to be written lead.
    pub fn note_hosts(&self, hosts: &Hosts) -> Result<()> {
        let note = serde_json::json!({"ballot": {"url": hosts.ballot()}, "checker": {"url": hosts.checker()}});
        files::replace(&self.folder.path(files::PAGE_ADDRESSES), &serde_json::to_vec_pretty(&note)?)
    }

    fn text(&self, text: &Text) -> Text {
        questions::sorted(text, &self.languages)
    }
}

fn unread() -> Folder {
    Folder::silent("")
}

fn usual_federation() -> PathBuf {
    "../federation".into()
}

fn usual_email_column() -> String {
    "email".into()
}

fn usual_id_column() -> String {
    "id".into()
}

fn usual_issuer() -> String {
    "The organiser".into()
}

fn yes() -> bool {
    true
}
