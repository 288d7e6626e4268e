# Bug 1602: one busy server topples the rest

2027-01-10. In force. Open.

**Who found it.** [The run of 2.4 million browsers on separate servers](../browsers-on-separate-machines.md).

**How it shows.** At 5,000 members a second, with 35% at one server, the vote ran for a minute. Then the count fell to a fifth and less, at about 325,000 ballots, and we stopped the run. Two earlier runs, which other bugs had toppled in the same way, still counted next to nothing 131 and 93 s after their openings. 0.6.0 counts all 2.4 million of that load on the same machines.

| seconds from the opening; ballots begin at 32 | 27 | 37 | 47 | 67 | 77 | 87 |
|---|---|---|---|---|---|---|
| the busiest server: connections a second | 1,847 | 3,555 | 5,198 | 8,107 | 6,078 | 4,522 |
| its packets in, thousands a second | 45 | 82 | 117 | 100 | 87 | 91 |
| the fifth busiest: connections a second | 356 | 508 | 996 | 1,960 | 3,082 | 4,003 |
| its packets in | 10 | 20 | 35 | 54 | 69 | 105 |

With members spread evenly it ran well for five minutes. Three servers then fell silent, and the early work began. Within 30 s the six others' packets had risen from 37,000 a second to between 88,000 and 131,000, and the board stopped at 1.6 million ballots.

**Cause, as far as we know it.** Three things add up.

1. A page that presumes nothing connects when its link is opened. The busiest server would need 53,000 files to keep those connections for 30 s, and had 20,000. So its members made a second handshake at the review, where 0.6.0's made their only one.
2. These machines' tunnels carry about 100,000 packets a second, and drop the rest. The busiest server reached that as ballots began. Its members then called other servers, each with a backup connection and the kernel's repeats, and filled those in turn.
3. The board's packets are dropped with the members'. With no receipts every page calls every server, so the load stays.

The lab's browsers have also become harsher since 0.6.0's, and more like Chromium: they send probes and a backup connection. We did not separate that from the rest.

**Not tried.** None of these has been built, since the run came too late.

- A server that is short of files or time answers the opening and names a server with room, where the page then stays.
- A page connects once, at the review, if one static file can prove the opening. That needs no nonce if the review's look-up confirms it, but shows the blank ballot of an ended round, which is bug 1304.
- A ballot that a server says it holds is not sent to others while no server gives any receipt. The closing rules must allow that first.
- The early work yields to a port that is overloaded. It took a fifth of each server's two cores during the collapse.
- The same run with 65,536 files, which these machines do not allow.

**No test shows it.** One host has no link to fill. A rig that limits each node's packets would be the test.
