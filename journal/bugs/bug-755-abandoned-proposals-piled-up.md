# Bug 755: abandoned proposals kept out new ones

2027-01-09. In force.

**How it showed.** A review found by reading that a node with 64 abandoned proposals takes no more.

**Cause.** No date removes a proposal that has a secret, and each counted against the limit for good.

**Fix.** A proposal stops counting a week after its last moment, as a register already did. It keeps its secret. The limits on all unapproved proposals still bound the disk.

**Test.** `abandoned_proposals_keep_out_no_new_round_once_they_are_over`.

**Cost.** Over months, a stolen organiser's key can make a node keep 1,024 manifests, where it was 64.

**Its siblings are no bugs.** A restored node drops an aborted round on T + 1 servers' news, so that holds none of its eight places. A witness needs no alarm, since a node's refusal is in its log and in what `propose` prints.
