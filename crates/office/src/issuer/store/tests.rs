#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "these are tests")]

use std::{fs, os::unix::fs::FileExt};

use parmix_desk::{Ask, Placing, Request};
use parmix_protocol::{Stamp, constituency::ConstituencyId, register::RegisterId};
use tempfile::TempDir;

use super::*;
use crate::{
    issuer::{
        list::{self, List},
        members::tests::with_roll,
        record::{Doubt, Mend, Record},
    },
    log::{self, Act, Authors, Entry, Step, Subject},
    plan::MEMBERS_FILE,
};

const HEADINGS: &str = "id,name,email,region\n";

fn members(count: u32) -> String {
    HEADINGS.to_owned()
        + &String::from_iter(
            (1..=count).map(|id| format!("{id},Member {id},m{id}@members.test,North\n")),
        )
}

/// A vote whose roll has every row of this list, and whose letters are made.
pub fn frozen(list: &str) -> (TempDir, Plan, Map, Store) {
    let (dir, plan, map) = invited(list);
    let table = Table::read(&plan.folder, Path::new(MEMBERS_FILE), list::key("id")).unwrap();
    let store = Store::freeze(&plan, &map, &List::chunk(table, "id", 0).unwrap()).unwrap();
    (dir, plan, map, store)
}

/// The same as an earlier release left it, with no store.
fn invited(list: &str) -> (TempDir, Plan, Map) {
    let (dir, plan, map) = with_roll(list);
    fs::write(plan.folder.path(roll::LETTERS_NOTE), "").unwrap();
    (dir, plan, map)
}

fn lines(store: &Store) -> Vec<String> {
    let mut lines = Vec::new();
    let read = store.for_each_chunk("", |chunk| {
        assert_eq!(chunk.first_row(), lines.len());
        lines.extend(chunk.table().rows().map(|row| Vec::from_iter(row.cells()).join(",")));
        Ok(())
    });
    read.map(|()| lines).unwrap()
}

fn line_of(store: &Store, id: &str) -> String {
    lines(store).into_iter().find(|line| line.starts_with(&format!("{id},"))).unwrap()
}

/// A member's mailbox once the members' list with this one is imported, and whether that is a conflict.
fn after_import(store: &Store, id: &str, mailbox: &str) -> (String, bool) {
    let mut record: Record =
        store.find([id.as_bytes()]).unwrap().into_values().next().unwrap().record;
    record.follow_list(store.columns(), &vec![(2, mailbox.into())], Edit(1));
    (record.cell(2).into(), record.objection().is_some())
}

#[test]
fn every_reader_has_each_row_once_as_it_is_now() {
    let (_dir, plan, map) = invited(&members(200));
    let mut store = Store::open(&plan, &map).unwrap();
    let (before, mut expected) = (store.version().unwrap(), lines(&store));
    assert_eq!(HEADINGS.to_owned() + &expected.join("\n") + "\n", members(200));

    let mut filed = Vec::from_iter(store.find([&b"1"[..], b"77", b"200"]).unwrap().into_values());
    filed.extend((201..209).map(|id| store.bare(&id.to_string())));
    expected.extend((201..209).map(|id| format!("{id},,,")));
    expected.iter_mut().for_each(|line| line.push(','));
    let written = store.write(|tables| {
        tables.begin_write(&parmix_client::Issuer::new(&[1; 32]), &[])?;
        tables.set_headings(&[store.head().headings(), &["town".into()]].concat())?;
        for filed in &mut filed {
            filed.record.set(4, "Malmö", Edit(1));
            expected[filed.record.cell(0).parse::<usize>()? - 1] += "Malmö";
            tables.put(filed)?;
        }
        Ok(())
    });
    written.and(store.reload(&plan)).unwrap();
    assert!(
        lines(&store) == expected && store.row_count() == 208 && store.head().dialect().is_marked
    );
    assert_eq!(store.changed_since(before).unwrap().row_count(), 11);
    let rows = store.rows_of(&List::of_ids(["205", "nobody", "150"], "id").unwrap()).unwrap();
    assert_eq!([0, 1, 2].map(|at| lacks_row(&rows, at)), [false, true, false]);
    assert_eq!(rows.column("email").unwrap().unwrap(), ["", "", "m150@members.test"]);
    assert!(store.write(|tables| tables.put(&store.bare("205"))).is_err(), "one id has two rows");
}

