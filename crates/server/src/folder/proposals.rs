//! Which proposals a node stores, and what approving one does.
//!
//! A round takes its one-time key as soon as the node hears of it, approved or not. The other servers may
//! already have encrypted shares to that key, so it must be erased with the round.
//!
//! Approving a round or a series approves its register too, and leaves the acts that the node posts on that board.
//! The board alone decides which round of a vote is in force.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, Read},
    path::PathBuf,
};

use parmix_api::RoundState;
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::{
    Roll,
    federation::{
        BadProposal, Document, KEY_LIFE_MS, Kind, OnRegister, OneTimeKey, SignedTerms, Terms,
        round_name,
    },
    manifest::MAX_MANIFEST_BYTES,
    register::{Act, RegisterId, SignedAct, TEXT_PART_BYTES},
};
use parmix_store::{Alarm, DiskRoll};
use parmix_system::durable::{Draft, create_dir_durably, move_durably};

use super::{
    Folder, ItemFolder, Membership, RegisterFolder,
    error::{At, FolderError},
    files::{destroy_seed, read_if_there, write, write_json},
    item::{APPROVED, BEGUN, CHANGES, PROPOSAL, REMOVED, ROLL, STALE},
};
use crate::life::Keep;

/// So long after its last moment, a proposal is over. That only makes room: it costs no secret.
const OVER_AFTER_MS: u64 = 7 * 24 * 3_600_000;
/// The most proposals that wait for approval: not corrected, and with their cutoffs ahead.
pub(super) const MOST_WAITING: usize = 8;
/// The most unapproved proposals of one kind that keep their files and are not over, whether or not they still wait.
pub(super) const MOST_HELD: usize = 8 * MOST_WAITING;
/// The most of one kind that are taken although they were never approved: of those that are over, and of the others.
const MOST_UNAPPROVED: usize = 256;
/// The most of both together. Every proposal is over in the end, so without this a stolen key could fill the disk.
const MOST_REMEMBERED: usize = 4 * MOST_UNAPPROVED;

type Known = [(ItemFolder, Terms)];

impl Folder {
    /// Checks a proposal and stores it, unless it is known already. It is then [`Fetching`](RoundState::Fetching), or
    /// [`Removed`](RoundState::Removed) if it is over and the node has no secret of it.
    pub fn store_proposal(
        &self,
        proposal: &SignedTerms,
        now_ms: u64,
    ) -> Result<ItemFolder, FolderError> {
        let (membership, terms) = (self.membership()?, &proposal.terms);
        proposal.check(&membership.federation)?;
        let _lock = self.lock_rounds()?;
        let item = self.item(terms.kind, terms.id);
        self.set_aside_if_damaged(&membership, &item)?;
        if item.read_proposal()?.is_none() {
            self.check_against_held(&membership, terms)?;
            // A restored round is approved before its proposal is here.
            if !item.was_approved()? {
                let room = self.check_room(&membership, terms, now_ms);
                // The organiser will not take this key again, so it must make way for a new one.
                if let (Err(FolderError::KeyTaken(..)), Some(unused)) =
                    (&room, self.own_unused_key(&membership, terms)?)
                {
                    destroy_seed(&unused)?;
                }
                room?;
            }
            // A register that was removed comes back, unapproved, for a new round.
            if let Some(register) = terms.on.as_ref().map(|on| self.register(on.register))
                && (!is_over(terms, now_ms) || item.is_approved())
            {
                register.take_back()?;
            }
            create_dir_durably(item.path()).at(item.path())?;
            write_json(&item.path().join(PROPOSAL), proposal)?;
        }
        if let Some(stored) = item.read_proposal()? {
            self.settle(&membership, &item, &stored.terms, now_ms)?;
        }
        Ok(item)
    }

    /// Has the node fetch again each proposal that has changed on its disk, and writes each such approval again.
    pub(crate) fn mend_proposals(&self) -> Result<(), FolderError> {
        let (node, _lock) = (self.membership()?, self.lock_rounds()?);
        let mut outcome = Ok(());
        for item in self.items()? {
            let checked = self.set_aside_if_damaged(&node, &item);
            outcome = outcome.and(checked.and_then(|()| self.mend_approval(&node, &item)));
        }
        outcome
    }

