//! One connection to the mail server, by RFC 5321.

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, ToSocketAddrs, UdpSocket},
    str::Utf8Error,
    time::Duration,
};

use lettre::{
    Address,
    transport::smtp::{
        self,
        authentication::{Credentials, DEFAULT_MECHANISMS},
        client::{Certificate, SmtpConnection, TlsParameters},
        commands::{Data, Mail, Rcpt, Rset},
        extension::{ClientId, Extension, MailBodyParameter, MailParameter},
        response::Severity,
    },
};

use crate::{Error, Security, Settings, template::header_text};

/// Section 4.5.3.2 asks for no more at any step but the last.
const TIMEOUT: Duration = Duration::from_secs(5 * 60);
/// The server may have kept the mail by now, so giving up early sends it twice (section 4.5.3.2.6).
const TEXT_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// How to reach the server.
pub struct Server {
    host: String,
    port: u16,
    security: Security,
    tls: TlsParameters,
    credentials: Option<Credentials>,
}

/// What the server did with one mail, once it had accepted the sender.
pub enum Reply {
    Taken,
    NotTheAddress(Rebuff),
    /// It took the address, and not the text.
    NotTheText(String),
    /// The whole text went out, and no answer came. The server may have kept it.
    Unconfirmed(String),
}

/// How an address was not taken. That may be no fault of the address.
pub struct Rebuff {
    pub why: String,
    pub is_lasting: bool,
}

pub struct Session {
    connection: SmtpConnection,
    is_used: bool,
    is_broken: bool,
}

impl Server {
    pub fn new(settings: &Settings, password: Option<&str>) -> Result<Self, Error> {
        let wrong = |advice: &str| Err(Error::Settings(advice.into()));
        let is_loopback = settings.server.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        if settings.security == Security::None && !is_loopback {
            return wrong(
                "codes never cross a network in plain text, so security = \"none\" needs server = \"127.0.0.1\"",
            );
        }
        let credentials = match (&settings.user, password) {
            (Some(user), Some(password)) => Some(Credentials::new(user.clone(), password.into())),
            (Some(_), None) => return wrong("there is a user, but no password"),
            (None, _) => None,
        };
        let mut tls = TlsParameters::builder(settings.server.clone());
        if let Some(path) = &settings.certificates {
            let unread = |why| Error::Settings(format!("cannot read {}: {why}", path.display()));
            let pem = fs::read(path).map_err(|error| unread(error.to_string()))?;
            let authority = Certificate::from_pem(&pem).map_err(|error| unread(words(&error)))?;
            tls = tls.add_root_certificate(authority);
        }
        Ok(Self {
            host: settings.server.clone(),
            port: settings.port(),
            security: settings.security,
            tls: tls.build().map_err(|error| Error::Settings(words(&error)))?,
            credentials,
        })
    }

    pub fn connect(&self) -> Result<Session, Error> {
        let (place, client) = ((&*self.host, self.port), self.own_name().unwrap_or_default());
        let tls_at_once = (self.security == Security::Tls).then_some(&self.tls);
        let connected = SmtpConnection::connect(place, Some(TIMEOUT), &client, tls_at_once, None);
        let connection = connected.map_err(|error| failure(&error, Error::Refused))?;
        let mut session = Session { connection, is_used: false, is_broken: false };
        if self.security == Security::StartTls {
            let upgraded = session.connection.starttls(&self.tls, &client);
            upgraded.map_err(|error| failure(&error, Error::Insecure))?;
        }
        if let Some(credentials) = &self.credentials {
            let signed_in = session.connection.auth(DEFAULT_MECHANISMS, credentials);
            signed_in.map_err(|error| failure(&error, Error::SignIn))?;
        }
        Ok(session)
    }

    /// This machine's full name, or else its address on the way to the server (section 4.1.4).
    fn own_name(&self) -> Option<ClientId> {
        let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        if name.contains('.') && Address::new("postmaster", &name).is_ok() {
            return Some(ClientId::Domain(name));
        }
        let server = (&*self.host, self.port).to_socket_addrs().ok()?.next()?;
        let any: IpAddr = if server.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        // Connecting such a socket picks a route, and sends nothing.
        let socket = UdpSocket::bind((any, 0)).ok()?;
        socket.connect(server).ok()?;
        Some(match socket.local_addr().ok()?.ip() {
            IpAddr::V4(own) => ClientId::Ipv4(own),
            IpAddr::V6(own) => ClientId::Ipv6(own),
        })
    }
}

