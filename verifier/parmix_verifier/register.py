"""Whether a manifest fits its register (5.1), and is one that its series makes (5.5)."""

from typing import Any

from .encoding import u32, u64
from .errors import require
from .hashing import tagged
from .manifest import Manifest, one_form, parse_register, parse_series
from .signatures import is_strong

Json = dict[str, Any]

LONGEST_TERM_MS = 366 * 24 * 3_600_000
LEAST_LENGTH_MS, LEAST_ANNOUNCE_MS = 1000, 60_000
MAX_WORDING_BYTES = 2**16
MAX_CHANGE_LIST_BYTES = 2**28


def check_register(manifest: Manifest, data: bytes) -> None:
    """All that the register shares with a valid manifest is valid too, and is not checked again."""
    r, m = parse_register(data), manifest.fields
    require(tagged("parmix v4 register", data).hex() == m["register"], "it is not the one that the manifest names")
    require(0 < r["ends_ms"] - r["begin_by_ms"] <= LONGEST_TERM_MS and r["ends_ms"] < 2**52, "its term is out of range")
    require("previous" not in r or _is_valid_previous(r["previous"], r["version"]), "it does not continue its line")
    organiser = bytes.fromhex(r["organiser"])
    require(is_strong(organiser), "the organiser's key is not strong")
    require(organiser not in manifest.committee.keys + manifest.issuers, "a key occurs twice")

    parts = m["form"].get("constituencies", [])
    seats = [{"members": part["members"], "late_members": part["late_members"]} for part in parts]
    issuing = {field: value for field, value in m["issuing"].items() if field != "paper"}
    pairs = {
        **{field: (m[field], r[field]) for field in ("tolerate", "members", "roll")},
        **{role: (_unboxed(m[role]), _in_round(r[role], m["nonce"])) for role in ("servers", "witnesses")},
        "line": (m.get("line"), r.get("previous", {}).get("first")),
        "organiser": (m.get("withdrawals", r["organiser"]), r["organiser"]),
        "issuing": (issuing, r["issuing"]),
        "constituencies": (seats, r.get("constituencies", [])),
    }
    for field, (found, wanted) in pairs.items():
        require(found == wanted, f"the manifest does not have its `{field}`")
    require(4 <= r["version"] <= m["version"], "its version is below 4, or above the manifest's")
    require(manifest.latest_cutoff <= r["ends_ms"], "the round may last beyond its term")


def _is_valid_previous(previous: Json, version: int) -> bool:
    """A successor of version 4 names a handover (5.9), and a later one its number and its list of changes (5.8)."""
    fields = previous.keys() - {"register", "first"}
    if version == 4:
        return fields == {"handover"}
    attempts = previous.get("attempts", [])
    return (
        fields - {"attempts"} == {"number", "changes"}
        and previous["changes"]["bytes"] <= MAX_CHANGE_LIST_BYTES
        and attempts == sorted(set(attempts))
    )


def _unboxed(nodes: list[Json]) -> list[Json]:
    return [{**node, "box_key": None} for node in nodes]


def _in_round(nodes: list[Json], nonce: str) -> list[Json]:
    return [{**node, "url": f"{node['url']}/rounds/{nonce[:16]}"} for node in nodes]


