# The journal

One entry for each key decision: the problem, the options with their numbers, what failed, and the wrong guesses. A figure
here is what was measured then; [docs/benchmarks.md](../docs/benchmarks.md) has those of the present code.

## Cryptography

- [key-generation](key-generation.md): a threshold key that cheating or absent servers cannot block, and the proof in a deal
- [shuffle-proof](shuffle-proof.md): why Bayer–Groth with one row, and what it costs
- [shuffle-blocks](shuffle-blocks.md): eight blocks cut the proof from 96 bytes a row to 20, for a slower prover
- [threshold-decryption](threshold-decryption.md): one endorsed claim a batch keeps the shares out of the record
- [eight-lanes](eight-lanes.md): our own AVX-512 arithmetic for public points
- [lanes-without-ifma](lanes-without-ifma.md): exact floating-point arithmetic for older processors, and why it only just stayed
- [plain-integers](plain-integers.md): the same curve code over `fiat-crypto`, for ARM; it gains less than we hoped
- [proving-the-fields](proving-the-fields.md): z3 proves the bounds of both fields from their own source
- [cheaper-secrets](cheaper-secrets.md): halving points to compress in batches, and tables that stay in the cache
- [halving-the-input](halving-the-input.md): handing dalek halves of the public input, so that a shuffle needs none of its square roots
- [constant-time](constant-time.md): a shuffle that leaks nothing through addresses, which replaced the two above
- [cheaper-checks](cheaper-checks.md): caching square roots between shuffles, and longer digits in sums
- [fewer-additions](fewer-additions.md): where a mix spends its CPU, sums without buckets, and cheaper tables for secrets
- [naming-winners](naming-winners.md): Meek's method from a library, outside the record, with ties by lot
- [ballot-encoding](ballot-encoding.md): bit fields that give each ballot exactly one plaintext
- [two-tracks](two-tracks.md): mixing comments apart from answers, and why the answers may be decrypted first
- [constituencies](constituencies.md): a track for each region, pools for the short ones, and each track's share of the batches
- [remix](remix.md): mixing a track again when three liars and a lost disk have taken a blob of its record
- [anonymity-report](anonymity-report.md): figures that anyone can recompute, from a known set drawn by the coin

## The board

- [valid-blocks](valid-blocks.md): a block holds only valid entries, so that one certificate is a receipt
- [board-engine-and-store](board-engine-and-store.md): consensus from a library, and blocks in a file of our own
- [board-timeouts](board-timeouts.md): skipping a dead leader quickly, and a slow one never
- [slowest-receipts](slowest-receipts.md): short timeouts, leader reputation and hedged requests; and why not a board without leaders
- [a-quiet-board](a-quiet-board.md): no timer until a block is due, heartbeats for all else that blocks did, and how long ballots gather
- [forks-after-a-lost-journal](forks-after-a-lost-journal.md): three forks by four liars and one restored node, the model that finds them, and rejoining after the seal
- [board-rejoin-guard](board-rejoin-guard.md): coming back with an old or empty disk, and never voting twice
- [forks](forks.md): how witnesses could read a ballot, and what strict secrecy needs besides seven signatures

## The server

