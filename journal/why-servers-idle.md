# Why servers idle after the cutoff

2027-01-10. In force. It follows [the-slowest-server](the-slowest-server.md) and [work-follows-speed](work-follows-speed.md).

**The problem.** On nine separate 8-core servers, the cores were 57% busy from the cutoff to the result, and nothing showed why. Nodes now report each job, download and their CPU, and `bench/timeline.py` reads that.
