//! What the arithmetic of mixing costs for one row, in µs of one thread's CPU, so that a busy machine will do.
//!
//! `cargo run --release -p parmix-crypto --example ballot_costs ROWS WIDTH [RUNS] [THREADS]`
//!
//! With more threads it gives the time that passed, times their number. That needs idle cores, and shows what they waste.

use std::{env, error::Error, fs, sync::LazyLock, thread, time::Instant};

use parmix_crypto::{
    BatchId, Digest, PublicKey, RoundId, RoundSecret, ServerId, Step, ciphertext_len,
    decrypt::{self, Claim},
    encoding,
    hazmat::LocalKeys,
    keygen::RoundKeys,
    set_root_cache_bytes,
    shuffle::{self, Cascade, Permuted, Shuffled, Slot},
};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const ROUND: RoundId = RoundId(Digest([1; 32]));
const SLOT: Slot = Slot { round: ROUND, batch: BatchId(0), step: Step(0), server: ServerId(0) };
/// Their numbers are not consecutive, as when servers are lost.
const QUORUM: [u16; 4] = [0, 1, 7, 8];
/// Each step, and how often nine servers take it for one row.
const STEPS: [(&str, f64); 8] = [
    ("permute", 8.),
    ("prove", 8.),
    ("check", 24.),
    ("share", 4.),
    ("combine", 1.),
    ("own claim", 1.),
    ("claim", 3.),
    ("least", 4.),
];

fn cpu_micros() -> Result<f64> {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    if let threads @ 2.. = rayon::current_num_threads() {
        return Ok(START.elapsed().as_secs_f64() * 1e6 * threads as f64);
    }
    // Linux brings the figure up to date when the thread yields.
    thread::yield_now();
    let fields = fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(fields.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e3)
}

fn timed<T>(times: &mut Vec<f64>, work: impl FnOnce() -> parmix_crypto::Result<T>) -> Result<T> {
    let start = cpu_micros()?;
    let result = work()?;
    times.push(cpu_micros()? - start);
    Ok(result)
}

/// The time for each of [`STEPS`], and the digest of the proof and the plaintexts.
fn run(local: &LocalKeys, input: &[u8]) -> Result<(Vec<f64>, Digest)> {
    let (keys, key, id) = (&local.keys, local.keys.public_key(), SLOT.batch);
    let (secret, mut times) = (local.secrets.first().ok_or("no server")?, Vec::new());
    // In a round, a server has decoded its input before, when it checked it.
    Permuted::new(&Slot { step: Step(1), ..SLOT }, key, secret, input)?;
    let permuted = timed(&mut times, || Permuted::new(&SLOT, key, secret, input))?;
    let (batch, proof) = (permuted.output(), timed(&mut times, || permuted.prove(input))?);
    // A claim spends the cached roots of the output, which a checker does not have.
    Claim::of(keys, id, batch, &vec![0; batch.len() / (key.width() + 1) * key.width()])?;
    timed(&mut times, || shuffle::verify(&SLOT, key, input, batch, &proof))?;

    let (mut shares, mut share_times) = (Vec::new(), Vec::new());
    for share in local.shares.iter().filter(|it| QUORUM.contains(&it.server().0)) {
        shares.push(timed(&mut share_times, || decrypt::share(keys, share, id, batch))?);
    }
    times.extend(share_times.last());
    // The combiner has made only one of the shares.
    for (server, share) in QUORUM.into_iter().zip(&shares).skip(1) {
        decrypt::verify_share(keys, ServerId(server), id, batch, share)?;
    }
    let shares =
        Vec::from_iter(QUORUM.map(ServerId).into_iter().zip(shares.iter().map(|it| &**it)));
    let plaintexts = timed(&mut times, || decrypt::combine(keys, id, batch, &shares))?;
    timed(&mut times, || Claim::of(keys, id, batch, &plaintexts))?;
    // The other endorsers have not made the plaintexts.
    shuffle::decode_ahead(key, batch);
    timed(&mut times, || Claim::of(keys, id, batch, &plaintexts))?;
    let answers = if key.width() == 1 { plaintexts.as_chunks().0 } else { &[] };
    timed(&mut times, || Ok(answers.chunks(4096).map(encoding::are_least).count()))?;
    Ok((times, Digest::of(&[proof, plaintexts].concat())))
}

