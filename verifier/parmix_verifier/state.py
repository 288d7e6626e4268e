"""The state machine (3.9, 3.17 to 3.19). The rules for offers are in `mix.py`, and those for slots in `roll.py`."""

from array import array
from collections import defaultdict
from heapq import merge
from typing import NamedTuple

from . import early, keygen
from .encoding import u16, u32, u64
from .entries import check_signed, member_of, randomness_of, submission_length, versions_of
from .errors import Refused, require
from .hashing import tagged
from .layout import Layout
from .mix import Mix
from .tracks import Track, Turnout, inputs_and_known, tracks_of

FULL_PART = 250_000
CONSENTS_WITHIN_MS = 300_000


class Inputs:
    """The inputs in board order, as places in the log."""

    def __init__(self, log, length):
        self.log, self.length, self.offsets = log, length, array("Q")
        self.by_constituency = defaultdict(lambda: array("L"))

    def append(self, offset, constituency):
        self.by_constituency[constituency].append(len(self))
        self.offsets.append(offset)

    def numbers_in(self, constituencies):
        return array("L", merge(*(self.by_constituency[number] for number in constituencies)))

    def __len__(self):
        return len(self.offsets)

    def __getitem__(self, number):
        offset = self.offsets[number]
        return self.log[offset : offset + self.length]


class Outcome(NamedTuple):
    """What a record covers. `ending` is "published", or the reason for an abort. `height` is its last block."""

    ending: str
    height: int
    mixes: list
    blamed: dict
    remixes: list


