//! Putting the rows of an addition on file, for the help desk to find and for mail to use.

use anyhow::{Context, Result, ensure};
use parmix_client::printable;
use parmix_crypto::MemberId;
use parmix_desk::{Ask, Done, Refusal, Request, Turnout};

use super::{
    add::NUMBER_COLUMN,
    amendment::Row,
    amendments::{Amendment, Amendments, Cells, like},
    desk::{Counter, Setback, each},
    list::List,
    members,
};
use crate::{
    names::{normalised, same},
    table::{Problems, Table, is_blank},
};

/// Refuses late members' rows that may have a column of the members' list under another heading. Letters and mail go by
/// that list's headings, so the cell would be lost.
pub(super) fn refuse_other_headings(counter: &Counter) -> Result<()> {
    let (table, mut listed) = (counter.list.table(), Vec::new());
    if table.headings().len() > 1 {
        // A desk that lacks the list is told so when its ids are compared.
        _ = members::scan(&counter.plan, counter.map.id(), |chunk| {
            listed = chunk.table().headings().to_vec();
            Ok(false)
        });
    }
    let only_in = |own: &[String], other: &[String]| {
        let is_shared = |it: &str| other.iter().any(|other| same(it, other));
        let is_lone = |it: &&String| !(is_blank(it) || same(it, NUMBER_COLUMN) || is_shared(it));
        Vec::from_iter(own.iter().filter(is_lone).cloned())
    };
    let (unknown, lacking) =
        (only_in(table.headings(), &listed), only_in(&listed, table.headings()));
    ensure!(
        unknown.is_empty() || lacking.is_empty(),
        "{} has the headings {unknown:?}, where the members' list has {lacking:?}; give it that list's headings, so \
         that no address is lost. Nobody was added",
        table.name()
    );
    Ok(())
}

/// Refuses a list that would have a letter go elsewhere than the same members' rows `on_file` do.
pub(super) fn refuse_other_cells(counter: &Counter, on_file: &List) -> Result<()> {
    let (plan, table, mut problems) = (&counter.plan, counter.list.table(), Problems::default());
    let not_of_address = [
        &plan.id_column,
        "name",
        NUMBER_COLUMN,
        plan.constituency_column.as_deref().unwrap_or(""),
        "",
    ];
    for (column, heading) in table.headings().iter().enumerate() {
        if not_of_address.iter().any(|it| same(it, heading)) {
            continue;
        }
        let Some(kept) = on_file.table().headings().iter().position(|it| same(it, heading)) else {
            plan.folder.say(format!(
                "The letters go to the address on file, and leave out the column {heading:?}."
            ));
            continue;
        };
        for (at, (row, filed)) in table.rows().zip(on_file.table().rows()).enumerate() {
            let (cell, kept) = (row.cell(column), filed.cell(kept));
            if !is_blank(cell) && !same(cell, kept) {
                let what = format!(
                    "its {heading} is {cell:?}, and {kept:?} is on file. A code goes only to the address on file, so \
                     change that first, or leave this column out"
                );
                problems.add(|| table.problem(at, what));
            }
        }
    }
    problems.refuse(table.name())
}

/// Gives the counter's list the rows that are on file, since a letter may use any column of the members' list. Only an
/// addition can bring an address of its own.
pub(super) async fn take_rows_on_file(counter: &mut Counter, is_addition: bool) -> Result<()> {
    const WAY_OUT: &str = "nothing was changed, since a new code goes only to the address on file. Mend the members' \
                           list, use the desk that has a late member's row, or leave out --out and send the code yourself";
    let folder = &counter.plan.folder;
    if is_addition && counter.list.table().headings().len() > 1 {
        return Ok(());
    }
    let list = match members::with_rows(&counter.plan, counter.map.id(), &counter.list) {
        Err(error) if is_addition => {
            folder.say(format!("Warning: the letters will have only ids: {error:#}"));
            return Ok(());
        }
        list => list.context(WAY_OUT)?,
    };
    refuse_other_cells(counter, &list)?;
    let amendments = Amendments::read(folder)?;
    for (at, id) in list.ids().into_iter().enumerate() {
        if !is_addition && amendments.lack_row(&list, at) {
            // Whoever is no member is refused by themselves, and holds up no other row.
            let is_stranger = matches!(counter.standing(id).await, Err(Setback::Refused(_)));
            ensure!(is_stranger, "nothing is on file for {:?}; {WAY_OUT}", list.given_id(at));
        }
    }
    counter.list = list;
    Ok(())
}

