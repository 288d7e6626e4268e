"""Every stage of `make test` and `make soak`."""

import json
import math
import os
import re
from dataclasses import replace
from pathlib import Path

from . import cases
from .job import CORES, MAX_VISIBLE_CORES, ROOT, TARGET, Inputs, Job, Stage
from .launch import ISOLATED, ONLINE, YIELDING, is_allowed
from .passes import output_of

# A test's own waits have deadlines. This one ends a test that hangs anywhere else.
LIMIT_S = 1800
NEXTEST = "cargo nextest run --workspace --locked --profile".split()
# The tests of the profile `logic` that wait for no clock and no socket.
PROOFS = "binary(bounds)"
SIMULATIONS = "binary(simulation) | (package(parmix-board) & test(/^simulation::/))"
ARITHMETIC = " | ".join(f"package(parmix-{crate})" for crate in "crypto simd protocol core stv conformance".split())
# These have eleven nodes, and clients who must be on time.
PLAYS_A_WORKLOAD = re.compile(r"rehearsals::(?!attacks::)")
# These need a blob that only one honest server has fetched. On a crowded host there may be none, which fails them.
NEEDS_A_LOST_BLOB = re.compile(r"rehearsals::remixes::.*(cost_only_a_remix|costs_a_remix|prevent_no_remix)")
BROWSERS = ["node", "chromium", "firefox"]
BROWSER_VERSIONS = [
    "for browser in $CHROMIUM chromium chromium-browser google-chrome $FIREFOX firefox-esr firefox; do $browser --version || true; done",
    "node --version",
]
SIMULATED = Inputs(["parmix-lab", "parmix-board"], facts=["nproc", "env | grep -E '^(PARMIX|BOARD)_' | sort"])
SOAK = ["seeds", "new-cases", "corpus", "cases"]
# These only prepare for others.
PREPARATIONS = ["tools", "build", "old-releases", "packages", "release-build"]


def part(share: float) -> int:
    """That share of the cores."""
    return math.ceil(CORES * share)


def make(*targets: str, share: float = 0, seconds: float = 60, is_timed: bool = False) -> list[Job]:
    """A job for each target. With no `share` of the cores, each has one core."""
    cores = max(part(share), 1)
    settings = {"CARGO_BUILD_JOBS": str(cores), "NEXTEST_TEST_THREADS": str(cores)}
    names = targets if len(targets) > 1 else [""]
    return [
        Job(name, ["make", "--no-print-directory", "--keep-going", target], cores, is_timed, seconds, environment=settings)
        for name, target in zip(names, targets, strict=True)
    ]


def compiling(target: str, share: float, seconds: float) -> list[Job]:
    """As `make`, for a target that builds crates of its own. Its files are written out before it ends."""
    [job] = make(target, share=share, seconds=seconds)
    return [replace(job, command=["sh", "-ec", f'"$@"; sync --file-system {TARGET}', "sh", *job.command], fills_disk=True)]


def nextest(name: str, profile: str, tests: str, share: float, seconds: float, is_timed: bool = False) -> Job:
    command = [*NEXTEST, profile, "--filterset", tests, "--test-threads", str(part(share))]
    return Job(name, command, part(share), is_timed, seconds, visible_cores=max(part(share), 2) if is_timed else None)


def ran_one_test(code: int, output: str) -> tuple[bool, str]:
    has_passed = code == 0 and "test result: ok. 1 passed" in output
    return has_passed, "passes" if has_passed else f"FAILS with exit code {code}"


def rust_tests(profile: str, cores: float) -> list[Job]:
    """A job for each test of one of nextest's profiles."""
    listed = output_of(f"cargo nextest list --workspace --locked --profile {profile} --message-format json")
    # The runner decides how many clusters run at once.
    settings = {"PARMIX_IS_BUILT": "1", "PARMIX_CLUSTERS": str(CORES)}
    jobs = []
    for suite in json.loads(listed)["rust-suites"].values():
        for name, test in suite["testcases"].items():
            if test["filter-match"]["status"] == "matches":
                command = [suite["binary-path"], "--exact", name, "--nocapture"]
                jobs.append(Job(f"{suite['binary-name']}::{name}", command, cores, folder=Path(suite["cwd"]), environment=settings, judge=ran_one_test))
    return jobs


