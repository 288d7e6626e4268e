//! No branch, no address and no freed memory depends on a server's secrets.
//!
//! This program runs itself under valgrind's memcheck with the secrets marked as undefined, which
//! makes memcheck follow them, bit by bit, through the compiled code. `make test-taint` runs it.
//! Valgrind cannot run AVX-512, so the IFMA backend has a timing test instead.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    env,
    hint::black_box,
    process::{Command, ExitCode},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use curve25519_dalek::Scalar;
use parmix_crypto::{
    BatchId, Digest, RoundId, RoundSecret, ServerId, Step, ciphertext_len, coin, decrypt,
    hazmat::{self, LocalKeys},
    permutation,
    shuffle::{self, Slot},
    sign::public_keys,
};
use parmix_simd::{Backend, taint};

const ROUND: RoundId = RoundId(Digest([1; 32]));
const SLOT: Slot = Slot { round: ROUND, batch: BatchId(0), step: Step(0), server: ServerId(0) };

const BRANCH: &str = "Conditional jump or move depends on uninitialised";
const ADDRESS: &str = "Use of uninitialised value";
const FREED: &str = "Uninitialised byte(s) found during client check";

struct Case {
    name: &'static str,
    run: fn(),
    /// What valgrind must report. The cases that leak on purpose show that the test can fail.
    report: Option<&'static str>,
}

const CASES: [Case; 9] = [
    Case { name: "a shuffle", run: shuffle, report: None },
    Case { name: "a small shuffle", run: small_shuffle, report: None },
    Case { name: "a shuffle whose prover starts again", run: retried_shuffle, report: None },
    Case { name: "shares and an endorsement", run: shares, report: None },
    Case { name: "members' keys", run: members_keys, report: None },
    Case { name: "control: Fisher and Yates's shuffle", run: leaky_order, report: Some(ADDRESS) },
    Case { name: "control: a variable-time sum", run: leaky_sum, report: Some(BRANCH) },
    Case { name: "control: a branch on a masked point", run: leaky_mask, report: Some(BRANCH) },
    Case { name: "control: a sum that is not wiped", run: leaky_drop, report: Some(FREED) },
];

fn secret_bytes() -> [u8; 32] {
    let mut bytes = [7; 32];
    taint::classify(&mut bytes);
    bytes
}

fn batch(keys: &LocalKeys, rows: usize) -> Vec<u8> {
    let key = keys.keys.public_key();
    key.to_bytes().into_iter().cycle().take(rows * ciphertext_len(key.width())).collect()
}

fn keys(width: usize) -> LocalKeys {
    LocalKeys::new(ROUND, 1, 0, width).expect("the parameters are valid")
}

/// With this many rows a shuffle takes the paths of a real batch: many blocks, the cache of roots, tables
/// that need several inversions, and a sort that is divided among threads. `TAINT_ROWS` overrides it.
const ROWS: usize = 2320;

fn shuffle() {
    // The portable backend has no tables of its own, and the AVX2 run covers the sort.
    let rows = if Backend::get() == Backend::PORTABLE { 520 } else { ROWS };
    let rows = env::var("TAINT_ROWS").map_or(Ok(rows), |rows| rows.parse()).expect("a number");
    shuffle_of(rows, 1);
}

fn small_shuffle() {
    shuffle_of(37, 2);
}

fn retried_shuffle() {
    let keys = keys(1);
    let (key, input) = (keys.keys.public_key(), batch(&keys, 9));
    let made = watching_frees(|| {
        let secret = RoundSecret::from_bytes(secret_bytes());
        hazmat::shuffle_with_narrow_masks(&SLOT, key, &secret, &input, 130)
    });
    let (mixed, failed_tries) = made.expect("the batch is valid");
    assert!(failed_tries > 0);
    assert_eq!(shuffle::verify(&SLOT, key, &input, &mixed.output, &mixed.proof), Ok(()));
}

fn shuffle_of(rows: usize, width: usize) {
    let keys = keys(width);
    let (key, input) = (keys.keys.public_key(), batch(&keys, rows));
    let mixed = watching_frees(|| {
        shuffle::shuffle(&SLOT, key, &RoundSecret::from_bytes(secret_bytes()), &input)
    });
    let mixed = mixed.expect("the batch is valid");
    assert_eq!(shuffle::verify(&SLOT, key, &input, &mixed.output, &mixed.proof), Ok(()));
}

fn members_keys() {
    assert_eq!(watching_frees(|| public_keys(&[secret_bytes(); 19])).len(), 19);
}

