# The package of 0.5.0

2027-01-09. In force.

`make check-dist` had not run since 0.4.0, about 270 fixes ago, and it still upgraded from 0.3.0. [How the package is made](packaging.md) is unchanged.

**The upgrade now begins on 0.4.0.** That release holds a vote, replaces one member's letter, and approves a later vote on the same register. Then the package is replaced, between the two votes, and:

- the saved record verifies with the new program, and so does the one that the upgraded nodes serve, with all three receipts. The result is the same, and the backup opens;
- `invite` makes the new pages, and the first member's link is still the same;
- the vote that 0.4.0 approved is held with the old letters. The replaced letter is refused, and its replacement counts;
- so is a third vote on that register, which 0.5.0 proposes, and then one on a new register.

The old check stays whole, as the part `upgrade-0.3`. Only there does the package refuse to replace a node during a vote, since only 0.3.0 has another protocol.

**What ran,** on Debian 12 with Rust 1.95.0. The program is that of `eb006f7a`, which numbered the release, and so lacks the last hour's fixes.

| part | result |
|---|---|
| `again` | The same bytes twice: the package `2586743b…`, the tarball `ce6f3e94…` |
| `lint` | Nothing found |
| `round` | Passed. With the guide of `eb006f7a` it had failed: [bug 863](bugs/bug-863-a-restore-from-the-tarball.md) |
| `upgrade` | Passed, in 8 minutes |
| `upgrade-0.3` | Passed, in 4 minutes |

For the last four, it was packed with the `install.md` of `74b4f715`, and checked by the scripts of `56094f4b`. 0.4.0's package was built from `4c7c8802`. That of 0.3.0 was packed by its own script from an earlier release build, to save compiling.
The two upgrades began on copies of one clean Debian, made with the script's options. Both packages were given to the script, so its own building of an old release did not run.

**On `ed3565e9`,** with all fixes but two in `parmix mail`, `lint`, `round`, `upgrade` and `upgrade-0.3` passed again. `again` was not repeated.

**Two failures were the new script's.** Its later vote lacked `ballot_page`. And it asked that no secret be left after the old round was retired, while the next vote rightly had one.

**Seen, and left.** The package restarts chrony and then the node, so for up to a minute after an upgrade `status` says that the time is not authenticated. The alert waits ten minutes.

**Not tried:** replacing 0.4.0 during a vote, which the guide says not to do; an upgrade of the tarball; a reboot.
