//! An id's letters and digits, in any script. Late members' pseudonyms depend on [`key`], so it must not change.

use icu_normalizer::ComposingNormalizerBorrowed;
use parmix_client::plain_digit;

/// What all spellings of an id share: its letters and digits, without the zeros that lead its first number, and without
/// a number's fraction of zero.
pub fn key(id: &[u8]) -> String {
    let folded = folded(id);
    let mut key = without_zero_fraction(&folded).replace(|it| !is_letter_or_digit(it), "");
    key.drain(..key.len() - key.trim_start_matches('0').len());
    if let Some(start) = key.find(|it: char| it.is_ascii_digit()) {
        let pairs = key.bytes().zip(key.bytes().skip(1)).skip(start);
        let zeros = pairs.take_while(|(own, next)| *own == b'0' && next.is_ascii_digit()).count();
        key.drain(start..start + zeros);
    }
    key
}

/// In one width and one case, with the digits of every script as 0 to 9.
pub fn folded(id: &[u8]) -> String {
    let id = String::from_utf8_lossy(id);
    if id.is_ascii() {
        return id.into_owned();
    }
    let composed = ComposingNormalizerBorrowed::new_nfkc().normalize_iter(id.chars());
    composed.flat_map(char::to_uppercase).flat_map(char::to_lowercase).map(plain_digit).collect()
}

/// Unicode counts some apostrophes and accents among the letters.
pub fn is_letter_or_digit(character: char) -> bool {
    character.is_alphanumeric() && !matches!(character, '\u{2b0}'..='\u{2ff}')
}

/// `1041` for `1041.00`. Three zeros may be a group of thousands, as in `1.000`.
fn without_zero_fraction(id: &str) -> &str {
    let id = id.trim_matches(|it| !is_letter_or_digit(it));
    let Some((whole, fraction)) = id.rsplit_once(['.', ',']) else { return id };
    let last_group = whole.bytes().rev().take_while(u8::is_ascii_digit).count();
    let is_zero = fraction.bytes().all(|it| it == b'0') && (fraction.len() != 3 || last_group > 3);
    if is_zero && !whole.contains(|it: char| is_letter_or_digit(it) && !it.is_ascii_digit()) {
        whole
    } else {
        id
    }
}
