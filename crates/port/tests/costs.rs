//! What a connection and a request take of the heap. The allocator is the process's own, so its test has a process to itself.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    num::NonZeroU32,
    sync::Arc,
};

use axum::{
    Router,
    http::request::Parts,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parmix_port::{
    net::{
        Access, Accounts, Door, Handler, Lane, Origin, RequestBody, Route, Season, Service,
        Shortcut,
    },
    tls::Certificate,
};
use tokio::runtime::{Builder, Handle};

const MEMBERS: usize = 100;

thread_local! {
    static BLOCKS_MADE: Cell<usize> = const { Cell::new(0) };
    static BYTES_HELD: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[expect(unsafe_code, reason = "an allocator cannot be written without")]
// SAFETY: each call goes on to `System` unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        BLOCKS_MADE.set(BLOCKS_MADE.get() + 1);
        BYTES_HELD.set(BYTES_HELD.get() + layout.size().cast_signed());
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        BYTES_HELD.set(BYTES_HELD.get() - layout.size().cast_signed());
        unsafe { System.dealloc(block, layout) }
    }
}

struct Greeting;

impl Shortcut for Greeting {
    fn answer(
        self: Arc<Self>,
        _: &mut Parts,
        _: Origin,
        _: &Bytes,
    ) -> Option<BoxFuture<'static, Response>> {
        Some(async { "hello".into_response() }.boxed())
    }
}

fn service(certificate: Arc<Certificate>) -> Service {
    let handler = Handler { router: Router::new(), shortcut: Some(Arc::new(Greeting)) };
    let route = move |_: &mut Parts, _| Route {
        handler: handler.clone(),
        lane: Lane::Intake { has_sequel: true },
        body: RequestBody::Whole(0),
    };
    Service {
        routes: Arc::new(route),
        tls: Some(certificate.acceptor()),
        access: Access::default(),
        accounts: Arc::new(Accounts::new(NonZeroU32::MAX)),
        intake: Handle::current(),
        reading: Handle::current(),
        spare: None,
        busy: Router::new(),
        has_room_for: Box::new(|_| true),
        on_shed: Box::new(drop),
        season: Box::new(|| Season::Open),
    }
}

#[tokio::test]
async fn a_resting_connection_is_small_and_takes_part_of_a_place_and_a_request_makes_few_blocks() {
    let server = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let open = async {
        let service = service(Certificate::self_signed().unwrap());
        let door = Door::open(([127, 0, 0, 1], 0).into(), MEMBERS / 3, service).unwrap();
        let address = door.address().unwrap();
        tokio::spawn(door.run());
        address
    };
    let url = format!("https://{}/", server.spawn(open).await.unwrap());
    let browser = || reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
    let browsers = Vec::from_iter((0..MEMBERS).map(|_| browser().build().unwrap()));
    let counts = async || server.spawn(async { (BLOCKS_MADE.get(), BYTES_HELD.get()) }).await;
    let all_ask = async || {
        for browser in &browsers {
            assert_eq!(browser.get(&url).send().await.unwrap().text().await.unwrap(), "hello");
        }
        counts().await.unwrap()
    };

    let (_, held_by_none) = counts().await.unwrap();
    let (made_before, held) = all_ask().await;
    let (made, _) = all_ask().await;
    let bytes = (held - held_by_none).cast_unsigned() / MEMBERS;
    // A connection that had been evicted would cost a handshake, which makes over a hundred.
    let blocks = (made - made_before) / MEMBERS;
    server.shutdown_background();
    assert!(bytes <= 10 << 10 && blocks <= 24, "{bytes} bytes, {blocks} blocks");
}
