//! Which register of a line a later vote belongs on, and founding the next one (spec 5.8).
//!
//! | in the folder with the roll | what |
//! |---|---|
//! | `successor.json` | the register that the desk writes to, unless that is the first |
//! | `successors/ID.json`, `ID.changes` | each successor that was proposed, and the list that it starts with |
//! | `successors/lineage.json` | the signatures that this folder has made or seen. They outlast the nodes' disks |

mod changes;
mod desk;
mod kept;
mod signing;

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use parmix_client::{
    FederationClient, Hosts, excerpt,
    line::{fetch_lineage, post_lineage},
    printable,
};
use parmix_protocol::{
    chain::quorum_for,
    register::{Lineage, Previous, Register},
};

pub use self::signing::{Offer, differences, sign_as_issuer};
use self::{changes::Survey, desk::DeskCopy, kept::Kept};
use super::office::Office;
use crate::{
    Folder, Refusal,
    blocking::block_on,
    board::options,
    issuer::{ledger, map::Map, roll::has_given_letters},
};

const RESTART_TIME: Duration = Duration::from_secs(10);

/// Where a vote that uses an earlier one's letters goes.
pub(super) struct Line {
    /// The vote's register, or the parent of the one that it founds.
    pub register: Arc<Register>,
    pub founding: Option<Founding>,
    lineage: Lineage,
    kept: Kept,
    /// Why the desk cannot begin on a successor by itself.
    desk_warning: Option<&'static str>,
}

/// What a new register continues.
pub(super) struct Founding {
    pub previous: Previous,
    /// The list of changes to the roll that it starts with.
    pub changes: Vec<u8>,
    desk: DeskCopy,
}

impl Line {
    /// `home` is the folder with the roll. With `new_register`, the vote goes on no register that exists.
    pub fn find(home: &Folder, office: &Office, new_register: bool) -> Result<Self> {
        let kept = Kept::new(home);
        if home.latest_register()?.file().organiser != office.federation.organiser {
            await_nodes(office)?;
        }
        let mut lineage = kept.lineage()?;
        ask_nodes(&mut lineage, office)?;
        // The desk needs this even if nothing is proposed, as when the bodies have agreed to a change that was called off.
        kept.keep(&lineage)?;
        kept.advance_desk(lineage.current())?;

        let is_ours = |register: &Register| {
            !new_register && register.file().organiser == office.federation.organiser
        };
        let current = lineage.current().clone();
        let mut attempts = Vec::from_iter(lineage.registers().cloned());
        attempts.retain(|attempt| attempt.number() > current.number());
        attempts.sort_by_key(|attempt| attempt.number());
        let waiting = attempts.last().filter(|attempt| is_ours(attempt));
        // Once an old node has signed an attempt it backs the current register no more, so there is no way back to that.
        let is_left = waiting.is_some() || attempts.iter().any(|one| lineage.is_released(one.id()));
        if is_ours(&current) && !is_left && !office.has_lost(&current)? {
            return Ok(Self {
                register: current,
                founding: None,
                lineage,
                kept,
                desk_warning: None,
            });
        }

        signing::issuer_key(home, &current)?;
        let survey = Survey::take(home, &lineage, &kept.changes(&current).unwrap_or_default())?;
        let desk_warning = survey.desk.warning();
        if let Some(attempt) = waiting
            && survey.still_fits(&lineage, attempt, &kept.changes(attempt)?)?
            && !office.is_refused_for_good(attempt)?
        {
            // The old nodes may have been away when it was signed.
            survey.desk.pass_on(home, attempt.id())?;
            return Ok(Self {
                register: attempt.clone(),
                founding: None,
                lineage,
                kept,
                desk_warning,
            });
        }
        if let Some(round) = survey.unfinished {
            bail!(
                "nothing was sent. This vote needs a new register, and round {round:.12} is unfinished on the old one. Wait \
                 for its result, or have the bodies abort it. If its board is lost, they can run `parmix give-up`. \
                 If they have all removed it, these letters serve no further vote. Begin a new vote with `parmix new FOLDER` then"
            );
        }
        let previous = lineage.next(survey.parent.id(), &survey.changes);
        let founding = Some(Founding { previous, changes: survey.changes, desk: survey.desk });
        Ok(Self { register: survey.parent, founding, lineage, kept, desk_warning })
    }

    /// The registers that have had the roll before the one on which the vote goes.
    pub fn earlier_registers(&self) -> Vec<Arc<Register>> {
        let founded = self.lineage.registers().filter(|one| self.lineage.is_founded(one.id()));
        Vec::from_iter(founded.filter(|one| !self.keeps(one)).cloned())
    }

    /// Whether the roll has come to `register`.
    pub fn has_founded(&self, register: &Register) -> bool {
        self.lineage.is_founded(register.id())
    }

    /// Whether a proposal on `register` is still where it belongs.
    pub fn keeps(&self, register: &Register) -> bool {
        self.founding.is_none() && self.register.id() == register.id()
    }

