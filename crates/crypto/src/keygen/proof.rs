//! The encrypted shares of a deal, with the cut-and-choose proof that every server can open them.

use curve25519_dalek::Scalar;
use rayon::prelude::*;
use zeroize::Zeroizing;

use super::Setup;
use crate::{
    BoxKey, Digest, Result, ServerId,
    bulk::secret::FixedBase,
    group::{self, Element, G, Reader, WORD, Word},
    permutation,
    transcript::Transcript,
};

const MASKS: &str = "parmix v3 deal masks";

/// How many times the dealer encrypts masks to every server.
const REPETITIONS: usize = 144;
/// How many repetitions the challenge leaves unopened. There are over 2¹²⁸ ways to choose them.
const UNOPENED: usize = 48;

/// The size of the challenge and of all that answers it.
pub(super) fn len(setup: &Setup) -> usize {
    let unopened = 1 + setup.shares() + setup.coefficients();
    WORD * (1 + (REPETITIONS - UNOPENED) + UNOPENED * unopened)
}

/// What one dealer claims: each server can decrypt its values of the committed polynomials.
pub(super) struct Statement<'a> {
    setup: &'a Setup,
    dealer: ServerId,
    commitments: &'a [Element],
    generator: FixedBase,
}

/// The values of random polynomials, the masks, encrypted to every server.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Ciphertext {
    ephemeral: Word,
    /// By server, then by polynomial.
    boxes: Vec<Scalar>,
}

/// A repetition that was not opened. If it was made honestly, it gives every server its shares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Unopened {
    ciphertext: Ciphertext,
    /// The coefficients of the dealt polynomials plus those of the masks.
    sums: Vec<Scalar>,
}

/// All that follows from the seeds of some repetitions.
struct Repetitions {
    /// By repetition, then by coefficient.
    masks: Zeroizing<Vec<Scalar>>,
    ciphertexts: Vec<Ciphertext>,
}

impl<'a> Statement<'a> {
    pub fn new(setup: &'a Setup, dealer: ServerId, commitments: &'a [Element]) -> Self {
        Self { setup, dealer, commitments, generator: FixedBase::new(G.point()) }
    }

    /// Encrypts and proves. `victims` get false boxes, which is of use only to tests.
    pub fn prove(
        &self,
        coefficients: &[Scalar],
        randomness: &mut Transcript,
        victims: &[ServerId],
    ) -> Result<Vec<u8>> {
        let mut seeds = Zeroizing::new(vec![[0; WORD]; REPETITIONS]);
        randomness.draw(b's').fill(seeds.as_flattened_mut());
        let mut made = self.expand(&Vec::from_iter(seeds.iter().enumerate()))?;
        made.ciphertexts.iter_mut().for_each(|ciphertext| ciphertext.spoil(self.setup, victims));
        let challenge = self.challenge(&self.digests_of_opened(&made)?);

        let mut proof = challenge.0.to_vec();
        let repetitions = made.ciphertexts.iter().zip(made.masks.chunks(coefficients.len()));
        let choices = is_unopened(&challenge).into_iter().zip(seeds.iter());
        for ((ciphertext, masks), (unopened, seed)) in repetitions.zip(choices) {
            if unopened {
                proof.extend(ciphertext.to_bytes());
                proof.extend(coefficients.iter().zip(masks).flat_map(|(a, r)| (a + r).to_bytes()));
            } else {
                proof.extend(seed);
            }
        }
        Ok(proof)
    }

    /// Checks a proof, and returns the repetitions that hold the shares.
    pub fn verify(&self, proof: &[u8]) -> Result<Vec<Unopened>> {
        let mut reader = Reader::new(proof, len(self.setup))?;
        let challenge = Digest(*reader.word()?);
        let choices = is_unopened(&challenge);
        let (mut seeds, mut unopened) = (Vec::new(), Vec::new());
        for (number, &is_unopened) in choices.iter().enumerate() {
            if is_unopened {
                unopened.push(Unopened::read(self.setup, &mut reader)?);
            } else {
                seeds.push((number, reader.word()?));
            }
        }
        let mut of_opened = self.digests_of_opened(&self.expand(&seeds)?)?.into_iter();
        let mut of_unopened = self.digests_of_unopened(&unopened)?.into_iter();
        let digests = choices.iter().filter_map(|&is_unopened| {
            if is_unopened { of_unopened.next() } else { of_opened.next() }
        });
        group::require(self.challenge(&Vec::from_iter(digests)) == challenge)?;
        Ok(unopened)
    }

