//! `parmix-lab flood`: one thread of an attacker with many addresses and no credential, who sends as fast as
//! it can.

use std::{
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, StatusCode, client::conn::http1, header::HOST};
use hyper_util::rt::TokioIo;
use parmix_crypto::{MemberId, PublicKey, sign::SigningKey, submission};
use parmix_protocol::{Receipt, Round, Submission};
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};
use tokio_rustls::{
    TlsConnector,
    rustls::{ClientConfig, ClientConnection},
};

use crate::{dial, workload::FloodKind};

/// The flood's addresses follow this one, unless it is among the members. No browser has one of them.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 200, 0, 1);
/// How many connections a thread keeps busy. It is enough to fill the thread even when servers answer slowly.
const BUSY_CONNECTIONS: usize = 2048;
/// A server that takes longer than this is not worth waiting for: a new connection costs it more.
const PATIENCE: Duration = Duration::from_secs(2);
/// How many different ciphertexts a thread forges.
const CIPHERTEXTS: usize = 64;
/// What a flood of reads asks for. `N` stands for a random member.
const READS: [(Method, &str); 14] = [
    (Method::GET, "/"),
    (Method::GET, "/metrics"),
    (Method::GET, "/v1/blocks?from=1"),
    (Method::HEAD, "/v1/blocks?from=1"),
    (Method::GET, "/v1/comments"),
    (Method::GET, "/v1/key"),
    (Method::GET, "/v1/manifest"),
    (Method::GET, "/v1/members/N"),
    (Method::GET, "/v1/members/N?keep"),
    (Method::GET, "/v1/members/N"),
    (Method::GET, "/v1/record.tar"),
    (Method::GET, "/v1/result"),
    (Method::GET, "/v1/roll"),
    (Method::GET, "/v1/status"),
];

/// What one thread is told.
#[derive(Clone, Serialize, Deserialize)]
pub struct Orders {
    pub kind: FloodKind,
    pub addresses: u32,
    pub among_members: bool,
    pub servers: Vec<SocketAddr>,
    pub has_tls: bool,
    #[serde(with = "hex")]
    pub manifest: Vec<u8>,
}

/// One thread of a flood.
struct Attacker {
    orders: Orders,
    round: Round,
    /// What the path of each request begins with.
    path: String,
    tls: Arc<ClientConfig>,
    /// Made once, so that a handshake costs the attacker nothing.
    hello: Vec<u8>,
    sent: AtomicU64,
    /// A flood that misses the servers' intake would pass for harmless.
    is_misdirected: AtomicBool,
}

trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}

/// Follows the orders on standard input until it is killed. Ten times a second it prints
/// how many more connections and requests it has sent.
pub fn run() -> Result<()> {
    let orders: Orders = serde_json::from_reader(io::stdin().lock())?;
    let files = parmix_system::make_room_for_files();
    let mut tls = dial::chromium_tls()?;
    tls.alpn_protocols = vec![b"http/1.1".to_vec()];
    let (tls, mut hello) = (Arc::new(tls), Vec::new());
    ClientConnection::new(tls.clone(), Ipv4Addr::LOCALHOST.into())?.write_tls(&mut hello)?;
    let round = Round::parse(&orders.manifest)?;
    let (sent, is_misdirected) = Default::default();
    let path = dial::round_path(&round)?;
    let attacker = Arc::new(Attacker { orders, round, path, tls, hello, sent, is_misdirected });

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let kind = attacker.orders.kind;
        let is_forger = kind == FloodKind::Forgeries;
        let forgeries = Arc::new(if is_forger { attacker.forgeries().await? } else { Vec::new() });
        let room = files.saturating_sub(64).min(1 << 16);
        let connections = if kind == FloodKind::Idle { room } else { BUSY_CONNECTIONS.min(room) };
        for &server in attacker.orders.servers.iter().cycle().take(connections) {
            let (attacker, forgeries) = (attacker.clone(), forgeries.clone());
            tokio::spawn(async move {
                loop {
                    let _ = attacker.attack(server, &forgeries).await;
                    tokio::task::yield_now().await;
                }
            });
        }
        loop {
            sleep(Duration::from_millis(100)).await;
            ensure!(!attacker.is_misdirected.load(Relaxed), "forgeries are answered with 404");
            writeln!(io::stdout(), "{}", attacker.sent.swap(0, Relaxed))?;
        }
    })
}

impl Attacker {
    /// Does what harm it can with one connection.
    async fn attack(&self, server: SocketAddr, forgeries: &[Bytes]) -> Result<()> {
        let mut socket = self.connect(server).await?;
        match self.orders.kind {
            FloodKind::Handshakes => {
                socket.write_all(&self.hello).await?;
                // The server has done its work by the time it sends a byte.
                timeout(PATIENCE, socket.read_u8()).await??;
                Ok(())
            }
            FloodKind::Idle => self.idle(socket).await,
            FloodKind::Forgeries => self.request_for_ever(socket, || self.forge(forgeries)).await,
            FloodKind::Reads | FloodKind::All => {
                self.request_for_ever(socket, || self.read()).await
            }
        }
    }

