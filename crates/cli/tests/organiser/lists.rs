//! Lists as people save them. Each gives what the clean list gives, or a message that names the cause.

use super::*;

const CLEAN: &str =
    "id,name,address\n1041,Åse Müller,1 High St\n0315,Bo Berg,2 High St\n7,Chen,3 High St\n";
/// `CLEAN` under a title, with an empty row, two ids as numbers, a sheet of notes, and a hidden sheet of former members.
const WORKBOOK: &[u8] = include_bytes!("members.xlsx");
/// Two visible sheets, North and South, each with a column `id`.
const TWO_SHEETS: &[u8] = include_bytes!("two-sheets.xlsx");
const MOTION: &str = "[[question]]\ntitle = 'Merge?'\ncarried_by = 'more than half of the votes'\n";

fn desk() -> Desk {
    Desk::with_server_at("https://north.example")
}

fn utf16(text: &str) -> Vec<u8> {
    Vec::from_iter(format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes))
}

fn save(desk: &Desk, file: &str, bytes: &[u8]) {
    fs::write(desk.0.path().join(file), bytes).unwrap();
}

fn counted(members: usize) -> String {
    format!("{PLAN}member_count = {members}\n")
}

/// For a list with one row too many.
fn refusal_of(desk: &Desk, list: &str) -> String {
    desk.write("members.csv", list);
    desk.preview(&counted(list.lines().count() - 2)).expect_err(list)
}

#[test]
fn a_list_gives_the_same_letters_however_it_was_saved() {
    let desk = desk();
    desk.write("members.csv", CLEAN);
    desk.propose(PLAN).unwrap();
    let letters = || desk.invite_afresh().map(|_| desk.read("letters/letters-00001.html")).unwrap();
    let clean = letters();
    assert!(clean.contains("<address>Åse Müller\n1 High St</address>"));
    let saved = [
        utf16(&CLEAN.replace(',', "\t").replace('\n', "\r\n")),
        CLEAN.replace(',', "|").into(),
        format!("sep=;\n{}", CLEAN.replace(',', ";")).into(),
        format!("Members at 1 January,,\n,,\n{CLEAN},,\n \n").into(),
        CLEAN.replace("St\n", "St,\n").into(),
        CLEAN.replace("id,name", " ID ,Name\u{a0}").into(),
    ];
    for bytes in saved {
        save(&desk, "members.csv", &bytes);
        assert!(letters() == clean, "{}", String::from_utf8_lossy(&bytes));
    }
    fs::remove_file(desk.0.path().join("members.csv")).unwrap();
    save(&desk, "members.xlsx", WORKBOOK);
    assert!(letters() == clean);
    assert!(desk.read("letters/credentials.csv").starts_with("\u{feff}id,name,address,link,"));

    save(&desk, "members.xlsx", TWO_SHEETS);
    assert!(desk.invite_afresh().unwrap_err().contains("the sheets \"North\" and \"South\""));
}

#[test]
fn a_hidden_sheet_is_named_as_left_out() {
    let desk = desk();
    desk.write("round.toml", &counted(3));
    fs::remove_file(desk.0.path().join("members.csv")).unwrap();
    save(&desk, "members.xlsx", WORKBOOK);
    let mut parmix = Command::new(env!("CARGO_BIN_EXE_parmix"));
    let said = parmix.current_dir(&desk.0).arg("propose").output().unwrap().stderr;
    let said = String::from_utf8(said).unwrap();
    assert!(said.contains("members.xlsx is left out, since it is hidden"), "{said}");
}

#[test]
fn a_total_a_footer_or_a_rule_is_refused_at_its_line() {
    let desk = desk();
    for stray in [
        "Total,3,",
        "3,Total,",
        "3,,",
        ",Total,3",
        "---,---,---",
        "3 rows,,",
        "Page 1 of 1",
        "Made by Ann, 1 May,",
        "Summe:,,",
        "3,members,",
        "2,Total members,",
        "Printed,8 January,by Sam",
    ] {
        let complaint = refusal_of(&desk, &format!("{CLEAN}{stray}\n"));
        assert!(complaint.contains("line 5: "), "{stray}: {complaint}");
    }
    for (list, line) in [
        ("id\n1\n2\n(2 rows)\n", 4),
        ("id,name\n1,Ada\nNorth,\n2,Bo\n", 3),
        ("id,name\nada,Ada\nTotal,1\nbo,Bo\n", 3),
        ("id,name,branch\n11,Ada,N\n12,Bo,N\n2,,N Count\n13,Cy,S\n", 4),
        ("id,name\n--,----\n1,Ada\n", 2),
        ("1,Ada\nid,name\n2,Bo\n", 1),
        ("1,\nid,name\n2,Bo\n", 1),
    ] {
        let complaint = refusal_of(&desk, list);
        assert!(complaint.contains(&format!("line {line}: ")), "{complaint}");
    }
    desk.write("members.csv", &format!("{CLEAN}chair,Dara Moss,\n8,Total,4 High St\n"));
    assert!(desk.preview(PLAN).unwrap().contains("Members         5,"));
}

