//! The manifest: everything that the parties agree on before a round starts.

use std::collections::BTreeSet;

use parmix_crypto::{BoxKey, Digest, RoundId, sign::VerifyingKey};
use serde::{Deserialize, Serialize};

pub use crate::version::{OLDEST_VERSION, VERSION};
use crate::{
    ballot::Form,
    chain::overlap_for,
    constituency::{Constituencies, Constituency, MAX_CONSTITUENCIES},
    electors::{Electors, Slots},
    encode::canonical_json,
    is_zero,
    proxies::Proxies,
    register_id::RegisterId,
    text::{Lines, Text, TextError, check_languages},
    version::WITH_RULE_BOOKS,
};

/// The default for [`Times::closing_ms`].
pub const DEFAULT_CLOSING_MS: u64 = 10_000;
/// The longest `manifest.json` that anyone reads.
pub const MAX_MANIFEST_BYTES: usize = 16 << 20;
/// The most nodes that a board may have.
pub const MAX_NODES: usize = 128;
/// The most issuers that a round may have.
pub const MAX_ISSUERS: usize = 2;
/// The most batches that a round may have.
pub const MAX_BATCHES: u16 = 512;
/// The default for [`Manifest::min_cell`]. At this size the worst sender loses about 0.02 bits.
pub const DEFAULT_MIN_CELL: u32 = 100;
/// By default, [`batch_bytes`] is at most this. A server's two jobs on such batches fit in 1 GiB, with all else.
pub const DEFAULT_BATCH_BYTES: u64 = 48 << 20;
/// By default, a track whose [`batch_bytes`] are at most this is one batch. Its T + 1 steps then take less time than twice
/// as many steps of smaller batches.
const ONE_BATCH_BYTES: u64 = 2 << 20;
/// With the default `min_cell`, a smaller round cannot fill an early batch and its cover.
const LEAST_SLOTS_FOR_EARLY_SEAL: u32 = 70_000;
/// The default for [`Times::tolerance_ms`].
pub const DEFAULT_TOLERANCE_MS: u64 = 1000;

/// The most for [`Times::auto_extend_ms`]. Liars who flood two honest servers can use it all. Before version 5 it was half.
pub const MAX_AUTO_EXTEND_MS: u64 = 7_200_000;
/// The longest embargo, from the cutoff. The servers' key shares live until it ends.
pub const MAX_EMBARGO_MS: u64 = 90 * 24 * 3_600_000;

/// The measure of a batch of `rows` in the widest track: the memory of a job is a multiple of it.
pub fn batch_bytes(form: &Form, rows: u64) -> u64 {
    // A proof's scalars weigh as much as two more points in each row.
    let widest = form.tracks().iter().map(|&track| form.columns(track).len()).max();
    rows * parmix_crypto::ciphertext_len(widest.unwrap_or(0) + 2) as u64
}

/// The default for [`Manifest::batches`]. With several for each server, one is worked on while another travels, and a slow
/// server has seats to give away. See `journal/handing-over-seats.md`.
pub fn default_batches(form: &Form, slots: u32, servers: u16) -> u16 {
    const LEAST_BYTES: u64 = 16 << 20;
    const MOST_PER_SERVER: u64 = 4;
    let bytes_per_server = batch_bytes(form, slots.into()) / u64::from(servers.max(1));
    servers.saturating_mul((bytes_per_server / LEAST_BYTES).clamp(1, MOST_PER_SERVER) as u16)
}

/// The default for [`Manifest::batch_rows`]. No turnout then gives phase two larger batches than a full one.
pub fn default_batch_rows(form: &Form, slots: u32, servers: u16) -> u32 {
    let most = (DEFAULT_BATCH_BYTES / batch_bytes(form, 1)) as u32;
    let per_server = slots.div_ceil(servers.max(1).into()).max(most);
    per_server.div_ceil(per_server.div_ceil(most))
}

/// The default for [`Manifest::one_batch_rows`].
pub fn default_one_batch_rows(form: &Form) -> u32 {
    (ONE_BATCH_BYTES / batch_bytes(form, 1)) as u32
}

