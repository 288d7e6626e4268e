//! What the organiser and the bodies do before a round: the federation, the roll, the manifest, and approving.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use parmix_client::Issuer;
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_port::net::Access;
use parmix_protocol::{
    Round,
    ballot::{Form, Kind, Question},
    chain::NodeId,
    constituency::Constituency,
    federation::{Document, Federation, OnRegister, RoundKeys, SignedTerms, Terms},
    manifest::{self, Chair, Issuing, Manifest, Times},
    register::{LEAST_LENGTH_MS, Register, Series, SeriesFile, Sort},
};
use parmix_server::folder::{Folder, Listen, Moderation, NewNode, Peer, Settings};
use parmix_system::unix_ms;
use rayon::prelude::*;

use crate::{NodeOptions, authority::Authority, workload};

/// The root certificate, in a front's folder.
pub const AUTHORITY_FILE: &str = "authority.pem";

/// How long a series' chair may call rounds.
const SERIES_MS: u64 = 7 * 24 * 3_600_000;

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

    pub fn chair(&self) -> SigningKey {
        SigningKey::from_seed(&self.derive("chair", 0))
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
        weighting: round.weighting.clone(),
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

    /// Has every node offer a one-time key for this `purpose`, which lasts `until_ms`.
    fn keys(&self, seed: Seed, purpose: &str, until_ms: u64) -> Result<RoundKeys> {
        let offer = |node| {
            let secret = seed.derive(purpose, node as i64);
            folder(&self.dir, node).add_key(&secret, until_ms).map(Some)
        };
        let nodes = 0..self.federation.nodes.len();
        let of_nodes = nodes.into_par_iter().map(offer).collect::<Result<_, _>>()?;
        Ok(RoundKeys { salt: Digest(seed.derive(purpose, -1)), of_nodes })
    }

    fn sign(&self, keys: RoundKeys, document: Document) -> (SignedTerms, Document) {
        // No real time goes in, so that several machines can each prepare the same round.
        let on = OnRegister::new(&document, None, 0, &self.organiser);
        let terms = Terms::of(&self.federation, keys, &document, on);
        (SignedTerms::new(terms, &self.organiser), document)
    }
}

/// A register with one round or series, and the organiser's proposals of both.
pub struct Proposed<T> {
    pub register: Arc<Register>,
    pub subject: Arc<T>,
    proposals: [(SignedTerms, Document); 2],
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

    /// Reads the roll from `file`, or makes it and leaves it there for other machines.
    pub fn with_roll_in(settings: &'a workload::Round, seed: Seed, file: &Path) -> Result<Self> {
        let name = file.display();
        if !file.exists() {
            let organiser = Self::new(settings, seed, 0);
            fs::write(file, &organiser.roll).with_context(|| format!("cannot write {name}"))?;
            return Ok(organiser);
        }
        let roll = fs::read(file).with_context(|| format!("cannot read {name}"))?;
        let first_key = seed.issuer().roll(1);
        ensure!(
            roll.len() == first_key.len() * settings.members as usize
                && roll.starts_with(&first_key),
            "{name} is not the whole roll of this workload and --seed; copy it again, or remove it"
        );
        Ok(Self { settings, seed, reissues: 0, roll })
    }

    /// The bytes that each node must copy and hash before it starts.
    pub fn roll_len(&self) -> usize {
        self.roll.len()
    }

    /// Founds a register with one round.
    pub fn assemble(&self, bodies: &Bodies, times: Times) -> Result<Proposed<Round>> {
        let keys = bodies.keys(self.seed, "round's key", times.latest_cutoff_ms)?;
        let mut manifest = self.manifest(&bodies.federation, &keys, times);
        let (register, founding) = self.found(bodies, &mut manifest, times.latest_cutoff_ms)?;
        let subject = Arc::new(Round::new(manifest)?);
        let proposals = [founding, bodies.sign(keys, Document::Round(subject.clone()))];
        Ok(Proposed { register, subject, proposals })
    }