impl Session {
    /// Servers limit the mails, the errors and the idle time of a connection. So only what a new one says is final.
    pub fn is_used(&self) -> bool {
        self.is_used
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    /// Offers one mail.
    pub fn offer(&mut self, from: &Address, to: &Address, text: &[u8]) -> Result<Reply, Error> {
        // Only an address is left beyond ASCII: all else is encoded.
        let options = match text.is_ascii() {
            true => Vec::new(),
            false => vec![
                MailParameter::SmtpUtfEight,
                MailParameter::Body(MailBodyParameter::EightBitMime),
            ],
        };
        let reply = match self.begin(from, to, options)? {
            Ok(()) => self.send(text),
            Err(rebuff) => Reply::NotTheAddress(rebuff),
        };
        if !matches!(reply, Reply::Taken) {
            self.reset();
        }
        Ok(reply)
    }

    pub fn takes_any_script(&self) -> bool {
        self.connection.server_info().supports_feature(Extension::SmtpUtfEight)
    }

    /// Asks whether the server would take a mail for an address in ASCII, and sends none.
    pub fn would_take(&mut self, from: &Address, to: &Address) -> Result<bool, Error> {
        let answer = self.begin(from, to, Vec::new())?;
        self.reset();
        Ok(answer.is_ok())
    }

    fn begin(
        &mut self,
        from: &Address,
        to: &Address,
        options: Vec<MailParameter>,
    ) -> Result<Result<(), Rebuff>, Error> {
        let was_used = std::mem::replace(&mut self.is_used, true);
        if let Err(error) = self.connection.command(Mail::new(Some(from.clone()), options)) {
            self.is_broken = true;
            return Err(if was_used {
                Error::Unavailable(words(&error))
            } else {
                failure(&error, Error::Refused)
            });
        }
        let Err(error) = self.connection.command(Rcpt::new(to.clone(), vec![])) else {
            return Ok(Ok(()));
        };
        // The library drops the code of an answer that is not UTF-8. A letter by post is right whatever that was.
        let is_unreadable =
            std::error::Error::source(&error).is_some_and(|it| it.is::<Utf8Error>());
        // Section 4.5.3.1.10 has 552 taken for 452. 530 lasts only until the sender signs in (RFC 4954).
        let may_pass = matches!(error.status().map(u16::from), Some(530 | 552));
        let is_lasting = is_unreadable || (error.is_permanent() && !may_pass);
        let why = self.note(&error);
        let why =
            if is_unreadable { "the server's answer is not in ASCII or UTF-8".into() } else { why };
        Ok(Err(Rebuff { why, is_lasting }))
    }

    fn send(&mut self, text: &[u8]) -> Reply {
        match self.connection.command(Data) {
            Ok(answer) if answer.code().severity == Severity::PositiveIntermediate => {}
            // The text would be read as commands.
            Ok(answer) => {
                return Reply::NotTheText(format!("it answered DATA with {}", answer.code()));
            }
            Err(error) => return Reply::NotTheText(self.note(&error)),
        }
        self.connection.set_timeout(Some(TEXT_TIMEOUT)).ok();
        let answer = self.connection.message(text);
        self.connection.set_timeout(Some(TIMEOUT)).ok();
        match answer {
            Ok(answer) if answer.code().severity == Severity::PositiveCompletion => Reply::Taken,
            Ok(answer) => {
                self.is_broken = true;
                Reply::Unconfirmed(format!("it answered the text with {}", answer.code()))
            }
            Err(error) if error.status().is_some() => Reply::NotTheText(self.note(&error)),
            Err(error) => Reply::Unconfirmed(self.note(&error)),
        }
    }

    /// The words for an error. After one with no code, the next answer might be the rest of this one.
    fn note(&mut self, error: &smtp::Error) -> String {
        self.is_broken |= error.status().is_none();
        words(error)
    }

    pub fn close(&mut self) {
        // A server that has hung would not answer the goodbye either.
        self.connection.set_timeout(Some(Duration::from_secs(1))).ok();
        self.connection.abort();
    }

    fn reset(&mut self) {
        self.is_broken = self.is_broken || self.connection.command(Rset).is_err();
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.close();
    }
}

/// `lasting` makes the error if it is no use to try again.
fn failure(error: &smtp::Error, lasting: fn(String) -> Error) -> Error {
    let cause = std::error::Error::source(error).and_then(|it| it.downcast_ref::<std::io::Error>());
    // rustls reports a bad certificate as invalid data.
    if error.is_tls() || cause.is_some_and(|it| it.kind() == std::io::ErrorKind::InvalidData) {
        Error::Insecure(words(error))
    } else if error.is_permanent() || error.is_client() {
        lasting(words(error))
    } else {
        Error::Unavailable(words(error))
    }
}

fn words(error: &smtp::Error) -> String {
    header_text(&error.to_string())
}
