//! Which server sends the mail, and how fast.

use std::{
    num::{NonZeroU8, NonZeroU32},
    path::PathBuf,
};

use serde::{Deserialize, Serialize};

/// Everything but the password, which belongs in no file.
#[derive(Clone, Debug, Default, Deserialize, Serialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = MailSettings)]
pub struct Settings {
    /// The server's name, which its certificate must bear.
    pub server: String,
    /// By default, the usual port for `security`.
    pub port: Option<u16>,
    /// How the connection is encrypted.
    #[serde(default)]
    pub security: Security,
    /// Whom to sign in as, if the server asks for that.
    pub user: Option<String>,
    /// Such as `Returning Officer <vote@example.org>`.
    pub from: String,
    /// Where members' answers go, if not to `from`.
    pub reply_to: Option<String>,
    /// The most mails to offer in a minute. By default, 300.
    #[schema(value_type = Option<u32>)]
    pub per_minute: Option<NonZeroU32>,
    /// The most connections at once. By default, 2.
    #[schema(value_type = Option<u8>)]
    pub connections: Option<NonZeroU8>,
    /// A PEM file of authorities to trust, beside the system's.
    #[schema(value_type = Option<String>)]
    pub certificates: Option<PathBuf>,
    // Saves each member the pasting of a code. Off, since the link stays in a browser's history, where the next user of
    // a shared computer can vote with it for the whole term. Turn it on if every member has a device of their own. The
    // gain in turnout was not measured. See journal/bugs/bug-58-a-link-without-a-secret.md.
    /// Whether a mail's link holds the member's code.
    #[serde(default)]
    pub one_click_links: bool,
}

/// How the connection is encrypted. If that fails, nothing is sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Security {
    /// TLS after the greeting, usually on port 587.
    #[default]
    StartTls,
    /// TLS from the first byte, usually on port 465.
    Tls,
    /// Plain text, usually on port 25. It is allowed only to a loopback address.
    None,
}

impl Settings {
    pub(crate) fn port(&self) -> u16 {
        self.port.unwrap_or(match self.security {
            Security::StartTls => 587,
            Security::Tls => 465,
            Security::None => 25,
        })
    }

    /// Port 465 speaks TLS from the first byte (RFC 8314), so a client that waits there for STARTTLS would hang.
    pub(crate) fn security(&self) -> Security {
        match (self.security, self.port) {
            (Security::StartTls, Some(465)) => Security::Tls,
            (security, _) => security,
        }
    }

    pub(crate) fn per_minute(&self) -> u32 {
        self.per_minute.map_or(300, NonZeroU32::get)
    }

    pub(crate) fn connections(&self) -> u8 {
        self.connections.map_or(2, NonZeroU8::get)
    }
}
