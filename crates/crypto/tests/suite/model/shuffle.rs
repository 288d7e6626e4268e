//! A shuffle's proof, and a verifier that says which equations fail.

use curve25519_dalek::traits::VartimeMultiscalarMul;
use parmix_crypto::{PublicKey, shuffle::Slot};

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

/// The fields of the table in section 1.11. Each response ends with its blinding.
#[derive(Clone, Default)]
pub struct Proof {
    pub c_a: Vec<Point>,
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
    pub tau: Scalar,
}

impl Proof {
    /// The bytes before each group of challenges, and those after the last.
    fn messages(&self) -> [Vec<u8>; 7] {
        let scalars = |parts: &[&[Scalar]]| encode_scalars(&parts.concat());
        [
            encode(&self.c_a),
            encode(&self.c_b),
            encode(&self.c_p),
            encode(&self.zero),
            [scalars(&[&self.f, &self.g, &[self.r_h]]), encode(&self.product)].concat(),
            [scalars(&[&self.v, &self.p]), encode(&self.masks), encode(&self.diagonals)].concat(),
            scalars(&[&self.b, &self.beta, &[self.tau]]),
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
        Self {
            c_a: points(m),
            c_b: points(m),
            c_p: points(m - 1),
            zero: points(2 + 2 * m),
            f: scalars(n + 1),
            g: scalars(n + 1),
            r_h: scalars(1)[0],
            product: points(3),
            v: scalars(n + 1),
            p: scalars(n + 1),
            masks: points(2 * m),
            diagonals: points((2 * m - 1) * (w + 1)),
            b: scalars(n + 1),
            beta: scalars(w + 1),
            tau: scalars(1)[0],
        }
    }
}

pub struct Challenges {
    pub e: Vec<Scalar>,
    pub y: Scalar,
    pub z: Scalar,
    pub x: Scalar,
    pub t: Scalar,
    pub u: [Scalar; 3],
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
}

impl Secrets {
    /// A rotation, which is not its own inverse from three rows on.
    pub fn honest(n: usize) -> Self {
        let order = (0..n).map(|i| (i + 1) % n).collect();
        Self { order, scale: vec![Scalar::ONE; n], rho: arbitrary("rho", n), marked: None }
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

    pub fn start(&self) -> Transcript {
        let Slot { round, batch, step, server } = self.slot;
        let numbers =
            [&batch.0.to_le_bytes()[..], &step.0.to_le_bytes(), &server.0.to_le_bytes()].concat();
        let key = hash(&self.key.to_bytes());
        Transcript::start("parmix v3 shuffle", &[&round.0.0, &key, &numbers, &hash(&self.input)])
    }

    /// `m` and `n`.
    pub fn shape(&self) -> (usize, usize) {
        let m = (self.rows() / 64).clamp(2, 8);
        (m, self.rows().div_ceil(m))
    }

    pub fn generators(&self) -> Generators {
        Generators::hashed(self.shape().1.max(self.key.width()))
    }

    /// Those that follow messages which are not in `proof` yet mean nothing.
    pub fn challenges(&self, proof: &Proof) -> Challenges {
        let ([a, b, p, zero, product, diagonals, _], (m, n)) = (proof.messages(), self.shape());
        let mut transcript = self.start();
        let e = transcript.append(&hash(&self.output)).append(&a).draw(b'e').weights(m * n);
        let mut draw = |message: &[u8], name| transcript.append(message).draw(name).scalar();
        let (y, z, x, t) = (draw(&b, b'y'), draw(&[], b'z'), draw(&p, b'x'), draw(&[], b't'));
        let u = [zero, product, diagonals].map(|message| draw(&message, b'u'));
        Challenges { e, y, z, x, t, u, transcript }
    }

    /// The weight of each row of the output in (M3).
    pub fn output_weights(&self, proof: &Proof, u: Scalar) -> Vec<Scalar> {
        let (m, n) = self.shape();
        (0..self.rows()).map(|i| power(u, m - 1 - i / n) * proof.b[i % n]).collect()
    }

    /// The equations that fail under these challenges, each with its left side less its right.
    pub fn errors(&self, proof: &Proof, g: &Generators, c: &Challenges) -> Vec<(Equation, Point)> {
        let (Challenges { e, y, z, x, t, u: [u1, u2, u3], .. }, (m, n)) = (c, self.shape());
        let ones: Point = g.g[..n].iter().sum();
        let c_v = Vec::from_iter((0..m).map(|k| y * proof.c_a[k] + proof.c_b[k] - z * ones));
        let c_p = [&c_v[..1], &proof.c_p].concat();
        let left = [&proof.zero[..1], &c_v[1..], &[-ones]].concat();
        let mut right = vec![proof.zero[1], polynomial(*x, &proof.c_p, 0)];
        right.extend((0..m - 1).rev().map(|k| power(*x, k + 1) * c_p[k]));
        let h = [star(&proof.f, &proof.g, *t), proof.r_h];

        let (v, p, before) = (&proof.v, &proof.p, [&[*u2], &proof.p[..]].concat());
        let links = Vec::from_iter((0..n).map(|i| u2 * p[i] - before[i] * v[i]).chain([p[n]]));
        let product: Scalar = (0..m * n).map(|i| y * Scalar::from(i as u64) + e[i] - z).product();
        let exponents = [&proof.masks[..1], &proof.c_b].concat();

        let mut errors = vec![
            (Equation::Z1, g.commit(&proof.f) - polynomial(*u1, &left, usize::MAX)),
            (Equation::Z2, g.commit(&proof.g) - polynomial(*u1, &right, usize::MAX)),
            (Equation::Z3, g.commit(&h) - polynomial(*u1, &proof.zero[2..], m + 1)),
            (Equation::P1, g.commit(v) - u2 * c_p[m - 1] - proof.product[0]),
            (Equation::P2, g.commit(&links) - u2 * proof.product[2] - proof.product[1]),
            (Equation::P3, G * (p[n - 1] - u2 * product)),
            (Equation::M1, g.commit(&proof.b) - polynomial(*u3, &exponents, usize::MAX)),
            (Equation::M2, g.commit(&proof.beta) - polynomial(*u3, &proof.masks[1..], m)),
        ];
        let outputs = fold(&self.output, &self.output_weights(proof, *u3));
        let (inputs, bases) = (fold(&self.input, &e[..self.rows()]), self.bases());
        let beta = [&[Scalar::ZERO], &proof.beta[..]].concat();
        for (j, base) in bases.iter().enumerate() {
            let column = Vec::from_iter(proof.diagonals[j..].iter().step_by(bases.len()).copied());
            let right = power(*u3, m) * inputs[j] + polynomial(*u3, &column, m);
            errors.push((Equation::M3(j), G * beta[j] + proof.tau * base + outputs[j] - right));
        }
        errors.retain(|(_, error)| *error != Point::default());
        errors
    }

    pub fn failing(&self, proof: &Proof, g: &Generators) -> Vec<Equation> {
        let errors = self.errors(proof, g, &self.challenges(proof));
        errors.into_iter().map(|(equation, _)| equation).collect()
    }
}
