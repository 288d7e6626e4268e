-------------------------------- MODULE Line --------------------------------
(***************************************************************************)
(* Can two registers of one line take ballots or changes at once, and can  *)
(* a successor drop a revocation?  (spec 5.8)                              *)
(*                                                                         *)
(* Each register has five nodes of its own, with T = 1 and a quorum of     *)
(* four.  That is the smallest board on which an attempt needs fewer       *)
(* signatures than a parent.  A node that stayed would only know more.     *)
(*                                                                         *)
(* One node of each lies: it casts every vote, gives every signature, and  *)
(* tells a restored node nothing.  The organiser proposes anything, and so *)
(* do the issuers unless they are honest.                                  *)
(***************************************************************************)
EXTENDS Naturals, FiniteSets

CONSTANTS
    Last,           \* the registers are 0 .. Last, and the last needs no nodes
    Acts,           \* which of "revoke", "open" and "restore" can happen
    HonestIssuers,
    Broken          \* the rules that this configuration breaks on purpose

Honest == 1 .. 4
Quorum == IF "a quorum" \in Broken THEN 3 ELSE 4
ToBlock == IF "enough to block" \in Broken THEN 2 ELSE 3
Keeps(rule) == rule \notin Broken

VARIABLES
    file,      \* each proposed register's number, parent, attempts, and whether its list has the revocation
    revoked,   \* the registers on whose boards the revocation is final
    open,      \* the registers with a round that is neither finished nor given up
    node

Registers == DOMAIN file
Number(r) == file[r].number

\* A signature that a node has given outlasts its disk.
Blank == [given |-> {}, signed |-> {}, stopped |-> FALSE, backed |-> FALSE, open |-> FALSE]

Init == /\ file = [r \in {0} |-> [number |-> 0, parent |-> 0, attempts |-> {}, list |-> FALSE]]
        /\ revoked = {} /\ open = {}
        /\ node = [r \in 0 .. Last - 1 |-> [n \in Honest |-> Blank]]

Named(r) == {file[r].parent} \cup file[r].attempts
Needed(r, p) == IF p = file[r].parent THEN Quorum ELSE ToBlock
HasEnough(r, p) == Cardinality({n \in Honest : r \in node[p][n].given}) + 1 >= Needed(r, p)
Founded(r) == r = 0 \/ \A p \in Named(r) : HasEnough(r, p)

\* The sets of honest nodes that make so many with the liar.
Groups(size, among) == {group \in SUBSET among : Cardinality(group) + 1 = size}
Backers(r) == {n \in Honest : ~node[r][n].stopped}
CanRun(r) == Founded(r) /\ (r = Last \/ Groups(4, Backers(r)) # {})

Propose ==
    LET r == Cardinality(Registers) IN
    /\ r <= Last
    /\ \E number \in {r - 1, r} \ {0}, list \in (IF "revoke" \in Acts THEN BOOLEAN ELSE {FALSE}) :
       \E parent \in {p \in Registers : Number(p) < number /\ Founded(p)} :
       \E attempts \in SUBSET {p \in Registers : Number(parent) < Number(p) /\ Number(p) < number} :
          /\ HonestIssuers => number = r /\ list = (revoked # {}) /\ attempts = {p \in Registers : p > parent}
          /\ file' = [p \in 0 .. r |-> IF p < r THEN file[p]
                        ELSE [number |-> number, parent |-> parent, attempts |-> attempts, list |-> list]]
    /\ UNCHANGED <<revoked, open, node>>

\* Lineage::vet, for a node of the register p.
Passes(r, p, own) ==
    /\ Keeps("rising numbers") => \A s \in own.signed \ {r} : Number(s) < Number(r)
    /\ Keeps("naming attempts") =>
          \A s \in own.signed : Number(file[r].parent) < Number(s) /\ Number(s) < Number(r) => s \in Named(r)
    /\ Keeps("backed changes") /\ own.backed => file[r].list
    /\ Keeps("inherited changes") /\ Founded(p) /\ file[p].list => file[r].list
    /\ Keeps("finished rounds") => ~own.open

\* Without restores, signatures that fall short only bind their nodes, so those of one register come together.
Signers(r, p) == IF "restore" \in Acts THEN {{n} : n \in Honest} ELSE Groups(Needed(r, p), Honest)

Sign ==
    \E r \in Registers \ {0} : \E p \in Named(r) : \E group \in Signers(r, p) :
        /\ ~HasEnough(r, p) /\ \A n \in group : Passes(r, p, node[p][n])
        /\ node' = [node EXCEPT ![p] = [n \in Honest |-> IF n \notin group THEN @[n] ELSE
                       [@[n] EXCEPT !.given = @ \cup {r}, !.signed = @ \cup {r}, !.stopped = Keeps("a lasting stop")]]]
        /\ UNCHANGED <<file, revoked, open>>

\* A quorum votes for a block.  It is final at once, though no honest voter need learn that.
Vote(r, field) ==
    /\ r < Last /\ Founded(r)
    /\ \E group \in Groups(4, Backers(r)) :
        node' = [node EXCEPT ![r] = [n \in Honest |-> IF n \in group THEN [@[n] EXCEPT ![field] = TRUE] ELSE @[n]]]

Revoke ==
    \E r \in Registers :
        /\ "revoke" \in Acts /\ revoked = {} /\ ~file[r].list
        \* An honest desk writes only to the register that it has signed last.
        /\ HonestIssuers => r + 1 \notin Registers
        /\ Vote(r, "backed") /\ revoked' = {r}
        /\ UNCHANGED <<file, open>>

Open ==
    \E r \in Registers :
        /\ "open" \in Acts /\ open = {}
        /\ Vote(r, "open") /\ open' = {r}
        /\ UNCHANGED <<file, revoked>>

\* The round ends, or a majority gives it up.
End ==
    \E r \in open :
        /\ node' = [node EXCEPT ![r] = [n \in Honest |-> [@[n] EXCEPT !.open = FALSE]]]
        /\ open' = {} /\ UNCHANGED <<file, revoked>>

\* A node loses its disk, and asks a quorum for their lineages.  It counts as one of the T faults, and so is left out
\* here, if what it had signed is not founded yet, or was signed for an attempt.
Restore ==
    \E r \in Registers \ {Last}, n \in Honest :
    \E asked \in Groups(3, Honest \ {n}) :
        LET heard == IF Keeps("asking peers") THEN UNION {node[r][peer].signed : peer \in asked} ELSE {} IN
        /\ "restore" \in Acts
        /\ Keeps("no restore meanwhile") => \A s \in node[r][n].given : Founded(s) /\ file[s].parent = r
        /\ node' = [node EXCEPT ![r][n] = [Blank EXCEPT !.given = node[r][n].given, !.signed = heard, !.stopped = heard # {}]]
        /\ UNCHANGED <<file, revoked, open>>

Next == Propose \/ Sign \/ Revoke \/ Open \/ End \/ Restore

OneAtATime == \A one, other \in Registers : CanRun(one) /\ CanRun(other) => one = other
NoRevocationDropped == \A r \in Registers : revoked # {} /\ CanRun(r) => r \in revoked \/ file[r].list
NoVoteCutOff == \A r \in open : \A later \in Registers : Founded(later) => Number(later) <= Number(r)

\* Nodes are alike, so only the number in each state matters.
View ==
    << file, revoked, open,
       [r \in DOMAIN node |-> [state \in {node[r][n] : n \in Honest} |-> Cardinality({n \in Honest : node[r][n] = state})]] >>
=============================================================================
