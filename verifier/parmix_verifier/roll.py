"""The roll (3.2), and the changes that issuers make to it (3.15)."""

from collections import Counter, defaultdict

from .errors import require
from .hashing import digest

LAST_VERSION = 127


class Roll:
    """The halves of every slot. A half is named by `(member, issuer)`."""

    def __init__(self, manifest, data):
        self.manifest, self.data, self.issuers = manifest, data, range(len(manifest.issuers))
        require(len(data) == 32 * len(self.issuers) * manifest.members, "it does not have each member's keys")
        require(digest(data) == manifest.roll, "it is not the roll that the manifest names")
        self.issued = defaultdict(list)  # the keys of versions 1, 2, …
        self.named = defaultdict(list)  # the slots that each issuer's pseudonym has had
        self.revoked, self.on_paper = set(), set()  # halves, and slots
        self.reissues, self.marks = [0 for _ in self.issuers], [0 for _ in self.issuers]
        self.revocations = [0 for _ in self.issuers]

    def _is_slot(self, member):
        return member < self.manifest.members + self.manifest.late_members

    def is_late(self, member):
        return member >= self.manifest.members

    def is_possible(self, member, version):
        first = 1 if self.is_late(member) else 0
        return self._is_slot(member) and first <= version <= first + self.manifest.reissues

    def version(self, member, issuer):
        return len(self.issued.get((member, issuer), ()))

    def key(self, member, issuer, version):
        """The key of a possible version that the half has, or has had."""
        if version > 0:
            return self.issued[member, issuer][version - 1]
        at = 32 * (issuer * self.manifest.members + member)
        return self.data[at : at + 32]

    def is_revoked(self, member):
        return all((member, issuer) in self.revoked for issuer in self.issuers)

    def check_in_force(self, member, versions):
        current = [self.version(member, issuer) for issuer in self.issuers]
        require(versions == current, f"it names the versions {versions}, but the slot has {current}")
        require(not self.is_revoked(member), f"member {member} is revoked")
        require(member not in self.on_paper, f"member {member} votes on paper")

    def check_may_vote(self, member: int) -> None:
        require(member in self.manifest.voters, f"member {member} is no elector")
        require(not self.is_late(member) or self._is_added(member), f"slot {member} is empty")
        require(not self.is_revoked(member), f"member {member} is revoked")
        require(member not in self.on_paper, f"member {member} votes on paper")

    def apply(self, change):
        if change.action == "move":
            self._apply(change._replace(action="revoke", pseudonym=None))
            self._apply(change._replace(action="issue", member=change.to, version=0))
        else:
            self._apply(change)

    def _apply(self, change):
        member, issuer, version, action, key, pseudonym, earlier, _, request = change
        outlasts_mark = request is not None and action == "issue" and pseudonym is None
        require(self._is_slot(member), f"there is no slot {member}")
        require(action == "issue" or self.is_possible(member, version), "it names a version that is not possible")
        require(outlasts_mark or member not in self.on_paper, f"member {member} votes on paper")
        require(version == self.version(member, issuer), "it does not name the version that the half has")
        require((member, issuer) not in self.revoked, "the half is revoked")
        if pseudonym is not None:
            self._name(member, issuer, pseudonym, earlier)
        if action == "issue":
            self._issue(member, issuer, version, key)
        elif action == "revoke":
            self._revoke(member, issuer)
        else:
            self._mark(member, issuer)

    def _name(self, member: int, issuer: int, pseudonym: bytes, earlier: int) -> None:
        require(not any((member, other) in self.revoked for other in self.issuers), "a half of the slot is revoked")
        slots = self.named[issuer, pseudonym]
        require(earlier == len(slots), "it miscounts the earlier additions with its pseudonym")
        require(not slots or (slots[-1], issuer) in self.revoked, "a half that is not revoked has its pseudonym")
        slots.append(member)

    def _issue(self, member, issuer, version, key):
        if version > 0 or not self.is_late(member):
            require(version < LAST_VERSION, "the half has its last version")
            require(self.reissues[issuer] < self.manifest.reissues, "the issuer has used all its reissues")
            self.reissues[issuer] += 1
        self.issued[member, issuer].append(key)

    def _revoke(self, member, issuer):
        allowance = max(self.manifest.reissues, min((self.manifest.members + 9) // 10, 1000))
        require(self.revocations[issuer] < allowance, "the issuer has used all its revocations")
        self.revocations[issuer] += 1
        self.revoked.add((member, issuer))

    def _mark(self, member, issuer):
        require(member in self.manifest.voters, f"member {member} is no elector")
        require(self.marks[issuer] < self.manifest.paper, "the issuer has used all its marks")
        require(not self.is_late(member) or self._is_added(member), "not every issuer has added the slot")
        self.marks[issuer] += 1
        self.on_paper.add(member)

    def inherit_mark(self, member: int, issuer: int) -> None:
        halves = [(member, one) for one in self.issuers]
        require(self.manifest.paper > 0, "the round takes no paper")
        require(issuer in self.issuers, f"there is no issuer {issuer}")
        require(member < self.manifest.members or all(self.issued.get(half) for half in halves), "the slot is empty")
        require(not self.revoked.issuperset(halves), f"member {member} is revoked")
        require(member not in self.on_paper, f"member {member} votes on paper")
        self.marks[issuer] += 1
        self.on_paper.add(member)

    def _is_added(self, member):
        return self.is_late(member) and all(self.version(member, issuer) > 0 for issuer in self.issuers)

    def is_changed(self):
        return bool(self.issued or self.revoked or self.on_paper)

    def added_slots(self):
        return {member for member, _ in self.issued if self._is_added(member)}

    def revoked_slots(self):
        return {member for member, _ in self.revoked if self.is_revoked(member)}

    def electorates(self):
        """That of each constituency (4.2)."""
        every, voters = self.manifest.constituencies, self.manifest.voters
        changed = self.added_slots(), self.revoked_slots()
        added, revoked = (Counter(every.number_of(slot) for slot in slots if slot in voters) for slots in changed)
        on_roll, _ = every.electors_among(voters)
        return [members + added[number] - revoked[number] for number, members in enumerate(on_roll)]
