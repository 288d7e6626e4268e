//! One conversation with the mail server, by RFC 5321.

use std::{
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::Arc,
};

use base64::{Engine, engine::general_purpose::STANDARD};
use lettre::Address;
use rustls::{
    ClientConfig,
    pki_types::{CertificateDer, ServerName, pem::PemObject},
};
use rustls_platform_verifier::Verifier;

use crate::{
    Error, Security, Settings,
    connection::{self, Connection},
    template::header_text,
};

/// How to reach the server.
pub struct Server {
    host: String,
    port: u16,
    security: Security,
    tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
    /// The user and the password.
    credentials: Option<(String, String)>,
}

/// What the server did with one mail, once it had accepted the sender.
pub enum Reply {
    Taken,
    NotTheAddress(Rebuff),
    /// It took the address, and not the text.
    NotTheText(String),
    /// The whole text went out, and no answer came. The server may have kept it.
    Unconfirmed(String),
    /// The whole text went out, and the answer was neither yes nor no. Another try would be answered alike.
    Unclear,
}

/// How an address was not taken. That may be no fault of the address.
pub struct Rebuff {
    pub why: String,
    pub is_lasting: bool,
}

pub struct Session {
    connection: Connection,
    /// The lines of the answer to EHLO, in capitals.
    extensions: Vec<String>,
    is_used: bool,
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
            (Some(user), Some(password)) => Some((user.clone(), password.into())),
            (Some(_), None) => return wrong("there is a user, but no password"),
            (None, _) => None,
        };
        let tls = (settings.security != Security::None).then(|| tls(settings));
        Ok(Self {
            host: settings.server.clone(),
            port: settings.port(),
            security: settings.security(),
            tls: tls.transpose().map_err(|why| Error::Settings(header_text(&why.to_string())))?,
            credentials,
        })
    }

    pub fn connect(&self) -> Result<Session, Error> {
        let addresses = (&*self.host, self.port).to_socket_addrs().map_err(lost)?;
        let connection = Connection::open(&Vec::from_iter(addresses)).map_err(lost)?;
        let mut session = Session { connection, extensions: Vec::new(), is_used: false };
        if self.security == Security::Tls {
            self.encrypt(&mut session)?;
        }
        let greeting = session.connection.greeting().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut if self.security != Security::Tls => {
                io::Error::other("it sends no greeting. If it speaks TLS from the first byte, set security = \"tls\"")
            }
            _ => error,
        });
        expect(2, greeting, Error::Refused)?;
        session.greet()?;
        if self.security == Security::StartTls {
            if session.extension("STARTTLS").is_none() {
                return Err(Error::Insecure("it does not offer STARTTLS".into()));
            }
            expect(2, session.connection.command("STARTTLS"), Error::Insecure)?;
            self.encrypt(&mut session)?;
            session.greet()?;
        }
        if let Some((user, password)) = &self.credentials {
            session.sign_in(user, password)?;
        }
        Ok(session)
    }

    fn encrypt(&self, session: &mut Session) -> Result<(), Error> {
        let (config, name) = self.tls.clone().ok_or(Error::Insecure("TLS is not set up".into()))?;
        session.connection.encrypt(config, name).map_err(lost)
    }
}

fn tls(
    settings: &Settings,
) -> Result<(Arc<ClientConfig>, ServerName<'static>), Box<dyn std::error::Error>> {
    let mut authorities = Vec::new();
    if let Some(path) = &settings.certificates {
        let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
        authorities = read.map_err(|why| format!("cannot read {}: {why}", path.display()))?;
    }
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = Verifier::new_with_extra_roots(authorities, provider.clone())?;
    // rustls calls every verifier but its own dangerous. This one checks as that does, with the system's authorities.
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    Ok((config.into(), settings.server.clone().try_into()?))
}

impl Session {
    fn greet(&mut self) -> Result<(), Error> {
        // This machine's full name, or else its address (section 4.1.4).
        let name = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let own = match self.connection.local_address().map_err(lost)?.ip() {
            _ if name.contains('.') && Address::new("postmaster", &name).is_ok() => name,
            IpAddr::V4(address) => format!("[{address}]"),
            IpAddr::V6(address) => format!("[IPv6:{address}]"),
        };
        let reply = expect(2, self.connection.command(&format!("EHLO {own}")), Error::Refused)?;
        self.extensions = reply.lines.iter().skip(1).map(|line| line.to_uppercase()).collect();
        Ok(())
    }

    /// An extension's parameters, if the server offers it.
    fn extension(&self, name: &str) -> Option<Vec<&str>> {
        self.extensions.iter().find_map(|line| {
            let mut words = line.split([' ', '=']);
            (words.next() == Some(name)).then(|| words.collect())
        })
    }

