//! The manifest of a played round, and the keys of everyone in it.

use std::sync::Arc;

use bytes::Bytes;
use parmix_crypto::{Digest, MemberId, RoundSecret, ServerId, sign::SigningKey};
use parmix_protocol::{
    Action, Change, Consent, Extension, IssuerId, Loss, Remix, RemixConsent, Roll, Round,
    ServerSignature, Signed, SignedChange, Stamp, Statement, Stub,
    ballot::{Ballot, Comments, Form, Kind, Question},
    chain::{self, Block, Certificate, Finality, Header, NodeId},
    constituency::Constituency,
    manifest::{IssuerInfo, Issuing, Manifest, NodeInfo, Times, VERSION},
    outcome::{Base, Comparison, Decides, Fraction, Motion, Rule, Turnout},
    register::{Register, Series},
    text::Text,
};
use rayon::prelude::*;

use crate::home::{self, Home, TIMES};

/// The settings of a played round.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields are the manifest's")]
pub struct Plan {
    pub title: &'static str,
    pub home: Home,
    pub servers: u16,
    pub witnesses: u16,
    pub tolerate: u16,
    /// The members who submit. The roll has three more. Two may be added.
    pub inputs: u32,
    pub issuers: u8,
    pub batches: u16,
    pub batch_rows: u32,
    pub one_batch_rows: u32,
    pub min_cell: u32,
    /// With an early seal, how many of the inputs come before it.
    pub early_inputs: Option<u32>,
    pub assumed_known: u32,
    pub min_inputs: u32,
    pub strict_secrecy: bool,
    pub auto_extend_ms: u64,
    pub reveal_ms: u64,
    pub reissues: u32,
    /// The late slots. With constituencies, theirs must add up to this.
    pub late_members: u32,
    pub paper: u32,
    /// The rules of the three questions.
    pub rules: [Option<Ruling>; 3],
    pub local_rule: Option<Ruling>,
    /// Whether the form has questions, or only a comment.
    pub questions: bool,
    /// The protocol version.
    pub version: u32,
    /// Whether the manifest has two languages, descriptions and a help contact.
    pub translated: bool,
    pub comment_bytes: u16,
    pub comments: Comments,
    pub constituencies: &'static [Region],
    pub by_constituency: bool,
    /// A last change to the form, such as a weighting.
    pub amend: fn(&mut Form),
}

/// A constituency of a played round.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields are the manifest's")]
pub struct Region {
    pub members: u32,
    pub late_members: u32,
    pub assumed_known: u32,
    pub min_inputs: u32,
    /// The options of its one local question, of which a member may choose any; or 0 if it has none.
    pub options: u16,
}

/// What a question decides, and its least turnout.
type Ruling = (Decides, Option<Turnout>);

fn rule_of((decides, least_turnout): Ruling) -> Rule {
    Rule::new(decides, least_turnout)
}

impl Plan {
    /// Seven servers and a witness, T = 2, and eleven inputs in three batches.
    pub const SMALL: Self = Self {
        title: "A \"small\" round\tà la carte",
        home: Home::Alone,
        servers: 7,
        witnesses: 1,
        tolerate: 2,
        inputs: 11,
        issuers: 1,
        batches: 3,
        batch_rows: 0,
        one_batch_rows: 0,
        min_cell: 1,
        early_inputs: None,
        assumed_known: 2,
        min_inputs: 3,
        strict_secrecy: false,
        auto_extend_ms: 0,
        reveal_ms: 0,
        reissues: 3,
        late_members: 2,
        paper: 0,
        rules: [None; 3],
        local_rule: None,
        questions: true,
        version: VERSION,
        translated: false,
        comment_bytes: 140,
        comments: Comments::Together,
        constituencies: &[],
        by_constituency: false,
        amend: |_| (),
    };

    /// Four constituencies with 8, 2, 3 and 4 inputs, and results for each. The second is short, and is pooled with the
    /// first. The local question of the last takes two points. The late slots are 20 in the first, and 21 in the second.
    ///
    /// | track | answers 0 and 1 | answers 2 | answers 3 | local 0 | local 3 | comments |
    /// |---|---|---|---|---|---|---|
    /// | batches | 0, 1 | 2 | 3 | 4, 5 | 6 | 7 to 9 |
    pub const REGIONS: Self = Self {
        servers: 4,
        tolerate: 1,
        inputs: 17,
        comment_bytes: 20,
        constituencies: &[
            Region { members: 8, late_members: 1, assumed_known: 1, min_inputs: 3, options: 4 },
            Region { members: 2, late_members: 1, assumed_known: 0, min_inputs: 3, options: 4 },
            Region { members: 3, late_members: 0, assumed_known: 0, min_inputs: 2, options: 0 },
            Region { members: 7, late_members: 0, assumed_known: 1, min_inputs: 3, options: 240 },
        ],
        by_constituency: true,
        ..Self::APART
    };

