//! What the organiser and the bodies do before a round: the federation, the roll, the manifest, and approving.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use parmix_client::Issuer;
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    Round,
    ballot::{Form, Kind, Question},
    chain::NodeId,
    constituency::Constituency,
    federation::{Federation, RoundKeys, RoundProposal, Terms},
    manifest::{self, Issuing, Manifest, Times},
};
use parmix_server::{
    Access,
    folder::{Folder, Listen, Moderation, NewNode, Peer, Settings},
    unix_ms,
};
use rayon::prelude::*;

use crate::{NodeOptions, authority::Authority, workload};

/// The root certificate, in a front's folder.
pub const AUTHORITY_FILE: &str = "authority.pem";

/// All of a rehearsal's keys and randomness come from this, so it is good for rehearsals only.
#[derive(Clone, Copy)]
pub struct Seed(pub Digest);

impl Seed {
    pub fn random() -> Self {
        Self(Digest(rand::random()))
    }

    pub fn derive(&self, purpose: &str, number: i64) -> [u8; 32] {
        Digest::tagged(
            "parmix v3 rehearsal",
            &[&self.0.0, &number.to_le_bytes(), purpose.as_bytes()],
        )
        .0
    }

    /// The authority behind the nodes' TLS certificates.
    pub fn authority(&self) -> Result<Authority> {
        Authority::new([0, 1].map(|number| self.derive("certificate authority", number)))
    }

    pub fn issuer(&self) -> Issuer {
        Issuer::new(&self.derive("credentials", 0))
    }
}

/// Where a node runs.
pub struct Site {
    /// The name by which others know its machine.
    pub host: String,
    pub listen: Listen,
    /// Where the public reaches it, which may be a proxy's port.
    pub public_port: u16,
    /// Where nginx listens in front of it, and ends TLS.
    pub front: Option<SocketAddr>,
    has_tls: bool,
    /// The nodes that it reaches by another way than the manifest gives.
    pub peers: BTreeMap<NodeId, Peer>,
}

impl Site {
    /// The least that the rehearsal's clients need of the public port. Browsers on this host need nothing.
    fn access(&self) -> Result<Access> {
        let (mut access, is_remote) = (Access::default(), !self.listen.http.ip().is_loopback());
        if self.front.is_some() {
            access.proxies.push("127.0.0.1/32".parse()?);
        } else if !self.has_tls {
            // The library's client sends bundles.
            access.bundles_from.push(if is_remote { "0.0.0.0/0" } else { "127.0.0.1/32" }.parse()?);
        } else if is_remote {
            // All browsers then share their machine's one address.
            access.address_scale = 100_000.try_into()?;
        }
        Ok(access)
    }

    pub fn new(host: &str, listen: Listen, round: &workload::Round) -> Self {
        let (public_port, has_tls) = (listen.http.port(), round.has_browsers());
        Self {
            host: host.to_owned(),
            listen,
            public_port,
            front: None,
            has_tls,
            peers: BTreeMap::new(),
        }
    }

    /// Where members' connections end.
    pub fn entrance(&self) -> SocketAddr {
        self.front.unwrap_or(self.listen.http)
    }

    fn url(&self) -> String {
        let scheme = if self.has_tls { "https" } else { "http" };
        format!("{scheme}://{}:{}", self.host, self.public_port)
    }
}

/// The workload's questions, with names for people to read.
pub fn form(round: &workload::Round) -> Form {
    let question = |(number, asked): (u32, &workload::Question)| Question {
        title: format!("Question {number}").into(),
        description: None,
        options: (1..=u32::from(asked.options))
            .map(|option| format!("Option {option}").into())
            .collect(),
        kind: match asked.max.min(asked.options) {
            max if asked.ranked => Kind::Ranked { max },
            1 => Kind::One,
            max => Kind::UpTo { max },
        },
        rule: None,
        random_order: false,
    };
    let numbered = |asked: &[workload::Question]| (1..).zip(asked).map(question).collect();
    let constituency = |(number, it): (u32, &workload::Constituency)| Constituency {
        name: format!("Constituency {number}").into(),
        members: it.members,
        late_members: 0,
        assumed_known: it.assumed_known,
        min_inputs: it.min_inputs.max(1),
        questions: numbered(&it.questions),
    };
    let mut constituencies: Vec<_> = (1..).zip(&round.constituencies).map(constituency).collect();
    let local_wordings = round.wording.iter().flat_map(|wording| &wording.constituencies);
    for (constituency, worded) in constituencies.iter_mut().zip(local_wordings) {
        constituency.name = worded.name.clone().into();
        constituency.questions.clone_from(&worded.questions);
    }
    let worded = round.wording.as_ref().map(|it| it.questions.clone());
    Form {
        questions: worded.unwrap_or_else(|| numbered(&round.questions)),
        comment_bytes: round.comment_bytes,
        comments: round.comments,
        constituencies,
        by_constituency: round.by_constituency && !round.constituencies.is_empty(),
    }
}

