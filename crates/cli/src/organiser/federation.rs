//! `parmix federation`, and the folder that it makes for the organiser.
//!
//! | path | what |
//! |---|---|
//! | `federation.json` | what every body joins |
//! | `organiser.key` | signs proposals |
//! | `box-keys.json` | the one-time keys that each node was last known to offer |
//! | `proposed/ID` | what each proposal was made from, and so which one-time keys are taken; and whether it has letters |

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    process::ExitCode,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parmix_client::{FederationClient, printable};
use parmix_crypto::{
    Digest, RoundId,
    sign::{SigningKey, VerifyingKey},
};
use parmix_protocol::{
    federation::{Federation, Identity, OneTimeKey, RoundKeys, SignedTerms, Terms},
    manifest::witnesses_fit,
};
use parmix_server::{
    can_be_called,
    durable::{create_dir_durably, write_durably},
    folder::PublicFile,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;
use zeroize::Zeroizing;

use crate::{
    files,
    output::{Output, confirm},
    source::block_on,
};

const FEDERATION: &str = "federation.json";
/// A node makes new one-time keys every five seconds.
const NEW_KEY_WAIT: Duration = Duration::from_secs(12);
const KEY: &str = "organiser.key";
const BOX_KEYS: &str = "box-keys.json";
const PROPOSED: &str = "proposed";

#[derive(clap::Args)]
pub struct Args {
    /// The organiser's TOML file; docs/organiser.md has an example
    plan: PathBuf,
    /// The folder to make
    #[arg(long, value_name = "DIR", default_value = "federation")]
    out: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// The organiser's file. Paths start at its folder.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Plan {
    name: String,
    tolerate: u16,
    servers: Vec<PathBuf>,
    #[serde(default)]
    witnesses: Vec<PathBuf>,
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let cannot_use = || format!("cannot use {}", args.plan.display());
    let plan: Plan = files::read_toml(&args.plan)?.with_context(cannot_use)?;
    let dir = args.plan.parent().unwrap_or(Path::new("."));
    let listed =
        plan.servers.iter().map(|it| (it, false)).chain(plan.witnesses.iter().map(|it| (it, true)));
    let read =
        |(path, witness)| public_file(&dir.join(path), witness).map(|it| (it.node, it.box_keys));
    let (nodes, box_keys): (Vec<_>, Vec<_>) = listed.map(read).collect::<Result<_>>()?;
    refuse_shared_addresses(&nodes)?;
    let seed = files::random_seed()?;
    let organiser = SigningKey::from_seed(&seed).public();
    let federation = Federation {
        version: parmix_protocol::federation::VERSION,
        name: plan.name,
        organiser,
        tolerate: plan.tolerate,
        nodes,
    };
    Federation::parse(&federation.to_bytes()).with_context(cannot_use)?;

    files::must_be_new(&args.out)?;
    create_dir_durably(&args.out).with_context(|| files::cannot_write(&args.out))?;
    files::create_secret(&args.out.join(KEY), &*seed)?;
    write_json(&args.out.join(BOX_KEYS), &box_keys)?;
    files::create(&args.out.join(FEDERATION), &federation.to_bytes())?;
    let words = format!(
        "{}\nSend {} to every body, and announce the federation's id by another route.\n\
         Keep the rest of that folder private, and back it up: only its key can propose a round.\n\
         Next: `parmix new FOLDER`, for each round.",
        describe(&federation),
        args.out.join(FEDERATION).display(),
    );
    args.output.done(json!({"federation": federation.id()}), words)
}

/// One node would answer for both, and count twice where a client needs the word of several.
fn refuse_shared_addresses(nodes: &[Identity]) -> Result<()> {
    let mut owners = BTreeMap::new();
    for node in nodes {
        for address in [&node.url, &node.board, &node.blobs] {
            let plain = one_spelling(address).unwrap_or_else(|| address.to_lowercase());
            if let Some(other) = owners.insert(plain, node).filter(|other| other.key != node.key) {
                bail!(
                    "{:?} and {:?} both give the address {address:?}; ask the body whose it is not to run \
                     `parmix init` again, in a new folder",
                    other.name,
                    node.name
                );
            }
        }
    }
    Ok(())
}

/// The host, port and path that a caller would make of a URL, or of `HOST:PORT`.
fn one_spelling(address: &str) -> Option<String> {
    let scheme = if address.contains("://") { "" } else { "https://" };
    let url = reqwest::Url::parse(&format!("{scheme}{address}")).ok()?;
    let (host, port) = (url.host_str()?.trim_end_matches('.'), url.port_or_known_default()?);
    Some(format!("{host}:{port}{}", url.path().trim_end_matches('/')))
}

/// A federation in words.
pub fn describe(federation: &Federation) -> String {
    let mut words = format!("{}\nFederation {}\n\n", printable(&federation.name), federation.id());
    for (id, node) in federation.numbered() {
        let role = if node.witness { "witness" } else { "server " };
        let (name, url) = (printable(&node.name), printable(&node.url));
        words += &format!("  {role}  key {:.16}  {name} (node {id})  {url}\n", node.key);
    }
    let (servers, tolerate) = (federation.server_count(), federation.tolerate);
    words += &format!(
        "\n  Any {} of the {servers} servers together can read every ballot.\n  \
         Only the organiser, whose key begins {:.16}, can propose a round.\n",
        usize::from(tolerate) + 1,
        federation.organiser,
    );
    if !witnesses_fit(servers, federation.nodes.len() - servers, tolerate) {
        words += "  With so many witnesses, every round must set strict_secrecy.\n";
    }
    words
}

fn public_file(path: &Path, is_witness: bool) -> Result<PublicFile> {
    let name = path.display();
    let public: PublicFile = serde_json::from_str(&files::read_text(path)?)
        .with_context(|| format!("{name} is not a public.json from `parmix init`"))?;
    let role = if is_witness { "server" } else { "witness" };
    ensure!(public.node.witness == is_witness, "{name} is that of a {role}; list it as one");
    for address in [&public.node.board, &public.node.blobs] {
        ensure!(
            can_be_called(address),
            "{name} gives the address {address:?}, which no node can call; ask that body to run `parmix init` \
             again, in a new folder"
        );
    }
    Ok(public)
}

/// What a proposal was made from, besides the round's own files.
#[derive(Serialize, Deserialize)]
pub struct Proposed {
    pub keys: RoundKeys,
    pub at_ms: u64,
    pub replaces: Option<RoundId>,
    /// The first issuer's key, which names the secrets of the round's folder and of every copy of it.
    pub issuer: VerifyingKey,
    #[serde(default)]
    pub second_issuer: Option<VerifyingKey>,
    pub has_letters: bool,
    /// Where the round's folder was.
    #[serde(default)]
    pub folder: String,
    /// What the nodes are sent.
    #[serde(default)]
    pub terms: Option<Terms>,
    #[serde(default)]
    pub reception: Reception,
}

/// What is known of a proposal's way to the nodes.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reception {
    #[default]
    Unknown,
    /// No node holds it and an honest one has refused it, or so many have refused it that it cannot start.
    Refused,
    /// An honest node holds it, and passes it on.
    Spread,
}

