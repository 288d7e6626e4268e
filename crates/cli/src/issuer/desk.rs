//! What the commands for single members share: finding a person's slot, and sending a change.

use std::{
    cell::{Cell, RefCell},
    collections::HashSet,
    future::ready,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parmix_api::{HalfState, Voting};
use parmix_client::{Client, Credential, Options, Outcome, Slot, printable};
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{Action, Change, Reason, SignedChange, constituency::ConstituencyId};
use parmix_server::unix_ms;
use tokio::sync::OnceCell;

use super::{
    list::List,
    map::{Map, Pseudonym},
    setback::Setback,
};
use crate::{
    files,
    output::{Output, utc},
    plan::Plan,
    terms::Terms,
};

/// How many members are worked on at once. A server takes 256 changes from one address.
const AT_ONCE: usize = 64;
/// How long to wait between tries for servers that are a moment behind a receipt.
pub const CATCH_UP_PAUSES_MS: [u64; 6] = [0, 100, 200, 400, 800, 1600];
/// The salt of a key whose credential is never shown.
pub const NOBODY: &[u8] = b"nobody";

#[derive(clap::Args)]
#[group(id = "desk")]
pub struct Args {
    /// The members' ids, as in the list of members
    #[arg(required_unless_present = "list", conflicts_with = "list", value_name = "ID")]
    ids: Vec<String>,
    /// A CSV file of members, for many at once
    #[arg(long, value_name = "FILE")]
    list: Option<PathBuf>,
    /// How long to keep trying for each member
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u16,
    #[command(flatten)]
    pub output: Output,
}

/// An issuer at work on some members.
pub struct Desk {
    pub client: Client,
    pub map: Map,
    pub list: List,
    pub plan: Plan,
    /// The changes that this command has found on the board, or put there.
    confirmed: RefCell<Vec<SignedChange>>,
    /// The latest block of which this command has a receipt.
    height: Cell<u64>,
    /// See [`Self::unnoted_slots`].
    unnoted: OnceCell<Result<Vec<(MemberId, Slot)>, Setback>>,
}

/// Where a person stands on the board.
pub struct Found {
    /// Their latest slot, and what the board says of it.
    pub slot: Option<(MemberId, Slot)>,
    /// A later one that was set aside for them, and that the board may yet give them.
    pub unfinished: Option<MemberId>,
    /// How often this issuer has added them. If the servers have shown too few, the board refuses the next addition.
    pub additions: u32,
}

impl Desk {
    pub fn open(args: &Args) -> Result<Self> {
        let plan = Plan::read()?;
        let list = match &args.list {
            Some(path) => List::read(path, &plan.id_column)?,
            None => List::of_ids(&args.ids, &plan.id_column)?,
        };
        Self::with(plan, list, args.patience)
    }

    pub fn with(plan: Plan, list: List, patience_s: u16) -> Result<Self> {
        let round = Arc::new(files::own_round()?);
        let map = Map::open(&round)?;
        ensure!(
            files::own_round()?.id() == round.id(),
            "the round was corrected while this command waited for its turn; run it again"
        );
        let options =
            Options { patience: Duration::from_secs(patience_s.into()), ..<_>::default() };
        let client = Client::new(round, vec![], options)?;
        Ok(Self {
            client,
            map,
            list,
            plan,
            confirmed: RefCell::default(),
            height: Cell::default(),
            unnoted: OnceCell::new(),
        })
    }

    /// As [`Self::open`], for a command that changes the roll.
    pub async fn open_to_change(args: &Args) -> Result<Self> {
        let desk = Self::open(args)?;
        // Such a board takes no stub and may lose changes, and the program that copes with that cannot read newer notes.
        ensure!(
            desk.client.round().manifest().version >= 4,
            "parmix 0.3.0 proposed this round, so change its roll with that version; nothing was changed"
        );
        // A round can be corrected until it has letters, and its correction would lack the change.
        ensure!(
            desk.map.has_letters(),
            "this folder has made no letters for this round, so nothing was changed. Until there are letters, edit \
             the list of members and run `parmix propose`. If another copy of the folder made them, run `parmix \
             invite` here too"
        );
        let from_ms = desk.client.round().manifest().times.deal_by_ms;
        let is_far = |now_ms: u64| now_ms + u64::from(args.patience) * 1000 / 2 < from_ms;
        // This machine's clock may be slow, so the servers have the last word.
        if is_far(unix_ms()) {
            ensure!(
                desk.client.overview().await.is_ok_and(|status| !is_far(status.now_ms)),
                "the roll can change from {}, the round's approve_by; nothing was changed. Until then nodes that were \
                 restored may begin the board again, which would lose the change. Run this again then",
                utc(from_ms)
            );
        }
        Ok(desk)
    }

    /// Keeps a change that the board has, so that no later look-up goes by what was before it.
    pub fn confirm(&self, change: SignedChange) {
        self.confirmed.borrow_mut().push(change);
    }

    /// Saves the notes that call the command's work done.
    pub fn save(&mut self) -> Result<()> {
        self.map.note_confirmed(self.confirmed.take());
        self.map.save()
    }

    /// Saves all notes. No change may be sent before this has succeeded.
    pub fn announce(&mut self) -> Result<()> {
        // An earlier command may have failed to sync the names of the secret and the manifest.
        files::sync_folder(Path::new("."))?;
        self.map.save()
    }

    /// Whether this very id is on the roll, or has had a late slot set aside.
    pub fn has_slot(&self, id: &[u8]) -> bool {
        let who = self.map.order.pseudonym(id);
        self.map.people.slot(self.client.round(), &who).is_some() || !self.map.late(&who).is_empty()
    }

    pub fn terms(&self) -> Terms {
        Terms::of(self.client.round().manifest())
    }

    /// "voter number 7", and the constituency if the round has them.
    pub fn place(&self, slot: MemberId) -> String {
        let (round, number) = (self.client.round(), self.terms().number);
        let listed = &round.manifest().form.constituencies;
        match round.constituencies().of(slot).and_then(|id| listed.get(id.index())) {
            Some(constituency) => format!("{number} {slot}, in {}", printable(&constituency.name)),
            None => format!("{number} {slot}"),
        }
    }

    /// The pseudonym of each member of the list.
    pub fn people(&self) -> Vec<Pseudonym> {
        self.list.members().iter().map(|member| self.map.order.pseudonym(&member.id)).collect()
    }

    /// Names a command together with the members of its list, in whatever order.
    pub fn list_digest(&self, command: &str) -> Digest {
        let mut people = self.people();
        people.sort_unstable();
        Digest::of(&[people.as_flattened(), command.as_bytes()].concat())
    }

    /// What the board says of a slot. It is never older than a change that was confirmed to this folder.
    pub async fn look_up(&self, slot: MemberId) -> Result<Slot, Setback> {
        let confirmed = self.map.confirmed_in(slot);
        let is_current =
            |_, halves: &[HalfState]| confirmed.iter().all(|it| is_shown(&it.body, halves));
        let found = self.client.look_up_where(slot, is_current).await;
        found.map_err(|error| Setback::Unknown(format!(" ({error})")))
    }

    /// Whether the servers count no more additions, revocations and marks of this issuer's than these notes have
    /// confirmed. Each of those is on the board, so it then has no other.
    pub async fn has_noted_all(&self) -> bool {
        let members = self.client.round().manifest().members;
        let noted = self.map.confirmed().iter().filter(|it| !it.body.is_reissue(members)).count();
        for pause_ms in CATCH_UP_PAUSES_MS {
            tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            // A count that lacks a change of this command's would hide one of another desk's.
            let counts = self.client.statuses().await.into_iter().map(|status| {
                let status = status.ok().filter(|it| it.height >= self.height.get())?;
                status.roll_changes.get(self.map.id.index()).copied()
            });
            if let Some(count) = self.client.attested(counts) {
                return count as usize <= noted;
            }
        }
        false
    }

    /// Whether this issuer has revoked its half of a late slot after giving it a key that nobody has.
    pub async fn is_void(&self, slot: MemberId, own: HalfState) -> Result<bool, Setback> {
        if !may_be_void(&own) || slot.0 < self.client.round().manifest().members {
            return Ok(false);
        }
        // A revoked half takes no new key, so this only asks for the receipt of its last one.
        match self.issue(slot, own.version - 1, NOBODY).await {
            Err(unknown @ Setback::Unknown(_)) => Err(unknown),
            outcome => Ok(outcome.is_ok()),
        }
    }

    pub fn constituency_called(&self, name: &str) -> Result<ConstituencyId> {
        self.map.people.constituency(name).with_context(|| {
            format!("there is no constituency {name:?}; spell it as the members' list does")
        })
    }

    pub async fn find(&self, who: &Pseudonym) -> Result<Found, Setback> {
        let mut found = self.find_in_notes(who).await?;
        if found.slot.as_ref().is_some_and(|(_, state)| !self.has_revoked(state)) {
            return Ok(found);
        }
        // The notes may be from a backup, or another desk may have added this person.
        let mut unnoted = Vec::from_iter(self.unnoted_slots().await?);
        while let Some(at) = self.position_of(who, found.additions, &unnoted).await? {
            let (slot, state) = unnoted.swap_remove(at);
            (found.slot, found.additions) = (Some((*slot, state.clone())), found.additions + 1);
            if !self.has_revoked(state) {
                // The board would refuse the addition that was begun.
                return Ok(Found { unfinished: None, ..found });
            }
        }
        Ok(found)
    }

    /// Which of these filled slots this issuer gave to a person after so many `earlier` additions of theirs.
    async fn position_of(
        &self,
        who: &Pseudonym,
        earlier: u32,
        filled: &[&(MemberId, Slot)],
    ) -> Result<Option<usize>, Setback> {
        for (at, (slot, _)) in filled.iter().enumerate() {
            // The slot is filled, so this only asks whether this very addition has a receipt.
            match self.client.change(&self.addition(who, *slot, earlier).1).await {
                Outcome::Receipt(_) => return Ok(Some(at)),
                Outcome::Refused(_) => {}
                Outcome::Unknown(failures) => return Err(Setback::Unknown(failures.to_string())),
            }
        }
        Ok(None)
    }

    pub fn has_revoked(&self, state: &Slot) -> bool {
        matches!(state, Slot::Unused { halves, .. } if self.own(halves).revoked)
    }

    /// Has the next search ask the servers again for other desks' additions.
    pub fn forget_unnoted(&mut self) {
        self.unnoted.take();
    }

    /// The late slots that this issuer has filled, other than by an addition that these notes have confirmed.
    async fn unnoted_slots(&self) -> Result<&[(MemberId, Slot)], Setback> {
        let search = async || {
            if self.has_noted_all().await {
                return Ok(Vec::new());
            }
            let manifest = self.client.round().manifest();
            let added =
                self.map.confirmed().iter().filter(|it| it.body.is_addition(manifest.members));
            let added = HashSet::<_>::from_iter(added.map(|it| it.body.member));
            let late =
                (manifest.members..manifest.members + manifest.issuing.late_members).map(MemberId);
            let states = stream::iter(late.filter(|slot| !added.contains(slot)))
                .map(async |slot| self.look_up(slot).await.map(|state| (slot, state)));
            let filled = states.buffered(AT_ONCE).try_filter(|(_, state)| {
                ready(
                    !matches!(state, Slot::Unused { halves, .. } if self.own(halves).version == 0),
                )
            });
            let filled: Vec<_> = filled.try_collect().await?;
            // A command that was cut short has noted whose its slots are, though not that the board agreed.
            let strange = stream::iter(filled).map(async |(slot, state)| {
                let Some(who) = self.map.set_aside_for(slot) else { return Some((slot, state)) };
                self.add(who, slot).await.is_err().then_some((slot, state))
            });
            Ok(strange.buffered(AT_ONCE).filter_map(ready).collect().await)
        };
        self.unnoted.get_or_init(search).await.as_deref().map_err(Setback::clone)
    }

    async fn find_in_notes(&self, who: &Pseudonym) -> Result<Found, Setback> {
        let mut unfinished = None;
        // A member who was revoked and then added again has several slots, and the latest is the one that counts.
        let mut slots = self.map.late(who).to_vec();
        slots.sort_by_key(|&slot| self.map.earlier(slot));
        for slot in slots.into_iter().rev() {
            let found = self.look_up(slot).await?;
            if let Slot::Unused { halves, voting } = &found
                && self.own(halves).version == 0
            {
                let is_over = *voting == Voting::Closed || halves.iter().any(may_be_void);
                unfinished = unfinished.or((!is_over).then_some(slot));
                continue;
            }
            // A copy of the secret may have given this slot to someone else. Only the change that added this very
            // person has a receipt.
            match self.add(who, slot).await {
                Ok(_) => {
                    let additions = self.map.earlier(slot) + 1;
                    return Ok(Found { slot: Some((slot, found)), unfinished, additions });
                }
                Err(unknown @ Setback::Unknown(_)) => return Err(unknown),
                Err(_) => {}
            }
        }
        let slot = match self.map.people.slot(self.client.round(), who) {
            Some(slot) => Some((slot, self.look_up(slot).await?)),
            None => None,
        };
        Ok(Found { slot, unfinished, additions: 0 })
    }

    /// A person's slot and its halves, if it can still be changed.
    pub async fn changeable(&self, who: &Pseudonym) -> Result<(MemberId, Vec<HalfState>), Setback> {
        let found = self.find(who).await?;
        if let Some(slot) = found.unfinished {
            return Err(Setback::Unfinished(self.place(slot)));
        }
        let (slot, state) = found.slot.ok_or(Setback::Stranger)?;
        Ok((slot, changeable_halves(slot, state)?))
    }

    /// Gives a late slot to a person. That is the same change and the same credential each time, in one round.
    pub async fn add(&self, who: &Pseudonym, slot: MemberId) -> Result<Credential, Setback> {
        let (credential, change) = self.addition(who, slot, self.map.earlier(slot));
        self.send(&change).await.map(|()| credential)
    }

    pub fn addition(
        &self,
        who: &Pseudonym,
        slot: MemberId,
        earlier: u32,
    ) -> (Credential, SignedChange) {
        let round = self.client.round();
        if round.manifest().version >= 4 {
            self.map.issuer.add(round.id(), slot, who, earlier)
        } else {
            self.map.issuer.issue(round.id(), slot, 0, &[&round.id().0.0[..], who].concat())
        }
    }

    /// Gives a new key to this issuer's half of a slot, if that is at `version`.
    pub async fn issue(
        &self,
        slot: MemberId,
        version: u8,
        salt: &[u8],
    ) -> Result<Credential, Setback> {
        let (credential, change) =
            self.map.issuer.issue(self.client.round().id(), slot, version, salt);
        self.send(&change).await.map(|()| credential)
    }

    /// Revokes this issuer's half. Returns whether it is void, as [`Self::is_void`] means it.
    pub async fn revoke(&self, slot: MemberId, halves: &[HalfState]) -> Result<bool, Setback> {
        let own = self.own(halves);
        if own.revoked {
            let is_void = self.is_void(slot, own).await?;
            // The run that made it may have had no answer.
            self.confirm(self.map.issuer.revoke(self.client.round().id(), slot, own.version));
            return Ok(is_void);
        }
        let mut version = own.version;
        // The second issuer cannot revoke a late slot that it has not filled, and may yet fill it. A key that nobody
        // has keeps that slot from ever voting.
        let is_late = slot.0 >= self.client.round().manifest().members;
        if is_late && halves.iter().any(|half| half.version == 0) {
            let (round, issuer) = (self.client.round().id(), &self.map.issuer);
            let (_, voiding) = match version {
                0 => issuer.add(round, slot, &[NOBODY, &slot.0.to_le_bytes()].concat(), 0),
                _ => issuer.issue(round, slot, version, NOBODY),
            };
            match self.send(&voiding).await {
                Ok(()) => version += 1,
                Err(Setback::Refused(_)) => return Err(Setback::HalfAdded(self.place(slot))),
                Err(setback) => return Err(setback),
            }
        }
        self.send(&self.map.issuer.revoke(self.client.round().id(), slot, version)).await?;
        Ok(version > own.version)
    }

    /// This issuer's half.
    pub fn own(&self, halves: &[HalfState]) -> HalfState {
        halves.get(self.map.id.index()).copied().unwrap_or_default()
    }

    /// Succeeds once the change is on the board.
    pub async fn send(&self, change: &SignedChange) -> Result<(), Setback> {
        match self.client.change(change).await {
            Outcome::Receipt(receipt) => {
                self.height.set(self.height.get().max(receipt.inclusion.header.height));
                self.confirm(change.clone());
                Ok(())
            }
            Outcome::Refused(Reason::AlreadySubmitted) => Err(Setback::Voted),
            Outcome::Refused(Reason::OnPaper) => Err(Setback::OnPaper(None)),
            Outcome::Refused(Reason::Closed) => Err(Setback::Closed),
            Outcome::Refused(Reason::Replaced) => Err(Setback::Overtaken),
            Outcome::Refused(Reason::PseudonymUsed) => Err(Setback::AddedElsewhere),
            Outcome::Refused(reason) => Err(Setback::Refused(reason)),
            Outcome::Unknown(failures) => Err(Setback::Unknown(failures.to_string())),
        }
    }
}

/// A slot's halves, if it can still be changed.
pub fn changeable_halves(slot: MemberId, state: Slot) -> Result<Vec<HalfState>, Setback> {
    match state {
        Slot::Used(_) => Err(Setback::Voted),
        Slot::Unused { halves, .. } if halves.iter().any(|it| it.paper) => {
            Err(Setback::OnPaper(halves.iter().find_map(|it| it.stub)))
        }
        Slot::Unused { voting: Voting::Closed, halves, .. } => Err(Setback::Sealed(slot, halves)),
        Slot::Unused { halves, .. } => Ok(halves),
    }
}

/// Whether a half of a late slot is as an issuer leaves it that revokes before the other has added: with a key that
/// nobody has. While the other half is empty, that is certain.
pub fn may_be_void(half: &HalfState) -> bool {
    half.revoked && half.version > 1
}

fn is_shown(change: &Change, halves: &[HalfState]) -> bool {
    let own = halves.get(change.issuer.index()).copied().unwrap_or_default();
    match change.action {
        Action::Issue(_) | Action::Add { .. } => own.version > change.version,
        Action::Revoke | Action::Move { .. } => own.revoked,
        Action::MarkWithoutStub | Action::Mark(_) => own.paper,
    }
}

/// Does the `work` for many members at once, and keeps their order.
pub async fn each<I, T>(items: Vec<I>, work: impl AsyncFn(I) -> T) -> Vec<T> {
    stream::iter(items).map(|item| work(item)).buffered(AT_ONCE).collect().await
}
