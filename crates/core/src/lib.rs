//! All of a node's decisions about one round, with no I/O and no clock.
//!
//! A *driver* tells this crate what has happened and what time it is, and carries out what it decides.
//! There are two drivers: `parmix-server`, with sockets and threads, and the simulator in `parmix-lab`.
//! What is *valid* is not decided here but by the state machine in `parmix-protocol`, which verifiers run
//! too.
//!
//! | module | what it decides | what the driver calls |
//! |---|---|---|
//! | [`ledger`] | which entries to admit, propose and vote for | [`Ledger`](ledger::Ledger), for each entry and block |
//! | [`drain`] | what still gets in after the cutoff, and when to seal | nothing: the ledger asks it |
//! | [`gossip`], [`fork`] | what nodes tell each other, and what follows from a fork | [`fork::keep`], for evidence of one |
//! | [`peers`] | who is absent, whether the link is full, whom to ask for a blob | [`Peers`](peers::Peers), for each heartbeat and download |
//! | [`scheduler`] | which server does each duty, and when another takes over | nothing: the mixer asks it |
//! | [`mixer`] | which jobs to start, blobs to fetch and statements to send, and when to consent to a remix | [`Mixer::poll`](mixer::Mixer::poll), after any change |
//! | [`worker`] | nothing. It does [`job`]s, with the round secret and the [`disk`] | [`Worker::run`](job::Worker::run), on other threads |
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
//! timeout are elsewhere: those around the cutoff are beside their rules in [`drain`] and [`ledger`], and
//! those for a board leader are in the `pacemaker` of `parmix-board`.
//!
//! **A new statement.** Add it to [`Statement`](parmix_protocol::Statement), its rule to
//! `Progress::apply`, and both to `docs/spec.md` and the second verifier. Then add a [`Job`](job::Job)
//! that makes it, say in `Mixer::ceremony` when that job is due, and do it in [`worker::Honest`]. The mixer
//! repeats the statement until it is on the board. Neither driver changes. A statement that needs no round
//! secret can skip the worker, as an extension does in `Ledger::spread`. The two judges read statements too:
//! `judge/mod.rs` in `parmix-lab`, and `checker/promises/board.py`.

pub mod disk;
pub mod drain;
pub mod fork;
pub mod gossip;
pub mod health;
pub mod job;
pub mod ledger;
pub mod mixer;
pub mod peers;
pub mod scheduler;
pub mod tuning;
pub mod worker;
