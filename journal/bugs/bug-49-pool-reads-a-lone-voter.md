# Bug 49: a pool gave away the lone voter of a short constituency

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the result showed that whoever held the smallest constituency that was not short could subtract its ballots from the pool, and read the lone voter of a
short one. In a model of a full round that took 90 of 720,000 inputs, and no server.

**The cause.** The rule itself. The pool took in the smallest others, and only until their ballots made up the crowd that was promised. An attacker could cast all of those.

**The fix.** The pool takes in the largest others. If a short constituency has any input, it goes on until its counts reach two fifths of all inputs plus the short ones' largest need, or it holds everybody.
[The specification](../../docs/spec.md#38-tracks-and-batches), both verifiers, the checker, the lab's judge and `vectors/tracks.json` changed together. The same rounds abort as before.

**Tests.** `whoever_holds_the_smallest_constituency_cannot_read_the_lone_voter_of_a_short_one` is the first case. It failed before the fix, and passes. The pools of `vectors/tracks.json` were worked out
again by hand, with a case for each clause. Tests that named the old pool of a fixed round now name the new one.

**The cost.** Whenever one constituency is short, the largest ones lose their own results for the common questions: 4 of 10 others in the reviewer's model, where it was 1. Whoever can keep one small
constituency short can bring that about. `propose` and the ballot page say so. Records that were made with the old rule and have a pool may no longer verify; version 3 is not released.

It does nothing for a constituency that is counted alone, or for local questions. That is [bug 60](bug-60-all-but-one-of-a-track.md).
