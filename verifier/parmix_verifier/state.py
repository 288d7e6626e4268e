"""The state machine (3.9, 3.17). The rules for offers are in `mix.py`, and those for the halves of slots in `roll.py`."""

from array import array
from collections import defaultdict
from typing import NamedTuple

from . import keygen
from .encoding import u16, u32, u64
from .entries import check_signed, member_of, randomness_of, submission_length, versions_of
from .errors import Refused, require
from .hashing import tagged
from .layout import Layout
from .mix import Mix

FULL_PART = 250_000
CONSENTS_WITHIN_MS = 300_000


class Inputs:
    """The inputs in board order, as places in the log."""

    def __init__(self, log, length):
        self.log, self.length, self.offsets = log, length, array("Q")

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
        self.manifest, self.roll = manifest, roll
        self.height, self.time = 0, 0
        self.parts, self.dealt, self.qualified = defaultdict(list), set(), []
        self.keys, self.announced = None, False
        self.cutoff, self.extensions = manifest.cutoff, []
        self.inputs, self.members, self.randomness = Inputs(log, submission_length(manifest)), set(), set()
        self.inputs_with_new_keys = 0
        self.seal, self.coin_shares = None, {}
        self.mixes, self.remixes = [], []  # `mixes` has the latest attempt at each track, once there is a coin
        self.confirmed, self.mixed, self.answered = defaultdict(set), False, False
        self.blamed, self.requests = {}, {}
        self.ending = None
        self.answers = None  # the outcome of the latest answers' record (4.1)

    def start_block(self, header):
        self.height, self.time = header.height, max(self.time, header.time_ms)
        self._advance()
        if self.cutoff <= self.time and self.seal is None:
            self.seal = header.parent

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
        member, versions = member_of(submission), versions_of(self.manifest, submission)
        self._check_open_to(member)
        self.roll.check_in_force(member, versions)
        require(randomness_of(submission) not in self.randomness, "an earlier input has its randomness")
        self.members.add(member)
        self.randomness.add(randomness_of(submission))
        self.inputs.offsets.append(offset)
        self.inputs_with_new_keys += any(versions)

    def change(self, change):
        self._check_open_to(change.member)
        self.roll.apply(change)

    def _check_open_to(self, member):
        require(self.ending is None, "the round has ended")
        require(self.seal is None, "the round is sealed")
        require(member not in self.members, f"member {member} has already submitted")

    def apply(self, statement):
        require(self.ending is None or statement.kind == "Remix", "the round has ended")
        answers_were_alone = self._answers_are_published_alone()
        rules = {
            "Deal": self._deal,
            "Key": self._key,
            "Coin": self._coin,
            "Offer": lambda s, offer: self.mix_of(offer.task).offer(s, offer),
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
        # A remix of the comments leaves the answers published alone too, but it does not publish them.
        if self._answers_are_published_alone() and not answers_were_alone and statement.kind != "Remix":
            self.answers = self._outcome("published", self.mixes[:1])
        self._look_for_an_ending()

    def mix_of(self, task):
        require(self.mixes, "there is no coin")
        for mix in self.mixes:
            if task.batch in mix.batches:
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
            layout = Layout(len(self.inputs), m.assumed_known, m.min_cell, m.batches)
            self.mixes = [Mix(m, track, self.keys, layout, coin, self.blamed) for track in m.tracks]

    def _abort(self, s, reason):
        require(len(reason.encode()) <= 500, "the reason is longer than 500 bytes")
        require(not self.mixed, "the questions have been mixed")
        require(s not in self.requests or self._has_too_few_inputs(), "the server has asked already")
        self.requests[s] = reason

    def _groups(self):
        """The latest attempts at the questions, and at the comments if they are apart."""
        comments = [mix for mix in self.mixes if mix.track.name == "comments"]
        return [mix for mix in self.mixes if mix not in comments], comments

    def _waiting_groups(self):
        """Each by its digest."""
        questions, comments = self._groups()
        waiting = {}
        for group in [questions, comments] if self.answered else [questions]:
            if all(mix.is_complete() for mix in group) and not all(mix.is_released for mix in group):
                listed = [u16(one.author) + one.offer.digest for mix in group for one in mix.shuffles()]
                waiting[tagged("parmix v3 mix", group[0].coin + u32(len(listed)) + b"".join(listed))] = group
        return waiting

    def _confirm(self, s, digest):
        require(digest in self._waiting_groups(), "it is not the digest of a mix that waits to be confirmed")
        require(s not in self.confirmed[digest], "the server has confirmed already")
        self.confirmed[digest].add(s)

    def _release(self):
        m, (questions, _) = self.manifest, self._groups()
        if not questions:
            return
        self.mixed |= all(mix.is_complete() for mix in questions)
        self.answered |= all(mix.is_published() for mix in questions)
        for digest, group in self._waiting_groups().items():
            if not m.strict_secrecy or 2 * len(self.confirmed[digest]) > m.servers + m.tolerate:
                for mix in group:
                    mix.is_released = True

    def _remix(self, _server, consents):
        m, servers, times = self.manifest, [one.server for one in consents], [one.time for one in consents]
        if self.ending:
            require(self.ending.ending == "published", "the round is aborted")
            require(self.ending.height < self.height, "the round has ended in this block")
        require(2 * len(servers) > m.servers, "no more than half of the servers consent")
        require(servers == sorted(set(servers)), "its servers are not strictly ascending")
        require(len({(one.batch, one.blob) for one in consents}) == 1, "its consents are for different losses")
        for consent in consents:
            consent.check(m)
        require(max(times) - min(times) <= CONSENTS_WITHIN_MS, "its consents are too far apart in time")
        loss = consents[0]
        old = self.mix_of(loss)
        task = old.lost_task(loss.batch, loss.blob)
        new = Mix(m, old.track, self.keys, old.layout, old.coin, self.blamed, (*old.earlier, old))
        require(new.batches[-1] < 2**32 - 1, "there are no more batch numbers")
        self.mixes[self.mixes.index(old)], self.ending = new, None
        self.remixes.append(
            {
                "track": new.track.name,
                "attempt": new.attempt,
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
        return self.seal is not None and len(self.inputs) < self.manifest.min_inputs

    def _answers_are_published_alone(self):
        return [mix.is_published() for mix in self.mixes] == [True, False]

    def _look_for_an_ending(self):
        if self.mixes and all(mix.is_published() for mix in self.mixes):
            self._end("published")
        elif self._has_too_few_inputs() and self.requests:
            self._end("too-few-inputs")
        elif 2 * len(self.requests) > self.manifest.servers:
            self._end("requested")

    def _end(self, ending):
        self.ending = self._outcome(ending, self.mixes)

    def _outcome(self, ending, mixes):
        return Outcome(ending, self.height, list(mixes), dict(self.blamed), list(self.remixes))
