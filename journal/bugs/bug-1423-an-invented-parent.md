# Bug 1423: an invented parent register

2027-01-10. In force. Open.

**Who found it.** The model of successors.

**How it shows.** The organiser and the issuers together can invent a parent register for new bodies, or after five restores leave a revocation out.

Any earlier record would show the omission.

**Cause.** Newcomers know nothing of the line but what they are sent, and restored nodes have forgotten the changes.

**Left to try.** Hold the list against earlier records.

**No test shows it.** Only the models in `models/` show it.
