//! The list that a desk's command is given with `--list`.
//!
//! A total or a page's number in it may well be some member's number, and nothing in the list alone shows that. So a
//! list that takes votes away needs a second fact: each row matches what is on file, or the clerk says how many it has.

use std::{collections::HashMap, path::Path};

use anyhow::Result;
use parmix_protocol::IssuerId;

use super::{list::List, map::Map, members, store::Store};
use crate::{
    names,
    plan::Plan,
    table::{Problems, Stated, is_blank},
};

const STATE_THE_COUNT: &str = "count the members in its source, and give that number with --expect";

/// What a command does to the members of a list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Nothing,
    GivesVotes,
    /// It voids their codes, whatever it gives them in return.
    TakesVotes,
}

/// `expected` is the number of members that the clerk knows it to have.
pub fn read(plan: &Plan, path: &Path, expected: Option<usize>, effect: Effect) -> Result<List> {
    judged(plan, Map::of_folder(&plan.folder).as_ref(), path, expected, effect)
}

fn judged(
    plan: &Plan,
    map: Option<&Map>,
    path: &Path,
    expected: Option<usize>,
    effect: Effect,
) -> Result<List> {
    let (folder, issuer) = (&plan.folder, map.map_or(IssuerId(0), Map::id));
    let is_their_list = members::is_their_list(plan, issuer, path);
    let source = members::source(folder, path, map.filter(|_| is_their_list));
    let list = List::read(folder, source, &plan.id_column, map)?;
    let (file, rows) = (list.table().name(), list.members().len());
    match (expected, effect) {
        (Some(count), _) if count == rows => {}
        (Some(count), _) => {
            let unmatched = unmatched(plan, map, &list).filter(|found| found.total < rows);
            let hints = unmatched.unwrap_or_else(|| list.doubts(|_| false));
            Stated { count, by: "--expect", of: "members" }.confirm(rows, &file, hints)?;
        }
        (None, Effect::Nothing) => {}
        (None, Effect::GivesVotes) => {
            let advice =
                format!("take out each row that is no member. If all are, {STATE_THE_COUNT}");
            refuse(&list, list.doubts(|id| map.is_some_and(|map| map.has(id))), advice)?;
        }
        (None, Effect::TakesVotes) => match unmatched(plan, map, &list) {
            Some(found) => {
                let advice = format!(
                    "mend these rows, or take them out. If all are right, {STATE_THE_COUNT}"
                );
                refuse(&list, found, advice)?;
            }
            None => {
                let mut problems = list.doubts(|_| false);
                problems.add(|| {
                    format!(
                        "a total or a page's number in it would pass for a member, since no column can be compared with \
                         what is on file. Add the members' names, under the heading that your list has. Or {STATE_THE_COUNT}"
                    )
                    .into()
                });
                problems.refuse(file)?;
            }
        },
    }
    Ok(list)
}

fn refuse(list: &List, mut problems: Problems, advice: String) -> Result<()> {
    if !problems.is_empty() {
        problems.add(|| advice.into());
    }
    problems.refuse(list.table().name())
}

