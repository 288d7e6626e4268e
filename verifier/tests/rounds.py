"""Whole hand-made rounds, whose shuffles change nothing and so are short to prove. Each track has width 1."""

import json

from parmix_verifier.anonymity import anonymity
from parmix_verifier.decryption import claim_of
from parmix_verifier.encoding import pieces, u16, u32
from parmix_verifier.entries import ciphertext_of, member_of
from parmix_verifier.group import G, mul, sub
from parmix_verifier.hashing import Transcript, digest, tagged
from parmix_verifier.keygen import Keys
from parmix_verifier.shuffle import start_transcript
from parmix_verifier.tracks import Turnout, tracks_of

from .forge import CUTOFF, last_name, write_record
from .making import exponentiate, pack, proof_of_no_change
from .parties import SECRET, Offer, key_share, output_task, shuffle_task


class Round:
    """A round that is sealed and has its coin, with the honest mix of each track ready to be posted."""

    def __init__(self, new_path, parties, plaintexts, changes=()):
        """`plaintexts` are by member, in board order. A late member's slot must be added by one of `changes`."""
        self.new_path, self.parties, manifest = new_path, parties, parties.manifest
        self.inputs, turnout = [], Turnout(manifest.constituencies)
        for member, plaintext in plaintexts.items():
            is_late = member >= manifest.members
            self.inputs.append(parties.submission(member, plaintext, [int(is_late)]))
            turnout.add(manifest.constituencies.number_of(member), is_late)
        self.blocks = [parties.opening(), (0, [*changes, *self.inputs])]
        seal = last_name(write_record(new_path(), self.blocks, parties.text))
        self.blocks.append((CUTOFF, [parties.coin_share(server, seal) for server in range(2)]))
        self.coin = parties.coin(seal)
        self.mixes = [Mixed(self, track, track.first_batch) for track in tracks_of(manifest, turnout)]

    def inputs_of(self, track):
        number_of = self.parties.manifest.constituencies.number_of
        return [one for one in self.inputs if number_of(member_of(one)) in track.constituencies]

    def confirm(self, server, mixes):
        shuffles = [one for mix in mixes for one in sorted(mix.shuffles, key=lambda one: one.task)]
        listed = b"".join(u16(one.author) + one.digest for one in shuffles)
        return server, b"\x07" + tagged("parmix v3 mix", self.coin + u32(len(shuffles)) + listed)

    def input_name(self, blobs=()):
        return tagged("parmix v3 input", self.coin + b"".join(map(digest, blobs)))

    def record(self, blocks, recorded=(), short=False, **result):
        """Each of `blocks` is a list of entries, or a time and such a list."""
        blocks = self.blocks + [block if type(block) is tuple else (0, block) for block in blocks]
        p = self.parties.manifest.form.short_points if short else None
        path = write_record(self.new_path(), blocks, self.parties.text, p)
        usual = {"round": self.parties.round.hex(), "inputs": len(self.inputs), "outcome": "published", "blamed": []}
        if result.get("outcome") != "aborted":
            usual["coin"] = self.coin.hex()
        (path / "result.json").write_text(json.dumps(usual | result))
        (path / "blobs").mkdir()
        for offer in recorded:
            for blob in offer.blobs:
                (path / "blobs" / digest(blob).hex()).write_bytes(blob)
        return path


class Mixed:
    """Server `k` takes step `k`. Batches count from 0 here, and `first` is the number of the first."""

    def __init__(self, whole, track, first, attempt=0, released=()):
        """`released` are the numbers of the earlier attempts that were released."""
        self.whole, self.track, self.first, self.layout = whole, track, first, track.layout
        self.keys = Keys(whole.parties.round, mul(SECRET, G), [], whole.parties.manifest.version)
        tag, *released = map(track.tag, (attempt, *released))
        self.anonymity = anonymity(self.layout, whole.coin, tag, first, released)
        assigned, own = self.layout.assignment(whole.coin, tag), whole.inputs_of(track)
        self.rows = [b"".join(ciphertext_of(own[n], track.columns) for n in batch) for batch in assigned]
        self.shuffles, self.entries, inputs = [], [], [[] for _ in assigned]
        for step in range(2 if len(assigned) == 1 and whole.parties.manifest.version >= 4 else 4):
            inputs = self._shuffle(step, inputs)

    def _parts(self, batch):
        rows = iter(pieces(self.rows[batch], 64))
        return [b"".join(next(rows) for _ in range(self.layout.dealt(batch, j))) for j in range(len(self.rows))]

    def _shuffle(self, step, inputs):
        """Gives the blobs of each batch's next input."""
        parts = [self._parts(batch) if step == 1 else [rows] for batch, rows in enumerate(self.rows)]
        for batch, rows in enumerate(self.rows):
            number = self.first + batch
            proof = proof_of_no_change(start_transcript(self.keys, number, step, step, rows, rows), 1, rows, self.keys.version)
            name = self.whole.input_name(inputs[batch])
            offer = Offer(step, shuffle_task(number, step), name, [*parts[batch], proof])
            self.shuffles.append(offer)
            self.entries += [offer.stated(), offer.vouch(3 - step)]
        following = list(zip(*parts, strict=True)) if step == 1 else parts
        self.rows = [b"".join(blobs) for blobs in following]
        return following

    def confirm(self, server):
        return self.whole.confirm(server, [self])

    def plaintexts(self, batch=0):
        return b"".join(sub(row[32:], mul(SECRET, row[:32])) for row in pieces(self.rows[batch], 64))

    def _endorsement(self, server, batch, claim):
        statement = self.keys.context + digest(claim) + u32(self.first + batch) + u16(server)
        return exponentiate(Transcript("parmix v3 endorsement", statement), claim[:32], [key_share(server)])

    def output(self, server, *tallies, batch=0, lengths=None, packing=pack):
        plaintexts, rows, number = self.plaintexts(batch), self.rows[batch], self.first + batch
        blobs = [packing(plaintexts), *tallies]
        claim, name = claim_of(self.keys, number, rows, plaintexts), self.whole.input_name([rows])
        return Offer(server, output_task(number), name, blobs, claim, self._endorsement(server, batch, claim), lengths)

    def accept(self, offer, voucher=3, batch=0):
        return [offer.stated(), offer.vouch(voucher, self._endorsement(voucher, batch, offer.claim))]
