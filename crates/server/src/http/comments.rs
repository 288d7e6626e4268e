//! The comments of a round, in a scratch file. There may be millions, so memory holds only an index.
//!
//! A page costs one or two reads. A search reads them all, which is quick enough to need no index of words.

use std::{
    borrow::Cow,
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
};

use icu_normalizer::DecomposingNormalizerBorrowed;
use parmix_crypto::Digest;
use parmix_protocol::{ballot::Form, text::is_invisible};
use regex::{Regex, RegexBuilder};
use serde::Serialize;
use utoipa::ToSchema;

use crate::folder::Moderation;

pub(super) const MAX_QUERY_BYTES: usize = 200;
pub(super) const MAX_PAGE: usize = 200;
const COMMENTS_A_CHUNK: usize = 64;

/// The comments that are neither empty nor hidden, in the order of the output.
pub(super) struct Comments {
    file: File,
    chunks: Vec<Chunk>,
    shown: usize,
    hidden: usize,
    edition: Digest,
}

/// Where [`COMMENTS_A_CHUNK`] comments are in the file. Only the last chunk has fewer.
struct Chunk {
    start: u64,
    len: usize,
    digest: Digest,
}

/// Writes [`Comments`], a decrypted batch at a time.
pub(super) struct Writer<'a> {
    moderation: &'a Moderation,
    written: Comments,
    unwritten: Vec<String>,
}

/// A page of matches.
#[derive(Debug, PartialEq, Serialize, ToSchema)]
pub(super) struct Found {
    /// How many comments match in all.
    total: usize,
    /// How many the operator has hidden, whether or not they match.
    hidden: usize,
    /// It changes whenever the operator hides other comments. Offsets hold only within one edition.
    edition: Digest,
    /// Those on this page.
    comments: Vec<String>,
}

impl<'a> Writer<'a> {
    pub(super) fn new(file: File, moderation: &'a Moderation) -> Self {
        let written =
            Comments { file, chunks: Vec::new(), shown: 0, hidden: 0, edition: Digest::of(&[]) };
        Self { moderation, written, unwritten: Vec::new() }
    }

    pub(super) fn add_batch(&mut self, form: &Form, plaintexts: &[u8]) -> io::Result<()> {
        let mut ballots = plaintexts.chunks(form.row_len()).filter_map(|row| form.decode_row(row));
        ballots.try_for_each(|ballot| self.add(ballot.comment))
    }

    pub(super) fn finish(mut self) -> io::Result<Comments> {
        if !self.unwritten.is_empty() {
            self.write_chunk()?;
        }
        Ok(self.written)
    }

    fn add(&mut self, comment: String) -> io::Result<()> {
        if comment.is_empty() {
            return Ok(());
        }
        if self.moderation.hides(&comment) {
            self.written.hidden += 1;
            return Ok(());
        }
        self.unwritten.push(comment);
        if self.unwritten.len() == COMMENTS_A_CHUNK { self.write_chunk() } else { Ok(()) }
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        let Comments { file, chunks, shown, edition, .. } = &mut self.written;
        let bytes = borsh::to_vec(&self.unwritten)?;
        file.write_all(&bytes)?;
        let start = chunks.last().map_or(0, |last| last.start + last.len as u64);
        let digest = Digest::of(&bytes);
        chunks.push(Chunk { start, len: bytes.len(), digest });
        *edition = Digest::of(&[edition.0, digest.0].concat());
        *shown += self.unwritten.len();
        self.unwritten.clear();
        Ok(())
    }
}

impl Comments {
    pub(super) fn chunk_count(&self) -> usize {
        self.chunks.len()
    }

    /// The comments of one chunk, or none if there is no such chunk.
    pub(super) fn chunk(&self, number: usize) -> io::Result<Vec<String>> {
        let Some(chunk) = self.chunks.get(number) else { return Ok(Vec::new()) };
        let mut bytes = vec![0; chunk.len];
        self.file.read_exact_at(&mut bytes, chunk.start)?;
        // A failing disk must not put words in a member's mouth.
        if Digest::of(&bytes) != chunk.digest {
            return Err(io::Error::other("the file of comments is damaged"));
        }
        borsh::from_slice(&bytes)
    }

