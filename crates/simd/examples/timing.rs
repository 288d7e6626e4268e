//! Looks for time that depends on a secret, on every backend. This is the only such check of the
//! IFMA backend, which valgrind cannot run.
//!
//! The method is dudect's (Reparaz, Balasch and Verbauwhede, 2017): run an operation on fixed and
//! on random secrets, in random order, and compare the two sets of times by Welch's t-test. The
//! variable-time sum is the control, which the test must catch.
//!
//! `cargo run --release -p parmix-simd --example timing [SECONDS FOR EACH OPERATION]`

use std::{
    env,
    error::Error,
    hash::{BuildHasher, RandomState},
    hint::black_box,
    time::{Duration, Instant},
};

use curve25519_dalek::{RistrettoPoint, Scalar, constants::RISTRETTO_BASEPOINT_POINT};
use parmix_simd::Backend;

const POINTS: usize = 48;
/// Inputs that are drawn before any of them is timed, so that drawing them disturbs no measurement.
const BATCH: usize = 64;
/// The usual threshold of leakage assessment.
const LEAKY_T: f64 = 4.5;

type Secrets = [Scalar; POINTS];
type Operation<'a> = &'a dyn Fn(&Secrets);

struct Sample {
    fixed: bool,
    nanos: f64,
}

fn random_scalar() -> Scalar {
    let state = RandomState::new();
    Scalar::from_bytes_mod_order(std::array::from_fn(|i| state.hash_one(i) as u8))
}

/// The fixed class has one scalar throughout, so a table lookup would always hit the same entries.
fn measure(operation: Operation, fixed: Scalar, duration: Duration) -> Vec<Sample> {
    let (end, mut samples) = (Instant::now() + duration, Vec::new());
    while Instant::now() < end {
        let input = |_| {
            let (is_fixed, random) = (
                RandomState::new().hash_one(()).is_multiple_of(2),
                [(); POINTS].map(|()| random_scalar()),
            );
            (is_fixed, if is_fixed { [fixed; POINTS] } else { random })
        };
        for (fixed, secrets) in &Vec::from_iter((0..BATCH).map(input)) {
            let start = Instant::now();
            operation(black_box(secrets));
            samples.push(Sample { fixed: *fixed, nanos: start.elapsed().as_nanos() as f64 });
        }
    }
    samples
}

fn welch_t(samples: &[Sample]) -> f64 {
    let [(mean, error), (other_mean, other_error)] = [false, true].map(|class| {
        let times = || samples.iter().filter(|it| it.fixed == class).map(|it| it.nanos);
        let n = times().count() as f64;
        let mean = times().sum::<f64>() / n;
        (mean, times().map(|time| (time - mean).powi(2)).sum::<f64>() / (n - 1.0) / n)
    });
    ((mean - other_mean) / (error + other_error).sqrt()).abs()
}

/// Interruptions make a long tail that hides small differences, so shorter parts are tested too.
fn largest_t(mut samples: Vec<Sample>) -> f64 {
    samples.sort_by(|a, b| a.nanos.total_cmp(&b.nanos));
    let fastest = |percent: usize| welch_t(samples.split_at(samples.len() * percent / 100).0);
    [25, 50, 75, 90, 100].map(fastest).into_iter().fold(0.0, f64::max)
}

fn main() -> Result<(), Box<dyn Error>> {
    let duration = Duration::from_secs(env::args().nth(1).map_or(Ok(5), |n| n.parse())?);
    let words = [(); POINTS].map(|()| RistrettoPoint::mul_base(&random_scalar()).compress().0);
    let mut all_as_expected = true;
    println!("{:<10}{:<14}{:<8}{:>9}{:>8}", "backend", "operation", "fixed", "samples", "|t|");
    for backend in Backend::detect() {
        let points = backend.decode(&words).ok_or("a point was refused")?;
        let few_points = backend.decode(words.iter().take(8)).ok_or("a point was refused")?;
        let table = backend.table(&RISTRETTO_BASEPOINT_POINT);
        let operations: [(_, Operation); 6] = [
            ("mask", &|it| drop(black_box(backend.mask(&points, it, &table)))),
            ("secret sum", &|it| {
                drop(black_box(backend.secret_sums(&[it.as_slice().into()], [&points])))
            }),
            ("multiples", &|it| drop(black_box(backend.multiples(&few_points, it.split_at(2).0)))),
            ("keys", &|it| drop(black_box(backend.edwards_base_multiples(it)))),
            ("scalars", &|it| {
                let vector = it.as_slice().into();
                let squares = backend.scalar_products(&vector, &vector);
                black_box(backend.dot_scalars(&[(&squares, &vector)]));
            }),
            ("control", &|it| _ = black_box(backend.sum(it, [&points]))),
        ];
        for (name, operation) in operations {
            let mut leaks = false;
            for (class, fixed) in [("zero", Scalar::ZERO), ("other", random_scalar())] {
                let samples = measure(operation, fixed, duration / 2);
                let (count, t) = (samples.len(), largest_t(samples));
                println!("{:<10}{name:<14}{class:<8}{count:>9}{t:>8.1}", backend.name());
                leaks |= t > LEAKY_T;
            }
            all_as_expected &= leaks == (name == "control");
        }
    }
    if all_as_expected { Ok(()) } else { Err("an operation leaks, or the control does not".into()) }
}
