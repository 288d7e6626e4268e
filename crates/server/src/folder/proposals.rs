//! Which proposals a node stores, and what approving one does.
//!
//! A round takes its one-time key as soon as the node hears of it, approved or not. The other servers may
//! already have encrypted shares to that key, so it must be erased with the round.

use std::{
    fs,
    io::{self, Read},
    path::PathBuf,
};

use parmix_api::RoundState;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Roll, Round,
    chain::quorum_for,
    federation::{BadProposal, KEY_LIFE_MS, RoundProposal, Terms, round_name},
};
use parmix_store::{Alarm, DiskRoll};

use super::{
    Folder, Membership, create_private_dir,
    error::{At, FolderError},
    files::{destroy_seed, write, write_json},
    one_time_keys::Today,
    round::{APPROVED, PROPOSAL, REMOVED, RoundFolder},
};
use crate::durable::{Draft, create_dir_durably, move_durably};

/// So long after its latest cutoff, a round that has ended is retired, and one that was not approved is removed.
pub const KEPT_AFTER_CUTOFF_MS: u64 = 7 * 24 * 3_600_000;
/// The most proposals that wait for approval, each with its manifest and roll.
pub(super) const MOST_WAITING: usize = 8;
/// The most proposals that are taken although they were never approved: of those that are over, and of the others.
const MOST_UNAPPROVED: usize = 256;
/// The most of both together. Every proposal is over in the end, so without this a stolen key could fill the disk.
const MOST_REMEMBERED: usize = 4 * MOST_UNAPPROVED;

impl Folder {
    /// Checks a proposal and stores it, unless it is known already. Its round is then
    /// [`Fetching`](RoundState::Fetching), or [`Removed`](RoundState::Removed) if it is over, or its correction is approved.
    /// A replaced one may wait for its manifest, so call this again once that is stored.
    pub fn store_proposal(
        &self,
        proposal: &RoundProposal,
        now_ms: u64,
    ) -> Result<RoundFolder, FolderError> {
        self.store_proposal_on(proposal, Today::sure(now_ms))
    }

    /// As [`Folder::store_proposal`], for a node whose clock may be wrong.
    pub(crate) fn store_proposal_on(
        &self,
        proposal: &RoundProposal,
        today: Today,
    ) -> Result<RoundFolder, FolderError> {
        let (membership, terms) = (self.membership()?, &proposal.terms);
        proposal.check(&membership.federation)?;
        let _lock = self.lock_rounds()?;
        let round = self.round(terms.round);
        if round.read_proposal()?.is_none() {
            // A restored round is approved before its proposal is here.
            if !round.was_approved()? {
                let room = self.check_room(&membership, terms, today.now_ms);
                // The organiser will not take this key again, so it must make way for a new one.
                if let (Err(FolderError::KeyTaken(..)), Some(unused)) =
                    (&room, self.own_unused_key(&membership, terms)?)
                {
                    destroy_seed(&unused)?;
                }
                room?;
            }
            create_dir_durably(round.path()).at(round.path())?;
            write_json(&round.path().join(PROPOSAL), proposal)?;
        }
        let known = self.proposals()?;
        let mut concerned = known
            .iter()
            .filter(|(_, it)| it.round == terms.round || Some(it.round) == terms.replaces);
        concerned.try_for_each(|(round, it)| self.settle(&membership, round, it, &known, today))?;
        Ok(round)
    }

    /// Checks the manifest and the roll of a stored proposal, and stores them.
    pub fn store_files(
        &self,
        id: RoundId,
        manifest: &[u8],
        mut roll: impl Read,
    ) -> Result<(), FolderError> {
        let (folder, round) = (self.round(id), Round::parse(manifest)?);
        // Once a round is approved, its id alone vouches for the manifest.
        if !(folder.is_approved() && round.id() == id) {
            self.check_proposed(&folder, &round)?;
        }
        // The roll may be larger than the memory, so it is checked in the file that will hold it.
        let path = folder.roll_file();
        let draft = Draft::beside(&path).at(&path)?;
        io::copy(&mut roll, &mut draft.file()).at(&path)?;
        Roll::new(&round, DiskRoll::open(draft.path(), Alarm::default())?)?;
        let _lock = self.lock_rounds()?;
        if folder.state() == RoundState::Fetching {
            draft.persist(&path).at(&path)?;
            write(&folder.manifest_file(), manifest)?;
        }
        Ok(())
    }

