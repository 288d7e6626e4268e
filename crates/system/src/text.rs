//! The text of a file that a person has saved.

use memchr::{memchr, memchr_iter};
use serde::de::DeserializeOwned;

/// A file is in no encoding that can be told for certain.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {}", Self::ADVICE)]
pub struct NotText {
    /// The first line that cannot be read. The first of all is 1.
    pub line: usize,
}

impl NotText {
    /// What is wrong with the line, and what to do.
    pub const ADVICE: &str =
        "it cannot be read as text; save the file as UTF-8 (in a spreadsheet, as \"CSV UTF-8\")";
}

/// Reads UTF-8, or whatever a byte order mark names. Every line of the result ends in LF, whatever it ended in.
pub fn decode(bytes: &[u8]) -> Result<String, NotText> {
    let mut text = String::new();
    Decoder::default().push(bytes, true, &mut text).map(|()| text)
}

/// As [`decode`], for a file that is read in pieces, which may be cut anywhere.
pub struct Decoder {
    inner: encoding_rs::Decoder,
    piece: String,
    line_ends: usize,
    follows_cr: bool,
}

impl Default for Decoder {
    fn default() -> Self {
        Self {
            inner: encoding_rs::UTF_8.new_decoder(),
            piece: String::new(),
            line_ends: 0,
            follows_cr: false,
        }
    }
}

impl Decoder {
    /// Adds the text of the next bytes to `text`.
    pub fn push(&mut self, bytes: &[u8], is_last: bool, text: &mut String) -> Result<(), NotText> {
        let room = self.inner.max_utf8_buffer_length_without_replacement(bytes.len());
        self.piece.clear();
        self.piece.reserve(room.expect("the bytes are in memory"));
        let (outcome, _) =
            self.inner.decode_to_string_without_replacement(bytes, &mut self.piece, is_last);
        let nul = memchr(0, self.piece.as_bytes());
        let (start, mut rest) =
            (text.len(), self.piece.split_at(nul.unwrap_or(self.piece.len())).0);
        while !rest.is_empty() {
            rest = rest.strip_prefix('\n').filter(|_| self.follows_cr).unwrap_or(rest);
            let (line, later) = rest.split_at(memchr(b'\r', rest.as_bytes()).unwrap_or(rest.len()));
            self.follows_cr = !later.is_empty();
            text.push_str(line);
            text.extend(self.follows_cr.then_some('\n'));
            rest = later.get(1..).unwrap_or_default();
        }
        self.line_ends += memchr_iter(b'\n', text.split_at(start).1.as_bytes()).count();
        let is_text = outcome == encoding_rs::DecoderResult::InputEmpty && nul.is_none();
        if is_text { Ok(()) } else { Err(NotText { line: 1 + self.line_ends }) }
    }
}

/// Reads a file of settings. The error says where it is wrong, and why.
pub fn from_toml<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let text = decode(bytes).map_err(|error| error.to_string())?;
    toml::from_str(&text).map_err(|error: toml::de::Error| {
        // A word processor or a web page puts these in, and they look like what TOML wants.
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        let line = text.lines().nth(before.matches('\n').count()).unwrap_or_default();
        let hint = match line.chars().find(|it| "\u{a0}\u{202f}“”‘’„".contains(*it)) {
            _ if text.parse::<toml::Table>().is_ok() => "",
            Some(space) if space.is_whitespace() => {
                "That line has a no-break space; type a plain one."
            }
            Some(_) => "That line has curly quotes; TOML takes only straight ones around a text.",
            None => "",
        };
        format!("{error}{hint}")
    })
}

#[test]
fn a_word_processors_characters_are_named() {
    let complaint = |text: &str| from_toml::<toml::Table>(text.as_bytes()).unwrap_err();
    assert!(complaint("a = 1\nb = “Yes”").contains("curly quotes"));
    assert!(complaint("a =\u{a0}\"Yes\"").contains("no-break space"));
    assert!(complaint("a\u{a0}= 1").contains("no-break space"));
}

#[test]
fn a_marked_encoding_is_read_and_any_other_is_refused_at_its_line() {
    let wide = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for saved in [wide("\u{feff}a\r\né\r\n"), "\u{feff}a\ré\r".into(), "a\né\n".into()] {
        assert_eq!(decode(&saved).as_deref(), Ok("a\né\n"));
    }
    assert_eq!(decode(b"a\r\n\xe9\r\n"), Err(NotText { line: 2 }));
    assert_eq!(decode(&wide("a\n")), Err(NotText { line: 1 }));
}