#[test]
fn a_row_is_filed_with_its_change_and_a_new_register_is_owed_what_it_lacks() {
    let (_dir, _, map, store) = frozen(&members(3));
    let desk = &map.0;
    let [first, second] = [1, 2].map(|byte| (RegisterId(Digest([byte; 32])), desk));
    let ask = Ask::Add(Placing { home: ConstituencyId(0), number: None, other_person: false });
    let request = Request { id: b"3".into(), name: String::new(), ask };
    let (id, given) = (desk.request_id(&request), vec![(1, "Bob".into())]);
    let pending =
        Pending::new("3", &request, (given, store.columns()), &Authors::alone("Ann")).unwrap();
    let filed = store.find([&b"3"[..]]).unwrap().into_values().next().unwrap();
    store.write(|tables| tables.put(&filed).and(tables.begin_request(id, &pending))).unwrap();
    assert!(
        store.withheld().unwrap().contains_key(&b"3"[..])
            && line_of(&store, "3").contains("Member 3")
    );

    let signed = |request| {
        let line = parmix_crypto::RoundId(Digest([1; 32]));
        desk.issuer().issue(line, Stamp { stage: 0, request }, parmix_crypto::MemberId(0), 0).1
    };
    let changes = [signed([9; 16]), signed(id)];
    let warnings = store.write(|tables| tables.take_changes(first, 0, &changes)).unwrap();
    assert!(warnings.len() == 1 && warnings[0].contains("3 was on file under another name"));
    assert!(store.withheld().unwrap().is_empty() && line_of(&store, "3") == "3,Bob,,North");

    store.write(|tables| tables.take_changes(second, 0, &changes[..1])).unwrap();
    assert_eq!(store.read(|tables| tables.owed()).unwrap(), changes[1..]);
    store.write(|tables| tables.take_changes(second, 1, &changes[1..])).unwrap();
    assert!(
        store.read(|tables| Ok(tables.owed()?.is_empty() && tables.changes()? == changes)).unwrap()
    );
}

#[test]
fn a_file_of_0_4_0_is_kept_whole_and_then_destroyed() {
    let (_dir, plan, map) = invited(&members(10));
    fs::write(plan.folder.path(AMENDMENTS), include_str!("amendments-0.4.0.json")).unwrap();
    let store = Store::open(&plan, &map).unwrap();
    assert_eq!(line_of(&store, "3"), "3,Member 3,desk@members.test,North,");
    assert_eq!(lines(&store)[10..], ["11,Ann,ann@members.test,,1 Low Road", "12,Bo,,,", "13,,,,"]);
    assert!(
        store.withheld().unwrap().is_empty()
            && store.read(|tables| tables.last_write()).unwrap().is_some()
    );
    assert_eq!(after_import(&store, "3", "m3@members.test"), ("desk@members.test".into(), false));
    assert_eq!(plan.folder.read(AMENDMENTS).unwrap(), amendments::TOMBSTONE.as_bytes());

    fs::write(plan.folder.path(AMENDMENTS), "{}").unwrap();
    assert!(Store::open(&plan, &map).err().unwrap().to_string().contains("parmix issuer merge"));
}

