# A block holds only entries that are valid where they stand

2027-01-04. In force.

## The problem

A receipt is an inclusion proof and a certificate, checked offline. That proves that some bytes were *ordered*. The
promise is that they were *admitted*: that they are an input and will be mixed. The two differ if a block may hold a
member's second ballot, a repeated `rG` or a late submission, which the state machine then ignores. A member could hold
a perfect receipt for a ballot that is never counted.

This was found on paper, while writing down what a receipt proves. Nothing here was timed against an alternative.

## Options

1. **Order first, judge later.** Voters check only signatures and proofs, and `apply` skips what conflicts. It is the
   simplest for the board, since a vote needs no state. But a receipt then needs a second certificate, on the outcome,
   one block later; and a dishonest leader can fill the record with valid duplicates for six hours.
2. **A state root in each header**, with a proof against it in the receipt. That needs an authenticated map of 2.4
   million members in three languages, and the root lags a block.
3. **Voters judge each entry against the parent chain**, final or not. Inclusion is then admission, the record holds no
   junk, and the verifier has one rule: every entry must apply.

We took the third. Its price is that a voter needs the state after blocks that are not final. The state is therefore in
two parts. `Inputs` is large, and a `Draft` lays a small set over it. `Progress` is everything else, and is simply
cloned; offers and deals sit behind `Arc`s to keep that cheap.

The same rule gives the key's certificate for nothing: a `Key` entry is valid only if it is the generated key, so a
receipt for it is the certificate.

## Time

The first sketch had voters require every block's time to be near their own clock. Two things are wrong with that. A
node whose clock is an hour off would be lost to the board for the whole mix, where time means nothing. And an
overloaded node that takes longer than the tolerance to check a block would refuse it, and so the next, for ever.

A block's time matters only where it passes one of the manifest's four deadlines. So a voter checks two things: that its
own clock has reached any deadline that the block passes, and that it is not past the cutoff plus the tolerance if the
block holds a submission. For the same reason the deadlines of key generation are absolute. A grace period counted from
some block's time would let one leader, by writing a time far ahead, stall the key.

## Refusals

The first design listed three refusals that a client can check from certified data, and a fourth, T+1 signatures. "The
certified seal lacks them" would need a proof of non-membership, and "a certified entry conflicts" is covered by the
fourth at the price of T more requests. We built only the fourth, and the client's own check of invalid bytes. A refusal
is rare and not urgent, and one rule is easier to get right in Rust and TypeScript alike.
