//! Connecting as a stranger would: from a loopback address of one's own, and with Chromium's ClientHello.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use hyper::Uri;
use nix::sys::socket::{setsockopt, sockopt::IpBindAddressNoPort};
use parmix_protocol::Round;
use rustix::io::Errno;
use tokio::{
    net::{TcpSocket, TcpStream},
    time::timeout,
};
use tokio_rustls::rustls::{
    self, ClientConfig, DigitallySignedStruct, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{
        CryptoProvider,
        aws_lc_rs::{self, cipher_suite, kx_group},
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
};

/// Browsers' addresses follow this one.
pub const FIRST_BROWSER: Ipv4Addr = Ipv4Addr::new(127, 16, 0, 1);
/// Linux calls a silent server for two minutes, and Chromium lets it. Callers who share the machine's own address would
/// run out of ports, so they stop after this long.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);

/// The path under which every node serves a round's requests.
pub fn round_path(round: &Round) -> Result<String> {
    let server = round.manifest().servers.first().context("the round has no server")?;
    Ok(server.url.parse::<Uri>()?.path().trim_end_matches('/').to_owned())
}

/// Connects to `server`, from `source` or else from this machine's own address.
pub async fn connect(source: Option<Ipv4Addr>, server: SocketAddr) -> io::Result<TcpStream> {
    let socket = if server.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_nodelay(true)?;
    match source {
        Some(source) => {
            // Otherwise `bind` takes a port for this socket alone, and the machine has only 28,000.
            setsockopt(&socket, IpBindAddressNoPort, &true)?;
            socket.bind((source, 0).into())?;
        }
        // One address would run out of ports if each stayed in TIME_WAIT for a minute.
        None => socket.set_zero_linger()?,
    }
    let connecting = socket.connect(server);
    if source.is_some() { connecting.await } else { timeout(CONNECT_TIMEOUT, connecting).await? }
}

/// Whether this machine is to blame for a failed [`connect`]: it is out of files, ports or memory.
pub fn is_own_fault(error: &io::Error) -> bool {
    let own = [
        Errno::MFILE,
        Errno::NFILE,
        Errno::ADDRNOTAVAIL,
        Errno::ADDRINUSE,
        Errno::NOBUFS,
        Errno::NOMEM,
    ];
    Errno::from_io_error(error).is_some_and(|errno| own.contains(&errno))
}

/// Offers what Chromium does, in its order, with key shares for the first two groups. It resumes nothing.
pub fn chromium_tls() -> Result<ClientConfig> {
    let provider = CryptoProvider {
        cipher_suites: vec![
            cipher_suite::TLS13_AES_128_GCM_SHA256,
            cipher_suite::TLS13_AES_256_GCM_SHA384,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            cipher_suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        ],
        kx_groups: vec![
            kx_group::X25519MLKEM768,
            kx_group::X25519,
            kx_group::SECP256R1,
            kx_group::SECP384R1,
        ],
        ..aws_lc_rs::default_provider()
    };
    let schemes = provider.signature_verification_algorithms.supported_schemes();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyServer(schemes)))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// Takes any certificate. Checking it would cost the server nothing and this host three signatures a
/// connection, and the page trusts no server anyway: it checks the board's signatures on each answer.
#[derive(Debug)]
struct AnyServer(Vec<SignatureScheme>);

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.clone()
    }
}
