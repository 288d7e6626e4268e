//! `parmix console`: serves the web console.

use std::{net::SocketAddr, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::ArgGroup;
use parmix_console::{Console, Reach};
use serde_json::json;

use crate::output::Output;

#[derive(clap::Args)]
#[command(group(ArgGroup::new("https").args(["tls_certificate", "behind_proxy"]).requires("url")))]
pub struct Args {
    /// The folder that holds the federation's folder and one for each vote. It may be empty, or new
    #[arg(default_value = ".")]
    folder: PathBuf,
    /// Where to listen. Any address but loopback needs --url
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8600")]
    listen: SocketAddr,
    /// The https address that people on other machines open
    #[arg(long, requires = "https")]
    url: Option<String>,
    /// A PEM file with the certificate for that address, and its chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// A PEM file with its private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    // Lets a proxy that you already run hold the certificate. Off, since the console then speaks plain HTTP, and cannot
    // tell that anything encrypts it. Turn it on only behind such a proxy. See journal/the-console.md.
    /// A proxy serves that address, and passes the header Host on
    #[arg(long)]
    behind_proxy: bool,
    // Gets you back in once every officer's password is lost. Off, since whoever sees the link can become an officer, and
    // download every code. Use it for that one start. See journal/the-console.md.
    /// Print a link that makes another officer, for when none can sign in
    #[arg(long)]
    new_officer: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> Result<ExitCode> {
    parmix_office::blocking::block_on(serve(args))
}

async fn serve(args: Args) -> Result<ExitCode> {
    let reach = match (args.url, args.tls_certificate.zip(args.tls_key)) {
        (None, _) => Reach::Loopback,
        (Some(url), Some((certificate, key))) => Reach::Tls { url, certificate, key },
        (Some(url), None) => Reach::Proxy { url },
    };
    let mut console = Console::open(&args.folder, args.listen, reach).await?;
    let needs_link = args.new_officer || !console.has_officer();
    let (url, link) = (console.url(), needs_link.then(|| console.officer_link()).transpose()?);
    let mut words = format!("The console is at {url} until you stop this.");
    if let Some(link) = &link {
        words += &format!("\nTo become its officer, open this link. It works once.\n\n  {link}");
    }
    args.output.print(json!({"url": url, "link": link}), words)?;
    console.serve().await;
    Ok(ExitCode::SUCCESS)
}
