# Bug 1300: a listed sender with a small backlog lost timely ballots

2027-01-10. In force. Fixed.

**Found** by a tester of overload. With no fault, a sender on 10 Mbit/s lost 7,299 of 30,000 ballots that it was handed by the close. With 40,000 it lost none. It probably explains the losses on a crowded core that we had blamed on the lab.

**Cause.** The library told of a backlog only beyond 32,768 ballots. Below that they waited unseen, and their repeats filled the link and the processor (1430).

**Fix.** [A backlog goes by age, and a window paces the sender.](../a-senders-window.md) A backlog also stands at the close of a vote that had long been quiet, and auditors have a list that holds no seal (1420).

**Cost.** A client whose ballot waits for a second sends each server one more request, and a listed one does so each second. A listed sender's ballot that can never be decided holds the seal for a twentieth of the allowance.

**Tests.** `crates/client/tests/liars/senders.rs`, `node/backlogs.rs`, and the two timed cases of this number.

**Left.** A sender that stands still for a twentieth of the allowance, or that a server has not heard (1120, 1251), has only the closing period. The library now warns when a server refuses its bundles.
