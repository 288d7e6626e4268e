# Bug 654: the console lost an officer's list, wording or statement

2027-01-09. In force.

**How it showed.** A tester of the console used two tabs, and mended a candidate's name.

**Cause.** An upload replaced the list before any version was checked. The mail's form had no version. Statements were kept by name.

**Fix.** The list has a version, from its files and the settings that read it. The upload checks that, stores the file and names it under one lock. The mail's settings and wording have one too.
A new name takes the statement of the name that has left its line. It may be another person's, so the form unfolds to show it.

**Cost.** None. A caller of the API that names no version still saves unconditionally.

**Tests.** The cases `bug_654_*`.
