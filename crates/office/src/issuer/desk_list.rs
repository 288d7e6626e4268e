//! The list that a desk's command is given with `--list`.
//!
//! A total in it may well be some member's number, and the command would then take that member's vote away. Its label
//! can be any word, so a row is judged by its number, and by what is on file for that member.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use anyhow::Result;
use parmix_protocol::IssuerId;

use super::{
    list::List,
    map::Map,
    members,
    store::Store,
    strays::{self, MAX_FOOTER_ROWS},
};
use crate::{names, plan::Plan, table::is_blank};

/// How a row's other cells compare with those on file for its id.
#[derive(Clone, Copy, PartialEq)]
enum OnFile {
    /// One of them is in no other row of the list, as a name is and a town is not.
    AllAgree,
    NoneAgrees,
    /// Some agree, or none can be compared.
    Unclear,
}

/// Which of a list's cells come in several rows.
struct Shared {
    /// For each column, whether each row is alone with its cell. It is empty for the id's.
    is_alone: Vec<Vec<bool>>,
    /// Whether each row is alone with a cell in a column that sorts most rows into kinds, as a summary's label is.
    has_label: Vec<bool>,
    /// How many rows each such kind has.
    sizes: HashSet<usize>,
}

impl Shared {
    fn of(list: &List) -> Self {
        let (table, len) = (list.table(), list.members().len());
        let mut shared =
            Self { is_alone: Vec::new(), has_label: vec![false; len], sizes: HashSet::new() };
        for column in 0..table.headings().len() {
            let cells = table
                .rows()
                .map(|row| row.cell(column).trim())
                .filter(|_| column != list.id_column());
            let mut sizes = HashMap::<_, usize>::new();
            cells.clone().for_each(|cell| *sizes.entry(cell).or_default() += 1);
            let is_alone = Vec::from_iter(cells.map(|cell| sizes.get(cell) == Some(&1)));
            if 2 * is_alone.iter().filter(|&&it| it).count() <= len + MAX_FOOTER_ROWS
                && sizes.len() < len
            {
                shared.has_label.iter_mut().zip(&is_alone).for_each(|(own, &it)| *own |= it);
                shared.sizes.extend(sizes.into_values());
            }
            shared.is_alone.push(is_alone);
        }
        shared
    }

    fn is_alone(&self, row: usize, column: usize) -> bool {
        self.is_alone.get(column).and_then(|rows| rows.get(row)) == Some(&true)
    }
}

/// Refuses a list that may have a total. A note in words is no member's id, so a look-up can say just that. A command
/// that changes anything must [refuse](refuse_doubts) such a note too.
pub fn read(plan: &Plan, path: &Path) -> Result<List> {
    judged(plan, Map::of_folder(&plan.folder).as_ref(), path)
}

fn judged(plan: &Plan, map: Option<&Map>, path: &Path) -> Result<List> {
    let (folder, issuer) = (&plan.folder, map.map_or(IssuerId(0), Map::id));
    let (source, is_their_list) =
        (members::source(folder, path, map), members::is_their_list(plan, issuer, path));
    let source = if is_their_list { source } else { source.with_strangers() };
    let mut list = List::read(folder, source, &plan.id_column, map)?;
    if is_their_list {
        list.retain_doubts(|_, id| map.is_some_and(|map| !map.has(id)));
    } else {
        let store = map.and_then(|map| Store::open(plan, map).ok());
        let shared = Shared::of(&list);
        let on_file = compare(plan, issuer, store.as_ref(), &list, &shared);
        let is_member = |id: &[u8]| {
            map.is_some_and(|map| map.has(id))
                || store
                    .as_ref()
                    .is_some_and(|store| store.find([id]).is_ok_and(|found| !found.is_empty()))
        };
        list.add_doubts(summaries(&list, &on_file, &shared));
        // Only a number can be a member's id by chance.
        list.retain_doubts(|row, id| {
            on_file.get(row) != Some(&OnFile::AllAgree)
                && (strays::number(id).is_some() || !is_member(id))
        });
    }
    if list.doubtful_ids().any(|id| strays::number(id).is_some()) {
        refuse_doubts(&list)?;
    }
    Ok(list)
}

pub fn refuse_doubts(list: &List) -> Result<()> {
    let doubts = list.doubts("give its id to the command, or put it in a list of its own");
    doubts.refuse(list.table().name())
}

