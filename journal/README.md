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
- [one-phase-for-one-batch](one-phase-for-one-batch.md): half the steps for a small track, and batches that follow the turnout
- [the-early-seal](the-early-seal.md): phase one before the cutoff, what it leaks, and how it yields to intake
- [tuning-the-arithmetic](tuning-the-arithmetic.md): the roofline for IFMA and AVX2, four changes and what each gains, two blocks for wide rows, and why 30% was missed

## The board

- [valid-blocks](valid-blocks.md): a block holds only valid entries, so that one certificate is a receipt
- [board-engine-and-store](board-engine-and-store.md): consensus from a library, and blocks in a file of our own
- [one-vote-log](one-vote-log.md): one file for the votes, an engine that waits for no disk, and a slow node that keeps up (bug 912)
- [larger-blocks](larger-blocks.md): blocks of 4 MiB, which a leader fills only as far as a view has time for
- [two-syncs-a-view](two-syncs-a-view.md): a sync that no vote waits for is put off, blocks grow on slow disks, and memory stays flat
- [a-view-at-the-peak](a-view-at-the-peak.md): intake's roofline, and what a leader and a voter do for each ballot
- [what-a-silent-leader-costs](what-a-silent-leader-costs.md): a quarter of a second, once; and three changes to who is skipped
- [board-timeouts](board-timeouts.md): skipping a dead leader quickly, and a slow one never
- [slowest-receipts](slowest-receipts.md): short timeouts, leader reputation and hedged requests; and why not a board without leaders
- [a-quiet-board](a-quiet-board.md): no timer until a block is due, heartbeats for all else that blocks did, and how long ballots gather
- [forks-after-a-lost-journal](forks-after-a-lost-journal.md): three forks by four liars and one restored node, the model that finds them, and rejoining after the seal
- [board-rejoin-guard](board-rejoin-guard.md): coming back with an old or empty disk, and never voting twice
- [forks](forks.md): how witnesses could read a ballot, and what strict secrecy needs besides seven signatures
- [a-board-with-a-change-never-begins-again](a-board-with-a-change-never-begins-again.md): the fix that bug 61 was said not to have
- [formats-of-version-4](formats-of-version-4.md): chains of sections, the early seal and static records, decided on paper
- [founding-a-successor](founding-a-successor.md): signatures beside the file, attempts, and a stop that is the signature itself
- [rejoining-and-successors](rejoining-and-successors.md): rejoining between rounds, and founding a successor
- [rounds-on-one-board](rounds-on-one-board.md): sections, copies and facts, and what the draft and the first code had wrong
- [a-note-for-the-vote-log](a-note-for-the-vote-log.md): how a node notices that its vote log has lost its last records

## The server

- [host-and-core](host-and-core.md): decisions in a crate with no I/O, a host apart from its round, and what that cost in lines
- [one-interface](one-interface.md): one `Core` that the server and the simulator both drive, answers that must be saved first, and a fork that went unnoticed
- [many-rounds](many-rounds.md): a lasting host, proposals over the network, one-time box keys, and one port for every board
- [level-triggered-server](level-triggered-server.md): every decision is made afresh from final state, so there is no recovery code
- [takeover](takeover.md): when to take over another server's step
- [full-links](full-links.md): five ways in which a round choked on thin links, and why shares were made twice
- [tracks-side-by-side](tracks-side-by-side.md): comments beside the answers, and a shuffle sent before its proof; both lost to more batches
- [the-slowest-server](the-slowest-server.md): a shuffle's output travels early after all; why filling idle time gains nothing; where a round and its auditor spend their CPU
- [why-servers-idle](why-servers-idle.md): a timeline of the mix, two jobs in each lane, and an auditor that syncs as it goes
- [where-the-time-goes](where-the-time-goes.md): the main job beside its limit, phase by phase, and what gives way under more load
- [figures-of-0-6-0](figures-of-0-6-0.md): the release in turn with 0.5.0 on separate machines, its growth, and a round with every kind of fault
- [an-auditor-that-keeps-up](an-auditor-that-keeps-up.md): fresh pages cost the auditor as much as its arithmetic, and hints on its link did not pay
- [one-host-figures-of-0-6-0](one-host-figures-of-0-6-0.md): the release in turn with 0.5.0 in a meeting, an outage, overload and 1,000 constituencies; every target for speed is missed
- [the-small-rows-on-one-host](the-small-rows-on-one-host.md): a meeting, phones and constituencies in turn with 0.5.0; all are quicker, and each misses its target
- [handing-over-seats](handing-over-seats.md): a server that falls behind gives work away; smaller batches, shares made ahead, and why late binding lost
- [hints](hints.md): one store for square roots, which serves early decoding, small caches and fast links
- [where-a-servers-cycles-go](where-a-servers-cycles-go.md): the roofline, jobs that start before the sync, reused memory; and why the CPU is still not halved
- [holding-back-less](holding-back-less.md): why the early seal still holds back a sixteenth, and comes once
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
- [one-connection-a-member](one-connection-a-member.md): a page that asks only at the review, T + 1 signatures from one server, a hedge on silence, and why resets and not pauses fed an overload
- [assurances-with-a-nonce](assurances-with-a-nonce.md): how one server proves what T + 1 found after the page asked, with no clock; and a receipt that hid a correction
- [where-a-members-wait-goes](where-a-members-wait-goes.md): a hall in debt at the opening, the floor of four round trips, and what keeps the ports from their targets
- [overload](overload.md): why intake collapsed past its capacity, which was not the board
- [inputs-on-disk](inputs-on-disk.md): plain files with checksums in memory against redb, a replay in place of a checkpoint, and what 100 million ballots need
- [one-memory-budget](one-memory-budget.md): a node in 1 GiB: shares for its caches, downloads that spill, and more batches for large rolls
- [node-folder](node-folder.md): no command may make a used key look new
- [certificates](certificates.md): ACME inside the node, and what it does while the authority is down
- [backups](backups.md): a key on paper for each round, so that destroying it destroys every copy
- [packaging](packaging.md): a reproducible Debian package, and a vote in a clean Debian
- [public-port](public-port.md): the OpenAPI description, metrics, and searching comments without an index
- [authenticated-time](authenticated-time.md): authenticated time in place of the older clock
- [closing-period](closing-period.md): why the seal now needs T + 1 servers' word, and the drain is gone
- [waiting-for-members](waiting-for-members.md): signed presence in place of the roll call, and short steps in place of the ladder
- [waiting-though-others-get-through](waiting-though-others-get-through.md): from the cutoff on, only abandoned pages explain silence
- [each-block-once](each-block-once.md): a ballot's cost in the nodes: 6% less, where a third was counted
- [events-in-place-of-clocks](events-in-place-of-clocks.md): the board says when a round secret goes
- [rationing-by-credential](rationing-by-credential.md): floods from members' own addresses, nginx in front, and what a server must know at the close
- [additions-carry-a-pseudonym](additions-carry-a-pseudonym.md): the board refuses a late member's second slot
- [many-small-batches](many-small-batches.md): where 400 constituencies spend their time, why statements share no signature, and a meeting's floor in round trips
- [one-board-for-a-register](one-board-for-a-register.md): rounds share their register's board and threads, finished ones are replayed on demand, and a start reads checkpoints
- [work-follows-speed](work-follows-speed.md): speeds on the board, seats in proportion, liars who boast, and comments in spare time
- [an-officer-tries-registers](an-officer-tries-registers.md): an officer tries registers
- [an-outsider-checks-registers](an-outsider-checks-registers.md): no receipted ballot lost; `chair result` gave up in an outage; two false alarms
- [a-member-tries-registers](a-member-tries-registers.md): 2,000 pages behind one address, and rounds that change under a member
- [a-heap-for-each-thread](a-heap-for-each-thread.md): a series' memory grew in glibc's 200 heaps
- [a-long-roll-on-a-node](a-long-roll-on-a-node.md): a start that does not read the roll, and peers that send it in turn
- [no-bundles](no-bundles.md): why small tracks share no statement in the record, and what a small track costs
- [hundreds-of-constituencies](hundreds-of-constituencies.md): the auditor had too few blobs in flight, and the rest of the profile is flat
- [a-chain-of-named-outputs](a-chain-of-named-outputs.md): a meeting's timeline, and the checked model of a design that was not built
- [a-chain-of-pledges](a-chain-of-pledges.md): a meeting's steps overlap, with one new statement and no second shuffle
- [a-meetings-timeline](a-meetings-timeline.md): a meeting's wait was four proofs on two threads each, one after another; and why a series' first receipts are slow
- [catching-up-at-the-links-rate](catching-up-at-the-links-rate.md): reading ahead, and sending a lagging node less
- [resuming-a-round](resuming-a-round.md): a checkpoint made of the blocks without their ballots, over files that only grow
- [twelve-million-on-a-node](twelve-million-on-a-node.md): the sums, who keeps the record, the default budget, and what grew faster than the job
- [twelve-million](twelve-million.md): twelve million ballots on uneven machines
- [what-keeps-the-targets-out-of-reach](what-keeps-the-targets-out-of-reach.md): profiles and bounds for constituencies, 500,000 ballots, CPU a ballot and a waiting register
- [stand-ins-from-the-far-side](stand-ins-from-the-far-side.md): a fixed order of stand-ins shares out failed neighbours' seats; late batches spare slow servers; fewer relays; the lab's browsers wait for the opening
- [players-and-a-judge](players-and-a-judge.md): clients on several machines, and the judge's memory
- [version-3-on-separate-machines](version-3-on-separate-machines.md): version 3 on separate machines
- [decryption-after-three-losses](decryption-after-three-losses.md): why the survivors' work cannot follow their speed
- [second-copies-in-a-rush](second-copies-in-a-rush.md): slow receipts during a catch-up came from relays; a ration was built and left out
- [several-votes](several-votes.md): a slot for each vote and one link for all; built, unreviewed, and replaced by the next two
- [weights-by-bloc](weights-by-bloc.md): a weight belongs to a track and never to a ballot; exact shares; what a short bloc does
- [electorates-and-proxies](electorates-and-proxies.md): both are lists in the manifest, and a holder's code is a second key to the member's slot
- [a-chair-for-one-vote](a-chair-for-one-vote.md): one round stays open from the post into the hall
- [room-on-the-ballot-page](room-on-the-ballot-page.md): what saved 3 kB of the compressed page, and what did not
- [three-runs-on-separate-machines](three-runs-on-separate-machines.md): the large rounds again, on new seeds
- [version-5-on-separate-machines](version-5-on-separate-machines.md): 2.4 million beside 0.5.0, with a timeline
- [version-5-on-one-host](version-5-on-one-host.md): constituencies, a meeting and phones beside 0.5.0: every target is missed
- [what-a-correction-inherits](what-a-correction-inherits.md): withdrawals and marks for paper, as rules of the board
- [allocators-and-receipts](allocators-and-receipts.md): more heaps and jemalloc gain little for their memory, so four heaps stay; and 5,000 browsers a second exhaust one host's memory
- [mutations-of-0-4-0](mutations-of-0-4-0.md): the mutations of 0.4.0
- [mutations-of-0-6-0](mutations-of-0-6-0.md): all mutants in one build; seven faults of patches and tests, and ten that did not run
- [timing-release-0-4-0](timing-release-0-4-0.md): three turns against 0.3.0; 1.6 times as fast at 500,000 and 2.3 with constituencies, with slower receipts
- [one-rule-for-which-vote-is-meant](one-rule-for-which-vote-is-meant.md): one rule says which vote is meant
- [membership-runs-a-board](membership-runs-a-board.md): one function for a node's life, a certificate in place of a second approval, and the simulation that finds three old bugs
- [old-rounds-keep-their-blocks](old-rounds-keep-their-blocks.md): a plain record has one certificate, so rounds of 0.3.0 are not migrated; one rule mends them
- [the-rooms-of-the-server](the-rooms-of-the-server.md): three new crates, a type for the vote in force, metrics and threads; the lines have not fallen
- [the-folder-follows-the-board](the-folder-follows-the-board.md): a node's folder follows the board
- [what-the-first-fixes-cost](what-the-first-fixes-cost.md): what the first fixes after 0.4.0 cost
- [which-formats-changed](which-formats-changed.md): which formats changed after 0.4.0, and why the others did not
- [whose-fault-a-refusal-is](whose-fault-a-refusal-is.md): whose fault a mail server's refusal is
- [a-longer-closing-period](a-longer-closing-period.md): a twelfth of the window saves a member who is cut off alone, and what it costs
- [ready-rests-on-the-peers](ready-rests-on-the-peers.md): a node is ready only if it holds what its peers name
- [played-limits](played-limits.md): each documented limit is one that has been played
- [a-cheaper-check-of-ones-own-proof](a-cheaper-check-of-ones-own-proof.md): a cheaper check of one's own proof
- [browsers-on-separate-machines](browsers-on-separate-machines.md): 2.4 million browsers, slow disks and the mix in turn with 0.6.0, and how the new code collapsed
- [callers-who-have-gone](callers-who-have-gone.md): why a backlog drains slowly, and what was tried
- [large-writes-at-a-pace](large-writes-at-a-pace.md): large writes at a pace, and fewer operations for a block
- [notes-of-writes](notes-of-writes.md): the board names the member of each lost write
- [one-server-proves-the-opening](one-server-proves-the-opening.md): one server proves the opening
- [one-way-to-change-a-row](one-way-to-change-a-row.md): one way to change a row
- [players-as-browsers](players-as-browsers.md): players as browsers
- [preflights-members-a-second](preflights-members-a-second.md): preflight's figure for members a second
- [thousands-of-short-blobs](thousands-of-short-blobs.md): thousands of short blobs
- [what-a-member-costs-the-port](what-a-member-costs-the-port.md): what a member costs the public port
- [testing-the-speed-work](testing-the-speed-work.md): what three testers and two readers found, and what none has seen

## Trade-offs, measured