    /// Has the node take part in a proposed round. The rounds that it replaces are removed unless they have opened,
    /// and the ids of those that it had approved are returned.
    pub fn approve(&self, id: RoundId, now_ms: u64) -> Result<Vec<RoundId>, FolderError> {
        let (membership, round) = (self.membership()?, self.round(id));
        let _lock = self.lock_rounds()?;
        let terms = self.check_proposed(&round, &round.manifest()?)?;
        let known = self.proposals()?;
        self.settle(&membership, &round, &terms, &known, Today::unsure(now_ms))?;
        round.sync()?;
        let is_late = !round.was_approved()?
            && (is_surely_over(&round, &terms, now_ms)?
                || is_withdrawn(&round, &known, now_ms)?
                || gives_way(&round, &known, now_ms)?);
        if round.is_retired() || is_late {
            return Err(FolderError::Stale);
        }
        // The removals come first, since nobody runs `approve` again once the mark is there.
        let mut removed = Vec::new();
        for old in self.replaced_by(&terms)? {
            if old.manifest().is_ok_and(|it| now_ms < it.manifest().times.open_ms) {
                old.supersede_locked()?;
                removed.extend(old.is_approved().then(|| old.id()));
            }
        }
        round.mark(APPROVED)?;
        Ok(removed)
    }

    /// Removes a round that `peers` other nodes say they have superseded, if they are enough and the operator has
    /// approved its correction. A node that was away cannot tell by itself that the round never opened.
    ///
    /// A node whose blocks hold the round's key keeps the round: it may have the last copy of ballots with receipts.
    pub fn follow_peers(&self, id: RoundId, peers: usize) -> Result<bool, FolderError> {
        let federation = self.membership()?.federation;
        let nodes = federation.nodes.len();
        // Even if T of them lie, so many honest nodes have left the round that its board can have no quorum.
        if peers <= nodes - quorum_for(nodes) + usize::from(federation.tolerate)
            || self.round(id).has_stored_key()?
        {
            return Ok(false);
        }
        let _lock = self.lock_rounds()?;
        let (round, known) = (self.round(id), self.proposals()?);
        let is_ours =
            round.read_proposal()?.is_some_and(|it| it.terms.federation == federation.id());
        let is_due = is_ours && !round.is_retired() && has_approved_correction(id, &known);
        if is_due {
            round.supersede_locked()?;
        }
        Ok(is_due)
    }

    /// Whether the organiser has sent a correction of this round.
    pub fn is_corrected(&self, id: RoundId) -> Result<bool, FolderError> {
        Ok(corrections(id, &self.proposals()?).next().is_some())
    }

    /// Whether a round is corrected and not yet due to open, so that it cannot be approved for now.
    pub fn is_withdrawn(&self, id: RoundId, now_ms: u64) -> Result<bool, FolderError> {
        is_withdrawn(&self.round(id), &self.proposals()?, now_ms)
    }

    /// The rounds that a proposal replaces, the newest first. A correction may itself be corrected before anyone
    /// has approved it, so this follows the chain to its end.
    pub fn replaced_by(&self, terms: &Terms) -> Result<Vec<RoundFolder>, FolderError> {
        let (mut chain, mut next) = (Vec::<RoundFolder>::new(), terms.replaces);
        while let Some(id) = next {
            if id == terms.round || chain.iter().any(|old| old.id() == id) {
                break;
            }
            let old = self.round(id);
            next = old.read_proposal()?.and_then(|proposal| proposal.terms.replaces);
            chain.push(old);
        }
        Ok(chain)
    }

    /// The proposals that peers may still need to hear of. Older ones name only keys that have expired.
    pub fn recent_proposals(&self, now_ms: u64) -> Result<Vec<RoundId>, FolderError> {
        let (federation, known) = (self.membership()?.federation.id(), self.proposals()?);
        let is_recent = |terms: &Terms| terms.federation == federation && !is_old(terms, now_ms);
        Ok(known.into_iter().map(|(_, terms)| terms).filter(is_recent).map(|it| it.round).collect())
    }

    /// Does what time has made due, and finishes what a crash cut short. Trouble with one round does not keep
    /// the others from being tidied.
    pub fn tidy(&self, now_ms: u64) -> Result<(), FolderError> {
        self.tidy_on(Today::sure(now_ms))
    }