def clusters() -> list[Job]:
    jobs = []
    for job in rust_tests("clusters", cores=1.5):
        job = replace(job, is_timed=True, seconds=12, visible_cores=MAX_VISIBLE_CORES, limit_s=LIMIT_S)
        if PLAYS_A_WORKLOAD.match(job.name):
            job = replace(job, cores=5 if NEEDS_A_LOST_BLOB.match(job.name) else 2, seconds=35)
        jobs.append(job)
    return jobs


def logic() -> list[Job]:
    return [
        nextest("arithmetic", "logic", f"({ARITHMETIC}) - {PROOFS}", share=0.25, seconds=200),
        nextest("others", "logic", f"not ({SIMULATIONS} | {ARITHMETIC} | {PROOFS})", share=0.125, seconds=300, is_timed=True),
        Job("documentation", f"cargo test --workspace --locked --doc -- --test-threads {part(0.125)}".split(), part(0.125)),
    ]


def node_tests(*files: Path) -> list[str | Path]:
    return ["node_modules/.bin/tsx", "--test", "--test-reporter", "spec", *files]


def browser_tests(folder: str) -> list[Job]:
    """A job for each file. Ports are reserved too, so they also run where no namespaces can be made."""
    is_isolated = is_allowed(*ISOLATED, *ONLINE)
    return [
        Job(
            file.name.removesuffix(".test.ts"), [*(ONLINE if is_isolated else []), *node_tests(file)], cores=2, is_timed=True, limit_s=LIMIT_S,
            is_isolated=is_isolated, visible_cores=MAX_VISIBLE_CORES, folder=ROOT / "web",
        )
        for file in sorted(ROOT.glob(f"web/test/{folder}/*.test.ts"))
    ]


def web_logic() -> list[Job]:
    units = node_tests(*sorted(ROOT.glob("web/test/unit/*.test.ts")))
    return [
        Job("lint", ["npm", "run", "lint"], cores=2, folder=ROOT / "web"),
        Job("units", units, cores=3, is_timed=True, visible_cores=4, folder=ROOT / "web"),
    ]


def corpus(every: int) -> Job:
    """The audit page on every so many records of the corpus. It starts a browser for every three cores that it sees."""
    settings = {"EVERY": str(every)}
    return Job("", ["npm", "run", "test:corpus"], part(0.25), seconds=400, visible_cores=part(0.5), folder=ROOT / "web", environment=settings)


def corpus_stage(name: str, every: int) -> Stage:
    inputs = Inputs(["parmix-conformance"], ["web"], [*BROWSER_VERSIONS, f"echo {every}"])
    return Stage(name, lambda: [corpus(every)], ["build", "packages"], BROWSERS, inputs=inputs)


def python_tests(project: str, timed: re.Pattern[str]) -> list[Job]:
    """A job for each file. Those that play rehearsals play one at a time for every four cores that they see."""
    jobs = []
    for file in sorted(ROOT.glob(f"{project}/tests/test_*.py")):
        is_timed = bool(timed.search(file.read_text()))
        command = ["./python", "-m", "unittest", f"tests.{file.stem}"]
        jobs.append(Job(file.stem, command, 2, is_timed, 240 if is_timed else 60, visible_cores=8 if is_timed else None, folder=ROOT / project))
    return jobs


def models() -> list[Job]:
    return [Job(model.stem, ["models/check", model], cores=2, seconds=60) for model in sorted(ROOT.glob("models/*.cfg"))]


def old_releases() -> list[Job]:
    def build(version: str) -> Job:
        program = os.path.join(os.environ.get("CARGO_TARGET_DIR", "target"), f"tools/parmix-{version}/parmix")
        job = preparation(f"make --no-print-directory {program}", version)
        # They fill the gaps in the build of the tests, which takes longer.
        return replace(job, command=[*YIELDING, "7", *job.command])

    return [build("0.3.0"), build("0.5.0")]


def preparation(command: str, name: str = "") -> Job:
    """The timed tests wait for these, so they start at once and at full priority, and reserve nothing."""
    return Job(name, ["sh", "-ec", command], cores=0, is_timed=True, seconds=3600)


