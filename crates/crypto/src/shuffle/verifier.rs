//! What the verifier can do in each of the arguments: read messages, draw challenges, and require
//! that a vector opens a combination of commitments.

use curve25519_dalek::{
    RistrettoPoint, Scalar,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use rayon::prelude::*;

use crate::{
    Result,
    bulk::generators,
    group::{self, Reader, require},
    scalars::{STRIDE, dot},
    stream::Stream,
    transcript::Transcript,
};

pub(super) struct Verifier<'a> {
    transcript: Transcript,
    proof: Reader<'a>,
    equations: Vec<Equation>,
}

/// Values, and then their blinding.
pub(super) struct Opening {
    pub values: Vec<Scalar>,
    pub blinding: Scalar,
}

/// `com(opening) = Σ factor·commitment`
struct Equation {
    opening: Opening,
    terms: Vec<(Scalar, RistrettoPoint)>,
}

impl<'a> Verifier<'a> {
    pub fn new(transcript: Transcript, proof: Reader<'a>) -> Self {
        Self { transcript, proof, equations: Vec::new() }
    }

    fn receive(&mut self, count: usize) -> Result<&'a [group::Word]> {
        let words = self.proof.words(count)?;
        self.transcript.message(words.as_flattened());
        Ok(words)
    }

    pub fn points(&mut self, count: usize) -> Result<Vec<RistrettoPoint>> {
        self.receive(count)?.iter().map(group::point).collect()
    }

    pub fn point(&mut self) -> Result<RistrettoPoint> {
        Ok(self.points(1)?.into_iter().sum())
    }

    pub fn scalar(&mut self) -> Result<Scalar> {
        self.receive(1)?.iter().map(group::scalar).sum()
    }

    /// Reads `len` values and a blinding.
    pub fn opening(&mut self, len: usize) -> Result<Opening> {
        let values = self.receive(len)?.par_iter().with_min_len(STRIDE).map(group::scalar);
        Ok(Opening { values: values.collect::<Result<_>>()?, blinding: self.scalar()? })
    }

    pub fn challenge(&mut self, name: u8) -> Stream {
        self.transcript.draw(name)
    }

    /// Requires that `opening` opens the sum of `terms`. [`Verifier::finish`] checks it.
    pub fn require_opens(
        &mut self,
        opening: Opening,
        terms: impl IntoIterator<Item = (Scalar, RistrettoPoint)>,
    ) {
        self.equations.push(Equation { opening, terms: terms.into_iter().collect() });
    }

    /// Checks a random combination of the equations. Its weights depend on the whole proof.
    pub fn finish(mut self) -> Result<()> {
        require(self.proof.rest().is_empty())?;
        let weights = self.transcript.draw(b'w').scalars(self.equations.len());
        let weighted = || weights.iter().zip(&self.equations);

        let len = weighted().map(|(_, it)| it.opening.values.len()).max().unwrap_or(0);
        let value = |i| dot(weighted().filter_map(|(w, it)| Some((w, it.opening.values.get(i)?))));
        let values: Vec<Scalar> =
            (0..len).into_par_iter().with_min_len(STRIDE).map(value).collect();
        let blinding: Scalar = weighted().map(|(w, it)| w * it.opening.blinding).sum();

        let terms = weighted().flat_map(|(w, it)| it.terms.iter().map(move |(k, c)| (w * k, c)));
        let (factors, commitments): (Vec<_>, Vec<&RistrettoPoint>) = terms.unzip();
        let left = generators::sum(&values) + &*generators::BLINDING * &blinding;
        require(
            (left - RistrettoPoint::vartime_multiscalar_mul(factors, commitments)).is_identity(),
        )
    }
}
