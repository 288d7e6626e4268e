//! Gathering what a new register must continue. No board need run for that.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use parmix_client::line::{fetch_knowledge, fetch_list};
use parmix_crypto::RoundId;
use parmix_protocol::{
    SignedChange,
    register::{Knowledge, Lineage, Register, parse_changes},
};

use super::{addresses, desk::DeskCopy};
use crate::{
    Folder,
    blocking::block_on,
    board::{Board, options},
    issuer::ledger,
};

/// The second issuer's own list, which it gives the first if the nodes have forgotten some of it.
pub(super) const SECOND_ISSUERS_LIST: &str = "second-issuer.changes";

/// What the nodes and the desk know of a line.
pub(super) struct Survey {
    /// The register that the next one succeeds.
    pub parent: Arc<Register>,
    /// Every change to the roll, as a list.
    pub changes: Vec<u8>,
    pub desk: DeskCopy,
    /// A round that keeps the old nodes from signing, by the word of T+1.
    pub unfinished: Option<RoundId>,
}

impl Survey {
    /// `inherited` is the list that the current register began with, if the folder has it.
    pub fn take(home: &Folder, lineage: &Lineage, inherited: &[u8]) -> Result<Self> {
        let mut parent = lineage.current().clone();
        let mut known = knowledge_of(&parent)?;
        while let Some(before) = parent.parent().and_then(|id| lineage.get(id))
            && is_stillborn(&parent, &known)?
        {
            parent = before.clone();
            known.extend(knowledge_of(&parent)?);
        }
        let mut unfinished = BTreeMap::<RoundId, usize>::new();
        for knowledge in &known {
            for &round in BTreeSet::from_iter(&knowledge.unfinished) {
                *unfinished.entry(round).or_default() += 1;
            }
        }
        unfinished.retain(|_, &mut nodes| nodes >= parent.threshold());

        let desk = DeskCopy::check(home, &parent)?;
        let mut confirmed = vec![desk.changes.clone(), parse_changes(inherited)?];
        if home.has(SECOND_ISSUERS_LIST)? {
            let list = parse_changes(&home.read(SECOND_ISSUERS_LIST)?);
            confirmed.push(list.with_context(|| format!("cannot use {SECOND_ISSUERS_LIST}"))?);
        }
        // The desk has seen each of its changes on the board, so its word weighs as much as that of T+1 nodes.
        for changes in &confirmed {
            let knowledge = Knowledge { changes: changes.clone(), ..Knowledge::default() };
            known.extend(std::iter::repeat_n(knowledge, parent.threshold()));
        }
        let changes = Knowledge::gather(&parent, &known);
        let lost = count_omitted(&desk.changes, &changes)?;
        ensure!(
            lost == 0,
            "nothing was sent. {lost} of the changes that this desk has made do not fit those that the nodes know. Work in \
             the copy of this folder that the help desk used last"
        );
        ledger::require_logged_changes(home, &parse_changes(&changes)?)?;
        Ok(Self { parent, changes, desk, unfinished: unfinished.into_keys().next() })
    }

    /// Whether the old nodes can still sign an `attempt` that was proposed with this `list` before the survey.
    pub fn still_fits(&self, lineage: &Lineage, attempt: &Register, list: &[u8]) -> Result<bool> {
        let due = lineage.next(self.parent.id(), &[]).attempts;
        let is_named = |&id| id == attempt.id() || attempt.predecessors().any(|named| named == id);
        if attempt.parent() != Some(self.parent.id()) || !due.iter().all(is_named) {
            return Ok(false);
        }
        Ok(count_omitted(&parse_changes(&self.changes)?, list)? == 0)
    }
}

/// How many of the `changes` a `list` lacks. A desk may have signed one again, for a later stage.
pub(super) fn count_omitted(changes: &[SignedChange], list: &[u8]) -> Result<usize> {
    let name = |change: &SignedChange| {
        (change.body.issuer, change.body.member, change.body.stamp.map(|stamp| stamp.request))
    };
    let listed = HashSet::<_>::from_iter(parse_changes(list)?.iter().map(name));
    Ok(changes.iter().filter(|change| !listed.contains(&name(change))).count())
}

/// The list that a successor starts with, from its nodes.
pub(super) fn list_of(successor: &Register) -> Result<Vec<u8>> {
    block_on(async { Ok(fetch_list(successor, &options()).await?) })
}

fn knowledge_of(register: &Arc<Register>) -> Result<Vec<Knowledge>> {
    let urls = addresses([register]);
    let answers = block_on(async { Ok(fetch_knowledge(register, &urls, &options()).await?) })?;
    Ok(answers.into_iter().flatten().collect())
}

/// Whether a founded register has never run, and too few of its nodes stand by it to sign as a parent's must.
fn is_stillborn(register: &Arc<Register>, known: &[Knowledge]) -> Result<bool> {
    let witnesses = known.iter().filter(|knowledge| knowledge.has_run).count();
    if register.number() == 0 || witnesses >= register.threshold() {
        return Ok(false);
    }
    let approvals = Board::of(register)?.approvals(register.id().0)?;
    Ok(approvals.count(true, usize::MAX) < register.committee().quorum())
}
