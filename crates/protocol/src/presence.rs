//! A page's signed notice that its member is about to vote, or has left (spec: Presence).
//!
//! Servers learn from it that members have been cut off. It says nothing of the answers, and is in no record.

use bytes::Bytes;
use parmix_crypto::{
    Digest, MemberId, RoundId,
    sign::{self, SigningKey},
};

use crate::{Invalid, Progress, Reason, Roll, Round, authentic::Signing, version::PRESENCE_TAG};

/// A page renews its presence this often.
pub const RENEW_MS: u64 = 5000;
/// A page that has not been heard for this long is silent. It has had time to try two more servers.
pub const LAPSE_MS: u64 = 9000;
/// A server ignores a presence that says "here" and is dated further than this from its clock, so none can be replayed.
pub const FRESH_MS: u64 = 15_000;
/// Presence matters from this long before the close. No allowance is longer.
pub const LEAD_MS: u64 = crate::manifest::MAX_AUTO_EXTEND_MS;
/// With at most this many slots, a page is present from when it shows the ballot, and tells T + 1 servers. With more it
/// is present from the review, and tells one.
pub const SMALL_ROLL: u32 = 2000;

const HEAD_LEN: usize = 4 + 8 + 1;
const SIGNATURE_LEN: usize = 64;

/// What a presence says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attendance {
    /// The member may be about to cast a ballot.
    Here = 0,
    /// The member has cast nothing, and need not be waited for.
    Left = 1,
}

/// A presence of the right shape: `member ‖ time ‖ attendance ‖ versions ‖ signatures`. [`Presence::check`] says whether
/// it is genuine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Presence {
    bytes: Bytes,
    member: MemberId,
    at_ms: u64,
    attendance: Attendance,
    issuers: usize,
}

impl Presence {
    /// The length of every presence of a round.
    pub fn len(round: &Round) -> usize {
        HEAD_LEN + round.issuer_count() * (1 + SIGNATURE_LEN)
    }

    /// Signs one. `halves` has the version and the key from each issuer, in order.
    pub fn sign(
        round: RoundId,
        member: MemberId,
        halves: &[(u8, SigningKey)],
        at_ms: u64,
        attendance: Attendance,
    ) -> Bytes {
        let mut bytes =
            [&member.0.to_le_bytes()[..], &at_ms.to_le_bytes(), &[attendance as u8]].concat();
        bytes.extend(halves.iter().map(|&(version, _)| version));
        let digest = signed_digest(round, &bytes);
        bytes.extend(halves.iter().flat_map(|(_, key)| key.sign(&digest.0).0));
        bytes.into()
    }

    /// Checks the shape only.
    pub fn parse(round: &Round, bytes: Bytes) -> Result<Self, Reason> {
        let (&member, rest) = bytes.split_first_chunk().ok_or(Reason::Malformed)?;
        let (&at_ms, rest) = rest.split_first_chunk().ok_or(Reason::Malformed)?;
        let attendance = match rest.first() {
            Some(0) => Attendance::Here,
            Some(1) => Attendance::Left,
            _ => return Err(Reason::Malformed),
        };
        if bytes.len() != Self::len(round) {
            return Err(Reason::Malformed);
        }
        Ok(Self {
            member: MemberId(u32::from_le_bytes(member)),
            at_ms: u64::from_le_bytes(at_ms),
            attendance,
            issuers: round.issuer_count(),
            bytes,
        })
    }

    /// Checks its signatures, under the keys of the versions that it names. No later block can change the verdict,
    /// unless it is [`Invalid::Early`].
    pub fn check(&self, roll: &Roll, board: &Progress) -> Result<(), Invalid> {
        let mut signings = Vec::new();
        self.push_signings(roll, board, &mut signings)?;
        for (signer, digest, signature) in signings {
            signer.verify(&digest, &signature).map_err(|_| Reason::BadSignature)?;
        }
        Ok(())
    }

    /// Whether each passes [`Presence::check`]. Many together take a fraction of the work.
    pub fn are_authentic(all: &[Self], roll: &Roll, board: &Progress) -> bool {
        if all.len() < crate::authentic::FEWEST_TOGETHER {
            return all.iter().all(|presence| presence.check(roll, board).is_ok());
        }
        let mut signings = Vec::new();
        all.iter().all(|presence| presence.push_signings(roll, board, &mut signings).is_ok())
            && sign::verify_all(&signings).is_ok()
    }

    fn push_signings(
        &self,
        roll: &Roll,
        board: &Progress,
        signings: &mut Vec<Signing>,
    ) -> Result<(), Invalid> {
        let (unsigned, signatures) = self.bytes.split_at(HEAD_LEN + self.issuers);
        let signed = (signed_digest(board.round().id(), unsigned), signatures.as_chunks().0);
        crate::authentic::push_signings(self.member, self.versions(), signed, roll, board, signings)
    }

    /// Whether it names the credential that its slot has now. Otherwise no ballot could follow it.
    pub fn is_in_force(&self, board: &Progress) -> bool {
        board.credentials().admits_versions(self.member, self.versions()).is_ok()
    }

    /// Who it claims to be from.
    pub fn member(&self) -> MemberId {
        self.member
    }

    /// When it was signed, by the page's clock. Of two presences of a member, the later stands.
    pub fn at_ms(&self) -> u64 {
        self.at_ms
    }

    /// What it says.
    pub fn attendance(&self) -> Attendance {
        self.attendance
    }

    /// The whole presence, as it is sent.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn versions(&self) -> &[u8] {
        self.bytes.get(HEAD_LEN..HEAD_LEN + self.issuers).unwrap_or_default()
    }
}

fn signed_digest(round: RoundId, unsigned: &[u8]) -> Digest {
    Digest::tagged(PRESENCE_TAG, &[&round.0.0, unsigned])
}
