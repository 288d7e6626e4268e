"""What members and issuers were told, held against the board's ballots and changes (docs/spec.md, 3.15)."""

import json
import struct
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property, partial

from blake3 import blake3
from nacl.signing import SigningKey

from . import answers, outcomes, regions
from .board import CHANGE, INHERITED_MARK, PAPER_MARK, Invalid, Record, chained, fields, is_signed, read_receipt, tagged
from .checks import FEDERATED, check
from .intake import CLIENT_GIVES_UP_MS
from .outages import Outages
from .outputs import encoder, outputs_of
from .rehearsal import DOCUMENTED_TOLERANCE_MS, lines
from .tracks import tracks

check = partial(check, among=FEDERATED)
DONE, REFUSED = 0, 3
ISSUE, REVOKE, MARK, ADD, MOVE = 0, 1, 3, 4, 5
VOIDED = ("replaced", "revoked", "on-paper")
CROCKFORD = str.maketrans("0123456789ABCDEFGHJKMNPQRSTVWXYZ", "0123456789abcdefghijklmnopqrstuv", "-")
# A look-up believes T+1 servers, which may not have the newest block yet.
STALE_MS = 2000


def credential(code):
    """The member, the issuer, the version and the public key of a typed code (3.3)."""
    body = int(code.translate(CROCKFORD), 32).to_bytes(20, "big")[:17]
    member, half = struct.unpack_from("<IB", body)
    return member, half >> 7, half & 127, bytes(SigningKey(tagged("credential", body)).verify_key)


@dataclass
class Half:
    keys: list
    revoked: bool = False
    marked: bool = False

    @property
    def version(self):
        return len(self.keys) - 1


@dataclass
class Slot:
    halves: list
    input: str = None
    history: list = field(default_factory=list)

    @property
    def revoked(self):
        return all(half.revoked for half in self.halves)

    @property
    def marked(self):
        return any(half.marked for half in self.halves)

    @property
    def is_issued(self):
        return all(half.keys[-1] for half in self.halves)

    def began(self, do, by_ms):
        return [line for line in self.history if line["do"] == do and line["sent_ms"] <= by_ms]


