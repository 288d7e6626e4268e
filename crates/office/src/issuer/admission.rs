//! What becomes of each request of an order, before anything is written or signed.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use parmix_api::roll::Facts;
use parmix_client::{Purpose, printable};
use parmix_desk::{Ask, Done, Refusal, Request, Turnout};
use parmix_protocol::register::Standing;

use super::{
    add::Destination,
    codes::Codes,
    desk::{Counter, Named, Setback, Visit},
    look_up::look_up,
    lookalikes::{self, Source},
    record::{Doubt, Edit, Given, Mend, Record},
    store::{Filed, Fitted, Kind, Pending},
    which::Which,
};
use crate::Folder;

/// One member's part of an order.
pub(super) struct Item {
    pub request: Request,
    /// None if the servers gave none.
    pub facts: Option<Facts>,
    /// None while its change is to be sent.
    pub outcome: Option<Result<Done, Setback>>,
    /// Whether the outcome is the desk's own objection, and says nothing of an earlier try of the same request.
    pub is_held_back: bool,
    /// What to file once its change is on the board.
    pub given: Given,
    /// A record to write now.
    pub filed: Option<Filed>,
    /// The member's other request that is unfinished, which this one ends.
    pub replaces: Option<Pending>,
}

impl Item {
    pub fn hold_back(&mut self, setback: Setback) {
        (self.outcome, self.is_held_back) = (Some(Err(setback)), true);
        (self.filed, self.replaces) = (None, None);
    }

    fn refuse(&mut self, refusal: Refusal) {
        self.hold_back(Setback::Refused(refusal));
    }

    fn gives_a_code(&self) -> bool {
        matches!(self.outcome, None | Some(Ok(Done::Code { .. })))
    }

    fn has_slot_already(&self) -> bool {
        matches!(self.outcome, Some(Err(Setback::Refused(Refusal::HasSlot(_)))))
    }

    fn is_newcomer(&self, counter: &Counter) -> bool {
        self.facts.as_ref().is_some_and(|facts| counter.desk().is_newcomer(&self.request, facts))
    }
}

/// A member has at most one unfinished request. A new one takes its place, or is refused.
///
/// A server may still hold the earlier change. The board takes none that another to the same member has overtaken, so a
/// request that changes the board makes it harmless, and one that only reports the board does not.
pub(super) fn settle_unfinished(counter: &Counter, items: &mut [Item]) -> Result<()> {
    let desk = counter.desk();
    counter.store()?.read(|tables| {
        for item in items.iter_mut().filter(|item| !item.is_held_back) {
            let Some(earlier) = tables.unfinished(&item.request.id)? else { continue };
            if desk.request_id(&earlier.request()) == desk.request_id(&item.request) {
                continue;
            }
            let can_replace = match (&item.outcome, item.request.ask) {
                // A new code says nothing of whether the member is to be revoked, added or moved.
                (None, Ask::Reissue) => earlier.kind == Kind::Reissue,
                (None, _) => true,
                (Some(Ok(Done::Revoked { .. })), _) => earlier.is_unsigned || earlier.kind != Kind::Add,
                // A repeat may come from an old list, and is no word against what has been asked since.
                (Some(Ok(_)), _) => false,
                (Some(Err(_)), _) => {
                    let (kind, id) = (earlier.kind.name(), printable(&earlier.id));
                    counter.plan.folder.say(format!(
                        "Warning: an earlier {kind} of {id} is unfinished. `parmix issuer resume` carries it out."
                    ));
                    continue;
                }
            };
            if can_replace {
                item.replaces = Some(earlier);
            } else {
                item.refuse(Refusal::Withheld(format!(
                    "an earlier {} of this member is unfinished, and may yet take effect. Run `parmix issuer resume`, and \
                     then this again",
                    earlier.kind.name()
                )));
            }
        }
        Ok(())
    })
}

