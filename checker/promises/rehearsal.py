"""A workload and what its rehearsal left, as docs/rehearsal.md defines them."""

import base64
import json
from collections import defaultdict
from functools import cached_property
from math import inf

from .board import Invalid, Record, quorum, read_receipt, tagged
from .census import electors_of
from .outages import Outages
from .waiting import bases

DOCUMENTED_TOLERANCE_MS, DOCUMENTED_CLOSING_S = 1000, 10


def lines(path):
    with open(path, "rb") as file:
        yield from map(json.loads, file)


def optional_lines(path):
    return list(lines(path)) if path.exists() else []


def write_lines(path, values):
    path.write_text("".join(json.dumps(value) + "\n" for value in values))


def is_good(request):
    return request["do"] in ("submit", "garbage", "proxy")


def moments_of(settings):
    """The moments that a workload fixes beforehand, from the opening."""
    close_ms = round(1000 * settings["window_s"])
    return {"open": 0, "close": close_ms, "cutoff": close_ms + round(1000 * settings.get("closing_s", DOCUMENTED_CLOSING_S))}


def keeps_witness_rule(settings, witnesses):
    nodes = settings["servers"] + witnesses
    return settings.get("strict_secrecy") or 2 * quorum(nodes) - nodes >= settings["tolerate"] + witnesses


def witnesses_of(settings):
    """By default, as many as bring the board to 3T+2, or as the witness rule allows."""
    wanted = max(0, 3 * settings["tolerate"] + 2 - settings["servers"])
    allowed = (count for count in range(wanted + 1) if keeps_witness_rule(settings, count))
    return settings.get("witnesses", max(allowed, default=wanted))


