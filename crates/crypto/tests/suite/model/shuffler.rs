//! A shuffle's prover that tells lies to order. Vectors are openings: values, and then a blinding.

use super::{
    shuffle::{Challenges, Equation, Generators, Proof, Secrets, Statement, power, short, star},
    *,
};

type Vector = Vec<Scalar>;

/// `Σₖ uᵏ·vectors[k]`
pub fn evaluate(u: Scalar, vectors: &[Vector]) -> Vector {
    let entry = |i: usize| vectors.iter().rfold(Scalar::ZERO, |later, it| later * u + it[i]);
    (0..vectors[0].len()).map(entry).collect()
}

/// Cuts `values` into openings of `n`, with the blindings that `name` gives.
pub fn blocks(values: &[Scalar], n: usize, name: &str) -> Vec<Vector> {
    let blindings = arbitrary(name, values.len());
    values.chunks(n).zip(blindings).map(|(block, r)| [block, &[r]].concat()).collect()
}

/// Numbers below 2¹⁵², to which twice a challenge can be added.
fn masks(count: usize) -> Vector {
    arbitrary("μ", count).iter().map(|it| short(&it.as_bytes()[..19])).collect()
}

/// The openings of `y·a + b − z`.
pub fn factors(a: &[Vector], b: &[Vector], c: &Challenges) -> Vec<Vector> {
    let block = |(a, b): (&Vector, &Vector)| {
        let shift = |i| if i + 1 < a.len() { c.z } else { Scalar::ZERO };
        (0..a.len()).map(|i| c.y * a[i] + b[i] - shift(i)).collect()
    };
    a.iter().zip(b).map(block).collect()
}

/// The openings of `v₀`, `v₀∘v₁`, …
pub fn partial_products(v: &[Vector]) -> Vec<Vector> {
    let (n, blindings) = (v[0].len() - 1, arbitrary("p", v.len()));
    let mut p = vec![v[0].clone()];
    for k in 1..v.len() {
        p.push((0..n).map(|i| p[k - 1][i] * v[k][i]).chain([blindings[k]]).collect());
    }
    p
}

/// The coefficients of the zero argument's two polynomials, with zero in place of the nonces.
pub fn zero_polynomials(v: &[Vector], p: &[Vector], x: Scalar) -> [Vec<Vector>; 2] {
    let zeros = vec![Scalar::ZERO; v[0].len()];
    let mut minus_ones = vec![-Scalar::ONE; zeros.len()];
    minus_ones[zeros.len() - 1] = Scalar::ZERO;
    let scaled = |k: usize| p[k].iter().map(|p| p * power(x, k + 1)).collect();
    let mut g = vec![zeros.clone(), evaluate(x, &[std::slice::from_ref(&zeros), &p[1..]].concat())];
    g.extend((0..p.len() - 1).rev().map(scaled));
    [[&[zeros], &v[1..], &[minus_ones]].concat(), g]
}

/// The coefficients of `f ∗ g`.
pub fn star_product(f: &[Vector], g: &[Vector], t: Scalar) -> Vector {
    let mut h = vec![Scalar::ZERO; 2 * f.len() - 1];
    for (i, j) in (0..f.len()).flat_map(|i| (0..g.len()).map(move |j| (i, j))) {
        h[i + j] += star(&f[i], &g[j], t);
    }
    h
}

/// The values of `c_δ` and `c_Δ`, from `p` and `δ` that start at index −1.
pub fn cross_terms(v: &[Scalar], p: &[Scalar], d: &[Scalar], delta: &[Scalar]) -> [Vector; 2] {
    let entries = 0..p.len() - 1;
    let big = entries.clone().map(|i| delta[i + 1] - v[i] * delta[i] - p[i] * d[i]);
    [entries.map(|i| -delta[i] * d[i]).collect(), big.collect()]
}

/// `1, v₀, v₀·v₁, …` for the values of an opening.
pub fn running_products(v: &[Scalar]) -> Vector {
    let mut p = vec![Scalar::ONE];
    (0..v.len() - 1).for_each(|i| p.push(p[i] * v[i]));
    p
}

