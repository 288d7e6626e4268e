//! Sending some members their codes again: by email, or else by a letter in the day's folder for the post.

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use parmix_client::printable;
use parmix_mail::{Fate, Mailer, Summary};

use super::{Mailing, present::Present};
use crate::{
    Refusal,
    issuer::{
        amendments::Amendments,
        desk::Counter,
        members,
        post::{self, Post},
    },
    log::{self, Act, Authors, Entry, Step, Subject},
    names::normalised,
};

impl Mailing<'_> {
    pub(super) fn again(&self, by: &str) -> Result<Summary> {
        let Counter { plan, map, list, .. } = self.counter;
        let (folder, list) = (&plan.folder, members::as_listed(plan, map.id(), list)?);
        self.tried_out(&list)?;
        let present = Present::fetch(self.counter, &self.values, list.table());
        let present = Mutex::new(self.runtime.block_on(present)?);
        let letter_of = |row| {
            let id = list.given_id(row);
            // Whoever asks after a move means the new code, and would take the old one for it.
            if present.lock().codes.is_half_moved(normalised(id).as_bytes()) {
                bail!(Refusal::HalfMoved { id: id.into() });
            }
            match self.letter_now(&present, &list, row)? {
                Some(letter) => Ok(letter),
                None if present.lock().codes.is_half_revoked(normalised(id).as_bytes()) => {
                    bail!(Refusal::RevokedHere { id: id.into() })
                }
                None => bail!(Refusal::NoVote { id: id.into() }),
            }
        };
        // One id that is wrong stops all before any is sent.
        let amendments = Amendments::read(folder)?;
        for row in 0..list.members().len() {
            letter_of(row)?;
            ensure!(
                !amendments.lack_row(&list, row),
                "nothing is on file for {:?}, so nothing was sent. Mend the members' list, or use the desk that has a \
                 late member's row",
                list.given_id(row)
            );
        }

        let mut summary = Summary::default();
        for row in 0..list.members().len() {
            self.mailer.iter().for_each(Mailer::wait_for_turn);
            self.catch_up(&present)?;
            let (letter, id) = (letter_of(row)?, list.given_id(row));
            let begun = Entry::new(
                map.0.key(),
                &Authors::alone(by),
                Act::Resend,
                Step::Begun,
                &Subject { id: id.into(), details: letter.address.clone() },
            )?;
            log::append(folder, std::slice::from_ref(&begun))?;
            let fate = match &self.mailer {
                Some(mailer) => mailer.send_one(&self.template, &letter)?,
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

    fn add_to_post(&self, id: &str) -> Result<()> {
        let (mut post, today, id) = (Post::lock(self.counter)?, post::today(), normalised(id));
        if !post.ids(&today).contains(&id) {
            post.ids(&today).push(id);
        }
        self.runtime.block_on(post.write(&today, self.values.occasion))
    }
}
