"""The record of the answers alone, held against the whole record (docs/spec.md, 2.3 and 4.1).

Reading it has already shown that its short entries lead to the roots of its headers.
"""

from .checks import everywhere
from .outputs import encoder
from .tracks import groups, settings_of

# What a short submission has besides the points that it keeps and its link, with one issuer and with two.
FRAMING = {1: 133, 2: 198}


def facts(run):
    if run.answers:
        whole, short = ((record.folder / "board.log").stat().st_size for record in (run.record, run.answers))
        yield f"the answers' record was checked; its board has {short} bytes, and the whole one {whole}"


@everywhere("A")
def the_answers_record_is_of_the_same_board(run):
    if run.answers:
        if run.answers.headers != run.record.headers[: len(run.answers.headers)]:
            yield "the answers' record has other blocks"
        if [entry[1:] for entry in run.answers.inputs] != [entry[1:] for entry in run.record.inputs]:
            yield "the answers' record has other inputs"


@everywhere("A")
def the_answers_record_gives_the_same_answers(run):
    if run.answers:
        whole, short = run.record.result, run.answers.result
        names = ["round", "inputs", "outcome", "coin", "constituencies", "tally", "declarations"]
        names += ["changes", "extensions"]
        # A later remix changes the anonymity.
        names += ["anonymity", "by_track"] * (len(run.answers.remixes) == len(run.record.remixes))
        yield from (f"the answers' record has another {name}" for name in names if short.get(name) != whole.get(name))
        if short.get("tracks", []) != [name for name in whole.get("tracks", []) if name != "comments"]:
            yield f"the answers' record covers {short.get('tracks')}"


@everywhere("A")
def the_answers_record_holds_no_comment_even_encrypted(run):
    if not run.answers:
        return
    local = (encoder(settings_of(one.questions))[0] for one in run.record.census.all if one.questions)
    points = 1 + encoder(settings_of(run.record.manifest["form"]["questions"]))[0] + max(local, default=0)
    length = 32 * (points + 1) + FRAMING[len(run.record.manifest["issuing"]["issuers"])]
    if any(entry[0] % 2 == 0 and len(entry) != length for _, entry in run.answers.members_entries):
        yield f"the answers' record has a submission that is not {length} bytes long"
    batches = {batch for attempt in groups(run)[0] for batch in attempt.batches}
    allowed = {blob for offer in run.answers.offers if offer.task.batch in batches for blob in offer.blobs}
    if others := {blob.name for blob in run.answers.folder.glob("blobs/*")} - allowed:
        yield f"the answers' record has {len(others)} blobs that are not of the questions"
    if "comments" in run.answers.result:
        yield "the answers' record counts the comments"
