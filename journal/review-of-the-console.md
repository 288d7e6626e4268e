# A review of the console

2027-01-08. In force.

A model that had not written [the console](the-console.md) read it, and then drove it in Chromium and through its API, with three real nodes and the tests' own mail server.
The straight way through a vote held. Nearly every fault was on a second visit to a screen, or after a failure.

| what broke | now |
|---|---|
| A clerk saw a code | [bug 510](bugs/bug-510-a-mail-server-showed-a-clerk-a-code.md) |
| A member of a vote by post lost their code | [bug 511](bugs/bug-511-a-replaced-code-that-nobody-could-send.md) |
| The form changed a question's rules | [bug 512](bugs/bug-512-the-question-form-changed-the-rules.md) |
| The projector kept an old outcome | [bug 513](bugs/bug-513-the-projector-ignored-the-room.md) |
| The forms took edits after a proposal without a word. Once the vote had opened, making the codes said to propose again, and proposing refused | The screens say so, and a button puts back the settings that were proposed. Locking the forms would be simpler, but corrections need them |
| The letters for those whom mail missed vanished after a later "No" | They are offered while their files exist |
| A slip in `totals.toml` hid the only way to replace it, so no result could be verified | It can be replaced or removed |
| A motion with the options Merge and Stay needed `roles`, which no form had. A chair could not call it | A box confirms the order |
| A candidate in two elections could not withdraw | The form takes the question and its region |
| A stale tab replaced the list, and its screen did not show the new one | It does, if the file is of the same kind |
| A meeting's earlier vote with no report could never get one (found by reading) | The chair can verify it |
| The desk loaded a list of any size | 1 GiB and 12 million members. That is about 2.5 GiB by arithmetic, and was not measured |
| Errors named settings that no form is labelled with | The page says which field is meant, for ten of them |

**What held.** Languages, reserved seats and times in two zones came through the forms unchanged, in a browser in a third zone. An edit during the review did not get into the proposal, and an upload then or after the codes was refused.
With 6,000 members the console was killed in the review, three times while it made codes, in a mailing that had also been stopped once, and in the wait for the result. Every code was then in a mail or on the list for the post, and two mails had gone twice.
No formula in a name or an address began a cell of the three lists that were written. The guards' own tests try every route in every role, other origins and hosts, removed people and paths. Reading the routes found no way round them.

**Still open.** Totals are a file of TOML that the officer writes, and its error names `parmix report --help`. A meeting's totals take a shell. The review gives its times in UTC, whatever zone was chosen.
A later reminder replaces the file that says why members got no code by mail.

**Not tried.** Exim or a mail password behind the console, two issuers, a proxy, Firefox, and many idle connections.
