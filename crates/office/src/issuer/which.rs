//! Finding the round that a desk's work is about. Desks work from copies of one folder, which hear of no correction
//! and no later vote. So the board alone says which round is meant, and the folder's own manifest never does.

use std::{fmt, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use parmix_client::{Client, Error, NodeError, Options, Purpose, RegisterClient, printable};
use parmix_crypto::RoundId;
use parmix_protocol::{manifest::Manifest, register::Standing};

use crate::{Folder, files};

/// How the user has named a round.
#[derive(Clone)]
pub enum Which {
    /// Not at all, so it is the one that the board shows to be meant.
    Meant,
    Id(RoundId),
    Manifest(PathBuf),
}

/// The rounds that could each be meant.
#[derive(Debug, thiserror::Error)]
pub struct Several(pub Vec<Choice>);

#[derive(Debug)]
pub struct Choice {
    pub id: RoundId,
    pub title: String,
    pub is_aborted: bool,
}

impl fmt::Display for Several {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("more than one vote could be meant, so nothing was done. Name one with its --manifest, or with")?;
        for Choice { id, title, is_aborted } in &self.0 {
            write!(
                f,
                "\n  --round {id}  {title}{}",
                if *is_aborted { " (called off)" } else { "" }
            )?;
        }
        Ok(())
    }
}

pub(super) struct Found {
    pub client: Client,
    /// Whether the board has shown it to be aborted. The board is not asked about a round that the user names.
    pub is_aborted: bool,
}

impl Which {
    /// `None` if no round is named, and the work has no `purpose` for one or the nodes have none.
    pub(super) async fn find(
        &self,
        folder: &Folder,
        register: &RegisterClient,
        purpose: Option<Purpose>,
        options: Options,
    ) -> Result<Option<Found>> {
        let named = |client| Some(Found { client, is_aborted: false });
        let found = match (self, purpose) {
            (Self::Meant, None) => None,
            (Self::Meant, Some(purpose)) => meant(folder, register, purpose).await?,
            (Self::Id(id), _) => named(register.round(*id).await?),
            (Self::Manifest(path), _) => {
                let round = files::read_round(path)?;
                // The registers of one line share their slots, so a vote from before a change of bodies can be read.
                let present = register.register();
                let has_slots = round.line() == Some(present.line())
                    && round.manifest().roll == present.file().roll;
                if !(has_slots && purpose == Some(Purpose::LookUp)) {
                    present.fits(round.manifest()).with_context(|| {
                        format!("{} is not of this folder's register", path.display())
                    })?;
                }
                named(Client::new(Arc::new(round), vec![], options)?)
            }
        };
        if let Some(round) = found.as_ref().map(|found| found.client.round()) {
            let title = printable(&round.manifest().title);
            folder.say(format!("This is about {title:?}, round {:.12}.", round.id()));
        }
        Ok(found)
    }
}

/// A round that could be meant.
struct Candidate {
    id: RoundId,
    standing: Standing,
    client: Result<Client, Error>,
}

impl Candidate {
    fn manifest(&self) -> Option<&Manifest> {
        self.client.as_ref().ok().map(|client| client.round().manifest())
    }

    fn may_allow_paper(&self) -> bool {
        self.manifest().is_none_or(|manifest| manifest.issuing.paper > 0)
    }

    fn choice(&self) -> Choice {
        let title = self.manifest().map(|manifest| printable(&manifest.title)).unwrap_or_default();
        Choice { id: self.id, title, is_aborted: self.standing == Standing::Aborted }
    }

    /// The bodies may remove a round that is over.
    async fn is_removed(&self, register: &RegisterClient) -> Result<bool> {
        let lacks_it =
            |fault: &&NodeError| matches!(fault, NodeError::Declined { status: 404, .. });
        Ok(match &self.client {
            Ok(client) if self.standing == Standing::Sealed => {
                crate::fate::is_let_go(client).await?
            }
            _ if !self.standing.is_final() => false,
            Ok(client) => client.is_removed().await?,
            Err(Error::Unavailable { failures, .. }) => {
                failures.0.values().filter(lacks_it).count() >= register.register().threshold()
            }
            Err(_) => false,
        })
    }
}

/// Fails with [`Several`] if a person must choose.
async fn meant(
    folder: &Folder,
    register: &RegisterClient,
    purpose: Purpose,
) -> Result<Option<Found>> {
    let mut candidates = Vec::new();
    for (id, standing) in register.meant(purpose).await? {
        candidates.push(Candidate { id, standing, client: register.round(id).await });
    }
    if purpose == Purpose::Paper {
        match candidates.iter().any(Candidate::may_allow_paper) {
            true => candidates.retain(Candidate::may_allow_paper),
            false => candidates.truncate(1),
        }
    }
    ensure!(candidates.len() <= 1, Several(candidates.iter().map(Candidate::choice).collect()));
    let Some(only) = candidates.pop() else { return Ok(None) };
    if only.is_removed(register).await? {
        folder.say(format!(
            "The latest vote, round {:.12}, is over, and the nodes have removed it.",
            only.id
        ));
        return Ok(None);
    }
    let is_aborted = only.standing == Standing::Aborted;
    if purpose == Purpose::LookUp && is_aborted {
        folder.say("The latest vote was called off, so no ballot in it counts.");
    }
    Ok(Some(Found { client: only.client?, is_aborted }))
}
