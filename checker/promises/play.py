"""Writes a scenario's workload, rehearses it and judges the outcome. Exits with 3 if a promise is broken."""

import argparse
import json
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from . import clients, deadlines, federated, meetings, mixtures, oddities, operators  # noqa: F401
from .onlooker import watch
from .rehearsal import keeps_witness_rule, witnesses_of, write_lines
from .scenarios import SCENARIOS
from .verdict import BROKEN, judge

ROOT = Path(__file__).resolve().parents[2]


def is_apart(name: str) -> bool:
    """The small scenarios are for the checker's own tests, and one that takes so long is played only by its name."""
    return "small" in name or name.endswith("-minutes")


# Each of these names stands for the scenarios of its module.
GROUPS = {
    group: [name for name, make in SCENARIOS.items() if make.__module__ == module.__name__ and not is_apart(name)]
    for group, module in (("deadlines", deadlines), ("mixtures", mixtures), ("meetings", meetings))
}


def write_workload(folder, name, seed, voters=None, apart=False):
    random = Random(f"{name} {seed}")
    scenario = SCENARIOS[name](random)
    if apart and scenario.round()["questions"] and scenario.round()["comment_bytes"]:
        scenario.settings = scenario.settings | {"comments": "apart"}
    shutil.rmtree(folder, ignore_errors=True)
    write_round(folder, random, scenario, scenario.voters if voters is None else voters)
    if beside := scenario.beside:
        share = 1 if voters is None else voters / scenario.voters
        write_round(folder / "beside", random, beside, round(share * beside.voters))
    return scenario


def write_round(folder, random, scenario, voters):
    settings = {"members": clients.roll_size(voters), **scenario.round()}
    if scenario.divide:
        settings |= scenario.divide(random, settings)
    folder.mkdir(parents=True, exist_ok=True)
    requests = clients.requests(random, settings, voters, scenario.more_requests)
    if scenario.amend:
        scenario.amend(random, settings, requests)
    if scenario.divide:
        meetings.draw_the_lines(settings, requests)
    (folder / "round.json").write_text(json.dumps(settings) + "\n")
    write_lines(folder / "clients.jsonl", requests)
    write_lines(folder / "faults.jsonl", scenario.faults)


def play(parmix, folder, scenario, flags=(), timed=True):
    """Rehearses `folder/workload` into `folder/out`, and returns the verdict on it."""
    workload, out = folder / "workload", folder / "out"
    shutil.rmtree(out, ignore_errors=True)
    flags = flags if timed else [*flags, "--crowded"]
    with open(folder / "rehearse.log", "w") as log:
        if scenario.wiped_after_result or scenario.operate:
            code = operators.rehearse(parmix, workload, out, flags, log, scenario)
        else:
            if not keeps_witness_rule(scenario.round(), witnesses_of(scenario.round())):
                flags = ["--any-witnesses", *flags]
            command = [parmix.with_name("parmix-lab"), "rehearse", workload, "--out", out, *scenario.flags, *flags]
            command += ["--beside", workload / "beside"] if scenario.beside else []
            follower = parmix if scenario.has_answers_to_follow else None
            with subprocess.Popen(command, stdout=log, stderr=log) as rehearsal, ThreadPoolExecutor() as pool:
                code, *_ = pool.map(partial(watch, rehearsal), [out, out / "beside"], [follower, None])
    complaint = [f"parmix-lab rehearse exited with {code}: {(folder / 'rehearse.log').read_text()[-600:].strip()}"]
    if not (out / "summary.json").exists():
        return False, complaint
    held, report = judge(workload, out, timed)
    # The rehearsal verifies the proofs, so its "no" counts, though its "yes" does not.
    return (False, complaint + report) if code else (held, report)


def play_named(args, name):
    """Plays a scenario, prints its verdict, and returns whether it passed."""
    title = f"{name}{'-apart' * args.apart}-{args.seed}"
    folder = args.out / title
    if plan := federated.PLANS.get(name):
        held, report = federated.play(args.parmix.resolve(), folder, plan, args.seed, args.submissions)
    else:
        scenario = write_workload(folder / "workload", name, args.seed, args.submissions, args.apart)
        held, report = play(args.parmix, folder, scenario, shlex.split(args.flags))
    print("\n   ".join([f"== {title}: {'PASS' if held else f'FAIL, see {folder}'}", *report]), flush=True)
    if held and not args.keep:
        shutil.rmtree(folder)
    return held


def main():
    parser = argparse.ArgumentParser(prog="checker/play", description=__doc__)
    choices = [*SCENARIOS, *federated.PLANS, *GROUPS]
    parser.add_argument("scenarios", nargs="+", choices=choices, metavar="SCENARIO", help=", ".join(choices))
    parser.add_argument("--submissions", type=int, help="how many members vote [default: the scenario's]")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--apart", action="store_true", help="mix comments apart, if the form has both parts")
    parser.add_argument("--jobs", type=int, default=1, help="how many scenarios to play at once")
    parser.add_argument("--parmix", type=Path, default=ROOT / "target/debug/parmix")
    parser.add_argument("--out", type=Path, default=ROOT / "out/promises", help="where failed runs are left")
    parser.add_argument("--keep", action="store_true", help="leave runs that pass, too")
    parser.add_argument("--flags", default="", help="more for `parmix-lab rehearse`, as in --flags='--threads 2'")
    args = parser.parse_args()
    names = [each for name in args.scenarios for each in GROUPS.get(name, [name])]
    with ProcessPoolExecutor(args.jobs) as pool:
        verdicts = list(pool.map(partial(play_named, args), names))
    sys.exit(0 if all(verdicts) else BROKEN)


if __name__ == "__main__":
    main()
