# The server decides everything afresh from final state

2027-01-04. In force.

## The problem

A server can be killed between any two steps, and come back with its disk, an old one or none. A design that reacts to
events ("on an accepted shuffle, start the next") needs a recovery path for each event that it may have missed, and each
path needs its own tests.

## What we built

`Mixer::poll` takes the final state, what the disk holds and who is present, and returns what is wanted now: blobs to
fetch, chores to start, statements to post. It has no sockets and no clock. There is no recovery code, because a start
is only a poll with less in memory. A lost message is wanted again half a second later. Repair after a wiped disk is the
same poll noticing that blobs it signed for are not there.

That works because nothing a server says depends on chance. Its deal, key share, shuffles, decryption shares and proof
nonces all derive from the round secret and final state. The round secret is made with the node's keys, before the
manifest, which lists the public key derived from it. So one backup, taken at any time, restores a server fully, and
destroying that one secret retires it. A long-lived key for receiving shares would have let anyone who stole it later
read the key shares back off the board.

## Options not taken

These were weighed on paper, not built.

- **Running the whole node on the consensus library's deterministic runtime.** One simulation would then cover
  everything, but the library's traits would spread through the server, and every seed would pay for thousands of
  signatures. There are two simulations instead: the real engine with a toy application, and the real server logic on a
  model board. What lies between them is covered by rehearsals with real processes.
- **Gathering vouches outside the board** and posting one certificate. It saves one block for each step, but adds a second
  way for things to be true. With offers on the board, a second offer for a slot is evidence without more ado, and
  everyone sees the same picture of who is late.
- **Blobs over the board's links.** A 51 MB batch in front of a vote holds it for 4 s at 100 Mbit/s. Blobs are public and
  named by hash, so they go over HTTP on their own port.
- **Ranges of one blob for distribution.** A server needs a ninth of each of nine batches, and must be able to check it
  without the rest. Instead of a Merkle tree inside blobs, the last shuffle of the first phase is offered as one blob for
  each destination.

## Where deciding afresh went wrong

The independent checker found two faults in repair, both from deciding on too little.

- A server that was replaying the board saw its own old offer as pending, found the blobs gone, and shuffled again. The
  bytes were the same, so it was only waste, but accepted work was redone. A task now counts as due only once the node is in step.
- When every holder of a blob has lost it, its author computes it again after 30 s without progress. Each recomputed link of
  a chain counted as progress, so the next waited 30 s more: 207 s in simulation, for a round of 15 s. The verdict now stands
  until all is back.

Outputs had been left out of that: with every holder wiped, their signers waited for good and never voted again. An output is
made from shares, whose authors need not be among its signers and so did not know that it was missed. Now a server wants every
output that it gave a share of, which costs nothing since every node fetches them all. If that stands still, it makes its share
again and combines the first T+1 that it can get. A false share that nobody looked at in the round turns up here, too late for
an accusation, so it is set aside in memory. This needs T+1 of the true shares' authors, as a lost shuffle needs its own.
