//! Fiat-Shamir transcripts. Every challenge, and every secret that is derived, comes from here.

use zeroize::Zeroizing;

use crate::{
    BatchId, Digest, MemberId, PublicKey, RoundId, ServerId, Step,
    group::{Element, Word},
    stream::Stream,
};

/// A growing string of fields, hashed in the domain of one tag.
///
/// Fields carry no names or lengths. Each has a fixed size, and the tag and the fields before it
/// decide what comes next, so the string can be read in one way only.
#[derive(Clone)]
pub(crate) struct Transcript(Zeroizing<blake3::Hasher>);

impl Transcript {
    /// There is no way to start a transcript without its round.
    pub fn new(tag: &str, round: RoundId) -> Self {
        Self::start(tag, &round.0)
    }

    fn start(tag: &str, first: &Digest) -> Self {
        let mut transcript = Self(Zeroizing::new(blake3::Hasher::new_derive_key(tag)));
        transcript.digest(first);
        transcript
    }

    fn put(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    pub fn number(&mut self, number: u16) -> &mut Self {
        self.put(&number.to_le_bytes())
    }

    pub fn server(&mut self, server: ServerId) -> &mut Self {
        self.number(server.0)
    }

    pub fn batch(&mut self, batch: BatchId) -> &mut Self {
        self.put(&batch.0.to_le_bytes())
    }

    pub fn step(&mut self, step: Step) -> &mut Self {
        self.number(step.0)
    }

    pub fn member(&mut self, member: MemberId) -> &mut Self {
        self.put(&member.0.to_le_bytes())
    }

    pub fn digest(&mut self, digest: &Digest) -> &mut Self {
        self.put(&digest.0)
    }

    pub fn key(&mut self, key: &PublicKey) -> &mut Self {
        self.digest(key.digest())
    }

    /// Bytes of any length enter by their plain digest.
    pub fn bulk(&mut self, bytes: &[u8]) -> &mut Self {
        self.digest(&Digest::of_bulk(bytes))
    }

    pub fn elements<'a>(&mut self, elements: impl IntoIterator<Item = &'a Element>) -> &mut Self {
        elements.into_iter().fold(self, |transcript, element| transcript.put(element.bytes()))
    }

    /// Points that are encoded already.
    pub fn words<'a>(&mut self, words: impl IntoIterator<Item = &'a Word>) -> &mut Self {
        words.into_iter().fold(self, |transcript, word| transcript.put(word))
    }

    /// Part of a proof, whose length follows from what is here already.
    pub fn message(&mut self, bytes: &[u8]) -> &mut Self {
        self.put(bytes)
    }

    /// Appends the one-letter `name` and gives the hash of everything so far, at any length.
    pub fn draw(&mut self, name: u8) -> Stream {
        Stream::of(&self.put(&[name]).0)
    }

    /// The hash of everything so far.
    pub fn state(&self) -> Digest {
        Digest(self.0.finalize().into())
    }

    /// A side transcript that only the holder of `secret` can draw from. What is drawn there
    /// depends on all that is here, so no nonce can serve two statements.
    pub fn private<'a>(&self, secret: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut private = Self::start("parmix v3 private", &self.state());
        secret.into_iter().fold(&mut private, Self::put);
        private
    }
}
