# Bug 743: a meeting's page took 34 s to say that it was cut off

2027-01-09. In force.

This is what [bug 386](bug-386-a-page-that-could-not-hear.md) left.

**The cause.** An answer counted for 30 s, whatever happened to later requests.

**The fix.** Once requests to M − T servers have failed, with no answer from any in between, the earlier answers lapse. So a phone that has lost its Wi-Fi says so within about 4 s. T liars cannot cause that.

A network that drops packets with no error looks like servers that hold a request, which they do for 20 s. So the page now names how long each is held, and its T + 1 requests end in turn. An answer is then due every 5 s, with no more requests than before.

We had first put that idea aside, since a liar who answers late would raise false warnings in a whole hall. So an overdue answer only makes the page ask the other servers, and it counts as cut off if none answers in 3 s. A probe every 5 s would have doubled an idle page's requests.

The page now says so within 14 s, or 19 s with T = 1. The shortest vote lasts 20 s by default.

**The tests.** "A page whose requests all fail", "a page whose network falls silent" and "three servers that answer late", in `watch.test.ts`.

**The cost.** T more requests for each load, since the first holds are shorter. A server that holds a request too long costs one more.
