//! Shamir's secret sharing. Server `s` holds the polynomial's value at `s + 1`.

use std::ops::{Add, Mul};

use curve25519_dalek::{RistrettoPoint, Scalar, traits::VartimeMultiscalarMul};

use crate::{Error, Result, ServerId};

fn abscissa(server: ServerId) -> u32 {
    u32::from(server.0) + 1
}

/// The value for `server` of a polynomial of scalars or of points, lowest coefficient first.
pub(crate) fn evaluate<T>(coefficients: impl DoubleEndedIterator<Item = T>, server: ServerId) -> T
where
    T: Default + Add<Output = T> + Mul<Scalar, Output = T>,
{
    let x = Scalar::from(abscissa(server));
    coefficients.rev().reduce(|value, coefficient| value * x + coefficient).unwrap_or_default()
}

/// The product of the distances from `server` to all others of `count`. In every quorum, its coefficient times this is an integer.
pub(crate) fn divisor(server: ServerId, count: usize) -> Scalar {
    let others = (0..count).filter(|other| *other != server.index());
    others.map(|other| Scalar::from(other.abs_diff(server.index()) as u64)).product()
}

/// Refuses a list that names a server twice, or that has no more than `tolerate` servers.
pub(crate) fn check_quorum(
    servers: impl IntoIterator<Item = ServerId>,
    tolerate: u16,
) -> Result<()> {
    let mut seen = std::collections::BTreeSet::new();
    if let Some(server) = servers.into_iter().find(|server| !seen.insert(*server)) {
        return Err(Error::RepeatedServer(server));
    }
    let (needed, got) = (usize::from(tolerate) + 1, seen.len());
    if got < needed { Err(Error::TooFew { needed, got }) } else { Ok(()) }
}

/// T+1 distinct servers, whose values decide a polynomial's value at zero.
pub(crate) struct Quorum(Vec<u32>);

impl Quorum {
    /// The first T+1 of `servers`.
    pub fn new(servers: impl Iterator<Item = ServerId> + Clone, tolerate: u16) -> Result<Self> {
        check_quorum(servers.clone(), tolerate)?;
        Ok(Self(servers.take(usize::from(tolerate) + 1).map(abscissa).collect()))
    }

    fn others(&self, x: u32) -> impl Iterator<Item = u32> {
        self.0.iter().copied().filter(move |other| *other != x)
    }

    /// Lagrange's coefficients at zero.
    pub fn coefficients(&self) -> Vec<Scalar> {
        let others = |x| self.others(x).map(Scalar::from);
        let below = |&x: &u32| others(x).map(|other| other - Scalar::from(x)).product();
        let mut inverses = Vec::from_iter(self.0.iter().map(below));
        Scalar::invert_batch_alloc(&mut inverses);
        self.0.iter().zip(inverses).map(|(&x, it)| others(x).product::<Scalar>() * it).collect()
    }

    /// The value at zero, given the servers' `values` in the order of [`Quorum::new`].
    pub fn interpolate<'a>(
        &self,
        values: impl Iterator<Item = &'a RistrettoPoint>,
    ) -> RistrettoPoint {
        let values: Vec<_> = values.take(self.0.len()).collect();
        RistrettoPoint::vartime_multiscalar_mul(self.coefficients(), values)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn with_nine_servers_a_coefficient_times_its_divisor_is_an_integer_of_22_bits(
            servers in prop::collection::hash_set((0..9_u16).prop_map(ServerId), 4)
        ) {
            let quorum = Quorum::new(servers.iter().copied(), 3).unwrap();
            for (server, coefficient) in servers.iter().zip(quorum.coefficients()) {
                let factor = coefficient * divisor(*server, 9);
                let is_short = |it: Scalar| it.as_bytes()[2] < 64 && it.as_bytes()[3..] == [0; 29];
                prop_assert!(is_short(factor) || is_short(-factor));
            }
        }
    }
}
