//! Merging another copy of a desk's folder into this one. The other copy is only read.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use parmix_crypto::Digest;
use serde::Serialize;

use super::{
    admission::in_one_line,
    codes::Codes,
    desk::Counter,
    import::{self, Difference, PassedOver},
    list::Chunks,
    lookalikes,
    map::Map,
    post,
    record::{Doubt, Record},
    store::{self, Filed, Fitted, Store, upgrade},
};
use crate::{Folder, Refusal, files, log, names::normalised, plan::Plan};

/// What a merge has done.
#[derive(Default, Serialize)]
pub struct Merged {
    /// Members whose rows are new here, or have a later cell from the other copy.
    pub taken: Vec<String>,
    /// Cells of which neither copy shows that it has the later. These members get no code until that is settled.
    pub conflicts: Vec<Difference>,
    /// Late members of the other copy who may have a second vote.
    pub lookalikes: Vec<PassedOver>,
    /// Requests that wait or are unfinished in the other copy. They are not taken over.
    pub requests_left: usize,
    /// Whether a third copy has made changes that both lack.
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
    let (opened, draft);
    let theirs = if other.has(store::FILE)? {
        opened = Store::at(&other_plan, &other.path(store::FILE))?;
        &opened
    } else {
        draft = upgrade::draft(plan, &other_plan, map)?;
        &draft.store
    };

    let compared = import::compare(counter, &|visit| theirs.scan(visit));
    let (fitted, rows) = match compared {
        Ok(compared) => (Some(compared.fitted), compared.rows),
        Err(_) if theirs.row_count() == 0 => (None, Vec::new()),
        Err(error) => return Err(error),
    };
    let (store, mut merged, mut records) = (counter.store()?, Merged::default(), Vec::new());
    if let Some(fitted) = &fitted {
        let mut others = BTreeMap::new();
        for (id, given) in rows {
            let mut record = Record::default();
            given.iter().for_each(|(column, cell)| _ = record.put(*column, cell));
            others.insert(id, record);
        }
        for record in theirs.read(|tables| tables.written())? {
            let id = normalised(record.cell(theirs.columns().id)).into_bytes();
            others.insert(id, record.in_columns(|column| fitted.place_of(column)));
        }
        let mut own = store.find(others.keys().map(Vec::as_slice))?;
        for (id, other) in others {
            records.extend(merged.take(counter, fitted, own.remove(&id), other)?);
        }
    }
    let (tokens, requests_left) = theirs.read(|tables| {
        Ok((
            tables.tokens()?,
            tables.pending()?.len() + tables.tickets::<serde_json::Value>()?.len(),
        ))
    })?;
    merged.requests_left = requests_left;
    let signed = theirs.read(|tables| tables.signed())?;
    if other.has(log::FILE)? {
        let name = Digest::of(other.dir().canonicalize()?.as_os_str().as_encoded_bytes());
        let path = &plan.folder.path(format!("acts-{name:.8}.log"));
        parmix_system::durable::write_secret(path, &other.read(log::FILE)?)
            .with_context(|| files::cannot_write(path))?;
    }
    store.write(|tables| {
        tokens.iter().try_for_each(|token| tables.adopt_token(token))?;
        tables.note_signed(&signed)?;
        tables.begin_write()?;
        fitted.iter().try_for_each(|fitted| tables.set_headings(&fitted.headings))?;
        records.iter().try_for_each(|filed| tables.put(filed))
    })?;
    counter.reload_store()?;
    Ok(merged)
}

impl Merged {
    /// The record to write for one member, unless this copy's says it all.
    fn take(
        &mut self,
        counter: &Counter,
        fitted: &Fitted,
        own: Option<Filed>,
        other: Record,
    ) -> Result<Option<Filed>> {
        let (columns, id) = (&fitted.columns, other.cell(fitted.columns.id).to_owned());
        let is_on_roll = counter.map.has(normalised(&id).as_bytes());
        // One who is on file already may be from a merge that was cut short before it could name them.
        if !is_on_roll && other.doubt != Some(Doubt::NotAddedHere) {
            self.newcomers.push(other.clone());
        }
        let Some(mut filed) = own else {
            self.taken.push(id);
            return Ok(Some(Filed { position: None, record: other }));
        };
        let before = filed.record.clone();
        // A late member may have been added by id alone. In a list, an empty cell may be the later word.
        let is_partial = !is_on_roll
            || [&before, &other].iter().any(|record| record.doubt == Some(Doubt::RowIsMissing));
        let width = counter.store()?.head().headings().len();
        let rivals = filed
            .record
            .merge(columns, &other, &fitted.shared(), |column| is_partial || column >= width);
        for (column, cell) in rivals {
            let (heading, on_file) =
                (fitted.heading(column).to_owned(), filed.record.cell(column).to_owned());
            self.conflicts.push(Difference { id: id.clone(), heading, on_file, given: cell });
        }
        if filed.record.cells != before.cells
            || (before.doubt.is_some() && filed.record.doubt.is_none())
        {
            self.taken.push(id);
        }
        Ok((filed.record != before).then_some(filed))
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
        let found = lookalikes::compare(store, &counter.plan, store.columns(), &self.newcomers)?;
        for (record, likeness) in self.newcomers.iter().zip(found) {
            if let Some(other) = likeness.others.iter().find(|other| codes.has_vote(&other.id)) {
                let why = format!(
                    "may be the same person as {}. If so, revoke one of them",
                    in_one_line(&other.record)
                );
                self.lookalikes.push(PassedOver { id: id_of(record), why });
            }
        }
        if self.is_stale {
            return Ok(());
        }
        let conflicts = self.conflicts.iter().map(|conflict| &conflict.id);
        post::follow(&counter.plan.folder, self.taken.iter().chain(conflicts).map(String::as_str))
            .await
    }
}
