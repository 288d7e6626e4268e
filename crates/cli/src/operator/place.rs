//! How an operator's command finds its node, and the round that it is about.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use parmix_client::{Hosts, printable};
use parmix_crypto::{Digest, RoundId};
use parmix_protocol::federation::{Document, Kind};
use parmix_server::folder::{Folder, ItemFolder, RoundFolder, RoundState};
use parmix_system::unix_ms;

use crate::exit::NotFetched;

/// A node that is down or cut off does not know the live vote, so what had ended before a request is never assumed.
pub const MAY_BE_OLD: &str = "nothing was asked, since that had ended already. A later one may be under way that this node has \
                              not heard of: let the node catch up, and name the one that you mean with --round";
pub const ALL_KINDS: [Kind; 3] = [Kind::Register, Kind::Round, Kind::Series];

#[derive(clap::Args)]
pub struct NodeDir {
    /// The node's folder
    #[arg(env = "PARMIX_NODE", default_value = "/var/lib/parmix/node")]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct NodeRound {
    #[command(flatten)]
    pub node: NodeDir,
    /// The round's id, or its beginning. It can be left out if only one round fits
    #[arg(long, value_name = "ID", value_parser = NonEmptyStringValueParser::new())]
    round: Option<String>,
}

impl NodeDir {
    pub fn folder(&self) -> Folder {
        Folder::new(&self.dir)
    }

    /// Whether T + 1 servers have approved something that is not over, and of which this folder knows nothing.
    pub async fn is_behind(&self) -> Result<bool> {
        let federation = self.folder().membership()?.federation;
        let servers = federation.nodes.iter().filter(|node| !node.witness);
        let statuses = Hosts::new(servers.map(|node| &node.url))?.statuses().await;
        let is_unknown = |id: &Digest| self.folder().find_item(*id).is_none();
        let ahead = statuses.iter().flatten().filter(|it| it.approved.iter().any(is_unknown));
        Ok(ahead.count() > federation.tolerate.into())
    }
}

impl NodeRound {
    pub fn is_named(&self) -> bool {
        self.round.is_some()
    }

    /// The round that was named, which must be in one of `states`. If none was, it is the only round in any of them.
    pub fn find(&self, states: &[RoundState]) -> Result<RoundFolder> {
        Ok(self.as_round(&self.find_item(&[Kind::Round], states, |_| true)?))
    }

    /// The round that a server's statement is about. A server has its say whether or not its own body approved the round.
    ///
    /// A statement cannot be taken back, so a round is assumed only if the operator can mean no other.
    pub fn find_for_statement(&self) -> Result<RoundFolder> {
        let could_be_meant = |item: &ItemFolder| {
            let round = self.as_round(item);
            let is_under_way = if round.has_begun() {
                !round.is_key_retired()
            } else {
                round.is_approved() && !round.is_retired()
            };
            let is_corrected = || self.node.folder().is_corrected(item.digest()).unwrap_or(false);
            let times = round.manifest().map(|it| it.manifest().times);
            is_under_way
                || times.is_ok_and(|it| is_recent(it.latest_cutoff_ms.max(it.reveal_ms)))
                    && !(round.is_retired() && is_corrected())
        };
        let fits = |item: &ItemFolder| {
            self.as_round(item).manifest_file().exists() || item.state() == RoundState::Fetching
        };
        let round = self.as_round(&self.find_where(&[Kind::Round], fits, could_be_meant)?);
        ensure!(round.state() != RoundState::Fetching, NotFetched(in_one_line(&round)));
        ensure!(
            self.is_named() || round.is_approved() || round.has_begun(),
            "this node has not approved the round, so name it with --round:\n  {}",
            in_one_line(&round)
        );
        Ok(round)
    }

    fn as_round(&self, item: &ItemFolder) -> RoundFolder {
        self.node.folder().round(RoundId(item.digest()))
    }

    /// As [`NodeRound::find`], among these `kinds`. A register is found only by its id. If several fit, only those that
    /// are `preferred` count, unless none is.
    pub fn find_item(
        &self,
        kinds: &[Kind],
        states: &[RoundState],
        preferred: impl Fn(&ItemFolder) -> bool,
    ) -> Result<ItemFolder> {
        self.find_where(kinds, |item| states.contains(&item.state()), preferred)
    }

    fn find_where(
        &self,
        kinds: &[Kind],
        fits: impl Fn(&ItemFolder) -> bool,
        preferred: impl Fn(&ItemFolder) -> bool,
    ) -> Result<ItemFolder> {
        let folder = self.node.folder();
        let begins = self.round.as_deref().unwrap_or_default().to_lowercase();
        let mut named = folder.items()?;
        named.retain(|item| {
            kinds.contains(&item.kind()) && (self.is_named() || item.kind() != Kind::Register)
        });
        named.retain(|item| item.digest().to_string().starts_with(&begins));
        // A round of an older version must be retired before the node can join again, so its id alone is enough.
        if !self.is_named() || named.is_empty() {
            folder.membership()?;
        }
        let mut fitting = Vec::from_iter(named.iter().filter(|it| fits(it)));
        if fitting.iter().any(|it| preferred(it)) {
            fitting.retain(|it| preferred(it));
        }
        let list = |rounds: &[&ItemFolder]| {
            String::from_iter(rounds.iter().map(|it| format!("\n  {}", in_one_line(it))))
        };
        match fitting[..] {
            [round] => Ok(round.clone()),
            [] if named.is_empty() => bail!(
                "this node knows {}; it must be running to get a proposal from the organiser or its peers",
                if self.is_named() { "no such round" } else { "of no round yet" },
            ),
            [] => bail!("no round here is at that step:{}", list(&Vec::from_iter(&named))),
            _ => bail!("say which round, with --round:{}", list(&fitting)),
        }
    }
}

/// Whether an operator may not know yet that this last moment has passed, if it has.
pub fn is_recent(last_ms: u64) -> bool {
    unix_ms() < last_ms.saturating_add(24 * 3_600_000)
}

/// Names what a statement is about, before it is signed.
pub fn announce(item: &ItemFolder) {
    eprintln!("This is about {} {}", item.kind().noun(), in_one_line(item));
}

/// A round's id, state and title.
pub fn in_one_line(round: &ItemFolder) -> String {
    line_with(round, &format!("{:?}", round.state()).to_lowercase())
}

/// As [`in_one_line`], with other words for the state.
pub fn line_with(round: &ItemFolder, state: &str) -> String {
    let title = match round.document() {
        Ok(Document::Round(round)) => printable(&round.manifest().title),
        Ok(Document::Series(series)) => {
            format!("a series: {}", printable(&series.file().template.title))
        }
        Ok(Document::Register(register)) => {
            format!("a register of {} members", register.file().members)
        }
        Err(_) => String::new(),
    };
    format!("{:.12}  {state:<8}  {title}", round.digest())
}
