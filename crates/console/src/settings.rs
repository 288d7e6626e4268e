//! Editing `round.toml`. A form changes only the settings that it shows, so the comments and all else stay as they are.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use parmix_office::{
    files,
    plan::{FILE, Plan},
};
use serde::{Deserialize, Serialize};
use toml_edit::DocumentMut;
use utoipa::ToSchema;

use crate::problem::Problem;

/// The settings that name files or folders, at any depth.
const PATHS: [&str; 6] = ["federation", "register", "members", "proxies", "words", "options_from"];
/// The settings that say who the members are.
const OF_THE_LIST: [&str; 5] =
    ["members", "id_column", "constituency_column", "member_count", "register"];
/// What the list may be called if no setting names it.
pub const USUAL_LISTS: [&str; 3] = ["members.csv", "members.xlsx", "members.xlsm"];
const DATA_EXTENSIONS: [&str; 4] = ["csv", "xlsx", "xlsm", "json"];

/// A vote's `round.toml`.
#[derive(Serialize, ToSchema)]
pub struct Settings {
    pub text: String,
    /// The same as JSON. It is empty if the text is not TOML.
    #[schema(value_type = Object)]
    pub values: toml::Table,
    /// An edit names the version that it began from.
    pub version: String,
}

/// A change to the settings.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    /// New values. A null removes that setting.
    #[schema(value_type = Object)]
    Set(BTreeMap<String, Option<toml::Value>>),
    /// The whole file.
    Text(String),
}

impl Settings {
    pub fn read(dir: &Path) -> Result<Self> {
        files::read_text(&dir.join(FILE)).map(Self::of)
    }

    pub fn of(text: String) -> Self {
        let version = blake3::hash(text.as_bytes()).to_string();
        Self { values: text.parse().unwrap_or_default(), text, version }
    }

    /// The file of members, or the first of several.
    pub fn first_list(&self) -> Option<&str> {
        let members = self.values.get("members")?;
        members.get(0).unwrap_or(members).as_str()
    }

    /// It changes with the members' list, whoever saves that, and with the way in which it is read.
    pub fn list_version(&self, dir: &Path) -> String {
        let of_list = self.of_list();
        let stamp = |name| {
            dir.join(name)
                .metadata()
                .ok()
                .filter(|it| it.is_file())
                .map(|it| (it.len(), it.modified().ok()))
        };
        let stamps = Vec::from_iter(paths(&of_list).into_iter().chain(USUAL_LISTS).map(stamp));
        blake3::hash(format!("{of_list}{stamps:?}").as_bytes()).to_string()
    }

    fn of_list(&self) -> toml::Table {
        let mut values = self.values.clone();
        values.retain(|name, _| OF_THE_LIST.contains(&name));
        values
    }

    /// Refuses settings with which the help desk could not go on. It must read its list as one of the `known` does.
    pub fn check_for_desk(&self, known: &[&Self]) -> Result<(), Problem> {
        if let Err(error) = toml::from_str::<Plan>(&self.text) {
            return Err(Problem::invalid(format!(
                "Nothing was saved, since the help desk needs these settings.\n{error}"
            )));
        }
        if known.iter().all(|it| !it.values.is_empty() && it.of_list() != self.of_list()) {
            return Err(Problem::conflict(format!(
                "Nothing was saved. The codes are made, so these settings are fixed: {}.",
                OF_THE_LIST.join(", ")
            )));
        }
        Ok(())
    }

    pub fn edited(&self, edit: Edit) -> Result<Self, Problem> {
        let document: DocumentMut = match edit {
            Edit::Text(text) => text.parse()?,
            Edit::Set(values) => {
                let mut document: DocumentMut = self.text.parse()?;
                for (name, value) in values {
                    set(&mut document, &name, value)?;
                }
                document
            }
        };
        let edited = Self::of(document.to_string());
        // An officer has no shell, and must not read this machine's other files through the errors about a list.
        let known = paths(&self.values);
        match paths(&edited.values).into_iter().find(|it| !known.contains(it) && !is_data_file(it))
        {
            Some(path) => Err(Problem::invalid(format!(
                "{path:?} is no list in this vote's folder. The console can name only those."
            ))),
            None => Ok(edited),
        }
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        files::replace(&dir.join(FILE), self.text.as_bytes())
    }
}

fn set(document: &mut DocumentMut, name: &str, value: Option<toml::Value>) -> Result<()> {
    let alone = toml::Table::from_iter(value.map(|value| (name.to_owned(), value)));
    match toml::to_string(&alone)?.parse::<DocumentMut>()?.remove(name) {
        Some(mut item) => {
            // Tables that keep their places in `alone` would be shuffled among the document's own.
            item.make_value();
            let item = item.into_array_of_tables().map_or_else(|item| item, Into::into);
            *document.entry(name).or_insert(toml_edit::Item::None) = item;
        }
        None => drop(document.remove(name)),
    }
    Ok(())
}

fn paths(table: &toml::Table) -> Vec<&str> {
    let mut found = Vec::new();
    for (name, value) in table {
        for value in value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice) {
            found.extend(value.as_str().filter(|_| PATHS.contains(&name.as_str())));
            found.extend(value.as_table().into_iter().flat_map(paths));
        }
    }
    found
}

fn is_data_file(path: &str) -> bool {
    !path.contains('/')
        && path.rsplit_once('.').is_some_and(|(_, it)| DATA_EXTENSIONS.contains(&it))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const TEXT: &str = "# Its name.\ntitle = 'Old'\nfederation = '../ours'\nhelp = 'Call'\n\n\
                        [[question]]\ntitle = 'Old?'\n\n[constituency.North]\nfewest_ballots = 2\n";

    fn with(values: serde_json::Value) -> Result<Settings, Problem> {
        Settings::of(TEXT.into()).edited(serde_json::from_value(json!({"set": values})).unwrap())
    }

    #[test]
    fn an_edit_keeps_comments_and_other_settings_and_its_text_stays_text() {
        let title = "\"\nmembers = '/etc/passwd'\n'''";
        let questions = json!([
            {"title": "A?", "options": [{"title": "X", "description": "x"}, {"title": "Y"}]},
            {"title": {"en": "B?", "fr": "B ?"}, "options": ["Yes", "No"], "seats": 1},
        ]);
        let edited =
            with(json!({"title": title, "help": null, "reissues": 5, "question": questions}))
                .unwrap();
        assert!(edited.text.starts_with("# Its name.\n"));
        let expected = json!({
            "title": title, "federation": "../ours", "reissues": 5, "question": questions,
            "constituency": {"North": {"fewest_ballots": 2}},
        });
        assert_eq!(json!(edited.values), expected);
    }

    #[test]
    fn an_edit_can_name_no_file_but_the_votes_own_lists() {
        assert!(with(json!({"members": ["members.xlsx"]})).is_ok());
        for path in ["/etc/passwd", "../console/people.json", "issuer.secret", ".."] {
            assert!(with(json!({"members": ["members.csv", path]})).is_err(), "{path}");
            assert!(with(json!({"question": [{"options_from": path}]})).is_err(), "{path}");
        }
    }
}
