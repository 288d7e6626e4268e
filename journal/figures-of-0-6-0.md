# The figures of 0.6.0

2027-01-10. In force.

## The questions

One host cannot give eleven nodes cores, links, disks and power of their own. So these need separate machines:

1. Does a round of 2.4 million with three liars, a power cut of all nodes in the window and a lost disk in the mix keep every ballot?
2. How does the release compare with 0.5.0, in turn, at 2.4 million: on large servers, with a closing surge, and on small servers?
3. The same at 12 million on uneven servers, and how does the wait grow from 200,000?
4. How do a server's CPU and bytes fall with 9, 18 and 36 servers?
