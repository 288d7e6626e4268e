# Bug 1422: one officer with two accounts

2027-01-10. In force. Fixed in part.

**Found** by a reader of the code and the journal. Any officer could make a second account in the console, and so change the roll alone.

**Cause.** A confirmation compared only the accounts' names. But whoever makes a link can use it.

**Fix.** The console notes who could hold each account: the added officer who made its link, and whoever could hold theirs. Two accounts that one person could hold do not confirm each other's requests, in either direction.
The note outlasts a removal, since the request still waits. It is cleared only when the first officer adds that name again. The first officer is whoever took a link that the command printed.

| option | outcome |
|---|---|
| No account confirms its maker's request | It would pass the test that we had, and stop nobody: the second account asks, or a third confirms. |
| No account confirms a request that is older than itself | The account is made first. |
| Count the first officer like any other | Every account descends from them, so an office with one officer could change nothing. A second officer would have to come by `--new-officer`, which the same person runs. |
| Count every added officer, with all whom they add, as one person | Chosen |

**Cost.** Clerks whom one added officer has added can no longer confirm each other's requests, nor that officer's. The refusal says who can. If the first officer adds the clerks, nothing changes.
Release 0.6.0 did not note who made an account, so its officers all count as first ones until they are removed and added again.

**What is left, and why no fix is possible.** The first officer can still make a second account. The console sees the same requests whether they hand a link to a clerk or open it themselves. And they started the console in the folder with the issuer's key, where `parmix issuer revoke` needs nobody else. A second issuer keeps them from adding a member alone.

**Also mended.** Anyone who reached the console could lock a person out. Attempts are now counted for each name and address, and all addresses together get ten times as many.

**Tests.** `tests/cases/console/bug_1422_*`, which fails without the fix, `an_added_officer_and_all_whom_they_add_are_one_person` and `a_stranger_who_tries_one_name_does_not_keep_its_owner_out`. Expected to fail, for the first officer: `tests/known-issues/bug_1422_*`.
