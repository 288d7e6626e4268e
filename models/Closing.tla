------------------------------ MODULE Closing ------------------------------
(* The close of docs/spec-closing.md. One ballot is cast by the close, and      *)
(* another is first sent at any time. The questions are whether the first is    *)
(* counted, whether the second gets in late, and who can delay the seal.        *)
(*                                                                              *)
(* A tick is half a period. The tolerance, a server's patience, a step of       *)
(* waiting and the calm are each one tick. Consensus is taken as given: a       *)
(* quorum's votes decide. Liars sign, vote and keep silent as suits each step,  *)
(* and owe no step. Time passes only once the honest nodes have done what they  *)
(* can do by themselves, which is the assumption that half a period covers a    *)
(* receipt.                                                                     *)
(*                                                                              *)
(* A group of members has signed its presence before the close. How servers     *)
(* tell it from abandoned pages is arithmetic, which the simulation tests.      *)
EXTENDS Integers, FiniteSets, TLC

CONSTANTS Servers, Witnesses, \* the honest ones
          T,
          Liars,              \* how many, at most T. They are servers
          Allowance,          \* auto_extend, in ticks
          Bought,             \* for how many ticks past the cutoff the group's credentials hold the seal
          ByHand,             \* how far operators may extend once, in ticks; or 0
          Faults,             \* "within T", "end in time", "outlast the allowance", "cut members off" or "silent group"
          Without             \* a rule to leave out, or "nothing"

Period == 2
FirstCutoff == Period
Horizon == FirstCutoff + ByHand + Allowance + 3

Honest == Servers \cup Witnesses
Nodes == Cardinality(Honest) + Liars
Quorum == Nodes - ((Nodes - 1) \div 3)
Majority == (Cardinality(Servers) + Liars) \div 2 + 1
Min(a, b) == IF a < b THEN a ELSE b

VARIABLES now,
          up, overloaded, \* for this tick
          liarsHeard,     \* whether the liars send heartbeats in this tick
          cut,            \* whether members reach no honest server in this tick, which no port can tell
          asleep,         \* whether members' systems still pause after an outage in the last tick
          healthy,        \* for how many whole ticks each server has been well, up to Period; -1 while it owes a calm
          patient,        \* the servers that had a quorum all through the last tick
          expecting,      \* the servers that know of the group, and have not heard from it since the close
          pooled,         \* the servers that hold the timely ballot
          heldFor,        \* for how many ticks each has held it, up to Period
          counted,        \* whether that is on the board
          lateGotIn,      \* whether a ballot is on the board that was first sent after the cutoff and its tolerance
          words,          \* the honest servers that have given their word for the close in force
          consents,       \* the latest step to which each server has consented, or 0
          cutoff,
          base,           \* the cutoff of the close in force: the first, or the one that operators chose
          sealedAt        \* or -1
faults == <<up, overloaded, liarsHeard, cut, asleep>>
history == <<now, healthy, patient, expecting, heldFor>>
ballots == <<pooled, counted, lateGotIn>>
board == <<cutoff, base, sealedAt>>
vars == <<faults, history, ballots, words, consents, board>>

IsOpen == sealedAt = -1
LastMoment == (IF Without = "a fresh allowance" THEN FirstCutoff ELSE base) + Allowance
AllowanceIsLeft == LastMoment > cutoff /\ (LastMoment > now \/ Without = "the last moment")

HasQuorum == Cardinality(up) + (IF liarsHeard THEN Liars ELSE 0) >= Quorum
Decides(voters, votesOfLiars) == Cardinality(voters) + votesOfLiars >= Quorum

(* What may go wrong in the tick that begins at `time`. An outage ends two periods before the time for it does. *)
ChooseFaults(time) ==
    LET inTime == time < base + Allowance - 2 * Period
        anything == \/ Faults \in {"end in time", "cut members off"} /\ inTime
                    \/ Faults = "outlast the allowance" /\ time <= base + Allowance
    IN /\ up' \in SUBSET Honest /\ liarsHeard' \in BOOLEAN
       /\ overloaded' \in IF Faults = "cut members off" THEN {{}} ELSE SUBSET (Servers \cap up')
       /\ anything \/ Cardinality((Honest \ up') \cup overloaded') + Liars <= T
       \* The same T nodes are faulty throughout.
       /\ Faults \in {"within T", "silent group"} => up' \subseteq up /\ overloaded \subseteq overloaded' \cup (Honest \ up')
       \* Members are cut off from before the close, and in one piece.
       /\ cut' \in {FALSE, Faults = "cut members off" /\ inTime /\ (time = 0 \/ cut)}
       /\ asleep' \in {FALSE, ~counted /\ (cut \/ ~HasQuorum)}

Init == /\ now = -1 /\ up = Honest /\ overloaded = {} /\ liarsHeard = TRUE /\ cut = FALSE /\ asleep = FALSE
        /\ healthy = [s \in Servers |-> 0] /\ patient = {} /\ heldFor = [s \in Servers |-> 0]
        /\ expecting = IF Bought = 0 \/ Without = "presence" THEN {} ELSE Servers
        /\ pooled = {} /\ counted = FALSE /\ lateGotIn = FALSE
        /\ words = {} /\ consents = [s \in Servers |-> 0]
        /\ cutoff = FirstCutoff /\ base = FirstCutoff /\ sealedAt = -1

-----------------------------------------------------------------------------
(* The timely ballot is cast at the first close, which is tick 0. *)
Deliver(s) == /\ now >= 0 /\ ~counted /\ ~cut /\ ~asleep /\ s \in up \ (overloaded \cup pooled)
              /\ pooled' = pooled \cup {s}
              /\ UNCHANGED <<faults, history, counted, lateGotIn, words, consents, board>>

Include(votesOfLiars) ==
    /\ pooled # {} /\ now < cutoff /\ Decides(up, votesOfLiars)
    /\ counted' = TRUE /\ pooled' = {}
    /\ UNCHANGED <<faults, history, lateGotIn, words, consents, board>>

\* A lying leader dates its block before the cutoff. Only the voters' clocks stand in its way.
IncludeLate ==
    /\ now >= cutoff /\ Liars > 0 /\ Decides(up, Liars)
    /\ now <= cutoff \/ Without = "the voters' clocks"
    /\ lateGotIn' = (now > cutoff)
    /\ UNCHANGED <<faults, history, pooled, counted, words, consents, board>>

\* Any clean period since the close will do. A ballot that has been held for all of its ticks came in the first half.
WasWell(s) == /\ healthy[s] >= (IF Without = "the whole period" THEN 1 ELSE Period)
              /\ counted \/ heldFor[s] < Period \/ Without = "decided ballots"

GiveWord(s) == /\ now >= base /\ s \in up \ words /\ WasWell(s)
               /\ words' = words \cup {s}
               /\ UNCHANGED <<faults, history, ballots, consents, board>>

HasWords(wordsOfLiars) ==
    Cardinality(words) + wordsOfLiars >= CASE Without = "words" -> 0 [] Without = "an honest word" -> T [] OTHER -> T + 1

Seal(helpOfLiars) ==
    /\ now >= cutoff /\ Decides(up, helpOfLiars)
    /\ AllowanceIsLeft => HasWords(helpOfLiars)
    /\ sealedAt' = now
    /\ UNCHANGED <<faults, history, ballots, words, consents, cutoff, base>>

\* A server signs every step up to the first by which it could give its word.
Wanted(s) == Min(IF healthy[s] = Period THEN now + 1 ELSE now + Period - healthy[s], LastMoment)

Consent(s) == /\ s \in up /\ HasQuorum /\ AllowanceIsLeft /\ LastMoment > now /\ ~HasWords(0) /\ now >= cutoff
              /\ Without = "patience" \/ (now > base /\ s \in patient)
              /\ consents[s] < Wanted(s) /\ (Without = "each next step" => consents[s] = 0)
              /\ consents' = [consents EXCEPT ![s] = Wanted(s)]
              /\ UNCHANGED <<faults, history, ballots, words, board>>

\* The words stay, since waiting does not move the close.
Wait(helpOfLiars) ==
    \E step \in cutoff + 1 .. LastMoment :
        /\ Decides(up, helpOfLiars)
        /\ Cardinality({s \in Servers : consents[s] >= step}) + helpOfLiars >= Majority
        /\ cutoff' = step /\ consents' = [s \in Servers |-> IF consents[s] > step \/ Without = "each next step" THEN consents[s] ELSE 0]
        /\ UNCHANGED <<faults, history, ballots, words, base, sealedAt>>

\* Extension.tla has the race between such an extension and the seal.
ExtendByHand == /\ ByHand > 0 /\ base = FirstCutoff /\ now < 1 /\ Decides(up, Liars)
                /\ cutoff' = FirstCutoff + ByHand /\ base' = cutoff' /\ words' = {}
                /\ UNCHANGED <<faults, history, ballots, consents, sealedAt>>

\* All that happens within a tick, with no help from the liars. With some words in, only a ballot obliges to consent.
Duties == \/ \E s \in Servers : GiveWord(s) \/ (Consent(s) /\ (pooled # {} \/ Cardinality(words) + Liars = 0))
          \/ \E s \in Servers : Deliver(s) /\ Without # "reaching every server"
          \/ overloaded \cap pooled = {} /\ Include(0)
          \/ Seal(0) \/ Wait(0)

GroupSpeaks == now >= 0 /\ ~cut /\ ~asleep /\ Faults # "silent group"
Misses(s) == /\ now >= 0 /\ s \in expecting /\ ~GroupSpeaks
             /\ now < base + Bought \/ Without = "a bound for each credential"

Tick == /\ now < Horizon /\ ~ENABLED Duties
        /\ now' = now + 1 /\ ChooseFaults(now + 1)
        /\ patient' = IF HasQuorum THEN Servers \cap up ELSE {}
        /\ healthy' = [s \in Servers |->
               CASE ~HasQuorum \/ Misses(s) \/ s \notin up -> IF Without = "the calm" THEN 0 ELSE -1
                 [] s \in overloaded /\ Without # "no overload" -> 0
                 [] OTHER -> Min(healthy[s] + 1, Period)]
        /\ expecting' = (expecting \ IF GroupSpeaks THEN up ELSE {}) \cap IF Without = "saved presence" THEN up' ELSE Servers
        /\ pooled' = pooled \cap up' \* A crash loses the pool.
        /\ heldFor' = [s \in Servers |-> IF s \in pooled' THEN Min(heldFor[s] + 1, Period) ELSE 0]
        /\ UNCHANGED <<counted, lateGotIn, words, consents, board>>

Next == IsOpen /\ \/ Duties \/ Tick \/ ExtendByHand
                  \/ \E s \in Servers : Deliver(s) \/ Consent(s)
                  \/ Include(Liars) \/ IncludeLate \/ Seal(Liars) \/ Wait(Liars)

Spec == Init /\ [][Next]_vars
\* With faults of every kind, most states come after the ballot is counted. Only one configuration follows them to the seal.
Uncounted == ~counted
Symmetry == Permutations(Servers)

-----------------------------------------------------------------------------
\* An outage that outlasts the allowance may lose the ballot, but no earlier seal does.
TimelyIsCounted == ~IsOpen /\ (Faults # "outlast the allowance" \/ sealedAt < LastMoment) => counted
NothingLateGetsIn == ~lateGotIn
WithinTheAllowance == cutoff <= base + Allowance
FewFaultsMoveNothing == Faults = "within T" => cutoff = base /\ (IsOpen => now <= cutoff)
\* After what a group has bought come a calm, a period and the rest of a step.
SilenceBuysLittle == Faults = "silent group" /\ IsOpen => now <= base + Bought + 1 + Period + 1
Ends == now < Horizon
=============================================================================
