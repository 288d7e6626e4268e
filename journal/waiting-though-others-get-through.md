# Waiting for members who are cut off, though others get through

2027-01-10. In force. It changes who is missing, and the price, of [waiting-for-members](waiting-for-members.md). The rest of that stands.

**The problem.** The first count left four ways to lose a timely ballot, and we had called them limits without trying a fix.

| loss | cause |
|---|---|
| A hall, or three members in ten, are cut off while the others vote | Whoever got through cancelled one who was silent |
| The slower half of a group that comes back | Each who came back counted twice: as no longer silent, and as getting through |
| A hall of ten that is cut off for half an hour, which 0.5.0 saved | Each member bought a minute |
| Three members or fewer, members of whom no server has heard, and `parmix submit` | See the last section |

One lost ballot voids the vote, and a delay within the allowance does not. So each choice below goes to the delay.

## Options

| option | result |
|---|---|
| Drop `through` altogether | On paper. It is the shortest rule, but on a large roll a page renews at one server. A liar that stops relaying for a sixteenth of the open pages would then cause a calm of 30 s, and move the cutoff. That breaks P22 |
| Drop it from the cutoff on | **Built.** By then a liar's pages have cast or left at honest servers, so whoever is still silent is cut off or gone. Before the cutoff `through` still decides whether a calm is due |
| The same, with abandonment fixed at one in 16 | On paper. In the test with two pages in ten abandoned, each 6 s has 12 silent and explains 9. That vote would have waited 13 minutes |
| Allow twice the vote's own rate, from one in 16 to one in 2 | Built first, as the mean over the rest of the vote. **It lost ballots (bug 1013).** The independent tester cut off three members in ten, and killed every node 21 s later. All open pages were then silent for a moment, the rate looked eight times as high, the first group was explained and forgotten, and 64 timely ballots had no receipt |
| The same, from the best quarter of the spells of 6 s | **Built.** An outage spoils two spells, so it cannot explain another. The test with two in ten abandoned still seals at once, and a cut of three in ten holds the seal |
| Keep a group for good unless it comes back | The old rule for a group of which over half gave up. An outage in the morning then costs the whole allowance at night |
| Give a group up once others have got through, at half the earlier rate | On paper. After an outage at the peak, that rate may never come again |
| Give one up for every 16 inputs, once the group has had what it buys | **Built.** Inputs are final, so liars cannot feign them. A trickle of 1% at 111 members a second needs 132 minutes to outnumber 550 |

Those who come back now count as having finished beside their group, which covers the pages that are abandoned during an outage. The `awaited` state is gone.
A silent member keeps the counts of those who finished beside them, so memory grows with the silent alone.

**The price** is a twentieth of the allowance, with no cap of a minute. Ten members buy 31.5 minutes, where they bought 7, and 23 can use the whole allowance, where it took 93. A stranger's flood always could.

## What it costs

- If over one in 16 of those who were cut off give up for good, the seal waits for them: 4.5 minutes each beyond that and three. Before, it took half of the group. A phone that was locked in the outage looks the same, and its ballot is saved if it is unlocked in time.
- By Poisson's law, a healthy vote with one page in fifty abandoned waits for nobody's sake about once in 500, at the worst rate of one to three members a second. We did not measure that.
- An outage of most members that began 60 minutes before the close is waited for until 30 minutes after it, if many others vote meanwhile. Before, it was 90.

## What has no fix

A page that is cut off sends what an abandoned page sends: nothing. So a rule sees only how many fall silent, and when.
A healthy vote with one page in fifty abandoned must be sealed within 2 s, and three silent phones must not hold a vote (789). Any cut that gives the same counts is therefore sealed over too: three members, or about an eighth of a busy vote.
A member who has sent nothing, as with `parmix submit`, gives the counts of an abstainer. It sends the ballot the moment that it could send a presence, so a presence would add nothing.

## Tests that changed

| old test | successor |
|---|---|
| `a_silent_group_holds_nothing_if_as_many_get_through_after_it` | It pinned the first loss. `a_hall_that_is_cut_off_holds_the_seal_though_many_more_get_through_from_elsewhere` asks the opposite, and `liars_who_stop_relaying_…` keeps what `through` is for |
| `…_if_only_a_third_of_the_group_is_back_…` | The same, and with 35 of 60 back. The count is of the new rule |
| `an_outage_of_most_members_is_seen_…` | The same, and with three in ten cut off |
| `…each_further_one_buys_a_minute_at_most` | `…buys_a_twentieth_of_the_allowance`, with five members for ten, since the simulation plays every second |

The four mutations of the count were written again, and each is caught.
