//! Random sequences of the organiser's and the issuers' commands, held against a small model of who may vote.
//!
//! The model knows nothing of slots or notes: only where each person votes, if they do. At the end every code of
//! the last round is tried, and each person must have the one vote that the model gives them.
//! `PARMIX_SEED` picks one seed, and `PARMIX_SEEDS` says how many to play.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use crate::{
    corrections::abort,
    federation::{Federation, point_at},
    guide::Desk,
    office::{
        REGIONS, await_all_servers, correct, issuer, links, list_of, make_roll_with, new_vote,
        open, propose, start, usual_members, votes,
    },
};

const STEPS: usize = 40;
/// The first four are on the first list.
const PEOPLE: [&str; 6] = ["1", "2", "6", "7", "eve", "fay"];
/// An issuer's folder as it was when its round started.
const COPY: &str = r#""$PWD-at-start""#;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Right {
    Online(&'static str),
    Paper(&'static str),
}

struct Game {
    federation: Federation,
    random: ChaCha8Rng,
    /// The first issuer's folder, and any second's.
    desks: Vec<Desk>,
    folders: usize,
    has_letters: bool,
    /// Whether the commands are those that bring a correction up to date.
    is_catching_up: bool,
    list: BTreeMap<String, &'static str>,
    /// What the confirmed commands have given each person.
    rights: BTreeMap<String, Right>,
    /// The issuer who handed each person their paper ballot.
    paper_desks: BTreeMap<String, usize>,
    /// For each person, the links of all issuers after each change in the current round. An empty link stands for
    /// the one in that issuer's letter, until there is one.
    codes: BTreeMap<String, Vec<Vec<String>>>,
    /// Each person's additions (true) and revocations (false), with their rounds.
    changes: BTreeMap<String, Vec<(String, bool)>>,
}

#[test]
fn each_person_has_one_vote_after_random_commands_of_one_issuer() {
    seeds().for_each(|seed| Game::new(seed, 1).play());
}

#[test]
fn each_person_has_one_vote_after_random_commands_of_two_issuers() {
    seeds().for_each(|seed| Game::new(seed, 2).play());
}

#[test]
fn each_person_has_one_vote_whichever_of_an_open_round_and_its_correction_is_kept() {
    seeds().for_each(|seed| Game::opening("in 0s", seed, 1 + seed as usize % 2).play_while_open());
}

fn seeds() -> std::ops::Range<u64> {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse().unwrap());
    setting("PARMIX_SEED").map_or(0..setting("PARMIX_SEEDS").unwrap_or(2), |seed| seed..seed + 1)
}

impl Game {
    fn new(seed: u64, issuers: usize) -> Self {
        Self::opening("in 10m", seed, issuers)
    }

    fn opening(open: &str, seed: u64, issuers: usize) -> Self {
        println!("PARMIX_SEED={seed}");
        let federation = Federation::set_up();
        let mut settings = toml::toml! { late_members = 60 reissues = 60 printed_letters = false };
        settings.insert("open".into(), open.into());
        if issuers == 2 {
            settings.extend(toml::toml! { second_issuer = "The scrutineers" });
        }
        let mut desks = vec![new_vote(&federation, "vote-0", settings)];
        desks.extend((issuers == 2).then(|| federation.desk("second-0")));
        let list = usual_members();
        let rights = list.iter().map(|(id, &region)| (id.clone(), Right::Online(region))).collect();
        let (random, codes) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
        let mut game = Self {
            federation,
            random,
            desks,
            folders: 1,
            has_letters: false,
            is_catching_up: false,
            list,
            rights,
            paper_desks: BTreeMap::new(),
            codes,
            changes: BTreeMap::new(),
        };
        game.start_round("", "");
        game
    }

    fn play(mut self) {
        for _ in 0..STEPS {
            let id = *PEOPLE.choose(&mut self.random).unwrap();
            let region = *REGIONS.choose(&mut self.random).unwrap();
            match self.random.random_range(0..20) {
                0..4 => self.revoke(id),
                4..9 => self.add(id, region),
                9..12 => self.reissue(id),
                12 => self.paper(id),
                13..15 => self.decline_a_correction(),
                15..17 => self.correct(id),
                17 => self.invite(),
                _ => self.look_up(id),
            }
        }
        self.invite();
        self.try_every_code();
    }