/// Refuses a code or a paper for a member whose row the store cannot vouch for.
pub(super) fn withhold(counter: &Counter, items: &mut [Item]) -> Result<()> {
    let mut withheld = None;
    for item in items.iter_mut().filter(|item| item.gives_a_code()) {
        let (id, is_paper) = (&item.request.id, matches!(item.request.ask, Ask::Paper { .. }));
        let is_on_roll = counter.map.has(id);
        // A paper goes to no address.
        if is_paper && is_on_roll {
            continue;
        }
        let store = counter.store()?;
        let doubt = store.read(|tables| tables.filed(id))?.map(|filed| filed.record.doubt);
        if !is_on_roll && matches!(doubt, None | Some(Some(Doubt::NotAddedHere))) {
            if !item.is_newcomer(counter) {
                item.refuse(Refusal::Withheld(Doubt::NotAddedHere.to_string()));
            }
        } else if !is_paper {
            let all = match &mut withheld {
                Some(all) => all,
                None => withheld.insert(store.withheld()?),
            };
            if let Some(why) = all.get(id) {
                item.refuse(Refusal::Withheld(why.clone()));
            }
        }
    }
    Ok(())
}

/// Refuses a code for a member whose row is in conflict. Other doubts are what an addition settles.
pub(super) fn withhold_conflicts(counter: &Counter, items: &mut [Item]) -> Result<()> {
    let store = counter.store()?;
    let is_for_a_code =
        |item: &&mut Item| item.gives_a_code() && !matches!(item.request.ask, Ask::Revoke);
    for item in items.iter_mut().filter(is_for_a_code) {
        let filed = store.read(|tables| tables.filed(&item.request.id))?;
        let is_listed_twice = |record: &Record| record.doubt == Some(Doubt::ListedTwice);
        let record = filed.map(|filed| filed.record);
        let record =
            record.filter(|record| is_listed_twice(record) || !record.conflicts().is_empty());
        if let Some(why) = record.and_then(|record| record.objection()) {
            item.refuse(Refusal::Withheld(why));
        }
    }
    Ok(())
}

/// Notes each member's new constituency, and the record that is to take it.
pub(super) fn place(counter: &Counter, fitted: &Fitted, items: &mut [Item]) -> Result<()> {
    let (store, parts) = (counter.store()?, counter.desk().people().parts());
    let (on_roll, late): (Vec<_>, Vec<_>) =
        items.iter().map(|item| &item.request.id[..]).partition(|id| counter.map.has(id));
    let mut filed = store.find(on_roll)?;
    store.read(|tables| {
        for id in late {
            filed.extend(tables.filed(id)?.map(|found| (id.to_vec(), found)));
        }
        Ok(())
    })?;
    for item in items.iter_mut().filter(|item| !item.is_held_back) {
        let (Ask::Add(placing) | Ask::Move(placing)) = item.request.ask else { continue };
        item.given.retain(|(column, _)| fitted.columns.is_free(*column));
        let home = parts.get(placing.home.index()).map(|(name, _)| name.clone());
        item.given.extend(fitted.columns.home.zip(home));
        item.filed = filed.remove(&item.request.id);
    }
    Ok(())
}

/// Judges the [placed](place) rows of an addition. With `is_ticket` they are a clerk's, which mend no earlier row.
pub(super) async fn admit(
    counter: &Counter,
    (fitted, destination, is_ticket): (&Fitted, &Destination, bool),
    items: &mut [Item],
    edit: Edit,
) -> Result<()> {
    if items.len() > 1 {
        refuse_returns_by_old_list(counter, items);
    }
    let mut mended = Vec::new();
    for (row, item) in items.iter_mut().enumerate() {
        if item.outcome.is_some() && !item.is_held_back {
            let before = item.filed.as_ref().map(|filed| filed.record.clone());
            compare_with_own_row(
                counter,
                (fitted, is_ticket, edit),
                counter.list.given_id(row),
                item,
            )
            .await?;
            mended.extend(before.filter(|_| item.filed.is_some()).map(|before| (before, item)));
        }
    }
    if !destination.other_person {
        refuse_mended_twins(counter, fitted, mended)?;
    }
    for item in items.iter_mut().filter(|item| item.outcome.is_none()) {
        refuse_marked_id(counter, fitted, item).await?;
    }
    if !destination.other_person {
        refuse_lookalikes(counter, fitted, destination.unusual_id, items.iter_mut().enumerate())
            .await?;
    }
    Ok(())
}

