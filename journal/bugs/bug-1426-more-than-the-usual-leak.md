# Bug 1426: more than the usual leak

2027-01-10. In force. Open.

**Who found it.** A review of the early seal.

**How it shows.** An attacker who knows over two fifths of the inputs, or causes a remix, learns more than the anonymity report says. No fix is possible.

Inputs that are timed around an early seal can cost a sender up to log₂ of the number of batches. Each decrypted remix leaks again, and liars can add one.

**Cause.** Parallel mixing hides a sender only among the unknown inputs that share its batches, so every further mix of the same inputs, and every choice of side, tells the attacker something. Only a single batch avoids that.

**Left to try.** Nothing. [The early seal](../the-early-seal.md) has the figures.

**No test shows it.** Only `bench/early_anonymity.py` measures it.
