//! A bundle: many submissions in one request, each answered as soon as it is decided.
//!
//! The request's body is the submissions, one after another. The response's body is a series of frames,
//! one for each submission, in any order. Section 3.11 of the specification has the format.

/// The most bytes in a bundle.
pub const MOST_BYTES: usize = 32 << 10;
/// A client that names this in `Accept` gets 202 as soon as a server has its one submission. The body is then
/// that submission's frame, whose index comes at once.
pub const FRAME_TYPE: &str = "application/vnd.parmix.frame";
/// The header in which a bundle carries its sender's [`BacklogNotice`].
pub const BACKLOG_HEADER: &str = "parmix-backlog";
/// The header that dates a backlog's [`Oldest`] ballot.
pub const OLDEST_HEADER: &str = "parmix-backlog-oldest";
const HEAD_LEN: usize = 2 + 2 + 4;

/// Says whether a sender has ballots that are still without an outcome. It is written `SENDER-CHANGES`, in
/// decimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BacklogNotice {
    /// A random number, which tells apart the senders at one address.
    pub sender: u64,
    /// How often a backlog of this sender's has begun or ended. Requests overtake each other, and the highest holds.
    pub changes: u64,
}

impl BacklogNotice {
    /// Whether the sender has a backlog.
    pub fn stands(self) -> bool {
        !self.changes.is_multiple_of(2)
    }

    /// Reads the header's value.
    pub fn parse(value: &str) -> Option<Self> {
        let (sender, changes) = value.split_once('-')?;
        Some(Self { sender: sender.parse().ok()?, changes: changes.parse().ok()? })
    }
}

impl std::fmt::Display for BacklogNotice {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.sender, self.changes)
    }
}

/// When a backlog's oldest ballot was handed to its sender. It is written `HANDED-WAITED`, in decimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Oldest {
    /// By the sender's clock.
    pub handed_ms: u64,
    /// How long ago that was when the notice left.
    pub waited_ms: u64,
}

impl Oldest {
    /// Reads the header's value.
    pub fn parse(value: &str) -> Option<Self> {
        let (handed_ms, waited_ms) = value.split_once('-')?;
        Some(Self { handed_ms: handed_ms.parse().ok()?, waited_ms: waited_ms.parse().ok()? })
    }

    /// The earlier of the two times, since a sender's clock may be fast and its notice may have been slow.
    pub fn earliest_ms(self, arrived_ms: u64) -> u64 {
        self.handed_ms.min(arrived_ms.saturating_sub(self.waited_ms))
    }
}

impl std::fmt::Display for Oldest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}-{}", self.handed_ms, self.waited_ms)
    }
}

/// What a server would have answered if one submission of a bundle had come alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    /// The submission's place in the bundle, from 0.
    pub index: u16,
    /// The HTTP status.
    pub status: u16,
    /// A receipt, a refusal or a [`Problem`](crate::Problem).
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Appends the frame to a response.
    pub fn write_to(&self, response: &mut Vec<u8>) {
        response.extend(self.index.to_le_bytes());
        response.extend(self.status.to_le_bytes());
        response.extend((self.body.len() as u32).to_le_bytes());
        response.extend_from_slice(self.body);
    }

    /// Splits the first frame off `bytes`, if all of it has arrived.
    pub fn read(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&[i0, i1, s0, s1, len @ ..], rest) = bytes.split_first_chunk::<HEAD_LEN>()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(len) as usize)?;
        let (index, status) = (u16::from_le_bytes([i0, i1]), u16::from_le_bytes([s0, s1]));
        Some((Self { index, status, body }, rest))
    }
}

#[test]
fn a_frame_is_read_only_once_it_is_whole() {
    let (frame, mut bytes) = (Frame { index: 258, status: 422, body: b"no" }, Vec::new());
    frame.write_to(&mut bytes);
    assert_eq!(bytes, b"\x02\x01\xa6\x01\x02\0\0\0no");
    assert!((0..bytes.len()).all(|len| bytes.get(..len).and_then(Frame::read).is_none()));
    bytes.push(7);
    assert_eq!(Frame::read(&bytes), Some((frame, &[7][..])));
}
