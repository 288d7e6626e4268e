//! A mailing to the whole list, a chunk at a time, and the papers for those whom it does not reach.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use parmix_client::printable;
use parmix_crypto::MemberId;
use parmix_desk::Turnout;
use parmix_mail::{Addressee, Fate, Letter, Mailer, Outbox, Summary};
use parmix_system::durable::write_secret;

use super::{Kind, Mailing, OUTBOX_FILE, POST_FOLDER, TEMPLATE_FILE, present::Present};
use crate::{
    csv_file::Writer,
    issuer::{
        attendance::Attendance,
        codes::Codes,
        desk::{Counter, place},
        letters::Occasion,
        list::{Chunks, List},
        post::Post,
    },
    names::normalised,
    output::count,
};

const TASK: &str = "Sending mail";

struct Run<'a> {
    mailing: &'a Mailing<'a>,
    mailer: Mailer,
    outbox: Outbox,
    /// The run is for those who had a code when it began.
    at_start: Codes<'a>,
    present: Mutex<Present<'a>>,
}

/// What a run has come to so far.
struct Tally {
    summary: Summary,
    /// The members whom it is for and whose rows it has found, whether or not they were due a mail.
    holders: u64,
    /// For each slot, whether it has found the row of someone who has had it.
    has_row: Vec<bool>,
    half_revoked: u64,
    on_paper: u64,
    left_out: u64,
    half_moved: Vec<String>,
    unreached: Writer<Vec<u8>>,
    /// Normalised ids.
    for_post: Vec<String>,
}

impl Tally {
    fn found(&mut self, slots: impl IntoIterator<Item = MemberId>) {
        for slot in slots {
            if let Some(has_row) = self.has_row.get_mut(slot.index()) {
                *has_row = true;
            }
        }
    }
}

/// A member whose turn is to come.
struct Member<'r, 'a> {
    run: &'r Run<'a>,
    chunk: &'r List,
    row: usize,
    /// The name and the address on their last letter.
    written_to: (String, String),
}

impl Addressee for Member<'_, '_> {
    type Error = anyhow::Error;

    fn catch_up(&self) -> Result<()> {
        self.run.mailing.catch_up(&self.run.present)
    }

    fn letter(&mut self) -> Result<Option<Letter>> {
        let letter = self.run.mailing.letter_now(&self.run.present, self.chunk, self.row)?;
        let id = self.chunk.given_id(self.row);
        letter.iter().try_for_each(|letter| self.run.mailing.require_code(letter, id))?;
        Ok(letter.inspect(|it| self.written_to = (it.name.clone(), it.address.clone())))
    }
}

impl Mailing<'_> {
    /// A template may print the code for some rows only, and a mail without it would count as sent for good.
    pub(super) fn require_code(&self, letter: &Letter, id: &str) -> Result<()> {
        if self.kind.is_call_to_vote() {
            return Ok(());
        }
        let (_, body) = self.template.render(&letter.values)?;
        let is_printed = |name| {
            let value = letter.values.get_attr(name).unwrap_or_default();
            value.as_str().is_some_and(|secret| body.contains(secret))
        };
        ensure!(
            is_printed("code") || (self.has_one_click_links && is_printed("link")),
            "{TEMPLATE_FILE} prints no code for {id:?}, so no more mail went. Mend it or their row, and send again to go on"
        );
        Ok(())
    }

    pub(super) fn to_everyone(&self) -> Result<Summary> {
        let counter @ Counter { plan, .. } = self.counter;
        self.require_first_codes()?;
        let mailer = self.mailer()?;
        let outbox = Outbox::open(&plan.folder.path(OUTBOX_FILE))?;
        let at_start = self.runtime.block_on(Codes::fetch(counter))?;
        at_start.check(counter)?;
        let list = counter.store()?;
        self.warn_of_hidden_columns(list);
        let mut present =
            self.runtime.block_on(Present::fetch(counter, &self.values, self.lists))?;
        present.is_call_to_vote = self.kind.is_call_to_vote();
        let Occasion { manifest, is_meeting, .. } = self.values.occasion;
        let is_for_some =
            !is_meeting && (manifest.issuing.paper > 0 || manifest.electors.is_some());
        if let Some(round) =
            counter.round.as_ref().filter(|_| present.is_call_to_vote || is_for_some)
        {
            let attendance = Attendance::fetch(&plan.folder, &counter.register, round);
            present.attendance = Some(self.runtime.block_on(attendance)?);
        }
        let run = Run { mailing: self, mailer, outbox, at_start, present: present.into() };
        let mut tally = Tally {
            summary: Summary::default(),
            holders: 0,
            has_row: vec![
                false;
                counter.desk().slots_by_constituency().flatten().map(|it| it.len()).sum()
            ],
            half_revoked: 0,
            on_paper: 0,
            left_out: 0,
            half_moved: Vec::new(),
            unreached: Writer::new(Vec::new(), list.head().dialect())?,
            for_post: Vec::new(),
        };
        tally.unreached.row([&*plan.id_column, "name", &*plan.email_column, "next", "why"])?;

        list.for_each_chunk("Going through the list", |chunk| {
            self.name_witnesses(&run.mailer, chunk)?;
            run.send(chunk, &mut tally)
        })?;
        run.write_papers(tally)
    }
}

