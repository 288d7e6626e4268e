"""The checks of a record, in their order (4.3)."""

from collections import Counter, defaultdict

from .board import read_log, shortened
from .cores import on_every_core
from .encoding import pieces
from .entries import (
    is_change,
    is_submission,
    member_of,
    read_change,
    read_close,
    read_inherited_mark,
    read_opening,
    read_statement,
    read_withdrawal,
    receipted,
    submission_failure,
)
from .errors import Flaw, OtherVersion, checking, refusal, require
from .folder import Folder
from .hashing import tagged
from .manifest import Manifest, other_version, parse_json
from .offers import Offers
from .register import check_register, check_series
from .result import check_agrees, result_of
from .roll import Roll
from .state import State
from .tally import count

INPUTS_A_JOB = 256
MAX_DOCUMENT_BYTES = 2**24


def verify(path, round_id, progress):
    """Gives the final state and the result of a right record, or raises the first `Flaw`."""

    def stage(name):
        progress(name)
        return lambda function, items: on_every_core(function, items, lambda done: progress(f"{name}: {done}"))

    folder = Folder(path)
    with checking("manifest", "manifest.json"):
        data = folder.read("manifest.json", MAX_DOCUMENT_BYTES)
        if version := other_version(data):
            claimed = tagged(f"parmix v{version} manifest", data)
            require(round_id in (None, claimed), f"it is of another round, {claimed.hex()}")
            raise OtherVersion(version)
        manifest = Manifest(data)
        require(round_id in (None, manifest.round), f"it is of another round, {manifest.round.hex()}")
    papers = set()
    for field, check in ("register", check_register), ("series", check_series):
        if field in manifest.fields:
            papers.add(name := f"{field}.json")
            with checking("manifest", name):
                check(manifest, folder.read(name, MAX_DOCUMENT_BYTES))
    with checking("roll", "roll.bin"):
        roll = Roll(manifest, folder.read("roll.bin", 32 * len(manifest.issuers) * manifest.members))
    with checking("board", "board.log"):
        progress("Reading the board")
        log = read_log(manifest, folder.map("board.log"))

    state = State(manifest, roll, log)
    outcome = _check_entries(state, stage("Checking entries"))

    recorded = outcome.mixes if outcome.ending == "published" else []
    accepted = [standing for mix in recorded for standing in sorted(mix.accepted.values(), key=_place)]
    accepted.sort(key=lambda standing: standing.offer.task.kind == "output")
    accused = [standing for mix in recorded for standing in mix.accused(outcome.blamed)]
    accused.sort(key=lambda standing: standing.author)
    blobs = [blob for standing in accepted + accused for blob in standing.offer.blobs]
    folder.check_holds_exactly(blobs, papers)
    progress("Hashing blobs")
    for blob in blobs:
        folder.blob(blob)

    offers = Offers(state, outcome.mixes, folder)
    stage("Checking proofs")(lambda standing: _check_proof(offers, standing), accepted)
    stage("Checking blame")(lambda standing: _check_blame(offers, standing), accused)

    result = result_of(state, outcome, _count_tracks(offers, outcome, stage("Counting")))
    with checking("result", "result.json"):
        stated = folder.map("result.json")
        # A file that is padded with zeros takes no disk, and could be too long to hold.
        require(stated.find(b"\0") < 0, "it is not JSON")
        check_agrees(parse_json(stated[:]), result)
    return state, result


def confirm(state, receipt):
    """The member whose input a receipt proves."""
    entry = receipted(state.manifest, receipt)
    require(is_submission(entry), "it is not for a submission")
    if state.log.p:
        entry = shortened(entry, state.log.p)
    require(entry in state.inputs, "it is valid but is not in this record, so a quorum signed two boards")
    return state.manifest.voters.member_and_signer(member_of(entry))[0]


def _check_entries(state, in_parallel):
    """The checks `entry` and `ending`. Gives the outcome that the record is of."""

    def check_authentic(numbers):
        for number in numbers:
            _check_submission(state, state.inputs[number], f"input {number}")

    try:
        outcome, later = _replay(state), None
    except Flaw as flaw:
        later = flaw
    # The inputs taken on trust all stand before whatever stopped the replay, so their flaws come first.
    in_parallel(check_authentic, pieces(range(len(state.inputs)), INPUTS_A_JOB))
    if later:
        raise later
    return outcome


def _replay(state):
    for block in state.log.blocks:
        height = block.header.height
        if state.ending and state.ending.ending != "published":
            raise Flaw("ending", f"block {height} comes after the round was aborted")
        state.start_block(block.header)
        for index, (offset, entry) in enumerate(block.entries()):
            place = f"entry {index} of block {height}"
            if is_submission(entry):
                with checking("entry", f"{place}, a submission"):
                    state.submit(offset, entry)
            elif is_change(entry):
                with checking("entry", f"{place}, a change"):
                    state.change(read_change(state.manifest, entry), index)
            elif entry[:1] == b"\x0b":
                with checking("entry", f"{place}, an opening"):
                    state.open(read_opening(entry))
            elif entry[:1] == b"\x0d":
                with checking("entry", f"{place}, an inherited mark"):
                    state.inherit_mark(*read_inherited_mark(entry), index)
            elif entry[:2] == b"\x07\x0a":
                with checking("entry", f"{place}, a withdrawal"):
                    state.withdraw(*read_withdrawal(state.manifest, entry))
            elif entry[:1] == b"\x07":
                with checking("entry", f"{place}, a close"):
                    state.bring_forward(read_close(state.manifest, entry))
            else:
                _replay_statement(state, entry, place)
    outcome, subject = (state.answers, "the answers' record") if state.log.p else (state.ending, "the round")
    if not outcome or outcome.height != state.height:
        raise Flaw("ending", f"{subject} does not end in the board's last block")
    return outcome


def _check_submission(state, submission, place):
    if reason := submission_failure(state.manifest, state.roll, state.keys.encryption, submission, state.log.p):
        _, signer = state.manifest.voters.member_and_signer(member_of(submission))
        signers = [{"member": signer}] if reason in ("bad-point", "bad-proof") else []
        raise Flaw("entry", f"{place} is not authentic: {reason}", signers)


def _replay_statement(state, entry, place):
    with checking("entry", place):
        statement = read_statement(state.manifest, entry)
    if why := refusal(state.apply, statement):
        raise Flaw("entry", f"{place}, a statement `{statement.kind}`: {why}", _servers([statement.server]))


def _place(standing):
    task = standing.offer.task
    return task.kind == "output", task.batch, task.step


def _check_proof(offers, standing):
    if why := refusal(offers.check_right, standing):
        others = sorted(standing.vouchers.keys() - {standing.author})
        raise Flaw("proof", f"{standing} was accepted, but {why}", _servers([standing.author, *others]))


def _check_blame(offers, standing):
    if refusal(offers.check_right, standing) is None:
        raise Flaw("blame", f"{standing} was accused, but is right", _servers(sorted(standing.accusers)))


def _count_tracks(offers, outcome, in_parallel):
    """The rows of each published track, counted."""

    def count_batch(job):
        mix, batch = job
        return count(mix.track.form, offers.plaintexts(mix, batch))

    published = outcome.mixes if outcome.ending == "published" else []
    jobs, counts = [(mix, batch) for mix in published for batch in mix.batches], defaultdict(Counter)
    for (mix, _), counted in zip(jobs, in_parallel(count_batch, jobs), strict=True):
        counts[mix.track].update(counted)
    return counts


def _servers(numbers):
    return [{"server": number} for number in numbers]
