//! Every constant that tunes failure detection, downloads and the scheduler, each with its reason.
//!
//! Only speed rests on them, with the exception of [`remix::PATIENCE_MS`].
//! A timeout that is too short makes servers repeat each other's work, and one that is too long makes the round wait.

/// When a node takes a peer for absent.
pub mod presence {
    /// How often each node sends the others a heartbeat.
    pub const HEARTBEAT_MS: u64 = 250;
    /// A peer is absent after this much silence: five heartbeats, so that one or two may be delayed.
    pub const ABSENT_MS: u64 = 1250;
    /// Large batches delay heartbeats, so the silence may last a millisecond more for this many rows.
    pub const ROWS_PER_EXTRA_MS: u64 = 200;
    /// When links have delayed heartbeats, silence may last this many times their delay more. Delays on
    /// a full link vary that much.
    pub const DELAY_FACTOR: u64 = 8;
    /// The limit on that extra time, which bounds how long a dead server goes unnoticed.
    pub const MAX_EXTRA_MS: u64 = 12_000;
    /// How long a delayed heartbeat is remembered: about one step of the mix on a thin link.
    pub const DELAY_MEMORY_MS: u64 = 20_000;
    /// After this long without a block, or a quorum's word that none is needed, the board is down or this node
    /// is cut off. Its timeouts then stop.
    pub const BOARD_STALLED_MS: u64 = 5000;
}

/// How a node judges its own link. Its best rate is the best that any download has had.
pub mod link {
    /// The link's load is measured over this time, which smooths out TCP's bursts.
    pub const WINDOW_MS: u64 = 2000;
    /// The link is full at a quarter of its best rate. Liars must deliver that much to make it look full.
    pub const FULL_RATE_DIVISOR: u64 = 4;
    /// The link is thin if one offer takes it this long. Transfers then outlast the arithmetic.
    pub const THIN_MS: u64 = 750;
    /// While a thin link carries the mix, auditors together get this share of its best rate. The record is a
    /// quarter of what servers send each other, so one auditor can about keep up.
    pub const PUBLIC_RATE_DIVISOR: u64 = 4;
    /// The best rate is taken to be at least this, in bytes a second, so that a trickle fills no link.
    pub const MIN_RATE: u64 = 1 << 18;
}

/// How long a node's mirror waits for auditors.
pub mod mirror {
    /// Auditors have finished when they have taken nothing for this long.
    pub const QUIET_MS: u64 = 3000;
    /// In all it waits as long as the record takes at this rate, which is about that of a small server's link. So
    /// whoever downloads for ever can only postpone the mirror.
    pub const BYTES_PER_MS: u64 = 12_000;
}

/// How downloads share the link, and when one asks another peer. A pair is a least and a greatest value.
pub mod download {
    /// A blob has 256 pieces at most, and none but its last is shorter than this.
    pub const MIN_PIECE_BYTES: u64 = 16 << 10;
    /// A request is for what the link carries in a third of a round trip, within these times. The least allows for
    /// a busy node's own delays.
    pub const REQUEST_MS: (u64, u64) = (25, 200);
    /// The bytes in a request. One connection gives 70 MB/s at most over a 40 ms round trip, so a fast link
    /// needs several requests for one blob.
    pub const REQUEST_BYTES: (u64, u64) = (32 << 10, 8 << 20);
    /// The windows of the most urgent downloads, in requests. Every other has one. The first can fill the link
    /// alone.
    pub const WINDOWS: [u64; 2] = [4, 2];
    /// All windows together, in requests. What exceeds a round trip's worth stands in the link's queue.
    pub const ALL_WINDOWS: u64 = 8;
    /// In place of [`ALL_WINDOWS`] and the least of [`REQUEST_MS`] until the seal, since each step of a receipt waits in that
    /// queue too. It is a little more than a round trip's worth, or the rate could never grow.
    pub const ALL_WINDOWS_BESIDE_INTAKE: u64 = 4;
    /// See [`ALL_WINDOWS_BESIDE_INTAKE`].
    pub const LEAST_REQUEST_MS_BESIDE_INTAKE: u64 = 5;
    /// So little is asked for at once, whatever the link has carried. It takes a sixth of a second at 100 Mbit/s.
    pub const BURST_BYTES: u64 = 2 << 20;
    /// After one request that takes longer than this, the link may be thinner, and there are no more bursts.
    pub const BURST_MS: u64 = 300;
    /// The link's rate is sampled over this time.
    pub const RATE_SAMPLE_MS: u64 = 200;
    /// How many samples of the rate, and how many requests' times, are remembered.
    pub const REMEMBERED: usize = 32;
    /// A request is overdue when it has taken this many times as long as the median one.
    pub const OVERDUE_SLACK: u64 = 4;
    /// It gets this much longer still, which covers one lost packet.
    pub const OVERDUE_FLOOR_MS: u64 = 300;
    /// Before any request has been timed, one is overdue after this long.
    pub const FIRST_OVERDUE_MS: u64 = 1000;
    /// A download is starved when no piece has come for this many times as long as makes a request overdue. That
    /// leaves time for a second request, on a new connection.
    pub const STARVED_FACTOR: u64 = 2;
    /// A peer's word that it is starved holds for this long. It repeats that with every heartbeat.
    pub const STARVED_NEWS_MS: u64 = 750;
    /// A request that brings nothing for this long is dropped. On a full link TCP backs off for many
    /// seconds, and starting again would fill it further. Other peers are asked long before.
    pub const STALL_MS: u64 = 30_000;
    /// The pause before a peer that failed is asked for the same blob again. It doubles with each failure, so
    /// that a lost blob does not cause a flood of requests.
    pub const RETRY_MS: (u64, u64) = (300, 2400);
    /// Requests that are open to one peer for one blob.
    pub const REQUESTS_PER_BLOB: usize = 6;
    /// Requests that are open to one peer in all. A peer that stalls holds up no more than these.
    pub const REQUESTS_PER_PEER: usize = 16;
    /// The most blobs whose pieces a node announces with one heartbeat.
    pub const MAX_ANNOUNCED: usize = 32;
    /// How many early outputs are remembered of each server. The word can come a block before its task is due here.
    pub const EARLY_OUTPUTS_KEPT: usize = 3;
}

