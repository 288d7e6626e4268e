# Bug 480: a correction brought back a candidate who had withdrawn

2027-01-08. Replaced by [what-a-correction-inherits](../what-a-correction-inherits.md).

**How it showed.** Cy withdrew before the opening. The organiser then mended another question's title, and proposed again. Nothing mentioned Cy, and the result was "Elected: Cy; Bo".

**Cause.** A withdrawal names a round, and a correction or a rerun is another round. Changes to the roll do carry over, and `propose` says so, which invites the belief that everything does.

| option | verdict |
|---|---|
| The board carries withdrawals over | It knows a candidate by numbers, which a correction may change. It could withdraw the wrong person. |
| `propose` asks the board, and refuses if that is silent | A vote whose board is lost could never be proposed again. |
| **`propose` refuses a round that has the name, by the board or by the office's notes** | Chosen. The ballot is then right too. |

`withdraw` writes its note beside the organiser's key before it posts. Names are compared within one constituency, and within the election of the old title if there still is one.

**What is left.** It misses a withdrawal that a copy of the folder posts to the old round after the correction is proposed; a respelled name; and an office from an older backup while the nodes are down.
A withdrawal that got no answer is noted too, so the name must go then as well.

**Test.** `a_correction_brings_back_no_candidate_who_has_withdrawn`.
