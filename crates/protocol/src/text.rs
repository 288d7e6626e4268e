//! The words of a manifest that members read, in one language or several.

use std::{collections::BTreeSet, ops::Deref};

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};

/// The most languages that a round may have.
pub const MAX_LANGUAGES: usize = 32;

/// A title or a description. It dereferences to its wording in the round's first language.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(untagged, expecting = "expected a string, or a table with a string for each language")]
pub enum Text {
    /// The same in every language, as a name is.
    Same(String),
    /// A wording for each of the manifest's languages, in their order.
    #[schema(value_type = std::collections::HashMap<String, String>)]
    Translated(IndexMap<String, String>),
}

/// Whether a character takes no room and shows nothing, as a soft hyphen or a mark of direction does.
pub fn is_invisible(character: char) -> bool {
    // Unicode's Default_Ignorable_Code_Point.
    matches!(
        character,
        '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{115f}' | '\u{1160}' | '\u{17b4}' | '\u{17b5}'
            | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
            | '\u{2060}'..='\u{206f}' | '\u{3164}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}' | '\u{ffa0}'
            | '\u{fff0}'..='\u{fff8}' | '\u{1bca0}'..='\u{1bca3}' | '\u{1d173}'..='\u{1d17a}'
            | '\u{e0000}'..='\u{e0fff}'
    )
}

/// Whether a reader would see nothing of `text`.
pub fn is_blank(text: &str) -> bool {
    text.chars().all(|part| part.is_whitespace() || part.is_control() || is_invisible(part))
}

/// Whether a text may have more than one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lines {
    /// A title.
    One,
    /// A description, in which an empty line begins a paragraph.
    Many,
}

/// Why a manifest's languages or one of its texts cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum TextError {
    #[error(
        "languages must be at most {MAX_LANGUAGES} different tags, such as \"en\" or \"pt-BR\""
    )]
    Languages,
    #[error(
        "{text:?} is given in {given:?}, and the round's languages are {wanted:?}; \
         give it in each of those, or as one string for all"
    )]
    Translations { text: String, given: Vec<String>, wanted: Vec<String> },
    #[error("{text:?} has the character {character:?}, which can hide or reorder text; remove it")]
    Character { text: String, character: char },
}

impl Text {
    /// Each wording, with its language unless it is the same in all.
    pub fn wordings(&self) -> Vec<(Option<&str>, &str)> {
        match self {
            Self::Same(text) => vec![(None, text)],
            Self::Translated(all) => all.iter().map(|it| (Some(&**it.0), &**it.1)).collect(),
        }
    }

    /// Puts the translations in the order of `languages`, as a manifest must have them.
    pub fn sort(&mut self, languages: &[String]) {
        if let Self::Translated(all) = self {
            all.sort_by_cached_key(|language, _| languages.iter().position(|it| it == language));
        }
    }

    /// No language may be missing, and no wording may look other than it reads.
    pub fn check(&self, languages: &[String], lines: Lines) -> Result<(), TextError> {
        let start = |text: &str| text.chars().take(60).collect();
        if let Self::Translated(all) = self
            && (all.is_empty() || !all.keys().eq(languages))
        {
            let (given, wanted) = (all.keys().cloned().collect(), languages.to_vec());
            return Err(TextError::Translations { text: start(self), given, wanted });
        }
        let is_refused = |&it: &char| is_control(it) && (it, lines) != ('\n', Lines::Many);
        self.wordings().into_iter().try_for_each(|(_, text)| match text.chars().find(is_refused) {
            Some(character) => Err(TextError::Character { text: start(text), character }),
            None => Ok(()),
        })
    }
}

/// Control characters but the tab, line separators, and the embeddings, overrides and isolates of Unicode's
/// bidirectional algorithm.
fn is_control(character: char) -> bool {
    (character.is_control() && character != '\t')
        || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub(crate) fn check_languages(languages: &[String]) -> Result<(), TextError> {
    let distinct = BTreeSet::from_iter(languages).len() == languages.len();
    let valid =
        distinct && languages.len() <= MAX_LANGUAGES && languages.iter().all(|it| is_tag(it));
    valid.then_some(()).ok_or(TextError::Languages)
}

/// The common form of a BCP 47 tag: a language, and perhaps a script, a region or a variant.
fn is_tag(tag: &str) -> bool {
    let fits = |(place, part): (usize, &str)| match place {
        0 => (2..=3).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_lowercase()),
        1..=3 => (2..=8).contains(&part.len()) && part.bytes().all(|it| it.is_ascii_alphanumeric()),
        _ => false,
    };
    tag.split('-').enumerate().all(fits)
}

impl Deref for Text {
    type Target = str;

    fn deref(&self) -> &str {
        match self {
            Self::Same(text) => text,
            Self::Translated(all) => all.values().next().map_or("", String::as_str),
        }
    }
}

impl From<String> for Text {
    fn from(text: String) -> Self {
        Self::Same(text)
    }
}

impl From<&str> for Text {
    fn from(text: &str) -> Self {
        Self::Same(text.into())
    }
}
