//! Under test a chunk is a few rows and a sorted run a few dozen, so these short lists cross every kind of border.

#![allow(clippy::unwrap_used, clippy::indexing_slicing, reason = "these are tests")]

use std::{collections::BTreeMap, fs};

use parmix_desk::{Desk, People, PseudonymKey};
use tempfile::TempDir;

use super::*;
use crate::issuer::{map, order, people_file};

pub const HEADINGS: &str = "id,name,region\n";

fn rows(ids: impl IntoIterator<Item = u32>) -> String {
    ids.into_iter().map(|id| format!("{id},Ann Lee,Ward {}\n", id % 7)).collect()
}

fn vote(settings: &str, files: &[(&str, &[u8])]) -> (TempDir, Plan) {
    let dir = tempfile::tempdir().unwrap();
    let usual = "title = 'T'\nballot_page = ''\nchecker_page = ''\nopen = 'in 1h'\nconstituency_column = 'region'";
    fs::write(dir.path().join(plan::FILE), format!("{usual}\n{settings}")).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    let plan = Plan::read(&Folder::silent(dir.path())).unwrap();
    (dir, plan)
}

/// A vote with this list, and a roll that has every row of it, whatever today's checks say.
pub fn with_roll(text: &str) -> (TempDir, Plan, Map) {
    let (dir, plan) = vote("", &[(MEMBERS_FILE, text.as_bytes())]);
    let table = Table::read(&plan.folder, Path::new(MEMBERS_FILE), list::key("id")).unwrap();
    let map = roll_of(List::chunk(table, "id", 0).unwrap().ids());
    (dir, plan, map)
}

fn roll_of(ids: Vec<&[u8]>) -> Map {
    let key = PseudonymKey([5; 32]);
    let people = People::sort(&key, [(String::new(), ids)]);
    let line = parmix_crypto::RoundId(Digest([1; 32]));
    Map(Desk::new(parmix_client::Issuer::new(&[2; 32]), key, people, line, [0]))
}

