//! Gives the HTTP client the board's look-ups of peers' host names, which hold none of a round's threads.

use std::net::SocketAddr;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};

pub(super) struct Names;

impl Resolve for Names {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let found = parmix_board::resolve(name.as_str()).await?;
            // Port 0 stands for the one in the address.
            Ok(Box::new(found.into_iter().map(|ip| SocketAddr::new(ip, 0))) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_peer_is_reached_by_name_at_the_port_of_its_address() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://localhost:{}", listener.local_addr().unwrap().port());
        tokio::spawn(async { axum::serve(listener, axum::Router::new()).await });
        let http = reqwest::Client::builder().no_proxy().dns_resolver(Names).build();
        assert_eq!(http.unwrap().get(url).send().await.unwrap().status(), 404);
    }
}
