//! Runs a rehearsal, and reads what it leaves.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Output},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use parmix_lab::{
    generate::Shape,
    summary::{RoundOutcome, Summary},
};
use rustix::process::Pid;
use serde_json::Value;
use tempfile::TempDir;

/// How long a test waits for anything. Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(180);

/// A rehearsal that has ended with no promise broken and no node crashed.
pub struct Played {
    dir: TempDir,
    has_auditor: bool,
    pub summary: Summary,
}

/// A vote that is over in seconds, and yet has several batches and every kind of request.
pub fn small() -> Shape {
    Shape {
        submissions: 300,
        window_s: 4.0,
        closing_s: 4.0,
        batches: Some(9),
        give_up_s: 180.0,
        ..Shape::default()
    }
}

/// The `parmix` command.
pub fn parmix() -> Command {
    Command::new(&*PARMIX)
}

/// The `parmix-lab` command.
pub fn lab() -> Command {
    LazyLock::force(&PARMIX);
    Command::new(env!("CARGO_BIN_EXE_parmix-lab"))
}

/// The path of `parmix`, freshly built. Cargo builds only this package's programs for its tests.
pub static PARMIX: LazyLock<PathBuf> = LazyLock::new(|| {
    let mut cargo = Command::new(env!("CARGO"));
    // These targets get the same features as `cargo test --workspace`, so its build is reused.
    cargo.args(["build", "--quiet", "--workspace", "--bins", "--examples"]);
    cargo.args((!cfg!(debug_assertions)).then_some("--release"));
    // Some build scripts run again whenever they see other values of these variables.
    let is_for_this_test = |name: &String| {
        ["CARGO_PKG_", "CARGO_MANIFEST_"].iter().any(|prefix| name.starts_with(prefix))
    };
    for name in std::env::vars().map(|(name, _)| name).filter(is_for_this_test) {
        cargo.env_remove(name);
    }
    // With this set, a suite can run on a copy of the programs while the tree changes.
    let is_built = std::env::var_os("PARMIX_IS_BUILT").is_some();
    assert!(is_built || cargo.status().unwrap().success(), "cannot build parmix");
    Path::new(env!("CARGO_BIN_EXE_parmix-lab")).with_file_name("parmix")
});