/// The default for [`Times::early_seal_ms`]. It leaves nine servers of two cores the time for phase one of all `slots`.
pub fn default_early_seal_ms(form: &Form, slots: u32, times: Times) -> u64 {
    const POINTS_PER_MS: u64 = 64;
    if slots < LEAST_SLOTS_FOR_EARLY_SEAL {
        return 0;
    }
    let points = u64::from(slots) * (form.width() + form.tracks().len()) as u64;
    // The early work is dropped if many more than a third of the inputs come after it.
    let longest_ms = times.close_ms.saturating_sub(times.open_ms) / 3;
    match (points / POINTS_PER_MS).clamp(60_000, 3_600_000).min(longest_ms) {
        0 => 0,
        lead_ms => times.close_ms - lead_ms,
    }
}

/// A manifest as written, not yet checked. [`Round`](crate::Round) is the checked form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The protocol version.
    pub version: u32,
    /// The languages of the round's texts, the main one first. It may be empty if none is translated.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub languages: Vec<String>,
    /// What the round is called.
    pub title: Text,
    /// What members are told before the questions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub description: Option<Text>,
    /// Whom a member should contact when something goes wrong.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub help: Option<Text>,
    /// Random, so that no two rounds share an id.
    pub nonce: Digest,
    /// The register on whose board it is held. A round of version 3 has a board of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub register: Option<RegisterId>,
    /// If that register is a successor, the first of its line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub line: Option<RegisterId>,
    /// Its series, if a chair called it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub series: Option<InSeries>,
    /// The round that it corrects.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<RoundId>,
    /// The register's organiser, if they may put on the board that a candidate has withdrawn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawals: Option<VerifyingKey>,
    /// Who may bring its close forward, if it stays open into a meeting.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chair: Option<Chair>,
    /// Who may vote in it, if not all members may.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub electors: Option<Electors>,
    /// Who may cast a ballot for whom.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proxies: Option<Proxies>,
    /// T, the number of dishonest servers tolerated.
    pub tolerate: u16,
    /// The nodes that mix and hold key shares.
    pub servers: Vec<NodeInfo>,
    /// The nodes that only store and vote. They are numbered after the servers.
    pub witnesses: Vec<NodeInfo>,
    /// The questions, the comment limit and the constituencies.
    pub form: Form,
    /// The size of the roll.
    pub members: u32,
    /// The plain hash of the roll.
    pub roll: Digest,
    /// Who issues the credentials, and how much they may change the roll.
    pub issuing: Issuing,
    /// The round's deadlines.
    pub times: Times,
    /// How many inputs an attacker is assumed to know.
    pub assumed_known: u32,
    /// With fewer inputs from the roll than this, the round aborts undecrypted.
    pub min_inputs: u32,
    /// The batches that give every server work. A round has more only if `batch_rows` asks for them.
    pub batches: u16,
    /// The most rows wanted in a batch; or 0, for any number.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub batch_rows: u32,
    /// A track with at most so many inputs is one batch.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub one_batch_rows: u32,
    /// Fewer batches are used until each sends about this many unknown inputs to each other.
    pub min_cell: u32,
    // Off unless the organiser asks, since three servers can then withhold the result. It is for
    // witnesses that are not independent. Its cost in time was not measured. See journal/forks.md.
    /// Nothing is decrypted until more than (M+T)/2 servers have confirmed the same mix. Secrecy then
    /// holds even if the board forks, and fewer servers may be down.
    pub strict_secrecy: bool,
}

/// What a body publishes about its node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Node)]
pub struct NodeInfo {
    /// The body's name.
    pub name: String,
    /// Signs its votes and statements.
    pub key: VerifyingKey,
    /// Dealers encrypt key shares to this. It commits a server to its round secret; a witness has none.
    pub box_key: Option<BoxKey>,
    /// `host:port` of its board link.
    pub board: String,
    /// `host:port` where other nodes fetch its blobs.
    pub blobs: String,
    /// Where members and observers reach it for this round, without a trailing slash.
    pub url: String,
}

