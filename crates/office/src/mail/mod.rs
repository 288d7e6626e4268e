//! Sending codes and reminders by email. The folder's `mail.toml` names the server, and `mail.txt` may have its own words.

mod again;
mod everyone;
mod present;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use minijinja::{Value, context};
use parking_lot::Mutex;
use parmix_api::register::RegisterStatus;
use parmix_client::{Issuer, Purpose, printable};
use parmix_crypto::{Digest, MemberId};
use parmix_mail::{Fate, Letter, Mailer, ShouldStop, Template};
pub use parmix_mail::{Security, Settings, Summary};
use parmix_protocol::Stage;
use tokio::runtime::Runtime;

use self::present::{Present, Watched};
pub use crate::issuer::post::{FOLDER as POST_FOLDER, today as todays_post};
use crate::{
    Folder, Refusal,
    board::Board,
    files::{self, OUTBOX_FILE},
    issuer::{
        address,
        codes::Held,
        desk::{Counter, Named, Visit},
        letters::Occasion,
        list::{Chunks, List},
        out, roll,
        values::Values,
        which::Which,
    },
    names::{normalised, visible},
    output::utc,
};

pub const SETTINGS_FILE: &str = "mail.toml";
pub const TEMPLATE_FILE: &str = "mail.txt";
/// The words of a folder that has no [`TEMPLATE_FILE`].
pub const TEMPLATE: &str = include_str!("mail.txt");

/// The mail about a rerun has words of its own, since none that were written for the codes would tell of it.
pub const RERUN_FILE: &str = "rerun.txt";
pub const RERUN_TEMPLATE: &str = include_str!("rerun.txt");

/// So many addresses of the list show whether a refusal is about one member.
const WITNESSES: usize = 32;
const PATIENCE: Duration = Duration::from_secs(30);

pub struct Request<'a> {
    pub kind: Kind,
    pub password: Option<&'a str>,
    /// A stopped run ends in [`parmix_mail::Error::Stopped`].
    pub should_stop: ShouldStop<'a>,
    pub round: Which,
}

/// No kind changes the roll, so none voids a letter. Each carries the code that is in force as it is sent.
#[derive(Clone, PartialEq, Eq)]
pub enum Kind {
    /// To each member who has not been sent that code at their present address.
    Codes,
    /// To each member who has not voted, and has not been sent this round's reminder of this number.
    Reminder(u32),
    /// To each member who has not voted in the round that corrects an earlier one or holds it again, once.
    Rerun,
    /// To these members, at the address on file, whatever they were sent before. One whom mail cannot reach
    /// gets a letter in [`todays_post`]. The log has `by` as its author.
    Again { ids: Vec<String>, by: String },
    /// The first member's mail, with a code that does not work, to any address.
    Sample { to: String },
}

impl Kind {
    /// The file that says whom the last such mailing to everyone did not reach, and why.
    pub fn unreached_file(&self) -> &'static str {
        match self {
            Self::Reminder(_) => files::NOT_REMINDED,
            Self::Rerun => files::NOT_TOLD,
            _ => files::NOT_MAILED,
        }
    }

    /// Whether it is about one round, for those who have yet to vote in that. It is worth sending even without a code.
    fn is_call_to_vote(&self) -> bool {
        matches!(self, Self::Reminder(_) | Self::Rerun)
    }
}

pub fn settings(folder: &Folder) -> Result<Settings> {
    ensure!(
        folder.has(SETTINGS_FILE)?,
        "there is no {SETTINGS_FILE}; write one with the lines server = \"smtp.example.org\", user = \"...\" and \
         from = \"Returning Officer <vote@example.org>\""
    );
    let settings = files::read_toml(&folder.path(SETTINGS_FILE))?;
    settings.with_context(|| format!("cannot use {SETTINGS_FILE}"))
}