/// A folder for one test, which is kept if the test fails.
pub fn folder() -> TempDir {
    tempfile::Builder::new().prefix("rehearsal-").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// Rehearses `shape` with `faults`, each a line of `faults.jsonl`.
pub fn rehearse(shape: &Shape, faults: impl IntoIterator<Item = Value>) -> Played {
    rehearse_with(shape, faults, &["--wait-for-mirrors"])
}

/// As [`rehearse`], with these options in place of `--wait-for-mirrors`.
pub fn rehearse_with(
    shape: &Shape,
    faults: impl IntoIterator<Item = Value>,
    options: &[&str],
) -> Played {
    let dir = folder();
    let faults = faults.into_iter().map(|fault| serde_json::from_value(fault).unwrap()).collect();
    shape.write_with(&dir.path().join("workload"), faults).unwrap();
    let _permit = cluster_permit();
    run(dir, options)
}

/// Rehearses the workload in `dir`'s folder `workload`, into its folder `out`.
pub fn play(dir: TempDir, options: &[&str]) -> Played {
    run(dir, &[options, &["--wait-for-mirrors"]].concat())
}

fn run(mut dir: TempDir, options: &[&str]) -> Played {
    dir.disable_cleanup(true);
    let output = rehearsal(dir.path()).args(options).output().unwrap();
    let summary = passed(dir.path(), &output);
    Played { dir, has_auditor: !options.contains(&"--no-auditor"), summary }
}

/// The command that rehearses `dir`'s folder `workload`. Tests share their cores with other tests.
pub fn rehearsal(dir: &Path) -> Command {
    let mut lab = lab();
    lab.current_dir(dir).args([
        "rehearse",
        "workload",
        "--out",
        "out",
        "--threads",
        "2",
        "--crowded",
    ]);
    lab
}

/// Asserts that a rehearsal in `dir` broke no promise, was not void, and lost no timely ballot, whatever its faults.
pub fn passed(dir: &Path, output: &Output) -> Summary {
    let said = String::from_utf8_lossy(&output.stderr) + String::from_utf8_lossy(&output.stdout);
    let said = format!("{said}\nsee {}", dir.display());
    assert!(output.status.success(), "{}: {said}", output.status);
    let summary = fs::read(dir.join("out/summary.json")).unwrap();
    let summary: Summary = serde_json::from_slice(&summary).unwrap();
    assert_eq!(summary.requests.left_out_in_time, 0, "timely ballots were lost: {said}");
    assert!(!summary.requests.went_unanswered());
    assert_eq!(summary.crashes, [""; 0]);
    summary
}

/// The children of `parent` that were given this subcommand.
pub fn children(parent: u32, subcommand: &str) -> Vec<Pid> {
    let child = |process: fs::DirEntry| {
        let read = |file| fs::read_to_string(process.path().join(file)).ok();
        read("status").filter(|status| status.contains(&format!("\nPPid:\t{parent}\n")))?;
        read("cmdline").filter(|line| line.split('\0').nth(1) == Some(subcommand))?;
        Pid::from_raw(process.file_name().to_str()?.parse().ok()?)
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect()
}

/// Waits until there are cores for one more cluster. File locks make this hold across test processes.
/// `PARMIX_CLUSTERS` says how many may run at once.
pub fn cluster_permit() -> File {
    LazyLock::force(&PARMIX);
    let by_cores = || thread::available_parallelism().unwrap().get().div_ceil(4);
    let clusters =
        std::env::var("PARMIX_CLUSTERS").map_or_else(|_| by_cores(), |set| set.parse().unwrap());
    let take = |number| {
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("cluster-{number}.lock"));
        Some(File::create(path).unwrap()).filter(|file| file.try_lock().is_ok())
    };
    // On two cores all the tests queue for one permit.
    within(60 * PATIENCE, "another test let go of the cores", || (0..clusters).find_map(take))
}

/// Waits for a condition that nothing announces, and says which if it never comes.
#[track_caller]
pub fn eventually<T>(what: &str, condition: impl FnMut() -> Option<T>) -> T {
    within(PATIENCE, what, condition)
}

#[track_caller]
fn within<T>(limit: Duration, what: &str, mut condition: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(value) = condition() {
            return value;
        }
        assert!(started.elapsed() <= limit, "this never happened: {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

impl Played {
    /// A file that the rehearsal left.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join("out").join(name)
    }

    /// The lines of such a file.
    pub fn lines(&self, name: &str) -> Vec<Value> {
        let text = fs::read_to_string(self.path(name)).unwrap();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Asserts that there is a result, and that every fault struck and every client had an answer within a minute.
    #[track_caller]
    pub fn published(self) -> Self {
        assert_eq!(self.summary.outcome, RoundOutcome::Published, "{:?}", self.summary.waited_for);
        assert_eq!(self.summary.requests.unknown, 0);
        for line in self.lines("history.jsonl") {
            let wait_ms = line["done_ms"].as_f64().unwrap() - line["sent_ms"].as_f64().unwrap();
            assert!(wait_ms <= 60_000.0, "{line}");
        }
        assert_eq!(self.summary.close_to_verified_s.is_some(), self.has_auditor);
        for fault in &self.summary.faults {
            assert!(fault.applied_ms.is_some(), "the round ended before {:?}", fault.fault);
        }
        let tracks = 1 + usize::from(self.summary.close_to_answers_s.is_some());
        let everybodys = self.lines("output.jsonl").into_iter().filter(|it| it["track"] != "local");
        assert_eq!(everybodys.count(), tracks * self.summary.inputs);
        self
    }

    /// Asserts that some submission sent between these times, which was no resend, got its receipt
    /// before the second of them.
    #[track_caller]
    pub fn gave_receipts_between(self, from_ms: f64, to_ms: f64) -> Self {
        let history = self.lines("history.jsonl");
        let ms = |line: &Value, field: &str| line[field].as_f64().unwrap();
        let is_new = |line: &Value| {
            let same = |other: &&Value| other["submission"] == line["submission"];
            history.iter().filter(same).all(|other| ms(other, "sent_ms") > from_ms)
        };
        let in_time = |line: &&Value| line["outcome"] == "receipt" && ms(line, "done_ms") < to_ms;
        assert!(history.iter().filter(in_time).any(is_new));
        self
    }
}

impl Drop for Played {
    fn drop(&mut self) {
        self.dir.disable_cleanup(thread::panicking());
        if thread::panicking() {
            eprintln!("see {}", self.dir.path().display());
        }
    }
}