fn compare(
    plan: &Plan,
    issuer: IssuerId,
    store: Option<&Store>,
    list: &List,
    shared: &Shared,
) -> Vec<OnFile> {
    let mut on_file = vec![OnFile::Unclear; list.members().len()];
    // A subtotal names its constituency too, and a move names a new one.
    let is_personal = |&(at, heading): &(usize, &String)| {
        at != list.id_column()
            && !is_blank(heading)
            && !plan.constituency_column.as_ref().is_some_and(|it| names::same(it, heading))
    };
    let personal = Vec::from_iter(list.table().headings().iter().enumerate().filter(is_personal));
    if personal.is_empty() {
        return on_file;
    }
    let mut rows = HashMap::<_, _>::from_iter(list.ids().into_iter().zip(0..));
    // A desk may lack the members' list. Its rows are then judged by their numbers alone.
    let visit = |chunk: &List| {
        let headings = chunk.table().headings();
        let columns = Vec::from_iter(personal.iter().filter_map(|&(own, heading)| {
            Some((own, headings.iter().position(|it| names::same(it, heading))?))
        }));
        for (id, theirs) in chunk.ids().into_iter().zip(chunk.table().rows()) {
            let Some(at) = rows.remove(id) else { continue };
            let Some((own, verdict)) = list.table().row(at).zip(on_file.get_mut(at)) else {
                continue;
            };
            let mut agreeing = columns
                .iter()
                .filter(|&&(_, column)| !is_blank(theirs.cell(column)))
                .map(|&(ours, column)| (names::same(own.cell(ours), theirs.cell(column)), ours));
            let is_theirs =
                agreeing.clone().any(|(agrees, ours)| agrees && shared.is_alone(at, ours));
            *verdict = match (is_theirs, agreeing.any(|(agrees, _)| !agrees)) {
                (true, false) => OnFile::AllAgree,
                (false, true) => OnFile::NoneAgrees,
                _ => OnFile::Unclear,
            };
        }
        Ok(!rows.is_empty() && !columns.is_empty())
    };
    _ = match store {
        Some(store) => store.scan(visit),
        None => members::scan(plan, issuer, visit),
    };
    on_file
}

