//! Who may learn whom an overloaded server has served.

use std::{num::NonZeroU32, time::Instant};

use axum::{
    body::{Body, to_bytes},
    http::{Request, StatusCode},
};
use parmix_port::net::{Accounts, Origin, Served, ServedLately};
use tower::ServiceExt;

use super::*;
use crate::transfer::PASS_HEADER;

#[tokio::test]
async fn only_a_server_learns_whom_another_has_served_and_only_in_an_overload() {
    let bodies = Bodies::new();
    let exchange = bodies.exchange_at(0, bodies.now_ms);
    let ask = async |asker: u16, signer: usize| {
        let ends = [asker.to_le_bytes(), [0; 2]];
        let parts = [&bodies.federation.id().0[..], ends.as_flattened()];
        let key = bodies.folders[signer].membership().unwrap().key;
        let pass = key.sign(&Digest::tagged("parmix v3 federation pass", &parts).0);
        let request = Request::get("/served/0").header(PASS_HEADER, format!("{asker} {pass}"));
        let answer = exchange.router().oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
        let status = answer.status();
        (status, to_bytes(answer.into_body(), ServedLately::MAX_REPORT_BYTES).await.unwrap().len())
    };
    let accounts = Accounts::new(NonZeroU32::MIN).sharing(exchange.served_lately.clone());
    let serve =
        || accounts.note_served(Origin::of([10, 0, 0, 1].into()), Served::Ballot, Instant::now());

    serve();
    assert_eq!(ask(1, 1).await, (StatusCode::OK, 8));
    exchange.served_lately.note_overload(Instant::now());
    serve();
    assert_eq!(ask(1, 1).await, (StatusCode::OK, 8 + 4));
    for (asker, signer) in [(WITNESS as u16, WITNESS), (1, WITNESS)] {
        assert_eq!(ask(asker, signer).await, (StatusCode::FORBIDDEN, 0));
    }
}
