#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "these are tests")]

use proptest::prelude::*;

use super::*;
use crate::issuer::{
    members::{
        Members,
        tests::{HEADINGS, with_roll},
    },
    spelling::tests::{any_id, respelt},
    store::tests::frozen,
};

fn records(rows: &[&str]) -> Vec<Record> {
    rows.iter().map(|row| Record::of(row.split('|'))).collect()
}

/// What each of the `late` ids is like, beside these members.
fn judged(members: &[&str], late: &[&str]) -> Vec<Likeness> {
    let rows = String::from_iter(members.iter().map(|id| format!("\"{id}\",Ann,North\n")));
    let (_dir, _, _, store) = frozen(&format!("{HEADINGS}{rows}"));
    compare(&store, store.columns(), &records(late)).unwrap()
}

fn ids(likeness: &Likeness) -> Vec<&str> {
    likeness.others.iter().map(|other| str::from_utf8(&other.id).unwrap()).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_respelling_of_a_members_id_becomes_a_second_member_unasked(
        (listed, late) in any_id().prop_flat_map(|(letters, number)| {
            (respelt(&letters, number), respelt(&letters, number))
        })
    ) {
        let [listed_id, late_id] = [&listed, &late].map(|id| normalised(id));
        prop_assume!(listed_id != late_id);
        let found = judged(&[&listed], &[&late]);
        prop_assert_eq!(ids(&found[0]), [&listed_id]);

        prop_assume!(!spelling::are_apart(listed_id.as_bytes(), late_id.as_bytes()));
        let both = format!("{HEADINGS}\"{listed}\",Ann,North\n\"{late}\",Ann,North\n");
        let (_dir, mut plan, map) = with_roll(&both);
        plan.member_count = Some(2);
        prop_assert!(Members::for_new_roll(&plan, map.id()).is_err());
    }
}

#[test]
fn an_id_is_unusual_if_no_member_has_its_kinds_of_character() {
    for (member, usual, unusual) in [
        ("315", "123456", &["M0315", "late.csv", "2000,", "Total", "20 00"][..]),
        ("M0315", "K12", &["315", "М0315", "Member 315"]),
        ("ann@example.org", "bo.o'berg+7@mail-2.example", &["mailto:ann@example.org", "ann"]),
    ] {
        assert!(!judged(&[member], &[usual])[0].is_unusual, "{usual}");
        assert!(
            judged(&[member], unusual).iter().all(|likeness| likeness.is_unusual),
            "{unusual:?}"
        );
    }
}

#[test]
fn an_id_is_compared_alike_with_a_members_and_with_an_earlier_rows() {
    let one_person = [
        ("2024-0315", "2024-315"),
        ("2024/315", "2024-00315"),
        ("a01b02", "a1b2"),
        ("a1b2", "a01-b02"),
        ("k-70", "k70"),
        ("m0315", "mo315"),
        ("mo315", "m0315"),
        ("k 0070", "k.70"),
        ("12-345", "12345"),
        ("m0315", "315"),
        ("315", "m0315"),
        ("abc-0315", "315"),
        ("1234-5678", "12345-678"),
        ("s1-23", "s12/3"),
    ];
    let two_people = [
        ("2024-315", "2024-3150"),
        ("k70", "m70"),
        ("101", "11"),
        ("s1-23", "s12-3"),
        ("s10-2", "s1-2"),
    ];
    for pair @ (first, second) in one_person.into_iter().chain(two_people) {
        let expected = Vec::from_iter(one_person.contains(&pair).then_some(first));
        assert_eq!(ids(&judged(&["s14-5", first], &[second])[0]), expected, "{pair:?}");
        assert_eq!(ids(&judged(&["s14-5"], &[first, second])[1]), expected, "{pair:?}");
    }
}

#[test]
fn every_other_spelling_is_found_and_not_only_the_first() {
    let found = judged(&["2024-00500", "2024-0001", "2024-0500"], &["2024-500"]);
    assert_eq!(ids(&found[0]), ["2024-00500", "2024-0500"]);
}

#[test]
fn ids_of_a_branch_and_a_number_are_compared_number_by_number() {
    let all = (0..15).flat_map(|branch| (0..40).map(move |number| format!("s{branch}-{number}")));
    let rows = String::from_iter(all.map(|id| id + ",Ann,North\n"));
    let (_dir, mut plan, map) = with_roll(&format!("{HEADINGS}{rows}"));
    plan.member_count = Some(600);
    assert_eq!(Members::for_new_roll(&plan, map.id()).unwrap().count(), 600);
    let late = judged(&["s2-9", "s1-23", "s14-5"], &["s0-29", "s12-3", "s02-09", "s12/3"]);
    assert_eq!(
        Vec::from_iter(late.iter().map(|likeness| !likeness.others.is_empty())),
        [false, false, true, true]
    );
}

#[test]
fn a_copy_of_a_members_row_is_found_under_any_id_and_a_household_is_not() {
    let list = "id,name,email,address,town,region\n11,Catherine Thompson,cath@m.test,2 High St,Ayr,North\n";
    let (_dir, _, _, store) = frozen(list);
    let mut moved = store.find([&b"11"[..]]).unwrap().into_values().next().unwrap();
    for (row, is_found) in [
        ("Catherine Thompson|cath@m.test|2 High St|Ayr|North", true),
        ("THOMPSON, Cathérine|CATH@m.test|9 Low Road|Oban|Isles", true),
        ("Catherine Thompson|work@m.test|2 High St.|AYR|North", true),
        ("Katherine Thompson||2 High St|Ayr|North", true),
        ("Catherine M Thompson|cath@m.test|||North", true),
        ("Catherine Thompson||||North", true),
        ("|cath@m.test|||North", true),
        ("Peter Thompson|cath@m.test|2 High St|Ayr|North", false),
        ("Catherine Thompson|other@m.test|9 Low Road|Ayr|North", false),
        ("|||Ayr|North", false),
    ] {
        let found = compare(&store, store.columns(), &records(&[&format!("900|{row}")])).unwrap();
        assert_eq!(!found[0].others.is_empty(), is_found, "{row}");
    }
    moved.record.set(2, "new@m.test", Edit(1));
    moved.record.set(3, "7 New Road", Edit(1));
    store.write(|tables| tables.put(&moved)).unwrap();
    let old_row = records(&["900|Catherine Thompson|cath@m.test|2 High St|Ayr|North"]);
    assert_eq!(ids(&compare(&store, store.columns(), &old_row).unwrap()[0]), ["11"]);
}

#[test]
fn a_copy_is_found_under_headings_in_another_language() {
    let (_dir, _, _, store) = frozen("id,nom,adresse,region\n11,Jean Roy,1 rue Haute,Nord\n");
    let rows = records(&["900|Jean Roy|1 rue Haute|Nord", "901|Anne Roy|1 rue Haute|Nord"]);
    let found = compare(&store, store.columns(), &rows).unwrap();
    assert_eq!([ids(&found[0]), ids(&found[1])], [vec!["11"], vec![]]);
}
