//! Whether someone who is to get a vote may have one already: under another spelling of their id, or under another id.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use parmix_client::printable;
use parmix_protocol::Action;
use rayon::prelude::*;

use super::{
    alike::{are_one_name, is_respelt},
    codes::Codes,
    desk::Counter,
    record::{Columns, Doubt, Edit, Record, words_of},
    spelling::{self, Layout, Shape},
    store::{Kind, Store},
};
use crate::{
    names::{normalised, skeleton},
    table::is_blank,
};

/// What the store has that is like one candidate.
#[derive(Default)]
pub(crate) struct Likeness {
    pub others: Vec<Other>,
    /// Whether no id on file has the same kinds of character.
    pub is_unusual: bool,
}

#[derive(Clone)]
pub(crate) struct Other {
    /// Normalised.
    pub id: Vec<u8>,
    pub record: Record,
    /// Otherwise it is the name and the address that are alike.
    pub has_alike_id: bool,
    pub source: Source,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Source {
    /// Only the board says whether such a member has a vote.
    OnFile,
    /// An addition that may yet reach the board.
    Unfinished,
    /// The earlier candidate at this position.
    Candidate(usize),
}

/// What two rows that may be one person's have in common.
#[derive(PartialEq, Eq, Hash)]
enum Mark {
    Key(String),
    /// Fixed letters come and go with a spreadsheet's format, so 315 may be M0315. K0315 is someone else.
    Number {
        digits: String,
        has_letters: bool,
    },
    Text(String),
}

struct Comparison<'a> {
    columns: &'a Columns,
    candidates: &'a [Record],
    ids: Vec<Vec<u8>>,
    by_mark: HashMap<Mark, Vec<usize>>,
}

/// Compares each of the `candidates` with every row on file, each unfinished addition, and each earlier candidate.
pub(crate) fn compare(
    store: &Store,
    columns: &Columns,
    candidates: &[Record],
) -> Result<Vec<Likeness>> {
    let mut found = Vec::from_iter(candidates.iter().map(|_| Likeness::default()));
    if candidates.is_empty() {
        return Ok(found);
    }
    let comparison = Comparison::new(columns, candidates);
    let mut note = |others: Vec<(usize, Other)>| {
        for (at, other) in others {
            found.get_mut(at).into_iter().for_each(|likeness| {
                likeness
                    .others
                    .retain(|earlier| (&earlier.id, earlier.source) != (&other.id, other.source));
                likeness.others.push(other.clone());
            });
        }
    };
    let mut unseen_shapes = HashSet::<_>::from_iter(comparison.ids.iter().map(|id| Shape::of(id)));
    let mut unseen_layouts =
        HashSet::<_>::from_iter(comparison.ids.iter().map(|id| Layout::of(id)));
    let unconfirmed = store.withheld()?;
    store.scan(|chunk| {
        let rows = chunk.members().par_iter().zip(chunk.table().par_rows());
        let alike = rows.flat_map_iter(|(member, row)| {
            comparison.like(&member.id, &Record::of(row.cells()), Source::OnFile)
        });
        note(alike.collect());
        let ids = chunk
            .members()
            .par_iter()
            .map(|member| &member.id)
            .filter(|id| !unconfirmed.contains_key(*id));
        unseen_shapes.retain(|shape| !ids.clone().any(|id| Shape::of(id) == *shape));
        if !unseen_layouts.is_empty() {
            let seen: HashSet<_> = ids
                .map(|id| Layout::of(id))
                .filter(|layout| unseen_layouts.contains(layout))
                .collect();
            unseen_layouts.retain(|layout| !seen.contains(layout));
        }
        Ok(true)
    })?;
    // An old list has a member at the address that they have left.
    store.for_each_record(|record, frozen| {
        let id = normalised(record.cell(columns.id));
        for row in &record.other_rows(columns, frozen) {
            note(comparison.like(id.as_bytes(), row, Source::OnFile));
        }
        Ok(())
    })?;
    for pending in store.read(|tables| tables.pending())? {
        if pending.kind == Kind::Add && !pending.is_on_board {
            let id = normalised(&pending.id);
            let filed = store.read(|tables| tables.filed(id.as_bytes()))?;
            let mut filed = filed.unwrap_or_else(|| store.bare(&pending.id));
            filed.admit(columns, &pending.given, Edit(0));
            note(comparison.like(id.as_bytes(), &filed.record, Source::Unfinished));
        }
    }
    for (earlier, (id, record)) in comparison.ids.iter().zip(candidates).enumerate() {
        let mut others = comparison.like(id, record, Source::Candidate(earlier));
        others.retain(|(at, _)| *at > earlier);
        note(others);
    }

    for ((likeness, id), record) in found.iter_mut().zip(&comparison.ids).zip(candidates) {
        likeness.is_unusual = unseen_shapes.contains(&Shape::of(id));
        // A sign in a place where no member has one is more likely a slip than another branch.
        if !unseen_layouts.contains(&Layout::of(id)) {
            likeness.others.retain_mut(|other| {
                other.has_alike_id &= !spelling::are_apart(&other.id, id);
                other.has_alike_id || comparison.is_one_person(record, &other.record)
            });
        }
    }
    Ok(found)
}