/// The rows that nothing on file shows to be their members'. There is no answer if no column can be compared.
fn unmatched(plan: &Plan, map: Option<&Map>, list: &List) -> Option<Problems> {
    let table = list.table();
    let is_personal = |&(at, heading): &(usize, &String)| {
        // A subtotal names its constituency too, and a move names a new one.
        let is_constituency = plan.constituency_column.iter().any(|it| names::same(it, heading));
        at != list.id_column() && !is_blank(heading) && !is_constituency
    };
    let personal = Vec::from_iter(table.headings().iter().enumerate().filter(is_personal));
    let store = Store::open(plan, map.filter(|_| !personal.is_empty())?).ok()?;
    let on_file = store.rows_of(list).ok()?;
    let (mut verdicts, mut is_compared) = (vec![Verdict::default(); list.members().len()], false);
    for (column, heading) in personal {
        let Ok(Some(filed)) = on_file.column(heading) else { continue };
        is_compared = true;
        let given = Vec::from_iter(table.rows().map(|row| names::key(row.cell(column))));
        let mut copies = HashMap::<_, usize>::new();
        given.iter().for_each(|cell| *copies.entry(cell).or_default() += 1);
        let is_name = names::same(heading, "name");
        let identifies = is_name || names::same(heading, &plan.email_column);
        for ((verdict, given), filed) in verdicts.iter_mut().zip(&given).zip(&filed) {
            if given.is_empty() || is_blank(filed) {
                continue;
            }
            let agrees = *given == names::key(filed);
            verdict.is_identified |= agrees && identifies;
            verdict.has_other_name |= !agrees && is_name;
            // A town that several rows share is as likely to head their subtotal.
            verdict.has_own_cell |= agrees && copies.get(given) == Some(&1);
        }
    }
    let mut problems = Problems::default();
    for (row, verdict) in verdicts.iter().enumerate() {
        if !verdict.is_identified && (verdict.has_other_name || !verdict.has_own_cell) {
            let id = list.given_id(row);
            problems.add(|| {
                table.problem(row, format!("it does not match what is on file for {id:?}"))
            });
        }
    }
    is_compared.then_some(problems)
}

/// How a row's cells compare with those on file for its id.
#[derive(Clone, Default)]
struct Verdict {
    /// Its name or its email address agrees.
    is_identified: bool,
    has_other_name: bool,
    /// Some other cell agrees, which no other row of the list has.
    has_own_cell: bool,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::issuer::members::tests::with_roll;

    /// The lines that a refusal names. In `rows`, a slash ends a line, and "41*" is member 41 with the name on file.
    fn refusal(rows: &str, expected: Option<usize>, effect: Effect) -> Option<(Vec<u32>, String)> {
        let members = (1..=300).map(|id| format!("{id},Member {id},North,Ayr,{id} High St\n"));
        let members = String::from_iter(members);
        let (dir, plan, map) = with_roll(&format!(
            "id,name,region,town,street\n{members}Flat 5,Bo,North,Ayr,\n301,Bo,North,Ayr,\n"
        ));
        let listed = members::Members::checked(&plan, map.id(), Some(&map)).unwrap();
        Store::freeze(&plan, &map, &listed).unwrap();
        std::fs::write(dir.path().join(crate::issuer::roll::LETTERS_NOTE), "").unwrap();
        let line = |row: &str| match row.strip_suffix('*') {
            Some(id) => format!("{id},Member {id}\n"),
            None => format!("{row}\n"),
        };
        let text = String::from_iter(rows.split('/').map(line));
        std::fs::write(dir.path().join("list.csv"), text).unwrap();
        let error = judged(&plan, Some(&map), Path::new("list.csv"), expected, effect).err()?;
        let problems = error.downcast::<Problems>().unwrap();
        let words = Vec::from_iter(problems.shown.iter().map(|problem| &*problem.what)).join("\n");
        Some((problems.shown.iter().filter_map(|problem| problem.line).collect(), words))
    }

    #[test]
    fn a_row_that_does_not_match_the_file_is_refused_at_its_line_whatever_it_is_called() {
        for (rows, lines) in [
            ("id,name/41*/57*/88*/3,Total", &[5][..]),
            ("id,name/41*/2*/88*/3,Összesen", &[5]),
            ("id,name/41*/1,合計", &[3]),
            ("id,name/41*/57*/9,A count that is out of date", &[4]),
            ("id,name/41*/57*/27,Printed in 2027/1,Page", &[4, 5]),
            ("id,name/41*/57*/2,Nord/60*/61*/62*/63*/4,Sud/6,Ensemble", &[4, 9, 10]),
            ("id,name/4,Leavers/41*/57*/88*/90*", &[2]),
            ("id,name/41*/57*/1,Seite/60*/62*/64*/2,Seite/70*/72*/74*/76*", &[4, 8]),
            ("id,name/41*/9,/57*", &[3]),
            ("id,name/41*/999*/57*", &[3]),
            ("id,name,street/41,Member 41,/57,Member 75,57 High St", &[3]),
            ("id,town/41,Ayr/57,Ayr/2,Ayr", &[2, 3, 4]),
        ] {
            assert_eq!(refusal(rows, None, Effect::TakesVotes).unwrap().0, lines, "{rows}");
        }
    }