    /// Only the present federation's organiser is known, so a proposal to an earlier one stays.
    fn set_aside_if_damaged(
        &self,
        node: &Membership,
        item: &ItemFolder,
    ) -> Result<(), FolderError> {
        let Some(mut held) = item.read_proposal()? else { return Ok(()) };
        let names_present = held.terms.federation == node.federation.id();
        // The damage may be in the federation's id.
        held.terms.federation = node.federation.id();
        let is_signed = !matches!(held.check(&node.federation), Err(BadProposal::NotTheOrganisers));
        let is_damaged = is_signed != names_present && !held.terms.is_of_version_3();
        if is_damaged {
            let path = item.path().join(PROPOSAL);
            tracing::warn!("{} is damaged; the node fetches it again", path.display());
            move_durably(&path, &path.with_extension("damaged")).at(&path)?;
        }
        Ok(())
    }

    /// Checks the file of a stored proposal, and a register's roll, and stores them. A round or a series needs its
    /// register to be here.
    pub fn store_files(
        &self,
        item: &ItemFolder,
        file: &[u8],
        roll: impl Read,
    ) -> Result<(), FolderError> {
        let document = Document::parse(item.kind(), file)?;
        self.make_way_for_true_terms(item, &document)?;
        self.check_proposed(item, &document)?;
        self.write_files(item, &document, roll)
    }

    /// Stores a file that is known to be the item's, and any roll and list of changes that it has of its own.
    pub(super) fn write_files(
        &self,
        item: &ItemFolder,
        document: &Document,
        mut roll: impl Read,
    ) -> Result<(), FolderError> {
        let path = item.path().join(ROLL);
        // The roll may be larger than the memory, so it is checked in the file that will hold it.
        let mut receive = |bytes| {
            remove_abandoned_rolls(item.path())?;
            let draft = Draft::beside(&path).at(&path)?;
            draft.file().lock().at(&path)?;
            io::copy(&mut roll.by_ref().take(bytes), &mut draft.file()).at(&path)?;
            Ok::<_, FolderError>((DiskRoll::open(draft.path(), Alarm::default())?, draft))
        };
        let (mut draft, mut list) = (None, None);
        match document {
            Document::Register(register) => {
                let list_bytes = register.change_list().map(|list| u64::from(list.bytes));
                let (keys, file) = receive(
                    list_bytes.map_or(u64::MAX, |bytes| register.attached_bytes() - bytes),
                )?;
                Roll::of_register(register, keys)?;
                draft = Some(file);
                if let Some(bytes) = list_bytes {
                    let list = list.insert(Vec::new());
                    roll.take(bytes).read_to_end(list).at(&path)?;
                    register.check_list(list)?;
                }
            }
            Document::Round(round) if round.manifest().register.is_none() => {
                let (keys, file) = receive(u64::MAX)?;
                Roll::new(round, keys)?;
                draft = Some(file);
            }
            Document::Round(_) | Document::Series(_) => {}
        }
        let _lock = self.lock_rounds()?;
        if item.lacks_files() {
            list.map_or(Ok(()), |list| write(&item.path().join(CHANGES), &list))?;
            draft.map_or(Ok(()), |draft| draft.persist(&path)).at(&path)?;
            write(&item.document_file(), &document.to_bytes())?;
            // A damaged roll was kept only in case there should be no other, and may be large.
            let _ = std::fs::remove_file(path.with_extension("damaged"));
        }
        Ok(())
    }

    /// Stores a proposal with its files, as the node's port does. Only a register has a `roll`.
    pub fn take_proposal(
        &self,
        proposal: &SignedTerms,
        file: &[u8],
        roll: impl Read,
        now_ms: u64,
    ) -> Result<ItemFolder, FolderError> {
        self.store_files(&self.store_proposal(proposal, now_ms)?, file, roll)?;
        self.store_proposal(proposal, now_ms)
    }

    /// Stores a proposal and approves it, for a rehearsal. A register comes before its rounds and series.
    pub fn adopt(
        &self,
        proposal: &SignedTerms,
        document: &Document,
        roll: &[u8],
        now_ms: u64,
    ) -> Result<(), FolderError> {
        self.take_proposal(proposal, &document.to_bytes(), roll, now_ms)?;
        self.approve(document.id(), now_ms)
    }

