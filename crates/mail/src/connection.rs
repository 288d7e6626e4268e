//! The bytes to and from the mail server.
//!
//! Only a reply's three digits decide anything. Its text may be in any encoding, and SMTP libraries that fail on that
//! lose the digits too, which leaves a mail that was taken to be sent again.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::Arc,
    time::Duration,
};

use rustls::{ClientConfig, ClientConnection, StreamOwned, pki_types::ServerName};

use crate::template::header_text;

/// RFC 5321 asks for no more at any step but the last (section 4.5.3.2).
const TIMEOUT: Duration = Duration::from_secs(5 * 60);
/// A server that waits for TLS never greets. Those that delay their greeting on purpose take seconds.
const GREETING_TIMEOUT: Duration = Duration::from_secs(60);
/// The server may have kept the mail by now, so giving up early sends it twice (section 4.5.3.2.6).
const TEXT_TIMEOUT: Duration = Duration::from_secs(10 * 60);
/// Each of a name's addresses gets a short try first, so that a dead one holds up no other.
const CONNECT_TIMEOUTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];
const MAX_REPLY_BYTES: u64 = 1 << 16;

trait Stream: Read + Write + Send {}

impl<S: Read + Write + Send> Stream for S {}

pub struct Connection {
    socket: TcpStream,
    stream: BufReader<Box<dyn Stream>>,
    /// Whether the next bytes might not be the answer to the next command.
    pub is_broken: bool,
}

pub struct Reply {
    /// There is none if the server spoke no SMTP, or contradicted itself.
    pub code: Option<u16>,
    /// Each without its code.
    pub lines: Vec<String>,
}

impl Reply {
    /// The code's first digit: 2 is yes, 3 is go on, 4 is not now, and 5 is no.
    pub fn class(&self) -> Option<u16> {
        self.code.map(|code| code / 100)
    }

    pub fn words(&self) -> String {
        let code = self.code.map_or("no code:".into(), |code| code.to_string());
        header_text(&format!("{code} {}", self.lines.join(" ")))
    }
}

impl Connection {
    pub fn open(addresses: &[SocketAddr]) -> io::Result<Self> {
        let mut failure = io::Error::other("its name has no address");
        for timeout in CONNECT_TIMEOUTS {
            for address in addresses {
                match TcpStream::connect_timeout(address, timeout) {
                    Ok(socket) => return Self::over(socket),
                    Err(error) => failure = error,
                }
            }
        }
        Err(failure)
    }

    fn over(socket: TcpStream) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        let stream: Box<dyn Stream> = Box::new(socket.try_clone()?);
        Ok(Self { socket, stream: BufReader::new(stream), is_broken: false })
    }

    /// Whatever has come in plain text and is still unread is dropped: anybody on the way could have put it there.
    pub fn encrypt(&mut self, tls: Arc<ClientConfig>, name: ServerName<'static>) -> io::Result<()> {
        let (mut client, mut socket) =
            (ClientConnection::new(tls, name).map_err(io::Error::other)?, self.socket.try_clone()?);
        self.is_broken = true;
        while client.is_handshaking() {
            client.complete_io(&mut socket)?;
        }
        self.stream = BufReader::new(Box::new(StreamOwned::new(client, socket)));
        self.is_broken = false;
        Ok(())
    }

    pub fn local_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn greeting(&mut self) -> io::Result<Reply> {
        self.socket.set_read_timeout(Some(GREETING_TIMEOUT))?;
        let reply = self.read();
        self.socket.set_read_timeout(Some(TIMEOUT)).and(reply)
    }

    pub fn command(&mut self, line: &str) -> io::Result<Reply> {
        self.write(format!("{line}\r\n").as_bytes())?;
        self.read()
    }

    /// Sends a mail's text, after the server has said to go on.
    pub fn text(&mut self, text: &[u8]) -> io::Result<Reply> {
        let mut stuffed = Vec::with_capacity(text.len() + 16);
        for line in text.split_inclusive(|&byte| byte == b'\n') {
            stuffed.extend(line.starts_with(b".").then_some(b'.'));
            stuffed.extend(line);
        }
        stuffed.extend(if text.ends_with(b"\r\n") { &b".\r\n"[..] } else { b"\r\n.\r\n" });
        self.socket.set_read_timeout(Some(TEXT_TIMEOUT)).ok();
        let reply = self.write(&stuffed).and_then(|()| self.read());
        self.socket.set_read_timeout(Some(TIMEOUT)).ok();
        reply
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let stream = self.stream.get_mut();
        let written = stream.write_all(bytes).and_then(|()| stream.flush());
        self.is_broken |= written.is_err();
        written
    }

    /// Fails only if not one word has come.
    pub fn read(&mut self) -> io::Result<Reply> {
        let (reply, end) = read_reply(&mut self.stream);
        self.is_broken |= end.is_err() || reply.code.is_none() || !self.stream.buffer().is_empty();
        match end {
            Err(error) if reply.lines.is_empty() => Err(error),
            _ => Ok(reply),
        }
    }

    pub fn close(&mut self) {
        // A server that has hung would not answer the goodbye either.
        let patience = Some(Duration::from_secs(1));
        if self
            .socket
            .set_read_timeout(patience)
            .and(self.socket.set_write_timeout(patience))
            .is_ok()
        {
            self.command("QUIT").ok();
        }
        self.socket.shutdown(std::net::Shutdown::Both).ok();
        self.is_broken = true;
    }
}

/// As much of a reply as came, and whether that was all of it.
fn read_reply(stream: &mut impl BufRead) -> (Reply, io::Result<()>) {
    let (mut stream, mut reply) =
        (stream.take(MAX_REPLY_BYTES), Reply { code: None, lines: Vec::new() });
    loop {
        let mut bytes = Vec::new();
        let read = stream.read_until(b'\n', &mut bytes);
        let line = String::from_utf8_lossy(bytes.trim_ascii());
        let mut is_last = false;
        if let Some((code, rest)) = split_code(&line) {
            let agrees = reply.lines.is_empty() || reply.class() == Some(code / 100);
            reply.code = agrees.then_some(reply.code.unwrap_or(code));
            reply.lines.push(rest.trim_start_matches(['-', ' ']).into());
            is_last = !rest.starts_with('-');
        } else if !line.is_empty() {
            // Within a reply, this is text that had a line break of its own.
            is_last = reply.lines.is_empty();
            reply.lines.push(line.into());
        }
        match read {
            Err(error) => return (reply, Err(error)),
            Ok(_) if !bytes.ends_with(b"\n") => {
                return (reply, Err(io::Error::other("the server has closed the connection")));
            }
            Ok(_) if is_last => return (reply, Ok(())),
            Ok(_) => {}
        }
    }
}

fn split_code(line: &str) -> Option<(u16, &str)> {
    let (code, rest) = line.split_at_checked(3)?;
    let is_code =
        code.bytes().all(|byte| byte.is_ascii_digit()) && !rest.starts_with(char::is_numeric);
    Some((code.parse().ok().filter(|_| is_code)?, rest))
}

#[cfg(test)]
#[test]
fn an_address_that_drops_packets_holds_up_the_next_for_seconds_only() {
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [full, open] = listeners.each_ref().map(|listener| listener.local_addr().unwrap());
    // The kernel drops packets once the backlog is full. It goes on holding callers that have hung up.
    while TcpStream::connect_timeout(&full, Duration::from_secs(1)).is_ok() {}
    let began = std::time::Instant::now();
    let connection = Connection::open(&[full, open]).unwrap();
    assert_eq!(connection.socket.peer_addr().unwrap(), open);
    assert!(began.elapsed() < Duration::from_secs(45));
}
