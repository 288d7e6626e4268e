//! What a member is sent: a link, and a code to type. Section 3.3 of the specification has both.

use std::{fmt, ops::Deref, str::FromStr, sync::LazyLock};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use bytes::Bytes;
use data_encoding::{Encoding, Specification};
use icu_normalizer::DecomposingNormalizerBorrowed;
use icu_properties::{CodePointMapData, props::GeneralCategory};
use parmix_crypto::{Digest, MemberId, PublicKey, RoundId, sign::SigningKey, submission::encrypt};
use parmix_protocol::{IssuerId, MAX_VERSION, Round, Submission};
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

pub(crate) const SECRET_LEN: usize = 12;
const BODY_LEN: usize = 4 + 1 + SECRET_LEN;
const CODE_CHECK_LEN: usize = 3;
const LINK_CHECK_LEN: usize = 5;
const GROUP_LEN: usize = 4;
const LINK_LEN: usize = 72;
/// Room for a link inside the addresses that mail scanners wrap round it.
const MAX_TEXT_BYTES: usize = 8192;

pub(crate) type Secret = Zeroizing<[u8; SECRET_LEN]>;

/// Crockford's base 32, which reads O as 0, and I and L as 1.
static CODE: LazyLock<Encoding> = LazyLock::new(|| {
    let mut code = Specification::new();
    code.symbols.push_str("0123456789ABCDEFGHJKMNPQRSTVWXYZ");
    code.translate.from.push_str("OIL");
    code.translate.to.push_str("011");
    code.encoding().expect("the alphabet has 32 distinct letters")
});

/// The id that a round's codes and links name: the first register of its line, or in version 3 the round itself.
pub fn named_by_codes(round: &Round) -> RoundId {
    round.line().map_or(round.id(), |line| line.as_round())
}

/// A round's encryption key, together with that round. A ballot is signed for the round whose key encrypts it.
#[derive(Clone, Debug)]
pub struct RoundKey {
    round: RoundId,
    key: PublicKey,
}

impl RoundKey {
    /// Nothing checks that `key` is the round's. [`Client::opening`](crate::Client::opening) gives one that is.
    pub fn new(round: RoundId, key: PublicKey) -> Self {
        Self { round, key }
    }
}

impl Deref for RoundKey {
    type Target = PublicKey;

    fn deref(&self) -> &PublicKey {
        &self.key
    }
}

/// What one issuer sends a member. With one issuer, it is the right to submit once in each round of a register.
/// With two, it
/// is half of that right: see [`Credential::submission_with`].
#[derive(Clone)]
pub struct Credential {
    pub(crate) round: RoundId,
    pub(crate) member: MemberId,
    pub(crate) issuer: IssuerId,
    pub(crate) version: u8,
    pub(crate) secret: Secret,
}

/// Why a link or a code cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadCredential {
    #[error("this is not a whole link; copy it again, with all 72 characters after the #")]
    Link,
    #[error("this code is mistyped, or is for another round; it has 32 letters and digits")]
    Code,
}

impl Credential {
    /// Reads a typed code, in any case, with or without spaces and dashes. `round` is what [`named_by_codes`] gives.
    pub fn from_code(round: RoundId, text: &str) -> Result<Self, BadCredential> {
        let letters = plain_letters(text).filter(|it| it.is_alphanumeric());
        let letters = Zeroizing::new(String::from_iter(letters.flat_map(char::to_uppercase)));
        let bytes = CODE.decode(letters.as_bytes()).map_err(|_| BadCredential::Code)?;
        Self::from_bytes(round, &Zeroizing::new(bytes), CODE_CHECK_LEN).ok_or(BadCredential::Code)
    }

    /// The id that it names, which since version 4 is a register's: see [`named_by_codes`].
    pub fn round(&self) -> RoundId {
        self.round
    }

    /// Its place on the roll.
    pub fn member(&self) -> MemberId {
        self.member
    }

    /// Who issued it.
    pub fn issuer(&self) -> IssuerId {
        self.issuer
    }

    /// 0 if its key is on the roll. Otherwise, the version that a change gave its key.
    pub fn version(&self) -> u8 {
        self.version
    }