/// Files the `given` row of each member who is added, by this request or by an earlier one. Where that mends the row of an
/// earlier one, the outcome is no longer a refusal, but says how the member was found. A row that is in doubt gets no code.
///
/// The counter's list then has the cells that are on file, for the letters.
pub(super) async fn file_rows(
    counter: &mut Counter,
    (given, overwrites): (&Table, bool),
    requests: &[Request],
    outcomes: &mut [Result<Done, Setback>],
) -> Result<()> {
    let (plan, list) = (&counter.plan, &counter.list);
    let has_rows = given.headings().len() > 1;
    let earlier = each(requests.iter().zip(&*outcomes), async |(request, outcome)| match outcome {
        Err(Setback::Refused(Refusal::HasSlot(_))) if has_rows => {
            added_earlier(counter, request).await
        }
        _ => Ok(None),
    })
    .await;
    let other_names =
        each(requests.iter().zip(&*outcomes), async |(request, outcome)| match outcome {
            Ok(Done::Code { is_repeat: true, .. }) if has_rows && !overwrites => {
                Ok(counter.desk().was_for_another_name(request, &counter.facts(request).await?))
            }
            _ => Ok(false),
        })
        .await;
    let (listed, mut for_letters) = (listed(counter, has_rows), None);
    Amendments::update(&plan.folder, |amendments| {
        let rows = given
            .rows()
            .zip(&listed)
            .zip(requests)
            .zip(outcomes.iter_mut().zip(earlier).zip(other_names));
        for (at, (((row, listed), request), ((outcome, earlier), other_name))) in rows.enumerate() {
            let done = match (&*outcome, earlier) {
                (Ok(done), _) => done.clone(),
                (_, Ok(Some(found))) => found,
                (_, Ok(None)) => continue,
                (_, Err(setback)) => {
                    *outcome = Err(setback);
                    continue;
                }
            };
            let headings = given.headings().iter().map(String::as_str);
            let cells = headings.zip(row.cells()).filter(|it| !is_blank(it.0)).collect();
            let filing =
                Filing { counter, id: list.given_id(at), cells, listed, request, overwrites };
            *outcome = other_name
                .and_then(|it| filing.file(amendments, done, it).map_err(Setback::Refused));
        }
        let on_file = |at: usize| {
            let (amendment, listed) =
                (amendments.0.get(&normalised(list.given_id(at)))?, listed.get(at)?);
            let cells = given.headings().iter().zip(given.row(at)?.cells());
            // One cell is on file for each heading, so a heading that comes twice keeps the row's own.
            let is_filed = |heading: &str| !is_blank(heading) && given.position(heading).is_ok();
            Some(Vec::from_iter(cells.map(|(heading, own)| {
                if is_filed(heading) { amendment.cell(heading, listed) } else { own }
            })))
        };
        for_letters = has_rows.then(|| given.amended(on_file));
    })
    .context("the members may be added, but are not on file. Mend this, and do the same again")?;
    if let Some(table) = for_letters {
        counter.list = like(list, table)?;
    }
    Ok(())
}

/// Files each moved member's new slot and constituency, so that a row for that slot is held against the one on file.
pub(super) fn file_moves(
    counter: &Counter,
    request: &str,
    outcomes: &[Result<Done, Setback>],
) -> Result<()> {
    let listed = listed(counter, true);
    Amendments::update(&counter.plan.folder, |amendments| {
        for (at, (outcome, listed)) in outcomes.iter().zip(&listed).enumerate() {
            let id = counter.list.given_id(at);
            if let Ok(Done::Code { credential, .. }) = outcome
                && is_on_file(amendments, id, listed)
            {
                amendments.of(id).admit(Row::new(credential.member(), request, false, &[]), listed);
                file_home(counter, amendments.of(id), credential.member(), listed);
            }
        }
    })
    .context("the members may be moved, but that is not on file. Mend this, and do the same again")
}

fn file_home(counter: &Counter, amendment: &mut Amendment, slot: MemberId, listed: &Cells) {
    if let Some(column) = &counter.plan.constituency_column {
        amendment.set(column, counter.desk().home_of(slot), listed);
    }
}

