# Many rounds on one host

2027-01-05. In force for registers. [one-board-for-a-register](one-board-for-a-register.md) replaces a board and threads for each round.

## The problem

Every vote was a new installation. Tried as a new user would, it took each volunteer 24 commands, and 33 files passed by hand. Now a body runs
four commands once, besides installing, and `parmix approve` for each vote. Two files pass by hand, once: `public.json` and `federation.json`.

## What we chose

**The round's address is in the manifest.** A node's `url` there ends with `/rounds/NAME`, so no client, page or verifier changed. The name is the
beginning of the nonce. The id would read better, but it is the hash of the manifest, so every client would have had to build the address itself.

**The manifest's format did not change.** The signatures on box keys are in the proposal, which only nodes see. A verifier could do nothing with them:
they protect secrecy, which no record shows. A key takes M − T deals, each signed for the round's id, so "M − T approvals start it" needed no new rule.

**One board port, with the round's id as the first 32 bytes of a connection.** Each round keeps its own engine, handshake, queues and threads.
We did not build the two alternatives. One mesh for all rounds would have shared queues and a panic between them. A relay to a private port for each
round would have copied every byte once more. Ours costs a wrapper around commonware's runtime, about 250 lines, since its sockets cannot be made from an
accepted connection.

**A round has its own runtime, and a failure restarts only that.** A process for each round would also contain running out of memory, but the ports would
then need a proxy or passed descriptors, and TLS would end in the wrong process. The rounds share the threads for arithmetic, and the public port's
connections. One stalled round can hold three quarters of those, and all of them together [seven eighths](review-from-letter-to-result.md).

**Commands change only the folder.** The host looks at it four times a second. So `approve` and `retire` work whether or not the node runs, and there is no
administrator's port to protect.

## One-time keys

They follow the one-time prekeys of Signal's X3DH, whose known weaknesses are draining and reuse. Only the organiser can use a key up.

| attack | what stops it |
|---|---|
| The organiser gives an absent server a box key of its own, and so gets that share | Every node checks each key's signature, and the whole list of nodes against the federation |
| Two proposals take one key, whose owner is away or rolled back | Every node remembers the keys of all nodes. Two boards share an honest node, so only one of them starts |
| A server that was absent keeps a key that opens its share of an old round | It learns of old proposals from its peers, and erases the key. One that it never learns of expires within a year |
| The organiser proposes a running round again to a restored node, which then votes twice | Only finding an unused key of its own gives a node an empty journal. So witnesses have keys too, bound to the id through the nonce |
| A signature from another round | Every vote, statement and pass already named its round |

A rolled-back disk is the case of an old journal, which [the rejoin guard](board-rejoin-guard.md) handles as before. Promise 3 never rested on the journal alone:
a shuffle is a function of the round secret. Rolling back does bring a retired secret back, as any copy of the disk would.

## Wrong guesses

- **"Refuse a key that its owner no longer offers."** A liar could then withdraw its key after the proposal, and no honest node would approve: one server
  would break promise 8. For the same reason a server that offers no key gets one that nobody owns, and counts as down.
- **"A key belongs to a round once the round is approved."** The others deal to an absent server all the same. The key moves when the proposal is stored.
- **"Remember used keys by their bytes."** A liar could offer another server's key as its own, and so use it up. The signature is compared too.
- **"End the process when every round has failed",** which would have kept the fault tests as they were. A node with one corrupt round could then never be
  proposed another. Rehearsals pass `--stop-on-failure` instead, so that no failure goes unnoticed there.
- **"Receive one roll at a time."** A peer that sent slowly on purpose would hold the turn until the honest peers' connections timed out, for ever. There are
  T+1 turns.

## Measured

Five nodes on one busy machine, in a build with assertions, one run. Proposing a roll of 2.4 million (77 MB) to four nodes took 1.6 s, and the fifth had it from its
peers 0.9 s after it started. One node, with `threads = 2`:

| rounds | threads | open files | memory |
|---|---|---|---|
| none | 16 | 29 | 22 MB |
| that one, before its opening | 29 | 53 | 126 MB |
| and twelve small ones | 172 | 318 | 364 MB |
| all removed | 16 | 31 | 145 MB |

Two rounds at once on eleven nodes, with 20,000 and 30,000 submissions and three servers killed during the first one's mix, kept every promise. They were verified
8.4 s and 5.4 s after their cutoffs, in one run on the same machine.

## What is left

A retired round keeps its ledger in memory, and replays its board at every start, until it is removed. A round that never ends is retired only by hand.
