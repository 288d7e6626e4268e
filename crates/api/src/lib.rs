//! What a node tells the outside world. None of it is proof of anything unless it is signed,
//! and verifying a record needs none of it.
//!
//! `docs/openapi.json` lists the requests. Any of them may answer 503 with a [`Problem`]: busy, not
//! open yet, not there yet, or catching up.

pub mod bundle;
pub mod host;
pub mod register;
pub mod roll;
pub mod shortage;
pub mod traffic;
pub mod turnout;

use parmix_crypto::{BatchId, Digest, RoundId, ServerId};
use serde::{Deserialize, Serialize};

use crate::traffic::Received;
use parmix_protocol::{
    Consent, Extension, ExtensionState, GiveUp, OfferId, Progress, Signed, Stage, Task, Track,
    chain::NodeId,
    manifest::Times,
    outcome::Candidate,
    result::{Blame, RemixReport, TalliesDiffer},
    shortfall::Shortfall,
};

/// An answer that is not final: try again, or try another node.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Problem {
    /// What is in the way, for a person.
    pub error: String,
}

/// How a node's answer begins when it is asked about a round that it does not run.
pub const NOT_RUNNING: &str = "this node is not running that round";
/// The same for a register.
pub const NOT_RUNNING_REGISTER: &str = "this node is not running that register";
/// What a node's refusal of a proposal says if another proposal has one of its one-time keys. That never changes.
pub const KEY_TAKEN: &str = "has taken the same one-time key";

/// A stage in the words of a list of rounds.
pub fn standing(stage: Stage) -> &'static str {
    match stage {
        Stage::KeyGeneration | Stage::Ready => "not open yet",
        Stage::Intake => "open",
        Stage::Sealed
        | Stage::Mixing
        | Stage::Embargoed
        | Stage::Decrypting
        | Stage::AnswersPublished => "closed",
        Stage::Published => "ended",
        Stage::Aborted => "aborted",
    }
}

/// A round that a node serves.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ListedRound {
    /// Its id.
    pub round: RoundId,
    /// What it is called.
    pub title: String,
    /// Its address on this node.
    pub url: String,
}

/// How far a round has come on this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum RoundState {
    /// The manifest and the roll are yet to arrive.
    Fetching,
    /// It waits for the operator's approval.
    Proposed,
    /// The node takes part in it.
    Approved,
    /// Its secret is destroyed. The node still serves the record.
    Retired,
    /// Only the proposal is left, so that it is not taken again.
    Removed,
}

/// A node's word that the board holds no ballot from a member.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct NoBallot {
    /// Whether the member could cast one now.
    pub voting: Voting,
    /// Each issuer's half of the member's credential.
    pub halves: Vec<HalfState>,
    /// The node's clock.
    pub now_ms: u64,
    /// As in [`Status`].
    pub extension: Option<Extension>,
    /// Proof that voting has opened: the receipt of the round's opening, in hexadecimal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened: Option<String>,
    /// The candidates on the member's own ballot who have withdrawn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawn: Vec<Candidate>,
    /// If the request had a nonce: proof that T + 1 servers have since found the round open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub assured: Option<Assured>,
}

/// What T + 1 servers have signed, and the path from the request's nonce to the challenge that they name.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Assured {
    /// Every candidate who has withdrawn, in any constituency.
    pub withdrawn: Vec<Candidate>,
    /// The signatures, in ascending order of the servers.
    pub by: Vec<parmix_protocol::Signed<parmix_protocol::Assurance>>,
    /// The nonce's place in the tree.
    pub index: u32,
    /// How many nonces the tree has.
    pub count: u32,
    /// The siblings on the way to its root.
    pub path: Vec<parmix_crypto::Digest>,
}

/// What one issuer has done with a member's slot on the roll.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HalfState {
    /// How many keys it has given the slot on the board. Only the latest can sign.
    pub version: u8,
    /// Whether it has revoked the slot.
    pub revoked: bool,
    /// Whether it has marked the member as voting on paper.
    pub paper: bool,
    /// The desk and the stub that its mark names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stub: Option<parmix_protocol::Stub>,
}

impl From<parmix_protocol::Half<'_>> for HalfState {
    fn from(half: parmix_protocol::Half<'_>) -> Self {
        let (version, stub) = (half.version(), half.stub());
        Self { version, revoked: half.is_revoked(), paper: half.is_marked(), stub }
    }
}

