//! How a command finds its round.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, bail, ensure};
use parmix_client::{Client, Error, Options};
use parmix_crypto::RoundId;
pub use parmix_office::blocking::block_on;
use parmix_protocol::Round;

use crate::files;

#[derive(clap::Args)]
pub struct RoundLocation {
    /// The round's manifest.json, which lists every node. Without this or --url, the one in this folder
    #[arg(long, value_name = "FILE", conflicts_with = "url")]
    pub manifest: Option<PathBuf>,
    /// A node to get the manifest from, or the round's or its register's address on one; may be repeated
    #[arg(long)]
    pub url: Vec<String>,
}

/// A [`RoundLocation`] for commands that have no credential to take the round's id from.
#[derive(clap::Args)]
pub struct NamedRoundLocation {
    #[command(flatten)]
    source: RoundLocation,
    /// The round's whole id; without it, --url must be the round's address, or its register's for the latest round, and
    /// that node is believed
    #[arg(long, value_name = "ID")]
    round: Option<RoundId>,
}

/// Where else a command that downloads the record may get it.
#[derive(clap::Args, Default)]
pub struct Mirrors {
    /// A web server's copy of the record's folder, to ask before the nodes. It need not be trusted; may be repeated
    #[arg(long = "mirror", value_name = "URL")]
    pub urls: Vec<String>,
}

impl RoundLocation {
    pub async fn connect(&self, id: Option<RoundId>, options: Options) -> Result<Client> {
        let here = Path::new("manifest.json");
        let usual = (self.url.is_empty() && here.exists()).then_some(here);
        if let Some(path) = self.manifest.as_deref().or(usual) {
            let round = files::read_round(path)?;
            expect(&round, id)?;
            return Ok(Client::new(Arc::new(round), vec![], options)?);
        }
        if self.url.is_empty() && !options.mirrors.is_empty() {
            return Ok(Client::of_mirrors(id, options).await?);
        }
        if self.url.is_empty() {
            bail!("say where the round is, with --manifest FILE or --url URL");
        }
        match Client::connect(id, &self.url, options).await {
            Err(Error::WhichRound(rounds)) if !rounds.is_empty() => {
                bail!(
                    "{}\nGive it with --round, or give that round's --manifest.",
                    Error::WhichRound(rounds)
                )
            }
            connected => Ok(connected?),
        }
    }
}

impl NamedRoundLocation {
    pub async fn connect(&self) -> Result<Client> {
        self.connect_with(false, &Mirrors::default()).await
    }

    /// A client for the whole round, or for its answers alone.
    pub async fn connect_with(&self, answers_only: bool, mirrors: &Mirrors) -> Result<Client> {
        let options = Options { answers_only, mirrors: mirrors.urls.clone(), ..Options::default() };
        self.source.connect(self.round, options).await
    }
}

pub fn expect(round: &Round, id: Option<RoundId>) -> Result<()> {
    let found = round.id();
    let wanted = id.unwrap_or(found);
    ensure!(found == wanted, "this manifest is that of round {found}, not of round {wanted}");
    Ok(())
}