    /// The same, with comments apart.
    pub const APART: Self = Self { comments: Comments::Apart, ..Self::SMALL };

    /// The time of the early seal, in a round that has one.
    pub const EARLY_SEAL_MS: u64 = TIMES.close_ms - 20_000;

    /// Four servers, T = 1, and 46 inputs, of which 41 come before an early seal that is kept.
    ///
    /// | | early | late | phase two |
    /// |---|---|---|---|
    /// | answers | 0, 1 | 4, 5 | 8, 9 |
    /// | comments | 2, 3 | 6, 7 | 10, 11 |
    pub const EARLY: Self = Self {
        servers: 4,
        tolerate: 1,
        inputs: 46,
        early_inputs: Some(41),
        batches: 2,
        comment_bytes: 20,
        ..Self::APART
    };

    /// The same with so many late inputs that the early work is dropped. The tracks then have batches 4, 5 and 6, 7.
    pub const EARLY_DROPPED: Self = Self { inputs: 80, ..Self::EARLY };

    /// Three servers, and a ballot so wide that a deal takes two entries.
    pub const WIDE: Self = Self { servers: 3, tolerate: 1, comment_bytes: 1000, ..Self::SMALL };

    /// As [`Plan::SMALL`], with two issuers.
    pub const TWO_ISSUERS: Self = Self { issuers: 2, ..Self::SMALL };

    /// Two issuers, who may each mark two members for paper.
    pub const PAPER: Self = Self { paper: 2, ..Self::TWO_ISSUERS };

    /// As [`Plan::SMALL`], with an embargo that ends before the latest cutoff.
    pub const EMBARGOED: Self = Self { reveal_ms: TIMES.cutoff_ms + 50_000, ..Self::SMALL };

    /// As [`Plan::REGIONS`], with paper and a rule for every question. A local one needs three quarters of its members.
    pub const MEETING: Self = {
        const fn rule(decides: Decides, least_turnout: Option<Turnout>) -> Option<Ruling> {
            Some((decides, least_turnout))
        }
        let half = Fraction { numerator: 1, denominator: 2 };
        let motion = Motion::new(Comparison::MoreThan, half, Base::Votes);
        let quorum = Turnout::Share(Fraction { numerator: 3, denominator: 4 });
        let rules = [
            rule(Decides::Motion(motion), None),
            rule(Decides::Seats(3), None),
            rule(Decides::Seats(2), None),
        ];
        Self { paper: 2, rules, local_rule: rule(Decides::Seats(2), Some(quorum)), ..Self::REGIONS }
    };

    /// The default board: nine servers and two witnesses, T = 3.
    pub const fn nine(inputs: u32) -> Self {
        let small = Self { assumed_known: 0, min_inputs: 1, inputs, ..Self::SMALL };
        Self { servers: 9, witnesses: 2, tolerate: 3, batches: 9, ..small }
    }

    pub(crate) fn form(&self) -> Form {
        let question = |title: &str, options: u16, kind| {
            Question::new(title, (0..options).map(|option| format!("Option {option}")), kind)
        };
        let mut questions = vec![
            question("Choose one", 3, Kind::One),
            question("Choose up to four", 12, Kind::UpTo { max: 4 }),
            question("Rank three", 5, Kind::Ranked { max: 3 }),
        ];
        for (question, rule) in questions.iter_mut().zip(self.rules) {
            question.rule = rule.map(rule_of);
        }
        questions.retain(|_| self.questions);
        let constituency = |(number, region): (u32, &Region)| {
            let local = question("Choose any", region.options, Kind::UpTo { max: region.options });
            let local = Question { rule: self.local_rule.map(rule_of), ..local };
            Constituency {
                name: format!("Region {number}").into(),
                members: region.members,
                late_members: region.late_members,
                assumed_known: region.assumed_known,
                min_inputs: region.min_inputs,
                questions: if region.options > 0 { vec![local] } else { vec![] },
            }
        };
        let mut form = Form {
            questions,
            comment_bytes: self.comment_bytes,
            comments: self.comments,
            constituencies: (0..).zip(self.constituencies).map(constituency).collect(),
            by_constituency: self.by_constituency,
            weighting: None,
        };
        (self.amend)(&mut form);
        form
    }