- [version-1-benchmarks](version-1-benchmarks.md): the last figures of version 1, with more servers and ten million ballots
- [version-2-benchmarks](version-2-benchmarks.md): the last figures of version 2
- [version-4-benchmarks](version-4-benchmarks.md): the last figures of versions 3 and 4
- [version-2-first-benchmarks](version-2-first-benchmarks.md): version 2 in turn with version 1, before its last changes
- [timing-version-4](timing-version-4.md): large rounds, meetings and a series, beside 0.3.0: no ballot lost, the targets for the wait missed, and memory that grows through a series
- [timing-version-4-again](timing-version-4-again.md): half the memory and half a meeting's wait, slower receipts with four heaps, and a run of 5,000 browsers a second that gave nothing
- [parallel-or-cascade](parallel-or-cascade.md): nine batches against a true cascade: 2.4 times faster, for 1.5 times the CPU
- [closed-committees](closed-committees.md): a batch's shufflers check each other; the order of downloads; what the timelines showed
- [pieces-and-windows](pieces-and-windows.md): why thin links stood idle; relaying blobs in pieces, pacing auditors, and replacing starved checkers
- [taking-heuristics-out](taking-heuristics-out.md): 34 rules of the scheduler and the downloads, each switched off in turn; ten went
- [who-verifies](who-verifies.md): T+1 checks of a shuffle against everyone checking everything
- [batch-count](batch-count.md): more batches than servers gain nothing, and why not even after deaths
- [scaling-with-servers](scaling-with-servers.md): what stopped a server's work falling as 1/M, and what still does
- [groths-argument](groths-argument.md): short masks and a retry halve the prover, for 4 bytes a row
- [review-of-groths-argument](review-of-groths-argument.md): a second reading, what enforces each condition, and why the old prover may go
- [review-of-the-speed-tests](review-of-the-speed-tests.md): which changed tests are weaker than before, and a reading of the vote log
- [fewer-products](fewer-products.md): shares that no quorum divides, one sum for each layer, scalars in lanes; and why the CPU is not halved
- [steps-not-taken-in-the-mix](steps-not-taken-in-the-mix.md): doubled points, masks made ahead and limbs of 52 bits, as patches
- [relayed-proof](relayed-proof.md): one proof for a whole phase, measured as a prototype, and why it is off
- [what-the-first-mends-cost](what-the-first-mends-cost.md): a sixth more CPU in the mix, five connections a member, and a result five minutes later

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
- [marks-with-stubs](marks-with-stubs.md): why a paper desk can always ask again
- [nothing-between-boards](nothing-between-boards.md): a round gets letters or a correction, never both, and a rerun starts from an export
- [one-client-policy](one-client-policy.md): one schedule for the page, the library and the lab; the proof of the opening; and whether hurrying at the close lets a backlog drain
- [reading-lists](reading-lists.md): one reader for text and workbooks, what it refuses, and what it costs at 2.4 million
- [what-a-page-knows](what-a-page-knows.md): one type with a case for no answer, look-ups that never give up, and no signature without the proof of the opening
- [one-desk-one-store](one-desk-one-store.md): SQLite for each issuer, a serial on the board that shuts out stale copies, and the merge of those that 0.5.0 left
- [a-desk-with-no-memory](a-desk-with-no-memory.md): a request's id follows from its words, and the board takes one change for each
- [founding-a-register](founding-a-register.md): what still travels beside the board, a register's own one-time key, corrections within and across registers, and a series' least crowd
- [one-page-for-a-register](one-page-for-a-register.md): t + 1 held requests bring each vote, close and result; why `submit` never takes the open round; what it costs a single large vote
- [a-folder-is-a-mirror](a-folder-is-a-mirror.md): an index beside the record, and no new layout
- [a-roll-of-52-million](a-roll-of-52-million.md): lists in chunks, a sort on disk, a map that is searched in place, and keys in the lanes
- [an-auditor-on-several-machines](an-auditor-on-several-machines.md): each share replays the board, and the join only checks that all are there
- [one-downloader](one-downloader.md): pieces that prove themselves, and no source is judged by its speed
- [one-office-two-fronts](one-office-two-fronts.md): the organiser's work as a library, with typed refusals, and every problem of a plan at once
- [pages-that-say-less](pages-that-say-less.md): what was cut, what stayed, and where the bytes came from
- [passing-the-roll-on](passing-the-roll-on.md): servers agree to a successor by approving it, and peers carry the proof
- [changing-bodies-in-the-office](changing-bodies-in-the-office.md): the steps by which issuers and old nodes found a successor with no board, and each old test with its successor
- [sending-mail](sending-mail.md): whose fault a refusal is, an outbox of hashes, and reminders that void no letter
- [signed-results](signed-results.md): T + 1 servers sign the result, off the board
- [the-chair-picks-from-a-list](the-chair-picks-from-a-list.md): the chair picks a rule from the series' list
- [the-console](the-console.md): a session has two secrets, roles are types, and jobs keep no checkpoint
- [the-help-desks-log](the-help-desks-log.md): evidence that decides nothing and names nobody after `forget`; a search of 2.4 million members with no index
- [the-rulebook](the-rulebook.md): withdrawals until the seal, reserved seats, and the Scottish count beside Meek's
- [who-has-not-voted](who-has-not-voted.md): signed bitmaps, with each slot settled by T + 1 servers (bug 219)
- [a-senders-window](a-senders-window.md): a backlog by age, and a sender that is paced by its link
- [one-rule-for-rows](one-rule-for-rows.md): a three-way merge in place of the desk's guesses
- [a-sealed-store](a-sealed-store.md): checksums that keep a damaged desk from sending codes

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
- [modelling-the-closing-period](modelling-the-closing-period.md): a model that begins with the member, and the configurations that must fail
- [rehearsing-the-closing-period](rehearsing-the-closing-period.md): the window ends at the close, late requests are put off by a period, and a table of each old rule and test with its successor
- [the-main-job-with-a-closing-period](the-main-job-with-a-closing-period.md): 200,000 with crashes and liars, and a meeting, in turn with 0.3.0
- [tests-of-the-closing-period](tests-of-the-closing-period.md): each test of the drain, and its successor
- [presence-in-the-page](presence-in-the-page.md): when a page says that it is here, who pays for that, and how the close is judged
- [tests-that-the-merge-broke](tests-that-the-merge-broke.md): four tests that failed once registers and the faster mix met
- [ci-on-a-noisy-host](ci-on-a-noisy-host.md): three failures traced to slow disks (bugs 1010 to 1012), the same races in other cases, and builds before timed jobs
- [a-short-ci](a-short-ci.md): one graph of jobs, measured fractions of a core, skipping by hashes, and a cheaper demo
- [review-of-the-redesigns-tests](review-of-the-redesigns-tests.md): which tests and judges became looser with the close, the desk's store, successors and the new CI
- [stalls-and-the-cases](stalls-and-the-cases.md): every case under slow syncs and stalls of the host, and a Firefox that made the page hedge
- [tests-that-failed-by-chance](tests-that-failed-by-chance.md): five causes, found by repeating the Rust suites on a crowded host
- [races-in-the-rust-tests](races-in-the-rust-tests.md): two leavers who had not heard of a successor, three more races found with paused nodes and slow syncs, and ports that clashed
- [a-test-for-shared-nonces](a-test-for-shared-nonces.md): a test that notices shared nonces
- [bringing-in-the-open-cases](bringing-in-the-open-cases.md): bringing in a case for every open bug
- [testing-the-first-fixes](testing-the-first-fixes.md): independent tests of 0.4.0, and of the first fixes after it
- [testing-the-second-fixes](testing-the-second-fixes.md): what testers found in the first fixes' code, and in the second fixes
- [a-model-of-the-counts](a-model-of-the-counts.md): both counters against a model of the guide
- [the-pages-through-a-register](the-pages-through-a-register.md): testing the pages through a register's life
- [making-the-documents-agree](making-the-documents-agree.md): making the documents agree
- [shorter-guides](shorter-guides.md): which sentences a guide keeps, what tests read in them, and the figures that left them
- [a-shorter-specification](a-shorter-specification.md): what left the specification, where it stands now, and why the budget was missed
- [overload-played-again](overload-played-again.md): overload and floods, played again with their old limits
- [testing-the-third-fixes](testing-the-third-fixes.md): what testers found in the second fixes' code, and in the third fixes
- [the-package-of-0-5-0](the-package-of-0-5-0.md): the package of 0.5.0
- [checking-0-5-0](checking-0-5-0.md): checking the promises of 0.5.0
- [testing-the-last-fixes](testing-the-last-fixes.md): what testers found in the third fixes' code, and in the last fixes
- [reading-the-chain-and-work-ahead](reading-the-chain-and-work-ahead.md): a second reading of pledges, handovers and early starts, and bugs 1130 and 1131
- [testing-changes-of-bodies](testing-changes-of-bodies.md): independent tests of a change of bodies with no board, and of the upgrade from 0.5.0
- [testing-a-general-meeting](testing-a-general-meeting.md): weights, electorates, the chair's close, proxies and messages, from the guide alone
- [testing-the-mends-of-a-general-meeting](testing-the-mends-of-a-general-meeting.md): those mends, the page on a large roll under liars, and bugs 1150 to 1152
- [testing-the-desks-store](testing-the-desks-store.md): independent tests of the desk, its copies, lists, letters and mail
- [drawn-votes](drawn-votes.md): votes from every combination of rules, held against a separate count
- [a-quick-release-build](a-quick-release-build.md): link-time optimisation took a third of the build, and gained nothing
- [an-honest-list-of-bugs](an-honest-list-of-bugs.md): one list of open bugs, which CI holds against the tests and the journal
- [promises-owed-again](promises-owed-again.md): 21 promises that were weakened, and what became of each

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
- [loosened-limits](loosened-limits.md): what became of each limit that had been loosened, and of each failure with no known cause
- [hearing-the-judge](hearing-the-judge.md): overload excuses no lost ballot, and how tests judge that on crowded cores
- [faults-for-intake](faults-for-intake.md): cutting members off, lost packets and slow disks without root, and timing the parts of a view
- [the-lab](the-lab.md): keeping the test rig out of `parmix`, and one judge for rehearsals and simulations
- [tidying](tidying.md): a reading of all the Rust as a newcomer, and the licence check
- [a-federations-first-year](a-federations-first-year.md): the package and its guides, tried independently over four rounds
- [a-first-annual-meeting](a-first-annual-meeting.md): regions, paper, an embargo and votes in the room, tried independently from the guides
- [reading-as-a-newcomer](reading-as-a-newcomer.md): version 2 read independently: what was hard to understand, and which aims of the rearrangement are met
- [promises-of-version-4](promises-of-version-4.md): the promises that version 4 changes
- [verdicts-of-version-3](verdicts-of-version-3.md): the checks of the promises, up to 0.3.0
- [checking-the-members-pages](checking-the-members-pages.md): what held in two browsers and `parmix submit`, and why a slow device's gap is stated and not closed
- [review-of-the-desks](review-of-the-desks.md): what broke, what held, and what two restored folders cost
- [reviewing-the-closing-period](reviewing-the-closing-period.md): what held on real nodes, five bugs, and which tests are as strict as the drain's
- [reviewing-the-lists](reviewing-the-lists.md): real workbooks and exports; what held and what stays
- [review-of-the-port](review-of-the-port.md): the 12,000 browsers again, the cheapest flood that extends a vote, and how a starved generator looks from the servers
- [reviewing-events-and-time](reviewing-events-and-time.md): reviewing the retiring of keys, the upgrade and authenticated time
- [checking-the-closing-period](checking-the-closing-period.md): what an outside test found of the closing period and of retiring: no owed ballot lost in 195 rounds, and five limits
- [reviewing-the-early-seal](reviewing-the-early-seal.md): its anonymity worked out independently, and faults in the early work on real processes
- [review-of-small-batches](review-of-small-batches.md): speeds, small jobs and wide proofs held under faults, and cheaper scans did not make 400 constituencies faster
- [promises-on-a-register](promises-on-a-register.md): what registers and the early seal change in the promises
- [review-of-successors-shares-and-mirrors](review-of-successors-shares-and-mirrors.md): what held on real nodes, what broke, and which tests stay looser
- [review-of-the-office](review-of-the-office.md): 30,000 elections counted three ways, and what else held and broke
- [review-of-the-console](review-of-the-console.md): the straight way held, and second visits to a screen did not
- [review-of-checkpoints-and-laggards](review-of-checkpoints-and-laggards.md): 108 rounds with spoilt checkpoints, power cuts, lagging nodes and full disks, and a reading of the changed tests
- [reviewing-what-a-correction-inherits](reviewing-what-a-correction-inherits.md): marks held through a restart and a move, but not through a revocation and an addition
- [checking-0-4-0](checking-0-4-0.md): a partial outside check of 24 rounds, and two earlier findings traced
- [promises-of-0-4-0](promises-of-0-4-0.md): what users gain and lose in the promises of 0.4.0
- [checking-0-6-0](checking-0-6-0.md): the independent check of this release, with every verdict; a second reading of its rules; bugs 1250 to 1252
- [checking-the-last-speed-work](checking-the-last-speed-work.md): the outside check, whole, and again on the chain, the handovers and the board's syncs: no receipt lost, and a sender that pauses still loses ballots
- [checking-the-faster-version-5](checking-the-faster-version-5.md): the outside check on the new proof, vote log and membership: an outage beside a restart lost ballots (1013), and was mended
- [checking-version-5](checking-version-5.md): the outside check and the close on real processes: two kinds of outage lost ballots, and were mended
- [loose-ends-of-0-6-0](loose-ends-of-0-6-0.md): what was seen once and never explained, and what was never measured
- [reading-0-6-0](reading-0-6-0.md): a newcomer tries the map, and reads the last changes and the changed tests; it missed bug 1251
- [a-short-manual](a-short-manual.md): what left the pages on trust, the map and the changelog, and where it stands now
- [testing-the-first-mends](testing-the-first-mends.md): ten testers found 77 bugs, and a third came of our own mends

## Bugs

[The known issues](../docs/known-issues.md) list those that are open. An entry's opening line gives its standing today, and the rest is as it was written.