    async fn connect(&self, server: SocketAddr) -> Result<TcpStream> {
        let number = rand::random_range(0..self.orders.addresses);
        let first = if self.orders.among_members { dial::FIRST_BROWSER } else { FIRST_ADDRESS };
        let source = Ipv4Addr::from_bits(first.to_bits() + number);
        let socket = timeout(PATIENCE, dial::connect(Some(source), server)).await??;
        // A reset leaves nothing in TIME_WAIT, which the members' side of this host would have to share.
        socket.set_zero_linger()?;
        self.sent.fetch_add(1, Relaxed);
        Ok(socket)
    }

    async fn secure(&self, socket: TcpStream) -> Result<Box<dyn Stream>> {
        if !self.orders.has_tls {
            return Ok(Box::new(socket));
        }
        let connector = TlsConnector::from(self.tls.clone());
        let handshake = connector.connect(Ipv4Addr::LOCALHOST.into(), socket);
        Ok(Box::new(timeout(PATIENCE, handshake).await??))
    }

    /// Falls silent at one of the points where a server waits for its client, and stays until it is thrown out.
    async fn idle(&self, mut socket: TcpStream) -> Result<()> {
        let mut stream: Box<dyn Stream> = match rand::random_range(0..4) {
            0 => Box::new(socket),
            1 if self.orders.has_tls => {
                socket.write_all(&self.hello).await?;
                Box::new(socket)
            }
            1 | 2 => self.secure(socket).await?,
            _ => {
                let (path, length) = (&self.path, Submission::len(&self.round));
                let head = format!(
                    "POST {path}/v1/submissions HTTP/1.1\r\nhost: x\r\ncontent-length: {length}\r\n\r\nx"
                );
                let mut stream = self.secure(socket).await?;
                stream.write_all(head.as_bytes()).await?;
                stream.flush().await?;
                stream
            }
        };
        while stream.read(&mut [0; 512]).await? > 0 {}
        Ok(())
    }

    /// Sends requests one after another, for as long as the server keeps the connection.
    async fn request_for_ever(
        &self,
        socket: TcpStream,
        next: impl Fn() -> Result<Request<Full<Bytes>>>,
    ) -> Result<()> {
        let (mut sender, driver) =
            http1::handshake(TokioIo::new(self.secure(socket).await?)).await?;
        let requests = async {
            loop {
                sender.ready().await?;
                self.sent.fetch_add(1, Relaxed);
                let answer = timeout(PATIENCE, sender.send_request(next()?)).await??;
                let is_forger = self.orders.kind == FloodKind::Forgeries;
                if is_forger && answer.status() == StatusCode::NOT_FOUND {
                    self.is_misdirected.store(true, Relaxed);
                }
                let mut body = answer.into_body();
                while timeout(PATIENCE, body.frame()).await?.transpose()?.is_some() {}
            }
        };
        tokio::select! {
            closed = driver => Ok(closed?),
            failed = requests => failed,
        }
    }

    fn read(&self) -> Result<Request<Full<Bytes>>> {
        let (method, path) = READS.choose(&mut rand::rng()).cloned().unwrap_or_default();
        let member = rand::random_range(0..self.round.manifest().members);
        let request = Request::builder().method(method).header(HOST, "x");
        Ok(request
            .uri(self.path.clone() + &path.replace('N', &member.to_string()))
            .body(Full::default())?)
    }

    /// Ballots of real members with true proofs, and a stranger's signature: all that can be right without a
    /// credential is right, so a server has to do every check.
    async fn forgeries(&self) -> Result<Vec<Bytes>> {
        let key = match self.fetch_key().await {
            Some(key) => key,
            // A flood may begin before there is a key.
            None => PublicKey::stand_in(self.round.width())?,
        };
        let (id, manifest) = (self.round.id(), self.round.manifest());
        let stranger = SigningKey::from_seed(&rand::random());
        let mut forgeries = Vec::new();
        for _ in 0..CIPHERTEXTS {
            let member = MemberId(rand::random_range(0..manifest.members));
            let plaintext = manifest.form.spoiled();
            let body = submission::encrypt(id, &key, member, &plaintext, &rand::random())?;
            forgeries.push(Submission::sign(id, member, &stranger, &body));
        }
        Ok(forgeries)
    }

    async fn fetch_key(&self) -> Option<PublicKey> {
        let ask = async |server| -> Result<PublicKey> {
            let stream = self.secure(dial::connect(None, server).await?).await?;
            let (mut sender, driver) = http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(driver);
            let request = Request::get(format!("{}/v1/key", self.path))
                .header(HOST, "x")
                .body(Full::<Bytes>::default())?;
            let answer = sender.send_request(request).await?.collect().await?.to_bytes();
            Ok(Receipt::from_bytes(&answer)?.key(&self.round)?)
        };
        let asked = self.orders.servers.iter().map(|&server| Box::pin(ask(server)));
        let (key, _) = timeout(PATIENCE, futures::future::select_ok(asked)).await.ok()?.ok()?;
        Some(key)
    }

    /// One of the `forgeries`, with bytes that no server has seen before.
    fn forge(&self, forgeries: &[Bytes]) -> Result<Request<Full<Bytes>>> {
        let mut bytes = forgeries.choose(&mut rand::rng()).context("nothing to forge")?.to_vec();
        // The low half of the signature's scalar, which stays canonical.
        if let Some(scalar) = bytes.last_chunk_mut::<32>().and_then(|it| it.first_chunk_mut::<16>())
        {
            *scalar = rand::random();
        }
        Ok(Request::post(format!("{}/v1/submissions", self.path))
            .header(HOST, "x")
            .body(Full::new(bytes.into()))?)
    }
}
