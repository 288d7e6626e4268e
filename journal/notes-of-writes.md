# Notes of writes

2027-01-10. In force.

**The problem.** A backup that takes over must send no code to an address that the lost desk had replaced ([bug 1405](bugs/bug-1405-a-take-over-loses-addresses.md)). It knew only that it lacked some write.

**A wrong guess.** We had held that naming the members takes a new protocol version, since the board keeps one token of 16 bytes. But that is only its *state*. The chain has every serial, and no verifier looks inside a token. So nodes now keep them all, and give them at `/v1/tokens`.

**The decision.** A token is a nonce and a masked note: a member, which of their two addresses, and a hash of its new value. A write has one token for each address that it changes, and posts them in order.

| option | why not |
|---|---|
| A running sum of members' tags in the last token | It names one or two, and a day's loss may be dozens |
| Counters for 22 groups | Each lost amendment holds back a twentieth of the roll |
| A keyed hash of nonce and id, as in a request's id | Finding its member takes 2.4 million hashes for each lost write. A masked tag takes one pass for all |
| The member alone, with no hash of the value | Nothing then shows whether a list has the lost change, and a person must guess again |
| The address itself | It needs a longer act, and would outlive `parmix forget` in every copy of the board |

**Large writes.** Each token takes a block, so a write names at most 16 addresses. A larger import names its file, and holds every code back until that file or a new export is imported. Any other large write, and every token of an earlier release, reads as "unknown". So does a write that follows one whose notes never reached the board.

**The odds.** The stale address passes for the lost one once in 2³². Another member of 2.4 million shares the tag once in 460,000, and is only held back. An old random token reads as a named note about once in four million.

**What the board shows.** How many addresses a write has changed, up to 16. The mask comes from the issuer's seed, so a second issuer cannot read the notes, and nobody can after the last `parmix forget`.

**Across a change of bodies** the desk reads the boards of the line backwards, until it meets a token that it knows. An old board with fewer than M − T answering servers counts as unknown, though the notes of those that do answer still hold their members' codes back.

**What a tester then found** (bugs 1721 to 1726). We had let a list's row end a hold for good, if it matched the note or a person had picked it out. Each of those sent a code astray, since nothing shows whether a list is older or newer than the lost write. The rule is now plainer: a hold lasts until an amendment or a merge, and rests only while the row has the noted address.
