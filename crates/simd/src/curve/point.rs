//! Eight points of the curve `−x² + y² = 1 + d·x²y²`.
//!
//! The formulas are those of Hisil, Wong, Carter and Dawson (2008). They are complete on this
//! curve: equal points, opposite points and the identity need no care. The mixed addition and the doubling
//! are in each backend's `inner_loops`.

use zeroize::DefaultIsZeroes;

use super::{apply, field::Fe, lookup::Choice, vectorised};
use crate::Mask;

/// Decoded points.
pub struct Points {
    /// Lanes beyond `len` hold points that do not count.
    pub vectors: Vec<Addend>,
    pub len: usize,
}

/// `(x/z, y/z)`, with `t = xy/z`.
#[derive(Clone, Copy)]
pub struct Point {
    pub x: Fe,
    pub y: Fe,
    pub z: Fe,
    pub t: Fe,
}

/// Points with `z = 1`, in the form that is cheapest to add.
#[derive(Clone, Copy)]
pub struct Addend {
    pub y_plus_x: Fe,
    pub y_minus_x: Fe,
    pub two_d_t: Fe,
}

/// Points with any `z`, in the form that is cheapest to add.
#[derive(Clone, Copy)]
pub struct Fraction {
    pub numerators: Addend,
    pub two_z: Fe,
}

impl Default for Point {
    fn default() -> Self {
        Self::IDENTITY
    }
}

impl DefaultIsZeroes for Point {}

impl Fraction {
    #[inline]
    #[apply(vectorised)]
    pub fn of(Point { x, y, z, t }: &Point) -> Self {
        Self { numerators: Addend::new(x, y, t), two_z: z.add(z) }
    }

    /// Subtracts `self` from `point` in the lanes of `minus`, and adds it in the rest.
    #[inline]
    #[apply(vectorised)]
    pub fn add_to(&self, point: &mut Point, minus: Mask) {
        point.add_fraction(&self.numerators, &self.two_z, minus);
    }
}

impl Addend {
    pub const IDENTITY: Self = Self { y_plus_x: Fe::ONE, y_minus_x: Fe::ONE, two_d_t: Fe::ZERO };

    /// `t` must be `xy`, or `xy/z` for the numerators of a [`Fraction`].
    #[inline]
    #[apply(vectorised)]
    pub fn new(x: &Fe, y: &Fe, t: &Fe) -> Self {
        Self { y_plus_x: y.add(x), y_minus_x: y.sub(x), two_d_t: t.mul(&Fe::TWO_D) }
    }

    /// The candidate whose number has the secret `bits`, the lowest first.
    #[inline]
    #[apply(vectorised)]
    pub fn pick_of_eight(candidates: &[Self; 8], [b0, b1, b2]: &[Choice; 3]) -> Self {
        let pick = |[a, b, c, d, e, f, g, h]: [&Fe; 8]| {
            let low = b1.pick(&b0.pick(a, b), &b0.pick(c, d));
            b2.pick(&low, &b1.pick(&b0.pick(e, f), &b0.pick(g, h)))
        };
        let all = candidates.each_ref();
        Self {
            y_plus_x: pick(all.map(|it| &it.y_plus_x)),
            y_minus_x: pick(all.map(|it| &it.y_minus_x)),
            two_d_t: pick(all.map(|it| &it.two_d_t)),
        }
    }
}

impl Point {
    pub const IDENTITY: Self = Self { x: Fe::ZERO, y: Fe::ONE, z: Fe::ONE, t: Fe::ZERO };

    /// The same points.
    #[apply(vectorised)]
    pub fn of(Addend { y_plus_x, y_minus_x, .. }: &Addend) -> Self {
        let (two_x, two_y) = (y_plus_x.sub(y_minus_x), y_plus_x.add(y_minus_x));
        let (x, y, t) = (two_x.add(&two_x), two_y.add(&two_y), two_x.mul(&two_y));
        Self { x, y, z: Fe::constant([4, 0, 0, 0]), t }
    }

    /// `one` in the lanes whose secret bit is set, and `zero` in the rest.
    #[inline]
    #[apply(vectorised)]
    pub fn pick(choice: &Choice, zero: &Self, one: &Self) -> Self {
        Self {
            x: choice.pick(&zero.x, &one.x),
            y: choice.pick(&zero.y, &one.y),
            z: choice.pick(&zero.z, &one.z),
            t: choice.pick(&zero.t, &one.t),
        }
    }

    /// The point of one lane, in all.
    #[apply(vectorised)]
    pub fn broadcast(&self, lane: usize) -> Self {
        let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|it| it.broadcast(lane));
        Self { x, y, z, t }
    }

    #[apply(vectorised)]
    pub fn add(&mut self, other: &Self) {
        let a = self.y.sub(&self.x).mul_difference(&other.y, &other.x);
        let b = self.y.add(&self.x).mul_sum(&other.y, &other.x);
        let c = self.t.mul(&other.t).mul_wide(&Fe::TWO_D);
        let d = self.z.mul(&other.z).twice();
        let (e, f, g, h) = (b.sub(&a), d.sub(&c), d.add(&c), b.add(&a));
        self.x = e.mul(&f);
        self.y = g.mul(&h);
        self.z = f.mul(&g);
        self.t = e.mul(&h);
    }

    /// `2ⁿ·self`
    #[inline]
    #[apply(vectorised)]
    pub fn doubled(mut self, n: usize) -> Self {
        self.double(n);
        self
    }
}
