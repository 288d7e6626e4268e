# Bug 743: a meeting's page took 34 s to say that it was cut off

2027-01-09. In force.

This is what [bug 386](bug-386-a-page-that-could-not-hear.md) left. It is mended in part.

**The cause.** An answer counted for 30 s, whatever happened to later requests.

**The fix.** Once requests to M − T servers have failed, with no answer from any in between, the earlier answers lapse. So a phone that has lost its Wi-Fi says so within about 4 s. T liars cannot cause that.

**What stays.** A network that drops packets with no error looks like servers that hold a request, which they do for 20 s. We weighed these, and built neither:

| | why not |
|---|---|
| A probe every 5 s | An idle page would make twice the requests that nodes are sized for, on one more connection. |
| Holds that end in turn, so that an answer is due every 5 s | A liar, or a node of 0.4.0, that answers late would raise false warnings in the whole hall. |

**The tests.** "A page whose requests all fail" and `known_issue_743`, in `watch.test.ts`. The fix costs nothing.
