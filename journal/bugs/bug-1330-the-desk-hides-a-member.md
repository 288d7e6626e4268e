# Bug 1330: the desk denied or hid a member, and hid what a request empties

2027-01-10. In force. Fixed in part.

**Found** by testers of the guides and of the console. `amend 315` and `mail --again 315` denied the member 0315. A row with the words by chance hid a misspelt member. The second person could not tell an emptied cell from an unchanged one. A member's card stayed old.

**Cause.** Each screen was written for its usual case.

**Fix.** Both commands name the right id. A search also lists similar rows, unless it was for an id or its page is full. An emptied cell says so. The card is drawn again once a request about its member is settled.

**Cost.** Most searches by name now also run the slower search for similar ones. That was not timed.

A column "Full Name" or "Member Name" now stands for `name` in letters and mails, as it did for the desk.

**Tests.** Three cases `bug_1330_*`.

**Left.** The warning of a list with no column of names comes late. Errors in a list of delegates still point to a step that a later vote lacks. A removed member looks like any other in a search. The similar search misses some spellings, such as Kathryn for Catherine. None of these has a case.