    /// Has the node take part in a proposed round or series, and run its register. A register can be approved by itself too.
    pub fn approve(&self, id: Digest, now_ms: u64) -> Result<(), FolderError> {
        let membership = self.membership()?;
        let item = self.find_item(id).ok_or(BadProposal::NotTheOrganisers)?;
        let _lock = self.lock_rounds()?;
        let document = item.document()?;
        let terms = self.check_proposed(&item, &document)?;
        let is_outdated =
            matches!(&document, Document::Round(round) if round.manifest().is_outdated());
        if is_outdated && !item.was_approved()? {
            return Err(FolderError::OldVersion(RoundId(id)));
        }
        self.settle(&membership, &item, &terms, now_ms)?;
        item.sync()?;
        if item.is_retired() {
            return Err(FolderError::Stale);
        }
        item.mark(APPROVED)?;
        self.bring_to_board(&membership, &item, &terms)
    }

    /// Marks a series as approved because its board has this server's approval.
    pub(crate) fn restore_approval(&self, id: Digest, now_ms: u64) -> Result<(), FolderError> {
        let (membership, series) = (self.membership()?, self.item(Kind::Series, id));
        let _lock = self.lock_rounds()?;
        let Some(proposal) = series.read_proposal()?.filter(|_| !series.is_retired()) else {
            return Ok(());
        };
        series.mark(APPROVED)?;
        tracing::info!(
            "series {id:.12} is approved again, since its board has this body's approval"
        );
        self.settle(&membership, &series, &proposal.terms, now_ms)
    }

    /// Has the node run a register because a peer has shown a certificate of its board.
    pub(crate) fn join_board(&self, id: RegisterId) -> Result<(), FolderError> {
        let (membership, register) = (self.membership()?, self.register(id));
        let _lock = self.lock_rounds()?;
        match register.state() {
            RoundState::Approved => register.note_begun(),
            RoundState::Proposed if register.is_left()? => Ok(()),
            RoundState::Proposed if self.spend_founding_key(&membership, &register)? => {
                tracing::info!("this node joins register {:.12}, whose board has run", id.0);
                register.mark(BEGUN)
            }
            _ => Ok(()),
        }
    }

    /// That key must be spent before the board runs, or it would later vouch for a lost journal. Returns false while the
    /// register's proposal, which names it, is not here.
    fn spend_founding_key(
        &self,
        node: &Membership,
        register: &RegisterFolder,
    ) -> Result<bool, FolderError> {
        let Some(founding) = register.read_proposal()? else { return Ok(false) };
        self.settle(node, register, &founding.terms, 0)?;
        register.sync().map(|()| true)
    }

    /// Whether the organiser has sent a later proposal for the same vote. That only tells the operator which to read.
    pub fn is_corrected(&self, id: Digest) -> Result<bool, FolderError> {
        let known = self.proposals()?;
        Ok(known.iter().any(|(_, terms)| terms.id == id && is_corrected(terms, &known)))
    }

    /// The proposals that peers may still need to hear of, registers first. Older ones name only keys that have expired.
    pub fn recent_proposals(&self, now_ms: u64) -> Result<Vec<Digest>, FolderError> {
        let (federation, known) = (self.membership()?.federation.id(), self.proposals()?);
        let is_recent = |terms: &Terms| {
            terms.federation == federation && !terms.is_of_version_3() && !is_old(terms, now_ms)
        };
        Ok(known.into_iter().map(|(_, terms)| terms).filter(is_recent).map(|it| it.id).collect())
    }

    /// The one-time keys that known proposals take, of any federation. A new proposal with one of them is refused.
    pub(crate) fn taken_keys(&self) -> Result<BTreeSet<OneTimeKey>, FolderError> {
        let known = self.proposals()?.into_iter();
        Ok(known.flat_map(|(_, terms)| terms.keys.of_nodes).flatten().collect())
    }

    /// Does what time has made due, and finishes what a crash cut short. Trouble with one round does not keep
    /// the others from being tidied.
    pub fn tidy(&self, now_ms: u64) -> Result<(), FolderError> {
        let (membership, lock) = (self.membership()?, self.lock_rounds()?);
        let known = self.proposals()?;
        let mut outcome = self.note_first_federation(&membership.federation);
        for (item, terms) in &known {
            outcome = outcome.and(self.settle(&membership, item, terms, now_ms));
            let never_approved = || item.was_approved().is_ok_and(|was| !was);
            if is_old(terms, now_ms) && item.is_retired() && never_approved() {
                outcome = outcome.and(fs::remove_dir_all(item.path()).at(item.path()));
            }
        }
        for item in self.items()? {
            outcome = outcome.and(item.clear());
        }
        drop(lock);
        outcome.and(self.renew_keys(now_ms))
    }