    /// Makes the repetitions with these numbers and seeds.
    fn expand(&self, seeds: &[(usize, &Word)]) -> Result<Repetitions> {
        let (setup, context) = (self.setup, self.setup.context(MASKS, self.dealer));
        let mut masks = Zeroizing::new(Vec::with_capacity(seeds.len() * setup.coefficients()));
        let mut secrets = Zeroizing::new(Vec::with_capacity(seeds.len()));
        for &(number, seed) in seeds {
            let mut randomness = context.clone().number(number as u16).private([seed.as_slice()]);
            masks.extend_from_slice(&randomness.draw(b'r').scalars(setup.coefficients()));
            secrets.push(randomness.draw(b'e').scalar());
        }
        let ephemerals = self.generator.times(&secrets)?;
        let shared_with = |key: &BoxKey| FixedBase::new(key.element()?.point()).times(&secrets);
        let shared = setup.box_keys.par_iter().map(shared_with).collect::<Result<Vec<_>>>()?;

        let pads = Pads::new(setup, self.dealer);
        let encrypt = |(index, (masks, ephemeral)): (usize, (&[Scalar], &Word))| {
            let mut boxes = Vec::with_capacity(setup.shares());
            for (server, shared) in setup.servers().zip(shared.iter().flat_map(|it| it.get(index)))
            {
                let pads = pads.of(server, ephemeral, shared);
                boxes
                    .extend(setup.evaluate(masks, server).zip(pads.iter()).map(|(r, pad)| r + pad));
            }
            Ciphertext { ephemeral: *ephemeral, boxes }
        };
        let repetitions = masks.par_chunks(setup.coefficients()).zip(ephemerals.as_slice());
        let ciphertexts = repetitions.enumerate().map(encrypt).collect();
        Ok(Repetitions { masks, ciphertexts })
    }

    /// Here `R = r·G`.
    fn digests_of_opened(&self, repetitions: &Repetitions) -> Result<Vec<Digest>> {
        let points = self.generator.times(&repetitions.masks)?;
        let each = repetitions.ciphertexts.iter().zip(points.chunks(self.commitments.len()));
        Ok(each.map(|(ciphertext, points)| ciphertext.digest(points)).collect())
    }

    /// Here `R = z·G − A`.
    fn digests_of_unopened(&self, repetitions: &[Unopened]) -> Result<Vec<Digest>> {
        let negated = Vec::from_iter(self.commitments.iter().map(|a| (-a.point()).compress().0));
        let sums = Vec::from_iter(repetitions.iter().flat_map(|it| it.sums.iter().copied()));
        let points = self.generator.times_plus(&sums, &negated.repeat(repetitions.len()))?;
        let each = repetitions.iter().zip(points.chunks(self.commitments.len()));
        Ok(each.map(|(repetition, points)| repetition.ciphertext.digest(points)).collect())
    }

    fn challenge(&self, repetitions: &[Digest]) -> Digest {
        let mut context = self.setup.context("parmix v3 deal challenge", self.dealer);
        repetitions.iter().fold(context.elements(self.commitments), Transcript::digest).state()
    }
}

/// For each repetition in turn, whether the challenge leaves it unopened.
fn is_unopened(challenge: &Digest) -> Vec<bool> {
    let order = permutation::from_seed(challenge, REPETITIONS);
    order.into_iter().map(|rank| (rank as usize) < UNOPENED).collect()
}

impl Ciphertext {
    fn to_bytes(&self) -> Vec<u8> {
        let boxes = self.boxes.iter().flat_map(Scalar::to_bytes);
        self.ephemeral.iter().copied().chain(boxes).collect()
    }

    /// Commits to one repetition: this ciphertext, and the masks' coefficients times `G`.
    fn digest(&self, masks: &[Word]) -> Digest {
        Digest::of(&[&self.to_bytes(), masks.as_flattened()].concat())
    }

    fn spoil(&mut self, setup: &Setup, victims: &[ServerId]) {
        let boxes = setup.servers().zip(self.boxes.chunks_mut(setup.polynomials()));
        let spoiled = boxes.filter(|(server, _)| victims.contains(server));
        spoiled.flat_map(|(_, values)| values).for_each(|value| *value += Scalar::ONE);
    }
}

impl Unopened {
    fn read(setup: &Setup, reader: &mut Reader) -> Result<Self> {
        let (ephemeral, boxes) = (*reader.element()?.bytes(), reader.scalars(setup.shares())?);
        let sums = reader.scalars(setup.coefficients())?;
        Ok(Self { ciphertext: Ciphertext { ephemeral, boxes }, sums })
    }

    /// The shares that this repetition gives `server`. The caller must check them.
    pub fn decrypt(
        &self,
        setup: &Setup,
        dealer: ServerId,
        server: ServerId,
        box_secret: &Scalar,
    ) -> Result<Zeroizing<Vec<Scalar>>> {
        let Ciphertext { ephemeral, boxes } = &self.ciphertext;
        let shared = Zeroizing::new((group::point(ephemeral)? * box_secret).compress().0);
        let mut shares = Pads::new(setup, dealer).of(server, ephemeral, &shared);
        let boxes = boxes.iter().skip(server.index() * setup.polynomials());
        let sums = setup.evaluate(&self.sums, server);
        for ((pad, padded_mask), sum) in shares.iter_mut().zip(boxes).zip(sums) {
            *pad += sum - padded_mask;
        }
        Ok(shares)
    }
}

/// The one-time pads of hashed ElGamal, for one dealer's boxes.
struct Pads {
    context: Transcript,
    count: usize,
}

impl Pads {
    fn new(setup: &Setup, dealer: ServerId) -> Self {
        Self { context: setup.context("parmix v3 pad", dealer), count: setup.polynomials() }
    }

    fn of(&self, server: ServerId, ephemeral: &Word, shared: &Word) -> Zeroizing<Vec<Scalar>> {
        self.context
            .clone()
            .server(server)
            .words([ephemeral, shared])
            .draw(b'p')
            .scalars(self.count)
    }
}