/// Who issues a round's credentials, and the limits of their [changes](crate::Change).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Issuing {
    /// One or two. A ballot needs a key from each.
    pub issuers: Vec<IssuerInfo>,
    /// How many members may be added after the roll was made.
    pub late_members: u32,
    /// How many credentials each issuer may reissue.
    pub reissues: u32,
    /// How many members each issuer may mark as voting on paper. One issuer's mark is enough to void a code.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub paper: u32,
}

/// What an issuer publishes about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(as = Issuer)]
pub struct IssuerInfo {
    /// The name by which members know it.
    pub name: String,
    /// Signs its changes.
    pub key: VerifyingKey,
}

impl Issuing {
    /// How many halves each issuer may revoke. A roll that allows few reissues may still need to revoke.
    pub fn most_revocations(&self, members: u32) -> u32 {
        self.reissues.max(members.div_ceil(10).min(1000))
    }

    /// One issuer, who may revoke credentials but make no other change.
    pub fn fixed(key: VerifyingKey) -> Self {
        let issuers = vec![IssuerInfo { name: "The organiser".into(), key }];
        Self { issuers, late_members: 0, reissues: 0, paper: 0 }
    }
}

/// Deadlines, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Times {
    /// Until then key generation waits for every server's deal; afterwards M − T suffice.
    pub deal_by_ms: u64,
    /// Intake opens.
    pub open_ms: u64,
    /// The inputs so far go through phase one from then on; or 0, for no [early seal](crate::early).
    #[serde(default, skip_serializing_if = "is_zero")]
    pub early_seal_ms: u64,
    /// The end of the vote, as members are told it. A ballot that is cast by then is counted. Version 3 has none: 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub close_ms: u64,
    /// Servers take ballots until then, unless they extend it.
    pub cutoff_ms: u64,
    /// No honest node votes for a ballot or a change once the cutoff is this long past.
    pub tolerance_ms: u64,
    /// No extension moves the cutoff past this.
    pub latest_cutoff_ms: u64,
    /// After an outage, servers may extend the cutoff by themselves, by this much in all.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub auto_extend_ms: u64,
    /// The end of the embargo, before which nothing is decrypted; or 0, for none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub reveal_ms: u64,
}

impl Times {
    /// The cutoff that gives members the whole window if the round opens at `opened_ms`, as far as the latest cutoff
    /// allows. There is none if `base_cutoff_ms` loses under a minute and under a tenth of the window, since members have
    /// been told the close.
    pub fn cutoff_if_opened_at(self, opened_ms: u64, base_cutoff_ms: u64) -> Option<u64> {
        let window_ms = self.cutoff_ms - self.open_ms;
        let whole_ms = opened_ms.saturating_add(window_ms);
        let cutoff_ms = self.not_waiting(whole_ms).min(self.latest_cutoff_ms);
        let is_cut_short = whole_ms >= base_cutoff_ms + window_ms.div_ceil(10).min(60_000);
        (is_cut_short && cutoff_ms > base_cutoff_ms).then_some(cutoff_ms)
    }

    /// Whether servers chose this cutoff to wait for members. Such a cutoff moves neither the close nor the last moment.
    /// Its odd millisecond, counted from the manifest's cutoff, keeps it apart from all others.
    pub fn is_waiting(&self, cutoff_ms: u64) -> bool {
        cutoff_ms % 1000 == (self.cutoff_ms + 1) % 1000
    }

    /// The time to sign so as to move the close: `cutoff_ms`, or a millisecond more if that would pass for waiting.
    pub fn not_waiting(&self, cutoff_ms: u64) -> u64 {
        cutoff_ms.saturating_add(self.is_waiting(cutoff_ms).into())
    }

