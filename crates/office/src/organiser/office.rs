//! The folder that `parmix federation` makes for the organiser.
//!
//! | path | what |
//! |---|---|
//! | `federation.json` | what every body joins |
//! | `organiser.key` | signs proposals |
//! | `box-keys.json` | the one-time keys that each node was last known to offer |
//! | `proposed/ID` | the terms of each proposal, so that it can be sent again, and no other takes its one-time keys |
//!
//! No note here says which round is in force, so an old copy of the folder cannot give a vote a second result.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use parmix_api::RoundState;
use parmix_client::FederationClient;
use parmix_crypto::{
    Digest,
    sign::{SigningKey, VerifyingKey},
};
use parmix_protocol::{
    federation::{Federation, OnRegister, OneTimeKey, RoundKeys, SignedTerms, Terms},
    manifest::{IssuerInfo, Times},
    register::{Register, RegisterFile, RegisterId},
};
use parmix_system::durable::{create_dir_durably, write_durably};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::{Board, Said},
    files,
    plan::Plan,
};

pub const FEDERATION: &str = "federation.json";
pub const KEY: &str = "organiser.key";
pub const BOX_KEYS: &str = "box-keys.json";
const PROPOSED: &str = "proposed";
/// A node makes new one-time keys every five seconds.
const NEW_KEY_WAIT: Duration = Duration::from_secs(12);

/// What a proposal was made from, besides its folder's own files.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proposed {
    pub terms: Terms,
    /// The key that names the folder from which it was proposed, and every copy of that: the first issuer's, or a later vote's own.
    pub issuer: Option<VerifyingKey>,
    /// A register's file, by which its board is found once a correction has put another in the folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub register: Option<RegisterFile>,
    /// A round's times, against which the register's other votes are held.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub times: Option<Times>,
}

/// A proposal of a round or a series.
pub struct OfVote {
    pub id: Digest,
    pub on: OnRegister,
}

/// For each node, its word for the keys that each node offers.
type Offers = Vec<Vec<Vec<OneTimeKey>>>;

/// The organiser's folder.
pub struct Office {
    dir: PathBuf,
    pub federation: Federation,
    /// The vote for which it was opened.
    folder: Folder,
    /// The organiser's answer to [`Refusal::KeysTaken`], once there is one.
    pub tell_of_lost: Option<bool>,
}

impl Office {
    pub fn open(plan: &Plan) -> Result<Self> {
        let dir = plan.folder.path(&plan.federation);
        let office = Self {
            dir,
            folder: plan.folder.clone(),
            tell_of_lost: None,
            federation: read_federation(plan)?,
        };
        office.recover(plan.folder.dir())?;
        office.recover(&plan.home()).map(|()| office)
    }

    pub fn key(&self) -> Result<SigningKey> {
        files::read_key(&self.dir.join(KEY))
    }

    /// Picks a one-time key for each node that has offered one which lasts until `until_ms`, and is not among `others`.
    pub fn choose_keys(
        &self,
        until_ms: u64,
        others: &RoundKeys,
        issuers: &[IssuerInfo],
    ) -> Result<RoundKeys> {
        let federation = &self.federation;
        let client = FederationClient::new(federation)?;
        let answers = self.offered_keys(&client, others)?;
        let mut known: Vec<Vec<OneTimeKey>> = read_json(&self.dir.join(BOX_KEYS))?;
        known.resize(federation.nodes.len(), Vec::new());
        let mut proposed = self.taken()?;
        proposed.extend(others.of_nodes.iter().flatten());
        // A manifest may hold no key twice, and a liar could offer another node's or an issuer's as its own.
        let mut listed = BTreeSet::from_iter(federation.nodes.iter().map(|node| node.key.0));
        listed.extend(issuers.iter().map(|issuer| issuer.key.0));
        let mut of_nodes = Vec::new();
        for ((number, node), known) in federation.nodes.iter().enumerate().zip(&mut known) {
            let is_free = |key: &OneTimeKey| !proposed.contains(key) && key.is_by(node.key);
            let offers =
                |answer: &Vec<Vec<OneTimeKey>>| answer.get(number).cloned().unwrap_or_default();
            let own = answers.get(number).map(offers).unwrap_or_default();
            // Without the node's own word, the newest keys are those that it most likely still has.
            let mut keys = BTreeSet::from_iter(own);
            if !keys.iter().any(is_free) {
                keys.extend(answers.iter().flat_map(offers).chain(known.drain(..)));
            }
            *known = keys.into_iter().filter(is_free).collect();
            // A key that its peers no longer list may have gone to a round of an earlier federation.
            let tellers = |key: &OneTimeKey| {
                let lists = answers.iter().filter_map(|answer| answer.get(number));
                lists.filter(|keys| keys.contains(key)).count()
            };
            let is_vouched_for = |key: &OneTimeKey| tellers(key) > federation.tolerate.into();
            known.sort_by_key(|key| Reverse((is_vouched_for(key), key.expires_ms, tellers(key))));
            let usable = |key: &&OneTimeKey| key.expires_ms >= until_ms && listed.insert(key.key.0);
            of_nodes.push(known.iter().find(usable).copied());
        }
        write_json(&self.dir.join(BOX_KEYS), &known)?;
        Ok(RoundKeys { salt: files::random_digest()?, of_nodes })
    }