    /// The key whose public half is on the roll, or in a change.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.key_seed())
    }

    pub(crate) fn key_seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(Digest::tagged("parmix v3 credential", &[&self.body()]).0)
    }

    /// Encrypts and signs `plaintext`, in a round with one issuer. `seed` must be fresh and stay secret.
    /// Take `key` from [`Client::opening`](crate::Client::opening), so that nothing is signed before the opening.
    pub fn submission(
        &self,
        key: &RoundKey,
        plaintext: &[u8],
        seed: &[u8; 32],
    ) -> parmix_crypto::Result<Bytes> {
        self.submission_with(None, key, plaintext, seed)
    }

    /// The same in any round. `other` is the same member's credential from the other issuer, if there are two.
    pub fn submission_with(
        &self,
        other: Option<&Self>,
        key: &RoundKey,
        plaintext: &[u8],
        seed: &[u8; 32],
    ) -> parmix_crypto::Result<Bytes> {
        self.submission_for(self.member, other, key, plaintext, seed)
    }

    /// The same for `member`, who is this credential's own or else one whose proxy it holds.
    pub fn submission_for(
        &self,
        member: MemberId,
        other: Option<&Self>,
        key: &RoundKey,
        plaintext: &[u8],
        seed: &[u8; 32],
    ) -> parmix_crypto::Result<Bytes> {
        let mut halves = Vec::from_iter([self].into_iter().chain(other));
        halves.sort_by_key(|half| half.issuer);
        let halves = Vec::from_iter(halves.iter().map(|half| (half.version, half.signing_key())));
        let body = encrypt(key.round, key, member, plaintext, seed)?;
        let named =
            if member == self.member { member } else { parmix_protocol::proxies::by_proxy(member) };
        Ok(Submission::sign_with(key.round, named, &halves, &body))
    }

    /// What follows the `#` of a link: 72 characters. It is secret, which is why there is no `Display`.
    pub fn to_text(&self) -> Zeroizing<String> {
        let bytes = Zeroizing::new([&self.round.0.0[..], &self.checked(LINK_CHECK_LEN)].concat());
        Zeroizing::new(URL_SAFE_NO_PAD.encode(&bytes))
    }

    /// The link to the ballot page at `page`. A browser never sends what follows the `#`.
    pub fn link(&self, page: &str) -> Zeroizing<String> {
        Zeroizing::new([page, "#", &self.to_text()].concat())
    }

    /// The code to type: eight groups of four, joined by dashes so that no spreadsheet takes it for a number.
    pub fn code(&self) -> Zeroizing<String> {
        let letters = Zeroizing::new(CODE.encode(&self.checked(CODE_CHECK_LEN)));
        let starts = (0..letters.len()).step_by(GROUP_LEN);
        let groups = Vec::from_iter(starts.filter_map(|at| letters.get(at..at + GROUP_LEN)));
        Zeroizing::new(groups.join("-"))
    }

    /// The member's number is in it, so that one guess at a secret tests one key and not the whole roll.
    fn body(&self) -> Zeroizing<Vec<u8>> {
        let half = [self.issuer.0 << 7 | self.version];
        Zeroizing::new([&self.member.0.to_le_bytes()[..], &half, &*self.secret].concat())
    }

    fn checked(&self, check_len: usize) -> Zeroizing<Vec<u8>> {
        let body = self.body();
        let check = Digest::tagged("parmix v3 credential check", &[&self.round.0.0, &body]).0;
        Zeroizing::new(body.iter().chain(&check).take(BODY_LEN + check_len).copied().collect())
    }

    fn from_link(letters: &[u8]) -> Option<Self> {
        let bytes = Zeroizing::new(URL_SAFE_NO_PAD.decode(letters).ok()?);
        let (&round, rest) = bytes.split_first_chunk()?;
        Self::from_bytes(RoundId(Digest(round)), rest, LINK_CHECK_LEN)
    }

    fn from_bytes(round: RoundId, bytes: &[u8], check_len: usize) -> Option<Self> {
        let (&[member @ .., half], rest) = bytes.split_first_chunk::<5>()?;
        let read = Self {
            round,
            member: MemberId(u32::from_le_bytes(member)),
            issuer: IssuerId(half >> 7),
            version: half & MAX_VERSION,
            secret: Zeroizing::new(*rest.first_chunk()?),
        };
        (*read.checked(check_len) == bytes).then_some(read)
    }
}

impl FromStr for Credential {
    type Err = BadCredential;

    /// Takes a whole link, or what follows its `#`, as a mail program or a keyboard may leave it: escaped,
    /// broken over lines, or with more before or after it. The check shows where in the text it is.
    fn from_str(text: &str) -> Result<Self, BadCredential> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(BadCredential::Link);
        }
        let text = Zeroizing::new(percent_decode_str(text).decode_utf8_lossy().into_owned());
        let mut letters = Zeroizing::new(Vec::with_capacity(2 * text.len()));
        for letter in plain_letters(&text) {
            match letter {
                // Keyboards make a long dash of two hyphens.
                '\u{2014}' => letters.extend(b"--"),
                '\u{2010}'..='\u{2013}' | '\u{2212}' => letters.push(b'-'),
                'A'..='Z' | 'a'..='z' | '0'..='9' | '-' | '_' => letters.push(letter as u8),
                _ => {}
            }
        }
        let mut found = letters.windows(LINK_LEN).filter_map(Self::from_link);
        let first = found.next().ok_or(BadCredential::Link)?;
        let is_alone = found.all(|other| other.to_text() == first.to_text());
        is_alone.then_some(first).ok_or(BadCredential::Link)
    }
}

