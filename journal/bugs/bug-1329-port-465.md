# Bug 1329: mail hung on port 465

2027-01-10. In force. Fixed.

**Found** by a tester of the mail. With `port = 465` and no `security`, it was silent for 301 s, and then blamed the server. A certificate for another name got the advice to name its authority.

**Cause.** The server waited for TLS, and the client for a greeting. One piece of advice served every failure of TLS.

**Fix.** Port 465 means TLS (RFC 8314). On another port a greeting is awaited for a minute, and the error names `security`. Each failure of a certificate has its own advice.

**Cost.** STARTTLS on port 465 no longer works, nor a server that takes over a minute to greet.

**Tests.** The case `bug_1329_*`. `nothing_is_sent_without_a_checked_certificate` reads the advice.
