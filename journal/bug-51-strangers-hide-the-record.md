# Bug 51: strangers kept everyone from the record

2027-01-06. In force. Fixed.

**How it showed.** One address kept auditors from fetching the record, and `parmix status` from hearing a node. Five to 64 addresses kept everyone from the result. A reviewer of the
public port found it.

**The cause.** Any answer renewed a reader's place in the table, so among connections that only chattered a download was the first to be evicted. The tar file, the exports and the public
page had small quotas that all callers shared. All strangers' answers waited in one line, in which an address had a place for each connection.

**The fix.** A reader's place is renewed only by each 16 KiB that it takes. Those three quotas now bound only each address. That is safe because a download of the tar file holds one small
piece, and a reader of the page waits before the answer is made. An address has one place in a line, and the status, the manifest and the health checks have a line of their own.

**Tests.** `mended/bug_51_anyone_can_fetch_the_record.py` and `mended/bug_51_anyone_can_read_the_result.py` in `tests/known-issues` failed before the fix. The unit tests are
`a_download_outlasts_readers_that_only_chatter`, `a_reader_does_not_keep_its_place_by_asking_for_next_to_nothing` and `a_flood_of_reads_does_not_keep_a_status_waiting`. The reviewer's three scripts pass:
`fetch` took 15 s both in peace and under attack.

**The cost.** In a crowd, readers of the page wait where they were told "busy" at once. When the readers' table is full, a connection that only polls is evicted sooner. An address can
fetch `/v1/result` on 16 connections at once, less its other downloads of the record.