    #[test]
    fn a_list_with_nothing_to_compare_takes_votes_only_with_its_count() {
        for (rows, members) in [
            ("id/41/57/88/9", 3),
            ("id,why/41,Left/57,Died/1,Oldal/60,Moved/62,Expelled/64,Lapsed/66,Resigned", 6),
            ("id,why/41,Left/4,Died/88,Left/3,Razem", 3),
            ("id,why/42,Left/58,Left/88,Died/90,Died/93,Died/2,Leavers/3,Deaths/5,All", 5),
            ("id,why/5,All/2,Leavers/42,Left/58,Left/3,Deaths/88,Died/90,Died/93,Died", 5),
            ("id,why/41,Left/57,Died/1,Oldal/60,Left/62,Died/64,Left/66,Left", 6),
            ("id,region/41,North/57,North/2,North", 2),
            ("id/41/57/2", 2),
            ("id/41/57/Seite 1 von 1", 2),
            ("id/41/57/88/3.00", 3),
            ("id/41/57/88/4", 3),
            ("id/41/57/88/186", 3),
            ("id/3/41/57/88", 3),
        ] {
            let (_, unstated) = refusal(rows, None, Effect::TakesVotes).unwrap();
            assert!(unstated.contains("--expect"), "{rows}: {unstated}");
            let (_, stated) = refusal(rows, Some(members), Effect::TakesVotes).unwrap();
            assert!(stated.contains(&format!("more rows than the {members} members")), "{stated}");
            let found = rows.matches('/').count();
            assert!(!stated.contains(&format!(" {found} ")), "{stated}");
            assert_eq!(refusal(rows, Some(found), Effect::TakesVotes), None, "{rows}");
        }
    }

    #[test]
    fn a_wrong_count_comes_with_a_hint_at_the_odd_row_for_every_command() {
        for effect in [Effect::Nothing, Effect::GivesVotes, Effect::TakesVotes] {
            for rows in ["id,name/41*/57*/88*/9,Razem", "id/41/57/88/3"] {
                assert_eq!(refusal(rows, Some(3), effect).unwrap().0, [5], "{rows}");
            }
        }
    }

    #[test]
    fn a_note_is_added_as_a_member_only_with_the_count() {
        let rows = "id,name/401,Ann/402,Bo/403,Cy/Printed on Monday,";
        assert_eq!(refusal(rows, None, Effect::GivesVotes).unwrap().0, [5]);
        assert_eq!(refusal(rows, Some(4), Effect::GivesVotes), None);
    }

    #[test]
    fn a_true_member_with_a_low_number_or_an_odd_id_passes() {
        for rows in [
            "id,name/41*/57*/88*/3*",
            "id,name/41*/57*/98*",
            "id,name/41*/57*/1*/60*/62*/64*",
            "id,Name/41, MEMBER  41/Flat 5,Bo/301,Bo",
            "id,street/1,1 High St/2,2 High St",
            "id,name,street/41,Member 41,A new street",
        ] {
            assert_eq!(refusal(rows, None, Effect::TakesVotes), None, "{rows}");
        }
        let in_another_style = "id,name/41,A. Lee/57,B. Berg/7,C. Chen";
        assert_eq!(refusal(in_another_style, Some(3), Effect::TakesVotes), None);
    }
}
