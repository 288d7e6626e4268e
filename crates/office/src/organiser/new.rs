//! A new vote's folder, with the two files that an organiser may edit.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parmix_system::durable::create_dir_durably;
use serde::Serialize;

use crate::{Folder, files, issuer::letters, plan};

/// The settings that a register and its pages fix for all their votes.
const INHERITED: [&str; 7] = [
    "help",
    "languages",
    "ballot_page",
    "checker_page",
    "constituency_column",
    "late_members",
    "reissues",
];
/// The settings that only the folder with the roll needs.
const OF_THE_ROLL: [&str; 10] = [
    "email_column",
    "issuer",
    "second_issuer",
    "members",
    "id_column",
    "member_count",
    "term_ends",
    "printed_letters",
    "address_columns",
    "words",
];

/// The settings that only a later vote can have.
const OF_A_LATER_VOTE: &str = r#"
# If only some members may vote: who they are, as the others will read it; their list; and their number.
#electorate = "Delegates who registered by 1 March"
#members = "delegates.csv"
#member_count = 300
# Proxies: a list of the members who gave one, with a column "holder"; their number; and the most for one holder.
#proxies = "proxies.csv"
#proxy_count = 12
#most_proxies = 2
"#;

/// One of the folder's files.
#[derive(Serialize)]
pub struct Made {
    pub path: PathBuf,
    /// A file that was there already is kept.
    pub is_new: bool,
}

/// `after` is an earlier vote, whose members, letters and pages serve this one too.
pub fn create(folder: &Folder, is_meeting: bool, after: Option<&Folder>) -> Result<Vec<Made>> {
    let (folder, after) = (folder.dir(), after.map(Folder::dir));
    if let Some(earlier) = after {
        ensure!(
            files::exists(&earlier.join(files::REGISTER))?,
            "{} has no {}; name the folder of a vote that this version has proposed",
            earlier.display(),
            files::REGISTER
        );
    }
    create_dir_durably(folder).with_context(|| files::cannot_write(folder))?;

    let template = if is_meeting { plan::MEETING_TEMPLATE } else { plan::TEMPLATE };
    let texts = match after {
        Some(earlier) => vec![(plan::FILE, plan_after(earlier, folder, template)?)],
        None => {
            vec![(plan::FILE, template.into()), (letters::TEMPLATE_FILE, letters::TEMPLATE.into())]
        }
    };
    if after.is_some() {
        super::draft::name_later_vote(folder)?;
    }
    let mut made = Vec::new();
    for (name, text) in texts {
        let path = folder.join(name);
        let is_new = !files::exists(&path)?;
        if is_new {
            files::create(&path, text.as_bytes())?;
        }
        made.push(Made { path, is_new });
    }
    Ok(made)
}

/// The `template`, with the settings that it must share with the vote in the folder `earlier`.
fn plan_after(earlier: &Path, folder: &Path, template: &str) -> Result<String> {
    let path = earlier.join(plan::FILE);
    let old: toml::Table =
        files::read_toml(&path)?.with_context(|| format!("cannot use {}", path.display()))?;
    let (mut shared, folder) = (toml::Table::new(), folder.canonicalize()?);
    for (setting, usual) in [("register", "."), ("federation", "../federation")] {
        let named = earlier.join(old.get(setting).and_then(toml::Value::as_str).unwrap_or(usual));
        // A federation's folder that is lost is about to be replaced, so only the place where it was must exist.
        let lost = || Some(named.parent()?.canonicalize().ok()?.join(named.file_name()?));
        let whole = named
            .canonicalize()
            .or_else(|error| lost().filter(|_| setting == "federation").ok_or(error));
        let whole = whole.with_context(|| format!("cannot find {}", named.display()))?;
        // Folders that stand side by side can then be moved together.
        let beside = folder.parent().and_then(|parent| whole.strip_prefix(parent).ok());
        let path = beside.map_or(whole.clone(), |name| Path::new("..").join(name));
        shared
            .insert(setting.into(), path.to_str().context("a folder's name is not UTF-8")?.into());
    }
    for setting in INHERITED {
        shared.extend(old.get(setting).map(|value| (setting.to_owned(), value.clone())));
    }
    let mut text =
        "# From the earlier vote, whose members, letters and pages serve this one too.\n"
            .to_owned();
    for (setting, value) in &shared {
        text += &format!("{setting} = {value}\n");
    }
    text += OF_A_LATER_VOTE;
    // A setting goes with the comment above it.
    let mut comment = "\n".to_owned();
    for line in template.split_inclusive('\n') {
        comment += line;
        if !line.starts_with("# ") {
            let setting = line.trim_start_matches('#').split(" = ").next().unwrap_or_default();
            if !shared.contains_key(setting)
                && !INHERITED.contains(&setting)
                && !OF_THE_ROLL.contains(&setting)
            {
                text += &comment;
            }
            comment.clear();
        }
    }
    // These go last and under headings of their own, since no table can be added to an inline one.
    let mut tables = old.clone();
    tables.retain(|name, _| ["constituency", "college"].contains(&name));
    if !tables.is_empty() {
        text += &format!("\n# From the earlier vote.\n{tables}");
    }
    Ok(text)
}
