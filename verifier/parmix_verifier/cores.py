"""Work on every core."""

import os
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import active_children, get_context

_work = None


def cores():
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()


def _run(number):
    function, items = _work
    return function(items[number])


def on_every_core(function, items, progress):
    """The list of `function(item)`. If some raise, the error is that of the earliest item.

    Workers are forked, so they share the board with this process, and nothing large is sent to them.
    """
    global _work
    if not items:
        return []
    _work = (function, items)
    pool = ProcessPoolExecutor(min(cores(), len(items)), mp_context=get_context("fork"))
    try:
        results = []
        progress(f"0 of {len(items)}")
        for result in pool.map(_run, range(len(items))):
            results.append(result)
            progress(f"{len(results)} of {len(items)}")
        return results
    except (OSError, RuntimeError):
        # If the machine runs out of processes or threads, the pool abandons the workers that it had started, and
        # Python would wait for them at its exit for ever.
        for worker in active_children():
            worker.kill()
            worker.join()
        raise
    finally:
        pool.shutdown(cancel_futures=True)
