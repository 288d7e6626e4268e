//! The text of a file that a person has saved.

use serde::de::DeserializeOwned;

/// A file is in no encoding that can be told for certain.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "line {line}: it cannot be read as text; save the file as UTF-8 (in a spreadsheet, as \"CSV UTF-8\")"
)]
pub struct NotText {
    /// The first line that cannot be read. The first of all is 1.
    pub line: usize,
}

/// Reads UTF-8, or whatever a byte order mark names. Every line of the result ends in LF, whatever it ended in.
pub fn decode(bytes: &[u8]) -> Result<String, NotText> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let mut text = text.replace("\r\n", "\n");
    if text.contains('\r') {
        text = text.replace('\r', "\n");
    }
    let malformed = is_malformed.then(|| text.find(char::REPLACEMENT_CHARACTER)).flatten();
    match malformed.or_else(|| text.find('\0')) {
        Some(at) => {
            Err(NotText { line: 1 + text.bytes().take(at).filter(|&it| it == b'\n').count() })
        }
        None => Ok(text),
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
