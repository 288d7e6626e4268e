//! Sending many letters over several connections, and trying again.

use std::{thread, time::Duration};

use parking_lot::Mutex;

use crate::{
    Addressee, Error, Fate, Mailer, Outbox, ShouldStop, Summary, Template,
    mailer::{Answer, recipient, wait},
    session::Session,
};

/// One refused text may be a filter's dislike of a name. So many in a row are a quota, or a dislike of the template.
const MAX_UNEXPLAINED_IN_A_ROW: u32 = 50;
/// Further deferred letters are left to the next run, so that memory does not grow with the list.
const MAX_KEPT_FOR_RETRY: usize = 10_000;

struct Run<'a, A: Addressee, Report> {
    mailer: &'a Mailer,
    template: &'a Template,
    outbox: &'a Outbox,
    should_stop: ShouldStop<'a>,
    progress: Mutex<Progress<A, Report>>,
}

struct Progress<A: Addressee, Report> {
    report: Report,
    summary: Summary,
    /// Each with the server's reason.
    to_retry: Vec<(Turn<A>, String)>,
    unexplained_in_a_row: u32,
    is_first_pass: bool,
    failure: Option<A::Error>,
}

struct Turn<A> {
    to: A,
    /// Whether an earlier try may have reached them.
    may_have_one: bool,
}

enum Tried {
    NotDue,
    SentBefore,
    Answered(Answer),
}

impl Mailer {
    /// Sends the letters that the outbox has not seen go.
    ///
    /// If this succeeds, `report` has heard once of each addressee who is due a letter. A run that is stopped ends in
    /// [`Error::Stopped`], once the server has answered for the mails that are under way.
    pub fn send_all<A: Addressee>(
        &self,
        template: &Template,
        outbox: &Outbox,
        addressees: impl Iterator<Item = A> + Send,
        should_stop: ShouldStop<'_>,
        report: impl FnMut(&A, &Fate) + Send,
    ) -> Result<Summary, A::Error> {
        self.check()?;
        let progress = Mutex::new(Progress {
            report,
            summary: Summary::default(),
            to_retry: Vec::new(),
            unexplained_in_a_row: 0,
            is_first_pass: true,
            failure: None,
        });
        let mut run = Run { mailer: self, template, outbox, should_stop, progress };
        run.pass(addressees.map(|to| Turn { to, may_have_one: false }))?;
        for &pause in &self.pauses {
            let progress = run.progress.get_mut();
            if progress.to_retry.is_empty() {
                break;
            }
            (progress.unexplained_in_a_row, progress.is_first_pass) = (0, false);
            let deferred = std::mem::take(&mut progress.to_retry);
            wait(pause, should_stop)?;
            run.pass(deferred.into_iter().map(|(turn, _)| turn))?;
        }
        let mut progress = run.progress.into_inner();
        for (turn, why) in std::mem::take(&mut progress.to_retry) {
            progress.settle(&turn.to, &Fate::Deferred(why));
        }
        Ok(progress.summary)
    }
}

