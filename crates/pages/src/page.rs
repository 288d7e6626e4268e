//! Filling a register into the templates that `web/` builds.

use base64::{
    Engine,
    engine::general_purpose::{STANDARD, URL_SAFE_NO_PAD},
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use url::Url;

use crate::{Basis, Translations};

/// What `make wasm` built from `crates/audit`.
const VERIFIER: &[u8] = include_bytes!("../../../web/dist/verifier.wasm");

/// One of a register's pages for members.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Page {
    /// Encrypts and casts a ballot.
    Ballot,
    /// Reads a tested ballot, and looks up a receipt, on a second device.
    Checker,
    /// Verifies the count, with the verifier built in as WebAssembly. It is hosted beside the checker.
    Audit,
}

/// What a page holds besides its [`Basis`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extras {
    /// The receipt for the first round's key. Without it, every member makes a connection to get that.
    /// The page checks it either way.
    #[serde(with = "hex")]
    pub key_receipt: Vec<u8>,
    /// The pages' own words in further languages.
    pub translations: Translations,
    /// Where the audit page is, for the others to link to. See [`Hosts::audit`](crate::Hosts::audit).
    #[serde(skip)]
    pub audit_url: Option<Url>,
}

impl Page {
    /// The page: one HTML file, which depends only on the arguments and this program's
    /// version. It works for no other register, and connects only to this one's nodes.
    pub fn build(self, basis: &Basis, extras: &Extras) -> String {
        let translations = serde_json::to_vec(&extras.translations).unwrap_or_default();
        let template = match self {
            Self::Ballot => include_str!("../../../web/dist/ballot.html"),
            Self::Checker => include_str!("../../../web/dist/checker.html"),
            Self::Audit => include_str!("../../../web/dist/audit.html"),
        };
        let servers = basis.manifest.servers.iter().map(|server| server.url.as_str());
        let nodes = basis.manifest.nodes().map(|node| node.url.as_str());
        // A URL holds no quote, and each "%" is written so that no part of it is taken for a placeholder.
        let audit_url = extras.audit_url.as_ref().map_or("", Url::as_str);
        let audit_url = audit_url.replace('&', "&amp;").replace('%', "&#37;");
        template
            .replacen("%AUDIT%", &audit_url, 1)
            .replacen("%NODES%", &policy_sources(nodes), 1)
            .replacen(
                "%ROUND%",
                &basis.round().map(|it| it.id().to_string()).unwrap_or_default(),
                1,
            )
            .replacen("%SERVERS%", &policy_sources(servers), 1)
            .replacen("%KEY%", &URL_SAFE_NO_PAD.encode(&extras.key_receipt), 1)
            .replacen("%TRANSLATIONS%", &URL_SAFE_NO_PAD.encode(translations), 1)
            .replacen("%VERIFIER%", &STANDARD.encode(VERIFIER), 1)
            .replacen("%REGISTER%", &attribute_json(&basis.register), 1)
            .replacen("%MANIFEST%", &attribute_json(&basis.manifest), 1)
    }
}

/// Compact JSON for an attribute in single quotes. With 200 constituencies, the whole manifest in base64 would
/// add 100 KB to the page, and 5 KB after gzip.
fn attribute_json(value: &impl Serialize) -> String {
    let mut text = String::new();
    for character in serde_json::to_string(value).unwrap_or_default().chars() {
        // These occur only in strings. They could end the attribute or the page's head, or pass for a placeholder.
        if "'&<%".contains(character) {
            text += &format!("\\u{:04x}", u32::from(character));
        } else {
            text.push(character);
        }
    }
    text
}

/// A page's hash, as `sha256sum` prints it.
pub fn sha256(page: &str) -> String {
    hex::encode(Sha256::digest(page))
}

/// The origins of `urls`, for a content security policy. Each server wrote its own URL, so any
/// that could add to the policy or the page is left out.
fn policy_sources<'a>(urls: impl IntoIterator<Item = &'a str>) -> String {
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-.:/".contains(letter);
    let origins = urls.into_iter().filter_map(|url| Url::parse(url).ok());
    let origins = origins.map(|url| url.origin().ascii_serialization());
    let origins = origins.filter(|it| it.starts_with("http") && it.chars().all(is_plain));
    origins.collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_title_cannot_leave_its_attribute() {
        let title = "l'été\\'><script>&quot;%KEY%";
        let text = attribute_json(&title);
        assert!(!text.contains(['\'', '<', '&', '%']), "{text}");
        assert_eq!(serde_json::from_str::<String>(&text).unwrap(), title);
    }

    #[test]
    fn a_server_cannot_write_the_policy_with_its_url() {
        let honest = ["https://vote.example/north", "http://127.0.0.1:7102"];
        let hostile =
            ["https://a;script-src", "https://*", "https://a,b", "https://a\"b", "data:,", "*"];
        let sources = policy_sources(honest.into_iter().chain(hostile));
        assert_eq!(sources, "https://vote.example http://127.0.0.1:7102");
    }
}
