# Reading lists as people save them

2027-01-08. In force. It replaces the refusal of cells that look like formulas. [Its review](reviewing-the-lists.md) has since changed how workbooks are read.

**The problem.** Bugs 208 to 211 were ordinary files that were refused, mostly with advice about `id_column`: workbooks, UTF-16, tabs, a title, empty rows, a phone number with an extension.
Bugs 194 to 200 were files that were accepted and misread. Members, candidates and hidden comments each drove the CSV parser by themselves, the letters parsed the mail-merge file once more,
and names were compared in four ways.

**The design.** `cli/table` turns any file into headings and whole rows, `cli/names.rs` compares names, and `server/text.rs` decodes every file that a person saves. [docs/lists.md](../docs/lists.md) has the rules.

| question | chosen | not chosen |
|---|---|---|
| Encoding | One call to `encoding_rs`: UTF-8, or what a byte order mark names. Anything else is refused at its line. | Guessing a code page. A wrong guess prints wrong names on letters, in silence. |
| Workbooks | `calamine`, by the file's extension | Sniffing the bytes. The refusal of a binary file mentions the extension. |
| Separator, and the row of headings | Whichever makes the id's column a heading | Counting separators on the first line, as before. A title defeats that. |
| Rows above the headings | A single cell that is not like an id is skipped, and named. Any other row is refused. | Skipping all. A list that was sorted together with its headings would lose members. |
| Formulas | An apostrophe on the way out | Refusing the list, as before. One phone number stopped 2.4 million members. |
| Memory | All cells in one string, and 16 bytes a row | A string for each cell, or parsing the text again for each column, as before |

Letters are now printed from the list, and not from `credentials.csv`, since the apostrophes would have shown on paper.

**Cost.** A list of 2.4 million members in 13 constituencies, 184 MB, on four cores of a busy machine, without printed letters. The new build was the test profile, with its assertions, and 0.3.0 was run first.

| | 0.3.0 | new |
|---|---|---|
| first `propose`, one run | 16.0 s, 53.1 s of CPU, 561 MB | 18.3 s, 53.2 s of CPU, 564 MB |
| `propose` again, which is mostly reading, three runs | 3.6 to 4.3 s, 526 MB | 3.5 to 4.3 s, 491 MB |
| `invite`, one run | 26.7 s, 65.7 s of CPU, 604 MB | 26.5 s, 69.7 s of CPU, 577 MB |

The new checks are paid for by parsing once, and by finding repeated ids in a sorted list of hashes where there was a map.

**What the first version got wrong.** Each kind of file was saved again in 20 to 70 other ways, and run through the command. None was misread, and these needed mending:

- Names kept the spaces around them on letters.
- A list of one column was refused under any title, even Excel's `sep=;`.
- A spreadsheet that writes semicolons does not quote a comma, so a comment to hide fell into two cells. Only for comments is such a row now one cell. Among ids, `1,Ada` must stay an error.
- A no-break space in TOML gave "missing opening quote". The hint first looked only at the parser's span, which missed it in `totals.toml`. It now looks at the line.

**Left as it is.** A comment to hide must match exactly, accents' encoding included, since the node knows it by its hash. A short row is refused, since nobody can tell which cell it lacks.
Of the workbook formats only `.xlsx` was run.
