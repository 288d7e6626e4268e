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
use parmix_protocol::ballot::Form;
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

/// Takes `text` literally, but for its case, the spaces round it, accents and curly quotes.
pub(super) fn pattern(text: &str) -> Option<Pattern> {
    let literal = regex::escape(&plain(text.trim()));
    RegexBuilder::new(&literal).case_insensitive(true).build().ok().map(Pattern)
}

/// The text as someone would type it who has no accents or curly quotes.
fn plain(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    let parts = DecomposingNormalizerBorrowed::new_nfd().normalize_iter(text.chars());
    let typed = parts.filter_map(|part| match part {
        '\u{300}'..='\u{36f}' => None,
        // Unicode does not take these apart.
        'ł' | 'Ł' => Some('l'),
        'ø' | 'Ø' => Some('o'),
        'đ' | 'Đ' => Some('d'),
        'ı' => Some('i'),
        '‘' | '’' => Some('\''),
        '“' | '”' => Some('"'),
        other => Some(other),
    });
    typed.collect()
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
