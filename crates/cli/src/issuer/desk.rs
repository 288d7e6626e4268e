//! What the commands for single members share: finding a person's slot, and sending a change.

use std::{
    cell::RefCell,
    collections::HashSet,
    future::ready,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parmix_api::{HalfState, Voting};
use parmix_client::{Client, Credential, Earlier, Options, Outcome, Slot, printable};
use parmix_crypto::{Digest, MemberId};
use parmix_protocol::{Action, Reason, SignedChange};
use tokio::sync::OnceCell;

use super::{
    earlier,
    history::{Change, Event, Owed, spellings},
    list::List,
    map::{Map, Pseudonym},
    old_boards::{self, Unnoted},
    restore, roll,
};
use crate::{files, output::Output, plan::Plan, terms::Terms};

/// The checks that come before a command's own work get one part in so many of its patience.
const CHECKS_SHARE: u32 = 4;
const LOOK_UPS_AT_ONCE: usize = 64;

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

impl Args {
    fn for_checks(&self) -> Duration {
        Duration::from_secs(self.patience.into()) / CHECKS_SHARE
    }
}

/// Why nothing was done for a member, or why it is not known whether it was.
pub enum Setback {
    Stranger,
    OnRoll,
    Voted,
    OnPaper,
    /// As [`Self::OnPaper`], where an earlier run in this folder tried to make the mark and noted no answer.
    OnPaperUnanswered,
    Closed,
    /// The round has closed, and left the member's slot with these halves. An earlier run may have changed them.
    Sealed(MemberId, Vec<HalfState>),
    /// An earlier run made this change to the slot, and the round has closed since. That is no failure.
    MadeEarlier(MemberId, &'static str),
    Full,
    /// The places that are left are for members whom `revoke --to` is moving.
    Kept,
    Number,
    Early,
    Overtaken,
    /// The member has this place, as [`Desk::place`] gives it, and another was asked for.
    Elsewhere(String),
    /// An addition to this place had no certain answer.
    Unfinished(String),
    /// The member is revoked here by this issuer alone.
    HalfRevoked(String),
    /// This issuer alone has filled the member's place, and has no reissue left with which to void it.
    HalfAdded(String),
    NothingOwed,
    /// An earlier run for the same list gave this slot its new code. That is no failure.
    DoneBefore(MemberId),
    /// The other issuer may have voided this late slot.
    Voided,
    /// The round still lacks this change of one that it replaces.
    Owed(String),
    /// It would undo this change of another round, which itself undid an earlier one.
    Undoes(String),
    /// The addition of one id is owed, and the round has another that differs only by leading zeros.
    Namesake {
        owed: String,
        listed: String,
    },
    /// This id has a vote, and differs only by leading zeros from the one to add.
    OtherSpelling(String),
    Unwritten,
    Refused(Reason),
    Unknown(String),
}

impl Setback {
    pub fn in_words(&self, Terms { ballot, cast, number, .. }: Terms) -> String {
        match self {
            Self::Stranger => {
                "there is no such member; check the id, or use `parmix issuer add`".into()
            }
            Self::OnRoll => {
                "this member is on the roll already; use `parmix issuer reissue`".into()
            }
            Self::Voted => format!(
                "a {ballot} was {cast} with this member's credential, so it can no longer be changed"
            ),
            Self::OnPaper => "this member is marked as voting on paper already, and can get no new code. \
                              Hand out a paper ballot only if you are sure that no desk has given them one"
                .into(),
            Self::OnPaperUnanswered => "this member is marked as voting on paper already, and may have no paper yet: an \
                                        earlier run for them in this folder was cut short or had no certain answer. \
                                        Ask every desk, this one too. Give them a paper ballot only if none has, in \
                                        this round or in one that it replaces"
                .into(),
            Self::Closed | Self::Sealed(..) => "the round has closed".into(),
            Self::MadeEarlier(slot, change) => format!(
                "has your earlier {change} on the board ({number} {slot}). The round has closed since, so no code is given"
            ),
            Self::Full => "there is no place left for a late member here".into(),
            Self::Kept => "too few places are left here, beside those kept for members whom you revoked with --to. \
                           To give up such a place, revoke its member again without --to"
                .into(),
            Self::Number => format!(
                "ask the first issuer to add this member, to the same constituency if there are any, and give the {number} that it tells you"
            ),
            Self::Early => format!(
                "the servers show nobody under that {number} yet; ask the first issuer to add this member, and run this again"
            ),
            Self::Overtaken => {
                "another change to this member got there first; run this again".into()
            }
            Self::Elsewhere(place) => format!(
                "this member was added as {place}, which is not what you ask for now. If that was a slip, revoke \
                 them and add them again. With two issuers, each must revoke whoever it gave that {number}"
            ),
            Self::Unfinished(place) => format!(
                "an earlier `parmix issuer add` of this member, as {place}, may yet take effect; first run that \
                 again as it was"
            ),
            Self::HalfRevoked(place) => format!(
                "you have revoked this member, and the other issuer has not revoked {place}. It must do so first"
            ),
            Self::HalfAdded(place) => format!(
                "this member cannot vote as yet, since the other issuer has not added them. You have no reissue \
                 left with which to void their code, so it must add them as {place}, and then you both revoke"
            ),
            Self::NothingOwed => {
                "this round lacks no change of this member's; check the id".into()
            }
            Self::DoneBefore(_) => {
                "got a new code from an earlier run for this list, and keeps that one. To replace it, name this \
                 member apart"
                    .into()
            }
            Self::Voided => "the other issuer has revoked this member; do the same".into(),
            Self::Owed(change) => format!(
                "in a round that this one replaces, {change}. First make that again, or give it up with \
                 `parmix issuer drop`"
            ),
            Self::Undoes(change) => format!(
                "this would undo the member's last change in another round of this vote: {change}. Any list that \
                 asks for it is out of date, and `parmix invite` gives the current one. If you do mean to undo \
                 it, first run `parmix issuer drop` for that id"
            ),
            Self::Namesake { owed, listed } => format!(
                "this round has a member {listed}, who may be the same person, and would have two votes. Run \
                 `parmix issuer drop {owed}`, and add them after that, with --other-person, only if they are two people"
            ),
            Self::OtherSpelling(other) => format!(
                "this round has a member {other}, who may be the same person, and would have two votes. If so, use \
                 that id. Only if they are two people, add this one with --other-person"
            ),
            Self::Unwritten => {
                "the new code is kept, but is in no letter, and any old one is void; run this again".into()
            }
            Self::Refused(reason) => reason.to_string(),
            Self::Unknown(failures) => format!(
                "the servers gave no certain answer, and a change may yet be made; run this again{failures}"
            ),
        }
    }
}

/// An issuer at work on some members.
pub struct Desk {
    pub client: Client,
    pub map: Map,
    pub list: List,
    pub plan: Plan,
    /// Names this command in the notes.
    run: Digest,
    /// The rows of the list for which [`Self::announce`] has noted a change.
    announced: Vec<usize>,
    /// The changes that this command has found on the board, or put there.
    confirmed: RefCell<Vec<SignedChange>>,
    /// See [`Self::unnoted_slots`]. A failure is kept in words.
    unnoted: OnceCell<Result<Vec<(MemberId, Slot)>, String>>,
    /// Why it is not known whether another round of this vote is running. Nobody is found then, so nothing is changed.
    doubt: Option<String>,
    /// Whether this command could look for changes that the board has lost.
    check: restore::Check,
    is_correction: bool,
    /// Whether a replaced round has revocations or marks whose members cannot be named here.
    pub has_strange_changes: bool,
}

/// Where a person stands on the board.
pub struct Found {
    /// Their latest slot, and what the board says of it.
    pub slot: Option<(MemberId, Slot)>,
    /// A later one that was set aside for them, and that the board may yet give them.
    pub unfinished: Option<MemberId>,
}

impl Desk {
    /// Opens the desk, and puts back any confirmed change that the board has lost.
    pub async fn open(args: &Args) -> Result<Self> {
        let mut desk = Self::open_offline(args)?;
        if let Some(owed) = earlier::owed_after_letters(&desk.map, desk.client.round(), &desk.plan)
        {
            eprintln!("WARNING: {owed}");
        }
        desk.check =
            restore::lost_changes(desk.client.round(), &mut desk.map, args.for_checks()).await?;
        Ok(desk)
    }

    /// As [`Self::open`], for a command that changes the roll. A round that had opened goes on beside its correction,
    /// and the bodies may keep either. A change is on one board only, so neither takes any until one is left.
    pub async fn open_to_change(args: &Args) -> Result<Self> {
        let mut desk = Self::open(args).await?;
        let earlier = match desk.client.replacement().await {
            Ok(Some(new)) => bail!(
                "round {new:.12} has started, and replaces this one; make the change in its folder. If this round \
                 still runs too, first have the bodies abort one of the two, and use the folder of the other"
            ),
            Ok(None) => desk.client.earlier_rounds().await,
            Err(error) => Err(error),
        };
        match earlier {
            Ok(Earlier::Running(old)) => bail!(
                "round {old:.12}, which this one replaces, is still running, and would lack this change; nothing \
                 was changed. First have the bodies abort it. If its board has stopped, each must remove it with \
                 `parmix retire --round {old:.12} --unfinished --remove`"
            ),
            Ok(Earlier::Gone) => {
                desk.is_correction = true;
                earlier::leave_address(desk.client.round().id(), &desk.map);
            }
            Ok(Earlier::None) => {}
            Err(error) => desk.doubt = Some(format!(" ({error})")),
        }
        Ok(desk)
    }

    /// As [`Self::open_to_change`], for a command that hands out codes. It must also know what other copies of the
    /// folder did in a replaced round.
    pub async fn open_to_hand_out(args: &Args) -> Result<Self> {
        let desk = Self::open_to_change(args).await?;
        if desk.doubt.is_some() || desk.map.history().is_matched(desk.client.round().id()) {
            return Ok(desk);
        }
        let check = desk.check;
        match desk.read_old_boards(args).await? {
            Ok(unnoted) => unnoted.take_over()?.iter().for_each(|it| eprintln!("Warning: {it}")),
            Err(error) => eprintln!("Warning: {error:#}"),
        }
        Ok(Self { check, ..Self::open_offline(args)? })
    }

    /// As [`Self::open_to_hand_out`]. A paper ballot cannot be made void, so this goes on only if the nodes show which
    /// were given, by either issuer.
    pub async fn open_for_paper(args: &Args) -> Result<Self> {
        let desk = Self::open_to_change(args).await?;
        // That `invite` has passed does not show that it could name every change, or even read them.
        if !desk.is_correction {
            return Ok(desk);
        }
        let (check, mut doubt, mut has_strange_changes) = (desk.check, None, false);
        match desk.read_old_boards(args).await? {
            Ok(unnoted) => {
                has_strange_changes = unnoted.has_strange_changes;
                unnoted.take_over()?.iter().for_each(|it| eprintln!("Warning: {it}"));
            }
            Err(error) => doubt = Some(format!(" ({error:#})")),
        }
        Ok(Self { doubt, check, has_strange_changes, ..Self::open_offline(args)? })
    }

    /// Closes the desk, and asks the nodes for the replaced rounds' changes. The inner error is theirs.
    async fn read_old_boards(self, args: &Args) -> Result<Result<Unnoted>> {
        let Self { client, plan, mut map, .. } = self;
        map.save()?;
        drop(map);
        Ok(old_boards::unnoted(client.round(), &plan, args.for_checks()).await)
    }

    pub fn open_offline(args: &Args) -> Result<Self> {
        let (plan, round) = (Plan::read()?, Arc::new(files::own_round()?));
        let list = match &args.list {
            Some(path) => List::read(path, &plan.id_column)?,
            None => List::of_ids(&args.ids, &plan.id_column)?,
        };
        let options =
            Options { patience: Duration::from_secs(args.patience.into()), ..<_>::default() };
        let earlier_changes = earlier::read_again(roll::has_given_letters()?)?;
        let mut map = Map::open(&round)?;
        map.take_over(earlier_changes);
        ensure!(
            files::own_round()?.id() == round.id(),
            "the round was corrected while this command waited for its turn; run it again"
        );
        let (client, run) = (Client::new(round, vec![], options)?, Digest(*files::random_seed()?));
        let (announced, confirmed, unnoted) = Default::default();
        Ok(Self {
            client,
            map,
            list,
            plan,
            run,
            announced,
            confirmed,
            unnoted,
            doubt: None,
            check: restore::Check::Done,
            is_correction: false,
            has_strange_changes: false,
        })
    }

    /// Keeps a change that the board has, so that it can be put back if the board loses it.
    pub fn confirm(&self, change: SignedChange) {
        self.confirmed.borrow_mut().push(change);
    }

    /// Saves the notes that call the command's work done.
    pub fn save(&mut self) -> Result<()> {
        self.map.note_confirmed(self.confirmed.take());
        self.map.save()
    }

    /// Notes each member's slot and change, if any, and saves all notes. No change may be sent before this has succeeded.
    pub fn announce(&mut self, changes: Vec<Option<(Option<MemberId>, Change)>>) -> Result<()> {
        let (round, run) = (self.client.round().id(), self.run);
        for (row, (member, change)) in self.list.members().iter().zip(changes).enumerate() {
            if let Some((slot, change)) = change {
                let (column, id) = (self.plan.id_column.clone(), member.id.clone());
                self.map.take_over([Event::Asked { round, run, column, id, slot, change }]);
                self.announced.push(row);
                for other in spellings(&member.id).filter(|other| *other != member.id) {
                    if self.has_slot(&other) {
                        let mut ids = [member.id.clone(), other];
                        ids.sort();
                        self.map.take_over([Event::Namesakes { round, ids }]);
                    }
                }
            }
        }
        // An earlier command may have failed to sync the names of the secret and the manifest.
        files::sync_folder(Path::new("."))?;
        self.map.save()
    }

    /// Gives up changes of earlier rounds. That takes no word from the board.
    pub fn give_up(&mut self, changes: &[Owed]) -> Result<()> {
        let (round, run) = (self.client.round().id(), self.run);
        for Owed { id, other_column, change } in changes {
            let change = if *change == Change::Paper { Change::DropPaper } else { Change::Drop };
            let column = other_column.as_ref().unwrap_or(&self.plan.id_column).clone();
            self.map.take_over([
                Event::Asked { round, run, column, id: id.clone(), slot: None, change },
                Event::Answered { run, id: id.clone(), is_made: true },
            ]);
        }
        self.map.save()
    }

    /// Notes what became of the announced changes, where that is certain.
    pub fn note_answers<T>(&mut self, outcomes: &[Result<T, Setback>]) {
        for &row in &self.announced {
            if let (Some(member), Some(outcome)) = (self.list.members().get(row), outcomes.get(row))
                && !matches!(outcome, Err(Setback::Unknown(_)))
            {
                let (run, id, is_made) = (self.run, member.id.clone(), outcome.is_ok());
                self.map.take_over([Event::Answered { run, id, is_made }]);
            }
        }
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
        let found =
            restore::look_up(&self.client, slot, self.map.confirmed_in(slot), self.check).await;
        found.map_err(|error| Setback::Unknown(format!(" ({error})")))
    }

    pub async fn find(&self, who: &Pseudonym) -> Result<Found, Setback> {
        if let Some(doubt) = &self.doubt {
            return Err(Setback::Unknown(doubt.clone()));
        }
        let mut found = self.find_in_notes(who).await?;
        if found.slot.as_ref().is_some_and(|(_, state)| !self.has_revoked(state)) {
            return Ok(found);
        }
        // The notes may be from a backup, or another desk may have added this person.
        for (slot, state) in self.unnoted_slots().await? {
            // The slot is filled, so this only asks whether this very addition has a receipt.
            match self.client.change(&self.addition(who, *slot).1).await {
                Outcome::Receipt(_) => found.slot = Some((*slot, state.clone())),
                Outcome::Refused(_) => continue,
                Outcome::Unknown(failures) => return Err(Setback::Unknown(failures.to_string())),
            }
            if !self.has_revoked(state) {
                break;
            }
        }
        Ok(found)
    }

    fn has_revoked(&self, state: &Slot) -> bool {
        matches!(state, Slot::Unused { halves, .. } if self.own(halves).revoked)
    }

    /// The late slots that this issuer has filled, other than by an addition that these notes have confirmed.
    async fn unnoted_slots(&self) -> Result<&[(MemberId, Slot)], Setback> {
        let search = async || {
            let manifest = self.client.round().manifest();
            let noted =
                self.map.confirmed().iter().filter(|it| !it.body.is_reissue(manifest.members));
            let counts = self.client.statuses().await.into_iter();
            let counts =
                counts.map(|status| status.ok()?.roll_changes.get(self.map.id.index()).copied());
            // Each confirmed change is on the board, so a board with no more has no other.
            if self
                .client
                .attested(counts)
                .is_some_and(|count| count as usize <= noted.clone().count())
            {
                return Ok(Vec::new());
            }
            let added = noted.filter(|it| matches!(it.body.action, Action::Issue(_)));
            let added = HashSet::<_>::from_iter(added.map(|it| it.body.member));
            let late =
                (manifest.members..manifest.members + manifest.issuing.late_members).map(MemberId);
            let states =
                stream::iter(late.filter(|slot| !added.contains(slot))).map(async |slot| {
                    let state = restore::look_up(
                        &self.client,
                        slot,
                        self.map.confirmed_in(slot),
                        self.check,
                    );
                    state.await.map(|state| (slot, state))
                });
            let filled = states.buffered(LOOK_UPS_AT_ONCE).try_filter(|(_, state)| {
                ready(
                    !matches!(state, Slot::Unused { halves, .. } if self.own(halves).version == 0),
                )
            });
            let filled: Vec<_> =
                filled.try_collect().await.map_err(|error| format!(" ({error})"))?;
            // A command that was cut short has noted whose its slots are, though not that the board agreed.
            let strange = stream::iter(filled).map(async |(slot, state)| {
                let Some(who) = self.map.set_aside_for(slot) else { return Some((slot, state)) };
                self.add(who, slot).await.is_err().then_some((slot, state))
            });
            Ok(strange.buffered(LOOK_UPS_AT_ONCE).filter_map(ready).collect().await)
        };
        self.unnoted
            .get_or_init(search)
            .await
            .as_deref()
            .map_err(|why| Setback::Unknown(why.clone()))
    }

    async fn find_in_notes(&self, who: &Pseudonym) -> Result<Found, Setback> {
        let mut unfinished = None;
        // A member who was revoked and then added again has several slots, and the latest is the one that counts.
        for &slot in self.map.late(who).iter().rev() {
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
                Ok(_) => return Ok(Found { slot: Some((slot, found)), unfinished }),
                Err(unknown @ Setback::Unknown(_)) => return Err(unknown),
                Err(_) => {}
            }
        }
        let slot = match self.map.people.slot(self.client.round(), who) {
            Some(slot) => Some((slot, self.look_up(slot).await?)),
            None => None,
        };
        Ok(Found { slot, unfinished })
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
        let (credential, change) = self.addition(who, slot);
        self.send(&change).await.map(|()| credential)
    }

    pub fn addition(&self, who: &Pseudonym, slot: MemberId) -> (Credential, SignedChange) {
        let round = self.client.round().id();
        // With the round in the salt, a code that was lost in a replaced round does not work again in this one.
        self.map.issuer.issue(round, slot, 0, &[&round.0.0[..], who].concat())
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

    /// What the members' list calls the constituency of a slot.
    pub fn home_of(&self, slot: MemberId) -> String {
        self.map.people.home_of(self.client.round(), slot).to_owned()
    }

    /// This issuer's half.
    pub fn own(&self, halves: &[HalfState]) -> HalfState {
        halves.get(self.map.id.index()).copied().unwrap_or_default()
    }

    /// Succeeds once the change is on the board.
    pub async fn send(&self, change: &SignedChange) -> Result<(), Setback> {
        match self.client.change(change).await {
            Outcome::Receipt(_) => {
                self.confirm(change.clone());
                Ok(())
            }
            Outcome::Refused(Reason::AlreadySubmitted) => Err(Setback::Voted),
            Outcome::Refused(Reason::OnPaper) => Err(Setback::OnPaper),
            Outcome::Refused(Reason::Closed) => Err(Setback::Closed),
            Outcome::Refused(Reason::Replaced) => Err(Setback::Overtaken),
            Outcome::Refused(reason) => Err(Setback::Refused(reason)),
            Outcome::Unknown(failures) => Err(Setback::Unknown(failures.to_string())),
        }
    }
}

/// A slot's halves, if it can still be changed.
pub fn changeable_halves(slot: MemberId, state: Slot) -> Result<Vec<HalfState>, Setback> {
    match state {
        Slot::Used(_) => Err(Setback::Voted),
        Slot::Unused { halves, .. } if halves.iter().any(|it| it.paper) => Err(Setback::OnPaper),
        Slot::Unused { voting: Voting::Closed, halves, .. } => Err(Setback::Sealed(slot, halves)),
        Slot::Unused { halves, .. } => Ok(halves),
    }
}

/// Whether a half of a late slot is as an issuer leaves it that revokes before the other has added: with a key that
/// nobody has. While the other half is empty, that is certain.
pub fn may_be_void(half: &HalfState) -> bool {
    half.revoked && half.version > 1
}