    /// The latest cutoff to which servers may wait, after a close whose cutoff was `base_cutoff_ms`. With no allowance
    /// it is that cutoff.
    pub fn last_moment_ms(&self, base_cutoff_ms: u64) -> u64 {
        let end_ms = self.latest_cutoff_ms.min(base_cutoff_ms + self.auto_extend_ms);
        let odd_ms = (end_ms + 1000 - (self.cutoff_ms + 1) % 1000) % 1000;
        end_ms.saturating_sub(odd_ms).max(base_cutoff_ms)
    }

    /// The length of the closing period, which ends at the cutoff, also at an extended one. In version 3 it is 0.
    pub fn closing_ms(&self) -> u64 {
        if self.close_ms == 0 { 0 } else { self.cutoff_ms.saturating_sub(self.close_ms) }
    }

    /// The deadlines that blocks pass up to the seal, in order.
    pub fn deadlines(&self) -> [u64; 3] {
        [self.deal_by_ms, self.open_ms, self.cutoff_ms]
    }
}

/// Why a manifest cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ManifestError {
    #[error("this is not a manifest: {0}")]
    Syntax(String),
    #[error("the manifest was reformatted; use the organiser's file exactly as it was issued")]
    NotCanonical,
    #[error("the manifest is for protocol version {0}, and this program speaks version {VERSION}")]
    Version(u32),
    #[error("tolerating {tolerate} needs at least {needed} servers; add servers or tolerate fewer")]
    TooFewServers { tolerate: u16, needed: usize },
    #[error("a board has at most {MAX_NODES} nodes")]
    TooManyNodes,
    #[error(
        "two quorums of this board may share only {overlap} nodes, so {tolerate} dishonest servers \
         could fork it; add witnesses or tolerate fewer"
    )]
    Forkable { overlap: usize, tolerate: u16 },
    #[error(
        "any {overlap} dishonest nodes could fork this board and so read a ballot, and {witnesses} of \
         its nodes are only witnesses; list fewer witnesses or more servers, or set strict_secrecy"
    )]
    TooManyWitnesses { overlap: usize, witnesses: usize },
    #[error(
        "a quorum of {quorum} nodes need hold no honest server, so it could certify a false key and read \
         ballots; list fewer witnesses"
    )]
    QuorumOfWitnesses { quorum: usize },
    #[error(
        "the keys of {0:?} are invalid, missing or shared with another party; have it make new ones"
    )]
    Keys(String),
    #[error("a round has one issuer or two, and fewer than 2³² members with the late ones")]
    Issuing,
    #[error("the questions cannot be used: {0}")]
    Form(String),
    #[error(transparent)]
    Text(#[from] TextError),
    #[error(
        "the times must run deal_by <= open <= close < cutoff <= latest_cutoff, with at most a minute of tolerance"
    )]
    Times,
    #[error("auto_extend may be two hours at most, and may not reach past latest_cutoff")]
    AutoExtend,
    #[error("an embargo must end after the cutoff, and within 90 days of it")]
    Embargo,
    #[error("min_inputs must be greater than assumed_known")]
    MinInputs,
    #[error(
        "a round has at most {MAX_CONSTITUENCIES} constituencies, and their members and late members must add \
         up to the round's; results by constituency need at least one"
    )]
    Constituencies,
    #[error("batches must be from 1 to {MAX_BATCHES}, and min_cell at least 1")]
    Batches,
    #[error(
        "a series, a line, a withdrawal or a correction needs a register, and a register needs version 4 or later"
    )]
    Register,
    #[error("the early seal must come after the opening and before the close")]
    EarlySeal,
    #[error(
        "weights, several majorities, an electorate, proxies and a chair need protocol version {WITH_RULE_BOOKS}, and \
         the last three a register"
    )]
    RuleBook,
    #[error(
        "the electorate's slots are not in their one form, are not the register's, or are too scattered to list"
    )]
    Electors,
    #[error(
        "each proxy must be that of another member who may vote, within its holder's limit, and no holder may have given \
         their own"
    )]
    Proxies,
    #[error(
        "a chair's earliest close must come after the opening and any early seal, and before the close; it needs a second of \
         notice and of tolerance, and no embargo or series"
    )]
    Chair,
}