- [host-and-core](host-and-core.md): decisions in a crate with no I/O, a host apart from its round, and what that cost in lines
- [one-interface](one-interface.md): one `Core` that the server and the simulator both drive, answers that must be saved first, and a fork that went unnoticed
- [many-rounds](many-rounds.md): a lasting host, proposals over the network, one-time box keys, and one port for every board
- [level-triggered-server](level-triggered-server.md): every decision is made afresh from final state, so there is no recovery code
- [takeover](takeover.md): when to take over another server's step
- [full-links](full-links.md): five ways in which a round choked on thin links, and why shares were made twice
- [tracks-side-by-side](tracks-side-by-side.md): comments beside the answers, and a shuffle sent before its proof; both lost to more batches
- [the-slowest-server](the-slowest-server.md): a shuffle's output travels early after all; why filling idle time gains nothing; where a round and its auditor spend their CPU
- [hundreds-of-tracks](hundreds-of-tracks.md): scheduling all constituencies' batches as one set, and the polls that cost twenty times the mix
- [following-the-bottleneck](following-the-bottleneck.md): wider tables, shuffling in advance and thin links, at full size
- [intake-for-less](intake-for-less.md): SIMD checks, compact blocks and fewer views; two targets missed without IFMA
- [the-drain](the-drain.md): counting every ballot accepted before the cutoff, when to seal, and extensions
- [a-drain-that-filled-its-links](a-drain-that-filled-its-links.md): repeated lists kept a board from ever sealing on thin links
- [a-million-readers](a-million-readers.md): files made once, a bounded rate for the public, and nginx in front
- [an-outage-at-the-cutoff](an-outage-at-the-cutoff.md): servers extend the cutoff by themselves, and signers hold back the seal
- [one-scheduler](one-scheduler.md): the simulator drives the node's own downloads; what that found, and liars who are just in time
- [bundles](bundles.md): many submissions in one request, so that one client can keep promise 7 at 10,000 a second; and hedges that fed each other
- [the-door](the-door.md): accounts for addresses, shedding before the handshake, and why a reset is not cheap
- [the-end-of-a-backlog](the-end-of-a-backlog.md): why nine handshakes in ten carried nothing after an overload
- [overload](overload.md): why intake collapsed past its capacity, which was not the board
- [inputs-on-disk](inputs-on-disk.md): plain files with checksums in memory against redb, a replay in place of a checkpoint, and what 100 million ballots need
- [one-memory-budget](one-memory-budget.md): a node in 1 GiB: shares for its caches, downloads that spill, and more batches for large rolls
- [node-folder](node-folder.md): no command may make a used key look new
- [certificates](certificates.md): ACME inside the node, and what it does while the authority is down
- [backups](backups.md): a key on paper for each round, so that destroying it destroys every copy
- [packaging](packaging.md): a reproducible Debian package, and a vote in a clean Debian
- [public-port](public-port.md): the OpenAPI description, metrics, and searching comments without an index

## Trade-offs, measured

- [version-1-benchmarks](version-1-benchmarks.md): the last figures of version 1, with more servers and ten million ballots
- [version-2-benchmarks](version-2-benchmarks.md): the last figures of version 2
- [version-2-first-benchmarks](version-2-first-benchmarks.md): version 2 in turn with version 1, before its last changes
- [parallel-or-cascade](parallel-or-cascade.md): nine batches against a true cascade: 2.4 times faster, for 1.5 times the CPU
- [closed-committees](closed-committees.md): a batch's shufflers check each other; the order of downloads; what the timelines showed
- [pieces-and-windows](pieces-and-windows.md): why thin links stood idle; relaying blobs in pieces, pacing auditors, and replacing starved checkers
- [taking-heuristics-out](taking-heuristics-out.md): 34 rules of the scheduler and the downloads, each switched off in turn; ten went
- [who-verifies](who-verifies.md): T+1 checks of a shuffle against everyone checking everything
- [batch-count](batch-count.md): more batches than servers gain nothing, and why not even after deaths
- [scaling-with-servers](scaling-with-servers.md): what stopped a server's work falling as 1/M, and what still does

## Members and auditors

- [credentials](credentials.md): a link of 72 characters, for 2.4 million members
- [changing-the-roll](changing-the-roll.md): lost letters, late members, two issuers and codes to type
- [five-commands](five-commands.md): a vote in five commands that can be run again, and a turnout in place of two thresholds
- [declaring-the-outcome](declaring-the-outcome.md): majorities, seats and ties by rules in the manifest; the report; a new kind of question does not compile
- [the-embargo](the-embargo.md): one more deadline on the board, and when a secret may then be destroyed
- [paper-beside-online](paper-beside-online.md): a mark that voids a code, why it has a limit, and totals that the record cannot prove
- [client-failover](client-failover.md): when to believe a server, and when to ask the next
- [web-pages](web-pages.md): one committed file for each page
- [the-page-on-the-network](the-page-on-the-network.md): two connections a member, and retries that do not deepen an overload
- [a-shared-phone](a-shared-phone.md): whose ballot the page shows, what a share is of, and how members reach the result
- [hosting-the-pages](hosting-the-pages.md): no server serves the ballot page; the checker; credentials that follow an id
- [wording](wording.md): languages and links in a manifest, the time left, rounds of messages, compression and Firefox
- [hiding-comments](hiding-comments.md): each operator chooses what their page shows, and the record stays exact
- [following-a-round](following-a-round.md): verifying while the round runs, and why nodes verify only after it
- [verifying-in-a-gigabyte](verifying-in-a-gigabyte.md): bounded memory, and checking a record without keeping it
- [verifying-in-a-browser](verifying-in-a-browser.md): the same verifier as WebAssembly, in workers that share no memory, and a committed build that cannot go stale
- [a-smaller-record](a-smaller-record.md): the answers' record without comments, plaintexts without padding, and what the rest consists of
- [record-and-verifier](record-and-verifier.md): one certificate for the record, and a verifier that names the right culprit
- [second-verifier](second-verifier.md): a verifier written from the specification alone, and what that lacked

