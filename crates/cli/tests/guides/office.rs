//! A vote of ten members in two regions, and short ways to run its organiser's and issuers' commands.

use std::collections::BTreeMap;

use parmix_protocol::register::Register;
use serde_json::Value;

use crate::{
    federation::{Federation, write_plan},
    guide::{Desk, block},
};

pub const REGIONS: [&str; 2] = ["North", "Isles"];

/// Members 1 to 5 are in the North, and 6 to 10 in the Isles.
pub fn usual_members() -> BTreeMap<String, &'static str> {
    (1..=10).map(|id| (id.to_string(), REGIONS[usize::from(id > 5)])).collect()
}

pub fn list_of(members: &BTreeMap<String, &str>) -> String {
    let rows = members.iter().map(|(id, region)| format!("{id},Member {id},{region}\n"));
    "id,name,region\n".to_owned() + &rows.collect::<String>()
}

/// A new folder with that vote. It opens in ten minutes, and its roll can change as soon as it has letters.
pub fn new_vote(federation: &Federation, name: &str, mut settings: toml::Table) -> Desk {
    let organiser = federation.new_round(name);
    organiser.write("members.csv", &list_of(&usual_members()));
    let usual = toml::toml! {
        open = "in 10m" approve_by = "in 0s" constituency_column = "region" paper_ballots = 20 comment_bytes = 0
        question = [{ title = "Do you accept?", options = ["Yes", "No"] }]
    };
    for (name, value) in usual {
        settings.entry(name).or_insert(value);
    }
    write_plan(&organiser, settings);
    organiser
}

/// A slip that is mended in `round.toml`.
pub fn correct(organiser: &Desk) {
    organiser.write("round.toml", &organiser.read("round.toml").replacen("Annual", "Annual,", 1));
}

/// Runs `propose` with these options and a yes, and returns what it printed.
#[track_caller]
pub fn propose(organiser: &mut Desk, code: i32, options: &str) -> String {
    let said = organiser.expect(code, &format!("echo yes | parmix propose {options}"));
    if let Some(round) = said.lines().find_map(|line| line.strip_prefix("Round ")) {
        organiser.set("ROUND", round);
    }
    said
}

/// Has every body approve the proposed round, and waits until each runs it.
pub fn start(federation: &mut Federation, organiser: &Desk) {
    federation.approve(organiser, 0..5);
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/v1/key""#));
}

/// Takes the roll to the second issuer and back.
#[track_caller]
pub fn make_roll_with(first: &Desk, second: &Desk) {
    for file in ["for-second-issuer.secret", "round.toml", "members.csv"] {
        first.send(file, second, file);
    }
    second.follow("second-issuer");
    ["roll.bin", "roll.json"].into_iter().for_each(|file| second.send(file, first, file));
}

/// An issuer's command for one member.
#[track_caller]
pub fn issuer(desk: &Desk, code: i32, command: &str) -> Value {
    desk.expect(code, &format!("parmix issuer {command} --json 2> /dev/null")).parse().unwrap()
}

/// Waits until every server shows what the receipts so far have proved. A look-up may hear from those that lag.
pub fn await_all_servers(federation: &Federation) {
    let heights = || {
        federation.bodies[..4].iter().map(|body| {
            let status = body
                .expect(0, r#"curl -fsS "$AT/v1/status" | grep -o '"height":[0-9]*' | sed -n 1p"#);
            status.trim().rsplit(':').next().unwrap().parse::<u64>().unwrap()
        })
    };
    let (highest, start) = (heights().max().unwrap(), std::time::Instant::now());
    while heights().any(|height| height < highest) {
        assert!(start.elapsed().as_secs() < 600, "a server never reached block {highest}");
    }
}

/// The links in a folder of letters, by id.
pub fn links(desk: &Desk, folder: &str) -> BTreeMap<String, String> {
    merged(desk, folder, "link")
}

/// One column of a folder's mail merge, by id.
pub fn merged(desk: &Desk, folder: &str, heading: &str) -> BTreeMap<String, String> {
    let letters = desk.read(&format!("{folder}/credentials.csv"));
    let rows = csv::Reader::from_reader(letters.as_bytes()).into_deserialize();
    let cell = |mut row: BTreeMap<String, String>| {
        (row.remove("id").unwrap(), row.remove(heading).unwrap())
    };
    rows.map(|row| cell(row.unwrap())).collect()
}

/// Moves the nodes' clocks past the opening, and waits for it.
pub fn open(federation: &Federation) {
    federation.skip_minutes(30);
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl "$AT/v1/members/4294967295" | grep '"open"'"#);
    }
}

