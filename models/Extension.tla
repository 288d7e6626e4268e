----------------------------- MODULE Extension -----------------------------
(* Extensions of the cutoff, section 3.14 of the specification. The cutoff    *)
(* has passed, and nodes return from a blackout one by one. The question is   *)
(* whether the board seals at the first cutoff, or takes an extension.        *)
(*                                                                            *)
(* Consensus is taken as given, and the drain is over. Liars sign, vote and   *)
(* report as suits each step, and owe no step.                                *)
EXTENDS Naturals, FiniteSets, TLC

CONSTANTS Servers, Witnesses, \* the honest ones
          Liars,              \* how many: T. They are servers
          Rungs,              \* the length of the ladder
          Crashes,            \* how often a node may fail again
          Without             \* a rule to leave out, or "nothing"

Honest == Servers \cup Witnesses
Nodes == Cardinality(Honest) + Liars
Quorum == Nodes - ((Nodes - 1) \div 3)
Majority == IF Without = "a majority" THEN Liars ELSE (Cardinality(Servers) + Liars) \div 2 + 1

VARIABLES willing,   \* the servers that have cause, or whose operators have signed
          up,
          rung,      \* the first rung that is far enough ahead
          signed,    \* the rungs that each server has signed
          holders,   \* the nodes that have stored an extension
          waited,    \* the servers that have held back for as long as they may
          sealVotes, \* the honest nodes that have approved the seal
          certain,   \* whether an operator could have been told that the extension is certain
          crashes,
          board      \* "open", "sealed" or "extended"
vars == <<willing, up, rung, signed, holders, waited, sealVotes, certain, crashes, board>>

Init == /\ willing \in SUBSET Servers
        /\ up = {} /\ rung = 1 /\ signed = [s \in Servers |-> {}]
        /\ holders = {} /\ waited = {} /\ sealVotes = {}
        /\ certain = FALSE /\ crashes = 0 /\ board = "open"

Return(n) == /\ up' = up \cup {n}
             /\ UNCHANGED <<willing, rung, signed, holders, waited, sealVotes, certain, crashes, board>>

Crash(n) == /\ n \in up /\ crashes < Crashes
            /\ up' = up \ {n} /\ crashes' = crashes + 1
            /\ waited' = waited \ {n}
            /\ holders' = IF Without = "storing" THEN holders \ {n} ELSE holders
            /\ UNCHANGED <<willing, rung, signed, sealVotes, certain, board>>

TimePasses == /\ rung < Rungs /\ rung' = rung + 1
              /\ UNCHANGED <<willing, up, signed, holders, waited, sealVotes, certain, crashes, board>>

Sign(s) == /\ s \in up \cap willing
           /\ Without = "each next rung" => signed[s] = {}
           /\ signed' = [signed EXCEPT ![s] = @ \cup {rung}]
           /\ UNCHANGED <<willing, up, rung, holders, waited, sealVotes, certain, crashes, board>>

\* A node gathers an extension from the signers that are up, or gets it from a holder.
Store(n, consentsOfLiars) ==
    /\ n \in up
    /\ \/ holders \cap up # {}
       \/ \E r \in 1..Rungs :
              Cardinality({s \in up \cap Servers : r \in signed[s]}) + consentsOfLiars >= Majority
    /\ holders' = holders \cup {n}
    /\ certain' = (certain \/ Cardinality(holders' \ sealVotes) > Nodes - Quorum)
    /\ UNCHANGED <<willing, up, rung, signed, waited, sealVotes, crashes, board>>

\* The wait runs only with a quorum. Liars may be part of it.
WaitEnds(s) == /\ s \in up \cap willing /\ Without # "the bound"
               /\ Cardinality(up) + Liars >= Quorum \/ Without = "counting with a quorum"
               /\ waited' = waited \cup {s}
               /\ UNCHANGED <<willing, up, rung, signed, holders, sealVotes, certain, crashes, board>>

\* A server that is not heard may yet sign.
MaySign == IF Without = "counting the absent" THEN willing \cap up ELSE willing \cup (Servers \ up)

HoldsBack(n, liarsWhoWant) ==
    /\ n \in willing \ waited /\ Without # "holding back"
    /\ Cardinality(MaySign) + liarsWhoWant >= Majority

VoteToSeal(n, liarsWhoWant) ==
    /\ n \in up \ holders /\ ~HoldsBack(n, liarsWhoWant)
    /\ sealVotes' = sealVotes \cup {n}
    /\ UNCHANGED <<willing, up, rung, signed, holders, waited, certain, crashes, board>>

Decide(outcome, voters, votesOfLiars) ==
    /\ board = "open" /\ Cardinality(voters) + votesOfLiars >= Quorum
    /\ board' = outcome
    /\ UNCHANGED <<willing, up, rung, signed, holders, waited, sealVotes, certain, crashes>>

Seal(votesOfLiars) == Decide("sealed", sealVotes, votesOfLiars)
\* A node that approved a seal which did not become final may approve an extension in a later view.
Extend(votesOfLiars) == holders \cap up # {} /\ Decide("extended", up, votesOfLiars)

Next == /\ board = "open"
        /\ \/ TimePasses \/ Seal(Liars) \/ Extend(Liars)
           \/ \E s \in Servers : Sign(s) \/ WaitEnds(s)
           \/ \E n \in Honest : Return(n) \/ Crash(n) \/ Store(n, Liars) \/ VoteToSeal(n, 0)

\* Liars do their worst for progress: they never vote, and say that they want an extension but sign none.
Spec == /\ Init /\ [][Next]_vars /\ WF_vars(Seal(0)) /\ WF_vars(Extend(0))
        /\ WF_vars(board = "open" /\ \E s \in Servers : Sign(s) \/ WaitEnds(s))
        /\ WF_vars(board = "open" /\ \E n \in Honest : Return(n) \/ Store(n, 0) \/ VoteToSeal(n, Liars))

Symmetry == Permutations(Servers)
IsMajority == Cardinality(willing) >= Majority

\* The seal can beat a willing majority only if a signer has waited in full.
NoLostExtension == (IsMajority /\ crashes = 0 /\ board = "sealed") => waited # {}
\* No wait is used up during the blackout.
BlackoutCostsNoWait == (crashes = 0 /\ waited # {}) => Cardinality(up) + Liars >= Quorum
\* Once a majority is back and has nothing more to sign, it has signed one rung.
SignersAgree == (IsMajority /\ willing \subseteq up /\ \A s \in willing : ~ENABLED <<Sign(s)>>_vars)
                    => \E r \in 1..Rungs : \A s \in willing : r \in signed[s]
CertainHolds == certain => board # "sealed"
NotByLiarsAlone == board = "extended" => willing # {}
Ends == <>(board # "open")
=============================================================================
