//! Keeping a desk's store and the register's board in step.
//!
//! Each write to the store has a random token, which goes on the board before the write is reported or its changes are
//! signed. A copy of the folder that does not know the board's token has missed a write. It may neither change anything
//! nor send a code, until it is merged or told to take over.

use std::{collections::HashSet, time::Duration};

use anyhow::{Result, bail, ensure};
use parmix_client::{Failures, Outcome};
use parmix_desk::{Ask, Request};
use parmix_protocol::{
    Change, Reason, SignedChange, Stamp,
    register::{Act, RegisterId, Serial},
};
use tokio::time::{Instant, sleep};

use super::{
    desk::{Counter, Named, Visit},
    import,
    map::Map,
    roll::has_given_letters,
    store::Store,
};
use crate::{
    Folder, Refusal,
    log::{self, Log, Step},
    output::count,
    plan::Plan,
};

/// Most servers show an entry within moments of its receipt.
const PAUSE: Duration = Duration::from_millis(20);

/// The register's changes as the folder's store last saw them, and then any of its own that it has yet to make there
/// again. It needs no board. Every change that this desk has reported as done is among them.
pub fn changes(folder: &Folder) -> Result<Vec<SignedChange>> {
    let store = open_store(folder)?;
    store.read(|tables| Ok([tables.changes()?, tables.owed()?].concat()))
}

/// Fails if a desk of an earlier release has logged a change as done that a new register's `list` lacks. Until its store
/// has copied a board's changes, the log is all that it knows of them.
pub fn require_logged_changes(folder: &Folder, list: &[SignedChange]) -> Result<()> {
    if !has_given_letters(folder)?
        || open_store(folder)?.read(|tables| tables.fact::<RegisterId>("register"))?.is_some()
    {
        return Ok(());
    }
    let requests = list.iter().filter_map(|change| change.body.stamp);
    let listed = HashSet::<_>::from_iter(requests.map(|stamp| log::name_of_request(stamp.request)));
    let mut done = Log::of_folder(folder)?.entries;
    done.retain(|entry| entry.step == Step::Done && entry.act != log::Act::Paper);
    let lost = done
        .iter()
        .filter_map(|entry| entry.change.as_ref())
        .filter(|name| !listed.contains(*name))
        .count();
    ensure!(
        lost == 0,
        "nothing was signed. The nodes have forgotten {} that {} calls done, so void codes would count again, and the \
         earlier release kept no copy. Start a node that still has the old board, or send new letters",
        count(lost, "change"),
        log::FILE
    );
    Ok(())
}

/// Notes that this copy has signed a new register. No other may put the first serial there, unless it takes over.
pub fn note_signed(folder: &Folder, register: RegisterId) -> Result<()> {
    if !has_given_letters(folder)? {
        return Ok(());
    }
    open_store(folder)?.write(|tables| tables.note_signed(&[register]))
}

fn open_store(folder: &Folder) -> Result<Store> {
    Store::open(&Plan::read(folder)?, &Map::open(folder, &folder.register()?)?)
}

/// [`Counter::catch_up`], with the folder's latest register.
pub async fn catch_up(folder: &Folder, patience: Duration) -> Result<()> {
    Counter::for_no_round(folder, &Visit::of(Named::Nobody, patience))?.catch_up().await
}

impl Counter {
    /// Fails in a stale copy. Otherwise the board has the store's latest write when this returns.
    pub async fn require_in_charge(&self) -> Result<()> {
        let (store, issuer, give_up) =
            (self.store()?, self.map.id(), Instant::now() + self.patience);
        store.check()?;
        let own_write = store.read(|tables| tables.last_write())?.map(|(position, _)| position);
        loop {
            // In this order, a write that another process makes meanwhile is never taken for another copy's.
            let on_board = self.register.serial(issuer).await?;
            let (known, last) = store.read(|tables| {
                Ok((tables.position_of_write(&on_board.token)?, tables.last_write()?))
            })?;
            ensure!(
                known.is_some() || (on_board.number == 0 && self.may_begin()?),
                Refusal::StaleCopy
            );
            let Some((_, token)) = last.filter(|_| known < own_write) else { return Ok(()) };

            let serial = Serial { number: on_board.number.saturating_add(1), token };
            let act = Act::Serial { issuer, serial }
                .sign(self.register.register().id(), &self.desk().issuer().key());
            let failures = match self.register.post(&act).await {
                Outcome::Receipt(_) | Outcome::Refused(Reason::AlreadyDone) => None,
                Outcome::Refused(reason) => {
                    bail!("the board does not take the desk's serial number: {reason}")
                }
                Outcome::Unknown(failures) => Some(failures),
            };
            if let Some(failures) = failures.or((Instant::now() > give_up).then(Failures::default))
            {
                return Err(failures.of("a receipt for the desk's serial number").into());
            }
            sleep(PAUSE).await;
        }
    }