    /// What a member votes, but for local questions. Member 4 spoils their ballot, and member 5 leaves it blank.
    pub fn ballot(&self, MemberId(member): MemberId) -> Option<Ballot> {
        let n = (member % 60) as u16;
        let mut ballot = Ballot {
            choices: vec![vec![n % 3], vec![n % 4, 4 + n % 5, 11], vec![n % 5, (n + 2) % 5]],
            comment: format!("№\0{member}"),
            local: vec![],
        };
        if member == 5 {
            ballot = Ballot { choices: vec![vec![]; 3], comment: String::new(), local: vec![] };
        }
        ballot.choices.retain(|_| self.questions);
        (member != 4).then_some(ballot)
    }
}

/// The main language is not the first in the alphabet, and some texts stay the same in both.
fn translate(manifest: &mut Manifest) {
    let both = |french: &str, english: &str| {
        Text::Translated([("fr".into(), french.into()), ("en-GB".into(), english.into())].into())
    };
    manifest.languages = vec!["fr".into(), "en-GB".into()];
    manifest.title = both("Un scrutin", "A vote");
    manifest.description = Some(both("Lisez ceci.\n\nhttps://example.org/fr", "Read this."));
    manifest.help = Some("help@example.org".into());
    for question in &mut manifest.form.questions {
        question.description = Some("One line,\nand another.".into());
        question.options[0].title = both("Oui", "Yes");
        question.options[1].description = Some(both("La seconde", "The second"));
    }
}

/// Everyone in a round. Their keys are the same in every round, so only its id tells two apart.
pub struct Parties {
    /// The settings.
    pub plan: Plan,
    /// The checked manifest.
    pub round: Arc<Round>,
    /// The members' public keys.
    pub roll: Roll,
    /// The round's register, if it has one.
    pub register: Option<Arc<Register>>,
    /// Its series, if it has one.
    pub series: Option<Arc<Series>>,
}

impl Parties {
    /// Makes the roll and the manifest.
    pub fn new(plan: Plan) -> Self {
        Self::edited(plan, |_| ())
    }

    /// The same, with a last change to the manifest, which its register and its series do not follow.
    pub fn edited(plan: Plan, edit: impl FnOnce(&mut Manifest)) -> Self {
        let members = plan.inputs + 3;
        let keys = (0..plan.issuers).into_par_iter().flat_map(|issuer| {
            (0..members)
                .into_par_iter()
                .map(move |m| Self::half_key(MemberId(m), issuer, 0).public().0)
        });
        let issuer = |issuer| IssuerInfo {
            name: format!("Issuer {issuer}"),
            key: Self::issuer_key(issuer).public(),
        };
        let roll = keys.collect::<Vec<_>>().into_flattened();
        let node = |node: u16| NodeInfo {
            name: format!("Body {node}"),
            key: Self::node_key(NodeId(node)).public(),
            box_key: (node < plan.servers).then(|| Self::secret(ServerId(node)).box_key()),
            board: format!("node{node}.example:7000"),
            blobs: format!("node{node}.example:7001"),
            url: format!("https://node{node}.example"),
        };
        let mut manifest = Manifest {
            version: plan.version,
            register: None,
            line: None,
            series: None,
            follows: None,
            withdrawals: None,
            chair: None,
            electors: None,
            proxies: None,
            languages: vec![],
            title: plan.title.into(),
            description: None,
            help: None,
            nonce: Digest::of(plan.title.as_bytes()),
            tolerate: plan.tolerate,
            servers: (0..plan.servers).map(node).collect(),
            witnesses: (plan.servers..plan.servers + plan.witnesses).map(node).collect(),
            form: plan.form(),
            members,
            roll: Digest::of(&roll),
            issuing: Issuing {
                issuers: (0..plan.issuers).map(issuer).collect(),
                late_members: plan.late_members,
                reissues: plan.reissues,
                paper: plan.paper,
            },
            times: Times {
                close_ms: if plan.version == 3 { 0 } else { TIMES.close_ms },
                early_seal_ms: plan.early_inputs.map_or(0, |_| Plan::EARLY_SEAL_MS),
                auto_extend_ms: plan.auto_extend_ms,
                reveal_ms: plan.reveal_ms,
                ..TIMES
            },
            assumed_known: plan.assumed_known,
            min_inputs: plan.min_inputs,
            batches: plan.batches,
            batch_rows: plan.batch_rows,
            one_batch_rows: plan.one_batch_rows,
            min_cell: plan.min_cell,
            strict_secrecy: plan.strict_secrecy,
        };
        if plan.translated {
            translate(&mut manifest);
        }
        let register =
            (plan.home != Home::Alone).then(|| home::put_on_register(&mut manifest, plan.home));
        let called_on = register.as_ref().filter(|_| plan.home == Home::Series);
        let series = called_on.map(|register| home::put_in_series(register, &mut manifest));
        edit(&mut manifest);
        let round = Arc::new(Round::new(manifest).unwrap());
        Self { plan, roll: Roll::new(&round, roll).unwrap(), round, register, series }
    }

