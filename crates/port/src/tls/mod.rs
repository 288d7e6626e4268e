//! TLS for the public port, with a certificate from PEM files or by ACME.

mod acme;
mod order;

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::Notify,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        client::verify_server_name,
        crypto::{CryptoProvider, aws_lc_rs},
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
        server::{ClientHello, NoServerSessionStorage, ParsedCertificate, ResolvesServerCert},
        sign::CertifiedKey,
    },
};
use zeroize::Zeroizing;

/// The protocol that a certificate authority asks for when it checks a name (RFC 8737).
const CHALLENGE_PROTOCOL: &[u8] = b"acme-tls/1";
/// A node that has no certificate reads its PEM files this often.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// The ACME directory of Let's Encrypt.
pub const LETS_ENCRYPT: &str = "https://acme-v02.api.letsencrypt.org/directory";

/// Where the public port's certificate comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "lowercase")]
pub enum Tls {
    /// An ACME authority issues and renews it.
    Acme {
        /// The host name in the node's URL.
        domain: String,
        /// The URL of the authority's directory.
        directory: String,
    },
    /// PEM files. Relative paths start at the node's folder.
    Files {
        /// The certificate, followed by its chain.
        certificate: PathBuf,
        /// Its private key.
        key: PathBuf,
    },
}

/// A file cannot be used for TLS.
#[derive(Debug, thiserror::Error)]
#[error("cannot use {0} for TLS: {1}; check [tls.files] in node.toml")]
pub struct Error(PathBuf, String);

/// The public port's certificate, which is replaced while the node runs.
#[derive(Debug)]
pub struct Certificate {
    source: CertificateSource,
    /// None until an ACME authority has issued the first, or the PEM files can be used. Handshakes fail until then.
    current: RwLock<Option<Issued>>,
    /// What an ACME authority is shown, while it checks that this machine has its name.
    challenge: RwLock<Option<Arc<CertifiedKey>>>,
}

#[derive(Debug)]
enum CertificateSource {
    Files { certificate: PathBuf, key: PathBuf },
    Acme(acme::Renewer),
}

/// A certificate chain with its private key.
#[derive(Clone, Debug)]
struct Issued {
    pair: Arc<CertifiedKey>,
    validity: Validity,
}

/// When a certificate is valid, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Validity {
    /// Its start.
    pub from_ms: u64,
    /// Its end.
    pub until_ms: u64,
}

impl Certificate {
    /// Reads the PEM files, or what ACME has left in `folder`. It asks nothing of the network.
    pub fn load(folder: &Path, tls: &Tls) -> Result<Arc<Self>, Error> {
        let (certificate, outcome) = Self::try_load(folder, tls);
        outcome.map(|()| certificate)
    }

    /// As [`load`](Self::load), for a node that starts. If the files cannot be used it has no certificate until
    /// they can, and meanwhile mixes and votes.
    pub fn load_or_do_without(folder: &Path, tls: &Tls) -> Arc<Self> {
        let (certificate, outcome) = Self::try_load(folder, tls);
        if let Err(error) = outcome {
            tracing::error!(%error, "members cannot reach this node until it has a TLS certificate");
        }
        certificate
    }

    fn try_load(folder: &Path, tls: &Tls) -> (Arc<Self>, Result<(), Error>) {
        let (read, source) = match tls {
            Tls::Files { certificate, key } => {
                let (certificate, key) = (folder.join(certificate), folder.join(key));
                (
                    Issued::read(&certificate, &key).map(Some),
                    CertificateSource::Files { certificate, key },
                )
            }
            Tls::Acme { domain, directory } => {
                let renewer = acme::Renewer::new(folder, domain, directory);
                (Ok(renewer.cached()), CertificateSource::Acme(renewer))
            }
        };
        let current = RwLock::new(read.as_ref().ok().cloned().flatten());
        (Arc::new(Self { source, current, challenge: RwLock::default() }), read.map(drop))
    }

    /// A certificate like those that a node orders, which nobody trusts.
    pub fn self_signed() -> Result<Arc<Self>, Box<dyn std::error::Error + Send + Sync>> {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let chain = rcgen::CertificateParams::default().self_signed(&pair)?.pem();
        let current =
            RwLock::new(Some(Issued::from_pem(chain.as_bytes(), pair.serialize_pem().as_bytes())?));
        let source = CertificateSource::Files { certificate: PathBuf::new(), key: PathBuf::new() };
        Ok(Arc::new(Self { source, current, challenge: RwLock::default() }))
    }

    /// The dates of the certificate in use, if there is one yet.
    pub fn validity(&self) -> Option<Validity> {
        self.current.read().as_ref().map(|issued| issued.validity)
    }