fn shares() {
    let mut local = keys(2);
    let batch = batch(&local, 131);
    let (keys, mut share) = (&local.keys, local.shares.remove(0));
    share.classify();
    watching_frees(|| coin::share(keys, &share, &Digest::default()))
        .expect("nothing is miscalculated");
    let points = watching_frees(|| decrypt::share(keys, &share, SLOT.batch, &batch));
    let points = points.expect("the batch is valid");
    let plaintexts = decrypt::combine(keys, SLOT.batch, &batch, &[(SLOT.server, &points)]);
    let plaintexts = plaintexts.expect("the share is honest");
    watching_frees(move || decrypt::endorse(keys, &share, SLOT.batch, &batch, &plaintexts))
        .expect("the plaintexts are valid");
}

fn leaky_order() {
    black_box(permutation::from_seed(&Digest(secret_bytes()), 10));
}

fn secret_scalars() -> [Scalar; 1] {
    [Scalar::from_bytes_mod_order(secret_bytes())]
}

fn one_point() -> parmix_simd::Points {
    Backend::get().decode(&[[0; 32]]).expect("that is the identity")
}

fn leaky_sum() {
    black_box(Backend::get().sum(&secret_scalars(), [&one_point()]));
}

/// Shows that valgrind follows a secret all the way through a backend's arithmetic.
fn leaky_mask() {
    let table = Backend::get().table(&curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT);
    let masked = Backend::get().mask(&one_point(), &secret_scalars(), &table);
    if masked.words.as_flattened().starts_with(&[0]) {
        println!("the first byte is zero");
    }
}

fn leaky_drop() {
    let sums = Backend::get().secret_sums(&[secret_scalars().as_slice().into()], [&one_point()]);
    watching_frees(|| drop(black_box(sums.to_vec())));
}

/// An allocator that asks valgrind about each block that is freed.
struct Inspector;

#[global_allocator]
static ALLOCATOR: Inspector = Inspector;
static WATCHING: AtomicBool = AtomicBool::new(false);

// SAFETY: all allocation is left to `System`. A block is looked at just before it is freed, within
// its own size, and was zeroed when it was allocated.
#[expect(unsafe_code, reason = "an allocator is an unsafe trait")]
unsafe impl GlobalAlloc for Inspector {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if WATCHING.load(Ordering::Relaxed) {
            taint::require_public(unsafe { std::slice::from_raw_parts_mut(block, layout.size()) });
        }
        unsafe { System.dealloc(block, layout) }
    }
}

/// Valgrind takes the padding in a struct for a secret, so the pool, which frees some, starts first.
fn watching_frees<T>(work: impl FnOnce() -> T) -> T {
    rayon::broadcast(|_| ());
    WATCHING.store(true, Ordering::Relaxed);
    let result = work();
    WATCHING.store(false, Ordering::Relaxed);
    result
}

/// Runs one case under valgrind, and says whether it went as it should.
fn passes(backend: &str, case: &Case) -> bool {
    let output = Command::new("valgrind")
        .args(["--quiet", "--error-exitcode=99", "--leak-check=no", "--read-inline-info=no"])
        .arg(env::current_exe().expect("this program has a path"))
        .env("TAINT_CASE", case.name)
        .env("PARMIX_SIMD", backend)
        .env("RAYON_NUM_THREADS", "2")
        .output()
        .expect("valgrind is installed; `scripts/install.sh valgrind` installs it");
    let reports = String::from_utf8_lossy(&output.stderr);
    let passed = match case.report {
        None => output.status.success(),
        Some(report) => output.status.code() == Some(99) && reports.contains(report),
    };
    println!("{backend}: {} ... {}", case.name, if passed { "ok" } else { "FAILED" });
    if !passed {
        println!("{reports}");
    }
    passed
}

fn main() -> ExitCode {
    if let Ok(name) = env::var("TAINT_CASE") {
        assert_eq!(env::var("PARMIX_SIMD").as_deref(), Ok(Backend::get().name()));
        CASES.iter().filter(|case| case.name == name).for_each(|case| (case.run)());
        return ExitCode::SUCCESS;
    }
    if !cfg!(target_arch = "x86_64") {
        println!("skipped: secrets can be marked only on x86-64");
        return ExitCode::SUCCESS;
    }
    let backends = Backend::detect().map(Backend::name).filter(|name| *name != "ifma");
    let all_passed = thread::scope(|scope| {
        let runs = backends.flat_map(|backend| CASES.iter().map(move |case| (backend, case)));
        let runs =
            Vec::from_iter(runs.map(|(backend, case)| scope.spawn(move || passes(backend, case))));
        runs.into_iter().all(|run| run.join().unwrap_or(false))
    });
    if all_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
