//! A node's memory budget, and how it is shared out.
//!
//! Two jobs of the mix, the board, the pools and the connections need what they need: the manifest bounds the first,
//! and quotas the others. So do the indexes, the assignment and the rankings, which grow with the turnout. Caches and
//! buffers share what is left. Rounds that mix at once share one room for their jobs. Unless the operator says otherwise, they leave 12 million ballots within 2 GiB on any machine.

use std::{cmp::max_by_key, fs, ops::Range, path::Path};

use parmix_protocol::{
    Credentials, MixTrack, Round,
    ballot::Comments,
    manifest::{Manifest, batch_bytes},
    tally::Tally,
};
use parmix_store::DiskInputs;

use crate::{allocator, form, needs::blocks};

const MIB: u64 = 1 << 20;
/// What is assumed where the system does not say.
const REFERENCE_BYTES: u64 = 1024 * MIB;
/// What is set aside before the caches get their shares.
const NEEDED_BYTES: u64 = 768 * MIB;
/// The most that is shared out by default. The caches take half of what is left of it, so a node stays within 2 GiB.
const DEFAULT_MOST_BYTES: u64 = 2688 * MIB;
/// A round that has grown by this much leaves no room for the allocator's waste.
const LARGE_ROUND_BYTES: u64 = 256 * MIB;
/// What the program, the board and the pools were measured to take under load, with some slack.
const FIXED_BYTES: u64 = 160 * MIB;
/// What a server's two jobs were measured to take, in units of [`batch_bytes`], with some slack.
const BATCHES_IN_JOBS: u64 = 8;
/// A round may be mixing for this long after its last cutoff, or its embargo.
const MIX_MS: u64 = 2 * 3_600_000;
/// With fewer inputs, the mix waits for the board and not for the cores, and a second job in each lane gains nothing.
const MIN_INPUTS_FOR_PAIRS: u32 = 100_000;
/// By default, pairs of jobs take a node no further than this.
const DEFAULT_PEAK_BYTES: u64 = 2048 * MIB;
/// What a node was measured to keep for each final block.
const BYTES_PER_BLOCK: u64 = 64;
/// A round with the default batches is verified in 1 GiB: its checks, its downloads and these roots.
const LEAST_VERIFIER_ROOT_BYTES: usize = 224 << 20;
/// With less than this, the allocator is told to save memory rather than time.
const AMPLE_BYTES: u64 = 4096 * MIB;

/// The memory that a node may use in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    bytes: u64,
    /// The part from which caches and buffers get their shares.
    shared: u64,
}

/// What one round adds to a node's memory at its peak.
#[derive(Clone, Copy, Debug)]
struct Need {
    jobs: u64,
    rest: u64,
}

impl Need {
    fn alone(self) -> u64 {
        FIXED_BYTES + self.jobs + self.rest
    }
}

impl Budget {
    /// The operator's setting if there is one, and otherwise what the machine and the cgroup allow.
    pub fn new(setting_mib: Option<u64>) -> Self {
        if let Some(bytes) = setting_mib.map(|mib| mib.saturating_mul(MIB)) {
            return Self { bytes, shared: bytes };
        }
        Self::of_machine(available(Path::new("/")).unwrap_or(REFERENCE_BYTES))
    }

    fn of_machine(bytes: u64) -> Self {
        Self { bytes, shared: bytes.min(DEFAULT_MOST_BYTES) }
    }

    /// All of it.
    pub fn bytes(self) -> u64 {
        self.bytes
    }

    /// Fits the allocator and the process-wide caches to it. Call this before any thread is started.
    pub fn apply(self) {
        parmix_crypto::set_root_cache_bytes(self.roots(0));
        allocator::keep_up_to(self.share(0, 4, 512 * MIB));
        restrain_malloc(self.bytes >= AMPLE_BYTES);
    }

    /// The same for a verifier, in which no blobs or pools compete with the roots. With room for a whole layer's,
    /// it writes next to no hints to its disk.
    pub fn apply_to_verifier(self) {
        self.apply();
        parmix_crypto::set_root_cache_bytes(self.roots(0).max(LEAST_VERIFIER_ROOT_BYTES));
    }

    /// Has the caches make way for a live round's `inputs`. Returns the bytes for blobs that jobs are about to read.
    pub fn make_way(self, round: &Round, inputs: u32) -> usize {
        let grown = growing_bytes(round, inputs) + ranking_bytes(round, inputs);
        if self.shared < AMPLE_BYTES && grown > LARGE_ROUND_BYTES {
            restrain_malloc(false);
        }
        let taken = grown + self.for_pairs(round, inputs);
        parmix_crypto::set_root_cache_bytes(self.roots(taken));
        self.blobs(taken)
    }

