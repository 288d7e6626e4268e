//! When to ask an ACME authority for a certificate, and where to keep it.
//!
//! Nothing here can stop a node. While the authority is down or refuses, the node serves the certificate
//! that it has, and goes on asking.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use parmix_crypto::Digest;
use parmix_system::{
    durable::{create_dir_durably, write_secret},
    unix_ms,
};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_rustls::rustls::pki_types::PrivatePkcs8KeyDer;
use zeroize::Zeroizing;

use super::{
    Certificate, Issued,
    order::{Attempt, Failure, LONGEST_WAIT, Placed, Shelf},
};

/// The first pause after the authority gave no answer.
const AFTER_SILENCE: Duration = Duration::from_secs(1);
/// The first pause after it refused. Let's Encrypt allows five failed checks of a name an hour.
const AFTER_REFUSAL: Duration = Duration::from_secs(2 * 60);
const LONGEST_PAUSE: Duration = Duration::from_secs(15 * 60);
/// Let's Encrypt forgives one failed check of a name a day, and pauses the name when too many are unforgiven.
const LONGEST_AFTER_REFUSAL: Duration = Duration::from_hours(25);

/// What the next attempt needs to know of the last ones, also after a restart.
#[derive(Default, Serialize, Deserialize)]
struct Progress {
    order: Option<Placed>,
    /// How many attempts were refused since the last certificate.
    refusals: u32,
    /// When the authority may be asked again, after a refusal or its `Retry-After`.
    not_before: Option<SystemTime>,
}

/// A [`Progress`] and its file.
struct Notes<'a> {
    renewer: &'a Renewer,
    progress: Progress,
}

/// Keeps one name's certificate from one authority.
#[derive(Debug)]
pub(super) struct Renewer {
    domain: String,
    directory: String,
    /// One folder for each authority, so that a test authority's certificate is not served after a change.
    cache: PathBuf,
}

impl Renewer {
    pub fn new(folder: &Path, domain: &str, directory: &str) -> Self {
        let authority = format!("{:.16}", Digest::of(directory.as_bytes()));
        let cache = folder.join("acme").join(authority);
        Self { domain: domain.into(), directory: directory.into(), cache }
    }

    /// The certificate from an earlier run. A damaged one counts as none, and is replaced.
    pub fn cached(&self) -> Option<Issued> {
        Issued::read(&self.certificate_file(), &self.certificate_file()).ok()
    }

    pub async fn run(&self, certificate: &Certificate, try_now: &Notify) -> ! {
        let (mut notes, mut silences) = (Notes::read(self), 0);
        let mut pause = notes.progress.wait();
        if !pause.is_zero() {
            let (domain, again_in_s) = (&self.domain, pause.as_secs());
            tracing::warn!(
                domain,
                again_in_s,
                "waiting to ask for a TLS certificate again; `systemctl reload parmix` asks at once"
            );
        }
        loop {
            let _ = timeout(std::mem::take(&mut pause), try_now.notified()).await;
            let due_ms = certificate.validity().map_or(0, |validity| validity.renew_at_ms());
            let left = Duration::from_millis(due_ms.saturating_sub(unix_ms()));
            if !left.is_zero() {
                // In steps, since the clock may be set meanwhile.
                sleep(left.min(LONGEST_PAUSE)).await;
                continue;
            }
            let attempt = Attempt {
                directory: &self.directory,
                domain: &self.domain,
                challenge: &certificate.challenge,
                last_answer: Arc::default(),
            };
            let held = certificate.validity().filter(|_| notes.progress.order.is_some());
            match self.obtain(&attempt, &mut notes).await {
                // A crash has left the order of a certificate that was stored. It is cleared now, and the next is a new one.
                Ok(issued) if held.is_some_and(|it| issued.validity.until_ms <= it.until_ms) => {}
                Ok(issued) => {
                    let validity = issued.validity;
                    *certificate.current.write() = Some(issued);
                    tracing::info!(domain = self.domain, "got a TLS certificate");
                    // By a clock that is far ahead, every new certificate is due at once.
                    sleep(Duration::from_millis(validity.lifetime_ms() / 3).max(AFTER_SILENCE))
                        .await;
                    silences = 0;
                }
                Err(error) => {
                    notes.progress.note_failure(&error, attempt.last_answer.lock().retry_at);
                    notes.store();
                    pause =
                        doubled(AFTER_SILENCE, silences, LONGEST_PAUSE).max(notes.progress.wait());
                    silences = if error.is_refusal() { 0 } else { silences + 1 };
                    let has_one = certificate.validity().is_some_and(|it| it.until_ms > unix_ms());
                    let (domain, again_in_s) = (&self.domain, pause.as_secs());
                    if has_one {
                        tracing::warn!(domain, %error, again_in_s, "cannot renew the TLS certificate yet");
                    } else {
                        tracing::error!(domain, %error, again_in_s, "members cannot connect: there is no valid TLS certificate");
                    }
                }
            }
        }
    }

