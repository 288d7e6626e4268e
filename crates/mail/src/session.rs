//! One connection to the mail server, and whose fault it is when a mail does not go.

use std::{fs, net::IpAddr, time::Duration};

use lettre::{
    Address,
    transport::smtp::{
        self,
        authentication::{Credentials, DEFAULT_MECHANISMS},
        client::{Certificate, SmtpConnection, TlsParameters},
        commands::{Data, Mail, Rcpt, Rset},
        extension::{ClientId, Extension, MailBodyParameter, MailParameter},
    },
};

use crate::{Error, Security, Settings, template::header_text};

const TIMEOUT: Duration = Duration::from_secs(60);

/// How to reach the server.
pub struct Server {
    host: String,
    port: u16,
    security: Security,
    tls: TlsParameters,
    credentials: Option<Credentials>,
}

/// What the server said to one mail. If it would say the same to any other, that is an [`Error`].
pub enum Answer {
    Taken,
    AddressRefused(String),
    AddressDeferred(String),
    /// It took the address, and then refused the text.
    TextRefused(String),
}

pub struct Session(SmtpConnection);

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
        let (place, client) = ((&*self.host, self.port), ClientId::default());
        let tls_at_once = (self.security == Security::Tls).then_some(&self.tls);
        let connected = SmtpConnection::connect(place, Some(TIMEOUT), &client, tls_at_once, None);
        let mut session = Session(connected.map_err(|error| failure(&error, Error::Refused))?);
        if self.security == Security::StartTls {
            let upgraded = session.0.starttls(&self.tls, &client);
            upgraded.map_err(|error| failure(&error, Error::Insecure))?;
        }
        if let Some(credentials) = &self.credentials {
            let signed_in = session.0.auth(DEFAULT_MECHANISMS, credentials);
            signed_in.map_err(|error| failure(&error, Error::SignIn))?;
        }
        Ok(session)
    }
}

impl Session {
    /// Offers one mail. `good` is an address that the server should take, and gets no mail.
    pub fn offer(
        &mut self,
        from: &Address,
        to: &Address,
        text: &[u8],
        good: &Address,
    ) -> Result<Answer, Error> {
        let refused = |error| failure(&error, Error::Refused);
        let mut options = Vec::new();
        // Only an address is left beyond ASCII: all else is encoded.
        if !text.is_ascii() {
            if !self.0.server_info().supports_feature(Extension::SmtpUtfEight) {
                return Ok(Answer::AddressRefused("the server takes only ASCII addresses".into()));
            }
            options.push(MailParameter::SmtpUtfEight);
            options.push(MailParameter::Body(MailBodyParameter::EightBitMime));
        }
        self.0.command(Mail::new(Some(from.clone()), options)).map_err(refused)?;
        if let Err(error) = self.0.command(Rcpt::new(to.clone(), vec![])) {
            return self.judge_refusal(error, (good != to).then_some(good)).map_err(refused);
        }
        match self.0.command(Data).and_then(|_| self.0.message(text)) {
            Ok(_) => Ok(Answer::Taken),
            Err(error) if error.status().is_some() => {
                self.0.command(Rset).map_err(|_| Error::Unavailable(words(&error)))?;
                Ok(Answer::TextRefused(words(&error)))
            }
            Err(error) => Err(refused(error)),
        }
    }

    /// Servers put off most refusals until they hear a recipient, also those that are about the sender or a quota.
    /// So an address is blamed only if the server takes a good one in its place.
    fn judge_refusal(
        &mut self,
        error: smtp::Error,
        good: Option<&Address>,
    ) -> Result<Answer, smtp::Error> {
        let why = words(&error);
        // A server that will not relay for this sender still takes addresses of its own domain.
        let lower_case = why.to_lowercase();
        let says = |word| lower_case.split(' ').any(|said| said == word);
        // X.1.1 is "no such mailbox" (RFC 3463), which Postfix may word as "unknown in relay recipient table".
        let is_of_relaying =
            (says("relay") || says("relaying")) && !(says("5.1.1") || says("4.1.1"));
        // 421 closes the connection, and 530 asks the sender to sign in.
        if is_of_relaying || matches!(error.status().map(u16::from), None | Some(421 | 530)) {
            return Err(error);
        }
        if let Some(good) = good {
            self.0.command(Rcpt::new(good.clone(), vec![]))?;
        }
        self.0.command(Rset)?;
        Ok(if error.is_permanent() {
            Answer::AddressRefused(why)
        } else {
            Answer::AddressDeferred(why)
        })
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // A server that has hung would not answer the goodbye either.
        self.0.set_timeout(Some(Duration::from_secs(1))).ok();
        self.0.abort();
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
