//! The pages' own words, and an organiser's translations of them.

use std::collections::{BTreeMap, BTreeSet};

use parmix_protocol::manifest::Manifest;

use crate::Basis;

/// A wording for each of the pages' strings, by its name.
pub type Words = BTreeMap<String, String>;

/// The organiser's translations, by language tag.
pub type Translations = BTreeMap<String, Words>;

const BUILT_IN: &str = include_str!("../../../web/src/strings/languages.json");
const ENGLISH: &str = include_str!("../../../web/src/strings/member.en.json");
const FOR_MESSAGES: &str = include_str!("../../../web/src/strings/member.messages.en.json");

/// Why a translation cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadTranslation {
    #[error("{0:?} is not among the round's languages; name the file after one, such as de.json")]
    OtherLanguage(String),
    #[error("it lacks {0:?}; start from what `parmix pages --show-words` prints")]
    Missing(String),
    #[error("the pages have no string called {0:?}")]
    Unknown(String),
    #[error("{0:?} must keep each name in braces exactly as the English has it")]
    Placeholders(String),
}

/// What the ballot page and the checker say in English, in this round.
pub fn english(basis: &Basis) -> Words {
    // A test below fails if one of these files cannot be read.
    let read = |json| serde_json::from_str::<Words>(json).unwrap_or_default();
    let mut words = read(ENGLISH);
    if basis.is_for_messages() {
        words.extend(read(FOR_MESSAGES));
    }
    words
}

/// Succeeds if `words` say all that the pages do, in one of the round's languages.
pub fn check_translation(
    basis: &Basis,
    language: &str,
    words: &Words,
) -> Result<(), BadTranslation> {
    if !basis.manifest().languages.iter().any(|listed| listed == language) {
        return Err(BadTranslation::OtherLanguage(language.into()));
    }
    let english = english(basis);
    if let Some(name) = words.keys().find(|name| !english.contains_key(*name)) {
        return Err(BadTranslation::Unknown(name.clone()));
    }
    for (name, original) in english {
        match words.get(&name).filter(|text| !text.trim().is_empty()) {
            None => return Err(BadTranslation::Missing(name)),
            Some(text) if placeholders(text) != placeholders(&original) => {
                return Err(BadTranslation::Placeholders(name));
            }
            Some(_) => {}
        }
    }
    Ok(())
}

/// The round's languages in which the pages would have no words of their own.
pub fn untranslated<'a>(manifest: &'a Manifest, supplied: &Translations) -> Vec<&'a str> {
    let built_in: Vec<&str> = serde_json::from_str(BUILT_IN).unwrap_or_default();
    // A page takes "fr" for "fr-CA".
    let base = |tag: &str| tag.split('-').next().unwrap_or_default().to_owned();
    let known = built_in.into_iter().chain(supplied.keys().map(String::as_str));
    let known = BTreeSet::from_iter(known.map(base));
    let languages = manifest.languages.iter().map(String::as_str);
    languages.filter(|tag| !known.contains(&base(tag))).collect()
}

fn placeholders(text: &str) -> BTreeSet<&str> {
    text.split('{').skip(1).filter_map(|rest| Some(rest.split_once('}')?.0)).collect()
}

#[test]
fn the_built_in_words_can_be_read() {
    serde_json::from_str::<Vec<&str>>(BUILT_IN).unwrap();
    serde_json::from_str::<Words>(ENGLISH).unwrap();
    serde_json::from_str::<Words>(FOR_MESSAGES).unwrap();
}
