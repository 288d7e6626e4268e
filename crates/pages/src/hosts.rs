//! Where the pages may be hosted.

use parmix_protocol::manifest::Manifest;
use url::{Host, Url};

/// The addresses of a round's pages. The ballot page and the checker are on hosts apart from its nodes and from
/// each other, and the audit page is beside the checker.
///
/// Only names are compared. The organiser must know who controls each of them.
#[derive(Clone, Debug)]
pub struct Hosts {
    ballot: Url,
    checker: Url,
    audit: Url,
}

/// Why a page cannot be hosted at an address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BadHost {
    #[error("{0:?} is not a page's address; write it as https://vote.example.org/, with no # part")]
    Syntax(String),
    #[error("{0} has no HTTPS, so the network could change the page; use an https:// address")]
    NoHttps(String),
    #[error(
        "{url} is on the host of the node {node:?}, which could then read and change ballots; \
         use a host that no server's operator controls"
    )]
    OfNode { url: String, node: String },
    #[error(
        "both pages are on one host, which could then pass its own tests; \
         have a scrutineer host the checker"
    )]
    Shared,
}

impl Hosts {
    /// Checks both addresses against the manifest.
    pub fn new(manifest: &Manifest, ballot: &str, checker: &str) -> Result<Self, BadHost> {
        let (ballot, checker) = (address(manifest, ballot)?, address(manifest, checker)?);
        if same_host(&ballot, &checker) {
            return Err(BadHost::Shared);
        }
        let audit = checker.join("audit.html").map_err(|_| BadHost::Syntax(checker.to_string()))?;
        Ok(Self { ballot, checker, audit })
    }

    /// The ballot page's address.
    pub fn ballot(&self) -> &str {
        self.ballot.as_str()
    }

    /// The checker's address.
    pub fn checker(&self) -> &str {
        self.checker.as_str()
    }

    /// The audit page's address.
    pub fn audit(&self) -> &Url {
        &self.audit
    }
}

fn address(manifest: &Manifest, text: &str) -> Result<Url, BadHost> {
    let is_web = |url: &Url| matches!(url.scheme(), "http" | "https") && url.fragment().is_none();
    let url = Url::parse(text).ok().filter(is_web).ok_or_else(|| BadHost::Syntax(text.into()))?;
    if url.scheme() != "https" && !is_loopback(&url) {
        return Err(BadHost::NoHttps(text.into()));
    }
    let owner = manifest.nodes().find(|node| {
        let own =
            [node.url.clone(), format!("http://{}", node.board), format!("http://{}", node.blobs)];
        own.iter().filter_map(|own| Url::parse(own).ok()).any(|own| same_host(&own, &url))
    });
    match owner {
        Some(node) => Err(BadHost::OfNode { url: text.into(), node: node.name.clone() }),
        None => Ok(url),
    }
}

/// In a trial on one machine, each loopback port stands for a host.
fn same_host(a: &Url, b: &Url) -> bool {
    let name = |url: &Url| url.host_str().map(|name| name.trim_end_matches('.').to_owned());
    if is_loopback(a) && is_loopback(b) {
        a.port_or_known_default() == b.port_or_known_default()
    } else {
        name(a) == name(b)
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}
