//! What holds now: the codes, the rows on file and the vote's state. A mailing takes hours, and the desks work meanwhile.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use minijinja::Value;
use parmix_desk::Turnout;
use parmix_pages::Hosts;
use parmix_protocol::{Stage, register::Standing};

use crate::{
    Folder,
    board::{Board, Said},
    issuer::{
        amendments::{self, Amendments},
        attendance::Attendance,
        codes::{Codes, Held},
        desk::Counter,
        letters::Occasion,
        list::List,
        out,
        values::Values,
    },
    table::Table,
};

/// The least time between two questions about the round.
const ROUND_PAUSE: Duration = Duration::from_secs(1);
/// The turnout of millions takes seconds, and so does a silent node. The pause is then so many times as long.
const ROUND_PAUSE_FACTOR: u32 = 10;

pub struct Present<'a> {
    counter: &'a Counter,
    hosts: &'a Hosts,
    pub codes: Codes<'a>,
    /// The codes have every change that was confirmed before this.
    asked_at: Instant,
    amendments: (Watched, Amendments),
    lists: Vec<Watched>,
    /// The template's values, with the close that is in force.
    pub of_round: Value,
    /// Only a reminder asks who has voted.
    pub attendance: Option<Attendance>,
    round_due_at: Instant,
}

impl<'a> Present<'a> {
    /// `list` is any part of the members' list, and names its files.
    pub async fn fetch(counter: &'a Counter, values: &Values<'a>, list: &Table) -> Result<Self> {
        let asked_at = Instant::now();
        Ok(Self {
            counter,
            hosts: values.hosts,
            lists: list.files().iter().cloned().map(Watched::new).collect(),
            codes: Codes::fetch(counter).await?,
            asked_at,
            amendments: read_amendments(&counter.plan.folder)?,
            of_round: values.of_round(),
            attendance: None,
            round_due_at: asked_at + ROUND_PAUSE,
        })
    }

    /// Learns of every change that was confirmed before `moment`. Connections that ask at once share one question.
    pub async fn catch_up(&mut self, moment: Instant, occasion: &Occasion) -> Result<()> {
        if self.round_due_at <= moment {
            let began = Instant::now();
            if occasion.cutoff_ms.is_some() {
                self.ask_the_round().await?;
            } else if occasion.is_meeting {
                let is_over = matches!(out::meeting(self.counter, u64::MAX).await, Ok(None));
                ensure!(!is_over, "the meeting is over, so no more mail went");
            }
            self.round_due_at =
                Instant::now() + ROUND_PAUSE.max(began.elapsed() * ROUND_PAUSE_FACTOR);
        }
        if self.asked_at <= moment {
            let asked_at = Instant::now();
            let caught_up = self.codes.catch_up(self.counter).await;
            caught_up.context(
                "no more mail went, since the codes in force are not known. Send again to go on",
            )?;
            self.asked_at = asked_at;
        }
        for list in &self.lists {
            ensure!(
                !list.has_changed(),
                "{} has been saved again, so no more mail went to its old addresses. Send again to go on",
                list.path.display()
            );
        }
        Ok(())
    }

    /// Without an answer the last one stands: no code goes astray for that.
    async fn ask_the_round(&mut self) -> Result<()> {
        let Counter { plan, register, round: Some(round), .. } = self.counter else {
            return Ok(());
        };
        let id = round.round().id().0;
        let standing = Board::of(register.register())?
            .ask(|status| status.item(id).map(|it| it.standing))
            .await;
        ensure!(
            standing != Said::Agreed(Some(Standing::Withdrawn)),
            "this vote has been corrected or withdrawn, so no more mail went. Send again to go on, and tell those who \
             have theirs what has changed"
        );
        let Ok(status) = round.overview().await else { return Ok(()) };
        ensure!(status.stage < Stage::Sealed, "voting is over, so no more mail went");
        let occasion = Occasion::of_round(round.round(), status.cutoff_ms);
        self.of_round = Values::new(plan, &occasion, self.hosts)?.of_round();
        if let Some(attendance) = &mut self.attendance
            && let Ok(latest) =
                Attendance::fetch(&Folder::silent(plan.folder.dir()), register, round).await
        {
            *attendance = latest;
        }
        Ok(())
    }

    /// What the member with this normalised id holds, if they are due a mail.
    pub fn due(&self, id: &[u8]) -> Result<Option<Held>> {
        let turnout = self.attendance.as_ref().map(|it| it.of(self.counter.desk(), id));
        match turnout {
            None | Some(Ok((_, Turnout::NotYet))) => self.codes.of(id),
            Some(_) => Ok(None),
        }
    }

    /// One row of a list as it is on file, unless the list has it so.
    pub fn amended(&mut self, list: &List, row: usize) -> Result<Option<List>> {
        if self.amendments.0.has_changed() {
            self.amendments = read_amendments(&self.counter.plan.folder)?;
        }
        self.amendments.1.apply_to_row(list, row)
    }
}

fn read_amendments(folder: &Folder) -> Result<(Watched, Amendments)> {
    // In this order, a change in between is read twice and never missed.
    Ok((Watched::new(folder.path(amendments::FILE)), Amendments::read(folder)?))
}

/// A file that may be made, written or replaced.
struct Watched {
    path: PathBuf,
    stamp: Option<(u64, u64, SystemTime)>,
    /// While it is open, no file that replaces it can get its inode.
    _open: Option<File>,
}

impl Watched {
    fn new(path: PathBuf) -> Self {
        let open = File::open(&path).ok();
        let stamp = open.as_ref().and_then(|file| stamp(&file.metadata().ok()?));
        Self { path, stamp, _open: open }
    }

    fn has_changed(&self) -> bool {
        fs::metadata(&self.path).ok().and_then(|now| stamp(&now)) != self.stamp
    }
}

fn stamp(file: &fs::Metadata) -> Option<(u64, u64, SystemTime)> {
    Some((file.ino(), file.len(), file.modified().ok()?))
}
