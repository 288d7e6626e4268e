//! Sending some members their codes again: by email, or else by a letter in the day's folder for the post.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use parmix_client::printable;
use parmix_mail::{Fate, Summary};
use parmix_server::durable::write_secret;

use super::{Mailing, POST_FOLDER};
use crate::{
    Refusal,
    files::{self, TO_POST},
    issuer::{codes::Codes, desk::Counter, letters, list::List, members},
    log::{self, Act, Authors, Entry, Step, Subject},
    names::normalised,
};

/// The folder that takes today's letters. It only grows until the day ends, so no letter is lost between two printings.
pub fn todays_post() -> String {
    format!("{POST_FOLDER}-{}", jiff::Zoned::now().date())
}

impl Mailing<'_> {
    pub(super) fn again<'c>(
        &self,
        by: &str,
        fetch: &impl Fn() -> Result<Codes<'c>>,
    ) -> Result<Summary> {
        let Counter { plan, map, list, .. } = self.counter;
        let (folder, list) = (&plan.folder, members::with_rows(plan, map.id(), list)?);
        self.tried_out(&list)?;
        let (codes, mut letters) = (fetch()?, Vec::new());
        for (row, member) in list.members().iter().enumerate() {
            let id = list.given_id(row);
            let held = codes.of(&member.id)?.ok_or_else(|| Refusal::NoVote { id: id.into() })?;
            ensure!(held.code.is_some(), Refusal::CodeForgotten { id: id.into() });
            letters.push((self.letter(&list, row, &held)?, id));
        }

        let mut summary = Summary::default();
        for (letter, id) in letters {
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
                Fate::ForPost(_) => self.add_to_post(id, fetch)?,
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

    /// Writes all the day's letters anew, each with the code that is in force.
    fn add_to_post<'c>(&self, id: &str, fetch: &impl Fn() -> Result<Codes<'c>>) -> Result<()> {
        let Counter { plan, map, .. } = self.counter;
        let (folder, today) = (&plan.folder, todays_post());
        let (_lock, path) = (letters::lock(folder)?, folder.path(TO_POST));
        let mut days = BTreeMap::<String, BTreeSet<String>>::new();
        if folder.has(TO_POST)? {
            days = serde_json::from_slice(&files::read(&path)?).with_context(|| {
                format!("{TO_POST} is damaged; print {today}, and then remove both")
            })?;
        }
        let ids = days.entry(today.clone()).or_default();
        ids.insert(normalised(id));
        let list = members::with_rows(plan, map.id(), &List::of_ids(&*ids, &plan.id_column)?)?;
        write_secret(&path, &serde_json::to_vec_pretty(&days)?)
            .with_context(|| files::cannot_write(&path))?;
        // Another clerk may have reissued one of them while this waited for the lock.
        let codes = fetch()?;
        let held = list
            .members()
            .iter()
            .map(|member| Ok(codes.of(&member.id)?.and_then(|held| held.code)))
            .collect::<Result<Vec<_>>>()?;
        letters::write(
            &folder.path(today),
            plan,
            self.values.occasion,
            self.values.hosts,
            &list,
            |row| held.get(row)?.clone(),
        )
    }
}
