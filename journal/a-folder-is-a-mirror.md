# A record's folder is a mirror, once it has an index

2027-01-08. In force.

**The problem.** Only a node could serve a record to `parmix verify --follow`, and nothing in it could be checked before a whole file had come. Any web server should do, and each MiB should prove itself.

**Options.** The first two were weighed, and not built.

| | against it |
|---|---|
| A new layout: tiles of headers and of blocks, and files by digest, the same on nodes and in folders | Both verifiers, the checker and the corpus would need a second reader for as long as records of 0.3.0 exist. A tile of 256 blocks can be 256 MiB, so it would need an index inside it anyway. |
| Nodes serve ranges of `board.log` | A node stores a register's blocks, and not a round's log. To turn an offset into a block it must first read every earlier one. A follower would need two round trips for each new block. |
| **The folder as it is, and an index beside it** | Nodes and mirrors have different addresses for the same piece. That is one `match` for each kind of file. |

**The choice.** [The index](../docs/spec-mirrors.md) has a tree for each file over 2 MiB, and for each 256 blocks a tile with their headers, their places in the log and a proof of finality.
A node gives the same pieces at the routes that it had, with `&to=` and `/tree` added, and puts the index into `record.tar`.

- Each tile has its own proof, so a reader goes forwards from any height and holds no list of all headers.
- Nobody certifies an offset. Taken from one source and used at another, it would let a liar frame an honest mirror. So a reader asks a mirror for the tile before each range, which adds about 25 kB to a piece.
- The index is no part of the record. Otherwise a damaged hint would make a verifier say that an election is wrong. Its names are fixed, so that no false `result.html` can hide in it.
- No list of received pieces is kept. After a kill the file is hashed, and compared with its tree.
- On a miss, nginx's cache fetches the whole file for any range. `deploy/nginx.conf` now caches in slices of 1 MiB.
