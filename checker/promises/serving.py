"""What the nodes told the public, held against the record and the ballots."""

import json
import re
import struct
from collections import Counter
from math import inf

from blake3 import blake3

from .board import fields, is_signed, tagged
from .checks import check
from .tracks import attempts

# An export has a space for each control character but the line feed.
BLANKED = {code: " " for code in (*range(0x20), *range(0x7F, 0xA0)) if code != 0x0A}
INDEX_FILE = r"record/index/((tip|signatures)\.json|board\.[0-9]+|[0-9a-f]{64})"


def answers(run, path):
    honest = (line for line in run.served if line["path"] == path and line["node"] not in run.lies)
    return [(line["node"], line["answer"]) for line in honest if run.record and line["answer"] is not None]


def is_from_before_a_remix(run, result):
    return len(result.get("remixes", [])) < len(run.record.remixes)


def totals(result):
    """What a remix must leave as it was."""
    tallies = [part.get("tally") for part in (result, result.get("comments", {}), *result.get("by_track", []))]
    return result.get("round"), result.get("inputs"), result.get("coin"), result.get("declarations"), tallies


@check("2")
def every_node_serves_the_records_result(run):
    """A node adds up the batches' tallies without their plaintexts, so it could err where the record does not."""
    for node, result in answers(run, "result"):
        is_earlier = is_from_before_a_remix(run, result)
        if totals(result) != totals(run.record.result) or (result != run.record.result and not is_earlier):
            yield f"node {node} served another result than the record has"


@check("2")
def signatures_beside_a_record_are_on_its_result(run):
    """A follower that is quicker than the servers keeps none."""
    if not run.record or not (path := run.record.folder / "index/signatures.json").exists():
        return
    text, signers = (run.record.folder / "result.json").read_bytes(), set()
    body = struct.pack("<?I32sQ", False, len(run.record.remixes), blake3(text).digest(), len(text))
    for signed in json.loads(path.read_bytes()):
        server = signed["server"]
        message = tagged("result", run.record.round + struct.pack("<H", server) + body, version=4)
        if is_signed(run.record.keys[server], message, bytes.fromhex(signed["signature"])):
            signers.add(server)
    if len(signers & set(range(len(run.record.manifest["servers"])))) <= run.record.manifest["tolerate"]:
        yield "fewer than T + 1 of the signatures beside the record are on its result"


@check("2")
def the_answers_served_first_are_the_records(run):
    for node, result in answers(run, "answers"):
        names = ("round", "inputs", "coin", "tally", "constituencies", "declarations")
        names += () if is_from_before_a_remix(run, result) else ("anonymity", "by_track")
        if any(result.get(name) != run.record.result.get(name) for name in names):
            yield f"node {node} served other answers than the record has"


@check("2")
def followers_verify_the_records_result(run):
    """The rehearsal's follower wrote the record that all other checks read. The checker's own gives its verdict."""
    if run.record and run.had_auditor and run.summary.get("close_to_verified_s") is None:
        yield "the rehearsal's follower gave no verdict"
    for line in run.commands if run.record else []:
        if line["do"] == "follow" and (line["code"], line["verdict"].get("result")) != (0, run.record.result):
            yield f"the checker's follower exited with {line['code']}, and did not verify the record's result"
        if line["do"] == "follow-answers" and line["code"] != 0:
            yield f"the checker's follower of the answers exited with {line['code']}"


@check("2")
def every_node_serves_the_comments_that_were_cast(run):
    for node, comments in answers(run, "comments.csv"):
        cast = (ballot.get("comment") for ballots in run.cast.values() for ballot in ballots)
        wanted = Counter(comment.translate(BLANKED) for comment in cast if comment)
        # An apostrophe may be put before a comment, to keep a spreadsheet from running it.
        if Counter(text if text in wanted else text.removeprefix("'") for text in comments) != wanted:
            yield f"node {node} served other comments than were cast"


def holds_an_attempt_at_each_track(run, blobs):
    """Whether these are all the shuffles and outputs of one published attempt at each track."""
    shuffles, outputs, whole = run.record.accepted("shuffle"), run.record.accepted("output"), set()
    for attempt in attempts(run):
        own = [offer for offer in shuffles + outputs if offer.task.batch in attempt.batches]
        is_published = len(own) == (run.tolerate + 1) * len(attempt.phases) + len(attempt.sizes)
        if is_published and all(blob in blobs for offer in own for blob in offer.blobs):
            whole.add(attempt.key)
    return whole == {attempt.key for attempt in attempts(run)}


@check("2")
def every_node_serves_the_same_record(run):
    for node, files in answers(run, "record.tar"):
        folder = run.record.folder
        wanted = {f"record/blobs/{blob.name}": blob.name for blob in folder.glob("blobs/*")}
        if run.record.remixes and not files.keys() >= wanted.keys():
            # It may be an earlier record, which holds the blobs of a replaced attempt.
            offered = {f"record/blobs/{blob}": blob for offer in run.record.offers for blob in offer.blobs}
            wanted = {name: blob for name, blob in offered.items() if name in files}
            if not holds_an_attempt_at_each_track(run, set(wanted.values())):
                yield f"node {node} served a record that lacks blobs"
        papers = [f"{field}.json" for field in ("register", "series") if field in run.record.manifest]
        for name in ("manifest.json", "roll.bin", *papers):
            wanted[f"record/{name}"] = blake3((folder / name).read_bytes()).hexdigest()
        # Honest copies may differ in these two (docs/spec.md, 4.1).
        wanted |= {name: files.get(name, "missing") for name in ("record/board.log", "record/result.json")}
        # The index is no part of the record.
        wanted |= {name: digest for name, digest in files.items() if re.fullmatch(INDEX_FILE, name)}
        if files != wanted:
            yield f"node {node} served a record with other files"


@check("4")
def no_node_keeps_the_public_waiting(run):
    # Whatever needs a lost blob waits for the remix, which takes longer than the onlooker's patience.
    remixed_ms = -inf
    if run.record and run.record.remixes:
        remixed_ms = fields(run.record.headers[-1]).time_ms - run.record.manifest["times"]["open_ms"]
    for line in run.served:
        if line["answer"] is None and line["asked_ms"] > remixed_ms:
            yield f"node {line['node']} had not served {line['path']} after {line['ms'] - line['asked_ms']} ms"
