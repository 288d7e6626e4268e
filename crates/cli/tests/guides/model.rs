//! Random sequences of the organiser's and the issuers' commands, held against a small model of who may vote.
//!
//! The model knows nothing of slots or notes: only where each person votes, if they do. At the end every code
//! is tried, and each person must have the one vote that the model gives them.
//! `PARMIX_SEED` picks one seed, and `PARMIX_SEEDS` says how many to play.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::{
    federation::Federation,
    guide::Desk,
    office::{
        REGIONS, abort, await_all_servers, correct, issuer, links, make_roll_with, new_vote, open,
        propose, start, usual_members, votes,
    },
};

const STEPS: usize = 40;
/// The first four are on the first list.
const PEOPLE: [&str; 6] = ["1", "2", "6", "7", "eve", "fay"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Right {
    Online(&'static str),
    Paper,
}

struct Game {
    federation: Federation,
    random: ChaCha8Rng,
    /// The first issuer's folder, and any second's.
    desks: Vec<Desk>,
    /// How many steps have been played. It names their requests.
    steps: usize,
    /// What the confirmed commands have given each person.
    rights: BTreeMap<String, Right>,
    /// For each person, the links of all issuers after each change.
    codes: BTreeMap<String, Vec<Vec<String>>>,
}

#[test]
fn each_person_has_one_vote_after_random_commands_of_one_issuer() {
    seeds().for_each(|seed| Game::new(seed, 1).play());
}

#[test]
fn each_person_has_one_vote_after_random_commands_of_two_issuers() {
    seeds().for_each(|seed| Game::new(seed, 2).play());
}

pub fn seeds() -> std::ops::Range<u64> {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse().unwrap());
    setting("PARMIX_SEED").map_or(0..setting("PARMIX_SEEDS").unwrap_or(2), |seed| seed..seed + 1)
}

impl Game {
    fn new(seed: u64, issuers: usize) -> Self {
        println!("PARMIX_SEED={seed}");
        let federation = Federation::set_up();
        let mut settings = toml::toml! { late_members = 60 reissues = 60 printed_letters = false };
        if issuers == 2 {
            settings.extend(toml::toml! { second_issuer = "The scrutineers" });
        }
        let mut desks = vec![new_vote(&federation, "vote-0", settings)];
        desks.extend((issuers == 2).then(|| federation.desk("second-0")));
        let list = usual_members();
        let rights = list.iter().map(|(id, &region)| (id.clone(), Right::Online(region))).collect();
        let (random, codes) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
        let mut game = Self { federation, random, desks, steps: 0, rights, codes };
        game.start_round();
        game
    }

    fn play(mut self) {
        while self.steps < STEPS {
            self.steps += 1;
            let id = *PEOPLE.choose(&mut self.random).unwrap();
            let region = *REGIONS.choose(&mut self.random).unwrap();
            match self.random.random_range(0..20) {
                0..4 => self.revoke(id),
                4..9 => self.add(id, region),
                9..12 => self.reissue(id),
                12 => self.paper(id),
                13..15 => self.move_to(id, region),
                15 => self.hold_again(),
                16..18 => self.invite(),
                _ => self.look_up(id),
            }
        }
        self.invite();
        self.try_every_code();
    }

    /// Every other reissue has no name, as the guide has it.
    fn named(&self, command: &str) -> String {
        let is_change = !command.starts_with("paper") && !command.starts_with("look-up");
        let is_plain = command.starts_with("reissue") && self.steps.is_multiple_of(2);
        if is_change && !is_plain {
            format!("{command} --request {}", self.steps)
        } else {
            command.into()
        }
    }

    fn run(&self, desk: usize, code: i32, command: &str) -> Value {
        let said = issuer(&self.desks[desk], code, &self.named(command));
        await_all_servers(&self.federation);
        said
    }

    fn any_desk(&mut self) -> usize {
        self.random.random_range(0..self.desks.len())
    }

    fn revoke(&mut self, id: &str) {
        let code = match self.rights.get(id) {
            Some(Right::Online(_)) => 0,
            Some(Right::Paper) => 3,
            None => return,
        };
        for desk in 0..self.desks.len() {
            self.run(desk, code, &format!("revoke {id}"));
        }
        if code == 0 {
            self.rights.remove(id);
        }
    }

    fn add(&mut self, id: &str, region: &'static str) {
        let command = format!("add {id} --unusual-id --constituency {region}");
        if self.rights.contains_key(id) {
            // Adding someone again gives no code.
            let said =
                self.desks[0].expect(0, &format!("parmix issuer {command} --json || test $? = 3"));
            assert!(said.parse::<Value>().unwrap()["link"].is_null(), "{said}");
            return;
        }
        self.place(id, region, &command);
    }

    fn move_to(&mut self, id: &str, region: &'static str) {
        let command = format!("move {id} --to {region}");
        if matches!(self.rights.get(id), Some(Right::Online(from)) if *from != region) {
            self.place(id, region, &command);
        } else {
            self.run(0, 3, &command);
        }
    }

    fn place(&mut self, id: &str, region: &'static str, command: &str) {
        let mut said = vec![self.run(0, 0, command)];
        if self.desks.len() == 2 {
            said.push(self.run(1, 0, &format!("{command} --number {}", said[0]["voter_number"])));
        }
        let links = said.iter().map(|said| said["link"].as_str().unwrap().to_owned());
        self.codes.entry(id.into()).or_default().push(links.collect());
        self.rights.insert(id.into(), Right::Online(region));
    }

    fn reissue(&mut self, id: &str) {
        let (desk, command) = (self.any_desk(), format!("reissue {id}"));
        if !self.rights.contains_key(id) {
            self.run(desk, 3, &command);
            return;
        }
        if self.random.random_bool(0.5) {
            self.desks[desk]
                .expect(1, &format!("parmix issuer {} > /dev/full", self.named(&command)));
        }
        let mut links = self.codes[id].last().unwrap().clone();
        links[desk] = self.run(desk, 0, &command)["link"].as_str().unwrap().to_owned();
        self.codes.get_mut(id).unwrap().push(links);
    }

    fn paper(&mut self, id: &str) {
        let (desk, command) = (self.any_desk(), format!("paper {id}"));
        if let Some(Right::Online(_)) = self.rights.get(id) {
            assert_eq!(self.run(desk, 0, &command)["state"], "hand-out");
            self.rights.insert(id.into(), Right::Paper);
        } else {
            self.run(desk, 3, &command);
        }
    }

    fn look_up(&mut self, id: &str) {
        let (desk, is_known) = (self.any_desk(), self.codes.contains_key(id));
        let state = match self.rights.get(id) {
            Some(Right::Online(_)) => "not-voted",
            Some(Right::Paper) => "on-paper",
            None if is_known => "revoked",
            None => "refused",
        };
        assert_eq!(
            self.run(desk, if is_known { 0 } else { 3 }, &format!("look-up {id}"))["state"],
            state
        );
    }

    /// Aborts the round, and holds the vote again with the same codes. Those who had paper stay marked.
    fn hold_again(&mut self) {
        abort(&self.federation, &self.desks[0]);
        correct(&self.desks[0]);
        self.propose_and_approve();
    }

    /// Starts a round, perhaps corrects it, and makes the letters.
    fn start_round(&mut self) {
        self.propose_and_approve();
        if self.random.random_bool(0.5) {
            correct(&self.desks[0]);
            self.propose_and_approve();
        }
        self.codes = self.rights.keys().map(|id| (id.clone(), vec![Vec::new()])).collect();
        for desk in &self.desks {
            desk.follow("invite");
            for (id, link) in links(desk, "letters") {
                self.codes.get_mut(&id).unwrap()[0].push(link);
            }
        }
    }

    fn propose_and_approve(&mut self) {
        if propose(&mut self.desks[0], 0, "").contains("give for-second-issuer.secret") {
            make_roll_with(&self.desks[0], &self.desks[1]);
            propose(&mut self.desks[0], 0, "");
        }
        start(&mut self.federation, &self.desks[0]);
        for second in &self.desks[1..] {
            ["register.json", "manifest.json"]
                .into_iter()
                .for_each(|file| self.desks[0].send(file, second, file));
        }
    }

    fn invite(&self) {
        for (at, desk) in self.desks.iter().enumerate() {
            desk.follow("invite");
            for (id, link) in links(desk, "letters") {
                let in_force = self.codes[&id].last().filter(|_| self.rights.contains_key(&id));
                assert_eq!(
                    in_force.map(|links| &links[at]),
                    Some(&link),
                    "the letter of {id} is void"
                );
            }
        }
    }

    fn try_every_code(&self) {
        open(&self.federation);
        for (id, codes) in &self.codes {
            let mut counted = Vec::new();
            for (at, code) in codes.iter().enumerate() {
                assert!(code.len() == self.desks.len(), "a code of {id} is not known");
                if votes(&self.desks[0], &Vec::from_iter(code.iter().map(String::as_str))) {
                    counted.push(at);
                }
            }
            if let Some(Right::Online(region)) = self.rights.get(id) {
                assert_eq!(counted, [codes.len() - 1], "only the last code of {id} must count");
                let said = self.desks[0].expect(0, &format!("parmix issuer look-up {id}"));
                assert!(said.contains(&format!("in {region})")));
            } else {
                assert!(counted.is_empty(), "{id} has voted");
            }
        }
    }
}
