"""The register of checks. A check takes a rehearsal and yields a sentence for each breach."""

import re

PROMISES = {
    "1": "receipts, refusals and the cutoff",
    "2": "the output is exactly the inputs",
    "3": "one shuffle a slot",
    "4": "faults cost only time",
    "5": "anonymity is measured",
    "6": "no copies, no links",
    "7": "a ballot cast by the close is counted",
    "8": "T servers cannot keep the round from opening",
    "9": "load does not stop intake",
    "T": "constituencies are mixed, pooled and withheld by the rules",
    "O": "the outcomes follow from the ballots",
    "E": "the embargo holds",
    "A": "the answers have a record of their own",
    "C": "changes to the roll do what they say",
    "H": "rounds on one host leave each other alone",
    "S": "nodes tell the truth about the round",
    "D": "the seal and the receipts are not delayed",
    "L": "liars, and only liars, are named",
    "R": "the rehearsal was what it says",
}

# Those of a rehearsal, and those of a round that a federation held with the real commands.
CHECKS, FEDERATED = [], []
# The checks that assume a bound on delay, which an overloaded host does not keep.
TIMED = set()


def check(promise, timed=False, among=CHECKS):
    def register(function):
        among.append((promise, function))
        if timed:
            TIMED.add(function)
        return function

    return register


def panics(log: str) -> list[str]:
    """Each panic's place and message, as one line that is short enough for a report."""
    return [re.sub(r"/\S*/(?=\S+/src/)", "", " ".join(lines.split())) for lines in re.findall(r"panicked.*\n?.*", log)]


def everywhere(promise):
    """Registers a check that needs only the record and the ballots, for rehearsals and federations alike."""
    return lambda function: check(promise)(check(promise, among=FEDERATED)(function))