    /// [`Plan::ballot`], with an answer to any local question.
    pub fn ballot(&self, member: MemberId) -> Option<Ballot> {
        let mut ballot = self.plan.ballot(member)?;
        let constituency = self.round.constituencies().of(member).unwrap_or_default();
        for question in self.round.manifest().form.local_questions(constituency) {
            ballot.local.push(vec![(member.0 % 3) as u16, question.options.len() as u16 - 1]);
        }
        Some(ballot)
    }

    /// The seed of a party's `number`th secret of some kind.
    pub fn seed(kind: &str, number: u32) -> [u8; 32] {
        home::seed(kind, number)
    }

    /// A member's credential.
    pub fn member_key(member: MemberId) -> SigningKey {
        Self::half_key(member, 0, 0)
    }

    /// The key that an issuer gives a member at a version.
    pub fn half_key(member: MemberId, issuer: u8, version: u8) -> SigningKey {
        let kind = if (issuer, version) == (0, 0) {
            "member".into()
        } else {
            format!("member {issuer} {version}")
        };
        SigningKey::from_seed(&Self::seed(&kind, member.0))
    }

    /// The key that signs an issuer's changes.
    pub fn issuer_key(issuer: u8) -> SigningKey {
        SigningKey::from_seed(&Self::seed("issuer", issuer.into()))
    }

    /// The entry that gives a half at `version` its next key, valid or not.
    pub fn issue(&self, member: u32, issuer: u8, version: u8) -> Bytes {
        let key = Self::half_key(MemberId(member), issuer, version + 1).public();
        let manifest = self.round.manifest();
        if manifest.version >= 4 && member >= manifest.members && version == 0 {
            return self.add(member, issuer, member, 0);
        }
        self.change(member, issuer, version, Action::Issue(key), issuer)
    }

    /// The entry that gives a late slot to a `person`, valid or not.
    pub fn add(&self, member: u32, issuer: u8, person: u32, earlier: u32) -> Bytes {
        let key = Self::half_key(MemberId(member), issuer, 1).public();
        let action = Action::Add { key, pseudonym: u128::from(person).to_le_bytes(), earlier };
        self.change(member, issuer, 0, action, issuer)
    }

    /// The entry that moves a `person` from a half at `version` to a late slot, valid or not.
    pub fn move_to(
        &self,
        (member, version): (u32, u8),
        to: u32,
        issuer: u8,
        person: u32,
        earlier: u32,
    ) -> Bytes {
        let (to, pseudonym) = (MemberId(to), u128::from(person).to_le_bytes());
        let key = Self::half_key(to, issuer, 1).public();
        self.change(member, issuer, version, Action::Move { key, pseudonym, earlier, to }, issuer)
    }

    /// The entry that gives a late slot to a `person` whose last was `from`, valid or not.
    pub fn return_to(&self, from: u32, to: u32, issuer: u8, person: u32, earlier: u32) -> Bytes {
        let (from, pseudonym) = (MemberId(from), u128::from(person).to_le_bytes());
        let key = Self::half_key(MemberId(to), issuer, 1).public();
        self.change(to, issuer, 0, Action::Return { key, pseudonym, earlier, from }, issuer)
    }

    /// The entry that revokes a half at `version`, valid or not.
    pub fn revoke(&self, member: u32, issuer: u8, version: u8) -> Bytes {
        self.change(member, issuer, version, Action::Revoke, issuer)
    }

    /// The entry that marks a member as voting on paper, valid or not.
    pub fn mark(&self, member: u32, issuer: u8, version: u8) -> Bytes {
        let stub = Stub { desk: *b"the desk in the hall\0\0\0\0", number: member };
        self.change(member, issuer, version, Action::Mark(stub), issuer)
    }

    /// Any change in `issuer`'s name, signed by the issuer `signer`.
    pub fn change(
        &self,
        member: u32,
        issuer: u8,
        version: u8,
        action: Action,
        signer: u8,
    ) -> Bytes {
        let is_stamped = self.round.manifest().version >= 4 && !action.is_mark();
        let request = Digest::of(&borsh::to_vec(&(member, version, action)).unwrap()).0;
        let stamp =
            is_stamped.then_some(Stamp { stage: 0, request: *request.first_chunk().unwrap() });
        let change =
            Change { stamp, member: MemberId(member), issuer: IssuerId(issuer), version, action };
        self.sign_change(change, signer)
    }