/// The text with wide letters and all digits as ordinary ones, and with accents apart from their letters.
fn plain_letters(text: &str) -> impl Iterator<Item = char> {
    DecomposingNormalizerBorrowed::new_nfkd().normalize_iter(text.chars()).map(plain_digit)
}

/// A digit of any script as 0 to 9, and any other character as it is.
///
/// Unicode keeps the digits of each script in a row from 0 to 9, and some such rows adjoin.
pub fn plain_digit(character: char) -> char {
    let categories = CodePointMapData::<GeneralCategory>::new();
    let is_digit = |it: &char| categories.get(*it) == GeneralCategory::DecimalNumber;
    let place = ('\0'..=character).rev().take_while(is_digit).count().checked_sub(1);
    place.map_or(character, |place| char::from(b'0' + (place % 10) as u8))
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credential(member {} of round {:.12})", self.member, self.round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND: RoundId = RoundId(Digest([2; 32]));

    fn example() -> Credential {
        let secret = Zeroizing::new(*b"twelve bytes");
        Credential { round: ROUND, member: MemberId(258), issuer: IssuerId(1), version: 3, secret }
    }

    #[test]
    fn the_link_the_code_and_the_key_are_those_of_the_specification() {
        let spec = include_str!("../../../docs/spec.md");
        let key = example().signing_key().public().to_string();
        for text in [&*example().to_text(), &*example().code(), &key] {
            assert!(spec.contains(&format!("`{text}`")), "{text}");
        }
    }

    #[test]
    fn a_code_is_read_whatever_its_case_spaces_and_look_alikes() {
        let code = Credential { member: MemberId(8), ..example() }.code();
        assert!(code.contains('0') && code.contains('1'));
        let typed = code.to_lowercase().replace('-', " \u{2013}").replace('0', "o");
        for typed in [typed.replace('1', "I"), typed.replace('1', "l"), code.replace('-', "")] {
            assert_eq!(Credential::from_code(ROUND, &typed).unwrap().code(), code);
        }
    }

    #[test]
    fn a_code_is_read_with_the_digits_of_any_script() {
        let code = example().code();
        for zero in ['٠', '۰', '०', '০', '๐'] {
            let own = |it: char| char::from_u32(zero as u32 + it.to_digit(10)?);
            let typed = String::from_iter(code.chars().map(|it| own(it).unwrap_or(it)));
            assert_eq!(Credential::from_code(ROUND, &typed).unwrap().code(), code);
        }
    }

    #[test]
    fn a_wrong_missing_or_swapped_letter_of_a_code_is_noticed_and_so_is_another_round() {
        let code = example().code().replace('-', "").into_bytes();
        let is_read =
            |typed: &[u8]| Credential::from_code(ROUND, str::from_utf8(typed).unwrap()).is_ok();
        for at in 0..code.len() {
            let (mut swapped, mut short) = (code.clone(), code.clone());
            swapped.swap(at, (at + 1) % code.len());
            short.remove(at);
            let wrong = CODE.specification().symbols.into_bytes().into_iter().map(|letter| {
                Vec::from_iter((0..).zip(&code).map(|(i, &it)| if i == at { letter } else { it }))
            });
            wrong.chain([swapped, short]).for_each(|it| assert_eq!(is_read(&it), it == code));
        }
        assert!(Credential::from_code(RoundId(Digest([3; 32])), &example().code()).is_err());
    }

    #[test]
    fn links_and_codes_are_read_as_the_vectors_say() {
        let vectors: serde_json::Value =
            include_str!("../../../vectors/links.json").parse().unwrap();
        let from_code = |text: &str| Credential::from_code(ROUND, text);
        for (kind, read) in
            [("links", &Credential::from_str as &dyn Fn(&str) -> _), ("codes", &from_code)]
        {
            for case in vectors[kind].as_array().unwrap() {
                let found = read(case["text"].as_str().unwrap()).ok().map(|it| it.to_text());
                assert_eq!(
                    found.as_ref().map(|it| it.as_str()),
                    case["credential"].as_str(),
                    "{case}"
                );
            }
        }
    }

    #[test]
    fn a_mistyped_or_cut_link_is_noticed() {
        let text = example().to_text();
        let read: Credential =
            format!("<{}>.", *example().link("https://vote.example/")).parse().unwrap();
        assert_eq!(read.code(), example().code());
        for position in 0..text.len() {
            let mut mistyped = text.to_string();
            let other = if text.as_bytes().get(position) == Some(&b'x') { "y" } else { "x" };
            mistyped.replace_range(position..=position, other);
            assert!(mistyped.parse::<Credential>().is_err());
            assert!(text.split_at(position).0.parse::<Credential>().is_err());
        }
    }
}
