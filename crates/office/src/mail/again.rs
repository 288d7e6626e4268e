//! Sending some members their codes again: by email, or else by a letter in the day's folder for the post.

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use parmix_client::printable;
use parmix_desk::{Ask, Done, Request, Turnout};
use parmix_mail::{Fate, Mailer, Outbox, Summary};

use super::{Mailing, OUTBOX_FILE, SETTINGS_FILE, present::Present};
use crate::{
    Refusal,
    issuer::{
        desk::Counter,
        post::{self, Post},
        right_id, store,
    },
    log::{self, Act, Authors, Entry, Step, Subject},
    names::normalised,
    table::is_blank,
};

impl Mailing<'_> {
    pub(super) fn again(&self, by: &str) -> Result<Summary> {
        let Counter { plan, map, list, .. } = self.counter;
        let present = Mutex::new(self.runtime.block_on(Present::fetch(
            self.counter,
            &self.values,
            self.lists,
        ))?);
        let (folder, list) = (&plan.folder, self.counter.store()?.rows_of(list)?);
        self.tried_out(&list)?;
        let letter_of = |row| {
            let id = list.given_id(row);
            // Whoever asks after a move means the new code, and would take the old one for it.
            if present.lock().codes.is_half_moved(normalised(id).as_bytes()) {
                bail!(Refusal::HalfMoved { id: id.into() });
            }
            match self.letter_now(&present, &list, row)? {
                Some(letter) => self.require_code(&letter, id).map(|()| letter),
                None if present.lock().codes.is_half_revoked(normalised(id).as_bytes()) => {
                    bail!(Refusal::RevokedHere { id: id.into() })
                }
                None => bail!(Refusal::NoVote { id: id.into() }),
            }
        };
        // One id that is wrong stops all before any is sent.
        let mut has_address = false;
        for (row, member) in list.members().iter().enumerate() {
            let why = present.lock().withheld.get(&member.id).cloned();
            if let Some(why) = why.filter(|_| present.lock().codes.has_vote(&member.id)) {
                bail!(Refusal::Withheld { id: list.given_id(row).into(), why });
            }
            if present.lock().codes.slots_of(&member.id).is_empty() {
                let (id, error) =
                    (list.given_id(row), Refusal::NoVote { id: list.given_id(row).into() });
                return Err(self.runtime.block_on(right_id::with_hint(self.counter, id, error)));
            }
            has_address |= !is_blank(&letter_of(row)?.address);
            self.refuse_if_on_paper(list.given_id(row))?;
            ensure!(
                !store::lacks_row(&list, row),
                "nothing is on file for {:?}, so nothing was sent. File their row with `parmix issuer import`",
                list.given_id(row)
            );
        }

        // A vote by post has no mail server, and its help desk must still deliver the codes that it makes.
        let by_mail =
            (has_address && folder.has(SETTINGS_FILE)?).then(|| self.open_mail()).transpose()?;

        let mut summary = Summary::default();
        for row in 0..list.members().len() {
            by_mail.iter().try_for_each(|(mailer, _)| mailer.wait_for_turn(self.should_stop))?;
            self.catch_up(&present)?;
            let (letter, id) = (letter_of(row)?, list.given_id(row));
            let begun = Entry::new(
                map.0.key(),
                &Authors::alone(by),
                Act::Resend,
                Step::Begun,
                &Subject {
                    id: id.into(),
                    details: by_mail.as_ref().map(|_| letter.address.clone()).unwrap_or_default(),
                },
            )?;
            log::append(folder, std::slice::from_ref(&begun))?;
            let fate = match &by_mail {
                Some((mailer, outbox)) => mailer.send_one(&self.template, &letter, Some(outbox))?,
                None => Fate::ForPost("no mail server".into()),
            };
            match &fate {
                Fate::Sent | Fate::SentBefore => {}
                Fate::ForPost(_) => self.add_to_post(id)?,
                Fate::Deferred(why) => {
                    log::append_outcomes(folder, &[begun.then(Step::Refused)]);
                    return Err(Refusal::MailDeferred { id: id.into(), why: printable(why) }.into());
                }
            }
            log::append_outcomes(folder, &[begun.then(Step::Done)]);
            summary.add(&fate);
        }
        Ok(summary)
    }

    fn open_mail(&self) -> Result<(Mailer, Outbox)> {
        let (Counter { plan, .. }, mailer) = (self.counter, self.mailer()?);
        self.counter.store()?.scan(|chunk| self.name_witnesses(&mailer, chunk).map(|()| false))?;
        Ok((mailer, Outbox::beside_any_run(&plan.folder.path(OUTBOX_FILE))?))
    }

    /// The mail would invite them to a vote in which their code is void.
    fn refuse_if_on_paper(&self, id: &str) -> Result<()> {
        let occasion = self.values.occasion;
        if occasion.cutoff_ms.is_none() || occasion.manifest.issuing.paper == 0 {
            return Ok(());
        }
        let request = Request {
            id: normalised(id).into(),
            name: String::new(),
            ask: Ask::LookUp { in_round: true },
        };
        match self.runtime.block_on(self.counter.carry_out(request)) {
            Ok(Done::Found { turnout: Turnout::OnPaper(_), .. }) => bail!(Refusal::OnPaper { id: id.into() }),
            Ok(_) => {}
            // Their last code may be void, so they are not left without one.
            Err(_) => self.counter.plan.folder.say(format!(
                "Warning: the servers do not say whether {id:?} votes on paper. If so, this code is void for this vote."
            )),
        }
        Ok(())
    }

    fn add_to_post(&self, id: &str) -> Result<()> {
        let (mut post, today, id) = (Post::lock(self.counter)?, post::today(), normalised(id));
        if !post.ids(&today).contains(&id) {
            post.ids(&today).push(id);
        }
        self.runtime.block_on(post.write(&today, self.values.occasion))
    }
}
