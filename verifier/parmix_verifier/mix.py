"""The state machine's rules for the offers of one attempt at one track (3.8, 3.9)."""

from dataclasses import dataclass, field

from . import decryption, shuffle
from .entries import Offer, Task
from .errors import Refused, require
from .group import points
from .hashing import tagged
from .tally import tally_limit


@dataclass
class Standing:
    """An offer on the board. Each voucher of an output is kept with the values that it endorsed."""

    author: int
    offer: Offer
    vouchers: dict
    accusers: set = field(default_factory=set)

    def __str__(self):
        return f"{self.offer.task} by server {self.author}"


class Mix:
    """`earlier` are the attempts at this track that came before. `blamed` is the whole round's."""

    def __init__(self, manifest, track, first_batch, keys, coin, blamed, earlier=(), split=None):
        self.manifest, self.tolerate, self.last_step = manifest, manifest.tolerate, 2 * manifest.tolerate + 1
        self.track, self.layout, self.coin = track, track.layout, coin
        self.keys = keys.of_columns(track.columns, manifest.version)
        self.blamed, self.earlier, self.attempt = blamed, earlier, len(earlier)
        self.tag, self.batches = track.tag(self.attempt), range(first_batch, first_batch + track.layout.batches)
        self.offers, self.accepted, self.is_released, self.split = {}, {}, False, split
        self.pledges = {}
        self.handed_over = set()
        if manifest.version >= 4 and len(self.batches) == 1:
            self.last_step = self.tolerate
        if split and not split.late:
            self.batches = range(0)
        self.first_phase = list(split.sizes if split else self.batches)
        # The steps of each batch, by its number, in ascending order.
        self.steps = dict.fromkeys(self.first_phase, range(self.tolerate + 1))
        self.steps |= dict.fromkeys(self.batches, range(self.tolerate + 1 if split else 0, self.last_step + 1))

    def _blame(self, server, lie, task, **details):
        self.blamed.setdefault(server, {"lie": lie, "task": task.as_json(), **details})

    def _accepted_in_every_batch(self, kind, step=None):
        return all(Task(kind, batch, step) in self.accepted for batch in self.batches)

    def is_complete(self):
        return self._accepted_in_every_batch("shuffle", self.last_step)

    def is_published(self):
        return self._accepted_in_every_batch("output")

    def _is_done(self, task):
        return (task if task.kind == "shuffle" else Task("output", task.batch)) in self.accepted

    def _is_due(self, task):
        """For a task that has an input."""
        return not self._is_done(task) and (task.kind == "shuffle" or self.is_released)

    def input_blobs(self, task):
        """The blobs that a task's input consists of. Refuses a task that has no input yet."""
        exists = task.step in self.steps[task.batch] if task.kind == "shuffle" else task.batch in self.batches
        require(exists, f"there is no {task}")
        step = task.step if task.kind == "shuffle" else self.last_step + 1

        def output_before(batch):
            standing = self.accepted.get(Task("shuffle", batch, step - 1))
            require(standing is not None, f"{task} has no input yet")
            return standing.offer.blobs[:-1]

        if step == self.tolerate + 1:
            return [output_before(batch)[self.batches.index(task.batch)] for batch in self.first_phase]
        return output_before(task.batch) if step > 0 else []

    def _check_names_its_input(self, offer):
        coin = self.split.coin if self.split and offer.task.batch in self.split.early else self.coin
        name = tagged("parmix v3 input", coin + b"".join(blob.digest for blob in self.input_blobs(offer.task)))
        require(offer.input_name == name, "the offer does not give the name of its task's input")

    def _earlier_authors(self, task):
        first = 0 if task.step <= self.tolerate else self.tolerate + 1
        return [self.accepted[task._replace(step=step)].author for step in range(first, task.step)]

    def _blob_lengths(self, task):
        """For each blob, the lengths that it may have."""
        w, i = self.keys.width, task.batch - self.batches.start
        n = self.layout.size(i) if task.batch in self.batches else self.split.sizes[task.batch]
        if task.kind == "output":
            return [range(33 * w * n + 1), range(tally_limit(self.track.form, n) + 1)]
        if task.kind == "share":
            return [{32 * w * n + 96 * w}]
        parts = [n]
        if task.step == self.tolerate and self.split:
            parts = self.split.parts(task.batch)
        elif task.step == self.tolerate:
            parts = [self.layout.dealt(i, j) for j in range(self.layout.batches)]
        return [{32 * (w + 1) * rows} for rows in parts] + [{shuffle.proof_length(w, n, self.keys.version)}]

    def _endorsed(self, offer, server, endorsement):
        if offer.task.kind == "output":
            return decryption.endorsed(self.keys, offer.task.batch, offer.claim, server, endorsement)
        require(endorsement == b"", "only an output is endorsed")
        return None

    def _well_shaped(self, author, offer):
        allowed = self._blob_lengths(offer.task)
        require(len(offer.blobs) == len(allowed), "it has the wrong number of blobs")
        for blob, lengths in zip(offer.blobs, allowed, strict=True):
            require(blob.length in lengths, "a blob has the wrong length")
        claimed = self.keys.width + 1 if offer.task.kind == "output" else 0
        require(len(points(offer.claim)) == claimed, "its claim has the wrong length")
        return Standing(author, offer, {author: self._endorsed(offer, author, offer.endorsement)})

    def offer(self, s, offer):
        task = offer.task
        require(s not in self.blamed, "the server is blamed")
        self._check_names_its_input(offer)
        if earlier := self.offers.get((task, s)):
            require(earlier.offer != offer, "the offer is on the board already")
            self._blame(s, "two-offers", task)
            return
        require(self._is_due(task), f"{task} is not due")
        if task.kind == "shuffle":
            require(s not in self._earlier_authors(task), "the server has shuffled this batch in this phase already")
            server, pledged = self.pledges.get(task, (None, None))
            require(s != server or pledged == self.input_blobs(task)[0].digest, "the server has pledged another input")
        try:
            standing = self._well_shaped(s, offer)
        except Refused:
            self._blame(s, "misshapen", task)
            return
        self.offers[task, s] = standing
        self._settle(standing)

    def pledge(self, s: int, task: Task, digest: bytes) -> None:
        m = self.manifest
        require(m.version >= 5 and m.servers >= 2 * m.tolerate + 2, "this round has no pledges")
        require(task.step in self.steps[task.batch], f"there is no {task}")
        require(task.step % (m.tolerate + 1) != 0, f"{task} begins a phase")
        require(task._replace(step=task.step - 1) not in self.accepted, f"{task} has its input already")
        require(task not in self.pledges, f"{task} has a pledge already")
        self.pledges[task] = s, digest

    def handover(self, s: int, task: Task, to: int) -> None:
        m = self.manifest
        require(m.version >= 5, "this round has no handovers")
        require(task.step in self.steps[task.batch] and task.step % (m.tolerate + 1) == 0, f"{task} begins no phase")
        require(to < m.servers and to != s, "it does not name another server")
        require((s, task) not in self.handed_over, "the server has said so already")
        self.handed_over.add((s, task))

    def _open_to(self, s, task, author, digest):
        require(s not in self.blamed and author not in self.blamed, "the server or the author is blamed")
        standing = self.offers.get((task, author))
        require(standing is not None and standing.offer.digest == digest, "there is no such offer")
        require(s not in standing.vouchers and s not in standing.accusers, "the server has judged this offer already")
        require(len(standing.vouchers) <= self.tolerate, "the offer has T + 1 vouchers already")
        return standing

    def vouch(self, s, task, author, digest, endorsement):
        standing = self._open_to(s, task, author, digest)
        standing.vouchers[s] = self._endorsed(standing.offer, s, endorsement)
        self._settle(standing)

    def accuse(self, s, task, author, digest):
        standing = self._open_to(s, task, author, digest)
        standing.accusers.add(s)
        self._settle(standing)

    def expose(self, author, first, first_signature, second, second_signature):
        task = first.task
        require(author not in self.blamed, "the author is blamed")
        require(first != second and second.task == task, "they are not two offers for one task")
        for offer, signature in (first, first_signature), (second, second_signature):
            self._check_names_its_input(offer)
            offer.check_signed_by(self.manifest, author, signature)
        require(self._is_due(task) or self._is_done(task), f"{task} is neither due nor done")
        self._blame(author, "two-offers", task)

    def shuffles(self):
        """The accepted shuffles of a complete attempt, by batch and then by step."""
        return [self.accepted[Task("shuffle", batch, step)] for batch, steps in self.steps.items() for step in steps]

    def accused(self, blamed):
        """The recorded offers that are not accepted (4.1), by author."""
        for server, evidence in sorted(blamed.items()):
            if evidence["lie"] == "accused" and evidence["task"]["batch"] in self.steps:
                yield self.offers[Task(**evidence["task"]), server]

    def lost_task(self, batch, blob):
        """Rule 5 of 3.17."""
        tasks = [Task("shuffle", batch, step) for step in range(self.last_step + 1)] + [Task("output", batch)]
        accepted = [self.accepted[task] for task in tasks if task in self.accepted]
        for standing in [*accepted, *self.accused(self.blamed)]:
            if standing.offer.task.batch == batch and blob in standing.offer.blobs:
                return standing.offer.task
        raise Refused(f"no recorded offer for batch {batch} has that blob")

    def _settle(self, standing):
        task, author = standing.offer.task, standing.author
        if len(standing.accusers) > self.tolerate:
            self._blame(author, "accused", task)
            if task.kind != "output":
                for voucher in standing.vouchers.keys() - {author}:
                    self._blame(voucher, "false-vouch", task, author=author)
        elif len(standing.vouchers) > self.tolerate:
            if task.kind == "output" and not decryption.holds(standing.offer.claim, standing.vouchers):
                self._blame(author, "false-output", task)
            elif task.kind != "share" and task not in self.accepted:
                self.accepted[task] = standing
                for accuser in standing.accusers:
                    self._blame(accuser, "false-accusation", task, author=author)