    fn proposals(&self) -> Result<Vec<(ItemFolder, Terms)>, FolderError> {
        let mut proposals = Vec::new();
        for item in self.items()? {
            // A read error must not hide a proposal, or a second one could take the same one-time keys.
            if let Some(proposal) = item.read_proposal()? {
                proposals.push((item, proposal.terms));
            }
        }
        Ok(proposals)
    }

    /// Refuses terms for an id that the node knows as something else.
    fn check_against_held(&self, node: &Membership, terms: &Terms) -> Result<(), FolderError> {
        let Some(held) = self.find_item(terms.id) else { return Ok(()) };
        let fits = |document: Document| terms.check_document(&node.federation, &document).is_ok();
        if held.kind() == terms.kind && held.document_if_sound()?.is_none_or(fits) {
            return Ok(());
        }
        Err(FolderError::OtherFile(terms.id))
    }

    /// A restored round takes the first terms that it is sent. If its file shows them false, the file stays and they go.
    fn make_way_for_true_terms(
        &self,
        item: &ItemFolder,
        document: &Document,
    ) -> Result<(), FolderError> {
        let (federation, _lock) = (self.membership()?.federation, self.lock_rounds()?);
        let is_false = |it: SignedTerms| {
            it.check(&federation).is_ok() && it.terms.check_document(&federation, document).is_err()
        };
        if (item.kind(), item.digest()) == (Kind::Round, document.id())
            && item.try_has(APPROVED)?
            && item.read_proposal()?.is_some_and(is_false)
        {
            item.unmark(&[PROPOSAL])?;
            write(&item.document_file(), &document.to_bytes())?;
        }
        Ok(())
    }

    fn check_proposed(&self, item: &ItemFolder, document: &Document) -> Result<Terms, FolderError> {
        let federation = self.membership()?.federation;
        let proposal = item.proposal().ok_or(BadProposal::NotTheOrganisers)?;
        if proposal.terms.is_of_version_3() {
            return Err(FolderError::OldVersion(RoundId(item.digest())));
        }
        proposal.check(&federation)?;
        proposal.terms.check_document(&federation, document)?;
        if let Document::Register(register) = document {
            self.check_line(register)?;
        }
        if let Some((on, manifest)) = proposal.terms.on.as_ref().zip(document.manifest()) {
            let register = self.register(on.register);
            if matches!(register.state(), RoundState::Fetching | RoundState::Removed) {
                return Err(FolderError::NoRegister(on.register.0));
            }
            register.read()?.fits(manifest)?;
        }
        Ok(proposal.terms)
    }

