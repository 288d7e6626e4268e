//! Where browsers find the console, and the guard that keeps every other site from acting there.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use axum::{
    extract::{Request, State},
    http::{HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use reqwest::Url;

use crate::problem::Problem;

/// On every answer that does not set its own. So nothing but the console's page can run a script on its origin.
const HEADERS: [(&str, &str); 7] = [
    ("content-security-policy", "sandbox; default-src 'none'; frame-ancestors 'none'"),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
    ("x-frame-options", "DENY"),
];

/// The console's origin.
#[derive(Clone)]
pub enum Address {
    /// Plain HTTP, which never leaves this machine.
    Loopback(SocketAddr),
    /// The host, with its port unless that is 443.
    Https(String),
}

impl Address {
    pub fn from_url(text: &str) -> Result<Self> {
        let advice = "give --url as https://HOST or https://HOST:PORT, with no path";
        let url = Url::parse(text).context(advice)?;
        ensure!(url.scheme() == "https" && url.path() == "/" && url.username().is_empty(), advice);
        Ok(Self::Https(url.authority().to_owned()))
    }

    pub fn origin(&self) -> String {
        match self {
            Self::Loopback(socket) => self.origin_of(&socket.to_string()),
            Self::Https(host) => self.origin_of(host),
        }
    }

    pub fn is_https(&self) -> bool {
        matches!(self, Self::Https(_))
    }

    pub fn cookie_name(&self) -> String {
        match self {
            // Two consoles on one machine share a browser's cookies.
            Self::Loopback(socket) => format!("parmix-{}", socket.port()),
            // With this prefix, no other host of the domain can set it.
            Self::Https(host) => match host.rsplit_once(':').filter(|_| !host.ends_with(']')) {
                Some((_, port)) => format!("__Host-parmix-{port}"),
                None => "__Host-parmix".to_owned(),
            },
        }
    }

    fn origin_of(&self, host: &str) -> String {
        format!("{}://{host}", if self.is_https() { "https" } else { "http" })
    }

    fn is_own_host(&self, host: &str) -> bool {
        match self {
            Self::Loopback(socket) => {
                host == socket.to_string() || host == format!("localhost:{}", socket.port())
            }
            Self::Https(own) => host == own,
        }
    }

    fn check(&self, request: &Request) -> Result<(), Problem> {
        let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        // A site that points its own name at this machine is, to a browser, the same origin as what it then reaches.
        let Some(host) = header(header::HOST).filter(|host| self.is_own_host(host)) else {
            let advice = format!("The console answers only at {}.", self.origin());
            return Err(Problem::new(StatusCode::MISDIRECTED_REQUEST, advice));
        };
        let is_own = match header(header::ORIGIN) {
            Some(origin) => origin == self.origin_of(host),
            None => request.method().is_safe(),
        };
        if !is_own {
            return Err(Problem::new(
                StatusCode::FORBIDDEN,
                "Only the console's own page may ask this.",
            ));
        }
        Ok(())
    }
}

/// Stands before every route.
pub async fn guard(State(address): State<Address>, request: Request, next: Next) -> Response {
    let mut response = match address.check(&request) {
        Ok(()) => next.run(request).await,
        Err(problem) => problem.into_response(),
    };
    for (name, value) in HEADERS {
        response.headers_mut().entry(name).or_insert(HeaderValue::from_static(value));
    }
    response
}