    /// Whether a server runs a second job in each lane, in a round of so many inputs.
    pub fn has_room_for_pairs(self, round: &Round, inputs: u32) -> bool {
        self.for_pairs(round, inputs) > 0
    }

    /// What the second jobs take, or 0 if they are of no use or do not fit.
    fn for_pairs(self, round: &Round, inputs: u32) -> u64 {
        if inputs < MIN_INPUTS_FOR_PAIRS || self.bytes < DEFAULT_PEAK_BYTES {
            return 0;
        }
        let batch = batch_bytes_at(round.manifest(), inputs);
        let bytes = BATCHES_IN_JOBS * batch;
        let limit = if self.shared < self.bytes { DEFAULT_PEAK_BYTES } else { self.bytes };
        if self.need_with(round, inputs, batch, bytes).alone() <= limit { bytes } else { 0 }
    }

    /// The most that a server with this budget is expected to hold in a round, at any turnout. Members' connections
    /// come on top of it during intake.
    pub fn expected_peak(self, round: &Round) -> u64 {
        self.peak_up_to(round, slots(round.manifest())) + most_bytes_of_changes(round)
    }

    /// The same, at any turnout up to so many inputs, and with no change to the roll.
    pub fn peak_up_to(self, round: &Round, inputs: u32) -> u64 {
        self.need(round, inputs).alone()
    }

    /// The same, on a node that has `others` too, each with its inputs.
    pub fn peak_beside(self, round: &Round, inputs: u32, others: &[(&Round, u32)]) -> u64 {
        let Need { jobs, mut rest } = self.need(round, inputs);
        let (mut all_jobs, mut largest_jobs) = (jobs, jobs);
        let own = mixing_time(round.manifest());
        for &(other, inputs) in others {
            let theirs = mixing_time(other.manifest());
            if theirs.start < own.end && own.start < theirs.end {
                let need = self.need(other, inputs);
                // Its shuffles wait in memory between their jobs.
                rest += need.rest + need.jobs / 4;
                (all_jobs, largest_jobs) = (all_jobs + need.jobs, largest_jobs.max(need.jobs));
            } else {
                let is_open = other.manifest().times.open_ms < own.end && own.start < theirs.end;
                rest += form::held_bytes(other.manifest());
                rest += if is_open { growing_bytes(other, inputs) } else { 0 };
            }
        }
        Need { jobs: all_jobs.min(self.jobs()).max(largest_jobs), rest }.alone()
    }

    /// For the jobs of several rounds together. Those of one round may take more, since its manifest bounds them.
    pub fn jobs(self) -> u64 {
        self.shared / 8 * 3
    }

    fn need(self, round: &Round, inputs: u32) -> Need {
        let (manifest, pairs) = (round.manifest(), self.for_pairs(round, inputs));
        let largest = batch_bytes(&manifest.form, largest_batch(manifest).min(inputs).into());
        let in_pairs = self.need_with(round, inputs, pairs / BATCHES_IN_JOBS, pairs);
        max_by_key(self.need_with(round, inputs, largest, 0), in_pairs, |need| need.alone())
    }

    fn need_with(self, round: &Round, inputs: u32, batch: u64, pairs: u64) -> Need {
        let manifest = round.manifest();
        let (growing, rankings) = (growing_bytes(round, inputs), ranking_bytes(round, inputs));
        let grown = growing + rankings + pairs;
        // Blobs that are being stored take as much again as those that are arriving.
        let caches = self.roots(grown) + self.blobs(grown) + 2 * self.downloads() + self.receipts();
        let all_batches = batch * u64::from(manifest.batches_wanted(inputs, manifest.batches));
        // A sum of rankings is held beside its parts, and beside the result when that is verified. Only with comments
        // apart is one added up while jobs run.
        let beside_jobs = if manifest.form.comments == Comments::Apart { 2 } else { 1 };
        let jobs = BATCHES_IN_JOBS * batch;
        let sums = (3 * rankings).saturating_sub(jobs).max(beside_jobs * rankings);
        let of_form = form::held_bytes(manifest) + form::sealed_bytes(manifest);
        let rest = sums + (caches as u64).min(4 * all_batches) + growing + of_form;
        Need { jobs: jobs + pairs, rest }
    }

    /// For the square roots that make decoding a batch cheaper the second time.
    fn roots(self, grown: u64) -> usize {
        self.share(grown, 3, 640 * MIB)
    }

    fn blobs(self, grown: u64) -> usize {
        self.share(grown, 6, 512 * MIB)
    }

