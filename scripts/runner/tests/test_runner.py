import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from runner import cases, costs, passes, report
from runner.graph import Graph
from runner.job import ROOT, Job, Stage
from runner.main import choose
from runner.queue import Queue
from runner.stages import all_stages, ran_one_test


def job(name, cores, seconds=60, is_timed=True, stage="stage", **more):
    return Job(name, [], cores, is_timed, seconds, stage=stage, **more)


def started(queue):
    return [job.name for job in iter(queue.start_next, None)]


class Queueing(unittest.TestCase):
    def test_the_longest_start_first_until_their_fractions_fill_the_cores(self):
        queue = Queue(range(2))
        queue.add([job(str(seconds), 0.5, seconds) for seconds in (10, 50, 20, 40, 30)], max_at_once=9)
        self.assertEqual(started(queue), ["50", "40", "30", "20"])
        queue.end(next(iter(queue.running)))
        self.assertEqual(started(queue), ["10"])

    def test_a_job_that_wants_more_cores_than_there_are_runs_alone_and_is_not_passed(self):
        queue = Queue(range(2))
        queue.add([job("first", 1, 90), job("large", 8, 60), job("small", 1, 30)], max_at_once=9)
        for name in "first", "large", "small":
            self.assertEqual(started(queue), [name])
            queue.end(next(iter(queue.running)))

    def test_jobs_that_only_compute_run_beside_timed_ones_unless_the_machine_is_small(self):
        for cores, expected in (8, ["timed", "computing"]), (4, ["timed"]):
            queue = Queue(range(cores))
            queue.add([job("timed", cores, 90), job("computing", cores, is_timed=False)], max_at_once=9)
            self.assertEqual(started(queue), expected)

    def test_timed_jobs_wait_for_the_builds_and_then_have_fewer_others_beside_them(self):
        queue = Queue(range(8))
        computing = [job("computing", 4, is_timed=False) for _ in range(4)]
        queue.add([job("timed", 1, 900), job("preparation", 0, 800), job("build", 4, 1, is_timed=False, fills_disk=True), *computing], 9)
        self.assertEqual(started(queue), ["build", "preparation", "computing", "computing"])
        for ended in list(queue.running):
            queue.end(ended)
        self.assertEqual(started(queue), ["timed", "computing"])

    def test_a_stage_of_many_short_jobs_starts_before_a_longer_job_and_keeps_to_its_limit(self):
        queue = Queue(range(8))
        queue.add([job("long", 1, 100, stage="other")], max_at_once=9)
        queue.add([job("short", 1, 10) for _ in range(50)], max_at_once=2)
        self.assertEqual(started(queue), ["short", "short", "long"])

    def test_jobs_that_see_few_cores_are_spread_over_all(self):
        queue = Queue(range(8))
        queue.add([job(name, 1, visible_cores=4) for name in "ab"], max_at_once=9)
        started(queue)
        self.assertEqual(sorted(queue.running.values()), [[0, 1, 2, 3], [4, 5, 6, 7]])

    def test_a_timed_job_reserves_half_again_what_it_used_and_never_less_than_its_own_figure(self):
        for cpu_s, cores in (40, 3), (1, 0.5):
            self.assertEqual(costs.measured(job("a", 0.5), {"stage/a": costs.Cost(cpu_s, 20)}).cores, cores)


