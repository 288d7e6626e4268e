//! Hashing and checking passwords, at a limited rate.

use std::{
    collections::HashMap,
    num::NonZeroU32,
    sync::{Arc, Weak},
};

use anyhow::anyhow;
use argon2::{Argon2, PasswordHasher, PasswordVerifier};
use axum::http::StatusCode;
use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use parmix_port::net::Origin;
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};

use super::{
    people::{Account, folded},
    token::{Fingerprint, new_token},
};
use crate::problem::Problem;

const MIN_CHARS: usize = 12;
const ATTEMPTS_AT_ONCE: NonZeroU32 = NonZeroU32::new(10).expect("it is not zero");
const ATTEMPTS_PER_HOUR: NonZeroU32 = NonZeroU32::new(60).expect("it is not zero");
/// All addresses together get so many times the attempts of one, so that one alone keeps nobody out.
const ADDRESSES: NonZeroU32 = NonZeroU32::new(10).expect("it is not zero");
/// Each hash takes 19 MiB and a core.
const MAX_HASHING: usize = 2;

pub struct Passwords {
    /// By name, whether or not anybody has it, so that a refusal does not show who works here.
    attempts: DefaultKeyedRateLimiter<Fingerprint>,
    attempts_by_address: DefaultKeyedRateLimiter<(Fingerprint, Origin)>,
    hashing: Arc<Semaphore>,
    /// Each address has one place in the line for a hash, so a stranger who tries many names delays others by one.
    places: Mutex<HashMap<Origin, Weak<Mutex<()>>>>,
    /// Checked for a name that nobody has, so that the answer takes as long.
    decoy_hash: String,
}

impl Passwords {
    pub fn new() -> anyhow::Result<Self> {
        let quota = Quota::per_hour(ATTEMPTS_PER_HOUR).allow_burst(ATTEMPTS_AT_ONCE);
        let of_all = Quota::per_hour(ATTEMPTS_PER_HOUR.saturating_mul(ADDRESSES))
            .allow_burst(ATTEMPTS_AT_ONCE.saturating_mul(ADDRESSES));
        Ok(Self {
            attempts: RateLimiter::keyed(of_all),
            attempts_by_address: RateLimiter::keyed(quota),
            hashing: Semaphore::new(MAX_HASHING).into(),
            places: Mutex::default(),
            decoy_hash: hash(&new_token()?)?,
        })
    }

    pub async fn hash(&self, password: String) -> Result<String, Problem> {
        if password.chars().count() < MIN_CHARS {
            return Err(Problem::invalid(format!(
                "Choose a password of {MIN_CHARS} characters or more. A few words will do."
            )));
        }
        Ok(self.in_turn(move || hash(&password)).await??)
    }

    /// Gives `account` back if this is its password.
    pub async fn check(
        &self,
        origin: Origin,
        name: &str,
        password: String,
        account: Option<Account>,
    ) -> Result<Account, Problem> {
        self.attempts.retain_recent();
        self.attempts_by_address.retain_recent();
        let key = || Fingerprint::of(&folded(name));
        if self.attempts_by_address.check_key(&(key(), origin)).is_err()
            || self.attempts.check_key(&key()).is_err()
        {
            return Err(Problem::new(
                StatusCode::TOO_MANY_REQUESTS,
                "Too many attempts for this name. Wait a minute, and try again.",
            ));
        }
        let hash = account.as_ref().map_or(&self.decoy_hash, |it| &it.password_hash).clone();
        let place = self.place_of(origin).await;
        let verify = move || {
            let _place = place;
            Argon2::default().verify_password(password.as_bytes(), hash.as_str())
        };
        match (self.in_turn(verify).await?, account) {
            (Ok(()), Some(account)) => Ok(account),
            _ => Err(Problem::invalid("The name or the password is wrong.")),
        }
    }

    async fn place_of(&self, origin: Origin) -> OwnedMutexGuard<()> {
        let mut places = self.places.lock().await;
        places.retain(|_, place| place.strong_count() > 0);
        let place = places.get(&origin).and_then(Weak::upgrade).unwrap_or_default();
        places.insert(origin, Arc::downgrade(&place));
        drop(places);
        place.lock_owned().await
    }

    async fn in_turn<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        // The thread holds the permit, since it goes on when a caller hangs up.
        let permit = self.hashing.clone().acquire_owned().await?;
        let held = move || {
            let _permit = permit;
            work()
        };
        Ok(tokio::task::spawn_blocking(held).await?)
    }
}

fn hash(password: &str) -> anyhow::Result<String> {
    let hash = Argon2::default().hash_password(password.as_bytes());
    Ok(hash.map_err(|error| anyhow!("cannot hash the password: {error}"))?.to_string())
}

#[cfg(test)]
#[tokio::test]
async fn a_stranger_who_tries_many_names_does_not_keep_another_address_waiting() {
    use futures::{StreamExt, stream::FuturesUnordered};

    const FLOOD: u8 = 100;
    let passwords = &Passwords::new().unwrap();
    let attempt = |number: u8| async move {
        let origin = Origin::of([10, 0, 0, u8::from(number == FLOOD)].into());
        _ = passwords.check(origin, &number.to_string(), String::new(), None).await;
        number
    };
    let attempts = FuturesUnordered::from_iter((0..=FLOOD).map(attempt));
    let before = attempts.take_while(|&number| std::future::ready(number != FLOOD)).count().await;
    assert!(before < usize::from(FLOOD / 2), "{before} of the stranger's attempts came first");
}

#[cfg(test)]
#[tokio::test]
async fn a_stranger_who_tries_one_name_does_not_keep_its_owner_out() {
    use super::people::{Person, Role};

    let (passwords, right) = (Passwords::new().unwrap(), "a few words will do");
    let person = Person { name: "Ada".into(), role: Role::Clerk };
    let account = Account { person, password_hash: hash(right).unwrap() };
    let attempt = |host: u8, password: &str| {
        let origin = Origin::of([10, 0, 0, host].into());
        passwords.check(origin, "Ada", password.into(), Some(account.clone()))
    };
    for _ in 0..200 {
        assert!(attempt(1, "a guess").await.is_err());
    }
    assert!(attempt(1, right).await.is_err());
    assert!(attempt(2, right).await.is_ok());
}
