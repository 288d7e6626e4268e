//! One request on its way: look, send, and look again until the servers show the outcome.

use parmix_api::{
    HalfState,
    roll::{Findings, Inquiry, SlotState},
};
use parmix_crypto::{MemberId, RoundId};
use parmix_protocol::{Reason, SignedChange, Stub};

use crate::{Ask, Desk, Done, Refusal, Request, Turnout, plan::Plan};

/// A request that is being worked on. It may be dropped at any step, and the request made again.
pub struct Job {
    request: Request,
    /// How far the register's chain is known to have come.
    height: u64,
    has_receipt: bool,
    /// The person's slots, oldest first.
    slots: Vec<SlotState>,
    /// Those that the round is yet to be asked about. The last is being asked about now.
    unasked: Vec<MemberId>,
}

/// What a job needs next. Each step may be tried any number of times.
#[derive(Clone)]
pub enum Step {
    /// Ask the register's servers until they are in [`Agreement`](parmix_api::roll::Agreement).
    Inquire {
        /// What to ask.
        inquiry: Inquiry,
        /// No answer from below this height counts.
        least_height: u64,
    },
    /// Ask the round's servers about a slot, until one shows its ballot or T + 1 agree.
    LookUp(MemberId),
    /// The same for a slot that is known to be marked. No answer counts that shows no mark.
    LookUpMark(MemberId),
    /// Send a change until it has a receipt or T + 1 servers refuse it alike. A mark goes to its round.
    Send(SignedChange),
    /// Tell the clerk.
    End(Result<Done, Refusal>),
}

/// The outcome of a [`Step`].
pub enum Heard {
    /// What the register's servers agree on.
    Findings(Findings),
    /// What the round holds for the slot.
    Slot(InRound),
    /// The change is on its chain, at this height.
    Receipt(u64),
    /// The change never will be.
    Refused(Reason),
}

/// What a round holds for a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum InRound {
    /// A ballot.
    Used,
    /// None.
    Unused {
        /// Whether the round can take no more.
        is_closed: bool,
        /// The slot's halves, with any mark.
        halves: Vec<HalfState>,
    },
}

impl Job {
    /// A new job, and its first step.
    pub fn begin(desk: &Desk, request: Request) -> (Self, Step) {
        let job =
            Self { request, height: 0, has_receipt: false, slots: Vec::new(), unasked: Vec::new() };
        let step = job.inquire(desk);
        (job, step)
    }

    /// Takes the outcome of the last step, and gives the next.
    pub fn hear(&mut self, desk: &Desk, heard: Heard) -> Step {
        self.next(desk, heard).unwrap_or_else(|refusal| Step::End(Err(refusal)))
    }

    fn next(&mut self, desk: &Desk, heard: Heard) -> Result<Step, Refusal> {
        match (heard, self.request.ask) {
            (Heard::Findings(findings), _) => self.follow(desk, &findings),
            (Heard::Slot(state), Ask::Paper { round, stub }) => self.mark(desk, round, stub, state),
            (Heard::Slot(state), _) => self.look_further(desk, state),
            (Heard::Receipt(_), Ask::Paper { stub, .. }) => {
                Ok(Step::End(Ok(Done::HandOut { slot: self.asked()?, stub })))
            }
            // Another desk has marked the member, and the round will show against which stub.
            (Heard::Refused(Reason::OnPaper), Ask::Paper { .. }) => {
                self.asked().map(Step::LookUpMark)
            }
            // One server's receipt proves the change. The answer still waits until most servers show it, so that the
            // next request sees it too, at whichever desk.
            (Heard::Receipt(height), _) => {
                (self.height, self.has_receipt) = (self.height.max(height), true);
                Ok(self.inquire(desk))
            }
            (Heard::Refused(reason), _) => match reason {
                // The register has moved on since the facts.
                Reason::OtherStage
                | Reason::RequestUsed
                | Reason::Replaced
                | Reason::Revoked
                | Reason::PseudonymUsed => Ok(self.inquire(desk)),
                // The second issuer has taken the slot that was free.
                Reason::IssuersDiffer if desk.is_first() => Ok(self.inquire(desk)),
                Reason::AlreadySubmitted => Err(Refusal::Voted),
                Reason::OnPaper => Err(Refusal::OnPaper(None)),
                other => Err(Refusal::Board(other)),
            },
        }
    }

