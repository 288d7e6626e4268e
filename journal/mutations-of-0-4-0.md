# The mutations of 0.4.0

2027-01-09. In force.

Most of version 4's mutations had only been checked to apply. We ran them in four batches, on several commits and a crowded host, and not in one go. **Of 350, tests caught 326, four were not caught, and 20 did not run for lack of time.** So `make mutations` still fails.

Running them found these faults, which are mended:

| what | why |
|---|---|
| `endorsement-known-by-its-server` passed | The test built a new state for each verdict, so it never met the memory that it was written for |
| `ready-before-the-first-heartbeat` passed | A later rule also makes that node unready. The test now asks for the reason |
| `holder-not-asked-again` passed | It named a simulation that does not notice it. A unit test does |
| `readers-fill-the-uplink` did not compile | It called a deleted method. The new patch is among the 20 |
| the mail tests failed with nothing broken | The copies had no mail server |

These four rules are in the code, but their tests do not notice their removal:

| mutation | our wrong guess |
|---|---|
| `two-shapes-share-nonces` | That an empty message still parted the nonces. With no message at all, the two proofs still share no word, so the test looks for the wrong sign. **This rule guards secrecy, and needs a test first** |
| `boast-outlives-a-timeout` | That the patch's threshold was too low. The simulation also passes with the rule off altogether |
| `call-begins-anew-when-let-go` | That another simulation of liars who play for time would notice |
| `desks-share-a-stub` | That one name makes two desks one. Each also draws its stubs at random. So the rule shows only when a copy names the other's stub. The patch breaks only the name, and the test of a lost answer catches it |

All four are caught now. For the two about takeovers, a whole simulated round hid one lost timeout in its slack. `core/tests/takeovers.rs` drives the scheduler alone, and holds it to the tick.

A patch that applies says little. Run each new one when it is written.