/// For each node, its word for the keys that each node offers.
type Offers = Vec<Vec<Vec<OneTimeKey>>>;

/// The organiser's folder.
pub struct Office {
    dir: PathBuf,
    pub federation: Federation,
}

impl Office {
    pub fn open(dir: &Path) -> Result<Self> {
        let bytes = files::read(&dir.join(FEDERATION)).context(
            "set federation in round.toml to the federation's folder; if there is none yet, `parmix federation` makes it",
        )?;
        let office = Self { dir: dir.to_owned(), federation: Federation::parse(&bytes)? };
        office.recover().map(|()| office)
    }

    pub fn key(&self) -> Result<SigningKey> {
        let bytes = Zeroizing::new(files::read(&self.dir.join(KEY))?);
        Ok(SigningKey::from_seed(bytes.as_slice().try_into().context("organiser.key is damaged")?))
    }

    /// Picks a one-time key for each node that has offered one which lasts until `until_ms`.
    pub fn choose_keys(&self, until_ms: u64) -> Result<RoundKeys> {
        let federation = &self.federation;
        let client = FederationClient::new(federation)?;
        let answers = self.offered_keys(&client)?;
        let mut known: Vec<Vec<OneTimeKey>> = read_json(&self.dir.join(BOX_KEYS))?;
        known.resize(federation.nodes.len(), Vec::new());
        let proposed = self.taken()?;
        // A manifest may hold no key twice, and a liar could offer another node's as its own.
        let mut listed = BTreeSet::from_iter(federation.nodes.iter().map(|node| node.key.0));
        let mut of_nodes = Vec::new();
        for ((number, node), known) in federation.nodes.iter().enumerate().zip(&mut known) {
            let is_free = |key: &OneTimeKey| !proposed.contains(key) && key.is_by(node.key);
            let offers =
                |answer: &Vec<Vec<OneTimeKey>>| answer.get(number).cloned().unwrap_or_default();
            let own = answers.get(number).map(offers).unwrap_or_default();
            // Without the node's own word, the newest keys are those that it most likely still has.
            let mut keys = BTreeSet::from_iter(own);
            if !keys.iter().any(is_free) {
                keys.extend(answers.iter().flat_map(offers).chain(known.drain(..)));
            }
            *known = keys.into_iter().filter(is_free).collect();
            // A key that its peers no longer list may have gone to a round of an earlier federation.
            let tellers = |key: &OneTimeKey| {
                let lists = answers.iter().filter_map(|answer| answer.get(number));
                lists.filter(|keys| keys.contains(key)).count()
            };
            let is_vouched_for = |key: &OneTimeKey| tellers(key) > federation.tolerate.into();
            known.sort_by_key(|key| Reverse((is_vouched_for(key), key.expires_ms, tellers(key))));
            let usable = |key: &&OneTimeKey| key.expires_ms >= until_ms && listed.insert(key.key.0);
            of_nodes.push(known.iter().find(usable).copied());
        }
        write_json(&self.dir.join(BOX_KEYS), &known)?;
        Ok(RoundKeys { salt: Digest(*files::random_seed()?), of_nodes })
    }

