//! How a request finds its round or its register.
//!
//! On both ports, all that belongs to a round is under `/rounds/{name}`. On the public port, all that belongs to a
//! register is under `/registers/{name}`. The rest is the host's.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::Request,
    http::{StatusCode, Uri, request::Parts},
    response::{IntoResponse, Redirect, Response},
};
use parmix_port::net::Handler;
use tower::ServiceExt;

use super::{Served, Site, longest_body};
use crate::http::Unavailable;

const NO_SUCH_ROUND: Unavailable = Unavailable(
    "this node is not running that round: it has yet to be approved, or this node is starting or has removed it; try another",
);
const NO_SUCH_REGISTER: Unavailable = Unavailable(
    "this node is not running that register: it has yet to approve it, is starting it, or has removed it; try another",
);
const LOADING: Unavailable = Unavailable("this node is reading that round from its disk; retry");

/// Whose a request is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    Host,
    Register,
    Round {
        longest_body: usize,
        /// Whether it is in memory, and a chair called it.
        is_called: bool,
    },
    /// It names a round or a register that is not served here.
    Absent,
}

/// The name of a finished round that a request waits for.
#[derive(Clone)]
struct Awaited(String);

/// Finds the handler of a request on one port.
pub(super) struct Finder {
    site: Arc<Site>,
    of_round: fn(&Served) -> Handler,
    own: Router,
    no_round: Router,
    no_register: Router,
    from_disk: Router,
    to_page: Router,
}

impl Finder {
    /// `with_layers` adds the port's layers to a router.
    pub(super) fn new(
        site: Arc<Site>,
        own: Router,
        of_round: fn(&Served) -> Handler,
        with_layers: fn(Router) -> Router,
    ) -> Self {
        let say = |answer: Unavailable| {
            with_layers(Router::new().fallback(async move |uri: Uri| for_reader(answer, &uri)))
        };
        // The public page has relative links, so its address must end with a slash.
        let to_page = with_layers(Router::new().fallback(async |uri: Uri| {
            let name = uri.path().rsplit('/').next().unwrap_or_default();
            Redirect::permanent(&format!("./{name}/"))
        }));
        let (host, loading) = (site.clone(), say(LOADING));
        let from_disk = async move |Extension(Awaited(name)), request: Request| {
            let served = host.await_round(&name).await;
            let router = served.map_or(loading, |served| of_round(&served).router);
            router.oneshot(request).await.into_response()
        };
        let (no_round, no_register) = (say(NO_SUCH_ROUND), say(NO_SUCH_REGISTER));
        let from_disk = Router::new().fallback(from_disk);
        Self { site, of_round, own, no_round, no_register, from_disk, to_page }
    }

    /// If the request is for a round that is served, this takes the round's name off its path.
    pub(super) fn find_round(&self, head: &mut Parts) -> (Scope, Handler) {
        let Some((name, rest)) = named(&head.uri, "/rounds/") else {
            return (Scope::Host, self.own.clone().into());
        };
        let on_disk = self.site.on_disk(&name).inspect(|round| round.note_read());
        let served = self.site.round(&name);
        let is_called = served.as_ref().is_some_and(|it| it.round.manifest().series.is_some());
        let (longest_body, handler) = match (served, on_disk) {
            (Some(served), _) => (longest_body(&served.round), (self.of_round)(&served)),
            (None, Some(round)) => {
                head.extensions.insert(Awaited(name));
                (round.longest_body, self.from_disk.clone().into())
            }
            (None, None) => return (Scope::Absent, self.no_round.clone().into()),
        };
        self.enter(head, rest, Scope::Round { longest_body, is_called }, handler)
    }

    /// The same for a round or a register.
    pub(super) fn find(&self, head: &mut Parts) -> (Scope, Handler) {
        let Some((name, rest)) = named(&head.uri, "/registers/") else {
            return self.find_round(head);
        };
        match self.site.register(&name) {
            Some(served) => self.enter(head, rest, Scope::Register, served.public.clone()),
            None => (Scope::Absent, self.no_register.clone().into()),
        }
    }

    fn enter(
        &self,
        head: &mut Parts,
        rest: Option<Uri>,
        scope: Scope,
        handler: Handler,
    ) -> (Scope, Handler) {
        let Some(rest) = rest else { return (Scope::Host, self.to_page.clone().into()) };
        head.uri = rest;
        (scope, handler)
    }
}

/// A person who follows a link to a public page gets the reason as text, and a program as JSON.
fn for_reader(answer: Unavailable, uri: &Uri) -> Response {
    let named = named(uri, "/rounds/").or_else(|| named(uri, "/registers/"));
    if named.is_some_and(|(_, rest)| rest.is_none_or(|rest| rest.path() == "/")) {
        let text = format!("This page is not here, since {}.\n", answer.0);
        return (StatusCode::SERVICE_UNAVAILABLE, text).into_response();
    }
    answer.into_response()
}

/// The name that follows `prefix`, and the path after it if there is one.
fn named(uri: &Uri, prefix: &str) -> Option<(String, Option<Uri>)> {
    let named = uri.path_and_query()?.as_str().strip_prefix(prefix)?;
    let (name, rest) = named.split_at(named.find(['/', '?']).unwrap_or(named.len()));
    Some((name.to_owned(), rest.parse().ok().filter(|_| rest.starts_with('/'))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_page_is_answered_in_plain_text() {
        for (path, kind) in [
            ("/rounds/ab/", "text/plain"),
            ("/registers/ab", "text/plain"),
            ("/rounds/ab/v1/status", "application/json"),
        ] {
            let answer = for_reader(NO_SUCH_ROUND, &Uri::from_static(path));
            assert_eq!(answer.status(), StatusCode::SERVICE_UNAVAILABLE);
            assert!(answer.headers()["content-type"].to_str().unwrap().starts_with(kind), "{path}");
        }
    }
}
