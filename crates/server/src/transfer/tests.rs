//! A fetcher and a blob server, over real sockets.

use std::{
    fs,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use parmix_conformance::{Parties, Plan, Play};
use parmix_core::{
    Core, Setup,
    disk::{Disk, Note},
    peers::Pieces,
};
use parmix_crypto::{BatchId, ServerId, Step, hints::HintStore};
use parmix_protocol::{Blob, Held, State, Task, chain::NodeId};
use tempfile::TempDir;
use tokio::net::TcpListener;

use super::{
    Fetcher, PASS_HEADER,
    arriving::{Arriving, Piece},
    fetch::client,
    pass_digest, router, tree,
};
use crate::{
    clock::{Clock, RoundClock},
    disk::Files,
    peers::SharedPeers,
};

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(180);

/// Nodes 1 and 2 hold a blob of several pieces, and node 0 wants it.
struct Three {
    dirs: [TempDir; 3],
    files: [Arc<Files>; 3],
    /// What node 1 serves in place of its files.
    relayed: Arc<Arriving>,
    fetcher: Arc<Fetcher>,
    /// How many requests node 1 has had.
    asked: Arc<AtomicUsize>,
    bytes: Vec<u8>,
    held: Held,
}

impl Three {
    async fn start() -> Self {
        Self::with_memory(64 << 20).await
    }

    async fn with_memory(memory_bytes: usize) -> Self {
        let play = Play::new(Plan::SMALL);
        let (round, dirs) = (play.round().clone(), [(); 3].map(|()| TempDir::new().unwrap()));
        let files = dirs.each_ref().map(|it| Arc::new(Files::open(it.path(), it.path()).unwrap()));
        let bytes = Vec::from_iter((0..20 << 20).map(|place| (place % 251) as u8));
        let (blob, mut addresses) = (Blob::of(&bytes), vec![String::new()]);
        let arriving = || Arriving::new(memory_bytes, dirs[0].path().to_owned());
        let (relayed, asked) = (Arc::new(arriving()), Arc::<AtomicUsize>::default());
        for ((node, files), arriving) in
            (0..).map(NodeId).zip(&files).skip(1).zip([relayed.clone(), Arc::new(arriving())])
        {
            files.write(blob, &bytes).unwrap();
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            addresses.push(listener.local_addr().unwrap().to_string());
            let asked = asked.clone();
            let count = axum::middleware::map_request(move |request: axum::extract::Request| {
                asked.fetch_add(usize::from(node == NodeId(1)), SeqCst);
                std::future::ready(request)
            });
            let routes = router(core_of(&play, node, files), files.clone(), arriving).layer(count);
            tokio::spawn(axum::serve(listener, routes).into_future());
        }
        let (me, [own, ..]) = (NodeId(0), files.clone());
        let peers = Arc::new(SharedPeers::new(
            core_of(&play, me, &own),
            RoundClock::start(Arc::new(Clock::new())),
        ));
        let fetcher = Fetcher::new(
            &round,
            me,
            &Parties::node_key(me),
            addresses.into_iter(),
            peers,
            own,
            arriving(),
        );
        let fetcher = Arc::new(fetcher.unwrap());
        tokio::spawn(fetcher.clone().run());
        let held =
            Held { blob, task: Task::Share { batch: BatchId(0) }, holders: vec![ServerId(1)] };
        Self { dirs, files, relayed, fetcher, asked, bytes, held }
    }
}

fn core_of(play: &Play, me: NodeId, files: &Arc<Files>) -> Arc<Core> {
    let (state, roll) = (State::new(play.round().clone()), Arc::new(play.parties.roll.clone()));
    let key = Parties::node_key(me);
    let setup = Setup { state, roll, me, key, has_worker: false, remix_after_ms: 0 };
    Arc::new(Core::start(setup, files.clone()).unwrap())
}

#[tokio::test]
async fn a_blob_of_several_pieces_arrives_whole_over_several_connections() {
    let three = Three::start().await;
    three.fetcher.want(vec![three.held.clone()]);
    three.fetcher.stored().await;
    assert!(three.files[0].holds_after_writing(three.held.blob));
    assert_eq!(fs::read(three.files[0].path(three.held.blob.digest)).unwrap(), three.bytes);
}

#[tokio::test]
async fn many_short_blobs_share_requests_and_one_that_their_holder_lacks_holds_up_no_other() {
    let Three { dirs: _dirs, files, fetcher, asked, held, .. } = Three::start().await;
    let named = |number: u32| (Blob::of(&number.to_le_bytes()), number.to_le_bytes());
    let (earlier, new) =
        (Vec::from_iter((0..256).map(named)), Vec::from_iter((256..576).map(named)));
    files[0].store(&earlier).unwrap();
    files[1].store(&earlier).and_then(|()| files[1].store(&new)).unwrap();
    let mut wanted = Vec::from_iter(new.iter().map(|&(blob, _)| Held { blob, ..held.clone() }));
    wanted.insert(5, Held { blob: Blob::of(b"lost"), ..held });
    fetcher.want(wanted);
    while !new.iter().all(|(blob, _)| files[0].holds(*blob)) {
        tokio::time::timeout(PATIENCE, fetcher.stored()).await.expect("a blob did not arrive");
    }
    assert!(new.iter().all(|(blob, bytes)| fs::read(files[0].path(blob.digest)).unwrap() == bytes));
    assert!(asked.load(SeqCst) < new.len() / 2, "{asked:?} requests");
}

#[tokio::test]
async fn a_node_that_knows_of_a_fork_serves_no_piece() {
    let (play, dir) = (Play::new(Plan::SMALL), TempDir::new().unwrap());
    let (files, blob) =
        (Arc::new(Files::open(dir.path(), dir.path()).unwrap()), Blob::of(b"a share"));
    files.write(blob, b"a share").unwrap();
    let (asker, holder) = (NodeId(0), NodeId(1));
    let arriving = Arc::new(Arriving::new(0, dir.path().to_owned()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, Blob { digest, len }) = (listener.local_addr().unwrap(), blob);
    let routes = router(core_of(&play, holder, &files), files.clone(), arriving);
    tokio::spawn(axum::serve(listener, routes).into_future());

    let pass = Parties::node_key(asker).sign(&pass_digest(play.round().id(), asker, holder).0);
    let status = async || {
        let url = format!("http://{address}/blobs/{digest}?len={len}&first=0&end=1");
        let request = client().unwrap().get(url);
        let request = request.header(PASS_HEADER, format!("{asker} {}", hex::encode(pass.0)));
        request.send().await.unwrap().status()
    };
    assert_eq!(status().await, 200);
    files.write_note(Note::Fork, b"evidence").unwrap();
    assert_eq!(status().await, 503);
}

#[tokio::test]
async fn a_blob_that_is_larger_than_the_memory_for_downloads_arrives_whole() {
    let three = Three::with_memory(1 << 20).await;
    three.fetcher.fetch(&three.held).await.unwrap();
    assert_eq!(fs::read(three.files[0].path(three.held.blob.digest)).unwrap(), three.bytes);
}

#[tokio::test]
async fn a_piece_that_is_damaged_while_it_waits_on_the_disk_is_not_passed_on() {
    let (dir, bytes) = (TempDir::new().unwrap(), vec![7; 1000]);
    let (arriving, blob) = (Arc::new(Arriving::new(0, dir.path().to_owned())), Blob::of(&bytes));
    let kept = arriving.keep(blob, 0, bytes.clone()).await;
    assert_eq!(kept.clone().proven(blob, 0).await.unwrap(), bytes);
    assert!(matches!(&kept, Piece::Spilled(file) if file.write_all_at(&[8], 500).is_ok()));
    assert!(kept.proven(blob, 0).await.is_err());
}

#[tokio::test]
async fn a_blob_with_a_damaged_piece_is_fetched_elsewhere_and_its_holder_drops_it() {
    let Three { dirs: _dirs, files, fetcher, bytes, held, .. } = Three::start().await;
    let mut damaged = bytes.clone();
    *damaged.last_mut().unwrap() ^= 1;
    fs::write(files[1].path(held.blob.digest), damaged).unwrap();
    fetcher.fetch(&held).await.unwrap();
    assert_eq!(fs::read(files[0].path(held.blob.digest)).unwrap(), bytes);
    let deadline = Instant::now() + PATIENCE;
    while files[1].holds(held.blob) {
        assert!(Instant::now() < deadline, "the damaged copy was not set aside");
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn false_pieces_of_the_right_length_are_neither_stored_nor_passed_on() {
    let Three { dirs: _dirs, files, relayed, fetcher, bytes, held, .. } = Three::start().await;
    let (blob, pieces) = (held.blob, 0..Pieces::of(held.blob).count());
    for piece in pieces.clone() {
        relayed.add(blob, piece, Piece::InMemory(vec![0; tree::proven_len(blob, piece)].into()));
    }
    fetcher.want(vec![held]);
    let deadline = Instant::now() + PATIENCE;
    while !files[0].holds(blob) {
        assert!(Instant::now() < deadline, "the blob did not arrive");
        for piece in pieces.clone() {
            let passed_on = fetcher.arriving().get(blob, piece..piece + 1).unwrap_or_default();
            for kept in passed_on {
                assert!(kept.proven(blob, piece).await.unwrap().iter().any(|&byte| byte != 0));
            }
        }
        tokio::task::yield_now().await;
    }
    assert_eq!(fs::read(files[0].path(blob.digest)).unwrap(), bytes);
}

#[tokio::test]
async fn a_probe_takes_no_room_and_its_failed_write_stops_nothing() {
    for has_room in [false, true] {
        let Three { dirs, files, fetcher, held, .. } = Three::start().await;
        let blobs = dirs[0].path().join("blobs");
        if has_room {
            fs::remove_dir(&blobs).unwrap();
        }
        fetcher
            .want_with(vec![held.clone()], super::Probes { blobs: [held.blob].into(), has_room });
        tokio::time::timeout(PATIENCE, fetcher.stored()).await.expect("the probe never ended");
        assert!(files[0].take_sighting(held.blob) && !files[0].holds(held.blob));
        fs::create_dir_all(&blobs).unwrap();
        tokio::time::timeout(PATIENCE, fetcher.fetch(&held)).await.unwrap().unwrap();
        fetcher.finish_writes().await.unwrap();
    }
}

#[tokio::test]
async fn a_fetch_of_a_blob_that_nobody_has_ends_with_its_round() {
    use futures::FutureExt;
    let three = Three::start().await;
    let lost = Held { blob: Blob::of(b"lost"), ..three.held.clone() };
    let mut waiting = Box::pin(three.fetcher.fetch(&lost));
    assert!((&mut waiting).now_or_never().is_none());
    three.fetcher.close();
    assert!(matches!(waiting.now_or_never(), Some(Err(_))));
    assert!(matches!(three.fetcher.fetch(&lost).now_or_never(), Some(Err(_))));
}

#[tokio::test]
async fn a_peer_gives_the_hints_that_it_has_and_no_byte_beyond_them() {
    let three = Three::start().await;
    let (blob, [own, holder, _]) = (three.held.blob, &three.files);
    let hints = Vec::from_iter(three.bytes.iter().map(|byte| !byte));
    [own, holder].iter().for_each(|files| files.hint_file().leave_room(0));
    let task = Task::Shuffle { batch: BatchId(0), step: Step(0) };
    three.fetcher.fetch_hints(NodeId(1), blob, task).await;
    assert!(!own.hint_file().has(blob.digest));

    assert!(holder.hint_file().reserve(blob.digest, hints.len()));
    holder.hint_file().write(blob.digest, 0, &hints);
    three.fetcher.fetch_hints(NodeId(1), Blob { len: 4 * blob.len, ..blob }, task).await;
    assert!(!own.hint_file().has(blob.digest));

    three.fetcher.fetch_hints(NodeId(1), blob, task).await;
    let mut fetched = vec![0; hints.len()];
    assert!(own.hint_file().read(blob.digest, 0, &mut fetched) && fetched == hints);
}
