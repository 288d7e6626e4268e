//! The board on real sockets and files. The simulation covers faults in far more orders.

mod support;

use std::{
    fs,
    net::{TcpListener, UdpSocket},
    os::unix::fs::{FileExt, symlink},
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use futures::executor::block_on;
use parmix_board::{Board, Error, MAX_GOSSIP_BYTES, Mode};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::chain::{Committee, Inclusion, NodeId};
use support::{Cluster, counter, counter::Counter};

#[test]
fn the_engines_certificates_prove_every_entry_without_the_engine() {
    let cluster = Cluster::voting(11);
    let committee = &cluster.configs[0].committee;
    assert!(!committee.keys().is_sorted(), "the engine should number the nodes differently");
    // Past view 127, views take two bytes in what is signed.
    while cluster.running[&0].board.health().view < 130 {
        cluster.finalize(3);
    }
    let mut numbers = 0..;
    let mut heights = 1..;
    while numbers.start < cluster.offered.load(SeqCst) {
        let stored = cluster.running[&4].board.finalized(heights.next().unwrap());
        let (block, finality) = block_on(stored).unwrap();
        for (index, number) in (0..block.header().count).zip(&mut numbers) {
            let (header, path) = (*block.header(), block.tree().path(index));
            let inclusion = Inclusion { header, index, path, finality: finality.clone() };
            assert_eq!(inclusion.verify(committee, &counter::entry(number)), Ok(()));
        }
    }
}

#[test]
fn nine_nodes_wait_while_three_are_down_and_say_for_whom() {
    let mut cluster = Cluster::new(9);
    (3..9).for_each(|node| cluster.start(node));
    cluster.await_all(Mode::Waiting);
    cluster.until(|| cluster.running[&5].board.health().unheard == [0, 1, 2].map(NodeId));
    cluster.start(1);
    cluster.finalize(10);
}

#[test]
fn three_of_nine_nodes_come_back_with_nothing_but_their_keys() {
    let mut cluster = Cluster::voting(9);
    cluster.finalize(10_000);
    for node in 0..3 {
        cluster.stop(node);
        fs::remove_dir_all(&cluster.configs[node].data_dir).unwrap();
        fs::remove_dir_all(&cluster.configs[node].journal_dir).unwrap();
    }
    (0..3).for_each(|node| cluster.start(node));
    cluster.finalize(10);
    cluster.await_all(Mode::Voting);
}

#[test]
fn a_corrupt_store_stops_its_node_and_a_restart_repairs_it() {
    const ROTTEN: u64 = 1500;
    let mut cluster = Cluster::voting(4);
    cluster.finalize(10_000);
    // Pushes those blocks out of memory.
    (0..30).for_each(|_| cluster.finalize(1));
    let path = cluster.configs[0].data_dir.join("board/blocks");
    // Every copy of the entry rots, since one may be in a block that never became final.
    let (entry, file) =
        (counter::entry(ROTTEN), fs::File::options().write(true).open(&path).unwrap());
    let stored = fs::read(&path).unwrap();
    for (at, _) in (0..).zip(stored.windows(entry.len())).filter(|(_, bytes)| *bytes == entry) {
        file.write_all_at(b"rot", at + 100).unwrap();
    }
    let board = cluster.running[&0].board.clone();
    let served = (1..).map_while(|height| block_on(board.finalized(height)));
    let served: u64 = served.map(|(block, _)| u64::from(block.header().count)).sum();
    assert!(served <= ROTTEN, "the block was served, from memory or with its damage");
    cluster.until(|| board.health().mode != Mode::Voting);
    assert!(matches!(block_on(board.failed()), Error::Corrupt(named) if named == path));
    cluster.stop(0);
    cluster.start(0);
    cluster.finalize(1);
    // Now there is no quorum without the repaired node.
    cluster.stop(1);
    cluster.finalize(1);
}

#[test]
fn gossip_reaches_a_peer_that_is_known_by_name() {
    let mut cluster = Cluster::new(4);
    // Tests that share this address claim one of these ports by holding it for UDP.
    let claim = |port| {
        let claim = UdpSocket::bind(("127.0.0.1", port)).ok()?;
        TcpListener::bind(("127.0.0.1", port)).is_ok().then_some(claim)
    };
    let claims = Vec::from_iter((8192..16_384).filter_map(claim).take(4));
    for (node, claim) in claims.iter().enumerate() {
        cluster.addresses[node] = claim.local_addr().unwrap();
        let name = format!("localhost:{}", cluster.addresses[node].port());
        cluster.configs.iter_mut().for_each(|config| config.peers[node] = name.clone());
    }
    (0..4).for_each(|node| cluster.start(node));
    let message = bytes::Bytes::from(vec![9; MAX_GOSSIP_BYTES]);
    cluster.until(|| {
        cluster.running[&1].board.send(Some(NodeId(2)), vec![9; MAX_GOSSIP_BYTES + 1].into());
        cluster.running[&1].board.send(Some(NodeId(2)), message.clone());
        cluster.running[&2].app.gossip.lock().len() > 10
    });
    assert!(
        cluster.running[&2]
            .app
            .gossip
            .lock()
            .iter()
            .all(|got| *got == (NodeId(1), message.clone()))
    );
    assert!(cluster.running[&3].app.gossip.lock().is_empty());
}

#[test]
fn wrong_settings_and_unusable_disks_are_named() {
    let mut cluster = Cluster::voting(4);
    cluster.finalize(1);
    let good = cluster.configs[0].clone();
    let outcome = |config| match Board::start(config, Counter::new(0, &Default::default())) {
        Ok(board) => (block_on(board.failed()), board.stop()).0,
        Err(error) => error,
    };
    assert!(matches!(good.port.listen(cluster.addresses[0]), Err(Error::Listen { .. })));
    cluster.stop(0);

    let mut config = good.clone();
    config.me = NodeId(1);
    assert!(matches!(outcome(config), Error::Config(_)));

    let mut config = good.clone();
    config.committee = Committee::new(RoundId(Digest::default()), good.committee.keys().into(), 3);
    assert!(matches!(outcome(config.clone()), Error::OtherRound));
    config.data_dir.push("empty");
    assert!(matches!(outcome(config), Error::OtherRound));

    let blocks = good.data_dir.join("board/blocks");
    fs::remove_file(&blocks).unwrap();
    symlink("/dev/null", &blocks).unwrap();
    assert!(matches!(outcome(good), Error::Disk { path, .. } if path == blocks));
}

#[test]
fn a_journal_that_cannot_be_written_stops_its_node_with_the_reason() {
    for entries_a_look in [1, 0] {
        let cluster = Cluster::voting(4);
        cluster.finalize(1);
        let journal = &cluster.configs[0].journal_dir;
        fs::rename(journal, journal.with_file_name("elsewhere")).unwrap();
        // The engine may make the folder anew in between.
        while fs::write(journal, "not a folder").is_err() {
            let _ = fs::remove_dir_all(journal);
        }
        cluster.until(|| {
            cluster.offer(entries_a_look);
            cluster.running[&0].board.health().mode != Mode::Voting
        });
        match block_on(cluster.running[&0].board.failed()) {
            Error::Engine(reason) => assert!(reason.contains("journal"), "{reason}"),
            Error::Disk { path, .. } => assert!(path.starts_with(journal), "{path:?}"),
            error => panic!("{error}"),
        }
    }
}

#[test]
fn distant_nodes_connect_through_proxies_and_again_after_a_silent_cut() {
    let mut cluster = Cluster::new(4);
    let cut = cluster.add_proxies(Duration::from_millis(300));
    (0..4).for_each(|node| cluster.start(node));
    cluster.finalize(10);
    cut.store(true, SeqCst);
    cluster.until(|| cluster.running.values().all(|node| node.board.health().unheard.len() == 3));
    cut.store(false, SeqCst);
    cluster.finalize(10);
}

#[test]
fn a_node_that_cannot_apply_a_final_block_stops_calling_itself_voting() {
    let cluster = Cluster::voting(5);
    cluster.finalize(1);
    let stuck = &cluster.running[&0];
    let hanging = stuck.app.disk.lock();
    cluster.offer(1);
    cluster.until(|| stuck.board.health().mode == Mode::CatchingUp);
    drop(hanging);
    cluster.finalize(1);
    cluster.await_all(Mode::Voting);
}

#[test]
fn a_peer_whose_address_cannot_be_called_counts_as_down() {
    let mut cluster = Cluster::new(5);
    for config in &mut cluster.configs {
        config.peers[4] = "vote_1.example.org:7100".into();
    }
    (0..4).for_each(|node| cluster.start(node));
    cluster.finalize(10);
}
