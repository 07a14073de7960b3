//! Keeps `fetch` from the addresses at which a cloud serves the node's credentials, since a URL may be a visitor's.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use pindb_executor::APPLICATION_RESOLVER;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::redirect::Policy;
use url::{Host, Url};

const MAX_REDIRECT_COUNT: usize = 20;
const REFUSAL_MESSAGE: &str =
    "the address is link-local or that of a metadata service (javascript.fetch_allows_link_local = false)";
/// The metadata services that are outside the link-local ranges, besides AWS's `fd00:ec2::/32`.
const ALIBABA_METADATA_ADDRESS: Ipv4Addr = Ipv4Addr::new(100, 100, 100, 200);
const GOOGLE_METADATA_ADDRESS: Ipv6Addr = Ipv6Addr::new(0xfd20, 0xce, 0, 0, 0, 0, 0, 0x254);

#[derive(Clone, Copy)]
pub(super) struct DestinationFilter {
    pub allows_link_local: bool,
}

fn is_link_local(address: IpAddr) -> bool {
    match address.to_canonical() {
        IpAddr::V4(address) => address.is_link_local() || address == ALIBABA_METADATA_ADDRESS,
        IpAddr::V6(address) => {
            address.is_unicast_link_local()
                || address.segments().starts_with(&[0xfd00, 0xec2])
                || address == GOOGLE_METADATA_ADDRESS
        }
    }
}

impl DestinationFilter {
    fn is_allowed(self, address: IpAddr) -> bool {
        self.allows_link_local || !is_link_local(address)
    }

    /// Checks a literal address, for which no resolver is asked.
    pub fn check_url(self, url: &Url) -> Result<(), &'static str> {
        let address = match url.host() {
            Some(Host::Ipv4(address)) => address.into(),
            Some(Host::Ipv6(address)) => address.into(),
            _ => return Ok(()),
        };
        if self.is_allowed(address) { Ok(()) } else { Err(REFUSAL_MESSAGE) }
    }

    /// A name can have a link-local address beside its others, which stay usable.
    fn filter_addresses(self, mut addresses: Vec<SocketAddr>) -> Result<Vec<SocketAddr>, &'static str> {
        let has_addresses = !addresses.is_empty();
        addresses.retain(|address| self.is_allowed(address.ip()));
        if has_addresses && addresses.is_empty() { Err(REFUSAL_MESSAGE) } else { Ok(addresses) }
    }

    pub fn create_redirect_policy(self) -> Policy {
        Policy::custom(move |attempt| match self.check_url(attempt.url()) {
            Ok(()) => Policy::limited(MAX_REDIRECT_COUNT).redirect(attempt),
            Err(message) => attempt.error(message),
        })
    }
}

/// The connection uses the very addresses that were checked, so a second DNS answer cannot replace them.
impl Resolve for DestinationFilter {
    fn resolve(&self, name: Name) -> Resolving {
        let filter = *self;
        Box::pin(async move {
            let addresses =
                filter.filter_addresses(APPLICATION_RESOLVER.resolve_host(name.as_str()).await?)?;
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// These tests open no connection.
#[cfg(test)]
mod tests {
    use super::*;

    const DEFAULT_FILTER: DestinationFilter = DestinationFilter { allows_link_local: false };

    #[test]
    fn a_link_local_address_is_refused_in_each_spelling() {
        assert!(!crate::JavaScriptConfig::default().fetch_allows_link_local);
        let refused_hosts = "169.254.0.1 169.254.255.255 2851995649 0xa9.0xfe.0.1 0251.0376.1 user@169.254.0.1.:81 \
            [::ffff:169.254.0.1] [fe80::1] [febf::1] [fd00:ec2::1] [fd20:ce::254] 100.100.100.200";
        let allowed_hosts =
            "169.253.255.255 169.255.0.0 127.0.0.1 10.0.0.1 [::1] [fd00::1] [fec0::1] example.com";
        for (hosts, expected) in [(refused_hosts, Err(REFUSAL_MESSAGE)), (allowed_hosts, Ok(()))] {
            for url in hosts.split(' ').map(|host| Url::parse(&format!("http://{host}/")).unwrap()) {
                assert_eq!(DEFAULT_FILTER.check_url(&url), expected, "{url}");
                assert_eq!(DestinationFilter { allows_link_local: true }.check_url(&url), Ok(()), "{url}");
            }
        }
    }

    #[test]
    fn link_local_addresses_are_removed_from_a_dns_answer() {
        let [link_local, other] = ["[fe80::1]:0", "192.0.2.1:0"].map(|text| text.parse().unwrap());
        assert_eq!(DEFAULT_FILTER.filter_addresses(vec![link_local, other]), Ok(vec![other]));
        assert_eq!(DEFAULT_FILTER.filter_addresses(vec![link_local]), Err(REFUSAL_MESSAGE));
    }
}