def check_series(manifest: Manifest, data: bytes) -> None:
    """The manifest must already fit its register, which decides its nodes."""
    s, m = parse_series(data), manifest.fields
    _check_terms(s)
    smallest = _smallest_round(s["template"], m)
    require(smallest.form.width <= s["width"], "its width leaves no room for a question")
    is_guarded = _is_crowded(smallest) or s["announce_ms"] >= LEAST_ANNOUNCE_MS
    require(is_guarded, "it has neither a large crowd nor an announcement")

    number, opens, closes = m["series"]["number"], m["times"]["open_ms"], m["times"]["close_ms"]
    words = {field: m[field] for field in ("title", "description") if field in m}
    wording = one_form({**words, "questions": m["form"]["questions"]})
    require(1 <= number <= s["most_rounds"], "it has no round of that number")
    require(any(start <= opens and closes <= end for start, end in s["hours"]), "the round is outside its hours")
    require(closes - opens >= s["least_window_ms"], "the round's window is too short")
    require(m["form"]["questions"] and len(wording) <= MAX_WORDING_BYTES, "the round has no question, or too many words")
    require(all(_sort(it) in s["sorts"] for it in m["form"]["questions"]), "a question's kind or rule is not approved")
    require(manifest.form.width <= s["width"], "the round's ballot is too wide")

    series, template = tagged("parmix v4 series", data), s["template"]
    call = series + u32(number) + u64(opens) + u64(closes) + u32(len(wording)) + wording
    lengths = template["times"]
    moved = {end: lengths[end] - lengths["close_ms"] + closes for end in ("close_ms", "cutoff_ms", "latest_cutoff_ms")}
    terms = {field: s[field] for field in ("chair", "least_window_ms", "notice_ms")}
    called = {
        **{field: value for field, value in template.items() if field != "description"},
        **words,
        "nonce": tagged("parmix v4 call", call).hex(),
        "series": {"id": series.hex(), "number": number, **terms},
        "servers": m["servers"],
        "witnesses": m["witnesses"],
        "form": {**template["form"], "questions": m["form"]["questions"]},
        "times": {**lengths, **moved, "deal_by_ms": 0, "open_ms": opens},
    }
    require(called == m, "the round differs from it in more than its wording and times")


def _is_crowded(template: Manifest) -> bool:
    """Whether each track that can be decrypted, and is secret, must hold over two fifths of those who may vote in it."""
    entitled, blocs = template.entitled(), template.weighting.blocs if template.weighting else []
    crowds = [(template.assumed_known, sum(entitled))]
    crowds += [(bloc.assumed_known, sum(entitled[c] for c in bloc.constituencies)) for bloc in blocs if not bloc.open]
    if template.constituencies.are_counted_apart:
        are_open = {bloc.constituencies[0] for bloc in blocs if bloc.open}
        crowds += [(one.assumed_known, entitled[c]) for c, one in enumerate(template.constituencies) if c not in are_open]
    return all(known >= 2 * members // 5 for known, members in crowds)


def _sort(question: Json) -> Json:
    """A question's kind and rule, with the numbers that go with its options as 0."""
    kind, rule = question["kind"], question.get("rule")
    sort: Json = {"kind": kind if kind == "one" else {name: {"max": 0} for name in kind}}
    if rule:
        sort["rule"] = {**rule, "decides": {"seats": 0}} if "seats" in rule["decides"] else rule
    return sort


def _check_terms(s: Json) -> None:
    template = s["template"]
    form, times = template["form"], template["times"]
    parts = form.get("constituencies", [])
    lengths = [s["least_window_ms"], s["notice_ms"], times["tolerance_ms"]]
    require(s["version"] == template["version"], "its version is not its template's")
    require(is_strong(bytes.fromhex(s["chair"])), "the chair's key is not strong")
    require(all(len(span) == 2 and span[0] < span[1] < 2**52 for span in s["hours"]), "its hours are out of order")
    require(LEAST_LENGTH_MS <= min(lengths) and max(*lengths, s["announce_ms"]) < 2**52, "a length is out of range")
    require("reveal_ms" not in times and "early_seal_ms" not in times, "it has an embargo or an early seal")
    require(not any(part.get("questions") for part in [form, *parts]), "it has questions of its own")
    require(not template.keys() & {"series", "follows", "chair"}, "it follows a round or a series, or has a chair")


def _smallest_round(template: Json, m: Json) -> Manifest:
    """The template must be valid with one question. It borrows the round's box keys, as any would do."""
    require(len(template["servers"]) == len(m["servers"]), "it has other servers")
    servers = [{**node, "box_key": own["box_key"]} for node, own in zip(template["servers"], m["servers"], strict=True)]
    form = {**template["form"], "questions": [{"title": template["title"], "options": ["Yes", "No"], "kind": "one"}]}
    return Manifest(one_form({**template, "servers": servers, "form": form}))
