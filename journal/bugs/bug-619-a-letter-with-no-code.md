# Bug 619: letters were written with no code in them

2027-01-09. In force.

**Found** by a tester of the returning officer's work. With the code, the link and the QR code taken out of the usual `letter.html`, `invite` still wrote the letters.

**Cause.** The check looked for those three words anywhere, and the template's comment and prose have them.

**Fix.** It looks only in the template's tags, and not in comments of either kind or in conditions.
Searching each finished letter for its code was considered. It would refuse a template that prints the code in groups of its own, and only after the earlier letters were destroyed.

**Test.** `a_letter_that_gives_no_way_to_vote_is_refused`.

**A code under a condition,** or inside `{% raw %}`, still passed. So each finished file is now searched too, for each member's code, link or QR code in turn. Where that fails, the letter is filled in with another code, and is refused if it stays the same.
So groups of a template's own pass, at three fillings a letter. Such a refusal comes after `invite` has destroyed its earlier letters, which it can write again. The test is `a_template_is_refused_if_any_one_member_gets_no_code_from_it`.
