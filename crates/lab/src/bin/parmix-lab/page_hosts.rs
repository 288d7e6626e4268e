//! Stand-ins for the web hosts of an organiser and a scrutineer.

use anyhow::Result;
use parmix_lab::{Ports, Rehearsal};
use parmix_pages::{Extras, Page};
use parmix_server::static_page;
use tokio::{net::TcpListener, runtime::Runtime};

/// How many people get a link to vote with.
pub const GUESTS: u32 = 3;

/// Serves each page from an origin of its own, until it is dropped.
pub struct PageHosts {
    runtime: Runtime,
    ports: Ports,
}

impl PageHosts {
    /// Prints what each guest's letter would say. The links work until the hosts are dropped.
    pub fn invite_guests(rehearsal: &Rehearsal) -> Result<Self> {
        let mut hosts = Self::new()?;
        let ballot = hosts.serve(Page::Ballot, rehearsal)?;
        for credential in rehearsal.guests() {
            println!("Voter number {}: vote at {}", credential.member(), *credential.link(&ballot));
        }
        println!("Check a ballot at {}", hosts.serve(Page::Checker, rehearsal)?);
        println!("Verify the count at {}", hosts.serve(Page::Audit, rehearsal)?);
        Ok(hosts)
    }

    pub fn new() -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { runtime, ports: Ports::default() })
    }

    fn serve(&mut self, page: Page, rehearsal: &Rehearsal) -> Result<String> {
        self.host(static_page(page.build(&rehearsal.basis(), &Extras::default())))
    }

    /// Returns the site's address.
    pub fn host(&mut self, router: axum::Router) -> Result<String> {
        let address = self.ports.reserve()?;
        let listener = self.runtime.block_on(TcpListener::bind(address))?;
        self.runtime.spawn(axum::serve(listener, router).into_future());
        Ok(format!("http://{address}/"))
    }
}
