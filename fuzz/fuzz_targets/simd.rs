#![no_main]

#[path = "../../crates/simd/tests/against_dalek/compare.rs"]
mod compare;

use curve25519_dalek::{RistrettoPoint, Scalar, ristretto::CompressedRistretto};

// The first byte picks an operation. Each word is tried as an encoding. The valid ones, or their
// opposites, become the points, and the words before them the scalars.
libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&[operation, shape, length], rest)) = data.split_first_chunk() else { return };
    let words = rest.as_chunks::<32>().0;

    let term = |[scalar, word]: &[[u8; 32]; 2]| {
        let (mut scalar, mut point) = (*scalar, *word);
        scalar.iter_mut().skip(length.into()).for_each(|byte| *byte = 0);
        (point[0], point[31]) = (point[0] & 0xfe, point[31] & 0x7f);
        let point: RistrettoPoint = CompressedRistretto(point).decompress()?;
        let scalar = Scalar::from_bytes_mod_order(scalar);
        let scalar = if word[31] >> 7 == 1 { -scalar } else { scalar };
        Some((scalar, if word[0] & 1 == 1 { -point } else { point }))
    };
    let terms = Vec::from_iter(words.array_windows().filter_map(term));
    let (scalars, points): (Vec<_>, Vec<_>) = terms.iter().copied().unzip();
    let few_scalars = scalars.get(..2 + usize::from(shape & 3));
    let part = 1 + usize::from(shape >> 2);

    match (operation % 6, few_scalars, points.first()) {
        (1, ..) => compare::sum(&terms, part),
        (2, ..) => compare::secret_sums(&terms, part, usize::from(operation / 6)),
        (3, _, Some(base)) => compare::mask(&terms, base),
        (4, Some([_, secrets @ ..]), _) => compare::multiples(&points, secrets),
        (5, Some([_, factors @ ..]), _) => compare::combine(factors, &points),
        _ => {
            compare::decode(words);
            let valid = Vec::from_iter(points.iter().map(|point| point.compress().0));
            compare::decode_with_roots(&valid, words);
            words.chunks(1).for_each(compare::decode);
        }
    }
});
