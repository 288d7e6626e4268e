# Bug 788: a revoked holder of a paper ballot could not be added to a rerun

2027-01-09. In force.

**Found** by a tester of [bug 550's fix](bug-550-a-mark-lost-by-a-revocation.md). A member with a paper was revoked by mistake after an abort. Once the rerun was approved, `add` was refused, and they had no vote.

**Cause.** A round inherited marks only at its approval. A later return would have given a paper's holder a live code, so voters refused it.

| option | verdict |
|---|---|
| The desk adds, and then marks | The code works in between, and a mailing can send it. |
| The round inherits the marks of revoked slots too | A member who is rightly revoked would count as voting on paper. |
| **The mark follows the return, in the same block** | Chosen. |

**Fix.** The register puts the mark among the round's copies, directly after the return that fills the slot. A round takes an inherited mark after its opening only there, so no ballot comes between. That form was invalid before, so stored boards replay as they did.
A leader leaves a second change to a returning slot for the next block: the mark could refuse it, and no block could then be made.

**Tests.** Two in `core/tests/register/arrivals.rs`, three records of the corpus, and the case in `tests/cases`. The property test with a cheating issuer passes unchanged.

**Cost.** Both verifiers and the audit page have a new rule. While only one issuer of two has revoked the member, the return is still refused, and their paper still counts.
