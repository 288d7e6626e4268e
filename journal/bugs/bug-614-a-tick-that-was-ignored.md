# Bug 614: "Ask it only in North" was ticked and ignored

2027-01-09. In force.

**How it showed.** A tester of the console ticked it for a question whose candidates came from a file. Every region in the file was asked.

**Cause.** The two settings exclude each other. The form dropped one, and still showed its boxes.

**Fix.** With a file the boxes are hidden, and the form says that just the regions in the file are asked.

**Cost.** None.

**Tests.** The case `bug_614_*`.