    async fn obtain(
        &self,
        attempt: &Attempt<'_>,
        notes: &mut Notes<'_>,
    ) -> Result<Issued, Failure> {
        let pem = attempt.run(self.account_key()?, notes).await?;
        // The order has given all that it will.
        notes.progress.order = None;
        let issued = Issued::from_pem(pem.as_bytes(), pem.as_bytes());
        let issued = issued.map_err(|error| Failure::Unusable(error.to_string()))?;
        notes.progress = Progress::default();
        // Authorities issue few certificates a week for one name, so this one is used even if the disk is full. The
        // stored order then fetches it again after a restart.
        match self.save(&self.certificate_file(), pem.as_bytes()) {
            Ok(()) => notes.store(),
            Err(error) => tracing::error!(%error, "cannot store the new TLS certificate"),
        }
        Ok(issued)
    }

    fn account_key(&self) -> Result<PrivatePkcs8KeyDer<'static>, Failure> {
        let file = self.cache.join("account.key");
        let kept = fs::read(&file).map(PrivatePkcs8KeyDer::from).ok();
        let is_sound =
            |key: &PrivatePkcs8KeyDer| instant_acme::Key::from_pkcs8_der(key.clone_key()).is_ok();
        if let Some(key) = kept.filter(is_sound) {
            return Ok(key);
        }
        let (_, key) = instant_acme::Key::generate_pkcs8()?;
        self.save(&file, key.secret_pkcs8_der())?;
        Ok(key)
    }

    /// The key and the chain share a file, so that a crash cannot leave one without the other.
    fn certificate_file(&self) -> PathBuf {
        self.cache.join(format!("{}.pem", self.domain))
    }

    fn save(&self, file: &Path, bytes: &[u8]) -> Result<(), Failure> {
        let saved = create_dir_durably(&self.cache).and_then(|()| write_secret(file, bytes));
        saved.map_err(|error| Failure::Disk(file.into(), error))
    }
}

impl<'a> Notes<'a> {
    /// Missing or damaged notes count as none.
    fn read(renewer: &'a Renewer) -> Self {
        let bytes = Zeroizing::new(fs::read(Self::file(renewer)).unwrap_or_default());
        Self { renewer, progress: serde_json::from_slice(&bytes).unwrap_or_default() }
    }

    fn file(renewer: &Renewer) -> PathBuf {
        renewer.cache.join(format!("{}.order", renewer.domain))
    }

    /// A node with a full disk still needs its certificate, so a failure stops nothing.
    fn store(&self) {
        let bytes = Zeroizing::new(serde_json::to_vec(&self.progress).unwrap_or_default());
        if let Err(error) = self.renewer.save(&Self::file(self.renewer), &bytes) {
            tracing::warn!(%error, "the order for a TLS certificate will not survive a restart");
        }
    }
}

impl Shelf for Notes<'_> {
    fn placed(&self) -> Option<Placed> {
        self.progress.order.clone()
    }

    fn keep(&mut self, order: Option<Placed>) {
        self.progress.order = order;
        self.store();
    }
}

impl Progress {
    fn note_failure(&mut self, failure: &Failure, retry_at: Option<SystemTime>) {
        self.not_before = retry_at;
        if failure.is_refusal() {
            let pause = doubled(AFTER_REFUSAL, self.refusals, LONGEST_AFTER_REFUSAL);
            self.not_before = retry_at.max(Some(SystemTime::now() + pause));
            self.refusals = self.refusals.saturating_add(1);
        }
    }

    fn wait(&self) -> Duration {
        let left = self.not_before.and_then(|at| at.duration_since(SystemTime::now()).ok());
        // The time may have been noted by a clock that was far ahead.
        left.unwrap_or_default().min(LONGEST_WAIT)
    }
}

fn doubled(first: Duration, times: u32, most: Duration) -> Duration {
    first.saturating_mul(2u32.saturating_pow(times)).min(most)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Let's Encrypt allows five failures at once, and one more every twelve minutes. It pauses a name at 1,152
    /// failures in a row, less one for each day.
    #[test]
    fn ten_years_of_refusals_and_some_restarts_stay_within_the_limits_of_lets_encrypt() {
        let folder = tempfile::tempdir().unwrap();
        let renewer = Renewer::new(folder.path(), "vote.example", "https://authority.example");
        let (mut now, mut failures) = (Duration::ZERO, 0);
        let mut notes = Notes::read(&renewer);
        while now < Duration::from_hours(24 * 3650) {
            failures += 1;
            assert!(failures <= 5 + now.as_secs() / (12 * 60), "{failures} after {now:?}");
            assert!(failures <= 20 + now.as_secs() / (24 * 3600), "{failures} after {now:?}");
            notes.progress.note_failure(&Failure::Refused(String::new()), None);
            if failures < 20 {
                notes.store();
                notes = Notes::read(&renewer);
            }
            now += notes.progress.wait();
        }
    }
}
