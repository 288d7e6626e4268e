# Withdrawals, reserved seats and the Scottish count

2027-01-08. In force.

**The problem.** Constitutions ask for these three, and an officer had to apply them by hand to a verified count. What was then declared was verified by nobody.

## A withdrawal

It is an act on the register's chain, which the round's chain repeats in the same block, as it does a chair's close. So a round's record still verifies alone.

- **Until when?** Until the seal. Whoever has seen the rankings can often choose the winner by choosing who withdraws.
- **Who signs?** The organiser alone. A majority of the servers would be safer, but five bodies would have to act on the last evening. So the manifest names the key, the bodies see that power when they approve, and a round can give it up.
  The tally is unchanged, so a wrong withdrawal can be undone by a recount, outside the record.
- **Two traps,** both found by reading the close's code. A round has one close but many withdrawals, and voters looked only for the first such act in a block: a lying leader could have given a second one its receipt, and left it out of the round.
  Now a block has one for each round. And a close cannot come at the cutoff, but a withdrawal can. A leader would have put it in the section that seals, where it is invalid. Now leaders take none from the cutoff on.

The ballot page is a fixed file, so it still shows the name.

## Reserved seats

The draft gave each option a `category`. The rule lists the options instead, so an option's format is unchanged and no name has to match in several languages.

Categories may not overlap. The sets that can be seated together then form a matroid, so going by the most votes is the best that can be done, and a tie has an exact meaning:
an option is elected if it is in every best council, and tied if it is in some. A test tries all councils for 729 counts. With overlapping categories, going by the most votes can leave no lawful council.

For a ranked count, one way is to count freely and then swap the last winners. That wastes the ballots of whoever is swapped out. We guard those whom a reserved seat needs, and exclude those for whom no seat is left, so those ballots pass on.
The price is that a category's only candidate wins with any vote, even none.

## The Scottish count

Both methods share one `Field`, which holds the statuses, the reserved seats and the lot. Moving Meek's count onto it changed none of its 154 vectors.

The count gave all 49 figures of Falkirk's published report for one ward of 2022, to five decimal places, at the first try. It also gives the quota and the winners of an Orkney ward of 2012. Neither has a tie, so the rule for ties is checked only by our own cases.
It keeps eight bytes for each distinct ranking, and passes over them all at each stage. A list of ballots for each candidate would be quicker, and several times the size.

The second verifier counted no winners before. With `--winners` it now counts both methods, and agrees on all 304 vectors, as it did once on 30,000 random elections. It was written straight after the first and by the same author, so that catches slips, and not a misreading of the rules.

## Several votes for one member

Not built. It needs a row to take several slots, every desk command to act on them all, and a ballot page that casts several ballots and follows several receipts. Any part alone is of no use.
