"""The tracks that the manifest and the seal give (3.8)."""

from dataclasses import dataclass

from .ballots import KINDS, Columns
from .encoding import u16, u32
from .layout import Layout, want


class Turnout:
    """For each constituency, its inputs, and its count, which leaves out those of late slots and those by proxy."""

    def __init__(self, constituencies):
        self.constituencies = constituencies
        self.inputs, self.counts = [0] * len(constituencies), [0] * len(constituencies)
        self.by_proxy = [0] * len(constituencies)

    def add(self, constituency, is_late, is_by_proxy=False):
        self.inputs[constituency] += 1
        self.counts[constituency] += not is_late and not is_by_proxy
        self.by_proxy[constituency] += is_by_proxy

    def is_short(self, constituency):
        return self.counts[constituency] < self.constituencies[constituency].min_inputs


@dataclass(frozen=True, eq=False)
class Track:
    columns: Columns
    constituencies: list
    layout: Layout
    first_batch: int  # in attempt 0

    @property
    def kind(self):
        return self.columns.kind

    @property
    def form(self):
        return self.columns.form

    def tag(self, attempt):
        return bytes([KINDS.index(self.kind)]) + u16(self.constituencies[0]) + u32(attempt)


def pool_of(turnout, among=None):
    """The pool in ascending order, or None if not even all constituencies give the crowd that it needs."""
    every = turnout.constituencies
    crowds = [max(0, count - one.assumed_known) for count, one in zip(turnout.counts, every, strict=True)]
    needs = [one.min_inputs - one.assumed_known for one in every]
    among = among or range(len(every))
    pool = [c for c in among if turnout.is_short(c)]
    outside = sorted((-turnout.counts[c], c) for c in among if not turnout.is_short(c))
    floor = 0
    if any(turnout.inputs[c] for c in pool):
        floor = 2 * sum(turnout.inputs) // 5 + max(needs[c] for c in pool)

    def lacks_crowd():
        return sum(crowds[c] for c in pool) < max((needs[c] for c in pool), default=0)

    while outside and (lacks_crowd() or sum(turnout.counts[c] for c in pool) < floor):
        pool.append(outside.pop(0)[1])
    return None if lacks_crowd() else sorted(pool)


def _common_groups(manifest, turnout):
    """The constituencies of each common track, or None if some cannot be hidden."""

    def divided(every, pool):
        if not manifest.constituencies.are_counted_apart:
            return [every]
        return [[c] for c in every if c not in pool] + ([pool] if pool else [])

    if not manifest.weighting:
        pool = pool_of(turnout)
        return None if pool is None else sorted(divided(list(range(len(manifest.constituencies))), pool))
    groups = []
    for bloc in manifest.weighting.blocs:
        own = bloc.constituencies
        if not any(turnout.inputs[c] for c in own):
            continue
        if not bloc.open and sum(turnout.counts[c] for c in own) < bloc.min_inputs:
            return None
        pool = pool_of(turnout, own)
        groups += divided(own, own if pool is None else pool)
    return sorted(groups)


def tracks_of(manifest, turnout, fixed_batches=()):
    """The tracks in order, or None if there are too few inputs. An early seal has fixed the batches of some kinds."""
    form, every, groups = manifest.form, list(range(len(manifest.constituencies))), _common_groups(manifest, turnout)
    if groups is None or sum(turnout.counts) < manifest.min_inputs:
        return None
    planned = [(form.common, group) for group in groups]
    planned += [(columns, [c]) for c, columns in form.local.items() if not turnout.is_short(c)]
    if form.comments:
        planned.append((form.comments, every))

    tracks, first_batch = [], 0
    for columns, constituencies in planned:
        tracks.append(Track(columns, constituencies, _layout(manifest, turnout, constituencies), first_batch))
        if columns.kind in fixed_batches:
            tracks[-1].layout.batches = fixed_batches[columns.kind]
        first_batch += tracks[-1].layout.batches
    return tracks


def inputs_and_known(manifest, turnout, constituencies):
    inputs = sum(turnout.inputs[c] for c in constituencies)
    in_person = {c: turnout.inputs[c] - turnout.by_proxy[c] for c in constituencies}
    known = sum(min(manifest.constituencies[c].assumed_known, in_person[c]) for c in constituencies)
    for bloc in manifest.weighting.blocs if manifest.weighting else []:
        if bloc.constituencies == list(constituencies):
            known = max(known, min(bloc.assumed_known, sum(in_person.values())))
    if len(constituencies) == len(manifest.constituencies):
        known = max(known, manifest.assumed_known)
    return inputs, known + sum(turnout.by_proxy[c] for c in constituencies)


def _layout(manifest, turnout, constituencies):
    inputs, known = inputs_and_known(manifest, turnout, constituencies)
    share_of_batches = -(-manifest.batches * inputs // sum(turnout.inputs))
    most = 1 if inputs <= manifest.one_batch_rows else want(manifest, inputs, share_of_batches)
    return Layout(inputs, known, manifest.min_cell, most)
