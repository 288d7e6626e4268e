//! Sends one anonymous message, waits for the round to end, verifies it, and prints every message.
//!
//!     cargo run --package parmix-client --example message -- https://north.example "Hello" < link.txt
//!
//! The round must ask no questions. The link from the sender's letter is a secret, so it comes on
//! standard input. `parmix-lab demo --messages --open` starts such a round, and prints an address and links.

use std::{env, error::Error, io, time::Duration};

use parmix_client::{Client, Credential, Opening, Options, Outcome, printable};
use parmix_protocol::ballot::Ballot;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, url, message] = Vec::from_iter(env::args()).try_into().or(Err("give URL MESSAGE"))?;
    let credential: Credential = io::read_to_string(io::stdin())?.parse()?;

    // The credential names the register, so the node at `url` need not be trusted.
    let options = Options { patience: Duration::from_secs(24 * 3600), ..Options::default() };
    let client = Client::connect(Some(credential.round()), &[url], options).await?;

    let form = &client.round().manifest().form;
    let plaintext =
        form.encode(&Ballot { choices: Vec::new(), comment: message, local: vec![] })?;
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    // A server could keep a message that is signed before the opening, so sign only with its proof.
    let (key, server) = loop {
        match client.opening(credential.member()).await? {
            Opening::Proved { key, server } => break (key, server),
            // The block that opens the round comes a moment after its time.
            Opening::NotYet { left } => tokio::time::sleep(left + Duration::from_secs(1)).await,
            Opening::Closed => return Err("the round has closed".into()),
        }
    };
    let submission = credential.submission(key, &plaintext, &seed)?;
    match client.cast(submission, server).await {
        Outcome::Receipt(_) => eprintln!("Sent. Waiting for the round to end."),
        Outcome::Refused(reason) => return Err(format!("refused: {reason}").into()),
        Outcome::Unknown(failures) => return Err(format!("no answer.{failures}").into()),
    }

    // This checks every proof, so the messages are exactly those that were sent.
    let folder = tempfile::tempdir()?;
    let verified = client.follow_record(None, folder.path(), |_| ()).await?;
    for batch in verified.record().outputs() {
        for message in batch?.into_iter().filter_map(|output| output.ballot) {
            println!("{}", printable(&message.comment));
        }
    }
    Ok(())
}