/// How the work is shared out by the speeds that servers state.
pub mod routes {
    /// Speeds within this factor of the usual one count as equal to it. Measurements differ that much.
    pub const SAME_SPEED: f64 = 1.45;
    /// The same, for a phase two after early work in which each server begins two batches or more. One seat is then
    /// an eighth of a server's work or less, and all wait for a server that has a seat too many.
    pub const SAME_SPEED_WITH_MANY_SEATS: f64 = 1.15;
    /// No server counts as faster than this many times the usual one, which bounds the work that a liar attracts.
    /// With nine servers and T = 3, such a server is in eight committees of nine already.
    pub const MAX_SPEED: f64 = 2.0;
    /// The speed of a server that is silent or has failed. It gets a seat only if there is nobody else.
    pub const NO_SPEED: f64 = 1e-6;
    /// How much even work at each step counts, beside even work in all.
    pub const STEP_COST: f64 = 0.25;
    /// How much it counts that no batch meets several slow servers, in each pass over the routes. As it falls,
    /// slow servers are taken in where they hold a batch up least.
    pub const CHAIN_COSTS: [f64; 8] = [4.0, 2.0, 1.2, 0.8, 0.6, 0.4, 0.2, 0.2];
}

/// When a server that is behind gives a seat to another. See `journal/handing-over-seats.md`.
pub mod handover {
    /// What it costs to make a shuffle's output. This and the next five are in proportion to the CPU that was measured.
    pub const PERMUTE: u64 = 6;
    /// What it costs to prove a shuffle.
    pub const PROVE: u64 = 6;
    /// What it costs to check one.
    pub const CHECK: u64 = 4;
    /// What a decryption share costs.
    pub const SHARE: u64 = 7;
    /// What it costs to combine shares, and to endorse the output.
    pub const COMBINE: u64 = 12;
    /// What it costs to endorse another's output.
    pub const ENDORSE: u64 = 3;
    /// A server's rate is that of about so many jobs, which are three seconds' at full size.
    pub const JOBS_FOR_RATE: u32 = 32;
    /// The heir must end sooner even with this many times the seat's work, or a shuffle's if that is more. It has a download to
    /// make, and rates are rough.
    pub const MARGIN: u64 = 3;
    /// The heir's least rate, as a share of the giver's. A server with one job at a time shows three quarters of its rate.
    pub const LEAST_RATE: f64 = 0.7;
    /// A server gives up one seat in this time, so that others' handovers are on the board before its next.
    pub const PAUSE_MS: u64 = 400;
    /// Seats move only in a track with so many batches for each server.
    pub const BATCHES_PER_SERVER: usize = 2;
}

/// When the scheduler takes a server for late.
pub mod timeout {
    /// The time that any delivery excuses, however small its batch: an honest server syncs its disk for each.
    pub const LEAST_EXCUSED_MS: u64 = 250;
    /// What a small job costs is learned from so many of each server's. That is twice as many as it runs side by side.
    pub const JOBS_FOR_PACE: u64 = 32;
    /// The least timeout. It covers a few slow blocks, however small the work.
    pub const FLOOR_MS: u64 = 1500;
    /// A server may be this many times slower than the median server. Honest machines differ that much.
    pub const SLACK: u64 = 3;
    /// Before any duty has been timed, a row gets this long: several times what one slow core needs.
    pub const UNMEASURED_MS_PER_ROW: u64 = 1;
    /// Nor does a batch then get more than this many times what the stated speeds give. They know nothing of
    /// queues, of links that have not been used, or of servers that share a host.
    pub const UNMEASURED_SLACK: u64 = 16;
    /// An offer may wait this many check timeouts, so that a second set of checkers can try to fetch it. As many checkers
    /// must be late with it.
    pub const CHECKS_PER_OFFER: u64 = 2;
    /// Timeouts run this many times slower while the node is congested, since repeated work would add to the
    /// congestion. They still run, so liars who cause congestion only postpone their own timeout.
    pub const CONGESTED_SLOWDOWN: u64 = 4;
    /// Timeouts run this many times slower when the work of more than T authors is late as well, which points
    /// to the links, or when more than T servers are nearly late. They do not stop, because liars can cause the same signs by delaying their checks.
    pub const OVERLOADED_SLOWDOWN: u64 = 16;
}

