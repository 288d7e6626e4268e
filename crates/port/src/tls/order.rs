//! One ACME order (RFC 8555), through `instant-acme`.
//!
//! The node proves its name on the public port itself (TLS-ALPN-01, RFC 8737), so port 80 stays closed.
//!
//! An authority issues only a few certificates a week for one name, whether or not they are fetched. So an order and
//! its key are stored before the certificate is asked for, and taken up again until the authority gives the order up.

use std::{
    io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::http::{HeaderValue, Request, Response, header::RETRY_AFTER};
use bytes::Bytes;
use futures::future::BoxFuture;
use instant_acme::{
    Account, AuthorizationStatus, BodyWrapper, BytesResponse, ChallengeType, Error, HttpClient,
    Identifier, Key, NewOrder, Order, OrderStatus, RetryPolicy,
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::{crypto::aws_lc_rs, pki_types::PrivatePkcs8KeyDer, sign::CertifiedKey};
use zeroize::{Zeroize, Zeroizing};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const ORDER_TIMEOUT: Duration = Duration::from_secs(5 * 60);
const POLLING: RetryPolicy = RetryPolicy::new().backoff(1.5).timeout(Duration::from_secs(120));
const LONGEST_ANSWER: usize = 1 << 20;

/// The longest `Retry-After` that is obeyed. Let's Encrypt's longest limit is a week's.
pub(super) const LONGEST_WAIT: Duration = Duration::from_hours(7 * 24);

/// An order whose certificate may have been issued.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Placed {
    url: String,
    /// The certificate's private key, in PEM.
    key: String,
}

impl Drop for Placed {
    fn drop(&mut self) {
        self.key.zeroize();
    }
}

/// Where an order is kept between attempts.
pub(super) trait Shelf {
    fn placed(&self) -> Option<Placed>;
    fn keep(&mut self, order: Option<Placed>);
}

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

impl Failure {
    /// Whether the authority may hold it against the name.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Refused(_) | Self::Unusable(_))
    }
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

/// One attempt to get a certificate.
pub(super) struct Attempt<'a> {
    pub directory: &'a str,
    pub domain: &'a str,
    /// What the authority must be shown meanwhile.
    pub challenge: &'a RwLock<Option<Arc<CertifiedKey>>>,
    pub last_answer: Arc<Mutex<Answer>>,
}

/// What the library does not pass on of an answer.
#[derive(Clone, Copy, Default)]
pub(super) struct Answer {
    /// Its `Retry-After`.
    pub retry_at: Option<SystemTime>,
    /// Whether it says that what was asked for is gone, or is not this account's.
    is_gone: bool,
}