class Held:
    """One round that a federation held."""

    def __init__(self, folder, name):
        self.name, self.notes = name, json.loads((folder / "notes.json").read_bytes())
        self.folder, self.seen = folder / "rounds" / name, self.notes["seen"][name]
        self.manifests = [json.loads(path.read_bytes()) for path in folder.glob("rounds/*/manifest.json")]
        self.manifests += [json.loads(path.read_bytes()) for path in folder.glob("rounds/*/replaced.json")]
        self.logs = [log.read_text(errors="replace") for log in folder.glob("node-*.log")]
        self.record, self.history = Record(self.folder / "record"), list(lines(self.folder / "history.jsonl"))
        self.manifest, self.cutoff_ms = self.record.manifest, self.record.cutoff_ms
        self.outages = Outages(self.notes["faults"], [], len(self.record.keys), self.manifest["tolerate"])
        self.published, self.has_too_few = self.record.result["outcome"] == "published", self.record.census.has_too_few
        self.answers = Record(self.folder / "answers", short=True) if name == "meeting" else None
        # A register's `begin_by_ms` takes the place of each round's `deal_by_ms`, and is that of its first (5.3).
        self.changes_from_ms = json.loads((self.record.folder / "register.json").read_bytes())["begin_by_ms"]
        self.lies = {}
        self.replay()

    def electorate(self, constituency):
        slots = (self.slots[member] for member in (*constituency.slots, *constituency.late_slots))
        return sum(slot.is_issued - slot.revoked for slot in slots)

    def home(self, line):
        """The number of the constituency that the list of members gives, whatever slot the member got."""
        names = [one["name"] for one in self.manifest["form"].get("constituencies", [{"name": None}])]
        return names.index(line["region"])

    @cached_property
    def found(self):
        """How often each ballot that was sent is in the tracks that have the comments, by its comment; and other rows."""
        found, others = Counter(), 0
        for track in tracks(self):
            if track.settings["comment_bytes"]:
                width, encode = encoder(track.settings)
                sent = {encode(*track.part(line)): line["comment"] for line, _ in self.lines("submit")}
                rows = [row for offer in outputs_of(self, track) for row in self.record.rows(offer, width)]
                found.update(sent[row] for row in rows if row in sent)
                others += sum(row not in sent for row in rows)
        return found, others

    @cached_property
    def cast(self):
        """By constituency: every receipted ballot, and those without an answer if their comments came out."""
        cast = defaultdict(list)
        for line, _ in self.lines("submit"):
            if line["code"] == DONE or (line["code"] != REFUSED and self.found[0][line["comment"]]):
                cast[self.home(line)].append(line)
        return cast

    def replay(self):
        """Fills `slots` as the board's order does. `flaws` has the entries that were invalid where they stood."""
        members, issuers = self.manifest["members"], self.manifest["issuing"]["issuers"]
        roll = (self.record.folder / "roll.bin").read_bytes()
        self.slots, self.flaws = defaultdict(lambda: Slot([Half([None]) for _ in issuers])), []
        self.named = {}  # the halves that each issuer's pseudonym has had
        self.requests = set()
        for member in range(members):
            places = (32 * (issuer * members + member) for issuer in range(len(issuers)))
            self.slots[member] = Slot([Half([roll[at : at + 32]]) for at in places])
        for time_ms, entry in self.record.members_entries:
            if entry[0] == INHERITED_MARK:
                slot = self.slots[int.from_bytes(entry[1:5], "little")]
                if "follows" not in self.manifest or slot.input or slot.marked or slot.revoked or not slot.is_issued:
                    self.flaws.append("an inherited mark is invalid")
                slot.halves[entry[5]].marked = True
                continue
            is_change = entry[0] in (CHANGE, PAPER_MARK)
            # A register's change has a stage and a request before the fields of a mark.
            body = entry[21:] if entry[0] == CHANGE else entry[1:]
            member = int.from_bytes(body[:4], "little")
            slot = self.slots[member]
            is_reissue = is_change and body[6] == ISSUE
            fresh = not slot.input and (is_reissue or not slot.marked) and time_ms < self.cutoff_ms
            fresh &= not is_change or time_ms >= self.changes_from_ms
            if not (self._change(member, entry, body) if is_change else self._submit(slot, entry)) or not fresh:
                self.flaws.append(f"{'a change' if is_change else 'the input'} of member {member} is invalid")
        allowance = max(self.manifest["issuing"]["reissues"], min((members + 9) // 10, 1000))
        for issuer in range(len(issuers)):
            if sum(slot.halves[issuer].revoked for slot in self.slots.values()) > allowance:
                self.flaws.append(f"issuer {issuer} revoked more than it may")
        for line in self.history:
            if line["member"] is not None:
                self.slots[line["member"]].history.append(line)

    def _change(self, member, entry, body):
        issuer, version, action = body[4:7]
        valid = (action == MARK) == (entry[0] == PAPER_MARK)
        if action == MOVE:
            valid &= self._act(member, issuer, version, REVOKE, b"")
            valid &= self._act(int.from_bytes(body[59:63], "little"), issuer, 0, ADD, body[7:])
        else:
            valid &= self._act(member, issuer, version, action, body[7:])
        if entry[0] == CHANGE:
            valid &= (issuer, entry[5:21]) not in self.requests
            self.requests.add((issuer, entry[5:21]))
            line = bytes.fromhex(self.manifest.get("line", self.manifest["register"]))
            message = tagged("change", line + entry[1:-64], 4)
        else:
            message = tagged("change", self.record.round + entry[1:-64])
        key = bytes.fromhex(self.manifest["issuing"]["issuers"][issuer]["key"])
        return valid and is_signed(key, message, entry[-64:])

    def _act(self, member, issuer, version, action, rest):
        slot = self.slots[member]
        half = slot.halves[issuer]
        valid = version == half.version and not half.revoked and (action != MARK or slot.is_issued)
        valid &= action in (ISSUE, REVOKE, MARK, ADD)
        valid &= (action == ADD) == (version == 0 and member >= self.manifest["members"])
        if action == ADD:
            earlier = self.named.setdefault((issuer, rest[32:48]), [])
            valid &= int.from_bytes(rest[48:52], "little") == len(earlier) and all(it.revoked for it in earlier)
            earlier.append(half)
        half.revoked |= action == REVOKE
        half.marked |= action == MARK
        half.keys += [rest[:32]] if action in (ISSUE, ADD) else []
        return valid

    def _submit(self, slot, entry):
        slot.input, unsigned = blake3(entry).hexdigest(), entry[: -64 * len(slot.halves)]
        signed = chained(entry)[: -64 * len(slot.halves)]
        message = tagged("submission signature", self.record.round + signed)
        signatures = (entry[at : at + 64] for at in range(len(unsigned), len(entry), 64))
        named = zip(slot.halves, (entry[0] // 2, unsigned[-1]), signatures)
        current = (v == h.version and h.keys[-1] and is_signed(h.keys[-1], message, s) for h, v, s in named)
        return all(current) and not slot.revoked

    def lines(self, *dos, code=None):
        """These commands, each with its member's slot."""
        chosen = (line for line in self.history if line["do"] in dos and code in (None, line["code"]))
        return [(line, self.slots[line["member"]]) for line in chosen]

    def flaw_of(self, receipt, digest):
        try:
            receipt = read_receipt(receipt)
            self.record.signers(receipt.header, receipt.finality)
        except Invalid as flaw:
            return flaw
        height = fields(receipt.header).height
        if receipt.digest != digest or self.record.headers[height - 1 : height] != [receipt.header]:
            return "it is for other bytes, or another board"


def about(line):
    return f"{line['do']} for member {line['id']} (number {line['member']}), which ended with {line.get('said')},"


def facts(run):
    ends = Counter(line["said"].get("reason", line["said"].get("outcome")) for line, _ in run.lines("submit"))
    yield f"{len(run.history)} commands; ballots {dict(ends)}; changes {run.record.result.get('changes')}"
    yield f"{len(run.notes['faults'])} faults; {len(list(beaten(run)))} ballots lost to a change begun after them"
    for module in (regions, outcomes, answers):
        yield from module.facts(run)


def beaten(run):
    for line, slot in run.lines("submit", code=REFUSED):
        if line["said"]["reason"] in VOIDED:
            if not any(slot.began(do, line["sent_ms"]) for do in ("reissue", "revoke", "paper")):
                yield line


@check("C")
def every_ballot_and_change_is_valid_where_it_stands(run):
    return run.flaws


@check("1")
def a_receipted_ballot_is_its_members_input(run):
    for line, slot in run.lines("submit", code=DONE):
        if flaw := run.flaw_of((run.folder / "receipts" / line["comment"]).read_bytes(), slot.input):
            yield f"{about(line)} has a bad receipt: {flaw}"


@check("2")
def the_output_has_every_receipted_ballot_and_no_refused_one(run):
    (times, rows), voters = run.found, []
    for line, _ in run.lines("submit"):
        found = times[line["comment"]]
        voters += [line["member"]] * found
        if found not in {DONE: [1], REFUSED: [0]}.get(line["code"], [0, 1]):
            yield f"{about(line)} is {found} times in the output"
    if rows or sorted(voters) != sorted(entry.member for entry in run.record.inputs):
        yield "the output is not one ballot of each member who has an input"


def is_refused(line):
    return line["code"] == REFUSED and line["said"].get("state") != "superseded"


def is_true(run, line, slot, reason):
    """Whether this still holds at the end, and whoever brought it about had begun by the time of the refusal."""
    match reason:
        case "replaced":
            named = map(credential, line["codes"])
            stale = {issuer for _, issuer, version, _ in named if version < slot.halves[issuer].version}
            return any(change["issuer"] in stale for change in slot.began("reissue", line["done_ms"]))
        case "revoked":
            return slot.revoked and len(slot.began("revoke", line["done_ms"])) >= len(slot.halves)
        case "on-paper":
            return slot.marked and any(other is not line for other in slot.began("paper", line["done_ms"]))
        case "already-submitted":
            return slot.input and any(other is not line for other in slot.began("submit", line["done_ms"]))
        case "closed":
            return line["done_ms"] >= run.cutoff_ms


@check("1")
def a_refusal_was_true_and_stays_true(run):
    for line, slot in run.lines("submit", code=REFUSED):
        if not is_true(run, line, slot, line["said"]["reason"]):
            yield f"{about(line)} was falsely refused"
    for line, slot in run.lines("reissue", "revoke", "add", "paper", code=REFUSED):
        if not is_refused(line):
            others = (x for x in slot.began("reissue", line["done_ms"]) if x["request"] != line["request"])
            undoing = [x for x in others if x["issuer"] == line["issuer"] and not is_refused(x)]
            # The round's record lacks a change after the seal, so only its code shows that version.
            after_cutoff = (x for x in undoing if min(x["done_ms"], line["done_ms"]) >= run.cutoff_ms)
            late = [credential(x["said"]["code"])[2] for x in after_cutoff if x["code"] == DONE]
            if not undoing or max([slot.halves[line["issuer"]].version, *late]) < 2:
                yield f"{about(line)} was not superseded"
            continue
        void = slot.halves[line["issuer"]].revoked
        reasons = ("already-submitted", "on-paper", "closed")
        if not (void or any(is_true(run, line, slot, why) for why in reasons)):
            yield f"{about(line)} was falsely refused"


def confirmed_in_time(run, *dos):
    """A register takes changes after the seal too, and the round's record lacks those."""
    return [(line, slot) for line, slot in run.lines(*dos, code=DONE) if line["done_ms"] < run.cutoff_ms]


@check("C")
def a_change_that_was_confirmed_is_on_the_board(run):
    for line, slot in confirmed_in_time(run, "reissue", "add"):
        member, issuer, version, key = credential(line["said"]["code"])
        if (member, issuer) != (line["member"], line["issuer"]) or slot.halves[issuer].keys[version:][:1] != [key]:
            yield f"{about(line)} gave a code whose key is not on the board"
    for line, slot in confirmed_in_time(run, "revoke"):
        if not slot.halves[line["issuer"]].revoked or (line["said"]["state"] == "revoked" and not slot.revoked):
            yield f"{about(line)} revoked nothing"


def hands_out(line):
    return line["do"] == "paper" and line["code"] == DONE and line["said"]["state"] == "hand-out"


@check("C")
def nobody_has_a_paper_and_a_second_vote(run):
    for line, slot in run.lines("paper"):
        if hands_out(line):
            if not slot.halves[line["issuer"]].marked:
                yield f"{about(line)} said to hand out a paper, and its mark is not on the board"
            if slot.input or sum(map(hands_out, slot.history)) > 1:
                yield f"{about(line)} said to hand out a paper to a member who has another vote"


@check("T")
def each_member_has_a_slot_of_their_own_constituency(run):
    for line in run.history:
        if line["member"] is not None and run.record.census.home(line["member"]) != run.home(line):
            yield f"{about(line)} concerns a slot that is not in {line['region']}"


@check("C")
def a_new_letter_is_new_and_for_one_member(run):
    for line, slot in run.lines("reissue", "add", code=DONE):
        repeats = [other for other in slot.history if other.get("request") == line["request"]]
        if any(other["said"].get("code") not in (None, line["said"]["code"]) for other in repeats):
            yield f"{about(line)} gave another code than a repeat of its request"
        earlier = (other for other in slot.history if other["done_ms"] < line["sent_ms"] and other not in repeats)
        if any(line["said"]["code"] in [other["said"].get("code"), *other.get("codes", [])] for other in earlier):
            yield f"{about(line)} gave a code that was known before"
        if any(other["id"] != line["id"] and other["code"] == DONE for other in slot.history):
            yield f"{about(line)} gave the slot of another member"


@check("C")
def the_board_has_no_change_that_was_refused_or_never_asked(run):
    nameless = sum(line["member"] is None and line["code"] != REFUSED for line, _ in run.lines("add"))
    for member, slot in run.slots.items():
        for issuer, half in enumerate(slot.halves):
            asked = Counter(x["do"] for x in slot.history if x.get("issuer") == issuer and not is_refused(x))
            issued = asked["reissue"] + asked["add"] + (nameless > 0)
            if half.version > issued or half.revoked > asked["revoke"] or half.marked > asked["paper"]:
                yield f"issuer {issuer} did not ask for every change to member {member}"


@check("C")
def the_result_counts_the_changes(run):
    late, slots = run.manifest["members"], run.slots.items()
    wanted = {
        "reissued": [
            sum(max(0, slot.halves[issuer].version - (member >= late)) for member, slot in slots if member is not None)
            for issuer in range(len(run.manifest["issuing"]["issuers"]))
        ],
        "added": sum(m is not None and m >= late and all(h.version for h in slot.halves) for m, slot in slots),
        "revoked": sum(slot.revoked for _, slot in slots),
        "inputs": sum(bool(slot.input) and any(half.version for half in slot.halves) for _, slot in slots),
    }
    if marked := sum(slot.marked for _, slot in slots):
        wanted["on_paper"] = marked
    if run.record.result.get("changes") != wanted:
        yield f"the result has {run.record.result.get('changes')}, and the board {wanted}"


@check("C", timed=True)
def a_look_up_tells_the_truth(run):
    for line, slot in run.lines("look-up", code=DONE):
        state, receipts = line["said"]["state"], (x for x in slot.history if x["do"] == "submit" and x["code"] == DONE)
        known = any(receipt["done_ms"] + STALE_MS < line["sent_ms"] for receipt in receipts)
        revocations = (x for x in slot.began("revoke", line["done_ms"]) if x["code"] != REFUSED)
        revoked = slot.revoked or (line["done_ms"] >= run.cutoff_ms and len({x["issuer"] for x in revocations}) == len(slot.halves))
        is_false = {"voted": not slot.input, "revoked": not revoked, "on-paper": not slot.marked}.get(state)
        if is_false or (known and state != "voted"):
            yield f"{about(line)} was false"


@check("4")
def every_command_gets_an_answer(run):
    for line in run.history:
        if line["code"] not in (DONE, REFUSED):
            if run.outages.answer_owed(line["sent_ms"], line["sent_ms"] + CLIENT_GIVES_UP_MS):
                yield f"{about(line)} exited with {line['code']}: {line['error']}"


@check("7", timed=True)
def only_a_change_to_its_own_credential_beats_a_ballot(run):
    """The time counts from the start of the command, which must fetch the key before it can send."""
    for line, slot in run.lines("submit"):
        in_time = line["sent_ms"] <= run.manifest["times"]["close_ms"]
        if in_time and run.outages.tolerable(line["sent_ms"], run.cutoff_ms):
            if not slot.input and not any(is_true(run, line, slot, why) for why in VOIDED):
                yield f"{about(line)} began {run.cutoff_ms - line['sent_ms']} ms before the cutoff, and is no input"


@check("1")
def nothing_begun_after_the_cutoff_gets_in(run):
    for line, slot in run.lines("submit", "reissue", "add", "paper", code=DONE):
        if line["do"] in ("reissue", "add") and credential(line["said"]["code"])[3] not in slot.halves[line["issuer"]].keys:
            continue
        if (line["do"] != "paper" or hands_out(line)) and line["sent_ms"] > run.cutoff_ms + DOCUMENTED_TOLERANCE_MS:
            yield f"{about(line)} began {line['sent_ms'] - run.cutoff_ms} ms after the cutoff"