    /// Founds a register with a series, whose chair can call the workload's round `repeat` times.
    pub fn assemble_series(&self, bodies: &Bodies, from_ms: u64) -> Result<Proposed<Series>> {
        let times = times(self.settings, from_ms, from_ms);
        let no_keys = RoundKeys {
            salt: Digest(self.seed.derive("series", 0)),
            of_nodes: vec![None; self.settings.nodes()],
        };
        let mut template = self.manifest(&bodies.federation, &no_keys, times);
        let width = template.form.width().try_into()?;
        let sorts = template.form.questions.drain(..).map(|it| Sort::of(&it)).collect();
        template.times.early_seal_ms = 0;
        template.servers.iter_mut().for_each(|server| server.box_key = None);
        // With a smaller least crowd, each round would have to be announced a minute ahead.
        template.assumed_known = template.assumed_known.max(template.members.div_ceil(5) * 2);
        template.min_inputs = template.min_inputs.max(template.assumed_known + 1);
        let (register, founding) =
            self.found(bodies, &mut template, times.latest_cutoff_ms + SERIES_MS)?;
        let subject = Arc::new(Series::new(SeriesFile {
            version: manifest::VERSION,
            chair: self.seed.chair().public(),
            hours: vec![[from_ms, from_ms + SERIES_MS]],
            least_window_ms: LEAST_LENGTH_MS,
            notice_ms: LEAST_LENGTH_MS,
            announce_ms: 0,
            width,
            most_rounds: self.settings.repeat,
            sorts,
            template,
        })?);
        let no_keys = RoundKeys { of_nodes: Vec::new(), ..no_keys };
        let proposals = [founding, bodies.sign(no_keys, Document::Series(subject.clone()))];
        Ok(Proposed { register, subject, proposals })
    }

    /// Makes a register for `manifest`, and puts that on it.
    fn found(
        &self,
        bodies: &Bodies,
        manifest: &mut Manifest,
        ends_ms: u64,
    ) -> Result<(Arc<Register>, (SignedTerms, Document))> {
        let keys = bodies.keys(self.seed, "register's key", ends_ms)?;
        let file =
            bodies.federation.register_for(manifest, &keys, manifest.times.deal_by_ms, ends_ms);
        let register = Arc::new(Register::new(file)?);
        manifest.register = Some(register.id());
        Ok((register.clone(), bodies.sign(keys, Document::Register(register))))
    }

    fn manifest(&self, federation: &Federation, keys: &RoundKeys, times: Times) -> Manifest {
        let settings = self.settings;
        let (servers, witnesses) = keys.nodes(federation);
        let (mut form, members) = (form(settings), (self.roll.len() / 32) as u32);
        let early_seal_ms = match settings.early_seal_s {
            None => manifest::default_early_seal_ms(&form, members, times),
            Some(0.0) => 0,
            Some(lead_s) => times.close_ms - (lead_s * 1000.0).round() as u64,
        };
        let spared_ms = settings.spared_ms();
        let unless_named = |rows| if settings.batches.is_some() { 0 } else { rows };
        // The last constituency has whoever the workload leaves over, and the guests.
        if let Some((last, others)) = form.constituencies.split_last_mut() {
            last.members = members - others.iter().map(|it| it.members).sum::<u32>();
        }
        Manifest {
            version: manifest::VERSION,
            register: None,
            line: None,
            series: None,
            follows: None,
            withdrawals: None,
            chair: (spared_ms > 0).then(|| Chair {
                key: self.seed.chair().public(),
                from_ms: times.close_ms,
                notice_ms: LEAST_LENGTH_MS,
            }),
            electors: settings.electors.clone(),
            proxies: settings.proxies.clone(),
            languages: vec![],
            title: settings.wording.as_ref().map_or("A rehearsal", |it| &it.title).into(),
            description: None,
            help: None,
            nonce: keys.nonce(federation),
            tolerate: settings.tolerate,
            servers,
            witnesses,
            batches: settings.batches.unwrap_or(manifest::default_batches(
                &form,
                members,
                settings.servers,
            )),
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
            times: Times {
                early_seal_ms,
                close_ms: times.close_ms + spared_ms,
                cutoff_ms: times.cutoff_ms + spared_ms,
                ..times
            },
            assumed_known: settings.assumed_known,
            min_inputs: settings.min_inputs,
            // A workload that names its batches gets them, however small they are.
            min_cell: if settings.batches.is_some() { 1 } else { manifest::DEFAULT_MIN_CELL },
            strict_secrecy: settings.strict_secrecy,
        }
    }

    /// Gives a node the proposals as its port would, and approves them.
    pub fn approve<T>(
        &self,
        bodies: &Bodies,
        node: usize,
        proposed: &Proposed<T>,
        options: &NodeOptions,
    ) -> Result<()> {
        let folder = folder(&bodies.dir, node);
        for (terms, document) in &proposed.proposals {
            folder.adopt(terms, document, &self.roll, unix_ms())?;
            let Document::Round(round) = document else { continue };
            if !options.any_witnesses {
                let hint = "`parmix` refuses this round; --any-witnesses plays it all the same";
                round.check_witnesses().context(hint)?;
            }
            folder
                .round(round.id())
                .set_moderation(&Moderation { show: true, ..<_>::default() })?;
        }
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
