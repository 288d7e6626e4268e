# Bug 1387: a node said that it was ready when it was not

2027-01-10. In force. Fixed.

**Found** by a tester of the operator's tools, in five ways.

| the node was ready | cause | now |
|---|---|---|
| restored onto a disk too full for the roll | Asking its peers counted as having fetched | It is unready while T + 1 servers take part in anything whose files it lacks, or run a board that it has yet to join. |
| with a clock ten minutes wrong between two votes | Only a live round compared clocks | The comparison in the news is a trouble. A slow answer no longer counts as a difference, and T liars are not enough. |
| with an unreadable `proposal.json`, which kept every proposal out | The error was passed over | It is a trouble, and so are a register that has stopped and a finished round that cannot be served, each with its error. |
| restored after two years, with no record | An expired register was in neither list of the news | Each register that is not among the recent proposals is named as an earlier one. |
| after a `restore` that was killed and run again | The mark was written after the key | It comes first. |

**The common cause.** Ready meant that no known trouble was seen. It now also rests on what the peers name.

**Cost.** A node is unready for the moment between hearing of a proposal that T + 1 servers have approved and storing it.

**Tests.** `tests/cases/*/bug_1387_*`.
