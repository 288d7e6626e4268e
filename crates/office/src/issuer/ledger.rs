//! Keeping a desk's store and the register's board in step.
//!
//! Each write to the store has a new [token](super::note), which goes on the board before the write is reported or its changes are
//! signed. A copy of the folder that does not know the board's token has missed a write. It may neither change anything
//! nor send a code, until it is merged or told to take over.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use parmix_client::{Failures, Outcome, line::fetch_lineage};
use parmix_desk::{Ask, Request};
use parmix_protocol::{
    Change, Reason, SignedChange, Stamp,
    register::{Act, Lineage, Register, RegisterId, Serial},
};
use tokio::time::{Instant, sleep};

use super::{
    desk::{Counter, Named, Visit},
    import,
    map::Map,
    note::{Note, Token},
    roll::has_given_letters,
    store::{Loss, Store},
};
use crate::{
    Folder, Refusal,
    board::{self, Board, Said},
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
            let (known, next, is_unposted) = store.read(|tables| {
                let known = tables.position_of_write(&on_board.token)?;
                Ok((known, tables.next_to_post(known)?, tables.first_unposted()?.is_some()))
            })?;
            ensure!(
                known.is_some() || (on_board.number == 0 && self.may_begin().await?),
                Refusal::StaleCopy
            );
            let Some(token) = next.filter(|_| known < own_write) else {
                return match known.filter(|_| is_unposted) {
                    Some(position) => store.write(|tables| tables.note_posted(position)),
                    None => Ok(()),
                };
            };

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

    /// A successor starts with no serial, and cannot show which copy was in charge before. So that is the one that signed it,
    /// unless a server of the register before it has a write that it lacks.
    async fn may_begin(&self) -> Result<bool> {
        let (store, register) = (self.store()?, self.register.register());
        let (signed, succeeded_on) = store.read(|it| Ok((it.signed()?, it.succeeded_on()?)))?;
        if register.number() == 0 || succeeded_on == Some(register.id()) {
            return Ok(true);
        }
        if !signed.contains(&register.id()) {
            return Ok(false);
        }
        let serials = match self.parent_of(register).await? {
            Some(parent) => Board::of(&parent)?.last_serials(self.map.id()).await,
            None => Vec::new(),
        };
        store.write(|tables| {
            for serial in serials.iter().filter(|serial| serial.number > 0) {
                if tables.position_of_write(&serial.token)?.is_none() {
                    return Ok(false);
                }
            }
            tables.note_succeeded(register.id()).map(|()| true)
        })
    }

    /// The register before this one, if the folder or the nodes know it.
    async fn parent_of(&self, register: &Arc<Register>) -> Result<Option<Arc<Register>>> {
        let Some(parent) = register.parent() else { return Ok(None) };
        let mut lineage = Lineage::new(&self.plan.folder.register()?);
        if lineage.get(parent).is_none() {
            let nodes = self.register.register().file().nodes();
            let urls = Vec::from_iter(nodes.map(|node| node.url.clone()));
            fetch_lineage(&mut lineage, &urls, &board::options()).await?;
        }
        Ok(lineage.get(parent).cloned())
    }

    /// The tokens that the line's boards have after the last one that this copy knows, oldest first. The flag is false if
    /// there may be earlier ones, on a board that does not give them.
    async fn missed_tokens(&self) -> Result<(Vec<Token>, bool)> {
        let issuer = self.map.id();
        let known = HashSet::<_>::from_iter(self.store()?.read(|tables| tables.tokens())?);
        let (mut client, mut missed) = (self.register.clone(), Vec::new());
        loop {
            let (register, board) = (client.register().clone(), Board::of(client.register())?);
            let after_last_known = |mut tokens: Vec<Token>| {
                let last_known = tokens.iter().rposition(|token| known.contains(token));
                (tokens.split_off(last_known.map_or(0, |place| place + 1)), last_known)
            };
            // The nodes of release 0.6.0 give no tokens, and those of an earlier register may be gone for good.
            let is_readable = match register.id() == self.register.register().id() {
                true => board.ask(|status| status.serials.is_empty()).await != Said::Agreed(true),
                false => board.last_serials(issuer).await.len() >= register.approvals_needed(),
            };
            if !is_readable {
                // One server's word is enough to hold a code back. The longest list is the latest.
                let lists = board.0.unvouched_tokens(issuer).await.into_iter();
                let mut lists = Vec::from_iter(lists.map(|tokens| after_last_known(tokens).0));
                let is_note =
                    |token: &Token| Note::of(*token, self.desk().issuer()) != Note::Unknown;
                lists.iter_mut().for_each(|tokens| tokens.retain(is_note));
                lists.sort_by_key(Vec::len);
                missed.splice(..0, lists.concat());
                return Ok((missed, false));
            }
            let (tokens, last_known) = after_last_known(client.tokens(issuer).await?);
            missed.splice(..0, tokens);
            if last_known.is_some() || register.parent().is_none() {
                return Ok((missed, true));
            }
            let Some(parent) = self.parent_of(&register).await? else { return Ok((missed, false)) };
            client = Board::of(&parent)?.0;
        }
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
        let is_current = store.read(|tables| tables.position_of_write(&on_board.token))?.is_some()
            || (on_board.number == 0 && self.may_begin().await?);
        let (missed, is_whole) =
            if is_current { (Vec::new(), true) } else { self.missed_tokens().await? };
        let issuer = self.desk().issuer();
        let unknown = (!is_whole).then(|| Note::Unknown.token(issuer)).transpose()?;
        let warnings = store.write(|tables| {
            let mut losses = tables.losses()?;
            // A store that has just been made anew from the list may have the newest one, which then shows no news.
            let is_made_anew =
                tables.fact::<RegisterId>("register")?.is_none() && tables.last_write()?.is_some();
            // A token that a board does not list counts too, or this copy would stay stale.
            let last = (!is_whole && on_board.number > 0).then_some(on_board.token);
            for token in unknown.into_iter().chain(missed.iter().copied()).chain(last) {
                tables.adopt_token(&token)?;
                let note = match Note::of(token, issuer) {
                    Note::List(_) if is_made_anew => Note::Unknown,
                    note => note,
                };
                losses.push(Loss { token, note, id: None, is_made_up: false });
            }
            tables.set_losses(losses)?;
            tables.note_succeeded(self.register.register().id())?;
            tables.begin_write(issuer, &[])?;
            if is_current { Ok(Vec::new()) } else { tables.drop_all_unfinished() }
        })?;
        warnings.into_iter().for_each(|warning| self.plan.folder.say(warning));
        self.catch_up().await
    }

    /// Makes every other copy stale, if this one is in charge.
    pub async fn shut_others_out(&self) -> Result<()> {
        let _turn = self.take_turn(false)?;
        self.require_in_charge().await?;
        self.store()?.write(|tables| tables.begin_write(self.desk().issuer(), &[]))?;
        self.require_in_charge().await
    }

    /// The members whose address a lost write has changed, and who get no code until that is made up for. Each comes with
    /// the name of that address.
    pub fn lost_addresses(&self) -> Result<Vec<(Option<String>, &'static str)>> {
        let losses = self.store()?.read(|tables| tables.losses())?.into_iter();
        Ok(losses.filter_map(|loss| loss.channel().map(|it| (loss.id, it.name()))).collect())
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
