//! When two ids are one, and what an id looks like. All ids here are [normalised](crate::names::normalised).
//!
//! Nothing that is stored depends on these rules, unlike those of [`parmix_desk::ids`] and [`key`], which they include.

use icu_properties::{CodePointMapData, props::Script};
pub use parmix_desk::id_key::key;
use parmix_desk::id_key::{folded, is_letter_or_digit};

/// Two ids are one if they share any of these, unless they are [apart](are_apart).
/// An id of several numbers has a second, in which each has lost its zeros.
/// No one key could make `2024-0315` both `20240315` and `2024-315`, and keep `1,041` apart from `141`.
pub fn keys(id: &[u8]) -> Vec<String> {
    let (mut keys, folded) = (vec![key(id)], folded(id));
    if runs(&folded).filter(|(_, run)| is_number(run)).count() > 1 {
        keys.push(Vec::from_iter(runs(&folded).map(|(_, run)| without_zeros(run))).join("-"));
    }
    keys
}

/// An id's numbers and words, each with the signs before it.
fn runs(mut rest: &str) -> impl Iterator<Item = (&str, &str)> {
    std::iter::from_fn(move || {
        let (signs, after) = rest.split_at(rest.find(is_letter_or_digit)?);
        let ends = |it: char| !is_letter_or_digit(it) || it.is_ascii_digit() != is_number(after);
        let run;
        (run, rest) = after.split_at(after.find(ends).unwrap_or(after.len()));
        Some((signs, run))
    })
}

fn is_number(run: &str) -> bool {
    run.starts_with(|it: char| it.is_ascii_digit())
}

fn without_zeros(run: &str) -> &str {
    Some(run.trim_start_matches('0')).filter(|it| !it.is_empty()).unwrap_or("0")
}

/// `m0315` for `mo315`: the id with a zero for each letter O that leads a number, if it has one.
pub fn with_zeros_for_letters(id: &[u8]) -> Option<Vec<u8>> {
    let (mut mended, mut leads_number) = (id.to_vec(), false);
    for byte in mended.iter_mut().rev() {
        if leads_number && *byte == b'o' {
            *byte = b'0';
        }
        leads_number = byte.is_ascii_digit();
    }
    (mended != id && !id.contains(&b'@')).then_some(mended)
}

/// Whether two ids have the same signs between other numbers, as branch 1's member 23 and branch 12's member 3 do.
/// Another spelling adds, drops or changes a sign, and never just moves one. Nor does it just move a zero, as chance does in
/// `a01b2` and `a1b02`.
pub fn are_apart(one: &[u8], other: &[u8]) -> bool {
    let is_mixed = |id: &[u8]| id.iter().all(u8::is_ascii_alphanumeric) && keys(id).len() > 1;
    if one.len() == other.len() && is_mixed(one) && is_mixed(other) && key(one) != key(other) {
        return true;
    }
    let [one, other] = [one, other].map(|id| {
        let id = folded(id);
        let numbers = id.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let numbers = Vec::from_iter(numbers.map(|it| it.trim_start_matches('0').to_owned()));
        ((id.replace(is_letter_or_digit, ""), numbers.len()), numbers)
    });
    one.0 == other.0 && one.1 != other.1
}

/// The kinds of character that an id has, whatever their number and order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shape(Vec<Kind>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Kind {
    Digit,
    /// A Cyrillic М passes for a Latin M, and is another letter.
    Letter(Script),
    Sign(char),
}

impl Shape {
    pub fn of(id: &[u8]) -> Self {
        let id = folded(id);
        // These come and go among the email addresses of any list.
        let is_address = id.contains('@');
        let is_usual = |it: char| is_address && (it.is_ascii_digit() || ".-_+'".contains(it));
        let kind = |character: char| match character {
            '0'..='9' => Kind::Digit,
            _ if is_letter_or_digit(character) => {
                Kind::Letter(CodePointMapData::<Script>::new().get(character))
            }
            _ => Kind::Sign(character),
        };
        let mut kinds = Vec::from_iter(id.chars().filter(|&it| !is_usual(it)).map(kind));
        kinds.sort_unstable();
        kinds.dedup();
        Self(kinds)
    }
}

/// Where an id has its letters, digits and signs: `aa-9999` for `ab-0315`.
#[derive(PartialEq, Eq, Hash)]
pub struct Layout(String);

impl Layout {
    pub fn of(id: &[u8]) -> Self {
        let place = |character: char| match character {
            '0'..='9' => '9',
            _ if is_letter_or_digit(character) => 'a',
            _ => character,
        };
        Self(String::from_utf8_lossy(id).chars().map(place).collect())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::{prelude::*, sample::select};

    use super::*;
    use crate::names::normalised;

    /// An id of up to two letters and a number, as a person or a spreadsheet in any country may write it.
    pub fn respelt(letters: &str, number: u32) -> impl Strategy<Value = String> + use<> {
        let letters = letters.to_owned();
        let signs = || "[-,.'’ʼ´`_/ \u{a0}\u{202f}\u{66c}\u{200b}()#:;*·–]{0,2}";
        let zero = select(vec!['0', '０', '٠', '۰', '०', '০', '๐', '𝟘']);
        let gaps = proptest::collection::vec(signs(), 16);
        (gaps, zero, 0..4_usize, 0..3_usize).prop_map(move |(gaps, zero, zeros, case)| {
            let moved = |it: char, from: char, to: char| {
                char::from_u32(it as u32 - from as u32 + to as u32).unwrap_or(it)
            };
            let letters = letters.chars().map(|it| moved(it, 'a', ['a', 'A', 'Ａ'][case]));
            let digits = format!("{}{number}", "0".repeat(zeros));
            let all = letters.chain(digits.chars().map(|it| moved(it, '0', zero)));
            all.zip(&gaps).map(|(it, gap)| format!("{gap}{it}")).collect::<String>() + &gaps[15]
        })
    }

    /// A number that ends in 0 is left out, since `12.0` is 12.
    pub fn any_id() -> impl Strategy<Value = (String, u32)> {
        ("[a-z]{0,2}", (0..99_999_u32, 1..10_u32).prop_map(|(tens, units)| 10 * tens + units))
    }

    fn key_of(id: &str) -> String {
        key(normalised(id).as_bytes())
    }

    proptest! {
        #[test]
        fn every_spelling_of_an_id_has_its_key(
            (plain, other) in any_id().prop_flat_map(|(letters, number)| {
                (Just(format!("{letters}{number}")), respelt(&letters, number))
            })
        ) {
            prop_assert_eq!(key_of(&other), plain);
        }

        #[test]
        fn ids_that_share_a_pseudonym_share_a_key(id in "[0-2]{1,8}|[0-2a-c]{1,6}") {
            for other in parmix_desk::ids::spellings(id.as_bytes()) {
                prop_assert_eq!(key(&other), key_of(&id));
            }
        }
    }

    #[test]
    fn other_letters_or_digits_are_another_id() {
        let ids = ["1", "10", "1.000", "101", "11", "m1", "m10", "m0", "m", "1m", "é1", "e1", "м1"];
        assert_eq!(std::collections::HashSet::from(ids.map(key_of)).len(), ids.len());
        assert_eq!(["1’028.00", "1028.000", "1028,0,"].map(key_of), ["1028"; 3]);
    }
}
