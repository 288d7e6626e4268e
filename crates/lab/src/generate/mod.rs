//! Seeded workloads that look like a real vote.

mod scenario;
mod traffic;
mod votes;

use std::path::Path;

use anyhow::{Result, ensure};
use clap::Parser;
use parmix_protocol::ballot::Comments;
pub use scenario::Scenario;
use traffic::Traffic;

use crate::workload::{self, Clients, Constituency, FaultLine, Question, Round, Wording, Workload};

/// What a generated workload looks like. The same shape always gives the same files.
#[derive(Clone, Debug, Parser)]
pub struct Shape {
    /// How many members submit within the window
    #[arg(long, short = 'n', default_value_t = 2000, default_value_if("meeting", "true", "15000"))]
    pub submissions: u32,
    /// The size of the roll [default: a quarter more than submit]
    #[arg(long)]
    pub members: Option<u32>,
    /// Seconds from open to close
    #[arg(long, default_value_t = 10.0, default_value_if("meeting", "true", "20"))]
    pub window_s: f64,
    /// Seconds from the close to the cutoff
    #[arg(long, default_value_t = workload::default_closing_s(), default_value_if("meeting", "true", "5"))]
    pub closing_s: f64,
    /// The most by which servers may extend the cutoff by themselves, in seconds
    #[arg(long, default_value_t = 0.0, default_value_if("meeting", "true", "120"))]
    pub auto_extend_s: f64,
    /// Spread submissions evenly, with no opening rush and no closing surge
    #[arg(long)]
    pub steady: bool,
    /// A live vote on one motion: by default, 15,000 browsers behind one address in 20 s, 3,300 of them in the last
    #[arg(long, conflicts_with_all = ["steady", "idle_s", "messages"])]
    pub meeting: bool,
    /// End as a long vote does: ballots come evenly, then none for so many seconds, and then the last 5.7%
    #[arg(long, conflicts_with = "steady")]
    pub idle_s: Option<f64>,
    /// How long those last ballots take, as their rate rises to the close
    #[arg(long, default_value_t = 15.0, requires = "idle_s")]
    pub surge_s: f64,
    /// Divide the roll into so many districts that vote in turn, as their letters arrive. A rush or surge comes from all
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub waves: u32,
    /// First ballots stop this many milliseconds before the close
    #[arg(long, default_value_t = 500, default_value_if("meeting", "true", "0"))]
    pub last_ms: u64,
    /// Mix servers, M
    #[arg(long, default_value_t = 9)]
    pub servers: u16,
    /// Make server 0 the busiest, server 1 the next, and so on [default: the seed chooses]
    #[arg(long)]
    pub busiest_first: bool,
    /// Dishonest servers tolerated, T
    #[arg(long, default_value_t = 3)]
    pub tolerate: u16,
    /// Board-only nodes [default: as many as bring the board to 3T+2, if the witness rule allows]
    #[arg(long)]
    pub witnesses: Option<u16>,
    /// Decrypt only once more than (M+T)/2 servers have confirmed the mix
    #[arg(long)]
    pub strict_secrecy: bool,
    /// Batches [default: the system chooses]
    #[arg(long)]
    pub batches: Option<u16>,
    /// How long before the close the early seal comes; 0 for none. By default the system chooses.
    #[arg(long)]
    pub early_seal_s: Option<f64>,
    /// The longest comment
    #[arg(long, default_value_t = 140, default_value_if("meeting", "true", "0"))]
    pub comment_bytes: u16,
    /// Mix the comments apart from the answers
    #[arg(long, conflicts_with = "messages")]
    pub apart: bool,
    /// Make every comment as long as the limit
    #[arg(long)]
    pub full_comments: bool,
    /// Ask no questions: an anonymous message board
    #[arg(long, conflicts_with = "ranked")]
    pub messages: bool,
    /// Ask for one of so many lists, in place of the usual questions
    #[arg(long, value_name = "COUNT", conflicts_with = "messages", value_parser = clap::value_parser!(u16).range(2..))]
    pub lists: Option<u16>,
    /// Add a ranked question
    #[arg(long)]
    pub ranked: bool,
    /// Divide the roll into constituencies, each with a question of its own. The k-th is 1/k as large as the first
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub constituencies: u16,
    /// Give the common questions' results for each constituency
    #[arg(long, requires = "constituencies")]
    pub by_constituency: bool,
    /// A constituency with fewer inputs is pooled with others
    #[arg(long, default_value_t = 1, value_name = "INPUTS")]
    pub min_inputs_each: u32,
    /// The share of inputs that the attacker knows
    #[arg(long, default_value_t = 0.4)]
    pub known: f64,
    /// Send no retries, second ballots, garbage, late or bad requests
    #[arg(long)]
    pub tidy: bool,
    /// Make each request a member's browser, with TLS connections and an address of its own
    #[arg(long, default_value_if("meeting", "true", "true"))]
    pub browsers: bool,
    /// The round trip between a browser and each server
    #[arg(long, default_value_t = workload::default_round_trip_ms())]
    pub round_trip_ms: f64,
    /// Of the packets between browsers and servers, each way
    #[arg(long, default_value_t = 0.0)]
    pub loss_percent: f64,
    /// Some of the browsers share this many addresses; 0 for none
    #[arg(long, default_value_t = workload::default_shared_addresses(), default_value_if("meeting", "true", "1"))]
    pub shared_addresses: u32,
    /// Put nginx in front of each server, with this many workers
    #[arg(long, default_value_t = 0, requires = "browsers")]
    pub front_workers: u8,
    /// Play the workload so many times, as a series on one register
    #[arg(long, default_value_t = 1)]
    pub repeat: u32,
    /// The share of the browsers that use those addresses; 1 for a hall
    #[arg(long, default_value_t = workload::default_shared_share(), default_value_if("meeting", "true", "1"))]
    pub shared_share: f64,
    /// The share of the browsers at the review that vanish there. They are extra
    #[arg(long, default_value_t = 0.0)]
    pub abandoned_share: f64,
    /// The browsers' page was built for an earlier vote, and so lacks this one's manifest and key
    #[arg(long)]
    pub later_vote: bool,
    /// How long before it casts its ballot a browser opens the link
    #[arg(long, default_value_t = workload::default_think_s(), default_value_if("meeting", "true", "10"))]
    pub think_s: f64,
    /// The round trip between nodes, and to the auditor
    #[arg(long, default_value_t = 0.0)]
    pub node_round_trip_ms: f64,
    /// Hold each server to so many cores of its own, as in 4,2,1,1 [default: all share every core]
    #[arg(long, value_delimiter = ',', value_name = "CORES")]
    pub server_cores: Vec<usize>,
    /// Faults to play; may be repeated
    #[arg(long = "faults", value_name = "SCENARIO")]
    pub scenarios: Vec<Scenario>,
    /// Seconds after the cutoff at which the rehearsal stops waiting for an outcome
    #[arg(long, default_value_t = 7200.0)]
    pub give_up_s: f64,
    /// Another seed gives another workload of the same shape
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Texts for people to read. With them, no comment tries to attack a page.
    #[arg(skip)]
    pub wording: Option<Wording>,
}