class Rehearsal:
    def __init__(self, workload, out, beside=False):
        """With `beside`, this is the second round of that rehearsal. The faults and the logs are the first's."""
        self.plan, logs = optional_lines(workload / "faults.jsonl"), out / "logs"
        self.faults_moments = moments_of(json.loads((workload / "round.json").read_bytes()))
        other = out if beside else out / "beside"
        self.other_manifest = (other / "manifest.json").read_bytes() if other.exists() else None
        if beside:
            workload, out = workload / "beside", out / "beside"
        self.round = json.loads((workload / "round.json").read_bytes())
        self.requests = {line["id"]: line for line in lines(workload / "clients.jsonl")}
        self._shared = {}
        self.history = [self._with_receipt(line) for line in lines(out / "history.jsonl")]
        self.inputs, self.outputs, self.shuffles = (
            list(lines(out / f"{name}.jsonl")) for name in ("inputs", "output", "shuffles")
        )
        self.events = optional_lines(out / "logs/events.jsonl")
        self.served = optional_lines(out / "served.jsonl")
        self.statuses = optional_lines(out / "statuses.jsonl")
        self.commands = optional_lines(out / "operators.jsonl")
        self.had_auditor = (out / "logs/auditor.log").exists()
        self.logs = {int(log.stem[5:]): self._own_lines(log) for log in logs.glob("node-*.log")}
        self.anonymity = json.loads((out / "anonymity.json").read_bytes())
        self.summary = json.loads((out / "summary.json").read_bytes())
        self.record = None if self.summary["outcome"] == "waiting" else Record(out / "record")
        self.manifest = self.record.manifest if self.record else json.loads((out / "manifest.json").read_bytes())
        has_answers = self.record and (out / "answers/result.json").exists()
        self.answers = Record(out / "answers", short=True) if has_answers else None

        self.tolerate = self.round["tolerate"]
        self.has_browsers = self.round.get("clients") == "browsers"
        self.nodes = self.round["servers"] + witnesses_of(self.round)
        # The manifest's close and cutoff, and the cutoff at the seal. Like all times here, they count from the opening.
        _, self.window_ms, self.first_cutoff_ms = moments_of(self.round).values()
        self.closing_ms = self.first_cutoff_ms - self.window_ms
        extensions = self.record.extensions if self.record else []
        self.extended_to_ms = [it.cutoff_ms - self.record.manifest["times"]["open_ms"] for it in extensions]
        self.cutoff_ms = max([self.first_cutoff_ms, *self.extended_to_ms])
        # How many servers must confirm a mix before it is decrypted.
        self.confirmers = (self.round["servers"] + self.tolerate) // 2 + 1 if self.round.get("strict_secrecy") else 0

    def _own_lines(self, log):
        text = log.read_text(errors="replace")
        if not self.other_manifest:
            return text
        other = f"round{{id={tagged('manifest', self.other_manifest).hex()[:12]}}}"
        return "\n".join(line for line in text.splitlines() if other not in line)

    def _with_receipt(self, line):
        if line.get("receipt"):
            try:
                receipt = read_receipt(base64.b64decode(line["receipt"]))
                # Thousands of receipts have the same certificate, so keep one copy of it.
                line["receipt"] = receipt._replace(finality=self._shared.setdefault(receipt.finality, receipt.finality))
            except Invalid as flaw:
                line["receipt"] = flaw
        return line

    def origin(self, line):
        """The request that made the bytes of this line of the history."""
        request = self.requests[line["id"]]
        while request["do"] == "resend":
            request = self.requests[request["of"]]
        return request

    def due_ms(self, line):
        """When the request of this line of the history was to be sent."""
        request = self.requests[line["id"]]
        is_put_off = request["at_ms"] > self.window_ms and not request.get("exact")
        return request["at_ms"] + (self.closing_ms if is_put_off else 0)

    @property
    def close_ms(self):
        """A period before the final cutoff. After waiting, that is later than the close that members were told."""
        return self.cutoff_ms - self.closing_ms

    @property
    def bases(self):
        return bases(self.first_cutoff_ms, self.extended_to_ms)

    @property
    def base_close_ms(self):
        """The close that members were told, which waiting does not move."""
        return self.bases[-1] - self.closing_ms

    @property
    def allowance_ms(self):
        return round(1000 * self.round.get("auto_extend_s", 0))

    @property
    def top_ms(self):
        """The servers could not have waited past this."""
        return max(self.cutoff_ms, self.bases[-1] + self.allowance_ms - 1)

    @property
    def sealed_ms(self):
        seal_s = self.summary.get("close_to_seal_s")
        return inf if seal_s is None else self.window_ms + 1000 * seal_s

    @property
    def published(self):
        return self.summary["outcome"] == "published"

    @cached_property
    def made_by(self):
        return {line["submission"]: self.origin(line) for line in self.history}

    @cached_property
    def first_sent_ms(self):
        latest_first = sorted(self.history, key=lambda line: -line["sent_ms"])
        return {line["submission"]: line["sent_ms"] for line in latest_first}

    @cached_property
    def counted(self):
        """The batch of each input, by its digest."""
        return {line["submission"]: line["batch"] for line in self.inputs}

    @cached_property
    def ballots(self):
        """The good requests that were counted, by their digests."""
        known = ((digest, self.made_by.get(digest)) for digest in self.counted)
        return {digest: request for digest, request in known if request and is_good(request)}

    @cached_property
    def cast(self):
        """By constituency: every receipted ballot, and those without an answer if and only if they are on the board."""
        receipted = {line["submission"] for line in self.history if line["outcome"] == "receipt"}
        cast = defaultdict(list)
        for digest in receipted | self.ballots.keys():
            request = self.made_by[digest]
            cast[self.record.census.home(request.get("member", 0))].append(request)
        return cast

    def electorate(self, constituency):
        return len(constituency.slots if self.electors is None else self.electors.intersection(constituency.slots))

    @cached_property
    def electors(self) -> set[int] | None:
        return electors_of(self.round)

    @cached_property
    def input_lines(self):
        return {line["submission"]: line for line in self.inputs}

    @cached_property
    def outputs_by_track(self):
        found = defaultdict(list)
        for line in self.outputs:
            found[line.get("track", "ballots"), tuple(line.get("constituencies", [0]))].append(line)
        return found

    @property
    def has_too_few(self):
        return len(self.inputs) < self.round.get("min_inputs", 1) or bool(self.record and self.record.census.has_too_few)

    @cached_property
    def input_of(self):
        return {request["member"]: digest for digest, request in self.ballots.items()}

    @cached_property
    def lies(self):
        """For each dishonest server, its lies and the moment from which it tells each."""
        lies = defaultdict(dict)
        for line in self.plan:
            if line["do"] == "misbehave":
                lies[line["server"]][line["as"]] = line.get("from")
        return dict(lies)

    @cached_property
    def floods(self):
        """When each flood began and ended."""
        struck = (it for it in self.summary["faults"] if it["do"] == "flood" and it["applied_ms"] is not None)
        return [(it["applied_ms"], it["applied_ms"] + it.get("for_ms", inf)) for it in struck]

    def is_flooded(self, start, end):
        return any(first < end and start < last for first, last in self.floods)

    @cached_property
    def outages(self):
        faults = self.summary["faults"] + [line for line in self.commands if line["do"] == "kill"]
        board = self.nodes, self.tolerate, self.round["servers"], self.confirmers
        return Outages(faults, self.lies, *board, cutoff_ms=self.cutoff_ms)

    @cached_property
    def signers(self):
        """For each header and finality in a receipt, the nodes that signed it, or its flaw."""
        signers = {}
        for line in self.history:
            receipt = line.get("receipt")
            if self.record and isinstance(receipt, tuple) and receipt[1:] not in signers:
                try:
                    signers[receipt[1:]] = self.record.signers(receipt.header, receipt.finality)
                except Invalid as flaw:
                    signers[receipt[1:]] = flaw
        return signers
