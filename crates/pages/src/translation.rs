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
/// The names that a translation made for release 0.5.0 has. It need have no others, and may keep those that are gone.
const NAMES_OF_0_5_0: &str = include_str!("strings-0.5.0.txt");
/// Later names that are gone, and that a translation may keep too.
const GONE: [&str; 1] = ["unused.check"];

/// A register may hold both votes and rounds of messages. These begin the name of a string for the other kind of round
/// than the one at hand. The pages themselves take plain names for votes.
const MESSAGES: &str = "messages:";
const VOTES: &str = "votes:";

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

/// What the members' pages say in English: in this round, and then where the other kind of round needs other words.
pub fn english(basis: &Basis) -> Words {
    let mut words = all_english();
    if basis.is_for_messages() {
        for name in read(FOR_MESSAGES).into_keys() {
            rename(&mut words, &name, &format!("{VOTES}{name}"));
            rename(&mut words, &format!("{MESSAGES}{name}"), &name);
        }
    }
    words
}

/// The same, by the names that the pages use.
fn all_english() -> Words {
    let for_messages = read(FOR_MESSAGES).into_iter();
    let mut words = read(ENGLISH);
    words.extend(for_messages.map(|(name, text)| (format!("{MESSAGES}{name}"), text)));
    words
}

fn read(json: &str) -> Words {
    // A test below fails if one of these files cannot be read.
    serde_json::from_str(json).unwrap_or_default()
}

fn rename(words: &mut Words, from: &str, to: &str) {
    let moved = words.remove(from).map(|text| (to.to_owned(), text));
    words.extend(moved);
}

/// The `words` by the names that the pages use. If they have only one wording, it is taken to be for `basis`.
fn by_the_pages_names(basis: &Basis, mut words: Words) -> Words {
    let has = |prefix| words.keys().any(|name| name.starts_with(prefix));
    if !has(MESSAGES) && (has(VOTES) || basis.is_for_messages()) {
        for name in read(FOR_MESSAGES).into_keys() {
            rename(&mut words, &name, &format!("{MESSAGES}{name}"));
            rename(&mut words, &format!("{VOTES}{name}"), &name);
        }
    }
    words
}

/// Takes a translation for the pages, if it is into one of the round's languages and says all that they do in this
/// round. The pages show English for [what it lacks](lacking) besides.
pub fn take_translation(
    basis: &Basis,
    language: &str,
    words: Words,
) -> Result<Words, BadTranslation> {
    if !basis.manifest().languages.iter().any(|listed| listed == language) {
        return Err(BadTranslation::OtherLanguage(language.into()));
    }
    let (english, old_names) = (all_english(), BTreeSet::from_iter(NAMES_OF_0_5_0.lines()));
    let plain = |name: &str| name.trim_start_matches(MESSAGES).to_owned();
    let mut words = by_the_pages_names(basis, words);
    words.retain(|name, text| {
        let was_known = old_names.contains(&*plain(name)) || GONE.contains(&&*plain(name));
        let is_gone = was_known && !english.contains_key(name);
        !is_gone && !text.trim().is_empty()
    });
    for (name, text) in &words {
        let original = english.get(name).ok_or_else(|| BadTranslation::Unknown(name.clone()))?;
        if placeholders(text) != placeholders(original) {
            return Err(BadTranslation::Placeholders(plain(name)));
        }
    }
    for name in old_names.into_iter().filter(|&name| english.contains_key(name)) {
        let twin = format!("{MESSAGES}{name}");
        let shown =
            if basis.is_for_messages() && english.contains_key(&twin) { &twin } else { name };
        if !words.contains_key(shown) {
            return Err(BadTranslation::Missing(name.into()));
        }
    }
    Ok(words)
}

/// What still fits of a translation that the pages for an `earlier` round had.
pub fn inherited_translation(earlier: &Basis, words: Words) -> Words {
    let (english, mut words) = (all_english(), by_the_pages_names(earlier, words));
    words.retain(|name, text| {
        english.get(name).is_some_and(|original| placeholders(original) == placeholders(text))
    });
    words
}

/// How many of the pages' strings a translation that was taken lacks.
pub fn lacking(words: &Words) -> usize {
    all_english().keys().filter(|name| !words.contains_key(*name)).count()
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
