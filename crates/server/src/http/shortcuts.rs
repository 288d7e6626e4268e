//! The requests of a member's visit, taken straight to their handlers.
//!
//! The routers have the same handlers, and get whatever is unusual, such as `HEAD` or a path that needs decoding.

use std::{sync::Arc, time::Instant};

use axum::{
    Extension,
    extract::{Path, Query, RawQuery, State},
    http::{HeaderValue, Method, header, request::Parts},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parmix_port::net::{Origin, Shortcut};

use super::{Api, intake, members, opening, presence, register::RegisterApi, say_if_plain};

type Answer = BoxFuture<'static, Response>;

impl Shortcut for Api {
    fn answer(self: Arc<Self>, head: &mut Parts, origin: Origin, body: &Bytes) -> Option<Answer> {
        let (state, origin) = (|| State(self.clone()), Extension(origin));
        match (&head.method, head.uri.path()) {
            (&Method::POST, "/v1/submissions") => {
                let (state, headers) = (state(), std::mem::take(&mut head.headers));
                let body = body.clone();
                Some(self.count("/v1/submissions", intake::submit(state, origin, headers, body)))
            }
            (&Method::POST, "/v1/presence") => {
                let handler = presence::attend(state(), origin, body.clone());
                Some(self.count("/v1/presence", handler))
            }
            (&Method::GET, path) => {
                let member = Path(path.strip_prefix("/v1/members/")?.parse().ok()?);
                let query = RawQuery(head.uri.query().map(str::to_owned));
                let handler = members::member(state(), origin, member, query);
                Some(self.count("/v1/members/{member}", handler))
            }
            _ => None,
        }
    }
}

impl Api {
    fn count(
        self: Arc<Self>,
        route: &'static str,
        handler: impl Future<Output: IntoResponse> + Send + 'static,
    ) -> Answer {
        let began = Instant::now();
        let count = move |response: Response| {
            self.traffic.note(route, response.status(), began);
            response
        };
        handler.map(for_any_page).map(count).boxed()
    }
}

impl Shortcut for RegisterApi {
    fn answer(self: Arc<Self>, head: &mut Parts, origin: Origin, _: &Bytes) -> Option<Answer> {
        if head.method != Method::GET || head.uri.path() != "/v1/opening" {
            return None;
        }
        let known = Query::try_from_uri(&head.uri).ok()?;
        Some(opening::opening(State(self), Extension(origin), known).map(for_any_page).boxed())
    }
}

/// Adds the headers that the layers of `for_the_public` add.
fn for_any_page(answer: impl IntoResponse) -> Response {
    let mut response = answer.into_response();
    for name in [header::ACCESS_CONTROL_ALLOW_ORIGIN, header::ACCESS_CONTROL_EXPOSE_HEADERS] {
        response.headers_mut().insert(name, HeaderValue::from_static("*"));
    }
    say_if_plain(response)
}