/// Servers' consents to a later cutoff, as an operator sends them to a node.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Consents {
    /// The consents.
    pub consents: Vec<Signed<Consent>>,
}

/// A node's answer to consents to a later cutoff.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Extending {
    /// How far the extension to that cutoff has come.
    pub state: ExtensionState,
    /// The consents to it that the node has.
    pub consents: Vec<Signed<Consent>>,
}

/// Whether a round takes ballots.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "kebab-case")]
pub enum Voting {
    /// Not yet: the node's board has no opening.
    NotOpen,
    /// The opening has passed, and the board is not sealed.
    Open,
    /// The board is sealed, or the round was aborted.
    Closed,
}

/// A spell in which a node turned away ballots, or connections that may have been members'. Pages then send again,
/// here and to other servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TurnedAway {
    /// When it began, by the node's clock.
    pub from_ms: u64,
    /// When the node last turned someone away.
    pub until_ms: u64,
    /// How many times a ballot was told "busy".
    pub ballots: u64,
    /// How many connections were dropped before they could say what they wanted. The kernel may have dropped more.
    pub connections: u64,
    /// Whether it had no room for a ballot, or could not keep up with its callers for five seconds in ten. Only that
    /// is cause for an extension. Anyone can have a few connections dropped.
    pub overloaded: bool,
}

/// One node's view of the round.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Status {
    /// The round.
    pub round: RoundId,
    /// The node that answers.
    pub node: NodeId,
    /// Whether it is healthy: it has caught up, has lost nothing, the board moves, and its clock is right.
    pub ready: bool,
    /// Whether it has caught up. If not, the rest may be old.
    pub caught_up: bool,
    /// Its clock.
    pub now_ms: u64,
    /// The last block that it has applied.
    pub height: u64,
    /// The stage of the round.
    #[serde(rename = "phase")]
    pub stage: Stage,
    /// How the round stands on its register. One that is `withdrawn` never opens, whatever its phase. A round of
    /// version 3 has no register.
    #[serde(default)]
    pub standing: Option<parmix_protocol::register::Standing>,
    /// The cutoff in force at this node.
    pub cutoff_ms: u64,
    /// The cutoff that belongs to the close: the last on its board that the servers did not reach by waiting.
    #[serde(default)]
    pub base_cutoff_ms: Option<u64>,
    /// The extension that set it, which anyone can check. It may not be on the board yet.
    pub extension: Option<Extension>,
    /// The turnout so far.
    pub inputs: u32,
    /// Those of them, such as from late slots or by proxy, that do not count towards the manifest's `min_inputs`.
    #[serde(default)]
    pub late_inputs: u32,
    /// The groups whose lack of inputs would abort the round if it were sealed now, or has. While a chair may close it, they
    /// are followed by some of the constituencies that would lose their own questions.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shortfalls: Vec<Shortfall>,
    /// The members who are entitled to take part: the roll, with those added and without those revoked.
    pub electorate: u32,
    /// For each issuer, how many additions, revocations and marks for paper it has on the board.
    #[serde(default)]
    pub roll_changes: Vec<u32>,
    /// Set while the round cannot go on.
    pub waiting: Option<Waiting>,
    /// Set while it has seen no new block for more than 5 s, until the round ends.
    pub stalled: Option<Stalled>,
    /// How far its clock is ahead of most other nodes' (behind, if negative), if that is more than
    /// half the manifest's tolerance.
    pub clock_error_ms: Option<i64>,
    /// Whether its time daemon does not follow an authenticated source at present. A trial on one machine needs none.
    #[serde(default)]
    pub time_unauthenticated: bool,
    /// When a caller last had to wait a quarter of a second for the port, by its clock.
    pub kept_waiting_ms: Option<u64>,
    /// Whether its last call to its own public URL failed. If that is so at the close, it asks for an extension.
    #[serde(default)]
    pub own_call_failed: bool,
    /// The latest spells in which it was too busy for some members, oldest first.
    pub turned_away: Vec<TurnedAway>,
    /// Set while it lacks blobs of the record that it signed for. It votes all the same.
    pub lost_blobs: Option<LostBlobs>,
    /// Whether it is a server without its round secret. It then votes, but cannot mix or decrypt.
    pub lost_secret: bool,
    /// Whether it still has its round secret a day after the round should have ended.
    #[serde(default)]
    pub secret_overdue: bool,
    /// The nodes that have said on the board that they hold the latest record, and have verified it.
    #[serde(default)]
    pub archived_by: Vec<NodeId>,
    /// Whether the board has retired the round's key. No remix can follow, and servers destroy their round secrets.
    #[serde(default)]
    pub key_retired: bool,
    /// The nodes that it has not heard from lately.
    pub absent: Vec<NodeId>,
    /// Each batch, once the coin is open.
    pub batches: Vec<BatchStatus>,
    /// The servers proved to have lied.
    pub blamed: Vec<Blame>,
    /// The candidates who have withdrawn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub withdrawn: Vec<Candidate>,
    /// The servers that have asked to abort.
    pub abort_requests: Vec<ServerId>,
    /// Notices of giving up that have not lapsed by its clock.
    pub gave_up: Vec<Signed<GiveUp>>,
    /// A height at which it has seen the board fork. It then does no more work, and serves the evidence
    /// at `/v1/fork`.
    pub forked_at: Option<u64>,
    /// The last block of the latest record, once the round has ended.
    pub end_height: Option<u64>,
    /// The hashes of the blobs that some server has named as lost, and that this one lacks too. If a majority
    /// lacks one for ten minutes, its track is mixed again.
    pub missing: Vec<Digest>,
    /// Each time that a track has been mixed again.
    pub remixes: Vec<RemixReport>,
    /// Whether a remix is under way. Any earlier result stands meanwhile.
    pub remixing: bool,
    /// Set if a remix came to other totals than an earlier attempt.
    pub tallies_differ: Vec<TalliesDiffer>,
    /// Its own copy of the record.
    pub mirror: Mirror,
    /// What it has used since it started.
    pub usage: Usage,
    /// What it used from seeing the seal until it could serve the result.
    pub seal_to_result: Option<Usage>,
}

