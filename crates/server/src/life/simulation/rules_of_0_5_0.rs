//! Where the rules of release 0.5.0 differed from the present ones.
//!
//! Only a private yes ran a board, news did not say how a round had ended, and a restored node asked its operator for
//! whatever too few peers were known to stay out of.

use std::sync::Arc;

use parmix_protocol::register::Standing;

use super::world::{World, is_on};
use crate::life::{self, Asked, Observed, Plan, Report, Trouble, Vote};

pub(super) fn plan(world: &World, me: usize, mut observed: Observed) -> Plan {
    let disk = &world.nodes[me].disk;
    for report in &mut observed.reports {
        *report = Arc::new(Report { retired: report.retired.clone(), ..Report::default() });
    }
    let mut plan = life::plan(&disk.stored, &observed);
    plan.certificates_wanted.clear();
    plan.approvals_to_restore.clear();
    plan.troubles.retain(|trouble| !matches!(trouble, Trouble::RestoringApproval(_)));

    for (&id, register) in &disk.stored.registers {
        let stays_out = |peer: &usize| {
            let theirs = world.nodes[*peer].disk.stored.registers.get(&id);
            theirs.is_some_and(|it| !it.is_removed && !it.is_joined() && it.has_journal)
        };
        let is_shunned = (0..world.servers).filter(stays_out).count() > world.tolerate;
        let has_moved = |vote: &Vote| {
            let mut later = disk.stored.votes.values().filter_map(|other| other.place);
            later.any(|it| it.register != id && vote.place.is_some_and(|own| it.corrects(own)))
        };
        let is_abandoned = disk.stored.votes.values().filter(|it| is_on(it, id)).all(has_moved);
        let is_proposed = !register.is_removed && !register.is_joined();
        if is_proposed && !register.has_journal && !is_shunned && !is_abandoned {
            plan.troubles.push(Trouble::Awaited(id));
        }
    }
    for (_, board) in observed.boards.iter().filter(|(id, _)| disk.lost_journals.contains(id)) {
        for series in board.listed.iter().filter(|it| it.is_series) {
            let vote = &disk.stored.votes[&series.id];
            let is_proposed = !vote.is_approved && vote.asked == Asked::Nothing;
            if series.standing == Standing::Approved && is_proposed && disk.stored.is_server {
                plan.troubles.push(Trouble::RestoringApproval(series.id));
            }
        }
    }
    plan
}