/// The most batches, up to `most`, at which each pair of batches still exchanges `min_cell`
/// unknown messages on average. Small rounds get fewer, down to one.
pub fn most_batches(inputs: u32, assumed_known: u32, most: u16, min_cell: u32) -> u16 {
    let cells = inputs.saturating_sub(assumed_known) / min_cell.max(1);
    u16::try_from(cells.isqrt()).unwrap_or(u16::MAX).min(most).max(1)
}

/// What a called round's manifest says of its series, so that its chain can be checked by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InSeries {
    /// The series.
    pub id: Digest,
    /// The round's number in it, from 1.
    pub number: u32,
    /// The series' `chair`.
    pub chair: VerifyingKey,
    /// The series' `least_window_ms`.
    pub least_window_ms: u64,
    /// The series' `notice_ms`.
    pub notice_ms: u64,
}

/// The shortest window, notice and tolerance under a chair, so that no promise hangs on less than a second.
pub const LEAST_LENGTH_MS: u64 = 1000;

/// The chair of the meeting into which a round stays open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Chair {
    /// Signs the close.
    pub key: VerifyingKey,
    /// The earliest close. Members are told that they can vote until then.
    pub from_ms: u64,
    /// The least time from a `Close` to the close that it sets.
    pub notice_ms: u64,
}

/// The terms on which a chair can close a round, be it of a series or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlyClose {
    /// The chair's.
    pub chair: Chair,
    /// The least time from the real opening to the close.
    pub least_window_ms: u64,
}

impl EarlyClose {
    /// The earliest close of a round that opened at `opened_ms`.
    pub fn earliest_ms(self, opened_ms: u64) -> u64 {
        self.chair.from_ms.max(opened_ms.saturating_add(self.least_window_ms))
    }
}

/// All that can be said of a manifest of another protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OtherVersion {
    /// The version that it claims.
    pub version: u32,
    /// Its round's id. That covers the version, so a forger cannot keep the id and change the version.
    pub round: RoundId,
}

impl OtherVersion {
    /// Goes by the first bytes alone, since each version has its own fields.
    pub fn of(manifest: &[u8]) -> Option<Self> {
        let rest = manifest.strip_prefix(b"{\n  \"version\": ")?;
        let digits =
            str::from_utf8(rest.get(..rest.iter().position(|&byte| byte == b',')?)?).ok()?;
        let version: u32 = digits.parse().ok()?;
        let is_known = (OLDEST_VERSION..=VERSION).contains(&version);
        if version == 0 || is_known || version.to_string() != digits {
            return None;
        }
        let tag = format!("parmix v{version} manifest");
        Some(Self { version, round: RoundId(Digest::tagged(&tag, &[manifest])) })
    }
}

/// The last part of a round's address on each node, `/rounds/{name}`. The round's id cannot serve, since it is
/// the hash of the manifest that lists those addresses.
pub fn round_name(nonce: Digest) -> String {
    format!("{nonce:.16}")
}

/// The witness rule: a fork must take `tolerate` servers and every witness, or else more servers.
pub fn witnesses_fit(servers: usize, witnesses: usize, tolerate: u16) -> bool {
    overlap_for(servers + witnesses) >= usize::from(tolerate) + witnesses
}

/// Checks the size of a board against the number of dishonest servers that it is to tolerate.
pub(crate) fn check_board(
    servers: usize,
    witnesses: usize,
    tolerate: u16,
) -> Result<(), ManifestError> {
    let (needed, nodes) = (2 * usize::from(tolerate) + 1, servers + witnesses);
    if servers < needed {
        return Err(ManifestError::TooFewServers { tolerate, needed });
    }
    if nodes > MAX_NODES {
        return Err(ManifestError::TooManyNodes);
    }
    let overlap = overlap_for(nodes);
    if overlap <= usize::from(tolerate) {
        return Err(ManifestError::Forkable { overlap, tolerate });
    }
    Ok(())
}

