# Bug 879: a mail server that asked for a login sent good addresses to the post

2027-01-09. In force. Fixed in part.

A tester of the repairs had a server answer `530 SMTP authentication is required.` for addresses outside the sender's domain. Ten members got letters, and `mail` exited with 0. **0.4.0 got this right,** and our rewrite of who is blamed for a refusal had dropped its rule.

**The fix.** 530 is a refusal that may pass, like a full mailbox. The mail is put off, the command exits with 4, and nobody is sent to the post for it.
We first ended the mailing at any 530, as 0.4.0 did. A tester of that fix had a server answer so for one address, and every mailing then stopped at that member. We then let other addresses decide, and the next tester's server took a second domain of its own, so that 20 of 40 went to the post again. Both wrong guesses treated 530 as lasting.
A third tester then forgot the login altogether, waited 71 s, and was told to check the port. If the other addresses are all refused too, the mailing now ends at once, as it did in 0.4.0.

**The cost.** An address that a server refuses with 530 for good gets no letter. `not-mailed.csv` names it in every run.
The same tester saw that the words which [842](bug-842-a-sender-who-is-shut-in.md) looks for were missed in square brackets and before a full stop. They are now found there.

**What is left.** A closed relay that gives neither a code nor the word "relay" can still send one or two domains of such a list to the post. Those members get letters.

**The test** is `tests/cases/mail/bug_879_*`. All three of its refusals fail without the fix. Three more cases have the lone address, the second domain and the forgotten login.

**A closed relay with several domains of its own** (2027-01-10) answered `550 5.7.1 Relaying denied`, and took an address at its second domain, so the refused address was blamed. Now a refusal with the word "relay" is blamed on the address only if the server takes some address at each other domain that it is asked about. Otherwise the mail is put off.
We first let that word alone decide. But Exim can say it of one dead domain too, and a test rightly wants those members to get letters. The next form asked only the sample of witnesses, which in the case's list missed the second refused domain. So the list's first eight domains are now asked too.

**Left.** A closed relay still sends members to the post if it never says "relay", or if they are all at one outside domain. It then behaves just as it would for a dead domain. No test shows that.
