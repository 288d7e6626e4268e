//! The commands and files that a guide shows, and a folder in which someone follows it.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};

const GUIDES: [&str; 9] = [
    include_str!("../../../../docs/general-meeting.md"),
    include_str!("../../../../docs/mail.md"),
    include_str!("../../../../docs/elections.md"),
    include_str!("../../../../docs/changing-bodies.md"),
    include_str!("../../../../docs/meeting.md"),
    include_str!("../../../../docs/help-desk.md"),
    include_str!("../../../../docs/operator.md"),
    include_str!("../../../../docs/organiser.md"),
    include_str!("../../../../docs/member.md"),
];
/// The timeout of a command. Only a hang takes this long.
const LIMIT_S: &str = "600";

/// Every fenced block, with the words after its opening fence.
pub fn blocks() -> impl Iterator<Item = (&'static str, &'static str)> {
    let fenced = GUIDES.into_iter().flat_map(|guide| guide.split("```").skip(1).step_by(2));
    fenced.map(|block| block.split_once('\n').unwrap())
}

/// The one block that is labelled so, as in `step=join` or `file=round.toml`.
pub fn block(label: &str) -> &'static str {
    let mut found = blocks().filter(|(info, _)| info.split(' ').any(|word| word == label));
    let (_, text) = found.next().unwrap_or_else(|| panic!("no guide has a block {label}"));
    assert!(found.next().is_none(), "two blocks are labelled {label}");
    text
}

/// A cell of a mail-merge file, by its heading. The members' rows count from 0.
pub fn cell(file: &str, row: usize, heading: &str) -> String {
    let mut rows = csv::Reader::from_reader(file.as_bytes()).into_deserialize();
    let mut cells: BTreeMap<String, String> = rows.nth(row).unwrap().unwrap();
    cells.remove(heading).unwrap()
}

/// One person's folder and shell variables.
#[derive(Clone)]
pub struct Desk {
    pub dir: PathBuf,
    variables: BTreeMap<&'static str, String>,
}

/// A command in the background. It is killed when dropped.
pub struct Running(Child);

impl Desk {
    /// `authority` is the only certificate that this person trusts.
    pub fn new(dir: PathBuf, authority: &Path) -> Self {
        fs::create_dir_all(&dir).unwrap();
        let programs = Path::new(env!("CARGO_BIN_EXE_parmix")).parent().unwrap();
        let variables = [
            ("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap())),
            ("SSL_CERT_FILE", authority.display().to_string()),
            ("CURL_CA_BUNDLE", authority.display().to_string()),
        ];
        Self { dir, variables: variables.into() }
    }

    pub fn set(&mut self, variable: &'static str, value: impl ToString) {
        self.variables.insert(variable, value.to_string());
    }

    pub fn get(&self, variable: &str) -> &str {
        &self.variables[variable]
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir.join(file)).unwrap()
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.dir.join(file), text).unwrap();
    }

    pub fn send(&self, file: &str, to: &Self, name: &str) {
        fs::copy(self.dir.join(file), to.dir.join(name)).unwrap();
    }

    /// Follows one step of a guide, and returns what it printed.
    #[track_caller]
    pub fn follow(&self, step: &str) -> String {
        self.expect(0, block(&format!("step={step}")))
    }

    /// Runs commands that must end with `code`, and returns what they printed.
    #[track_caller]
    pub fn expect(&self, code: i32, script: &str) -> String {
        if script.contains("parmix propose") || script.contains("parmix issuer second") {
            crate::counts::state_counts(&self.dir);
        }
        let mut command = self.command("timeout");
        let output =
            command.args([LIMIT_S, "bash", "-euo", "pipefail", "-c", script]).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        println!("{}$ {script}\n{said}", self.dir.file_name().unwrap().display());
        assert_eq!(output.status.code(), Some(code), "{}: {script}", output.status);
        said
    }

    /// Repeats a command until it succeeds.
    #[track_caller]
    pub fn wait_for(&self, condition: &str) {
        self.expect(0, &format!("until {condition}; do sleep 0.1; done > /dev/null 2>&1"));
    }

    /// Follows a step that asks a question.
    #[track_caller]
    pub fn answer(&self, code: i32, step: &str, answer: &str) -> String {
        self.expect(code, &format!("echo {answer} | {}", block(&format!("step={step}"))))
    }

    /// Starts the step that runs a node, logging to `serve.log`. The file `../clock` can move its clock.
    pub fn start(&self, step: &str) -> Running {
        let command = block(&format!("step={step}")).trim();
        let script = format!("exec {command} --clock-offset-file ../clock");
        let log =
            File::options().create(true).append(true).open(self.dir.join("serve.log")).unwrap();
        Running(self.command("bash").args(["-c", &script]).stderr(log).spawn().unwrap())
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.dir).env_clear().envs(&self.variables).stdin(Stdio::null());
        command
    }
}

impl Running {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// Stops it as systemd would.
    pub fn stop(mut self) {
        self.signal(Signal::TERM);
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