    /// As [`Folder::tidy`], for a node whose clock may be wrong.
    pub(crate) fn tidy_on(&self, today: Today) -> Result<(), FolderError> {
        let (membership, lock) = (self.membership()?, self.lock_rounds()?);
        let (known, mut outcome) = (self.proposals()?, Ok(()));
        for (round, terms) in &known {
            outcome = outcome.and(self.settle(&membership, round, terms, &known, today));
            let never_approved = round.was_approved().is_ok_and(|was| !was);
            if round.is_retired() && never_approved && is_old(terms, today.sure_ms) {
                outcome = outcome.and(fs::remove_dir_all(round.path()).at(round.path()));
            }
        }
        for round in self.rounds()? {
            outcome = outcome.and(round.clear());
        }
        drop(lock);
        outcome.and(self.renew_keys(today))
    }

    fn proposals(&self) -> Result<Vec<(RoundFolder, Terms)>, FolderError> {
        let mut proposals = Vec::new();
        for round in self.rounds()? {
            // A read error must not hide a proposal, or a second one could take the same one-time keys.
            if let Some(proposal) = round.read_proposal()? {
                proposals.push((round, proposal.terms));
            }
        }
        Ok(proposals)
    }

    fn check_proposed(&self, folder: &RoundFolder, round: &Round) -> Result<Terms, FolderError> {
        let federation = self.membership()?.federation;
        let proposal = folder.proposal().ok_or(BadProposal::NotTheOrganisers)?;
        proposal.check(&federation)?;
        proposal.terms.check_manifest(&federation, round)?;
        Ok(proposal.terms)
    }

    /// Refuses a new proposal that is too old, takes a key that another has taken, or is one too many.
    fn check_room(&self, node: &Membership, terms: &Terms, now_ms: u64) -> Result<(), FolderError> {
        if is_old(terms, now_ms) {
            return Err(FolderError::Stale);
        }
        let known = self.proposals()?;
        // Any two boards share an honest node, so this keeps a key from serving two rounds even if its
        // owner is away, or has had its disk rolled back.
        for (_, other) in &known {
            if let Some(owner) = terms.keys.clash_with(&other.keys) {
                let name = node.federation.nodes.get(owner).map(|it| it.name.clone());
                return Err(FolderError::KeyTaken(name.unwrap_or_default(), other.round));
            }
        }
        let name = |terms: &Terms| round_name(terms.keys.nonce(&node.federation));
        if let Some((_, other)) = known.iter().find(|(_, other)| name(other) == name(terms)) {
            return Err(FolderError::AddressTaken(other.round));
        }
        let unapproved = known
            .iter()
            .filter(|(round, it)| !round.is_approved() && it.federation == terms.federation);
        let is_corrected = |id| terms.replaces == Some(id) || corrections(id, &known).count() > 0;
        let stays = |round: &RoundFolder| !round.is_retired() && !is_corrected(round.id());
        let waiting = unapproved.clone().filter(|(round, _)| stays(round)).count();
        let would_wait =
            !is_over(terms, now_ms) && corrections(terms.round, &known).next().is_none();
        // A restored node hears again of a year's proposals, and those must not keep out a new one.
        let alike =
            unapproved.clone().filter(|(_, it)| is_over(it, now_ms) == is_over(terms, now_ms));
        let is_full = alike.count() >= MOST_UNAPPROVED || unapproved.count() >= MOST_REMEMBERED;
        if is_full || (waiting >= MOST_WAITING && would_wait) {
            return Err(FolderError::TooMany);
        }
        Ok(())
    }

    /// Gives a round that is not approved yet its one-time key, and removes it if it is obsolete.
    fn settle(
        &self,
        node: &Membership,
        round: &RoundFolder,
        terms: &Terms,
        known: &[(RoundFolder, Terms)],
        today: Today,
    ) -> Result<(), FolderError> {
        if round.was_approved()? {
            return Ok(());
        }
        if !round.try_has(REMOVED)?
            && (gives_way(round, known, today.latest_ms)?
                || is_surely_over(round, terms, today.sure_ms)?)
        {
            if has_approved_correction(round.id(), known)
                && is_withdrawn(round, known, today.latest_ms)?
            {
                round.supersede_locked()?;
            } else {
                round.remove_locked()?;
            }
        } else if !round.is_retired() && must_make_room(round, known, today.latest_ms)? {
            round.shelve()?;
        }
        let Some(unused) = self.own_unused_key(node, terms)? else { return Ok(()) };
        if round.is_retired() {
            return destroy_seed(&unused).map(drop);
        }
        // The key was still unused, so the node cannot have voted in this round. Nothing else gives a round an
        // empty journal: without one, the node waits until its peers show that voting is safe.
        let journal = round.journal_dir();
        create_dir_durably(&journal).at(&journal)?;
        parmix_board::init_journal(&journal).map_err(io::Error::other).at(&journal)?;
        if node.me.index() >= node.federation.server_count() {
            return destroy_seed(&unused).map(drop);
        }
        create_private_dir(&round.secrets_dir())?;
        move_durably(&unused, &round.secret_file()).at(&unused)
    }

