//! A mailing to the whole list, a chunk at a time, and the papers for those whom it does not reach.

use std::{
    collections::{BTreeSet, HashMap},
    ops::ControlFlow,
};

use anyhow::{Result, ensure};
use parmix_client::Credential;
use parmix_desk::Turnout;
use parmix_mail::{Fate, Outbox, Summary};
use parmix_server::durable::write_secret;

use super::{Kind, Mailing, POST_FOLDER, UNREACHED_FILE};
use crate::{
    csv_file::Writer,
    issuer::{
        amendments::Amendments,
        attendance::Attendance,
        codes::{Codes, Held},
        desk::Counter,
        letters,
        list::{Chunks, List},
        members::{self, Members},
        roll,
    },
    output::count,
    table::Table,
};

const OUTBOX_FILE: &str = "mail.sent";
const TASK: &str = "Sending mail";

pub struct Run<'a> {
    mailing: &'a Mailing<'a>,
    outbox: Outbox,
    codes: Codes<'a>,
    /// Only a reminder asks who has voted.
    attendance: Option<Attendance>,
}

/// What a run has come to so far.
struct Tally {
    summary: Summary,
    /// The members with a code whom it has dealt with, whether or not they were due a mail.
    holders: u64,
    unreached: Writer<Vec<u8>>,
    for_post: Table,
    /// One for each row of `for_post`.
    codes_for_post: Vec<Option<Credential>>,
}

impl<'a> Run<'a> {
    pub async fn begin(mailing: &'a Mailing<'a>) -> Result<Self> {
        let (counter, folder) = (mailing.counter, &mailing.counter.plan.folder);
        ensure!(
            *mailing.kind != Kind::Codes || !roll::letters_are_forgotten(folder)?,
            "the first codes are forgotten, so they cannot be sent. A reminder still can be, and so can a reissued code"
        );
        let (outbox, mut attendance) = (Outbox::open(&folder.path(OUTBOX_FILE))?, None);
        if let (Kind::Reminder(_), Some(round)) = (mailing.kind, &counter.round) {
            attendance = Some(Attendance::fetch(folder, &counter.register, round).await?);
        }
        Ok(Self { mailing, outbox, codes: Codes::fetch(counter).await?, attendance })
    }

    pub fn finish(self) -> Result<Summary> {
        let counter @ Counter { plan, map, .. } = self.mailing.counter;
        self.codes.check(counter)?;
        let (list, amendments) =
            (Members::of_issuer(plan, map.id())?, Amendments::read(&plan.folder)?);
        let mut tally = Tally {
            summary: Summary::default(),
            holders: 0,
            unreached: Writer::new(Vec::new(), list.head().dialect())?,
            for_post: list.head().without_rows(),
            codes_for_post: Vec::new(),
        };
        tally.unreached.row([&*plan.id_column, "name", &*plan.email_column, "next", "why"])?;

        let mut late = BTreeSet::from_iter(amendments.0.keys().map(String::as_str));
        list.for_each_chunk("Going through the list", |chunk| {
            for member in chunk.members() {
                late.remove(str::from_utf8(&member.id)?);
            }
            self.send(&amendments.apply(chunk)?, &mut tally)
        })?;
        if !late.is_empty() {
            let late = members::with_rows(plan, map.id(), &List::of_ids(late, &plan.id_column)?)?;
            self.send(&late, &mut tally)?;
        }
        self.write_papers(tally)
    }

    fn is_due(&self, id: &[u8]) -> bool {
        let turnout = |attendance: &Attendance| attendance.of(self.mailing.counter.desk(), id);
        self.attendance.as_ref().is_none_or(|it| matches!(turnout(it), Ok((_, Turnout::NotYet))))
    }

    fn send(&self, chunk: &List, tally: &mut Tally) -> Result<()> {
        let Mailing { template, counter, should_stop, .. } = self.mailing;
        let mailer = self.mailing.mailer()?;
        let (mut letters, mut rows) = (Vec::new(), HashMap::<String, (usize, Held)>::new());
        for (row, member) in chunk.members().iter().enumerate() {
            let Some(held) = self.codes.of(&member.id)? else { continue };
            if !self.is_due(&member.id) {
                tally.holders += 1;
                continue;
            }
            let letter = self.mailing.letter(chunk, row, &held)?;
            rows.insert(letter.key.clone(), (row, held));
            letters.push(letter);
        }
        if letters.is_empty() {
            return Ok(());
        }
        self.mailing.tried_out(chunk)?;

        let (mut unreached, holders) = (Vec::new(), self.codes.holders());
        mailer.send_all(template, &self.outbox, letters.into_iter(), |letter, fate| {
            tally.summary.add(fate);
            tally.holders += 1;
            counter.plan.folder.advance(TASK, tally.holders, holders);
            if let (Fate::ForPost(why) | Fate::Deferred(why), Some((row, held))) =
                (fate, rows.remove(&letter.key))
            {
                unreached.push((
                    row,
                    held,
                    letter.clone(),
                    matches!(fate, Fate::ForPost(_)),
                    why.clone(),
                ));
            }
            if should_stop() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        unreached.sort_by_key(|&(row, ..)| row);
        for (row, held, letter, is_for_post, why) in unreached {
            let next = if is_for_post { "post" } else { "send again" };
            tally.unreached.row([
                chunk.given_id(row),
                &letter.name,
                &letter.address,
                next,
                &why,
            ])?;
            if let Some(cells) = chunk.table().row(row).filter(|_| is_for_post) {
                tally.for_post.push(cells);
                tally.codes_for_post.push(held.code);
            }
        }
        Ok(())
    }

    fn write_papers(&self, tally: Tally) -> Result<Summary> {
        let Mailing { counter: Counter { plan, .. }, values, kind, .. } = self.mailing;
        let (folder, holders) = (&plan.folder, self.codes.holders());
        folder.advance(TASK, holders, holders);
        if let unlisted @ 1.. = holders.saturating_sub(tally.holders) {
            folder.say(format!(
                "Warning: there is no row on file for {} with a code, so no mail went to them.",
                count(unlisted, "member")
            ));
        }
        write_secret(&folder.path(UNREACHED_FILE), &tally.unreached.finish()?)?;
        if **kind == Kind::Codes && (tally.summary.for_post > 0 || folder.has(POST_FOLDER)?) {
            let (_lock, list) =
                (letters::lock(folder)?, List::chunk(tally.for_post, &plan.id_column, 0)?);
            let code = |row: usize| tally.codes_for_post.get(row)?.clone();
            letters::write(
                &folder.path(POST_FOLDER),
                plan,
                values.occasion,
                values.hosts,
                &list,
                code,
            )?;
        }
        Ok(tally.summary)
    }
}