/// Node folders that have joined one federation.
pub struct Bodies {
    dir: PathBuf,
    federation: Federation,
    organiser: SigningKey,
}

impl Bodies {
    /// Makes a folder in `dir` for each site.
    pub fn federate(
        dir: &Path,
        sites: &[Site],
        board: &workload::Round,
        seed: Seed,
        options: &NodeOptions,
    ) -> Result<Self> {
        let authority = seed.authority()?;
        let init = |(node, site): (usize, &Site)| {
            let Site { host, listen, peers, .. } = site;
            let witness = node >= board.servers.into();
            let new = NewNode {
                name: board.node_name(node),
                witness,
                board: format!("{host}:{}", listen.board.port()),
                blobs: format!("{host}:{}", listen.blobs.port()),
                url: site.url(),
            };
            let mut settings = Settings {
                mirror: !options.no_mirror,
                verify: !options.no_mirror,
                threads: options.threads,
                memory_mib: options.memory_mib,
                peers: peers.clone(),
                port: site.access()?,
                ..Settings::new(*listen)
            };
            let folder = folder(dir, node);
            let identity =
                folder.init_from_seed(new, &settings, &seed.derive("node", node as i64))?;
            if site.front.is_some() {
                let front = front_folder(folder.path());
                fs::create_dir_all(&front)?;
                fs::write(front.join(AUTHORITY_FILE), authority.root())?;
                authority.certify(host, &front)?;
            } else if site.has_tls {
                settings.tls = Some(authority.certify(host, folder.path())?);
                folder.set_settings(&settings)?;
            }
            anyhow::Ok(identity)
        };
        let organiser = SigningKey::from_seed(&seed.derive("organiser", 0));
        let federation = Federation {
            version: parmix_protocol::federation::VERSION,
            name: "a rehearsal".into(),
            organiser: organiser.public(),
            tolerate: board.tolerate,
            nodes: sites.par_iter().enumerate().map(init).collect::<Result<_, _>>()?,
        };
        (0..sites.len())
            .into_par_iter()
            .try_for_each(|node| folder(dir, node).join(&federation).map(drop))?;
        Ok(Self { dir: dir.to_owned(), federation, organiser })
    }
}

/// A round, with the organiser's proposal of it.
pub struct Proposed {
    pub round: Arc<Round>,
    proposal: RoundProposal,
}

/// The organiser of a rehearsed round, who has issued the credentials.
pub struct Organiser<'a> {
    settings: &'a workload::Round,
    pub seed: Seed,
    roll: Vec<u8>,
    /// How many credentials its issuer may reissue. No workload does that.
    pub reissues: u32,
}

impl<'a> Organiser<'a> {
    /// Makes the roll, with `guests` more members than the workload has.
    pub fn new(settings: &'a workload::Round, seed: Seed, guests: u32) -> Self {
        Self {
            settings,
            seed,
            reissues: 0,
            roll: seed.issuer().roll(settings.members.saturating_add(guests)),
        }
    }

    /// The bytes that each node must copy and hash before it starts.
    pub fn roll_len(&self) -> usize {
        self.roll.len()
    }

