# Bug 887: the help of `submit` offered a way that is refused

2027-01-09. In force.

A tester of the clients read "A code needs --manifest or --url", tried a code with `--url`, and was refused. The refusal is right: a code does not name its round, and a node's word for the manifest could steal the ballot.

**The cause.** We [made the documents agree](../making-the-documents-agree.md) by changing the help to match an unclear guide, and did not run the command.

**The fix.** The help has its old words, and the guide says that `--url` takes the whole link. The test is `the_help_of_submit_asks_for_what_a_code_needs`.