    fn sign_in(&mut self, user: &str, password: &str) -> Result<(), Error> {
        let offered = self.extension("AUTH").unwrap_or_default();
        let steps = if offered.contains(&"PLAIN") {
            vec![(format!("AUTH PLAIN {}", STANDARD.encode(format!("\0{user}\0{password}"))), 2)]
        } else if offered.contains(&"LOGIN") {
            vec![
                ("AUTH LOGIN".into(), 3),
                (STANDARD.encode(user), 3),
                (STANDARD.encode(password), 2),
            ]
        } else {
            return Err(Error::Settings(format!(
                "the server's ways to sign in are {offered:?}, and parmix knows only a password, by PLAIN or LOGIN. It has \
                 no OAuth. Use a relay that takes a password, or leave `user` out if the server needs none"
            )));
        };
        for (line, class) in steps {
            expect(class, self.connection.command(&line), Error::SignIn)?;
        }
        Ok(())
    }

    /// Servers limit the mails, the errors and the idle time of a connection. So only what a new one says is final.
    pub fn is_used(&self) -> bool {
        self.is_used
    }

    pub fn is_broken(&self) -> bool {
        self.connection.is_broken
    }

    /// Offers one mail.
    pub fn offer(&mut self, from: &Address, to: &Address, text: &[u8]) -> Result<Reply, Error> {
        // Only an address is left beyond ASCII: all else is encoded.
        let options = if text.is_ascii() { "" } else { " SMTPUTF8 BODY=8BITMIME" };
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
        self.extension("SMTPUTF8").is_some()
    }

    /// Asks whether the server would take a mail for an address in ASCII, and sends none.
    pub fn would_take(&mut self, from: &Address, to: &Address) -> Result<bool, Error> {
        let answer = self.begin(from, to, "")?;
        self.reset();
        Ok(answer.is_ok())
    }

    fn begin(
        &mut self,
        from: &Address,
        to: &Address,
        options: &str,
    ) -> Result<Result<(), Rebuff>, Error> {
        let was_used = std::mem::replace(&mut self.is_used, true);
        let lasting = if was_used { Error::Unavailable } else { Error::Refused };
        expect(2, self.connection.command(&format!("MAIL FROM:<{from}>{options}")), lasting)
            .inspect_err(|_| self.connection.is_broken = true)?;
        Ok(match self.connection.command(&format!("RCPT TO:<{to}>")) {
            Ok(reply) if reply.class() == Some(2) => Ok(()),
            Ok(reply) => {
                // Section 4.5.3.1.10 has 552 taken for 452. 530 lasts only until the sender signs in (RFC 4954).
                let is_lasting = reply.class() == Some(5) && !matches!(reply.code, Some(530 | 552));
                Err(Rebuff { why: reply.words(), is_lasting })
            }
            Err(error) => Err(Rebuff { why: error.to_string(), is_lasting: false }),
        })
    }

    fn send(&mut self, text: &[u8]) -> Reply {
        match self.connection.command("DATA") {
            Ok(reply) if reply.class() == Some(3) => {}
            Ok(reply) => {
                // A yes here is the answer to an earlier command.
                self.connection.is_broken |= reply.class() == Some(2);
                return Reply::NotTheText(reply.words());
            }
            Err(error) => return Reply::NotTheText(error.to_string()),
        }
        match self.connection.text(text) {
            Ok(reply) if reply.class() == Some(2) => Reply::Taken,
            Ok(reply) if matches!(reply.class(), Some(4 | 5)) => Reply::NotTheText(reply.words()),
            Ok(_) => {
                self.connection.is_broken = true;
                Reply::Unclear
            }
            Err(error) => Reply::Unconfirmed(error.to_string()),
        }
    }

    pub fn close(&mut self) {
        self.connection.close();
    }

    fn reset(&mut self) {
        if !self.is_broken() && expect(2, self.connection.command("RSET"), Error::Refused).is_err()
        {
            self.connection.is_broken = true;
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.close();
    }
}

/// Fails unless the reply is of this `class`. `lasting` makes the error if it is no use to try again.
fn expect(
    class: u16,
    reply: io::Result<connection::Reply>,
    lasting: fn(String) -> Error,
) -> Result<connection::Reply, Error> {
    let reply = reply.map_err(lost)?;
    match reply.class() {
        Some(found) if found == class => Ok(reply),
        Some(5) => Err(lasting(reply.words())),
        _ => Err(Error::Unavailable(reply.words())),
    }
}

fn lost(error: io::Error) -> Error {
    let why = header_text(&error.to_string());
    match error.kind() {
        // rustls reports a bad certificate as invalid data.
        io::ErrorKind::InvalidData if why.contains("CaUsedAsEndEntity") => Error::Insecure(
            format!("{why}; a server's own certificate needs basicConstraints=CA:FALSE"),
        ),
        io::ErrorKind::InvalidData if why.contains("not valid for name") => {
            Error::Insecure(format!("{why}; set `server` to a name that its certificate bears"))
        }
        io::ErrorKind::InvalidData if why.contains("peer certificate") => Error::Insecure(format!(
            "{why}; if your own authority signed it, name the authority's file in `certificates`"
        )),
        io::ErrorKind::InvalidData => Error::Insecure(why),
        io::ErrorKind::WouldBlock => Error::Unavailable("it does not answer".into()),
        _ => Error::Unavailable(why),
    }
}
