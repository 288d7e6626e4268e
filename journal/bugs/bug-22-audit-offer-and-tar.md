# Bug 22: the audit page said that there was nothing to check, and passed a tar that unpacked to a forged result

2027-01-06. In force. Fixed.

A reviewer of the pages found both. With three liars who denied the record, and three honest servers half a second slower than the rest, the page said "There is nothing to
check yet". And it said "The count is right" of an archive in which an entry of kind 7 overwrote `result.json` when unpacked.

**Cause.** The survey stopped after eight nodes, witnesses included, though a record takes the word of four servers. The archive's reader passed over every entry that it did not know.

**Fix.** The survey stops early only once T + 1 servers bear out the highest claim of any, and otherwise waits for all, for up to 10 s. That also keeps liars from choosing the record
before a remix. "Nothing to check" takes T + 1 servers' answers.

The reader takes only files and folders, each once however its name is spelled. It also refuses the other ways in which `tar` could see different entries: a wrong checksum, a folder
with a size, anything after the end, and an extended header that could change more than the name.

**Tests.** `web/test/unit/survey.test.ts` and `saved.test.ts` have the reviewer's cases and those siblings.

**Cost.** A liar who claims too high a record, while another node is silent, delays the offer by 10 s. An archive with links or a global header must be unpacked, and chosen as a folder.