- [01](bugs/bug-01-declined-correction.md), fixed: after a declined correction, the issuer revokes another member
- [02](bugs/bug-02-reissue-loses-codes.md), fixed: `reissue` voids codes before it has kept the new ones
- [03](bugs/bug-03-the-answers-for-the-whole.md), fixed: the answers' record passed for the whole one
- [04](bugs/bug-04-a-live-round-deleted.md), fixed: a node deleted a live round with its secret, and refused its backup
- [05](bugs/bug-05-the-good-backup.md), fixed: `backup` and `approve` overwrote the only good backup
- [06](bugs/bug-06-restarts-in-the-drain.md), fixed: two restarts in the drain let three liars seal out an accepted ballot
- [07](bugs/bug-07-checker-least-points.md), fixed: a false ballot page passed the checker, and spoiled the votes that it disliked
- [08](bugs/bug-08-a-number-for-a-text.md), fixed: `submit --answer 2` cast another option
- [09](bugs/bug-09-the-earlier-answers.md), fixed: `submit` cast earlier answers in place of new ones
- [10](bugs/bug-10-second-tab.md), fixed: a second tab turned green for the first tab's answers
- [11](bugs/bug-11-a-stray-quote.md), fixed: a stray quote dropped members
- [12](bugs/bug-12-retire-picks-a-round.md), fixed: `retire --remove` deleted another round
- [13](bugs/bug-13-the-record-is-never-synced.md), fixed: `finish` synced nothing of the record
- [14](bugs/bug-14-reference-rule.md), fixed: a ranked election seated another candidate than the specified rule
- [15](bugs/bug-15-false-refutation.md), fixed: every honest node called a right record wrong
- [16](bugs/bug-16-resumed-for-the-answers.md), fixed: a download that went on with `--answers` was called wrong
- [17](bugs/bug-17-extend-believes-witnesses.md), fixed: `extend` called one signature certain
- [18](bugs/bug-18-one-liar-speaks-for-the-round.md), fixed: one liar spoke for the round in `status` and `abort`
- [19](bugs/bug-19-carried-online.md), fixed: the pages said "Carried" of a motion that the meeting defeated
- [20](bugs/bug-20-local-crowds-and-aborts.md), fixed: the public page overstated anonymity, and the CSV files and the audit left out aborted local questions
- [21](bugs/bug-21-page-beliefs.md), fixed: the ballot page told a wrong time left, "not confirmed" of a counted ballot, and "has not opened" during the vote
- [22](bugs/bug-22-audit-offer-and-tar.md), fixed: the audit page said that there was nothing to check, and passed a tar that unpacked to a forged result
- [23](bugs/bug-23-twice-corrected.md), fixed: a replaced round opens beside the right one
- [24](bugs/bug-24-second-issuers-list.md), fixed: the second issuer never reads its own list
- [25](bugs/bug-25-liars-take-turns.md), fixed: three liars held up the mix for ever
- [26](bugs/bug-26-compressed-answer.md), fixed in part: one liar kept a member in Chromium from voting
- [27](bugs/bug-27-overload-at-the-cutoff.md), fixed in part: overload at the cutoff loses timely ballots
- [28](bugs/bug-28-a-held-seal.md), fixed: with `auto_extend`, the seal waits over a minute for dead servers
- [29](bugs/bug-29-a-clock-put-back.md), fixed: a clock that is put back takes its node off the board for as long as the step
- [30](bugs/bug-30-blocks-that-are-not-final.md), fixed: liars who let no block become final keep an absent node from ever catching up
- [31](bugs/bug-31-one-bad-address.md), fixed: one body's address stops every round
- [32](bugs/bug-32-a-strict-round-without-keys.md), fixed: a strict round can neither decrypt nor abort
- [33](bugs/bug-33-waiting-for-ever.md), fixed: a follower waited for ever
- [34](bugs/bug-34-rankings-in-memory.md), fixed: a ranked question outgrew a node's memory
- [35](bugs/bug-35-the-auditors-memory.md), fixed: the auditor needed more than 1 GiB
- [36](bugs/bug-36-revocations-fill-memory.md), fixed: one issuer's revocations fill every node's memory
- [37](bugs/bug-37-a-long-absence.md), fixed in part: a node that was cut off for days runs out of memory when its link returns
- [38](bugs/bug-38-a-timeout-for-each-small-batch.md), fixed: one liar held up a round with many constituencies
- [39](bugs/bug-39-junk-fills-disks.md), fixed: liars filled honest disks with junk
- [40](bugs/bug-40-remixes-in-turn.md), fixed in part: remixes come a few at a time
- [41](bugs/bug-41-the-board-port.md), fixed: a stranger keeps the board's links down
- [42](bugs/bug-42-page-crashes.md), fixed: the ballot page crashed on one liar's status, and in the language `zh-yue`
- [43](bugs/bug-43-hidden-tab.md), fixed: a page in a background tab tried one server a minute
- [44](bugs/bug-44-slow-phones.md), fixed: slow phones never got the result, and the public page offered a record too early
- [45](bugs/bug-45-slow-links.md), fixed: `finish` and `propose` failed on a slow link
- [46](bugs/bug-46-half-failures.md), fixed: receipts are slow when three nodes half fail
- [47](bugs/bug-47-ready-while-behind.md), fixed: a node says "ready" while it is behind, and restored nodes wait in silence
- [48](bugs/bug-48-a-round-that-cannot-end.md), fixed: a round that could not end did not say so
- [49](bugs/bug-49-pool-reads-a-lone-voter.md), fixed: a pool gave away the lone voter of a short constituency
- [50](bugs/bug-50-answers-on-disk.md), fixed: answers and links stayed on the device's disk after casting
- [51](bugs/bug-51-strangers-hide-the-record.md), fixed: strangers kept everyone from the record
- [52](bugs/bug-52-a-secret-that-stays.md), fixed: a round's secret outlived its time
- [53](bugs/bug-53-the-organiser-arranges-the-lot.md), fixed: the organiser can arrange who wins a tie
- [54](bugs/bug-54-a-stranger-fills-the-node.md), fixed: a stranger filled the uplink and the kernel's memory
- [55](bugs/bug-55-floods-from-shared-addresses.md), fixed in part: a flood from addresses that members share costs ballots
- [56](bugs/bug-56-forged-time.md), fixed: forged time seals the board early, and no node warns
- [57](bugs/bug-57-the-tolerance-is-not-shown.md), fixed: bodies approved a tolerance that they were not shown
- [58](bugs/bug-58-link-in-history.md), replaced: an unused link survives "Start afresh" in the browser's history
- [59](bugs/bug-59-liars-delay-relays.md), fixed: liars delay relays, or fill thin links in the drain
- [60](bugs/bug-60-all-but-one-of-a-track.md), open: whoever casts all but one of a track's ballots reads that one
- [61](bugs/bug-61-aborted-record.md), fixed: an aborted round's record could become unverifiable
- [61](bugs/bug-61-already-submitted.md), fixed: `submit` said "already submitted" of a counted ballot
- [61](bugs/bug-61-lost-changes.md), fixed: journals lost before the opening undo confirmed changes to the roll
- [62](bugs/bug-62-failed-syncs.md), fixed: after a failed sync a node signed blocks that its disk lacked
- [63](bugs/bug-63-late-slots-of-another-round.md), fixed: after a correction a moved member votes twice
- [64](bugs/bug-64-correction-undoes-changes.md), fixed: a correction undoes every revocation, paper mark and addition
- [65](bugs/bug-65-confirmed-letters-vanish.md), fixed: `reissue --out` confirms codes whose file a power cut then takes
- [66](bugs/bug-66-two-commands-one-folder.md), fixed: of two commands with one `--out`, the second destroys the first one's letters
- [67](bugs/bug-67-a-list-with-two-votes.md), fixed: a list gave one member two codes
- [68](bugs/bug-68-many-candidates.md), fixed: one ballot for candidate 257 left every ranked election uncounted
- [69](bugs/bug-69-winners-cut-short.md), fixed: outcomes were cut at 500 characters
- [70](bugs/bug-70-namesakes.md), fixed: equal titles sent votes to the wrong place
- [71](bugs/bug-71-replaces-is-ignored.md), fixed: `--replaces` is ignored, and `invite` writes letters for the wrong round
- [72](bugs/bug-72-slips-in-adding.md), fixed: `add` confirms a wrong number, and added or moved members end with no vote
- [73](bugs/bug-73-torn-late-member.md), fixed: a torn write gives a late member another member's vote
- [74](bugs/bug-74-a-space-after-a-name.md), fixed: a constituency's settings were dropped
- [75](bugs/bug-75-copied-totals.md), fixed: last year's totals are counted
- [76](bugs/bug-76-aborts-with-enough-ballots.md), fixed: a round aborted with more ballots than it was said to need
- [77](bugs/bug-77-one-track-for-all.md), fixed: `verify --known` gave one track's figure
- [78](bugs/bug-78-twice-the-paper.md), fixed: two issuers hand out twice `paper_ballots`
- [79](bugs/bug-79-letters.md), fixed: a letter loses its postcode, or gives a cutoff that has passed
- [80](bugs/bug-80-an-older-record.md), fixed: a record of an older version is called wrong
- [81](bugs/bug-81-dead-names.md), fixed: two names that timed out stopped nine healthy servers
- [82](bugs/bug-82-a-slow-resolver.md), fixed: a node whose first resolver was down never joined a board
- [83](bugs/bug-83-an-outage-after-a-hiccup.md), fixed: after a hiccup, `auto_extend` misses an outage of 4 to 10 s
- [84](bugs/bug-84-a-poor-line.md), fixed: a node on a poor line never catches up after a restart
- [85](bugs/bug-85-relays-fill-thin-links.md), fixed: the nodes fill their own links with relays
- [86](bugs/bug-86-torn-letters-secret.md), fixed: a power cut in `invite` leaves an approved round without letters
- [87](bugs/bug-87-the-first-mark.md), fixed: a power cut as a proposal arrived made a sound node count as restored
- [88](bugs/bug-88-a-botched-certificate.md), fixed: a node with a bad certificate did not start
- [89](bugs/bug-89-a-moved-peer.md), fixed: nodes called the wrong body after a new federation
- [90](bugs/bug-90-an-old-identity-backup.md), fixed: a restored node never ran its live round
- [91](bugs/bug-91-a-busy-year.md), fixed: a restored node refused every new round
- [92](bugs/bug-92-a-full-xfs-disk.md), fixed: a round could not be removed from a full XFS disk
- [93](bugs/bug-93-a-dead-round-slows-auditors.md), fixed: a retired round slowed every auditor
- [94](bugs/bug-94-distant-nodes.md), open: receipts are slow when nodes are far apart
- [95](bugs/bug-95-a-command-as-root.md), fixed: one command run as root kept a round from retiring
- [96](bugs/bug-96-a-cache-of-comments.md), fixed: a cache served a removed round's comments
- [97](bugs/bug-97-the-verifiers-own-files.md), fixed: a right record was called wrong on NTFS and other FUSE mounts
- [98](bugs/bug-98-the-key-one-node-at-a-time.md), fixed: `submit` lost a timely ballot while it waited for the key
- [99](bugs/bug-99-fetch-begins-again.md), fixed: `fetch` could not be resumed
- [100](bugs/bug-100-a-folder-with-the-manifest.md), fixed: `verify --follow` said WRONG before any record existed
- [101](bugs/bug-101-a-second-consent.md), fixed: a second `extend` erased the first consent
- [102](bugs/bug-102-a-slow-clock-and-liars.md), fixed: liars and a slow clock together get late ballots counted
- [103](bugs/bug-103-slow-after-a-bad-spell.md), fixed: after a bad minute the board stays slow
- [104](bugs/bug-104-a-forgotten-vote-for-the-seal.md), fixed: `extend` called an extension of a sealed board certain
- [105](bugs/bug-105-an-earlier-time-for-the-cutoff.md), fixed: `extend` called an earlier time the cutoff
- [106](bugs/bug-106-no-consent-on-a-full-disk.md), fixed: a server with a full disk could not sign an extension
- [107](bugs/bug-107-comments-of-another-round.md), fixed: `comments --withhold` acted on another round
- [108](bugs/bug-108-keys-used-up.md), fixed: eight lost proposals used up every one-time key
- [109](bugs/bug-109-a-correction-after-the-opening.md), fixed: a correction that nobody approved destroyed the secrets of an open round
- [110](bugs/bug-110-a-wrong-date.md), fixed: two seconds with a wrong date cost a node its place in a coming round
- [111](bugs/bug-111-letters-of-an-aborted-round.md), fixed: `invite` writes the letters of an aborted round
- [112](bugs/bug-112-forget-misses-drafts.md), fixed: `forget` leaves working codes behind
- [113](bugs/bug-113-local-questions-alone.md), fixed: with local questions alone, a short constituency's voter was told that part of the ballot was counted
- [114](bugs/bug-114-signing-before-the-opening.md), fixed: the ballot page signed up to 10 s before the opening
- [115](bugs/bug-115-ready-with-a-hung-disk.md), fixed: a node whose data disk hung said "ready", with none of the ballots
- [116](bugs/bug-116-a-correction-before-the-opening.md), fixed: a correction that nobody approves costs latecomers a round that then opens
- [117](bugs/bug-117-an-abandoned-download.md), fixed: an abandoned download wiped the evidence of a wrong record
- [118](bugs/bug-118-a-list-reissued-twice.md), fixed: a half-finished list of reissues spent them twice
- [119](bugs/bug-119-an-older-secret.md), fixed: an older `issuer.secret` gave a late member a second vote
- [120](bugs/bug-120-the-same-code-again.md), fixed: `reissue` gave back the code that it should void
- [121](bugs/bug-121-the-checker-bans-honest-servers.md), fixed: the checker stopped asking honest servers
- [122](bugs/bug-122-a-slow-first-node.md), fixed: `fetch` never left a slow first node
- [123](bugs/bug-123-a-panic-at-the-stop.md), fixed: a node that was stopped logged a panic
- [124](bugs/bug-124-a-liar-and-a-fast-device.md), fixed: one liar had a fast device sign before the opening
- [125](bugs/bug-125-the-page-stops-sending.md), fixed: the ballot page stopped sending for good
- [126](bugs/bug-126-padded-pages.md), fixed: one liar captured the audit page's download of the board
- [127](bugs/bug-127-white-space-in-a-result.md), fixed: white space made a right result wrong
- [128](bugs/bug-128-a-refused-correction.md), fixed: after a change of federation a replaced round stayed
- [129](bugs/bug-129-the-federations-backup.md), fixed: with the federation's folder from a backup, a round could get no letters
- [130](bugs/bug-130-false-words-of-invite-and-propose.md), fixed: `invite` waited for an aborted round, and `propose` called a changed list unchanged
- [131](bugs/bug-131-a-void-slot-filled.md), fixed: a revoked late member came back into the electorate
- [132](bugs/bug-132-silent-links.md), fixed in part: a node whose connections fall silent needs 6 s to rejoin
- [133](bugs/bug-133-a-hung-disk.md), fixed: a node whose disk hangs blames the others
- [134](bugs/bug-134-a-lone-vote-to-nullify.md), fixed: single ballots were slow with three nodes down
- [135](bugs/bug-135-slow-after-hung-disks.md), fixed: after a spell of hung disks the board stays slow
- [136](bugs/bug-136-a-jump-owed-twice.md), fixed: a restart owed a clock's jump a second time
- [137](bugs/bug-137-a-look-up-behind-a-receipt.md), fixed: an issuer's command went by a look-up from before its last change
- [138](bugs/bug-138-a-thousand-light-readers.md), fixed: a thousand light readers kept newcomers from the public page
- [139](bugs/bug-139-a-query-fills-the-cache.md), fixed: nginx kept the roll once for each query
- [140](bugs/bug-140-an-audit-starts-each-file-again.md), fixed: the audit page began a file again after every pause or break
- [141](bugs/bug-141-penalties-that-stay.md), fixed: a follower never forgot a node's failures
- [142](bugs/bug-142-a-count-hides-the-outcomes.md), fixed: a long ranked count hid every other outcome on the members' pages
- [143](bugs/bug-143-a-port-in-the-proxys-header.md), fixed: behind a proxy that adds ports, all members counted as one address
- [144](bugs/bug-144-retired-by-a-jump.md), fixed: a clock that ran ahead destroyed a round's secret early
- [145](bugs/bug-145-vouching-for-forged-time.md), fixed: three liars and one rebooted server vouched for forged time
- [146](bugs/bug-146-an-error-for-an-answer.md), fixed: a node took its proxy's quick errors for health
- [147](bugs/bug-147-submit-on-a-fast-clock.md), fixed: `parmix submit` signed before the opening on a fast clock
- [148](bugs/bug-148-a-lost-packet.md), fixed: one lost packet on each of a few links extended a calm vote
- [149](bugs/bug-149-a-lost-change-tried-once.md), fixed: a lost change that could not be put back at once was never tried again
- [150](bugs/bug-150-two-nodes-one-address.md), fixed: `federation` took two nodes with one address
- [151](bugs/bug-151-room-for-an-ended-round.md), fixed: `preflight` kept room for a full turnout in a round that had ended
- [152](bugs/bug-152-the-fifth-server-waits.md), fixed: past four silent servers, a ballot waits up to 16 s for the fifth
- [153](bugs/bug-153-two-pages-over-150-kb.md), open: the ballot page and the checker are over 150 KB
- [154](bugs/bug-154-paper-in-a-correction.md), fixed: in a correction a revoked member got paper, and another got it from both issuers
- [155](bugs/bug-155-a-mended-clock-leaves-cause.md), fixed: a fast clock that was mended long before the cutoff still moved it
- [156](bugs/bug-156-a-late-finalization.md), fixed: single ballots were slow between distant nodes, with three down
- [157](bugs/bug-157-a-neighbours-calls.md), fixed: a stranger near a peer used up its calls to the board's port
- [158](bugs/bug-158-replayed-hellos.md), fixed: a replayed hello pushed out its signer's true call
- [159](bugs/bug-159-one-side-of-a-resting-fork.md), fixed: one side of a resting fork got no evidence from the board
- [160](bugs/bug-160-a-shuffle-redone-after-catching-up.md), fixed: a server that caught up slowly computed an accepted shuffle again
- [161](bugs/bug-161-browsers-beside-silent-servers.md), fixed: beside silent servers, browsers wait over a second for receipts
- [162](bugs/bug-162-a-replaced-round-on-an-absent-node.md), fixed: a replaced round stayed on a node that was away
- [163](bugs/bug-163-forget-after-the-nodes-are-gone.md), fixed: `forget` kept the issuer's secret after `finish`, once the nodes were gone
- [164](bugs/bug-164-a-deleted-manifest.md), fixed: after a deleted manifest, the second issuer's marks vanished
- [165](bugs/bug-165-a-void-letter.md), fixed: `invite` wrote a void letter for a member who had moved
- [166](bugs/bug-166-a-list-finished-apart.md), fixed: a list of reissues that was finished apart stayed unfinished
- [167](bugs/bug-167-empty-pages.md), fixed: a liar's empty pages kept a download from the board
- [168](bugs/bug-168-a-liar-who-wins-each-race.md), fixed: one liar stalled the audit page by winning each race
- [169](bugs/bug-169-a-drop-in-an-aborted-correction.md), fixed: a `drop` in an aborted correction cancelled the kept round's changes
- [170](bugs/bug-170-paper-twice-after-a-drop.md), fixed: a second paper after a `drop`, or after the old folders were gone
- [171](bugs/bug-171-a-round-that-never-started.md), fixed: a replaced round that never started stops its correction's changes
- [172](bugs/bug-172-two-shuffles-together.md), fixed: a slow server won back its delay by delivering two shuffles together
- [173](bugs/bug-173-ballots-of-the-last-instant.md), fixed: beside three liars, a ballot of the last instant waits over 2 s
- [174](bugs/bug-174-four-journals-in-turn.md), fixed: three journals lost while a fourth node rejoined stopped the board for good
- [185](bugs/bug-185-two-results-of-one-vote.md), fixed: `finish` said to announce both a round and its correction
- [186](bugs/bug-186-a-comparison-that-failed.md), fixed: `finish` said to announce though it could not compare the changes
- [175](bugs/bug-175-an-unanswered-check.md), fixed: an unanswered check for lost changes passed for a clean one
- [176](bugs/bug-176-a-result-that-breaks-off.md), fixed: the audit page called a right count wrong when a download broke off
- [177](bugs/bug-177-one-address-in-two-spellings.md), fixed: `federation` took one address in two spellings
- [178](bugs/bug-178-a-look-up-locks-the-desk.md), fixed: `look-up --list` locked the help desk out
- [179](bugs/bug-179-failed-after-the-seal.md), fixed: changes that had landed were called FAILED after the seal
- [180](bugs/bug-180-an-id-without-its-zeros.md), fixed: `add 315` gave the member 0315 a second vote
- [181](bugs/bug-181-a-restore-cut-short.md), fixed: a `restore` that was cut short could not be run again
- [182](bugs/bug-182-a-move-keeps-no-place.md), fixed: `revoke --to` kept no place
- [183](bugs/bug-183-paper-twice-after-the-letters.md), fixed: a second paper after `invite`, once an aborted round's folder was forgotten
- [187](bugs/bug-187-a-padded-result.md), fixed: white space hid the servers' false result from the audit page
- [184](bugs/bug-184-paper-after-an-uncertain-mark.md), fixed: after an uncertain `paper`, the member had a void code and the desk was told to give no paper
- [188](bugs/bug-188-a-status-vouches-for-an-old-state.md), fixed: a starting node's status said "caught up" beside an old phase and turnout
- [189](bugs/bug-189-all-restored-and-no-cure-in-the-guide.md), fixed: the guide omitted the cure when every node was restored before the start
- [190](bugs/bug-190-errors-on-a-full-disk.md), fixed: a command that cannot write its errors exits with 101
- [191](bugs/bug-191-receipts-across-an-extension.md), fixed: a ballot that is cast as the cutoff moves waits over 2 s
- [192](bugs/bug-192-an-extension-by-hand-ends-the-allowance.md), fixed: the ladder was counted from the manifest's cutoff
- [193](bugs/bug-193-a-second-tap-casts.md), fixed: a second tap on Review cast the ballot unread
- [194](bugs/bug-194-an-id-with-a-decimal-point.md), fixed: a member voted as 1041, and again as 1041.0
- [195](bugs/bug-195-a-row-of-totals.md), fixed: a row of totals became a member
- [196](bugs/bug-196-an-abstention-counted-against.md), fixed: a motion was carried by 3 to 5
- [197](bugs/bug-197-a-constituency-in-two-spellings.md), fixed: a second spelling made a constituency of one
- [198](bugs/bug-198-a-letter-to-the-employer.md), fixed: a code went to the employer, or to no town
- [199](bugs/bug-199-a-date-without-a-time.md), fixed: a date alone closed the vote a day early
- [200](bugs/bug-200-no-byte-order-mark.md), fixed: exports had no byte order mark
- [201](bugs/bug-201-a-look-up-that-gave-up.md), fixed: a member who had voted was shown a blank ballot
- [202](bugs/bug-202-you-can-still-vote.md), fixed: "You can still vote" after the end
- [203](bugs/bug-203-a-good-record-called-altered.md), fixed: a good record was called altered
- [204](bugs/bug-204-a-seat-won-by-lot.md), fixed: a seat won by lot was not told as such
- [205](bugs/bug-205-time-called-authenticated.md), fixed: `preflight` called plain NTP authenticated
- [206](bugs/bug-206-a-returning-member-is-accused.md), fixed: a member who came back was warned of a thief
- [207](bugs/bug-207-one-desk-undoes-another.md), fixed: one desk undid another's work
- [212](bugs/bug-212-links-with-additions.md), fixed: a link's check finds it among whatever a mail program has added
- [213](bugs/bug-213-acme-orders.md), fixed: a node threw its certificate orders away
- [215](bugs/bug-215-a-restored-node-takes-no-proposal.md), fixed: a restored node took no new proposal after a busy week
- [216](bugs/bug-216-ready-while-behind.md), fixed: a node that hardly ran said "ready"
- [217](bugs/bug-217-ports.md), fixed: a taken board port panicked, and a host name meant IPv4 only
- [218](bugs/bug-218-commonware.md), open: three faults that a later commonware mends
- [270](bugs/bug-270-a-port-that-stands-still.md), fixed: a port that could not run could not report either, and 50 timely ballots were lost
- [271](bugs/bug-271-words-for-what-was-not-watched.md), fixed: bugs 271 to 273, three ways to an honest word that was not true
- [275](bugs/bug-275-a-tap-dropped-in-silence.md), fixed in part: a tap on Cast was dropped, and nothing said so
- [276](bugs/bug-276-an-old-answer-outlives-the-vote.md), fixed: a page that was left open said "Not cast yet" after the round was removed
- [280](bugs/bug-280-against-counted-for.md), fixed: "Against the motion" counted as a vote for
- [281](bugs/bug-281-a-count-taken-for-a-member.md), fixed in part: a count got a code, and a member could not
- [282](bugs/bug-282-a-workbook-misread.md), fixed: a workbook gave other letters than its CSV file
- [285](bugs/bug-285-two-desks-add-one-member.md), fixed: two desks gave one late member two votes
- [286](bugs/bug-286-an-export-drops-a-moved-member.md), fixed: an export dropped a member who was being moved
- [290](bugs/bug-290-slow-members-evicted-unnoticed.md), fixed: a full table evicted slow members, and the server said that it was well
- [295](bugs/bug-295-secrets-that-the-board-did-not-decide.md), fixed: two ways in which a secret went without its board's word
- [300](bugs/bug-300-two-restored-folders.md), fixed: two restored folders could give a vote two results
- [324](bugs/bug-324-a-reissue-called-refused.md), fixed: a reissue that another overtook at once was called refused
- [367](bugs/bug-367-a-report-with-no-victim.md), fixed: with 90% known, the report showed 0.005 bit lost where it was 3.2
- [373](bugs/bug-373-two-results-on-one-register.md), fixed: one vote had two results on one register
- [374](bugs/bug-374-a-chair-kept-a-round-shut.md), fixed: a chair could keep the organiser's round from opening
- [375](bugs/bug-375-a-desk-looked-in-the-old-round.md), fixed: a desk said that a member who had voted had not
- [377](bugs/bug-377-a-round-read-two-clocks.md), fixed: a later round read its register's clock, and extended itself on healthy nodes
- [386](bugs/bug-386-a-page-that-could-not-hear.md), fixed: a page that reached no server promised to show the next vote
- [391](bugs/bug-391-a-second-loss-voids-nothing.md), fixed: a second `reissue` left a lost code valid
- [470](bugs/bug-470-a-board-left-as-it-starts.md), fixed: a server left a board just as it started, and the others could not approve
- [392](bugs/bug-392-a-code-that-two-desks-gave.md), fixed: an unfinished reissue gave a code that another desk had sent
- [480](bugs/bug-480-a-correction-undid-a-withdrawal.md), fixed: a correction brought back a withdrawn candidate, who won
- [481](bugs/bug-481-a-lot-that-was-not-told.md), fixed: a lot between equal surpluses changed a winner, and was not told
- [482](bugs/bug-482-a-mended-address-was-ignored.md), fixed: new codes went to an address that had been mended
- [490](bugs/bug-490-a-finished-round-with-a-rotten-page.md), fixed: a finished round with one rotten page gave no receipts while anyone asked
- [500](bugs/bug-500-a-roll-passed-to-a-board-that-cannot-start.md), fixed: old servers handed over before the successor had a quorum
- [510](bugs/bug-510-a-mail-server-showed-a-clerk-a-code.md), fixed: a mail server's refusal showed a clerk a member's code
- [511](bugs/bug-511-a-replaced-code-that-nobody-could-send.md), fixed: in a vote by post, a replaced code could not be sent
- [512](bugs/bug-512-the-question-form-changed-the-rules.md), fixed: the console's form gave a question rules that nobody chose
- [513](bugs/bug-513-the-projector-ignored-the-room.md), fixed: the projector kept an outcome that votes in the room had overturned
- [460](bugs/bug-460-a-roll-outside-the-cache.md), fixed: under a hard limit of 2 GiB, intake slows and timely ballots miss the cutoff
- [540](bugs/bug-540-paper-and-a-correction.md), fixed: after a correction, a member with a paper could vote online too
- [541](bugs/bug-541-an-emptied-address-came-back.md), fixed: a code could go to an address that the list had dropped; with 542 and 543
- [565](bugs/bug-565-the-projector-kept-an-old-outcome.md), fixed: a recount between two requests left "Carried" on the screen
- [580](bugs/bug-580-a-rung-of-an-earlier-ladder.md), fixed: a rung of an earlier ladder holds up the seal
- [581](bugs/bug-581-submitting-to-a-removed-round.md), fixed: `submit` keeps trying a round that the nodes have removed
- [550](bugs/bug-550-a-mark-lost-by-a-revocation.md), fixed: a member who is revoked and added again loses their mark for paper
- [582](bugs/bug-582-a-removed-round-kept-running.md), fixed: a removed round ran on in a folder that was being deleted
- [583](bugs/bug-583-approve-deleted-a-board.md), fixed: `approve` deleted a meeting's board
- [584](bugs/bug-584-a-restored-node-deleted-its-register.md), fixed: a node that was restored between rounds deleted the register
- [585](bugs/bug-585-another-board-destroyed-a-secret.md), fixed: the organiser's key alone destroyed an open round's secrets
- [586](bugs/bug-586-terms-were-believed.md), fixed: the organiser's key alone approved any register
- [587](bugs/bug-587-an-id-listed-twice.md), fixed: an id that was listed twice let the organiser withdraw an open vote
- [588](bugs/bug-588-forget-on-silence.md), fixed: `forget` destroyed the desk of an open vote
- [589](bugs/bug-589-a-say-without-an-approval.md), fixed: a body that had not approved a round could not abort or extend it
- [590](bugs/bug-590-a-full-disk-dropped-the-register.md), fixed: a node that missed the whole first vote dropped the register
- [591](bugs/bug-591-too-few-to-confirm.md), fixed in part: under `strict_secrecy` a vote could neither decrypt nor abort
- [592](bugs/bug-592-terms-removed-a-called-round.md), fixed: a proposal that nobody approved removed a meeting's next vote
- [593](bugs/bug-593-a-replaced-series.md), fixed: a replaced series stayed in force
- [594](bugs/bug-594-a-later-vote-has-a-name.md), fixed in part: a later vote was counted twice if its folder came from a backup
- [595](bugs/bug-595-lateness-is-no-refusal.md), fixed: the chair was told that a call or a close was refused, and it took effect
- [597](bugs/bug-597-an-ended-series-replaces-nothing.md), fixed: approving a series that had ended deleted its correction
- [601](bugs/bug-601-a-look-up-after-a-removal.md), fixed: the desk could look nobody up once the last round was removed
- [602](bugs/bug-602-a-role-from-a-first-word.md), fixed: a motion with 2 for and 7 against was carried
- [603](bugs/bug-603-ballots-of-a-lots-loser.md), fixed: a Scottish count with a reserved seat elected the wrong person
- [604](bugs/bug-604-a-tie-for-an-open-seat.md), fixed: a Scottish tie that an earlier stage should break went to the lot
- [605](bugs/bug-605-the-chairs-totals.md), fixed: the chair's totals were ignored
- [606](bugs/bug-606-a-total-in-a-desks-list.md), fixed: a row of totals in a desk's list took a member's vote away
- [607](bugs/bug-607-number-formats.md), fixed: a workbook lost its zeros and fixed text
- [608](bugs/bug-608-an-id-with-punctuation.md), fixed: a member was added again as `1’028` or `1014,`
- [612](bugs/bug-612-a-spreadsheets-error.md), fixed: `#N/A` became a constituency or a candidate
- [613](bugs/bug-613-a-sheet-left-out.md), fixed: the console left a sheet out under "No problem was found"
- [615](bugs/bug-615-two-ties-as-one.md), fixed: two separate ties were declared as one
- [616](bugs/bug-616-letters-with-no-address.md), fixed: codes were voided, and the new letters had no address
- [617](bugs/bug-617-true-members-refused.md), fixed: `member_count` did not vouch for every true member
- [618](bugs/bug-618-a-formula-in-the-counts.md), fixed: a candidate's name ran as a formula
- [619](bugs/bug-619-a-letter-with-no-code.md), fixed: letters were written with no code in them
- [621](bugs/bug-621-three-slips-with-lists.md), fixed: three right or faulty files got the wrong answer
- [622](bugs/bug-622-digits-of-another-script.md), fixed: a right code was called mistyped
- [623](bugs/bug-623-paper-marked-in-the-wrong-vote.md), fixed: a copy of a desk marked paper in the wrong vote
- [624](bugs/bug-624-the-desk-took-the-wrong-vote.md), fixed: the desk and the reminders took the wrong vote
- [625](bugs/bug-625-the-checker-denied-a-counted-ballot.md), fixed: the checker denied a ballot that counted, and called that final
- [626](bugs/bug-626-a-void-ballot-seemed-to-stand.md), fixed: after an abort the page said that the ballot stood
- [627](bugs/bug-627-an-early-member-read-that-voting-was-over.md), fixed: a member who was early for the next vote read "Voting is over"
- [628](bugs/bug-628-submit-took-the-old-vote.md), fixed: `submit --url` took the old vote after a change of bodies
- [636](bugs/bug-636-a-waiting-page-stood-still.md), fixed: a waiting page never said that it was cut off, and kept an old date
- [639](bugs/bug-639-an-aborted-round-looked-like-its-rerun.md), fixed: an aborted round and its rerun looked alike
- [642](bugs/bug-642-untrue-words-for-a-replaced-code.md), fixed: a replaced code, and the checker's user, were told untrue things
- [644](bugs/bug-644-a-reload-dropped-the-code.md), open: a reload without a network drops the code
- [646](bugs/bug-646-half-a-removal-called-done.md), fixed: with two issuers, the console called half a removal done
- [647](bugs/bug-647-a-mailing-was-a-snapshot.md), fixed: a mailing ignored what the desk did while it ran
- [648](bugs/bug-648-a-mailbox-that-could-not-be-mended.md), fixed: a late member's wrong mailbox could not be emptied or mended by command
- [649](bugs/bug-649-an-old-roll-from-a-liar-and-a-late-server.md), fixed: one liar and one late server made mail use an old roll
- [650](bugs/bug-650-a-saved-address-in-mail.md), fixed: a page address that was only saved went into mail, with the code
- [651](bugs/bug-651-destroyed-letters-written-again.md), fixed: letters that were destroyed during a mailing were written again
- [653](bugs/bug-653-adding-again-erased-a-row.md), fixed: adding a revoked member again erased their row
- [666](bugs/bug-666-the-archive-filled-a-disk.md), fixed: one request for `record.tar` filled a node's disk
- [667](bugs/bug-667-old-rounds-are-mended.md), fixed: a round of 0.3.0 was never fetched again
- [669](bugs/bug-669-restore-mends-the-small-files.md), fixed: `restore` said "Restored" of a node that could not start
- [670](bugs/bug-670-a-lost-folder-is-no-old-disk.md), fixed: a node that had lost a round's folder refused its backup
- [678](bugs/bug-678-preflight-on-a-new-proposal.md), fixed: `preflight` failed every server that had a new proposal
- [680](bugs/bug-680-a-silent-outage.md), fixed: after a silent outage, the servers sealed before a page could reach them
- [681](bugs/bug-681-a-register-that-slept.md), fixed: a register slept for a minute after its disk had room again
- [686](bugs/bug-686-a-failed-write-that-nobody-awaited.md), fixed: a failed write was forgotten, and `make test` failed now and then
- [687](bugs/bug-687-restores-wore-a-record-away.md), fixed: restores, one at a time, lost a finished vote's record
- [688](bugs/bug-688-in-a-meeting-a-restored-node-copies.md), fixed: in a meeting a restored node copies the records again, but says "ready" before it has them
- [689](bugs/bug-689-with-mirror-false-a-server-never-fetches.md), fixed: with `mirror = false`, a server never fetches again what it signed for in a finished round
- [690](bugs/bug-690-a-restored-server-confirms.md), fixed: restores during a meeting's vote left it stuck under `strict_secrecy`
- [691](bugs/bug-691-in-a-meeting-extend-calls-a-cutoff.md), fixed: in a meeting, `extend` calls a cutoff certain that is not the cutoff, and `chair close` then tells a false close
- [692](bugs/bug-692-chair-close-is-refused-for-a-vote.md), fixed: `chair close` is refused for a vote that opened late, and blames the chair's clock
- [693](bugs/bug-693-a-reissue-in-the-middle-of-a-move.md), fixed: in the middle of a move, a reissue left the lost code working
- [694](bugs/bug-694-a-request-taken-back-too-late.md), fixed: a removal that was taken back in the console still took the vote
- [695](bugs/bug-695-no-mail-in-the-middle-of-a-move.md), fixed: with two issuers, a member who could vote got no code and no reminder
- [696](bugs/bug-696-a-code-stored-again.md), fixed: the first of two codes was stored again after the member had removed it
- [697](bugs/bug-697-a-meetings-report-is-never-held-against.md), fixed: a meeting's report is never held against the help desk's log
- [698](bugs/bug-698-on-a-full-disk-the-chair-is.md), fixed: on a full disk the chair is told that a call failed, while the vote is open and cannot be shown or closed
- [699](bugs/bug-699-a-meetings-letter-for-one-motion.md), fixed: a letter that was reissued during a meeting was for one motion
- [700](bugs/bug-700-an-officers-draft-stops-every-motion-and.md), fixed: an officer's draft stops every motion and election of an approved meeting
- [701](bugs/bug-701-mail-on-a-full-disk.md), fixed: on a full disk, each run of `mail` sent the same members their code again
- [702](bugs/bug-702-an-embargo-missing-from-the-mail.md), fixed: the mail did not say when an embargoed result is due
- [703](bugs/bug-703-after-an-abort-submit-says-that-the.md), fixed: after an abort, `submit` says that the void ballot "stands"
- [704](bugs/bug-704-submit-url-gives-up-at-once-if.md), fixed: `submit --url` gives up at once if its node is restarting
- [705](bugs/bug-705-in-a-second-series-the-console-offers.md), fixed: in a second series the console offers the first series' report for the new vote
- [706](bugs/bug-706-two-more-untrue-screens-on-the-ballot.md), fixed: two more untrue screens on the ballot page (of the kind of 642)
- [707](bugs/bug-707-a-desk-that-asked-for-a-series.md), fixed: after a change of bodies, a short outage made the desk ask for `series.json`
- [708](bugs/bug-708-a-roll-passed-after-a-call-off.md), fixed: a change of bodies that was called off still passed the roll on
- [709](bugs/bug-709-a-restored-node-withdrew-from-its-register.md), fixed: a restored node withdrew its own approval of the register
- [710](bugs/bug-710-after-restores-in-a-meeting-the-chairs.md), fixed: after restores in a meeting, the chair's call takes the lost keys, and the vote never opens
- [711](bugs/bug-711-after-a-change-of-bodies-the-desk.md), fixed: after a change of bodies the desk is shut for up to three days more
- [712](bugs/bug-712-serverblamed-misses-a-proved-liar-and-clockoff.md), fixed: ServerBlamed misses a proved liar, and ClockOff has nothing to fire on between a meeting's votes
- [713](bugs/bug-713-preflight-passes-a-clock-that-is-a.md), fixed: `preflight` passes a clock that is a minute off, before a round begins and for a meeting
- [714](bugs/bug-714-after-a-change-of-bodies-the-desk.md), fixed: after a change of bodies, the desk and the chair cannot reach earlier votes
- [715](bugs/bug-715-a-replaced-round-keeps-a-restored-node.md), fixed: a replaced round keeps a restored node unready
- [716](bugs/bug-716-the-way-to-replace-a-lost-organisers.md), fixed: the way to replace a lost organiser's key fails if its folder is lost with it
- [717](bugs/bug-717-the-guides-remedy-for-a-lost-board.md), fixed: the guide's remedy for a lost board proposes the vote on the lost board again
- [718](bugs/bug-718-the-package-replaces-a-restored-node-of.md), fixed: the package replaces a restored node of 0.3.0 during its round
- [719](bugs/bug-719-a-server-that-was-away-for-a.md), fixed: a server that was away for a vote keeps that vote's secret after a change of bodies, and shows the round as retired
- [720](bugs/bug-720-a-server-that-was-down-while-a.md), fixed: a server that was down while a series ended and the bodies changed can never join the new federation
- [721](bugs/bug-721-a-meetings-period-after-an-outage.md), fixed: after a silent outage, a meeting's period can be too short for Chromium
- [724](bugs/bug-724-a-reminder-between-two-votes.md), fixed: between two votes, a reminder takes the finished one
- [729](bugs/bug-729-a-newcomer-with-only-a-name.md), fixed: a newcomer with only a name gets a late member's code
- [222](bugs/bug-222-open-after-the-cutoff.md), fixed: the public page called a vote open after its cutoff
- [596](bugs/bug-596-a-withdrawn-rounds-page.md), fixed: a withdrawn round's page said that it would open
- [596](bugs/bug-596-commands-and-a-withdrawn-round.md), fixed: commands took a withdrawn round for a live one
- [598](bugs/bug-598-a-stranded-later-vote.md), fixed: a correction of the list stranded a later vote
- [599](bugs/bug-599-a-late-correction.md), fixed: a late correction stranded the organiser
- [600](bugs/bug-600-declined-votes-filled-the-board.md), fixed: declined votes filled the board
- [601](bugs/bug-601-the-opening-of-a-removed-round.md), fixed: /v1/opening answered 503 once the latest round was removed
- [609](bugs/bug-609-an-addition-completed-a-move.md), fixed: one issuer of two gave a moved member a second vote
- [610](bugs/bug-610-a-move-copied-a-mark.md), fixed: one issuer of two copied a mark past its allowance
- [611](bugs/bug-611-a-rerun-forgot-marks-and-withdrawals.md), fixed: a vote that was held again forgot marks and withdrawals
- [614](bugs/bug-614-a-tick-that-was-ignored.md), fixed: "Ask it only in North" was ticked and ignored
- [620](bugs/bug-620-a-moved-members-letter.md), fixed: a moved member's letter had the old constituency, and did not say that the old code is void
- [629](bugs/bug-629-a-right-record-called-wrong.md), fixed: a right record was called wrong
- [630](bugs/bug-630-a-damaged-series-file.md), fixed: a node served a damaged series.json
- [631](bugs/bug-631-a-repeated-call.md), fixed: a repeated call made a second vote
- [632](bugs/bug-632-a-delayed-close.md), fixed: a delayed close closed the next vote
- [633](bugs/bug-633-the-chairs-previous-vote.md), fixed: `chair result` gave the previous vote, and failed in a second series
- [634](bugs/bug-634-closed-of-an-open-vote.md), fixed: the chair and the projector said "closed" of an open vote
- [635](bugs/bug-635-an-early-close-out-of-view.md), fixed: the warning of an early close was out of view
- [637](bugs/bug-637-the-reports-dates.md), fixed: the report gave the dates of the plan
- [638](bugs/bug-638-changes-that-the-report-missed.md), fixed: the report missed changes that were in no log
- [640](bugs/bug-640-a-changed-manifest.md), fixed: a changed manifest crashed the audit page
- [641](bugs/bug-641-false-sentences-about-a-count.md), fixed: sentences about a count were false
- [643](bugs/bug-643-closing-an-announced-vote.md), fixed: closing an announced vote hung, and blamed the nodes
- [645](bugs/bug-645-four-faults-of-the-public-pages.md), fixed: four faults of the audit page and the public page
- [652](bugs/bug-652-a-resumed-reminder.md), fixed: a resumed second reminder sent nothing, and said "Sent"
- [654](bugs/bug-654-an-officers-work-was-lost.md), fixed: the console lost an officer's list, wording or statement
- [655](bugs/bug-655-a-code-that-could-not-be-sent.md), fixed: the desk voided a code, and could not send the new one
- [656](bugs/bug-656-one-refusal-stopped-a-mailing.md), fixed: one member's refusal stopped a mailing for good
- [657](bugs/bug-657-a-quota-blamed-the-members.md), fixed: a used-up quota sent the rest of the roll to the post
- [658](bugs/bug-658-one-mail-three-times.md), fixed: a slow server got one mail three times, and a resent code went once more
- [659](bugs/bug-659-stale-screens.md), fixed: the address on file, the count of members and the list for the post were stale
- [660](bugs/bug-660-a-draft-stopped-the-desk.md), fixed: a slip in a draft stopped the desk, and an open question hung it
- [661](bugs/bug-661-a-corrected-list-for-two-issuers.md), fixed: with two issuers, a corrected list was a dead end
- [662](bugs/bug-662-two-finishes.md), fixed: two finishes in one folder collided
- [663](bugs/bug-663-stop-did-nothing.md), fixed: Stop did nothing while the server put off every mail
- [664](bugs/bug-664-question-numbers-and-cut-searches.md), fixed: the withdrawal form numbered questions otherwise, and a search was cut in silence
- [665](bugs/bug-665-columns-that-no-template-could-print.md), fixed: a template could not print some columns
- [668](bugs/bug-668-an-old-registers-files.md), fixed: an old register's files were never fetched again
- [671](bugs/bug-671-an-old-round-seemed-to-run.md), fixed: a round that was given up seemed to take ballots after an upgrade
- [672](bugs/bug-672-an-index-in-an-old-record.md), fixed: an upgraded node served a record that the vote's audit page refused
- [673](bugs/bug-673-no-alert-for-an-old-secret.md), fixed: no alert fired for an overdue secret of 0.3.0
- [674](bugs/bug-674-an-upgrade-with-two-issuers.md), fixed: an upgrade with two issuers was a dead end
- [675](bugs/bug-675-a-stale-mirror.md), fixed: a stale mirror hung the reader of a remixed record
- [676](bugs/bug-676-calling-a-change-off.md), fixed: a change of bodies could not be called off
- [677](bugs/bug-677-an-old-board-needs-no-quorum.md), fixed: nodes that stayed through a change of bodies were never ready again
- [679](bugs/bug-679-nobody-named-the-missing-approvals.md), fixed: nothing named the bodies that had not approved
- [682](bugs/bug-682-an-outage-between-members-and-servers.md), fixed in part: an outage between members and servers lost timely ballots
- [683](bugs/bug-683-a-named-blob-filled-a-disk.md), fixed: one liar stopped a server that had no room for the record
- [684](bugs/bug-684-a-backlog-that-was-not-granted.md), fixed: servers gave their word while the kernel dropped callers
- [685](bugs/bug-685-a-command-with-no-thread.md), fixed: a command that got no thread exited with 101
- [691](bugs/bug-691-an-extension-to-an-earlier-time.md), fixed: an extension to an earlier time was told as the cutoff
- [692](bugs/bug-692-a-vote-that-opened-late.md), fixed: a vote that opened late could not be closed
- [698](bugs/bug-698-a-call-on-a-full-disk.md), fixed: on a full disk a call was said to have failed
- [700](bugs/bug-700-a-draft-stopped-the-chair.md), fixed: an officer's draft stopped the chair
- [703](bugs/bug-703-a-void-ballot-that-stands.md), fixed: after an abort, `submit` said that the void ballot stands
- [704](bugs/bug-704-a-node-that-is-restarting.md), fixed: `submit --url` gave up at once on a node that was restarting
- [705](bugs/bug-705-the-first-series-report.md), fixed: a second series offered the first one's report
- [706](bugs/bug-706-a-moved-member.md), fixed: a moved member was told that they were off the list
- [714](bugs/bug-714-the-chairs-old-votes.md), fixed: after a change of bodies the chair could not show an earlier vote
- [722](bugs/bug-722-two-desks-two-spellings.md), fixed: two desks added one late member in two spellings
- [723](bugs/bug-723-a-letter-with-no-address.md), fixed: a desk with no row voided a late member's code, and wrote a letter with no address
- [725](bugs/bug-725-an-old-list-brought-a-mailbox-back.md), fixed: an old list of late members brought a mended mailbox back
- [726](bugs/bug-726-what-no-proposal-brings-back.md), fixed: a restored node never got its rounds of 0.3.0 back
- [727](bugs/bug-727-a-refutation-was-forgotten.md), fixed: a restarted node served a result that it had refuted
- [728](bugs/bug-728-a-dead-round-keeps-its-files.md), open: a removed round that can never end keeps its files
- [730](bugs/bug-730-a-leaver-signed-at-once.md), fixed: a body that left could pass the roll to a board that never started
- [731](bugs/bug-731-a-newcomer-that-stays-away.md), fixed: a newcomer that says it is ready, and stays away
- [732](bugs/bug-732-a-restore-without-authenticated-time.md), fixed: a restored node voted without authenticated time
- [733](bugs/bug-733-a-withdrawal-from-the-wrong-round.md), fixed: a candidate could not withdraw while a correction waited
- [734](bugs/bug-734-an-unsigned-word-that-a-vote-is-dead.md), fixed in part: a vote moved to a new register on unsigned word
- [735](bugs/bug-735-a-withdrawal-gave-up.md), fixed: `withdraw` gave up in an outage
- [736](bugs/bug-736-a-notice-missed-its-own-node.md), fixed: `give-up` missed its own node
- [737](bugs/bug-737-a-zeroed-public-file.md), fixed: a kill could leave a public file full of zeros
- [738](bugs/bug-738-a-registers-acts-among-the-readers.md), fixed: nginx sent a register's acts on the readers' connections
- [739](bugs/bug-739-a-code-to-an-old-address.md), fixed: a live code could go to an address that had been replaced
- [740](bugs/bug-740-a-withdrawn-candidate-on-the-ballot.md), fixed in part: the ballot page offered a candidate who had withdrawn
- [741](bugs/bug-741-reserved-seats-in-a-blt-file.md), fixed: a BLT file was silent on reserved seats
- [742](bugs/bug-742-a-note-dropped-between-two-votes.md), fixed: a page that came back between two votes dropped its note
- [743](bugs/bug-743-a-page-that-is-cut-off.md), fixed: a meeting's page took 34 s to say that it was cut off
- [744](bugs/bug-744-members-with-no-row.md), fixed: a mailing missed members whose rows had left the list, and exited with 0
- [745](bugs/bug-745-a-reminder-overwrote-the-reasons.md), fixed: a reminder overwrote why members got no code
- [746](bugs/bug-746-a-void-code-for-a-paper-voter.md), fixed: a member on paper was sent a code that is void
- [747](bugs/bug-747-a-review-in-utc.md), fixed: the review gave times only in UTC
- [748](bugs/bug-748-locks-on-nfs.md), fixed: on NFS no request could be confirmed
- [749](bugs/bug-749-an-approval-went-unnoticed.md), fixed: a node missed an approval on a file system with no times of change
- [750](bugs/bug-750-a-fetch-pinned-a-round.md), fixed: a reader's fetch kept a finished round in memory
- [751](bugs/bug-751-a-checkpoint-outlived-its-run.md), fixed: a checkpoint could be written into a register's next run
- [752](bugs/bug-752-a-renewal-fetched-the-old-certificate.md), fixed: a renewal fetched the old certificate
- [753](bugs/bug-753-a-vote-that-keeps-the-next-shut.md), fixed in part: an open vote keeps the next round shut
- [754](bugs/bug-754-a-replaced-round-was-listed.md), fixed: nodes listed a round that a correction had replaced
- [755](bugs/bug-755-abandoned-proposals-piled-up.md), fixed: abandoned proposals kept out new ones
- [756](bugs/bug-756-secrets-on-stacks.md), open: copies of a retired secret may stay on threads' stacks
- [757](bugs/bug-757-a-restored-note.md), fixed: after a restore, a reissue gave the lost code again
- [758](bugs/bug-758-restores-after-a-change-of-bodies.md), fixed: restores after a change of bodies lost the earlier records
- [759](bugs/bug-759-ready-with-nothing-fetched.md), fixed: a restored node that had fetched nothing was ready
- [760](bugs/bug-760-no-alert-for-a-round-that-never-began.md), fixed: no alert fired for the secret of an approved round that never began
- [761](bugs/bug-761-a-missed-round-stopped-its-register.md), fixed: removing a missed round took the node off its register
- [762](bugs/bug-762-an-abandoned-register.md), fixed: an abandoned register made healthy nodes unready
- [763](bugs/bug-763-a-statement-about-another-vote.md), fixed: `abort` and `end-series` answered for another vote
- [764](bugs/bug-764-a-round-sealed-for-good.md), fixed: a round that was retired by hand stopped the desk and `forget`
- [765](bugs/bug-765-a-strangers-letters.md), fixed: a workbook's `A0111` revoked member 111
- [766](bugs/bug-766-an-id-that-became-a-date.md), fixed: an id that had become a date went on the roll
- [769](bugs/bug-769-a-newcomer-took-a-moved-members-code.md), fixed: a newcomer's row took the code of a member who was moved
- [770](bugs/bug-770-a-newcomers-code-went-to-a-revoked-member.md), fixed: a newcomer's code was mailed to the revoked member who had had the id
- [771](bugs/bug-771-an-additions-letter-ignored-the-file.md), fixed: the letters of `add --out` ignored the address on file
- [772](bugs/bug-772-a-mailbox-that-the-list-emptied.md), fixed: a late member's mailbox that the list had emptied still got the code
- [773](bugs/bug-773-a-meeting-on-earlier-letters.md), fixed: the desk could not send codes for a meeting on an earlier vote's letters
- [774](bugs/bug-774-letters-of-0-4-0-followed-no-change.md), fixed: `letters-by-post/` of 0.4.0 followed no change
- [775](bugs/bug-775-a-closed-votes-turnout-moved.md), fixed: a closed vote's turnout by region changed afterwards
- [776](bugs/bug-776-votes-before-a-change-of-bodies.md), fixed: after a change of bodies the pages denied the earlier votes
- [777](bugs/bug-777-early-for-a-meeting.md), fixed: a member who was early for a meeting heard nothing of it
- [778](bugs/bug-778-a-strict-vote-that-never-opened.md), fixed: T absent servers voided a strict vote
- [779](bugs/bug-779-an-old-rung-renews-the-allowance.md), fixed: liars could renew the allowance with a rung of an earlier ladder
- [780](bugs/bug-780-a-blob-set-aside-too-late.md), fixed: a finished round's damaged blob was set aside, and not fetched
- [781](bugs/bug-781-ready-without-its-board.md), fixed: a node that was restored between rounds was ready without its board
- [782](bugs/bug-782-a-damaged-note-blames-the-disk.md), fixed in part: a damaged note of an extension is called a full disk
- [783](bugs/bug-783-a-lost-record-held-up-the-rest.md), fixed: a record that nobody had held up the other copies
- [784](bugs/bug-784-a-late-abort.md), fixed: a late `abort` signed for the next vote
- [785](bugs/bug-785-an-approval-without-its-key.md), fixed: a failed `approve` hid the key of a round that it had approved
- [786](bugs/bug-786-a-given-up-round-blocked-upgrades.md), fixed: a given-up round of 0.3.0 blocked later upgrades
- [787](bugs/bug-787-an-invitation-to-an-ended-meeting.md), fixed: `mail` invited everyone to a meeting that had ended
- [789](bugs/bug-789-three-silent-phones.md), fixed: three phones that fall silent move the cutoff
- [790](bugs/bug-790-a-proposal-just-after-a-restart.md), fixed: `propose` refused a change of bodies just after the nodes had joined
- [767](bugs/bug-767-an-old-list-undid-a-revocation.md), fixed: mending one row added a list's revoked members again
- [768](bugs/bug-768-one-issuers-mistaken-revocation.md), fixed in part: one issuer of two could not undo its revocation
- [788](bugs/bug-788-a-paper-voter-could-not-return.md), fixed: a revoked holder of a paper ballot could not be added to a rerun
- [791](bugs/bug-791-a-removed-register-started-again.md), fixed: a removed register started again
- [792](bugs/bug-792-an-empty-round-did-not-abort.md), fixed: an empty round with no secrets left did not abort
- [793](bugs/bug-793-an-approval-still-counts.md), fixed: `retire` did not say that an approval still counts
- [794](bugs/bug-794-successor-json-was-deleted.md), fixed: `propose` deleted `successor.json`
- [795](bugs/bug-795-a-withdrawn-candidate-before-a-successor.md), fixed: a withdrawn candidate passed before a successor started
- [796](bugs/bug-796-extend-without-the-manifest.md), fixed: `extend` failed with 1 on a node without the manifest
- [797](bugs/bug-797-a-late-auditor-timed-out.md), fixed: a late auditor timed out on dropped early work
- [798](bugs/bug-798-a-successors-pages-lost-their-words.md), fixed: a successor's pages lost the organiser's translations
- [799](bugs/bug-799-a-lost-board-cannot-abort.md), open: a round whose board is lost cannot be aborted
- [800](bugs/bug-800-copies-when-a-key-is-retired.md), fixed: how many copies there are when a key is retired
- [witnesses-keep-the-record](witnesses-keep-the-record.md): a key is retired on the word of all nodes but T
- [bug-893-nothing-is-deleted-unread](bugs/bug-893-nothing-is-deleted-unread.md): stray files, and unknown errors
- [bug-909-a-slow-node-blamed-the-others](bugs/bug-909-a-slow-node-blamed-the-others.md): a node that is behind names nobody
- [version-5-on-older-registers](version-5-on-older-registers.md): a new protocol version on the same letters
- [801](bugs/bug-801-a-strangers-row-took-a-late-members-code.md), fixed: a late member's code went to whoever the list later gave that id
- [802](bugs/bug-802-a-respelt-list-undid-an-address.md), fixed: saving the list again undid a desk's change of address
- [803](bugs/bug-803-ready-and-out-of-every-vote.md), fixed: a restored server was ready, and out of every vote of its meeting
- [804](bugs/bug-804-totals-that-came-late.md), fixed: the projector passed over totals that came after the count
- [805](bugs/bug-805-a-chair-after-a-removal.md), fixed: the chair's screen stopped once the latest vote was removed
- [806](bugs/bug-806-a-hidden-box.md), fixed: a motion needed a box that was hidden
- [807](bugs/bug-807-the-turnout-of-a-correction.md), fixed: the console asked for the turnout of a correction that nobody had approved
- [808](bugs/bug-808-a-vote-on-a-removed-register.md), fixed: a vote was proposed on a register that every node had removed
- [809](bugs/bug-809-a-long-silent-member.md), fixed in part: a full server evicted a member who was silent for 10 s, and gave its word
- [810](bugs/bug-810-starved-browsers.md), fixed: the lab could not tell starved browsers from servers that lose ballots
- [811](bugs/bug-811-a-listed-caller-was-reset.md), fixed: a member at a listed address was reset in a flood of bundles
- [812](bugs/bug-812-a-hall-that-wakes-at-once.md), fixed: a hall that wakes its phones at the chair's word was treated as a flood
- [814](bugs/bug-814-a-slow-device-and-a-liar.md), fixed: a slow device that only a liar had answered did not hurry at the close
- [815](bugs/bug-815-a-hidden-tab.md), fixed: a hidden tab could miss half of a short closing period
- [816](bugs/bug-816-the-same-codes-for-two-votes.md), fixed: a copy of a vote's secrets was thought to give its codes to a second vote
- [817](bugs/bug-817-ready-before-its-board-had-started.md), fixed: a restored node was ready before its board had started
- [818](bugs/bug-818-sent-to-a-declined-register.md), fixed: a restored node was told to approve a register that all had declined
- [819](bugs/bug-819-no-alert-for-a-restored-node.md), fixed: a restored node fired no alert
- [820](bugs/bug-820-a-repeat-that-was-refused.md), fixed: `reissue --out` refused the repeat that it had advised
- [821](bugs/bug-821-a-job-that-lost-its-name.md), fixed: "Verify the result" ended in "There is no such job"
- [822](bugs/bug-822-an-invisible-character.md), fixed: an address with an invisible character was mailed as it was
- [823](bugs/bug-823-two-steps-of-the-upgrade.md), fixed: a step of the upgrade named the wrong command
- [825](bugs/bug-825-a-void-ballot-was-called-voted.md), fixed: `look-up --json` said only "voted" of an aborted round's ballot
- [833](bugs/bug-833-a-silent-board-hid-paper-ballots.md), fixed: a silent board suppressed the warning about paper ballots
- [834](bugs/bug-834-both-halves-on-a-disk.md), fixed: two visits could leave both typed codes on a browser's disk
- [835](bugs/bug-835-sending-to-a-removed-round.md), fixed: a page that sent to a removed round never showed the next vote
- [836](bugs/bug-836-smaller-faults-of-the-pages.md), fixed: three smaller faults of the pages
- [837](bugs/bug-837-readiness-after-the-term.md), fixed: `/readyz` was wrong both ways after a register's term
- [838](bugs/bug-838-the-rolls-own-workbook.md), fixed: a desk found nobody in the workbook that made an old roll
- [839](bugs/bug-839-a-third-federation-lost-the-marks.md), fixed: a corrected rerun lost its marks when it went to a third federation
- [840](bugs/bug-840-a-first-vote-lost-its-marks.md), fixed: a first vote that was held again with other bodies lost its marks
- [841](bugs/bug-841-a-starting-node-refused-a-backup.md), fixed: a restored node that was starting refused a second backup
- [842](bugs/bug-842-a-sender-who-is-shut-in.md), fixed: a closed relay sent good addresses to the post
- [843](bugs/bug-843-a-refused-try-hid-a-mark.md), fixed: a refused try accounted for another member's mark
- [844](bugs/bug-844-giving-up-a-finished-vote.md), fixed: `give-up` gave up a finished vote
- [845](bugs/bug-845-a-candidate-with-no-seat-from-the-start.md), fixed: with every seat reserved, a Scottish count could elect the wrong person
- [813](bugs/bug-813-a-waiting-register.md), open: a register that waits takes over 0.2% of a core
- [824](bugs/bug-824-an-addition-across-the-upgrade.md), open: the second issuer cannot complete 0.4.0's addition of a revoked member
- [826](bugs/bug-826-a-ballot-before-its-code.md), fixed: a ballot that came before its code held up no word
- [827](bugs/bug-827-second-copies.md), fixed: second copies of ballots filled thin links
- [828](bugs/bug-828-a-power-cut-on-slow-disks.md), fixed: a slow seal after a power cut
- [829](bugs/bug-829-faults-in-turn.md), fixed: faults in turn move the cutoff
- [830](bugs/bug-830-an-unnamed-liar.md), open: a liar with false tallies can go unnamed
- [831](bugs/bug-831-many-batches.md), fixed: many batches on few cores repeat work
- [832](bugs/bug-832-three-nodes-cut-off.md), fixed: receipts took over a second with three nodes cut off
- [846](bugs/bug-846-a-missed-correction.md), fixed: a node that missed a corrected list keeps the replaced round
- [847](bugs/bug-847-a-look-up-with-two-pseudonyms.md), fixed: a look-up by the specification of 0.4.0 was refused
- [848](bugs/bug-848-all-restored-after-approve-by.md), fixed in part: a round never opens if every node is restored after `approve_by`
- [849](bugs/bug-849-forget-after-a-failed-invite.md), fixed: `forget` destroyed the codes after an `invite` that had written none
- [850](bugs/bug-850-an-aborted-vote-looked-closed.md), fixed: the console's turnout called an aborted vote closed
- [851](bugs/bug-851-a-panic-at-a-stop.md), fixed: a node could panic as it stopped
- [852](bugs/bug-852-a-no-undid-a-removal.md), fixed: a no to `approve` undid the removal of a register
- [853](bugs/bug-853-directory-not-empty.md), fixed: `retire --remove` failed with "Directory not empty"
- [854](bugs/bug-854-a-successor-that-waits-in-silence.md), fixed: a change of bodies that was stuck raised no alert
- [855](bugs/bug-855-a-liars-used-key.md), open: a liar can have proposals refused after a change of bodies
- [856](bugs/bug-856-a-remix-in-words.md), fixed: `result` and `verify` did not mention a remix
- [857](bugs/bug-857-memory-that-was-measured.md), fixed: `preflight` passed less memory than was measured at 12 million
- [858](bugs/bug-858-eleven-restored-nodes.md), fixed: no test took eleven restored nodes to a result
- [859](bugs/bug-859-a-full-short-backlog.md), fixed: a full backlog of held callers was reported late, or never
- [860](bugs/bug-860-evicted-after-the-handshake.md), fixed: with TLS, a slow member was evicted after the handshake, and the server gave its word
- [861](bugs/bug-861-pooled-starvation.md), fixed: one starved process of browsers excused every lost ballot
- [862](bugs/bug-862-an-absent-servers-used-keys.md), fixed: a server that was down had proposals refused after a change of bodies
- [866](bugs/bug-866-a-register-refused-for-good.md), fixed: a register that was refused for a key was never founded anew
- [867](bugs/bug-867-restores-while-a-successor-waits.md), fixed: restores in turn stranded a successor that waited for its roll
- [869](bugs/bug-869-a-removed-register-that-never-ran.md), fixed: a restored node is sent to a register that all have removed
- [870](bugs/bug-870-an-issuers-key-as-a-one-time-key.md), fixed: one liar could stop every later proposal
- [871](bugs/bug-871-pages-after-the-first-vote.md), fixed: the upgrade could not make new pages once the first vote was over
- [874](bugs/bug-874-a-liars-succession.md), fixed in part: one peer's succession took a node to several GiB
- [875](bugs/bug-875-a-pause-in-an-outage.md), fixed: servers that were paused in an outage forgot it
- [877](bugs/bug-877-pages-from-before-a-change-of-bodies.md), fixed: the upgrade put up pages on which nobody could vote
- [878](bugs/bug-878-a-marker-after-what-it-guards.md), fixed: `forget` could still destroy the codes before any letter was made
- [879](bugs/bug-879-a-server-that-asks-for-a-login.md), fixed in part: a mail server that asked for a login sent good addresses to the post
- [880](bugs/bug-880-a-greeting-took-the-town.md), fixed: a greeting took the town out of every address
- [863](bugs/bug-863-a-restore-from-the-tarball.md), fixed: a machine that was set up from the tarball could not restore a round
- [876](bugs/bug-876-a-halls-new-address.md), fixed: after a hall's address changes, a vote stays open
- [881](bugs/bug-881-ready-before-rejoining-the-old-board.md), fixed: in a change of bodies, a restored node was ready before it had rejoined the old board
- [884](bugs/bug-884-a-false-alarm-for-a-later-meeting.md), fixed: a server that was once restored raises an alarm for each later meeting
- [885](bugs/bug-885-told-to-pass-the-roll-on.md), fixed: a restored node's operator was told to approve a successor that had never run
- [886](bugs/bug-886-one-wording-of-a-translation.md), fixed: an organiser's translation had one wording for votes and for messages
- [900](bugs/bug-900-a-key-with-one-point-twice.md), fixed in part: the library took a key with one point twice
- [901 to 903](between-two-votes.md), fixed: between two votes, a page missed a rerun, promised a vote that was called off, or trusted a void code
- [904](bugs/bug-904-an-empty-message.md), fixed: an empty message used up a member's only one
- [905](bugs/bug-905-a-tie-by-an-earlier-stage.md), fixed: a Scottish tie for a seat was told falsely
- [906](bugs/bug-906-the-printed-report.md), fixed: the printed report lost columns, and the terminal overstated the crowd
- [907](bugs/bug-907-a-search-that-denied.md), fixed: the search denied comments that were there
- [915](bugs/bug-915-a-dead-second-address.md), fixed: a name's dead second address delayed a node's return
- [913](bugs/bug-913-a-queue-is-no-lateness.md), fixed in part: with hundreds of constituencies, honest servers repeated each other's shuffles
- [914](bugs/bug-914-a-log-that-nobody-reads.md), fixed: a log that nobody read stopped a node
- [918](bugs/bug-918-small-falsehoods-of-the-pages.md), fixed in part: small falsehoods and dead ends of the pages
- [919](bugs/bug-919-a-call-while-the-nodes-start.md), fixed: a chair's call was refused while the nodes were starting
- [887](bugs/bug-887-a-false-help-text.md), fixed: the help of `submit` offered a way that is refused
- [864](bugs/bug-864-a-backup-held-a-vote-again.md), fixed in part: after a change of bodies, a backup gave a vote a second result
- [865](bugs/bug-865-any-id-to-replace.md), fixed: with the old board gone, `--replaces` took any id
- [872](bugs/bug-872-a-filled-in-name.md), fixed: filling in a first name wiped the member's row
- [873](bugs/bug-873-a-board-that-has-handed-over.md), fixed: once the leavers had stopped, the old board counted as silent
- [882](bugs/bug-882-an-amendment-is-no-row.md), fixed: a changed member who left the list got a letter with no address
- [a-second-fact-for-every-list](a-second-fact-for-every-list.md): required counts and `--expect`, in place of guesses about totals
- [letters-are-printouts](letters-are-printouts.md): letters and downloads follow the store, a No erases nothing, and mail tells of a rerun
- [58, again](bugs/bug-58-a-link-without-a-secret.md), fixed in part: a mail's link holds no secret
- [894](bugs/bug-894-settings-that-cannot-hold.md), fixed: a later vote ignored its list of members
- [898](bugs/bug-898-a-question-is-named-by-its-title.md), fixed: paper votes could go to the wrong question
- [899](bugs/bug-899-old-rules-for-a-zone.md), fixed in part: old rules for a zone moved the close
- [908](bugs/bug-908-a-reply-in-latin-1.md), fixed: a reply in Latin-1 sent every mail twice
- [922](bugs/bug-922-a-short-restart.md), fixed: a short restart after the close earned the longest calm
- [920](bugs/bug-920-roles-by-title.md), fixed: a refusal's example reversed the motion
- [933](bugs/bug-933-void-codes-in-a-folder.md): a folder from `--out` kept a void code
- [1120](bugs/bug-1120-a-senders-own-backlog.md), fixed in part: ballots that waited at their sender missed the cutoff
- [1251](bugs/bug-1251-a-restart-forgets-a-backlog.md), fixed: a server that restarted forgot a sender's backlog
- [1150, 1220, 1221, 1250](bugs/bug-1220-small-mends-before-0-6-0.md), fixed: the form for a withdrawal, an unreadable manifest, a void proxy's words, and a race in `approve`
- [883](bugs/bug-883-a-footer-among-cells-that-differ.md), fixed: a page's footer revokes member 1, if the list's other cells all differ
- [888](bugs/bug-888-a-mailing-to-a-later-namesake.md), fixed: a mailing sends the code of a later namesake's slot
- [889](bugs/bug-889-a-roll-that-went-elsewhere.md), fixed: a restored node waited for a roll that had gone to another register
- [890](bugs/bug-890-unready-in-a-third-federation.md), fixed: a restored node turned unready when it joined a third federation
- [891](bugs/bug-891-a-vote-far-ahead.md), fixed: a vote that lay far ahead turns off the guard of bug 881
- [892](bugs/bug-892-a-revoked-slip-hides-a-namesake.md), fixed: a revoked slip hides a live namesake
- [911](bugs/bug-911-browsers-past-capacity.md), fixed in part: browsers past capacity
- [1252](bugs/bug-1252-a-replaced-round-comes-back.md), open: a replaced round is served again
- [1300](bugs/bug-1300-a-small-backlog.md), fixed: a listed sender with a small backlog lost timely ballots
- [1301](bugs/bug-1301-no-presence-in-a-long-vote.md), fixed: pages sent no presence in a chair's long vote
- [1302](bugs/bug-1302-a-hall-that-is-barely-back.md), fixed: a hall's outage earned no calm if others got through
- [1303](bugs/bug-1303-back-to-a-pasted-code.md), fixed: Back gave the next user a pasted code
- [1304](bugs/bug-1304-the-page-presumed.md), fixed: on a large roll the page showed a ballot before it had asked
- [1305](bugs/bug-1305-a-countdown-past-the-close.md), fixed: the countdown ran on past a chair's close
- [1306](bugs/bug-1306-what-a-holder-is-told.md), fixed in part: holders of proxies were told what was false, and counted as missing
- [1307](bugs/bug-1307-messages-at-the-close.md), fixed: messages could not be read, ran together, or were hidden in silence
- [1308](bugs/bug-1308-smaller-falsehoods-of-the-pages.md), fixed in part: smaller falsehoods of the members' pages
- [1320](bugs/bug-1320-resume-undoes-later-changes.md), fixed: `resume` undid later changes, and gave second votes
- [1321](bugs/bug-1321-imports-and-merges-guess.md), fixed: imports and merges guessed, and codes went to wrong addresses
- [1322](bugs/bug-1322-a-merge-loses-changes.md), fixed: a merge lost a change that was made meanwhile, and the record of mails
- [1323](bugs/bug-1323-a-damaged-store-passes.md), fixed: a backup or a damaged store passed for sound
- [1324](bugs/bug-1324-forget-destroys-too-much.md), fixed: `forget` destroyed a desk that was still needed, and left rows after a crash
- [1325](bugs/bug-1325-a-newcomer-inherits-a-mark.md), fixed: a newcomer inherited the mark for paper of their id's last holder
- [1326](bugs/bug-1326-mail-to-the-wrong-members.md), fixed: mail invited those who could not vote, and missed others
- [1327](bugs/bug-1327-no-rerun-after-an-import.md), fixed: after an import with a late member, no rerun could be proposed
- [1328](bugs/bug-1328-large-imports-and-locks.md), fixed: a large import failed after its yes, and one reader hung every clerk
- [1329](bugs/bug-1329-port-465.md), fixed: mail hung on port 465
- [1330](bugs/bug-1330-the-desk-hides-a-member.md), fixed in part: the desk denied or hid a member, and hid what a request empties
- [1340](bugs/bug-1340-two-outcomes-of-one-vote.md), fixed: the chair and the officer declared opposite outcomes
- [1341](bugs/bug-1341-a-moved-delegate-is-left-out.md), fixed: a delegate whom two issuers had moved was left out of the electorate
- [1342](bugs/bug-1342-paper-from-outside-the-electorate.md), fixed: paper from outside the electorate was counted
- [1343](bugs/bug-1343-each-constituency-left-some-out.md), fixed: a chair's "in each constituency" left some out
- [1344](bugs/bug-1344-the-verifiers-differed.md), fixed: the second verifier called a right record wrong
- [1345](bugs/bug-1345-a-close-that-voids-the-vote.md), fixed: one click of the chair voided a vote, with no warning
- [1346](bugs/bug-1346-weighted-results-by-head.md), fixed: weighted results were shown by head, or rounded into contradictions
- [1347](bugs/bug-1347-marks-that-nobody-signed.md), open: marks for paper that nobody signed
- [1348](bugs/bug-1348-a-correction-stopped-the-chair.md), fixed: a correction stopped the chair, and `invite`
- [1349](bugs/bug-1349-false-words-in-reports-and-pages.md), fixed in part: reports and pages said false things beside a right result
- [1350](bugs/bug-1350-a-holder-on-paper.md), fixed in part: a holder who takes a paper ballot
- [1360](bugs/bug-1360-a-copy-of-the-form-for-each-region.md), fixed: every region's track held its own copy of the candidates' statements
- [1361](bugs/bug-1361-a-crowd-and-a-long-manifest.md), fixed in part: fifty members kept each other from a long manifest
- [1362](bugs/bug-1362-sizing-the-record-for-each-blob.md), fixed: copying a record cost the square of the regions
- [1363](bugs/bug-1363-a-mix-in-512-batches.md), fixed in part: a mix in 512 batches all but stopped
- [1364](bugs/bug-1364-a-node-at-rest-parsed-every-manifest.md), fixed: a node at rest parsed every manifest every few seconds
- [1365](bugs/bug-1365-what-preflight-did-not-count.md), fixed in part: rounds took up to seven times the memory that `preflight` gave
- [1366](bugs/bug-1366-a-short-vote-after-many-changes.md), fixed in part: after many changes to the roll, a chair's short vote never opened
- [1367](bugs/bug-1367-a-restarted-server-does-not-mix.md), fixed: a restarted server that does not mix
- [1368](bugs/bug-1368-early-work-on-slow-disks.md), fixed: early work on slow disks
- [1380](bugs/bug-1380-a-short-vote-log-passed-for-sound.md), fixed in part: a vote log that had lost its last records passed for sound
- [1381](bugs/bug-1381-lapsed-notices-ended-an-open-vote.md), fixed: lapsed notices of giving up let a successor end an open vote
- [1382](bugs/bug-1382-a-newcomer-could-not-be-restored.md), fixed: a body that joined in a change of bodies never rejoined after a restore
- [1383](bugs/bug-1383-sound-data-went-with-damaged.md), fixed in part: sound data was deleted because something beside it was damaged
- [1384](bugs/bug-1384-ready-on-a-fork.md), fixed: nodes that knew of a fork were ready, and gave receipts
- [1385](bugs/bug-1385-a-stale-desk-founded-a-successor.md), fixed: a stale copy of the desk founded a successor
- [1386](bugs/bug-1386-a-step-back-of-the-clock.md), fixed: a step back of the clock made the board panic
- [1387](bugs/bug-1387-ready-with-nothing.md), fixed: a node said that it was ready when it was not
- [1388](bugs/bug-1388-a-stopped-board-named-nobody.md), fixed: on a stopped board, nodes blamed their own disks or logged nothing
- [1389](bugs/bug-1389-damage-that-was-never-mended.md), fixed: a missing key, a damaged proposal and damaged signatures were never mended
- [1390](bugs/bug-1390-four-small-faults-of-a-node.md), fixed: four small faults of a node
- [1401](bugs/bug-1401-missing-members-return-late.md), fixed in part: missing members who return after the wait
- [1403](bugs/bug-1403-a-code-just-issued.md), fixed: a ballot under a code that was just issued
- [1405](bugs/bug-1405-a-take-over-loses-addresses.md), fixed in part: a take-over loses confirmed addresses
- [1406](bugs/bug-1406-a-second-successor-after-restores.md), open: old nodes that were all restored signed a second successor
- [1407](bugs/bug-1407-one-liar-lists-a-refused-change.md), open: one lying node can put a refused change on a successor's list
- [1408](bugs/bug-1408-submit-took-the-leavers-round.md), fixed: `submit` took the old round from bodies that had left
- [1409](bugs/bug-1409-a-stale-desk-and-a-gone-board.md), fixed in part: a stale desk and a board that is gone
- [1410](bugs/bug-1410-two-spellings-both-vote.md), fixed in part: two spellings of one id both voted
- [1411](bugs/bug-1411-a-lost-record-was-promised-again.md), fixed in part: `fetch` promised a remix that could never come
- [1412](bugs/bug-1412-letters-after-a-take-over.md), fixed: waiting letters kept void codes after a take-over, or never came back
- [1413](bugs/bug-1413-two-desks-of-one-name.md), fixed in part: two desks of one name
- [1414](bugs/bug-1414-slips-in-a-list.md), fixed in part: slips in a list that pass
- [1415](bugs/bug-1415-false-answers-while-not-whole.md), open: two false answers of a node that is not whole
- [1416](bugs/bug-1416-what-a-page-says-of-the-past.md), open: what a page says of earlier events
- [1417](bugs/bug-1417-a-look-up-shows-the-past.md), open: a look-up can show the desk the past
- [1418](bugs/bug-1418-three-servers-and-both-witnesses.md), open: three servers with both witnesses
- [1419](bugs/bug-1419-a-prover-checks-its-own-work.md), fixed in part: a miscalculated proof and the right one gave away a secret
- [1421](bugs/bug-1421-pretending-to-be-cut-off.md), open: pretending to be cut off
- [1422](bugs/bug-1422-one-officer-two-accounts.md), fixed in part: one officer with two accounts
- [1423](bugs/bug-1423-an-invented-parent.md), open: an invented parent register
- [1424](bugs/bug-1424-proxies-that-nobody-gave.md), open: proxies that nobody gave
- [1425](bugs/bug-1425-secrets-that-stay.md), open: secrets that outlive their round
- [1426](bugs/bug-1426-more-than-the-usual-leak.md), open: more than the usual leak
- [1427](bugs/bug-1427-no-outside-audit.md), open: no outside audit
- [1428](bugs/bug-1428-a-quorums-wrong-clocks.md), open: a quorum's wrong clocks
- [1429](bugs/bug-1429-rounds-that-mix-at-once.md), fixed: rounds that mixed at once exceeded a node's memory
- [1431](bugs/bug-1431-one-short-group.md), open: one short group voids a weighted vote
- [1432](bugs/bug-1432-liars-just-in-time.md), open: liars who are just in time
- [1433](bugs/bug-1433-servers-that-cannot-call-themselves.md), open: servers that cannot reach their own address
- [1434](bugs/bug-1434-a-lock-file-panicked-the-library.md), fixed in part: the consensus library's lock file caused a panic
- [1435](bugs/bug-1435-a-cutoff-that-moves-with-few-faults.md), open: a cutoff that moves with few faults
- [1436](bugs/bug-1436-a-later-votes-capacity.md), fixed: a later vote's capacity
- [1437](bugs/bug-1437-the-organiser-cancels-a-round.md), open: the organiser cancels an approved round
- [1438](bugs/bug-1438-silence-names-nobody.md), open: silence names nobody
- [1439](bugs/bug-1439-early-work-is-dropped.md), open: early work that is dropped
- [1440](bugs/bug-1440-a-dead-sender-delays-the-seal.md), open: a dead sender delays the seal
- [1441](bugs/bug-1441-missed-targets.md), open: missed targets for speed
- [1451](bugs/bug-1451-no-hurry-at-a-chairs-close.md), fixed: the library did not hurry at the close of a single vote's chair
- [1452](bugs/bug-1452-a-speed-for-a-deadline-that-came-back.md), fixed: the second verifier refused a speed for a deadline that came back
- [1453](bugs/bug-1453-hours-late-behind-a-chair.md), fixed: a vote that opened seconds late closed hours late
- [1454](bugs/bug-1454-struck-out-and-missed.md), fixed: members whom the desk had struck out counted as missing
- [1455](bugs/bug-1455-ghosts-after-restarts.md), fixed: restarted servers waited for members who had left
- [1456](bugs/bug-1456-a-fast-clock-at-the-opening.md), fixed: one fast clock at the opening kept a chair from closing
- [1457](bugs/bug-1457-waiting-moved-the-close.md), fixed: waiting moved the close in the status and the report
- [1458](bugs/bug-1458-extend-was-certain-of-a-sealed-vote.md), fixed: `extend` was certain of a vote that a chair's close had sealed
- [1459](bugs/bug-1459-many-restores-use-up-the-skips.md), open: after about 17 restores, a node no longer rejoins a quiet board
- [1461](bugs/bug-1461-a-workbooks-id.md), fixed: a workbook's id was taken for another member's
- [1462](bugs/bug-1462-a-mail-without-a-code.md), fixed: a mail with no code counted as sent
- [1463](bugs/bug-1463-a-workbooks-address.md), fixed: a workbook's address was changed in silence
- [1464](bugs/bug-1464-a-silent-projector-counted-on.md), fixed: a projector whose network fell silent counted on
- [1466](bugs/bug-1466-downloads-behind-a-proxy.md), fixed: behind a common proxy, the console's pages and letters could not be downloaded
- [1467](bugs/bug-1467-small-faults-of-the-console.md), fixed: a proxy's error page on the projector, and two consoles with one cookie
- [1481](bugs/bug-1481-a-lapsed-certificate-at-the-close.md), fixed in part: servers whose certificates had lapsed gave their word, and a timely ballot was lost
- [1482](bugs/bug-1482-a-restored-node-refused-to-start.md), fixed: after the upgrade, a restored node refused to start again
- [1483](bugs/bug-1483-an-upgrade-beside-an-open-round.md), fixed: an upgrade went ahead beside an open round that the body had not approved
- [1484](bugs/bug-1484-alerts-for-a-lost-round.md), fixed: after a lost board, three alerts paged for good
- [1485](bugs/bug-1485-preflight-and-the-served-certificate.md), fixed: `preflight` vouched for a certificate that the node did not serve
- [1486](bugs/bug-1486-three-faults-of-watching-a-node.md), fixed in part: a silent alert, a wrong step in the guide, and a damaged blob in a cache
- [1500](bugs/bug-1500-the-next-vote-waits-for-the-period.md), fixed: a vote that follows another closely opens late
- [1501](bugs/bug-1501-the-screen-after-the-close.md), fixed: the new screen after the close said too much
- [1502](bugs/bug-1502-a-void-receipt-while-no-server-answers.md), fixed: a void receipt was shown while no server answered
- [1503](bugs/bug-1503-behind-an-aborted-vote.md), fixed: a vote that waited behind an aborted one closes hours late
- [1506](bugs/bug-1506-a-holders-ballot-on-a-shared-device.md), fixed: a shared browser mixes up a holder and a giver
- [1507](bugs/bug-1507-a-holders-receipts-stay.md), fixed: a holder's other receipts stay
- [1508](bugs/bug-1508-struck-out-during-restarts.md), open: members who are struck out while servers restart hold the seal
- [1521](bugs/bug-1521-a-leavers-id.md), fixed: a leaver's id gave a member a second vote
- [1522](bugs/bug-1522-a-new-holder-after-a-take-over.md), fixed: after a take-over, an id's new holder got a second vote
- [1523](bugs/bug-1523-a-paper-voter-returns.md), fixed: a paper voter who returned was told to take another id
- [1524](bugs/bug-1524-a-take-over-on-a-new-register.md), fixed: a take-over on a new register sent codes with no import
- [1525](bugs/bug-1525-resume-after-a-repeat.md), fixed: `resume` undid an `add` or a `move` that had exited with 0
- [1526](bugs/bug-1526-a-mended-late-row.md), fixed: a mended late list undid an import
- [1527](bugs/bug-1527-an-old-late-list-after-the-upgrade.md), fixed: after the upgrade, an old late list undid an import
- [1528](bugs/bug-1528-a-last-holder-after-the-upgrade.md), fixed: after the upgrade, an id's last holder got the newcomer's code
- [1529](bugs/bug-1529-a-strangers-row-later.md), fixed: a stranger's row took a member's code, one import later
- [1530](bugs/bug-1530-a-conflict-and-an-addition.md), fixed: a member with a conflict and an unfinished addition could never have a code
- [1531](bugs/bug-1531-an-amendment-of-0-6-0.md), fixed: after the upgrade, a list could take back an amendment unnoticed
- [1532](bugs/bug-1532-a-mistaken-import-after-a-merge.md), fixed: after a merge, the right export did not undo a mistaken one
- [1533](bugs/bug-1533-a-request-for-the-last-holder.md), fixed: a waiting request was filed for the id's next holder
- [1534](bugs/bug-1534-a-kill-empties-a-folder.md), fixed: a kill emptied a folder of waiting letters
- [1535](bugs/bug-1535-two-names-one-mailbox.md), fixed: two spellings of an id with one mailbox both voted
- [1540](bugs/bug-1540-the-console-overruled-a-title.md), fixed: the console let "Against" count as for
- [1541](bugs/bug-1541-a-close-voids-a-local-question.md), fixed: a chair's close voids a constituency's own questions, with no warning
- [1542](bugs/bug-1542-paper-hid-the-missing-room.md), fixed: any paper total hid that the room's totals were missing
- [1543](bugs/bug-1543-the-projector-kept-an-error.md), fixed: the projector kept an error after the totals were mended
- [1544](bugs/bug-1544-result-awaits-paper-that-cannot-come.md), fixed: `parmix result` awaits paper from outside the electorate
- [1560](bugs/bug-1560-a-copy-goes-stale-after-it-signs.md), fixed: a copy of the desk that goes stale after it has proposed is in charge on the successor
- [1561](bugs/bug-1561-not-running-passed-for-an-answer.md), fixed: "not running that register" passed for an answer
- [1562](bugs/bug-1562-a-torn-log-passed-for-damage.md), fixed: a power cut made `known` look damaged
- [1563](bugs/bug-1563-unready-for-a-register-it-had-left.md), fixed: a node was unready for a vote on a register that it had left
- [1580](bugs/bug-1580-ballots-waited-for-the-review-of-presence.md), fixed in part: every ballot waited for the review of presence
- [1581](bugs/bug-1581-a-stranger-slowed-every-sign-in.md), fixed in part: a stranger could slow everybody's sign-in to the console
- [1582](bugs/bug-1582-propose-holds-every-nodes-changes.md), open: `propose` may hold every node's list of changes at once
- [1465](bugs/bug-1465-a-browser-that-is-quit.md), open: pages that are closed with their browser hold the seal
- [1509](bugs/bug-1509-an-open-page-misses-an-extension.md), open: an open page misses an extension
- [1536](bugs/bug-1536-an-address-between-two-imports.md), fixed: an address that came by one import and left by the next gave a second vote
- [1545](bugs/bug-1545-one-liar-forged-the-votes-by-weight.md), fixed: one lying server could forge the votes by weight on a member's page
- [1564](bugs/bug-1564-a-trial-start-ended-the-check.md), fixed: one trial start ended the check for an open round of 0.5.0
- [1565](bugs/bug-1565-a-removed-successor-passes-for-stillborn.md), fixed: a successor that ran and was removed passes for one that never ran
- [1600](bugs/bug-1600-a-holders-next-ballot.md), fixed: one liar hid a withdrawal from a holder's next ballot
- [1670](bugs/bug-1670-against-the-motion-as-the-option-for.md), fixed: the console took "Against the motion" as the option for
- [1691](bugs/bug-1691-a-maiden-name-gave-a-second-vote.md), fixed: a maiden name gave a second vote
- [1692](bugs/bug-1692-a-refused-request-took-effect.md), fixed: a request that the console called refused took effect
- [1693](bugs/bug-1693-a-newcomer-inherited-a-mailbox.md), fixed: a newcomer inherited the last holder's mailbox, or their mark for paper
- [1694](bugs/bug-1694-an-address-that-add-replaced.md), fixed: an address that `add` had replaced gave a second vote
- [1695](bugs/bug-1695-a-relatives-row.md), fixed: a relative's row took a member's code
- [1696](bugs/bug-1696-an-address-under-other-headings.md), fixed: two spellings of an id at one address both got a vote
- [1697](bugs/bug-1697-an-import-after-a-take-over.md), fixed: after a take-over, an import undid amendments of a member who had been added again
- [1698](bugs/bug-1698-a-mended-row-was-a-members.md), fixed: a late row was mended into a member's, with no word
- [1699](bugs/bug-1699-a-node-that-missed-an-old-vote.md), fixed: a node that missed a vote of 0.5.0 never started again
- [1700](bugs/bug-1700-a-list-confirmed-itself.md), fixed: a merge and an import settled a conflict, with nobody asked
- [1701](bugs/bug-1701-a-certificate-that-has-yet-to-begin.md), fixed: `preflight` passed a certificate that had yet to begin
- [1702](bugs/bug-1702-a-waiting-request-after-a-take-over.md), fixed: after a take-over, a waiting request revoked the id's next holder
- [1703](bugs/bug-1703-a-name-that-0-6-0-amended.md), fixed: a name that 0.6.0 had amended gave a second vote
- [1704](bugs/bug-1704-the-conversion-forgot-a-mailbox.md), fixed: the conversion forgot a mailbox that `amend` had replaced
- [1721](bugs/bug-1721-a-lost-file-lifted-a-later-hold.md), fixed: the lost desk's own file lifted the hold on a later amendment
- [1722](bugs/bug-1722-a-loss-that-left-no-memory.md), fixed: an address that the lost desk had put back was not held
- [1723](bugs/bug-1723-a-note-cancelled-a-hold.md), fixed: a held member's import cancelled the hold at the next take-over
- [1724](bugs/bug-1724-a-respelt-name-vouched.md), fixed: a respelling of the leaver's name vouched for a lost newcomer
- [1725](bugs/bug-1725-a-new-store-sent-nothing.md), fixed: a store that was made anew from the newest list sent no code
- [1726](bugs/bug-1726-a-part-of-an-address.md), fixed: a part of a postal address lifted the hold on all of it
- [1727](bugs/bug-1727-a-sealed-round-that-was-given-up.md), fixed: old nodes refused to hold again a sealed round that they had given up
- [1728](bugs/bug-1728-a-chairs-vote-that-waited.md), fixed: a chair's vote that waited behind another was aborted unopened
- [1729](bugs/bug-1729-a-late-members-move-was-dropped.md), fixed: a late member's imported move was dropped
- [1730](bugs/bug-1730-a-late-id-given-twice.md), fixed: a late id that a lost desk had given twice sent a code to its first holder
- [1731](bugs/bug-1731-a-reissue-during-the-hold.md), open: `reissue` handed a code over with no word while nobody was to get one
- [1601](bugs/bug-1601-a-crowd-before-the-opening.md), fixed in part: a crowd that waited for the opening stopped the vote
- [1602](bugs/bug-1602-one-busy-server-topples-the-rest.md), open: one busy server topples the rest
- [1610](bugs/bug-1610-served-addresses-in-the-clear.md), fixed: the notes of who was served went in the clear
- [1611](bugs/bug-1611-resting-connections-took-every-file.md), fixed: resting connections took every file
- [1640](bugs/bug-1640-a-copied-log-wrote-anywhere.md), fixed: a copied `blobs` folder could make a node write any file
