# Presence: what a page sends, and how the close is judged

2027-01-10. In force.

**The problem.** A server guessed from TCP probes whether its members were cut off. It saw nothing behind a proxy ([682](bugs/bug-682-an-outage-between-members-and-servers.md)), took three idle connections for a hall ([789](bugs/bug-789-three-silent-phones.md)), and took a hall with a new address for one that was gone ([876](bugs/bug-876-a-halls-new-address.md)).
Only a page knows that its member is about to cast. So the page now says so, signed with its credential. [The specification](../docs/spec-closing.md#presence) has the servers' rule. This entry is about the page, the port and the judges.

## Choices in the page

| question | chosen | what else we weighed |
|---|---|---|
| After Cast | Presence stops, and servers count a ballot as a sign of life | Renewing until the receipt, as first planned. In an overload that adds up to one handshake a second to each page's own retries, which are what makes a port collapse. In an outage it competes with the ballot for Chromium's six connections. And a page that casts into an outage is rightly silent |
| After a failure | The next server after 1, 2, 4 and then 5 s | Once a second, for the same reason |
| Which clock dates it | The device's if one server bears it out, and else that of T + 1 | The furthest ahead, by which a ballot hurries: one liar could then collect presences that are dated at the close. The earliest of T + 1: one liar could make them all stale |
| Connections | A large roll's presence waits for the review's look-up, and takes its connection. A small roll keeps the T + 1 that asked for the opening | Sending it beside the look-up, which costs every member one more handshake. Both now cost T + 2, as before, counted on the wire from Chromium |
| `parmix submit` | None | It signs and casts in one go, so a presence would arrive only if the ballot does |

**Who pays.** A request costs its address half a unit, and an address is a debtor from 8. A hall of 500 that renews every 5 s would be one within a second, and lose its kept connections.
So an authentic presence clears the address's debt. We first meant to pay for each presence that is news. But one member can sign as many as they like, and could then flood in good standing. A member's presence now pays once in 2 s, and earns no credit.

**Waiting does not move the close.** The page used to take every extension for a new close, and relaxed its schedule until then. With steps of 5 s it would have been slow for a part of each.
It now hurries until the seal, and says that the servers wait. One flaw is left: a page that is loaded during waiting, after an extension by hand that it never saw, names the first close as the one that has passed.

**Chromium after a silent outage ([721](bugs/bug-721-a-meetings-period-after-an-outage.md)).** The page is unchanged, and still needs 5.25 s with no liar and 8 s or more with three. The servers' calm now grows with the outage.
`line.test.ts` checks, for every length of outage up to 400 s, every three liars, two kernels and periods of 2, 5 and 10 s, that the next packet comes within it.

## The judges

Neither judge asks the code what waiting is: each has the odd millisecond from the specification. Two rules had to give, since the design does.

- A ballot that is cast during waiting, in a further outage, is no longer owed a place. One that had a healthy half period is, as before.
- An outage, a pause or a cut before the close excuses a late seal if as long again, up to 30 s, reaches past the middle of the period. And after more than T faults in turn, the checker allows a seal 17 s late in place of an extension of two periods.

A reader who had not written them found three more places looser than before, and those are repaired: one busy server excused a late seal, so did a node that had merely been down earlier, and four rehearsals asked for no whole period after the outage.

Others are new or tighter. The lab's judge refuses waiting past the allowance. A `cut-members` excuses nothing for those whom it does not cut, and no loss at all if it ends two periods before the allowance.
The checker wants waiting to end within the calm, a period and 15 s of the outage, where the ladder could add half of the time already waited.

## Measured

Debug builds, one run each, on four cores that other tests shared. The host's load was 65 to 306. There were nine servers and two witnesses, but four and one for the halls.

| what failed | timely ballots counted | the seal |
|---|---|---|
| all members, from 10 minutes before the close to 10 after (`checker/play members-cut-off-for-twenty-minutes`) | 3,840 of 3,840 | 140 s after the outage |
| all members for 15 s, with and without nginx | 300 of 300 | a cutoff 33 s after it |
| the same for 5 minutes, with and without a pause of all nodes | 300 of 300 | a cutoff 43 s after it |
| the same for 73 s, with a restart of every server | 300 of 300 | a cutoff 40 s after it |
| the network of six pages in Chromium, until 8 s after the cutoff | 6 of 6 | 42 s after it |
| all nodes for 52 s, with one page in Chromium and a period of 5 s (721) | 1 of 1 | 35 s after it |
| five of eleven nodes for 10 s | 250 of 250 | within the test's bound |
| nothing, with one page in fifty abandoned, on a small roll and a large one | 250 of 250 | within 2 s of the scheduled cutoff, less the time for which the host gave no core |
| a hall's address changes (876) | all | 8 s after the chair's close, where it was over 300 |

**The long outage missed two of the checker's bounds,** though it lost nothing. The 3,600 pages that had waited came back together, each going round all servers, and made 143 connections a member.
Half had their receipt 111 s after the outage, and the last after 135 s. The nodes and the browsers shared the four cores, so we cannot say how much of that is the host's. It looks like the ports' collapse under retries, which is open.
In that time nodes also called themselves ready while their height stood still for over 8 s. We did not trace that.
Also, a large roll's wait rests on the few pages that were at the review: about 30 here, at six members a second. At two a second they would have bought about 7 minutes.

**What the old cases found.** `parmix extend` rounded a time down if it would pass for waiting. So it accepted a millisecond past `latest_cutoff`, and called an extension certain that had come too late. It now rounds up, and that test is unchanged.

## Deleted

`net/roll_call.rs` and `net/missed.rs` (453 lines), their wiring in the port (45), the file `outage`, and the checker's ladder. A node passes over an `outage` that 0.5.0 left.
In their place came `http/presence.rs` (75 lines), and 130 in the page. `net/tcp_info.rs` stays, since the door reads its backlog with it. `?keep` stays, since it saves the ballot a handshake.

| test | now |
|---|---|
| those in `roll_call.rs` and `missed.rs` | gone with the mechanism. The cases of 682 and 875 on real processes are unchanged, and two more play nginx and a hall in Chromium |
| `bug_682_a_lone_ballot_…`, an expected failure | **not mended.** No server ever hears of its two members, so they are like two who abstain. That is the stated limit. `bug_682_members_whom_no_server_ever_heard_…` plays the same outage, and wants them told the truth |
| `bug_789_three_silent_phones_…`, `timed/bug_876_…` | unchanged, and must pass. They send no presence, so `bug_789_neither_strangers_…` plays both with it, and with forgeries and replays |
| `bug_753_a_chairs_open_vote_…` | must pass. It would have waited five minutes for the chair's vote, so the chair now closes after the other's cutoff. It also wants the whole window, and a ballot counted |
| the two `known_issue_721` in `line.test.ts` | one test against the calm, as above. They asked the page for 5 s, which it still misses |
| `bug_753_a_round_that_must_wait_…` | `extend` no longer prints a command for the other round. The case wants it named, and its cutoff moved by the servers |
| `ports_that_turn_callers_away_at_the_close_…` | it failed, since words that are a moment late now move no cutoff. Its crowd comes 2 s into the period, and the seal must be at least that late |
| `bug_684_…` | it failed for the same reason. It now reads from the kernel when each server last dropped a caller, and wants the seal a whole period after that at T + 1 of them. In eight plays that was 0.5 to 5.5 s past the cutoff |
| four rehearsals that named a rung (`attacks/outage.rs`) | they name a range of waiting, which begins a period after the outage. After an extension by hand it reaches 40 s, where the rung was at 20, for the longer calm |
| `outlasted` in `rehearsals/closing.rs` | a step of waiting for a rung, and still no ballot refused |
| the checker's two tests of the ladder, and its check of the first rung | one of the base, and `waiting_ends_once_pages_have_had_time_to_come_back` |
| the checker's two checks that an outage moves the cutoff | they want a whole clean period before the seal, since a word may now rest on a later one |
| `servers.test.ts`, on hiding an extension | its extension is of 2 ms and not 1, which now means waiting |
| `generator.test.ts` | its round has an allowance and a large roll, so it holds the lab's presence against Chromium's too |