    /// Each node's word for the keys on offer. If proposals that never arrived have taken the nodes' whole stock, the
    /// organiser may send one of them after all, since only that makes a node offer a new key.
    fn offered_keys(&self, client: &FederationClient<'_>) -> Result<Offers> {
        let ask = || block_on(async { Ok(client.offered_keys().await) });
        let answers = ask()?;
        let Some(terms) = self.holds_the_stock(&answers)? else { return Ok(answers) };
        if !confirm(&format!(
            "Proposals that reached no node have taken the nodes' one-time keys. The nodes offer new ones once they \
             hear of one.\nShall they be told of proposal {:.12}? Nobody can approve it unless you propose it again.",
            terms.id
        ))? {
            return Ok(answers);
        }
        let (key, began) = (self.key()?, Instant::now());
        let proposal = SignedTerms::new(terms, &key);
        block_on(async {
            client.mention(&proposal, &key).await;
            Ok(())
        })?;
        loop {
            std::thread::sleep(Duration::from_millis(500));
            let answers = ask()?;
            if self.exhausted(&answers)?.is_empty() || began.elapsed() > NEW_KEY_WAIT {
                return Ok(answers);
            }
        }
    }

    /// The nodes that offer keys, and only such as are taken.
    fn exhausted<'a>(&self, answers: &'a Offers) -> Result<Vec<(usize, &'a Vec<OneTimeKey>)>> {
        let taken = self.taken()?;
        let own =
            answers.iter().enumerate().filter_map(|(number, it)| Some((number, it.get(number)?)));
        Ok(own
            .filter(|(_, keys)| !keys.is_empty() && keys.iter().all(|key| taken.contains(key)))
            .collect())
    }

    /// A lost proposal that has taken a key of over T exhausted nodes, so that liars alone cannot have it sent.
    fn holds_the_stock(&self, answers: &Offers) -> Result<Option<Terms>> {
        let (exhausted, mut lost) = (self.exhausted(answers)?, self.all_proposed()?);
        lost.retain(|(_, proposed)| {
            let key_of = |number: usize| proposed.keys.of_nodes.get(number).copied().flatten();
            let held = exhausted
                .iter()
                .filter(|(number, keys)| key_of(*number).is_some_and(|key| keys.contains(&key)));
            proposed.reception == Reception::Unknown
                && held.count() > usize::from(self.federation.tolerate)
        });
        // A correction would hold up the round that it names, so one that corrects nothing is preferred.
        let first = lost.into_iter().min_by_key(|(_, it)| (it.replaces.is_some(), it.at_ms));
        Ok(first.and_then(|(_, proposed)| proposed.terms))
    }

    pub fn proposed(&self, round: RoundId) -> Result<Proposed> {
        read_json(&self.dir.join(PROPOSED).join(round.to_string()))
            .context("this round was not proposed from this federation's folder")
    }

    /// From now on no other manifest gets the keys of `round`.
    pub fn note_proposed(&self, round: RoundId, proposed: &Proposed) -> Result<()> {
        let _lock = self.lock()?;
        proposed.replaces.map_or(Ok(()), |old| self.refuse_to_correct_letters(old))?;
        // Another round may have been proposed while this one waited for the organiser's yes.
        let taken = self.taken()?;
        ensure!(
            proposed.keys.of_nodes.iter().flatten().all(|key| !taken.contains(key)),
            "another round has since taken this one's one-time keys; run this again"
        );
        write_json(&self.dir.join(PROPOSED).join(round.to_string()), proposed)
    }

    /// Keeps copies of what is noted of `round`, and of those that it replaces, in the round's own folder. This folder
    /// may be put back from a backup that is older than they are.
    pub fn leave_copies(&self, round: RoundId) -> Result<()> {
        let dir = Path::new(PROPOSED);
        create_dir_durably(dir).with_context(|| files::cannot_write(dir))?;
        for id in [vec![round], self.replaced_by(round)?].concat() {
            write_json(&dir.join(id.to_string()), &self.proposed(id)?)?;
        }
        Ok(())
    }

    /// Takes back from the round's folder whatever this one has lost.
    fn recover(&self) -> Result<()> {
        let known = BTreeSet::from_iter(self.all_proposed()?.into_iter().map(|(round, _)| round));
        for entry in fs::read_dir(PROPOSED).into_iter().flatten() {
            let entry = entry?;
            if let Ok(round) = entry.file_name().to_string_lossy().parse::<RoundId>()
                && !known.contains(&round)
                && let Ok(copy) = read_json::<Proposed>(&entry.path())
                && copy.terms.as_ref().is_some_and(|it| it.federation == self.federation.id())
            {
                write_json(&self.dir.join(PROPOSED).join(round.to_string()), &copy)?;
            }
        }
        Ok(())
    }

    pub fn note_reception(&self, round: RoundId, reception: Reception) -> Result<()> {
        let _lock = self.lock()?;
        let proposed = self.proposed(round)?;
        if [reception, Reception::Spread].contains(&proposed.reception) {
            return Ok(());
        }
        let path = self.dir.join(PROPOSED).join(round.to_string());
        write_json(&path, &Proposed { reception, ..proposed })
    }

    /// The round that the nodes are told to replace in place of `old`. They could not follow a chain of corrections
    /// through one that they have refused.
    pub fn last_not_refused(&self, old: RoundId) -> Result<RoundId> {
        for round in [vec![old], self.replaced_by(old)?].concat() {
            if self.proposed(round)?.reception != Reception::Refused {
                return Ok(round);
            }
        }
        Ok(old)
    }

    /// The round that was proposed last with this issuer's secrets.
    pub fn last_with(&self, issuer: VerifyingKey) -> Result<Option<RoundId>> {
        let own = self.all_proposed()?.into_iter().filter(|(_, it)| it.issuer == issuer);
        Ok(own.max_by_key(|(_, proposed)| proposed.at_ms).map(|(round, _)| round))
    }

    /// The rounds that `round` replaces, directly or through others, the newest first.
    pub fn replaced_by(&self, round: RoundId) -> Result<Vec<RoundId>> {
        let mut chain = Vec::new();
        let mut next = self.proposed(round)?.replaces;
        while let Some(old) = next.filter(|old| !chain.contains(old)) {
            chain.push(old);
            next = self.proposed(old)?.replaces;
        }
        Ok(chain)
    }

    /// The last correction of `round`, or else that round itself.
    pub fn latest_of(&self, round: RoundId) -> Result<RoundId> {
        let mut all = self.all_proposed()?;
        all.sort_by_key(|(_, proposed)| proposed.at_ms);
        let mut latest = round;
        while let Some(at) = all.iter().rposition(|(_, it)| it.replaces == Some(latest)) {
            latest = all.remove(at).0;
        }
        Ok(latest)
    }

    /// A copy or a backup of a round's folder has its secrets, and may not know that they have given letters.
    /// Those codes would work in any round that is made from it.
    pub fn refuse_other_letters(&self, issuer: VerifyingKey, own: Option<RoundId>) -> Result<()> {
        for (round, proposed) in self.all_proposed()? {
            ensure!(
                proposed.issuer != issuer || !proposed.has_letters || Some(round) == own,
                "this folder's secrets gave the letters of round {round:.12}, whose codes would work in this one \
                 too; copy only round.toml and your CSV files to a new folder, and propose a new vote from there"
            );
        }
        Ok(())
    }

    /// A round gets either letters or a correction, and never both. This and [`Self::refuse_if_replaced`] are the two
    /// sides of that rule.
    pub fn refuse_to_correct_letters(&self, old: RoundId) -> Result<()> {
        for round in [vec![old], self.replaced_by(old)?].concat() {
            let proposed = self.proposed(round)?;
            // This folder may be from before the letters, while the round's own is where it was.
            let copy = Path::new(&proposed.folder).join(PROPOSED).join(round.to_string());
            let has_letters =
                proposed.has_letters || read_json(&copy).is_ok_and(|it: Proposed| it.has_letters);
            ensure!(!has_letters, "{}", too_late_to_correct(round));
        }
        Ok(())
    }

    pub fn refuse_if_replaced(&self, round: RoundId) -> Result<()> {
        let latest = self.latest_of(round)?;
        ensure!(
            latest == round || self.proposed(round)?.has_letters,
            "round {latest:.12}, which was proposed from {}, replaces this one, so this one gets no letters. Work in \
             that folder. If that correction was a mistake, run `parmix propose` here, which replaces it in turn",
            self.proposed(latest)?.folder
        );
        Ok(())
    }

    /// Waits until no other round's folder is noting a proposal or letters.
    fn lock(&self) -> Result<fs::File> {
        let file = fs::File::open(&self.dir).and_then(|dir| dir.lock().map(|()| dir));
        file.with_context(|| format!("cannot lock {}", self.dir.display()))
    }

    pub fn note_letters(&self, round: RoundId) -> Result<()> {
        let _lock = self.lock()?;
        self.refuse_if_replaced(round)?;
        let proposed = self.proposed(round)?;
        self.refuse_other_letters(proposed.issuer, Some(round))?;
        let path = self.dir.join(PROPOSED).join(round.to_string());
        write_json(&path, &Proposed { has_letters: true, ..proposed })?;
        self.leave_copies(round)
    }

    fn taken(&self) -> Result<BTreeSet<OneTimeKey>> {
        let mut taken = BTreeSet::new();
        for (_, proposed) in self.all_proposed()? {
            taken.extend(proposed.keys.of_nodes.into_iter().flatten());
        }
        Ok(taken)
    }

    fn all_proposed(&self) -> Result<Vec<(RoundId, Proposed)>> {
        let dir = self.dir.join(PROPOSED);
        create_dir_durably(&dir).with_context(|| files::cannot_write(&dir))?;
        let mut all = Vec::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if let Ok(round) = entry.file_name().to_string_lossy().parse() {
                all.push((round, read_json(&entry.path())?));
            }
        }
        Ok(all)
    }
}

pub fn too_late_to_correct(round: RoundId) -> String {
    format!(
        "round {round:.12} has its letters, so it can no longer be corrected. Live with a small mistake. Otherwise \
         have the bodies abort it, write its list as it stands with `parmix issuer export`, and hold a new vote with \
         `parmix new FOLDER`"
    )
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_slice(&files::read(path)?)
        .with_context(|| format!("{} is damaged", path.display()))
}

fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_durably(path, &serde_json::to_vec_pretty(value)?)
        .with_context(|| files::cannot_write(path))
}
