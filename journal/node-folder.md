# A node's folder: no command may make a used key look new

2027-01-04. In force, but [forks-after-a-lost-journal](forks-after-a-lost-journal.md) replaces the rules for starting.

**The problem.** A new journal carries a mark that says "this key has never voted", which lets a fresh board start without the
rejoin guard. If anything sets that mark for a key that has voted, the node can vote twice. The tempting moments are ordinary ones:
joining again to mend a file, and restoring a backup.

**Options.**

- *Set the mark when `join` first binds the secrets to a round.* The binding lives in `secrets/`, so a copy of that folder made
  between `init` and `join` is unbound. Put back after a loss and joined, it would get the mark.
- *Set the mark in `init`.* A folder would then have a journal before it has a round.
- *A token outside `secrets/`*, chosen. `init` writes `never-joined`, and `join` trades it for the mark, then binds. The node cannot
  run until it is bound, so a crash between any two steps is safe. No copy of the secrets holds the token, and `restore` takes only
  an empty folder.

A copy of the whole folder, made before joining and used later, still defeats this, as an old snapshot of the disk would. The guide
forbids both, and the board has its own defence: peers that remember later votes.

**The lock is on the folder itself**, not on a lock file, which a tidy operator could delete under a running node.

**Retiring asks for the record.** Asking the other nodes whether the round has ended fails for whoever retires last, when nobody is
left to ask. The record's certificate needs nobody.

**What following the guide found.** The guide said that a retired node can be started again to serve the record. The test that runs
the guide did so with the others stopped, and the node said "catching up" for ever: it waited for a quorum to tell it whether its
disk was old. A node that has the result can have missed nothing, so it now answers alone.