impl Status {
    /// The cutoff in force, without the servers' waiting, which moves no close. `times` are the manifest's.
    pub fn unwaited_cutoff_ms(&self, times: &Times) -> u64 {
        let base_ms = self.base_cutoff_ms.filter(|_| times.is_waiting(self.cutoff_ms));
        base_ms.map_or(self.cutoff_ms, |ms| ms.min(self.cutoff_ms))
    }

    /// The close in force, as members are told it.
    pub fn close_ms(&self, times: &Times) -> u64 {
        self.unwaited_cutoff_ms(times).saturating_sub(times.closing_ms())
    }
}

/// Where the round's latest records end. A remix leads to a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Records {
    /// How many remixes the board has had.
    pub remixes: u32,
    /// The last block of the latest record of the round, if it has ever ended.
    pub end_height: Option<u64>,
    /// The same for the answers' own record, if they have one.
    pub answers_height: Option<u64>,
}

impl Records {
    /// Those of a board.
    pub fn of(progress: &Progress) -> Self {
        Self {
            remixes: progress.mix().map_or(0, |mix| mix.remixes().len() as u32),
            end_height: progress.ended().and_then(Progress::end_height),
            answers_height: progress.answers().and_then(|answers| answers.end_height()),
        }
    }
}

/// Why a round stands still.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Waiting {
    /// Who could end the wait.
    pub nodes: Vec<NodeId>,
    /// A sentence that begins "waiting for" and names them.
    pub message: String,
    /// Whether the wait is still as short as those of a healthy round.
    #[serde(default)]
    pub recent: bool,
}

/// A board that cannot make blocks, so that no member gets a receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Stalled {
    /// The time since the last block.
    pub for_ms: u64,
    /// The nodes that take no part, if they explain it.
    pub nodes: Vec<NodeId>,
    /// Whether waiting will not help: too many nodes have lost their journals, or the round is of version 3.
    #[serde(default)]
    pub for_good: bool,
    /// A sentence that says so, and names them.
    pub message: String,
}

/// Blobs of the record that a server signed for, and does not hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct LostBlobs {
    /// How many there are.
    pub count: usize,
    /// The first of them.
    pub blob: Digest,
    /// A sentence that names that blob, and the other servers that signed for it.
    pub message: String,
}

/// What is wrong with a server that has [lost its secret](Status::lost_secret), and what to do.
pub const LOST_SECRET: &str = "this server lacks the round's secret, so it cannot mix or decrypt; \
    restore that round's backup with `parmix restore`, or `parmix retire` the round if it has ended. \
    A vote that a chair called has no backup: the server takes part again from the next one";

