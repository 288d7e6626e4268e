//! Signing a successor: as an issuer, that its list of changes is complete, or as an old body, that the roll may pass.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{
    line::{fetch_lineage, fetch_votes, post_lineage},
    printable,
};
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    Action,
    register::{Endorsement, Knowledge, Lineage, Missing, Register, Role, parse_changes},
};

use super::{
    addresses,
    changes::{SECOND_ISSUERS_LIST, count_omitted, list_of},
    desk::DeskCopy,
};
use crate::{
    Folder,
    blocking::block_on,
    board::{Board, options},
    files::{self, SUCCESSOR},
    issuer::{ledger, map::Map},
};

/// A node looks at its folder every five seconds.
const SIGNING_PATIENCE: Duration = Duration::from_secs(30);

/// A successor that has been proposed, with all that its nodes hold of it.
pub struct Offer {
    pub successor: Arc<Register>,
    pub lineage: Lineage,
    /// The list that it starts with, which has been checked.
    pub changes: Vec<u8>,
    parent: Arc<Register>,
}

impl Offer {
    /// The signer knows this `lineage` already, and may hold the list of `changes`. The nodes supply the rest.
    pub fn new(
        successor: Register,
        mut lineage: Lineage,
        changes: Option<Vec<u8>>,
    ) -> Result<Self> {
        ensure!(
            successor.number() > 0,
            "it succeeds no register, or an earlier release proposed it; ask the organiser for the latest {SUCCESSOR}"
        );
        let successor = Arc::new(successor);
        lineage.insert(&successor)?;
        let urls = addresses(lineage.registers());
        block_on(async { Ok(fetch_lineage(&mut lineage, &urls, &options()).await?) })?;
        let parent = successor.parent().and_then(|id| lineage.get(id)).cloned();
        let parent = parent.context(
            "no node knows the register before it; run this again when the new nodes are up",
        )?;
        successor.continues(&parent)?;
        let changes = changes.map_or_else(|| list_of(&successor), Ok)?;
        successor.check_list(&changes)?;
        Ok(Self { successor, lineage, changes, parent })
    }

    /// Who must still sign. A node signs a moment after its operator has approved, so this waits for those that have.
    pub fn missing(&mut self) -> Result<Missing> {
        let (id, urls) = (self.successor.id(), addresses([&self.successor]));
        let (board, end) = (Board::of(&self.successor)?, Instant::now() + SIGNING_PATIENCE);
        loop {
            let missing = self.lineage.missing(id);
            let quorum = self.successor.committee().quorum();
            if missing.is_ripe()
                || !missing.issuers.is_empty()
                || Instant::now() > end
                || board.approvals(id.0)?.count(true, usize::MAX) < quorum
            {
                return Ok(missing);
            }
            block_on(async { Ok(fetch_lineage(&mut self.lineage, &urls, &options()).await?) })?;
        }
    }

    /// The votes that wait for it to start.
    pub fn votes(&self) -> Result<Vec<Digest>> {
        block_on(async { Ok(fetch_votes(&self.successor, &options()).await?) })
    }

    /// What it changes.
    pub fn words(&self) -> Result<String> {
        differences(&self.parent, &self.successor, &self.changes)
    }

    /// Gives the successor's nodes the signatures in its lineage. Fails unless an honest one has them, to pass them on.
    pub fn publish(&self) -> Result<Missing> {
        let urls = addresses([&self.successor]);
        let answers =
            block_on(async { Ok(post_lineage(&self.lineage, &urls, &options()).await?) })?;
        ensure!(
            answers.iter().flatten().count() >= self.successor.threshold(),
            "it is signed, but too few of the new nodes took the signature. Run this again when they are up"
        );
        Ok(self.lineage.missing(self.successor.id()))
    }
}