impl<A: Addressee, Report: FnMut(&A, &Fate) + Send> Run<'_, A, Report> {
    /// Offers each letter once. After a failure, the mails in flight are still finished and recorded.
    fn pass(&self, turns: impl Iterator<Item = Turn<A>> + Send) -> Result<(), A::Error> {
        let turns = Mutex::new(turns.fuse());
        let work = || {
            let mut session = None;
            while self.progress.lock().failure.is_none() {
                let Some(turn) = turns.lock().next() else { break };
                if let Err(error) = self.send(&mut session, turn) {
                    self.progress.lock().failure.get_or_insert(error);
                }
            }
        };
        thread::scope(|scope| {
            // A thread that the system refuses only means one connection fewer.
            for _ in 1..self.mailer.connections {
                let _ = thread::Builder::new().spawn_scoped(scope, work);
            }
            work();
        });
        self.progress.lock().failure.take().map_or(Ok(()), Err)
    }

    fn send(&self, session: &mut Option<Session>, mut turn: Turn<A>) -> Result<(), A::Error> {
        wait(Duration::ZERO, self.should_stop)?;
        let tried = match turn.to.letter()? {
            None => Tried::NotDue,
            Some(draft) if self.outbox.has_sent(&draft) => {
                self.mailer.note_taken(&draft);
                Tried::SentBefore
            }
            Some(draft) if self.outbox.is_unclear(&draft) => Tried::Answered(Answer::unclear()),
            Some(draft) => match recipient(&draft.address) {
                Ok(_) => self.offer_patiently(session, &mut turn.to)?,
                Err(answer) => Tried::Answered(answer),
            },
        };
        match tried {
            Tried::NotDue => {}
            Tried::SentBefore => self.progress.lock().settle(&turn.to, &Fate::SentBefore),
            Tried::Answered(answer) => self.progress.lock().take(turn, answer)?,
        }
        Ok(())
    }

    fn offer_patiently(
        &self,
        session: &mut Option<Session>,
        to: &mut A,
    ) -> Result<Tried, A::Error> {
        let mut pauses = self.mailer.pauses.iter();
        loop {
            // Servers close a connection that has been idle, or has carried many mails. That is no reason to wait.
            let is_new = session.is_none();
            match self.offer(session, to)? {
                Err(Error::Unavailable(_)) if !is_new => {}
                Err(error @ Error::Unavailable(_)) => {
                    wait(*pauses.next().ok_or(error)?, self.should_stop)?
                }
                tried => return Ok(tried?),
            }
        }
    }

    /// The letter is made after all waiting is over. The outer error is the addressee's, and the inner the mail's.
    fn offer(
        &self,
        session: &mut Option<Session>,
        to: &mut A,
    ) -> Result<Result<Tried, Error>, A::Error> {
        self.mailer.wait_for_turn(self.should_stop)?;
        if session.is_none() {
            match self.mailer.connect() {
                Ok(open) => *session = Some(open),
                Err(error) => return Ok(Err(error)),
            }
        }
        to.catch_up()?;
        let Some(letter) = to.letter()? else { return Ok(Ok(Tried::NotDue)) };
        self.outbox.catch_up()?;
        if self.outbox.has_sent(&letter) {
            return Ok(Ok(Tried::SentBefore));
        }
        let answer =
            self.mailer.offer(session, self.template, &letter, Some(self.outbox), self.should_stop);
        Ok(answer.map(Tried::Answered))
    }
}

impl<A: Addressee, Report: FnMut(&A, &Fate)> Progress<A, Report> {
    fn take(&mut self, turn: Turn<A>, answer: Answer) -> Result<(), Error> {
        let unexplained = match &answer {
            Answer::Unexplained(why) => Some(why),
            // A later pass has all the refused texts in a row, however far apart they are in the list.
            Answer::TextRefused(why) | Answer::Unconfirmed(why) if self.is_first_pass => Some(why),
            _ => None,
        };
        if let Some(why) = unexplained {
            self.unexplained_in_a_row += 1;
            if self.unexplained_in_a_row >= MAX_UNEXPLAINED_IN_A_ROW {
                return Err(Error::Refused(why.clone()));
            }
        }
        match answer {
            Answer::Taken => self.settle(&turn.to, &Fate::Sent),
            Answer::AddressRefused(why) => self.settle(&turn.to, &Fate::ForPost(why)),
            Answer::AddressDeferred(why) | Answer::Unexplained(why) | Answer::TextRefused(why) => {
                self.defer(turn, why)
            }
            // No run sends a member more than two copies.
            Answer::Unconfirmed(why) if turn.may_have_one => {
                self.settle(&turn.to, &Fate::Deferred(why))
            }
            Answer::Unconfirmed(why) => self.defer(Turn { may_have_one: true, ..turn }, why),
        }
        Ok(())
    }

    fn defer(&mut self, turn: Turn<A>, why: String) {
        if self.to_retry.len() >= MAX_KEPT_FOR_RETRY {
            return self.settle(&turn.to, &Fate::Deferred(why));
        }
        self.to_retry.push((turn, why));
    }

    fn settle(&mut self, to: &A, fate: &Fate) {
        if matches!(fate, Fate::Sent | Fate::SentBefore) {
            self.unexplained_in_a_row = 0;
        }
        self.summary.add(fate);
        (self.report)(to, fate);
    }
}