    /// Each correction is of a round that has opened, and goes on beside it until the bodies abort either.
    fn play_while_open(mut self) {
        self.invite();
        let mut is_kept = self.random.random_bool(0.5);
        for _ in 0..3 {
            (0..STEPS / 8).for_each(|_| self.change_something());
            self.correct_an_open_round(is_kept);
            is_kept = !is_kept;
        }
        (0..STEPS / 8).for_each(|_| self.change_something());
        self.try_every_code();
    }

    fn change_something(&mut self) {
        let id = *PEOPLE.choose(&mut self.random).unwrap();
        let region = *REGIONS.choose(&mut self.random).unwrap();
        match self.random.random_range(0..8) {
            0..2 => self.revoke(id),
            2..5 => self.add(id, region),
            5..7 => self.reissue(id),
            _ => self.paper(id),
        }
    }

    fn correct_an_open_round(&mut self, is_kept: bool) {
        let (old, codes) = (self.desks.clone(), self.codes.clone());
        self.start_correction();
        // Whichever round confirmed a change now, the other would lack it.
        for desks in [&old, &self.desks] {
            let (id, desk) = (PEOPLE.choose(&mut self.random), desks.choose(&mut self.random));
            let commands = ["revoke", "reissue", "paper", "add --constituency Isles"];
            let command = commands.choose(&mut self.random).unwrap();
            desk.unwrap().expect(1, &format!("parmix issuer {command} {}", id.unwrap()));
        }
        let given_up = if is_kept { &self.desks[0] } else { &old[0] };
        abort(&self.federation, given_up);
        let is_over =
            if is_kept { r#"grep -v "replaces[^]]*$OLD""# } else { r#"grep -v "rivals[^]]*$OLD""# };
        for body in &self.federation.bodies {
            let old = old[0].get("ROUND");
            body.wait_for(&format!(r#"OLD={old}; curl -f "$URL/v1/rounds" | {is_over}"#));
        }
        if is_kept {
            (self.desks, self.codes, self.has_letters) = (old, codes, true);
            self.federation.bodies.iter_mut().for_each(|body| point_at(body, &self.desks[0]));
        } else {
            self.make_changes_again();
            self.invite();
        }
    }

    fn run(&self, desk: usize, code: i32, command: &str) -> Value {
        let said = issuer(&self.desks[desk], code, command);
        await_all_servers(&self.federation);
        said
    }

    /// Revokes or adds. To undo a replaced round's move or reinstatement takes a `drop`, which catching up never does.
    fn change(&self, desk: usize, id: &str, command: &str) -> Value {
        let attempt = format!("parmix issuer {command} --json 2> /dev/null || test $? = 3");
        let said: Value = self.desks[desk].expect(0, &attempt).parse().unwrap();
        let is_due = self.takes_a_drop(id, command.starts_with("add"));
        assert_eq!(said["state"] == "refused", is_due, "{command}: {said}");
        if !is_due {
            await_all_servers(&self.federation);
            return said;
        }
        assert!(said["why"].to_string().contains("would undo"), "{said}");
        self.run(desk, 0, &format!("drop {id}"));
        self.run(desk, 0, command)
    }

    /// Whether this would undo the person's last change of an earlier round, which itself undid another.
    fn takes_a_drop(&self, id: &str, is_addition: bool) -> bool {
        let (changes, round) = (self.changes.get(id), self.desks[0].get("ROUND"));
        let (now, earlier): (Vec<_>, Vec<_>) =
            changes.into_iter().flatten().partition(|(made_in, _)| made_in == round);
        let has_turned = [true, false].iter().all(|kind| earlier.iter().any(|it| it.1 == *kind));
        // A revocation that was made again is still the last word.
        let is_last = now.iter().all(|it| is_addition && !it.1);
        let undoes = earlier.last().is_some_and(|it| it.1 != is_addition);
        !self.is_catching_up && has_turned && is_last && undoes
    }

    fn note_change(&mut self, id: &str, is_addition: bool) {
        let round = self.desks[0].get("ROUND").to_owned();
        self.changes.entry(id.into()).or_default().push((round, is_addition));
    }

    fn any_desk(&mut self) -> usize {
        self.random.random_range(0..self.desks.len())
    }

    fn revoke(&mut self, id: &str) {
        let code = match self.rights.get(id) {
            Some(Right::Online(_)) => 0,
            Some(Right::Paper(_)) => 3,
            None => return,
        };
        for desk in 0..self.desks.len() {
            let command = format!("revoke {id}");
            _ = if code == 0 {
                self.change(desk, id, &command)
            } else {
                self.run(desk, code, &command)
            };
        }
        if code == 0 {
            self.rights.remove(id);
            self.note_change(id, false);
        }
    }

    fn add(&mut self, id: &str, region: &'static str) {
        let command = format!("add {id} --constituency {region}");
        if self.rights.contains_key(id) {
            // Adding someone again either fails, or gives the code that they have.
            let said =
                self.desks[0].expect(0, &format!("parmix issuer {command} --json || test $? = 3"));
            if let Some(link) = said.parse::<Value>().unwrap()["link"].as_str() {
                assert_eq!(self.rights[id], Right::Online(region));
                assert_eq!(link, self.codes[id].last().unwrap()[0]);
            }
            return;
        }
        let mut said = vec![self.change(0, id, &command)];
        if self.desks.len() == 2 {
            said.push(self.change(
                1,
                id,
                &format!("{command} --number {}", said[0]["voter_number"]),
            ));
        }
        let links = said.iter().map(|said| said["link"].as_str().unwrap().to_owned());
        self.codes.entry(id.into()).or_default().push(links.collect());
        self.rights.insert(id.into(), Right::Online(region));
        self.note_change(id, true);
    }

    fn reissue(&mut self, id: &str) {
        let (desk, command) = (self.any_desk(), format!("reissue {id}"));
        if !matches!(self.rights.get(id), Some(Right::Online(_))) {
            self.run(desk, 3, &command);
            return;
        }
        if self.random.random_bool(0.5) {
            self.desks[desk].expect(1, &format!("parmix issuer {command} > /dev/full"));
        }
        let mut links = self.codes[id].last().unwrap().clone();
        links[desk] = self.run(desk, 0, &command)["link"].as_str().unwrap().to_owned();
        self.codes.get_mut(id).unwrap().push(links);
    }

    fn paper(&mut self, id: &str) {
        let (desk, command) = (self.any_desk(), format!("paper {id}"));
        if let Some(&Right::Online(region)) = self.rights.get(id) {
            assert_eq!(self.run(desk, 0, &command)["state"], "hand-out");
            self.paper_desks.insert(id.into(), desk);
            self.rights.insert(id.into(), Right::Paper(region));
        } else {
            self.run(desk, 3, &command);
        }
    }

    fn look_up(&mut self, id: &str) {
        let (desk, is_known) = (self.any_desk(), self.codes.contains_key(id));
        let state = match self.rights.get(id) {
            Some(Right::Online(_)) => "not-voted",
            Some(Right::Paper(_)) => "on-paper",
            None if is_known => "revoked",
            None => "refused",
        };
        assert_eq!(
            self.run(desk, if is_known { 0 } else { 3 }, &format!("look-up {id}"))["state"],
            state
        );
    }

    fn decline_a_correction(&mut self) {
        let list = list_of(&self.list);
        self.desks[0]
            .write("members.csv", &list.replace("\n3,", "\nada,").replace("\n8,", "\nbo,"));
        self.desks[0].expect(0, "echo no | parmix propose || test $? = 4");
        self.desks[0].write("members.csv", &list);
        self.desks[0].expect(0, "parmix propose");
    }

    /// Corrects the title, and perhaps brings one person's row up to date.
    fn correct(&mut self, id: &str) {
        if self.random.random_bool(0.5) {
            match self.rights.get(id) {
                Some(&(Right::Online(region) | Right::Paper(region))) => {
                    self.list.insert(id.into(), region)
                }
                None => self.list.remove(id),
            };
        }
        self.start_correction();
        self.make_changes_again();
    }

    fn start_correction(&mut self) {
        let (mut first_options, mut second_options) = (String::new(), String::new());
        if std::mem::take(&mut self.has_letters) {
            first_options = format!("--replaces {}", self.desks[0].get("ROUND"));
            let last = format!("second-{}", self.folders - 1);
            second_options = format!("--changes-from ../{last}");
            // The last folder may be that of a correction that was aborted.
            for kept in self.desks[1..].iter().filter(|it| !it.dir.ends_with(&last)) {
                second_options += &format!(" --changes-from {}", kept.dir.display());
            }
            let plan = self.desks[0].read("round.toml");
            for (desk, name) in self.desks.iter_mut().zip(["organiser/vote", "second"]) {
                *desk = self.federation.desk(&format!("{name}-{}", self.folders));
            }
            self.desks[0].write("round.toml", &plan);
            self.folders += 1;
        }
        self.desks[0].write("members.csv", &list_of(&self.list));
        correct(&self.desks[0]);
        self.start_round(&first_options, &second_options);
    }

    fn start_round(&mut self, first_options: &str, second_options: &str) {
        if propose(&mut self.desks[0], 0, first_options).contains("to the second issuer") {
            make_roll_with(&self.desks[0], &self.desks[1], second_options);
            propose(&mut self.desks[0], 0, first_options);
        }
        start(&mut self.federation, &self.desks[0]);
        for second in &self.desks[1..] {
            self.desks[0].send("manifest.json", second, "manifest.json");
        }
        for desk in &self.desks {
            desk.expect(0, &format!("rm -rf {COPY} && cp -r . {COPY}"));
        }
        let letter = vec![String::new(); self.desks.len()];
        self.codes = self.list.keys().map(|id| (id.clone(), vec![letter.clone()])).collect();
    }

    /// The new board has only the list. Each difference from the model must stop the letters until it is mended.
    fn make_changes_again(&mut self) {
        let listed = self.list.iter().map(|(id, &region)| (id.clone(), Right::Online(region)));
        let wanted = std::mem::replace(&mut self.rights, listed.collect());
        self.is_catching_up = true;
        for id in PEOPLE {
            let region = wanted.get(id).map(|&(Right::Online(it) | Right::Paper(it))| it);
            if self.list.get(id) != region.as_ref() {
                assert!(self.desks[0].expect(1, "parmix invite").contains(&format!("  {id} was")));
                self.revoke(id);
                region.into_iter().for_each(|region| self.add(id, region));
            }
            if let Some(&paper @ Right::Paper(_)) = wanted.get(id) {
                let desk = self.paper_desks[id];
                let refusal = self.desks[desk].expect(1, "parmix invite");
                assert!(refusal.contains(&format!("  {id} was marked for paper")));
                assert_eq!(self.run(desk, 0, &format!("paper {id}"))["state"], "on-paper");
                self.rights.insert(id.into(), paper);
            }
        }
        self.is_catching_up = false;
        assert_eq!(self.rights, wanted);
    }

    fn invite(&mut self) {
        for (at, desk) in self.desks.iter().enumerate() {
            desk.follow("invite");
            if !self.has_letters {
                // A copy from before any change gives every first code, also those that are void by now.
                let drop = format!("parmix issuer drop {} || test $? = 3", PEOPLE.join(" "));
                desk.expect(0, &format!("cd {COPY}; {drop}; {drop}; parmix invite"));
                desk.expect(0, &format!("rm -rf first-codes && mv {COPY}/letters first-codes"));
                for (id, link) in links(desk, "first-codes") {
                    let codes = self.codes.get_mut(&id).unwrap();
                    for code in codes.iter_mut().filter(|code| code[at].is_empty()) {
                        code[at] = link.clone();
                    }
                }
            }
            for (id, link) in links(desk, "letters") {
                assert_eq!(self.codes[&id][0][at], link, "the letter of {id} has changed");
            }
        }
        self.has_letters = true;
    }

    fn try_every_code(&self) {
        open(&self.federation);
        for (id, codes) in &self.codes {
            let mut counted = Vec::new();
            for (at, code) in codes.iter().enumerate() {
                assert!(code.iter().all(|link| !link.is_empty()), "a code of {id} is not known");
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
