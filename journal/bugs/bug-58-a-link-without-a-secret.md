# Bug 58: a mail's link holds no secret

2027-01-10. In force. Fixed in part. Mails hold no such link, and a printed square still does.

[No page can take a link out of the history](bug-58-link-in-history.md). Our documents said that it could vote "until you have cast". That was wrong since codes began to serve a whole term: it votes in every later vote, for up to a year.

A mail now has the page's address and the code to paste. A code that is typed leaves nothing in the profile, as `leftovers.test.ts` shows in both browsers. What the paste costs in turnout was not measured, so `one_click_links` brings the old link back.
A square is scanned with one's own phone, and is worthless without the code, so it keeps it.

**Changing the template was not enough.** The console saves a `mail.txt` with the first settings, so most folders of 0.5.0 have the old words. The variable `link` itself therefore loses its secret. A template that prints only that is refused, with both ways out.

| old test | successor |
|---|---|
| `known_issue_58` | It asserts that the page's warning is true. `only_the_organisers_choice_puts_a_secret_in_a_link_…` has the fix |
| `guides/mail.rs` and the console's tests compared links | They compare codes, and vote with them |
| The process cases compare links | Unchanged: their rig sets `one_click_links` |

**Still open on 2027-01-10.** A letter's QR code, or a one-click link, stays in the browser's history, where its next user can vote with it. No fix is possible. Expected to fail: `bug_58_*`.
