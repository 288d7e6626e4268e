//! Stand-ins for the web hosts of an organiser and a scrutineer.

use anyhow::Result;
use parmix_lab::Ports;
use parmix_pages::Page;
use parmix_protocol::Round;
use parmix_server::static_page;
use tokio::{net::TcpListener, runtime::Runtime};

/// Serves each page from an origin of its own, until it is dropped.
pub struct PageHosts {
    runtime: Runtime,
    ports: Ports,
}

impl PageHosts {
    pub fn new() -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { runtime, ports: Ports::default() })
    }

    /// Returns the page's address.
    pub fn serve(&mut self, page: Page, round: &Round) -> Result<String> {
        let address = self.ports.reserve()?;
        let listener = self.runtime.block_on(TcpListener::bind(address))?;
        let router =
            static_page(page.build(
                &parmix_pages::Basis::of_round(None, round),
                &parmix_pages::Extras::default(),
            ));
        self.runtime.spawn(axum::serve(listener, router).into_future());
        Ok(format!("http://{address}/"))
    }
}