    /// The same change, valid or not, signed again for this `request`.
    pub fn stamped(&self, entry: &[u8], request: u8) -> Bytes {
        self.restamped(entry, Some(Stamp { stage: 0, request: [request; 16] }))
    }

    /// The same with any stamp, or none.
    pub fn restamped(&self, entry: &[u8], stamp: Option<Stamp>) -> Bytes {
        let change = Change { stamp, ..SignedChange::parse(entry).unwrap().body };
        self.sign_change(change, change.issuer.0)
    }

    fn sign_change(&self, change: Change, signer: u8) -> Bytes {
        let line = self.round.line().filter(|_| change.stamp.is_some());
        change
            .sign(line.map_or(self.round.id(), |line| line.as_round()), &Self::issuer_key(signer))
            .to_entry()
    }

    /// A node's signing key.
    pub fn node_key(node: NodeId) -> SigningKey {
        SigningKey::from_seed(&Self::seed("node", node.0.into()))
    }

    /// A server's round secret.
    pub fn secret(server: ServerId) -> RoundSecret {
        RoundSecret::from_bytes(Self::seed("secret", server.0.into()))
    }

    /// A statement as a signed entry.
    pub fn sign(&self, server: ServerId, statement: Statement) -> Bytes {
        Signed::new(self.round.id(), server, &Self::node_key(server.into()), statement).to_entry()
    }

    /// A server's consent to a later cutoff.
    pub fn consent(&self, server: u16, cutoff_ms: u64) -> Signed<Consent> {
        let key = Self::node_key(NodeId(server));
        Signed::new(self.round.id(), ServerId(server), &key, Consent { cutoff_ms })
    }

    /// An extension signed by these servers, valid or not.
    pub fn extension(&self, servers: impl IntoIterator<Item = u16>, cutoff_ms: u64) -> Extension {
        let consents = servers.into_iter().map(|server| self.consent(server, cutoff_ms));
        let signatures =
            consents.map(|it| ServerSignature { server: it.server, signature: it.signature });
        Extension { cutoff_ms, signatures: signatures.collect() }
    }

    /// A remix signed by these servers, valid or not.
    pub fn remix(&self, servers: impl IntoIterator<Item = u16>, loss: Loss, at_ms: u64) -> Remix {
        let consent = |server| {
            let key = Self::node_key(NodeId(server));
            Signed::new(self.round.id(), ServerId(server), &key, RemixConsent { loss, at_ms })
        };
        Remix(servers.into_iter().map(consent).collect())
    }

    /// The proof that a block of the round is final. On a register, that is a section, and its marker is put in a block.
    pub fn certify(&self, header: &Header) -> Finality {
        let Some(register) = &self.register else { return self.certify_block(header) };
        let own = Block::new(1, register.chain_committee().genesis(), header.time_ms, vec![]);
        let mut entries = chain::join([(register.id().0, &own)]);
        entries.push(borsh::to_vec(&(9u8, self.round.id(), header)).unwrap().into());
        let block = Block::new(header.view, Digest::default(), header.time_ms, entries);
        Finality::of_section(&block, &block.tree(), 1, self.certify_block(block.header()))
    }

    /// The votes of the last nodes, just enough for a quorum.
    pub fn certify_block(&self, header: &Header) -> Finality {
        let committee = self.round.committee();
        let voters = committee.nodes().skip(committee.keys().len() - committee.quorum());
        let keys: Vec<_> = voters.map(|node| (node, Self::node_key(node))).collect();
        let signers: Vec<_> = keys.iter().map(|(node, key)| (*node, key)).collect();
        Finality {
            anchor: None,
            descendants: vec![],
            certificate: Certificate::sign(committee, header, &signers),
        }
    }
}

impl Parties {
    /// The key that proposes rounds and series.
    pub fn organiser_key() -> SigningKey {
        home::key_of("organiser")
    }

    /// The key that calls and closes a series' rounds.
    pub fn chair_key() -> SigningKey {
        home::key_of("chair")
    }

    /// The entry by which the chair brings the close forward, valid or not.
    pub fn close(&self, close_ms: u64) -> Bytes {
        let close = parmix_protocol::register::Act::Close { round: self.round.id(), close_ms };
        close.sign(self.round.manifest().register.unwrap(), &Self::chair_key()).to_entry()
    }
}