impl Statement {
    /// A scaled row needs a `b` for (E) or (M3) that is no permutation of `e`. The prover uses that one
    /// as far as it can, and switches to the permuted one at the equation that it gives up.
    /// For (Z1) the row must lie beyond the first block, and for (Z2) within it.
    pub fn prove(&self, secrets: &Secrets, g: &Generators, give_up: Option<Equation>) -> Proof {
        use Equation::*;
        let (m, n) = self.shape();
        let commit = |openings: &[Vector]| Vec::from_iter(openings.iter().map(|it| g.commit(it)));
        let order = Vec::from_iter(secrets.order.iter().copied().chain(secrets.order.len()..m * n));
        let a = blocks(&Vec::from_iter(order.iter().map(|a| Scalar::from(*a as u64))), n, "a");
        let mut proof = Proof { c_a: commit(&a), ..Proof::default() };

        let (mut mu, tau) = (masks(m * n), arbitrary("τ", 1)[0]);
        mu[0] = secrets.first_mask.unwrap_or(mu[0]);
        let mu_blocks = blocks(&mu, n, "c_μ");
        if self.is_groths() {
            let sums = fold(&self.output, &mu[..self.rows()]).into_iter().zip(self.bases());
            (proof.c_mu, proof.sums) =
                (commit(&mu_blocks), sums.map(|(e, y)| e + y * tau).collect());
            proof.sums[1] += secrets.offset;
        }

        let e = self.challenges(&proof).e;
        let permuted = Vec::from_iter(order.iter().map(|a| e[*a]));
        let mut scaled = permuted.clone();
        let scales = scaled.iter_mut().zip(&secrets.scale).filter(|(_, k)| **k != Scalar::ONE);
        scales.for_each(|(b, k)| *b *= k.invert());
        let (mut true_b, mut false_b) = (blocks(&permuted, n, "b"), blocks(&scaled, n, "b"));
        if self.is_groths() {
            proof.sigma = scaled.iter().zip(&mu).map(|(b, mu)| b + mu).collect();
            proof.filler = secrets.filler;
            proof.zeta =
                Some(scaled.iter().zip(&secrets.rho).map(|(b, rho)| b * rho).sum::<Scalar>() - tau);
            for (k, mu) in mu_blocks.iter().enumerate() {
                (true_b[k][n], false_b[k][n]) = (-mu[n], -mu[n]);
            }
        } else {
            proof.c_b = commit(if give_up == Some(M1) { &true_b } else { &false_b });
        }

        let c = self.challenges(&proof);
        let (true_v, false_v) = (factors(&a, &true_b, &c), factors(&a, &false_b, &c));
        let true_product = partial_products(&true_v).pop().unwrap();
        let v = if matches!(give_up, Some(M1 | Z1 | Z2)) { true_v } else { false_v };
        let mut p = partial_products(&v);
        if give_up == Some(Z3) {
            p[m - 1] = true_product.clone();
        }
        proof.c_p = commit(&p[1..]);
        self.prove_zero(&mut proof, g, &v, &p);

        let v = if give_up == Some(P1) { &true_product } else { &p[m - 1] };
        let mut products = running_products(v);
        if give_up == Some(P2) {
            products[n] = running_products(&true_product)[n];
        }
        self.prove_product(&mut proof, g, v, &products);
        if !self.is_groths() {
            self.prove_multi_exponentiation(&mut proof, g, &false_b, secrets);
        }
        proof
    }

    fn prove_zero(&self, proof: &mut Proof, generators: &Generators, v: &[Vector], p: &[Vector]) {
        let (Challenges { x, t, .. }, (m, n)) = (self.challenges(proof), self.shape());
        let [mut f, mut g] = zero_polynomials(v, p, x);
        (f[0], g[0]) = (arbitrary("f", n + 1), arbitrary("g", n + 1));
        let mut h = blocks(&star_product(&f, &g, t), 1, "h");
        h[m + 1][1] = Scalar::ZERO;
        let sent = [&f[0], &g[0]].into_iter().chain(&h[..=m]).chain(&h[m + 2..]);
        proof.zero = sent.map(|opening| generators.commit(opening)).collect();
        let u = self.challenges(proof).u[0];
        (proof.f, proof.g, proof.r_h) = (evaluate(u, &f), evaluate(u, &g), evaluate(u, &h)[1]);
    }

    fn prove_product(&self, proof: &mut Proof, g: &Generators, v: &[Scalar], p: &[Scalar]) {
        let n = v.len() - 1;
        let (d, mut delta) = (arbitrary("d", n + 1), arbitrary("δ", n + 1));
        (delta[0], delta[n]) = (Scalar::ZERO, Scalar::ZERO);
        let cross = blocks(&cross_terms(v, p, &d, &delta).concat(), n, "cross");
        proof.product = vec![g.commit(&d), g.commit(&cross[0]), g.commit(&cross[1])];
        let u = self.challenges(proof).u[1];
        proof.v = evaluate(u, &[d, v.to_vec()]);
        proof.p = (1..=n).map(|i| u * p[i] + delta[i]).chain([evaluate(u, &cross)[n]]).collect();
    }

    /// The unmasked diagonals: the coefficients of the output's sum with the polynomial `exponents`.
    pub fn diagonals(&self, exponents: &[Vector]) -> Vec<Vec<Point>> {
        let (m, n) = self.shape();
        let weight = |k: usize, row: usize| {
            let exponents = (k + 1 + row / n).checked_sub(m).and_then(|j| exponents.get(j));
            exponents.map_or(Scalar::ZERO, |exponents| exponents[row % n])
        };
        let weights = |k| Vec::from_iter((0..self.rows()).map(|row| weight(k, row)));
        (0..2 * m).map(|k| fold(&self.output, &weights(k))).collect()
    }

    fn prove_multi_exponentiation(
        &self,
        proof: &mut Proof,
        g: &Generators,
        b: &[Vector],
        secrets: &Secrets,
    ) {
        let ((m, n), w) = (self.shape(), self.key.width());
        let exponents = [&[arbitrary("φ", n + 1)], b].concat();
        let mut beta = blocks(&arbitrary("β", 2 * m * w), w, "r_β");
        let mut tau = arbitrary("τ", 2 * m);
        beta[m].fill(Scalar::ZERO);
        tau[m] =
            -secrets.rho.iter().enumerate().map(|(i, rho)| b[i / n][i % n] * rho).sum::<Scalar>();
        if let Some(row) = secrets.marked {
            beta[m][0] = -b[row / n][row % n];
        }

        proof.masks = vec![g.commit(&exponents[0])];
        for (k, diagonal) in self.diagonals(&exponents).iter().enumerate().filter(|(k, _)| *k != m)
        {
            proof.masks.push(g.commit(&beta[k]));
            let message = [&[Scalar::ZERO], &beta[k][..]].concat();
            let masked =
                (0..=w).zip(self.bases()).map(|(j, y)| diagonal[j] + G * message[j] + y * tau[k]);
            proof.diagonals.extend(masked);
        }
        let u = self.challenges(proof).u[2];
        (proof.b, proof.beta) = (evaluate(u, &exponents), evaluate(u, &beta));
        proof.tau = Some(tau.iter().rfold(Scalar::ZERO, |later, tau| later * u + tau));
    }
}
