# The chair picks a rule from the series' list

2027-01-08. In force.

The design says that a chair supplies only wording, options and times. As first built, a call held whole questions, with their kind and their rule. A review noticed, and no test did.
So a chair could declare a change of statutes carried by a third of the votes, with no quorum, and every verifier would confirm it. A chair could also ask for a long ranking, with which a member can be made to sign their ballot.

| option | verdict |
|---|---|
| One kind and one rule for the whole series | A congress has ordinary motions, changes of statutes and elections. It would need three series |
| The chair's rule stands, and the report says whose it was | The members' pages would still say "carried" |
| **The series lists the pairs of kind and rule that the bodies approve** | Chosen. One comparison in each verifier |

The number of seats and of choices stay the chair's, since they follow from the candidates. So does the order in which options are shown.

A dishonest chair can still put a change of statutes under the ordinary majority, if the series lists both. No program can tell which a wording needs. The rule is on every member's ballot, and the counts are public.

A ranking is allowed only if the organiser lists it. Reserved seats name options, so a series has none.
