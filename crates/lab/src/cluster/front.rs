//! Stock nginx in front of a node, set up by the file that operators get.

use std::{
    fs,
    net::{SocketAddr, TcpStream},
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};

use super::process::Process;

const SITE: &str = include_str!("../../../../deploy/nginx.conf");
/// As the head of that file asks.
const CONNECTIONS: usize = 16_384;
const START_WITHIN: Duration = Duration::from_secs(60);

/// Dropping it ends nginx.
pub struct Front {
    _workers: Vec<Process>,
}

impl Front {
    /// Serves `address` with the `chain.pem` and `chain.key` in `dir`, and returns once it listens.
    ///
    /// Each worker is an nginx of its own on the same port, since a master's workers would outlive a rehearsal that
    /// is killed.
    pub fn start(dir: &Path, address: SocketAddr, node: SocketAddr, workers: u8) -> Result<Self> {
        let lines = SITE.lines().filter(|line| !line.contains("listen [::]"));
        let site = Vec::from_iter(lines)
            .join("\n")
            .replace("server 127.0.0.1:8080", &format!("server {node}"))
            .replace("listen 443", &format!("listen {address}"))
            .replace("/etc/parmix/fullchain.pem", "../chain.pem")
            .replace("/etc/parmix/privkey.pem", "../chain.key")
            .replace("/var/cache/", "");
        Self::with_site(dir, address, &site, workers)
    }

    /// Serves the files under `root`, with nothing else set, as a mirror of a record may.
    pub fn of_files(dir: &Path, address: SocketAddr, root: &Path) -> Result<Self> {
        let site = format!("access_log off; server {{ listen {address}; root {root:?}; }}");
        Self::with_site(dir, address, &site, 1)
    }

    fn with_site(dir: &Path, address: SocketAddr, site: &str, workers: u8) -> Result<Self> {
        let connections = CONNECTIONS.min(parmix_system::make_room_for_files() / 2);
        let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
        let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
        let settings = format!(
            "daemon off; master_process off; pid nginx.pid; events {{ worker_connections {connections}; }}\n\
             http {{ {temporary}\n{site}\n}}"
        );
        let start = |worker: u8| start_worker(&dir.join(worker.to_string()), &settings, address);
        Ok(Self { _workers: (0..workers).map(start).collect::<Result<_>>()? })
    }
}

fn start_worker(dir: &Path, settings: &str, address: SocketAddr) -> Result<Process> {
    fs::create_dir_all(dir)?;
    fs::write(dir.join("nginx.conf"), settings)?;
    // Debian leaves its folder off an ordinary user's path.
    let installed = Path::new("/usr/sbin/nginx");
    let mut command = Command::new(if installed.exists() { installed } else { Path::new("nginx") });
    command.arg("-p").arg(fs::canonicalize(dir)?).args(["-c", "nginx.conf", "-e", "stderr"]);
    let process =
        Process::start(command, |_| ()).context("cannot start nginx; install it first")?;
    let deadline = Instant::now() + START_WITHIN;
    while !dir.join("nginx.pid").exists() || TcpStream::connect(address).is_err() {
        ensure!(!process.has_ended() && Instant::now() < deadline, "nginx did not start");
        thread::sleep(Duration::from_millis(5));
    }
    Ok(process)
}
