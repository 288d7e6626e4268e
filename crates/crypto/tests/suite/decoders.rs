//! Every decoder of the crate, driven by arbitrary bytes. The fuzz targets include this file too.

use std::sync::LazyLock;

use parmix_crypto::{
    BatchId, BoxKey, Digest, MemberId, PublicKey, Result, RoundId, ServerId, Step, coin,
    decrypt::{self, Claim},
    hazmat::LocalKeys,
    keygen::{self, Deal},
    shuffle::{self, Slot},
    sign::{Signature, SigningKey, VerifyingKey},
    submission,
};

const ROUND: RoundId = RoundId(Digest([1; 32]));
const SLOT: Slot = Slot { round: ROUND, batch: BatchId(0), step: Step(0), server: ServerId(0) };

type Check = Box<dyn Fn(&[u8]) -> Result<()> + Send + Sync>;

/// A function that takes bytes from outside, and bytes that it accepts.
pub struct Decoder {
    pub name: &'static str,
    pub valid: Vec<u8>,
    /// Whether it takes a secret to make other bytes that it accepts.
    authentic: bool,
    check: Check,
}

impl Decoder {
    /// Tries `data` as it is, and then as a list of edits to the valid bytes, which reach deeper.
    pub fn exercise(&self, data: &[u8]) {
        let mut edited = self.valid.clone();
        data.as_chunks().0.iter().take(4).for_each(|edit| apply(edit, &mut edited));
        for bytes in [data, &edited] {
            let accepted = (self.check)(bytes).is_ok();
            if self.authentic || bytes == self.valid {
                assert_eq!(accepted, bytes == self.valid, "{}", self.name);
            }
        }
    }
}

fn apply(&[kind, low, high, value]: &[u8; 4], bytes: &mut Vec<u8>) {
    let words = bytes.len() / 32;
    if words == 0 {
        return;
    }
    let at = usize::from(u16::from_le_bytes([low, high])) % (32 * words);
    let (word, other) = (at / 32 * 32, usize::from(value) % words * 32);
    match kind % 6 {
        0 => bytes[at] ^= value,
        1 => bytes[word..word + 32].fill(if value < 128 { 0 } else { 0xff }),
        2 => bytes.copy_within(other..other + 32, word),
        3 => bytes.extend_from_within(word..),
        4 => bytes.truncate(word),
        _ => bytes.truncate(at),
    }
}

pub static DECODERS: LazyLock<Vec<Decoder>> = LazyLock::new(|| {
    let local = &*Box::leak(Box::new(LocalKeys::new(ROUND, 3, 1, 2).unwrap()));
    let LocalKeys { setup, secrets, keys, shares } = local;
    let (key, me, id, seal) = (keys.public_key(), SLOT.server, SLOT.batch, &ROUND.0);
    let keep = |bytes: Vec<u8>| &*bytes.leak();
    let encrypt =
        |byte| submission::encrypt(ROUND, key, MemberId(0), &[byte; 60], &[0; 32]).unwrap();
    let input = keep([&encrypt(1)[..96], &encrypt(2)[..96]].concat());
    let mixed = shuffle::shuffle(&SLOT, key, &secrets[0], input).unwrap();
    let (output, proof) = (keep(mixed.output), keep(mixed.proof));
    let deal = keygen::deal(setup, me, &secrets[0]);
    let [mine, other] = [0, 2].map(|s| keep(decrypt::share(keys, &shares[s], id, output).unwrap()));
    let combine = move |batch: &[u8], mine: &[u8]| {
        decrypt::combine(keys, id, batch, &[(me, mine), (ServerId(2), other)])
    };
    let plaintexts = combine(output, mine).unwrap();
    let (claim, endorsement) = decrypt::endorse(keys, &shares[0], id, output, &plaintexts).unwrap();
    let opening = submission::opening(ROUND, key, MemberId(0), &[1; 60], &[0; 32]);
    let opened = keep(encrypt(1));
    let signer = SigningKey::from_seed(&[0; 32]);

    let authentic =
        |name, valid: &[u8], check| Decoder { name, valid: valid.to_vec(), authentic: true, check };
    let plain = |name, valid, check| Decoder { name, valid, authentic: false, check };
    vec![
        plain(
            "key",
            key.to_bytes(),
            Box::new(|bytes| {
                _ = sized(bytes).map(|word| BoxKey(word).is_valid());
                PublicKey::from_bytes(bytes).map(|key| assert_eq!(key.to_bytes(), bytes))
            }),
        ),
        plain(
            "signature",
            [&signer.public().0[..], &signer.sign(b"").0].concat(),
            Box::new(|bytes| {
                let (key, signature) = bytes.split_at(bytes.len().min(32));
                let key = VerifyingKey(sized(key)?);
                key.is_strong();
                key.verify(b"", &Signature(sized(signature)?))
            }),
        ),
        authentic(
            "submission",
            opened,
            Box::new(|bytes| submission::check(ROUND, key, MemberId(0), bytes)),
        ),
        authentic(
            "opening",
            &*opening,
            Box::new(|bytes| {
                submission::check_opening(ROUND, key, MemberId(0), opened, &sized(bytes)?).map(drop)
            }),
        ),
        authentic("deal", &deal, Box::new(move |bytes| Deal::parse(setup, me, bytes).map(drop))),
        authentic(
            "coin_share",
            &coin::share(keys, &shares[0], seal).unwrap(),
            Box::new(move |bytes| coin::check(keys, me, seal, bytes).map(drop)),
        ),
        authentic(
            "batch",
            output,
            Box::new(move |bytes| {
                _ = shuffle::shuffle(&SLOT, key, &secrets[0], bytes);
                _ = decrypt::share(keys, &shares[0], id, bytes);
                _ = combine(bytes, mine);
                assert!(
                    shuffle::verify(&SLOT, key, bytes, output, proof).is_ok() == (bytes == input)
                );
                shuffle::verify(&SLOT, key, input, bytes, proof)
            }),
        ),
        authentic(
            "shuffle_proof",
            proof,
            Box::new(|bytes| shuffle::verify(&SLOT, key, input, output, bytes)),
        ),
        authentic(
            "decryption_share",
            mine,
            Box::new(move |bytes| {
                let verdict = decrypt::verify_share(keys, me, id, output, bytes);
                assert_eq!(combine(output, bytes).map(drop), verdict);
                verdict
            }),
        ),
        plain(
            "plaintexts",
            plaintexts,
            Box::new(move |bytes| Claim::of(keys, id, output, bytes).map(drop)),
        ),
        plain(
            "claim",
            claim.to_bytes(),
            Box::new(|bytes| {
                Claim::from_bytes(2, bytes).map(|claim| assert_eq!(claim.to_bytes(), bytes))
            }),
        ),
        authentic(
            "endorsement",
            &endorsement,
            Box::new(move |bytes| claim.check_endorsement(keys, me, id, bytes).map(drop)),
        ),
    ]
});

fn sized<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| parmix_crypto::Error::Length)
}
