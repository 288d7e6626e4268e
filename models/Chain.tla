------------------------------- MODULE Chain -------------------------------
(* Pledges: see spec 3.9 and 3.10, and journal/a-chain-of-pledges.md.         *)
(*                                                                            *)
(* One phase of one batch. A server that has pledged itself to an output may  *)
(* release its shuffle of that before it is accepted. If another output is    *)
(* accepted, that server is out of the step.                                  *)
(*                                                                            *)
(* Consensus and the proofs are taken as given: each step here is a final     *)
(* block, and no false shuffle gets T + 1 vouches. Any offer may beat any     *)
(* other, so timeouts may be wrong at any time. Liars owe no step, and can    *)
(* get any honest server to pledge anything.                                  *)
EXTENDS Naturals, Sequences, FiniteSets, TLC

CONSTANTS Honest, Liars, \* the servers
          Without        \* a rule to leave out, or "nothing"

Servers == Honest \cup Liars
Steps == Cardinality(Liars) + 1

\* A batch is written as the shuffles that made it, so the board's inputs are <<>>. An honest shuffle
\* follows from its server, its step and its input. A false one may hold a tag, or the board's inputs again.
Shuffles == [server : Honest, isTrue : {TRUE}] \cup [server : Liars, isTrue : BOOLEAN]
Upto(batch, step) == SubSeq(batch, 1, step)
Authors(batch) == {batch[step].server : step \in DOMAIN batch}

VARIABLES accepted,
          pledges,  \* each has a server and an input. Its step is the one after that input
          given,    \* for each honest server, every input that some state of the board has let it shuffle and release
          held,     \* the batch of which an honest server has made a share ahead, or <<>>
          decrypted \* the batches of which its share has left
vars == <<accepted, pledges, given, held, decrypted>>

Init == /\ accepted = <<>> /\ pledges = {} /\ held = <<>> /\ decrypted = {}
        /\ given = [server \in Honest |-> {<<>>}]

\* The batches that anyone can have after so many steps.
Outputs(steps) ==
    {batch \in [1..steps -> Shuffles] :
        \A step \in 1..steps : batch[step].server \in Honest => Upto(batch, step - 1) \in given[batch[step].server]}

PledgesAfter(steps) == {pledge \in pledges : Len(pledge.input) = steps}
IsOut(server, input) ==
    /\ Without # "keeping a pledge"
    /\ \E pledge \in PledgesAfter(Len(input)) : pledge.server = server /\ pledge.input # input

Pledge(server, input) ==
    /\ Len(accepted) < Len(input) \/ Without = "pledging in time"
    /\ IF Without = "one pledge a step"
       THEN \A pledge \in PledgesAfter(Len(input)) : pledge.server # server
       ELSE PledgesAfter(Len(input)) = {}
    /\ pledges' = pledges \cup {[server |-> server, input |-> input]}
    /\ given' = [it \in Honest |-> given[it] \cup IF it = server THEN {input} ELSE {}]
    /\ UNCHANGED <<accepted, held, decrypted>>

\* A server releases its shuffle while its pledge is still on its way to the board.
Hurry(server, input) ==
    /\ Without = "final pledges" /\ Len(accepted) < Len(input) /\ PledgesAfter(Len(input)) = {}
    /\ \A other \in given[server] : Len(other) # Len(input)
    /\ given' = [given EXCEPT ![server] = @ \cup {input}]
    /\ UNCHANGED <<accepted, pledges, held, decrypted>>

\* An offer enters the board, and T + 1 servers vouch for its proof.
Accept(batch) ==
    LET input == Upto(batch, Len(accepted))
        last == batch[Len(batch)] IN
    /\ last.isTrue /\ ~IsOut(last.server, input)
    /\ input = accepted \/ Without = "the accepted input"
    /\ last.server \notin Authors(accepted) \/ Without = "distinct authors"
    /\ accepted' = batch
    /\ given' = [it \in Honest |-> given[it] \cup IF Len(batch) < Steps /\ ~IsOut(it, batch) THEN {batch} ELSE {}]
    /\ UNCHANGED <<pledges, held, decrypted>>
Offers == IF Len(accepted) < Steps THEN Outputs(Len(accepted) + 1) ELSE {}

\* Every false batch is as good as any other here, so one of them stands for all.
ShareAhead ==
    /\ \/ Len(accepted) = Steps /\ held' = accepted
       \/ held = <<>> /\ held' = [step \in 1..Steps |-> [server |-> "a liar", isTrue |-> FALSE]]
    /\ UNCHANGED <<accepted, pledges, given, decrypted>>

Release ==
    /\ held # <<>>
    /\ Len(accepted) = Steps \/ Without = "holding shares back"
    /\ held = accepted \/ Without \in {"holding shares back", "shares by digest"}
    /\ decrypted' = decrypted \cup {held}
    /\ UNCHANGED <<accepted, pledges, given, held>>

Next == \/ \E steps \in 1..Steps - 1 : \E input \in Outputs(steps) :
              \/ \E server \in Servers : Pledge(server, input)
              \/ \E server \in Honest : Hurry(server, input)
        \/ \E batch \in Offers : Accept(batch)
        \/ ShareAhead \/ Release

Spec == /\ Init /\ [][Next]_vars
        /\ WF_vars(\E batch \in Offers : batch[Len(batch)].server \in Honest /\ Accept(batch))
        /\ WF_vars(ShareAhead) /\ WF_vars(Release)

Symmetry == Permutations(Honest) \cup Permutations(Liars)

\* So a server makes the same bytes for a step from any old copy of the board, even with its journal lost.
OneInputASlot == \A server \in Honest : \A one, other \in given[server] : Len(one) = Len(other) => one = other
\* What is decrypted is the board's inputs, and an honest server has shuffled them.
Secrecy == \A batch \in decrypted : (\A step \in DOMAIN batch : batch[step].isTrue) /\ Authors(batch) \cap Honest # {}
OneMixIsDecrypted == Cardinality(decrypted) <= 1
Ends == <>(decrypted # {})
=============================================================================
