# An anonymity report that anyone can recompute

2027-01-04. In force.

**The problem.** The figures depend on which inputs the attacker knows, and nobody knows that. The report must assume a
known set, must be the same for every node and verifier, and sits between the last decryption and the result.

**What is drawn.** Only the matrix of unknown messages between input and output batches matters. Under an honest shuffle
a known set falls uniformly on the rows that the distribution deals, so the report draws a uniform subset of those rows
from the coin. Options:

- Expected counts, with no draw. This hides the very effect being reported: the leak comes from the unevenness.
- A hypergeometric variate for each cell. Quickest, but its floating-point sampler would have to agree to the last bit in
  every language.
- A coin flip for each row. Simple, but "40% of 7" would then be anything from 0 to 7.
- Selection sampling, one 32-bit word a row, in integers only. Chosen: the count is exact, and it is six lines of Python.

It is linear, which was the worry. All five scenarios take 5 to 13 ms for 2.4 million inputs and 20 ms for 10 million,
on one 32-core host, so nothing cleverer was tried. Floating point enters only in the final logarithms, which verifiers
compare with a tolerance.

**Checked against** every run of the mix for rounds of 5 to 8 inputs in 2 or 3 batches: for each thing that the attacker
could see, the entropies counted from the runs equal the formula's to nine places.

**Even dealing.** Cutting each batch into parts and giving the remainder to the first parts would make batch 0 of phase
two up to B rows longer than the last. Dealing as if row g of the whole round went to batch g mod B keeps the parts within
one row of each other, and gives each batch the same size in both phases.

**Steering.** A test attacker with 11 of 36 inputs tries to fill one victim's batch, in a round of three batches that runs on the
real coin and state machine (`cargo test -p parmix-conformance --test steering -- --nocapture`). The table gives its inputs in the
victim's batch, as the mean of 300 rounds. Chance alone gives 3.46, with a standard error of 0.07.

| inputs assigned by | the attacker's trick | result |
|---|---|---|
| order of arrival | timing | 11 |
| the server that took them | entering through the victim's server | 11 |
| a hash of the submission | grinding ciphertexts | 11 |
| a hash of the sealed board | grinding the last block, 500 tries | 7.33 |
| the threshold coin | all four | 3.32 |

The fourth row is why the coin is a threshold value and not simply the seal's hash.
