//! Matching this issuer's notes against what the nodes have kept of the boards that a correction replaces.
//!
//! Notes can lack a change, since any copy of the folder can make one. The boards cannot. Each change on them bears
//! its issuer's signature, so no node can make one up, and enough nodes are asked that none can be left out. A change
//! by a key that is not known here needs the word of T+1 nodes, which a later run may not get. So it is noted.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use parmix_client::{Client, Options};
use parmix_crypto::{Digest, MemberId, RoundId, sign::VerifyingKey};
use parmix_protocol::{Action, IssuerId, Round, RoundChanges, SignedChange};

use super::{
    history::{Change, Event, History},
    list::List,
    map::{self, Order, Pseudonym},
};
use crate::{output::some_of, plan::Plan, terms::Terms};

/// The changes on the old boards that no folder here has noted.
#[derive(Default)]
pub struct Unnoted {
    /// Those whose member could be named, as if they had been noted, and any strange ones that are new.
    events: Vec<Event>,
    /// The others, in words.
    nameless: Vec<String>,
    /// Whether either issuer has changed the roll for members who cannot be named here.
    pub has_strange_changes: bool,
}

/// This issuer's changes in one replaced round.
struct OldBoard {
    /// The folder whose key signed them.
    folder: PathBuf,
    changes: BTreeMap<Digest, SignedChange>,
}

/// This must not be called with a [`Map`](map::Map) open.
pub async fn unnoted(round: &Arc<Round>, plan: &Plan, patience: Duration) -> Result<Unnoted> {
    let client = Client::new(round.clone(), vec![], Options { patience, ..Options::default() })?;
    let answers = client.replaced_changes().await?;
    let (own_key, history) = map::history_in(Path::new("."))?;
    let mut folders = vec![(own_key, PathBuf::from("."))];
    folders.extend(history.sources().into_iter().map(|(_, it, key)| (VerifyingKey(key), it)));

    let mut boards = BTreeMap::<RoundId, OldBoard>::new();
    let mut of_others = BTreeMap::<RoundId, BTreeMap<Digest, &SignedChange>>::new();
    let mut tellers = HashMap::<_, HashSet<_>>::new();
    let mut said = Vec::new();
    for (node, answer) in answers.iter().enumerate() {
        for kept in answer {
            for change in &kept.changes {
                let digest = change.digest();
                tellers.entry((kept.round, digest)).or_default().insert(node);
                said.push((kept.round, digest, change));
            }
        }
    }
    // These are judged afresh, since a folder or a list may have turned up that names their members.
    let remembered = strange_in_notes(&history)?;
    said.extend(remembered.iter().map(|(&(old, digest), change)| (old, digest, change)));
    for (old, digest, change) in said {
        if old == round.id()
            || boards.get(&old).is_some_and(|it| it.changes.contains_key(&digest))
            || of_others.get(&old).is_some_and(|it| it.contains_key(&digest))
        {
            continue;
        }
        let Some((_, folder)) = folders.iter().find(|(key, _)| change.is_by(*key, old)) else {
            of_others.entry(old).or_default().insert(digest, change);
            continue;
        };
        let new = || OldBoard { folder: folder.clone(), changes: BTreeMap::new() };
        boards.entry(old).or_insert_with(new).changes.insert(digest, change.clone());
    }

    let is_first = round.manifest().issuing.issuers.first().is_some_and(|it| it.key == own_key);
    let (mut unnoted, number) = (Unnoted::default(), Terms::of(round.manifest()).number);
    let roll_of = |roll| folders.iter().find_map(|(_, it)| map::roll_in(it, roll));
    // Tellers count for one round only, or a lone liar could list a true change under a round of its own making.
    let is_attested = |old: RoundId, digest: Digest| {
        remembered.contains_key(&(old, digest))
            || tellers.get(&(old, digest)).is_some_and(|nodes| nodes.len() >= round.threshold())
    };
    let (partners, known) = (history.partners(), OthersMarks::in_notes(&history).digests);
    for (old, mut changes) in of_others {
        // A revocation takes both issuers, so one who made changes in that round has its own note of it.
        let had_part = history.column_in(old).is_some();
        changes.retain(|digest, change| {
            let matters = match change.body.action {
                Action::Paper => !known.contains(digest),
                Action::Revoke => !had_part,
                Action::Issue(_) => false,
            };
            matters
                && (is_attested(old, *digest) || partners.iter().any(|&key| change.is_by(key, old)))
        });
        if !changes.is_empty() {
            let roll = attested_roll(&client, &answers, old).and_then(roll_of);
            unnoted.note_others(old, changes, roll, &history.ids_by_slot(old))?;
        }
    }

    let additions = history.additions();
    for (old, OldBoard { folder, changes }) in boards {
        let mut changes = history.unnoted(old, changes.into_values());
        if changes.is_empty() {
            continue;
        }
        // A liar can list whatever the issuer has signed: a reissue, or an addition that only asked whose a slot is.
        let (roll, filled) = (attested_roll(&client, &answers, old), history.filled_in(old));
        let members = roll.and_then(roll_of).map(|(_, people)| people.len() as u32);
        changes.retain(|change| {
            let is_second = matches!(change.body.action, Action::Issue(_))
                && filled.contains(&change.body.member);
            !change.body.is_reissue(members.unwrap_or(0))
                && (is_attested(old, change.digest()) || !is_second)
        });
        if changes.is_empty() {
            continue;
        }
        let mut ids = HashMap::new();
        // A folder or a list that cannot be read only leaves the members nameless.
        if let Some(roll) = roll
            && let Ok(list) = List::of_issuer(plan, IssuerId((!is_first).into()))
        {
            // The old folder may have been forgotten, and then only this one has its roll.
            let named =
                |folder| map::ids_on_roll(folder, roll, &list).ok().filter(|it| !it.is_empty());
            ids = [&folder, Path::new(".")].into_iter().find_map(named).unwrap_or_default();
        }
        ids.extend(history.ids_by_slot(old).into_iter().map(|(slot, id)| (slot, id.to_vec())));
        let column = history.column_in(old).unwrap_or(&plan.id_column);
        for signed in changes {
            let (slot, action) = (signed.body.member, signed.body.action);
            let has_moved = |id: &[u8]| {
                additions.get(id).is_some_and(|places| places.iter().any(|&it| it != (old, slot)))
            };
            let (id, change) = match (ids.get(&slot), action) {
                (Some(id), Action::Paper) => (id.clone(), Change::Paper),
                // Nothing would tell whether the revocation came before a move, or after it.
                (Some(id), Action::Revoke) if !has_moved(id) => {
                    (id.clone(), Change::Revoke { from: String::new() })
                }
                _ => {
                    // An addition takes nobody's vote, and gives nobody a paper.
                    if !matches!(action, Action::Issue(_)) {
                        unnoted.note_strange(old, &signed)?;
                    }
                    let action = in_words(action);
                    unnoted
                        .nameless
                        .push(format!("{number} {slot} of round {old:.12} was {action}"));
                    continue;
                }
            };
            let (run, column, slot) = (signed.digest(), column.to_owned(), Some(slot));
            unnoted.events.push(Event::Asked { round: old, run, column, id, slot, change });
        }
    }
    unnoted.events.retain(|event| !matches!(event, Event::Strange { .. }) || !history.has(event));
    Ok(unnoted)
}

