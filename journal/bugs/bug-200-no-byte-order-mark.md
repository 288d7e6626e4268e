# Bug 200: exports had no byte order mark

2027-01-08. In force. Fixed.

**How it showed.** `credentials.csv` was UTF-8 without a mark. By Microsoft's documents, Excel and Word then read it in the system's code page, which garbles names and addresses. That was not run.
`look-up` also gave the id `D0` back as `d0`.

**Options.** A mark on every file is the simplest rule. But a script that reads plain UTF-8 then finds no column `id`, and a file of ASCII gains nothing from it.

**Fix.** A file has the mark if it holds a character beyond ASCII, or if its list had one. Comments are streamed before their characters are known, so they always have it. Ids are shown as the list gives them.
The cost is that a script may work on a list of ASCII, and fail on the first accent. Excel still drops an id's leading zeros when it opens a CSV file. Nothing in the file can stop that without spoiling it for other programs.

**Tests.** `a_list_gives_the_same_letters_however_it_was_saved` in `cli/tests/organiser/lists.rs`, and `counts_with_an_accent_begin_with_the_byte_order_mark` in `record/export.rs`.
