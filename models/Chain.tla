------------------------------- MODULE Chain -------------------------------
(* A design that is not built: see journal/a-chain-of-named-outputs.md.       *)
(*                                                                            *)
(* One phase of one batch. A server may shuffle an output as soon as the      *)
(* board has named it, so that the proofs of all steps are made side by side. *)
(* An output whose proof does not come is abandoned, with all that followed.  *)
(*                                                                            *)
(* Consensus and the proofs are taken as given: each step here is a final     *)
(* block, and no false shuffle gets T + 1 vouches. Timeouts may be wrong at   *)
(* any time. Liars do as suits them, and owe no step.                         *)
EXTENDS Naturals, Sequences, FiniteSets, TLC

CONSTANTS Honest, Liars, \* the servers
          Without        \* a rule to leave out, or "nothing"

Servers == Honest \cup Liars
Steps == Cardinality(Liars) + 1

\* A batch is written as the shuffles that made it, so the board's inputs are <<>>. An honest shuffle
\* follows from its server, its slot and its input. A false one may hold a tag, or the board's inputs again.
Shuffled(input, server, number, isTrue) ==
    Append(input, [server |-> server, number |-> number, isTrue |-> isTrue])
Upto(batch, step) == SubSeq(batch, 1, step)
Authors(batch) == {batch[step].server : step \in DOMAIN batch}
Last(batch) == batch[Len(batch)]

VARIABLES named,     \* the last output that the board has named. It begins with the accepted one
          accepted,
          numbers,   \* with its step, each number makes a slot
          given,     \* for each step, the inputs that a server may ever have been given for its present slot
          abandoned, \* the servers that may name no more outputs. They can still offer a step with its proof
          blamed,
          discarded, \* the outputs that were named once, if a rule that is left out makes them matter
          held,      \* the batch of which an honest server has made a share ahead, or <<>>
          decrypted  \* the batches of which its share has left
vars == <<named, accepted, numbers, given, abandoned, blamed, discarded, held, decrypted>>

Init == /\ named = <<>> /\ accepted = <<>>
        /\ numbers = [step \in 1..Steps |-> 0]
        /\ given = [step \in 1..Steps |-> IF step = 1 THEN {<<>>} ELSE {}]
        /\ abandoned = {} /\ blamed = {} /\ discarded = {}
        /\ held = <<>> /\ decrypted = {}

Give(batch) == given' = [step \in 1..Steps |-> given[step] \cup IF step = Len(batch) + 1 THEN {batch} ELSE {}]
Following(server, isTrue) == Shuffled(named, server, numbers[Len(named) + 1], isTrue)

MayFollow(server) ==
    /\ Len(named) < Steps /\ server \notin blamed
    /\ server \notin Authors(named) \/ Without = "distinct authors"
    /\ Without = "a second turn" => \A batch \in discarded : server # Last(batch).server

\* An output is named with no proof. That makes it the input of the next slot.
Name(server, isTrue) ==
    /\ MayFollow(server) /\ server \notin abandoned
    /\ named' = Following(server, isTrue) /\ Give(named')
    /\ UNCHANGED <<accepted, numbers, abandoned, blamed, discarded, held, decrypted>>

\* A step is offered with its proof and vouched for, as today. It cannot displace a named output.
Offer(server) ==
    /\ MayFollow(server) /\ named = accepted
    /\ named' = Following(server, TRUE) /\ accepted' = named' /\ Give(named')
    /\ UNCHANGED <<numbers, abandoned, blamed, discarded, held, decrypted>>

\* A liar shows a server an output that is not final, and the server releases its shuffle of that.
Whisper(liar, isTrue) ==
    /\ Without = "final names" /\ MayFollow(liar)
    /\ Give(Following(liar, isTrue))
    /\ UNCHANGED <<named, accepted, numbers, abandoned, blamed, discarded, held, decrypted>>

\* T + 1 servers have vouched for the next step's proof.
Accept ==
    /\ named # accepted /\ named[Len(accepted) + 1].isTrue
    /\ accepted' = Upto(named, Len(accepted) + 1)
    /\ UNCHANGED <<named, numbers, given, abandoned, blamed, discarded, held, decrypted>>

