"""The manifest (3.2)."""

import json
import re
from functools import partial
from typing import Any, NamedTuple

from .ballots import RoundForm
from .board import Committee
from .constituencies import Constituencies, Constituency
from .deal import Setup
from .encoding import utf8
from .errors import Refused, require
from .group import IDENTITY, is_point
from .hashing import tagged
from .signatures import is_strong
from .voters import Voters
from .weighting import Weighting, check_rules
from .wordings import is_languages, is_line, is_prose, is_text

VERSIONS = (3, 4, 5)


class _Optional(NamedTuple):
    shape: object


def _fits(value, shape):
    """A shape is a test, a list of one shape for every item, or the fields of an object in their order."""
    if type(shape) is _Optional:
        return _fits(value, shape.shape)
    if type(shape) is dict:
        return _has_fields(value, shape) and all(_fits(value[field], shape[field]) for field in value)
    if type(shape) is list:
        return type(value) is list and all(_fits(item, shape[0]) for item in value)
    return shape(value)


def _has_fields(value, shape):
    return type(value) is dict and list(value) == [f for f in shape if f in value or type(shape[f]) is not _Optional]


def _either(*shapes):
    return lambda value: any(_fits(value, shape) for shape in shapes)


def _among(*words):
    return lambda value: value in words


def _is_true(value):
    return value is True


def _optional_unless_empty(shape):
    """A field that is left out rather than be `[]` or 0."""
    return _Optional(lambda value: bool(value) and _fits(value, shape))


def _unsigned(bits):
    return lambda value: type(value) is int and 0 <= value < 2**bits


def _hex(value):
    return type(value) is str and re.fullmatch("[0-9a-f]{64}", value) is not None


def _node(box_key):
    return {"name": is_text, "key": _hex, "box_key": box_key, "board": is_text, "blobs": is_text, "url": is_text}


def _shape(languages):
    u16, u32, u64 = _unsigned(16), _unsigned(32), _unsigned(64)
    line, prose = partial(is_line, languages), partial(is_prose, languages)
    share = {"numerator": u32, "denominator": u32}
    motion = {
        "needs": _among("more_than", "at_least"),
        "share": share,
        "of": _among("votes", "ballots", "roll"),
        "college": _Optional(u16),
        "by_head": _Optional(_is_true),
    }
    bloc = {
        "constituencies": [u16],
        "weight": u32,
        "college": _Optional(u16),
        "open": _Optional(_is_true),
        **dict.fromkeys(["assumed_known", "min_inputs"], u32),
    }
    rule = {
        "decides": _either({"motion": motion}, {"seats": u16}),
        "also": _optional_unless_empty([motion]),
        "least_turnout": _Optional(_either({"members": u32}, {"share": share})),
        "method": _Optional(_among("scottish")),
        "reserved": _optional_unless_empty([{"category": line, "seats": u16, "options": [u16]}]),
    }
    question = {
        "title": line,
        "description": _Optional(prose),
        "options": [_either(line, {"title": line, "description": prose})],
        "kind": _either(_among("one"), {"up_to": {"max": u16}}, {"ranked": {"max": u16}}),
        "rule": _Optional(rule),
        "random_order": _Optional(_is_true),
    }
    constituency = {
        "name": line,
        **dict.fromkeys(Constituency._fields, u32),
        "questions": _optional_unless_empty([question]),
    }
    return {
        "version": u32,
        "languages": _Optional(is_languages),
        "title": line,
        "description": _Optional(prose),
        "help": _Optional(prose),
        "nonce": _hex,
        **dict.fromkeys(["register", "line"], _Optional(_hex)),
        "series": _Optional({"id": _hex, "number": u32, "chair": _hex, "least_window_ms": u64, "notice_ms": u64}),
        **dict.fromkeys(["follows", "withdrawals"], _Optional(_hex)),
        "chair": _Optional({"key": _hex, "from_ms": u64, "notice_ms": u64}),
        "electors": _Optional({"who": line, "members": u32, "slots": is_text}),
        "proxies": _Optional({"most_each": u32, "held": [[u32]]}),
        "tolerate": u16,
        "servers": [_node(_hex)],
        "witnesses": [_node(_among(None))],
        "form": {
            "questions": [question],
            "comment_bytes": u16,
            "comments": _among("together", "apart"),
            "constituencies": _optional_unless_empty([constituency]),
            "by_constituency": _Optional(_is_true),
            "weighting": _Optional(
                {"blocs": [bloc], "colleges": _optional_unless_empty([{"name": line, "share": _Optional(share)}])}
            ),
        },
        "members": u32,
        "roll": _hex,
        "issuing": {
            "issuers": [{"name": is_text, "key": _hex}],
            "late_members": u32,
            "reissues": u32,
            "paper": _optional_unless_empty(u32),
        },
        "times": {
            **dict.fromkeys(["deal_by_ms", "open_ms"], u64),
            "early_seal_ms": _optional_unless_empty(u64),
            "close_ms": _optional_unless_empty(u64),
            **dict.fromkeys(["cutoff_ms", "tolerance_ms", "latest_cutoff_ms"], u64),
            **dict.fromkeys(["auto_extend_ms", "reveal_ms"], _Optional(u64)),
        },
        "assumed_known": u32,
        "min_inputs": u32,
        "batches": u16,
        **dict.fromkeys(["batch_rows", "one_batch_rows"], _optional_unless_empty(u32)),
        "min_cell": u32,
        "strict_secrecy": lambda value: type(value) is bool,
    }