    /// Each node's word for the keys on offer. If proposals that never arrived have taken the nodes' whole stock, the
    /// organiser may send one of them after all, since only that makes a node offer a new key.
    fn offered_keys(&self, client: &FederationClient<'_>, others: &RoundKeys) -> Result<Offers> {
        let ask = || block_on(async { Ok(client.offered_keys().await) });
        let answers = ask()?;
        let Some(terms) = self.holds_the_stock(&answers, others)? else { return Ok(answers) };
        if !self.tell_of_lost.ok_or(Refusal::KeysTaken { by: terms.id })? {
            return Ok(answers);
        }
        let (key, began) = (self.key()?, Instant::now());
        let proposal = SignedTerms::new(terms, &key);
        block_on(async {
            client.mention(&proposal, &key).await;
            Ok(())
        })?;
        loop {
            std::thread::sleep(Duration::from_millis(500));
            let answers = ask()?;
            if self.exhausted(&answers, others)?.is_empty() || began.elapsed() > NEW_KEY_WAIT {
                return Ok(answers);
            }
        }
    }

    /// The nodes that offer keys, and only such as are taken.
    fn exhausted<'a>(
        &self,
        answers: &'a Offers,
        others: &RoundKeys,
    ) -> Result<Vec<(usize, &'a Vec<OneTimeKey>)>> {
        let mut taken = self.taken()?;
        taken.extend(others.of_nodes.iter().flatten());
        let own =
            answers.iter().enumerate().filter_map(|(number, it)| Some((number, it.get(number)?)));
        Ok(own
            .filter(|(_, keys)| !keys.is_empty() && keys.iter().all(|key| taken.contains(key)))
            .collect())
    }

    /// A lost proposal that has taken a key of over T exhausted nodes, so that liars alone cannot have it sent.
    fn holds_the_stock(&self, answers: &Offers, others: &RoundKeys) -> Result<Option<Terms>> {
        let (exhausted, notes) = (self.exhausted(answers, others)?, notes_in(&self.dir)?);
        let mut lost = Vec::from_iter(notes.into_iter().map(|proposed| proposed.terms));
        lost.retain(|terms| {
            let key_of = |number: usize| terms.keys.of_nodes.get(number).copied().flatten();
            let held = exhausted
                .iter()
                .filter(|(number, keys)| key_of(*number).is_some_and(|key| keys.contains(&key)));
            !terms.is_of_version_3() && held.count() > usize::from(self.federation.tolerate)
        });
        // A vote's latest proposal would hide its others from the operators.
        Ok(lost.into_iter().min_by_key(|terms| terms.on.as_ref().map(|on| on.at_ms)))
    }

    pub fn proposed(&self, id: Digest) -> Result<Proposed> {
        read_json(&self.dir.join(PROPOSED).join(id.to_string()))
            .context("this was not proposed from this federation's folder")
    }

    /// The terms of every round and series that was proposed on a register.
    pub fn proposed_on(&self, register: RegisterId) -> Result<Vec<Terms>> {
        let all = notes_in(&self.dir)?.into_iter().map(|proposed| proposed.terms);
        Ok(all
            .filter(|terms| terms.on.as_ref().is_some_and(|on| on.register == register))
            .collect())
    }

    /// The latest proposal of each vote, if that is on this register.
    pub fn latest_on(&self, register: RegisterId) -> Result<Vec<Proposed>> {
        let mut notes = notes_in(&self.dir)?;
        notes.sort_by_key(|note| note.terms.on.as_ref().map(|on| on.at_ms));
        let by_vote = notes.into_iter().filter_map(|it| Some((it.terms.on.as_ref()?.vote, it)));
        let mut latest = Vec::from_iter(BTreeMap::from_iter(by_vote).into_values());
        latest.retain(|note| note.terms.on.as_ref().is_some_and(|on| on.register == register));
        Ok(latest)
    }

    /// The vote of a proposal that was made from the vote's own folder, to whatever federation.
    pub fn own_vote(&self, id: Digest) -> Result<Option<Digest>> {
        let own = notes_in(self.folder.dir())?.into_iter().find(|note| note.terms.id == id);
        Ok(own.and_then(|note| Some(note.terms.on?.vote)))
    }

    pub fn register(&self, id: RegisterId) -> Result<Arc<Register>> {
        Ok(Register::new(self.proposed(id.0)?.register.context("it is no register")?)?.into())
    }

    /// Whether the nodes say that a register's board will never make another block.
    pub fn has_lost(&self, register: &Arc<Register>) -> Result<bool> {
        Ok(Board::of(register)?.is_lost()? || self.is_removed_everywhere(register)?)
    }

    /// Whether every node says that it has removed a register that it was sent. One that keeps it can give the others its board.
    fn is_removed_everywhere(&self, register: &Arc<Register>) -> Result<bool> {
        let Ok(Proposed { terms, .. }) = self.proposed(register.id().0) else { return Ok(false) };
        block_on(async {
            if Board::of(register)?.ask(|_| ()).await != Said::NotStarted {
                return Ok(false);
            }
            let (client, key) = (FederationClient::new(&self.federation)?, self.key()?);
            let answers = client.mention(&SignedTerms::new(terms, &key), &key).await;
            Ok(answers.iter().all(|it| matches!(it, Ok(RoundState::Removed))))
        })
    }

    /// Whether the nodes refuse a register that they were sent, since an earlier proposal has one of its founding keys.
    pub fn is_refused_for_good(&self, register: &Register) -> Result<bool> {
        let Ok(Proposed { terms, .. }) = self.proposed(register.id().0) else { return Ok(false) };
        let (client, key) = (FederationClient::new(&self.federation)?, self.key()?);
        block_on(async { Ok(client.is_key_taken(&SignedTerms::new(terms, &key), &key).await) })
    }

    /// The proposals of the folder's vote, oldest first. `issuer` finds them if the folder is a copy from before
    /// the first. A new folder takes over the vote of the round that it `replaces`.
    pub fn vote(
        &self,
        issuer: Option<VerifyingKey>,
        replaces: Option<Digest>,
    ) -> Result<Vec<OfVote>> {
        let (mut proposals, mut own_votes) = (Vec::new(), BTreeSet::new());
        for Proposed { terms, issuer: owner, .. } in notes_in(&self.dir)? {
            let Some(on) = terms.on else { continue };
            let is_own = files::exists(&self.folder.path(PROPOSED).join(terms.id.to_string()))?;
            if is_own || (issuer.is_some() && owner == issuer) {
                own_votes.insert(on.vote);
            }
            proposals.push(OfVote { id: terms.id, on });
        }
        if let Some(old) = replaces {
            let named = proposals.iter().find(|proposal| proposal.id == old).context(
                "--replaces names no round that was proposed from here. With other bodies a vote is a new one, so \
                 leave that out. If the federation's folder is from a backup, first run `parmix propose` in that round's folder",
            )?;
            ensure!(
                own_votes.iter().all(|&own| own == named.on.vote),
                "this folder has proposed a vote of its own, which does not replace round {old:.12}. To correct this \
                 folder's own round, leave --replaces out. To be rid of the other, ask the bodies to abort or decline it"
            );
            own_votes.insert(named.on.vote);
        }
        proposals.retain(|proposal| own_votes.contains(&proposal.on.vote));
        proposals.sort_by_key(|proposal| proposal.on.at_ms);
        Ok(proposals)
    }

    /// From now on no other proposal gets these keys. The vote's folder keeps a copy, since this one may be put back
    /// from an older backup.
    pub fn note(&self, proposed: &Proposed) -> Result<()> {
        let file = fs::File::open(&self.dir).and_then(|dir| dir.lock().map(|()| dir));
        let _lock = file.with_context(|| format!("cannot lock {}", self.dir.display()))?;
        // Another round may have been proposed while this one waited for the organiser's yes.
        let taken = self.taken()?;
        ensure!(
            proposed.terms.keys.of_nodes.iter().flatten().all(|key| !taken.contains(key)),
            "another round has since taken this one's one-time keys; run this again"
        );
        write_note(&self.dir, proposed)?;
        write_note(self.folder.dir(), proposed)
    }

    /// Takes back from a vote's folder whatever this one has lost.
    fn recover(&self, folder: &Path) -> Result<()> {
        for copy in notes_in(folder)? {
            let own = self.dir.join(PROPOSED).join(copy.terms.id.to_string());
            if copy.terms.federation == self.federation.id() && !files::exists(&own)? {
                write_note(&self.dir, &copy)?;
            }
        }
        Ok(())
    }

    fn taken(&self) -> Result<BTreeSet<OneTimeKey>> {
        let notes = notes_in(&self.dir)?.into_iter();
        Ok(notes.flat_map(|proposed| proposed.terms.keys.of_nodes).flatten().collect())
    }
}

pub fn read_federation(plan: &Plan) -> Result<Federation> {
    let bytes =
        plan.folder.read(plan.federation.join(FEDERATION)).context(Refusal::NoFederation)?;
    Ok(Federation::parse(&bytes)?)
}

pub(super) fn notes_in(folder: &Path) -> Result<Vec<Proposed>> {
    let (dir, mut notes) = (folder.join(PROPOSED), Vec::new());
    if files::exists(&dir)? {
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().parse::<Digest>().is_ok() {
                notes.push(read_json(&entry.path())?);
            }
        }
    }
    Ok(notes)
}

fn write_note(folder: &Path, proposed: &Proposed) -> Result<()> {
    let dir = folder.join(PROPOSED);
    create_dir_durably(&dir).with_context(|| files::cannot_write(&dir))?;
    write_json(&dir.join(proposed.terms.id.to_string()), proposed)
}

pub(super) fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&files::read(path)?)
        .with_context(|| format!("{} is damaged", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_durably(path, &serde_json::to_vec_pretty(value)?)
        .with_context(|| files::cannot_write(path))
}