/// Casts a ballot with one link, or one of each issuer. Returns whether it got a receipt, and was not refused.
#[track_caller]
pub fn votes(desk: &Desk, links: &[&str]) -> bool {
    let submit = format!(
        "parmix submit {} --answer Yes --patience 500 ${{OPTIONS:-}}",
        links.join(" --and ")
    );
    let receipt = r#"--receipt "$(mktemp -u -p .)""#;
    desk.expect(0, &format!("{submit} {receipt} && echo COUNTED || test $? = 3"))
        .contains("COUNTED")
}

pub fn link(said: &Value) -> &str {
    said["link"].as_str().unwrap()
}

pub fn started_vote(settings: toml::Table) -> (Federation, Desk) {
    let mut federation = Federation::set_up();
    let mut organiser = new_vote(&federation, "vote", settings);
    propose(&mut organiser, 0, "");
    start(&mut federation, &organiser);
    (federation, organiser)
}

pub fn started_vote_with_two_issuers(mut settings: toml::Table) -> (Federation, Desk, Desk) {
    let mut federation = Federation::set_up();
    settings.extend(toml::toml! { second_issuer = "The scrutineers" });
    let (mut first, second) = (new_vote(&federation, "vote", settings), federation.desk("second"));
    propose(&mut first, 0, "");
    make_roll_with(&first, &second);
    propose(&mut first, 0, "");
    start(&mut federation, &first);
    ["manifest.json", "register.json"].into_iter().for_each(|file| first.send(file, &second, file));
    (federation, first, second)
}

/// The bodies abort the round that is in this folder.
pub fn abort(federation: &Federation, desk: &Desk) {
    for body in &federation.bodies[..3] {
        body.expect(0, &format!("ROUND={}; {}", desk.get("ROUND"), block("step=abort")));
    }
    desk.expect(5, "parmix status --watch");
    await_standing(federation, desk, "aborted");
}

/// Waits until every node that is up shows this in its status of the folder's register.
pub fn await_status(federation: &Federation, desk: &Desk, text: &str) {
    let register = Register::parse(desk.read("register.json").as_bytes()).unwrap().id();
    let shows = format!(r#"curl -f "$URL/registers/{register:.16}/v1/status" | grep -F '{text}'"#);
    federation.running().for_each(|body| body.wait_for(&shows));
}

/// The same for the standing of the folder's round. A command believes any two servers that agree.
pub fn await_standing(federation: &Federation, desk: &Desk, standing: &str) {
    let item = format!(r#""id":"{}","standing":"{standing}""#, desk.get("ROUND"));
    await_status(federation, desk, &item);
}

pub fn invited_vote(settings: toml::Table) -> (Federation, Desk) {
    let (federation, organiser) = started_vote(settings);
    organiser.follow("invite");
    (federation, organiser)
}

pub fn invited_vote_with_two_issuers(settings: toml::Table) -> (Federation, Desk, Desk) {
    let (federation, first, second) = started_vote_with_two_issuers(settings);
    first.follow("invite");
    second.follow("invite");
    (federation, first, second)
}

/// Starts every node again without its journal and its blocks.
pub fn lose_every_journal(federation: &mut Federation) {
    federation.nodes.fill_with(|| None);
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
        body.expect(0, "rm -r node/{registers,rounds}/*/{journal,data}");
        *node = Some(body.start("serve"));
    }
}

/// Has three servers move the cutoff by hours, and returns the new one once every server holds it.
pub fn extend(federation: &mut Federation) -> jiff::Timestamp {
    let until = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(5);
    for body in &mut federation.bodies[..3] {
        body.set("UNTIL", until.strftime("%F %R[UTC]"));
        body.expect(0, &format!("{} || test $? = 4", block("step=extend").trim()));
    }
    for body in &federation.bodies[..4] {
        body.wait_for(r#"curl -f "$AT/v1/status" | grep '"extension":{'"#);
    }
    until
}

/// Leaves enough servers to answer a look-up, and too few nodes to take a change.
pub fn stall(federation: &mut Federation) {
    federation.nodes[3..].fill_with(|| None);
}

/// Starts the nodes that are down, and waits until all are ready.
pub fn resume(federation: &mut Federation) {
    for (node, body) in federation.nodes.iter_mut().zip(&federation.bodies) {
        node.get_or_insert_with(|| body.start("serve"));
    }
    federation.bodies.iter().for_each(|body| body.wait_for(r#"curl -f "$AT/readyz""#));
}

/// The nodes forget the changes that were waiting for a block.
pub fn restart_all(federation: &mut Federation) {
    federation.nodes.fill_with(|| None);
    resume(federation);
}
