# Bug 129: with the federation's folder from a backup, a round could get no letters

2027-01-06. In force. Fixed.

**How it showed.** After that folder was put back from the backup that the guide asks for, `invite` and `propose` refused a round that every body had approved. Found by a tester of the issuers' tools.

**Cause.** Only that folder noted what the round was proposed from.

**Fix.** The round's folder keeps a copy in `proposed/`, and a command that runs there puts back what the federation's folder lacks.

**Test.** `a_round_goes_on_with_the_federation_s_folder_from_before_it` in `cli/tests/guides/interruptions.rs`.

**Cost.** One more folder. To replace such a round from a new folder, first run `propose` in its own, as the error says.