\* The vouches for a discarded step come late. Its proof is true, whatever its input was.
AcceptDiscarded(batch) ==
    /\ Len(batch) = Len(accepted) + 1 /\ Last(batch).isTrue
    /\ \/ Without = "the accepted input"
       \/ Without = "abandoning for good" /\ Upto(batch, Len(accepted)) = accepted
    /\ accepted' = batch /\ named' = batch /\ Give(batch)
    /\ UNCHANGED <<numbers, abandoned, blamed, discarded, held, decrypted>>

\* The step keeps its slot, since its input stays. Each later step gets a new one.
Discard(from) ==
    LET isNew(step) == step > from /\ Without # "new slots" IN
    /\ named' = Upto(named, from - 1)
    /\ numbers' = [step \in 1..Steps |-> numbers[step] + IF isNew(step) THEN 1 ELSE 0]
    /\ given' = [step \in 1..Steps |-> IF isNew(step) THEN {} ELSE given[step]]
    /\ discarded' = IF Without \in {"the accepted input", "abandoning for good", "a second turn"}
                    THEN discarded \cup {Upto(named, step) : step \in from..Len(named)} ELSE {}
    /\ UNCHANGED <<accepted, held, decrypted>>

\* T + 1 servers have waited too long for a step's proof, rightly or not.
Abandon(step) ==
    /\ step \in Len(accepted) + 1..Len(named) /\ Discard(step)
    /\ abandoned' = IF Without = "one abandonment each" THEN {} ELSE abandoned \cup {named[step].server}
    /\ UNCHANGED blamed

\* T + 1 servers have accused a step.
Convict(step) ==
    /\ step \in Len(accepted) + 1..Len(named) /\ ~named[step].isTrue /\ Discard(step)
    /\ blamed' = blamed \cup {named[step].server}
    /\ UNCHANGED abandoned

ShareAhead ==
    /\ Len(named) = Steps /\ held' = named
    /\ UNCHANGED <<named, accepted, numbers, given, abandoned, blamed, discarded, decrypted>>

Release ==
    /\ held # <<>>
    /\ Len(accepted) = Steps \/ Without = "holding shares back"
    /\ held = accepted \/ Without \in {"holding shares back", "shares by digest"}
    /\ decrypted' = decrypted \cup {held}
    /\ UNCHANGED <<named, accepted, numbers, given, abandoned, blamed, discarded, held>>

Next == \/ \E server \in Servers : Name(server, TRUE) \/ Offer(server)
        \/ \E liar \in Liars : Name(liar, FALSE) \/ Whisper(liar, TRUE) \/ Whisper(liar, FALSE)
        \/ \E step \in 1..Steps : Abandon(step) \/ Convict(step)
        \/ \E batch \in discarded : AcceptDiscarded(batch)
        \/ Accept \/ ShareAhead \/ Release

WaitsFor(servers) == named # accepted /\ named[Len(accepted) + 1].server \in servers

\* Liars need never prove what they have named.
Spec == /\ Init /\ [][Next]_vars
        /\ WF_vars(\E server \in Honest : Name(server, TRUE) \/ Offer(server))
        /\ WF_vars(WaitsFor(Honest) /\ Accept)
        /\ WF_vars(Without # "abandoning" /\ WaitsFor(Liars) /\ Abandon(Len(accepted) + 1))
        /\ WF_vars(ShareAhead) /\ WF_vars(Release)

Symmetry == Permutations(Honest) \cup Permutations(Liars)

\* So a server makes the same bytes for a slot from any old copy of the board, even with its journal lost.
OneInputASlot == \A step \in 1..Steps : Cardinality(given[step]) <= 1
\* What is decrypted is the board's inputs, and an honest server has shuffled them.
Secrecy == \A batch \in decrypted : (\A step \in DOMAIN batch : batch[step].isTrue) /\ Authors(batch) \cap Honest # {}
OneMixIsDecrypted == Cardinality(decrypted) <= 1
FewNumbers == \A step \in 1..Steps : numbers[step] <= Cardinality(Servers)
Ends == <>(decrypted # {})
=============================================================================
