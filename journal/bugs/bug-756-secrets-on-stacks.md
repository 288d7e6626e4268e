# Bug 756: copies of a retired secret may stay on threads' stacks

2027-01-09. In force. It was not reproduced, and nothing is changed. Open.

**How it showed.** A review found by reading that nothing wipes a stack, and that a node no longer restarts when it retires a round.

**What was tried.** We searched all the writable memory of real servers after a small vote, on an optimised debug build. None of five held its round secret, from two seconds after the retirement on. The one that was also searched for its key share held none of its six scalars. The same search found the round secret during the vote.

**What that leaves.** Later work on the same threads probably overwrote any copies, which another build or an idle thread need not do. The search knew only each secret's own 32 bytes, and not limbs, digits or derived seeds. So it is no proof, and as a test it would pass by luck.
`zeroize::zeroize_stack` on each pool's threads would cover those threads, but not the runtime's blocking ones. The sound cure is a process for each round's secrets.

**A second attempt** searched release builds, after a result and also after an abort, where no later work could overwrite a stack. Each of four servers held exactly one copy during the vote, and none two seconds after it. With nothing to wipe, a change could not be shown to help.
`tests/cases/timed/bug_756_…` repeats that search, so that another compiler's copies would be noticed.

**Still open on 2027-01-10.** Copies of a retired secret may stay on a thread's stack. No fix is possible within one process. **No test shows it.** The timed case that searches a server's memory finds no copy.