#[test]
fn an_upgrade_takes_the_later_of_a_lists_cell_and_an_amendment_and_never_a_strangers_row() {
    let cell = |cell: &str, listed: &str| serde_json::json!({"cell": cell, "listed": listed, "former": []});
    let changed = serde_json::json!({"cells": {"email": cell("desk@", "old@")}, "rows": []});
    let added = serde_json::json!({
        "cells": {"name": cell("Ann Lee", ""), "email": cell("ann@", "")},
        "rows": [{"slot": 9, "request": "", "overwrites": false, "cells": {"name": "Ann Lee", "email": "ann@"}}],
    });
    for (amendment, heading, row, on_file) in [
        (&changed, "email", "1,Al,old@", "1,Al,desk@"),
        (&changed, "email", "1,Al,OLD@", "1,Al,desk@"),
        (&changed, "E-mail", "1,Al,old@", "1,Al,desk@"),
        (&changed, "courriel", "1,Al,old@", "1,Al,desk@"),
        (&changed, "email", "1,Al,new@", "1,Al,new@"),
        (&changed, "email", "1,Al,", "1,Al,"),
        (&added, "email", "21,Bob Lee,list@", "21,Ann Lee,ann@"),
        (&added, "email", "21,LEE Ann Mary,list@", "21,LEE Ann Mary,list@"),
    ] {
        let (_dir, plan, map) = invited(&members(1));
        let id = row.split(',').next().unwrap();
        fs::write(plan.folder.path(MEMBERS_FILE), format!("id,name,{heading},region\n{row},\n"))
            .unwrap();
        let file = serde_json::json!({"version": 2, "members": {id: amendment}});
        fs::write(plan.folder.path(AMENDMENTS), file.to_string()).unwrap();
        assert_eq!(lines(&Store::open(&plan, &map).unwrap()), [format!("{on_file},")], "{row}");
    }
}

#[test]
fn an_upgrade_sends_no_code_to_either_of_two_rows_nor_to_a_row_that_no_desk_has_added() {
    let (_dir, plan, map) = invited(&members(100));
    fs::write(plan.folder.path(MEMBERS_FILE), members(101) + "7,Cy,cy@members.test,North\n")
        .unwrap();
    let withheld = Store::open(&plan, &map).unwrap().withheld().unwrap();
    assert!(withheld.len() == 2 && withheld.contains_key(&b"7"[..]));
    assert_eq!(withheld[&b"101"[..]], Doubt::NotAddedHere.to_string());
}

#[test]
fn a_store_that_is_damaged_or_from_a_later_release_says_so() {
    let (_dir, plan, map, store) = frozen(&members(3));
    store.connection.lock().pragma_update(None, "user_version", FORMAT + 1).unwrap();
    let why = || format!("{:#}", Store::open(&plan, &map).err().unwrap());
    assert!(why().contains("a later parmix wrote it"));
    fs::write(plan.folder.path(FILE), [7; 4096]).unwrap();
    assert!(why().contains("desk.sqlite is damaged"), "{}", why());
}

#[test]
fn a_store_of_0_6_0_keeps_its_rows_conflicts_and_requests() {
    convert_a_store_of_0_6_0(true);
}

#[test]
fn a_store_of_0_6_0_whose_list_has_been_replaced_asks_where_it_cannot_know() {
    convert_a_store_of_0_6_0(false);
}

