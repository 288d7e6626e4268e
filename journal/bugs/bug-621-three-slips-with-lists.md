# Bug 621: three right or faulty files got the wrong answer

2027-01-09. In force.

**Found** by a tester of the returning officer's work.

| what showed | cause | fix | test |
|---|---|---|---|
| A line break in a candidate's name was blamed on `round.toml` | Only the manifest checked the text | Each row gets the manifest's own check, with its file and line | `a_spreadsheets_error_is_no_id_constituency_or_candidate_in_any_language` |
| A later vote could not have a constituency's table | `new --after` wrote the earlier ones inline, and TOML lets nothing extend that | They are written last, under headings | the case in `tests/cases` |
| Two lists were refused if one began in column B | Empty columns counted as headings | Either list may lack an empty column with no heading. One that has cells is never dropped | `an_empty_column_does_not_part_two_lists` |

**Cost.** None.
