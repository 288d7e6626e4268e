"""When so many nodes were faulty that the round owed nobody an answer. Safety is owed always."""

from collections import namedtuple
from math import inf

from .board import quorum

Spell = namedtuple("Spell", "node start end fault")

# No document bounds catching up, so a node counts as faulty for this long after its fault ends.
RECOVERY_MS = 5000
HEDGE_MS = 2000


def crowded(spells, most):
    """The stretches of time in which more than `most` nodes are in a spell."""
    edges = sorted({edge for spell in spells for edge in (spell.start, spell.end)})
    return [
        (start, end)
        for start, end in zip(edges, edges[1:])
        if len({spell.node for spell in spells if spell.start <= start < spell.end}) > most
    ]


class Outages:
    def __init__(self, faults, liars, nodes, tolerate, servers=0, confirmers=0, cutoff_ms=-inf):
        struck = [
            Spell(fault.get("server"), start, start + (inf if fault.get("for_ms") is None else fault["for_ms"]), fault)
            for fault in faults
            if fault["do"] not in ("misbehave", "flood") and (start := fault.get("applied_ms")) is not None
        ]
        self.spells = [spell for spell in struck if spell.fault["do"] != "cut-members"]
        # While members cannot reach the nodes, they are owed as much as when too many nodes are faulty.
        self.member_cuts = [(it.start, it.end + RECOVERY_MS) for it in struck if it.fault["do"] == "cut-members"]
        faulty = [spell._replace(end=spell.end + RECOVERY_MS) for spell in self.spells]
        faulty += [Spell(liar, -inf, inf, {}) for liar in liars]
        spare = min(tolerate, nodes - quorum(nodes))
        self.faulty, self.most_absent = faulty, nodes - quorum(nodes)
        self.spare, self.storms = spare, sorted(crowded(faulty, spare) + self.member_cuts)

        def lasting(*disks):
            return [spell for spell in faulty if spell.end == inf or spell.fault.get("disk") in disks]

        # Restored nodes need a quorum of the others, and more than T lost disks may hold the only copies.
        self.can_recover = not (
            crowded(lasting("restored"), spare) or crowded(lasting("restored", "empty", "old"), tolerate)
        )
        # One more may rejoin if all the others answer. Before the cutoff, the others hold all that was lost.
        restored = {spell.node for spell in faulty if spell.fault.get("disk") == "restored" and spell.end < cutoff_ms}
        if all(s.node in restored and s.end < cutoff_ms for s in lasting("restored", "empty", "old")):
            self.can_recover |= len(restored) < quorum(nodes) - tolerate
        gone_servers = {spell.node for spell in lasting() if spell.node < servers}
        self.result_owed = self.can_recover and servers - len(gone_servers) >= confirmers
        # After the seal a remix outlasts one lost disk more, if the nodes that are left can let it rejoin.
        lost = {spell.node for spell in lasting("restored", "empty", "old") if cutoff_ms < spell.start < spell.end < inf}
        others = {spell.node for spell in faulty} - lost | {spell.node for spell in lasting()}
        can_rejoin = 2 * quorum(nodes) >= nodes + max(tolerate, nodes // 3) + 2
        self.remix_owed = len(lost) == 1 and len(others) <= min(spare, servers - confirmers) and can_rejoin
        # A recorded blob has T + 1 holders.
        self.may_lose_a_blob = len({spell.node for spell in faulty if spell.node < servers}) > tolerate
        # A client may meet T useless servers in a row, and then needs a block or two.
        self.patience_ms = HEDGE_MS * (tolerate + 2)

    def tolerable(self, start, end):
        """Whether few enough nodes were faulty at every moment between these times."""
        return not any(first < end and (start < last or not self.can_recover) for first, last in self.storms)

    def over_by(self, end, began_by):
        """Whether each time of too many faults that began by then was over by `end`, but for catching up."""
        return self.can_recover and all(last - RECOVERY_MS <= end for first, last in self.storms if first < began_by)

    def faulty_nodes(self, start, end):
        return {spell.node for spell in self.faulty if spell.start < end and start < spell.end}

    def absences(self):
        """The spells in which a node reaches nobody."""
        return [s for s in self.spells if s.fault["do"] in ("kill", "pause", "cut") and not s.fault.get("peers")]

    def stoppages(self):
        """The stretches of time in which so many nodes were absent that the rest were no quorum."""
        joined = []
        for start, end in crowded(self.absences(), self.most_absent):
            joined.append((joined.pop()[0] if joined and joined[-1][1] == start else start, end))
        return joined

    def answer_owed(self, start, end):
        """Whether the round was well for long enough, between these times, to serve a client."""
        for storm_start, storm_end in self.storms:
            if min(storm_start, end) - start >= self.patience_ms:
                return True
            if not self.can_recover:
                return False
            start = max(start, storm_end)
        return end - start >= self.patience_ms