/// The rows that may sum up others: those whose number follows from the other rows, and those that stand where a
/// summary would, and are not about the member whose number they have.
fn summaries(list: &List, on_file: &[OnFile], shared: &Shared) -> Vec<usize> {
    let numbers = Vec::from_iter(list.ids().into_iter().map(strays::number));
    let (len, has_groups) = (numbers.len(), list.table().headings().len() > 1);
    let count = |wanted| on_file.iter().filter(|&&it| it == wanted).count();
    // Another system may write every name in its own way.
    let is_like_file = count(OnFile::AllAgree) > 0
        && count(OnFile::NoneAgrees) <= count(OnFile::AllAgree) + MAX_FOOTER_ROWS;

    let is_another = |at: usize| is_like_file && on_file.get(at) == Some(&OnFile::NoneAgrees);
    let odd = Vec::from_iter(
        (0..len).filter(|&at| is_another(at) || shared.has_label.get(at) == Some(&true)),
    );
    // An odd row may count one kind of row, those up to the next odd one on either side, or all that are not odd.
    let counts_a_group = |at: usize, number: usize| {
        let Ok(place) = odd.binary_search(&at) else { return false };
        let start = odd.get(place.wrapping_sub(1)).map_or(0, |before| before + 1);
        let end = odd.get(place + 1).copied().unwrap_or(len);
        shared.sizes.contains(&number)
            || [at - start, end - at - 1, len - odd.len()].contains(&number)
    };

    let (mut found, mut in_group, mut sum, mut pages) = (Vec::new(), 0, 0_usize, 0);
    for (at, (&number, &on_file)) in numbers.iter().zip(on_file).enumerate() {
        let (above, below) = (at - found.len(), len - at - 1);
        let is_summary = number.filter(|_| on_file != OnFile::AllAgree).is_some_and(|number| {
            let is_footer = below < MAX_FOOTER_ROWS;
            // Among consecutive numbers, each is its own position, and the third is the sum of the first two.
            let is_in_a_run = [at.wrapping_sub(1), at + 1].iter().any(|&other| {
                numbers.get(other) == Some(&Some(number.wrapping_add(other).wrapping_sub(at)))
            });
            let counts_above = above > 0 && [above, in_group].contains(&number);
            let counts_heading_too = above > 0 && below == 0 && number == above + 1;
            let counts_below = at == 0 && below > 1 && number == below;
            let adds_up = above > 1 && is_footer && number == sum;
            let is_page =
                above > 0 && number == pages + 1 && !is_in_a_run && odd.binary_search(&at).is_ok();
            pages += usize::from(is_page);
            is_page
                || (counts_above && (is_footer || has_groups))
                || (!is_in_a_run && (counts_heading_too || counts_below || adds_up))
                || (is_another(at) && (at == 0 || is_footer))
                || counts_a_group(at, number)
        });
        if is_summary {
            found.push(at);
            in_group = 0;
        } else {
            in_group += 1;
            sum = sum.saturating_add(number.unwrap_or(0));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{issuer::members::tests::with_roll, table::Problems};

    /// The lines that are refused. In `rows`, a slash ends a line, and "41*" is member 41 with the name on file.
    fn refused(rows: &str) -> Vec<u32> {
        let members =
            String::from_iter((1..=300).map(|id| format!("{id},Member {id},North,Ayr\n")));
        let (dir, plan, map) =
            with_roll(&format!("id,name,region,town\n{members}Flat 5,Bo,North,Ayr\n"));
        let line = |row: &str| match row.strip_suffix('*') {
            Some(id) => format!("{id},Member {id}\n"),
            None => format!("{row}\n"),
        };
        let text = String::from_iter(rows.split('/').map(line));
        std::fs::write(dir.path().join("list.csv"), text).unwrap();
        let Err(error) =
            judged(&plan, Some(&map), Path::new("list.csv")).and_then(|it| refuse_doubts(&it))
        else {
            return vec![];
        };
        error.downcast::<Problems>().unwrap().shown.iter().filter_map(|it| it.line).collect()
    }

    #[test]
    fn a_summary_is_refused_at_its_line_whatever_it_is_called() {
        for (rows, lines) in [
            ("id,name/41*/57*/88*/3,Total", &[5][..]),
            ("id,name/41*/2*/88*/3,Összesen", &[5]),
            ("id,name/41*/1,合計", &[3]),
            ("id,name/41*/57*/9,A count that is out of date", &[4]),
            ("id,name/41*/57*/27,Printed in 2027/1,Page", &[4, 5]),
            ("id,name/41*/57*/2,Nord/60*/61*/62*/63*/4,Sud/6,Ensemble", &[4, 9, 10]),
            ("id,name/4,Leavers/41*/57*/88*/90*", &[2]),
            ("id,why/41,Left/4,Died/88,Left/3,Razem", &[5]),
            ("id,town,note/41,Ayr,Left/57,Ayr,Left/89,Ayr,Died/3,Ayr,Razem", &[5]),
            ("id,why/42,Left/58,Left/88,Died/90,Died/93,Died/2,Leavers/3,Deaths/5,All", &[7, 8, 9]),
            ("id,why/5,All/2,Leavers/42,Left/58,Left/3,Deaths/88,Died/90,Died/93,Died", &[2, 3, 6]),
            ("id,name/41*/57*/1,Seite/60*/62*/64*/2,Seite/70*/72*/74*/76*", &[4, 8]),
            ("id,why/41,Left/57,Died/1,Oldal/60,Left/62,Died/64,Left/66,Left", &[4]),
            ("id/41/57/2", &[4]),
            ("id/41/57/Seite 1 von 1", &[4]),
            ("id/41/57/88/3.00", &[5]),
            ("id/41/57/88/4", &[5]),
            ("id/41/57/88/186", &[5]),
            ("id/3/41/57/88", &[2]),
        ] {
            assert_eq!(refused(rows), lines, "{rows}");
        }
    }

    /// Nothing tells this list from one that names member 9.
    #[test]
    #[should_panic(expected = "bug 606")]
    fn known_issue_606_a_bare_count_that_is_out_of_date_is_refused() {
        assert_eq!(refused("id/41/57/88/9"), [5], "bug 606");
    }

    /// Nothing tells this list from one of arrivals in which member 1 has a time of their own.
    #[test]
    #[should_panic(expected = "bug 883")]
    fn known_issue_883_a_pages_number_among_cells_that_all_differ_is_refused() {
        let rows = "id,why/41,Left/57,Died/1,Oldal/60,Moved/62,Expelled/64,Lapsed/66,Resigned";
        assert_eq!(refused(rows), [4], "bug 883");
    }

    #[test]
    fn a_true_member_with_a_low_number_or_an_odd_id_passes() {
        for rows in [
            "id,name/41*/57*/88*/3*",
            "id,name/41*/57*/98*",
            "id,name/41,A. Lee/57,B. Berg/7,C. Chen",
            "id,name/1*/2*/3*/4,A new name/5*/6*/7*/8*/9*/10*",
            "id,name/41*/57*/1*/60*/62*/64*",
            "id,came/41,9:01/57,9:02/1,9:03/60,9:04/62,9:05/64,9:06",
            "id/1/2/3",
            "id/3/4/5/6",
            "id/3",
            "id/41/57/88/Flat 5",
        ] {
            assert_eq!(refused(rows), [0; 0], "{rows}");
        }
    }
}
