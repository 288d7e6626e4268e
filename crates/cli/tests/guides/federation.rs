//! Five bodies and an organiser, who follow the guides as far as the letters.

use std::fs;

use parmix_lab::Ports;
use serde_json::Value;
use tempfile::TempDir;

use crate::guide::{Desk, Running, block, cell};

const BODIES: [&str; 5] = ["north", "south", "east", "west", "scrutineer"];

pub struct Federation {
    pub nodes: Vec<Option<Running>>,
    pub bodies: Vec<Desk>,
    temp: TempDir,
    ports: Ports,
}

impl Federation {
    /// All that is done once. No file passes between the organiser and a body after this.
    pub fn set_up() -> Self {
        Self::set_up_with("https", "--tls-certificate fullchain.pem --tls-key privkey.pem")
    }

    /// The same, with another `scheme` in the nodes' URLs, and other `tls` options.
    pub fn set_up_with(scheme: &str, tls: &str) -> Self {
        let (temp, mut ports) = (TempDir::new().unwrap(), Ports::default());
        let authority = temp.path().join("authority.pem");
        let organiser = Desk::new(temp.path().join("organiser"), &authority);
        let mut bodies =
            Vec::from(BODIES.map(|name| Desk::new(temp.path().join(name), &authority)));
        let certificates = bodies.iter().map(certify).collect::<String>();
        fs::write(authority, certificates).unwrap();

        for (body, name) in bodies.iter_mut().zip(BODIES) {
            body.set("NAME", name);
            body.set("HOST", "127.0.0.1");
            body.set("PORT", ports.reserve_run(2).unwrap().port());
            body.set("URL", format!("{scheme}://{}", ports.reserve().unwrap()));
            body.set("ROLE", if name == "scrutineer" { "--witness" } else { "" });
            body.set("TLS", tls);
            body.follow("init");
            body.send("node/public.json", &organiser, &format!("{name}.json"));
        }
        organiser.write("federation.toml", block("file=federation.toml"));
        let said = organiser.follow("federation");

        let mut nodes = vec![];
        for body in &mut bodies {
            organiser.send("federation/federation.json", body, "federation.json");
            body.set("FEDERATION", "0".repeat(64));
            assert!(body.expect(1, block("step=join")).contains("do not join"));
            body.set("FEDERATION", announced(&said, "Federation "));
            let joined = body.follow("join");
            write_down_key(body, &joined);
            nodes.push(Some(body.start("serve")));
        }
        bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$URL/healthz""#));
        Self { nodes, bodies, temp, ports }
    }

