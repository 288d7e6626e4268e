//! Denial-of-service tests in which a server of the round wastes the other nodes' memory and time.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use parmix_api::Mirror;
use parmix_board::{App, Board, Config, MAX_GOSSIP_BYTES, Proposal, Timeouts, Verdict, Work};
use parmix_core::gossip::{Gossip, Heartbeat};
use parmix_crypto::{BatchId, Digest, ServerId, sign::SigningKey};
use parmix_protocol::{
    OfferId, Signed, Statement, Task,
    chain::{Block, Fork, NodeId},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};

use super::nodes::{MIB, Nodes, WITNESS};

const LIAR: usize = 3;
const MOST_MEMORY: u64 = 150 * MIB;

/// Ways of not giving a blob.
#[derive(Clone, Copy)]
enum Trick {
    Endless,
    Oversized,
    EndlessHead,
    False,
    Dripping,
    Silent,
}

const TRICKS: [Trick; 6] = {
    use Trick::*;
    [Endless, Oversized, EndlessHead, False, Dripping, Silent]
};

/// Answers requests for blobs with each trick in turn.
struct Trickster {
    blobs: PathBuf,
    played: AtomicUsize,
    /// Whether a node took in 64 MiB of one answer.
    swallowed: AtomicBool,
}

impl Trickster {
    async fn serve(self: Arc<Self>, listener: TcpListener) {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(self.clone().answer(stream));
        }
    }

    async fn answer(self: Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        let mut line = [0; "GET /rounds/".len() + 16 + "/blobs/".len() + 64];
        stream.read_exact(&mut line).await?;
        let asked = Path::new(str::from_utf8(&line).unwrap()).file_name().unwrap();
        let mut blob = fs::read(self.blobs.join(asked))?;
        blob[0] ^= 1;
        let trick = TRICKS[self.played.fetch_add(1, Relaxed) % TRICKS.len()];
        let head = match trick {
            Trick::Endless => "\r\n".to_owned(),
            Trick::Oversized => format!("content-length: {}\r\n\r\n", 1u64 << 50),
            Trick::EndlessHead => "x: ".to_owned(),
            _ => format!("content-length: {}\r\n\r\n", blob.len()),
        };
        stream.write_all(format!("HTTP/1.1 200 OK\r\n{head}").as_bytes()).await?;
        match trick {
            Trick::Endless | Trick::Oversized | Trick::EndlessHead => {
                for _ in 0..1024 {
                    stream.write_all(&[b'x'; 1 << 16]).await?;
                }
                self.swallowed.store(true, Relaxed);
            }
            Trick::False => stream.write_all(&blob).await?,
            Trick::Dripping => {
                for byte in blob {
                    stream.write_u8(byte).await?;
                    sleep(Duration::from_secs(1)).await;
                }
            }
            Trick::Silent => {}
        }
        stream.read_to_end(&mut Vec::new()).await.map(drop)
    }
}

#[test]
fn endless_dripping_oversized_and_false_blobs_do_not_stop_the_mix() {
    let mut nodes = Nodes::new();
    let mut settings = nodes.settings(LIAR);
    let published =
        std::mem::replace(&mut settings.listen.blobs, nodes.stage.ports.reserve().unwrap());
    nodes.configure(LIAR, &settings);
    let blobs = nodes.in_round(LIAR, "data/blobs");
    let trickster = Arc::new(Trickster { blobs, played: 0.into(), swallowed: false.into() });
    let listener = nodes.runtime.block_on(TcpListener::bind(published)).unwrap();
    nodes.runtime.spawn(trickster.clone().serve(listener));
    nodes.open();
    nodes.vote(32);
    nodes.finish(0);
    for node in [0, 1, 2, WITNESS] {
        nodes.until_status(node, |status| status.mirror == Mirror::Verified);
        assert!(nodes.peak_memory(node) < MOST_MEMORY, "{}", nodes.peak_memory(node));
    }
    assert!(trickster.played.load(Relaxed) >= TRICKS.len() && !trickster.swallowed.load(Relaxed));
}

/// Follows the board, votes for no block, and keeps the gossip that it hears.
#[derive(Default)]
struct Eavesdropper {
    height: AtomicU64,
    heard: Mutex<Vec<Bytes>>,
}

impl App for Eavesdropper {
    fn height(&self) -> u64 {
        self.height.load(Relaxed)
    }

    fn work(&self, _: &[Arc<Block>], _: u64) -> Work {
        Work::None
    }

    fn propose(&self, _: &[Arc<Block>], time_ms: u64, _: usize) -> Proposal {
        Proposal { time_ms, entries: Vec::new() }
    }

    fn gossiped(&self, digests: &[Digest]) -> Vec<Option<Bytes>> {
        vec![None; digests.len()]
    }

    fn verify(&self, _: &[Arc<Block>], _: &Block, _: u64) -> Verdict {
        Verdict::Reject
    }