/// A slip in a late member's row may have hidden that they had a vote already. Each item comes with its record from before.
fn refuse_mended_twins(
    counter: &Counter,
    fitted: &Fitted,
    mended: Vec<(Record, &mut Item)>,
) -> Result<()> {
    if mended.is_empty() {
        return Ok(());
    }
    let changes = Vec::from_iter(mended.iter().map(|(before, item)| {
        (Some(before), item.filed.as_ref().map_or(before, |filed| &filed.record))
    }));
    let codes = Codes::on_file(counter)?;
    let twins = lookalikes::new_twins((counter, &codes), &fitted.columns, &changes)?;
    for ((_, item), twin) in mended.into_iter().zip(twins) {
        if let Some(other) = twin {
            let why = lookalikes::why_not_taken(&other);
            item.refuse(Refusal::Withheld(format!("with this row {why}")));
        }
    }
    Ok(())
}

/// A mark for paper follows an id into a rerun. The board takes a newcomer for the id's last holder, so they could vote
/// neither with their code nor on paper.
async fn refuse_marked_id(counter: &Counter, fitted: &Fitted, item: &mut Item) -> Result<()> {
    let Some(before) = &item.filed else { return Ok(()) };
    let (mut after, former) = (before.clone(), before.record.former_holder());
    let has_passed = after.admit(&fitted.columns, &item.given, Edit(0)) || former.is_some();
    let holder = former.as_ref().unwrap_or(&before.record);
    if has_passed
        && !lookalikes::are_one_person(&fitted.columns, holder, &after.record)
        && has_paper(counter, &item.request.id).await?
    {
        item.refuse(Refusal::Withheld(format!(
            "the last holder of this id, {:?}, was given a paper ballot. If this is that person, give that name, also \
             on file. Someone else needs another id, since the mark would pass to them",
            printable(&holder.name(&fitted.columns))
        )));
    }
    Ok(())
}

/// Whether the member with this normalised id has a paper ballot in a vote that is still to be held, or held again.
async fn has_paper(counter: &Counter, id: &[u8]) -> Result<bool> {
    let (folder, id) = (Folder::silent(counter.plan.folder.dir()), String::from_utf8_lossy(id));
    let visit = Visit::of(Named::Ids(vec![id.into()]), counter.patience);
    for (round, standing) in counter.register.meant(Purpose::LookUp).await? {
        let is_over = standing.is_final() && standing != Standing::Aborted;
        // The bodies may have removed an aborted round, which then shows no mark.
        let client = if is_over { None } else { counter.register.round(round).await.ok() };
        if client.is_none_or(|client| client.round().manifest().issuing.paper == 0) {
            continue;
        }
        let found = look_up(&folder, &Visit { round: Which::Id(round), ..visit.clone() }).await?;
        match found.outcomes.into_iter().next() {
            Some(Ok(Done::Found { turnout: Turnout::OnPaper(_), .. })) => return Ok(true),
            Some(Err(Setback::Unknown(why))) => {
                bail!(
                    "nothing was changed, since the servers do not say who has a paper ballot{why}. Try again"
                )
            }
            _ => {}
        }
    }
    Ok(false)
}

