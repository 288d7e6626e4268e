------------------------------- MODULE Rejoin -------------------------------
(***************************************************************************)
(* When may a node that has lost its vote journal vote again?  This models *)
(* crates/board/src/join.rs and guard.rs on the default board of eleven.   *)
(*                                                                         *)
(* In Simplex, every later block descends from a final one, unless that    *)
(* block's view was also skipped or has a second notarized block.  So one  *)
(* view is `contested`, and its votes are modelled in full.  Of the other  *)
(* views we need only who holds their certificates.                        *)
(*                                                                         *)
(* The attacker runs the network and the scheduler.  Liars have no state:  *)
(* they have cast every vote, and give whichever answer suits them.        *)
(*                                                                         *)
(* Two things keep the model small.  A node that never loses its journal   *)
(* votes only at the moment when its vote completes a count, since an      *)
(* earlier vote would only make it know more.  And a node gets all the     *)
(* answers to its hello at one moment.                                     *)
(***************************************************************************)
EXTENDS Naturals, FiniteSets

CONSTANTS
    Liars,      \* how many nodes lie
    Losers,     \* how many honest nodes may lose their journals, once each
    Contested,  \* the views that may be the contested one
    EmptyViews, \* no honest node votes for a block in the views up to this one
    SealView,   \* the view in which the seal becomes final
    OpenView,   \* the view in which the register's next round opens
    Broken      \* the rules that this configuration breaks on purpose

Nodes == 11
Quorum == 8
PeersNeeded == 8
FewestPeers == 7

Honest == 1 .. Nodes - Liars
Fragile == 1 .. Losers
Sturdy == Honest \ Fragile

VARIABLES
    contested,
    certified,  \* the highest view that has a certificate
    node        \* each honest node's state

Fresh == [
    held     |-> 0,        \* the highest view of a certificate that it holds
    journal  |-> {},       \* the votes in the contested view that it remembers
    cast     |-> {},       \* all its votes in the contested view
    forgot   |-> 0,        \* the highest view in which it has forgotten a vote
    state    |-> "intact", \* then "lost", then "rejoined"
    bound    |-> 0,        \* it is silent up to this view
    reliesOn |-> {},       \* the honest peers who remembered, if it made do with seven
    unsure   |-> FALSE,    \* it made do with seven because of the seal
    hasSeal  |-> FALSE ]

Init == /\ contested \in Contested
        /\ certified = 0
        /\ node = [n \in Honest |-> Fresh]

Max(a, b) == IF a > b THEN a ELSE b
WithLiars(set) == Cardinality(set) + Liars
Voters(vote) == {n \in Honest : vote \in node[n].cast}
HasCertificate(vote) == WithLiars(Voters(vote)) >= Quorum
IsUp(n) == node[n].state # "lost"

-----------------------------------------------------------------------------
(* Voting.  The votes are "A" and "B" to notarize either block, "final" to *)
(* finalize A, and "skip".                                                 *)

\* A view before or after the contested one gets its certificate.
Pass ==
    LET view == certified + 1
        earlier == {n \in Fragile : node[n].forgot >= view}
    IN  /\ view # contested /\ view <= Max(contested, IF SealView <= contested + 1 THEN SealView ELSE 0)
        /\ \E voters \in SUBSET {n \in Honest \ earlier : IsUp(n)} :
            /\ WithLiars(voters \cup earlier) = Quorum
            /\ node' = [n \in Honest |-> IF n \in voters THEN [node[n] EXCEPT !.held = Max(@, view - 1)] ELSE node[n]]
        /\ certified' = view

\* Guard::may_skip, for a view at or below the bound.
IsDoomed(n) ==
    LET skippers == Voters("skip") \ {n} IN
    \/ contested <= EmptyViews
    \/ WithLiars(skippers) >= PeersNeeded
    \/ "always eight" \notin Broken /\ node[n].hasSeal /\ contested > SealView /\ WithLiars(skippers) >= FewestPeers
    \/ node[n].reliesOn # {} /\ node[n].reliesOn \subseteq skippers
    \/ "any seven skips" \in Broken /\ node[n].reliesOn # {} /\ WithLiars(skippers) >= FewestPeers

MayVote(n, vote) ==
    /\ IsUp(n) /\ vote \notin node[n].journal
    /\ contested > node[n].bound \/ (vote = "skip" /\ IsDoomed(n))
    /\ node[n].unsure /\ contested >= OpenView => vote = "skip"
    /\ CASE vote = "skip"  -> "final" \notin node[n].journal
         [] vote = "final" -> "skip" \notin node[n].journal /\ HasCertificate("A")
         [] OTHER          -> contested > EmptyViews /\ node[n].journal = {}

Vote(vote) ==
    /\ certified >= contested - 1
    /\ \E voters \in SUBSET {n \in Honest : MayVote(n, vote)} :
        LET count == WithLiars(Voters(vote) \cup voters)
            needs == IF vote = "final" THEN contested ELSE contested - 1
        IN  /\ \/ \E n \in Fragile : voters = {n}
               \/ /\ voters # {} /\ voters \subseteq Sturdy
                  /\ count = Quorum \/ (vote = "skip" /\ count \in {FewestPeers, Quorum + 1})
            /\ node' = [n \in Honest |->
                   IF n \notin voters THEN node[n]
                   ELSE [node[n] EXCEPT !.held = Max(@, needs), !.journal = @ \cup {vote}, !.cast = @ \cup {vote}]]
            /\ certified' = IF count >= Quorum THEN Max(certified, contested) ELSE certified

