//! A shuffle's proof, and a verifier that says which equations fail.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use parmix_crypto::{
    PublicKey,
    shuffle::{Argument, Slot},
};

use super::*;

/// A verification equation of section 1.11.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Equation {
    Z1,
    Z2,
    Z3,
    P1,
    P2,
    P3,
    R,
    /// In this column.
    E(usize),
    M1,
    M2,
    /// In this column.
    M3(usize),
}

/// `G₀, G₁, …` and `H`.
pub struct Generators {
    pub g: Vec<Point>,
    pub h: Point,
}

impl Generators {
    pub fn hashed(n: usize) -> Self {
        let g = |i: u32| Transcript::start("parmix v3 generator", &[&i.to_le_bytes()]).point();
        let h = Transcript::start("parmix v3 blinding generator", &[]).point();
        Self { g: (0..n as u32).map(g).collect(), h }
    }

    /// The commitment to values that are followed by their blinding.
    pub fn commit(&self, opening: &[Scalar]) -> Point {
        let (blinding, values) = opening.split_last().unwrap();
        Point::vartime_multiscalar_mul(values, &self.g[..values.len()]) + self.h * blinding
    }
}

#[derive(Clone)]
pub struct Statement {
    pub slot: Slot,
    pub key: PublicKey,
    pub input: Vec<u8>,
    pub output: Vec<u8>,
}

/// The fields of the tables in section 1.11. Those of the other argument are empty. Each response ends with its blinding.
#[derive(Clone, Default)]
pub struct Proof {
    pub c_a: Vec<Point>,
    pub c_mu: Vec<Point>,
    /// `E₀ … E_w`
    pub sums: Vec<Point>,
    pub sigma: Vec<Scalar>,
    /// The bytes that fill up the last word of `sigma` all have this value.
    pub filler: u8,
    pub zeta: Option<Scalar>,
    pub c_b: Vec<Point>,
    pub c_p: Vec<Point>,
    /// `c_f`, `c_g` and the `c_h`.
    pub zero: Vec<Point>,
    pub f: Vec<Scalar>,
    pub g: Vec<Scalar>,
    pub r_h: Scalar,
    /// `c_d`, `c_δ` and `c_Δ`.
    pub product: Vec<Point>,
    pub v: Vec<Scalar>,
    pub p: Vec<Scalar>,
    /// `c_φ` and the `c_β`.
    pub masks: Vec<Point>,
    /// The `E`, one after another.
    pub diagonals: Vec<Point>,
    pub b: Vec<Scalar>,
    pub beta: Vec<Scalar>,
    pub tau: Option<Scalar>,
}

impl Proof {
    /// The bytes before each group of challenges, and those after the last.
    fn messages(&self) -> [Vec<u8>; 7] {
        let scalars = |parts: &[&[Scalar]]| encode_scalars(&parts.concat());
        let mut sigma =
            Vec::from_iter(self.sigma.iter().flat_map(|it| it.to_bytes()[..20].to_vec()));
        sigma.resize(sigma.len().next_multiple_of(32), self.filler);
        [
            encode(&[&self.c_a[..], &self.c_mu, &self.sums].concat()),
            [sigma, scalars(&[self.zeta.as_slice()]), encode(&self.c_b)].concat(),
            encode(&self.c_p),
            encode(&self.zero),
            [scalars(&[&self.f, &self.g, &[self.r_h]]), encode(&self.product)].concat(),
            [scalars(&[&self.v, &self.p]), encode(&self.masks), encode(&self.diagonals)].concat(),
            scalars(&[&self.b, &self.beta, self.tau.as_slice()]),
        ]
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.messages().concat()
    }

