//! One ACME order (RFC 8555), through `instant-acme`.
//!
//! The node proves its name on the public port itself (TLS-ALPN-01, RFC 8737), so port 80 stays closed.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use axum::http::{Request, Response};
use bytes::Bytes;
use futures::future::BoxFuture;
use instant_acme::{
    Account, AuthorizationStatus, BodyWrapper, BytesResponse, ChallengeType, Error, HttpClient,
    Identifier, Key, NewOrder, Order, OrderStatus, RetryPolicy,
};
use parking_lot::RwLock;
use tokio_rustls::rustls::{crypto::aws_lc_rs, pki_types::PrivatePkcs8KeyDer, sign::CertifiedKey};
use zeroize::Zeroizing;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const ORDER_TIMEOUT: Duration = Duration::from_secs(5 * 60);
const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.5).timeout(Duration::from_secs(120));
const LONGEST_ANSWER: usize = 1 << 20;

/// Why an order brought no certificate.
#[derive(Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("the certificate authority does not answer: {0}")]
    Silent(String),
    #[error(
        "the certificate authority refused: {0}; check that the name leads to this machine and \
         that port 443 is open, then run `systemctl reload parmix`"
    )]
    Refused(String),
    #[error("the certificate cannot be used: {0}")]
    Unusable(String),
    #[error("cannot write {0}: {1}")]
    Disk(PathBuf, io::Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match &error {
            Error::Api(problem) if problem.status.is_none_or(|status| status < 500) => {
                Self::Refused(problem.to_string())
            }
            _ => {
                let first: &dyn std::error::Error = &error;
                let cause = std::iter::successors(Some(first), |error| error.source()).last();
                Self::Silent(cause.unwrap_or(first).to_string())
            }
        }
    }
}

/// Returns a new private key and its certificate chain, in PEM. Puts into `challenge` what the authority
/// must be shown meanwhile.
pub(super) async fn place(
    directory: &str,
    domain: &str,
    account_key: PrivatePkcs8KeyDer<'static>,
    challenge: &RwLock<Option<Arc<CertifiedKey>>>,
) -> Result<Zeroizing<String>, Failure> {
    let steps = async {
        let http = reqwest::Client::builder().https_only(true).timeout(REQUEST_TIMEOUT).build();
        let http = Box::new(Http(http.map_err(other)?));
        // For a key that the authority knows, this finds the account instead.
        let key = (Key::from_pkcs8_der(account_key.clone_key())?, account_key.into());
        let (account, _) =
            Account::builder_with_http(http).create_from_key(key, directory.into()).await?;
        let mut order =
            account.new_order(&NewOrder::new(&[Identifier::Dns(domain.into())])).await?;
        prove_name(&mut order, domain, challenge).await?;
        // The library's own choice is P-384, which would make every handshake far dearer.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(other)?;
        let mut wanted = rcgen::CertificateParams::new([domain.to_owned()]).map_err(other)?;
        wanted.distinguished_name = rcgen::DistinguishedName::new();
        order.finalize_csr(wanted.serialize_request(&key).map_err(other)?.der()).await?;
        let key = Zeroizing::new(key.serialize_pem());
        let chain = order.poll_certificate(&POLLING).await?;
        Ok(Zeroizing::new([key.as_str(), &chain].concat()))
    };
    let outcome = tokio::time::timeout(ORDER_TIMEOUT, steps).await;
    outcome.unwrap_or_else(|_| Err(Failure::Silent("the order took too long".into())))
}

async fn prove_name(
    order: &mut Order,
    domain: &str,
    shown: &RwLock<Option<Arc<CertifiedKey>>>,
) -> Result<(), Failure> {
    let mut authorizations = order.authorizations();
    while let Some(mut authorization) = authorizations.next().await.transpose()? {
        if authorization.status == AuthorizationStatus::Pending {
            let challenge = authorization.challenge(ChallengeType::TlsAlpn01);
            let mut challenge =
                challenge.ok_or_else(|| Failure::Refused("it offers no TLS-ALPN-01".into()))?;
            let answer = answer(domain, challenge.key_authorization().digest().as_ref());
            *shown.write() = Some(answer.map_err(|error| Failure::Unusable(error.to_string()))?);
            challenge.set_ready().await?;
        }
    }
    if order.poll_ready(&POLLING).await? == OrderStatus::Ready {
        return Ok(());
    }
    // The reason is in the challenge, not in the order.
    let mut reason = None;
    if let Some(Ok(mut authorization)) = order.authorizations().next().await
        && let Ok(state) = authorization.refresh().await
    {
        reason = state.challenges.iter().find_map(|it| it.error.as_ref()).map(ToString::to_string);
    }
    Err(Failure::Refused(reason.unwrap_or_else(|| "it gave no reason".into())))
}

/// A self-signed certificate that holds the answer to a challenge.
fn answer(domain: &str, digest: &[u8]) -> Result<Arc<CertifiedKey>, Box<dyn std::error::Error>> {
    let key = rcgen::KeyPair::generate()?;
    let mut params = rcgen::CertificateParams::new([domain.to_owned()])?;
    params.custom_extensions.push(rcgen::CustomExtension::new_acme_identifier(digest));
    let chain = vec![params.self_signed(&key)?.into()];
    // `CertifiedKey::from_der` would refuse the extension, which is critical.
    let key = aws_lc_rs::default_provider().key_provider.load_private_key(key.into())?;
    Ok(Arc::new(CertifiedKey::new(chain, key)))
}

/// The library's own client has no timeout, and no limit on an answer's length.
struct Http(reqwest::Client);

impl HttpClient for Http {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> BoxFuture<'static, Result<BytesResponse, Error>> {
        let client = self.0.clone();
        Box::pin(async move {
            let (head, body) = request.into_parts();
            let request = Request::from_parts(head, read(body).await?);
            let response =
                client.execute(request.try_into().map_err(other)?).await.map_err(other)?;
            let (parts, body) = Response::from(response).into_parts();
            Ok(BytesResponse { parts, body: Box::new(read(body).await?) })
        })
    }
}

async fn read(
    body: impl hyper::body::Body<Data = Bytes, Error: Into<axum::BoxError>> + Send + 'static,
) -> Result<Bytes, Error> {
    axum::body::to_bytes(axum::body::Body::new(body), LONGEST_ANSWER).await.map_err(other)
}

fn other(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Other(Box::new(error))
}
