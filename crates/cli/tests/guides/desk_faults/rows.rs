//! The same game about rows: imports, amendments, additions, merges, take-overs, outages and `forget` in linked copies.
//!
//! The addresses differ by one sign, accent or zero, and members move back to where they were. The model knows only what
//! each command was given and how it ended. A letter must have the address that was last confirmed, and a member the
//! standing that was last confirmed, unless a later command was killed or had no answer.

use std::collections::BTreeMap;

use rand::{RngExt, seq::IndexedRandom};

use super::Game;
use crate::{
    model::seeds,
    office::{resume, stall},
};

const STEPS: usize = 60;
const ADDRESSES: [&str; 5] =
    ["12 Mill Road", "1/2 Mill Road", "012 Mill Road", "12 Míll Road", "12 Millroad"];
/// Each with its name. The first two are on the roll.
const MEMBERS: [(&str, &str); 3] = [("1", "Member 1"), ("2", "Member 2"), ("501", "Eve Roy")];
const NEWCOMERS: [&str; 3] = ["Zed Young", "Yan Berg", "Una Holt"];

struct Rows {
    game: Game,
    /// By id: whether the member has a vote, where that is certain.
    has_vote: BTreeMap<&'static str, bool>,
    /// Those who hold the ids now.
    members: [(&'static str, &'static str); 3],
}

#[test]
fn no_import_merge_or_resume_undoes_a_confirmed_change_with_one_issuer() {
    seeds().for_each(|seed| Rows::play(seed, 1, false));
}

#[test]
fn no_import_merge_or_resume_undoes_a_confirmed_change_with_two_issuers() {
    seeds().for_each(|seed| Rows::play(seed, 2, false));
}

#[test]
fn no_newcomers_code_goes_to_the_address_of_their_ids_last_holder() {
    seeds().for_each(|seed| Rows::play(seed, 1, true));
}

impl Rows {
    fn play(seed: u64, issuers: usize, do_ids_pass: bool) {
        let has_vote = BTreeMap::from([("1", true), ("2", true), ("501", false)]);
        let mut rows = Self { game: Game::new(seed, issuers), has_vote, members: MEMBERS };
        for step in 1..=STEPS {
            let game = &mut rows.game;
            game.step = step;
            let issuer = game.random.random_range(0..issuers);
            let member @ (id, _) = *rows.members.choose(&mut game.random).unwrap();
            let address = *ADDRESSES.choose(&mut game.random).unwrap();
            match game.random.random_range(0..20) {
                _ if step == STEPS / 2 => rows.outage(member, address),
                2..4 | 19 if do_ids_pass => rows.pass_on(address),
                0..4 => rows.amend(issuer, id, address),
                4..9 => rows.import(issuer, if id == "2" { "2" } else { "1" }, address),
                9..12 => rows.add(member, address, ""),
                12..14 => rows.revoke(id, ""),
                14 => {
                    _ = game
                        .run(issuer, &format!("$KILL parmix issuer reissue {id} --out out-{step}"))
                }
                15 => rows.resume(issuer),
                16..18 => game.copy(issuer),
                18 => rows.take_over(issuer),
                _ => rows.forget_a_linked_copy(issuer),
            }
            rows.game.run(issuer, &format!("parmix mail --again {id}"));
        }
        (0..issuers).for_each(|issuer| rows.resume(issuer));
        println!("{:?}", rows.game.counts);
        assert!(
            ["killed", "letters", if do_ids_pass { "passed on" } else { "imported" }]
                .iter()
                .all(|it| rows.game.counts.contains_key(it))
        );
        rows.game.count_votes();
    }

    fn addresses(&mut self, issuer: usize, id: &str) -> &mut Vec<String> {
        self.game.issuers[issuer].addresses.get_mut(id).unwrap()
    }

    /// Runs a script that gives a member an address. Returns its exit code.
    fn give(&mut self, issuer: usize, (id, address): (&str, &str), script: &str) -> i32 {
        self.addresses(issuer, id).push(address.into());
        let code = self.game.run(issuer, script);
        match code {
            0 => *self.addresses(issuer, id) = vec![address.into()],
            1 | 3 => _ = self.addresses(issuer, id).pop(),
            _ => {}
        }
        code
    }