class Running(unittest.TestCase):
    def run_stages(self, *stages, skipped=()):
        with tempfile.TemporaryDirectory() as logs:
            ended = Graph(stages, Path(logs), lambda _: None, lambda stage: stage.name in skipped).run()
        return {progress.stage.name: progress for progress in ended}

    @staticmethod
    def stage(name, *scripts, after=(), **more):
        return Stage(name, lambda: [Job(str(n), ["sh", "-c", script], 0.1, **more) for n, script in enumerate(scripts)], after)

    def test_a_failure_stops_only_the_stages_that_come_after_it(self):
        ended = self.run_stages(
            self.stage("first", "exit 3", "true", "kill -9 $$"), self.stage("second", "true", after=["first"]),
            self.stage("heavy", "false"), self.stage("other", "true", after=["heavy"]), self.stage("empty"), skipped=["heavy"],
        )
        self.assertEqual([name for name, progress in ended.items() if progress.has_failed], ["first", "second", "empty"])
        self.assertEqual([len(progress.outcomes) for progress in ended.values()], [3, 0, 0, 1, 0])
        self.assertEqual(len(ended["first"].failures), 2)

    def test_a_job_that_only_computes_yields_and_so_does_its_session(self):
        [outcome] = self.run_stages(self.stage("idle", "nice; cat /proc/self/autogroup || echo nice 19"))["idle"].outcomes
        self.assertRegex(outcome.output, r"(?s)^19\n.*nice 19\n$")

    def test_a_job_that_hangs_fails(self):
        self.assertTrue(self.run_stages(self.stage("hang", "sleep 600", limit_s=1))["hang"].has_failed)

    def test_the_end_of_the_log_names_a_failure_of_each_kind(self):
        lines = [
            "error[E0308]: mismatched types",
            "Diff in crates/core/src/lib.rs:1:",
            "src/net/line.ts(1,1): error TS2304: Cannot find name",
            "        FAIL [   1.000s] parmix-lab::simulation random_faults",
            "✖ a page test (1ms)",
            "FAIL: test_cutoff (tests.Cutoff)",
            "BROKEN: a round says so",
            "thread main panicked at src/lib.rs:1:1:",
        ]
        ended = self.run_stages(self.stage("many", *(f"echo '{line}'; seq 100; exit 2" for line in lines)))
        end = "\n".join(report.summary(list(ended.values())).splitlines()[-30:])
        for line in lines:
            self.assertIn(line, end)

    def test_the_end_of_the_log_has_the_panic_in_a_nodes_log(self):
        with tempfile.TemporaryDirectory() as kept:
            Path(kept, "n3.log").write_text("T  WARN slow\nthread w panicked at a.rs:1:1:\nno timer\n")
            end = report.summary(list(self.run_stages(self.stage("nodes", f"echo see {kept}; exit 1")).values()))
        self.assertIn("n3.log: T  WARN slow", end)
        self.assertTrue(end.endswith("n3.log: thread w panicked at a.rs:1:1: no timer"), end)

    def test_a_rust_test_that_did_not_run_has_not_passed(self):
        self.assertFalse(ran_one_test(0, "test result: ok. 0 passed")[0])


class Choosing(unittest.TestCase):
    def test_a_part_of_a_stage_brings_what_it_needs_and_never_counts_as_a_pass(self):
        stages, tools = choose(["models/Rejoin."])
        self.assertEqual(([stage.name for stage in stages], tools), (["tools", "models"], ["tlc"]))
        self.assertEqual(len(stages[1].jobs()), len(list(ROOT.glob("models/Rejoin.*.cfg"))))
        self.assertIsNone(stages[1].inputs)

    def test_every_stage_comes_after_stages_that_are_listed_before_it(self):
        listed = set()
        for stage in all_stages([], builds_tests=True):
            self.assertLessEqual(set(stage.after), listed)
            listed.add(stage.name)

    def test_every_case_is_found_once_and_only_an_open_bug_may_break_its_promise(self):
        found = cases.find() + cases.find(timed=True)
        self.assertCountEqual(found, ROOT.glob("tests/**/bug_*.py"))
        self.assertEqual(len({case.stem for case in found}), len(found))
        for case in found:
            is_open = case.parent.relative_to(ROOT).as_posix() in ("tests/known-issues", "tests/known-issues/timed")
            verdicts = [cases.job(case).judge(code, "")[0] for code in (0, cases.BROKEN, 1)]
            self.assertEqual(verdicts, [not is_open, is_open, False])


class Hashing(unittest.TestCase):
    def test_a_changed_a_new_a_renamed_or_a_deleted_input_changes_the_hash_and_no_other_file_does(self):
        with tempfile.TemporaryDirectory() as folder:
            root = Path(folder)
            os.mkdir(root / "in")
            subprocess.run("git init -q && echo 1 >in/a && echo 1 >in/z && git add in", shell=True, cwd=root, check=True)

            def digest_after(script, fact="echo 1"):
                subprocess.run(script, shell=True, cwd=root, check=True)
                return passes.digest_of(["in"], [fact], root)

            self.assertEqual(digest_after("true"), digest_after("touch other in/a"))
            digests = [digest_after(script) for script in ("true", "echo 2 >in/a", "touch in/b", "mv in/b in/c", "rm in/z")]
            self.assertEqual(len({*digests, digest_after("true", fact="echo 2")}), 6)

    def test_a_crate_brings_the_crates_that_it_uses(self):
        self.assertEqual(passes.folders_of("parmix-crypto"), {"crates/crypto", "crates/simd"})
