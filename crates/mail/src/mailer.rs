//! Making a mail of a letter, and offering it at the agreed rate.

use std::{
    collections::HashSet,
    thread,
    time::{Duration, Instant, SystemTime},
};

use lettre::{
    Address, Message,
    message::{
        Mailbox,
        header::{ContentTransferEncoding, ContentType, HeaderName, HeaderValue},
    },
};
use parking_lot::Mutex;

use crate::{
    Error, Fate, Letter, Outbox, Settings, ShouldStop, Template,
    session::{Rebuff, Reply, Server, Session},
    template::header_text,
    witnesses::{MAX_DOMAINS, Witnesses, by_other_domain},
};

/// So many other members' addresses are not all bad by chance.
const ENOUGH_WITNESSES: usize = 8;
const ENOUGH_DOMAINS: usize = 3;
const STOP_POLL: Duration = Duration::from_millis(100);

/// What became of one try. If any other member's would end the same way, that is an [`Error`].
pub(crate) enum Answer {
    Taken,
    AddressRefused(String),
    AddressDeferred(String),
    /// Nothing shows whether this refusal of an address is about the member or about the sender.
    Unexplained(String),
    TextRefused(String),
    /// The server may have kept the mail.
    Unconfirmed(String),
}

impl Answer {
    /// A second mail might be a copy, and none might leave the member without a code. A letter is right either way.
    pub(crate) fn unclear() -> Self {
        Self::AddressRefused(
            "the server may have taken it, but its answer was neither yes nor no".into(),
        )
    }
}

/// A sender of mail through one server.
pub struct Mailer {
    server: Server,
    from: Mailbox,
    reply_to: Option<Mailbox>,
    gap: Duration,
    next_turn: Mutex<Instant>,
    pub(crate) witnesses: Mutex<Witnesses>,
    pub(crate) connections: u8,
    pub(crate) pauses: Vec<Duration>,
}

impl Mailer {
    /// Checks the settings, and makes no connection yet.
    pub fn new(settings: &Settings, password: Option<&str>) -> Result<Self, Error> {
        let from = own_mailbox(&settings.from)?;
        Ok(Self {
            server: Server::new(settings, password)?,
            witnesses: Mutex::default(),
            from,
            reply_to: settings.reply_to.as_deref().map(own_mailbox).transpose()?,
            gap: Duration::from_secs(60) / settings.per_minute(),
            next_turn: Mutex::new(Instant::now()),
            connections: settings.connections(),
            pauses: [1, 10, 60].map(Duration::from_secs).into(),
        })
    }

    /// Sets how long a run waits before each new try, after a temporary refusal or a lost connection.
    pub fn with_pauses(self, pauses: Vec<Duration>) -> Self {
        Self { pauses, ..self }
    }

    /// Connects and signs in, and sends nothing.
    pub fn check(&self) -> Result<(), Error> {
        self.connect().map(drop)
    }

    pub(crate) fn connect(&self) -> Result<Session, Error> {
        self.server.connect()
    }

