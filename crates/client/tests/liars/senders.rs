//! A sender of many ballots, whose link or whose servers cannot keep up.
//!
//! Copies are counted on a clock that moves only while nothing can run, so a busy machine sets off no repeat.

use std::sync::Arc;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    sync::Mutex,
    time::{Instant, sleep_until},
};

use super::*;

const BYTES_PER_SECOND: u32 = 125_000;

/// Puts all nodes behind one uplink of 1 Mbit/s. The first `deaf` of them never read.
async fn behind_a_thin_link(nodes: &Nodes, deaf: usize) -> Vec<String> {
    let (mut urls, free_at) = (Vec::new(), Arc::new(Mutex::new(Instant::now())));
    for (node, url) in nodes.urls.iter().enumerate() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let (target, free_at) = (url.replace("http://", ""), free_at.clone());
        tokio::spawn(async move {
            let mut unread = Vec::new();
            while let Ok((near, _)) = listener.accept().await {
                if node < deaf {
                    unread.push(near);
                } else {
                    tokio::spawn(relay(near, target.clone(), free_at.clone()));
                }
            }
        });
    }
    urls
}

async fn relay(near: TcpStream, target: String, free_at: Arc<Mutex<Instant>>) {
    let (mut from_far, mut to_far) = TcpStream::connect(target).await.unwrap().into_split();
    let (mut from_near, mut to_near) = near.into_split();
    tokio::spawn(async move { copy(&mut from_far, &mut to_near).await });
    let mut packet = [0; 1500];
    while let Ok(len @ 1..) = from_near.read(&mut packet).await {
        let mut free = free_at.lock().await;
        *free = Instant::now().max(*free) + Duration::from_secs(len as u64) / BYTES_PER_SECOND;
        let arrives_at = *free;
        drop(free);
        sleep_until(arrives_at).await;
        if to_far.write_all(&packet[..len]).await.is_err() {
            return;
        }
    }
}

/// Hands a client as many ballots as take its link four seconds, and returns how many copies of each arrived on average.
async fn copies_of_a_burst(deaf: usize) -> f64 {
    let arrived = Arc::new(AtomicUsize::new(0));
    let count = arrived.clone();
    let nodes = Nodes::start(move |request| {
        count.fetch_add(request.body.len(), SeqCst);
        bundled(request, honest_frame)
    });
    let urls = behind_a_thin_link(&nodes.await, deaf).await;
    let options = Options { clock: closing, ..Options::default() };
    let client = Client::new(PLAY.round().clone(), urls, options).unwrap();
    let ballots = 4 * BYTES_PER_SECOND as usize / input(0).len();
    let all = (0..ballots).map(|number| {
        let (client, bytes) = (client.clone(), input(number % PLAY.inputs.len()));
        tokio::spawn(async move { client.cast(bytes, ServerId(number as u16 % 7)).await })
    });
    for outcome in futures::future::join_all(all).await {
        assert!(matches!(outcome, Ok(Outcome::Receipt(_))), "{outcome:?}");
    }
    arrived.load(SeqCst) as f64 / (ballots * input(0).len()) as f64
}

#[tokio::test(start_paused = true)]
async fn a_burst_on_a_thin_link_takes_under_two_copies_of_a_ballot() {
    let copies = copies_of_a_burst(0).await;
    assert!(copies < 2.0, "{copies}");
}

#[tokio::test(start_paused = true)]
async fn servers_that_never_read_keep_no_ballot_from_the_others() {
    let copies = copies_of_a_burst(2).await;
    assert!(copies < 3.0, "{copies}");
}

#[tokio::test]
async fn one_ballot_that_gets_no_outcome_is_a_backlog_at_every_server() {
    let (heard, mut notices) = tokio::sync::mpsc::unbounded_channel();
    let nodes = Nodes::start(move |request| {
        let _ = heard.send((request.node, request.backlog?.stands()));
        say("")
    });
    let client = nodes.await.client();
    let all_have_heard = async {
        let mut told = std::collections::BTreeSet::new();
        while told.len() < PLAY.round().server_count() {
            told.extend(notices.recv().await.filter(|&(_, stands)| stands));
        }
    };
    tokio::select! {
        outcome = submit(&client, input(0)) => panic!("{outcome:?}"),
        heard = tokio::time::timeout(Duration::from_secs(60), all_have_heard) => heard.unwrap(),
    }
}
