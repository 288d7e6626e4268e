//! Merging another copy of a desk's folder into this one. The other copy is only read.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use parmix_mail::Outbox;
use serde::Serialize;

use super::{
    codes::Codes,
    comparison::{self, Compared, Packed},
    desk::Counter,
    import::{Difference, PassedOver},
    list::Chunks,
    lookalikes,
    map::Map,
    note::Note,
    post,
    record::{Doubt, Edit, Knowledge, Record},
    store::{Encoded, Filed, Fitted, Store},
};
use crate::{
    Folder, Refusal,
    files::{self, OUTBOX_FILE},
    log,
    names::normalised,
    plan::Plan,
};

/// What a merge has done.
#[derive(Default, Serialize)]
pub struct Merged {
    /// Members whose rows are new here, or have a later cell from the other copy.
    pub taken: Vec<String>,
    /// Cells that both copies have changed, or that either had in conflict. These members get no code until that is settled.
    pub conflicts: Vec<Difference>,
    /// Late members of the other copy who may have a second vote.
    pub lookalikes: Vec<PassedOver>,
    /// Requests that wait or are unfinished in the other copy. They are not taken over.
    pub requests_left: usize,
    /// The other copy's folders of letters that may still wait for the post. They are not taken over either.
    pub letters_left: Vec<String>,
    /// Whether some copy has made changes that this one still lacks.
    pub is_stale: bool,
    #[serde(skip)]
    newcomers: Vec<Record>,
}

/// When this returns, the rows are merged, whatever becomes of [`Merged::finish`].
pub fn merge(counter: &mut Counter, other: &Folder) -> Result<Merged> {
    let _turn = counter.take_turn(false)?;
    counter.reload_store()?;
    let Counter { plan, map, .. } = &*counter;
    let other_plan =
        Plan::read(other).with_context(|| format!("cannot merge {}", other.dir().display()))?;
    ensure!(
        other.dir().canonicalize()? != plan.folder.dir().canonicalize()?,
        "name another copy than this one"
    );
    let other_map = Map::open(other, &other.register()?)?;
    ensure!(
        other_map.0.issuer().key().public() == map.0.issuer().key().public()
            && other_map.0.people().digest() == map.0.people().digest(),
        "{} is another issuer's desk, or another roll's; nothing was merged",
        other.dir().display()
    );
    let mut merged =
        Store::with_other((plan, &other_plan), map, |theirs| take_store(counter, theirs, other))?;
    merged.letters_left = post::waiting_folders(other)?;
    counter.reload_store()?;
    Ok(merged)
}

fn take_store(counter: &Counter, theirs: &Store, other: &Folder) -> Result<Merged> {
    let (store, mut merged, edit) = (counter.store()?, Merged::default(), Edit::draw()?);
    store.check()?;
    // These come before the rows, since the other copy may still be at work. A write that is made meanwhile is then
    // either taken, or leaves this copy stale.
    let ((tokens, lost_there), signed, edits, origin) = theirs.read(|tables| {
        merged.requests_left =
            tables.pending()?.len() + tables.tickets::<serde_json::Value>()?.len();
        Ok((
            (tables.tokens()?, tables.losses()?),
            tables.signed()?,
            tables.edits()?,
            tables.origin()?,
        ))
    })?;
    let knowledge = store.read(|tables| {
        let (own, theirs) = (HashSet::from_iter(tables.edits()?), HashSet::from_iter(edits));
        Ok(Knowledge { own, theirs, has_one_origin: tables.origin()? == origin })
    })?;
    let mut taken = None;
    if theirs.row_count() > 0 {
        let Compared { fitted, rows, .. } =
            comparison::compare(counter, &|visit| theirs.scan(visit))?;
        let records = merged.take_rows((counter, theirs), (&fitted, rows), (&knowledge, edit))?;
        taken = Some((fitted, records));
    }
    take_files(&counter.plan.folder, other)?;
    let warnings = store.write(|tables| {
        let known = HashSet::<_>::from_iter(tables.tokens()?);
        let missed = Vec::from_iter(tokens.iter().filter(|token| !known.contains(*token)));
        // What one copy has lost stays lost, unless the other has it.
        let lost_here = tables.losses()?;
        let mut held_there = HashSet::<_>::from_iter(&tokens);
        lost_there.iter().for_each(|loss| _ = held_there.remove(&loss.token));
        let lost_here = lost_here.into_iter().filter(|loss| !held_there.contains(&loss.token));
        let only_there = lost_there.iter().filter(|loss| !known.contains(&loss.token)).cloned();
        let losses = Vec::from_iter(lost_here.chain(only_there));
        tables.set_losses(losses)?;
        missed.iter().try_for_each(|token| tables.adopt_token(token))?;
        knowledge.theirs.iter().chain([&edit]).try_for_each(|edit| tables.hold(*edit))?;
        tables.note_signed(&signed)?;
        // The other copy may have taken some of these rows without the board's hearing of it.
        let notes = match &taken {
            Some((fitted, records)) => tables.notes_of(&fitted.columns, records, Note::Unknown)?,
            None => Vec::new(),
        };
        tables.begin_write(counter.desk().issuer(), &notes)?;
        if let Some((fitted, records)) = &taken {
            tables.set_headings(&fitted.headings)?;
            tables.put_all(records)?;
        }
        if missed.is_empty() { Ok(Vec::new()) } else { tables.drop_all_unfinished() }
    })?;
    warnings.into_iter().for_each(|warning| counter.plan.folder.say(warning));
    Ok(merged)
}

