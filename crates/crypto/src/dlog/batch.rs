//! Checking many proofs of knowledge of one logarithm, in one multiscalar multiplication.

use curve25519_dalek::{Scalar, traits::IsIdentity};
use parmix_simd::Backend;

use crate::{
    Error, Result,
    group::{self, G, Word, require},
    stream::Stream,
    transcript::Transcript,
};

/// The equations `K + c·P = s·G`, with their points still encoded.
#[derive(Default)]
pub(crate) struct KnowledgeBatch {
    /// `K` and `P` of each.
    points: Vec<[Word; 2]>,
    /// `c` and `s` of each.
    scalars: Vec<(Scalar, Word)>,
}

impl KnowledgeBatch {
    /// Adds what `Statement::knowledge(context, [image]).verify(commitment ‖ response)` would check.
    pub fn push(
        &mut self,
        mut context: Transcript,
        image: &Word,
        [commitment, response]: &[Word; 2],
    ) {
        let c = context.elements([&G]).words([image, commitment]).draw(b'c').scalar();
        self.points.push([*commitment, *image]);
        self.scalars.push((c, *response));
    }

    /// Accepts if every proof holds. It does not say which one is false.
    pub fn verify(&self) -> Result<()> {
        let backend = Backend::get();
        let words = self.points.as_flattened().iter().chain([G.bytes()]);
        let points = backend.decode(words).ok_or(Error::Point)?;
        let (mut factors, mut of_g) = (Vec::with_capacity(2 * self.points.len() + 1), Scalar::ZERO);
        for ((c, s), weight) in self.scalars.iter().zip(self.weights()) {
            factors.extend([weight, weight * c]);
            of_g -= weight * group::scalar(s)?;
        }
        factors.push(of_g);
        require(backend.sum(&factors, [&points]).is_identity())
    }

    /// Each `c` is a hash of its statement and commitment. The weights depend on the responses too,
    /// or a forger could choose errors that cancel.
    pub(super) fn weights(&self) -> Vec<Scalar> {
        let seed = Vec::from_iter(self.scalars.iter().map(|(c, s)| [c.to_bytes(), *s]));
        Stream::new("parmix v3 fold proofs", seed.as_flattened().as_flattened()).weights(seed.len())
    }
}
