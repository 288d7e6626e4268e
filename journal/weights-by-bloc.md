# Weights by bloc

2027-01-10. In force. The format is in [Part 6](../docs/spec-rule-books.md), and the settings in [the guide](../docs/general-meeting.md).

Mutuals, unions and parties count by weight, by college, or by two majorities at once. Until now an organiser had to publish results by constituency and do those sums by hand, outside the record.

## Where the weight lives

| option | why not, or why |
|---|---|
| In the ballot | A rare weight names its voter after decryption |
| [A slot for each vote](several-votes.md) | It stops at about 20 votes, and costs the mix a row for each |
| A field of each constituency, with `by_constituency` | A short constituency is pooled with the largest, whose weight differs. Such a pool cannot be weighted |
| In each question's rule | A chair writes the rule of a called vote, and could then choose the tracks, and so the crowds |
| **Blocs in the form** | The bodies approve them once. No track holds two, and weights are applied to tallies, so intake, the mix and the proofs do not change |

A bloc is all constituencies of one weight and college. So 400 branches with three weights make three tracks. A form without a weighting has the same bytes and takes the same path as before.

## A bloc that falls short

It cannot be pooled with another weight. Dropping its ballots would let the rest decide without them, and whoever kept its voters away would have changed the outcome. So the round aborts undecrypted.
A bloc with no ballot at all has nothing to hide or to lose, and simply has no track.

The price is that the first voter of a tiny secret bloc can abort everybody's vote. `propose` therefore refuses a bloc that can never reach its crowd, and asks for `fewest_ballots` or `open` where it is small.
An open bloc is one constituency, so that "not secret" is said to exactly the members whom it concerns. A secret one must hide a member among at least two, by the manifest's own rule, so no organiser can make one open without the page saying so.

## Shares are exact

An electoral college gives each section a fixed share, such as a third. The sum of `share · votes / base` has a denominator that is the product of all bases, so we use big integers.
Rounding each section to a millionth was rejected: 50% exactly is a common result in small meetings, and rounding would decide it. The declaration must still give three whole numbers. Its base is 10⁶ times the threshold's denominator, so the threshold is whole,
and the votes are rounded in the direction that cannot change the comparison.

A college in which nobody votes loses its share, and the others grow. Counting it as against would let an empty section veto. A majority that *names* an empty college fails, since a rule book that asks for that college's consent has not got it.

## Left out

- Ranked elections by weight: the counts would need weighted ballots in both methods. Elections by shares have no agreed meaning.
- Totals from paper: they would need a table for each bloc.
- A quorum by weight. It counts members.
- An early seal of the common questions, as with `by_constituency`.
