# Bug 908: a reply in Latin-1 sent every mail twice

2027-01-10. In force. Fixed.

`lettre` reads a reply into a `String`, so one byte that is not UTF-8 fails it, and the code is lost with the text. A mail that was taken then counted as unconfirmed. Six members had 24 mails after two runs.
[Bug 656](bug-656-one-refusal-stopped-a-mailing.md) had met this for refusals, and guessed that an unreadable answer is a no.

Guessing that it is a yes after the text would lose the mail of everyone whose refusal has an accent. The library's blocking connection takes no stream of ours, so we could not clean the bytes first.
We now read replies ourselves, over rustls with the same verifier. `lettre` still builds the messages. That is 181 lines in `connection.rs`.

Only the three digits decide. A reply counts even if it is cut short, has bare line feeds, or is followed by more. If the answer to a text is neither yes nor no, the outbox notes that, no run sends it again, and the member gets a letter by post.
Only a connection that ends with no byte of an answer can still cause a second mail, as RFC 5321 intends.

Owning the connection also mended three smaller faults: each of a name's addresses gets 2 s before any gets longer, a server that offers only OAuth is named as such, and so is a certificate that lacks `CA:FALSE`.

Tests: `crates/mail/tests/sending/replies.rs`, with fifteen replies. The tests against Exim are unchanged.
