//! Which proposals a node stores, and what approving one does.
//!
//! A round takes its one-time key as soon as the node hears of it, approved or not. The other servers may
//! already have encrypted shares to that key, so it must be erased with the round.
//!
//! A *correction* is a proposal that `replaces` another. The organiser makes one only of a round without letters, so a
//! replaced round gets no ballot. A node cannot check that, and so removes an approved round only while its board can
//! hold neither a ballot nor a change to the roll.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Read},
    path::PathBuf,
};

use parmix_api::RoundState;
use parmix_crypto::RoundId;
use parmix_protocol::{
    Roll, Round,
    federation::{BadProposal, KEY_LIFE_MS, RoundProposal, Terms, round_name},
    manifest::VERSION,
};
use parmix_store::{Alarm, DiskRoll};

use super::{
    Folder, Membership, create_private_dir,
    error::{At, FolderError},
    files::{destroy_seed, write, write_json},
    round::{APPROVED, PROPOSAL, REMOVED, RoundFolder},
};
use crate::durable::{Draft, create_dir_durably, move_durably};

/// So long after its latest cutoff, a proposal is over. That only makes room: it costs no secret.
const OVER_AFTER_MS: u64 = 7 * 24 * 3_600_000;
/// The most proposals that wait for approval: not corrected, and with their cutoffs ahead.
pub(super) const MOST_WAITING: usize = 8;
/// The most unapproved proposals that keep a manifest and a roll, whether or not they still wait.
pub(super) const MOST_HELD: usize = 8 * MOST_WAITING;
/// The most proposals that are taken although they were never approved: of those that are over, and of the others.
const MOST_UNAPPROVED: usize = 256;
/// The most of both together. Every proposal is over in the end, so without this a stolen key could fill the disk.
const MOST_REMEMBERED: usize = 4 * MOST_UNAPPROVED;

