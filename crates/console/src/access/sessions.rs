//! Who is signed in. Sessions are in memory only, so a restart signs everybody out.
//!
//! A session has two secrets, and a request needs both. No script can read the *cookie*, but a browser sends it to every
//! port of the host, and so to any other program that listens on loopback. The *key* is in the page's storage, which
//! belongs to the console's own port.

use std::collections::HashMap;

use anyhow::Result;
use parking_lot::Mutex;

use super::{
    people::Account,
    token::{Fingerprint, new_token},
};

/// A long day's meeting.
const LIFE_MS: u64 = 14 * 3_600_000;

/// What a browser holds.
pub struct Secrets {
    pub cookie: String,
    pub key: String,
}

impl Secrets {
    fn id(&self) -> [Fingerprint; 2] {
        [Fingerprint::of(&self.cookie), Fingerprint::of(&self.key)]
    }
}

struct Session {
    account: Account,
    expires_ms: u64,
}

#[derive(Default)]
pub struct Sessions(Mutex<HashMap<[Fingerprint; 2], Session>>);

impl Sessions {
    pub fn begin(&self, account: Account, now_ms: u64) -> Result<Secrets> {
        let secrets = Secrets { cookie: new_token()?, key: new_token()? };
        let mut sessions = self.0.lock();
        sessions.retain(|_, session| now_ms < session.expires_ms);
        sessions.insert(secrets.id(), Session { account, expires_ms: now_ms + LIFE_MS });
        Ok(secrets)
    }

    /// The account as it was at the sign-in.
    pub fn account(&self, secrets: &Secrets, now_ms: u64) -> Option<Account> {
        let sessions = self.0.lock();
        let session = sessions.get(&secrets.id())?;
        (now_ms < session.expires_ms).then(|| session.account.clone())
    }

    pub fn end(&self, secrets: &Secrets) {
        self.0.lock().remove(&secrets.id());
    }
}

#[test]
fn a_session_ends_by_itself() {
    use super::people::{Person, Role};
    let person = Person { name: "Ada".into(), role: Role::Clerk };
    let sessions = Sessions::default();
    let secrets = sessions.begin(Account { person, password_hash: String::new() }, 0).unwrap();
    assert!(sessions.account(&secrets, LIFE_MS - 1).is_some());
    assert!(sessions.account(&secrets, LIFE_MS).is_none());
}
