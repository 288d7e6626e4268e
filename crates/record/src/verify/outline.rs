//! Reading a result's text from anybody, in memory that grows neither with the rankings nor with a lie.

use parmix_protocol::result::RoundResult;

/// What parsing takes, roughly, for each list or object and for each item in one.
const WEIGHT_OF_BRACKET: usize = 512;
const WEIGHT_OF_COMMA: usize = 64;
/// Beside twice the weight of the right result, this leaves room for a later one's remixes and blame.
const SPARE_WEIGHT: usize = 16 << 20;
/// Stands for rankings that hold a string, so that the outline cannot be parsed.
const NOT_JSON: u8 = b'!';
const KEY: &str = "rankings";
/// The key in its longest spelling, with every letter escaped.
const MAX_KEY_BYTES: usize = 2 + 6 * KEY.len();

/// The text of a result without white space, and with each list of rankings cut down to one pair: its hash as the
/// ranking, and its length as the count. So it still reads as a result.
///
/// Rankings hold only whole numbers, which JSON spells in one way. Two lists are equal just if their hashes are.
pub struct Outline {
    text: Vec<u8>,
    weight: usize,
    max_weight: usize,
    place: Place,
    /// Whether white space has followed the last byte, and that byte.
    is_after_space: bool,
    last: u8,
}

enum Place {
    Outside,
    InString { start: usize, is_escaped: bool },
    AfterKey,
    InRankings(Box<List>),
}

#[derive(Default)]
struct List {
    hasher: blake3::Hasher,
    /// Hashing is slow a byte at a time.
    unhashed: Vec<u8>,
    depth: u64,
    pairs: u64,
}

impl Outline {
    /// The outline of a right result, and the length of its whole text.
    pub(super) fn of(result: &RoundResult) -> (Self, u64) {
        let (mut outline, mut len) = (Self::new(usize::MAX), 0);
        for chunk in result.text().chunks() {
            outline.read(&chunk);
            len += chunk.len() as u64;
        }
        (outline, len)
    }

    /// An empty outline, for a text that is to be compared with this one.
    pub(super) fn rival(&self) -> Self {
        Self::new(self.weight.saturating_mul(2).saturating_add(SPARE_WEIGHT))
    }

    fn new(max_weight: usize) -> Self {
        let (text, place) = (Vec::new(), Place::Outside);
        Self { text, weight: 0, max_weight, place, is_after_space: false, last: b',' }
    }

    /// The outline, or `None` if there is far more in it than in the right one.
    pub(super) fn text(&self) -> Option<&[u8]> {
        (self.weight <= self.max_weight).then_some(&self.text)
    }

    /// Whether the text begins as a JSON object does, after any byte-order mark.
    pub(super) fn opens_an_object(&self) -> bool {
        self.text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&self.text).starts_with(b"{")
    }

    /// Takes the next bytes of the text.
    pub fn read(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            if self.weight > self.max_weight {
                return;
            }
            if let Place::InString { start, is_escaped } = self.place {
                self.read_in_string(byte, start, is_escaped);
            } else if matches!(byte, b' ' | b'\t' | b'\n' | b'\r') {
                self.is_after_space = true;
            } else {
                // Two numbers side by side are an error, and must not become one number.
                if self.is_after_space && !is_punctuation(self.last) && !is_punctuation(byte) {
                    self.read_token(b' ');
                }
                (self.is_after_space, self.last) = (false, byte);
                self.read_token(byte);
            }
        }
    }

    fn read_in_string(&mut self, byte: u8, start: usize, is_escaped: bool) {
        self.keep(byte, 0);
        if is_escaped || byte != b'"' {
            self.place = Place::InString { start, is_escaped: !is_escaped && byte == b'\\' };
            return;
        }
        let string = self.text.get(start..).filter(|string| string.len() <= MAX_KEY_BYTES);
        let word = string.and_then(|string| serde_json::from_slice::<String>(string).ok());
        self.place = if word.as_deref() == Some(KEY) { Place::AfterKey } else { Place::Outside };
    }

    fn read_token(&mut self, byte: u8) {
        if byte == b'"' && matches!(self.place, Place::InRankings(_)) {
            // A bracket in a string could keep the list open, and a whole text would seem to have broken off.
            self.place = Place::Outside;
            self.keep(NOT_JSON, 0);
        }
        if let Place::InRankings(list) = &mut self.place {
            if let Some(pair) = list.read(byte) {
                self.place = Place::Outside;
                pair.bytes().for_each(|byte| self.read_token(byte));
            }
            return;
        }
        let is_after_key = matches!(self.place, Place::AfterKey);
        if is_after_key && byte == b'[' && self.text.ends_with(b":") {
            self.place = Place::InRankings(Box::new(List { depth: 1, ..List::default() }));
            return;
        }
        self.place = match byte {
            b':' if is_after_key => Place::AfterKey,
            b'"' => Place::InString { start: self.text.len(), is_escaped: false },
            _ => Place::Outside,
        };
        let weight = match byte {
            b'[' | b'{' => WEIGHT_OF_BRACKET,
            b',' => WEIGHT_OF_COMMA,
            _ => 0,
        };
        self.keep(byte, weight);
    }

    fn keep(&mut self, byte: u8, more_weight: usize) {
        // A string's byte is held here, in the parsed tree, and in the message that quotes it.
        const WEIGHT_OF_BYTE: usize = 4;
        self.text.push(byte);
        self.weight = self.weight.saturating_add(WEIGHT_OF_BYTE + more_weight);
    }
}

fn is_punctuation(byte: u8) -> bool {
    b"[]{},:".contains(&byte)
}

impl List {
    /// Takes a byte after the opening bracket. At the closing one, gives the text that stands for the list.
    fn read(&mut self, byte: u8) -> Option<String> {
        self.unhashed.push(byte);
        match byte {
            b'[' => {
                self.pairs += u64::from(self.depth == 1);
                self.depth += 1;
            }
            b']' => self.depth -= 1,
            _ => {}
        }
        if self.depth == 0 || self.unhashed.len() == 16 << 10 {
            self.hasher.update(&self.unhashed);
            self.unhashed.clear();
        }
        (self.depth == 0)
            .then(|| format!("[[{:?},{}]]", self.hasher.finalize().as_bytes(), self.pairs))
    }
}
