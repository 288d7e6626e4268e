//! Random work at the desks of one or two issuers, with commands that are killed, stale copies and lost machines.
//!
//! Each letter is judged as it is written, against the board and the addresses that were confirmed. At the end nobody
//! may have two votes. `PARMIX_SEED` picks one seed, and `PARMIX_SEEDS` says how many to play.

mod rows;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::Arc,
};

use parmix_client::{Credential, Options, RegisterClient};
use parmix_office::Folder;
use parmix_protocol::{Credentials, Place};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::{
    desks::with_addresses,
    federation::Federation,
    guide::Desk,
    model::seeds,
    office::{extend, make_roll_with, new_vote, propose, start},
};

const STEPS: usize = 70;
/// Each person's name, first address and ids. Only the first id of the first two is on the roll.
const PEOPLE: [(&str, &str, &[&str]); 4] = [
    ("Member 1", "1 High Street", &["1", "1", "01", "801"]),
    ("Member 2", "2 High Street", &["2", "2", "802"]),
    ("Eve Roy", "1 Oak Road", &["501", "501", "0501", "803"]),
    ("Fay Low", "5 Elm Road", &["2024-0315", "2024-0315", "2024-315"]),
];

struct Issuer {
    /// The first is the one that last did some work.
    copies: Vec<Desk>,
    /// By id: the last address that was confirmed, and then any whose command was killed.
    addresses: BTreeMap<&'static str, Vec<String>>,
}

struct Game {
    federation: Federation,
    random: ChaCha8Rng,
    issuers: Vec<Issuer>,
    step: usize,
    /// While the board stands still, no merge can end.
    is_stalled: bool,
    /// How a letter must give the close, once that has been moved.
    closes: Option<String>,
    counts: BTreeMap<&'static str, usize>,
}

#[test]
fn no_crash_or_stale_copy_gives_a_second_vote_or_a_wrong_letter_with_one_issuer() {
    seeds().for_each(|seed| Game::new(seed, 1).play());
}

#[test]
fn no_crash_or_stale_copy_gives_a_second_vote_or_a_wrong_letter_with_two_issuers() {
    seeds().for_each(|seed| Game::new(seed, 2).play());
}