#[test]
fn an_id_that_a_spreadsheet_has_changed_gives_no_second_vote() {
    let desk = desk();
    for twin in ["1041.0", "01041", "\"1,041\""] {
        let complaint = refusal_of(&desk, &format!("{CLEAN}{twin},Åse Müller,1 High St\n"));
        assert!(complaint.contains("is the same number as \"1041\" on line 2"), "{complaint}");
    }
    assert!(refusal_of(&desk, &format!("{CLEAN}1041.0,A. Müller,\n")).contains("the same number"));
    for lost in ["1.04E+15", "#N/A"] {
        assert!(
            refusal_of(&desk, &format!("{CLEAN}{lost},Dara,\n"))
                .contains("line 5: a spreadsheet has turned")
        );
    }
    assert!(refusal_of(&desk, &format!("{CLEAN}01041,A. Müller,\n")).contains("the same number"));
}

#[test]
fn a_member_who_looks_like_none_passes_only_with_the_registers_count() {
    let desk = desk();
    let counted = |count| desk.preview(&counted(count));
    for member in ["07,Dara,", "Flat 5,Dara,", "9,,", "3,Dara,"] {
        assert!(refusal_of(&desk, &format!("{CLEAN}{member}\n")).contains("line 5: "));
        assert!(counted(3).unwrap_err().contains("than the 3 members"), "{member}");
        assert!(counted(4).unwrap().contains("Members         4,"), "{member}");
    }
    for stray in ["Total,3,", "07,Chen,3 High St"] {
        desk.write("members.csv", &format!("{CLEAN}{stray}\n"));
        assert!(counted(4).unwrap_err().contains("line 5: "), "{stray}");
    }
}

#[test]
fn a_workbook_gives_what_it_shows_or_says_what_it_cannot_give() {
    let desk = desk();
    let preview = |bytes: &[u8]| {
        save(&desk, "members.xlsx", bytes);
        desk.preview(&counted(3))
    };
    _ = fs::remove_file(desk.0.path().join("members.csv"));
    save(&desk, "members.ods", b"");
    assert!(desk.preview(&counted(3)).unwrap_err().contains("save it as .xlsx"));
    // A postcode with the format 00000, two merged addresses, and an address that is #N/A.
    let shown = preview(include_bytes!("formats.xlsx")).unwrap();
    assert!(shown.contains("Ann / 1 High St / 02134"), "{shown}");
    assert!(
        shown.contains("a spreadsheet's error, on line 3") && shown.contains("line 4"),
        "{shown}"
    );
    // A last row of formulas, as a script writes them.
    let complaint = preview(include_bytes!("not-calculated.xlsx")).unwrap_err();
    assert!(complaint.contains("line 5: the formula in column 1 has no value"), "{complaint}");
    // A stray cell in the last row and column.
    let complaint = preview(include_bytes!("far-cell.xlsx")).unwrap_err();
    assert!(complaint.contains("line 1048576: it has a cell in column 16384"), "{complaint}");
}

#[test]
fn several_files_make_one_list_whose_size_can_be_pinned() {
    let desk = desk();
    let plan = format!("{PLAN}members = ['north.csv', 'south.csv']\nmember_count = 4");
    desk.write("north.csv", "id,name\n1,Ada\n2,Bo");
    for (south, why) in [
        (
            "id,name\n3,Chen\n02,B. Berg\n",
            "line 3 of south.csv: \"02\" is the same number as \"2\" on line 3 of north.csv",
        ),
        ("id,town\n3,Oslo\n4,Oslo\n", "give them the same"),
        ("id,name\n3,Chen\n", "fewer rows than the 4 members that member_count says"),
    ] {
        desk.write("south.csv", south);
        let complaint = desk.preview(&plan).unwrap_err();
        assert!(complaint.contains(why), "{complaint}");
    }
    desk.write("south.csv", "Name;ID\nChen;3\nDara;4\n");
    desk.propose(&plan).unwrap();
    desk.run(INVITE).unwrap();
    assert!(desk.read("letters/credentials.csv").contains("\n4,Dara,https://"));
}

