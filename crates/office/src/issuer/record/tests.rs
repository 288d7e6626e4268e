#![allow(clippy::unwrap_used, reason = "these are tests")]

use proptest::prelude::*;

use super::*;

const EMAIL: usize = 2;

fn columns() -> Columns {
    Columns { id: 0, home: Some(3), names: vec![1] }
}

fn row(name: &str, email: &str) -> Given {
    vec![(0, "11".into()), (1, name.into()), (EMAIL, email.into())]
}

fn added(name: &str, email: &str) -> Record {
    let mut record = Record::of(["11"].into_iter());
    assert!(!record.admit(&columns(), &row(name, email)));
    record
}

/// Takes a later row as an import or a repeated addition does.
fn mend(record: &mut Record, given: &Given) {
    let revision = record.revision(&columns(), given);
    assert!(!revision.renames);
    revision.changes.iter().for_each(|(column, cell)| record.set(*column, cell));
}

#[test]
fn a_mended_row_empties_a_cell_and_its_repeat_undoes_no_later_change() {
    let mut record = added("", "wrong@");
    mend(&mut record, &row("", ""));
    assert_eq!(record.cell(EMAIL), "");
    record.set(EMAIL, "later@");
    mend(&mut record, &row("", ""));
    assert_eq!(record.cell(EMAIL), "later@");
}

#[test]
fn a_list_that_is_saved_in_another_spelling_undoes_no_change() {
    for (listed, saved, on_file) in [
        ("01067", "1067", "the desk's"),
        ("M3@Old.test", "m3@old.test", "the desk's"),
        ("1 High St.", "1 HIGH ST", "the desk's"),
        ("", "", "the desk's"),
        ("old@", "new@", "new@"),
        ("annlee@", "ann.lee@", "ann.lee@"),
        ("1/23 High St", "12/3 High St", "12/3 High St"),
    ] {
        let mut record = Record::of(["11", "Ann", listed].into_iter());
        record.set(EMAIL, "the desk's");
        mend(&mut record, &row("Ann", saved));
        assert_eq!(record.cell(EMAIL), on_file, "{listed} as {saved}");
    }
    assert_eq!(
        added("Ann", "01067").revision(&columns(), &row("Ann", "1067")),
        Revision::default()
    );
}

#[test]
fn a_member_who_is_added_again_with_empty_cells_keeps_their_row() {
    let mut record = added("Ann", "old@");
    record.set(EMAIL, "ann@");
    for again in [row("", ""), row("Ann", "old@")] {
        assert!(!record.admit(&columns(), &again));
        mend(&mut record, &again);
        assert_eq!(record.cells, ["11", "Ann", "ann@"]);
    }
}

#[test]
fn another_person_gets_neither_a_members_row_nor_a_revoked_members_address() {
    let mut record = added("Ann Lee", "ann@");
    for other in [row("Bob Lee", "ann@"), row("Bob", "bob@"), row("", "bob@")] {
        assert!(record.revision(&columns(), &other).renames);
    }
    assert!(!record.revision(&columns(), &row("LEE, Ann", "new@")).renames);
    assert!(record.admit(&columns(), &row("Bob", "")));
    assert_eq!(record.cells, ["11", "Bob", ""]);
    assert!(record.revision(&columns(), &row("Ann Lee", "ann@new")).renames);
}

#[test]
fn a_name_in_two_columns_shows_another_person_too() {
    let columns = Columns { names: vec![1, 2], ..columns() };
    assert!(
        Record::of(["11", "Ann", "Lee"].into_iter()).revision(&columns, &row("Bob", "Lee")).renames
    );
}

#[test]
fn no_list_changes_an_id_or_a_constituency() {
    let record = Record::of(["11", "Ann", "ann@", "North"].into_iter());
    assert_eq!(
        record.revision(&columns(), &vec![(0, "011".into()), (3, "Isles".into())]),
        Revision::default()
    );
}

#[test]
fn a_conflict_lasts_until_it_is_settled_and_does_not_come_back() {
    let [mut own, mut other] = [(); 2].map(|()| added("Ann", "old@"));
    own.set(EMAIL, "here@");
    other.set(EMAIL, "there@");
    let merge = |own: &mut Record| own.merge(&columns(), &other, &[0, 1, EMAIL], |_| false);
    assert_eq!(merge(&mut own), [(EMAIL, "there@".to_owned())]);
    assert!(own.doubt.is_some());
    own.settle();
    assert!(merge(&mut own).is_empty() && own.doubt.is_none() && own.cell(EMAIL) == "here@");
}

proptest! {
    #[test]
    fn no_order_of_lists_and_requests_brings_back_an_address_that_was_replaced(
        steps in prop::collection::vec((0..3, 0..5), 0..20)
    ) {
        let (mut record, mut had) = (added("Ann", "0@"), vec!["0@".to_owned()]);
        for (way, number) in steps {
            let email = format!("{number}@");
            match way {
                0 => record.set(EMAIL, &email),
                1 => mend(&mut record, &row("Ann", &email)),
                _ => _ = record.admit(&columns(), &row("Ann", &email)),
            }
            if way == 0 || !had.contains(&email) {
                had.push(email);
            }
            prop_assert_eq!(record.cell(EMAIL), had.last().unwrap());
        }
    }

    /// Each copy makes some of the changes, which may also go back to an earlier address.
    #[test]
    fn a_merge_gives_the_later_copys_address_or_a_conflict(
        [shared, own, theirs] in [(); 3].map(|()| prop::collection::vec(0..6, 0..3))
    ) {
        let after = |steps: &[i32]| {
            let mut record = added("Ann", "0@");
            shared.iter().chain(steps).for_each(|number| record.set(EMAIL, &format!("{number}@")));
            record
        };
        let (mut merged, other) = (after(&own), after(&theirs));
        let rivals = merged.merge(&columns(), &other, &[EMAIL], |_| false);
        prop_assert_eq!(rivals.is_empty(), merged.doubt.is_none());
        if rivals.is_empty() && (own.is_empty() || theirs.is_empty()) {
            let later = after(&[own, theirs].concat());
            prop_assert_eq!(merged.cell(EMAIL), later.cell(EMAIL));
        } else if rivals.is_empty() {
            // Whichever is kept, its copy has seen the other's.
            let winner = [after(&own), other].map(|record| record.cell(EMAIL).to_owned());
            prop_assert!(winner.iter().all(|cell| cell == merged.cell(EMAIL) || merged.was_replaced(EMAIL, cell)));
        }
    }
}

#[test]
fn a_conflict_is_settled_only_in_the_columns_that_were_set() {
    let mut record = added("Ann", "ann@here.test");
    let conflict = Some(Doubt::Conflict(vec![(EMAIL, "ann@there.test".into())]));
    record.doubt = conflict.clone();
    record.settle_columns(|column| column == 1);
    assert_eq!(record.doubt, conflict);
    record.settle_columns(|column| column == EMAIL);
    assert!(record.doubt.is_none() && record.was_replaced(EMAIL, "ann@there.test"));
}
