"""What the benchmark scripts share: builds, sets of faults, and the line of CSV for a round."""

import argparse
import json
import subprocess
from pathlib import Path
from statistics import mean

COLUMNS = (
    "case,seed,exit,outcome,inputs,result_s,cpu_s,window_cpu_s,after_cpu_s,rss_mib,record_mib,verify_s,"
    "decompress_us,duplicated,verified_s,auditor_rss_mib,seal_s,too_late,earliest_ms,"
    "p50_ms,p99_ms,max_ms,lag_p99_ms,unknown,mean_cpu_s,max_cpu_s,mean_mib,max_mib,witness_cpu_s,witness_mib,closing_s,more"
)
# Neighbours, so that a client and a batch both meet them one after another.
THREE = (2, 3, 4)


def timed(do, after, at_ms=0, servers=THREE, **more):
    return [{"after": after, "at_ms": at_ms, "server": server, "do": do, **more} for server in servers]


def lying(*lies, servers=THREE):
    return [{"server": server, "do": "misbehave", "as": lie} for server in servers for lie in lies]


# Lines of faults.jsonl; see docs/rehearsal.md. All of them last for good.
FAULTS = {
    "killed-at-close": timed("kill", "close", -900, servers=[2]),
    "paused-at-close": timed("pause", "close", -900),
    "paused": timed("pause", "close", -10_000),
    "cut": timed("cut", "close", -10_000),
    "skewed": timed("skew", "close", -10_000, by_ms=5000),
    "one-way": timed("cut", "close", -10_000, servers=[2, 3], one_way=True) + timed("slow", "close", -10_000, [4]),
    "censors": lying("censor"),
    "liars": lying("censor", "false-attest", "tag", "false-key", servers=[2])
    + lying("false-refuse", "false-attest", "equivocate", "false-accuse", servers=[3])
    + lying("identity", "false-attest", "bad-share", servers=[4]),
    "slow-leaders": lying("slow-leader"),
    "admit-late": lying("admit-late"),
    "last-moment": lying("last-moment"),
    "killed-mid-mix": timed("kill", "step:3"),
    "paused-mid-mix": timed("pause", "step:3"),
    "cut-mid-mix": timed("cut", "step:3"),
    "rationing": lying("ration"),
    "withholding": lying("withhold"),
}

UNKNOWN_TO_VERSION_1 = ("slow-leaders", "admit-late", "last-moment")


class Build:
    """A folder of programs, such as target/release."""

    def __init__(self, folder):
        folder = Path(folder).resolve()
        self.parmix, self.liar, self.lab = (folder / name for name in ("parmix", "parmix-liar", "parmix-lab"))
        # In protocol version 1 the lab's commands were those of `parmix`, and no auditor could follow a round.
        self.is_version_1 = not self.lab.exists()

    def rehearse(self, workload, out, flags, **how):
        flags = [flag for flag in flags.split() if not (self.is_version_1 and flag == "--no-auditor")]
        command = [self.parmix if self.is_version_1 else self.lab, "rehearse", workload, "--out", out, *flags]
        return subprocess.run(command, capture_output=True, text=True, **how)

    def write_workload(self, folder, shape, faults=()):
        subprocess.run([self.lab, "workload", folder, *shape.split()], check=True, capture_output=True)
        with open(folder / "faults.jsonl", "a") as file:
            file.writelines(json.dumps(fault) + "\n" for fault in faults)


def comparing(description, experiments):
    """The arguments of a script that plays experiments on one build, or on two in turn."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("experiments", nargs="+", choices=experiments)
    add("--new", type=Build, default="target/release", metavar="FOLDER", help="the programs to measure")
    add("--old", type=Build, metavar="FOLDER", help="other programs, to compare with")
    add("--runs", type=int, default=3)
    add("-n", type=int, help="so many ballots in every case, for a quick trial")
    return parser


def closing_s(out):
    """The closing period that was played. Before protocol version 4 there is none, whatever the workload says."""
    times = json.loads((out / "manifest.json").read_text())["times"] if (out / "manifest.json").exists() else {}
    return (times["cutoff_ms"] - times["close_ms"]) / 1000 if "close_ms" in times else 0


def from_cutoff(out):
    """The summary, with each `close_to_…` figure counted from the manifest's cutoff, so that all versions compare."""
    summary, period_s = json.loads((out / "summary.json").read_text()), closing_s(out)
    return summary | {key: s - period_s for key, s in summary.items() if key.startswith("close_to_") and s is not None}


def answers(build, out):
    return f"answers_s={from_cutoff(out)['close_to_answers_s']}"


def anonymity(build, out):
    report = json.loads((out / "anonymity.json").read_text())
    return " ".join(f"{key}={value:.6g}" for key, value in report.items() if isinstance(value, (int, float)))


def verify(build, out):
    """The time and memory of `parmix verify` in a process of its own."""
    gnu_time = ["/usr/bin/time", "-f", "wall_s=%e user_s=%U system_s=%S peak_kib=%M exit=%x"]
    done = subprocess.run([*gnu_time, build.parmix, "verify", out / "record"], capture_output=True, text=True)
    return done.stderr.splitlines()[-1]


def verified_s(summary, record):
    """From the cutoff to an outsider's verdict. One who cannot follow fetches the record, and then verifies it."""
    if "close_to_verified_s" in summary or not summary["verify_s"]:
        return summary.get("close_to_verified_s")
    cutoff_s = json.loads((record / "manifest.json").read_text())["times"]["cutoff_ms"] / 1000
    return max(file.stat().st_mtime for file in record.rglob("*")) - cutoff_s + summary["verify_s"]


def too_late(history, close_ms):
    """How many ballots were sent before the close and refused as closed, and how long before it the earliest."""
    with open(history) as lines:
        refused = [json.loads(line) for line in lines if '"reason":"closed"' in line]
    ahead_ms = [(it["submission"], close_ms - it["sent_ms"]) for it in refused if it["sent_ms"] < close_ms]
    return len(dict(ahead_ms)), max((ms for _, ms in ahead_ms), default=None)


def figures(workload, out):
    """The columns from `outcome` to `closing_s`. Add the last to a time from the cutoff to have it from the close."""
    summary, round_ = from_cutoff(out), json.loads((workload / "round.json").read_text())
    servers = summary["nodes"][: round_["servers"]]
    witness = (summary["nodes"][round_["servers"] :] or [{}])[0]
    receipts, lag = summary["receipt_ms"] or {}, summary["send_lag_ms"] or {}
    keys = "outcome inputs close_to_result_s server_cpu_s window_cpu_s after_result_cpu_s peak_rss_mib record_mib"
    keys += " verify_s decompress_us duplicated_shuffles"
    return [
        *(summary[key] for key in keys.split()),
        *(verified_s(summary, out / "record"), summary.get("auditor_rss_mib"), summary.get("close_to_seal_s")),
        *too_late(out / "history.jsonl", round_["window_s"] * 1000),
        *(receipts.get("p50"), receipts.get("p99"), receipts.get("max")),
        *(lag.get("p99"), summary["requests"]["unknown"]),
        *(of(node[key] for node in servers) for key in ("cpu_s", "received_mib") for of in (mean, max)),
        *(witness.get("cpu_s"), witness.get("received_mib"), closing_s(out)),
    ]


def short(value):
    if isinstance(value, float) and value > 1e100:
        return "never"
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    return "" if value is None else str(value).replace(",", " ")