pub fn send(
    folder: &Folder,
    &Request { ref kind, password, should_stop, ref round }: &Request<'_>,
) -> Result<Summary> {
    let members =
        if let Kind::Again { ids, .. } = kind { Named::Ids(ids.clone()) } else { Named::Nobody };
    let visit = Visit { members, round: round.clone(), patience: PATIENCE };
    let runtime = Runtime::new().map_err(parmix_system::NoThread::explain)?;
    let purpose = if let Kind::Reminder(_) = kind { Purpose::Ballots } else { Purpose::Invitation };
    let counter = runtime.block_on(Counter::open(folder, &visit, purpose))?;
    ensure!(roll::has_given_letters(folder)?, Refusal::NoLetters);
    let lists = Watched::lists(&counter)?;
    runtime.block_on(counter.require_current())?;
    let occasion = runtime.block_on(occasion(&counter, &visit, kind))?;
    let hosts = counter.plan.hosts_in_use(&occasion.manifest)?;
    let values = Values::new(&counter.plan, &occasion, &hosts)?;
    let mailing = Mailing {
        password,
        has_one_click_links: folder.has(SETTINGS_FILE)?
            && settings(folder).is_ok_and(|own| own.one_click_links),
        template: template(folder, kind)?,
        was_open: *kind == Kind::Rerun && runtime.block_on(was_open(&counter))?,
        counter: &counter,
        lists: &lists,
        values,
        kind,
        should_stop,
        runtime: &runtime,
    };
    match kind {
        Kind::Sample { to } => mailing.sample(to),
        Kind::Again { by, .. } => mailing.again(by),
        Kind::Codes | Kind::Reminder(_) | Kind::Rerun => mailing.to_everyone(),
    }
}

fn template(folder: &Folder, kind: &Kind) -> Result<Template> {
    let (file, usual) =
        if *kind == Kind::Rerun { (RERUN_FILE, RERUN_TEMPLATE) } else { (TEMPLATE_FILE, TEMPLATE) };
    if !folder.has(file)? {
        return Ok(Template::parse(usual)?);
    }
    let parsed = Template::parse(&files::read_text(&folder.path(file))?);
    parsed.with_context(|| format!("cannot use {file}"))
}

/// Whether an earlier round of this vote had opened, and so may have given receipts. It fails if there is none.
async fn was_open(counter: &Counter) -> Result<bool> {
    let round = counter.round.as_ref().context("no vote is to come")?.round();
    ensure!(
        round.manifest().follows.is_some(),
        "nothing was sent, since {:?} replaces no earlier round. A rerun can be told of once the bodies have approved it",
        printable(&round.manifest().title)
    );
    let id = round.id().0;
    let had_opened = |status: &RegisterStatus| {
        let vote = status.item(id)?.vote;
        Some(
            status
                .rounds
                .iter()
                .any(|other| other.vote == vote && other.id != id && other.has_opened),
        )
    };
    let said = Board::of(counter.register.register())?.ask(had_opened).await.agreed().flatten();
    said.context(
        "nothing was sent, since too few servers say what became of the earlier round. Try again",
    )
}

/// The round with the cutoff in force. A meeting's codes serve all its votes, so they name none.
async fn occasion(counter: &Counter, visit: &Visit, kind: &Kind) -> Result<Occasion> {
    let folder = &counter.plan.folder;
    // A single vote that is still to be held comes before another folder's meeting.
    if !kind.is_call_to_vote()
        && let Some(meeting) = out::meeting(counter, u64::MAX).await?
        && (folder.is_of_series()? || out::dated(counter).await?.is_meeting)
    {
        return Ok(meeting);
    }
    // A code serves the register's whole term, and the desk may have voided the last one.
    if let Kind::Again { .. } = kind {
        return out::dated(counter).await;
    }
    let round = counter.round.as_ref().context(match kind {
        Kind::Reminder(_) => "no vote has been called, so nothing was sent",
        _ => "no vote or meeting is open or to come, so nothing was sent",
    })?;
    let status = round.overview().await?;
    if status.stage < Stage::Sealed {
        return Ok(Occasion::of_round(
            round.round(),
            status.unwaited_cutoff_ms(&round.round().manifest().times),
        ));
    }
    // A reminder that comes a minute late must not reach every member, about another vote.
    let next =
        Counter::open(&Folder::silent(folder.dir()), visit, Purpose::Invitation).await?.round;
    let Some(next) = next.as_ref().map(|it| it.round()).filter(|it| it.id() != round.round().id())
    else {
        bail!("voting is over, so nothing was sent");
    };
    bail!(
        "nothing was sent, since {:?} has closed, and {:?} opens only at {}. Remind the members then, or now with \
         `parmix mail --reminder NUMBER --round {}`",
        printable(&round.round().manifest().title),
        printable(&next.manifest().title),
        utc(next.manifest().times.open_ms),
        next.id()
    )
}