    /// Has every node offer a one-time key, and makes the manifest that takes them.
    pub fn assemble(&self, bodies: &Bodies, times: Times) -> Result<Proposed> {
        let (settings, federation) = (self.settings, &bodies.federation);
        let offer = |node| {
            let secret = self.seed.derive("one-time key", node as i64);
            folder(&bodies.dir, node).add_key(&secret, times.latest_cutoff_ms).map(Some)
        };
        let of_nodes =
            (0..federation.nodes.len()).into_par_iter().map(offer).collect::<Result<_, _>>()?;
        let keys = RoundKeys { salt: Digest(self.seed.derive("salt", 0)), of_nodes };
        let (servers, witnesses) = keys.nodes(federation);
        let (mut form, members) = (form(settings), (self.roll.len() / 32) as u32);
        let early_seal_ms = match settings.early_seal_s {
            None => manifest::default_early_seal_ms(&form, members, times),
            Some(0.0) => 0,
            Some(lead_s) => times.close_ms - (lead_s * 1000.0).round() as u64,
        };
        let unless_named = |rows| if settings.batches.is_some() { 0 } else { rows };
        // The last constituency has whoever the workload leaves over, and the guests.
        if let Some((last, others)) = form.constituencies.split_last_mut() {
            last.members = members - others.iter().map(|it| it.members).sum::<u32>();
        }
        let round = Arc::new(Round::new(Manifest {
            version: manifest::VERSION,
            languages: vec![],
            title: settings.wording.as_ref().map_or("A rehearsal", |it| &it.title).into(),
            description: None,
            help: None,
            nonce: keys.nonce(federation),
            tolerate: settings.tolerate,
            servers,
            witnesses,
            batch_rows: unless_named(manifest::default_batch_rows(
                &form,
                members,
                settings.servers,
            )),
            one_batch_rows: unless_named(manifest::default_one_batch_rows(&form)),
            form,
            members,
            roll: Digest::of(&self.roll),
            issuing: Issuing {
                reissues: self.reissues,
                ..Issuing::fixed(self.seed.issuer().key().public())
            },
            times: Times { early_seal_ms, ..times },
            assumed_known: settings.assumed_known,
            min_inputs: settings.min_inputs,
            batches: settings.batches.unwrap_or(settings.servers),
            // A workload that names its batches gets them, however small they are.
            min_cell: if settings.batches.is_some() { 1 } else { manifest::DEFAULT_MIN_CELL },
            strict_secrecy: settings.strict_secrecy,
        })?);
        let terms = Terms::of(federation, keys, &round);
        Ok(Proposed { round, proposal: RoundProposal::new(terms, &bodies.organiser) })
    }

    /// Gives a node the proposal as its port would, and approves it.
    pub fn approve(
        &self,
        bodies: &Bodies,
        node: usize,
        Proposed { round, proposal }: &Proposed,
        options: &NodeOptions,
    ) -> Result<()> {
        if !options.any_witnesses {
            let hint = "`parmix` refuses this round; --any-witnesses plays it all the same";
            round.check_witnesses().context(hint)?;
        }
        let folder = folder(&bodies.dir, node);
        let stored = folder.store_proposal(proposal, unix_ms())?;
        folder.store_files(round.id(), &round.manifest().to_bytes(), &self.roll[..])?;
        folder.approve(round.id(), unix_ms())?;
        stored.set_moderation(&Moderation { show: true, ..<_>::default() })?;
        Ok(())
    }
}

/// The folder for the front of the node whose folder is `node`.
pub fn front_folder(node: &Path) -> PathBuf {
    node.with_extension("front")
}

/// A node's folder among those in `dir`.
pub fn folder(dir: &Path, node: usize) -> Folder {
    Folder::new(dir.join(node.to_string()))
}

/// The deadlines of a round that waits for every server's keys until `keys_by_ms`.
pub fn times(settings: &workload::Round, keys_by_ms: u64, open_ms: u64) -> Times {
    let cutoff_ms = open_ms + settings.cutoff_ms();
    Times {
        deal_by_ms: keys_by_ms,
        open_ms,
        early_seal_ms: 0,
        close_ms: open_ms + settings.window_ms(),
        cutoff_ms,
        tolerance_ms: manifest::DEFAULT_TOLERANCE_MS,
        latest_cutoff_ms: cutoff_ms + 24 * 3_600_000,
        auto_extend_ms: settings.auto_extend_ms(),
        reveal_ms: match settings.reveal_ms() {
            0 => 0,
            after_ms => cutoff_ms + after_ms,
        },
    }
}