impl Folder {
    /// Checks a proposal and stores it, unless it is known already. Its round is then
    /// [`Fetching`](RoundState::Fetching), or [`Removed`](RoundState::Removed) if its correction is approved, or it is over
    /// and the node has no secret of it.
    pub fn store_proposal(
        &self,
        proposal: &RoundProposal,
        now_ms: u64,
    ) -> Result<RoundFolder, FolderError> {
        let (membership, terms) = (self.membership()?, &proposal.terms);
        proposal.check(&membership.federation)?;
        let _lock = self.lock_rounds()?;
        let round = self.round(terms.round);
        if round.read_proposal()?.is_none() {
            // A restored round is approved before its proposal is here.
            if !round.was_approved()? {
                let room = self.check_room(&membership, terms, now_ms);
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
        // It may be the missing link between an approved correction and the rounds before it.
        let mut concerned = known
            .iter()
            .filter(|(_, it)| it.round == terms.round || Some(it.round) == terms.replaces);
        concerned
            .try_for_each(|(round, it)| self.settle(&membership, round, it, &known, now_ms))?;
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

    /// Has the node take part in a proposed round. The rounds that it replaces are removed, and so are their other corrections.
    /// It is refused if the board of one that is approved could hold a change or a ballot by now: any two quorums share an
    /// honest node, so only one round of a vote can then run. Returns the ids of the approved ones that are removed.
    pub fn approve(&self, id: RoundId, now_ms: u64) -> Result<Vec<RoundId>, FolderError> {
        let (membership, round) = (self.membership()?, self.round(id));
        let _lock = self.lock_rounds()?;
        let manifest = round.manifest()?;
        let terms = self.check_proposed(&round, &manifest)?;
        if manifest.manifest().version < VERSION && !round.was_approved()? {
            return Err(FolderError::OldVersion(id));
        }
        let known = self.proposals()?;
        self.settle(&membership, &round, &terms, &known, now_ms)?;
        round.sync()?;
        if round.is_retired() {
            return Err(FolderError::Stale);
        }
        // The removals come first, since nobody runs `approve` again once the mark is there.
        let (mut removed, others) = (Vec::new(), self.other_rounds_of_vote(&terms, &known)?);
        for other in &others {
            let is_blank =
                other.manifest().is_ok_and(|it| now_ms < it.manifest().times.blank_until_ms());
            if !is_blank && other.was_approved()? && !other.try_has(REMOVED)? {
                return Err(FolderError::OtherRoundOfVote(other.id()));
            }
        }
        let replaced = Vec::from_iter(self.replaced_by(&terms)?.iter().map(RoundFolder::id));
        for old in others {
            let must_go = replaced.contains(&old.id()) || old.was_approved()?;
            if must_go && old.path().is_dir() && !old.is_retired() {
                old.remove_locked()?;
                removed.extend(old.is_approved().then(|| old.id()));
            }
        }
        round.mark(APPROVED)?;
        Ok(removed)
    }

    /// The rounds that a chain of corrections joins to this one, in either direction.
    fn other_rounds_of_vote(
        &self,
        terms: &Terms,
        known: &[(RoundFolder, Terms)],
    ) -> Result<Vec<RoundFolder>, FolderError> {
        let first = self.replaced_by(terms)?.last().map_or(terms.round, RoundFolder::id);
        let (mut to_visit, mut all) = (vec![first], BTreeSet::new());
        while let Some(id) = to_visit.pop() {
            if all.insert(id) {
                to_visit.extend(corrections(id, known).map(RoundFolder::id));
            }
        }
        all.remove(&terms.round);
        Ok(all.into_iter().map(|id| self.round(id)).collect())
    }

    /// Whether the organiser has sent a correction of this round.
    pub fn is_corrected(&self, id: RoundId) -> Result<bool, FolderError> {
        Ok(corrections(id, &self.proposals()?).next().is_some())
    }

    /// How many proposals wait for the operator: those that are not corrected, and have their cutoffs ahead.
    pub fn waiting_proposals(&self, now_ms: u64) -> Result<usize, FolderError> {
        let known = self.proposals()?;
        let waits = |(round, terms): &&(RoundFolder, Terms)| {
            round.state() == RoundState::Proposed
                && corrections(round.id(), &known).next().is_none()
                && round.may_be_wanted(terms, now_ms)
        };
        Ok(known.iter().filter(waits).count())
    }

    /// The rounds that an approved correction replaces, directly or through others.
    pub fn replaced_rounds(&self) -> Result<BTreeSet<RoundId>, FolderError> {
        let mut replaced = BTreeSet::new();
        for round in self.rounds()?.iter().filter(|round| round.is_approved()) {
            if let Some(proposal) = round.read_proposal()? {
                replaced.extend(self.replaced_by(&proposal.terms)?.iter().map(RoundFolder::id));
            }
        }
        Ok(replaced)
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
        let (membership, lock) = (self.membership()?, self.lock_rounds()?);
        let (known, mut outcome) = (self.proposals()?, Ok(()));
        for (round, terms) in &known {
            outcome = outcome.and(self.settle(&membership, round, terms, &known, now_ms));
            let never_approved = round.was_approved().is_ok_and(|was| !was);
            if round.is_retired() && never_approved && is_old(terms, now_ms) {
                outcome = outcome.and(fs::remove_dir_all(round.path()).at(round.path()));
            }
        }
        for round in self.rounds()? {
            outcome = outcome.and(round.clear());
        }
        drop(lock);
        outcome.and(self.renew_keys(now_ms))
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
        let held = unapproved.clone().filter(|(round, _)| !round.is_retired());
        // A restored node hears again of last week's rounds, which wait for nobody.
        let waiting = held
            .clone()
            .filter(|(round, it)| !is_corrected(round.id()) && round.may_be_wanted(it, now_ms));
        let would_wait =
            now_ms <= terms.latest_cutoff_ms && corrections(terms.round, &known).next().is_none();
        let is_crowded = (would_wait && waiting.count() >= MOST_WAITING)
            || (!is_over(terms, now_ms) && held.count() >= MOST_HELD);
        // A restored node hears again of a year's proposals, and those must not keep out a new one.
        let alike =
            unapproved.clone().filter(|(_, it)| is_over(it, now_ms) == is_over(terms, now_ms));
        let is_full = alike.count() >= MOST_UNAPPROVED || unapproved.count() >= MOST_REMEMBERED;
        if is_full || is_crowded {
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
        now_ms: u64,
    ) -> Result<(), FolderError> {
        if round.was_approved()? {
            return Ok(());
        }
        let unused = self.own_unused_key(node, terms)?;
        // A clock may be wrong, so it takes nothing from a node that could still play its part.
        let is_useless = || -> Result<bool, FolderError> {
            Ok(is_surely_over(round, terms, now_ms)?
                && unused.is_none()
                && round.is_secret_gone()
                && !round.has_journal()?)
        };
        if !round.try_has(REMOVED)? && (has_approved_correction(round.id(), known) || is_useless()?)
        {
            round.remove_locked()?;
        }
        let Some(unused) = unused else { return Ok(()) };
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

impl RoundFolder {
    /// Whether a proposed round has its cutoff ahead. Without a manifest, only the latest cutoff is known.
    fn may_be_wanted(&self, terms: &Terms, now_ms: u64) -> bool {
        now_ms <= self.manifest().map_or(terms.latest_cutoff_ms, |it| it.manifest().times.cutoff_ms)
    }
}

/// Whether a proposal's round is over, unless it has an embargo.
fn is_over(terms: &Terms, now_ms: u64) -> bool {
    now_ms > terms.latest_cutoff_ms.saturating_add(OVER_AFTER_MS)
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

/// Whether every key that a proposal takes has expired, so that nothing is lost by forgetting it.
fn is_old(terms: &Terms, now_ms: u64) -> bool {
    now_ms > terms.latest_cutoff_ms.saturating_add(KEY_LIFE_MS)
}
