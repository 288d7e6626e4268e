//! Debian's Exim on loopback, in a folder of its own. `scripts/install.sh exim` unpacks it.

use std::{
    fs,
    net::TcpListener,
    os::unix::{
        fs::{MetadataExt, chown},
        process::CommandExt,
    },
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use mail_parser::{Message, MessageParser};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tempfile::TempDir;

pub const USER: &str = "officer";
pub const PASSWORD: &str = "right horse";
const NOBODY: u32 = 65534;

pub struct Exim {
    process: Child,
    folder: TempDir,
    pub port: u16,
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(300);
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        thread::sleep(Duration::from_millis(10));
    }
}

impl Exim {
    /// `switches` are macros of `exim.conf`.
    pub fn start(switches: &[&str]) -> Self {
        // Another test may take the port before Exim does.
        (0..5).find_map(|_| Self::try_start(switches)).expect("Exim does not start")
    }

    fn try_start(switches: &[&str]) -> Option<Self> {
        let folder = TempDir::new().unwrap();
        let path = |name: &str| folder.path().join(name);
        // Exim refuses to deliver as root.
        let own = folder.path().metadata().unwrap();
        let (uid, gid) = if own.uid() == 0 { (NOBODY, NOBODY) } else { (own.uid(), own.gid()) };
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        write_certificates(folder.path());

        let mut config = format!("FOLDER = {}\nNUMBER = {port}\n", folder.path().display());
        config.extend(switches.iter().map(|switch| format!("{switch} = yes\n")));
        fs::write(path("exim.conf"), config + include_str!("exim.conf")).unwrap();
        // Debian's build looks up its user by name. These files stand in for the system's, which stay untouched.
        fs::write(path("passwd"), format!("Debian-exim:x:{uid}:{gid}::/:/bin/false\n")).unwrap();
        fs::write(path("group"), format!("Debian-exim:x:{gid}:\n")).unwrap();
        let program =
            Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("tools/exim/usr/sbin/exim4");
        // Another process copies it: a program cannot start while a child of this one has it open for writing.
        let copied = Command::new("cp").arg(program).arg(path("exim")).status().unwrap();
        assert!(copied.success(), "run scripts/install.sh exim");
        for entry in fs::read_dir(folder.path()).unwrap() {
            chown(entry.unwrap().path(), Some(uid), Some(gid)).unwrap();
        }
        chown(folder.path(), Some(uid), Some(gid)).unwrap();

        let process = command(folder.path()).arg("-bdf").process_group(0).spawn().unwrap();
        let mut exim = Self { process, folder, port };
        let mut has_ended = false;
        wait_until("Exim listens", || {
            has_ended = exim.process.try_wait().unwrap().is_some();
            has_ended || exim.log().contains("daemon started")
        });
        if has_ended {
            eprint!("{}", fs::read_to_string(exim.path("errors")).unwrap());
        }
        (!has_ended).then_some(exim)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(self.path("mainlog")).unwrap_or_default()).into()
    }

    /// Delivers every mail that the server has taken, and reads each with the address that it went to.
    pub fn delivered(&self) -> Vec<(String, Message<'static>)> {
        assert!(command(self.folder.path()).arg("-q").status().unwrap().success());
        let mut mails = Vec::new();
        for file in fs::read_dir(self.path("delivered/new")).into_iter().flatten() {
            let bytes = fs::read(file.unwrap().path()).unwrap();
            let mail = MessageParser::default().parse(&bytes).unwrap().into_owned();
            mails.push((mail.header_raw("Envelope-to").unwrap().trim().to_owned(), mail));
        }
        mails.sort_by(|a, b| a.0.cmp(&b.0));
        mails
    }

    /// Kills the server with all its connections.
    pub fn kill(&self) {
        let script = format!("kill -9 -{}", self.process.id());
        Command::new("sh").args(["-c", &script]).stderr(Stdio::null()).status().unwrap();
    }
}

impl Drop for Exim {
    fn drop(&mut self) {
        self.kill();
        self.process.wait().unwrap();
    }
}

fn command(folder: &Path) -> Command {
    let (owner, mut command) = (folder.metadata().unwrap(), Command::new(folder.join("exim")));
    let errors = fs::File::options().create(true).append(true).open(folder.join("errors")).unwrap();
    command.arg("-C").arg(folder.join("exim.conf")).current_dir(folder);
    command.env("LD_PRELOAD", "libnss_wrapper.so").uid(owner.uid()).gid(owner.gid());
    command.env("NSS_WRAPPER_PASSWD", folder.join("passwd"));
    command.env("NSS_WRAPPER_GROUP", folder.join("group"));
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(errors);
    command
}

/// `authority.pem` vouches for the name `localhost`.
fn write_certificates(folder: &Path) {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.distinguished_name.push(DnType::CommonName, "An authority for one test");
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let server = CertificateParams::new(["localhost".to_owned()]).unwrap();
    fs::write(folder.join("authority.pem"), authority.pem()).unwrap();
    fs::write(folder.join("server.pem"), server.signed_by(&key, &authority).unwrap().pem())
        .unwrap();
    fs::write(folder.join("server.key"), key.serialize_pem()).unwrap();
}
