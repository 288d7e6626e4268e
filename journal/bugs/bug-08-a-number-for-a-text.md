# Bug 08: `submit --answer 2` cast another option

2027-01-06. In force. Fixed.

**How it showed.** With the options 0, 1, 2 and 3, `explain` lists "1" as number 2. `--answer 2` was counted for "2", and nothing said so. Found by a
reviewer of casting.

**Cause.** An answer was read as a text first, and as a number only if no option had that text.

**Fix.** `submit` collects every reading of an answer, and refuses one that has two. `#2` is the second option, and `=2` the one called 2. It prints
the choices that it casts.

**Test.** `an_answer_that_could_mean_two_options_is_refused_and_can_be_given_in_another_way` in `cli/member/submit.rs`. The case that first showed the
bug now passes.

**Cost.** On a scale that begins at 0, most answers need `#` or `=`. The choices now show on the member's terminal.
