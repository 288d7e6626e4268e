# Browsers on separate machines

2027-01-10. In force.

## The questions

One host cannot give nine servers cores, links and disks of their own, nor play 5,000 browsers a second beside them. So these need separate machines:

1. Where does the time go when 2.4 million members vote with browsers and TLS, on servers of 2 cores? What do members wait when the three busiest fall silent at the peak?
2. On disks of 500 operations and 60 MiB a second, how long do receipts take during the early work?
3. How long do 2.4 million take from the cutoff to the verdict on servers of 8 cores, in turn with 0.6.0?

Each takes nine servers, two witnesses, a judge with the auditor, and a few players.
