//! Only a final block's date lets a client sign.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, SystemTime},
};

use axum::{Json, http::StatusCode, response::Response};
use data_encoding::HEXLOWER;
use parmix_api::{NoBallot, Voting};
use parmix_client::{Client, Error, Opening, Options};
use parmix_conformance::Play;
use parmix_crypto::{MemberId, ServerId};
use parmix_protocol::chain::Block;
use tokio::time::{sleep, timeout};

use crate::{BRIEF, assert_receipt, closing, input, nodes::*};

fn open_ms() -> u64 {
    PLAY.round().manifest().times.open_ms
}

/// A block of this date, which `play` has certified.
fn proof(play: &Play, time_ms: u64) -> Option<String> {
    let header = *Block::new(7, PLAY.blocks[0].header().digest(), time_ms, vec![]).header();
    Some(HEXLOWER.encode(&borsh::to_vec(&(header, play.parties.certify(&header))).unwrap()))
}

fn no_ballot(voting: Voting, now_ms: u64, opened: Option<String>) -> Option<Response> {
    let answer = NoBallot {
        voting,
        halves: vec![],
        now_ms,
        extension: None,
        opened,
        withdrawn: vec![],
        assured: None,
    };
    say((StatusCode::NOT_FOUND, Json(answer)))
}

/// Nodes that give the key, and answer a look-up as `script` says.
async fn looking_up(script: fn(u16) -> Option<Response>) -> Nodes {
    Nodes::start(move |it| if it.path.contains("members") { script(it.node) } else { honest(it) })
        .await
}

async fn opening(client: &Client) -> Opening<'_> {
    timeout(Duration::from_secs(120), client.opening(MemberId(0))).await.unwrap().unwrap()
}

#[tokio::test]
async fn neither_clocks_nor_any_number_of_servers_words_prove_the_opening() {
    let scripts: [fn(u16) -> _; 5] = [
        |_| no_ballot(Voting::Open, open_ms() + 1, None),
        |_| no_ballot(Voting::Open, open_ms() + 1, proof(&PLAY, open_ms() - 1)),
        |_| no_ballot(Voting::Open, open_ms() + 1, proof(&OTHER, open_ms())),
        |_| say(PLAY.receipt(&key_entry(&PLAY)).to_bytes()),
        |_| say(StatusCode::SERVICE_UNAVAILABLE),
    ];
    std::sync::LazyLock::force(&OTHER);
    for script in scripts {
        let nodes = looking_up(script).await;
        let client = nodes.client_with(Options { clock: closing, ..untimed() });
        // A server is asked only once the answer of the one before it has been judged, or after a pause.
        let has_asked_enough = async {
            while nodes.asked()[3] == 0 {
                sleep(BRIEF).await;
            }
        };
        let found = client.opening_until(MemberId(0), has_asked_enough).await;
        assert!(matches!(found, Err(Error::Unavailable { .. })), "{found:?}");
    }
}

#[tokio::test]
async fn a_client_stops_once_enough_servers_have_removed_the_round_and_not_for_a_404() {
    for removers in [5, 4] {
        let nodes = Nodes::start(move |request| {
            let is_removed = request.node < removers && request.path.contains("manifest");
            say(if is_removed { StatusCode::GONE } else { StatusCode::NOT_FOUND })
        });
        let patience = Duration::from_secs(3);
        let client = nodes.await.client_with(Options { clock: closing, patience, ..untimed() });
        let limit = if removers == 5 { Duration::from_secs(120) } else { patience };
        assert_eq!(timeout(limit, client.opening(MemberId(0))).await.is_ok(), removers == 5);
    }
}

