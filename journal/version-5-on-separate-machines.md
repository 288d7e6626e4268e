# Version 5 on separate machines

2027-01-10. In force.

## The question

One host cannot give nine servers eight cores each, nor send 20,000 ballots a second beside them. So these need separate machines:

1. With one vote log and blocks of 4 MiB, do receipts at 2.4 million still take seconds (bug 910)? Where does a view's time go?
2. How long is the wait from the cutoff to a verified result beside 0.5.0, on the same machines, and how busy are the servers in it?
3. Do those machines take 50,000 ballots a second for a minute?

That takes nine servers of 8 cores, two witnesses of 2, a judge with the auditor on 8, and a player of 8 cores for each 10,000 a second.
