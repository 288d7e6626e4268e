//! Key generation by a party that knows every secret.

use std::sync::LazyLock;

use parmix_crypto::{
    BoxKey, MemberId, PublicKey, RoundId, RoundSecret, ServerId, ciphertext_len, encoding,
    keygen::{Deal, KeyShare, RoundKeys, Setup},
    submission,
};

use super::*;

pub fn secret_bytes(server: u16) -> [u8; 32] {
    hash(&server.to_le_bytes())
}

pub fn secret(server: u16) -> RoundSecret {
    RoundSecret::from_bytes(secret_bytes(server))
}

pub fn box_secret(server: u16) -> Scalar {
    Transcript::start("parmix v3 box key", &[&secret_bytes(server)]).scalar()
}

pub fn setup(round: RoundId, servers: u16, tolerate: u16, width: usize) -> Setup {
    let box_keys = (0..servers).map(|s| BoxKey((G * box_secret(s)).compress().0)).collect();
    Setup { round, tolerate, width, box_keys }
}

pub fn about_deal(tag: &'static str, setup: &Setup, dealer: u16) -> Transcript {
    let box_keys = hash(&Vec::from_iter(setup.box_keys.iter().flat_map(|key| key.0)));
    let numbers = [setup.tolerate, setup.width as u16].map(u16::to_le_bytes).concat();
    Transcript::start(tag, &[&setup.round.0.0, &numbers, &box_keys, &dealer.to_le_bytes()])
}

pub fn evaluate(polynomial: &[Scalar], server: u16) -> Scalar {
    let x = Scalar::from(server + 1);
    polynomial.iter().rev().fold(Scalar::ZERO, |value, a| value * x + a)
}

pub fn interpolate(values: &[(u16, Point)]) -> Point {
    let lambda = |s: u16| -> Scalar {
        let others = values.iter().filter(|(q, _)| *q != s).map(|(q, _)| Scalar::from(*q));
        others.map(|q| (q + Scalar::ONE) * (q - Scalar::from(s)).invert()).product()
    };
    values.iter().map(|(s, value)| value * lambda(*s)).sum()
}

pub const REPETITIONS: usize = 144;

/// One repetition of a deal's proof.
#[derive(Clone)]
pub struct Repetition {
    pub seed: Vec<u8>,
    pub masks: Vec<Scalar>,
    pub e: Scalar,
    /// By server, then by polynomial.
    pub boxes: Vec<Scalar>,
}

impl Repetition {
    fn new(setup: &Setup, dealer: u16, number: u16, seed: &[u8]) -> Self {
        let threshold = usize::from(setup.tolerate) + 1;
        let mut t = about_deal("parmix v3 deal masks", setup, dealer);
        let mut private = t.append(&number.to_le_bytes()).private(seed);
        let masks = private.draw(b'r').scalars((setup.width + 1) * threshold);
        let e = private.draw(b'e').scalar();
        let ephemeral = times_g(&[e]);
        let boxes = (0..setup.box_keys.len() as u16).flat_map(|s| {
            let mut t = about_deal("parmix v3 pad", setup, dealer);
            t.append(&s.to_le_bytes()).append(&ephemeral).append(&times_g(&[e * box_secret(s)]));
            let pads = t.draw(b'p').scalars(setup.width + 1);
            masks.chunks(threshold).zip(pads).map(move |(mask, pad)| evaluate(mask, s) + pad)
        });
        Self { seed: seed.to_vec(), boxes: boxes.collect(), masks, e }
    }

    fn ciphertext(&self) -> Vec<u8> {
        [times_g(&[self.e]), encode_scalars(&self.boxes)].concat()
    }
}

fn times_g(scalars: &[Scalar]) -> Vec<u8> {
    encode(&Vec::from_iter(scalars.iter().map(Point::mul_base)))
}

/// A deal before it is written. A test changes the part that it wants to lie about.
#[derive(Clone)]
pub struct Dealer {
    pub setup: Setup,
    pub dealer: u16,
    pub polynomials: Vec<Vec<Scalar>>,
    pub commitments: Vec<Vec<Point>>,
    pub repetitions: Vec<Repetition>,
}