/// Rows whose first point is the identity. With one point they stand for answers, which repeat. With more, no point repeats.
fn unencrypted(key: &PublicKey, secret: &RoundSecret, rows: usize) -> Result<Vec<u8>> {
    let (row_len, distinct) =
        (ciphertext_len(key.width()), if key.width() == 1 { 60 } else { rows });
    let random = Permuted::new(&SLOT, key, secret, &vec![0; distinct * row_len])?;
    let mut batch = Vec::from_iter(random.output().iter().cycle().take(rows * row_len).copied());
    batch.chunks_mut(row_len).for_each(|row| row.split_at_mut(32).0.fill(0));
    Ok(batch)
}

/// The time for a phase of four shuffles, checked one by one and as a cascade.
fn audit(keys: &RoundKeys, secret: &RoundSecret, input: &[u8]) -> Result<Vec<f64>> {
    let key = keys.public_key();
    let mut steps: Vec<(Slot, Shuffled)> = Vec::new();
    for slot in (2..6).map(|step| Slot { step: Step(step), ..SLOT }) {
        let input = steps.last().map_or(input, |(_, before)| &before.output);
        steps.push((slot, shuffle::shuffle(&slot, key, secret, input)?));
    }
    // An auditor has no roots but those that it finds. Checking a layer as an input spends them.
    let forget = || {
        let layers = steps.iter().map(|(_, step)| &step.output[..]).chain([input]);
        layers.for_each(|layer| {
            _ = Claim::of(
                keys,
                SLOT.batch,
                layer,
                &vec![0; layer.len() / (key.width() + 1) * key.width()],
            )
        });
    };
    let mut times = Vec::new();
    forget();
    timed(&mut times, || {
        steps.iter().try_fold(input, |input, (slot, Shuffled { output, proof })| {
            shuffle::verify(slot, key, input, output, proof).map(|()| &output[..])
        })
    })?;
    forget();
    timed(&mut times, || {
        let mut cascade = Cascade::new(key, input);
        for (slot, Shuffled { output, proof }) in &steps {
            cascade = cascade.push(slot, output, proof, [0xab; 16])?;
        }
        cascade.finish()
    })?;
    Ok(times)
}

fn main() -> Result<()> {
    let argument = |place, default| env::args().nth(place).map_or(Ok(default), |it| it.parse());
    let (rows, width, runs) = (argument(1, 55_555)?, argument(2, 5)?, argument(3, 3)?);
    rayon::ThreadPoolBuilder::new()
        .num_threads(argument(4, 1)?)
        .use_current_thread()
        .build_global()?;
    set_root_cache_bytes(8 * rows * ciphertext_len(width));
    let local = LocalKeys::new(ROUND, 9, 3, width)?;
    let (key, secret) = (local.keys.public_key(), local.secrets.last().ok_or("no server")?);
    shuffle::prepare(key, rows);
    let input = Permuted::new(&SLOT, key, secret, &unencrypted(key, secret, rows)?)?;

    let (mut best, mut digest) = ([f64::INFINITY; STEPS.len()], Digest::default());
    for _ in 0..runs {
        let times;
        (times, digest) = run(&local, input.output())?;
        best.iter_mut().zip(times).for_each(|(best, time)| *best = best.min(time / rows as f64));
    }
    print!("{} {rows}x{}", parmix_crypto::arithmetic(), width + 1);
    let mut total = 0.0;
    for ((name, count), micros) in STEPS.into_iter().zip(best) {
        print!("  {name} {micros:.2}");
        total += count * micros;
    }
    for (name, micros) in
        ["phase by steps", "as a cascade"].iter().zip(audit(&local.keys, secret, input.output())?)
    {
        print!("  {name} {:.2}", micros / rows as f64);
    }
    println!("  in a round {total:.0}  bytes {digest:.8}");
    Ok(())
}
