//! What holds now: the codes, the rows on file and the vote's state. A mailing takes hours, and the desks work meanwhile.

use std::{
    collections::HashMap,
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
        attendance::Attendance,
        codes::{Codes, Held},
        desk::Counter,
        letters::Occasion,
        list::List,
        members, out,
        values::Values,
    },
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
    /// The store's version when the mailing began to read its rows, and when it last looked.
    versions: (u64, u64),
    /// The rows that have changed in between, and where each is by its normalised id.
    changed: Option<(List, HashMap<Vec<u8>, usize>)>,
    /// Why each of these gets no mail, by normalised id.
    pub withheld: HashMap<Vec<u8>, String>,
    lists: &'a [Watched],
    /// The template's values, with the close that is in force.
    pub of_round: Value,
    /// A mailing to everyone asks who has voted, is on paper or is left out, if that can bear on whom it is for.
    pub attendance: Option<Attendance>,
    /// Whether it is only for those who have yet to vote.
    pub is_call_to_vote: bool,
    round_due_at: Instant,
}

impl<'a> Present<'a> {
    /// Rows must be read after this.
    pub async fn fetch(
        counter: &'a Counter,
        values: &Values<'a>,
        lists: &'a [Watched],
    ) -> Result<Self> {
        let (asked_at, store) = (Instant::now(), counter.store()?);
        let version = store.version()?;
        Ok(Self {
            counter,
            hosts: values.hosts,
            lists,
            codes: Codes::fetch(counter).await?,
            asked_at,
            versions: (version, version),
            changed: None,
            withheld: store.withheld()?,
            of_round: values.of_round(),
            attendance: None,
            is_call_to_vote: false,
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
            let (caught_up, in_charge) =
                futures::join!(self.codes.catch_up(self.counter), self.counter.require_in_charge());
            caught_up.and(in_charge).context(
                "no more mail went, since the codes in force are not known. Send again to go on",
            )?;
            self.asked_at = asked_at;
        }
        for list in self.lists {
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
        let occasion = Occasion::of_round(
            round.round(),
            status.unwaited_cutoff_ms(&round.round().manifest().times),
        );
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
        match self.turnout(id) {
            None | Some(Ok(Turnout::NotYet)) => self.codes.of(id),
            // Their code is refused in the vote that the mail would invite them to.
            Some(Ok(Turnout::OnPaper(_) | Turnout::LeftOut)) => Ok(None),
            Some(_) if self.is_call_to_vote => Ok(None),
            Some(_) => self.codes.of(id),
        }
    }

    pub fn turnout(&self, id: &[u8]) -> Option<Result<Turnout, parmix_desk::Refusal>> {
        Some(self.attendance.as_ref()?.of(self.counter.desk(), id).map(|(_, turnout)| turnout))
    }

    /// Learns of the rows that the desk has changed meanwhile.
    pub fn read_store(&mut self) -> Result<()> {
        let store = self.counter.store()?;
        let version = store.version()?;
        if version != self.versions.1 {
            let changed = store.changed_since(self.versions.0)?;
            let rows = changed.members().iter().map(|member| member.id.clone()).zip(0..).collect();
            (self.changed, self.withheld) = (Some((changed, rows)), store.withheld()?);
            self.versions.1 = version;
        }
        Ok(())
    }

    /// A member's row, if it has changed since the mailing began.
    pub fn changed_row(&self, id: &[u8]) -> Option<(&List, usize)> {
        let (list, rows) = self.changed.as_ref()?;
        Some((list, *rows.get(id)?))
    }
}

/// A file that may be made, written or replaced.
pub struct Watched {
    path: PathBuf,
    stamp: Option<(u64, u64, SystemTime)>,
    /// While it is open, no file that replaces it can get its inode.
    _open: Option<File>,
}

impl Watched {
    /// The files of the members' list. They must be watched before the list is compared with the store.
    pub fn lists(counter: &Counter) -> Result<Vec<Self>> {
        Ok(members::paths(&counter.plan, counter.map.id())?.into_iter().map(Self::new).collect())
    }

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