    /// Reads the proof of `statement`.
    pub fn read(statement: &Statement, bytes: &[u8]) -> Self {
        let ((m, n), w) = (statement.shape(), statement.key.width());
        let rest = std::cell::Cell::new(bytes);
        let take = |count: usize| {
            let (words, later) = rest.get().split_at(32 * count);
            rest.set(later);
            words
        };
        let points = |count| decode(take(count));
        let scalars = |count| {
            let words = take(count).as_chunks().0.iter().copied();
            Vec::from_iter(words.map(Scalar::from_bytes_mod_order))
        };
        let c_a = points(m);
        let first = if statement.is_groths() {
            let (c_mu, sums) = (points(m), points(w + 1));
            let sigma = take((5 * m * n).div_ceil(8)).chunks(20).take(m * n).map(short).collect();
            Self { c_a, c_mu, sums, sigma, zeta: scalars(1).pop(), ..Self::default() }
        } else {
            Self { c_a, c_b: points(m), ..Self::default() }
        };
        let proof = Self {
            c_p: points(m - 1),
            zero: points(2 + 2 * m),
            f: scalars(n + 1),
            g: scalars(n + 1),
            r_h: scalars(1)[0],
            product: points(3),
            v: scalars(n + 1),
            p: scalars(n + 1),
            ..first
        };
        if statement.is_groths() {
            return proof;
        }
        Self {
            masks: points(2 * m),
            diagonals: points((2 * m - 1) * (w + 1)),
            b: scalars(n + 1),
            beta: scalars(w + 1),
            tau: scalars(1).pop(),
            ..proof
        }
    }
}

/// A little-endian integer of up to 31 bytes.
pub fn short(bytes: &[u8]) -> Scalar {
    Scalar::from_bytes_mod_order(std::array::from_fn(|k| bytes.get(k).map_or(0, |byte| *byte)))
}

pub struct Challenges {
    pub e: Vec<Scalar>,
    pub y: Scalar,
    pub z: Scalar,
    pub x: Scalar,
    pub t: Scalar,
    /// Groth's argument has only the first two.
    pub u: [Scalar; 3],
    /// As it is after the last challenge.
    pub transcript: Transcript,
}

pub fn power(x: Scalar, k: usize) -> Scalar {
    (0..k).map(|_| x).product()
}

/// `Σₖ uᵏ·coefficients[k]`, where the coefficient of degree `absent` is zero and is left out.
pub fn polynomial(u: Scalar, coefficients: &[Point], absent: usize) -> Point {
    let degrees = (0..).filter(|k| *k != absent);
    coefficients.iter().zip(degrees).map(|(c, k)| c * power(u, k)).sum()
}

/// `Σᵢ fᵢ·gᵢ·t^(i+1)` over the values of two openings.
pub fn star(f: &[Scalar], g: &[Scalar], t: Scalar) -> Scalar {
    (0..f.len() - 1).rfold(Scalar::ZERO, |later, i| (later + f[i] * g[i]) * t)
}

/// What the prover pretends to know: output row `i` is `scale[i]·C[order[i]] + rho[i]·Y`.
pub struct Secrets {
    pub order: Vec<usize>,
    pub scale: Vec<Scalar>,
    pub rho: Vec<Scalar>,
    /// A row whose first plaintext point has `G` added.
    pub marked: Option<usize>,
    /// The mask of the first row in Groth's argument, where that is not to be left to chance.
    pub first_mask: Option<Scalar>,
    /// What is added to `E₁`.
    pub offset: Point,
    /// See [`Proof::filler`].
    pub filler: u8,
}

impl Secrets {
    /// A rotation, which is not its own inverse from three rows on.
    pub fn honest(n: usize) -> Self {
        let order = (0..n).map(|i| (i + 1) % n).collect();
        let (scale, rho) = (vec![Scalar::ONE; n], arbitrary("rho", n));
        Self {
            order,
            scale,
            rho,
            marked: None,
            first_mask: None,
            offset: Point::default(),
            filler: 0,
        }
    }
}

