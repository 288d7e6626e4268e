//! What answers a request: a router, and perhaps a shorter way to the few handlers that every member needs.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    http::{Request, request::Parts},
    response::Response,
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use tower::ServiceExt;

use super::accounts::Origin;

/// Calls some of a router's handlers directly. A router and its layers cost more than most handlers do.
pub trait Shortcut: Send + Sync {
    /// The answer that the router would give. `None` leaves the request to the router.
    fn answer(
        self: Arc<Self>,
        head: &mut Parts,
        origin: Origin,
        body: &Bytes,
    ) -> Option<BoxFuture<'static, Response>>;
}

/// What answers a request.
#[derive(Clone)]
pub struct Handler {
    /// It can answer any request. Its requests have their [`Origin`] among their extensions.
    pub router: Router,
    /// It is offered each request whose body has been read.
    pub shortcut: Option<Arc<dyn Shortcut>>,
}

/// A request's body, as its handler gets it.
pub(super) enum Content {
    Read(Bytes),
    Arriving(Body),
}

impl From<Router> for Handler {
    fn from(router: Router) -> Self {
        Self { router, shortcut: None }
    }
}

impl Handler {
    pub(super) fn answer(
        self,
        mut head: Parts,
        origin: Origin,
        content: Content,
    ) -> BoxFuture<'static, Response> {
        if let (Some(shortcut), Content::Read(body)) = (self.shortcut, &content)
            && let Some(answer) = shortcut.answer(&mut head, origin, body)
        {
            return answer;
        }
        head.extensions.insert(origin);
        let body = match content {
            Content::Read(bytes) => bytes.into(),
            Content::Arriving(body) => body,
        };
        self.router.oneshot(Request::from_parts(head, body)).map(|Ok(response)| response).boxed()
    }
}
