# Bug 1362: copying a record cost the square of the regions

2027-01-10. In force. Fixed.

**How it showed.** A tester of the limits held a vote of 1,000 regions and 100 candidates. Three minutes after the result, a witness had used 134 s of CPU and had not verified the record. The round's secrets stay until nodes have.

**Cause.** Before each blob, the mirror worked out the size of the whole record, to know how long to yield to auditors. That called `Form::packed_len`, which made a deep copy of the common questions for each region. The blobs grow with the regions too.

**Fix.** Three things, of which the first alone would have left a square:

- `packed_len` borrows the questions, and goes through the regions only for the local track.
- The mirror works the size out once for a whole copy.
- `DiskRoom` did the same sum whenever a reader asked for a blob that the node lacked. It keeps the answer until the number of inputs changes.

`Tally::ranking_bytes_up_to` also went through all common questions for each region, and now picks out the ranked ones first.

**Cost.** None. The witness verifies that record 10 s after the result, with 5 s of CPU, in a build that is not optimised.

**Tests.** `sizing_a_record_and_encoding_a_ballot_copy_no_words` counts allocated bytes. The tester's case is in `tests/cases/timed`.
