//! An answer that only its asker can read, on a port that is plain HTTP.
//!
//! Each side draws an X25519 key for one answer. The asker signs its key, since whoever watches the link can copy a pass.

use aws_lc_rs::{
    aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey},
    agreement::{PrivateKey, UnparsedPublicKey, X25519, agree},
};
use hex::FromHex;
use parmix_crypto::{Digest, sign::Signature};
use parmix_protocol::chain::NodeId;

use crate::folder::Membership;

type Public = [u8; 32];

/// What sealing adds to an answer.
pub(crate) const OVERHEAD_BYTES: usize = size_of::<Public>() + MAX_TAG_LEN;

/// The key of one question.
pub(crate) struct Question {
    secret: PrivateKey,
    public: Public,
    /// The public key and its signature, to be sent with the question.
    pub(crate) text: String,
}

impl Question {
    /// From this node to `peer`.
    pub(crate) fn new(asker: &Membership, peer: NodeId) -> Option<Self> {
        let (secret, public) = draw_key()?;
        let signature = asker.key.sign(&digest(asker, [asker.me, peer], &public).0);
        Some(Self { secret, public, text: format!("{}-{signature}", hex::encode(public)) })
    }

    pub(crate) fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (theirs, ciphertext) = sealed.split_first_chunk()?;
        let (cipher, nonce) = cipher(&self.secret, theirs, [&self.public, theirs])?;
        Some(cipher.open_in_place(nonce, Aad::empty(), &mut ciphertext.to_vec()).ok()?.to_vec())
    }
}

/// Encrypts `answer` to the key in `question`, which is a [`Question::text`]. `None` unless `asker` has signed that.
pub(super) fn seal(
    node: &Membership,
    asker: NodeId,
    question: &str,
    mut answer: Vec<u8>,
) -> Option<Vec<u8>> {
    let (theirs, signature) = question.split_once('-')?;
    let (theirs, signature) = (Public::from_hex(theirs).ok()?, FromHex::from_hex(signature).ok()?);
    let signer = node.federation.nodes.get(asker.index())?.key;
    signer.verify(&digest(node, [asker, node.me], &theirs).0, &Signature(signature)).ok()?;
    let (secret, public) = draw_key()?;
    let (cipher, nonce) = cipher(&secret, &theirs, [&theirs, &public])?;
    cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut answer).ok()?;
    Some([&public[..], &answer].concat())
}

fn draw_key() -> Option<(PrivateKey, Public)> {
    let secret = PrivateKey::generate(&X25519).ok()?;
    let public = secret.compute_public_key().ok()?.as_ref().try_into().ok()?;
    Some((secret, public))
}

/// What the first of `ends` signs, to have the second encrypt to `key`.
fn digest(node: &Membership, ends: [NodeId; 2], key: &Public) -> Digest {
    let ends = ends.map(|end| end.0.to_le_bytes());
    Digest::tagged("parmix v5 question key", &[&node.federation.id().0, ends.as_flattened(), key])
}

/// `both` are the asker's public key, and then the other's. The key seals one answer, so the nonce can be fixed.
fn cipher(own: &PrivateKey, theirs: &Public, both: [&Public; 2]) -> Option<(LessSafeKey, Nonce)> {
    let [askers, answerers] = both;
    let derive =
        |shared: &[u8]| Ok(Digest::tagged("parmix v5 sealed answer", &[shared, askers, answerers]));
    let key = agree(own, UnparsedPublicKey::new(&X25519, theirs), (), derive).ok()?;
    let cipher = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key.0).ok()?);
    Some((cipher, Nonce::assume_unique_for_key([0; NONCE_LEN])))
}