impl<'a> Comparison<'a> {
    fn new(columns: &'a Columns, candidates: &'a [Record]) -> Self {
        let mut this = Self {
            columns,
            candidates,
            ids: candidates
                .iter()
                .map(|record| normalised(record.cell(columns.id)).into_bytes())
                .collect(),
            by_mark: HashMap::new(),
        };
        let mut by_mark = HashMap::<_, Vec<_>>::new();
        for (at, (id, record)) in this.ids.iter().zip(candidates).enumerate() {
            for mark in marks_of_id(id, true).into_iter().chain(this.marks_of_row(record)) {
                by_mark.entry(mark).or_default().push(at);
            }
        }
        this.by_mark = by_mark;
        this
    }

    /// The candidates that are like this member.
    fn like(&self, id: &[u8], record: &Record, source: Source) -> Vec<(usize, Other)> {
        let sharing = |marks: Vec<Mark>| {
            Vec::from_iter(
                marks.iter().filter_map(|mark| self.by_mark.get(mark)).flatten().copied(),
            )
        };
        let (by_id, mut all) =
            (sharing(marks_of_id(id, false)), sharing(self.marks_of_row(record)));
        all.retain(|&at| {
            self.candidates.get(at).is_some_and(|candidate| self.is_one_person(candidate, record))
        });
        all.extend(&by_id);
        all.sort_unstable();
        all.dedup();
        all.retain(|&at| self.ids.get(at).is_some_and(|own| own != id));
        let other = |at| Other {
            id: id.to_vec(),
            record: record.clone(),
            has_alike_id: by_id.contains(&at),
            source,
        };
        all.into_iter().map(|at| (at, other(at))).collect()
    }

    /// Rows that are [one person's](Self::is_one_person) share one of these.
    fn marks_of_row(&self, record: &Record) -> Vec<Mark> {
        let mut texts = vec![Vec::from_iter(words_of(&record.name(self.columns))).join(" ")];
        texts.extend(self.columns.postal.first().map(|&column| skeleton(record.cell(column))));
        let details = self.details(record).map(|column| record.cell(column));
        texts.extend(details.clone().filter(|cell| cell.contains('@')).map(normalised));
        if self.columns.names.is_empty() {
            texts.push(details.map(skeleton).collect());
        }
        texts.into_iter().filter(|text| !text.is_empty()).map(Mark::Text).collect()
    }

    /// The columns in which a record says anything but its id, its name and its constituency.
    fn details<'b>(&'b self, record: &'b Record) -> impl Iterator<Item = usize> + Clone + 'b {
        (0..record.cells.len()).filter(|column| {
            self.columns.is_free(*column)
                && !self.columns.names.contains(column)
                && !is_blank(record.cell(*column))
        })
    }

    /// A household shares an address, and strangers share a name. So it takes both, or a name and nothing against it.
    fn is_one_person(&self, one: &Record, other: &Record) -> bool {
        let both =
            Vec::from_iter(self.details(one).filter(|&column| !is_blank(other.cell(column))));
        let agrees = |&column: &usize| is_respelt(one.cell(column), other.cell(column));
        let has_one_mailbox =
            both.iter().any(|column| one.cell(*column).contains('@') && agrees(column));
        let has_one_street =
            self.columns.postal.first().is_some_and(|column| both.contains(column))
                && self.columns.postal.iter().filter(|column| both.contains(column)).all(agrees);
        let (has_one_address, nothing_differs) =
            (has_one_mailbox || has_one_street, both.iter().all(agrees));

        let names = [one, other].map(|record| record.name(self.columns));
        let [own, theirs] = names.each_ref().map(|name| words_of(name));
        if own.is_empty() || theirs.is_empty() {
            // The name may be under a heading in another language.
            let phrases = both.iter().filter(|&&column| one.cell(column).contains(' ')).count();
            return nothing_differs && (has_one_address || phrases > 1);
        }
        let [name, other_name] = &names;
        (own == theirs && nothing_differs) || (has_one_address && are_one_name(name, other_name))
    }
}

/// Whether two rows for one id have so much in common that they are one person's.
pub(super) fn are_one_person(columns: &Columns, one: &Record, other: &Record) -> bool {
    Comparison::new(columns, &[]).is_one_person(one, other)
}

/// Whether the members' list itself has said that these two are two people: both ids are on the roll, and neither has passed
/// to someone else.
pub(super) fn are_listed_apart(counter: &Counter, record: &Record, other: &Other) -> Result<bool> {
    let store = counter.store()?;
    let id = normalised(record.cell(store.columns().id));
    if !(counter.map.has(id.as_bytes()) && counter.map.has(&other.id)) {
        return Ok(false);
    }
    let theirs = store.read(|tables| tables.filed(&other.id))?;
    let has_passed = record.has_passed || theirs.is_some_and(|filed| filed.record.has_passed);
    Ok(!has_passed || !are_one_person(store.columns(), record, &other.record))
}