    /// For the pieces of blobs that are arriving.
    pub fn downloads(self) -> usize {
        self.share(0, 6, (self.shared / 24).min(512 * MIB))
    }

    /// For the newest blocks, from which receipts are made.
    pub fn receipts(self) -> usize {
        self.share(0, 12, 64 * MIB)
    }

    /// For the checks of the node's own verification. They run when the mix is over or stalled, in its memory.
    pub fn checks(self) -> usize {
        (self.shared / 4).min(1536 * MIB) as usize
    }

    fn share(self, grown: u64, divisor: u64, most: u64) -> usize {
        let spare = self.shared.saturating_sub(NEEDED_BYTES + grown).max(self.shared / 4);
        (spare / divisor).min(most) as usize
    }
}

/// What one job on a batch of `rows` in this track takes.
pub fn job_bytes(track: &MixTrack, rows: usize) -> u64 {
    BATCHES_IN_JOBS / 2 * batch_bytes(track.form(), rows as u64)
}

/// When a round may be mixing, unless its operators extend it.
fn mixing_time(manifest: &Manifest) -> Range<u64> {
    let times = manifest.times;
    let planned_ms = if times.early_seal_ms == 0 { times.close_ms } else { times.early_seal_ms };
    // A chair may close a vote long before its manifest does.
    let from_ms = if manifest.early_close().is_some() { times.open_ms } else { planned_ms };
    from_ms..(times.cutoff_ms + times.auto_extend_ms).max(times.reveal_ms) + MIX_MS
}

/// What a node holds if the issuers use all their allowances. Its own verifier has the changes too.
pub fn most_bytes_of_changes(round: &Round) -> u64 {
    let in_round = Credentials::most_bytes_per_issuer(round.manifest());
    let in_register = Credentials::most_bytes_per_issuer_in_register(round.manifest());
    (2 * in_round + in_register) * round.issuer_count() as u64
}

fn slots(manifest: &Manifest) -> u32 {
    manifest.members + manifest.issuing.late_members
}

/// The indexes of inputs and of blocks, and the assignment, which the node's own verifier has too.
fn growing_bytes(round: &Round, inputs: u32) -> u64 {
    let assignment = 4 * u64::from(inputs) * round.manifest().form.tracks().len() as u64;
    DiskInputs::memory_bytes(round, inputs)
        + 2 * assignment
        + BYTES_PER_BLOCK * blocks(round, inputs)
}

/// The most that the rankings of so many inputs take.
fn ranking_bytes(round: &Round, inputs: u32) -> u64 {
    Tally::ranking_bytes_up_to(round.manifest(), inputs)
}

/// The measure of the largest batch at just this turnout. After an early seal, one may have all the rows that it is allowed.
fn batch_bytes_at(manifest: &Manifest, inputs: u32) -> u64 {
    let batches = manifest.batches_for(inputs, assumed_known(manifest), manifest.batches);
    let after_early_seal = manifest.batch_rows.min(inputs.div_ceil(manifest.batches.into()));
    batch_bytes(&manifest.form, inputs.div_ceil(batches.into()).max(after_early_seal).into())
}

/// No track has more known inputs than one of all constituencies.
fn assumed_known(manifest: &Manifest) -> u32 {
    let in_each = manifest.form.constituencies.iter().map(|it| it.assumed_known.min(it.members));
    manifest.assumed_known.max(in_each.sum())
}

/// The most rows that a batch can have. That need not be at a full turnout: with few more inputs than
/// `assumed_known`, a round has few batches.
fn largest_batch(manifest: &Manifest) -> u32 {
    let &Manifest { batches, min_cell, min_inputs, .. } = manifest;
    let assumed_known = assumed_known(manifest);
    // Batches follow the turnout, so at some turnout they are as large as they may be.
    let (most_rows, all) = (manifest.batch_rows, slots(manifest));
    let mut largest =
        manifest.one_batch_rows.min(all).max(most_rows.min(all.div_ceil(batches.into())));
    if manifest.times.early_seal_ms != 0 {
        // Phase one may then have few batches.
        largest = largest.max(if most_rows == 0 { all } else { most_rows.min(all) });
    }
    for count in 1..=u32::from(manifest.batches_wanted(all, batches)) {
        // One more input than this would allow one more batch.
        let unknown = min_cell.saturating_mul((count + 1).pow(2)) - 1;
        for inputs in [assumed_known.saturating_add(unknown).min(slots(manifest)), slots(manifest)]
        {
            if inputs >= min_inputs {
                let used = manifest.batches_for(inputs, assumed_known, batches);
                largest = largest.max(inputs.div_ceil(used.into()));
            }
        }
    }
    largest
}

