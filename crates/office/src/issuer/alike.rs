//! When two cells may be one person's, though they differ. That is a reason to refuse a second vote or to ask a person, and
//! never one to keep or take a cell.

use std::collections::BTreeSet;

use super::spelling;
use crate::{
    names::{are_a_slip_apart, same, skeleton},
    table::is_blank,
};

/// The words of a name, whatever their order, accents and punctuation.
pub fn words_of(name: &str) -> BTreeSet<String> {
    name.split([' ', ',', '\u{a0}']).map(skeleton).filter(|word| !word.is_empty()).collect()
}

/// Whether two names differ only in their order, by a slip, or by a middle name.
pub fn are_one_name(one: &str, other: &str) -> bool {
    let ([own, theirs], [own_letters, their_letters]) =
        ([one, other].map(words_of), [one, other].map(skeleton));
    own == theirs
        || own_letters == their_letters
        || are_a_slip_apart(&own_letters, &their_letters)
        || (own.len().min(theirs.len()) > 1 && (own.is_subset(&theirs) || theirs.is_subset(&own)))
}

/// Whether a spreadsheet or another export may have made the one cell of the other. In a mailbox every sign counts.
pub fn is_respelt(one: &str, other: &str) -> bool {
    let essence = |cell| spelling::key(skeleton(cell).as_bytes());
    same(one, other)
        || (!one.contains('@')
            && !is_blank(one)
            && !is_blank(other)
            && essence(one) == essence(other)
            && !spelling::are_apart(one.as_bytes(), other.as_bytes()))
}

/// Whether each word of the shorter name begins one of the other, as in "A. Lee" and "Ann Lee". An empty name fits any.
pub fn is_short_form(one: &str, other: &str) -> bool {
    let fits = |short: &str, long: &str| {
        let long = words_of(long);
        let begins = |word: &str, own: &String| {
            own == word || (own.starts_with(word) && !word.contains(char::is_numeric))
        };
        words_of(short).iter().all(|word| long.iter().any(|own| begins(word, own)))
    };
    fits(one, other) || fits(other, one)
}
