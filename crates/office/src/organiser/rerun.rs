//! A vote that is held again must stay open until the pages that were left on the aborted round have seen it.

use anyhow::{Result, ensure};
use parmix_crypto::Digest;
use parmix_protocol::manifest::Manifest;

use crate::{
    blocking::block_on,
    board::{Board, Said},
};

const MINUTE_MS: u64 = 60_000;

/// The longest that an open page goes without looking for news. `web/src/member/following.ts` has the same figures.
fn longest_rest_ms(members: u32) -> u64 {
    2 * u64::from(members).clamp(MINUTE_MS, 10 * MINUTE_MS)
}

/// Even the last page to look leaves its member half of this.
fn least_minutes(members: u32) -> u64 {
    (2 * longest_rest_ms(members)).div_ceil(MINUTE_MS)
}

/// Fails if `new` is too short to take the place of the round `earlier`. Only one that opened has pages to catch up.
pub(super) fn check_window(board: &Board, earlier: Digest, new: &Manifest) -> Result<()> {
    let (times, least) = (new.times, least_minutes(new.members));
    let (setting, close_ms) = match new.chair {
        Some(chair) => ("chair_closes_from", chair.from_ms),
        None => ("close", times.cutoff_ms - times.closing_ms()),
    };
    if close_ms.saturating_sub(times.open_ms) >= least * MINUTE_MS {
        return Ok(());
    }
    let has_opened = board.ask(|status| status.item(earlier).is_some_and(|item| item.has_opened));
    ensure!(
        block_on(async { Ok(has_opened.await) })? != Said::Agreed(true),
        "this holds again a vote that had opened, and a member's page that is still open on that one may not look for \
         news for {} minutes. Set {setting} at least {least} minutes after open",
        least.div_ceil(2)
    );
    Ok(())
}

#[test]
fn a_rerun_lasts_twice_the_longest_rest_of_a_page() {
    assert_eq!([30, 60_000, 240_000, 600_000, 2_400_000].map(least_minutes), [4, 4, 16, 40, 40]);
}
