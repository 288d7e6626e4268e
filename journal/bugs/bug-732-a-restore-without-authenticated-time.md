# Bug 732: a restored node voted without authenticated time

2027-01-09. In force.

**How it showed.** A reader of the journal saw that only the approval of a round or a series asked where the time comes from. A restore, most often on a new machine, approves its round without that. So did approving a register.

**Fix.** All three make the same check. `restore` first puts back the identity and the settings, so that there is a `node.toml` in which to name a source, and then stops before the round.

**Test.** `tests/cases/proposals/bug_56_*`, which now restores a node too. `tests/cases/timed/bug_732_*` has a forger answer a real chronyd that `preflight` has passed. Its correction stayed under a millisecond.
Without NTS, which `preflight` fails, six forged answers moved it by an hour. It needs chrony, so it runs with `make check-promises`.

**Cost.** A machine must have its time daemon synchronised before a round is restored on it.