/// For each member's record after a change, another member with a vote whom it has come to look like. The record from
/// before is given if it was this member's, and has been compared already.
pub(super) fn new_twins(
    (counter, codes): (&Counter, &Codes<'_>),
    columns: &Columns,
    changes: &[(Option<&Record>, &Record)],
) -> Result<Vec<Option<Other>>> {
    let records = Vec::from_iter(changes.iter().map(|(_, after)| (*after).clone()));
    let mut twins = Vec::new();
    for ((before, after), likeness) in
        changes.iter().zip(compare(counter.store()?, columns, &records)?)
    {
        let mut twin = None;
        for other in likeness.others {
            let was_alike = before
                .is_some_and(|it| other.has_alike_id || are_one_person(columns, it, &other.record));
            let has_vote = other.source != Source::OnFile || codes.has_vote(&other.id);
            if twin.is_none()
                && has_vote
                && !was_alike
                && !are_listed_apart(counter, after, &other)?
            {
                twin = Some(other);
            }
        }
        twins.push(twin);
    }
    Ok(twins)
}

/// What to say when a change to the row of the late member `id` waits for a person, since it looks like the `other` member's.
pub(super) fn why_disputed(id: &str, other: &Other) -> String {
    format!(
        "Warning: with this change {id:?} may be the same person as {}. If so, revoke one of them. If they are two people, \
         confirm the change with `parmix issuer amend`.",
        in_one_line(&other.record)
    )
}

/// Why a late member's row is not changed to one that looks like the `other` member's.
pub(super) fn why_not_taken(other: &Other) -> String {
    format!(
        "it may be the same person as {}. Revoke this id, and only if they are two people, add it again with \
         --other-person",
        in_one_line(&other.record)
    )
}

pub(super) fn in_one_line(record: &Record) -> String {
    let cells = record.cells.iter().filter(|cell| !normalised(cell).is_empty());
    printable(&Vec::from_iter(cells.map(|cell| cell.replace('\n', ", "))).join(", "))
}

/// An id's own marks, or those that it would have in `another_spelling`.
fn marks_of_id(id: &[u8], another_spelling: bool) -> Vec<Mark> {
    let mut keys = spelling::keys(id);
    keys.extend(
        spelling::with_zeros_for_letters(id).iter().flat_map(|mended| spelling::keys(mended)),
    );
    let number = keys.first().and_then(|key| {
        let digits = String::from_iter(key.matches(|sign: char| sign.is_ascii_digit()));
        let has_letters = (digits != *key) != another_spelling;
        (!digits.is_empty()).then_some(Mark::Number { digits, has_letters })
    });
    keys.into_iter().map(Mark::Key).chain(number).collect()
}

/// How many late members have a code of this issuer's, and no row in the store. Another copy has added them.
pub(super) fn unknown_late_members(counter: &Counter) -> Result<usize> {
    let (desk, store) = (counter.desk(), counter.store()?);
    let (mut newcomers, mut revoked) = (HashMap::new(), HashSet::new());
    for change in store.read(|tables| tables.changes())?.iter().map(|change| change.body) {
        let Some(stamp) = change.stamp.filter(|_| change.issuer == counter.map.id()) else {
            continue;
        };
        revoked.extend(
            change.parts().filter(|part| part.action == Action::Revoke).map(|part| part.member),
        );
        // Whoever first arrives from another slot was on the roll.
        if let Some((slot, pseudonym)) = change.arrival()
            && (change.origin().is_none() || newcomers.contains_key(&pseudonym))
        {
            newcomers.insert(pseudonym, (slot, stamp.request));
        }
    }
    newcomers.retain(|_, (slot, _)| !revoked.contains(slot));
    if !newcomers.is_empty() {
        store.for_each_record(|record, _| {
            let id = normalised(record.cell(store.columns().id)).into_bytes();
            for pseudonym in
                desk.pseudonyms(&id).iter().filter(|_| record.doubt != Some(Doubt::NotAddedHere))
            {
                if newcomers.get(pseudonym).is_some_and(|&(_, request)| desk.is_about(request, &id))
                {
                    newcomers.remove(pseudonym);
                }
            }
            Ok(())
        })?;
    }
    // So may the new holder of an id that another copy has added again.
    let (mut unknown, codes) = (newcomers.len(), Codes::on_file(counter)?);
    for id in store.withheld()?.into_keys().filter(|id| codes.has_vote(id)) {
        let doubt = store.read(|tables| tables.filed(&id))?.and_then(|filed| filed.record.doubt);
        unknown += usize::from(matches!(doubt, Some(Doubt::AddedElsewhere(_))));
    }
    Ok(unknown)
}

#[cfg(test)]
mod tests;
