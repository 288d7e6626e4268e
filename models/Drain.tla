------------------------------- MODULE Drain -------------------------------
(* The drain, section 3.13 of the specification: every ballot that an honest  *)
(* server accepted gets in before the seal, and none that was sent too late.  *)
(*                                                                            *)
(* Consensus is taken as given: a block is final once a quorum approves it.   *)
(* Any block may be proposed at any time, as a liar's would be, so the rules  *)
(* for leaders are left out. So are echoes, full queues and clock error.      *)
(* The honest nodes are exactly a quorum, and the liars are servers.          *)
EXTENDS Naturals, FiniteSets

CONSTANTS Servers, Witnesses, \* the honest ones
          Liars,              \* how many: T
          Ballots,
          Without             \* a rule to leave out, or "nothing"

Honest == Servers \cup Witnesses
Nodes == Cardinality(Honest) + Liars
Quorum == Nodes - ((Nodes - 1) \div 3)

\* The periods of time: until C, until C + delta, until C + 2 delta, and after.
Open == 0   Relaying == 1   Listing == 2   Late == 3   Never == 4

VARIABLES now,
          sent,      \* when each ballot left its member
          held,      \* when each honest node got each ballot
          accepted,  \* the pairs of an honest server and a ballot that it accepted
          inputs,
          sealVotes, \* the honest nodes that have approved the seal
          sealed
vars == <<now, sent, held, accepted, inputs, sealVotes, sealed>>

Init == /\ now = Open
        /\ sent = [b \in Ballots |-> Never]
        /\ held = [n \in Honest |-> [b \in Ballots |-> Never]]
        /\ accepted = {} /\ inputs = {} /\ sealVotes = {} /\ sealed = FALSE

Send(b) == /\ sent[b] = Never
           /\ sent' = [sent EXCEPT ![b] = now]
           /\ UNCHANGED <<now, held, accepted, inputs, sealVotes, sealed>>

Hold(n, b) == held' = [held EXCEPT ![n][b] = IF @ = Never THEN now ELSE @]

Accept(s, b) == /\ now = Open /\ sent[b] # Never
                /\ accepted' = accepted \cup {<<s, b>>}
                /\ Hold(s, b)
                /\ UNCHANGED <<now, sent, inputs, sealVotes, sealed>>

\* A ballot arrives from another node. Liars hand it to whom they like, when they like.
Arrive(n, b) == /\ sent[b] # Never /\ held[n][b] = Never
                /\ Hold(n, b)
                /\ UNCHANGED <<now, sent, accepted, inputs, sealVotes, sealed>>

\* The one assumption about the network: what was accepted is relayed within delta.
Relayed == \A pair \in accepted, n \in Honest : held[n][pair[2]] # Never

Tick == /\ now < Late
        /\ (now = Relaying /\ Without # "relaying") => Relayed
        /\ now' = now + 1
        /\ UNCHANGED <<sent, held, accepted, inputs, sealVotes, sealed>>

Listers(b) == {n \in Honest : held[n][b] <= Listing}

\* Liars list everything.
Attested(b) == Cardinality(Listers(b) \cap Servers) + Liars
                   >= IF Without = "an honest lister" THEN Liars ELSE Liars + 1

Approves(n, b) == now <= Listing \/ n \in Listers(b) \/ Attested(b)

Include(b, votesOfLiars) ==
    /\ ~sealed /\ sent[b] # Never /\ b \notin inputs
    /\ Cardinality({n \in Honest : Approves(n, b)}) + votesOfLiars >= Quorum
    /\ inputs' = inputs \cup {b}
    /\ UNCHANGED <<now, sent, held, accepted, sealVotes, sealed>>

Pending(n) == {b \in Ballots \ inputs : held[n][b] <= Relaying}

\* The grace may end at any time once the lists are in, but not while a quorum has listed a pending ballot.
GraceIsOver(n) == /\ now = Late
                  /\ \/ Without = "overtime"
                     \/ \A b \in Pending(n) : Cardinality(Listers(b)) < Quorum

ReportsOwn(s) == now > Open /\ \A b \in Ballots : <<s, b>> \in accepted => b \in inputs
ReportsAll(n) == (now > Relaying /\ Pending(n) = {}) \/ GraceIsOver(n)

\* Liars report whatever hastens the seal.
MayApproveSeal(n) ==
    \/ /\ now <= Listing
       /\ Cardinality({s \in Servers : ~ReportsOwn(s)}) <= IF Without = "every server" THEN 1 ELSE 0
    \/ Cardinality({m \in Honest : ReportsAll(m)}) + Liars
           >= IF Without = "an honest report" THEN Liars ELSE Quorum - Liars
    \/ GraceIsOver(n)

VoteToSeal(n) == /\ now > Open /\ MayApproveSeal(n)
                 /\ sealVotes' = sealVotes \cup {n}
                 /\ UNCHANGED <<now, sent, held, accepted, inputs, sealed>>

Seal(votesOfLiars) == /\ Cardinality(sealVotes) + votesOfLiars >= Quorum
                      /\ sealed' = TRUE
                      /\ UNCHANGED <<now, sent, held, accepted, inputs, sealVotes>>

Next == \/ Tick \/ Seal(Liars)
        \/ \E b \in Ballots : \/ Send(b) \/ Include(b, Liars)
                              \/ \E s \in Servers : Accept(s, b)
                              \/ \E n \in Honest : Arrive(n, b)
        \/ \E n \in Honest : VoteToSeal(n)

\* Progress needs nothing of the liars.
Spec == /\ Init /\ [][Next]_vars /\ WF_vars(Tick) /\ WF_vars(Seal(0))
        /\ WF_vars(\E b \in Ballots : Include(b, 0))
        /\ WF_vars(\E n \in Honest : VoteToSeal(n))
        /\ WF_vars(\E n \in Honest, pair \in accepted : Arrive(n, pair[2]))

AcceptedCounts == sealed => \A pair \in accepted : pair[2] \in inputs
NothingLate == \A b \in inputs : sent[b] <= Listing
Seals == <>sealed
=============================================================================