    fn finalize(&self, block: Arc<Block>) {
        self.height.store(block.header().height, Relaxed);
    }

    fn forked(&self, fork: Fork) {
        panic!("the board has forked at height {}", fork.height());
    }

    fn takes_input(&self, _: &Block) -> bool {
        true
    }

    fn is_sealed(&self) -> bool {
        false
    }

    fn message(&self, _: NodeId, bytes: Bytes) {
        self.heard.lock().unwrap().push(bytes);
    }
}

#[test]
fn junk_and_replays_from_a_peer_cost_bounded_memory_and_do_not_stop_the_round() {
    let mut nodes = Nodes::new();
    nodes.open();
    let replayed = nodes.vote(16).concat();
    let mut forged = nodes.ballot().to_vec();
    forged[100] ^= 1;
    nodes.kill(LIAR);
    let folder = nodes.register_folder(LIAR);
    let (joined, spy) = (folder.open().unwrap(), Arc::new(Eavesdropper::default()));
    let (round, key) = (nodes.stage.round.id(), SigningKey::from_seed(&joined.key_seed));
    let config = Config {
        tolerate: 0,
        committee: joined.register.committee().clone(),
        me: joined.me,
        key_seed: joined.key_seed,
        port: Default::default(),
        peers: joined.register.file().nodes().map(|node| node.board.clone()).collect(),
        journal_dir: folder.journal_dir(),
        data_dir: folder.data_dir(),
        blank_until_ms: 0,
        clock_offset_ms: Arc::default(),
        timeouts: Timeouts::default(),
    };
    let _listening = config.port.listen(joined.settings.listen.board).unwrap();
    let board = Board::start(config, spy.clone()).unwrap();

    let encode = move |gossip| parmix_core::gossip::address(round.0, &gossip);
    let junk = |chain: Digest, byte, len: usize| {
        Bytes::from([&chain.0[..], &vec![byte; len - 32]].concat())
    };
    let says = move |server: usize, statement| {
        encode(Gossip::Statement(Signed::new(round, ServerId(server as u16), &key, statement)))
    };
    let fixed = [
        encode(Gossip::Submissions(forged.repeat(500))),
        encode(Gossip::Submissions(replayed.repeat(30))),
        encode(Gossip::Heartbeat(Heartbeat {
            can_work: false,
            catching_up: false,
            gave_up: None,
            clock_ms: 0,
            holds_back: false,
            changes: 0,
            ahead: vec![],
            work_rate: None,
        })),
        says(0, Statement::Abort("in another's name".into())),
        junk(round.0, 0xff, 100_000),
        junk(joined.register.id().0, 0xff, 100_000),
        junk(Digest::default(), 0, 16_000),
        junk(round.0, 0, MAX_GOSSIP_BYTES),
    ];
    let stop = Arc::new(AtomicBool::new(false));
    let stopped = stop.clone();
    let flood = thread::spawn(move || {
        for number in (0..6000usize).take_while(|_| !stopped.load(Relaxed)) {
            let offer = Digest::of(&number.to_le_bytes());
            let id = OfferId { task: Task::Share { batch: BatchId(0) }, author: ServerId(0) };
            let early = says(LIAR, Statement::Vouch { id, offer, endorsement: vec![0; 200_000] });
            let echoes: Vec<_> = spy.heard.lock().unwrap().iter().rev().take(20).cloned().collect();
            for message in [early].iter().chain(&echoes).chain(&fixed) {
                board.send(None, message.clone());
            }
            thread::sleep(Duration::from_millis(30));
        }
        board.stop();
    });

    for node in [0, 1, 2, WITNESS] {
        nodes.until_status(node, |status| status.usage.received_bytes > MOST_MEMORY);
        nodes.vote(4);
    }
    nodes.finish(0);
    stop.store(true, Relaxed);
    flood.join().unwrap();
    for node in [0, 1, 2, WITNESS] {
        assert!(nodes.peak_memory(node) < MOST_MEMORY, "{}", nodes.peak_memory(node));
    }
}

#[test]
fn a_node_withdraws_a_result_that_too_many_liars_have_falsified() {
    let mut nodes = Nodes::new();
    nodes.start_liar(0, "--as replace --accomplices 1");
    nodes.start_liar(1, "--as false-attest --accomplices 0");
    nodes.open();
    nodes.vote(32);
    nodes.close();
    nodes.until_status(2, |status| matches!(status.mirror, Mirror::Refuted(_)));
    for path in ["/v1/result", "/v1/result.csv"] {
        let mut stream = std::net::TcpStream::connect(nodes.settings(2).listen.http).unwrap();
        std::io::Write::write_all(
            &mut stream,
            format!("GET {}{path} HTTP/1.0\r\n\r\n", nodes.prefix()).as_bytes(),
        )
        .unwrap();
        let answer = std::io::read_to_string(stream).unwrap();
        assert!(answer.contains(" 503 ") && answer.contains("withdrew"), "{answer}");
    }
}