fn convert_a_store_of_0_6_0(has_last_list: bool) {
    let (_dir, plan, map, store) = frozen(&members(6));
    let desk = &map.0;
    let pending = |id: &str, ask| {
        let request = Request { id: id.into(), name: String::new(), ask };
        let pending =
            Pending::new(id, &request, (Vec::new(), store.columns()), &Authors::alone("Ann"));
        let mut old = serde_json::to_value(pending.unwrap()).unwrap();
        old.as_object_mut().unwrap().retain(|name, _| name != "postal" && name != "is_unsigned");
        (desk.request_id(&request), id.to_owned(), old.to_string())
    };
    let requests =
        [("4", Ask::Revoke), ("4", Ask::Reissue), ("5", Ask::Revoke), ("6", Ask::Revoke)];
    let requests = requests.map(|(id, ask)| pending(id, ask));
    let logged = |id, request, act, step| {
        let mut entry =
            Entry::new(desk.key(), &Authors::alone("Ann"), act, step, &Subject::member(id))
                .unwrap();
        entry.change = Some(log::name_of_request(request));
        entry
    };
    let entries = [
        logged("6", [6; 16], Act::Reissue, Step::Done),
        logged("6", requests[3].0, Act::Revoke, Step::Uncertain),
        logged("5", requests[2].0, Act::Revoke, Step::Uncertain),
        logged("5", [5; 16], Act::Reissue, Step::Done),
    ];
    log::append(&plan.folder, &entries).unwrap();
    // The last import had caught up with the desk's mailbox for 4.
    let list = members(6)
        .replace("m2@members.test", "list@")
        .replace("m4@members.test", "both@")
        .replace("m6@members.test", "list@");
    fs::write(plan.folder.path(MEMBERS_FILE), list).unwrap();
    store.write(|tables| tables.set_fact("list", &list_digest(&plan, &map)?)).unwrap();
    if !has_last_list {
        fs::write(plan.folder.path(MEMBERS_FILE), members(6)).unwrap();
    }
    drop(store);

    let sql = Connection::open(plan.folder.path(FILE)).unwrap();
    sql.execute_batch(
        r#"DROP TABLE page_checksums; DROP TABLE edits; DROP TABLE seal; ALTER TABLE members DROP COLUMN checksum;
        PRAGMA user_version = 1;
        INSERT INTO members VALUES
        (0, '1', 1, 0, '{"cells":["1","Member 1","desk@","North"],"former":[[2,"m1@members.test"]],"doubt":null}'),
        (1, '2', 1, 0, '{"cells":["2","Member 2","list@","North"],"former":[[2,"m2@members.test"]],"doubt":null}'),
        (2, '3', 1, 1, '{"cells":["3","Member 3","here@","North"],"former":[],"doubt":{"conflict":[[2,"there@"]]}}'),
        (3, '4', 1, 0, '{"cells":["4","Member 4","both@","North"],"former":[[2,"m4@members.test"]],"doubt":null}'),
        (4, '5', 1, 0, '{"cells":["5","Zed","m5@members.test","North"],"former":[],"doubt":null}'),
        (5, '6', 1, 0, '{"cells":["6","Ann Roy","list@","North"],"former":[[1,"Member 6"],[2,"m6@members.test"],[2,"desk@"]],"doubt":null}'),
        (6, '7', 1, 1, '{"cells":["7","Eve"],"former":[],"doubt":"not-added-here"}')"#,
    )
    .unwrap();
    let imported =
        serde_json::to_string(&[b"2\0email\0list@", b"6\0email\0list@"].map(|it| Digest::of(it)))
            .unwrap();
    sql.execute("INSERT INTO facts VALUES ('cells from the list', ?)", [imported]).unwrap();
    for request in requests {
        sql.execute("INSERT INTO requests VALUES (?, ?, FALSE, ?)", request).unwrap();
    }

    let store = Store::open(&plan, &map).unwrap();
    store.check().unwrap();
    assert_eq!(
        lines(&store)[..3],
        ["1,Member 1,desk@,North", "2,Member 2,list@,North", "3,Member 3,here@,North"]
    );
    let withheld = store.withheld().unwrap();
    assert!(
        withheld.len() == 2
            && withheld[&b"3"[..]].contains("there@")
            && withheld.contains_key(&b"7"[..])
    );
    assert_eq!(after_import(&store, "1", "m1@members.test"), ("desk@".into(), !has_last_list));
    assert_eq!(after_import(&store, "1", "third@"), ("desk@".into(), true));
    assert_eq!(after_import(&store, "2", "m2@members.test"), ("m2@members.test".into(), false));
    assert_eq!(after_import(&store, "4", "m4@members.test"), ("both@".into(), true));
    let record =
        |id: &str| store.find([id.as_bytes()]).unwrap().into_values().next().unwrap().record;
    let mut renamed = record("6");
    renamed.follow_list(store.columns(), &vec![(2, "m6@members.test".into())], Edit(1));
    assert!(renamed.has_passed && renamed.objection().is_some());
    let (mut passed, mut late) = (record("5"), record("2"));
    passed.follow_list(
        store.columns(),
        &vec![(1, "Member 5".into()), (2, "leaver@".into())],
        Edit(1),
    );
    let old_row = late.mend(store.columns(), &vec![(2, "m2@members.test".into())], Edit(1));
    assert!(
        matches!(old_row, Mend::Repeated(_))
            && late.cell(2) == "list@"
            && late.objection().is_none()
    );
    assert!(
        late.other_rows(store.columns(), None).iter().any(|row| row.cell(2) == "m2@members.test")
    );
    late.mend(store.columns(), &vec![(2, "mended@".into())], Edit(1));
    assert!(passed.has_passed && passed.objection().is_some() && late.objection().is_some());
    let left = store.read(|tables| tables.pending()).unwrap();
    let left = Vec::from_iter(left.iter().map(|it| (&*it.id, it.kind.name(), it.is_unsigned)));
    assert_eq!(left, [("4", "reissue", false), ("6", "revocation", false)]);
}