/// The joined list is, byte for byte, a right list of three other members. Only their number shows it.
#[test]
fn a_list_that_lost_members_in_a_join_is_refused_with_or_without_its_count() {
    let desk = desk();
    desk.write("members.csv", &["id\n1\n2", "3\n4\n"].concat());
    let miscounted = desk.preview(&counted(4)).unwrap_err();
    assert!(miscounted.contains("fewer rows than the 4 members"), "{miscounted}");
    desk.write("round.toml", PLAN);
    let uncounted = desk.run("propose --json").unwrap_err();
    assert!(uncounted.contains("as member_count"), "{uncounted}");
    assert!(!miscounted.contains('3') && !uncounted.contains('3'));
}

#[test]
fn a_letter_has_the_whole_address_and_never_one_of_two() {
    let desk = desk();
    desk.write("members.csv", "id,name,Address 1,Address 2,Town,Post code,email,Ort\n1,Ada,1 High St,,Ely,ZZ1 1ZZ,a@b.example,Bonn\n");
    let shown = desk.propose(PLAN).unwrap();
    assert!(
        shown
            .contains("goes to: Ada / 1 High St / Ely / ZZ1 1ZZ\nNot printed: \"email\", \"Ort\"."),
        "{shown}"
    );
    let address = |settings: &str| {
        desk.write("round.toml", &format!("{PLAN}{settings}"));
        desk.invite_afresh()?;
        let letters = desk.read("letters/letters-00001.html");
        Ok::<_, String>(letters.split("address>").nth(1).unwrap().trim_end_matches("</").to_owned())
    };
    assert_eq!(address("").unwrap(), "Ada\n1 High St\nEly\nZZ1 1ZZ");
    assert_eq!(address("address_columns = ['address 1', 'ort']").unwrap(), "Ada\n1 High St\nBonn");

    for headings in ["name,address,name,phone", "name,address,firm,Address"] {
        desk.write("members.csv", &format!("id,{headings}\n1,Ada,1 High St,Acme,9 Works Rd\n"));
        assert!(address("").unwrap_err().contains("twice, over columns"), "{headings}");
        let fresh = self::desk();
        fresh.write("members.csv", &desk.read("members.csv"));
        assert!(fresh.preview(PLAN).unwrap_err().contains("twice, over columns"));
    }
    desk.write("members.csv", "id,name,phone,phone\n1,Ada,+47 22 33 ext. 12,\n");
    assert_eq!(address("").unwrap(), "Ada\n");
}

#[test]
fn a_constituency_in_two_spellings_is_refused_unless_both_are_declared() {
    let desk = desk();
    let plan = format!("{PLAN}constituency_column = 'region'\n");
    for (usual, slip) in [
        ("St Ives", "St. Ives"),
        ("King’s Lynn", "King's Lynn"),
        ("Håbo", "Habo"),
        ("Northwich", "Northwhich"),
    ] {
        desk.write("members.csv", &regional_list(&[(usual, 40), (slip, 1)]));
        let complaint = desk.preview(&plan).unwrap_err();
        assert!(
            complaint.contains(&format!("\"{usual}\" (40)"))
                && complaint.contains(&format!("\"{slip}\" (1)")),
            "{complaint}"
        );
    }
    let declared = format!("{plan}[constituency.Northwich]\n[constituency.Northwhich]");
    assert!(desk.preview(&declared).unwrap().contains("The 2 constituencies"));
}

#[test]
fn names_that_look_alike_match_across_files() {
    let desk = desk();
    desk.write(
        "members.csv",
        &regional_list(&[("Malmö", 2), ("Malmo\u{308}", 2), ("Old Town", 2)]),
    );
    let candidates = "Candidates\t\nregion\tname\nMalmo\u{308}\tGita\nMALMÖ\tHugo\n\t\nOld\u{a0}Town\tInes\nOld  Town\tJon\n";
    save(&desk, "candidates.csv", &utf16(candidates));
    let shown = desk
        .preview(&format!("{PLAN}{REGIONS}candidate_count = 4\n[constituency.'old town']\n"))
        .unwrap();
    for part in ["The 2 constituencies", "1  Gita\n      2  Hugo", "1  Ines\n      2  Jon"] {
        assert!(shown.contains(part), "{shown}");
    }
}

