# Bug 212: a link that a mail program had touched was refused

2027-01-08. In force. Fixed.

**How it showed.** A mailer put `?utm_source=mail` after the link, or `%20` where it wrapped the line. All 72 characters were there, and `parmix submit` and the ballot page both refused it.

**The cause.** The reader took all that followed the last `#`, less any punctuation at its end. Each further kind of damage would have needed a rule of its own.

**The fix.** The credential has a check of five bytes, so the reader need not know what was added. It undoes escapes, makes wide letters and typeset dashes plain, drops all that is not base64url,
and tries every 72 characters in a row. A text has 8,192 bytes at most, so a wrong place passes with a chance of under one in ten million, and then gives a key that is on no roll.
A text with two different credentials is refused, since either could be somebody else's. A code gets the same treatment of wide letters, and of a Turkish keyboard's two I's.

**What is still refused.** A link that has lost a character or its case. Nothing can bring those back.

**Test.** `vectors/links.json`, which the library and the page both read.