/// Judges each of the `resumed` requests as if it were new, unless the board has it. One that could now give someone a
/// second vote is refused for good.
pub(super) async fn judge_again(
    counter: &Counter,
    fitted: &Fitted,
    resumed: &[Pending],
    items: &mut [Item],
) -> Result<()> {
    let (store, mut additions) = (counter.store()?, Vec::new());
    for (row, (item, pending)) in items.iter_mut().zip(resumed).enumerate() {
        let is_open = item.outcome.is_none();
        withhold_conflicts(counter, std::slice::from_mut(item))?;
        match pending.kind {
            // No conflict can be settled while an addition waits, so the addition ends.
            Kind::Add if is_open && item.outcome.is_some() => item.is_held_back = false,
            Kind::Reissue | Kind::Move => withhold(counter, std::slice::from_mut(item))?,
            Kind::Add if item.outcome.is_none() && !pending.other_person => {
                item.given.clone_from(&pending.given);
                item.filed = store.read(|tables| tables.filed(&item.request.id))?;
                additions.push((row, item));
            }
            Kind::Add | Kind::Revoke => {}
        }
    }
    let each = additions.iter_mut().map(|(row, item)| (*row, &mut **item));
    refuse_lookalikes(counter, fitted, true, each).await?;
    for (_, item) in additions {
        (item.is_held_back, item.filed) = (false, None);
    }
    Ok(())
}

/// A list that names a member who has a vote by another request is being run again, as to mend a row. So may one that has
/// only late members' rows, even if all of them are revoked. Neither undoes a revocation.
fn refuse_returns_by_old_list(counter: &Counter, items: &mut [Item]) {
    let is_uncertain = items.iter().any(|item| item.facts.is_none());
    let has_only_late_rows = counter.list.table().headings().len() > 1
        && !items.iter().any(|item| counter.map.has(&item.request.id));
    let is_old = has_only_late_rows || items.iter().any(Item::has_slot_already);
    for item in items.iter_mut().filter(|item| item.outcome.is_none() && !item.is_newcomer(counter))
    {
        if is_old {
            item.refuse(Refusal::InOldList);
        } else if is_uncertain {
            item.hold_back(Setback::Unknown(" (about others in the list)".into()));
        }
    }
}

/// The member was added before. A row for them mends their record, unless it may be someone else's.
async fn compare_with_own_row(
    counter: &Counter,
    (fitted, is_ticket, edit): (&Fitted, bool, Edit),
    id: &str,
    item: &mut Item,
) -> Result<()> {
    let (filed, is_repeat) = (item.filed.take(), item.gives_a_code());
    let is_on_roll = counter.map.has(&item.request.id);
    let is_known =
        filed.as_ref().is_some_and(|filed| filed.record.doubt != Some(Doubt::NotAddedHere));
    if is_repeat && !is_known && (is_ticket || is_on_roll) {
        // Only this very ticket can have added them, though an earlier release did not get as far as filing the row.
        let mut filed = filed.unwrap_or(counter.store()?.bare(id));
        filed.admit(&fitted.columns, &item.given, edit);
        item.filed = is_ticket.then_some(filed);
        return Ok(());
    }
    let Some(mut filed) = filed.filter(|_| is_known) else {
        if is_repeat {
            item.refuse(Refusal::Withheld(Doubt::NotAddedHere.to_string()));
        }
        return Ok(());
    };
    if let Some(doubt) = filed.record.doubt.filter(|_| is_repeat) {
        item.refuse(Refusal::Withheld(doubt.to_string()));
        return Ok(());
    }
    // A late row with the id of a member of the first list is more likely someone else's, with a slip in it.
    let is_superseded = matches!(item.outcome, Some(Err(Setback::Refused(Refusal::Superseded))));
    if is_ticket || !(is_repeat || (!is_on_roll && (is_superseded || item.has_slot_already()))) {
        return Ok(());
    }
    let before = filed.record.clone();
    match filed.record.mend(&fitted.columns, &item.given, edit) {
        Mend::OtherName => item.refuse(Refusal::OtherName(before.name(&fitted.columns))),
        Mend::Repeated(changed) => {
            for (column, _) in changed {
                let [id, heading, kept] =
                    [id, fitted.heading(column), before.cell(column)].map(printable);
                counter.plan.folder.say(format!(
                    "Warning: the {heading} of {id} stays {kept:?}, as a later change has it. If that is wrong, use \
                     `parmix issuer amend`."
                ));
            }
        }
        Mend::Merged => {}
    }
    if (&before.cells, before.conflicts()) == (&filed.record.cells, filed.record.conflicts()) {
        return Ok(());
    }
    if !is_repeat {
        let Ask::Add(placing) = item.request.ask else { return Ok(()) };
        match counter.standing(&item.request.id).await {
            Ok(found @ Done::Found { slot, turnout: Turnout::Entitled | Turnout::HalfAdded })
                if !placing.other_person
                    && counter.desk().constituency_of(slot) == Some(placing.home) =>
            {
                item.outcome = Some(Ok(found));
            }
            Ok(_) => return Ok(()),
            Err(setback) => {
                item.hold_back(setback);
                return Ok(());
            }
        }
    }
    if let Some(why) = filed.record.objection() {
        counter
            .plan
            .folder
            .say(format!("Warning: send {} no code yet, since {why}.", printable(id)));
    }
    item.filed = Some(filed);
    Ok(())
}

