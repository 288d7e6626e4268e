# One office, two fronts

2027-01-08. In force.

**The problem.** The organiser's and the issuer's work lived in the commands. It opened fixed names in the current directory, printed from inside its logic, asked on standard input, and failed with sentences
that named commands. `chair result` even changed the process's directory. A console serves several votes from one process, to people with no shell.

**The decision.** `crates/office` does the work, and `crates/cli` keeps the arguments, the questions and the words. None of the rejected options below was built.

| question | rejected | chosen |
|---|---|---|
| how a console reaches the work | running `parmix` as a child. Questions and refusals would have to be parsed from text | a library |
| where progress goes | a second parameter beside the folder, in every function | `Folder` holds both, and a `Plan` remembers its folder |
| the commands' folder | `.`, which would put `./` into every message | the empty path, so that messages stay as they were |
| asking for a yes | a callback, which hides that nothing has happened yet | `prepare` returns a value that holds the folder's lock. `accept` consumes it, and dropping it is a no |
| errors | one enum for everything, with a variant for each bad setting that no front would match on | `anyhow`, with a typed `Refusal` inside wherever the remedy depends on the front |

A refusal states only the fact. `cli/advice.rs` adds the command to run, in a match with no default, so a new refusal does not compile until it has its next step.
The one question in the middle of the work, whether to tell the nodes of a lost proposal, became a refusal and a field of the request. The command asks, and prepares again.

Locks are `flock` on a newly opened file, which excludes threads as it does processes. The library has no mutex for folders.

**Every problem at once.** A manifest is built by one function that stops at its first error, and the protocol's check of it does too. Making both collect errors would have touched every rule.
`plan/faults.rs` puts one part of the plan at a time into the manifest of a plain, valid plan, and runs the same functions on that. So no rule is written twice, and each part gives its first fault.
A file that is not valid TOML still gives one problem.

**What is left.** Errors about options that only the commands have, such as `--stub` and `--out`, still name those options inside the library.