struct Mailing<'a> {
    password: Option<&'a str>,
    has_one_click_links: bool,
    /// For a rerun: whether members could vote in an earlier round.
    was_open: bool,
    template: Template,
    counter: &'a Counter,
    lists: &'a [Watched],
    values: Values<'a>,
    kind: &'a Kind,
    should_stop: ShouldStop<'a>,
    runtime: &'a Runtime,
}

impl Mailing<'_> {
    /// Fails unless the server can be reached, and accepts the password.
    fn mailer(&self) -> Result<Mailer> {
        let folder = &self.counter.plan.folder;
        let mut settings = settings(folder)?;
        settings.certificates = settings.certificates.map(|name| folder.path(name));
        let mailer = Mailer::new(&settings, self.password)?;
        mailer.check()?;
        Ok(mailer)
    }

    fn email_column(&self, list: &impl Chunks) -> Result<usize> {
        list.head()
            .column(&self.counter.plan.email_column)
            .context("set email_column in round.toml")
    }

    /// Warns of each column that a template of the user's may mean by a name that gives something else.
    fn warn_of_hidden_columns(&self, list: &impl Chunks) {
        let folder = &self.counter.plan.folder;
        let Ok(text) = files::read_text(&folder.path(TEMPLATE_FILE)) else { return };
        for heading in list.head().headings() {
            let [name, _] = address::variables(heading);
            let is_hidden =
                self.values.of_round().get_attr(&name).is_ok_and(|it| !it.is_undefined());
            if is_hidden
                && text.contains(&name)
                && !text.contains("cells")
                && text.trim() != TEMPLATE.trim()
            {
                folder.say(format!(
                    "Warning: in {TEMPLATE_FILE}, {{{{ {name} }}}} is the vote's. For the list's column {heading:?}, write \
                     {{{{ cells.{name} }}}}."
                ));
            }
        }
    }

    /// Gives the mailer addresses from all over a part of the list.
    fn name_witnesses(&self, mailer: &Mailer, chunk: &List) -> Result<()> {
        let column = self.email_column(chunk)?;
        let addresses =
            chunk.table().rows().map(|row| row.cell(column)).filter(|it| it.contains('@'));
        let step = addresses.clone().count().div_ceil(WITNESSES).max(1);
        mailer.note_domains(addresses.clone());
        mailer.compare_with(addresses.step_by(step));
        Ok(())
    }

    fn require_first_codes(&self) -> Result<()> {
        ensure!(
            *self.kind != Kind::Codes || !roll::letters_are_forgotten(&self.counter.plan.folder)?,
            "the first codes are forgotten, so they cannot be sent. A reminder still can be, and so can a reissued code"
        );
        Ok(())
    }

    fn catch_up(&self, present: &Mutex<Present<'_>>) -> Result<()> {
        let now = Instant::now();
        self.runtime.block_on(present.lock().catch_up(now, self.values.occasion))?;
        self.require_first_codes()
    }

    /// The mail for a row as the list itself has it, unless its member is due none.
    fn letter_now(
        &self,
        present: &Mutex<Present<'_>>,
        list: &List,
        row: usize,
    ) -> Result<Option<Letter>> {
        let (mut present, id) = (present.lock(), list.given_id(row));
        let Some(held) = present.due(normalised(id).as_bytes())? else { return Ok(None) };
        ensure!(
            held.code.is_some() || self.kind.is_call_to_vote(),
            Refusal::CodeForgotten { id: id.into() }
        );
        let id = normalised(id);
        present.read_store()?;
        if present.withheld.contains_key(id.as_bytes()) {
            return Ok(None);
        }
        let (list, row) = present.changed_row(id.as_bytes()).unwrap_or((list, row));
        let had_other_slot = || {
            present.codes.has_had_other_slot(id.as_bytes())
                && !present.codes.is_half_moved(id.as_bytes())
        };
        self.letter(list, row, &held, had_other_slot, present.of_round.clone()).map(Some)
    }

    fn letter(
        &self,
        list: &List,
        row: usize,
        held: &Held,
        had_other_slot: impl FnOnce() -> bool,
        of_round: Value,
    ) -> Result<Letter> {
        let (table, counter) = (list.table(), self.counter);
        let (cells, member) =
            table.row(row).zip(list.members().get(row)).context("a mail has no row")?;
        let address = table.position(&counter.plan.email_column)?.map_or("", |at| cells.cell(at));
        let name = address::name_column(table.headings()).map_or("", |at| cells.cell(at));
        let reminder = matches!(self.kind, Kind::Reminder(_));
        let variables = Vec::from_iter(table.headings().iter().map(|it| address::variables(it)));
        let mut own = self.values.of_member(
            (list, row),
            &variables,
            (counter.map.id(), held.slot),
            held.code.as_ref(),
            had_other_slot,
        )?;

        // This also takes the secret out of the link in a template that was written for an earlier release.
        if held.code.is_some() && !self.has_one_click_links {
            own.insert("link".into(), self.values.hosts.ballot().into());
        }

        // The rank is a keyed hash. Once its key is forgotten, the outbox cannot show who was reminded.
        let who = Digest::of(&counter.desk().key().rank(&member.id));
        let version = held.code.as_ref().map_or(0, |code| code.version());
        let round = self.values.occasion.manifest.nonce;
        // Only a code that is sent again can go to someone whom its vote leaves out, or after that vote.
        let Occasion { is_meeting, cutoff_ms, .. } = self.values.occasion;
        let is_left_out = counter.round.as_ref().is_some_and(|it| it.round().leaves_out(held.slot));
        let later = matches!(self.kind, Kind::Again { .. })
            && !is_meeting
            && (cutoff_ms.is_none() || is_left_out);
        let what = match self.kind {
            Kind::Reminder(number) => format!("reminder {number} of {round}"),
            Kind::Rerun => format!("rerun {round}"),
            _ => "code".into(),
        };
        Ok(Letter {
            key: format!("{who} {} {version} {what}", held.slot),
            address: visible(address),
            name: name.into(),
            values: context! { ..context! { reminder, later, was_open => self.was_open }, ..of_round, ..Value::from(own) },
        })
    }

    /// The mail of a list's first row, with a useless code. It fails if nobody could vote by such a mail.
    fn tried_out(&self, list: &List) -> Result<Letter> {
        let (desk, line) =
            (self.counter.desk(), self.counter.register.register().line().as_round());
        // The slot decides which constituency the mail names.
        let own =
            list.members().first().map(|it| desk.people().slot(desk.key(), &it.id)).transpose()?;
        let slot = own.flatten().unwrap_or(MemberId(0));
        let code = Issuer::at(self.counter.map.id(), &[0; 32]).credential(line, slot);
        let secrets = [code.code(), code.link(self.values.hosts.ballot())];
        let letter = self.letter(
            list,
            0,
            &Held { slot, code: Some(code) },
            || false,
            self.values.of_round(),
        )?;
        let (_, body) = self.template.render(&letter.values)?;
        ensure!(
            self.kind.is_call_to_vote()
                || secrets.iter().any(|secret| body.contains(secret.as_str())),
            "{TEMPLATE_FILE} does not print {{{{ code }}}}, so nobody could vote by it. {{{{ link }}}} holds the code only with \
             one_click_links = true in {SETTINGS_FILE}"
        );
        Ok(letter)
    }

    fn sample(&self, to: &str) -> Result<Summary> {
        let (mailer, mut first) = (self.mailer()?, None);
        self.counter.store()?.for_each_chunk("Reading the list", |chunk| {
            if first.is_none() && chunk.row_count() > 0 {
                self.email_column(chunk)?;
                self.warn_of_hidden_columns(chunk);
                first = Some(self.tried_out(chunk)?);
            }
            Ok(())
        })?;
        let letter = Letter { address: to.into(), ..first.context("the list has no member")? };
        match mailer.send_one(&self.template, &letter, None)? {
            Fate::Sent | Fate::SentBefore => Ok(Summary { sent: 1, ..Summary::default() }),
            Fate::ForPost(why) | Fate::Deferred(why) => {
                bail!("no mail went to {to:?}: {}", printable(&why))
            }
        }
    }
}