    /// Names some members' addresses from all over the list. If the server refuses a mail, these show whether it would
    /// take any. They are sent nothing for that.
    pub fn compare_with<'a>(&self, addresses: impl IntoIterator<Item = &'a str>) {
        let usable = addresses.into_iter().filter_map(|it| recipient(it).ok());
        self.witnesses.lock().untried = usable.filter(|it| it.user().is_ascii()).collect();
    }

    /// Takes all the addresses of a list, whose domains tell a closed relay from one dead domain.
    pub fn note_domains<'a>(&self, addresses: impl IntoIterator<Item = &'a str>) {
        let mut seen = HashSet::new();
        let firsts = addresses.into_iter().filter(|it| seen.insert(it.rsplit('@').next()));
        let usable = firsts.filter_map(|it| recipient(it).ok()).filter(|it| it.user().is_ascii());
        self.witnesses.lock().by_domain = usable.take(MAX_DOMAINS).collect();
    }

    pub(crate) fn note_taken(&self, letter: &Letter) {
        if let Some(address) = recipient(&letter.address).ok().filter(|it| it.user().is_ascii()) {
            self.witnesses.lock().note_taken(address);
        }
    }

    /// Tries once to send one letter, for somebody who is waiting, whatever was sent before. It waits for no turn.
    pub fn send_one(
        &self,
        template: &Template,
        letter: &Letter,
        outbox: Option<&Outbox>,
    ) -> Result<Fate, Error> {
        Ok(match self.offer(&mut None, template, letter, outbox, &|| false)? {
            Answer::Taken => Fate::Sent,
            Answer::AddressRefused(why) => Fate::ForPost(why),
            Answer::AddressDeferred(why)
            | Answer::Unexplained(why)
            | Answer::TextRefused(why)
            | Answer::Unconfirmed(why) => Fate::Deferred(why),
        })
    }

    /// Offers a letter in this session, or in a new one, and records it if it is taken.
    pub(crate) fn offer(
        &self,
        session: &mut Option<Session>,
        template: &Template,
        letter: &Letter,
        outbox: Option<&Outbox>,
        should_stop: ShouldStop<'_>,
    ) -> Result<Answer, Error> {
        let to = match recipient(&letter.address) {
            Ok(to) => to,
            Err(answer) => return Ok(answer),
        };
        let text = self.compose(template, letter, &to)?;
        outbox.map(Outbox::reserve).transpose()?;
        let mut open = session.take().map_or_else(|| self.connect(), Ok)?;
        let was_used = open.is_used();
        let answer = if text.is_ascii() || open.takes_any_script() {
            match open.offer(&self.from.email, &to, &text)? {
                Reply::Taken => {
                    outbox.map(|outbox| outbox.note(letter)).transpose()?;
                    self.note_taken(letter);
                    Answer::Taken
                }
                Reply::NotTheAddress(rebuff) => {
                    self.judge(&mut open, was_used, &to, rebuff, should_stop)?
                }
                Reply::NotTheText(why) => Answer::TextRefused(why),
                Reply::Unclear => {
                    outbox.map(|outbox| outbox.note_unclear(letter)).transpose()?;
                    Answer::unclear()
                }
                Reply::Unconfirmed(why) => Answer::Unconfirmed(format!(
                    "the server may have taken it, but did not say so ({why})"
                )),
            }
        } else {
            Answer::AddressRefused("the server takes only ASCII addresses".into())
        };
        *session = Some(open).filter(|open| !open.is_broken());
        Ok(answer)
    }

    /// Blames an address only if the server takes another member's in its place.
    fn judge(
        &self,
        session: &mut Session,
        was_used: bool,
        refused: &Address,
        Rebuff { why, is_lasting }: Rebuff,
        should_stop: ShouldStop<'_>,
    ) -> Result<Answer, Error> {
        let witnesses = self.witnesses.lock().about(refused, &self.from.email);
        let from = &self.from.email;
        let at_home = self.witnesses.lock().at_home(refused, from);
        let by_domain = self.witnesses.lock().by_domain.clone();
        let mut is_taken = |address| match was_used {
            // The refusal may be for a limit of this connection, which a new one would not show.
            true if !session.is_broken() && session.would_take(from, address)? => Ok(true),
            true => Err(Error::Unavailable(why.clone())),
            false => self.would_take(session, address),
        };
        // A code may stand in brackets, as in qmail's (#5.7.1), and a word at the end of a sentence.
        let words = || why.split([' ', '(', '#', ')', '[', ']']).map(|it| it.trim_end_matches('.'));
        let has_code = |codes: &[&str]| words().any(|word| codes.contains(&word));
        let is_unknown = has_code(&["5.1.1", "5.1.2"]);
        let is_not_relayed = !is_unknown
            && words().any(|it| it.to_lowercase().starts_with("relay") && !it.contains(['@', '.']));
        let mut fallen = 0;
        for witness in &witnesses {
            wait(Duration::ZERO, should_stop)?;
            // A quota that refills may let one address through by chance.
            if is_taken(&witness.address)? && (!is_lasting || is_taken(&witness.address)?) {
                // A closed relay takes mail for its own domains. Unlike one dead domain, it refuses others too.
                let mut is_closed = false;
                if is_not_relayed {
                    let known = witnesses.iter().map(|it| &it.address).chain(&by_domain);
                    for addresses in by_other_domain(known, refused) {
                        let mut takes_any = false;
                        for address in addresses {
                            takes_any = takes_any || is_taken(address)?;
                        }
                        is_closed = !takes_any;
                        if is_closed {
                            break;
                        }
                    }
                }
                // If addresses that it took before are refused too, this witness may be one that a quota spares.
                return Ok(if is_lasting && fallen < 2 && !is_closed {
                    Answer::AddressRefused(why)
                } else {
                    Answer::AddressDeferred(why)
                });
            }
            fallen += u32::from(witness.is_proven);
        }
        // No address like it is taken. RFC 3463's codes for an unknown mailbox or domain are the only evidence left.
        // Where most members are at the sender's domain, the few outside it may well all be bad.
        if fallen == 0 && (is_unknown || at_home.len() >= witnesses.len()) {
            let domains = HashSet::<_>::from_iter(
                witnesses.iter().map(|it| it.address.domain()).chain([refused.domain()]),
            );
            // Every code of class 7 is about policy, and none about a mailbox. Exim's closed relay has no code.
            let is_policy = is_not_relayed || words().any(|word| word.starts_with("5.7."));
            let is_shut_in = domains.len() >= ENOUGH_DOMAINS || is_policy || has_code(&["5.4.5"]);
            for address in &at_home {
                if is_taken(address)? {
                    return Ok(match is_lasting && (is_unknown || !is_shut_in) {
                        true => Answer::AddressRefused(why),
                        false => Answer::AddressDeferred(why),
                    });
                }
            }
        }
        if witnesses.len() >= ENOUGH_WITNESSES {
            // No wait helps a sender who has not signed in.
            let is_refused = is_lasting || has_code(&["530"]);
            return Err(if is_refused { Error::Refused(why) } else { Error::Unavailable(why) });
        }
        Ok(if is_lasting && is_unknown {
            Answer::AddressRefused(why)
        } else {
            Answer::Unexplained(why)
        })
    }

    /// Asks in a new session if this one has ended.
    fn would_take(&self, session: &mut Session, address: &Address) -> Result<bool, Error> {
        if !session.is_broken() {
            let answer = session.would_take(&self.from.email, address);
            if matches!(answer, Ok(true)) || !session.is_broken() {
                return answer;
            }
        }
        session.close();
        *session = self.connect()?;
        session.would_take(&self.from.email, address)
    }

    /// Waits until the rate allows one more mail. Turns that nobody used are not saved up, so no burst follows a pause.
    pub fn wait_for_turn(&self, should_stop: ShouldStop<'_>) -> Result<(), Error> {
        let mut next_turn = self.next_turn.lock();
        let turn = Instant::now().max(*next_turn);
        *next_turn = turn + self.gap;
        drop(next_turn);
        wait(turn.saturating_duration_since(Instant::now()), should_stop)
    }

    fn compose(
        &self,
        template: &Template,
        letter: &Letter,
        to: &Address,
    ) -> Result<Vec<u8>, Error> {
        let unmade = |error: lettre::error::Error| Error::Template(error.to_string());
        let (subject, body) = template.render(&letter.values)?;
        let name = Some(header_text(&letter.name)).filter(|name| !name.is_empty());
        let unique = blake3::hash(format!("{:?} {to} {body}", SystemTime::now()).as_bytes());
        let envelope = lettre::address::Envelope::new(None, vec![to.clone()]).map_err(unmade)?;
        let mut message = Message::builder()
            .envelope(envelope)
            .from(self.from.clone())
            .to(Mailbox::new(name, to.clone()))
            .subject(subject)
            .message_id(Some(format!("<{:.32}@{}>", unique.to_hex(), self.from.email.domain())))
            // An automatic reply could quote the code to whoever reads the sender's mailbox.
            .raw_header(HeaderValue::new(
                HeaderName::new_from_ascii_str("Auto-Submitted"),
                "auto-generated".into(),
            ))
            .header(ContentType::TEXT_PLAIN)
            .header(ContentTransferEncoding::QuotedPrintable);
        if let Some(reply_to) = &self.reply_to {
            message = message.reply_to(reply_to.clone());
        }
        Ok(message.body(body).map_err(unmade)?.formatted())
    }
}

pub(crate) fn wait(time: Duration, should_stop: ShouldStop<'_>) -> Result<(), Error> {
    let end = Instant::now() + time;
    while !should_stop() {
        match end.saturating_duration_since(Instant::now()) {
            Duration::ZERO => return Ok(()),
            left => thread::sleep(left.min(STOP_POLL)),
        }
    }
    Err(Error::Stopped)
}

/// A cell's address, or the answer for one that no server need be asked about.
pub(crate) fn recipient(cell: &str) -> Result<Address, Answer> {
    let why = if cell.trim().is_empty() { "no email address" } else { "not an email address" };
    crate::recipient::parse(cell).ok_or_else(|| Answer::AddressRefused(why.into()))
}

fn own_mailbox(text: &str) -> Result<Mailbox, Error> {
    let mailbox = text.parse::<Mailbox>().ok().filter(|it| it.email.to_string().is_ascii());
    mailbox.ok_or_else(|| {
        Error::Settings(format!("write {text:?} like \"Returning Officer <vote@example.org>\""))
    })
}