/// By default glibc keeps up to eight heaps for each core, and learns to put buffers of up to 32 MiB in them. Each
/// heap then stays as large as it ever was, and each round of a series fills the heaps of other threads.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "glibc has no other way to set this from within a process")]
fn restrain_malloc(is_ample: bool) {
    // Larger blocks are `allocator`'s to keep or to give back.
    const OWN_MAPPING_BYTES: i32 = allocator::MIN_KEPT_BYTES as i32;
    // SAFETY: `mallopt` takes two integers, and only sets the allocator's own variables.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, if is_ample { 4 } else { 2 });
        libc::mallopt(libc::M_MMAP_THRESHOLD, OWN_MAPPING_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, if is_ample { 64 << 20 } else { 8 << 20 });
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn restrain_malloc(_is_ample: bool) {}

/// Gives the system back what a round has left free in the middle of the allocator's heaps.
pub fn release_unused() {
    allocator::release();
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "glibc has no other way to do this")]
    // SAFETY: `malloc_trim` takes an integer, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// The least of the machine's memory, and the limits of this process's cgroup and of those above it.
fn available(root: &Path) -> Option<u64> {
    let meminfo = fs::read_to_string(root.join("proc/meminfo")).ok()?;
    let total = meminfo.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
    let total_kib: u64 = total.trim().trim_end_matches("kB").trim().parse().ok()?;
    // The kernel and the machine's other programs need some too.
    let mut least = total_kib * 1024 / 4 * 3;
    for line in fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let (mount, group, limits) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", group, &["memory.max", "memory.high"][..]),
            [_, "memory", group] => ("sys/fs/cgroup/memory", group, &["memory.limit_in_bytes"][..]),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            for limit in limits {
                // A group without a limit says "max".
                let text = fs::read_to_string(root.join(mount).join(group).join(limit));
                least = least.min(text.unwrap_or_default().trim().parse().unwrap_or(u64::MAX));
            }
        }
    }
    Some(least)
}

#[cfg(test)]
mod tests {
    use parmix_conformance::{Parties, Plan};
    use parmix_protocol::manifest::default_batch_rows;

    use super::*;

    fn federation(members: u32, comment_bytes: u16, min_inputs: u32) -> Round {
        let plan = Plan { comment_bytes, ..Plan::nine(1) };
        let mut manifest = Parties::new(plan).round.manifest().clone();
        manifest.batch_rows = default_batch_rows(&manifest.form, members, 9);
        let assumed_known = members / 4;
        Round::new(Manifest { members, min_inputs, assumed_known, min_cell: 100, ..manifest })
            .unwrap()
    }

    #[test]
    fn the_default_batches_fit_a_small_server_unless_the_turnout_may_leave_too_few_of_them() {
        let fits = |round| Budget::new(Some(1024)).expected_peak(&round) <= 1024 * MIB;
        let batches =
            |members| federation(members, 140, members).manifest().batches_wanted(members, 9);
        assert_eq!([1000, 1_000_000, 2_400_000].map(batches), [9, 9, 18]);
        assert!(fits(federation(2_400_000, 140, 1_000_000)));
        assert!(fits(federation(10_000_000, 0, 4_000_000)));
        assert_eq!(largest_batch(federation(2_400_000, 140, 600_001).manifest()), 600_399);
        assert!(!fits(federation(2_400_000, 140, 600_001)));
    }

    #[test]
    fn the_default_allowances_of_an_issuer_fit_a_small_server_and_vast_ones_do_not() {
        let peak_mib = |reissues| {
            let mut manifest = federation(2_400_000, 140, 1_000_000).manifest().clone();
            (manifest.issuing.late_members, manifest.issuing.reissues) = (24_000, reissues);
            Budget::new(Some(1024)).expected_peak(&Round::new(manifest).unwrap()) / MIB
        };
        assert!(peak_mib(240_000) <= 1024, "{} MiB", peak_mib(240_000));
        assert!(peak_mib(2_400_000) > 1024);
    }

    /// The estimate for 2.4 million members with the default allowances.
    fn full_size_mib(issuers: u8, window_hours: u64) -> u64 {
        let mut manifest = federation(2_400_000, 140, 1_000_000).manifest().clone();
        let with_issuers = Parties::new(Plan { issuers, ..Plan::nine(1) }).round;
        manifest.issuing = with_issuers.manifest().issuing.clone();
        (manifest.issuing.late_members, manifest.issuing.reissues) = (24_000, 240_000);
        manifest.times.latest_cutoff_ms += window_hours * 3_600_000;
        Budget::new(Some(1024)).expected_peak(&Round::new(manifest).unwrap()) / MIB
    }