/// Members 315 and 316, whose `id`, `zip` and `dues` are numbers with these formats.
fn workbook(formats: [&str; 3]) -> Vec<u8> {
    let text = |it: &str| format!("<c t='inlineStr'><is><t>{it}</t></is></c>");
    let member = |id| {
        let numbers =
            (1..).zip([id, 2134, 12]).map(|(s, it)| format!("<c s='{s}'><v>{it}</v></c>"));
        format!("<row>{}{}</row>", String::from_iter(numbers), text("North"))
    };
    let headings = ["id", "zip", "dues", "region"].map(text).concat();
    let rows = format!("<row>{headings}</row>{}{}", member(315), member(316));
    let codes =
        (164..).zip(formats).map(|(id, it)| format!("<numFmt numFmtId='{id}' formatCode='{it}'/>"));
    let codes = String::from_iter(codes);
    let styles = [0, 164, 165, 166].map(|id| format!("<xf numFmtId='{id}'/>")).concat();
    let link = |kind, to| {
        let kinds = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";
        format!(
            "<Relationships><Relationship Id='a' Type='{kinds}/{kind}' Target='{to}'/></Relationships>"
        )
    };
    let mut zip = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    for (name, xml) in [
        ("_rels/.rels", link("officeDocument", "xl/workbook.xml")),
        ("xl/_rels/workbook.xml.rels", link("worksheet", "worksheets/a.xml")),
        (
            "xl/workbook.xml",
            "<workbook><sheets><sheet name='A' r:id='a'/></sheets></workbook>".into(),
        ),
        (
            "xl/styles.xml",
            format!(
                "<styleSheet><numFmts>{codes}</numFmts><cellXfs>{styles}</cellXfs></styleSheet>"
            ),
        ),
        ("xl/worksheets/a.xml", format!("<worksheet><sheetData>{rows}</sheetData></worksheet>")),
    ] {
        zip.start_file(name, zip::write::SimpleFileOptions::default()).unwrap();
        std::io::Write::write_all(&mut zip, xml.as_bytes()).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

/// The first row of such a workbook, if its address can be printed.
fn first_row(formats: [&str; 3], roll: Option<&Map>) -> Result<String> {
    let (_dir, plan) = vote("member_count = 2", &[("members.xlsx", &workbook(formats))]);
    let first = Members::checked(&plan, IssuerId(0), roll)?.pick(&[0])?;
    crate::issuer::address::Address::of(&plan, first.table(), "")?;
    Ok(Vec::from_iter(first.table().row(0).unwrap().cells()).join(" "))
}

#[test]
fn a_workbook_is_read_as_it_is_shown_and_an_unclear_format_is_refused_where_it_is_used() {
    let unclear = "\"M\"#,##0";
    let shown = first_row(["[$-409]\"M\"0000", "00000;@", unclear], None);
    assert_eq!(shown.unwrap(), "M0315 02134 12 North");
    for (formats, column) in [([unclear, "0", "0"], "\"id\""), (["0", unclear, "0"], "\"zip\"")] {
        let error = first_row(formats, None).unwrap_err().to_string();
        assert!(error.contains("line 2 of") && error.contains(column), "{error}");
    }
}

#[test]
fn a_roll_that_was_made_without_a_workbooks_format_keeps_its_members() {
    let (plain, shown) = (roll_of(vec![b"315", b"316"]), roll_of(vec![b"m0315", b"m0316"]));
    let row = |format, roll| first_row([format, "0", "0"], Some(roll)).unwrap();
    assert_eq!(row("[$-409]\"M\"0000", &plain), "315 2134 12 North");
    assert_eq!(row("\"M\"#,##0", &plain), "315 2134 12 North");
    assert_eq!(row("[$-409]\"M\"0000", &shown), "M0315 2134 12 North");
}

#[test]
fn two_spellings_are_two_members_only_by_the_count_or_on_a_roll_that_has_both() {
    let text = format!("{HEADINGS}1-23,Ann,North\n1/23,Bo,North\n");
    let (_dir, plan, roll) = with_roll(&text);
    assert!(refusal(&text, 1).to_string().contains("line 3: \"1/23\" is the same number as"));
    assert!(refusal(&text.replace("1/23", "1-023"), 1).to_string().contains("is the same number"));
    assert_eq!(Members::checked(&plan, IssuerId(0), Some(&roll)).unwrap().count(), 2);
    assert!(Members::checked(&plan, IssuerId(0), Some(&roll_of(vec![b"1-23"]))).is_err());
    let (_dir, plan) = vote("member_count = 2", &[(MEMBERS_FILE, text.as_bytes())]);
    assert_eq!(Members::for_new_roll(&plan, IssuerId(0)).unwrap().count(), 2);
}

fn refusal(text: &str, members: usize) -> anyhow::Error {
    let (_dir, plan) =
        vote(&format!("member_count = {members}"), &[(MEMBERS_FILE, text.as_bytes())]);
    Members::of_issuer(&plan, IssuerId(0)).err().unwrap()
}

#[test]
fn every_cell_and_line_is_read_alike_wherever_a_chunk_ends() {
    let names = ["Zoë \"Z\" Ås", "Lee, Ann", "12 Mill Lane\n\nFlat 2", "\u{feff}Bo", "李 🙂"];
    for shift in 0..70 {
        let (mut text, mut expected, mut line) =
            (format!("name{},id,region\n", " ".repeat(shift)), Vec::new(), 2);
        for id in 100..180 {
            let name = names[id % names.len()];
            let cell = if name.contains(['"', ',', '\n']) {
                format!("\"{}\"", name.replace('"', "\"\""))
            } else {
                name.into()
            };
            let row = format!("{cell},{id},\"North\"\n{}", "\n".repeat(id % 3));
            expected.push((line, format!("{name}|{id}|North")));
            line += row.matches('\n').count() as u32;
            text += &row;
        }
        let wide =
            Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in
            [text.replace('\n', "\r\n").into(), text.trim_end().replace('\n', "\r").into(), wide]
        {
            let (_dir, plan) = vote("member_count = 80", &[(MEMBERS_FILE, &bytes)]);
            let mut read = Vec::new();
            let visit = |chunk: &List| {
                assert_eq!(chunk.first_row(), read.len());
                read.extend(
                    chunk
                        .table()
                        .rows()
                        .map(|row| (row.line(), Vec::from_iter(row.cells()).join("|"))),
                );
                Ok(())
            };
            Members::of_issuer(&plan, IssuerId(0)).unwrap().for_each_chunk("", visit).unwrap();
            assert_eq!(read, expected);
        }
    }
}

#[test]
fn sorting_on_disk_gives_the_slots_and_the_digest_that_sorting_in_memory_does() {
    let turned: String = (1400..1700).map(|id| format!("Ward {};{id};Bo Berg\n", id % 7)).collect();
    let files = [format!("{HEADINGS}{}", rows(1000..1400)), format!("Region;ID;Name\n{turned}")];
    let (dir, plan) = vote(
        "members = ['a.csv', 'b.csv']\nmember_count = 700",
        &[("a.csv", files[0].as_bytes()), ("b.csv", files[1].as_bytes())],
    );
    let (members, key) = (Members::of_issuer(&plan, IssuerId(0)).unwrap(), PseudonymKey([5; 32]));

    let (ids, mut wards) =
        (Vec::from_iter((1000..1700).map(|id| id.to_string())), BTreeMap::<_, Vec<_>>::new());
    for (id, number) in ids.iter().zip(1000..) {
        wards.entry(format!("Ward {}", number % 7)).or_default().push(id.as_bytes());
    }
    let expected = People::sort(&key, wards);
    let digest = order::seat(&members, &key, |seat| {
        assert_eq!(expected.slot(&key, ids[seat.row as usize].as_bytes()), Ok(Some(seat.slot)));
        Ok(())
    });
    assert_eq!(digest.unwrap(), expected.digest());

    order::Unwritten::of(&members, &key)
        .unwrap()
        .write(&plan.folder, &key, Digest([1; 32]))
        .unwrap();
    let (_, kept) = people_file::open(&dir.path().join(map::PEOPLE_FILE), &key).unwrap().unwrap();
    assert_eq!((kept.digest(), kept.parts()), (expected.digest(), expected.parts()));
    for id in (900..1800).map(|id| id.to_string()) {
        assert_eq!(kept.slot(&key, id.as_bytes()), expected.slot(&key, id.as_bytes()));
    }
}

#[test]
fn problems_of_every_kind_are_reported_at_once_in_the_order_of_their_lines() {
    let faults = [
        ("1000,Bo Berg,Ward 1\n", "same id as line 2"),
        ("7,Bo,Berg,Ward 1\n", "4 cells"),
        ("01001,Bo Berg,Ward 1\n", "same number"),
        (",Bo Berg,Ward 1\n", "id is empty"),
        ("8,Bo Berg,\n", "region is empty"),
        ("9,Bo Berg,WARD 1\n", "is spelled"),
        ("1.04E+15,Bo Berg,Ward 1\n", "a spreadsheet"),
        ("Total,,\n", "a total"),
        ("Printed on Monday,By Bo,Ward 1\n", "a note"),
    ];
    let parts = faults
        .iter()
        .zip(10..)
        .map(|((row, _), hundreds)| rows(hundreds * 100..hundreds * 100 + 99) + row);
    let problems: Problems =
        refusal(&format!("{HEADINGS}{}", String::from_iter(parts)), 891).downcast().unwrap();
    assert_eq!(problems.total, faults.len(), "{problems}");
    for ((problem, (_, words)), line) in problems.shown.iter().zip(faults).zip((101..).step_by(100))
    {
        assert!(problem.line == Some(line) && problem.what.contains(words), "{problem}");
    }
}

#[test]
fn a_repeat_is_found_among_more_lawful_twins_than_are_compared_at_once() {
    let twins: String = (1000..1100).map(|id| format!("0{id},Bo Berg,Ward 1\n")).collect();
    let lawful = format!("{HEADINGS}{}{twins}", rows(1000..1100));
    let (_dir, plan) = vote("member_count = 200", &[(MEMBERS_FILE, lawful.as_bytes())]);
    assert_eq!(Members::of_issuer(&plan, IssuerId(0)).unwrap().count(), 200);
    for id in 1000..1100 {
        let (_dir, plan) = vote(
            "member_count = 201",
            &[(MEMBERS_FILE, (lawful.clone() + &rows([id])).as_bytes())],
        );
        let error = Members::of_issuer(&plan, IssuerId(0)).err().unwrap().to_string();
        assert!(
            error.ends_with(&format!("line 202: it has the same id as line {}", id - 998)),
            "{error}"
        );
    }
    let one_id: Problems =
        refusal(&format!("{HEADINGS}{}", rows([5000; 3000])), 3000).downcast().unwrap();
    assert!(one_id.is_partial && one_id.total > 0);
}

#[test]
fn a_last_row_that_counts_the_others_is_named_if_the_count_has_no_room_for_it() {
    let counted = format!("{HEADINGS}{}{}", rows(1000..1200), rows([200]));
    let refusal = refusal(&counted, 200).to_string();
    assert!(refusal.contains("line 202: \"200\" looks like a note or a total"), "{refusal}");
    assert!(refusal.contains("more rows than the 200 members") && !refusal.contains(" 201"));
    let (_dir, plan) = vote("member_count = 201", &[(MEMBERS_FILE, counted.as_bytes())]);
    assert!(Members::of_issuer(&plan, IssuerId(0)).is_ok());
}

#[test]
fn only_a_new_roll_needs_the_count() {
    let (_dir, plan, roll) = with_roll(&format!("{HEADINGS}{}", rows(1000..1037)));
    let refusal = Members::for_new_roll(&plan, IssuerId(0)).err().unwrap().to_string();
    assert!(refusal.contains("member_count") && !refusal.contains("37"), "{refusal}");
    assert_eq!(Members::checked(&plan, IssuerId(0), Some(&roll)).unwrap().count(), 37);
}

#[test]
fn a_list_that_changes_between_two_readings_gives_no_changed_row() {
    let text = format!("{HEADINGS}{}", rows(1000..1200));
    let (dir, plan) = vote("member_count = 200", &[(MEMBERS_FILE, text.as_bytes())]);
    let members = Members::of_issuer(&plan, IssuerId(0)).unwrap();
    for changed in [
        text.replace("1100,", "9999,"),
        text.clone() + &rows([9999]),
        format!("{HEADINGS}{}", rows(1000..1100)),
    ] {
        fs::write(dir.path().join(MEMBERS_FILE), changed).unwrap();
        let outcome = members.for_each_chunk("", |chunk| {
            assert!(chunk.members().iter().all(|member| member.id != b"9999"));
            Ok(())
        });
        assert!(outcome.unwrap_err().to_string().contains("was changed while"));
    }
}

#[test]
fn a_list_past_a_limit_is_refused_before_its_end_is_read() {
    let wards: String = (0..1100).map(|id| format!("{id},Ann Lee,Ward {id}\n")).collect();
    let error = refusal(&format!("{HEADINGS}{wards}\0"), 1100).to_string();
    assert!(
        error.contains("line 1002") && error.contains("more than 1000 constituencies"),
        "{error}"
    );

    let error = refusal(
        &format!("{HEADINGS}{}1,\"Bo,Ward 1\n{}\0", rows(100..200), rows(1000..2000)),
        1101,
    )
    .to_string();
    assert!(error.contains("line 102: a cell begins with a quote"), "{error}");

    let (_dir, plan) = vote("member_count = 5000000000", &[]);
    assert!(
        Members::of_issuer(&plan, IssuerId(0)).err().unwrap().to_string().contains("4294967295")
    );
}

#[test]
fn a_roll_is_made_again_the_same_from_whatever_a_kill_left() {
    use crate::issuer::roll::{self, ROLL_FILE, SUMMARY_FILE};

    let (dir, plan) = vote(
        "member_count = 200",
        &[(MEMBERS_FILE, format!("{HEADINGS}{}", rows(1000..1200)).as_bytes())],
    );
    let make = || {
        assert!(
            roll::make_as_first(&plan, &Members::of_issuer(&plan, IssuerId(0)).unwrap()).unwrap()
        );
        let paths = fs::read_dir(&dir).unwrap().map(|entry| entry.unwrap().path());
        BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
    };
    let (whole, in_order) = (make(), [ROLL_FILE, SUMMARY_FILE, map::PEOPLE_FILE]);
    for (written, cut_short) in
        [(0, ROLL_FILE), (1, ROLL_FILE), (2, map::PEOPLE_FILE), (3, map::PEOPLE_FILE)]
    {
        in_order[written..].iter().for_each(|name| fs::remove_file(dir.path().join(name)).unwrap());
        fs::write(dir.path().join(format!(".unfinished-{cut_short}")), "torn").unwrap();
        assert!(make() == whole);
    }
}