impl Dealer {
    pub fn new(setup: &Setup, dealer: u16) -> Self {
        let threshold = usize::from(setup.tolerate) + 1;
        let mut private =
            about_deal("parmix v3 deal", setup, dealer).private(&secret_bytes(dealer));
        let coefficients = private.draw(b'a').scalars((setup.width + 1) * threshold);
        let polynomials = coefficients.chunks(threshold).map(<[_]>::to_vec).collect();
        Self::of(setup, dealer, polynomials, &private.draw(b's').xof(32 * REPETITIONS))
    }

    pub fn of(setup: &Setup, dealer: u16, polynomials: Vec<Vec<Scalar>>, seeds: &[u8]) -> Self {
        let commitments = polynomials.iter().map(|f| f.iter().map(|a| G * a).collect()).collect();
        let repetitions = (0..).zip(seeds.chunks(32));
        let repetitions = repetitions.map(|(i, seed)| Repetition::new(setup, dealer, i, seed));
        let repetitions = repetitions.collect();
        Self { setup: setup.clone(), dealer, polynomials, commitments, repetitions }
    }

    /// The same polynomials and seeds, under another setup.
    pub fn moved(&self, setup: &Setup) -> Self {
        let seeds = Vec::from_iter(self.repetitions.iter().flat_map(|it| it.seed.clone()));
        Self::of(setup, self.dealer, self.polynomials.clone(), &seeds)
    }

    pub fn share(&self, server: u16, j: usize) -> Scalar {
        evaluate(&self.polynomials[j], server)
    }

    pub fn challenge(&self) -> [u8; 32] {
        let mut t = about_deal("parmix v3 deal challenge", &self.setup, self.dealer);
        t.append(&encode(&self.commitments.concat()));
        for repetition in &self.repetitions {
            t.append(&hash(&[repetition.ciphertext(), times_g(&repetition.masks)].concat()));
        }
        t.xof(32).try_into().unwrap()
    }

    /// The deal that answers `challenge`, whether or not that is the right one.
    pub fn answer(&self, challenge: [u8; 32]) -> Vec<u8> {
        let mut bytes = [encode(&self.commitments.concat()), challenge.to_vec()].concat();
        let unopened = unopened(challenge);
        for (i, repetition) in self.repetitions.iter().enumerate() {
            let sums = self.polynomials.concat().into_iter().zip(&repetition.masks);
            let sums = encode_scalars(&Vec::from_iter(sums.map(|(a, r)| a + r)));
            let whole = || [repetition.ciphertext(), sums].concat();
            bytes.extend(if unopened.contains(&i) { whole() } else { repetition.seed.clone() });
        }
        bytes
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.answer(self.challenge())
    }

    pub fn parse(&self) -> parmix_crypto::Result<Deal> {
        Deal::parse(&self.setup, ServerId(self.dealer), &self.bytes())
    }
}

/// The repetitions that `challenge` leaves unopened, in order.
pub fn unopened(challenge: [u8; 32]) -> Vec<usize> {
    let order = parmix_crypto::permutation::from_seed(&Digest(challenge), REPETITIONS);
    (0..REPETITIONS).filter(|&i| order[i] < 48).collect()
}

/// A finished key generation: the crate's keys, beside the secrets that nobody should have.
#[derive(Clone)]
pub struct World {
    pub setup: Setup,
    pub dealers: Vec<Dealer>,
    pub keys: RoundKeys,
    pub shares: Vec<KeyShare>,
    is_of_version_3: bool,
}

impl World {
    /// Five servers, of which three decrypt, and a width of two.
    pub fn small() -> Self {
        static SMALL: LazyLock<World> = LazyLock::new(|| World::new(setup(ROUND, 5, 2, 2)));
        SMALL.clone()
    }

    pub fn of_width(width: usize) -> Self {
        Self::new(setup(ROUND, 3, 1, width))
    }

    /// Servers 0 to T deal.
    pub fn new(setup: Setup) -> Self {
        let dealers: Vec<_> = (0..=setup.tolerate).map(|d| Dealer::new(&setup, d)).collect();
        Self::of(setup, dealers)
    }

