//! An organiser whose records agree with their lists. A test of a list that is wrong gives its own counts.

use std::{fs, path::Path};

const MARK: &str = " # as the list has it";

/// Brings `member_count` and `candidate_count` in a folder's plan up to date, unless the test has set them.
pub fn state_counts(dir: &Path) {
    let Ok(text) = fs::read_to_string(dir.join("round.toml")) else { return };
    let rows = |file: &str| {
        let bytes = fs::read(dir.join(file)).ok()?;
        let mut reader = csv::ReaderBuilder::new().flexible(true).from_reader(&*bytes);
        Some(reader.byte_records().count())
    };
    let own = Vec::from_iter(text.lines().filter(|line| !line.ends_with(MARK)));
    let is_set = |name: &str| {
        own.iter().any(|line| line.trim_start_matches([' ', '\u{feff}']).starts_with(name))
    };
    if dir.join("letters.for").exists() || text.starts_with('\u{feff}') {
        return;
    }
    let mut stated = String::new();
    if let Some(count) =
        rows("members.csv").filter(|_| !is_set("member_count") && !is_set("register"))
    {
        stated += &format!("member_count = {count}{MARK}\n");
    }
    for line in &own {
        stated += &format!("{line}\n");
        let file = line.strip_prefix("options_from = ").filter(|_| !is_set("candidate_count"));
        if let Some(count) = file.and_then(|file| rows(file.trim_matches('"'))) {
            stated += &format!("candidate_count = {count}{MARK}\n");
        }
    }
    if stated.trim_end() != text.trim_end() {
        fs::write(dir.join("round.toml"), stated).unwrap();
    }
}