impl Statement {
    pub fn new(slot: Slot, key: &PublicKey, input: Vec<u8>, secrets: &Secrets) -> Self {
        let mut statement = Self { slot, key: key.clone(), input, output: vec![] };
        let (input, bases) = (decode(&statement.input), statement.bases());
        for ((a, scale), rho) in secrets.order.iter().zip(&secrets.scale).zip(&secrets.rho) {
            let row = input[a * bases.len()..].iter().zip(&bases).map(|(c, y)| c * scale + y * rho);
            statement.output.extend(encode(&Vec::from_iter(row)));
        }
        if let Some(row) = secrets.marked {
            statement.output = shifted(&statement.output, row * bases.len() + 1, G);
        }
        statement
    }

    pub fn verify(&self, proof: &[u8]) -> parmix_crypto::Result<()> {
        parmix_crypto::shuffle::verify(&self.slot, &self.key, &self.input, &self.output, proof)
    }

    pub fn bases(&self) -> Vec<Point> {
        [vec![G], decode(&self.key.to_bytes())].concat()
    }

    pub fn rows(&self) -> usize {
        self.input.len() / 32 / (self.key.width() + 1)
    }

    pub fn is_groths(&self) -> bool {
        self.key.argument() == Argument::Groth
    }

    /// The transcript before the output enters it.
    pub fn start(&self) -> Transcript {
        let Slot { round, batch, step, server } = self.slot;
        let numbers =
            [&batch.0.to_le_bytes()[..], &step.0.to_le_bytes(), &server.0.to_le_bytes()].concat();
        let key = hash(&self.key.to_bytes());
        let tag = if self.is_groths() { "parmix v5 shuffle" } else { "parmix v3 shuffle" };
        Transcript::start(tag, &[&round.0.0, &key, &numbers, &hash(&self.input)])
    }

    /// The transcript before the first message.
    pub fn transcript(&self) -> Transcript {
        let mut transcript = self.start();
        transcript.append(&hash(&self.output));
        if self.is_groths() {
            transcript.append(&(self.shape().0 as u32).to_le_bytes()).append(&[155, 0, 0, 0]);
        }
        transcript
    }

    /// `m` and `n`.
    pub fn shape(&self) -> (usize, usize) {
        let m = if self.is_groths() {
            (2..=32).rfind(|m| m * m <= self.rows() / 16).unwrap_or(2)
        } else {
            (self.rows() / 64).clamp(2, 8)
        };
        (m, self.rows().div_ceil(m))
    }

    pub fn generators(&self) -> Generators {
        Generators::hashed(self.shape().1.max(self.key.width()))
    }

    /// Those that follow messages which are not in `proof` yet mean nothing.
    pub fn challenges(&self, proof: &Proof) -> Challenges {
        let ([a, b, p, zero, product, diagonals, _], (m, n)) = (proof.messages(), self.shape());
        let mut transcript = self.transcript();
        let e = transcript.append(&a).draw(b'e').weights(m * n);
        let mut draw = |message: &[u8], name| transcript.append(message).draw(name).scalar();
        let (y, z, x, t) = (draw(&b, b'y'), draw(&[], b'z'), draw(&p, b'x'), draw(&[], b't'));
        let (u1, u2) = (draw(&zero, b'u'), draw(&product, b'u'));
        let u = [u1, u2, if self.is_groths() { Scalar::ZERO } else { draw(&diagonals, b'u') }];
        Challenges { e, y, z, x, t, u, transcript }
    }

    /// The weight of each row of the output in (E) or (M3).
    pub fn output_weights(&self, proof: &Proof, u: Scalar) -> Vec<Scalar> {
        if self.is_groths() {
            return proof.sigma[..self.rows()].to_vec();
        }
        let (m, n) = self.shape();
        (0..self.rows()).map(|i| power(u, m - 1 - i / n) * proof.b[i % n]).collect()
    }

