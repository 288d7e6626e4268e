# Bug 51: strangers kept everyone from the record

2027-01-06. In force. Fixed.

**How it showed.** One address kept auditors from fetching the record, and `parmix status` from hearing a node. Five to 64 addresses kept everyone from the result. A reviewer of the
public port found it.

**The cause.** Any answer renewed a reader's place in the table, so among connections that only chattered a download was the first to be evicted. The tar file, the exports and the public
page had small quotas that all callers shared. All strangers' answers waited in one line, in which an address had a place for each connection.

**The fix.** A reader's place is renewed only by each 16 KiB that it takes. The quotas of the tar file and the exports now bound only each address, which is safe because a download holds one small
piece. Addresses that have had many pages can take only half of the places in the pages' line. In every line an address has one place, and heads and statuses have shares of the rate of their own.

A tester of the fix found two faults in its first version. The pages' line had no bound, so in an honest crowd of 250 a second readers were evicted halfway through their visit, and no member got the
result. And the lines took turns by answers and not by bytes, so 300 addresses and one long read kept `status` waiting. Both are mended, with
`the_line_for_the_pages_is_short_and_heavy_readers_cannot_fill_it` and `small_answers_have_their_share_of_the_bytes_beside_a_long_one`. Strangers who really read `record.tar` still share its
rate, which is 8 Mbit/s while an auditor fetches blobs. `fetch` and the audit page do not use that file.

**Tests.** `tests/cases/records/bug_51_anyone_can_fetch_the_record.py` and `tests/cases/records/bug_51_anyone_can_read_the_result.py` in `tests/known-issues` failed before the fix. The unit tests are
`a_download_outlasts_readers_that_only_chatter`, `a_reader_does_not_keep_its_place_by_asking_for_next_to_nothing` and `a_flood_of_reads_does_not_keep_a_status_waiting`. The reviewer's three scripts pass:
`fetch` took 15 s both in peace and under attack.

**The cost.** In a crowd, readers of the page wait up to twice as long before they are served or told "busy". Strangers get 2,000 answers a second at most. When the readers' table is full, a connection that only polls is evicted sooner. An address can
fetch `/v1/result` on 16 connections at once, less its other downloads of the record.

A heavy reader is known only after 256 KiB. In a tester's run with 210 addresses, two thirds of the newcomers were told "busy" in the flood's first 16 s, and 3% after 45 s.
