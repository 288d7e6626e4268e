# Bug 184: after an uncertain `paper`, the member had a void code and the desk was told to give no paper

2027-01-07. Replaced by [marks-with-stubs](../marks-with-stubs.md).

**How it showed.** A tester of the operator's tools ran `paper` with two of five nodes down. The mark landed later. Run again, the command said to give paper only if no desk had, beside a line that said to give it
only on HAND OUT, as did the guide. A desk that obeyed left the member with neither code nor paper. A full disk under the output did the same. `invite` then wrote the member a void letter.

**Cause.** The second run could not tell its own folder's unanswered mark from one that had been given paper, and never noted the mark as confirmed.

**Fix.** If the member is marked, and an earlier run in this folder asked for that and noted no answer, `paper` says so. It says to ask every desk, and to give paper if none has. The line that contradicted it is left out,
and the guide has the case. If the board shows the mark as this issuer's, one with the same content is noted as confirmed. So the member gets no letter, and the mark is put back and compared like any other.

**Rejected: saying HAND OUT in the second run.** It would note the mark's nonce before sending, and ask for that receipt again. But a copy or a backup of the folder from between the two runs has the nonce too, and gets the same receipt.
Each would say HAND OUT, which is what [the fresh nonce](../review-of-constituencies.md) is there to prevent. No note in a folder can rule that out.

**Its limits.** The last check is a person's, and the command still exits with 3. The mark is noted only once `paper` is run again, and not if it repeats a replaced round's, where the line says to exchange the paper.
A correction that cannot tell who had paper or was revoked keeps the stricter words.

**Test.** `a_mark_whose_line_was_lost_is_told_apart_and_no_copy_says_hand_out` fails without the fix.

**Cost.** One more look-up for such a member. The noted mark has no receipt of its own, so servers that go on showing the member as unmarked can cause a false warning that the board has lost it.
