"""Runs the project's tests as one graph of jobs. `tests/run --help` says how to use it.

`stages` and `cases` say what there is to run, `queue` decides what starts next, `launch` runs it, `costs` knows what each
job takes, `passes` knows what may be skipped, and `report` says how it went.
"""
