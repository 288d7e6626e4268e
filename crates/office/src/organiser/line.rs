//! Which register of a line a later vote belongs on, and when it needs a successor (spec 5.8).
//!
//! The folder with the roll keeps each successor that was proposed in `successors/`, and the latest as `successor.json`,
//! which the desks use. Those files only say where to ask: the boards alone say who has the roll.

use std::{
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::printable;
use parmix_crypto::Digest;
use parmix_protocol::register::{Previous, Register, RegisterId};
use parmix_server::durable::create_dir_durably;

use super::office::Office;
use crate::{
    Folder,
    approvals::Approvals,
    blocking::block_on,
    board::Board,
    files::{self, SUCCESSOR},
};

const SUCCESSORS: &str = "successors";
/// Nodes restart to join a new federation, and then need a moment to catch up on the old board.
const CATCHING_UP: Duration = Duration::from_secs(10);

/// Where a vote that uses an earlier one's letters goes.
pub(super) struct Line {
    pub register: Arc<Register>,
    /// If the federation has changed, the vote goes on a new successor of that register, which names this.
    pub to_succeed: Option<Previous>,
}

/// What a board says of its roll.
#[derive(Clone, Copy, PartialEq)]
struct Fate {
    handover: Option<Digest>,
    successor: Option<RegisterId>,
}

impl Line {
    /// `home` is the folder with the roll.
    pub fn find(home: &Folder, office: &Office) -> Result<Self> {
        let is_ours =
            |register: &Register| register.file().organiser == office.federation.organiser;
        let noted = Arc::new(home.latest_register()?);
        if is_ours(&noted) && !home.has(SUCCESSORS)? {
            return Ok(Self { register: noted, to_succeed: None });
        }
        let mut register = noted.clone();
        // A board that has handed over may be gone, so its silence leaves the noted successor in force.
        if let Some(previous) = noted.file().previous {
            let old = load(home, office, previous.register)?;
            if fate_of(&old)?.is_some() {
                register = old;
            }
        }
        let mut fate = fate_of(&register)?;
        while let Some(successor) = fate.and_then(|fate| fate.successor) {
            register = load(home, office, successor)?;
            // The desks need this even if nothing is proposed, as when the bodies have agreed to a change that was called off.
            note(home, &register)?;
            fate = fate_of(&register)?;
        }
        if fate.is_none()
            && let Some((holder, said)) = running_successor(home)?
        {
            note(home, &holder)?;
            (register, fate) = (holder, Some(said));
        }
        if is_ours(&register) {
            return Ok(Self { register, to_succeed: None });
        }
        let previous = handover(&register, fate, office)?;
        if is_ours(&noted)
            && noted.file().previous == Some(previous)
            && !office.is_refused_for_good(&noted)?
        {
            return Ok(Self { register: noted, to_succeed: None });
        }
        Ok(Self { register, to_succeed: Some(previous) })
    }

    /// The boards that had the roll before the one on which the vote goes, the latest first, as far as they are known.
    pub fn earlier_boards(&self, home: &Folder, office: &Office) -> Result<Vec<Board>> {
        let before = |it: &Arc<Register>| load(home, office, it.file().previous?.register).ok();
        let registers = std::iter::successors(Some(self.register.clone()), before);
        registers.skip(usize::from(self.to_succeed.is_none())).map(|it| Board::of(&it)).collect()
    }

    /// Whether a proposal on `register` is still where it belongs.
    pub fn keeps(&self, register: &Register) -> bool {
        self.to_succeed.is_none() && self.register.id() == register.id()
    }
}

fn fate_of(register: &Arc<Register>) -> Result<Option<Fate>> {
    let board = Board::of(register)?;
    let fate = board.ask(|status| Fate { handover: status.handover, successor: status.successor });
    block_on(async { Ok(fate.await.agreed()) })
}

/// Whether the register before a `successor` says that it has not passed the roll to it. Its own nodes need not answer.
pub(super) fn never_started(home: &Folder, office: &Office, successor: &Register) -> Result<bool> {
    let Some(previous) = successor.file().previous else { return Ok(false) };
    let Ok(old) = load(home, office, previous.register) else { return Ok(false) };
    Ok(fate_of(&old)?.is_some_and(|fate| fate.successor != Some(successor.id())))
}

/// Who must still act before the roll passes to a `successor`, unless it has passed.
pub(super) fn awaited_handover(
    home: &Folder,
    office: &Office,
    successor: &Register,
) -> Result<Option<String>> {
    let Some(previous) = successor.file().previous else { return Ok(None) };
    if !never_started(home, office, successor)? {
        return Ok(None);
    }
    let old = load(home, office, previous.register)?;
    let servers = || old.file().nodes().take(old.server_count());
    let mut words = format!(
        "The roll has NOT passed yet, and nothing starts until {} of the old servers have agreed.",
        old.approvals_needed()
    );
    let leavers = servers().filter(|node| office.federation.number_of(node.key).is_none());
    let leavers = Vec::from_iter(leavers.map(|node| printable(&node.name))).join(", ");
    if !leavers.is_empty() {
        words += &format!("\n  These leave, and can agree with `parmix hand-over`: {leavers}.");
    }
    let without = block_on(Approvals::ask(servers(), old.id().0))?.names(Some(false));
    if !without.is_empty() {
        words += &format!(
            "\n  These do not run the old register, as after a restore, and CANNOT agree: {without}."
        );
    }
    Ok(Some(words))
}

/// The proposed successor that runs and has not handed over, if any. No board starts without proof that the roll is its.
fn running_successor(home: &Folder) -> Result<Option<(Arc<Register>, Fate)>> {
    for entry in std::fs::read_dir(home.path(SUCCESSORS)).into_iter().flatten() {
        if let Ok(register) = Register::parse(&files::read(&entry?.path())?).map(Arc::new)
            && let Some(fate @ Fate { successor: None, .. }) = fate_of(&register)?
        {
            return Ok(Some((register, fate)));
        }
    }
    Ok(None)
}

fn handover(old: &Arc<Register>, mut fate: Option<Fate>, office: &Office) -> Result<Previous> {
    let (register, first) = (old.id(), old.line());
    // New nodes get the proof of the handover from those that stay.
    let staying = old.file().nodes().filter(|node| office.federation.number_of(node.key).is_some());
    ensure!(
        staying.count() >= old.threshold(),
        "nothing was sent. For the members to keep their codes, {} of the nodes of register {register:.12} must stay in the \
         new federation. Change the bodies in two steps, or begin a vote with new letters",
        old.threshold()
    );
    let end = Instant::now() + CATCHING_UP;
    while fate.is_none() && Instant::now() < end {
        sleep(CATCHING_UP / 40);
        fate = fate_of(old)?.filter(|fate| fate.successor.is_none());
    }
    match fate {
        Some(Fate { handover: Some(handover), .. }) => Ok(Previous { register, first, handover }),
        Some(_) => bail!(
            "nothing was sent. Register {register:.12} cannot pass its roll to another federation before its first vote, or \
             while one is approved or open. Wait for that vote's cutoff, or have the bodies abort it"
        ),
        None => bail!(
            "nothing was sent. Register {register:.12} is of another federation, and too few of its servers answer. They \
             must run until the roll has passed to the new one"
        ),
    }
}

fn load(home: &Folder, office: &Office, id: RegisterId) -> Result<Arc<Register>> {
    let (first, name) = (home.register()?, format!("{SUCCESSORS}/{id}.json"));
    if first.id() == id {
        return Ok(first.into());
    }
    if home.has(&name)? {
        let register = Register::parse(&home.read(&name)?).ok().filter(|it| it.id() == id);
        return Ok(register
            .with_context(|| format!("{} is damaged", home.path(&name).display()))?
            .into());
    }
    office.register(id).with_context(|| {
        format!(
            "the roll has been on register {id:.12}, which this folder does not know. Save the register.json of a vote \
             on it as {}",
            home.path(name).display()
        )
    })
}

/// Has the desks of `home` use this register from now on.
pub(super) fn note(home: &Folder, register: &Register) -> Result<()> {
    if register.file().previous.is_none() {
        return files::remove(&home.path(SUCCESSOR));
    }
    let (dir, bytes) = (home.path(SUCCESSORS), register.file().to_bytes());
    create_dir_durably(&dir).with_context(|| files::cannot_write(&dir))?;
    files::replace(&dir.join(format!("{}.json", register.id())), &bytes)?;
    files::replace(&home.path(SUCCESSOR), &bytes)
}

/// The same for a proposal that is only sent again, which calls off no change of bodies that was proposed since.
pub(super) fn note_again(home: &Folder, register: &Register) -> Result<()> {
    let previous = home.latest_register()?.file().previous;
    if previous.is_some_and(|it| it.register == register.id()) {
        Ok(())
    } else {
        note(home, register)
    }
}

/// What passing the roll on changes, for whoever is asked to agree.
pub fn differences(old: &Register, successor: &Register) -> String {
    let mut words = format!(
        "\nThe handover\n  THE ROLL PASSES FOR GOOD from register {:.12} to register {:.12}, once {} of the old servers agree.\n  \
         Members keep their codes. Any {} of the {} new servers together can then read every new ballot.\n",
        old.id(),
        successor.id(),
        old.approvals_needed(),
        successor.threshold(),
        successor.server_count(),
    );
    for (verb, these, others) in [("Leaves", old, successor), ("Joins ", successor, old)] {
        for node in these.file().nodes().filter(|&node| others.file().nodes().all(|it| it != node))
        {
            let (name, url) = (printable(&node.name), printable(&node.url));
            words += &format!("  {verb}  key {:.16}  {name}  {url}\n", node.key);
        }
    }
    words
}