    fn amend(&mut self, issuer: usize, id: &str, address: &str) {
        let script = format!("$KILL parmix issuer amend {id} --set 'address={address}'");
        self.give(issuer, (id, address), &script);
    }

    fn add(&mut self, (id, name): (&'static str, &str), address: &str, more: &str) {
        let script = format!(
            "printf 'id,name,region,address\\n{id},{name},North,{address}\\n' > late.csv && $KILL parmix issuer add \
             --list late.csv --request {0} --out out-{0} {more}",
            self.game.step
        );
        let issuers = 0..self.game.issuers.len();
        let codes = Vec::from_iter(issuers.map(|issuer| self.give(issuer, (id, address), &script)));
        self.note(id, true, &codes);
    }

    fn revoke(&mut self, id: &'static str, more: &str) {
        let script = format!("$KILL parmix issuer revoke {id} --request {} {more}", self.game.step);
        let issuers = 0..self.game.issuers.len();
        let codes = Vec::from_iter(issuers.map(|issuer| self.game.run(issuer, &script)));
        self.note(id, false, &codes);
    }

    /// The holder of the id 2 leaves, and a newcomer gets it. Their name may be filed first, and their row may have no address.
    fn pass_on(&mut self, address: &str) {
        self.resume(0);
        let (id, last) = self.members[1];
        let others = Vec::from_iter(NEWCOMERS.into_iter().filter(|name| *name != last));
        let name = *others.choose(&mut self.game.random).unwrap();
        // A conflict would keep the addition back.
        let settle =
            format!("parmix issuer amend {id} --set 'name={last}' --set 'address=9 Left Lane'");
        let revoke = format!("parmix issuer revoke {id} --request left-{}", self.game.step);
        self.addresses(0, id).push("9 Left Lane".into());
        assert_eq!(self.game.run_in(0, 0, &format!("{revoke} && {settle}")), 0);
        if self.game.random.random_bool(0.5) {
            let rename = format!("parmix issuer amend {id} --set 'name={name}'");
            assert_eq!(self.game.run_in(0, 0, &rename), 0);
        }
        let address = if self.game.random.random_bool(0.5) { address } else { "" };
        *self.addresses(0, id) = vec![address.into()];
        let add = format!(
            "printf 'id,name,region,address\\n{id},{name},North,{address}\\n' > late.csv && $KILL parmix issuer add \
             --list late.csv --request {}",
            self.game.step
        );
        // A repeat gives no code if the first try has made a conflict. The next look-up shows that they were added.
        while self.game.run_in(0, 0, &add) == 137 {
            self.game.run_in(0, 0, &format!("parmix mail --again {id}"));
        }
        self.game.run_in(0, 0, &format!("parmix mail --again {id}"));
        self.members[1] = (id, name);
        self.has_vote.insert(id, true);
        *self.game.counts.entry("passed on").or_default() += 1;
    }

    fn note(&mut self, id: &'static str, has_vote: bool, codes: &[i32]) {
        if codes.iter().all(|code| *code == 0) {
            self.has_vote.insert(id, has_vote);
        } else if !codes.iter().all(|code| [1, 3].contains(code)) {
            self.has_vote.remove(id);
        }
    }

    /// A change gets no certain answer, and the clerk then asks for the opposite.
    fn outage(&mut self, member @ (id, _): (&'static str, &str), address: &str) {
        (0..self.game.issuers.len()).for_each(|issuer| self.resume(issuer));
        self.revoke(id, "");
        stall(&mut self.game.federation);
        self.game.is_stalled = true;
        self.add(member, address, "--patience 2");
        resume(&mut self.game.federation);
        self.game.is_stalled = false;
        self.game.step += STEPS;
        self.revoke(id, "");
        (0..self.game.issuers.len()).for_each(|issuer| self.resume(issuer));
    }

    fn resume(&mut self, issuer: usize) {
        self.merge_all(issuer);
        self.game.run_in(issuer, 0, "parmix issuer resume");
        for (id, has_vote) in &self.has_vote {
            let look_up = format!("parmix issuer look-up {id} || test $? = 3");
            let said = self.game.issuers[0].copies[0].expect(0, &look_up);
            assert_eq!(said.contains("has not voted"), *has_vote, "{said}");
        }
    }

    /// The first copy is then in charge, unless the one in charge is lost.
    fn merge_all(&mut self, issuer: usize) {
        let copies = &self.game.issuers[issuer].copies;
        for other in &copies[1..] {
            copies[0]
                .expect(0, &format!("parmix issuer merge {} || test $? = 3", other.dir.display()));
        }
    }

    /// The membership system changes one address, rightly or not, and its export is imported.
    fn import(&mut self, issuer: usize, id: &'static str, address: &str) {
        self.resume(issuer);
        self.settle(issuer, id);
        let desk = self.game.issuers[issuer].copies[0].clone();
        let list = desk.read("members.csv");
        let line = list.lines().find(|line| line.starts_with(&format!("{id},"))).unwrap();
        let (rest, listed) = line.rsplit_once(',').unwrap();
        desk.write(
            "members.csv",
            &list.replace(&format!("\n{line}\n"), &format!("\n{rest},{address}\n")),
        );
        let import = "echo yes | $KILL parmix issuer import";
        let before = self.addresses(issuer, id).clone();
        self.addresses(issuer, id).push(address.into());
        while self.game.run_in(issuer, 0, import) == 137 {}
        *self.addresses(issuer, id) = before.clone();
        if !self.settle(issuer, id) && listed != address {
            assert!(
                before.iter().any(|own| own == listed || own == address),
                "{listed} to {address} in the list has undone the desk's {before:?} unasked"
            );
            *self.addresses(issuer, id) = vec![address.into()];
            *self.game.counts.entry("imported").or_default() += 1;
        }
    }

    /// Imports the list as it is, which may take back what a merged copy has imported. If that shows a conflict, checks that
    /// no code is sent, and settles it as a person would.
    fn settle(&mut self, issuer: usize, id: &str) -> bool {
        let desk = self.game.issuers[issuer].copies[0].clone();
        let is_open =
            |line: &str| line.starts_with(&format!("  {id} ")) && line.ends_with("is against it");
        if !desk.expect(0, "echo yes | parmix issuer import").lines().any(is_open) {
            return false;
        }
        desk.expect(1, &format!("parmix mail --again {id}"));
        let address = *ADDRESSES.choose(&mut self.game.random).unwrap();
        desk.expect(0, &format!("parmix issuer amend {id} --set 'address={address}'"));
        *self.addresses(issuer, id) = vec![address.into()];
        *self.game.counts.entry("settled").or_default() += 1;
        true
    }

    /// The working copy is lost. Another takes over, and sends nothing until it has the addresses that were confirmed.
    fn take_over(&mut self, issuer: usize) {
        if self.game.issuers[issuer].copies.len() < 2 {
            return;
        }
        self.game.issuers[issuer].copies.remove(0);
        self.merge_all(issuer);
        self.game.run_in(issuer, 0, "echo yes | parmix issuer take-over");
        self.game.run_in(issuer, 0, "parmix mail --again 1");
        self.game.run_in(issuer, 0, "parmix issuer resume");
        // A yes to this folder's list, which lacks what was lost, must send nothing astray.
        self.game.run_in(issuer, 0, "echo yes | parmix issuer import");
        for (id, _) in MEMBERS {
            self.game.run_in(issuer, 0, &format!("parmix mail --again {id}"));
        }
        let mut export = "id,name,region,address\n".to_owned();
        for (id, name) in self.members {
            export += &format!("{id},{name},North,{}\n", self.addresses(issuer, id)[0]);
        }
        self.game.issuers[issuer].copies[0].write("export.csv", &export);
        assert_eq!(
            self.game.run_in(issuer, 0, "echo yes | parmix issuer import --list export.csv"),
            0
        );
        *self.game.counts.entry("taken over").or_default() += 1;
    }

    fn forget_a_linked_copy(&mut self, issuer: usize) {
        let (desk, step) = (&self.game.issuers[issuer].copies[0], self.game.step);
        let name = format!("../linked-{issuer}-{step}");
        desk.expect(
            0,
            &format!("cp -al . {name} && cd {name} && echo yes | parmix forget --everything"),
        );
        desk.expect(0, &format!("test ! -e {name}/issuer.secret && parmix issuer look-up 1"));
    }
}