#[test]
fn each_option_of_a_motion_has_a_certain_role() {
    let desk = desk();
    let plan = format!("{PLAN}{MOTION}options = ['Yes', 'Abstain', 'No']\n");
    assert!(desk.preview(&plan).unwrap_err().contains("\"Abstain\" would count as a vote against"));
    let shown = desk.preview(&format!("{plan}roles = ['for', 'abstain', 'against']")).unwrap();
    assert!(
        shown.contains(
            "\"Yes\" is a vote for, \"No\" is a vote against, \"Abstain\" is an abstention"
        ),
        "{shown}"
    );
}

#[test]
fn a_plan_saved_on_windows_is_the_same_plan() {
    let desk = desk();
    let plan = format!("{PLAN}member_count = 4\ndescription = '''\nAssemblée.\n\nIn May.'''\n");
    desk.propose(&plan).unwrap();
    let windows = plan.replace('\n', "\r\n");
    for bytes in [format!("\u{feff}{windows}").into(), utf16(&windows)] {
        save(&desk, "round.toml", &bytes);
        assert!(desk.run("propose").unwrap().contains("unchanged"));
    }
    save(&desk, "round.toml", b"\ntitle = 'Assembl\xe9e'");
    assert!(
        desk.run("propose")
            .unwrap_err()
            .contains("line 2: it cannot be read as text; save the file as UTF-8")
    );
}

#[test]
fn a_letter_that_gives_no_way_to_vote_is_refused() {
    let desk = Desk::with_manifest();
    let usual = parmix_office::issuer::letters::TEMPLATE;
    let by_code = usual.replace("{{ letter.qr }}", "").replace("{{ letter.link }}", "");
    let in_its_place = ["", "<!-- {{ letter.code }} -->", "{% if letter.code %}{% endif %}"];
    let edited = in_its_place.map(|it| by_code.replace("{{ letter.code }}", it));
    for template in edited.iter().chain([&String::new()]) {
        desk.write("letter.html", template);
        assert!(desk.run(INVITE).unwrap_err().contains("nobody could vote by it"));
        assert!(!desk.has("letters"));
    }
    desk.write("letter.html", "{% for it in letters %}{{ it.code }}{% endfor %}");
    desk.run(INVITE).unwrap();
}

#[test]
fn a_template_is_refused_if_any_one_member_gets_no_code_from_it() {
    let desk = Desk::with_manifest();
    let invite = |letter: &str| {
        desk.write("letter.html", &format!("{{% for it in letters %}}{letter}{{% endfor %}}"));
        desk.run(INVITE)
    };
    let refusal = invite("{% if it.name != 'Chen' %}{{ it.code }}{% endif %}").unwrap_err();
    assert!(refusal.contains("no code, link or QR code for \"12\""), "{refusal}");
    assert!(
        invite("{% raw %}{{ it.code }}{% endraw %}").unwrap_err().contains("nobody could vote")
    );
    invite("{% if it.name == 'Chen' %}{{ it.link }}{% else %}{{ it.code }}{% endif %}").unwrap();
    invite("{{ it.code[:19] }}<br>{{ it.code[20:] }}").unwrap();
}

#[test]
fn a_total_with_an_unknown_label_and_no_number_is_no_candidate() {
    let (desk, plan) = (desk(), format!("{}{REGIONS}", counted(4)));
    desk.write("members.csv", "id,region\n11,North\n12,North\n13,North\n14,North\n");
    desk.write("candidates.csv", "region,name\nNorth,Gita\nNorth,Hugo\nNorth,Razem\n");
    desk.write("round.toml", &plan);
    let uncounted = desk.run("propose --json").unwrap_err();
    assert!(uncounted.contains("as candidate_count"), "{uncounted}");
    let miscounted = desk.preview(&format!("{plan}candidate_count = 2")).unwrap_err();
    assert!(miscounted.contains("more rows than the 2 candidates"), "{miscounted}");
    assert!(!miscounted.contains('3') && !uncounted.contains('3'));
}

