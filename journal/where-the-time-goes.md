# Where the time goes

2027-01-10. In force.

## The questions

One host cannot give nine servers cores, links and disks of their own. So these need separate machines:

1. At 2.4 million, how far is the wait from the hardware's limit? What do the machines do meanwhile, and why are the last ones last?
2. What do a server's and the auditor's cores run, in the mix and at 50,000 ballots a second?
3. What gives way on servers of 2 cores, 1 GiB and 100 Mbit/s, and at 12 million in 2 GiB? Neither has been run with version 5.

Each takes nine servers, two witnesses, a judge with the auditor, and one to five players.