/// Each member's cells in the members' list. A desk may lack it. Wherever a list does have these cells, it then holds.
fn listed(counter: &Counter, is_needed: bool) -> Vec<Cells> {
    let Counter { plan, map, list, .. } = counter;
    let read = (is_needed || plan.constituency_column.is_some())
        .then(|| members::listed_cells(plan, map.id(), list));
    read.and_then(Result::ok).unwrap_or_else(|| vec![Cells::new(); list.members().len()])
}

fn is_on_file(amendments: &Amendments, id: &str, listed: &Cells) -> bool {
    amendments.0.contains_key(&normalised(id))
        || listed.values().filter(|it| !is_blank(it)).count() > 1
}

/// One row of an addition, whose member has a slot.
struct Filing<'a> {
    counter: &'a Counter,
    id: &'a str,
    /// With their headings.
    cells: Vec<(&'a str, &'a str)>,
    listed: &'a Cells,
    request: &'a Request,
    overwrites: bool,
}

impl Filing<'_> {
    fn file(
        self,
        amendments: &mut Amendments,
        done: Done,
        was_for_another_name: bool,
    ) -> Result<Done, Refusal> {
        let Self { counter, id, cells, listed, request, overwrites } = self;
        let (slot, is_own, is_new) = match &done {
            Done::Code { credential, is_repeat } => (credential.member(), true, !is_repeat),
            Done::Found { slot, .. } => (*slot, false, false),
            Done::Revoked { .. } | Done::HandOut { .. } => return Ok(done),
        };
        let (plan, shown) = (&counter.plan, printable(id));
        let refuse = |why: &str| {
            plan.folder.say(format!(
                "Warning: the row of {shown} is not filed: {}. If it is this member's, and up to date, put it in a list \
                 of its own, and add that with --overwrite and a new --request.",
                printable(why)
            ));
            Refusal::HasSlot(slot)
        };
        if !(is_own || overwrites || is_on_file(amendments, id, listed)) {
            return Err(refuse(
                "another desk has given that id to someone, and this one has no row to compare",
            ));
        }
        if was_for_another_name
            && !amendments.0.get(&normalised(id)).is_some_and(|it| it.is_for(slot) && it.has_name())
        {
            return Err(refuse(
                "that id was added under another name, so the row may be a newcomer's, who needs another id",
            ));
        }
        let (amendment, row) =
            (amendments.of(id), Row::new(slot, &request.name, overwrites, &cells));
        // A first try may have filed nothing, and left the row of whoever had this id before.
        let has_changed = if is_new || (is_own && !amendment.is_for(slot)) {
            if amendment.pass_to(row.cells(), &plan.id_column, listed) {
                plan.folder.say(format!("Warning: {shown} was on file under another name, so nothing of that row is kept."));
            }
            amendment.admit(row, listed);
            file_home(counter, amendment, slot, listed);
            true
        } else {
            amendment.mend(row, listed).map_err(|doubt| refuse(&doubt.to_string()))?
        };
        for (heading, cell) in cells {
            let kept = amendment.cell(heading, listed);
            if !same(kept, cell) {
                let [heading, kept] = [heading, kept].map(printable);
                plan.folder.say(format!(
                    "Warning: the {heading} of {shown} stays {kept:?}, as a later change has it. If that is wrong, add \
                     this row alone with --overwrite and a new --request."
                ));
            }
        }
        if is_own || has_changed { Ok(done) } else { Err(Refusal::HasSlot(slot)) }
    }
}

/// How a member stands, if another request has added them where this one would. Whoever was on the list from the start is
/// mended there: a late row with their id is more likely someone else's, with a slip in it.
async fn added_earlier(counter: &Counter, request: &Request) -> Result<Option<Done>, Setback> {
    let (desk, Ask::Add(placing)) = (counter.desk(), request.ask) else { return Ok(None) };
    if placing.other_person || desk.people().slot(desk.key(), &request.id) != Ok(None) {
        return Ok(None);
    }
    let found = counter.standing(&request.id).await?;
    let is_there = matches!(found, Done::Found { slot, turnout: Turnout::Entitled | Turnout::HalfAdded }
        if desk.constituency_of(slot) == Some(placing.home));
    Ok(is_there.then_some(found))
}
