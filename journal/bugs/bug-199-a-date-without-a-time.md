# Bug 199: a date alone closed the vote a day early

2027-01-08. In force. Fixed.

**How it showed.** `2030-03-08[Europe/Oslo]` was read as that day's first instant. A time that the clocks skip or repeat was moved in silence. `08:00+10:00` was printed on letters in the machine's zone.

**Cause.** The parser's lenient defaults were taken as they came, and only a named zone was kept.

**Fix.** `cli/time.rs` refuses a date alone and an ambiguous time. Reading a date as the day's end would be right for the close and wrong for the opening. An offset is kept as the letters' zone.

Letters give the close. If a file gives `cutoff = "… 20:00"`, the close is at 19:59:50, and "19:59" on a letter would look like a mistake. It says "10 seconds before … 20:00".

**Tests.** The test in `time.rs`, and `a_letter_gives_the_close_as_it_was_written` in `cli/tests/organiser.rs`.
