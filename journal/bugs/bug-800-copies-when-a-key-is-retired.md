# Bug 800: how many copies there are when a key is retired

2027-01-09. Replaced by [witnesses-keep-the-record](../witnesses-keep-the-record.md). The bug is fixed. What is called open below was so then.

A key is retired once M − T servers say that they hold the record. If T of them lie, M − 2T honest disks have it: three of nine. We looked for a way to raise that, and changed no rule.

- **A higher threshold** lets T silent servers keep every secret alive. That trades a certain loss of secrecy for an unlikely loss of a blob.
- **A wait after the threshold** brings back a clock, and proves no further copy.

What can be done is to keep single losses from adding up. The other honest nodes go on copying after the retirement. A server now [fetches again](bug-689-with-mirror-false-a-server-never-fetches.md) what it signed for, and [is unready](bug-688-in-a-meeting-a-restored-node-copies.md) until it has that.
So a blob is lost only if every honest disk that has it fails before another node has copied it. That limit stays.

**No threshold does better.** Say that k words retire the key. T silent servers must not keep the secrets alive, so k ≤ M − T. T false words leave k − T true copies, so at most M − 2T. A proof of possession does not help, since a liar can give it and then delete its copy.
With M = 2T + 1 that is one disk, which P27 does not allow for. `known_issue_800` shows it, as an expected failure.