/// The changes that an earlier run found on an old board and could not name, by their rounds and digests.
fn strange_in_notes(history: &History) -> Result<BTreeMap<(RoundId, Digest), SignedChange>> {
    let mut changes = BTreeMap::new();
    for event in history.events() {
        if let Event::Strange { round, change } = event {
            let change: SignedChange = borsh::from_slice(change)?;
            changes.insert((*round, change.digest()), change);
        }
    }
    Ok(changes)
}

/// No signature covers the roll's digest, and a false one would put the wrong name to a slot.
fn attested_roll(client: &Client, answers: &[Vec<RoundChanges>], old: RoundId) -> Option<Digest> {
    let said = answers.iter().filter_map(|answer| answer.iter().find(|it| it.round == old));
    let said = Vec::from_iter(said.map(|kept| kept.roll));
    let tellers = |roll: &Digest| said.iter().filter(|&other| other == roll).count();
    said.iter().copied().find(|roll| tellers(roll) >= client.round().threshold())
}

pub fn in_words(action: Action) -> &'static str {
    match action {
        Action::Issue(_) => "given a code",
        Action::Revoke => "revoked",
        Action::Paper => "marked for paper",
    }
}

impl Unnoted {
    /// Notes whom another issuer marked in one round. Both issuers have its `roll`, and both added the `late` members.
    fn note_others(
        &mut self,
        old: RoundId,
        changes: BTreeMap<Digest, &SignedChange>,
        roll: Option<(Order, Vec<Pseudonym>)>,
        late: &HashMap<MemberId, &[u8]>,
    ) -> Result<()> {
        let Some((order, people)) = roll else {
            return changes.values().try_for_each(|change| self.note_strange(old, change));
        };
        for (digest, change) in changes {
            let slot = change.body.member;
            let listed = people.get(slot.0 as usize).copied();
            let who = listed.or_else(|| late.get(&slot).map(|id| order.pseudonym(id)));
            match (who, change.body.action) {
                (Some(who), Action::Paper) => {
                    self.events.push(Event::MarkedByOther { digest, order: order.0, who });
                }
                (None, Action::Paper) => self.note_strange(old, change)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn note_strange(&mut self, round: RoundId, change: &SignedChange) -> Result<()> {
        self.has_strange_changes = true;
        self.events.push(Event::Strange { round, change: borsh::to_vec(change)? });
        Ok(())
    }

    /// Notes the changes whose member could be named, and says what is wrong if there are others.
    pub fn take_over(self) -> Result<Option<String>> {
        map::note_events(self.events)?;
        Ok((!self.nameless.is_empty()).then(|| {
            format!(
                "a copy of your folder has changed the roll of a round that this one replaces, and it is not \
                 known here for whom: {}. Name that copy with `parmix invite --changes-from FOLDER`. If it is \
                 lost, find out what it did, make that again, and give --without-changes",
                some_of(&self.nameless)
            )
        }))
    }
}

/// The marks that another issuer made in replaced rounds.
#[derive(Default)]
pub struct OthersMarks {
    digests: HashSet<Digest>,
    by_order: HashMap<[u8; 32], HashSet<Pseudonym>>,
}

impl OthersMarks {
    pub fn in_notes(history: &History) -> Self {
        let mut marks = Self::default();
        for event in history.events() {
            if let Event::MarkedByOther { digest, order, who } = event {
                marks.digests.insert(*digest);
                marks.by_order.entry(*order).or_default().insert(*who);
            }
        }
        marks
    }

    pub fn has(&self, id: &[u8]) -> bool {
        self.by_order.iter().any(|(&order, marked)| marked.contains(&Order(order).pseudonym(id)))
    }
}