    pub fn of(setup: Setup, dealers: Vec<Dealer>) -> Self {
        let deals: Vec<_> = dealers.iter().map(|dealer| dealer.parse().unwrap()).collect();
        let keys = RoundKeys::combine(&setup, &Vec::from_iter(&deals)).unwrap();
        let share = |s| {
            let open = |deal: &Deal| deal.open(&setup, ServerId(s), &secret(s)).unwrap();
            KeyShare::combine(&keys, ServerId(s), &Vec::from_iter(deals.iter().map(open))).unwrap()
        };
        let shares = (0..setup.box_keys.len() as u16).map(share).collect();
        Self { setup, dealers, keys, shares, is_of_version_3: false }
    }

    /// The same secrets, in another round.
    pub fn in_other_round(&self) -> Self {
        let setup = Setup { round: OTHER_ROUND, ..self.setup.clone() };
        let other =
            Self::of(setup.clone(), self.dealers.iter().map(|it| it.moved(&setup)).collect());
        if self.is_of_version_3 { other.of_version_3() } else { other }
    }

    /// The same keys, for shuffles and shares of protocol version 3.
    pub fn of_version_3(self) -> Self {
        let keys = self.keys.with_argument(parmix_crypto::shuffle::Argument::BayerGroth3);
        Self { keys: keys.with_scaled_shares(false), is_of_version_3: true, ..self }
    }

    /// `Δ` of section 1.12.
    pub fn divisor(&self, server: u16) -> Scalar {
        let factorial = |n: u16| (1..=n).map(Scalar::from).product::<Scalar>();
        let last = self.shares.len() as u16 - 1;
        if self.is_of_version_3 {
            Scalar::ONE
        } else {
            factorial(server) * factorial(last - server)
        }
    }

    pub fn key(&self) -> &PublicKey {
        self.keys.public_key()
    }

    /// The logarithms of the key's components, and last the coin's secret.
    pub fn whole_secrets(&self) -> Vec<Scalar> {
        let sum = |j: usize| self.dealers.iter().map(|dealer| dealer.polynomials[j][0]).sum();
        (0..=self.setup.width).map(sum).collect()
    }

    pub fn secrets_of(&self, server: u16) -> Vec<Scalar> {
        let sum = |j: usize| self.dealers.iter().map(|d| d.share(server, j)).sum();
        (0..=self.setup.width).map(sum).collect()
    }

    /// A transcript that begins with the round and the key.
    pub fn start(&self, tag: &'static str, fields: &[&[u8]]) -> Transcript {
        let key = hash(&self.key().to_bytes());
        Transcript::start(tag, &[&self.setup.round.0.0, &key, &fields.concat()])
    }

    /// Row 0 holds zeros, which encode as the identity. The other rows differ from each other.
    pub fn plaintext(&self, row: usize) -> Vec<u8> {
        let len = encoding::BYTES_PER_POINT * self.setup.width;
        let filler = Transcript::start("plaintext", &[&(row as u64).to_le_bytes()]);
        if row == 0 { vec![0; len] } else { filler.xof(len) }
    }

    pub fn submission(&self, row: usize) -> Vec<u8> {
        let (round, member) = (self.setup.round, MemberId(row as u32));
        submission::encrypt(round, self.key(), member, &self.plaintext(row), &[7; 32]).unwrap()
    }

    pub fn batch(&self, rows: usize) -> Vec<u8> {
        let len = ciphertext_len(self.setup.width);
        (0..rows).flat_map(|row| self.submission(row).into_iter().take(len)).collect()
    }

    /// The plaintext points of `batch`.
    pub fn decrypt(&self, batch: &[u8]) -> Vec<u8> {
        let secrets = self.whole_secrets();
        let row =
            |c: &[Point]| Vec::from_iter(c[1..].iter().zip(&secrets).map(|(m, x)| m - c[0] * x));
        encode(&Vec::from_iter(decode(batch).chunks(self.setup.width + 1).flat_map(row)))
    }
}
