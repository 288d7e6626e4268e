//! What the help desk's commands share: the folder's files, and carrying a [`Job`]'s steps to the servers.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use parmix_api::{
    Voting,
    register::{Item, RegisterStatus},
};
use parmix_client::{Client, Options, Outcome, RegisterClient, Slot, printable};
use parmix_crypto::{MemberId, RoundId};
use parmix_desk::{Ask, Desk, Done, Heard, InRound, Job, Refusal, Request, Step};
use parmix_protocol::{constituency::ConstituencyId, register::Standing};
use parmix_server::unix_ms;
use tokio::time::{Instant, sleep};

use super::{list::List, map::Map};
use crate::{
    Folder,
    board::Board,
    files::{self, MANIFEST},
    output::{Output, utc},
    plan::Plan,
    terms::Terms,
};

/// How many members are worked on at once. A server takes 256 changes from one address.
const AT_ONCE: usize = 64;
/// The servers that answer a look-up may be a moment behind those that refused a change.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
#[group(id = "desk")]
pub struct Args {
    /// The members' ids, as in the list of members
    #[arg(required_unless_present = "list", conflicts_with = "list", value_name = "ID")]
    ids: Vec<String>,
    /// A CSV file of members, for many at once
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// The manifest of a round on this register, for look-ups, paper and the dates in letters [default: this folder's
    /// until it is over, and then the latest]
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// How long to keep trying for each member
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u16,
    #[command(flatten)]
    pub output: Output,
}

/// The arguments of a command that changes the register.
#[derive(clap::Args)]
pub struct ChangeArgs {
    #[command(flatten)]
    pub members: Args,
    /// Any name that is new for these members, such as a ticket's number, to do again what was done for them before.
    /// With the same name, or none, a command is carried out once, however often and wherever it is run
    #[arg(long, value_name = "NAME", default_value = "", hide_default_value = true)]
    pub request: String,
}

/// Why a request was not carried out, or is not known to have been.
pub enum Setback {
    Refused(Refusal),
    /// With what the servers said instead.
    Unknown(String),
    /// The new code is on the board, and in no letter.
    Unwritten,
}

/// An issuer at work on some members.
pub struct Counter {
    pub map: Map,
    pub list: List,
    pub plan: Plan,
    pub register: RegisterClient,
    /// A series has none until its first call.
    pub round: Option<Client>,
    patience: Duration,
}

impl Args {
    pub fn list(&self, plan: &Plan) -> Result<List> {
        let folder = &plan.folder;
        match &self.list {
            Some(path) => List::read(folder, path, &plan.id_column),
            None => List::of_ids(&self.ids, &plan.id_column),
        }
    }

    pub fn options(&self) -> Options {
        Options { patience: Duration::from_secs(self.patience.into()), ..Options::default() }
    }
}

impl Counter {
    pub async fn open(args: &Args) -> Result<Self> {
        let folder = &crate::terminal::here();
        let (plan, options) = (Plan::read(folder)?, args.options());
        ensure!(
            plan.register.is_none(),
            "the help desk works in {}, for all its votes",
            plan.home().display()
        );
        let (list, register) = (args.list(&plan)?, Arc::new(folder.register()?));
        let own = folder.has(MANIFEST)?.then(|| folder.path(MANIFEST));
        let mut round = None;
        if let Some(path) = args.manifest.as_deref().or(own.as_deref()) {
            let read = files::read_round(path)?;
            register
                .fits(read.manifest())
                .with_context(|| format!("{} is not of this folder's register", path.display()))?;
            round = Some(Client::new(Arc::new(read), vec![], options.clone())?);
        }
        let (map, patience) = (Map::open(folder, &register)?, options.patience);
        let register = RegisterClient::new(register, vec![], options)?;
        if args.manifest.is_none() {
            let own = round.as_ref().map(|client| client.round().id());
            match Board::of(register.register())?.ask(|it| round_after(own, it)).await.agreed() {
                Some(Some(id)) => {
                    let title = &round.insert(register.round(id).await?).round().manifest().title;
                    folder.say(format!(
                        "This is about {:?}, round {id:.12}. For another, give its --manifest.",
                        printable(title)
                    ));
                }
                Some(None) => {}
                None => folder.say(
                    "Too few servers say which round is the latest, so this is about this folder's."
                ),
            }
        }
        Ok(Self { map, list, plan, register, round, patience })
    }

    /// As [`Self::open`], for a command that changes the roll.
    pub async fn open_to_change(args: &Args) -> Result<Self> {
        let folder = &crate::terminal::here();
        ensure!(
            !is_of_version_3(folder)?,
            "parmix 0.3.0 proposed this round, so change its roll with that version; nothing was changed"
        );
        let counter = Self::open(args).await?;
        // Until then a new list founds a new register, which would lack the change.
        ensure!(
            super::roll::has_given_letters(folder)?,
            "this folder has made no letters, so nothing was changed. Until there are letters, edit the list of members \
             and run `parmix propose`. If another copy of the folder made them, run `parmix invite` here too"
        );
        let from_ms = counter.register.register().file().begin_by_ms;
        let is_far = |now_ms: u64| now_ms + u64::from(args.patience) * 1000 / 2 < from_ms;
        // This machine's clock may be slow, so the servers have the last word.
        if is_far(unix_ms()) {
            let status = match &counter.round {
                Some(round) => round.overview().await.ok(),
                None => None,
            };
            ensure!(
                status.is_some_and(|status| !is_far(status.now_ms)),
                "the roll can change from {}, the first round's approve_by; nothing was changed. Until then nodes that \
                 were restored may begin the board again, which would lose the change. Run this again then",
                utc(from_ms)
            );
        }
        Ok(counter)
    }

