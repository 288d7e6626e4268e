//! Changing one member's row by hand.

use anyhow::{Context, Result, bail, ensure};

use super::{
    codes::Codes,
    desk::Counter,
    import::UNCONFIRMED,
    list::Chunks,
    lookalikes,
    note::Channel,
    post,
    record::{self, Edit, Given},
    store::{Store, note_of},
};
use crate::{
    Refusal,
    log::{self, Act, Authors, Entry, Step, Subject},
    names::normalised,
};

/// New values for some cells of one member's row, by their headings. Their code stays valid.
pub struct Amendment<'a> {
    pub id: &'a str,
    pub cells: Vec<(&'a str, &'a str)>,
    pub authors: Authors,
    /// A clerk's ticket, and whether it has been sent before. Its cells were filed then, and may have been changed since.
    pub ticket: Option<(String, bool)>,
}

impl Amendment<'_> {
    /// Fails unless a person may give these cells.
    pub(crate) fn given(&self, store: &Store) -> Result<Given> {
        ensure!(!self.cells.is_empty(), "give the new address");
        let (mut given, columns) = (Given::new(), store.columns());
        for &(heading, cell) in &self.cells {
            let column = store.head().column(heading)?;
            record::check_typed(heading, cell)?;
            ensure!(
                column != columns.id || normalised(cell) == normalised(self.id),
                "a member's {heading} cannot be changed; revoke the old one, and add the new"
            );
            ensure!(
                Some(column) != columns.home,
                "a change of address leaves a member in their constituency; to move them, run `parmix issuer move`"
            );
            given.extend((column != columns.id).then(|| (column, cell.to_owned())));
        }
        Ok(given)
    }

    pub async fn apply(&self, counter: &Counter) -> Result<()> {
        let (store, folder, id) =
            (counter.store()?, &counter.plan.folder, normalised(self.id).into_bytes());
        let (given, turn) = (self.given(store)?, counter.take_turn(self.ticket.is_some())?);
        counter.catch_up().await?;
        let Some(mut filed) = store.find([&id[..]])?.remove(&id) else {
            return Err(super::right_id::with_hint(counter, self.id, Refusal::NotOnFile).await);
        };
        let (edit, is_filed) = (Edit::draw()?, matches!(self.ticket, Some((_, true))));
        if !is_filed {
            if store.unfinished_additions()?.contains(&id) {
                bail!(
                    "nothing was changed, since the addition of {:?} is unfinished, and brings a row of its own. Run \
                     `parmix issuer resume` first",
                    self.id
                );
            }
            let before = filed.record.clone();
            filed.record.amend(store.columns(), &given, edit);
            if !counter.map.has(&id) {
                let (codes, change) = (Codes::on_file(counter)?, [(Some(&before), &filed.record)]);
                let twins = lookalikes::new_twins((counter, &codes), store.columns(), &change)?;
                if let Some(other) = twins.iter().flatten().find(|_| codes.has_vote(&id)) {
                    filed.record.dispute(store.columns(), &before);
                    folder.say(lookalikes::why_disputed(self.id, other));
                }
            }
        }

        let subject = Subject::with_cells(self.id, self.cells.iter().copied());
        let begun =
            Entry::new(counter.desk().key(), &self.authors, Act::Address, Step::Begun, &subject)?;
        log::append(folder, std::slice::from_ref(&begun))?;
        // An address that is given counts though it is the one on file, which a lost write may have replaced.
        // Only a whole one takes the place of one that is lost.
        let (lost, own) = (counter.lost_addresses()?, Some(normalised(self.id)));
        let is_given = |channel: &Channel| {
            let columns = channel.columns(store.columns());
            let has = |column: &usize| given.iter().any(|(own, _)| own == column);
            let is_whole = columns.iter().all(|it| has(it) || filed.record.cell(*it).is_empty());
            let is_lost = lost.contains(&(own.clone(), channel.name()));
            !is_filed && columns.iter().any(has) && (is_whole || !is_lost)
        };
        let channels = Channel::BOTH.into_iter().filter(is_given);
        let notes = Vec::from_iter(channels.map(|it| note_of(store.columns(), &filed.record, it)));
        let objection = store.write(|tables| {
            self.ticket.iter().try_for_each(|(name, _)| tables.send_ticket(name))?;
            tables.begin_write(counter.desk().issuer(), &notes)?;
            tables.settle_losses(&notes)?;
            tables.hold(edit)?;
            tables.put(&filed)?;
            tables.objection(&filed.record)
        })?;
        counter.require_in_charge().await.context(UNCONFIRMED)?;
        log::append_outcomes(folder, &[begun.then(Step::Done)]);
        drop(turn);
        if let Some(why) = objection {
            folder.say(format!("Warning: {:?} is still sent no code, since {why}.", self.id));
        }
        post::follow(folder, [self.id]).await
    }
}