impl Game {
    fn new(seed: u64, issuers: usize) -> Self {
        println!("PARMIX_SEED={seed}");
        // This process does not trust the nodes' certificates.
        let mut federation = Federation::set_up_with("http", "");
        let mut settings = toml::toml! { late_members = 200 reissues = 200 };
        if issuers == 2 {
            settings.extend(toml::toml! { second_issuer = "The scrutineers" });
        }
        let (mut first, second) =
            (new_vote(&federation, "vote", settings), federation.desk("second"));
        with_addresses(&first);
        if issuers == 2 {
            propose(&mut first, 0, "");
            make_roll_with(&first, &second);
        }
        propose(&mut first, 0, "");
        start(&mut federation, &first);
        ["manifest.json", "register.json"]
            .into_iter()
            .for_each(|file| first.send(file, &second, file));
        let issuer = |mut desk: Desk| {
            desk.set("TZ", "UTC");
            desk.follow("invite");
            desk.write("syncs.c", include_str!("syncs.c"));
            desk.expect(0, "cc -shared -fPIC -o syncs.so syncs.c");
            let ids = PEOPLE.iter().flat_map(|(_, address, ids)| {
                ids.iter().map(|&id| (id, vec![address.to_string()]))
            });
            Issuer { copies: vec![desk], addresses: ids.collect() }
        };
        let issuers = [first, second].into_iter().take(issuers).map(issuer).collect();
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            federation,
            random,
            issuers,
            step: 0,
            is_stalled: false,
            closes: None,
            counts: BTreeMap::new(),
        }
    }

    fn play(mut self) {
        for step in 1..=STEPS {
            self.step = step;
            if step == STEPS / 2 {
                self.closes =
                    Some(extend(&mut self.federation).strftime("%B %Y, %R UTC</b>").to_string());
            }
            let issuer = self.random.random_range(0..self.issuers.len());
            let &(name, address, ids) = PEOPLE.choose(&mut self.random).unwrap();
            let (id, out) = (*ids.choose(&mut self.random).unwrap(), format!("--out out-{step}"));
            match self.random.random_range(0..20) {
                0..5 => self.each_issuer(&format!(
                    "printf 'id,name,region,address\\n{id},{name},North,{address}\\n' > late.csv && \
                     $KILL parmix issuer add --list late.csv --unusual-id --request {step} {out}"
                )),
                5..7 => self.each_issuer(&format!("$KILL parmix issuer revoke {id} --request {step}")),
                7..9 => _ = self.run(issuer, &format!("$KILL parmix issuer reissue {id} {out}")),
                9..13 => self.amend(issuer, id),
                13..15 => _ = self.run(issuer, &format!("$KILL parmix mail --again {id}")),
                15 => _ = self.run(issuer, "$KILL parmix invite"),
                16 => _ = self.run(issuer, &format!("$KILL parmix issuer resume {out}")),
                17..19 => self.copy(issuer),
                _ => self.take_over(issuer),
            }
        }
        println!("{:?}", self.counts);
        assert!(["killed", "letters"].iter().all(|kind| self.counts.contains_key(kind)));
        self.count_votes();
    }

    fn each_issuer(&mut self, script: &str) {
        (0..self.issuers.len()).for_each(|issuer| _ = self.run(issuer, script));
    }

    fn amend(&mut self, issuer: usize, id: &'static str) {
        let address = format!("{} New Road", self.step);
        self.issuers[issuer].addresses.get_mut(id).unwrap().push(address.clone());
        let code =
            self.run(issuer, &format!("$KILL parmix issuer amend {id} --set 'address={address}'"));
        let addresses = self.issuers[issuer].addresses.get_mut(id).unwrap();
        match code {
            0 => *addresses = vec![address],
            1 => _ = addresses.pop(),
            _ => {}
        }
    }

    fn copy(&mut self, issuer: usize) {
        let (copies, name) = (&mut self.issuers[issuer].copies, format!("copy-{}", self.step));
        let mut copy = copies[0].clone();
        copy.expect(0, &format!("cp -a . ../{name}"));
        copy.dir.set_file_name(name);
        copies.push(copy);
    }

    /// The working copy is lost. The oldest takes over, and imports the addresses from the membership system.
    fn take_over(&mut self, issuer: usize) {
        let Issuer { copies, addresses } = &mut self.issuers[issuer];
        if copies.len() < 2 {
            return;
        }
        copies.remove(0);
        let rows = PEOPLE.iter().flat_map(|(name, _, ids)| ids.iter().map(move |id| (id, name)));
        let rows = BTreeSet::from_iter(
            rows.map(|(id, name)| format!("{id},{name},North,{}\n", addresses[id][0])),
        );
        copies[0]
            .write("export.csv", &format!("id,name,region,address\n{}", String::from_iter(rows)));
        copies[0].expect(0, "echo yes | parmix issuer take-over && echo yes | parmix issuer import --list export.csv");
        *self.counts.entry("taken over").or_default() += 1;
    }

    /// Runs a script in some copy, where it may be killed at any sync. Returns its exit code.
    fn run(&mut self, issuer: usize, script: &str) -> i32 {
        let copies = &self.issuers[issuer].copies;
        let at = if self.random.random_bool(0.7) {
            0
        } else {
            self.random.random_range(0..copies.len())
        };
        self.run_in(issuer, at, script)
    }

    /// The same in the copy at this position.
    fn run_in(&mut self, issuer: usize, at: usize, script: &str) -> i32 {
        let copies = &self.issuers[issuer].copies;
        let (mut desk, sync) = (copies[at].clone(), self.random.random_range(1..60));
        desk.set("KILL", format!("env KILLING_SYNC={sync} LD_PRELOAD=./syncs.so"));
        let before = letters(&desk);
        let said = desk.expect(
            0,
            &format!("({script}) 2>&1 | (grep -v ^synced || true) && echo EXIT 0 || echo EXIT $?"),
        );
        let code = said.rsplit_once("EXIT ").unwrap().1.lines().next().unwrap().parse().unwrap();
        assert!([0, 1, 3, 4, 137].contains(&code), "{said}");
        let is_stale = said.contains("another copy of this desk has made changes");
        for (kind, holds) in [("killed", code == 137), ("stale", is_stale)] {
            if holds {
                *self.counts.entry(kind).or_default() += 1;
            }
        }
        let written =
            letters(&desk).into_iter().filter(|(name, file)| before.get(name) != Some(file));
        for (name, (_, merge)) in written {
            assert!(!is_stale, "a stale copy has written {name}");
            self.judge(issuer, &merge, &desk.read(&format!("{name}/letters-00001.html")));
        }
        let copies = &mut self.issuers[issuer].copies;
        if is_stale && self.random.random_bool(0.5) && !self.is_stalled {
            for other in copies.iter().filter(|other| other.dir != desk.dir) {
                desk.expect(
                    0,
                    &format!("parmix issuer merge {} || test $? = 3", other.dir.display()),
                );
            }
            copies.swap(0, at);
        } else if code == 0 {
            copies.swap(0, at);
        }
        code
    }

    fn judge(&mut self, issuer: usize, merge: &str, html: &str) {
        let roll = self.roll();
        for row in csv::Reader::from_reader(merge.as_bytes()).into_deserialize() {
            let row: BTreeMap<String, String> = row.unwrap();
            let code: Credential = row["link"].parse().unwrap();
            let half = roll.halves(code.member()).nth(issuer).unwrap();
            let is_revoked = roll.halves(code.member()).all(|half| half.is_revoked());
            assert!(
                half.version() == code.version() && !is_revoked,
                "a letter has a void code: {row:?}"
            );
            let addresses = self.issuers[issuer].addresses.get(&*row["id"]);
            assert!(
                addresses.is_none_or(|all| all.contains(&row["address"])),
                "not to {addresses:?}: {row:?}"
            );
            assert!(
                self.closes.as_ref().is_none_or(|closes| html.contains(closes)),
                "a letter has the old close"
            );
            *self.counts.entry("letters").or_default() += 1;
        }
    }

    fn roll(&self) -> Credentials {
        let register = Arc::new(Folder::silent(&self.issuers[0].copies[0].dir).register().unwrap());
        let mut roll = Credentials::of_register(register.file().members, &register.file().issuing);
        let changes = tokio::runtime::Runtime::new().unwrap().block_on(async {
            RegisterClient::new(register, vec![], Options::default())
                .unwrap()
                .changes()
                .await
                .unwrap()
        });
        changes
            .iter()
            .zip(0..)
            .for_each(|(change, index)| roll.apply(change, Place { height: 0, index }));
        roll
    }

    /// A slot takes one code of each issuer, so a second live code would need a second slot.
    fn count_votes(&self) {
        for (name, _, ids) in PEOPLE {
            let ids = Vec::from_iter(BTreeSet::from_iter(ids.iter().copied())).join(" ");
            let look_up = format!("parmix issuer look-up {ids} --json 2> /dev/null || test $? = 3");
            let (said, roll) = (self.issuers[0].copies[0].expect(0, &look_up), self.roll());
            let slots = said
                .lines()
                .filter_map(|line| line.parse::<Value>().unwrap()["voter_number"].as_u64());
            let has_vote = |&slot: &u64| {
                let mut halves = roll.halves(parmix_crypto::MemberId(slot as u32));
                halves.clone().all(|half| slot < 10 || half.version() > 0)
                    && !halves.all(|half| half.is_revoked())
            };
            assert!(slots.filter(has_vote).count() <= 1, "{name} has two votes: {said}");
        }
    }
}

/// The mail-merge file of each finished folder of letters, with the time at which it was written.
fn letters(desk: &Desk) -> BTreeMap<String, (std::time::SystemTime, String)> {
    let mut found = BTreeMap::new();
    for name in fs::read_dir(&desk.dir)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
    {
        let [merge, html] =
            ["credentials.csv", "letters-00001.html"].map(|file| desk.dir.join(&name).join(file));
        if !name.starts_with('.') && merge.exists() && html.exists() {
            found.insert(
                name,
                (merge.metadata().unwrap().modified().unwrap(), fs::read_to_string(merge).unwrap()),
            );
        }
    }
    found
}
