//! The web console, in which officers hold votes, clerks help members and a chair runs a meeting.
//!
//! It is a front on `parmix-office`, as the commands are, and works on the same folders. Its own files are in the folder
//! `console` beside them. `docs/console.md` is its guide.

mod access;
mod address;
mod advice;
mod announcement;
mod chair;
mod clerk;
mod connections;
mod desk;
mod download;
mod jobs;
mod meeting;
mod officer;
mod problem;
mod router;
mod settings;
mod stored;
mod workspace;

use std::{
    fs::File,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use parmix_api::host::SETTINGS_FILE;
use parmix_port::tls::{Certificate, Tls};
use parmix_system::durable::create_dir_durably;
use tokio::net::TcpListener;

pub use crate::router::description;
use crate::{
    access::Gate,
    address::Address,
    workspace::{OWN_FOLDER, Workspace},
};

/// How browsers reach the console.
pub enum Reach {
    /// By plain HTTP, from this machine only.
    Loopback,
    /// By HTTPS, which the console serves itself.
    Tls {
        /// The address that people open.
        url: String,
        /// A PEM file with the certificate and its chain.
        certificate: PathBuf,
        /// A PEM file with its key.
        key: PathBuf,
    },
    /// Through a proxy that serves HTTPS, and passes the header `Host` on.
    Proxy {
        /// The address that people open.
        url: String,
    },
}

/// A console that has its folder and its port.
pub struct Console {
    listener: TcpListener,
    certificate: Option<Arc<Certificate>>,
    address: Address,
    gate: Gate,
    lock: File,
}

impl Console {
    /// `root` holds the folder `federation` and a folder for each vote, or will.
    pub async fn open(root: &Path, listen: SocketAddr, reach: Reach) -> Result<Self> {
        let (address, certificate) = match reach {
            Reach::Loopback => {
                ensure!(
                    listen.ip().is_loopback(),
                    "passwords and codes would cross the network unencrypted; give --url, with --tls-certificate and \
                     --tls-key or with --behind-proxy"
                );
                (None, None)
            }
            Reach::Tls { url, certificate, key } => {
                let certificate =
                    Certificate::load(Path::new("."), &Tls::Files { certificate, key })?;
                (Some(Address::from_url(&url)?), Some(certificate))
            }
            Reach::Proxy { url } => (Some(Address::from_url(&url)?), None),
        };
        let root = std::path::absolute(root)?;
        refuse_wrong_folder(&root)?;
        let own_dir = root.join(OWN_FOLDER);
        create_dir_durably(&own_dir)
            .with_context(|| format!("cannot write {}", own_dir.display()))?;
        let lock = File::open(&own_dir)?;
        lock.try_lock()
            .context("another console works in this folder; use that one, or stop it")?;

        let listener = TcpListener::bind(listen).await.with_context(|| {
            format!("cannot listen on {listen}; choose another address with --listen")
        })?;
        let address = address.unwrap_or(Address::Loopback(listener.local_addr()?));
        let gate = Gate::open(&own_dir, address.clone(), Workspace::new(root))?;
        Ok(Self { listener, certificate, address, gate, lock })
    }

    /// The address that people open.
    pub fn url(&self) -> String {
        self.address.origin() + "/"
    }

    /// Whether anybody can sign in and add others.
    pub fn has_officer(&self) -> bool {
        self.gate.has_officer()
    }

    /// A link that makes one officer. It voids any earlier one.
    pub fn officer_link(&mut self) -> Result<String> {
        self.gate.officer_link()
    }

    /// Answers until the process ends.
    pub async fn serve(self) {
        let _lock = self.lock;
        let router = router::router(self.gate, self.address);
        connections::serve(self.listener, self.certificate, router).await;
    }
}

fn refuse_wrong_folder(root: &Path) -> Result<()> {
    let existing =
        root.ancestors().find_map(|folder| folder.canonicalize().ok()).unwrap_or_default();
    if let Some(node) = existing.ancestors().find(|it| it.join(SETTINGS_FILE).exists()) {
        bail!(
            "{} is a node's folder. The console holds the issuer's key, with which a node's operator could vote for \
             members; run it on the organiser's own machine",
            node.display()
        );
    }
    ensure!(
        !root.join(parmix_office::plan::FILE).exists(),
        "this is one vote's folder; run the console in the folder above, which holds all your votes"
    );
    Ok(())
}