impl Manifest {
    /// What proves its shuffles.
    pub fn shuffle_argument(&self) -> parmix_crypto::shuffle::Argument {
        use parmix_crypto::shuffle::Argument;
        match self.version {
            3 => Argument::BayerGroth3,
            4 => Argument::BayerGroth4,
            _ => Argument::Groth,
        }
    }

    /// Whether it is of an earlier version. Its record verifies, but no node opens it.
    pub fn is_outdated(&self) -> bool {
        self.version < VERSION
    }

    /// How a chair can close it, if one can.
    pub fn early_close(&self) -> Option<EarlyClose> {
        let open_ms = self.times.open_ms;
        if let Some(InSeries { chair: key, least_window_ms, notice_ms, .. }) = self.series {
            let chair = Chair { key, from_ms: open_ms, notice_ms };
            return Some(EarlyClose { chair, least_window_ms });
        }
        // A round that opens just before the meeting must not be closed on its first few voters.
        let least_window_ms = self.chair?.from_ms.saturating_sub(open_ms) / 2;
        Some(EarlyClose { chair: self.chair?, least_window_ms })
    }

    /// With its own electorate, how many inputs with new codes count towards a crowd: the electors' share of what the
    /// whole roll is allowed. With all of that, an issuer could vote for every elector but one.
    pub fn new_codes_in_crowd(&self) -> Option<u32> {
        const LEAST: u32 = 10;
        let allowed = u128::from(self.issuing.reissues) + u128::from(self.issuing.late_members);
        let electors = u128::from(self.electors.as_ref()?.members);
        let share = (allowed * electors).div_ceil(self.members.max(1).into());
        Some(u32::try_from(share).unwrap_or(u32::MAX).max(LEAST))
    }

    /// How many may vote in it, before any change to the roll.
    pub fn entitled(&self) -> u32 {
        self.electors.as_ref().map_or(self.members, |electors| electors.members)
    }

    /// The same for each constituency that it lists.
    pub fn entitled_by_constituency(&self) -> Vec<u32> {
        let (slots, mut entitled) = (self.elector_slots(), Vec::new());
        let (mut on_roll, mut late) = (0..0u32, 0..self.members);
        for &Constituency { members, late_members, .. } in &self.form.constituencies {
            on_roll = on_roll.end..on_roll.end.saturating_add(members);
            late = late.end..late.end.saturating_add(late_members);
            let count = |slots: &Slots| {
                slots.count_in(on_roll.clone()).saturating_add(slots.count_in(late.clone()))
            };
            entitled.push(slots.as_ref().map_or(members, count));
        }
        entitled
    }

    /// The slots of its own electorate, if it has a valid one.
    pub fn elector_slots(&self) -> Option<Slots> {
        self.electors.as_ref()?.read(self.members.saturating_add(self.issuing.late_members))
    }