    #[test]
    fn a_long_windows_blocks_and_a_second_issuers_changes_are_counted() {
        assert!(full_size_mib(1, 7 * 24) >= full_size_mib(1, 0) + 140);
        assert!(full_size_mib(2, 0) >= full_size_mib(1, 0) + 90);
        assert!(full_size_mib(1, 7 * 24) <= 1024, "{} MiB", full_size_mib(1, 7 * 24));
    }

    #[test]
    fn one_long_ranked_question_fits_a_small_server_and_ten_do_not() {
        use parmix_protocol::ballot::{Kind, Question};

        let fits = |questions| {
            let mut manifest = federation(2_400_000, 0, 1_000_000).manifest().clone();
            let candidates = (0..15).map(|number| format!("Candidate {number}"));
            let ranked = Question::new("Council", candidates, Kind::Ranked { max: 15 });
            manifest.form.questions = vec![ranked; questions];
            manifest.batch_rows = default_batch_rows(&manifest.form, manifest.members, 9);
            Budget::new(Some(1024)).expected_peak(&Round::new(manifest).unwrap()) <= 1024 * MIB
        };
        assert_eq!([1, 10].map(fits), [true, false]);
    }

    #[test]
    fn by_default_the_caches_leave_twelve_million_ballots_within_two_gibibytes_on_any_machine() {
        let round = federation(52_000_000, 0, 20_000_000);
        for machine_mib in [1536, 4096, 1 << 20] {
            let peak_mib =
                Budget::of_machine(machine_mib * MIB).peak_up_to(&round, 12_000_000) / MIB;
            assert!(peak_mib <= machine_mib.min(2048), "{peak_mib} of {machine_mib} MiB");
        }
    }

    #[test]
    fn jobs_run_in_pairs_only_in_a_large_round_and_within_the_same_limits() {
        let round = federation(2_400_000, 140, 1_000_000);
        let (large, small) = (Budget::of_machine(24 << 30), Budget::new(Some(1024)));
        assert!(large.has_room_for_pairs(&round, 2_400_000));
        assert!(large.peak_up_to(&round, 2_400_000) <= DEFAULT_PEAK_BYTES);
        assert!(!large.has_room_for_pairs(&round, 15_000));
        // A low turnout would have had one vast batch, which no longer matters.
        assert!(large.has_room_for_pairs(&federation(2_400_000, 140, 600_001), 2_400_000));
        assert!(!small.has_room_for_pairs(&round, 2_400_000));
    }

    #[test]
    fn rounds_that_can_mix_at_once_are_added_up_but_for_their_jobs() {
        let (budget, round) = (Budget::new(Some(1024)), federation(2_400_000, 140, 1_000_000));
        let beside = |others: &[&Round]| {
            let others = Vec::from_iter(others.iter().map(|&other| (other, 2_400_000)));
            budget.peak_beside(&round, 2_400_000, &others) / MIB
        };
        let mut next_year = round.manifest().clone();
        let times = &mut next_year.times;
        for time in [
            &mut times.open_ms,
            &mut times.close_ms,
            &mut times.cutoff_ms,
            &mut times.latest_cutoff_ms,
        ] {
            *time += 365 * 24 * 3_600_000;
        }
        let alone = budget.peak_up_to(&round, 2_400_000) / MIB;
        assert_eq!(beside(&[]), alone);
        assert!(beside(&[&Round::new(next_year).unwrap()]) <= alone + 1);
        assert!((1025..2 * alone).contains(&beside(&[&round])), "{}", beside(&[&round]));
        assert!(beside(&[&round, &round]) > beside(&[&round]));
    }

    fn available_with(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in [("proc/meminfo", "MemTotal:  8388608 kB\n")].iter().chain(files) {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        available(root.path()).unwrap() / MIB
    }

    #[test]
    fn the_budget_is_the_tightest_limit_on_the_way_up() {
        assert_eq!(available_with(&[]), 6144);
        let nested = [
            ("proc/self/cgroup", "0::/system.slice/parmix.service\n"),
            ("sys/fs/cgroup/system.slice/parmix.service/memory.max", "max\n"),
            ("sys/fs/cgroup/system.slice/memory.max", "1073741824\n"),
        ];
        assert_eq!(available_with(&nested), 1024);
        // In a container, the group's own folder is mounted as the root.
        let container = [
            ("proc/self/cgroup", "5:cpu:/docker/1\n4:memory:/docker/1\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "536870912\n"),
        ];
        assert_eq!(available_with(&container), 512);
    }
}