#[test]
fn a_spreadsheets_error_is_no_id_constituency_or_candidate_in_any_language() {
    let desk = desk();
    let outcome = |member: &str, candidate: &str, count: usize| {
        let plan = format!("{PLAN}{REGIONS}candidate_count = {count}");
        desk.write("members.csv", &format!("id,region\n11,North\n{member}\n13,North\n14,North\n"));
        let candidates = format!("region,name,description\nNorth,Gita,\nNorth,Hugo,\n{candidate}");
        desk.write("candidates.csv", &candidates);
        desk.preview(&plan).err().unwrap_or_default()
    };
    let refusal = |member: &str, candidate: &str| outcome(member, candidate, 2);
    for error in ["#N/A", "#NV", "#Н/Д", "#HIÁNYZIK", "#DIV/0!", "#¿NOMBRE?", "####", "Err:502"]
    {
        assert!(refusal(&format!("{error},North"), "").contains("line 3: "), "{error}");
        assert!(refusal(&format!("12,{error}"), "").contains("line 3: "), "{error}");
        assert!(refusal("", &format!("North,{error},")).contains("line 4: "), "{error}");
    }
    for row in [
        "Total,",
        "North Total,",
        "Razem,2",
        "2 candidates,",
        "-----,",
        "\"Ines\nRao\",",
        "Ines,A\u{b}B",
    ] {
        let said = refusal("", &format!("North,{row}"));
        assert!(said.contains("candidates.csv") && said.contains("line 4: "), "{row}: {said}");
    }
    for row in [
        "Suma Rao,A mother of 2",
        "#MeToo,",
        "Total ban,",
        "Site #2,",
        "Plan 2,",
        "Cy,2 terms",
        "Plan 2,\nNorth,Jon,",
    ] {
        assert_eq!(outcome("", &format!("North,{row}"), 2 + row.lines().count()), "");
    }
}

#[test]
fn the_count_vouches_for_an_id_that_ends_with_the_heading_or_means_a_total() {
    let desk = desk();
    for list in [
        "id\nada\nbo\ncy\ndavid\n",
        "id\nada\nbo\ncy\nsuma\n",
        "id,name\nada1,Ada\nbo77,Bo\ncy3,Cy\nsuma,Suma Rao\n",
    ] {
        assert!(refusal_of(&desk, list).contains("member_count"), "{list}");
        desk.preview(&format!("{PLAN}member_count = 4")).unwrap();
    }
}

#[test]
fn an_empty_column_does_not_part_two_lists() {
    for files in ["['a.csv', 'b.csv']", "['b.csv', 'a.csv']"] {
        let desk = desk();
        desk.write("a.csv", "id,name\n11,Ada\n25,Bo\n");
        desk.write("b.csv", ",id,name,\n,37,Cy,\n,49,Di,\n");
        desk.propose(&format!("{}members = {files}", counted(4))).unwrap();
        desk.run(INVITE).unwrap();
        let merged = desk.read("letters/credentials.csv");
        let mut rows = csv::Reader::from_reader(merged.as_bytes());
        let name = rows.headers().unwrap().iter().position(|it| it == "name").unwrap();
        let mut names = Vec::from_iter(rows.records().map(|row| row.unwrap()[name].to_owned()));
        names.sort();
        assert_eq!(names, ["Ada", "Bo", "Cy", "Di"]);
    }
}

#[test]
fn a_line_leaves_the_address_only_if_the_template_prints_it_there() {
    let desk = desk();
    let row = |id| format!("{id},Ada,1 High St,Lille,France\n");
    desk.write(
        "members.csv",
        &format!("id,name,street,town,country\n{}", ["3", "5", "7"].map(row).concat()),
    );
    desk.propose(PLAN).unwrap();
    let letter = |inside: &str, outside: &str| {
        let address = format!("<address>{{{{ letter.address }}}}{inside}</address>");
        let each = format!("{address}{outside}{{{{ letter.code }}}}");
        desk.write("letter.html", &format!("{{% for letter in letters %}}{each}{{% endfor %}}"));
        desk.run(INVITE).map(|_| desk.read("letters/letters-00001.html")).unwrap()
    };
    let greeting = "{% if letter.country == 'France' %}Bonjour{% endif %} in {{ letter.town }}";
    assert!(letter("{# letter.town #}", greeting).contains("1 High St\nLille\nFrance</address>"));
    assert!(letter(" ({{ letter.country }})", "").contains("1 High St\nLille (France)</address>"));
}
