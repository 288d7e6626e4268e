//! Who may learn whom an overloaded server has served.

use std::{num::NonZeroU32, time::Instant};

use axum::{
    body::{Body, to_bytes},
    http::{Request, StatusCode},
};
use parmix_port::net::{Accounts, Origin, Served};
use parmix_protocol::chain::NodeId;
use tower::ServiceExt;

use super::*;
use crate::{
    exchange::{Exchange, sealed::Question},
    transfer::PASS_HEADER,
};

fn question(bodies: &Bodies, asker: usize, peer: u16) -> Question {
    Question::new(&bodies.folders[asker].membership().unwrap(), NodeId(peer)).unwrap()
}

/// Asks node 0, with a pass in the name of `asker` that `signer` has signed. Returns what goes over the link.
async fn ask(
    bodies: &Bodies,
    exchange: &std::sync::Arc<Exchange>,
    (asker, signer): (u16, usize),
    question: &Question,
) -> (StatusCode, Vec<u8>) {
    let ends = [asker.to_le_bytes(), [0; 2]];
    let parts = [&bodies.federation.id().0[..], ends.as_flattened()];
    let key = bodies.folders[signer].membership().unwrap().key;
    let pass = key.sign(&Digest::tagged("parmix v3 federation pass", &parts).0);
    let request = Request::get(format!("/served/0/{}", question.text))
        .header(PASS_HEADER, format!("{asker} {pass}"));
    let answer = exchange.router().oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
    (answer.status(), to_bytes(answer.into_body(), usize::MAX).await.unwrap().into())
}

fn serve(exchange: &Exchange, number: u8) {
    let accounts = Accounts::new(NonZeroU32::MIN).sharing(exchange.served_lately.clone());
    accounts.note_served(Origin::of([10, 0, 0, number].into()), Served::Ballot, Instant::now());
}

#[tokio::test]
async fn only_a_server_learns_whom_another_has_served_and_only_in_an_overload() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    let hear = async || {
        let question = question(&bodies, 1, 0);
        let (status, sealed) = ask(&bodies, &exchange, (1, 1), &question).await;
        (status, question.open(&sealed).unwrap().len())
    };

    serve(&exchange, 1);
    assert_eq!(hear().await, (StatusCode::OK, 8));
    exchange.served_lately.note_overload(Instant::now());
    serve(&exchange, 1);
    assert_eq!(hear().await, (StatusCode::OK, 8 + 4));
    for (asker, signer) in [(WITNESS as u16, WITNESS), (1, WITNESS)] {
        let question = question(&bodies, asker.into(), 0);
        let answer = ask(&bodies, &exchange, (asker, signer), &question).await;
        assert_eq!(answer, (StatusCode::FORBIDDEN, vec![]));
    }
}

#[tokio::test]
async fn whoever_watches_the_link_sees_no_note_and_gets_none_with_a_copied_pass() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    exchange.served_lately.note_overload(Instant::now());
    (1..=8).for_each(|number| serve(&exchange, number));
    let (report, own) = (exchange.served_lately.report(0, Instant::now()), question(&bodies, 1, 0));

    let (_, sealed) = ask(&bodies, &exchange, (1, 1), &own).await;
    assert_eq!(own.open(&sealed).unwrap(), report);
    for note in report[8..].chunks(4) {
        assert!(!sealed.windows(4).any(|bytes| bytes == note));
    }
    assert_eq!(question(&bodies, 1, 0).open(&sealed), None);
    // The pass is right. The key is another node's, or was signed for another peer.
    for question in [question(&bodies, WITNESS, 0), question(&bodies, 1, 2)] {
        let answer = ask(&bodies, &exchange, (1, 1), &question).await;
        assert_eq!(answer, (StatusCode::FORBIDDEN, vec![]));
    }
}
