"""Constituencies: which tracks there are, what is pooled, and what is never decrypted (docs/spec.md, 3.8 and 4.2)."""

from collections import Counter

from .census import hides_its_members
from .checks import check, everywhere
from .early import early_work
from .outputs import encoder
from .tracks import COMMON, attempts, published_tracks, shape


def listed(run):
    return run.record.census.all if run.record and run.record.census.is_listed else []


def said_tracks(run):
    return run.record.result.get("by_track", []) if run.record else []


def facts(run):
    if constituencies := listed(run):
        short, pool = [one.number for one in constituencies if one.is_short], run.record.census.pool()
        counts = [f"{one.count}+{one.late_inputs}" if one.late_inputs else str(one.count) for one in constituencies]
        yield f"inputs by constituency: {' '.join(counts[:20])}; short {short}; pool {[one.number for one in pool]}"
        yield f"{len(published_tracks(run))} tracks, in {sum(len(it.sizes) for it in published_tracks(run))} batches"


@check("R")
def the_constituencies_are_the_workloads(run):
    if not run.record:
        return
    wanted = run.round.get("constituencies", [])
    if run.record.manifest["form"].get("by_constituency", False) != run.round.get("by_constituency", False):
        yield "the manifest and the workload differ on results by constituency"
    if run.record.manifest["form"].get("weighting") != run.round.get("weighting"):
        yield "the manifest and the workload differ on weights"
    if len(wanted) != len(listed(run)):
        yield f"the manifest has {len(listed(run))} constituencies, not {len(wanted)}"
    for one, it in zip(listed(run), wanted):
        questions = [{"ranked": False} | question for question in it.get("questions", [])]
        # The last has any members who are left over.
        has_its_size = len(one.slots) == it["members"] or it is wanted[-1]
        has_its_limits = (one.min_inputs, one.assumed_known) == (it.get("min_inputs", 1), it.get("assumed_known", 0))
        if not (has_its_size and has_its_limits) or list(map(shape, one.questions)) != questions:
            yield f"constituency {one.number} is not the workload's"


@everywhere("T")
def the_tracks_of_a_column_share_no_input_and_leave_none_out(run):
    """Otherwise the difference of two tallies would expose voters. This asks nothing of how the pool was chosen."""
    if not (run.published and listed(run)):
        return
    common = [it for it in said_tracks(run) if it["track"] in COMMON]
    local = [it for it in said_tracks(run) if it["track"] == "local"]
    with_questions = [one for one in listed(run) if one.questions]
    mixed = sorted((one for alike in run.record.census.alike() for one in alike), key=lambda one: one.number)
    for name, said, wanted in (("common", common, mixed), ("local", local, with_questions)):
        if sorted(number for it in said for number in it["constituencies"]) != [one.number for one in wanted]:
            yield f"the {name} tracks do not hold each constituency once"
        if sum(it["inputs"] for it in said) != sum(one.inputs for one in wanted):
            yield f"the {name} tracks do not hold each input once"


@everywhere("T")
def every_published_track_has_its_crowd(run):
    for it in said_tracks(run):
        # A whole bloc has a least crowd of its own, without which the round must abort.
        if it["track"] in COMMON and any(it["constituencies"] == bloc["constituencies"] for bloc in run.record.census.blocs):
            continue
        if it["outcome"] == "published" and not hides_its_members([listed(run)[n] for n in it["constituencies"]]):
            yield f"the {it['track']} of constituencies {it['constituencies']} were published with too few inputs"


@everywhere("T")
def the_result_has_the_tracks_and_the_pool_that_the_seal_calls_for(run):
    if not run.published:
        return
    tracks, result = published_tracks(run), run.record.result
    if result["tracks"] != list(dict.fromkeys(track.name for track in tracks)):
        yield f"the result covers {result['tracks']}"
    wanted = [(it.name, list(it.constituencies), it.inputs, "published") for it in tracks if it.name in COMMON]
    for one in listed(run):
        if one.questions:
            wanted.append(("local", [one.number], one.inputs, "aborted" if one.is_short else "published"))
    said = [(it["track"], it["constituencies"], it["inputs"], it["outcome"]) for it in said_tracks(run)]
    if said != (wanted if listed(run) else []):
        yield f"the result has other tracks, such as {[it for it in said if it not in wanted][:2]}"


@everywhere("T")
def the_result_tells_each_constituencys_turnout(run):
    wanted = [
        {"electorate": run.electorate(one), "inputs": one.inputs, "late_inputs": one.late_inputs, "short": one.is_short}
        for one in listed(run)
    ]
    if run.record and run.record.result.get("constituencies", []) != wanted:
        yield f"the result has the constituencies {run.record.result.get('constituencies')}, not {wanted}"


@everywhere("T")
def nothing_is_decrypted_but_the_columns_of_a_track(run):
    """A share has a point for each row and column that it opens, so its length shows if it opens any more."""
    shapes = {}
    for attempt in attempts(run) if run.record else []:
        shapes |= {batch: (rows, encoder(attempt.settings)[0]) for batch, rows in attempt.sizes.items()}
    first_number = min(shapes, default=2 * len(early_work(run.record).early_sizes) if run.record else 0)
    for offer in run.record.offers if run.record else []:
        # Early and late batches have the lowest numbers. They are shuffled in phase one, and nothing more.
        if offer.task.kind == "shuffle" and offer.task.step <= run.record.manifest["tolerate"] and offer.task.batch < first_number:
            continue
        if offer.task.batch not in shapes:
            yield f"server {offer.author} worked on batch {offer.task.batch}, which is in no track"
        elif offer.task.kind == "share" and offer.author not in run.lies:
            rows, width = shapes[offer.task.batch]
            if offer.lengths != [32 * width * rows + 96 * width]:
                yield f"the share of server {offer.author} for batch {offer.task.batch} is not {rows} rows of {width}"


@everywhere("T")
def a_short_constituencys_local_questions_have_no_count_and_no_outcome(run):
    for one in listed(run):
        if not one.is_short:
            continue
        own = (it for it in said_tracks(run) if it["track"] == "local" and one.number in it["constituencies"])
        if any(it.keys() & {"tally", "anonymity"} or it.get("reason") != "too-few-inputs" for it in own):
            yield f"the local questions of constituency {one.number} are not publicly aborted"
        if any(it.get("constituency") == one.number for it in run.record.result.get("declarations", [])):
            yield f"a local question of constituency {one.number} has an outcome"


@check("T")
def only_inputs_whose_local_answers_are_mixed_have_a_local_batch(run):
    if run.published:
        mixed = Counter(line.get("local_batch") for line in run.inputs)
        wanted = sum(track.inputs for track in published_tracks(run) if track.name == "local")
        if mixed.total() - mixed[None] != wanted:
            yield f"{mixed.total() - mixed[None]} inputs have a local batch, not {wanted}"
