//! The serial numbers by which a stale copy of an issuer's desk finds out that it is stale (spec 5.3).

use super::{RegisterState, in_turn};
use crate::{Invalid, IssuerId, Reason, register::Serial};

/// Bounds the disk that an issuer can fill with them.
pub const MAX_SERIAL: u32 = 1 << 20;

impl RegisterState {
    /// Each issuer's latest serial. Its number is 0 until the issuer has noted a write.
    pub fn serials(&self) -> &[Serial] {
        self.serials.get(..self.register.file().issuing.issuers.len()).unwrap_or_default()
    }

    /// The tokens of an issuer's serials in order, without the first `count`.
    pub fn tokens_after(&self, issuer: IssuerId, count: usize) -> impl Iterator<Item = &[u8; 16]> {
        let tokens = self.tokens.get(issuer.index());
        (count..).map_while(move |position| tokens?.get(position))
    }

    pub(super) fn raise_serial(&mut self, issuer: IssuerId, serial: Serial) -> Result<(), Invalid> {
        let latest = self.serials.get_mut(issuer.index()).ok_or(Reason::BadSignature)?;
        if serial.number > MAX_SERIAL {
            return Err(Reason::RegisterFull.into());
        }
        in_turn(serial.number, latest.number + 1)?;
        *latest = serial;
        if let Some(tokens) = self.tokens.get_mut(issuer.index()) {
            tokens.push_back_mut(serial.token);
        }
        Ok(())
    }
}
