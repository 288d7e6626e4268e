//! Requests that come through a named proxy.

use std::{num::NonZeroU32, sync::Arc, time::Instant};

use axum::{Router, http::request::Parts};
use parmix_port::net::{
    Access, Accounts, Cost, Door, Lane, Origin, RequestBody, Route, Season, Service,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::Handle,
};

const REQUEST: &[u8] = b"POST / HTTP/1.1\r\nhost: x\r\nx-forwarded-for: 198.51.100.7\r\n\
    connection: close\r\ncontent-length: 1\r\n\r\nx";

/// A port at which a forger, who has the address in [`REQUEST`], spends the debtors' whole budget just before each request.
fn flooded_port(season: Season) -> Service {
    let accounts = Arc::new(Accounts::new(NonZeroU32::MIN));
    let charged = accounts.clone();
    let route = move |_: &mut Parts, _| {
        for _ in 0..10_000 {
            charged.charge(Origin::of([198, 51, 100, 7].into()), Cost::Refusal, Instant::now());
        }
        Route {
            handler: Router::new().fallback(async || "checked").into(),
            lane: Lane::Intake { has_sequel: false },
            body: RequestBody::Whole(1),
        }
    };
    Service {
        routes: Arc::new(route),
        tls: None,
        access: Access {
            proxies: vec!["127.0.0.1/32".parse().expect("a network")],
            ..Access::default()
        },
        accounts,
        intake: Handle::current(),
        reading: Handle::current(),
        spare: None,
        busy: Router::new().fallback(async || "busy"),
        has_room_for: Box::new(|_| true),
        on_shed: Box::new(drop),
        season: Box::new(move || season),
    }
}

#[tokio::test]
async fn a_forgers_neighbour_is_heard_during_a_vote_though_the_debtors_budget_is_spent() {
    for season in [Season::Open, Season::Closing] {
        let door = Door::open(([127, 0, 0, 1], 0).into(), 1024, flooded_port(season)).unwrap();
        let mut member = TcpStream::connect(door.address().unwrap()).await.unwrap();
        member.write_all(REQUEST).await.unwrap();
        let mut answer = String::new();
        tokio::select! {
            never = door.run() => match never {},
            read = member.read_to_string(&mut answer) => read.unwrap(),
        };
        assert!(answer.ends_with("checked"), "{season:?}: {answer}");
    }
}