class State:
    def __init__(self, manifest, roll, log):
        self.manifest, self.roll, self.log = manifest, roll, log
        self.height, self.time = 0, 0
        self.parts, self.dealt, self.qualified = defaultdict(list), set(), []
        self.keys, self.announced = None, False
        self.last_addition = None  # its height, its index and its slot
        self.opened: int | None = None  # the time of the opening's section
        self.block_time, self.is_brought_forward = 0, False
        self.cutoff, self.extensions = manifest.cutoff, []
        self.inputs, self.members, self.randomness = Inputs(log.data, submission_length(manifest, log.p)), set(), set()
        self.turnout, self.inputs_with_new_keys = Turnout(manifest.constituencies), 0
        self.seal, self.tracks, self.coin_shares = None, None, {}
        self.early_seal, self.early_plan, self.early_shares = None, None, {}
        self.early_mixes, self.late_batches = [], None
        self.speeds_stated = {}  # the deadline of each server's latest
        self.withdrawn = defaultdict(set)  # options, by constituency and question
        self.mixes, self.remixes = [], []  # `mixes` has the latest attempt at each track, once there is a coin
        self.confirmed, self.mixed, self.answered = defaultdict(set), False, False
        self.blamed, self.requests = {}, {}
        self.ending, self.archived = None, set()
        self.answers = None  # the outcome of the latest answers' record (4.1)

    def start_block(self, header):
        self.height, self.block_time = header.height, header.time_ms
        if self.ending:
            return
        self.time = max(self.time, header.time_ms)
        self._advance()
        # A chair can bring the cutoff to below an earlier block's time, so only this block's own time counts.
        if self.cutoff <= header.time_ms and self.seal is None:
            self.seal, self.tracks = header.parent, tracks_of(self.manifest, self.turnout)
            if self.early_mixes and self.tracks:
                self.late_batches = early.late_batches(self.manifest, self.early_plan, *self._inputs_and_known())
            if self.late_batches:
                kinds = [mix.track.kind for mix in self.early_mixes]
                self.tracks = tracks_of(self.manifest, self.turnout, dict.fromkeys(kinds, self.early_plan.batches))
        is_due = self.manifest.early_seal is not None and self.manifest.early_seal <= self.time
        if is_due and self.early_seal is None and self.seal is None:
            self.early_seal = tagged("parmix v4 early seal", header.parent)
            if self._early_columns():
                self.early_plan = early.plan_of(self.manifest, *self._inputs_and_known())
        self._release()

    def _inputs_and_known(self):
        return inputs_and_known(self.manifest, self.turnout, range(len(self.manifest.constituencies)))

    def _early_columns(self):
        form = self.manifest.form
        common = [] if self.manifest.constituencies.are_counted_apart or self.manifest.weighting else [form.common]
        return common + ([form.comments] if form.comments else [])

    def _advance(self):
        m = self.manifest
        enough = m.servers - m.tolerate if m.deal_by <= self.time else m.servers
        if self.keys is None and len(self.qualified) > m.tolerate and len(self.dealt) >= enough:
            self.keys = keygen.keys_of(m.setup, self.qualified)

    def submit(self, offset, submission):
        """Takes a submission on trust: the caller must still check that each input is authentic."""
        require(len(submission) == self.inputs.length, "it is malformed")
        require(self.announced, "the key is not announced")
        require(self.manifest.open <= self.time, "the round is not open")
        require(not self.manifest.register or self.opened is not None, "the round has had no opening")
        member, signer = self.manifest.voters.member_and_signer(member_of(submission))
        versions = versions_of(self.manifest, submission)
        self._check_open_to(member)
        self.roll.check_in_force(signer, versions)
        self.roll.check_may_vote(member)
        require(randomness_of(submission) not in self.randomness, "an earlier input has its randomness")
        self.members.add(member)
        self.randomness.add(randomness_of(submission))
        constituency = self.manifest.constituencies.number_of(member)
        self.inputs.append(offset, constituency)
        is_new = any(versions) or self.roll.is_late(member)
        self.inputs_with_new_keys += is_new
        is_too_many = is_new and self.inputs_with_new_keys > self.manifest.voters.new_codes_in_crowd
        self.turnout.add(constituency, self.roll.is_late(member) or is_too_many, signer != member)

    def change(self, change, index: int):
        self._check_open_to(change.member)
        is_due = self.manifest.version < 4 or self.manifest.register or self.manifest.deal_by <= self.time
        require(is_due, "no block has passed deal_by_ms, so the board takes no change yet")
        self.roll.apply(change)
        if change.pseudonym is not None:
            self.last_addition = (self.height, index, change.to if change.action == "move" else change.member)

    def open(self, stage: int) -> None:
        m = self.manifest
        require(m.register and stage % 2 == 1, "the round has no register, or the stage is even")
        require(self.announced and m.open <= self.block_time, "it comes before the key or `open_ms`")
        require(self.opened is None and self.seal is None and self.ending is None, "the round is past that")
        if m.series:
            close = self.cutoff - (m.cutoff - m.close)
            require(self.block_time + m.series["least_window_ms"] <= close, "it leaves less than the least window")
        self.opened = self.block_time

    def inherit_mark(self, member: int, issuer: int, index: int) -> None:
        require("follows" in self.manifest.fields, "the round follows no other")
        is_unused = self.opened is None or self.last_addition == (self.height, index - 1, member)
        require(is_unused and self.seal is None and self.ending is None, "the round is past that")
        self.roll.inherit_mark(member, issuer)

    def bring_forward(self, close: int) -> None:
        m = self.manifest
        if self.opened is None or self.seal is not None or self.ending is not None:
            raise Refused("the round is not open")
        require(not self.is_brought_forward and not self.extensions, "the close has been moved already")
        _, earliest, least_window = m.chair
        require(max(earliest, self.opened + least_window) <= close < m.close, "it is too early, or no earlier")
        self.cutoff, self.is_brought_forward = close + m.cutoff - m.close, True

    def withdraw(self, constituency: int | None, number: int, option: int) -> None:
        form = self.manifest.form
        columns = form.common if constituency is None else form.local.get(constituency)
        require(columns and number < len(columns.form.questions), "there is no such question")
        question = columns.form.questions[number]
        require(question.rule and question.rule.seats and option < question.options, "there is no such candidate")
        require(self.seal is None and self.ending is None, "the round is sealed, or has ended")
        require(option not in self.withdrawn[constituency, number], "the candidate has withdrawn already")
        self.withdrawn[constituency, number].add(option)

    def _check_open_to(self, member):
        require(self.ending is None, "the round has ended")
        require(self.seal is None, "the round is sealed")
        require(member not in self.members, f"member {member} has already submitted")

    def apply(self, statement):
        if statement.kind == "Archived":
            self._archived(statement.server, *statement.fields)
            return
        require(self.ending is None or statement.kind == "Remix", "the round has ended")
        were_published = self._questions_are_published()
        rules = {
            "Deal": self._deal,
            "Key": self._key,
            "Coin": self._coin,
            "EarlyCoin": self._early_coin,
            "Speed": self._speed,
            "Offer": lambda s, offer: self.mix_of(offer.task).offer(s, offer),
            "Pledge": lambda s, task, digest: self.mix_of(task).pledge(s, task, digest),
            "Handover": lambda s, task, to: self.mix_of(task).handover(s, task, to),
            "Vouch": lambda s, task, *rest: self.mix_of(task).vouch(s, task, *rest),
            "Accuse": lambda s, task, *rest: self.mix_of(task).accuse(s, task, *rest),
            "Abort": self._abort,
            "Confirm": self._confirm,
            "Extend": self._extend,
            "Expose": lambda _, author, offer, *rest: self.mix_of(offer.task).expose(author, offer, *rest),
            "Remix": self._remix,
        }
        rules[statement.kind](statement.server, *statement.fields)
        self._advance()
        self._release()
        if self._questions_are_published() and not were_published:
            self.answers = self._outcome("published", self._questions())
        self._look_for_an_ending()

    def mix_of(self, task):
        mixes = self.mixes or (self.early_mixes if self.seal is None or self.late_batches else [])
        require(mixes, "there is no coin")
        for mix in mixes:
            if task.batch in mix.steps:
                return mix
        raise Refused(f"batch {task.batch} is not one of a latest attempt")

    def _deal(self, s, number, part):
        setup, parts = self.manifest.setup, self.parts[s]
        require(self.keys is None, "there are keys already")
        require(s not in self.dealt, "the server has dealt already")
        require(number == len(parts), f"the server's next part is number {len(parts)}")
        parts.append(part)
        if len(part) == FULL_PART and FULL_PART * len(parts) < setup.deal_length:
            return
        self.dealt.add(s)
        try:
            self.qualified.append(setup.commitments(s, b"".join(self.parts.pop(s))))
        except Refused:
            self.blamed.setdefault(s, {"lie": "bad-deal"})

    def _key(self, _server, key):
        require(self.keys is not None, "there are no keys")
        require(not self.announced, "the key is announced already")
        require(key == self.keys.encryption, "it is not the key that the deals give")
        self.announced = True

    def _coin(self, s, share):
        m = self.manifest
        require(self.seal is not None, "the round is not sealed")
        require(not self._has_too_few_inputs(), "there are too few inputs")
        require(self.keys is not None, "there are no keys")
        require(not self.mixes, "the coin is known already")
        require(s not in self.coin_shares, "the server has given its share already")
        self.coin_shares[s] = keygen.coin_share(self.keys, self.seal, s, share)
        if len(self.coin_shares) == m.tolerate + 1:
            coin = keygen.coin(self.keys, self.seal, self.coin_shares)
            self.mixes = [self._first_attempt(track, coin) for track in self.tracks]

    def _first_attempt(self, track, coin):
        early_end, late = sum(len(mix.first_phase) for mix in self.early_mixes), self.late_batches or 0
        first_batch = early_end + late * len(self.early_mixes) + track.first_batch
        for i, begun in enumerate(self.early_mixes if late else []):
            if begun.track.kind == track.kind:
                numbers = range(early_end + i * late, early_end + (i + 1) * late)
                split = early.Split(self.early_plan, begun.coin, begun.split.early, numbers, track.layout.inputs)
                mix = Mix(self.manifest, track, first_batch, self.keys, coin, self.blamed, split=split)
                mix.offers, mix.accepted = begun.offers, begun.accepted
                mix.handed_over, mix.pledges = begun.handed_over, begun.pledges
                return mix
        return Mix(self.manifest, track, first_batch, self.keys, coin, self.blamed)

    def _speed(self, s: int, deadline: int, _speed: int) -> None:
        m = self.manifest
        require(m.version >= 4, "version 3 has no such statement")
        require(self.announced and m.open <= self.time and self.seal is None, "the round is not open")
        require(not m.register or self.opened is not None, "the round has had no opening")
        is_early = m.early_seal is not None and self.time < m.early_seal
        require(deadline == (m.early_seal if is_early else self.cutoff), "it is not for the next seal")
        require(self.speeds_stated.get(s) != deadline, "the server has said so already")
        self.speeds_stated[s] = deadline

    def _early_coin(self, s, share):
        m, plan = self.manifest, self.early_plan
        require(plan is not None, "there is no early seal with enough inputs")
        require(self.seal is None, "the round is sealed")
        require(not self.early_mixes, "the early coin is known already")
        require(s not in self.early_shares, "the server has given its share already")
        self.early_shares[s] = keygen.coin_share(self.keys, self.early_seal, s, share)
        if len(self.early_shares) <= m.tolerate:
            return
        coin, every = keygen.coin(self.keys, self.early_seal, self.early_shares), list(range(len(m.constituencies)))
        for i, columns in enumerate(self._early_columns()):
            split = early.Split(plan, coin, range(i * plan.early_batches, (i + 1) * plan.early_batches))
            track = Track(columns, every, Layout(plan.inputs, 0, 1, plan.batches), 0)
            self.early_mixes.append(Mix(m, track, 0, self.keys, coin, self.blamed, split=split))

    def _abort(self, s, reason):
        require(len(reason.encode()) <= 500, "the reason is longer than 500 bytes")
        require(not self.mixed, "the questions have been mixed")
        require(s not in self.requests or self._has_too_few_inputs(), "the server has asked already")
        self.requests[s] = reason

    def _questions(self):
        """The latest attempts at the common and the local tracks."""
        return [mix for mix in self.mixes if mix.track.kind != "comments"]

    def _questions_are_published(self):
        return bool(self.mixes) and all(mix.is_published() for mix in self._questions())

    def _waiting_groups(self):
        """Each by its digest."""
        in_embargo = self.manifest.reveal is not None and self.time < self.manifest.reveal
        if in_embargo or not self.mixes:
            return {}
        groups, waiting = [self._questions()], {}
        if self.answered and self.manifest.form.comments:
            groups.append(self.mixes[-1:])
        for group in groups:
            if all(mix.is_complete() for mix in group) and not all(mix.is_released for mix in group):
                listed = [u16(one.author) + one.offer.digest for mix in group for one in mix.shuffles()]
                waiting[tagged("parmix v3 mix", group[0].coin + u32(len(listed)) + b"".join(listed))] = group
        return waiting

    def _confirm(self, s, digest):
        require(digest in self._waiting_groups(), "it is not the digest of a mix that waits to be confirmed")
        require(s not in self.confirmed[digest], "the server has confirmed already")
        self.confirmed[digest].add(s)

    def _release(self):
        if not self.mixes:
            return
        m = self.manifest
        self.mixed |= all(mix.is_complete() for mix in self._questions())
        self.answered |= self._questions_are_published()
        for digest, group in self._waiting_groups().items():
            if not m.strict_secrecy or 2 * len(self.confirmed[digest]) > m.servers + m.tolerate:
                for mix in group:
                    mix.is_released = True

    def _check_may_follow_the_ending(self) -> None:
        require(self.ending.ending == "published", "the round is aborted")
        require(self.ending.height < self.height, "the round has ended in this block")
        require(len(self.archived) < self.manifest.archivists - self.manifest.tolerate, "the key is retired")

    def _archived(self, s: int, height: int) -> None:
        require(self.manifest.version >= 4, "version 3 has no such statement")
        require(self.ending is not None, "the round has not ended")
        self._check_may_follow_the_ending()
        require(height == self.ending.height, "it names a record that is not the latest")
        require(s not in self.archived, "the server has said so already")
        self.archived.add(s)

    def _remix(self, _server, consents):
        m, servers, times = self.manifest, [one.server for one in consents], [one.time for one in consents]
        if self.ending:
            self._check_may_follow_the_ending()
        require(2 * len(servers) > m.servers, "no more than half of the servers consent")
        require(servers == sorted(set(servers)), "its servers are not strictly ascending")
        require(len({(one.batch, one.blob) for one in consents}) == 1, "its consents are for different losses")
        for consent in consents:
            consent.check(m)
        require(max(times) - min(times) <= CONSENTS_WITHIN_MS, "its consents are too far apart in time")
        loss = consents[0]
        require(self.mixes, "there is no coin")
        old = self.mix_of(loss)
        task = old.lost_task(loss.batch, loss.blob)
        first_batch = old.batches.start + sum(track.layout.batches for track in self.tracks)
        new = Mix(m, old.track, first_batch, self.keys, old.coin, self.blamed, (*old.earlier, old))
        require(new.batches[-1] < 2**32 - 1, "there are no more batch numbers")
        self.mixes[self.mixes.index(old)], self.ending = new, None
        self.archived.clear()
        self.remixes.append(
            {
                "track": new.track.kind,
                "attempt": new.attempt,
                **({"constituencies": new.track.constituencies} if m.constituencies.are_listed else {}),
                "task": task.as_json(),
                "blob": loss.blob.digest.hex(),
                "servers": servers,
                "decrypted": old.is_released,
            }
        )

    def _extend(self, _server, cutoff, consents):
        m, servers = self.manifest, [server for server, _ in consents]
        require(self.seal is None, "the round is sealed")
        require(self.cutoff < cutoff <= m.latest_cutoff, "its cutoff is no later, or is past the latest")
        require(servers == sorted(set(servers)), "its servers are not strictly ascending")
        require(2 * len(servers) > m.servers, "no more than half of the servers consent")
        for server, signature in consents:
            check_signed(m, "parmix v3 extension", server, u64(cutoff), signature)
        self.cutoff = cutoff
        self.extensions.append({"cutoff_ms": cutoff, "servers": servers})

    def _has_too_few_inputs(self):
        return self.seal is not None and self.tracks is None

    def _look_for_an_ending(self):
        if self.mixes and all(mix.is_published() for mix in self.mixes):
            self._end("published")
        elif self._has_too_few_inputs() and self.requests:
            self._end("too-few-inputs")
        elif 2 * len(self.requests) > self.manifest.servers:
            self._end("requested")

    def _end(self, ending):
        self.ending = self._outcome(ending, self.mixes)
        if ending != "published":
            self.answers = self._outcome(ending, self._questions())

    def _outcome(self, ending, mixes):
        return Outcome(ending, self.height, list(mixes), dict(self.blamed), list(self.remixes))
