# Modelling the closing period

2027-01-08. In force.

**The problem.** The drain had a model too, and still lost ballots. `Drain.tla` began with a ballot that an honest server had *accepted*, and every loss came before that: in the port, in a cut, or in a client that paused.
So [the new model](../models/Closing.tla) begins with the member, and has the outage, the overload and the client's duty in it.

**The choice of time.** The old models had no clock, and could not say "two periods before the allowance ends". This one has ticks of half a period. In each tick any nodes may be down or overloaded, and the liars may send
heartbeats or not. A tick ends only when the honest nodes can do no more by themselves, which is the assumption that half a period covers a receipt. Liars owe nothing.

| configuration | what it shows | states |
|---|---|---|
| `outages` | with a liar, and any faults that end two periods before the top, the ballot is counted | 563,747 |
| `outages-after-an-extension-by-hand` | the same, with the allowance afresh | 226,470 |
| `endless-outages` | no seal before the top loses it, the cutoff stays within the allowance, and the round ends | 436,519 |
| `a-liar`, `a-dead-node`, `three-liars-of-nine`, `no-allowance` | T faults move nothing, and the seal comes in the cutoff's own tick | 41 to 165 |

Each of these must fail, and does:

| without | what goes wrong |
|---|---|
| words; or with only T of them | a liar, a witness and the first servers back from an outage seal the board |
| the whole period | a server that has just come back has no old ballot undecided, and says that it was well |
| decided ballots | a liar sends heartbeats and withholds votes, so everybody has a quorum and nothing is final |
| no overload | the ballot never got past the port |
| reaching every server | the client talks only to the liar |
| a fresh allowance | bug 192 |
| each next rung | servers that return at different times have signed different rungs, and no majority forms |
| the voters' clocks | a lying leader backdates a block |
| patience | servers consent before the words arrive, and a calm vote extends itself |
| the end of the allowance | after an outage past the top, no server was well and no rung is ahead, so the board never seals |

The last one is a rule that the design did not state. Allowance is left only while the top is ahead of the *clock*, and not only of the cutoff.

**A wrong first model.** It let any undecided ballot spoil a server's word. Then `without-the-whole-period` held, which would have said that the rule is needless. The rule that we build counts only ballots of the first half, since
one that comes a millisecond before the cutoff can never be decided, and anybody could extend the vote with it. With that in the model, the configuration fails as it should. A configuration that must fail found a fault in the model.

**What it leaves out.** The faulty configurations have five nodes and T = 1, since eleven nodes have thousands of fault patterns a tick. It has no clock error, no brief shedding below the threshold of overload, and no pools that fill.
The simulator has those. Telling an extension by hand from a rung is given. The race of such an extension with the seal is in `Extension.tla`, which lost its ladder and its count of the absent.