    /// The equations that fail under these challenges, each with its left side less its right.
    pub fn errors(&self, proof: &Proof, g: &Generators, c: &Challenges) -> Vec<(Equation, Point)> {
        let (Challenges { e, y, z, x, t, u: [u1, u2, u3], .. }, (m, n)) = (c, self.shape());
        let ones: Point = g.g[..n].iter().sum();
        let of_sigma = |(block, c_mu)| g.commit(&[block, &[Scalar::ZERO][..]].concat()) - c_mu;
        let c_b = proof.sigma.chunks(n).zip(&proof.c_mu).map(of_sigma);
        let c_b = Vec::from_iter(c_b.chain(proof.c_b.iter().copied()));
        let c_v = Vec::from_iter((0..m).map(|k| y * proof.c_a[k] + c_b[k] - z * ones));
        let c_p = [&c_v[..1], &proof.c_p].concat();
        let left = [&proof.zero[..1], &c_v[1..], &[-ones]].concat();
        let mut right = vec![proof.zero[1], polynomial(*x, &proof.c_p, 0)];
        right.extend((0..m - 1).rev().map(|k| power(*x, k + 1) * c_p[k]));
        let h = [star(&proof.f, &proof.g, *t), proof.r_h];

        let (v, p, before) = (&proof.v, &proof.p, [&[*u2], &proof.p[..]].concat());
        let links = Vec::from_iter((0..n).map(|i| u2 * p[i] - before[i] * v[i]).chain([p[n]]));
        let product: Scalar = (0..m * n).map(|i| y * Scalar::from(i as u64) + e[i] - z).product();

        let mut errors = vec![
            (Equation::Z1, g.commit(&proof.f) - polynomial(*u1, &left, usize::MAX)),
            (Equation::Z2, g.commit(&proof.g) - polynomial(*u1, &right, usize::MAX)),
            (Equation::Z3, g.commit(&h) - polynomial(*u1, &proof.zero[2..], m + 1)),
            (Equation::P1, g.commit(v) - u2 * c_p[m - 1] - proof.product[0]),
            (Equation::P2, g.commit(&links) - u2 * proof.product[2] - proof.product[1]),
            (Equation::P3, G * (p[n - 1] - u2 * product)),
        ];
        let outputs = fold(&self.output, &self.output_weights(proof, *u3));
        let (inputs, bases) = (fold(&self.input, &e[..self.rows()]), self.bases());
        if let Some(zeta) = proof.zeta {
            let high = |sigma: &Scalar| u128::from_le_bytes(sigma.as_bytes().as_chunks().0[1]);
            if proof.filler != 0 || proof.sigma.iter().any(|it| !(1..1 << 27).contains(&high(it))) {
                errors.push((Equation::R, G));
            }
            for (j, base) in bases.iter().enumerate() {
                errors.push((Equation::E(j), outputs[j] - inputs[j] - proof.sums[j] - zeta * base));
            }
        }
        if let Some(tau) = proof.tau {
            let exponents = [&proof.masks[..1], &proof.c_b].concat();
            errors.extend([
                (Equation::M1, g.commit(&proof.b) - polynomial(*u3, &exponents, usize::MAX)),
                (Equation::M2, g.commit(&proof.beta) - polynomial(*u3, &proof.masks[1..], m)),
            ]);
            let beta = [&[Scalar::ZERO], &proof.beta[..]].concat();
            for (j, base) in bases.iter().enumerate() {
                let column = proof.diagonals[j..].iter().step_by(bases.len()).copied();
                let right = power(*u3, m) * inputs[j] + polynomial(*u3, &Vec::from_iter(column), m);
                errors.push((Equation::M3(j), G * beta[j] + tau * base + outputs[j] - right));
            }
        }
        errors.retain(|(_, error)| *error != Point::default());
        errors
    }

    pub fn failing(&self, proof: &Proof, g: &Generators) -> Vec<Equation> {
        let errors = self.errors(proof, g, &self.challenges(proof));
        errors.into_iter().map(|(equation, _)| equation).collect()
    }
}