    /// Whether there is a certificate, and a client whose clock says `now_ms` would accept its dates.
    pub fn is_valid_at(&self, now_ms: u64) -> bool {
        self.validity().is_some_and(|it| (it.from_ms..it.until_ms).contains(&now_ms))
    }

    /// Whether there is a certificate, and it is for the `host` of a URL.
    pub fn names(&self, host: &str) -> bool {
        let check = |issued: &Issued| {
            let name = ServerName::try_from(host.trim_matches(['[', ']'])).ok()?;
            let parsed = ParsedCertificate::try_from(issued.pair.end_entity_cert().ok()?).ok()?;
            verify_server_name(&parsed, &name).ok()
        };
        self.current.read().as_ref().and_then(check).is_some()
    }

    /// What answers handshakes, always with the latest certificate.
    pub fn acceptor(self: Arc<Self>) -> TlsAcceptor {
        // A client chooses the group, so an attacker would choose the dearest. What travels here is published
        // anyway, so a post-quantum exchange would protect no ballot.
        let kx_groups = vec![aws_lc_rs::kx_group::X25519, aws_lc_rs::kx_group::SECP256R1];
        let provider = CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() };
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .with_no_client_auth()
            .with_cert_resolver(self);
        // Few members come back to the same server, and a resumed handshake saves only the signature.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.alpn_protocols =
            [b"http/1.1", b"http/1.0", CHALLENGE_PROTOCOL].map(Vec::from).into();
        Arc::new(config).into()
    }

    async fn renew(&self, hangup: &Notify) -> ! {
        match &self.source {
            CertificateSource::Acme(renewer) => renewer.run(self, hangup).await,
            CertificateSource::Files { certificate, key } => loop {
                let is_missing = self.validity().is_none();
                let is_asked = tokio::select! {
                    () = hangup.notified() => true,
                    () = tokio::time::sleep(READ_AGAIN_AFTER), if is_missing => false,
                };
                match Issued::read(certificate, key) {
                    Ok(issued) => {
                        *self.current.write() = Some(issued);
                        tracing::info!("read the TLS certificate again");
                    }
                    Err(_) if !is_asked => {}
                    Err(error) if is_missing => tracing::error!(%error, "still no TLS certificate"),
                    Err(error) => tracing::error!(%error, "keeping the old TLS certificate"),
                }
            },
        }
    }
}

/// Gets and renews a certificate by ACME, for as long as the process runs. SIGHUP makes it try again at
/// once, or read the PEM files again. Without a certificate it only keeps SIGHUP from ending the process.
pub async fn keep_fresh(certificate: Option<Arc<Certificate>>) -> io::Result<()> {
    let (mut hangups, hangup) = (signal(SignalKind::hangup())?, Notify::new());
    let listen = async {
        while hangups.recv().await.is_some() {
            hangup.notify_one();
        }
    };
    match certificate {
        Some(certificate) => {
            tokio::select! { () = listen => {}, _ = certificate.renew(&hangup) => {} }
        }
        None => listen.await,
    }
    Ok(())
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if hello.alpn().is_some_and(|protocols| protocols.eq([CHALLENGE_PROTOCOL])) {
            return self.challenge.read().clone();
        }
        self.current.read().as_ref().map(|issued| issued.pair.clone())
    }
}

impl Issued {
    fn read(certificate: &Path, key: &Path) -> Result<Self, Error> {
        let read = |path: &Path| {
            let bytes = std::fs::read(path).map(Zeroizing::new);
            bytes.map_err(|error| Error(path.into(), error.to_string()))
        };
        Self::from_pem(&read(certificate)?, &read(key)?)
            .map_err(|error| Error(certificate.into(), error.to_string()))
    }

    /// Checks that the key belongs to the chain's first certificate.
    fn from_pem(
        chain: &[u8],
        key: &[u8],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let chain = CertificateDer::pem_slice_iter(chain).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| "found no private key")?;
        let pair = CertifiedKey::from_der(chain, key, &aws_lc_rs::default_provider())?;
        Ok(Self { validity: Validity::of(pair.end_entity_cert()?)?, pair: Arc::new(pair) })
    }
}

impl Validity {
    /// The dates of a certificate in DER.
    pub fn of(certificate: &[u8]) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)?;
        let dates = [parsed.validity().not_before, parsed.validity().not_after];
        let [from_ms, until_ms] = dates.map(|date| date.timestamp().max(0).unsigned_abs() * 1000);
        Ok(Self { from_ms, until_ms })
    }

    fn lifetime_ms(self) -> u64 {
        self.until_ms.saturating_sub(self.from_ms)
    }

    /// When to renew: with a third of the lifetime left, which is how long the authority may be down.
    pub fn renew_at_ms(self) -> u64 {
        self.until_ms - self.lifetime_ms() / 3
    }
}
