//! Four servers and a witness that a test starts and stops by hand. It moves their clocks to open and
//! close the round, so nothing depends on the speed of the machine.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Command, ExitStatus},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU32, Ordering},
    },
    thread,
};

use bytes::Bytes;
use parmix_api::{Event, Mirror, Status};
use parmix_client::{Client, Outcome};
use parmix_crypto::{Digest, MemberId, ServerId};
use parmix_lab::{NodeOptions, Process, Testbed};
use parmix_protocol::{Receipt, Stage, chain::NodeId, federation::round_name, result::RoundResult};
use parmix_server::folder::{Folder, RegisterFolder, RoundFolder, Settings};
use parmix_system::unix_ms;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

pub use crate::harness::eventually;
use crate::harness::{PARMIX, PATIENCE, cluster_permit, folder};

pub const SERVERS: usize = 4;
pub const WITNESS: usize = 4;
pub const MIB: u64 = 1 << 20;
pub const HOUR_MS: u64 = 3_600_000;

pub struct Nodes {
    processes: Vec<Option<Process>>,
    pub stage: Testbed,
    pub client: Client,
    pub runtime: Runtime,
    /// Shell commands that come before each node's start.
    pub prelude: String,
    pub events: Arc<Mutex<Vec<Event>>>,
    receipts: Mutex<Vec<Receipt>>,
    next_member: AtomicU32,
    dir: TempDir,
    _permit: File,
}

impl Nodes {
    /// Makes the folders, and starts nothing.
    pub fn new() -> Self {
        Self::with(json!({}))
    }

    /// As [`Nodes::new`], with other values for some fields of `round.json`.
    pub fn with(changes: Value) -> Self {
        let (dir, _permit) = (folder(), cluster_permit());
        // With the default closing period, the cutoff comes an hour after the opening.
        let mut settings = json!({"members": 1000, "window_s": 3590, "servers": SERVERS,
                                  "tolerate": 1, "comment_bytes": 140, "batches": 4});
        settings.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        let now_ms = unix_ms();
        let options =
            NodeOptions { threads: Some(2), any_witnesses: true, ..NodeOptions::default() };
        let settings = serde_json::from_value(settings).unwrap();
        let stage = Testbed::set(&settings, dir.path(), now_ms + HOUR_MS, &options).unwrap();
        let options = parmix_client::Options { patience: PATIENCE, ..Default::default() };
        Self {
            processes: stage.round.nodes().map(|_| None).collect(),
            client: Client::new(stage.round.clone(), vec![], options).unwrap(),
            stage,
            runtime: Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap(),
            prelude: String::new(),
            events: Arc::default(),
            receipts: Mutex::default(),
            next_member: 0.into(),
            dir,
            _permit,
        }
    }

    /// A file beside the nodes' folders, or in one of them.
    pub fn path(&self, name: impl ToString) -> PathBuf {
        self.dir.path().join(name.to_string())
    }

    /// A file in the round's folder on one node.
    pub fn in_round(&self, node: usize, name: &str) -> PathBuf {
        self.round_folder(node).path().join(name.trim_start_matches('/'))
    }

    pub fn round_folder(&self, node: usize) -> RoundFolder {
        Folder::new(self.path(node)).round(self.stage.round.id())
    }

    pub fn register_folder(&self, node: usize) -> RegisterFolder {
        Folder::new(self.path(node)).register(self.stage.round.manifest().register.unwrap())
    }

    /// A file in the register's folder on one node.
    pub fn in_register(&self, node: usize, name: &str) -> PathBuf {
        self.register_folder(node).path().join(name.trim_start_matches('/'))
    }

    /// Deletes the `data` or the `journal` of both the round and its register.
    pub fn lose(&self, node: usize, folder: &str) {
        fs::remove_dir_all(self.in_round(node, folder)).unwrap();
        fs::remove_dir_all(self.in_register(node, folder)).unwrap();
    }

    /// The round's address on one node.
    pub fn url(&self, node: usize) -> String {
        self.stage.round.node(NodeId(node as u16)).unwrap().url.clone()
    }

    /// The path of that address.
    pub fn prefix(&self) -> String {
        format!("/rounds/{}", round_name(self.stage.round.manifest().nonce))
    }

