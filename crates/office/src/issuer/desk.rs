//! What the help desk's commands share: the folder's files, and carrying a [`Job`]'s steps to the servers.

use std::{
    fs::File,
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use parmix_api::{Voting, roll::Findings};
use parmix_client::{Client, Error, Options, Outcome, Purpose, RegisterClient, Slot, printable};
use parmix_crypto::MemberId;
use parmix_desk::{Ask, Desk, Done, Heard, InRound, Job, Request, Step};
use parmix_protocol::{Stage, constituency::ConstituencyId};
use parmix_system::unix_ms;
use tokio::time::{Instant, sleep};

pub use super::desk_list::Effect;
use super::{desk_list, list::List, map::Map, store::Store, which::Which};
use crate::{
    Folder, Refusal,
    board::{Board, Said},
    files::MANIFEST,
    plan::Plan,
    table::Table,
    terms::Terms,
};

/// How many members are worked on at once. A server takes 256 changes from one address.
const AT_ONCE: usize = 64;
/// The servers that answer a look-up may be a moment behind those that refused a change.
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(50);

/// Whom a piece of work is about, and in which round.
#[derive(Clone)]
pub struct Visit {
    pub members: Named,
    pub round: Which,
    /// How long to keep trying for each member.
    pub patience: Duration,
}

#[derive(Clone)]
pub enum Named {
    Ids(Vec<String>),
    /// A table like the members' list.
    InFile {
        path: PathBuf,
        /// How many members the clerk knows it to have.
        expected: Option<usize>,
        effect: Effect,
    },
    /// For work that goes through the whole list by itself.
    Nobody,
}

/// Why a request was not carried out, or is not known to have been.
pub enum Setback {
    Refused(parmix_desk::Refusal),
    /// With what the servers said instead.
    Unknown(String),
    /// The same before anything was written or sent, so that there is nothing to resume.
    NotBegun(String),
    /// The new code is on the board, and in no letter.
    Unwritten,
}

/// An issuer at work on some members.
pub struct Counter {
    pub map: Map,
    pub list: List,
    pub plan: Plan,
    pub register: RegisterClient,
    /// The round that the work is about. A change to the roll needs none, and a series has none until its first call.
    pub round: Option<Client>,
    /// Whether the board has shown that round to be aborted.
    pub(super) is_aborted: bool,
    /// Why the servers could not tell which round that is. Every request is then uncertain.
    doubt: Option<anyhow::Error>,
    terms: Terms,
    pub(super) patience: Duration,
    store: OnceLock<Store>,
}

impl Visit {
    /// For the round that the board shows to be meant.
    pub fn of(members: Named, patience: Duration) -> Self {
        Self { members, round: Which::Meant, patience }
    }

    pub fn list(&self, plan: &Plan) -> Result<List> {
        match &self.members {
            Named::InFile { path, expected, effect } => {
                desk_list::read(plan, path, *expected, *effect)
            }
            Named::Nobody => List::chunk(
                Table::of_column("nobody", &plan.id_column, [""; 0])?,
                &plan.id_column,
                0,
            ),
            Named::Ids(ids) => List::of_ids(ids, &plan.id_column),
        }
    }

    pub fn options(&self) -> Options {
        Options { patience: self.patience, ..Options::default() }
    }
}

impl Counter {
    /// Fails unless it is certain which round serves the `purpose`.
    pub async fn open(folder: &Folder, visit: &Visit, purpose: Purpose) -> Result<Self> {
        let mut counter = Self::open_despite_doubt(folder, visit, purpose).await?;
        counter.doubt.take().map_or(Ok(counter), Err)
    }

    /// For work that gives each member an answer, which may be "uncertain".
    pub(super) async fn open_despite_doubt(
        folder: &Folder,
        visit: &Visit,
        purpose: Purpose,
    ) -> Result<Self> {
        let mut counter = Self::read(folder, visit)?;
        counter.find_round(visit, Some(purpose)).await?;
        Ok(counter)
    }

    /// The same, for a command that changes the roll.
    pub async fn open_to_change(
        folder: &Folder,
        visit: &Visit,
        purpose: Option<Purpose>,
    ) -> Result<Self> {
        let mut counter = Self::for_no_round(folder, visit)?;
        // Until then a new list founds a new register, which would lack the change.
        ensure!(super::roll::has_given_letters(folder)?, Refusal::NoLetters);
        let from_ms = counter.register.register().file().begin_by_ms;
        let is_far =
            |now_ms: u64| now_ms.saturating_add(visit.patience.as_millis() as u64 / 2) < from_ms;
        // This machine's clock may be slow, so the servers have the last word.
        if is_far(unix_ms()) {
            let board = Board::of(counter.register.register())?;
            let said = board.ask(|status| is_far(status.now_ms)).await;
            ensure!(said == Said::Agreed(false), Refusal::TooEarly { from_ms });
        }
        counter.find_round(visit, purpose).await?;
        Ok(counter)
    }

    fn read(folder: &Folder, visit: &Visit) -> Result<Self> {
        let plan = Plan::read(folder)?;
        ensure!(
            plan.register.is_none(),
            "the help desk works in {}, for all its votes",
            plan.home().display()
        );
        let (list, register) = (visit.list(&plan)?, Arc::new(folder.latest_register()?));
        let terms = match folder.has(MANIFEST)? {
            true => Terms::of(folder.proposed()?.manifest()),
            false => Terms::new(true),
        };
        let map = Map::open(folder, &register)?;
        let register = RegisterClient::new(register, vec![], visit.options())?;
        Ok(Self {
            map,
            list,
            plan,
            register,
            round: None,
            is_aborted: false,
            doubt: None,
            terms,
            patience: visit.patience,
            store: OnceLock::new(),
        })
    }

    /// For work on the store alone.
    pub fn for_no_round(folder: &Folder, visit: &Visit) -> Result<Self> {
        ensure!(
            !is_of_version_3(folder)?,
            "parmix 0.3.0 proposed this round, so change its roll with that version; nothing was changed"
        );
        Self::read(folder, visit)
    }

    /// It is opened when it is first needed, since a look-up needs none.
    pub fn store(&self) -> Result<&Store> {
        if let Some(store) = self.store.get() {
            return Ok(store);
        }
        let store = Store::open(&self.plan, &self.map)?;
        Ok(self.store.get_or_init(|| store))
    }

    /// The writer's turn. A command waits for it however long that takes, and a clerk only for the counter's patience.
    pub(super) fn take_turn(&self, is_clerk: bool) -> Result<File> {
        // Making the store of an earlier release takes a turn of its own.
        self.store()?;
        match is_clerk {
            true => Store::take_turn_within(&self.plan.folder, self.patience),
            false => Store::take_turn(&self.plan.folder),
        }
    }

    pub(super) fn reload_store(&mut self) -> Result<()> {
        self.store.get_mut().map_or(Ok(()), |store| store.reload(&self.plan))
    }

    async fn find_round(&mut self, visit: &Visit, purpose: Option<Purpose>) -> Result<()> {
        match visit.round.find(&self.plan.folder, &self.register, purpose, visit.options()).await {
            Ok(None) => {}
            Ok(Some(found)) => {
                (self.round, self.is_aborted) = (Some(found.client), found.is_aborted)
            }
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unavailable { .. })) => {
                self.doubt = Some(error)
            }
            Err(error) => return Err(error),
        }
        if let Some(client) = &self.round {
            self.terms = Terms::of(client.round().manifest());
        }
        Ok(())
    }

    /// Whether the round is aborted, even if the user has named it. Silent servers do not say so.
    pub(super) async fn round_is_aborted(&self) -> bool {
        match &self.round {
            Some(round) if !self.is_aborted => {
                round.overview().await.is_ok_and(|it| it.stage == Stage::Aborted)
            }
            _ => self.is_aborted,
        }
    }

    pub fn desk(&self) -> &Desk {
        &self.map.0
    }

    pub fn terms(&self) -> Terms {
        self.terms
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

    /// Every member's outcome, if the servers could not tell which round is meant.
    pub(super) fn all_in_doubt(&self) -> Option<Vec<Result<Done, Setback>>> {
        let doubt = self.doubt.as_ref()?;
        Some(
            self.list
                .members()
                .iter()
                .map(|_| Err(Setback::Unknown(format!(" ({doubt})"))))
                .collect(),
        )
    }

    /// What the register holds about a request and its member.
    pub(super) async fn findings(&self, request: &Request) -> Result<Findings, Setback> {
        let inquiry =
            self.desk().inquiry(request).map_err(|damage| Setback::Refused(damage.into()))?;
        self.register
            .inquire(&inquiry, 0)
            .await
            .map_err(|error| Setback::Unknown(format!(" ({error})")))
    }

    /// For look-ups. Changes go through [`change::carry_out`](super::change::carry_out), which logs them.
    pub(crate) async fn carry_out(&self, request: Request) -> Result<Done, Setback> {
        self.carry(request, &mut false).await
    }

    /// What the register alone says of the member with this normalised id.
    pub(crate) async fn standing(&self, id: &[u8]) -> Result<Done, Setback> {
        let ask = Ask::LookUp { in_round: false };
        self.carry_out(Request { id: id.to_vec(), name: String::new(), ask }).await
    }

    /// Sets `has_receipt` once this very call has had a change put on the board.
    pub(super) async fn carry(
        &self,
        request: Request,
        has_receipt: &mut bool,
    ) -> Result<Done, Setback> {
        let is_for_paper = matches!(request.ask, Ask::Paper { .. });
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
                // A correction may have inherited a mark for them, which stands for no paper in this round.
                Step::LookUp(slot) if is_for_paper && round()?.round().leaves_out(slot) => {
                    Heard::Refused(parmix_protocol::Reason::NotAnElector)
                }
                Step::LookUp(slot) => {
                    Heard::Slot(in_round(round()?.look_up(slot).await.map_err(unknown)?))
                }
                Step::LookUpMark(slot) => {
                    Heard::Slot(in_round(round()?.look_up_mark(slot).await.map_err(unknown)?))
                }
                Step::Send(change) => {
                    if is_for_paper {
                        let uncast = uncast_proxies(round()?, change.body.member).await;
                        if let Some(refusal) = uncast.map_err(unknown)? {
                            return Err(Setback::Refused(refusal));
                        }
                    }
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
            *has_receipt |= matches!(heard, Heard::Receipt(_));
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
}

/// A mark voids a code for the proxies that it holds too. So a holder gets no paper while one of those can still be cast.
async fn uncast_proxies(
    client: &Client,
    holder: MemberId,
) -> Result<Option<parmix_desk::Refusal>, Error> {
    let mut uncast = Vec::new();
    for member in client.round().held_by(holder) {
        if let InRound::Unused { halves, .. } = in_round(client.look_up(member).await?)
            && !halves.iter().any(|half| half.paper)
            && !halves.iter().all(|half| half.revoked)
        {
            uncast.push(member.to_string());
        }
    }
    Ok((!uncast.is_empty()).then(|| {
        parmix_desk::Refusal::Withheld(format!(
            "they hold the proxy of voter number {}, and could not cast it once they are marked for paper. Ask again when \
             they have cast it, or that member has voted",
            uncast.join(", ")
        ))
    }))
}

/// Whether parmix 0.3.0 proposed this folder's round, which then has no register.
pub fn is_of_version_3(folder: &Folder) -> Result<bool> {
    Ok(folder.has(MANIFEST)? && folder.proposed()?.manifest().register.is_none())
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