def parse_json(data):
    """Strict JSON: UTF-8 with no byte order mark, no repeated field, and no NaN or Infinity."""

    def unrepeated(fields):
        require(len(dict(fields)) == len(fields), "a field is repeated")
        return dict(fields)

    def not_a_number(name):
        raise ValueError(f"{name} is not a number")

    def unsigned(text):
        # Python would read `-0` as the integer 0.
        return float(text) if text.startswith("-") else int(text)

    try:
        return json.loads(utf8(data), object_pairs_hook=unrepeated, parse_constant=not_a_number, parse_int=unsigned)
    except (ValueError, RecursionError) as error:
        raise Refused(f"it is not JSON ({error})") from None


def other_version(data):
    """The version that a manifest claims, if that is not one of `VERSIONS` (4.3)."""
    claim = re.match(rb'\{\n  "version": ([1-9][0-9]{0,9}),', data)
    version = int(claim[1]) if claim and len(data) <= 2**24 else 3
    return version if version not in VERSIONS and version < 2**32 else None


def _parse_manifest(data):
    m = parse_json(data)
    require(type(m) is dict, "it is not an object")
    require(m.get("version") in VERSIONS, "its version is not 3, 4 or 5")
    _check_file("a manifest", m, _shape(m.get("languages")), data)
    return m


def parse_register(data: bytes) -> dict[str, Any]:
    like, u32, u64 = _shape(None), _unsigned(32), _unsigned(64)
    shape = {
        "version": u32,
        "name": is_text,
        **{field: like[field] for field in ("nonce", "tolerate")},
        **dict.fromkeys(["servers", "witnesses"], like["witnesses"]),
        **{field: like[field] for field in ("members", "roll", "issuing")},
        "constituencies": _optional_unless_empty([{"members": u32, "late_members": u32}]),
        "organiser": _hex,
        **dict.fromkeys(["begin_by_ms", "ends_ms"], u64),
        "previous": _Optional(
            {
                **dict.fromkeys(["register", "first"], _hex),
                "handover": _Optional(_hex),
                "number": _optional_unless_empty(_unsigned(16)),
                "changes": _Optional({"digest": _hex, "bytes": u32}),
                "attempts": _optional_unless_empty([_hex]),
            }
        ),
    }
    register: dict[str, Any] = parse_json(data)
    _check_file("a register", register, shape, data)
    return register