    /// A page of all the comments.
    pub(super) fn page(&self, offset: usize, limit: usize) -> io::Result<Found> {
        let end = offset.saturating_add(limit).min(self.shown);
        let mut nearby = Vec::new();
        for number in offset / COMMENTS_A_CHUNK..end.div_ceil(COMMENTS_A_CHUNK) {
            nearby.extend(self.chunk(number)?);
        }
        let comments = nearby.into_iter().skip(offset % COMMENTS_A_CHUNK).take(limit).collect();
        Ok(Found { total: self.shown, hidden: self.hidden, edition: self.edition, comments })
    }

    /// A page of the comments that match.
    pub(super) fn search(
        &self,
        pattern: &Pattern,
        offset: usize,
        limit: usize,
    ) -> io::Result<Found> {
        let mut found =
            Found { total: 0, hidden: self.hidden, edition: self.edition, comments: Vec::new() };
        for number in 0..self.chunks.len() {
            for comment in self.chunk(number)?.into_iter().filter(|it| pattern.is_match(it)) {
                if found.total >= offset && found.comments.len() < limit {
                    found.comments.push(comment);
                }
                found.total += 1;
            }
        }
        Ok(found)
    }
}

/// What a reader searches for.
pub(super) struct Pattern(Regex);

impl Pattern {
    fn is_match(&self, comment: &str) -> bool {
        self.0.is_match(&plain(comment))
    }
}

/// Takes `text` literally, but for its case, its spacing, and all that [`plain`] leaves out.
pub(super) fn pattern(text: &str) -> Option<Pattern> {
    let mut source = String::new();
    let (mut last, mut has_space) = (None::<char>, false);
    for character in plain(text).chars() {
        if character.is_whitespace() {
            has_space = true;
            continue;
        }
        // Words must be apart in both texts. Whether a space goes beside a sign depends on the language and the writer.
        source += match last {
            Some(last) if !(last.is_alphanumeric() && character.is_alphanumeric()) => r"\s*",
            Some(_) if has_space => r"\s+",
            _ => "",
        };
        source += &regex::escape(character.encode_utf8(&mut [0; 4]));
        (last, has_space) = (Some(character), false);
    }
    RegexBuilder::new(&source).case_insensitive(true).build().ok().map(Pattern)
}