/// What is wrong with a server whose [secret is overdue](Status::secret_overdue), and what to do.
pub const SECRET_OVERDUE: &str = "this server still has the round's secret, long after the round should have ended; \
    once the record is safe, or if there will be none, destroy it with `parmix retire`";

/// How far one batch has come.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct BatchStatus {
    /// Its number.
    pub batch: BatchId,
    /// Its track.
    pub track: Track,
    /// Its ciphertexts.
    pub size: usize,
    /// The step of its first shuffle. After an early seal, a batch that is decrypted begins with phase two.
    #[serde(default)]
    pub first_step: u16,
    /// Whether it is an early or a late batch, which is dealt to others after phase one, and never has an output.
    #[serde(default)]
    pub dealt_on: bool,
    /// Each of its shuffles.
    pub steps: Vec<TaskStatus>,
    /// Who has offered a decryption share.
    pub shares: Vec<ServerId>,
    /// Its output.
    pub output: TaskStatus,
}

impl BatchStatus {
    /// Its shuffles, and its output if it is to have one.
    pub fn tasks(&self) -> impl Iterator<Item = &TaskStatus> + Clone {
        self.steps.iter().chain((!self.dealt_on).then_some(&self.output))
    }
}

/// How far one task has come.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct TaskStatus {
    /// Whether it is being worked on.
    pub due: bool,
    /// Whose turn it is when nobody fails, once the step before is accepted.
    pub first_choice: Option<ServerId>,
    /// Who has made an offer.
    pub offers: Vec<ServerId>,
    /// Whose offer was accepted. Anyone but the first choice took it over.
    pub accepted: Option<ServerId>,
}

/// The state of a node's own copy of the record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "state", content = "error", rename_all = "kebab-case")]
pub enum Mirror {
    /// It holds only what its own work needed.
    Partial,
    /// With comments apart: it has checked every proof about the answers, and not yet those about the comments.
    AnswersVerified,
    /// It holds everything.
    Complete,
    /// It holds everything, and has checked every proof.
    Verified,
    /// It checked the record, and found this wrong.
    Refuted(String),
}

/// A node's resources.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Usage {
    /// User and system time.
    pub cpu_s: f64,
    /// The most memory that it has held.
    pub peak_rss_bytes: u64,
    /// Bytes from other nodes, on the board and as blobs.
    pub received_bytes: u64,
    /// The same, by kind.
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, u64>)]
    pub received: Received,
}

impl Usage {
    /// What has been used since an earlier reading. The peak is that of the whole run.
    #[must_use]
    pub fn since(self, earlier: Self) -> Self {
        Self {
            cpu_s: self.cpu_s - earlier.cpu_s,
            peak_rss_bytes: self.peak_rss_bytes,
            received_bytes: self.received_bytes.saturating_sub(earlier.received_bytes),
            received: self.received.since(earlier.received),
        }
    }
}

/// A line of `parmix serve --events`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// The machine's clock.
    pub at_ms: u64,
    /// The round in which it happened.
    pub round: RoundId,
    /// What happened.
    #[serde(flatten)]
    pub what: Happened,
}

/// What a node saw or did.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "the fields are what their types say")]
pub enum Happened {
    /// The round entered a stage.
    #[serde(rename = "phase")]
    Stage {
        #[serde(rename = "phase")]
        stage: Stage,
    },
    /// It saw a rightly signed offer, its own included, on the board or on the way there.
    Offer {
        #[serde(rename = "work")]
        id: OfferId,
        digest: Digest,
    },
    /// It saw an offer accepted.
    Accepted {
        #[serde(rename = "work")]
        id: OfferId,
        digest: Digest,
    },
    /// It began a task, or to check the offer of `checking` for it.
    Started { task: Task, checking: Option<ServerId> },
    /// It finished that.
    Finished { task: Task, checking: Option<ServerId> },
    /// A job of the mix has ended. Its time on the disk is part of `took_ms`.
    Job {
        job: String,
        lane: String,
        task: Option<Task>,
        checking: Option<ServerId>,
        took_ms: u64,
        read_ms: u64,
        write_ms: u64,
    },
    /// It has stored a blob of `task`: after `transfer_ms` from the first request, and then `store_ms`.
    Download { task: Task, bytes: u64, transfer_ms: u64, store_ms: u64 },
    /// The processor time of its process so far. It says so ten times a second while it works on the mix.
    Cpu { cpu_ms: u64, cores: usize },
    /// It can serve the result.
    Result { usage: Usage },
}