def all_stages(tools: list[str], builds_tests: bool) -> list[Stage]:
    """`tools` are those that the chosen stages need, and `builds_tests` says whether one of them needs Rust's tests."""
    # The build's files are written out before any node has to wait for the disk.
    build = f"make --no-print-directory {'built-tests' if builds_tests else ''} bins; sync --file-system {TARGET}"
    packages = "make --no-print-directory web/node_modules/.package-lock.json; cd web; npm run schema"
    every = os.environ.get("EVERY")
    built, upgrades = ["tools", "build"], ["tools", "build", "old-releases"]
    return [
        Stage("tools", lambda: [preparation(install_command(tools))]),
        Stage("build", lambda: [preparation(build)]),
        Stage("old-releases", old_releases),
        Stage("packages", lambda: [preparation(packages)], ["tools"], ["node"]),
        Stage("lint", lambda: compiling("lint", share=0.25, seconds=200), ["tools"], ["lints"]),
        Stage("structure", lambda: make("structure", "licences"), ["tools"], ["deny", "node"]),
        Stage("release-build", lambda: compiling("release", share=0.5, seconds=600)),
        Stage("release", lambda: make("test-release"), [*built, "release-build"], ["debhelper"]),
        Stage("wasm", lambda: compiling("test-wasm", share=0.125, seconds=150), ["tools"], ["wasm"]),
        Stage("models", models, ["tools"], ["tlc"], part(0.25), Inputs(paths=["models"])),
        Stage("taint", lambda: compiling("test-taint", share=0.125, seconds=200), ["tools"], ["valgrind"],
              inputs=Inputs(["parmix-crypto"], facts=["valgrind --version"])),
        Stage("backends", lambda: compiling("test-backends", share=0.25, seconds=200), built, ["nextest"],
              inputs=Inputs(["parmix-crypto", "parmix-simd"])),
        Stage("z3", lambda: [nextest("", "logic", PROOFS, share=0.125, seconds=200)], built, ["nextest", "z3"],
              inputs=Inputs(["parmix-simd"], facts=["z3 --version"])),
        Stage("simulations", lambda: [nextest("", "logic", SIMULATIONS, share=0.5, seconds=600)], built, ["nextest"], inputs=SIMULATED),
        Stage("logic", logic, upgrades, ["nextest", "curl", "exim"]),
        Stage("clusters", clusters, upgrades,
              ["nextest", "curl", "nginx", "pebble", "exim"], part(0.375)),
        Stage("verifier", lambda: python_tests("verifier", re.compile("parmix-lab")), upgrades, max_at_once=part(0.125)),
        Stage("promises", lambda: python_tests("checker", re.compile("PARMIX")), upgrades, max_at_once=part(0.0625)),
        Stage("web", web_logic, ["build", "packages"]),
        Stage("browsers", lambda: browser_tests("browser"), [*upgrades, "packages"], [*BROWSERS, "namespaces"], part(0.125)),
        Stage("console", lambda: browser_tests("console"), [*upgrades, "packages"], [*BROWSERS, "nginx", "namespaces"], part(0.0625)),
        corpus_stage("audit", int(every or 8)),
        # All of the corpus takes half an hour of CPU, so a small machine takes a share.
        corpus_stage("corpus", int(every or math.ceil(16 / CORES))),
        # Each starts a thread for every core, and plays more seeds on more cores.
        Stage("seeds", lambda: [replace(job, limit_s=LIMIT_S) for job in rust_tests("soak", part(0.5))], built, ["nextest"], 1, SIMULATED),
        Stage("new-cases", lambda: make("test-new-cases", share=0.125), built, ["nextest"]),
        Stage("cases", lambda: [cases.job(case) for case in cases.find()], upgrades,
              "curl nginx namespaces bindfs strace nftables exim chromium playwright verifier".split()),
    ]


def install_command(tools: list[str]) -> str:
    """One at a time, since apt is. Only Debian 12 has the toolchain for WebAssembly, and its stage can do without."""
    return "; ".join([f"scripts/install.sh {tool}" + " || true" * (tool == "wasm") for tool in tools] or ["true"])