    /// Refuses a new proposal that is too old, takes a key that another has taken, or is one too many.
    fn check_room(&self, node: &Membership, terms: &Terms, now_ms: u64) -> Result<(), FolderError> {
        if is_old(terms, now_ms) {
            return Err(FolderError::Stale);
        }
        let known = self.proposals()?;
        let name = |terms: &Terms| round_name(terms.keys.nonce(&node.federation));
        let own_name = name(terms);
        for (_, other) in &known {
            // Any two boards share an honest node, so this keeps a key from serving two rounds even if its
            // owner is away, or has had its disk rolled back.
            if let Some(owner) = terms.keys.clash_with(&other.keys) {
                let name = node.federation.nodes.get(owner).map(|it| it.name.clone());
                return Err(FolderError::KeyTaken(name.unwrap_or_default(), other.id));
            }
            let are_rounds = (terms.kind, other.kind) == (Kind::Round, Kind::Round);
            if other.id == terms.id || (are_rounds && name(other) == own_name) {
                return Err(FolderError::AddressTaken(other.id));
            }
        }
        let unapproved = known.iter().filter(|(item, it)| {
            (it.kind, it.federation) == (terms.kind, terms.federation) && !item.takes_part()
        });
        // No date removes a register, or a round with a secret, so those that are over would pile up for good.
        let held =
            unapproved.clone().filter(|(item, it)| !item.is_retired() && !is_over(it, now_ms));
        // A restored node hears again of last week's rounds, which wait for nobody.
        let waiting =
            held.clone().filter(|other| waits(other, &known, now_ms) && !corrects(terms, &other.1));
        let would_wait = now_ms <= terms.until_ms && !is_corrected(terms, &known);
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

    /// Gives a proposal its one-time key, removes it if it is obsolete, and completes its approval.
    fn settle(
        &self,
        node: &Membership,
        item: &ItemFolder,
        terms: &Terms,
        now_ms: u64,
    ) -> Result<(), FolderError> {
        if item.try_has(APPROVED)? {
            return self.bring_to_board(node, item, terms);
        }
        if let Some(unused) = self.own_unused_key(node, terms)? {
            if item.kind() == Kind::Register && !item.was_approved()? {
                // The key was still unused, so the node cannot have voted on this board. Nothing else gives a register
                // an empty journal: without one, the node waits until its peers show that voting is safe.
                let journal = item.journal_dir();
                create_dir_durably(&journal).at(&journal)?;
                parmix_board::init_journal(&journal).map_err(io::Error::other).at(&journal)?;
            }
            if item.kind() == Kind::Round && node.me.index() < node.federation.server_count() {
                self.round(RoundId(terms.id)).take_secret(&unused)?;
            } else {
                destroy_seed(&unused)?;
            }
        }
        if !item.try_has(REMOVED)? && !item.was_approved()? && self.is_stale(item, terms, now_ms)? {
            item.mark(STALE)?;
            item.mark(REMOVED)?;
            item.keep_only(Keep::Proposal)?;
        }
        Ok(())
    }

    /// Whether an unapproved proposal can go. A clock may be wrong, so it takes nothing from a node that could still
    /// play its part. It never takes a register, whose board outlasts its rounds and needs a restored node back.
    fn is_stale(&self, item: &ItemFolder, terms: &Terms, now_ms: u64) -> Result<bool, FolderError> {
        if item.kind() == Kind::Register || !is_over(terms, now_ms) || !item.is_secret_gone() {
            return Ok(false);
        }
        if let Some(on) = &terms.on
            && self.register(on.register).has_journal()?
        {
            return Ok(false);
        }
        // Under an embargo the round may still need this node, so the week counts from the embargo's end.
        let document = item.document_if_sound()?;
        let reveal_ms = document.as_ref().and_then(Document::manifest).map(|it| it.times.reveal_ms);
        Ok(now_ms > reveal_ms.unwrap_or(0) + OVER_AFTER_MS)
    }

    /// Approves the register of an approved round or series, and leaves the acts that put it on that board. After a
    /// restore this waits until the files have been fetched.
    fn bring_to_board(
        &self,
        node: &Membership,
        item: &ItemFolder,
        terms: &Terms,
    ) -> Result<(), FolderError> {
        let Some(on) = &terms.on else { return Ok(()) };
        let (register, id) = (self.register(on.register), item.digest());
        let needs_acts = !item.is_retired() && !register.acts_dir().join(id.to_string()).exists();
        if (register.is_approved() && !needs_acts) || !item.life()?.covers_register() {
            return Ok(());
        }
        // The operator approved an id, and only the file with that id says which register that covers.
        let document = item.document_if_sound()?.filter(|document| bears_out(document, terms));
        let Some(document) = document else { return Ok(()) };
        match register.state() {
            RoundState::Approved => {}
            RoundState::Proposed if self.spend_founding_key(node, &register)? => {}
            _ => return Ok(()),
        }
        if !register.try_has(APPROVED)? {
            register.mark(APPROVED)?;
        }
        if !needs_acts {
            return Ok(());
        }
        register.keep_acts(&id.to_string(), &self.approving_acts(node, on, &document)?)
    }

    fn approving_acts(
        &self,
        node: &Membership,
        on: &OnRegister,
        document: &Document,
    ) -> Result<Vec<SignedAct>, FolderError> {
        let (id, mut acts) = (document.id(), on.acts());
        for (part, bytes) in (0..).zip(document.to_bytes().chunks(TEXT_PART_BYTES)) {
            acts.push(Act::Text { id, part, bytes: bytes.to_vec() }.sign(on.register, &node.key));
        }
        acts.extend(self.register(on.register).sign(|server| Act::Approve { id, server })?);
        Ok(acts)
    }

    /// An approval's mark and its acts vouch for each other. The board would refuse acts that have changed, a server that
    /// has lost the mark would do no work in the round, and nobody would be told of either.
    fn mend_approval(&self, node: &Membership, item: &ItemFolder) -> Result<(), FolderError> {
        let on = item.read_proposal()?.and_then(|proposal| proposal.terms.on);
        let Some(on) = on.filter(|_| !item.is_retired()) else { return Ok(()) };
        let (register, name) = (self.register(on.register), item.digest().to_string());
        let held = read_if_there(&register.acts_dir().join(&name))?;
        let Some((held, document)) = held.zip(item.document_if_sound()?) else { return Ok(()) };
        let acts = self.approving_acts(node, &on, &document)?;
        let are_sound = borsh::from_slice(&held).is_ok_and(|held: Vec<SignedAct>| held == acts);
        match (item.try_has(APPROVED)?, are_sound) {
            (true, false) => register.keep_acts(&name, &acts),
            // A round that has lost its secret too needs its backup, which brings the mark.
            (false, true) if self.round(RoundId(item.digest())).has_secret() => {
                tracing::warn!("round {:.12} had lost the mark of its approval", item.digest());
                item.mark(APPROVED)
            }
            _ => Ok(()),
        }
    }

    /// The file of this node's key in a proposal, if nothing has taken it yet.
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

/// Whether `terms` put a round or a series where its file does. A round that a chair has called has no terms at all.
pub(super) fn bears_out(document: &Document, terms: &Terms) -> bool {
    let is_called = matches!(document, Document::Round(round) if round.manifest().series.is_some());
    let named = document.manifest().and_then(|manifest| manifest.register);
    !is_called && named == terms.on.as_ref().map(|on| on.register)
}

/// Whether a round or a series is its vote's latest, and has its cutoff ahead. Without a manifest, only the latest
/// cutoff is known.
fn waits((item, terms): &(ItemFolder, Terms), known: &Known, now_ms: u64) -> bool {
    let cutoff_ms = || match item.document() {
        Ok(Document::Round(round)) => round.manifest().times.cutoff_ms,
        _ => terms.until_ms,
    };
    terms.on.is_some() && !is_corrected(terms, known) && now_ms <= cutoff_ms()
}

fn is_corrected(terms: &Terms, known: &Known) -> bool {
    known.iter().any(|(_, other)| corrects(other, terms))
}

fn corrects(later: &Terms, earlier: &Terms) -> bool {
    let both = later.on.as_ref().zip(earlier.on.as_ref());
    both.is_some_and(|(later, earlier)| later.vote == earlier.vote && later.at_ms > earlier.at_ms)
}

/// Whether a proposal is over, unless it has an embargo, or is a register with a round that is not.
fn is_over(terms: &Terms, now_ms: u64) -> bool {
    now_ms > terms.until_ms.saturating_add(OVER_AFTER_MS)
}

/// Whether every key that a proposal takes has expired, and a register's term has ended, so that nothing is lost by
/// forgetting it.
fn is_old(terms: &Terms, now_ms: u64) -> bool {
    let lives = if terms.kind == Kind::Register { 2 } else { 1 };
    now_ms > terms.until_ms.saturating_add(lives * KEY_LIFE_MS)
}

/// Removes the copies of a roll that killed processes have left in a folder. No other draft is longer than a manifest,
/// and a living process keeps its copy locked.
fn remove_abandoned_rolls(dir: &std::path::Path) -> Result<(), FolderError> {
    for path in super::files::list(dir)? {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if name.starts_with(parmix_system::durable::UNFINISHED)
            && let Ok(file) = std::fs::File::open(&path)
            && file.metadata().at(&path)?.len() > MAX_MANIFEST_BYTES as u64
            && file.try_lock().is_ok()
        {
            let _ = std::fs::remove_file(&path);
        }
    }
    Ok(())
}

#[test]
fn only_a_long_draft_that_nobody_holds_is_removed() -> Result<(), Box<dyn std::error::Error>> {
    let dir = tempfile::tempdir()?;
    let make = |len| {
        let draft = Draft::beside(&dir.path().join(ROLL))?;
        draft.file().set_len(len).map(|()| draft)
    };
    let (abandoned, held, short) = (make(1 << 25)?, make(1 << 25)?, make(1000)?);
    held.file().lock()?;
    remove_abandoned_rolls(dir.path())?;
    assert_eq!([abandoned, held, short].map(|draft| draft.path().exists()), [false, true, true]);
    Ok(())
}