    /// The file of this node's key in a proposal, if no round has taken it yet.
    fn own_unused_key(
        &self,
        node: &Membership,
        terms: &Terms,
    ) -> Result<Option<PathBuf>, FolderError> {
        let Some(Some(own)) = terms.keys.of_nodes.get(node.me.index()) else { return Ok(None) };
        let file = self.unused_key_file(own);
        Ok(file.try_exists().at(&file)?.then_some(file))
    }
}

/// Whether a proposal's round is over, unless it has an embargo.
pub(crate) fn is_over(terms: &Terms, now_ms: u64) -> bool {
    now_ms > terms.latest_cutoff_ms.saturating_add(KEPT_AFTER_CUTOFF_MS)
}

/// As [`is_over`]. Under an embargo the round may still need this node, so the week counts from the embargo's end.
fn is_surely_over(round: &RoundFolder, terms: &Terms, now_ms: u64) -> Result<bool, FolderError> {
    Ok(is_over(terms, now_ms) && is_over(terms, now_ms.saturating_sub(round.embargo_ms()?)))
}

/// The proposals that name the round `id` as the one that they correct.
fn corrections(id: RoundId, known: &[(RoundFolder, Terms)]) -> impl Iterator<Item = &RoundFolder> {
    known.iter().filter(move |(_, it)| it.replaces == Some(id)).map(|(round, _)| round)
}

/// Whether the operator has approved a correction of the round `id`, or a correction of that, and so on.
fn has_approved_correction(id: RoundId, known: &[(RoundFolder, Terms)]) -> bool {
    let (mut to_visit, mut seen) = (vec![id], Vec::new());
    while let Some(id) = to_visit.pop() {
        for correction in corrections(id, known) {
            if correction.is_approved() {
                return true;
            }
            // The organiser can make the chain a loop.
            if !seen.contains(&correction.id()) {
                seen.push(correction.id());
                to_visit.push(correction.id());
            }
        }
    }
    false
}

/// Whether a round is corrected, and its manifest shows that it is not yet due to open.
fn is_withdrawn(
    round: &RoundFolder,
    known: &[(RoundFolder, Terms)],
    now_ms: u64,
) -> Result<bool, FolderError> {
    Ok(corrections(round.id(), known).next().is_some()
        && round.manifest_if_sound()?.is_some_and(|it| now_ms < it.manifest().times.open_ms))
}

/// Whether a correction puts an end to a proposal that this node has not approved.
///
/// The correction alone does not. The bodies that had approved the round may open it all the same, and need this node.
fn gives_way(
    round: &RoundFolder,
    known: &[(RoundFolder, Terms)],
    now_ms: u64,
) -> Result<bool, FolderError> {
    // A round that has opened goes on. Only the manifest would tell, but that may never come.
    Ok(has_approved_correction(round.id(), known)
        && (is_withdrawn(round, known, now_ms)? || round.manifest_if_sound()?.is_none()))
}

/// Whether too many proposals wait for this one to keep its roll.
///
/// Corrected proposals are taken beyond the limit, so they are the ones to make room: first those that are not yet due
/// to open. The node cannot tell which of them the other bodies will open.
fn must_make_room(
    round: &RoundFolder,
    known: &[(RoundFolder, Terms)],
    now_ms: u64,
) -> Result<bool, FolderError> {
    if corrections(round.id(), known).next().is_none() || !round.roll_file().exists() {
        return Ok(false);
    }
    let is_unopened = is_withdrawn(round, known, now_ms)?;
    let mut waiting = 0;
    for (other, _) in known {
        if !other.is_approved() && other.roll_file().exists() {
            waiting += usize::from(is_unopened || !is_withdrawn(other, known, now_ms)?);
        }
    }
    Ok(waiting > MOST_WAITING)
}

/// Whether every key that a proposal takes has expired, so that nothing is lost by forgetting it.
fn is_old(terms: &Terms, now_ms: u64) -> bool {
    now_ms > terms.latest_cutoff_ms.saturating_add(KEY_LIFE_MS)
}
