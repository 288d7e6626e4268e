------------------------------ MODULE Successor ------------------------------
(***************************************************************************)
(* Does a register's successor hold every change that got a receipt?       *)
(*                                                                         *)
(* The old board does not fork, so its blocks are numbered, and each holds *)
(* one change or the handover.  A successor is founded on the handover's   *)
(* receipt, or, if the board is lost, on nodes' signed stops.              *)
(*                                                                         *)
(* Liars cast every vote, sign every stop, and show nothing.  They may     *)
(* keep a certificate to themselves, and still give an issuer its receipt. *)
(***************************************************************************)
EXTENDS Naturals, FiniteSets

CONSTANTS
    Liars,   \* how many nodes lie
    Stops,   \* how many stops found a successor
    Broken   \* the rules that this configuration breaks on purpose

Nodes == 11
Quorum == 8
Blocks == 1 .. 2
Successors == {"A", "B"}
Honest == 1 .. Nodes - Liars

VARIABLES
    handover,  \* the block that hands over to A, or 0
    final,     \* the highest block that has had a quorum's votes to finalize
    lost,      \* whether a node has lost its disk
    founded,   \* each successor so far, with the last block that it carries over
    node

Fresh == [
    notarized |-> 0,        \* the highest block that it has voted to finalize
    certified |-> 0,        \* the highest that it knows to be final
    forgot    |-> FALSE,
    stop      |-> "none" ]

Init == /\ handover \in {0} \cup Blocks
        /\ final = 0 /\ lost = FALSE /\ founded = {}
        /\ node = [n \in Honest |-> Fresh]

Max(set) == CHOOSE a \in set : \A b \in set : a >= b
Groups(size, among) == {set \in SUBSET among : Cardinality(set) + Liars = size}
Voting == {n \in Honest : ~node[n].forgot /\ (node[n].stop = "none" \/ "a lasting stop" \in Broken)}

Finalize ==
    /\ final + 1 \in Blocks
    /\ handover \notin 1 .. final \/ "a final handover" \in Broken
    /\ \E voters \in Groups(Quorum, Voting) :
        node' = [n \in Honest |-> IF n \in voters THEN [node[n] EXCEPT !.notarized = final + 1] ELSE node[n]]
    /\ final' = final + 1
    /\ UNCHANGED <<lost, founded>>

Learn(n) == n \in Voting /\ node' = [node EXCEPT ![n].certified = final, ![n].notarized = final] /\ UNCHANGED lost

Lose(n) == ~lost /\ lost' = TRUE /\ node' = [node EXCEPT ![n] = [Fresh EXCEPT !.forgot = TRUE]]

Stop(n) ==
    /\ node[n].stop = "none"
    /\ ~node[n].forgot \/ "a whole journal" \in Broken
    /\ \E to \in Successors : node' = [node EXCEPT ![n].stop = to]
    /\ UNCHANGED lost

Shown(n) == IF "notarized blocks" \in Broken THEN node[n].certified ELSE node[n].notarized

FoundOnReceipt == handover \in 1 .. final /\ founded' = founded \cup {<<"A", handover>>}

FoundOnStops ==
    \E to \in Successors : \E stopped \in Groups(Stops, {n \in Honest : node[n].stop = to}) :
        LET last == Max({Shown(n) : n \in stopped}) IN
        /\ handover \in 1 .. last => to = "A"
        /\ founded' = founded \cup {<<to, last>>}

Next ==
    /\ UNCHANGED handover
    /\ \/ Finalize
       \/ UNCHANGED <<final, founded>> /\ \E n \in Honest : Learn(n) \/ Lose(n) \/ Stop(n)
       \/ UNCHANGED <<final, lost, node>> /\ (FoundOnReceipt \/ FoundOnStops)

NoChangeLost == \A successor \in founded : successor[2] >= final
OneSuccessor == \A one, other \in founded : one[1] = other[1]

\* Nodes are alike, so only the number in each state matters.
View ==
    << handover, final, lost, founded,
       [state \in {node[n] : n \in Honest} |-> Cardinality({n \in Honest : node[n] = state})] >>
=============================================================================
