//! The register, the manifest, the roll and everybody's secrets.

use std::sync::Arc;

use parmix_crypto::{Digest, RoundSecret, sign::SigningKey};
use parmix_protocol::{
    Roll, Round,
    ballot::{Comments, Form, Kind, Question},
    chain::Block,
    constituency::Constituency,
    manifest::{Issuing, Manifest, NodeInfo, Times, VERSION},
    register::{Act, Register, RegisterFile, RegisterState, Seats, propose_round},
};

use crate::{
    random::Dice,
    scenario::{CLOSE_MS, CUTOFF_MS, OPEN_MS, Region, Scenario, TOLERANCE_MS},
};

/// The time of day at which a run starts.
pub const EPOCH_MS: u64 = 1_800_000_000_000;
/// Members beyond the scenario's, for those who are late or cheat.
pub const SPARE_MEMBERS: u32 = 8;
pub const ISSUER_SEED: [u8; 32] = [1; 32];
const ORGANISER_SEED: [u8; 32] = [2; 32];

pub struct Setup {
    /// The register once it has approved the round. A run begins there.
    pub founded: RegisterState,
    pub round: Arc<Round>,
    pub roll: Arc<Roll>,
    pub node_seeds: Vec<[u8; 32]>,
    pub secrets: Vec<[u8; 32]>,
    pub members: Vec<SigningKey>,
}

impl Setup {
    pub fn new(scenario: &Scenario, dice: &mut Dice) -> Self {
        let node_seeds: Vec<_> = (0..scenario.nodes()).map(|_| dice.bytes()).collect();
        let secrets: Vec<_> = (0..scenario.servers).map(|_| dice.bytes()).collect();
        let members = 0..scenario.members
            + SPARE_MEMBERS
            + scenario.closing_members
            + scenario.changed_members
            + scenario.pages.count;
        let members: Vec<_> = members.map(|_| SigningKey::from_seed(&dice.bytes())).collect();
        let roll: Vec<u8> = members.iter().flat_map(|member| member.public().0).collect();
        let node = |index: usize| NodeInfo {
            name: format!("node {index}"),
            key: SigningKey::from_seed(&node_seeds[index]).public(),
            box_key: secrets.get(index).map(|&secret| RoundSecret::from_bytes(secret).box_key()),
            board: format!("node{index}:1"),
            blobs: format!("node{index}:2"),
            url: format!("http://node{index}"),
        };
        let question =
            (scenario.comments == Comments::Apart).then(|| Question::new("", [""; 3], Kind::One));
        let mut manifest = Manifest {
            version: VERSION,
            register: None,
            line: None,
            series: None,
            follows: None,
            withdrawals: None,
            chair: None,
            electors: None,
            proxies: None,
            languages: vec![],
            title: "A simulated round".into(),
            description: None,
            help: None,
            nonce: Digest(dice.bytes()),
            tolerate: scenario.tolerate as u16,
            servers: (0..scenario.servers).map(node).collect(),
            witnesses: (scenario.servers..scenario.nodes()).map(node).collect(),
            form: Form {
                questions: Vec::from_iter(question),
                comment_bytes: 16,
                comments: scenario.comments,
                constituencies: constituencies(scenario, members.len() as u32),
                by_constituency: scenario.by_constituency,
                weighting: None,
            },
            members: members.len() as u32,
            roll: Digest::of(&roll),
            issuing: Issuing {
                late_members: scenario.changed_members,
                reissues: scenario.changed_members,
                ..Issuing::fixed(SigningKey::from_seed(&ISSUER_SEED).public())
            },
            times: Times {
                deal_by_ms: EPOCH_MS + OPEN_MS / 3,
                open_ms: EPOCH_MS + OPEN_MS,
                early_seal_ms: scenario.early_seal_ms.map_or(0, |ms| EPOCH_MS + ms),
                close_ms: EPOCH_MS + CLOSE_MS,
                cutoff_ms: EPOCH_MS + CUTOFF_MS,
                tolerance_ms: TOLERANCE_MS,
                latest_cutoff_ms: EPOCH_MS + scenario.latest_cutoff_ms,
                auto_extend_ms: scenario.auto_extend_ms,
                reveal_ms: scenario.embargo_ms.map_or(0, |ms| EPOCH_MS + CUTOFF_MS + ms),
            },
            assumed_known: 0,
            min_inputs: scenario.min_inputs,
            batches: scenario.batches,
            batch_rows: 0,
            one_batch_rows: 0,
            min_cell: 1,
            strict_secrecy: scenario.strict_secrecy,
        };
        let register = Arc::new(register_of(&manifest));
        let box_keys = Vec::from_iter(manifest.servers.iter().map(|server| server.box_key));
        manifest.register = Some(register.id());
        manifest.servers = register.servers_for(manifest.nonce, &box_keys);
        manifest.witnesses = register.witnesses_for(manifest.nonce);
        let round = Arc::new(Round::new(manifest).unwrap());
        Self {
            founded: approved(register, &round, &node_seeds),
            roll: Arc::new(Roll::new(&round, roll).unwrap()),
            round,
            node_seeds,
            secrets,
            members,
        }
    }
}

fn register_of(manifest: &Manifest) -> Register {
    let keyless = |nodes: &[NodeInfo]| {
        nodes.iter().map(|node| NodeInfo { box_key: None, ..node.clone() }).collect()
    };
    let seats =
        |part: &Constituency| Seats { members: part.members, late_members: part.late_members };
    let file = RegisterFile {
        version: VERSION,
        name: "A simulated register".into(),
        nonce: manifest.nonce,
        tolerate: manifest.tolerate,
        servers: keyless(&manifest.servers),
        witnesses: keyless(&manifest.witnesses),
        members: manifest.members,
        roll: manifest.roll,
        issuing: manifest.issuing.clone(),
        constituencies: manifest.form.constituencies.iter().map(seats).collect(),
        organiser: SigningKey::from_seed(&ORGANISER_SEED).public(),
        begin_by_ms: manifest.times.deal_by_ms,
        ends_ms: manifest.times.latest_cutoff_ms,
        previous: None,
    };
    Register::new(file).unwrap()
}

fn approved(register: Arc<Register>, round: &Round, node_seeds: &[[u8; 32]]) -> RegisterState {
    let mut acts = propose_round(round, register.id(), &SigningKey::from_seed(&ORGANISER_SEED));
    for (server, seed) in register.servers().zip(node_seeds) {
        acts.push(
            Act::Approve { id: round.id().0, server }
                .sign(register.id(), &SigningKey::from_seed(seed)),
        );
    }
    let (mut state, entries) =
        (RegisterState::new(register), acts.iter().map(|act| act.to_entry()).collect());
    state.apply(&Block::new(1, state.tip(), EPOCH_MS, entries)).unwrap();
    state
}

/// The scenario's constituencies, and one for the rest of the `members`. The first and the last share the late slots.
fn constituencies(scenario: &Scenario, members: u32) -> Vec<Constituency> {
    let constituency = |region: &Region| Constituency {
        name: "".into(),
        members: region.members,
        late_members: 0,
        assumed_known: 0,
        min_inputs: region.min_inputs,
        questions: vec![Question::new("", [""; 3], Kind::One)],
    };
    let mut all = Vec::from_iter(scenario.regions.iter().map(constituency));
    let rest =
        Region { members: members - all.iter().map(|it| it.members).sum::<u32>(), min_inputs: 1 };
    if let Some(first) = all.first_mut() {
        first.late_members = scenario.changed_members / 2;
        all.push(Constituency {
            late_members: scenario.changed_members.div_ceil(2),
            ..constituency(&rest)
        });
    }
    all
}
