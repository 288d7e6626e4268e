//! A server that keeps every mail, and answers with bytes that no real one could be made to send.

use std::{
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, atomic::AtomicUsize},
    thread,
};

use super::*;

/// Each step's reply, and the number of texts that it has kept.
struct Scripted {
    at_each_step: &'static [u8],
    after_the_text: Vec<u8>,
    kept: AtomicUsize,
}

impl Scripted {
    fn talk(&self, mut stream: &TcpStream) -> std::io::Result<()> {
        let mut lines = BufReader::new(stream).lines();
        stream.write_all(&[b"220", self.at_each_step].concat())?;
        while let Some(line) = lines.next().transpose()? {
            if line != "DATA" {
                stream.write_all(&[b"250", self.at_each_step].concat())?;
                continue;
            }
            stream.write_all(&[b"354", self.at_each_step].concat())?;
            while lines.next().transpose()?.is_some_and(|line| line != ".") {}
            self.kept.fetch_add(1, SeqCst);
            stream.write_all(&self.after_the_text)?;
            if !self.after_the_text.ends_with(b"\n") {
                break;
            }
        }
        Ok(())
    }
}

/// How many mails three members get from two runs, and the second run's summary.
fn two_runs(at_each_step: &'static [u8], after_the_text: &[u8]) -> (usize, Summary) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, folder) = (listener.local_addr().unwrap().port(), tempfile::tempdir().unwrap());
    let server =
        Arc::new(Scripted { at_each_step, after_the_text: after_the_text.into(), kept: 0.into() });
    let serving = server.clone();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let server = serving.clone();
            thread::spawn(move || server.talk(&stream));
        }
    });
    let plain = Settings {
        server: "127.0.0.1".into(),
        security: Security::None,
        user: None,
        ..settings_at(port, folder.path())
    };
    let run = || {
        let outbox = Outbox::open(&folder.path().join("outbox")).unwrap();
        mailer(&plain).send_all(&template(), &outbox, members(3), &|| false, |_, _| ()).unwrap()
    };
    run();
    let second = run();
    (server.kept.load(SeqCst), second)
}

#[test]
fn a_yes_counts_whatever_bytes_follow_its_code() {
    let endless = [&b"250 "[..], &[b'x'; 100_000], b"\r\n"].concat();
    for reply in [
        &b"250 Nachricht \xfcbernommen\r\n"[..],
        b"250-\xff\xfe\r\n251 \0\r\n",
        b"250\n",
        b"250OK\r\n",
        b"\r\n250 Queued\r\n",
        b"250 Queued\nas 17\r\n",
        b"250-Queued\nas 17\r\n250 Thanks\r\n",
        b"250 Queued\r\n250 Queued\r\n",
        b"250-Queued",
        &endless,
    ] {
        let outcome = two_runs(b" Gr\xfc\xdf Gott\r\n", reply);
        let expected = (3, Summary { sent_before: 3, ..Summary::default() });
        assert_eq!(outcome, expected, "{:.60}", reply.escape_ascii().to_string());
    }
}

#[test]
fn an_answer_that_is_neither_yes_nor_no_gives_a_letter_by_post_and_no_second_mail() {
    for reply in [
        &b"Queued\r\n"[..],
        b"\xff\xfe2\x005\x000\x00\n",
        b"354 More\r\n",
        b"250-Yes\r\n550 No\r\n",
        b"25",
    ] {
        let expected = (3, Summary { for_post: 3, ..Summary::default() });
        assert_eq!(two_runs(b" OK\r\n", reply), expected, "{}", reply.escape_ascii());
    }
}
