# Proving the fields by machine

2027-01-05. In force.

**The problem.** Two of our backends have fields of their own. Their bounds were proved by hand in the notes, and tested at the edges of each limb's
range. A test cannot reach the worst case of 36 roundings, and one lost bit would make an honest shuffle fail, or a false one pass. An earlier proof
with z3 covered only the IFMA field, from a transcription, which stays true when the code changes.

| option | why not |
|---|---|
| Transcribe each field for z3 or gappa, and compare the constants with the source | It notices a changed constant, but not a changed formula. |
| z3's own theory of floating point | Not tried: it turns each of the 72 multiply-adds of a product into a 53-bit multiplier circuit. |
| Compile the real source against symbolic instructions | Chosen. |

`crates/simd/tests/bounds` gives each `field.rs` another `arch` module. A register there holds a linear form in unknown integers. Each instruction records
what must hold for the real one to give that form: no wrap, no ignored bit, a result that is a double, or a sum that stays in its rounder's binade.
The product of two limbs is a new unknown with known bounds, so every question is linear. z3 then proves every record, the bounds of every result, and that
the result is right modulo p. All ten proofs take a few seconds.

**What failed.** Over the integers z3 did not finish three of them in a minute each: it searched for a model among coefficients of 2⁵¹. Over the reals,
which proves more, each takes about a second. But the reals do not know that the floor of a number between 0 and 1 is 0, so that is now stated. The canonical form really needs integers, and is quick.

**It can fail.** Limbs four times too long are refuted, in a test. Two mutations move a constant so little that only extreme limbs go wrong, and both are caught.
Each proof ends by asking whether its facts can all hold, since a contradiction would prove anything.

**What is trusted:** the two facts about IEEE 754 at the head of `floats.rs`, our reading of eleven instructions, z3, and the compiler.
Reading and writing bytes, and comparing, are not proved. The hand proofs turned out to be right.
