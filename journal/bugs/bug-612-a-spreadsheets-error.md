# Bug 612: `#N/A` became a constituency or a candidate

2027-01-09. In force for errors. Totals are now caught by [a count](../a-second-fact-for-every-list.md). What is called open below was so then.

**Found** by a tester of the returning officer's work. So did `#REF!`, "Total" and a rule of dashes. The German `#NV` became a member's id.

**Cause.** Only ids were checked for errors, by their English names. Candidates were not checked for totals at all.

**Fix.** `table/litter.rs` knows an error by its form: `#` and capitals, `#` and one word with `!` or `?`, or LibreOffice's word, colon and number. Ids, constituencies, candidates and their statements are refused for one.
A member's name or address gets the warning that an address had. A list in which most ids have a `#` or a colon is taken at its word.
`plan/candidates.rs` refuses a rule, a known word for a total, and a constituency's last row if it has the number of the rows above it, in a column where others have no number.
An id or a constituency that is on the folder's roll already is not refused, so that a stored vote's mail still goes out.

**Test.** `a_spreadsheets_error_is_no_id_constituency_or_candidate_in_any_language`.

**A tester of the fix** had "Plan 1" and the statement "2 terms" refused as counts. A count must now be the whole statement, begin the name, or follow its colon.

**Cost.** A candidate called just "Total" or "#YES" needs a fuller name. A total with an unknown label and no number still passes for a candidate, and only `propose`'s list of options shows it.
That is `known_issue_612`. No reader can tell: "Razem" is Polish for a total, and the name of a party.
