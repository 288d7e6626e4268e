# Bug 842: a closed relay sent good addresses to the post

2027-01-09. In force.

A tester of the repairs mailed a list that was mostly at the sender's domain, through a server that let nothing out. The ten members at two providers got letters, and the command ended with 0. **Our second repair of bug 656 caused this.**

**The cause.** With so few outside domains, nothing that the server does tells a closed relay from their death. The last evidence was two codes, and real quotas use others.

**The fix.** Every code of RFC 3463's class for policy puts the mail off, and so does the word "relay", since Exim gives no code. We tell faults apart by words only here, and only in favour of trying again.
A tester of this fix found that it missed a code in brackets, as qmail writes it. A quota with no code can still send one or two domains of such a list to the post. Those members get letters.

**The test.** `tests/cases/mail/bug_842_a_sender_who_is_shut_in_blames_no_address.py`.
