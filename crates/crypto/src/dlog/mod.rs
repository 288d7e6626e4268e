#![doc = include_str!("notes.md")]

mod batch;

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};

pub(crate) use self::batch::KnowledgeBatch;
use crate::{
    Error, Result,
    group::{self, Element, G, Reader, WORD, require},
    transcript::Transcript,
};

/// The size of a proof about this many secrets and bases.
pub(crate) const fn proof_len(secrets: usize, bases: usize) -> usize {
    WORD * secrets * (bases + 1)
}

/// The claim that each row of `images` is `bases` times one secret.
#[derive(Clone)]
pub(crate) struct Statement<const BASES: usize> {
    context: Transcript,
    bases: [Element; BASES],
    images: Vec<[Element; BASES]>,
}

/// A decoded proof, with its challenge.
struct Proof {
    commitments: Vec<Element>,
    c: Scalar,
    responses: Vec<Scalar>,
}

impl Statement<1> {
    /// The prover knows the logarithm of each of `points`.
    pub fn knowledge(context: Transcript, points: impl IntoIterator<Item = Element>) -> Self {
        Self::new(context, [G], points.into_iter().map(|point| [point]).collect())
    }
}

impl Statement<2> {
    /// Each of `images` is to `base` as the matching one of `keys` is to `G`.
    pub fn equality(
        context: Transcript,
        base: Element,
        keys: &[Element],
        images: &[Element],
    ) -> Self {
        debug_assert_eq!(keys.len(), images.len());
        let images = keys.iter().zip(images).map(|(key, image)| [*key, *image]).collect();
        Self::new(context, [G, base], images)
    }
}

impl<const BASES: usize> Statement<BASES> {
    fn new(
        mut context: Transcript,
        bases: [Element; BASES],
        images: Vec<[Element; BASES]>,
    ) -> Self {
        context.elements(&bases).elements(images.as_flattened());
        Self { context, bases, images }
    }

    /// The proof, for a prover that may be asked for it again. A fault can change the challenge and leave some nonces
    /// as they are, and beside the right proof that would give away their secrets. So it is made twice, and verified.
    pub fn prove_repeatably(self, secrets: &[Scalar]) -> Result<Vec<u8>> {
        let proof = self.clone().prove(secrets);
        let is_sound = self.clone().prove(secrets) == proof && self.verify(&proof).is_ok();
        if is_sound { Ok(proof) } else { Err(Error::Miscalculated) }
    }

    /// The proof, for secrets that serve only once.
    pub fn prove(mut self, secrets: &[Scalar]) -> Vec<u8> {
        let mut private = self.context.private(secrets.iter().map(|x| x.as_bytes().as_slice()));
        let nonces = private.draw(b'k').scalars(secrets.len());
        let commitments: Vec<Element> = nonces
            .iter()
            .flat_map(|k| self.bases.map(|base| Element::publish(base.point() * k)))
            .collect();
        let c = self.context.elements(&commitments).draw(b'c').scalar();

        let mut proof = group::concat(&commitments);
        proof
            .extend(nonces.iter().zip(secrets).flat_map(|(k, x)| group::publish_scalar(k + c * x)));
        proof
    }

    fn read(&mut self, proof: &[u8]) -> Result<Proof> {
        let secrets = self.images.len();
        let mut reader = Reader::new(proof, proof_len(secrets, BASES))?;
        let commitments = reader.elements(secrets * BASES)?;
        let responses = reader.scalars(secrets)?;
        let c = self.context.elements(&commitments).draw(b'c').scalar();
        Ok(Proof { commitments, c, responses })
    }

    pub fn verify(mut self, proof: &[u8]) -> Result<()> {
        let Proof { commitments, c, responses } = self.read(proof)?;
        for ((images, commitments), s) in
            self.images.iter().zip(commitments.chunks(BASES)).zip(&responses)
        {
            for ((base, image), commitment) in self.bases.iter().zip(images).zip(commitments) {
                require(recommit(base, s, image, &-c) == *commitment.point())?;
            }
        }
        Ok(())
    }
}

/// `s·base + t·image`, in variable time.
fn recommit(base: &Element, s: &Scalar, image: &Element, t: &Scalar) -> RistrettoPoint {
    if base.bytes() == G.bytes() {
        RistrettoPoint::vartime_double_scalar_mul_basepoint(t, image.point(), s)
    } else {
        RistrettoPoint::vartime_multiscalar_mul([s, t], [base.point(), image.point()])
    }
}

/// The size of what [`exponentiate`] gives for this many secrets.
pub(crate) const fn exponentiation_len(secrets: usize) -> usize {
    WORD * secrets + proof_len(secrets, 2)
}

/// `base` times each of `secrets`.
pub(crate) fn images(base: &Element, secrets: &[Scalar]) -> Vec<Element> {
    secrets.iter().map(|x| Element::publish(base.point() * x)).collect()
}

/// `base` times each of `secrets`, and then the proof that these are the secrets behind `keys`.
pub(crate) fn exponentiate(
    context: Transcript,
    base: Element,
    keys: &[Element],
    secrets: &[Scalar],
) -> Result<Vec<u8>> {
    let images = images(&base, secrets);
    let proof = Statement::equality(context, base, keys, &images).prove_repeatably(secrets)?;
    Ok([group::concat(&images), proof].concat())
}

/// Checks what [`exponentiate`] gave, and returns the images.
pub(crate) fn check_exponentiation(
    context: Transcript,
    base: Element,
    keys: &[Element],
    bytes: &[u8],
) -> Result<Vec<Element>> {
    let mut reader = Reader::new(bytes, exponentiation_len(keys.len()))?;
    let images = reader.elements(keys.len())?;
    Statement::equality(context, base, keys, &images).verify(reader.rest())?;
    Ok(images)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Digest, RoundId};

    fn context() -> Transcript {
        Transcript::new("test", RoundId(Digest::default()))
    }

    fn statement(secret: Scalar) -> Statement<1> {
        Statement::knowledge(context(), [(G.point() * secret).into()])
    }

    fn batch(all: &[(Scalar, Vec<u8>)]) -> KnowledgeBatch {
        let mut batch = KnowledgeBatch::default();
        for (secret, proof) in all {
            let image = (G.point() * secret).compress().0;
            batch.push(context(), &image, proof.as_chunks().0.try_into().unwrap());
        }
        batch
    }

    #[test]
    fn errors_that_were_chosen_to_cancel_under_the_weights_are_refused() {
        let mut all = [2_u8, 3].map(Scalar::from).map(|x| (x, statement(x).prove(&[x])));
        assert_eq!(batch(&all).verify(), Ok(()));
        let weights = batch(&all).weights();
        for ((_, proof), error) in all.iter_mut().zip([weights[1], -weights[0]]) {
            let s = proof.last_chunk_mut().unwrap();
            *s = (group::scalar(s).unwrap() + error).to_bytes();
        }
        assert!(batch(&all).verify().is_err());
    }
}
