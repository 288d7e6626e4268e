//! When two names that people typed are the same: ids, headings, constituencies and options.

use std::borrow::Cow;

use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};

/// A name of fewer letters than this is often one letter away from another, with no slip.
const SHORTEST_WITH_SLIP: usize = 5;

/// Whether a reader would take them for one name.
pub fn same(one: &str, other: &str) -> bool {
    one == other || key(one) == key(other)
}

/// What names that are the [`same`] have in common.
pub fn key(name: &str) -> String {
    tidy(&normalised(name)).replace(['‘', '’'], "'")
}

/// The position of the one name that is `wanted`. If several are the same but for their spelling, that must be exact.
pub fn find<'a>(names: impl Iterator<Item = &'a str> + Clone, wanted: &str) -> Option<usize> {
    let only = |is_it: &dyn Fn(&str) -> bool| {
        let mut found = names.clone().enumerate().filter(|(_, name)| is_it(name));
        found.next().filter(|_| found.next().is_none()).map(|(at, _)| at)
    };
    only(&|name| name == wanted).or_else(|| only(&|name| same(name, wanted)))
}

/// A name as it looks: with single spaces, without invisible characters, and with accents composed.
pub fn tidy(name: &str) -> String {
    composed(Vec::from_iter(visible(name).split_whitespace()).join(" "))
}

/// The one spelling of all ids that look alike: without surrounding spaces or invisible characters, in lower case,
/// and with accents composed. An issuer's stored pseudonyms are hashes of this, so it must not change.
pub fn normalised(id: &str) -> String {
    if id.is_ascii() {
        return id.trim().to_ascii_lowercase();
    }
    let is_other_space = |it: char| it.is_whitespace() && !it.is_ascii();
    composed(visible(id).trim().replace(is_other_space, " ").to_lowercase())
}

/// A name's letters and numbers, without accents, spaces or punctuation. Names that share it may still differ.
pub fn skeleton(name: &str) -> String {
    let name = name.to_lowercase().replace("saint", "st").replace('&', "and");
    let (mut skeleton, mut has_gap) = (String::new(), false);
    for character in DecomposingNormalizerBorrowed::new_nfkd().normalize(&name).chars() {
        // "1.12" is not "11.2".
        if has_gap && character.is_numeric() && skeleton.ends_with(char::is_numeric) {
            skeleton.push(' ');
        }
        has_gap = !character.is_alphanumeric();
        skeleton.extend((!has_gap).then_some(character));
    }
    skeleton
}

/// Whether one slip of a finger turns a [`skeleton`] into the other. Numbered names differ so on purpose.
pub fn are_a_slip_apart(one: &str, other: &str) -> bool {
    are_slips_apart(one, other, 1)
}

/// The same for up to `most` slips.
pub fn are_slips_apart(one: &str, other: &str, most: usize) -> bool {
    one.len().max(other.len()) >= SHORTEST_WITH_SLIP
        && one.len().abs_diff(other.len()) <= 4 * most
        && one.matches(char::is_numeric).eq(other.matches(char::is_numeric))
        && (1..=most).contains(&strsim::osa_distance(one, other))
}

fn composed(text: String) -> String {
    match ComposingNormalizerBorrowed::new_nfc().normalize(&text) {
        Cow::Borrowed(_) => text,
        Cow::Owned(composed) => composed,
    }
}

/// Drops the soft hyphen, spaces and joiners of no width, marks of direction, and the byte order mark.
pub fn visible(text: &str) -> String {
    let is_invisible = |it: char| {
        matches!(it, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
            || matches!(it, '\u{2060}'..='\u{206f}' | '\u{feff}')
    };
    text.replace(is_invisible, "")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_look_alike_are_the_same() {
        let alike = [
            ("Malmö", "Malmo\u{308}"),
            ("Old Town", " old\u{a0} town"),
            ("King’s Lynn", "King's Ly\u{ad}nn"),
        ];
        assert!(alike.into_iter().all(|(one, other)| same(one, other)));
        assert!(!same("Håbo", "Habo") && !same("St Ives", "StIves"));
    }

    #[test]
    fn a_name_is_found_only_if_it_means_one() {
        let find = |wanted| find(["Yes", "US", "us"].into_iter(), wanted);
        assert_eq!(["yes ", "us", "Us", "No"].map(find), [Some(0), Some(2), None, None]);
    }

    #[test]
    fn a_skeleton_keeps_only_letters_and_numbers() {
        assert_eq!(["St. Ives", "Saint-Ivés"].map(skeleton), ["stives"; 2]);
        assert_ne!(skeleton("Ward 1.12"), skeleton("Ward 11.2"));
        assert!(are_a_slip_apart("nroth", "north") && !are_a_slip_apart("ward1", "ward2"));
    }
}
