//! What each operation costs a point on each backend.
//!
//! `cargo run --release -p parmix-simd --example costs [POINTS] [BACKEND]`

use std::{env, error::Error, hint::black_box, time::Instant};

use curve25519_dalek::{RistrettoPoint, Scalar, constants::RISTRETTO_BASEPOINT_POINT};
use parmix_simd::{Backend, SecretWeights};

/// The best of several short runs, since a busy machine interrupts most of them.
fn micros<T>(points: usize, work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64() * 1e6 / points as f64
    };
    let first = once(0);
    (0..(2e5 / first / points as f64) as usize).map(once).fold(first, f64::min)
}

fn costs(backend: Backend, n: usize) -> Option<Vec<(&'static str, f64)>> {
    let long = Vec::from_iter((2..n as u64 + 7).map(|i| Scalar::from(i * i + (1 << 40)).invert()));
    let (secrets, long) = long.split_at(5);
    let low_half = |s: &Scalar| s.as_bytes().first_chunk().copied().map(u128::from_le_bytes);
    let short = Vec::from_iter(long.iter().filter_map(low_half).map(Scalar::from));
    let words = Vec::from_iter(long.iter().map(|s| RistrettoPoint::mul_base(s).compress().0));
    let columns = [backend.decode(&words)?];
    let [points] = &columns;
    let mut roots = vec![[0; 32]; n];
    backend.decode_with_roots(words.as_slice().into(), &mut roots)?;
    let table = backend.table(&RISTRETTO_BASEPOINT_POINT);
    let sorted = long.into();
    let (one, factor) = (Scalar::ONE, secrets.first()?);
    let secret_sums = |bytes, lists| {
        let weights = vec![SecretWeights { values: long, bytes }; lists];
        micros(n * lists, || backend.secret_sums(&weights, [points]))
    };
    Some(vec![
        ("decode", micros(n, || backend.decode(&words))),
        (
            "decode again",
            micros(n, || backend.decode_with_roots(words.as_slice().into(), &mut roots.clone())),
        ),
        ("encode", micros(n, || backend.combine(&[one], &columns))),
        ("public term of 128 bits", micros(n, || backend.sum(&short, [points]))),
        ("public term of 253 bits", micros(n, || backend.sum(long, [points]))),
        ("the same, with digits sorted", micros(n, || backend.sum_by(&sorted, [points]))),
        ("public product, encoded", micros(n, || backend.combine(&[*factor], &columns))),
        ("secret term of 128 bits", secret_sums(16, 1)),
        ("secret term of 253 bits", secret_sums(32, 1)),
        ("the same, four lists at once", secret_sums(32, 4)),
        ("mask, encoded", micros(n, || backend.mask(points, long, &table))),
        ("Ed25519 key, encoded", micros(n, || backend.edwards_base_multiples(long))),
        ("five secret products, encoded", micros(n, || backend.multiples(points, secrets))),
    ])
}

fn main() -> Result<(), Box<dyn Error>> {
    let n = env::args().nth(1).map_or(Ok(4096), |n| n.parse())?;
    for backend in
        Backend::detect().filter(|it| env::args().nth(2).is_none_or(|name| name == it.name()))
    {
        println!("{:<32}{:>9}", "µs a point", backend.name());
        for (name, micros) in costs(backend, n).ok_or("a point was refused")? {
            println!("{name:<32}{micros:>9.3}");
        }
        println!();
    }
    Ok(())
}
