# Sending the codes by mail

2027-01-08. In force, but for [whose fault a refusal is](whose-fault-a-refusal-is.md).

**The problem.** An officer had to hand every code to an outside mail merge, and had no way to remind only those who had not voted.

**Whose fault is a refusal?** The plain rule is that a 5xx answer to a recipient means a bad address. But servers put off most refusals until they hear a recipient, so a used-up quota
would put the rest of the roll on the list for the post.

| option | verdict |
|---|---|
| Go by the enhanced status code, such as 5.1.1 | Not built. A server need not send one. |
| Stop after so many refusals in a row | Not built for addresses. A second run meets only the refused ones, all in a row, and would never get past them. |
| After a refusal, offer an address that the server took before, and then reset | Chosen. It costs one round trip for each refusal, and sends nothing. |

That probe has a gap. Until one mail has gone, the good address is the sender's own, which a server takes even if it relays nothing. So an answer with the word "relay" also stops the run.
A server that says this in other words puts everyone on the list for the post. No harm lasts, since refusals are never recorded, and the next run asks again.
A refusal of the text has no such probe. It defers that mail, and fifty in a row stop the run.
Both rules at first stopped runs that could have ended: see [the review](review-of-the-office.md).

**Resuming.** The outbox is a file of 16-byte hashes, each synced after the server has said yes. It needs no checksum: a damaged hash matches nothing, so that mail goes twice.
Recording first would have missed members. A position in the list would have been smaller, but wrong as soon as somebody sorts the list or mends an address.
Each hash takes in the member's keyed rank, so once the desk's key is forgotten the file cannot show who needed a reminder.

**A reminder voids no letter.** The code in force is worked out again: a first code from the letters' secret, and a later one from the issuer's seed and the request on the board.
Reissuing for each reminder would have needed no letters' secret, but would have voided posted letters and used up the allowance. After `parmix forget`, a reminder goes without the first code.

**The server for the tests** is Debian's Exim, unpacked and not installed. Installing a mail server starts a service and can replace the machine's own. Exim looks up its user by name, which
`nss_wrapper` answers from two scratch files. At first it tried to deliver by running `/usr/sbin/exim4`, which was not there. Now it only queues, and a test runs the queue when it wants to read.

**Measured,** once: Exim took 100,000 mails in 64 s, over eight connections with STARTTLS and a password. Both sides shared three cores of a busy machine, with the spool and the outbox in memory.
That is `crates/mail` alone, and does not count Exim's delivery to mailboxes. A provider's limit will be far lower, so nothing was tuned.

    TMPDIR=/dev/shm cargo test --workspace --test sending -- --ignored --nocapture

**Not done.** Bounces that come later are not read, and nothing warns of many members behind one address.
