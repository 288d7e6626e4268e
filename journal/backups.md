# A backup's key is on paper, one for each round

2027-01-05. In force.

**The problem.** A backup held the round secret in the clear, and the guide asked the operator to destroy every copy at the end. Nobody can know
that they have: files reach sticks, laptops and snapshots. The record is public for good, so four forgotten copies, found years apart, would open every ballot.

**Where the key is.**

| option | why not |
|---|---|
| One lasting backup key, with only its public half on the node | It needs nothing for each vote. But that one key then opens every round that was ever backed up, and cannot be destroyed while the node lives. |
| Keys for each round, derived from a lasting one | The same. |
| A key for each round, kept on the node and erased with the round | Retiring would need no person, but the key is lost with the disk, which is when it is wanted. |
| A passphrase that the operator chooses | People reuse and remember them, and a forgotten file can be guessed at for years. |
| No backup of rounds, since T servers may be lost anyway | It spends the tolerance for liars on dead disks, over a window of weeks. |
| **A random key for each backup, shown once, for paper** | Chosen. It costs 36 characters of handwriting a vote. |

`join` and `approve` write the file and show the key, so there is no further command and no way to forget the step. The file is useless alone, so
ordinary nightly backups may take it. A round's backup holds the identity too: one file and one paper restore a node. No backup holds an unused one-time key,
since the identity's paper is kept for years, and would then open future rounds. Retiring also deletes the node's own copy of the file.

**The cipher.** The obvious library is `age`. Version 0.13 adds 49 crates to the 480 in `Cargo.lock`, among them a translation system and a post-quantum
key exchange, and its keys have 74 characters. What it offers is recipients, passphrases and streams, and we have a few kilobytes under a
random key that is used once. That is one call of ChaCha20-Poly1305, from aws-lc-rs, which rustls brings already. The loss is that the `age` command cannot
open the file, but only `parmix` could use what is inside.

The key has 128 bits, stretched by BLAKE3, and is written in Bech32m. Its checksum tells a slip of the hand from a wrong paper. The label (body and round) is in the
clear, so that `restore` can say which paper to fetch, and is authenticated.

**What this cannot do.** The key passes through a terminal, whose scrollback or session log may keep it, and an operator may photograph the paper. The guide warns of both.
The node retires a round by itself, but only a person can destroy the paper. An image of the whole disk holds the secret in the clear, so the guide still forbids those.
