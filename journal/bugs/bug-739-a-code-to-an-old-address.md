# Bug 739: a live code could go to an address that had been replaced

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md). The bug is fixed. What is called open below was so then.

**How it showed.** We had noted three ways while fixing [bug 541](bug-541-an-emptied-address-came-back.md).

| the way | its cause | now |
|---|---|---|
| `invite` is run again after a clerk has changed an address | It read only the list | It uses the rows on file |
| A cell of the list changes, and changes back | The desk's change held whenever the list had the value that it replaced | A mailing that sees the list's change drops the desk's for good. One that nothing saw counts as none |
| Mail goes from another copy of the folder | Each copy has its own amendments | **Open** |

**Why the third is open.** Copies share only the board, which is public for ever, so addresses do not belong there even encrypted. A sign on the board that a row has changed would do, but is a new kind of signed change.
Holding back every code that another desk issued would break the promise that an old backup can do all the work.

A tester of the clients showed the same with a newcomer whom a second desk adds under a late member's id. That is mended. Putting the name into the whole request id would have made a repeat by id alone, or of a request of 0.4.0, another request.
So only three bytes of it depend on the name. Any desk knows the repeat by the other five, and refuses a row only if both have a name, the names differ, and it has nothing on file. Only the first issuer does this, and one half of a code is useless.

For addresses, a reissue could serve as the sign. But the guide promises that the code stays valid, the board refuses it for a member who has voted, and it spends the allowance.

**Tests.** `a_cell_that_the_list_changes_back_brings_back_no_address_of_the_desk`, and the case `bug_725_letters_have_the_row_that_is_on_file`. Of the cases `bug_739_*`, the newcomer's passes, and the other is expected to fail.
