//! Measures a whole board in one process: `cargo run --release --example board_bench -- --help`.

#![allow(clippy::indexing_slicing, clippy::unwrap_used)]

#[path = "../tests/support/mod.rs"]
mod support;

use std::{
    collections::VecDeque,
    fs,
    sync::atomic::Ordering::SeqCst,
    thread::sleep,
    time::{Duration, Instant},
};

use clap::Parser;
use parmix_board::Mode;
use support::Cluster;

#[derive(Parser)]
struct Options {
    /// Nodes on the board.
    #[arg(long, default_value_t = 11)]
    nodes: usize,
    /// Nodes that fall silent in the second half.
    #[arg(long, default_value_t = 3)]
    silent: usize,
    /// Entries of 330 bytes a second.
    #[arg(long, default_value_t = 10_000)]
    rate: u64,
    /// The length of each loaded run.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Adds a proxy with this round trip, in milliseconds, to every link.
    #[arg(long)]
    round_trip: Option<u64>,
    /// Only makes so many blocks, with no pause between them, and prints the memory as they go. Six hours make 216,000.
    #[arg(long)]
    blocks: Option<u64>,
}

fn main() {
    tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .init();
    let options = Options::parse();
    let began = Instant::now();
    let mut cluster = Cluster::new(options.nodes);
    if let Some(blocks) = options.blocks {
        return watch_memory(cluster, blocks);
    }
    let cut = options.round_trip.map(|ms| cluster.add_proxies(Duration::from_millis(ms)));
    (0..options.nodes).for_each(|node| cluster.start(node));
    cluster.await_all(Mode::Voting);
    cluster.finalize(1);
    println!("first entry after {:.2?}", began.elapsed());
    measure(&cluster, "idle", || {
        sleep(Duration::from_secs(5));
        vec![Duration::ZERO]
    });
    measure(&cluster, "lone entries", || lone_entries(&cluster));
    measure(&cluster, "loaded", || load(&cluster, &options));
    let silent = 1..=options.silent;
    silent.clone().for_each(|node| cluster.running[&node].gag.0.store(true, SeqCst));
    measure(&cluster, "lone entries, some silent", || lone_entries(&cluster));
    measure(&cluster, "loaded, some silent", || load(&cluster, &options));
    silent.for_each(|node| cluster.running[&node].gag.0.store(false, SeqCst));
    cluster.finalize(1);

    if let Some(cut) = cut {
        for seconds in [2, 8, 9] {
            cut.store(true, SeqCst);
            sleep(Duration::from_secs(seconds));
            cut.store(false, SeqCst);
            let began = Instant::now();
            cluster.finalize(1);
            println!("first entry after a cut of {seconds} s: {:.2?}", began.elapsed());
        }
    }

    let stored = fs::metadata(cluster.configs[0].data_dir.join("board/blocks")).unwrap().len();
    println!("{} entries in {} MB", cluster.offered.load(SeqCst), stored / 1_000_000);
    for disk in ["kept", "emptied"] {
        cluster.stop(0);
        if disk == "emptied" {
            fs::remove_dir_all(&cluster.configs[0].data_dir).unwrap();
        }
        let began = Instant::now();
        cluster.start(0);
        cluster.await_all(Mode::Voting);
        println!("restart with data {disk}: {:.2?}", began.elapsed());
    }
}

fn watch_memory(mut cluster: Cluster, blocks: u64) {
    const STEPS: u64 = 12;
    cluster.configs.iter_mut().for_each(|config| config.timeouts.block_gap = Duration::ZERO);
    let nodes = cluster.configs.len() as u64;
    (0..nodes as usize).for_each(|node| cluster.start(node));
    cluster.running.values().for_each(|node| node.app.imagines_work.store(true, SeqCst));
    for height in (1..=STEPS).map(|step| blocks * step / STEPS) {
        while cluster.running[&0].board.health().height < height {
            cluster.offer(1);
            sleep(Duration::from_millis(2));
        }
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        let kib: u64 = kib.trim_end_matches("kB").trim().parse().unwrap();
        // The app keeps every header.
        let of_app = height * size_of::<parmix_protocol::chain::Header>() as u64 / 1024;
        println!("{height} blocks: {} KiB a node", kib / nodes - of_app);
    }
}

fn measure(cluster: &Cluster, name: &str, run: impl FnOnce() -> Vec<Duration>) {
    let (began, cpu_before) = (Instant::now(), cpu_seconds());
    let mut times = run();
    times.sort();
    let cpu =
        (cpu_seconds() - cpu_before) / began.elapsed().as_secs_f64() / cluster.configs.len() as f64;
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!(
        "{name}: p50 {p50:.0?}, p99 {p99:.0?}, max {max:.0?}, {:.1}% of a core a node",
        cpu * 100.0
    );
}

/// Each entry is offered the moment that the one before it is final.
fn lone_entries(cluster: &Cluster) -> Vec<Duration> {
    let time_one = |_| {
        let (began, total) = (Instant::now(), cluster.offer(1));
        cluster.until(|| cluster.running[&0].app.entries() == total);
        began.elapsed()
    };
    (0..100).map(time_one).collect()
}

fn load(cluster: &Cluster, options: &Options) -> Vec<Duration> {
    const TICKS_A_SECOND: u64 = 500;
    let began = Instant::now();
    let due = |tick: u64| began + Duration::from_micros(tick * 1_000_000 / TICKS_A_SECOND);
    let mut ticks = (0..options.seconds * TICKS_A_SECOND).map(due).peekable();
    let (mut waiting, mut times) = (VecDeque::new(), Vec::new());
    cluster.until(|| {
        while let Some(due) = ticks.next_if(|due| *due <= Instant::now()) {
            waiting.push_back((cluster.offer(options.rate / TICKS_A_SECOND), due));
        }
        let applied = cluster.running[&0].app.entries();
        while let Some((_, due)) = waiting.pop_front_if(|(total, _)| *total <= applied) {
            times.push(due.elapsed());
        }
        ticks.peek().is_none() && waiting.is_empty()
    });
    times
}

fn cpu_seconds() -> f64 {
    const TICKS_A_SECOND: f64 = 100.0;
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let user_and_system = stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>);
    user_and_system.sum::<f64>() / TICKS_A_SECOND
}