/// Refuses each addition that could give a member a second vote.
async fn refuse_lookalikes(
    counter: &Counter,
    fitted: &Fitted,
    is_id_checked: bool,
    rows: impl Iterator<Item = (usize, &mut Item)>,
) -> Result<()> {
    let store = counter.store()?;
    let mut open = Vec::from_iter(rows.filter(|(_, item)| item.outcome.is_none()));
    let candidates = Vec::from_iter(open.iter().map(|(row, item)| {
        let bare = || store.bare(counter.list.given_id(*row));
        let mut filed = item.filed.clone().unwrap_or_else(bare);
        filed.admit(&fitted.columns, &item.given, Edit(0));
        filed.record
    }));
    let found = lookalikes::compare(store, &fitted.columns, &candidates)?;
    let has_others = found.iter().any(|likeness| !likeness.others.is_empty());
    let codes = if has_others { Some(Codes::fetch(counter).await?) } else { None };
    let unknown = if open.is_empty() { 0 } else { lookalikes::unknown_late_members(counter)? };

    let mut is_admitted = HashMap::new();
    for (at, ((_, item), likeness)) in open.iter_mut().zip(found).enumerate() {
        let is_newcomer = item.is_newcomer(counter);
        // An addition that changes a row is not the list's word.
        let (candidate, mut in_the_way) =
            (candidates.get(at).context("a row is missing")?, Vec::new());
        let is_free = |column: &usize| fitted.columns.is_free(*column);
        let is_as_listed = item.filed.as_ref().is_some_and(|filed| {
            (0..candidate.cells.len())
                .filter(is_free)
                .all(|at| filed.record.cell(at) == candidate.cell(at))
        });
        for other in &likeness.others {
            let is_in_the_way = match (other.source, &codes) {
                _ if (is_as_listed || other.has_alike_id)
                    && lookalikes::are_listed_apart(counter, candidate, other)? =>
                {
                    false
                }
                (Source::Candidate(earlier), _) => is_admitted.get(&earlier) == Some(&true),
                (Source::OnFile, Some(codes)) if codes.slots_of(&other.id).is_empty() => false,
                // A revoked member may come back, so another spelling of their id stays taken.
                (Source::OnFile, _) if is_newcomer && other.has_alike_id => true,
                (Source::OnFile, Some(codes)) => {
                    codes.has_vote(&other.id) || has_paper(counter, &other.id).await?
                }
                _ => true,
            };
            in_the_way.extend(is_in_the_way.then_some(other));
        }
        match in_the_way.into_iter().max_by_key(|other| other.has_alike_id) {
            Some(other) if other.has_alike_id => {
                item.refuse(Refusal::OtherSpelling(other.id.clone()))
            }
            Some(other) => item.refuse(Refusal::SameAsRow(lookalikes::in_one_line(&other.record))),
            None if is_newcomer && likeness.is_unusual && !is_id_checked => {
                item.refuse(Refusal::UnusualId)
            }
            None if unknown > 0 && is_newcomer => item.refuse(Refusal::Incomparable(unknown)),
            None => {}
        }
        is_admitted.insert(at, item.outcome.is_none());
    }
    Ok(())
}
