# Bug 207: one desk undid another's work, and said nothing

2027-01-08. Replaced by [a desk with no memory](../a-desk-with-no-memory.md) and [the help desk's log](../the-help-desks-log.md).

**How it showed.** A member asked two desks about one lost letter. The second reissue voided the code that the first had just sent. Running `issuer add` again printed a late member's live code to whoever ran it.
The report told the scrutineer to compare the changes with the issuers' logs, which do not exist.

**Cause.** A reissue replaced whatever version the board showed. An addition's code follows from its member, so that the command can be repeated, and nothing asked whether it had been handed over.

**Fix.** A reissue replaces only a first code, or one that was confirmed to its own folder. Otherwise it names the cause, and needs `--void-other-desks`. Refusing only once was rejected: a script that runs a list again would void the code after all.
`add` shows a code only if this folder made the addition and has not begun to show it. That note is now made after the draft of the letters is written, so a full disk there costs no reissue. The report speaks of the requests on file.

**Its limits.** A folder that was restored from a backup takes its own later reissues for another desk's. Two desks that add one person in the same moment can both show the one code. An `add` whose output failed takes a reissue.

**Tests.** `no_desk_voids_another_s_new_code_unless_it_is_told_to` and `adding_a_member_again_shows_their_code_only_if_nobody_can_have_seen_it`.
