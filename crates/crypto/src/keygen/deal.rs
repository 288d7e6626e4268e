//! One dealer's contribution to the key: commitments to its polynomials, and everyone's shares.

use std::{fmt, sync::Arc};

use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::{
    Setup,
    proof::{self, Statement, Unopened},
};
use crate::{
    Digest, Error, Result, RoundSecret, ServerId,
    group::{self, Element, Reader, WORD},
    sharing,
};

const DEAL: &str = "parmix v3 deal";

/// A deal whose proof holds, so that every server can open its shares. Clones share their memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deal {
    dealer: ServerId,
    /// Stands for the setup that the deal was checked against.
    context: Digest,
    /// For each polynomial, its T+1 coefficients times `G`.
    commitments: Arc<[Element]>,
    unopened: Arc<[Unopened]>,
}

/// One server's values of one dealer's polynomials. They are wiped when dropped.
#[derive(Clone)]
pub struct DealtShares(pub(super) Zeroizing<Vec<Scalar>>);

/// The size of every deal.
pub fn deal_len(setup: &Setup) -> usize {
    WORD * setup.coefficients() + proof::len(setup)
}

/// The deal of `dealer`. It is empty, and nobody accepts it, if [`Setup::check`] fails or two makings of it differ.
///
/// Check it with [`Deal::parse`] before it leaves the machine. A deal that a hardware fault changed
/// has another challenge, and together with the right one it would show the polynomials.
pub fn deal(setup: &Setup, dealer: ServerId, secret: &RoundSecret) -> Vec<u8> {
    // With one wrong seed or coefficient a deal still holds, so the check alone would let it pass.
    let make = || deal_spoiled(setup, dealer, secret, &[]).unwrap_or_default();
    Some(make()).filter(|deal| *deal == make()).unwrap_or_default()
}

/// A deal that gives false shares to `victims`, and whose proof then fails.
pub(crate) fn deal_spoiled(
    setup: &Setup,
    dealer: ServerId,
    secret: &RoundSecret,
    victims: &[ServerId],
) -> Result<Vec<u8>> {
    setup.check()?;
    let mut randomness = secret.randomness(&setup.context(DEAL, dealer));
    let coefficients = randomness.draw(b'a').scalars(setup.coefficients());
    let commit = |coefficient| Element::from(RistrettoPoint::mul_base(coefficient));
    let commitments: Vec<_> = coefficients.iter().map(commit).collect();
    let statement = Statement::new(setup, dealer, &commitments);
    let proof = statement.prove(&coefficients, &mut randomness, victims)?;
    Ok([group::concat(&commitments), proof].concat())
}

impl Deal {
    /// Reads the deal of `dealer` and checks its length, its encodings and its proof.
    pub fn parse(setup: &Setup, dealer: ServerId, bytes: &[u8]) -> Result<Self> {
        setup.check()?;
        setup.box_key(dealer)?;
        let mut reader = Reader::new(bytes, deal_len(setup))?;
        let commitments = reader.elements(setup.coefficients())?;
        let unopened = Statement::new(setup, dealer, &commitments).verify(reader.rest())?;
        let context = setup.context(DEAL, dealer).state();
        Ok(Self { dealer, context, commitments: commitments.into(), unopened: unopened.into() })
    }

    /// Who dealt it.
    pub fn dealer(&self) -> ServerId {
        self.dealer
    }

    /// The shares for server `me`. This fails only if `secret` is not the one behind its box key.
    pub fn open(&self, setup: &Setup, me: ServerId, secret: &RoundSecret) -> Result<DealtShares> {
        self.check_setup(setup)?;
        if *setup.box_key(me)?.bytes() != secret.box_key().0 {
            return Err(Error::WrongSecret);
        }
        let box_secret = secret.box_secret();
        let polynomials = self.commitments.chunks(setup.threshold());
        let expected: Vec<_> =
            polynomials.map(|a| sharing::evaluate(a.iter().map(|a| *a.point()), me)).collect();
        // A dealer can get a few false repetitions past the proof, but at least one is true.
        self.unopened
            .iter()
            .flat_map(|repetition| repetition.decrypt(setup, self.dealer, me, &box_secret))
            .find(|shares| shares.iter().map(RistrettoPoint::mul_base).eq(expected.iter().copied()))
            .map(DealtShares)
            .ok_or(Error::Proof)
    }

    pub(super) fn check_setup(&self, setup: &Setup) -> Result<()> {
        let same = setup.context(DEAL, self.dealer).state() == self.context;
        if same { Ok(()) } else { Err(Error::Setup) }
    }

    pub(super) fn commitments(&self) -> impl Iterator<Item = &RistrettoPoint> {
        self.commitments.iter().map(Element::point)
    }
}

impl fmt::Debug for DealtShares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("DealtShares(..)")
    }
}
