# Bug 886: an organiser's translation had one wording for votes and for messages

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. The pages had the organiser's German words for a vote. A later round on the same letters carried only messages, and in German the page still spoke of a ballot, answers and an optional comment. 0.4.0 and 0.5.0 do the same. No ballot is lost.

**Cause.** `parmix pages --show-words` printed the wording for the round at hand, and the page used that translation in every round of the register.

**The fix.** The file also has the other wording of each string that has two, under `messages:NAME`, or `votes:NAME` if the round at hand is of messages. The plain names mean what they did, so a file or a script of 0.5.0 still works. The pages get one layout whichever it was.

**What a file lacks.** Each release that added a string used to refuse every older translation, which would stop a register in mid-term from making its pages again.

| option | why, or why not |
|---|---|
| Refuse, with a step in the changelog | It needs a translator before the next vote |
| Take any file, however little it has | A slip would put English on a ballot |
| Show the other wording where one is missing | That is this bug |
| **Require what 0.5.0 required, and show English for the rest, with a warning** | Chosen. English is true, though a member may not read it |

`crates/pages/src/strings-0.5.0.txt` lists those names. A file may also keep any of them that is gone.

**Tests.** `bug_886_…` now passes, and also requires the German. `a_language_without_the_pages_words_…` takes a file in the old form.
