//! Sending many letters over several connections, and trying again.

use std::{ops::ControlFlow, thread};

use parking_lot::Mutex;

use crate::{
    Error, Fate, Letter, Mailer, Outbox, Summary, Template,
    session::{Answer, Session},
};

/// One refused text may be a filter's dislike of a name. So many in a row are a quota, or a dislike of the template.
const MAX_REFUSED_TEXTS_IN_A_ROW: u32 = 50;
/// Further deferred letters are left to the next run, so that memory does not grow with the list.
const MAX_KEPT_FOR_RETRY: usize = 10_000;

struct Run<'a, Report> {
    mailer: &'a Mailer,
    template: &'a Template,
    outbox: &'a Outbox,
    progress: Mutex<Progress<Report>>,
}

struct Progress<Report> {
    report: Report,
    summary: Summary,
    /// Each with the server's reason.
    to_retry: Vec<(Letter, String)>,
    /// In the order of the list. There is none in a later pass, which has only the refused letters.
    refused_texts_in_a_row: Option<u32>,
    failure: Option<Error>,
}

impl Mailer {
    /// Sends the letters that the outbox has not seen go.
    ///
    /// If this succeeds, `report` has heard of each letter once. It can stop the run, which then ends in [`Error::Stopped`].
    pub fn send_all(
        &self,
        template: &Template,
        outbox: &Outbox,
        letters: impl Iterator<Item = Letter> + Send,
        report: impl FnMut(&Letter, &Fate) -> ControlFlow<()> + Send,
    ) -> Result<Summary, Error> {
        self.check()?;
        let progress = Mutex::new(Progress {
            report,
            summary: Summary::default(),
            to_retry: Vec::new(),
            refused_texts_in_a_row: Some(0),
            failure: None,
        });
        let mut run = Run { mailer: self, template, outbox, progress };
        run.pass(letters)?;
        for &pause in &self.pauses {
            let progress = run.progress.get_mut();
            if progress.to_retry.is_empty() {
                break;
            }
            progress.refused_texts_in_a_row = None;
            let deferred = std::mem::take(&mut progress.to_retry);
            thread::sleep(pause);
            run.pass(deferred.into_iter().map(|(letter, _)| letter))?;
        }
        let mut progress = run.progress.into_inner();
        for (letter, why) in std::mem::take(&mut progress.to_retry) {
            progress.settle(&letter, &Fate::Deferred(why))?;
        }
        Ok(progress.summary)
    }
}

impl<Report: FnMut(&Letter, &Fate) -> ControlFlow<()> + Send> Run<'_, Report> {
    /// Offers each letter once. After a failure, the mails in flight are still finished and recorded.
    fn pass(&self, letters: impl Iterator<Item = Letter> + Send) -> Result<(), Error> {
        let letters = Mutex::new(letters.fuse());
        let work = || {
            let mut session = None;
            while self.progress.lock().failure.is_none() {
                let Some(letter) = letters.lock().next() else { break };
                if let Err(error) = self.send(&mut session, letter) {
                    self.progress.lock().failure.get_or_insert(error);
                }
            }
        };
        thread::scope(|scope| {
            for _ in 0..self.mailer.connections {
                scope.spawn(work);
            }
        });
        self.progress.lock().failure.take().map_or(Ok(()), Err)
    }

    fn send(&self, session: &mut Option<Session>, letter: Letter) -> Result<(), Error> {
        if self.outbox.had_sent(&letter) {
            return self.progress.lock().settle(&letter, &Fate::SentBefore);
        }
        let answer = self.offer_patiently(session, &letter)?;
        if matches!(answer, Answer::Taken) {
            self.outbox.note(&letter)?;
        }
        self.progress.lock().take(letter, answer)
    }

    fn offer_patiently(
        &self,
        session: &mut Option<Session>,
        letter: &Letter,
    ) -> Result<Answer, Error> {
        let mut pauses = self.mailer.pauses.iter();
        loop {
            // Servers close a connection that has been idle, or has carried many mails. That is no reason to wait.
            let is_new = session.is_none();
            match self.mailer.offer(session, self.template, letter) {
                Err(Error::Unavailable(_)) if !is_new => {}
                Err(error @ Error::Unavailable(_)) => thread::sleep(*pauses.next().ok_or(error)?),
                answer => return answer,
            }
        }
    }
}

impl<Report: FnMut(&Letter, &Fate) -> ControlFlow<()>> Progress<Report> {
    fn take(&mut self, letter: Letter, answer: Answer) -> Result<(), Error> {
        match answer {
            Answer::Taken => self.settle(&letter, &Fate::Sent),
            Answer::AddressRefused(why) => self.settle(&letter, &Fate::ForPost(why)),
            Answer::AddressDeferred(why) => self.defer(letter, why),
            Answer::TextRefused(why) => {
                self.refused_texts_in_a_row = self.refused_texts_in_a_row.map(|count| count + 1);
                if self.refused_texts_in_a_row >= Some(MAX_REFUSED_TEXTS_IN_A_ROW) {
                    return Err(Error::Refused(why));
                }
                self.defer(letter, why)
            }
        }
    }

    fn defer(&mut self, letter: Letter, why: String) -> Result<(), Error> {
        if self.to_retry.len() >= MAX_KEPT_FOR_RETRY {
            return self.settle(&letter, &Fate::Deferred(why));
        }
        self.to_retry.push((letter, why));
        Ok(())
    }

    fn settle(&mut self, letter: &Letter, fate: &Fate) -> Result<(), Error> {
        if let (Fate::Sent | Fate::SentBefore, Some(count)) =
            (fate, &mut self.refused_texts_in_a_row)
        {
            *count = 0;
        }
        self.summary.add(fate);
        (self.report)(letter, fate).continue_value().ok_or(Error::Stopped)
    }
}
