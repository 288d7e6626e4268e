//! One status of the round, from those of servers of which T may lie.

use std::collections::BTreeSet;

use parmix_api::Status;
use parmix_protocol::{Round, Stage, shortfall::Shortfall};

/// Comparing lists takes the square of their length, which a liar chooses.
const MAX_LISTED: usize = 1024;

/// The statuses of the servers that answered.
pub(crate) struct Views<'a> {
    pub(crate) of_servers: Vec<&'a Status>,
    /// T+1: among so many servers, one is honest.
    pub(crate) needed: usize,
}

impl Views<'_> {
    /// One server's status, with all that it says of the board replaced by what enough servers confirm. Notices of
    /// giving up are signed, and may come from `any` node.
    pub(crate) fn confirmed<'a>(
        &self,
        round: &Round,
        any: impl Iterator<Item = &'a Status>,
    ) -> Option<Status> {
        let stage = self.stage()?;
        let mut status = self.speaker(stage)?.clone();
        let turnout = |view: &Status| (view.inputs, view.late_inputs, view.electorate);
        (status.inputs, status.late_inputs, status.electorate) = if stage >= Stage::Sealed {
            // These no longer change, so every honest server that has come this far gives the same.
            self.agreed(|view| (view.stage >= Stage::Sealed).then(|| turnout(view)))?
        } else {
            let electorate = self.agreed(|view| Some(view.electorate));
            let electorate = electorate.or_else(|| self.reached(|view| Some(view.electorate)))?;
            let inputs = self.reached(|view| Some(view.inputs))?;
            (inputs, self.reached(|view| Some(view.late_inputs))?.min(inputs), electorate)
        };
        if stage >= Stage::Sealed {
            let changes =
                |view: &Status| (view.stage >= Stage::Sealed).then(|| view.roll_changes.clone());
            status.roll_changes = self.agreed(changes)?;
        }
        status.shortfalls = self.shortfalls(stage);
        status.stage = stage;
        status.height = self.reached(|view| Some(view.height))?;
        status.end_height = self.agreed(|view| view.end_height);
        status.forked_at = self.reached(|view| view.forked_at);
        status.key_retired = self.agreed(|view| view.key_retired.then_some(())).is_some();
        status.remixing = self.agreed(|view| view.remixing.then_some(())).is_some();
        status.blamed = self.listed(|view| &view.blamed, round.server_count());
        status.abort_requests = self.listed(|view| &view.abort_requests, round.server_count());
        status.withdrawn = self.listed(|view| &view.withdrawn, MAX_LISTED);
        status.missing = self.listed(|view| &view.missing, MAX_LISTED);
        status.remixes = self.listed(|view| &view.remixes, MAX_LISTED);
        status.tallies_differ = self.listed(|view| &view.tallies_differ, MAX_LISTED);

        // Signatures are not enough: liars can complete an extension, and keep it from every honest node.
        let cutoff_of = |view: &Status| {
            let mut unextended_ms = round.manifest().times.cutoff_ms;
            if round.manifest().early_close().is_some() {
                // A chair may have brought it forward.
                unextended_ms = unextended_ms.min(view.cutoff_ms);
            }
            let Some(extension) = &view.extension else { return Some(unextended_ms) };
            extension.check(round).ok().map(|()| extension.cutoff_ms.max(unextended_ms))
        };
        status.cutoff_ms = if stage >= Stage::Sealed {
            self.agreed(|view| cutoff_of(view).filter(|_| view.stage >= Stage::Sealed))?
        } else {
            self.reached(cutoff_of)?
        };
        status.base_cutoff_ms = self.reached(|view| view.base_cutoff_ms);
        let cutoff_ms = status.cutoff_ms;
        let holders = self.of_servers.iter().filter(|view| cutoff_of(view) == Some(cutoff_ms));
        let mut held = holders.filter_map(|view| view.extension.as_ref());
        status.extension = held.find(|extension| extension.cutoff_ms == cutoff_ms).cloned();

        status.gave_up.clear();
        for view in any {
            for notice in view.gave_up.iter().take(round.server_count()) {
                let is_new = status.gave_up.iter().all(|known| known.server != notice.server);
                if is_new && notice.body.is_fresh(status.now_ms) && notice.check(round).is_ok() {
                    status.gave_up.push(notice.clone());
                }
            }
        }
        Some(status)
    }

    /// A group is short if enough servers say so. Until the seal its numbers grow, so they need not be alike.
    fn shortfalls(&self, stage: Stage) -> Vec<Shortfall> {
        let lists = self.of_servers.iter().flat_map(|view| view.shortfalls.iter().take(MAX_LISTED));
        let mut shortfalls = Vec::new();
        for group in BTreeSet::from_iter(lists.map(|it| it.group)) {
            let numbers = |view: &Status| {
                let own = view.shortfalls.iter().take(MAX_LISTED).find(|it| it.group == group)?;
                let is_current = stage < Stage::Sealed || view.stage >= Stage::Sealed;
                is_current.then_some((own.counted, own.inputs, own.needed))
            };
            let Some(needed) = self.agreed(|view| Some(numbers(view)?.2)) else { continue };
            let counted = self.reached(|view| Some(numbers(view)?.0)).unwrap_or(0);
            let inputs = self.reached(|view| Some(numbers(view)?.1)).unwrap_or(0);
            shortfalls.push(Shortfall { group, inputs, counted, needed });
        }
        shortfalls
    }

    /// An abort is no step on the way to a result, so the word "aborted" supports no other stage.
    fn stage(&self) -> Option<Stage> {
        let aborted = self.agreed(|view| Some(view.stage).filter(|&stage| stage == Stage::Aborted));
        aborted.or_else(|| {
            self.reached(|view| Some(view.stage).filter(|&stage| stage != Stage::Aborted))
        })
    }

    /// A server at this stage, whose word on whether the board stands still is that of enough others.
    fn speaker(&self, stage: Stage) -> Option<&Status> {
        let is_stalled = self.agreed(|view| view.stalled.as_ref().map(drop)).is_some();
        let height = self.reached(|view| Some(view.height))?;
        let fit = |view: &&Status| {
            (
                view.stalled.is_some() != is_stalled,
                view.stage != stage,
                view.height.abs_diff(height),
            )
        };
        self.of_servers.iter().copied().min_by_key(fit)
    }

    /// The highest claim that enough servers reach.
    fn reached<T: Ord>(&self, claim: impl Fn(&Status) -> Option<T>) -> Option<T> {
        let mut claims = Vec::from_iter(self.of_servers.iter().filter_map(|view| claim(view)));
        claims.sort_unstable();
        claims.into_iter().nth_back(self.needed - 1)
    }

    /// The highest claim that enough servers make alike.
    fn agreed<T: Ord + Clone>(&self, claim: impl Fn(&Status) -> Option<T>) -> Option<T> {
        let claims = Vec::from_iter(self.of_servers.iter().filter_map(|view| claim(view)));
        let is_shared =
            |one: &&T| claims.iter().filter(|other| other == one).count() >= self.needed;
        claims.iter().filter(is_shared).max().cloned()
    }

    /// The items that enough servers have among the first `most` of a list.
    fn listed<T: PartialEq + Clone>(
        &self,
        list: impl Fn(&Status) -> &Vec<T>,
        most: usize,
    ) -> Vec<T> {
        let lists = self.of_servers.iter().map(|view| list(view));
        let lists = Vec::from_iter(lists.map(|list| list.get(..most).unwrap_or(list)));
        let mut items = Vec::new();
        for item in lists.iter().copied().flatten() {
            let is_shared =
                || lists.iter().filter(|list| list.contains(item)).count() >= self.needed;
            if !items.contains(item) && is_shared() {
                items.push(item.clone());
            }
        }
        items
    }
}