/// The text as someone would type it who has no accents, ligatures or typographer's signs.
fn plain(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    // An accent that stands for an apostrophe would decompose into a space.
    let characters = text.chars().map(|character| if character == '´' { '\'' } else { character });
    let mut typed = String::with_capacity(text.len());
    for part in DecomposingNormalizerBorrowed::new_nfkd().normalize_iter(characters) {
        match part {
            // Accents, and the vowel marks of Hebrew and Arabic, which most writers leave out.
            '\u{300}'..='\u{36f}' | '\u{591}'..='\u{5bd}' | '\u{5c1}' | '\u{5c2}' => {}
            '\u{640}' | '\u{64b}'..='\u{65f}' | '\u{670}' => {}
            _ if is_invisible(part) => {}
            // Unicode does not take these apart. `web/src/public/search.ts` has the same letters.
            'æ' | 'Æ' => typed += "ae",
            'œ' | 'Œ' => typed += "oe",
            'ß' | 'ẞ' => typed += "ss",
            'þ' | 'Þ' => typed += "th",
            'đ' | 'Đ' | 'ð' | 'Ð' => typed.push('d'),
            'ħ' | 'Ħ' => typed.push('h'),
            'ı' => typed.push('i'),
            'ł' | 'Ł' => typed.push('l'),
            'ø' | 'Ø' => typed.push('o'),
            '‘' | '’' | '‚' | '‛' | '‹' | '›' | 'ʼ' | '′' => typed.push('\''),
            '“' | '”' | '„' | '‟' | '«' | '»' => typed.push('"'),
            '‐'..='―' | '−' => typed.push('-'),
            '⁄' => typed.push('/'),
            other => typed.push(other),
        }
    }
    typed.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn comments(texts: impl IntoIterator<Item = impl ToString>) -> Comments {
        let moderation = Moderation::default();
        let mut writer = Writer::new(tempfile::tempfile().unwrap(), &moderation);
        texts.into_iter().for_each(|text| writer.add(text.to_string()).unwrap());
        writer.finish().unwrap()
    }

    fn search(text: &str, offset: usize, limit: usize) -> (usize, Vec<String>) {
        let comments = comments(["Årsmøte", "a.c", "abc", "nytt årsmøte", "ÅRSMØTE!"]);
        let found = comments.search(&pattern(text).unwrap(), offset, limit).unwrap();
        (found.total, found.comments)
    }

    #[test]
    fn a_search_ignores_case_and_counts_beyond_its_page() {
        assert_eq!(search("årsMøte", 1, 1), (3, vec!["nytt årsmøte".into()]));
        assert_eq!(search("", usize::MAX, 9), (5, vec![]));
    }

    #[test]
    fn a_search_needs_no_accents_or_curly_quotes() {
        for (typed, written) in
            [("ecole", "L’École"), ("don't", "don’t"), ("don’t", "don't"), ("merger ", "merger.")]
        {
            assert!(pattern(typed).unwrap().is_match(written), "{typed}");
        }
    }

    #[test]
    fn a_search_finds_any_accent_however_it_was_typed() {
        for (typed, written) in [
            ("caf\u{e9} ouvert", "cafe\u{301} ouvert"),
            ("cafe\u{301}", "caf\u{e9}"),
            ("Dvorak", "Dvořák"),
            ("Bucuresti", "București"),
            ("lodz", "Łódź"),
        ] {
            assert!(pattern(typed).unwrap().is_match(written), "{typed}");
        }
    }

    #[test]
    fn a_search_finds_what_a_plain_keyboard_cannot_type_and_the_other_way_round() {
        for (plain, fine) in [
            ("coeur", "Cœur"),
            ("strasse", "Straße"),
            ("faergen", "FÆRGEN"),
            ("thing", "Þing"),
            ("oui !", "oui\u{202f}!"),
            ("4%", "4\u{a0}%"),
            ("part-time", "part\u{2011}time"),
            ("2026-27", "2026–27"),
            ("pay...", "pay…"),
            ("more pay now", "more\r\npay  now"),
            ("\"non\"", "«\u{a0}non\u{a0}»"),
            ("don't", "don´t"),
            ("office", "o\u{fb03}ce"),
            ("Betriebsrat", "Betriebs\u{ad}rat"),
            ("1/2 day", "½ day"),
            ("pay", "ｐａｙ"),
            ("οδος", "ΟΔΌΣ"),
            ("שלום", "שָׁלוֹם"),
            ("❤!", "❤\u{fe0f}!"),
        ] {
            assert!(pattern(plain).unwrap().is_match(fine), "{plain} does not find {fine}");
            assert!(pattern(fine).unwrap().is_match(plain), "{fine} does not find {plain}");
        }
        for (typed, written) in [("a part", "apart"), ("apart", "a part"), ("4%", "4 5%")] {
            assert!(!pattern(typed).unwrap().is_match(written), "{typed} finds {written}");
        }
    }

    #[test]
    fn the_longest_search_can_be_made() {
        for text in ["!", "a ", "\u{fdfa}"] {
            let longest = text.repeat(MAX_QUERY_BYTES / text.len());
            assert!(pattern(&longest).unwrap().is_match(&longest));
        }
    }

    #[test]
    fn a_search_is_for_text_and_not_for_a_pattern() {
        assert_eq!(search("a.c", 0, 9), (1, vec!["a.c".into()]));
        assert_eq!(search("(", 0, 9), (0, vec![]));
    }

    #[test]
    fn a_page_is_what_a_search_for_everything_gives() {
        let (comments, everything) = (comments(0..200), pattern("").unwrap());
        for offset in [0, 1, 63, 64, 127, 192, 199, 200, 250, usize::MAX] {
            for limit in [0, 1, 8, 64, 200] {
                let found = comments.search(&everything, offset, limit).unwrap();
                assert_eq!(comments.page(offset, limit).unwrap(), found);
            }
        }
    }

    #[test]
    fn a_damaged_file_gives_an_error_and_no_comment() {
        let comments = comments(["yes"]);
        comments.file.write_all_at(b"no!", 8).unwrap();
        assert!(comments.page(0, 1).is_err());
    }
}