    /// Servers, then witnesses.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeInfo> {
        self.servers.iter().chain(&self.witnesses)
    }

    /// How many halves each issuer may revoke.
    pub fn most_revocations(&self) -> u32 {
        self.issuing.most_revocations(self.members)
    }

    /// The least multiple of `unit` batches that keeps `rows` within `batch_rows` each, up to [`MAX_BATCHES`].
    pub fn batches_wanted(&self, rows: u32, unit: u16) -> u16 {
        let needed = if self.batch_rows == 0 { 1 } else { rows.div_ceil(self.batch_rows).max(1) };
        u64::from(needed).next_multiple_of(unit.max(1).into()).min(MAX_BATCHES.into()) as u16
    }

    /// The batches of a track with no early work, whose `share` of `batches` is given.
    pub fn batches_for(&self, inputs: u32, assumed_known: u32, share: u16) -> u16 {
        let wanted =
            if inputs <= self.one_batch_rows { 1 } else { self.batches_wanted(inputs, share) };
        most_batches(inputs, assumed_known, wanted, self.min_cell)
    }

    /// The size of the board.
    pub fn node_count(&self) -> usize {
        self.servers.len() + self.witnesses.len()
    }

    /// Every text that members read.
    pub fn texts(&self) -> impl Iterator<Item = (&Text, Lines)> {
        let constituencies = &self.form.constituencies;
        let asked = self.form.all_questions().flat_map(|question| {
            let options = question.options.iter().map(|it| (&it.title, &it.description));
            [(&question.title, &question.description)].into_iter().chain(options)
        });
        let titled = [(&self.title, &self.description)].into_iter().chain(asked);
        let texts = titled.flat_map(|(title, description)| {
            [(title, Lines::One)].into_iter().chain(description.iter().map(|it| (it, Lines::Many)))
        });
        let names = constituencies.iter().map(|constituency| (&constituency.name, Lines::One));
        let rules = self.form.all_questions().flat_map(|question| &question.rule);
        let categories = rules.flat_map(|rule| &rule.reserved).map(|it| (&it.category, Lines::One));
        let colleges = self.form.colleges().iter().map(|college| &college.name);
        let groups = colleges.chain(self.electors.iter().map(|electors| &electors.who));
        let names = names.chain(groups.map(|name| (name, Lines::One)));
        texts.chain(names).chain(categories).chain(self.help.iter().map(|it| (it, Lines::Many)))
    }

    /// The constituencies that it lists, or else the one that holds everybody. It must have passed its check.
    pub fn constituencies(&self) -> Constituencies {
        if !self.form.constituencies.is_empty() {
            return Constituencies::new(self.form.constituencies.clone());
        }
        Constituencies::new(vec![Constituency {
            name: self.title.clone(),
            members: self.members,
            late_members: self.issuing.late_members,
            assumed_known: self.assumed_known,
            min_inputs: self.min_inputs,
            questions: Vec::new(),
        }])
    }

    /// The one form in which this manifest is written, and hashed.
    pub fn to_bytes(&self) -> Vec<u8> {
        canonical_json(self)
    }

    pub(crate) fn check(&self) -> Result<(), ManifestError> {
        if !(OLDEST_VERSION..=VERSION).contains(&self.version) {
            return Err(ManifestError::Version(self.version));
        }
        let needs_register = self.line.is_some()
            || self.series.is_some()
            || self.follows.is_some()
            || self.withdrawals.is_some();
        if if self.register.is_some() { self.version < 4 } else { needs_register } {
            return Err(ManifestError::Register);
        }
        check_board(self.servers.len(), self.witnesses.len(), self.tolerate)?;
        self.check_keys()?;
        let Issuing { issuers, late_members, .. } = &self.issuing;
        let slots = self.members.checked_add(*late_members);
        if !(1..=MAX_ISSUERS).contains(&issuers.len()) || slots.is_none() {
            return Err(ManifestError::Issuing);
        }
        self.form.check().map_err(|error| ManifestError::Form(error.to_string()))?;
        check_languages(&self.languages)?;
        self.texts().try_for_each(|(text, lines)| text.check(&self.languages, lines))?;
        let times = self.times;
        let exact_in_javascript = times.latest_cutoff_ms < 1 << 52;
        let close_fits = match self.version {
            3 => times.close_ms == 0,
            _ => (times.open_ms.max(1)..times.cutoff_ms).contains(&times.close_ms),
        };
        let in_order = times.deadlines().is_sorted()
            && close_fits
            && times.open_ms < times.cutoff_ms
            && times.cutoff_ms <= times.latest_cutoff_ms;
        if !in_order || !exact_in_javascript || times.tolerance_ms > 60_000 {
            return Err(ManifestError::Times);
        }
        let longest_ms = if self.version < 5 { MAX_AUTO_EXTEND_MS / 2 } else { MAX_AUTO_EXTEND_MS };
        if times.auto_extend_ms > longest_ms.min(times.latest_cutoff_ms - times.cutoff_ms) {
            return Err(ManifestError::AutoExtend);
        }
        let embargoes = times.cutoff_ms + 1..=times.cutoff_ms + MAX_EMBARGO_MS;
        if times.reveal_ms != 0 && !embargoes.contains(&times.reveal_ms) {
            return Err(ManifestError::Embargo);
        }
        if self.min_inputs <= self.assumed_known {
            return Err(ManifestError::MinInputs);
        }
        if !(1..=MAX_BATCHES).contains(&self.batches) || self.min_cell == 0 {
            return Err(ManifestError::Batches);
        }
        if self.version == 3 && (self.batch_rows, self.one_batch_rows) != (0, 0) {
            return Err(ManifestError::Syntax("version 3 has no limits on a batch's rows".into()));
        }
        let mut rules = self.form.all_questions().flat_map(|question| &question.rule);
        if self.version == 3 && !rules.all(|rule| rule.is_of_version_3()) {
            return Err(ManifestError::Syntax(
                "version 3 has no reserved seats, and one method of counting".into(),
            ));
        }
        let early_seals = times.open_ms + 1..times.close_ms;
        if times.early_seal_ms != 0 && !early_seals.contains(&times.early_seal_ms) {
            return Err(ManifestError::EarlySeal);
        }
        self.check_constituencies()?;
        self.check_rule_book()
    }

    fn check_rule_book(&self) -> Result<(), ManifestError> {
        let mut rules = self.form.all_questions().flat_map(|question| &question.rule);
        let is_on_register =
            self.chair.is_some() || self.electors.is_some() || self.proxies.is_some();
        let is_new = is_on_register
            || self.form.weighting.is_some()
            || rules.any(|rule| !rule.also.is_empty());
        if (is_new && self.version < WITH_RULE_BOOKS) || (is_on_register && self.register.is_none())
        {
            return Err(ManifestError::RuleBook);
        }
        let slots = self.elector_slots();
        if slots.is_some() != self.electors.is_some() {
            return Err(ManifestError::Electors);
        }
        let may_vote = |member| slots.as_ref().is_none_or(|slots| slots.contains(member));
        let slot_count = self.members + self.issuing.late_members;
        if self.proxies.as_ref().is_some_and(|proxies| !proxies.fit(slot_count, may_vote)) {
            return Err(ManifestError::Proxies);
        }
        let Some(Chair { key, from_ms, notice_ms }) = self.chair else { return Ok(()) };
        let times = self.times;
        let fits = key.is_strong()
            && (times.open_ms.max(times.early_seal_ms) + 1..times.close_ms).contains(&from_ms)
            && (LEAST_LENGTH_MS..1 << 52).contains(&notice_ms)
            && times.tolerance_ms >= LEAST_LENGTH_MS
            && times.reveal_ms == 0
            && self.series.is_none();
        if fits { Ok(()) } else { Err(ManifestError::Chair) }
    }

    fn check_constituencies(&self) -> Result<(), ManifestError> {
        let listed = &self.form.constituencies;
        let (mut members, mut late_members) = (0, 0);
        for constituency in listed {
            if constituency.min_inputs <= constituency.assumed_known {
                return Err(ManifestError::MinInputs);
            }
            members += u64::from(constituency.members);
            late_members += u64::from(constituency.late_members);
        }
        // A slot in no constituency would get a receipt, and be in no track.
        let cover_every_slot =
            (members, late_members) == (self.members.into(), self.issuing.late_members.into());
        let fit = match listed.len() {
            0 => !self.form.by_constituency,
            count => count <= MAX_CONSTITUENCIES && cover_every_slot,
        };
        if fit { Ok(()) } else { Err(ManifestError::Constituencies) }
    }

    fn check_keys(&self) -> Result<(), ManifestError> {
        let mut seen = BTreeSet::new();
        for (position, node) in self.nodes().enumerate() {
            let is_server = position < self.servers.len();
            let box_key_fits = match &node.box_key {
                Some(key) => is_server && key.is_valid() && seen.insert(key.0),
                None => !is_server,
            };
            if !(box_key_fits && node.key.is_strong() && seen.insert(node.key.0)) {
                return Err(ManifestError::Keys(node.name.clone()));
            }
        }
        for issuer in &self.issuing.issuers {
            if !(issuer.key.is_strong() && seen.insert(issuer.key.0)) {
                return Err(ManifestError::Keys(issuer.name.clone()));
            }
        }
        Ok(())
    }
}