    fn inquire(&self, desk: &Desk) -> Step {
        match desk.inquiry(&self.request) {
            Ok(inquiry) => Step::Inquire { inquiry, least_height: self.height },
            Err(damage) => Step::End(Err(damage.into())),
        }
    }

    fn follow(&mut self, desk: &Desk, findings: &Findings) -> Result<Step, Refusal> {
        self.height = self.height.max(findings.height);
        self.slots = match desk.plan(&self.request, &findings.facts)? {
            Plan::Send(change) => return Ok(Step::Send(change)),
            Plan::Done(Done::Code { credential, .. }) => {
                return Ok(Step::End(Ok(Done::Code { credential, is_repeat: !self.has_receipt })));
            }
            Plan::Done(done) => return Ok(Step::End(Ok(done))),
            Plan::AskRound(slots) => slots,
        };
        let (slot, turnout) = self.standing(desk)?;
        self.unasked = match (self.request.ask, turnout) {
            (Ask::Paper { .. }, Turnout::Entitled) => vec![slot],
            (Ask::Paper { .. }, Turnout::HalfAdded) => return Err(Refusal::AwaitsOtherIssuer),
            (Ask::Paper { .. }, _) => return Err(Refusal::Revoked),
            // They may have voted, and have been moved since the seal.
            (Ask::LookUp { in_round: true }, _) => {
                self.slots.iter().filter(|it| desk.is_filled(it)).map(|it| it.member).collect()
            }
            _ => Vec::new(),
        };
        Ok(self.asked().map_or(Step::End(Ok(Done::Found { slot, turnout })), Step::LookUp))
    }

    fn asked(&self) -> Result<MemberId, Refusal> {
        self.unasked.last().copied().ok_or(Refusal::Stranger)
    }

    /// What the register alone says of the person.
    fn standing(&self, desk: &Desk) -> Result<(MemberId, Turnout), Refusal> {
        if let Some(live) = self.slots.iter().find(|slot| desk.has_vote(slot)) {
            return Ok((live.member, Turnout::Entitled));
        }
        let last = self.slots.last().ok_or(Refusal::Stranger)?;
        let is_revoked = last.halves.iter().any(|half| half.revoked);
        Ok((last.member, if is_revoked { Turnout::Revoked } else { Turnout::HalfAdded }))
    }

    fn look_further(&mut self, desk: &Desk, state: InRound) -> Result<Step, Refusal> {
        let found = |slot, turnout| Ok(Step::End(Ok(Done::Found { slot, turnout })));
        let InRound::Unused { is_closed, halves } = state else {
            return found(self.asked()?, Turnout::Voted);
        };
        if let Some(marked) = halves.iter().find(|half| half.paper) {
            return found(self.asked()?, Turnout::OnPaper(marked.stub));
        }
        self.unasked.pop();
        match (self.asked(), self.standing(desk)?) {
            (Ok(earlier), _) => Ok(Step::LookUp(earlier)),
            (_, (slot, Turnout::Entitled)) if is_closed => found(slot, Turnout::Abstained),
            (_, (slot, Turnout::Entitled)) => found(slot, Turnout::NotYet),
            (_, (slot, turnout)) => found(slot, turnout),
        }
    }

    fn mark(
        &self,
        desk: &Desk,
        round: RoundId,
        stub: Stub,
        state: InRound,
    ) -> Result<Step, Refusal> {
        let InRound::Unused { is_closed, halves } = state else { return Err(Refusal::Voted) };
        let (slot, own) = (self.asked()?, desk.own(&halves));
        let is_revoked = |it: &SlotState| it.member == slot && desk.own(&it.halves).revoked;
        if own.stub == Some(stub) {
            Ok(Step::End(Ok(Done::HandOut { slot, stub })))
        } else if let Some(marked) = halves.iter().find(|half| half.paper) {
            Err(Refusal::OnPaper(marked.stub))
        } else if is_closed {
            Err(Refusal::Board(Reason::Closed))
        } else if self.slots.iter().any(is_revoked) {
            Err(Refusal::HalfRevoked)
        } else {
            // The round may still be copying the register's changes, and a mark then waits for it.
            let in_register = self.slots.iter().find(|it| it.member == slot);
            let version = in_register.map_or(0, |it| desk.own(&it.halves).version).max(own.version);
            Ok(Step::Send(desk.issuer.mark(round, slot, version, stub)))
        }
    }
}