    /// A successor starts with no serial, and cannot show which copy was in charge before. So that is the one that signed it.
    fn may_begin(&self) -> Result<bool> {
        let register = self.register.register();
        Ok(register.number() == 0
            || self.store()?.read(|tables| tables.signed())?.contains(&register.id()))
    }

    /// As [`require_in_charge`](Self::require_in_charge). The store then has all the register's changes, and the register all that an earlier one took from this desk.
    pub async fn catch_up(&self) -> Result<()> {
        self.require_in_charge().await?;
        self.copy_changes().await?;
        let owed = self.store()?.read(|tables| tables.owed())?;
        if !owed.is_empty() {
            self.plan
                .folder
                .say(format!("Making {} again, on the new register.", count(owed.len(), "change")));
            for change in owed {
                self.replay(&change).await?;
            }
            self.copy_changes().await?;
        }
        Ok(())
    }

    /// The same, before any code is sent. It also fails if the members' list has news that the store lacks.
    pub async fn require_current(&self) -> Result<()> {
        self.catch_up().await?;
        import::require_imported(self).await
    }

    /// Puts this copy in charge, with the rows that it has. Every other copy is then stale.
    pub async fn take_over(&self) -> Result<()> {
        let (store, _turn) = (self.store()?, self.take_turn(false)?);
        store.check()?;
        let on_board = self.register.serial(self.map.id()).await?;
        let is_stale = store.read(|tables| tables.position_of_write(&on_board.token))?.is_none()
            && !(on_board.number == 0 && self.may_begin()?);
        let warnings = store.write(|tables| {
            if on_board.number > 0 {
                tables.adopt_token(&on_board.token)?;
            }
            if is_stale {
                tables.set_lost_write(Some(on_board.token))?;
            }
            tables.note_signed(&[self.register.register().id()])?;
            tables.begin_write()?;
            if is_stale { tables.drop_all_unfinished() } else { Ok(Vec::new()) }
        })?;
        warnings.into_iter().for_each(|warning| self.plan.folder.say(warning));
        self.catch_up().await
    }

    /// Brings the store's copy of the changes up to date, which files the row of each request that they carry out.
    pub(super) async fn copy_changes(&self) -> Result<()> {
        let (store, register) = (self.store()?, self.register.register().id());
        let (known, is_new) = store.read(|tables| {
            Ok((tables.changes_known(register)?, tables.fact("register")? != Some(register)))
        })?;
        let changes = self.register.changes_after(known).await?;
        if is_new || !changes.is_empty() {
            let warnings = store
                .write(|tables| tables.take_changes((register, self.desk()), known, &changes))?;
            warnings.into_iter().for_each(|warning| self.plan.folder.say(warning));
        }
        Ok(())
    }

    /// Signs a change again for the register's present stage. Its request stays the same, and so does its code.
    async fn replay(&self, change: &SignedChange) -> Result<()> {
        let (desk, line) = (self.desk(), self.register.register().line().as_round());
        let anybody =
            Request { id: Vec::new(), name: String::new(), ask: Ask::LookUp { in_round: false } };
        let give_up = Instant::now() + self.patience;
        loop {
            let stage = self.register.inquire(&desk.inquiry(&anybody)?, 0).await?.facts.stage;
            let stamp = change.body.stamp.map(|stamp| Stamp { stage, ..stamp });
            let again = Change { stamp, ..change.body }.sign(line, &desk.issuer().key());
            let failures = match self.register.change(&again).await {
                Outcome::Receipt(_) | Outcome::Refused(Reason::RequestUsed) => return Ok(()),
                Outcome::Refused(Reason::OtherStage) if Instant::now() < give_up => continue,
                Outcome::Refused(Reason::OtherStage) => Failures::default(),
                Outcome::Refused(reason) => {
                    self.plan.folder.say(format!(
                        "Warning: the new register refuses a change to voter number {} that the old one took: {reason}. \
                         Look that member up, and make the change again if it is still needed.",
                        change.body.member
                    ));
                    return self.store()?.write(|tables| tables.drop_owed(change));
                }
                Outcome::Unknown(failures) => failures,
            };
            return Err(failures.of("a receipt for a change that the old register took").into());
        }
    }
}