/// All that the desk would act on.
fn contents(plan: &Plan, map: &Map) -> Result<impl PartialEq + use<>> {
    let store = Store::open(plan, map)?;
    store.check()?;
    let mut rows = Vec::new();
    store.for_each_filed(
        |_| true,
        |_, filed| {
            rows.push(filed.record);
            Ok(())
        },
    )?;
    let known = |tables: &Tables<'_>| {
        let tokens = tables.tokens()?.into_iter();
        tokens.map(|token| Ok((token, tables.position_of_write(&token)?.is_some()))).collect()
    };
    let tokens: Vec<_> = store.read(known)?;
    Ok((rows, store.withheld()?, tokens, store.head().headings().to_vec()))
}

fn amend(store: &Store, id: &str, mailbox: &str, doubt: Option<Doubt>) {
    let mut filed = store.find([id.as_bytes()]).unwrap().into_values().next().unwrap();
    filed.record.amend(store.columns(), &vec![(2, mailbox.into())], Edit(1));
    filed.record.doubt = doubt;
    store
        .write(|tables| {
            tables.begin_write(&parmix_client::Issuer::new(&[1; 32]), &[]).and(tables.put(&filed))
        })
        .unwrap();
}

#[test]
fn no_changed_bit_changes_a_row_or_a_token_unnoticed() {
    let (_dir, plan, map, store) = frozen(&members(4));
    amend(&store, "2", "new@members.test", None);
    amend(&store, "3", "other@members.test", Some(Doubt::ListedTwice));
    let (path, sound) = (plan.folder.path(FILE), contents(&plan, &map).unwrap());
    let (bytes, file) =
        (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
    let mut refused = 0;
    // A page is filled from its end, and the first holds only the schema.
    for (at, byte) in bytes.iter().enumerate().skip(1 << 14).filter(|(_, byte)| **byte != 0) {
        file.write_all_at(&[byte ^ (1 << (at % 8))], at as u64).unwrap();
        match contents(&plan, &map) {
            Ok(found) => assert!(found == sound, "byte {at}"),
            Err(_) => refused += 1,
        }
        file.write_all_at(&[*byte], at as u64).unwrap();
    }
    assert!(refused > 500, "{refused}");
}

#[test]
fn no_page_of_a_later_file_passes_in_a_backup() {
    let (_dir, plan, map, store) = frozen(&members(4));
    let path = plan.folder.path(FILE);
    amend(&store, "1", "first@members.test", None);
    let (backup, sound) = (fs::read(&path).unwrap(), contents(&plan, &map).unwrap());
    amend(&store, "2", "new@members.test", None);
    let (later, current) = (fs::read(&path).unwrap(), contents(&plan, &map).unwrap());
    let pages = Vec::from_iter(backup.chunks(1 << 14).zip(later.chunks(1 << 14)));
    let changed = Vec::from_iter((0..pages.len()).filter(|&at| pages[at].0 != pages[at].1));
    for choice in 0..1_u32 << changed.len() {
        let is_later = |at| {
            changed.iter().position(|&own| own == at).is_some_and(|bit| choice >> bit & 1 == 1)
        };
        let mixed =
            pages.iter().enumerate().map(|(at, (old, new))| if is_later(at) { *new } else { *old });
        fs::write(&path, Vec::from_iter(mixed).concat()).unwrap();
        let found = contents(&plan, &map);
        assert!(found.ok().is_none_or(|found| found == sound || found == current), "{choice:b}");
    }
}

#[test]
fn a_clerk_is_told_that_another_writer_has_the_turn() {
    let dir = tempfile::tempdir().unwrap();
    let folder = &Folder::silent(dir.path());
    let turn = Store::take_turn(folder).unwrap();
    let refused = Store::take_turn_within(folder, Duration::from_millis(30)).unwrap_err();
    assert_eq!(Refusal::of(&refused), Some(&Refusal::Busy));
    drop(turn);
    Store::take_turn_within(folder, Duration::from_secs(60)).unwrap();
}
