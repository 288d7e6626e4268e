//! Words that a clerk has heard, and may have spelt otherwise than the list does.

use memchr::memmem::Finder;

/// Folded words, all of which a row must have but for a few slips.
pub struct Misspelt {
    words: Vec<String>,
    pieces: Vec<Finder<'static>>,
}

impl Misspelt {
    pub fn new(words: Vec<String>) -> Self {
        let piece_len = |word: &&String| (word.chars().count() + 1) / (most_slips(word) + 1) - 1;
        let mut pieces = Vec::new();
        if let Some(word) = words.iter().max_by_key(piece_len) {
            // There is one more than there can be slips, and a letter between each two, so that no swap touches both.
            let (letters, len) = (Vec::from_iter(word.chars()), piece_len(&word));
            for piece in letters.chunks(len + 1).take(most_slips(word) + 1) {
                pieces.push(Finder::new(&String::from_iter(piece.iter().take(len))).into_owned());
            }
        }
        Self { words, pieces }
    }

    /// A row that fits has one of these exactly.
    pub fn pieces(&self) -> &[Finder<'static>] {
        &self.pieces
    }

    /// How many letters differ, if a row with these words fits. A part of a word fits too, if it is spelt right.
    pub fn slips_in(&self, row: &[String]) -> Option<usize> {
        let least = |word: &String| {
            let most = most_slips(word);
            let slips = |other: &String| match other.contains(word) {
                true => Some(0),
                false if word.len().abs_diff(other.len()) > 4 * most => None,
                false => Some(strsim::osa_distance(word, other)).filter(|&slips| slips <= most),
            };
            row.iter().filter_map(slips).min()
        };
        self.words.iter().map(least).sum()
    }
}

/// A slip adds, drops or changes a letter, or swaps two. A number with one is another's.
fn most_slips(word: &str) -> usize {
    match word.chars().count() {
        _ if word.contains(char::is_numeric) => 0,
        ..3 => 0,
        3..8 => 1,
        8.. => 2,
    }
}