/// The device's clock shows 1970, which the first server bears out.
#[tokio::test]
async fn a_slow_clock_that_only_a_liar_has_borne_out_keeps_a_ballot_from_no_server() {
    let posts = Arc::new(AtomicUsize::new(0));
    let counted = posts.clone();
    let nodes = Nodes::start(move |request| match request.node {
        0 if request.path.contains("members") => {
            no_ballot(Voting::Open, 0, proof(&PLAY, open_ms()))
        }
        0 if request.path.contains("key") => honest(request),
        _ => {
            counted.fetch_add(request.path.contains("submissions").into(), SeqCst);
            None
        }
    });
    let client = nodes.await.client_with(Options { hedge: BRIEF, ..untimed() });
    opening(&client).await;
    // This test has one thread, so nothing runs in that pause. Only a client that hurries makes up for it at once.
    let stop = async {
        sleep(2 * BRIEF).await;
        std::thread::sleep(Duration::from_secs(4));
        sleep(Duration::from_millis(900)).await;
    };
    client.cast_until(input(0), ServerId(0), stop).await;
    assert!(posts.load(SeqCst) >= client.round().server_count());
}

#[tokio::test]
async fn one_servers_proof_is_enough_whatever_the_clock_and_the_liars_say() {
    let scripts: [fn(u16) -> _; 2] = [
        |node| match node {
            0 | 1 => no_ballot(Voting::NotOpen, 0, None),
            _ => no_ballot(Voting::Open, open_ms(), proof(&PLAY, open_ms())),
        },
        |node| match node {
            0 | 1 => no_ballot(Voting::Closed, u64::MAX, None),
            _ => say(PLAY.receipt(&input(0)).to_bytes()),
        },
    ];
    for script in scripts {
        let client = looking_up(script).await.client();
        let found = opening(&client).await;
        assert!(
            matches!(found, Opening::Proved { key, server: ServerId(2) } if **key == *PLAY.key())
        );
    }
}

#[tokio::test]
async fn enough_servers_say_that_voting_has_not_opened_or_has_closed() {
    let client = looking_up(|_| no_ballot(Voting::NotOpen, open_ms() - 5000, None)).await.client();
    assert!(matches!(opening(&client).await, Opening::NotYet { left } if left.as_secs() == 5));
    let client = looking_up(|_| no_ballot(Voting::Closed, open_ms(), None)).await.client();
    assert!(matches!(opening(&client).await, Opening::Closed));
}

/// The device's clock shows 1970, and the hedge never comes. So only the time that was told moves the ballot on.
#[tokio::test]
async fn a_client_with_a_slow_clock_hurries_once_a_server_has_told_the_time() {
    let nodes = Nodes::start(|request| match request.node {
        _ if request.path.contains("members") => {
            let now_ms = PLAY.round().manifest().times.cutoff_ms;
            no_ballot(Voting::Open, now_ms, proof(&PLAY, open_ms()))
        }
        0 if request.path.contains("submissions") => None,
        _ => honest(request),
    });
    let client = nodes.await.client();
    opening(&client).await;
    assert_receipt(&client, input(0)).await;
}

#[tokio::test]
async fn a_client_gives_up_only_when_every_clock_is_past_the_latest_cutoff() {
    let nodes = looking_up(|_| no_ballot(Voting::NotOpen, open_ms() - 1, None)).await;
    let a_day_late: fn() -> _ = || {
        let times = &PLAY.round().manifest().times;
        let latest_ms = times.cutoff_ms.max(times.latest_cutoff_ms);
        SystemTime::UNIX_EPOCH + Duration::from_millis(latest_ms + 86_400_000)
    };
    let with = |clock| nodes.client_with(Options { clock, patience: BRIEF, ..untimed() });
    let (late, timely, fast) = (with(a_day_late), with(closing), with(a_day_late));
    opening(&fast).await;
    tokio::time::pause();
    let gives_up = async |client: &Client| {
        timeout(Duration::from_secs(3600), client.past_every_cutoff()).await.is_ok()
    };
    assert_eq!(
        [gives_up(&late).await, gives_up(&timely).await, gives_up(&fast).await],
        [true, false, false]
    );
}
