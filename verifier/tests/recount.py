"""Counts the elections that `crates/stv/tests/rulebook/agreement.rs` sends, one a line, and fails at the first with other winners."""

import json
import sys

from parmix_verifier.rules import Rule
from parmix_verifier.winners import winners

if __name__ == "__main__":
    for line in sys.stdin:
        rule, rankings, withdrawn, lot, expected = json.loads(line)
        counted = sorted(winners(Rule(rule, "ranked", len(lot)), rankings, withdrawn, lot))
        if counted != expected:
            sys.exit(f"the second verifier elects {counted} in {line}")
