----------------------------- MODULE Extension -----------------------------
(* Extensions by hand, in docs/spec-closing.md. The cutoff has passed, no     *)
(* allowance is left, and nodes return from a blackout one by one. The        *)
(* question is whether the board seals, or takes the operators' extension.    *)
(*                                                                            *)
(* Consensus is taken as given. Liars sign and vote as suits each step, and   *)
(* owe no step.                                                               *)
EXTENDS Naturals, FiniteSets, TLC

CONSTANTS Servers, Witnesses, \* the honest ones
          Liars,              \* how many: T. They are servers
          Crashes,            \* how often a node may fail again
          Without             \* a rule to leave out, or "nothing"

Honest == Servers \cup Witnesses
Nodes == Cardinality(Honest) + Liars
Quorum == Nodes - ((Nodes - 1) \div 3)
Majority == IF Without = "a majority" THEN Liars ELSE (Cardinality(Servers) + Liars) \div 2 + 1

VARIABLES willing,   \* the servers whose operators have signed
          up,
          holders,   \* the nodes that have stored an extension
          waited,    \* the servers that have held back for as long as they may
          sealVotes, \* the honest nodes that have approved the seal
          certain,   \* whether an operator could have been told that the extension is certain
          crashes,
          board      \* "open", "sealed" or "extended"
vars == <<willing, up, holders, waited, sealVotes, certain, crashes, board>>

Init == /\ willing \in SUBSET Servers
        /\ up = {}
        /\ holders = {} /\ waited = {} /\ sealVotes = {}
        /\ certain = FALSE /\ crashes = 0 /\ board = "open"

Return(n) == /\ up' = up \cup {n}
             /\ UNCHANGED <<willing, holders, waited, sealVotes, certain, crashes, board>>

Crash(n) == /\ n \in up /\ crashes < Crashes
            /\ up' = up \ {n} /\ crashes' = crashes + 1
            /\ waited' = waited \ {n}
            /\ holders' = IF Without = "storing" THEN holders \ {n} ELSE holders
            /\ UNCHANGED <<willing, sealVotes, certain, board>>

\* A node gathers an extension from the signers that are up, or gets it from a holder.
Store(n, consentsOfLiars) ==
    /\ n \in up
    /\ \/ holders \cap up # {}
       \/ Cardinality(up \cap willing) + consentsOfLiars >= Majority
    /\ holders' = holders \cup {n}
    /\ certain' = (certain \/ Cardinality(holders' \ sealVotes) > Nodes - Quorum)
    /\ UNCHANGED <<willing, up, waited, sealVotes, crashes, board>>

\* The wait runs only with a quorum. Liars may be part of it.
WaitEnds(s) == /\ s \in up \cap willing /\ Without # "the bound"
               /\ Cardinality(up) + Liars >= Quorum \/ Without = "counting with a quorum"
               /\ waited' = waited \cup {s}
               /\ UNCHANGED <<willing, up, holders, sealVotes, certain, crashes, board>>

HoldsBack(n) == n \in willing \ waited /\ Without # "holding back"

VoteToSeal(n) ==
    /\ n \in up \ holders /\ ~HoldsBack(n)
    /\ sealVotes' = sealVotes \cup {n}
    /\ UNCHANGED <<willing, up, holders, waited, certain, crashes, board>>

Decide(outcome, voters, votesOfLiars) ==
    /\ board = "open" /\ Cardinality(voters) + votesOfLiars >= Quorum
    /\ board' = outcome
    /\ UNCHANGED <<willing, up, holders, waited, sealVotes, certain, crashes>>

Seal(votesOfLiars) == Decide("sealed", sealVotes, votesOfLiars)
\* A node that approved a seal which did not become final may approve an extension in a later view.
Extend(votesOfLiars) == holders \cap up # {} /\ Decide("extended", up, votesOfLiars)

Next == /\ board = "open"
        /\ \/ Seal(Liars) \/ Extend(Liars)
           \/ \E s \in Servers : WaitEnds(s)
           \/ \E n \in Honest : Return(n) \/ Crash(n) \/ Store(n, Liars) \/ VoteToSeal(n)

\* Liars do their worst for progress: they never vote, and sign nothing.
Spec == /\ Init /\ [][Next]_vars /\ WF_vars(Seal(0)) /\ WF_vars(Extend(0))
        /\ WF_vars(board = "open" /\ \E s \in Servers : WaitEnds(s))
        /\ WF_vars(board = "open" /\ \E n \in Honest : Return(n) \/ Store(n, 0) \/ VoteToSeal(n))

Symmetry == Permutations(Servers)
IsMajority == Cardinality(willing) >= Majority

\* The seal can beat a willing majority only if a signer has waited in full.
NoLostExtension == (IsMajority /\ crashes = 0 /\ board = "sealed") => waited # {}
\* No wait is used up during the blackout.
BlackoutCostsNoWait == (crashes = 0 /\ waited # {}) => Cardinality(up) + Liars >= Quorum
CertainHolds == certain => board # "sealed"
NotByLiarsAlone == board = "extended" => willing # {}
Ends == <>(board # "open")
=============================================================================
