# Testing changes of bodies, and the upgrade from 0.5.0

2027-01-10. In force.

A tester who wrote none of the code followed the guides with real processes, on an early build of protocol version 5. No fix made after that build was tried.
Most federations had four servers and a witness, and one had eleven nodes. After a change, the members whom the desks had touched tried their old and their new codes. No times were judged.

## What did not hold

| | what happened | cause |
|---|---|---|
| a loss | A desk of 0.5.0 had revoked one member and reissued another. It did no work after the upgrade, and all nodes were restored. It signed an empty list: both void codes counted, and the new one did not. One revocation after the upgrade was enough to prevent it. | The upgrade puts no changes in the store, and nothing holds the list against `acts.log`. |
| a wrong answer | While the desk waited for a successor, or the board was lost, `revoke` said UNCERTAIN and named `resume`. That later said "Nothing is unfinished", and the member voted. | A request that was never stored gets the words of one that was sent. |
| a code to an old address | A stale copy took charge on the new register, and made a letter to a replaced address. The true desk was then shut out. It took only a `propose` that was answered with no, or a change proposed from the copy while the old board had no quorum. | `propose` moves a desk by itself, and a new board has no serial number. The old nodes also tell a stale copy to save `successor.json`. |
| two registers at once | All old nodes were restored after a change to new bodies. An organiser's backup proposed a third federation, and they signed again. One code voted in both, and a revoked one in the second. | A stopped, restored node has nobody to ask, and `hand-over` does not warn. P84 stated no such limit. |
| a wrong answer | A round was given up, its board came back, and the roll passed. `status` then said "intake" after the cutoff, with exit code 0. Every node stayed unready, also after `retire --unfinished`. Neither `--remove` nor a restart helped. | Probably, neither check knows that the register has stopped. |
| two steps | An approved series of 0.5.0 could be proposed again only after a majority had run `end-series`. The guide, the changelog and the chair's refusal named only `propose`. | `check_earlier` treats it as a series that can still run. |

Smaller things:

- A node that was restored without a round of the old register stays unready after the roll has passed, until it approves that register. `/readyz` names the command, and the guide to changing the bodies does not.
- When nodes have approved a successor and then refuse to sign, `propose` says that they have yet to act. Only their `/readyz` has the reason.
- A lost round that was given up under 0.5.0 must be given up again after the upgrade, since the restart ends the notices.

## What held

**A change of bodies**

- Eleven nodes and two issuers replaced five servers, while both desks reissued during `propose`. The second issuer refused the short list, and its file completed it.
  Seven old signatures started nothing, and the eighth did. Three nodes were restored between signatures. None of 29 void codes counted, and all 28 valid ones did.
- Nodes refused a list that lacked a change which they knew, also with no board running. They refused before the second issuer had signed, and while a round was unfinished.
- Five changes in a row, with a copy of the desk reissuing as the last bodies approved, lost no code and revived none.
- With every node restored, two desks of this version rebuilt the list between them. Half-made additions, moves and revocations were finished on the successor.
- A change was called off before any old node had signed, and after. The abandoned register got no further signature.
- A board that was lost in intake was replaced once its round was given up, even if that had been retired or removed first. The old register took no ballot and no change.
- When a vote on the old register and one on its successor were approved in turns, only one took ballots. A chair on the old register could call no vote.
- An organiser's backup from before one change made the next, after `take-over`, with every later change to the roll. Old nodes that remembered a change kept such a backup from founding a rival.

**The upgrade**

- The new node refused to start, and changed no byte, in an open vote, in a meeting's vote and under an embargo. So did a witness, and a server that had never approved the round.
- An approved first vote with two issuers was proposed again by one step. It kept a mark for paper, a half-made addition, and a revocation from a copy of the second desk.
- So were an aborted vote, one that a single body had approved, and a successor's vote, with the change of bodies finished or half done. Copies of the desk were merged, and further changes followed.
- Old records were served and verified, and a chair showed an old vote's result.
- Old nodes that never had a quorum again after the upgrade refused a short list, and signed the whole one.

## Not tried

Lying nodes, full disks and power cuts; large rolls and long lists; the pages in a browser, mail and the console; the package; the end of a term.
The rule of six servers was not tried apart from that of eight nodes, since any eight of nine servers and two witnesses include six servers.