    /// The organiser has said yes to a proposal on `register`. If that is new, the first issuer signs its list.
    pub fn adopt(&mut self, register: &Arc<Register>) -> Result<()> {
        let Some(founding) = self.founding.take() else {
            // This calls off any attempt that the desk has been waiting for.
            let is_founded = self.lineage.is_founded(register.id());
            return if is_founded { self.kept.move_desk(register) } else { Ok(()) };
        };
        self.kept.keep_changes(register, &founding.changes)?;
        signing::endorse(self.kept.home(), &founding.desk, &mut self.lineage, register)?;
        self.register = register.clone();
        self.kept.keep(&self.lineage)
    }

    /// The list of changes that travels with the vote's register.
    pub fn changes(&self) -> Result<Vec<u8>> {
        self.kept.changes(&self.register)
    }

    /// Follows a proposal that the nodes have taken. It moves the desk there, and gives the nodes the signatures. Returns
    /// who must still act before the register starts, if anyone.
    pub fn announce(&self) -> Result<Option<String>> {
        self.kept.advance_desk(&self.register)?;
        if self.register.number() == 0 {
            return Ok(None);
        }
        let (id, urls) = (self.register.id(), addresses(self.lineage.registers()));
        block_on(async { Ok(post_lineage(&self.lineage, &urls, &options()).await?) })?;
        let missing = self.lineage.missing(id);
        let for_issuer = match missing.issuers.is_empty() {
            true => "",
            false => {
                "\n  Give it successor.json, from the folder with the roll. It runs `parmix issuer hand-over`."
            }
        };
        if self.lineage.is_founded(id) {
            return Ok(None);
        }
        let refusals = self.refusals()?;
        let warning = self.desk_warning.map_or(String::new(), |warning| format!("\n{warning}"));
        Ok(Some(format!(
            "The roll has NOT passed yet, and the desk waits: {missing}.{for_issuer}{refusals}{warning}"
        )))
    }

    /// A line for each node that says why it will not sign the vote's register.
    fn refusals(&self) -> Result<String> {
        let nodes = || self.register.file().nodes();
        let hosts = Hosts::new(nodes().map(|node| &node.url))?;
        let (statuses, mut lines) =
            (block_on(async { Ok(hosts.statuses().await) })?, String::new());
        for (node, status) in nodes().zip(statuses) {
            let mut refusals = status.into_iter().flat_map(|status| status.refusals);
            if let Some(refusal) = refusals.find(|it| it.register == self.register.id().0) {
                let (name, why) = (printable(&node.name), excerpt(&refusal.why));
                lines += &format!("\n  {name} REFUSES to sign, since {why}.");
            }
        }
        Ok(lines)
    }
}

/// Nodes restart to join a new federation, so a script may get here before they are back.
fn await_nodes(office: &Office) -> Result<()> {
    let (federation, end) = (&office.federation, Instant::now() + RESTART_TIME);
    let client = FederationClient::new(federation)?;
    loop {
        let probes = federation.numbered().map(|(node, _)| client.probe(node));
        let up = block_on(async { Ok(join_all(probes).await) })?.into_iter().flatten().count();
        if up >= quorum_for(federation.nodes.len()) || Instant::now() > end {
            return Ok(());
        }
        std::thread::sleep(RESTART_TIME / 40);
    }
}

/// Adds what the line's nodes and the federation's know. The folder may be from a backup, and lack whole registers.
fn ask_nodes(lineage: &mut Lineage, office: &Office) -> Result<()> {
    let mut asked = Vec::new();
    loop {
        let mut urls = addresses(lineage.registers());
        urls.extend(office.federation.nodes.iter().map(|node| node.url.clone()));
        urls.sort();
        urls.dedup();
        urls.retain(|url| !asked.contains(url));
        if urls.is_empty() {
            return Ok(());
        }
        block_on(async { Ok(fetch_lineage(lineage, &urls, &options()).await?) })?;
        asked.extend(urls);
    }
}

/// The public addresses of these registers' nodes, each once.
fn addresses<'a>(registers: impl IntoIterator<Item = &'a Arc<Register>>) -> Vec<String> {
    let nodes = registers.into_iter().flat_map(|register| register.file().nodes());
    let urls = BTreeSet::from_iter(nodes.map(|node| node.url.clone()));
    Vec::from_iter(urls)
}

/// Has the desk make again on its new register any change that only the old one took. That must come before the opening.
pub(super) fn replay_changes(home: &Folder) -> Result<()> {
    if Map::of_folder(home).is_none() || !has_given_letters(home)? {
        return Ok(());
    }
    match block_on(ledger::catch_up(home, options().patience)) {
        // Another copy has taken charge on the new register, and has done this.
        Err(error) if Refusal::of(&error) == Some(&Refusal::StaleCopy) => Ok(()),
        done => done
            .context("nothing was written, since the help desk has yet to reach the new register"),
    }
}

/// Whether the folder with the roll knows of a later register than this one.
pub(super) fn is_superseded(home: &Folder, register: &Register) -> bool {
    home.latest_register().is_ok_and(|latest| kept::rank(&latest) > kept::rank(register))
}
