//! Vectors of secret scalars. All of this runs in constant time, on the current rayon pool.

use std::iter::successors;

use curve25519_dalek::Scalar;
use fiat_crypto::curve25519_scalar_64 as proved;
use rayon::prelude::*;
use zeroize::Zeroizing;

/// The fewest scalars that are worth waking a thread for.
pub(crate) const STRIDE: usize = 2048;

/// A product of two scalars is below 2⁵⁰⁵, so this many fit in 512 bits.
const UNREDUCED_PRODUCTS: usize = 128;

/// Scalars that are wiped when dropped.
pub(crate) type Secrets = Zeroizing<Vec<Scalar>>;

/// Collects into one allocation of the right size, so that no copy escapes wiping.
pub(crate) fn secrets(values: impl IndexedParallelIterator<Item = Scalar>) -> Secrets {
    Zeroizing::new(values.with_min_len(STRIDE).collect())
}

/// `1, x, x², …`
pub(crate) fn powers(x: Scalar) -> impl Iterator<Item = Scalar> {
    successors(Some(Scalar::ONE), move |power| Some(power * x))
}

/// `Σ aᵢ·bᵢ` over the pairs. Dalek would reduce each product, which takes ten times as long.
pub(crate) fn dot<'a>(pairs: impl IntoIterator<Item = (&'a Scalar, &'a Scalar)>) -> Scalar {
    let mut sum = [0; 8];
    for (count, (a, b)) in (1..).zip(pairs) {
        add_product(&mut sum, a, b);
        if count % (UNREDUCED_PRODUCTS - 1) == 0 {
            let reduced = reduce(&std::mem::take(&mut sum));
            add_product(&mut sum, &reduced, &Scalar::ONE);
        }
    }
    reduce(&sum)
}

/// `Σₖ factors[k]·vectors[k]`, for vectors of one length.
pub(crate) fn combine(factors: &[Scalar], vectors: &[&[Scalar]]) -> Secrets {
    let len = vectors.iter().map(|vector| vector.len()).min().unwrap_or(0);
    let entry = |i| dot(factors.iter().zip(vectors.iter().filter_map(|vector| vector.get(i))));
    secrets((0..len).into_par_iter().map(entry))
}

/// `1, v₀, v₀v₁, …`: each chunk starts from the product of the chunks before it.
pub(crate) fn running_products(v: &[Scalar]) -> Secrets {
    let mut starts: Secrets =
        Zeroizing::new(v.par_chunks(STRIDE).map(|chunk| chunk.iter().product()).collect());
    starts.iter_mut().fold(Scalar::ONE, |before, start| before * std::mem::replace(start, before));
    let mut p = Zeroizing::new(vec![Scalar::ONE; v.len() + 1]);
    (p.split_at_mut(1).1.par_chunks_mut(STRIDE), v.par_chunks(STRIDE), &*starts)
        .into_par_iter()
        .for_each(|(p, v, start)| {
            p.iter_mut().zip(v).fold(*start, |before, (p, v)| {
                *p = before * v;
                *p
            });
        });
    p
}

/// `Π (valuesᵢ + first + i·step)`, for public scalars. Dalek would take five times as long, since it converts to and
/// from Montgomery's form for each product.
pub(crate) fn product_of_shifted(values: &[Scalar], first: &Scalar, step: &Scalar) -> Scalar {
    use proved::fiat_25519_scalar_montgomery_domain_field_element as Limbs;

    // Nothing is converted, so each product is also divided by `2²⁵⁶`. That is undone at the end.
    let (mut product, mut shift) = (Limbs([1, 0, 0, 0]), Limbs(limbs(first)));
    let (step, mut factor) = (Limbs(limbs(step)), Limbs([0; 4]));
    for value in values {
        let (product_before, shift_before) = (product, shift);
        proved::fiat_25519_scalar_add(&mut factor, &Limbs(limbs(value)), &shift_before);
        proved::fiat_25519_scalar_mul(&mut product, &product_before, &factor);
        proved::fiat_25519_scalar_add(&mut shift, &shift_before, &step);
    }
    let (radix, mut divisor) = (reduce(&[0, 0, 0, 0, 1, 0, 0, 0]), Scalar::ONE);
    for bit in (0..usize::BITS - values.len().leading_zeros()).rev() {
        divisor *= divisor;
        if values.len() >> bit & 1 == 1 {
            divisor *= radix;
        }
    }
    let [a, b, c, d] = product.0;
    reduce(&[a, b, c, d, 0, 0, 0, 0]) * divisor
}

#[inline]
#[expect(clippy::indexing_slicing, reason = "a scalar has four limbs")]
fn limbs(scalar: &Scalar) -> [u64; 4] {
    std::array::from_fn(|k| u64::from_le_bytes(scalar.as_bytes().as_chunks().0[k]))
}

/// Adds `a·b` to a number of eight limbs, the lowest first.
#[inline]
#[expect(clippy::indexing_slicing, reason = "limbs are counted by constant loops")]
fn add_product(sum: &mut [u64; 8], a: &Scalar, b: &Scalar) {
    let (a, b) = (limbs(a), limbs(b));
    let mut overflow = false;
    for i in 0..4 {
        let mut carry = 0;
        for j in 0..4 {
            (sum[i + j], carry) = a[i].carrying_mul_add(b[j], sum[i + j], carry);
        }
        (sum[i + 4], overflow) = sum[i + 4].carrying_add(carry, overflow);
    }
}

fn reduce(limbs: &[u64; 8]) -> Scalar {
    let mut bytes = [0; 64];
    bytes.copy_from_slice(limbs.map(u64::to_le_bytes).as_flattened());
    Scalar::from_bytes_mod_order_wide(&bytes)
}

#[test]
fn sums_and_products_are_what_dalek_gives_also_for_the_largest_scalars() {
    let random = crate::stream::Stream::new("test", &[]).scalars(700);
    let mut ones = [0xff; 32];
    ones[31] = 0x0f;
    let edges = [-Scalar::ONE, Scalar::from_bytes_mod_order(ones)].map(|edge| vec![edge; 700]);
    for values in edges.iter().chain([&*random]) {
        for len in [0, 1, 2, 126, 127, 128, 254, 255, 256, 700] {
            let pairs = || values[..len].iter().zip(values.iter().rev());
            assert_eq!(dot(pairs()), pairs().map(|(a, b)| a * b).sum::<Scalar>());

            let (first, step) = (values[0], values[699]);
            let factor = |(value, i)| value + first + step * Scalar::from(i);
            let expected: Scalar = values[..len].iter().zip(0_u64..).map(factor).product();
            assert_eq!(product_of_shifted(&values[..len], &first, &step), expected);
        }
    }
}
