# Bug 812: a hall that wakes its phones at the chair's word was treated as a flood

2027-01-09. In force.

**Found** in two trials. In [one](../a-member-tries-registers.md), the last of 2,000 pages saw the ballot after 18.7 s. In [the other](../a-meetings-timeline.md), every server dropped a hall's connections at the opening.

**Cause.** An address is in debt until it brings a ballot, and a hall needs its first look at the ballot before it can bring one. Beyond 400 connections a second, debtors were left to one thread of the lowest priority.
On a machine with other work that thread hardly runs. With it stopped, page 520 of 3,000 got no answer.

**Fix.** While a vote of a series is open, no address has a budget, as in a closing period. Addresses in good standing still go first.

We kept the budget between votes and in long rounds, where a flood could otherwise fill a thin uplink for hours or weeks, and a member who is turned away has time to try again.

**Test.** `tests/cases/closing/bug_812_…`, which failed before.

**Cost.** While a meeting votes, a flood can use all of the port's threads and of the uplink.

**The failed requests behind nginx were no fault of the product.** The first trial also saw thousands of requests for the opening fail. We repeated it, and all 458 failures were on connections that had been idle for 35 to 37 s, which is nginx's `keepalive_timeout`.
The busy script had not yet seen them close. A browser tries again by itself then, and now `hall.ts` does too. On six cores of its own, the last of 2,000 pages saw the ballot 5.2 and 5.0 s after the chair's command began, and the first after 2.6 s.