    pub fn settings(&self, node: usize) -> Settings {
        toml::from_str(&fs::read_to_string(self.path(node).join("node.toml")).unwrap()).unwrap()
    }

    pub fn configure(&self, node: usize, settings: &Settings) {
        fs::write(self.path(node).join("node.toml"), toml::to_string(settings).unwrap()).unwrap();
    }

    pub fn start(&mut self, node: usize) {
        self.run(node, PARMIX.to_str().unwrap(), "serve --stop-on-failure");
    }

    /// Starts a node as an operator would, so that it outlives the failure of a round.
    pub fn start_lasting(&mut self, node: usize) {
        self.run(node, PARMIX.to_str().unwrap(), "serve");
    }

    /// Starts a server that lies, with the options of `parmix-liar`.
    pub fn start_liar(&mut self, node: usize, options: &str) {
        self.run(node, env!("CARGO_BIN_EXE_parmix-liar"), &format!("--stop-on-failure {options}"));
    }

    fn run(&mut self, node: usize, program: &str, arguments: &str) {
        let script = format!(r#"exec "$0" {arguments} "$1" --events --clock-offset-file clock"#);
        let mut command = Command::new("sh");
        command.current_dir(&self.dir).arg("-ec").arg(format!("{}\n{script}", self.prelude));
        command.arg(program).arg(self.path(node));
        command.stderr(File::create(self.path(format!("{node}.log"))).unwrap());
        let events = self.events.clone();
        let hear = move |line: &str| events.lock().unwrap().extend(serde_json::from_str(line));
        self.processes[node] = Some(Process::start(command, hear).unwrap());
    }

    pub fn kill(&mut self, node: usize) {
        self.processes[node] = None;
    }

    pub fn has_ended(&self, node: usize) -> bool {
        self.processes[node].as_ref().is_some_and(Process::has_ended)
    }

    /// A node that has ended by itself, how, and what it logged.
    pub fn ended(&mut self) -> Option<(usize, ExitStatus, String)> {
        let ended = |process: &Option<Process>| process.as_ref().is_some_and(Process::has_ended);
        let node = self.processes.iter().position(ended)?;
        Some((node, self.processes[node].take()?.end()?, self.log(node)))
    }

    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.path(format!("{node}.log"))).unwrap()
    }

    pub fn set_paused(&self, node: usize, is_paused: bool) {
        let process = self.processes[node].as_ref().unwrap();
        process.set_stopped(is_paused);
        if is_paused {
            process.wait_until_stopped();
        }
    }

    /// Sets how many files a running node may have open, and returns the limit that it had.
    pub fn limit_files(&self, node: usize, files: u64) -> u64 {
        self.processes[node].as_ref().unwrap().limit_files(files).unwrap()
    }

    pub fn peak_memory(&self, node: usize) -> u64 {
        self.usage(node).peak_rss_bytes
    }

    pub fn usage(&self, node: usize) -> parmix_lab::Usage {
        self.processes[node].as_ref().unwrap().usage()
    }

    /// Waits until a node has caught up and its status is as wanted. No node may end meanwhile.
    #[track_caller]
    pub fn until_status(&mut self, node: usize, wanted: impl Fn(&Status) -> bool) -> Status {
        eventually("a node reached the status that was wanted", || {
            assert_eq!(self.ended(), None);
            let status = self.runtime.block_on(self.client.status(NodeId(node as u16)));
            status.ok().filter(|status| status.caught_up && wanted(status))
        })
    }

    /// Waits until a node has retired the round, and has no copy of its secret.
    #[track_caller]
    pub fn until_retired(&self, node: usize) {
        let round = self.round_folder(node);
        let is_done = || round.is_key_retired() && round.is_retired() && round.is_secret_gone();
        eventually("the secret was destroyed", || is_done().then_some(()));
    }

    /// Waits until these nodes answer, ready or not. Until the board has approved the round, only its register can.
    pub fn until_listening(&self, nodes: impl IntoIterator<Item = u16>) {
        for node in nodes.into_iter().map(NodeId) {
            let register = self.register_folder(node.index()).read().unwrap();
            let host = &register.node(node).unwrap().url;
            let of_register = format!("{host}/registers/{}/v1/status", register.name());
            let answers = async || {
                if self.round_folder(node.index()).has_begun() {
                    return self.client.status(node).await.ok().map(drop);
                }
                reqwest::get(&of_register).await.ok()?.error_for_status().ok().map(drop)
            };
            eventually("a node answered", || self.runtime.block_on(answers()));
        }
    }

    /// Starts every node that is not running, and opens the round. A quorum can do that alone, so this waits for each.
    pub fn open(&mut self) {
        let all = 0..self.processes.len();
        for node in all.clone() {
            if self.processes[node].is_none() {
                self.start(node);
            }
        }
        // The client speaks no TLS to these nodes.
        let plain = Vec::from_iter(all.filter(|&node| self.settings(node).tls.is_none()));
        for &node in &plain {
            self.until_status(node, |status| status.stage >= Stage::Ready);
        }
        self.set_clocks(HOUR_MS);
        let open_ms = self.stage.round.manifest().times.open_ms;
        for &node in &plain {
            self.until_status(node, |it| it.stage == Stage::Intake && it.now_ms >= open_ms);
        }
        self.runtime.block_on(self.client.key()).unwrap();
    }

    pub fn close(&self) {
        self.set_clocks(2 * HOUR_MS);
    }

    pub fn set_clocks(&self, ahead_ms: u64) {
        fs::write(self.path("clock-draft"), ahead_ms.to_string()).unwrap();
        fs::rename(self.path("clock-draft"), self.path("clock")).unwrap();
    }

    /// Sets every node's clock to this time, from which it runs on.
    pub fn set_time(&self, at_ms: u64) {
        self.set_clocks(at_ms - unix_ms());
    }

    /// The submission of a member who has not made one yet.
    pub fn ballot(&self) -> Bytes {
        let (round, member) = (&self.stage.round, self.next_member.fetch_add(1, Ordering::Relaxed));
        let credential = self.stage.issuer.credential(round.id(), MemberId(member));
        let key = self.runtime.block_on(self.client.key()).unwrap();
        let seed = Digest::of(&member.to_le_bytes()).0;
        credential.submission(key, &round.manifest().form.spoiled(), &seed).unwrap()
    }

    /// Has `count` more members vote, and returns their submissions once each has its receipt.
    pub fn vote(&self, count: usize) -> Vec<Bytes> {
        let ballots: Vec<_> = (0..count).map(|_| self.ballot()).collect();
        let submit = |ballot: &Bytes| self.client.submit(ballot.clone(), ServerId(1));
        let outcomes = self.runtime.block_on(futures::future::join_all(ballots.iter().map(submit)));
        outcomes.into_iter().for_each(|outcome| self.keep(outcome));
        ballots
    }

    /// Requires a receipt, which [`Nodes::finish`] will look for in the record.
    #[track_caller]
    pub fn keep(&self, outcome: Outcome) {
        assert!(matches!(outcome, Outcome::Receipt(_)), "{outcome:?}");
        if let Outcome::Receipt(receipt) = outcome {
            self.receipts.lock().unwrap().push(receipt);
        }
    }

    /// Closes the round, and requires a record that verifies and has mixed just the receipted inputs.
    pub fn finish(&mut self, source: usize) -> RoundResult {
        self.close();
        let status = self.until_status(source, |status| status.mirror == Mirror::Verified);
        assert_eq!((status.stage, status.blamed), (Stage::Published, vec![]));
        let dir = tempfile::tempdir_in(&self.dir).unwrap();
        let fetch = self.client.fetch_record(NodeId(source as u16), dir.path(), |_| ());
        self.runtime.block_on(fetch).unwrap();
        let id = Some(self.stage.round.id());
        let verified = parmix_record::verify(dir.path(), id, |_, _, _| ()).unwrap();
        let receipts = self.receipts.lock().unwrap();
        assert_eq!(status.inputs as usize, receipts.len());
        assert!(receipts.iter().all(|receipt| verified.confirm(receipt).is_ok()));
        verified.result().clone()
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        self.dir.disable_cleanup(thread::panicking());
        if thread::panicking() {
            eprintln!("see {}", self.dir.path().display());
        }
    }
}