impl Run<'_> {
    fn send(&self, chunk: &List, tally: &mut Tally) -> Result<()> {
        let Mailing { template, counter, should_stop, .. } = self.mailing;
        let (mailer, mut members) = (&self.mailer, Vec::new());
        for (row, member) in chunk.members().iter().enumerate() {
            let Some(held) = self.at_start.of(&member.id)? else {
                tally.found(self.at_start.slots_of(&member.id));
                if self.at_start.is_half_revoked(&member.id) {
                    let why = "revoked by you, and can vote until the other issuer does the same";
                    tally.unreached.row([
                        chunk.given_id(row),
                        "",
                        "",
                        "tell the other issuer",
                        why,
                    ])?;
                    tally.half_revoked += 1;
                }
                continue;
            };
            tally.holders += 1;
            tally.found([held.slot]);
            if self.at_start.is_half_moved(&member.id) {
                tally.found(self.at_start.slots_of(&member.id));
                tally.half_moved.push(printable(chunk.given_id(row)));
            }
            if self.present.lock().due(&member.id)?.is_none() {
                self.note_passed_over(chunk.given_id(row), &member.id, tally)?;
                continue;
            }
            if let Some(why) = self.present.lock().withheld.get(&member.id) {
                tally.unreached.row([chunk.given_id(row), "", "", "settle their row", why])?;
                tally.summary.withheld += 1;
            } else {
                members.push(Member { run: self, chunk, row, written_to: Default::default() });
            }
        }
        if members.is_empty() {
            return Ok(());
        }
        self.mailing.tried_out(chunk)?;

        let (mut unreached, holders) = (Vec::new(), self.at_start.holders());
        let mut done = tally.holders - members.len() as u64;
        mailer.send_all(
            template,
            &self.outbox,
            members.into_iter(),
            *should_stop,
            |member, fate| {
                tally.summary.add(fate);
                done += 1;
                counter.plan.folder.advance(TASK, done, holders);
                if let Fate::ForPost(why) | Fate::Deferred(why) = fate {
                    let is_for_post = matches!(fate, Fate::ForPost(_));
                    unreached.push((
                        member.row,
                        member.written_to.clone(),
                        is_for_post,
                        why.clone(),
                    ));
                }
            },
        )?;
        unreached.sort_by_key(|&(row, ..)| row);
        for (row, (name, address), is_for_post, why) in unreached {
            let (id, next) = (chunk.given_id(row), if is_for_post { "post" } else { "send again" });
            tally.unreached.row([id, &name, &address, next, &why])?;
            tally.for_post.extend(is_for_post.then(|| normalised(id)));
        }
        Ok(())
    }

    /// Lists a member who is due no mail, if someone must tell them otherwise.
    fn note_passed_over(&self, typed: &str, id: &[u8], tally: &mut Tally) -> Result<()> {
        let next = match (self.present.lock().turnout(id), self.mailing.kind) {
            (Some(Ok(Turnout::OnPaper(_))), Kind::Rerun) => "tell them, and send a new paper",
            (Some(Ok(Turnout::OnPaper(_))), Kind::Codes) => "mail again for a later vote",
            (Some(Ok(Turnout::LeftOut)), Kind::Codes) => {
                tally.left_out += 1;
                return Ok(());
            }
            _ => return Ok(()),
        };
        tally.on_paper += 1;
        tally.unreached.row([
            typed,
            "",
            "",
            next,
            "votes on paper, so their code is void for this vote",
        ])
    }

    fn write_papers(&self, mut tally: Tally) -> Result<Summary> {
        let Mailing { counter, values, kind, runtime, .. } = self.mailing;
        let (folder, holders) = (&counter.plan.folder, self.at_start.holders());
        folder.advance(TASK, holders, holders);
        let file = kind.unreached_file();
        // The map has only hashes of the ids.
        for slot in
            self.at_start.held_slots().filter(|slot| tally.has_row.get(slot.index()) != Some(&true))
        {
            let why =
                format!("no row is on file for {}", place(counter.desk(), counter.terms(), slot));
            tally.unreached.row(["", "", "", "mend the list", &why])?;
            tally.summary.without_row += 1;
        }
        if tally.summary.without_row > 0 {
            folder.say(format!(
                "Warning: there is no row on file for {} with a code, so no mail went to them. {file} has the numbers that \
                 their letters bear. File their rows with `parmix issuer import`, or revoke them.",
                count(tally.summary.without_row, "member")
            ));
        }
        if tally.half_revoked > 0 {
            folder.say(format!(
                "Warning: no mail went to {} whom you have revoked and the other issuer has not. {file} names them.",
                count(tally.half_revoked, "member")
            ));
        }
        if tally.on_paper > 0 {
            let members = count(tally.on_paper, "member");
            folder.say(format!(
                "Warning: no mail went to {members} with a paper ballot. {file} names them."
            ));
        }
        if tally.left_out > 0 {
            let members = count(tally.left_out, "member");
            folder.say(format!("No mail went to {members} outside this vote's electorate."));
        }
        if tally.summary.withheld > 0 {
            folder.say(format!(
                "Warning: no mail went to {} whose row is in doubt. {file} says why.",
                count(tally.summary.withheld, "member")
            ));
        }
        if !tally.half_moved.is_empty() {
            folder.say(format!(
                "Warning: mail carries the old code of each member whom the other issuer has yet to move or add. Once it \
                 has, send the codes again, for: {}.",
                tally.half_moved.join(", ")
            ));
        }
        write_secret(&folder.path(file), &tally.unreached.finish()?)?;
        if **kind == Kind::Codes && (tally.summary.for_post > 0 || folder.has(POST_FOLDER)?) {
            let mut post = Post::lock(counter)?;
            self.mailing.require_first_codes()?;
            *post.ids(POST_FOLDER) = tally.for_post;
            runtime.block_on(post.write(POST_FOLDER, values.occasion))?;
        }
        Ok(tally.summary)
    }
}