    pub fn desk(&self) -> &Desk {
        &self.map.0
    }

    pub fn terms(&self) -> Terms {
        self.round.as_ref().map_or(Terms::new(true), |client| Terms::of(client.round().manifest()))
    }

    pub fn constituency_called(&self, name: &str) -> Result<ConstituencyId> {
        let unknown =
            || format!("there is no constituency {name:?}; spell it as the members' list does");
        self.map.constituency(name).with_context(unknown)
    }

    /// A request for each member of the list, with what is asked for each.
    pub fn requests(&self, name: &str, asks: impl IntoIterator<Item = Ask>) -> Vec<Request> {
        let members = self.list.members().iter().zip(asks);
        members
            .map(|(member, ask)| Request {
                id: member.id.clone(),
                name: name.trim().to_owned(),
                ask,
            })
            .collect()
    }

    pub async fn carry_out(&self, request: Request) -> Result<Done, Setback> {
        let (give_up, (mut job, mut step)) =
            (Instant::now() + self.patience, Job::begin(self.desk(), request));
        let round =
            || self.round.as_ref().ok_or_else(|| Setback::Unknown(" (no round is named)".into()));
        let unknown = |error| Setback::Unknown(format!(" ({error})"));
        loop {
            let heard = match step {
                Step::End(outcome) => return outcome.map_err(Setback::Refused),
                Step::Inquire { inquiry, least_height } => Heard::Findings(
                    self.register.inquire(&inquiry, least_height).await.map_err(unknown)?,
                ),
                Step::LookUp(slot) => {
                    Heard::Slot(in_round(round()?.look_up(slot).await.map_err(unknown)?))
                }
                Step::LookUpMark(slot) => {
                    Heard::Slot(in_round(round()?.look_up_mark(slot).await.map_err(unknown)?))
                }
                Step::Send(change) => {
                    let outcome = match change.stage() {
                        Some(_) => self.register.change(&change).await,
                        None => round()?.change(&change).await,
                    };
                    match outcome {
                        Outcome::Receipt(receipt) => {
                            Heard::Receipt(receipt.inclusion.header.height)
                        }
                        Outcome::Refused(reason) => Heard::Refused(reason),
                        Outcome::Unknown(failures) => {
                            return Err(Setback::Unknown(failures.to_string()));
                        }
                    }
                }
            };
            let was_refused = matches!(heard, Heard::Refused(_));
            step = job.hear(self.desk(), heard);
            if was_refused && !matches!(step, Step::End(_)) {
                if Instant::now() > give_up {
                    return Err(Setback::Unknown(
                        " (other changes kept getting there first)".into(),
                    ));
                }
                sleep(PAUSE_AFTER_REFUSAL).await;
            }
        }
    }

    pub async fn carry_out_all(&self, requests: Vec<Request>) -> Vec<Result<Done, Setback>> {
        each(requests, async |request| self.carry_out(request).await).await
    }
}

/// The round that has taken the place of the folder's `own`, if any. Desks work from copies, which hear of no correction
/// and no later vote.
fn round_after(own: Option<RoundId>, status: &RegisterStatus) -> Option<RoundId> {
    use Standing::{Approved, Open, Proposed, Retired, Sealed};
    let latest = |standing| status.rounds.iter().rfind(|it| it.standing == standing);
    let correction = match own.and_then(|id| status.item(id.0)).map(|it| it.standing) {
        Some(Proposed | Approved | Open) => return None,
        // Look-ups for a meeting go on after the cutoff, though the next vote may be approved by then.
        Some(Sealed | Retired) => None,
        _ => latest(Approved),
    };
    let is_held = |it: &&Item| it.has_opened && matches!(it.standing, Sealed | Retired);
    let mut since = status.rounds.iter().rev().take_while(|it| Some(RoundId(it.id)) != own);
    latest(Open).or(since.find(is_held)).or(correction).map(|it| RoundId(it.id))
}

/// Whether parmix 0.3.0 proposed this folder's round, which then has no register.
pub fn is_of_version_3(folder: &Folder) -> Result<bool> {
    Ok(folder.has(MANIFEST)? && folder.round()?.manifest().register.is_none())
}

pub fn in_round(slot: Slot) -> InRound {
    match slot {
        Slot::Used(_) => InRound::Used,
        Slot::Unused { voting, halves } => {
            InRound::Unused { is_closed: voting == Voting::Closed, halves }
        }
    }
}

/// "voter number 7", and the constituency if the roll has them.
pub fn place(desk: &Desk, terms: Terms, slot: MemberId) -> String {
    match desk.home_of(slot) {
        "" => format!("{} {slot}", terms.number),
        home => format!("{} {slot}, in {}", terms.number, printable(home)),
    }
}

/// Does the `work` for many members at once, and keeps their order.
pub async fn each<I, T>(items: impl IntoIterator<Item = I>, work: impl AsyncFn(I) -> T) -> Vec<T> {
    stream::iter(items).map(|item| work(item)).buffered(AT_ONCE).collect().await
}
