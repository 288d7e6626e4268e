//! The options that say how the public port gets its TLS, and the check of its certificate.

use std::{
    net::{IpAddr, SocketAddr},
    path::{self, PathBuf},
};

use anyhow::{Result, ensure};
use parmix_port::tls::{LETS_ENCRYPT, Tls};
use parmix_server::folder::Settings;

#[derive(clap::Args, Default)]
#[group(id = "tls")]
#[command(next_help_heading = "TLS (by default, a certificate comes from Let's Encrypt)")]
pub struct Args {
    /// Get certificates from this ACME directory instead
    #[arg(long, value_name = "URL", conflicts_with_all = ["tls_certificate", "proxy"])]
    acme_directory: Option<String>,
    /// Use this PEM certificate chain instead, and renew it yourself
    #[arg(long, value_name = "FILE", requires = "tls_key", conflicts_with = "proxy")]
    tls_certificate: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    // Lets a cache serve the readers: without one, nine servers take about a thousand new visitors
    // a second. Off, since it is a second thing to set up, and hides members' addresses until
    // `proxies` names it. Use it if more readers are expected. See journal/a-million-readers.md and
    // journal/certificates.md.
    /// Leave TLS to a proxy, and take plain HTTP from it at this address, such as 127.0.0.1:8080
    #[arg(long, value_name = "ADDRESS")]
    proxy: Option<SocketAddr>,
}

impl Args {
    /// Sets up the public port of a node that members reach at `url`. Returns a sentence that says how.
    pub fn apply(&self, url: &str, settings: &mut Settings) -> Result<String> {
        settings.listen.http = self.proxy.unwrap_or(settings.listen.http);
        settings.tls = self.choose(url)?;
        Ok(match (&settings.tls, self.proxy) {
            (Some(Tls::Acme { domain, directory }), _) => format!(
                "Once started, the node gets and renews a certificate for {domain} from {directory}. \
                 Starting it accepts that authority's terms of service."
            ),
            (Some(Tls::Files { .. }), _) => {
                "When you have renewed the certificate, run `sudo systemctl reload parmix`.".into()
            }
            (None, Some(proxy)) => format!("Let your proxy pass {url} on to http://{proxy}."),
            (None, None) => "The public port has no TLS, which suits only a trial.".into(),
        })
    }

    fn choose(&self, url: &str) -> Result<Option<Tls>> {
        let Some(rest) = url.strip_prefix("https://") else {
            let wants_tls = self.acme_directory.is_some() || self.tls_certificate.is_some();
            ensure!(!wants_tls, "a certificate needs a URL that begins https://");
            return Ok(None);
        };
        if self.proxy.is_some() {
            return Ok(None);
        }
        if let Some((certificate, key)) = self.tls_certificate.as_ref().zip(self.tls_key.as_ref()) {
            let (certificate, key) = (path::absolute(certificate)?, path::absolute(key)?);
            return Ok(Some(Tls::Files { certificate, key }));
        }
        let authority = rest.split('/').next().unwrap_or(rest);
        let (domain, port) = authority.rsplit_once(':').unwrap_or((authority, "443"));
        let is_name = !domain.starts_with('[') && domain.parse::<IpAddr>().is_err();
        let is_public = domain.contains('.') && port == "443";
        ensure!(
            is_name && (is_public || self.acme_directory.is_some()),
            "a certificate for {url} cannot be had automatically, which takes a public host name and \
             port 443; change the URL, or give --tls-certificate and --tls-key, or --proxy"
        );
        let directory = self.acme_directory.as_deref().unwrap_or(LETS_ENCRYPT);
        ensure!(directory.starts_with("https://"), "--acme-directory must begin https://");
        Ok(Some(Tls::Acme { domain: domain.to_lowercase(), directory: directory.into() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lets_encrypt_is_the_default_only_where_it_can_check_the_name() {
        let choose = |url| Args::default().choose(url);
        let acme = Tls::Acme { domain: "vote.example.org".into(), directory: LETS_ENCRYPT.into() };
        assert_eq!(choose("https://Vote.example.org").unwrap(), Some(acme.clone()));
        assert_eq!(choose("https://vote.example.org:443/mix").unwrap(), Some(acme));
        assert_eq!(choose("http://vote.example.org").unwrap(), None);
        for url in ["https://a.example:8443", "https://192.0.2.1", "https://[::1]", "https://vote"]
        {
            assert!(choose(url).unwrap_err().to_string().contains("--proxy"), "{url}");
        }
    }

    #[test]
    fn a_node_behind_a_proxy_asks_for_no_certificate() {
        let args = Args { proxy: Some(([127, 0, 0, 1], 8080).into()), ..Args::default() };
        assert_eq!(args.choose("https://vote.example.org").unwrap(), None);
    }
}