impl Default for Shape {
    fn default() -> Self {
        Self::parse_from(["shape"])
    }
}

impl Shape {
    /// Writes the workload into `dir`.
    pub fn write(&self, dir: &Path) -> Result<Workload> {
        self.write_with(dir, Vec::new())
    }

    /// Writes the workload into `dir`, with `faults` beside those of its scenarios.
    pub fn write_with(&self, dir: &Path, mut faults: Vec<FaultLine>) -> Result<Workload> {
        let round = self.round();
        ensure!(self.servers > 0, "a round needs at least one server");
        ensure!((0.0..=1.0).contains(&self.known), "--known is a share, from 0 to 1");
        ensure!(round.members >= self.submissions, "--members must be at least --submissions");
        ensure!(round.members > 0, "the roll needs at least one member");
        if let Some(idle_s) = self.idle_s {
            let fits =
                idle_s >= 0.0 && self.surge_s >= 0.0 && idle_s + self.surge_s < self.window_s;
            ensure!(
                fits,
                "--idle-s and --surge-s must leave some of --window-s for the other ballots"
            );
        }
        let traffic = Traffic::new(self, &round);
        faults.extend(self.scenarios.iter().flat_map(|s| s.faults(&round, traffic.busiest())));
        Workload::create(dir, &round, traffic, &faults)
    }

    fn divide(&self, members: u32) -> Vec<Constituency> {
        let all_shares: f64 = (1..=self.constituencies).map(|rank| 1.0 / f64::from(rank)).sum();
        let (mut constituencies, mut left) = (Vec::new(), members);
        // The smallest come first here, so that the largest takes what rounding leaves.
        for rank in (1..=self.constituencies).rev() {
            let share = (f64::from(members) / f64::from(rank) / all_shares) as u32;
            let members = if rank == 1 { left } else { share };
            left -= members;
            constituencies.push(Constituency {
                members,
                assumed_known: 0,
                min_inputs: self.min_inputs_each,
                questions: vec![Question {
                    options: 4 + rank % 5,
                    max: 1 + rank % 2,
                    ranked: false,
                }],
            });
        }
        constituencies.reverse();
        constituencies
    }

    fn round(&self) -> Round {
        let mut questions = Vec::new();
        if !self.messages {
            questions.push(Question { options: self.lists.unwrap_or(3), max: 1, ranked: false });
        }
        if !self.messages && !self.meeting && self.lists.is_none() {
            questions.push(Question { options: 12, max: 4, ranked: false });
        }
        if self.ranked {
            questions.push(Question { options: 5, max: 5, ranked: true });
        }
        let members =
            self.members.unwrap_or(self.submissions.saturating_add(self.submissions / 4 + 8));
        Round {
            members,
            constituencies: self.divide(members),
            by_constituency: self.by_constituency,
            weighting: None,
            electors: None,
            proxies: None,
            chair_spares_s: 0,
            window_s: self.window_s,
            closing_s: self.closing_s,
            servers: self.servers,
            tolerate: self.tolerate,
            comment_bytes: self.comment_bytes,
            comments: if self.apart { Comments::Apart } else { Comments::Together },
            questions,
            witnesses: self.witnesses,
            batches: self.batches,
            early_seal_s: self.early_seal_s,
            assumed_known: 0,
            min_inputs: 1,
            strict_secrecy: self.strict_secrecy,
            auto_extend_s: self.auto_extend_s,
            reveal_s: 0.0,
            give_up_s: self.give_up_s,
            clients: if self.browsers { Clients::Browsers } else { Clients::Library },
            round_trip_ms: self.round_trip_ms,
            loss_percent: self.loss_percent,
            shared_addresses: self.shared_addresses,
            front_workers: self.front_workers,
            shared_share: self.shared_share,
            abandoned_share: self.abandoned_share,
            later_vote: self.later_vote,
            repeat: self.repeat,
            think_s: self.think_s,
            node_round_trip_ms: self.node_round_trip_ms,
            server_cores: self.server_cores.clone(),
            wording: self.wording.clone(),
        }
    }
}
