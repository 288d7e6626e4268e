# Making the documents agree

2027-01-09. In force.

A reader of release 0.4.0 found 34 places where two documents differ, 16 statements that the journal contradicts, and four promises that were reworded after runs had broken them.
Our rule was that the stronger promise holds, unless it cannot be kept.

## Promises that have their old words again

| promise | what had been added or dropped | what follows |
|---|---|---|
| P8 | "nodes up to 40 ms apart", an exception for extensions, and no word of floods | It is missed. Bugs 55, 94, 132 and 832 say where |
| P22 | a list of causes, and a bound on delay | The causes now describe how to check it. Bugs 789 and 829 break it. The fixes of 682 and 753 each add a cause |
| P61 | "A replaced round is gone" | A reader tried it on real nodes. The round is unlisted, its secret is destroyed and its status says "withdrawn". **Its files and its address stay** until an operator removes them |

The files stay on purpose: a member with an old page must be told that the round is withdrawn (bug 596), and nothing is deleted but by a command that names it.

## Where the stronger statement was made true

- The seal with faults had three limits: "a few seconds", 10 s and 15 s. The checker now allows 10 s. Its 15 s also served as the time in which servers agree on an extension, which is another thing, and stays.
- The specification told a verifier to decide nothing unless the version was 3, so one that followed it checked no record of this release. Both verifiers were right. It also had the width of a batch number, the manifest's fields and the proof of an opening wrong.

## Where it cannot be kept, and the text now says what holds

| statement | why not |
|---|---|
| Nobody links a ballot, however many inputs they hold | Whoever knows all other ballots of a tally can subtract them (bug 60) |
| Three servers cannot link, and cannot withhold the result | With both witnesses, which is five dishonest nodes, a round must choose one: `strict_secrecy` |
| Nothing is taken after the cutoff | Nodes have no common clock. The limit is 1 s and their error |
| Every receipted plaintext is output | A short constituency's own answers would name their voters |
| Every track has two phases | One batch has nobody to be dealt out to, and T + 1 shuffles already hide it |
| Memory does not grow with the inputs | A node must know each input's slot and randomness to refuse copies. Indexes on disk fell behind at 12 million |
| One desk cannot void another's new code | A member who loses two letters needs just that. A named request is carried out once |
| Every honest node serves the record | Not one whose disk cannot hold it |
| Changes in the console take two people | It can tell only accounts apart |
| Only authenticated time is approved | A node cannot inspect every kind of time source, so an operator may vouch for one |

The README's figures now say which are single runs, and give the slow receipts and the largest node beside the good times.