/// Takes the other copy's log, and its record of what has been mailed.
fn take_files(folder: &Folder, other: &Folder) -> Result<()> {
    if other.has(log::FILE)? {
        let name = Digest::of(other.dir().canonicalize()?.as_os_str().as_encoded_bytes());
        let path = &folder.path(format!("acts-{name:.8}.log"));
        parmix_system::durable::write_secret(path, &other.read(log::FILE)?)
            .with_context(|| files::cannot_write(path))?;
    }
    if other.has(OUTBOX_FILE)? {
        Outbox::beside_any_run(&folder.path(OUTBOX_FILE))?.take(&other.read(OUTBOX_FILE)?)?;
    }
    Ok(())
}

impl Merged {
    /// The records to write.
    fn take_rows(
        &mut self,
        (counter, theirs): (&Counter, &Store),
        (fitted, rows): (&Fitted, HashMap<Box<[u8]>, Packed>),
        how: (&Knowledge, Edit),
    ) -> Result<Vec<Encoded>> {
        let (mut others, mut order) = (HashMap::new(), Vec::new());
        theirs.for_each_filed(
            |id| rows.contains_key(id),
            |id, Filed { record, .. }| {
                let record = record.in_columns(|column| fitted.place_of(column));
                others.insert(
                    id.to_vec(),
                    Filed { position: None, record }.encoded(&fitted.columns)?,
                );
                order.push(id.to_vec());
                Ok(())
            },
        )?;
        drop(rows);
        let (mut records, wanted) =
            (Vec::new(), HashSet::<_>::from_iter(order.iter().map(Vec::as_slice)));
        let mut take = |id: &[u8], own: Option<Filed>| {
            let Some(other) = others.remove(id) else { return Ok(()) };
            let merged = self.take(counter, fitted, (own, other.record()?), how)?;
            records.extend(merged.map(|filed| filed.encoded(&fitted.columns)).transpose()?);
            Ok(())
        };
        counter.store()?.for_each_filed(|id| wanted.contains(id), |id, own| take(id, Some(own)))?;
        order.iter().try_for_each(|id| take(id, None))?;
        Ok(records)
    }

    /// The record to write for one member, unless this copy's says it all.
    fn take(
        &mut self,
        counter: &Counter,
        fitted: &Fitted,
        (own, other): (Option<Filed>, Record),
        (knowledge, edit): (&Knowledge, Edit),
    ) -> Result<Option<Filed>> {
        let (columns, id) = (&fitted.columns, other.cell(fitted.columns.id).to_owned());
        let is_on_roll = counter.map.has(normalised(&id).as_bytes());
        // One who is on file already may be from a merge that was cut short before it could name them.
        if (!is_on_roll || other.was_added()) && !other.is_unconfirmed() {
            self.newcomers.push(other.clone());
        }
        let filed = match own.clone() {
            None => Filed { position: None, record: other.adopted() },
            Some(mut filed) => {
                // A late member may have been added by id alone. In a list, an empty cell may be the later word.
                let is_partial = !is_on_roll
                    || [filed.record.doubt, other.doubt].contains(&Some(Doubt::RowIsMissing));
                let width = counter.store()?.head().headings().len();
                let is_unknown = |column| is_partial || column >= width;
                filed.record.merge(
                    (columns, knowledge),
                    &other,
                    (&fitted.shared(), is_unknown),
                    edit,
                );
                filed
            }
        };
        let (before, after) = (own.map(|own| own.record), &filed.record);
        for (column, cell) in after.conflicts() {
            self.conflicts.push(Difference::of(fitted, after, column, &cell));
        }
        let is_settled =
            |before: &Record| before.objection().is_some() && after.objection().is_none();
        if before.as_ref().is_none_or(|before| before.cells != after.cells || is_settled(before)) {
            self.taken.push(id);
        }
        Ok((before.as_ref() != Some(after)).then_some(filed))
    }

    /// Shuts the other copy out, and looks for anybody whom the two have each added.
    pub async fn finish(&mut self, counter: &Counter) -> Result<()> {
        let (store, caught_up) = (counter.store()?, counter.catch_up().await);
        self.is_stale = caught_up.as_ref().err().and_then(Refusal::of) == Some(&Refusal::StaleCopy);
        if !self.is_stale {
            caught_up.context(
                "the rows are merged, but the other copy is not yet shut out, and nobody has looked for members with \
                 two votes. Merge it again once the nodes answer",
            )?;
        }
        let codes = Codes::fetch(counter).await?;
        let id_of = |record: &Record| record.cell(store.columns().id).to_owned();
        self.newcomers.retain(|record| codes.has_vote(normalised(&id_of(record)).as_bytes()));
        let found = lookalikes::compare(store, store.columns(), &self.newcomers)?;
        for (record, likeness) in self.newcomers.iter().zip(found) {
            let mut twin = None;
            for other in likeness.others.iter().filter(|other| codes.has_vote(&other.id)) {
                twin = twin
                    .or((!lookalikes::are_listed_apart(counter, record, other)?).then_some(other));
            }
            if let Some(other) = twin {
                let why = format!(
                    "may be the same person as {}. If so, revoke one of them",
                    lookalikes::in_one_line(&other.record)
                );
                self.lookalikes.push(PassedOver { id: id_of(record), why });
            }
        }
        if self.is_stale {
            return Ok(());
        }
        // The other copy may also have voided a code whose letter waits here.
        post::follow_all(&counter.plan.folder).await
    }
}
