//! Named sets of faults.

use clap::ValueEnum;

use crate::workload::{
    Disk, Fault, FaultLine, Flood, FloodKind, Harm, Misbehaviour, Moment, Round,
};

/// A set of faults. Its victims are the servers that take most traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// The busiest server dies for good in the closing surge
    KillBusiest,
    /// The busiest server is cut off for good at the peak, for the last twentieth of the window
    CutBusiest,
    /// One server dies for good in the middle of the mix
    KillOne,
    /// One server is paused for good in the middle of the mix
    PauseOne,
    /// T servers die for good in the middle of the mix
    KillMany,
    /// T servers are paused for good in the middle of the mix
    PauseMany,
    /// T servers run a tenth of the time from the close on
    SlowMany,
    /// T servers are cut off for good in the closing surge
    CutMany,
    /// Every node dies in the middle of the window, and is back a second later
    PowerCut,
    /// Every kind of crash and disk, T servers at a time, from intake to decryption
    Crashes,
    /// T servers tell every lie that leaves them in the round long enough to tell the others
    Liars,
    /// TLS handshakes flood every server, from a minute before the close to half a minute after the cutoff
    FloodHandshakes,
    /// The same, with connections that fall silent
    FloodIdle,
    /// The same, with forged ballots
    FloodForgeries,
    /// The same, with requests for all that is public
    FloodReads,
    /// All four floods at once
    FloodAll,
}

/// The lies of the `liars` scenario, with one row for each server.
const LIES: [&[&str]; 3] = [
    &["censor", "false-attest", "tag", "false-key"],
    &["false-refuse", "false-attest", "equivocate", "false-accuse"],
    &["identity", "false-attest", "bad-share"],
];

impl Scenario {
    /// The faults, given the servers from the busiest down.
    pub(super) fn faults(self, round: &Round, busiest: &[u16]) -> Vec<FaultLine> {
        let servers = || busiest.iter().map(|&server| usize::from(server));
        let one: Vec<_> = servers().take(1).collect();
        let many: Vec<_> = servers().take(round.tolerate.into()).collect();
        let window_ms = round.window_ms() as i64;
        let surge = (Moment::Open, window_ms * 9 / 10);
        let mid_window = (Moment::Open, window_ms / 2);
        let mid_mix = (Moment::Step(round.tolerate), 0);
        let kill = |disk| Harm::Kill { disk, snapshot: None };
        let cut = Harm::Cut { peers: None, one_way: false };
        let slow = Harm::Slow { share: None };
        match self {
            Self::KillBusiest => strike(&one, surge, &[kill(Disk::Kept)], None),
            Self::CutBusiest => strike(&one, (Moment::Close, -window_ms / 20), &[cut], None),
            Self::KillOne => strike(&one, mid_mix, &[kill(Disk::Kept)], None),
            Self::PauseOne => strike(&one, mid_mix, &[Harm::Pause], None),
            Self::KillMany => strike(&many, mid_mix, &[kill(Disk::Kept)], None),
            Self::PauseMany => strike(&many, mid_mix, &[Harm::Pause], None),
            Self::SlowMany => strike(&many, (Moment::Close, 0), &[slow], None),
            Self::CutMany => strike(&many, surge, &[cut], None),
            Self::PowerCut => {
                let all: Vec<_> = (0..round.nodes()).collect();
                strike(&all, mid_window, &[kill(Disk::Kept)], Some(1000))
            }
            Self::Crashes => {
                let disks = [Disk::Empty, Disk::Old, Disk::Restored].map(kill);
                [
                    strike(&many, mid_window, &disks, Some(1000)),
                    strike(&many, surge, &[Harm::Pause, cut, slow], Some(3000)),
                    strike(&many, mid_mix, &disks, Some(1000)),
                    strike(&many, (Moment::Decrypt, 0), &[kill(Disk::Kept)], None),
                ]
                .concat()
            }
            Self::Liars => (many.into_iter().zip(LIES.iter().cycle()))
                .flat_map(|(server, lies)| lies.iter().map(move |&lie| (server, lie.to_owned())))
                .map(|(server, lie)| FaultLine::Dishonest(Misbehaviour { server, lie, from: None }))
                .collect(),
            Self::FloodHandshakes => flood(FloodKind::Handshakes, round),
            Self::FloodIdle => flood(FloodKind::Idle, round),
            Self::FloodForgeries => flood(FloodKind::Forgeries, round),
            Self::FloodReads => flood(FloodKind::Reads, round),
            Self::FloodAll => flood(FloodKind::All, round),
        }
    }
}

/// A flood through the last minute, or the whole of a shorter window, the closing period, and half as long again.
fn flood(kind: FloodKind, round: &Round) -> Vec<FaultLine> {
    let ahead_ms = round.window_ms().min(60_000);
    vec![FaultLine::Flood(Flood {
        after: Moment::Close,
        at_ms: -(ahead_ms as i64),
        for_ms: Some(ahead_ms * 3 / 2 + round.closing_ms()),
        kind,
        addresses: Flood::default_addresses(),
        among_members: false,
        server: None,
    })]
}

/// Gives each of the `victims` the next of `harms`, all at the same moment.
fn strike(
    victims: &[usize],
    (after, at_ms): (Moment, i64),
    harms: &[Harm],
    for_ms: Option<u64>,
) -> Vec<FaultLine> {
    (victims.iter().zip(harms.iter().cloned().cycle()))
        .map(|(&server, harm)| FaultLine::Timed(Fault { after, at_ms, server, harm, for_ms }))
        .collect()
}
