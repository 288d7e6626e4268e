# Bug 647: a mailing ignored what the desk did while it ran

2027-01-09. In force.

**How it showed.** A tester of the mail changed three members at the desk while a mailing was at its first mail. One then got a void code as their newest mail, one was invited after being revoked,
and one's live code went to the old address and cast a ballot from there. Letters that waited for the post also kept an address that the desk had changed.

**Cause.** The codes, the amendments and the cutoff were read once, and a whole chunk's letters were made before the first went. At the default rate 100,000 members take over five hours.
The folders for the post were written once too, and nothing recorded whom the mailing's folder was for.

**Fix.** The mail crate takes an `Addressee` in place of a letter. For each try it waits for its turn, connects, lets the addressee catch up, and only then has the letter made. Retries and resends go the same way.
`mail/present.rs` holds what is known:

| what | when it is read again |
|---|---|
| the register's changes | before each mail that is about to go, from [M − T servers](bug-649-an-old-roll-from-a-liar-and-a-late-server.md). Connections that wait together share one question |
| `amendments.json` | whenever the file is another |
| the members' list | never: if it is saved again the mailing stops, and the next run goes on |
| the cutoff, a correction, the end of voting, and who has voted | after a second, or ten times as long as the last answer took |

`to-post.json` now lists the members of the mailing's folder too. `issuer/post.rs` makes every such folder from its ids, and each change at the desk has the folders of its members made again.

**What we decided against.**

- Changes that are "at most a second old". A desk needs less than that to confirm a revocation, and a fast mailing sends a thousand mails meanwhile.
- Asking the servers about the one member. That tells them the voter numbers in the order of the list. They now see only the pace of a mailing.
- Beginning again by itself when the list is saved. It might read a file that is half written.
- Filling each file of letters with the next thousand. When a revoked member dropped out, a letter would move into a file that was printed already, and never be posted.

**What a tester of the fix found.** A correction during a mailing went unnoticed, since only the register says that a round is withdrawn. The mailing now stops at one.
And a reissue during a meeting rewrote every waiting letter as for one motion, by [bug 699](bug-699-a-meetings-letter-for-one-motion.md).

**Cost.** Each mail waits for one round trip to the sixth fastest server, and each server gets up to one small request for it. Mails that went before, and members with no address, cost none.
A mailing stops if four servers of nine are away for 30 s. A change of a member whose letter waits takes as long as writing that folder, and a change of their address then needs the servers.

**What is left.** Each copy of a folder has its own addresses, and its own letters for the post.
A rewrite drops a member whose row has left the list, and says so. Without `letters.secret` it takes first codes from the letters that it replaces.
`not-mailed.csv` tells what happened in its run, and is not changed later.

**Tests.** The cases `bug_647_*` in `tests/cases`.