impl Attempt<'_> {
    /// Returns a private key and its certificate chain, in PEM. It goes on with the order on `shelf`, if it can.
    pub async fn run(
        &self,
        account_key: PrivatePkcs8KeyDer<'static>,
        shelf: &mut (impl Shelf + Send),
    ) -> Result<Zeroizing<String>, Failure> {
        let outcome = tokio::time::timeout(ORDER_TIMEOUT, self.steps(account_key, shelf)).await;
        *self.challenge.write() = None;
        outcome.unwrap_or_else(|_| Err(Failure::Silent("the order took too long".into())))
    }

    async fn steps(
        &self,
        account_key: PrivatePkcs8KeyDer<'static>,
        shelf: &mut (impl Shelf + Send),
    ) -> Result<Zeroizing<String>, Failure> {
        let client = reqwest::Client::builder().https_only(true).timeout(REQUEST_TIMEOUT).build();
        let http = Box::new(Http {
            client: client.map_err(other)?,
            last_answer: self.last_answer.clone(),
        });
        // For a key that the authority knows, this finds the account instead.
        let key = (Key::from_pkcs8_der(account_key.clone_key())?, account_key.into());
        let (account, _) =
            Account::builder_with_http(http).create_from_key(key, self.directory.into()).await?;
        let (mut order, placed) = match self.take_up(&account, shelf.placed()).await? {
            Some(earlier) => earlier,
            None => {
                let names = [Identifier::Dns(self.domain.into())];
                let order = account.new_order(&NewOrder::new(&names)).await?;
                // The library's own choice is P-384, which would make every handshake far dearer.
                let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256);
                let key = key.map_err(other)?.serialize_pem();
                let placed = Placed { url: order.url().into(), key };
                shelf.keep(Some(placed.clone()));
                (order, placed)
            }
        };
        if order.state().status == OrderStatus::Pending {
            prove_name(&mut order, self.domain, self.challenge).await?;
        }
        if order.state().status == OrderStatus::Ready {
            let key = rcgen::KeyPair::from_pem(&placed.key).map_err(other)?;
            let mut wanted = rcgen::CertificateParams::new([self.domain.into()]).map_err(other)?;
            wanted.distinguished_name = rcgen::DistinguishedName::new();
            order.finalize_csr(wanted.serialize_request(&key).map_err(other)?.der()).await?;
        }
        // The library heeds `Retry-After` only in answers to its own polling.
        if order.state().status == OrderStatus::Processing {
            let retry_at = self.last_answer.lock().retry_at;
            let wait = retry_at.and_then(|at| at.duration_since(SystemTime::now()).ok());
            if wait > Some(REQUEST_TIMEOUT) {
                return Err(Error::Timeout(None).into());
            }
            tokio::time::sleep(wait.unwrap_or_default()).await;
        }
        match order.poll_certificate(&POLLING).await {
            Ok(chain) => Ok(Zeroizing::new([placed.key.as_str(), &chain].concat())),
            Err(error) if self.last_answer.lock().is_gone => {
                shelf.keep(None);
                Err(Failure::Unusable(error.to_string()))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The earlier order, unless the authority has given it up or no longer knows it.
    async fn take_up(
        &self,
        account: &Account,
        placed: Option<Placed>,
    ) -> Result<Option<(Order, Placed)>, Failure> {
        let Some(placed) = placed else { return Ok(None) };
        match account.order(placed.url.clone()).await {
            Ok(mut order) => {
                Ok((order.state().status != OrderStatus::Invalid).then_some((order, placed)))
            }
            Err(_) if self.last_answer.lock().is_gone => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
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
struct Http {
    client: reqwest::Client,
    last_answer: Arc<Mutex<Answer>>,
}

impl HttpClient for Http {
    fn request(
        &self,
        request: Request<BodyWrapper<Bytes>>,
    ) -> BoxFuture<'static, Result<BytesResponse, Error>> {
        let (client, last_answer) = (self.client.clone(), self.last_answer.clone());
        Box::pin(async move {
            let (head, body) = request.into_parts();
            let request = Request::from_parts(head, read(body).await?);
            let response =
                client.execute(request.try_into().map_err(other)?).await.map_err(other)?;
            let (parts, body) = Response::from(response).into_parts();
            *last_answer.lock() = Answer {
                retry_at: parts.headers.get(RETRY_AFTER).and_then(time_to_retry),
                is_gone: matches!(parts.status.as_u16(), 401 | 403 | 404 | 410),
            };
            Ok(BytesResponse { parts, body: Box::new(read(body).await?) })
        })
    }
}

/// The header holds either seconds or a date.
fn time_to_retry(header: &HeaderValue) -> Option<SystemTime> {
    let (text, now) = (header.to_str().ok()?.trim(), SystemTime::now());
    let wait = match text.parse() {
        Ok(seconds) => Duration::from_secs(seconds),
        Err(_) => httpdate::parse_http_date(text).ok()?.duration_since(now).ok()?,
    };
    Some(now + wait.min(LONGEST_WAIT))
}

async fn read(
    body: impl hyper::body::Body<Data = Bytes, Error: Into<axum::BoxError>> + Send + 'static,
) -> Result<Bytes, Error> {
    axum::body::to_bytes(axum::body::Body::new(body), LONGEST_ANSWER).await.map_err(other)
}

fn other(error: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Other(Box::new(error))
}