## Testing

- [tests-in-ten-minutes](tests-in-ten-minutes.md): running the tests side by side, and what moved to `make soak`
- [testing-the-proofs](testing-the-proofs.md): forgeries that each fail exactly one equation
- [simulating-a-round](simulating-a-round.md): thousands of seeded fault schedules over the server's real logic
- [liars](liars.md): dishonest servers, and which of their lies stay unnamed
- [late-lies](late-lies.md): naming a server whose two offers, or false offer, come too late to matter
- [breaking-the-rules](breaking-the-rules.md): breaking each safety rule on purpose, to see that a test notices
- [faults-without-root](faults-without-root.md): cuts, pauses and lost disks among real processes, and how far to believe them
- [measuring-with-browsers](measuring-with-browsers.md): members as browsers in a rehearsal, and what a comparison with Chromium found
- [rehearsal-opening-time](rehearsal-opening-time.md): fixing the opening before anything can be encrypted
- [read-errors-and-lost-blobs](read-errors-and-lost-blobs.md): a failed read deletes nothing, and a server that lacks a blob still votes
- [rehearsing-the-remix](rehearsing-the-remix.md): losing a blob on purpose among real processes, and what the judges had wrong
- [bad-disks-and-floods](bad-disks-and-floods.md): failed writes, floods and overload

## Independent checks

- [shuffle-review](shuffle-review.md): a reading of the shuffle argument and the cryptography around it
- [review-of-tracks-and-arithmetic](review-of-tracks-and-arithmetic.md): the two tracks, the members' pages and the new arithmetic, checked independently
- [attack-review](attack-review.md): two readings as an attacker with three servers, and what they found and left
- [review-from-letter-to-result](review-from-letter-to-result.md): the federation, letters, changes to the roll, backups and restored nodes, checked independently
- [review-of-intake-and-keys](review-of-intake-and-keys.md): the drain, key generation and the follower as an attacker sees them, and the fault tests that changed
- [review-of-the-remix](review-of-the-remix.md): the remix as an attacker reads it: followers that never ended, and a pause that did
- [review-of-transfers-and-tests](review-of-transfers-and-tests.md): false reports of starving, the cheaper arithmetic, and which changed tests had become looser
- [attack-on-the-port](attack-on-the-port.md): floods that are not the lab's
- [floods-among-members](floods-among-members.md): spare handshakes for flooded addresses, downloads that hold nothing, and what is cause for an extension
- [review-of-constituencies](review-of-constituencies.md): constituencies, the embargo, early outputs, hash chains, paper and the audit page as an attacker reads them
- [review-of-changed-tests](review-of-changed-tests.md): every test that changed for version 3: one that had been made to pass, and those that a quiet board had emptied
- [checking-the-promises](checking-the-promises.md): a checker written from the promises alone
- [checking-version-3](checking-version-3.md): browsers, floods, the quiet board, extensions and a real remix, under faults and with new seeds
- [checking-constituencies](checking-constituencies.md): pools, outcomes, embargoes and paper under faults, and remixes that wait in turn
- [the-lab](the-lab.md): keeping the test rig out of `parmix`, and one judge for rehearsals and simulations
- [tidying](tidying.md): a reading of all the Rust as a newcomer, and the licence check
- [a-federations-first-year](a-federations-first-year.md): the package and its guides, tried independently over four rounds
- [a-first-annual-meeting](a-first-annual-meeting.md): regions, paper, an embargo and votes in the room, tried independently from the guides
- [reading-as-a-newcomer](reading-as-a-newcomer.md): version 2 read independently: what was hard to understand, and which aims of the rearrangement are met