    /// Makes a second federation, in which these bodies have new nodes at new addresses. Returns their old ones.
    pub fn replace_bodies<const N: usize>(
        &mut self,
        moved: [usize; N],
    ) -> [(Desk, Option<Running>); N] {
        let organiser = self.desk("organiser");
        let leavers = moved.map(|number| {
            let (old, mut new) = (self.bodies[number].clone(), self.bodies[number].clone());
            new.dir = self.desk(&format!("new-{number}")).dir;
            ["fullchain.pem", "privkey.pem"]
                .into_iter()
                .for_each(|file| old.send(file, &new, file));
            new.set("PORT", self.ports.reserve_run(2).unwrap().port());
            new.set("URL", format!("https://{}", self.ports.reserve().unwrap()));
            new.follow("init");
            new.send("node/public.json", &organiser, &format!("{}.json", BODIES[number]));
            self.bodies[number] = new;
            (old, self.nodes[number].take())
        });
        let said = organiser.follow("second-federation");
        for (body, node) in self.bodies.iter_mut().zip(&mut self.nodes) {
            body.wait_for("test ! -e node/rounds/*/approved -o -e node/rounds/*/retired");
            *node = None;
            organiser.send("federation-2/federation.json", body, "federation.json");
            body.set("FEDERATION", announced(&said, "Federation "));
            body.follow("join");
            *node = Some(body.start("serve"));
            body.wait_for(r#"curl -f "$URL/healthz""#);
        }
        leavers
    }

    /// Proposes a round from a new folder of the organiser's, and returns that.
    pub fn propose(&self, name: &str, open: &str, cutoff: &str) -> Desk {
        let mut organiser = self.new_round(name);
        write_plan(&organiser, toml::toml! { open = open cutoff = cutoff });
        propose_from(&mut organiser);
        organiser
    }

    /// A new folder of the organiser's, with the guide's members.
    pub fn new_round(&self, name: &str) -> Desk {
        let organiser = self.desk(&format!("organiser/{name}"));
        let step = block(&format!("step={}", "new")).replace("annual", name);
        organiser.expect(0, &format!("cd ..\n{step}"));
        organiser.write("members.csv", block("file=members.csv"));
        organiser
    }

    /// Corrects the times of a proposed round.
    pub fn replace(&mut self, organiser: &mut Desk, open: &str, cutoff: &str) {
        write_plan(organiser, toml::toml! { open = open cutoff = cutoff });
        assert!(propose_from(organiser).contains("This replaces round"));
        self.bodies.iter_mut().for_each(|body| body.set("ROUND", organiser.get("ROUND")));
    }

    /// These bodies approve the round. From then on it is their `$ROUND`, and `$AT` is its address on their node.
    pub fn approve(&mut self, organiser: &Desk, bodies: impl IntoIterator<Item = usize>) {
        for number in bodies {
            let body = &mut self.bodies[number];
            point_at(body, organiser);
            let said = body.answer(0, "approve", "yes");
            assert!(said.contains("The node starts it now") && !said.contains("lacks its secret"));
            write_down_key(body, &said);
        }
    }

    /// Sends out the letters, and waits until these bodies' nodes have the key.
    pub fn members(&self, organiser: &Desk, bodies: impl IntoIterator<Item = usize>) -> Vec<Desk> {
        organiser.wait_for(block("step=invite").trim());
        let letters = organiser.read("letters/credentials.csv");
        assert!(letters.starts_with("id,name,email,") && letters.contains("\n1041,Ada,"));
        assert!(organiser.read("letters/letters-00001.html").contains("Berg, Bo"));
        organiser.answer(0, "forget", "yes");
        organiser.expect(0, "test ! -e letters -a ! -e letters.secret -a -e issuer.secret");
        let member = |number: usize| {
            let mut member =
                self.desk(&format!("member-{number}-of-{:.8}", organiser.get("ROUND")));
            member.set("LINK", cell(&letters, number, "link"));
            organiser.send("manifest.json", &member, "manifest.json");
            member
        };
        bodies.into_iter().for_each(|body| self.bodies[body].wait_for(r#"curl -f "$AT/v1/key""#));
        (0..letters.lines().count() - 1).map(member).collect()
    }

    /// In rounds that are approved after this, too few servers verify the record for the board to retire the key.
    pub fn keep_keys_from_retiring(&self) {
        for body in &self.bodies[1..3] {
            body.expect(0, "sed -i 's/verify = true/verify = false/' node/node.toml");
        }
    }

    /// Moves every node's clock, so that a round which closes in an hour need not race against the test.
    pub fn skip_an_hour(&self) {
        self.skip_minutes(60);
    }

    /// Sets the nodes' clocks so far ahead of the real time.
    pub fn skip_minutes(&self, minutes: i64) {
        fs::write(self.temp.path().join("clock"), (minutes * 60_000).to_string()).unwrap();
    }

    /// The bodies whose nodes are up.
    pub fn running(&self) -> impl Iterator<Item = &Desk> {
        self.bodies.iter().zip(&self.nodes).filter_map(|(body, node)| node.as_ref().map(|_| body))
    }

    pub fn desk(&self, name: &str) -> Desk {
        Desk::new(self.temp.path().join(name), &self.temp.path().join("authority.pem"))
    }
}

impl Drop for Federation {
    fn drop(&mut self) {
        for body in self.bodies.iter().filter(|_| std::thread::panicking()) {
            println!("{}:\n{}", body.dir.display(), body.read("serve.log"));
        }
    }
}

/// Makes the organiser's round a body's `$ROUND`, and its address on that body's node `$AT`.
pub fn point_at(body: &mut Desk, organiser: &Desk) {
    let manifest: Value = organiser.read("manifest.json").parse().unwrap();
    let name = &manifest["nonce"].as_str().unwrap()[..16];
    body.set("ROUND", organiser.get("ROUND"));
    body.set("AT", format!("{}/rounds/{name}", body.get("URL")));
}

/// Keeps the key that a command has shown as `$PAPER`, and a copy of its backup as `$COPY`.
pub fn write_down_key(body: &mut Desk, said: &str) {
    let word = |part| said.split_whitespace().find(|word| word.contains(part)).unwrap();
    body.set("PAPER", word("KEY1-"));
    body.set("COPY", "stick.backup");
    body.send(word(".backup"), body, "stick.backup");
    body.answer(0, "check-backup", "$PAPER");
}

/// Writes the guide's plan, with `changes`, for a handful of members.
pub fn write_plan(organiser: &Desk, changes: toml::Table) {
    let mut plan: toml::Table = block("file=round.toml").parse().unwrap();
    // These tests skip their clocks to the cutoff, so they give that in place of the guide's close.
    plan.remove("close");
    // Many tests have other members than the guide.
    if organiser.dir.join("members.csv").exists()
        && organiser.read("members.csv") != block("file=members.csv")
        || changes.contains_key("register")
        || changes.contains_key("members")
    {
        plan.remove("member_count");
    }
    plan.extend(toml::toml! { open = "in 0s" cutoff = "in 1h" fewest_ballots = 1 });
    // To the nodes, a skip of their clocks is an outage at the cutoff.
    plan.extend(toml::toml! { auto_extend = "off" });
    plan.extend(changes);
    organiser.write("round.toml", &plan.to_string());
}

/// Proposes the round in this folder, and returns what was printed.
pub fn propose_from(organiser: &mut Desk) -> String {
    let said = organiser.answer(0, "propose", "yes");
    assert!(!said.contains("no one-time key"));
    organiser.set("ROUND", announced(&said, "Round "));
    said
}

fn announced<'a>(said: &'a str, label: &str) -> &'a str {
    said.lines().find_map(|line| line.strip_prefix(label)).unwrap()
}

/// Gives a body a new certificate, and returns it.
pub fn certify(body: &Desk) -> String {
    let key = rcgen::KeyPair::generate().unwrap();
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
    params
        .distinguished_name
        .push(rcgen::DnType::CommonName, body.dir.file_name().unwrap().to_str().unwrap());
    let certificate = params.self_signed(&key).unwrap().pem();
    body.write("privkey.pem", &key.serialize_pem());
    body.write("fullchain.pem", &certificate);
    certificate
}
