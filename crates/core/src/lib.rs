//! All of a node's decisions about one round, with no I/O and no clock.
//!
//! A *driver* tells a [`Core`] what has happened and what time it is, and carries out what it answers. There are
//! two drivers: `parmix-server`, with sockets and threads, and the simulator in `parmix-lab`. Neither decides
//! anything, so a simulated round runs the rules that a real one does. What is *valid* is not decided here but by
//! the state machine in `parmix-protocol`, which verifiers run too.
//!
//! # The interface
//!
//! | when | the driver calls | and gets |
//! |---|---|---|
//! | the round starts | [`Core::start`] | |
//! | gossip arrives, a timer fires, an operator speaks | [`Core::handle`], [`Core::check_relays`], [`Core::pace`] | [`Effects`]: what to send, and whom to wake |
//! | a member, an issuer or an operator asks | [`Core::admit`], [`Core::admit_together`], [`Core::extend`] | the answer, or "wait" |
//! | the board needs a block or a vote, or has a final block | [`Core::work`], [`Core::propose`], [`Core::vote`], [`Core::finalize`] | the proposal or the verdict |
//! | anything changes for the mix | [`Core::contact`], [`Core::plan`], [`Core::finished`] | [`Assignments`]: jobs for its [`worker`], and blobs to fetch |
//! | a blob moves | [`Core::peers`], [`Core::may_serve_peers`] | whom to ask for which piece |
//! | someone reads | [`Core::ledger`], [`Core::health`] | the final state, and what is amiss |
//!
//! An answer that is a promise, such as a vote for the seal, comes as an [`Unsaved`]. The driver can get at it only by
//! making the write that it rests on.
//!
//! # Behind it
//!
//! | module | what it decides |
//! |---|---|
//! | [`register`] | how the rounds of one register share its board. A driver asks it, and not a round, for blocks and votes |
//! | [`ledger`] | which entries to admit, propose and vote for |
//! | [`closing`] | when to seal, and when to ask for a later cutoff instead |
//! | [`gossip`] | nothing. It defines what nodes tell each other, which `node/hearing.rs` dispatches |
//! | [`peers`] | who is absent, whether the link is full, whom to ask for a blob |
//! | [`scheduler`] | which server does each duty, and when another takes over |
//! | [`mixer`] | which jobs to start, blobs to fetch and statements to send, and when to consent to a remix |
//! | [`worker`] | nothing. It does [`job`]s, with the round secret and the [`disk`], on the driver's threads |
//!
//! # From a task to an accepted offer
//!
//! 1. The state machine says that a [`Task`](parmix_protocol::Task) is due: a shuffle, a decryption share
//!    or an output of one batch.
//! 2. The scheduler calls a server to the [`Duty`](scheduler::Duty) of doing it.
//! 3. That server's mixer fetches the input, and gives its worker a [`Job`](job::Job). The job ends in an
//!    [`Offer`](parmix_protocol::Offer), which goes on the board.
//! 4. The scheduler calls T servers to the duty of checking the offer. Their jobs end in vouches, and the
//!    state machine accepts the offer.
//!
//! # Where a change goes
//!
//! **A new timeout rule.** Put its constant in [`tuning`], with the reason. If it is about a late server,
//! the rule goes in `Scheduler::can_count_on`; about a silent one, in [`peers::Presence`]; about a slow
//! download, in `peers/pace.rs`. Show it working in the simulator's `cases/schedule.rs`. Two kinds of
//! timeout are elsewhere: those of intake and the closing period are in [`closing::timers`], and
//! those for a board leader are in the `pacemaker` of `parmix-board`.
//!
//! **A new message.** Add it to [`Gossip`](gossip::Gossip), and handle it in `Core::hear`. If that takes more
//! than one signature check, give it a [`Cost`](gossip::Cost). Neither driver changes.
//!
//! **A new statement.** Add it to [`Statement`](parmix_protocol::Statement), its rule to
//! `Progress::apply`, and both to `docs/spec.md` and the second verifier. Then add a [`Job`](job::Job)
//! that makes it, say in `Mixer::ceremony` when that job is due, and do it in [`worker::Honest`]. The mixer
//! repeats the statement until it is on the board. Neither driver changes. A statement that needs no round
//! secret can skip the worker, as an extension does in `Ledger::post_extension`. The two judges read statements too:
//! `judge/mod.rs` in `parmix-lab`, and `checker/promises/board.py`.

mod clock_check;
pub mod closing;
pub mod disk;
mod fork;
pub mod gossip;
pub mod job;
pub mod ledger;
pub mod mixer;
mod node;
pub mod peers;
pub mod register;
pub mod scheduler;
mod time;
pub mod tuning;
pub mod worker;

pub use node::{
    Assignments, Core, Effects, Event, ExtensionStatus, Health, PENALTY_MS, Request, Setup,
    Unsaved, Vitals,
};
pub use time::{Now, WallTime};
