# From the letter to the result, as an attacker sees it

2027-01-05. In force.

The federation, the credentials, backups and the rule for restored nodes were read independently. The attacker has three of nine servers with all that they
serve and log, the network, and 40% of the members. The aim was to read, change or keep out one honest ballot. Each hole was shown by a test or a run before it was mended.
"What held" was only read, unless it says otherwise.

## What broke

### Two restored nodes and three liars forked the board

Before the opening, a node without a journal believed that the board had never begun if a quorum said so, and five seconds had passed. The reason given was that no
receipt is at stake by then. That stopped being true when issuers began to change the roll, weeks before the opening.

Eight nodes begin the board, and three approve late. Two of the eight are then restored. The network hides the three honest nodes that remember, and the liars show nothing.
The two, the liars and the latecomers are a quorum. In the simulation they finalized a second block at height 1. On that board a revoked letter works again, and when the
network heals, the round stops at the fork.

Such a node now needs an answer from every node, or seven peers that remember. One case of `a_board_starts_although_its_nodes_were_restored_before_their_first_start`
demanded the hole: eight restored nodes had to start while three were away, who for all they knew held the board. Its replacement,
`restored_nodes_begin_a_board_only_once_the_absent_ones_have_answered`, demands that they wait, and start when the three come.

### A member's name could take another member's code

Members supply their own names and addresses, and `credentials.csv` puts those beside everyone's codes. With the address `=E3`, Gnumeric put the next member's code in the
attacker's row, from where a mail merge would print it. A list with such a cell is now refused. An apostrophe, as in exported comments, would have changed addresses without a word.

An address with seventy empty lines made Chromium print the attacker's words on the next member's letter. The address is now clipped to its box.

### A reissue could give the stolen code again

A new key followed from the slot's version, and the issuer learns that from T + 1 servers. Three liars and one server that is cut off can show the version before the last reissue.
The issuer then signed the same change again, a liar had its receipt, and the command would print the lost code as the new one. A reissued key is now random, so such a change is
refused, and the issuer is told to try again. As a side effect, `issuer.secret` no longer gives the reissued letters.

### Void letters worked in the next round

A member's key cannot depend on the round, whose id depends on the roll. Only a code's check digits do, and anyone can compute those. The guide's steps for replacing a round kept the roll.
So a letter that a member threw away as void, or that had been replaced because it was stolen, could vote in the new round. `letters.secret` now notes its round, and gives letters for no other.

### One address could take every connection

Each round let submissions hold three quarters of the port's connections, and those cannot be evicted. With two stalled rounds, one member from one address held them all, and the node hung up on
everyone else. Rounds now share a bound of seven eighths too, and the two threads that check bundles. A host with one round behaves as before.

### A liar could use up every honest one-time key

The organiser of a new federation does not know which keys the old one took. A liar offers one of those, and the nodes refuse the proposal. The organiser never takes a key twice, but the honest nodes went
on offering the keys of the refused proposal. After eight refusals there would be none to take for up to half a year. A node now erases its key in such a proposal, and makes another. Each of the liar's old keys
still costs the organiser one try.

## What held

| tried | why it fails |
|---|---|
| Fork the board, or undo a receipt, while four restored nodes rejoin | Any quorum has four of the seven that remember, so one honest. Seven votes to skip include four honest ones, which leaves seven to finalize. A liar that claims to have forgotten only takes itself out of the seven |
| Substitute, reuse or replay a box key or a proposal | Keys are signed by their owners, and bound to the round's id through the nonce |
| Offer an honest node's key as a liar's own | That node gets the liar's share, which the liar could give away anyway |
| Use a signature in another round, or as another kind | Each has its own tag, and names its round or its federation |
| Open a past round with an identity backup, or another round's | Round secrets are random, and each is in one backup, under its own key |
| Move a node's clock, so that it retires a running round | It retires only a round whose end it has seen |
| Make a signed refusal false | Each rests on the bytes, the manifest, or final state that only grows |
| Vote with one issuer's half, or a rogue key | Both halves sign the same digest, which covers both versions. Keys are never added |
| Learn from a typed code | The page checks it offline, and sends only the voter number |
| Run a script from a name, a description or a node's address | Letters escape names, which a test now pins. The page builds its links from text, and its policy takes only plain origins |
| Give a member more time than is left | It takes T + 1 clocks, and the latest that they share. The network can add the five seconds that the page waits |
| Cast a tested ballot by going Back | A ballot forgets itself once it is opened or cast |
| Frame an honest server with `Expose` | Both offers must name this board's input, and an honest offer is a function of that and the round secret |
| Get a late ballot in with a bundle | The time is read once the whole body is there |
| Misuse the certificate challenge | It is shown only to a client that asks for nothing else, and no browser accepts it |

## What is left

- A link with a made-up half and the victim's voter number, opened in the victim's browser, displaces the half that waits there. The ballot is then refused once, and the member enters both codes again.
- A round that never ends is never retired by itself.
- A stalled round with many waiting members leaves the host's other rounds an eighth of its connections for submissions.
- Five lost journals before the opening can still undo the issuers' changes, if the other nodes lie or saw nothing.

The documents left out that an issuer can expose a ballot, what `issuer.secret` and the organiser's key give a thief, and that certificate authorities are trusted. They now say so.
