# A sender's window, and a backlog by age

2027-01-10. In force.

It replaces the count of 32,768 in [bug 1120](bugs/bug-1120-a-senders-own-backlog.md).

**The problem.** [Bug 1300](bugs/bug-1300-a-small-backlog.md): a sender that was behind told nobody unless it had over 32,768 ballots, and each waiting ballot repeated itself to every server. On 10 Mbit/s a ballot cost 2.7 kB.

## Whose ballots are timely

| option | why or why not |
|---|---|
| A backlog whenever any ballot has no outcome | Nine requests for each lull, and every late ballot holds the seal |
| Only ballots handed over by the manifest's close | The client hears of no extension, late opening or chair's close |
| **The notice dates the oldest ballot, and each server holds that against its own close** | One more header. A notice without it counts, so other programs go on working |

The date is given twice, by the sender's clock and as an age, and the server takes the earlier. A clock may be fast, and a notice may stand in a queue. Times that servers have told are not used, since a liar could then make late ballots timely.

A backlog begins when a ballot cannot leave at once, or has waited a second. That happens in healthy votes too, so a backlog only puts the end of a server's span off, until a second after it. Its end means that every timely ballot has an outcome.
We first asked for half a period more. On a crowded host, receipts that took 7 s then made the seal 3 s late, with nothing left to wait for.

## What leaves when

| option | why or why not |
|---|---|
| A smaller fixed limit on ballots under way | 80,000 a second need 32,768, and 1 Mbit/s needs about 100 |
| A queue for each server, with first copies ahead | Each waiting ballot still runs its timers, which is what starved the sender. Those at a deaf server wait for a hedge |
| **A window for each server, and one line before them all** | A waiting ballot has no timer, and goes to whichever server has room |

The window follows the time that a server takes to acknowledge, as TCP's does. A copy that is acknowledged and never answered costs twice what it gained, or a liar that swallows ballots would draw the whole line.
A window alone is not enough: at half a link's rate, hedges fill the link, and the delay that they cause sets off more. So a repeat also waits for 1.5 times what *its own* server's requests take. A liar can so delay only copies to itself.
No lost request holds anything back for more than a quarter of the closing period, or 4 s.

| 25,000 or 30,000 ballots, on a busy host | before | now |
|---|---|---|
| 10 Mbit/s: lost | 2,416 of 25,000 | none |
| 10 Mbit/s: bytes a ballot | 2,700 | 472 |
| a core shared with five busy programs: lost | 3,973 of 16,219 | none of 21,863 |
| the sender's memory there | 1.3 to 1.9 GB | 0.4 GB |

Each is one run. We have not measured what each part gains alone, nor the rate of a sender on many cores.

**Readers.** The guide had auditors listed in `bundles_from`, from where any of them could hold the seal. They now have `readers_from`.