/// Signs the folder's `successor.json`, if `agrees` says yes to it. Returns who must sign next, or `None` after a no.
pub fn sign_as_issuer(
    folder: &Folder,
    agrees: impl FnOnce(&Offer) -> Result<bool>,
) -> Result<Option<Missing>> {
    let _lock = folder.lock()?;
    ensure!(
        folder.has(SUCCESSOR)?,
        "there is no {SUCCESSOR} here; save the organiser's in this folder"
    );
    let offer = Offer::new(folder.latest_register()?, Lineage::new(&folder.register()?), None);
    let mut offer = offer.with_context(|| format!("cannot use {SUCCESSOR}"))?;
    let desk = DeskCopy::check(folder, &offer.parent)?;
    let lost = count_omitted(&desk.changes, &offer.changes)?;
    // Once the register runs, the desk holds its later changes too.
    if lost > 0 && !offer.lineage.is_founded(offer.successor.id()) {
        files::replace(
            &folder.path(SECOND_ISSUERS_LIST),
            &Knowledge { changes: desk.changes, ..Knowledge::default() }.list(),
        )?;
        bail!(
            "nothing was signed, since the new register's list lacks {lost} of the changes that this desk has seen. Give \
             {SECOND_ISSUERS_LIST} to the organiser, who saves it in the folder with the roll and runs `parmix propose` again"
        );
    }
    ledger::require_logged_changes(folder, &parse_changes(&offer.changes)?)?;
    if let Some(warning) =
        desk.warning().filter(|_| !offer.lineage.is_founded(offer.successor.id()))
    {
        folder.say(warning);
    }
    if !agrees(&offer)? {
        return Ok(None);
    }
    endorse(folder, &desk, &mut offer.lineage, &offer.successor)?;
    offer.publish().map(Some)
}

/// Adds `successor` to the `lineage`, with the signature of the issuer whose folder this is.
pub(super) fn endorse(
    folder: &Folder,
    desk: &DeskCopy,
    lineage: &mut Lineage,
    successor: &Register,
) -> Result<()> {
    let (id, key) = (successor.id(), issuer_key(folder, successor)?);
    lineage.insert(successor)?;
    if !lineage.is_founded(id) {
        desk.pass_on(folder, id)?;
    }
    Ok(lineage.endorse(id, Endorsement::sign(Role::Issuer, id, &key))?)
}

pub(super) fn issuer_key(folder: &Folder, register: &Register) -> Result<SigningKey> {
    let map = Map::open(folder, register).context(
        "only the issuers can pass the roll to a new register, and that takes the help desk's secrets. If `parmix forget` \
         has destroyed them, the members need new letters",
    )?;
    Ok(map.0.issuer().key())
}

/// What passing the roll on changes, for whoever is asked to agree.
pub fn differences(old: &Register, successor: &Register, changes: &[u8]) -> Result<String> {
    let changes = parse_changes(changes)?;
    let revocations = changes.iter().filter(|change| change.body.action == Action::Revoke).count();
    let mut words = format!(
        "\nThe handover\n  THE ROLL PASSES FOR GOOD from register {:.12} to register {:.12}, once {} of the old nodes agree, {} of \
         them servers.\n  Members keep their codes. Changes to the roll that stay in force: {}, with {revocations} to revoke.\n  \
         No vote, mark for paper or withdrawal of a candidate goes with it.\n  \
         Any {} of the {} new servers together can then read every new ballot.\n",
        old.id(),
        successor.id(),
        old.committee().quorum(),
        old.approvals_needed(),
        changes.len(),
        successor.threshold(),
        successor.server_count(),
    );
    for (verb, these, others) in [("Leaves", old, successor), ("Joins ", successor, old)] {
        for node in these.file().nodes() {
            if others.file().nodes().all(|other| other != node) {
                let (name, url) = (printable(&node.name), printable(&node.url));
                words += &format!("  {verb}  key {:.16}  {name}  {url}\n", node.key);
            }
        }
    }
    Ok(words)
}
