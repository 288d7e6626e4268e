# A federation's first year

2027-01-05. In force.

The Debian package (commit bcf24c13) was tried independently, with nothing but its guides and `--help`. Four servers and a witness ran on one
machine, one with PEM files and four over plain HTTP. They held four rounds, and all four records verified.

| round | what happened in it |
|---|---|
| 1 | A typo, replaced after one body had approved. A lost letter, a revoked member, a late one and an extension. Two seats by STV. Ballots from Chromium, by link and by typed code. An auditor followed it. |
| 2 | Two issuers, with a member added by both. |
| 3 and 4, at once | Messages, and a vote. One server was killed and its folder deleted during intake, and was restored from its two backups. |

Not tried: `apt install`, systemd, Let's Encrypt, a real proxy, paper, a camera, and any load. The roll had 16 members.

## What an operator does

| | target | found |
|---|---|---|
| commands, once | 5 | 5: install, become the user `parmix`, `init`, `join`, start |
| commands for each round | 1 | 1: `approve`. Retiring early takes `fetch` and `retire`, and showing comments takes one more. |
| files by hand, once | | `public.json` out, and `federation.json` in |
| files by hand for each round | 0 | None between bodies. Each operator writes a key on paper, and copies a backup off the machine unless a nightly job does. |

The organiser runs seven commands up to the letters, and gives each page to its host. Two issuers pass five files for each round.

## What was wrong

| stumble | now |
|---|---|
| Every round began with "the board has stopped", in `status` and in the logs. The stall was timed from the start of the process, which once was the start of the round. | It is timed from the round's start. While bodies have yet to approve, `status` says that waiting is normal. |
| The public page said that one server and the witness could read a ballot. `approve` said that they could not, and was right: five nodes fork only with three liars. The organiser's guide made the page's mistake. | The page works it out as `explain` does. |
| The guide said that every command takes the beginning of an id. `status` and `verify` answered "Invalid string length". | They still need the whole id, since they check the nodes against it. The guide and the error say so. |
| The guides say "run `parmix status`", which failed in the round's own folder. | It uses the `manifest.json` there. |
| Without `--federation`, `manifest` advised making a federation. Doing so would have made a second one. | It names the flag first. |
| A restored node listed ended rounds as proposals, and `preflight` told its operator to restore backups whose papers should be gone. | `rounds` marks them and `approve` warns, on the word of T+1 nodes. `preflight` and the guide say to remove them. |
| A body that approved early was paged until a quorum had approved. | Three alerts hold back while `parmix_awaiting_approvals` is 1. That ends an hour before "Approve by", since it also hides a restored node that cannot catch up. The metric is tested, but the rules have not been run in Prometheus. |
| `status` printed one long error for each node until any body had approved. | It says in a sentence that the round waits for approvals. |
| `parmix rounds` said "approved" until retirement, and the front page did not say which rounds were open. | Both say whether a round is open, closed or ended. |
| The checker said "come back when voting closes" above "the result is out". | The hint goes once there is news. |
| In a round of messages, the issuer's and the operator's commands spoke of votes and comments. | They speak of messages. `--help`, JSON and the column `voter_number` are the same in every round. |
| The second issuer was told to run `parmix manifest`. A letter said that one of two codes is enough to vote. | Both are corrected. |
| The guides had no way to try it on one machine, and their sample limits abort any small trial. They did not say that PEM files are in no backup, or that the package lacks the second verifier. | They say so. |
| "1 letters", "1 nodes", "ready, ready", "315 is NOT done", "Start nodes by", no list of stages for `--until`, and an unstyled front page. | Reworded, listed and styled. |

## Left as it is

- An ended round that T nodes or fewer still serve looks like a proposal to a restored node. The clock cannot tell, since a round past its cutoff may need that node.
- A restored node does not go back by itself to serving rounds that have ended.
- Questions, options and voter numbers count from 0, and the count sheet has the counting library's own terms.
