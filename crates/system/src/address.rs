//! The addresses that nodes publish.

use std::net::SocketAddr;

const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_BYTES: usize = 63;

/// Whether this is a `host:port` whose host is an IP address, or a name by RFC 1123.
pub fn can_be_called(address: &str) -> bool {
    let is_named = |(host, port): (&str, &str)| is_host_name(host) && port.parse::<u16>().is_ok();
    address.parse::<SocketAddr>().is_ok() || address.rsplit_once(':').is_some_and(is_named)
}

fn is_host_name(host: &str) -> bool {
    let is_label = |label: &str| {
        (1..=MAX_LABEL_BYTES).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
            && label.trim_matches('-') == label
    };
    host.len() <= MAX_NAME_BYTES && host.split('.').all(is_label)
}
