# T + 1 servers sign the result

2027-01-08. In force.

**The problem.** `parmix result` believed T + 1 equal answers. That trusted the connections, needed T + 1 servers to be up, downloaded the result from each of them, and left nothing to show to anybody else. No mirror could serve it.

**The choice.** Each server [signs the name of its result](../docs/spec-mirrors.md#signatures-on-the-result), with the number of remixes. Every node gathers T + 1 of those over the port for blobs, and saves them.
A reader pools the lists of all sources, so it also works for a round of 0.3.0, whose nodes gathered none. It then fetches the text once.

**Options that were weighed, and not built.**

| | against it |
|---|---|
| The signatures as entries on the board | A result follows from the record's last block, so they would come after the record's end. A finished round's chain takes nothing more, and the answers must stand even if the board has stopped. |
| The anonymity report in fixed-point integers, so that any implementation writes the same bytes | It changes every figure in a result, and both verifiers would keep the old arithmetic for old records. Only the servers must agree on bytes, and they differed only by the system's `log2` and `exp2`. Four calls to the crate `libm` end that. |
| The signatures as a required file of the record | A live auditor would wait for them, and a verifier that has worked out the result learns nothing from them. So they are in the index, and a follower keeps them only if they are there in time. |

**What stays.** A follower still compares its verified result with what the servers announce, unsigned. That takes nothing on trust. It catches more than T servers who show the public a false result,
and those would simply not sign it. The members' pages still show a summary on which T + 1 servers agree.