-----------------------------------------------------------------------------
(* Losing a journal, and coming back.                                      *)

\* At worst the node has just voted in the newest view, and only liars saw it.
Lose(n) ==
    /\ node[n].state = "intact"
    /\ node' = [node EXCEPT ![n] = [Fresh EXCEPT !.state = "lost", !.cast = node[n].cast, !.forgot = certified + 1]]

\* The peers who would answer that they remember, and show no certificate above `view`.
Remembering(view) == {m \in Honest : IsUp(m) /\ node[m].held + 1 >= node[m].bound /\ node[m].held <= view}
NobodyShowsMoreThan(view) == \A m \in Honest : node[m].held <= view
SealIsFinal == IF SealView = contested THEN HasCertificate("final") ELSE certified >= SealView

Return(n, view, bound, reliesOn) ==
    node' = [node EXCEPT ![n].state = "rejoined", ![n].held = view, ![n].bound = bound, ![n].reliesOn = reliesOn]

Rejoin(n) ==
    /\ node[n].state = "lost"
    /\ \E view \in 0 .. certified :
        \* Eight peers remember.
        \/ /\ WithLiars(Remembering(view)) >= PeersNeeded
           /\ Return(n, view, view + 2, {})
        \* The node holds the seal's certificate, seven remember, and none shows a later opening.
        \/ /\ node[n].hasSeal /\ view >= node[n].held /\ view < OpenView
           /\ "always eight" \notin Broken
           /\ WithLiars(Remembering(view)) >= FewestPeers
           /\ node' = [node EXCEPT ![n].state = "rejoined", ![n].held = view, ![n].bound = view + 2, ![n].unsure = TRUE]
        \* Seven remember, and the other three say that they have lost their journals too.
        \/ \E peers \in SUBSET Remembering(view) :
           /\ Sturdy \cup {m \in Fragile : node[m].state = "intact"} \subseteq peers
           /\ Cardinality(peers) <= FewestPeers /\ WithLiars(peers) >= FewestPeers
           /\ Return(n, view, view + 2, peers)
        \* Every node answers before the board can hold a change or a ballot (spec 2.7), and none shows a certificate.
        \/ /\ view = 0 /\ NobodyShowsMoreThan(0)
           /\ EmptyViews > 0 \/ "no empty views" \in Broken
           /\ Return(n, 0, EmptyViews, {})
        \* The rule of version 2: seven peers remember, and show no certificate.
        \/ /\ "seven prove no start" \in Broken
           /\ view = 0 /\ WithLiars(Remembering(0)) >= FewestPeers
           /\ Return(n, 0, 0, {})

\* A node that has lost its journal gets the seal's certificate, or another.
Learn(n) ==
    /\ node[n].state # "intact"
    /\ \/ /\ SealIsFinal \/ "seven before the seal" \in Broken
          /\ node' = [node EXCEPT ![n].hasSeal = TRUE, ![n].held = IF SealIsFinal THEN Max(@, SealView) ELSE @]
       \/ /\ IsUp(n) /\ node[n].held + 1 < node[n].bound /\ node[n].bound <= certified + 1
          /\ node' = [node EXCEPT ![n].held = node[n].bound - 1]

Next ==
    /\ UNCHANGED contested
    /\ \/ Pass
       \/ \E vote \in {"A", "B", "final", "skip"} : Vote(vote)
       \/ UNCHANGED certified /\ \E n \in Fragile : Lose(n) \/ Rejoin(n) \/ Learn(n)

-----------------------------------------------------------------------------
NoFork == ~(HasCertificate("final") /\ (HasCertificate("skip") \/ HasCertificate("B")))

\* Every receipt is for a block at or below the seal, or from the next opening on.
NoReceiptDropped == contested <= SealView \/ contested >= OpenView => NoFork

\* Sturdy nodes are alike, so only the number in each state matters.
View ==
    LET states == {node[n] : n \in Sturdy} IN
    << contested, certified, [n \in Fragile |-> node[n]],
       [state \in states |-> Cardinality({n \in Sturdy : node[n] = state})] >>
=============================================================================