/// When the scheduler demotes a server for many small delays.
pub mod delay {
    /// A duty may take this percentage of the usual time. Time beyond that is added to its server's total
    /// delay, and time saved is taken off. Honest machines differ by half as much, and below this limit
    /// replacing a server is no quicker than waiting for it.
    pub const FREE_PERCENT: u64 = 190;
    /// A duty may take this much longer still, since blocks do not come evenly.
    pub const FREE_MS: u64 = 200;
    /// The limit on the total is the usual time of a shuffle and a check, and this much more, so that one
    /// slow block demotes nobody in a small round.
    pub const LIMIT_FLOOR_MS: u64 = 1500;
}

/// When a server works on many batches side by side.
pub mod small {
    /// With this many batches, each server has several at every step.
    pub const MIN_BATCHES: usize = 48;
    /// A batch of this many points takes one core about a tenth of a second to shuffle, and a few MiB.
    pub const MAX_POINTS: u64 = 1 << 14;
    /// The jobs of one queue that are handed to the driver at a time. They must last until the next poll.
    pub const JOBS_AT_ONCE: usize = 64;
    /// So many tracks have duties at a time, for each server. Most of a small track's time is spent waiting for blocks, so
    /// with fewer the cores would idle on slow links.
    pub const TRACKS_PER_SERVER: usize = 64;
    /// While so many tracks are under way, no server idles for the round trip of a small track's download.
    pub const TRACKS_THAT_FILL_WAITS: usize = 400;
    /// A block waits for one statement for so many tracks that are under way, unless it has waited long.
    pub const TRACKS_PER_STATEMENT: usize = 4;
    /// It never waits for more statements than this.
    pub const ENOUGH_STATEMENTS: usize = 256;
    /// How often a server that lacks nothing looks whether it has lost a blob. With few batches it looks at every poll.
    pub const LOOK_FOR_LOSSES_MS: u64 = 1000;
}

/// How the steps of a lone batch overlap.
pub mod chain {
    /// From this many points on, servers outside the committee check its shuffles. A check of fewer takes about 10 ms, which
    /// is not worth a further download of each output.
    pub const MIN_POINTS_FOR_OTHER_CHECKERS: u64 = 1 << 12;
    /// With no more inputs than this, assigning them twice takes far less time than a block.
    pub const MAX_INPUTS_FOR_A_WAITING_COIN: u32 = 100_000;
}

/// When a server repeats something.
pub mod repeat {
    /// A statement that has not reached the board is sent again after this long, since gossip can be lost.
    pub const STATEMENT_MS: u64 = 500;
    /// Deals are large enough to fill a thin link, so that pause doubles for them, up to this many times.
    pub const DEAL_DOUBLINGS: u32 = 4;
    /// A server that has lacked blobs for this long computes its own again, in case no peer has them.
    pub const LOST_BLOB_MS: u64 = 30_000;
}

/// When a server consents to a remix.
pub mod remix {
    /// It tries this long to fetch a blob. That outlasts any restart, and the largest blob on the thinnest link.
    /// Unlike the other constants here, this one bears on a promise: T faults alone must cause no remix.
    pub const PATIENCE_MS: u64 = 600_000;
    /// It names a blob to the others after asking for it for this fraction of its patience.
    pub const NAMING_DIVISOR: u64 = 10;
    /// The most tracks of which one server may have a blob pursued at a time.
    pub const MAX_NAMES: usize = 32;
    /// Those blobs' bytes together, unless there is only one. What nine servers name then takes a small server's link
    /// under a minute, of the five in which it goes first. A link of 16 Mbit/s would need all five.
    pub const MAX_NAMED_BYTES: u64 = 64 << 20;
    /// A named blob goes ahead of all other downloads after this fraction.
    pub const URGENT_DIVISOR: u64 = 2;
    /// Its own lost work is computed again after this fraction at the latest, so that this comes before a remix.
    pub const REDO_DIVISOR: u64 = 4;
    /// How often it repeats the name and its consents.
    pub const APPEAL_MS: u64 = 500;
    /// A peer's word holds for this long, so that a few may be lost or delayed.
    pub const APPEAL_NEWS_MS: u64 = 10_000;
}
