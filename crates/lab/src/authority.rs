//! A certificate authority for one rehearsal, whose chains cost a server what a public authority's do.

use std::{fs, path::Path};

use anyhow::Result;
use parmix_port::tls::Tls;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, CustomExtension, DnType, IsCa, KeyPair,
};

/// PKCS #8 for a P-256 key, up to the 32 bytes of its secret.
const P256_PREFIX: &str = "3041020100301306072a8648ce3d020106082a8648ce3d030107042730250201010420";
/// What a public authority adds to each certificate: policies, addresses and transparency stamps. With it
/// the chain has 2 kB, as Let's Encrypt's has.
const EXTENSION_BYTES: usize = 650;
/// An identifier under the arc that RFC 5612 reserves for examples.
const EXAMPLE_OID: [u64; 7] = [1, 3, 6, 1, 4, 1, 32473];

/// A root and its intermediate.
pub struct Authority {
    root: CertifiedIssuer<'static, KeyPair>,
    intermediate: CertifiedIssuer<'static, KeyPair>,
}

impl Authority {
    /// Machines that give the same secrets agree on the authority, with nothing to copy.
    pub fn new([root, intermediate]: [[u8; 32]; 2]) -> Result<Self> {
        let key = |secret: [u8; 32]| -> Result<KeyPair> {
            Ok(KeyPair::try_from([&hex::decode(P256_PREFIX)?[..], &secret].concat())?)
        };
        let authority = |name| {
            let mut params = params(name, Vec::new())?;
            params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            anyhow::Ok(params)
        };
        let root = CertifiedIssuer::self_signed(authority("Rehearsal root")?, key(root)?)?;
        let intermediate =
            CertifiedIssuer::signed_by(authority("Rehearsal")?, key(intermediate)?, &root)?;
        Ok(Self { root, intermediate })
    }

    /// The certificate that clients must trust, as PEM.
    pub fn root(&self) -> String {
        self.root.pem()
    }

    /// Writes a key and a chain for `host` into a node's folder, and returns the setting that names them.
    pub fn certify(&self, host: &str, folder: &Path) -> Result<Tls> {
        // The kind of key that a node makes for its own certificate.
        let pair = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let leaf = params(host, vec![host.to_owned()])?.signed_by(&pair, &self.intermediate)?;
        let (certificate, key) = (Path::new("chain.pem"), Path::new("chain.key"));
        fs::write(folder.join(certificate), leaf.pem() + &self.intermediate.pem())?;
        fs::write(folder.join(key), pair.serialize_pem())?;
        Ok(Tls::Files { certificate: certificate.into(), key: key.into() })
    }
}

fn params(name: &str, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name.push(DnType::CommonName, name);
    let padding = CustomExtension::from_oid_content(&EXAMPLE_OID, vec![0; EXTENSION_BYTES]);
    params.custom_extensions.push(padding);
    Ok(params)
}
