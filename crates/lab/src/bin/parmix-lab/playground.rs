//! A console in which a visitor can hold a vote of their own. Stand-ins play the bodies and the pages' hosts.

use std::{
    fs::{self, File},
    io::Write,
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use axum::{Router, http::StatusCode, response::Html, routing::get};
use parmix_lab::{Ports, Process, programs};
use serde_json::Value;
use tempfile::TempDir;

use crate::page_hosts::PageHosts;

const BODIES: [&str; 3] = ["North", "South", "Isles"];
const MEMBERS: [&str; 6] = ["Ada", "Bo", "Chen", "Dara", "Eve", "Femi"];
const APPROVE_EVERY: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(120);

/// Everything stops, and its files go, when this is dropped.
pub struct Playground {
    _approving: mpsc::Sender<()>,
    _processes: Vec<Process>,
    _hosts: PageHosts,
    _ports: Ports,
    _dir: TempDir,
}

impl Playground {
    /// Prints the link by which the visitor becomes its officer.
    pub fn open(out: &Path) -> Result<Self> {
        fs::create_dir_all(out)?;
        let temporary = tempfile::Builder::new().prefix("console-").tempdir_in(out)?;
        let (dir, mut ports, mut hosts) = (temporary.path(), Ports::default(), PageHosts::new()?);
        let mut processes = start_bodies(dir, &mut ports)?;
        write_trial(dir, &mut hosts)?;

        let (line, lines) = mpsc::channel();
        let console = parmix(dir, "console office --listen 127.0.0.1:0 --json")?;
        processes.push(Process::start(console, move |text| _ = line.send(text.to_owned()))?);
        let said = lines.recv_timeout(START_TIMEOUT).context("the console did not start")?;
        let link = field(said.as_bytes(), "link")?;
        println!("Hold a vote of your own in the officer's console, at {link}");
        if ["DISPLAY", "WAYLAND_DISPLAY"].iter().any(|name| std::env::var_os(name).is_some()) {
            // If no browser opens, the link is on the screen.
            thread::spawn(move || Command::new("xdg-open").arg(link).output());
        }

        let (approving, stopped) = mpsc::channel();
        let bodies = dir.to_owned();
        thread::spawn(move || {
            while stopped.recv_timeout(APPROVE_EVERY) == Err(RecvTimeoutError::Timeout) {
                // This fails whenever nothing waits for approval.
                BODIES.iter().for_each(|body| _ = run(&bodies, &format!("approve {body}")));
            }
        });
        Ok(Self {
            _approving: approving,
            _processes: processes,
            _hosts: hosts,
            _ports: ports,
            _dir: temporary,
        })
    }
}

fn start_bodies(dir: &Path, ports: &mut Ports) -> Result<Vec<Process>> {
    let mut addresses = Vec::new();
    for body in BODIES {
        let port = ports.reserve_run(3)?.port();
        let address = format!("127.0.0.1:{}", port + 2);
        let url = format!("http://{address}");
        addresses.push(address);
        run(dir, &format!("init {body} --name {body} --host 127.0.0.1 --port {port} --url {url}"))?;
    }
    let files = BODIES.map(|body| format!("{body}/public.json"));
    fs::write(
        dir.join("federation.toml"),
        format!("name = 'The demo'\ntolerate = 1\nservers = {files:?}"),
    )?;
    let id = field(
        &run(dir, "federation federation.toml --out office/federation --json")?,
        "federation",
    )?;
    let mut nodes = Vec::new();
    for body in BODIES {
        run(dir, &format!("join {body} --federation office/federation/federation.json --id {id}"))?;
        let mut serve = parmix(dir, &format!("serve {body}"))?;
        serve.stderr(File::create(dir.join(format!("{body}.log")))?);
        nodes.push(Process::start(serve, |_| {})?);
    }
    // A proposal that is made before the nodes listen reaches nobody.
    let end = Instant::now() + START_TIMEOUT;
    while !addresses.iter().all(|address| TcpStream::connect(address).is_ok()) {
        ensure!(Instant::now() < end, "the console's servers did not start");
        thread::sleep(Duration::from_millis(50));
    }
    Ok(nodes)
}

/// A vote that the visitor can change, or propose as it is.
fn write_trial(dir: &Path, hosts: &mut PageHosts) -> Result<()> {
    run(dir, "new office/trial")?;
    let trial = dir.join("office/trial");
    let page = |name: &str| {
        let path: PathBuf = trial.join("pages").join(name);
        get(async move || fs::read(&path).map(Html).map_err(|_| StatusCode::NOT_FOUND))
    };
    let ballot = hosts.host(Router::new().route("/", page("ballot.html")))?;
    let checker = hosts.host(
        Router::new().route("/", page("checker.html")).route("/audit.html", page("audit.html")),
    )?;
    let plan =
        include_str!("playground.toml").replace("BALLOT", &ballot).replace("CHECKER", &checker);
    fs::write(trial.join("round.toml"), plan.replace("COUNT", &MEMBERS.len().to_string()))?;
    let rows = (101..).zip(MEMBERS).map(|(id, name)| format!("{id},{name},{id}@example.org\n"));
    Ok(fs::write(trial.join("members.csv"), format!("id,name,email\n{}", String::from_iter(rows)))?)
}

fn parmix(dir: &Path, words: &str) -> Result<Command> {
    let mut command = Command::new(programs::parmix()?);
    command.current_dir(dir).args(words.split(' '));
    Ok(command)
}

/// Returns what the command printed. Any question gets a yes.
fn run(dir: &Path, words: &str) -> Result<Vec<u8>> {
    let mut child = parmix(dir, words)?
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    // A command that asks nothing may have ended by now.
    _ = child.stdin.take().map(|mut input| input.write_all(b"yes\n"));
    let output = child.wait_with_output()?;
    ensure!(output.status.success(), "parmix {words}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(output.stdout)
}

fn field(json: &[u8], name: &str) -> Result<String> {
    let value: Value = serde_json::from_slice(json)?;
    Ok(value
        .get(name)
        .and_then(Value::as_str)
        .with_context(|| format!("parmix printed no {name}"))?
        .to_owned())
}
