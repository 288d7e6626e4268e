"""Whether an offer is right (4.3)."""

from array import array

from .decryption import check_share, claim_of
from .entries import Task, ciphertext_of
from .errors import require
from .packing import unpack
from .shuffle import check_shuffle
from .tally import tally_blob


class Offers:
    def __init__(self, state, mixes, folder):
        self.state, self.mixes, self.folder = state, mixes, folder
        self.assigned = {}
        for mix in mixes:
            numbers = state.inputs.numbers_in(mix.track.constituencies)
            assignment = (mix.split or mix.layout).assignment(mix.coin, mix.tag)
            for batch, rows in zip(mix.first_phase, assignment, strict=True):
                self.assigned[batch] = array("L", (numbers[row] for row in rows))

    def _joined(self, blobs):
        return b"".join(map(self.folder.blob, blobs))

    def _input(self, mix, task):
        if task.step == 0:
            inputs = (self.state.inputs[number] for number in self.assigned[task.batch])
            return b"".join(ciphertext_of(submission, mix.track.columns) for submission in inputs)
        return self._joined(mix.input_blobs(task))

    def plaintexts(self, mix, batch):
        """Those of the batch's accepted output, unpacked."""
        packed = self.folder.blob(mix.accepted[Task("output", batch)].offer.blobs[0])
        return unpack(packed, mix.keys.width * mix.layout.size(mix.batches.index(batch)))

    def check_right(self, standing):
        offer, task = standing.offer, standing.offer.task
        mix = next(mix for mix in self.mixes if task.batch in mix.steps)
        before = self._input(mix, task)
        if task.kind == "shuffle":
            after, proof = self._joined(offer.blobs[:-1]), self.folder.blob(offer.blobs[-1])
            check_shuffle(mix.keys, task.batch, task.step, standing.author, before, after, proof)
        elif task.kind == "share":
            check_share(mix.keys, task.batch, before, standing.author, self._joined(offer.blobs))
        else:
            require(offer.blobs[0] == mix.accepted[task].offer.blobs[0], "its plaintexts are not the accepted ones")
            plaintexts, tally = self.plaintexts(mix, task.batch), self.folder.blob(offer.blobs[1])
            claim = claim_of(mix.keys, task.batch, before, plaintexts)
            require(claim == offer.claim, "its claim is not the one that its plaintexts give")
            require(tally == tally_blob(mix.track.form, plaintexts), "its tally is not that of its plaintexts")