def parse_series(data: bytes) -> dict[str, Any]:
    def is_template(value: Any) -> bool:
        like = _shape(value.get("languages") if type(value) is dict else None)
        return bool(_fits(value, {**like, "servers": like["witnesses"]}))

    (question,) = _shape(None)["form"]["questions"]
    shape = {
        "version": _unsigned(32),
        "chair": _hex,
        "hours": [[_unsigned(64)]],
        **dict.fromkeys(["least_window_ms", "notice_ms", "announce_ms"], _unsigned(64)),
        "width": _unsigned(16),
        "most_rounds": _unsigned(32),
        "sorts": [{field: question[field] for field in ("kind", "rule")}],
        "template": is_template,
    }
    series: dict[str, Any] = parse_json(data)
    _check_file("a series", series, shape, data)
    return series


def one_form(value: object) -> bytes:
    return (json.dumps(value, indent=2, ensure_ascii=False) + "\n").encode()


def _check_file(kind: str, m: Any, shape: dict[str, Any], data: bytes) -> None:
    require(_has_fields(m, shape), f"it does not have the fields of {kind}, in order")
    for field, value in m.items():
        require(_fits(value, shape[field]), f"`{field}` does not have its type")
    require(one_form(m) == data, "it is not in its one form")


class Manifest:
    """A valid manifest."""

    def __init__(self, data: bytes) -> None:
        m = self.fields = _parse_manifest(data)
        self.version, self.round = m["version"], tagged("parmix v3 manifest", data)
        self.line = bytes.fromhex(m.get("line", m.get("register", self.round.hex())))  # what changes name
        self.servers, self.tolerate = len(m["servers"]), m["tolerate"]
        self.members, self.roll = m["members"], bytes.fromhex(m["roll"])
        issuing, times = m["issuing"], m["times"]
        self.late_members, self.reissues = issuing["late_members"], issuing["reissues"]
        self.paper = issuing.get("paper", 0)
        self.deal_by, self.open, self.cutoff = times["deal_by_ms"], times["open_ms"], times["cutoff_ms"]
        self.latest_cutoff, self.reveal = times["latest_cutoff_ms"], times.get("reveal_ms")
        self.assumed_known, self.min_inputs = m["assumed_known"], m["min_inputs"]
        self.batches, self.min_cell, self.strict_secrecy = m["batches"], m["min_cell"], m["strict_secrecy"]
        self.batch_rows, self.one_batch_rows = m.get("batch_rows", 0), m.get("one_batch_rows", 0)
        self.early_seal = times.get("early_seal_ms")
        keys = [bytes.fromhex(node["key"]) for node in m["servers"] + m["witnesses"]]
        box_keys = [bytes.fromhex(node["box_key"]) for node in m["servers"]]
        self.issuers = [bytes.fromhex(issuer["key"]) for issuer in issuing["issuers"]]
        self.register, self.series = bytes.fromhex(m["register"]) if "register" in m else None, m.get("series")
        self.close = times.get("close_ms", self.cutoff)
        self.committee = Committee(self.round, keys, self.register)
        self.archivists = len(keys) if self.version >= 5 else len(m["servers"])

        if self.register:
            require(self.version >= 4, "version 3 has no register")
        else:
            require(not m.keys() & {"line", "series", "follows", "withdrawals"}, "one of its fields needs a register")
        require(self.servers >= 2 * self.tolerate + 1, "it has fewer than 2T + 1 servers")
        require(len(keys) <= 128, "it has more than 128 nodes")
        require(2 * self.committee.quorum - len(keys) > self.tolerate, "two quorums need not share an honest node")
        require(len(self.issuers) in (1, 2), "it does not have one or two issuers")
        require(all(map(is_strong, keys + self.issuers)), "the key of a node or an issuer is not strong")
        require(all(is_point(key) and key != IDENTITY for key in box_keys), "a box key is no point, or the identity")
        every_key = keys + box_keys + self.issuers
        require(len(set(every_key)) == len(every_key), "a key occurs twice")
        require(self.members + self.late_members < 2**32, "it has too many slots")
        self.form = RoundForm(m["form"])
        in_order = self.deal_by <= self.open < self.cutoff <= self.latest_cutoff < 2**52
        require(in_order, "its deadlines are out of order")
        if self.version == 3:
            require("close_ms" not in times, "version 3 has no `close_ms`")
            require(not self.batch_rows and not self.one_batch_rows, "version 3 has no limits on a batch's rows")
            parts = [m["form"], *m["form"].get("constituencies", [])]
            rules = [question.get("rule", {}) for part in parts for question in part.get("questions", [])]
            require(not any(rule.keys() & {"method", "reserved"} for rule in rules), "version 3 has no such rule")
        else:
            require("close_ms" in times and self.open <= times["close_ms"] < self.cutoff, "its close is out of order")
        if self.early_seal is not None:
            require(self.open < self.early_seal < times.get("close_ms", 0), "its early seal is out of order")
        require(times["tolerance_ms"] <= 60_000, "its tolerance is above a minute")
        longest = min(3_600_000 if self.version < 5 else 7_200_000, self.latest_cutoff - self.cutoff)
        if "auto_extend_ms" in times:
            require(1 <= times["auto_extend_ms"] <= longest, "its `auto_extend_ms` is out of range")
        if self.reveal is not None:
            require(0 < self.reveal - self.cutoff <= 7_776_000_000, "its `reveal_ms` is out of range")
        require(self.min_inputs > self.assumed_known, "`min_inputs` is not above `assumed_known`")
        require(1 <= self.batches <= 512 and self.min_cell >= 1, "`batches` or `min_cell` is out of range")
        whole = Constituency(self.members, self.late_members, self.assumed_known, self.min_inputs)
        self.constituencies = Constituencies(m["form"], whole)
        self._read_rule_book(m)

        self.setup = Setup(self.round, self.tolerate, self.form.width, tuple(box_keys))

    def _read_rule_book(self, m: dict[str, Any]) -> None:
        """Part 6."""
        form, times = m["form"], m["times"]
        slots = [one.members + one.late_members for one in self.constituencies if self.constituencies.are_listed]
        self.weighting = Weighting(form["weighting"], slots) if "weighting" in form else None
        self.voters = Voters(m, self.members + self.late_members)
        common = [one.rule for one in self.form.common.form.questions if one.rule]
        local = [one.rule for columns in self.form.local.values() for one in columns.form.questions if one.rule]
        check_rules(common, self.weighting)
        check_rules(local, None)
        of_register = m.keys() & {"chair", "electors", "proxies"}
        is_new = of_register or self.weighting or any(len(rule.motions) > 1 for rule in common + local)
        require(self.version >= 5 or not is_new, "one of its fields needs version 5")
        require(self.register or not of_register, "one of its fields needs a register")

        # The key that can close it, its earliest close, and its least window.
        self.chair = (self.series["chair"], self.open, self.series["least_window_ms"]) if self.series else None
        if chair := m.get("chair"):
            require(not self.series and not self.reveal, "it has a chair beside a series or an embargo")
            require(is_strong(bytes.fromhex(chair["key"])), "the chair's key is not strong")
            is_between = max(self.open, self.early_seal or 0) < chair["from_ms"] < self.close
            has_lengths = 1000 <= chair["notice_ms"] < 2**52 and times["tolerance_ms"] >= 1000
            require(is_between and has_lengths, "the chair's times are out of range")
            self.chair = chair["key"], chair["from_ms"], (chair["from_ms"] - self.open) // 2

    def entitled(self) -> list[int]:
        """How many may vote in each constituency, before any change."""
        on_roll, late = self.constituencies.electors_among(self.voters)
        return [a + b for a, b in zip(on_roll, late, strict=True)] if self.voters.has_own else on_roll
