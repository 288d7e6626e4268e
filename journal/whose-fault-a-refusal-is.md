# Whose fault a mail server's refusal is

2027-01-09. In force. It replaces the probe in [sending mail](sending-mail.md).

**The problem.** No answer about one member may end a mailing, and no answer about the sender may blame a member. Servers give both after RCPT, in any words.
The old rule asked about the sender's own address and looked for the word "relay". It failed in both directions: bugs [656](bugs/bug-656-one-refusal-stopped-a-mailing.md) and [657](bugs/bug-657-a-quota-blamed-the-members.md).

**The rule.** Whatever happens to a recipient, be it a refusal, a hang-up or an unreadable answer, other members' addresses are offered in its place, and then reset.

| what the server does with them | verdict |
|---|---|
| takes one | the member's. For a lasting refusal it must take it twice, since a quota that refills lets one through |
| takes one, after refusing two that it once took | put off. That one may be in a domain that a quota spares |
| takes none of eight or more | the sender's. The run stops |
| takes none of fewer | put off, unless the code is 5.1.1 or 5.1.2. Fifty in a row stop the run |

The witnesses are the two latest addresses of each of eight domains that were taken in any run, and 32 from all over the list. Without the latter, a list that begins with a dead domain would never get past it.
The refused address's own domain is asked first, and the sender's speaks for no other. Only a new connection's refusal is final, since servers limit the mails and errors on each.

**Our first version broke lists that are mostly at the sender's own domain,** as a tester of the fix found. One dead domain was then all the witnesses, and stopped the run, and a lone bad address had none.
So if no outside address was ever taken, and most of the sample is at home or the code is 5.1.1 or 5.1.2, members at home are asked last. If one is taken, the run goes on. The address is then blamed, unless three domains are refused or the answer is one of [policy](bugs/bug-842-a-sender-who-is-shut-in.md), which put it off.
In such a list a quota with no code that is spent before the first mail can send one or two domains to the post. Nothing tells it from their death.

**What we decided against.** Going on until something is taken: with a wrong relay that is days of refusals for a large roll. Our own SMTP client: lettre drops the code of an answer that is not UTF-8,
but a letter by post is right for that member whatever the code was, and the next run asks again.

**Checked against RFC 5321, from what we know of its text.** The timeouts are those of 4.5.3.2. EHLO gives the machine's name or address, where it gave 127.0.0.1. DATA must be answered with 3xx, and the text with 2xx. 552 for a recipient counts as 452.
A domain with accents goes in its ASCII form, and witnesses are in ASCII.

**Cost.** A refused address takes six more round trips, where it took two. A quota that counts recipients counts the witnesses. A server that hangs holds a mailing, its *Stop*, or a clerk's resend for five or ten minutes.

**Limits.** If the commonest domain that was taken is one that a quota spares, and is not the sender's, members of rare domains can still be blamed. They get letters, and the next run asks again.
Members of a domain that dies after two of them were mailed are put off in every run, until their addresses are emptied.

**Tests.** `crates/mail/tests/sending`, against Exim. The case `bug_656_every_member_ends_with_their_code_whatever_the_server_does` plays all faults at once from a seed, with a kill and nine changes at the desk.
