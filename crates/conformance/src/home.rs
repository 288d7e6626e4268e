//! The register of a played round, and its series.

use std::sync::Arc;

use bytes::Bytes;
use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    manifest::{Issuing, Manifest, NodeInfo},
    register::{Act, Call, Register, RegisterFile, Seats, Series, SeriesFile, Wording},
};

use crate::{Parties, TIMES};

/// Where a played round is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// On a board of its own.
    Alone,
    /// On a register, where the organiser proposed it.
    Register,
    /// On a register, where a chair called it.
    Series,
}

/// The least window of every played series.
pub const WINDOW_MS: u64 = 10_000;
/// Its notice of a close.
pub const NOTICE_MS: u64 = 3000;

/// Makes a register for a manifest, and moves the manifest onto it.
pub(crate) fn put_on_register(manifest: &mut Manifest) -> Arc<Register> {
    let keyless = |node: &NodeInfo| NodeInfo { box_key: None, ..node.clone() };
    let seats = (manifest.form.constituencies.iter())
        .map(|part| Seats { members: part.members, late_members: part.late_members });
    let register = Register::new(RegisterFile {
        version: manifest.version,
        name: "A played register".into(),
        nonce: Digest::of(b"a played register"),
        tolerate: manifest.tolerate,
        servers: manifest.servers.iter().map(keyless).collect(),
        witnesses: manifest.witnesses.clone(),
        members: manifest.members,
        roll: manifest.roll,
        issuing: Issuing { paper: 0, ..manifest.issuing.clone() },
        constituencies: seats.collect(),
        organiser: Parties::organiser_key().public(),
        begin_by_ms: TIMES.deal_by_ms,
        ends_ms: TIMES.deal_by_ms + 24 * 3_600_000,
        previous: None,
    })
    .unwrap();
    let box_keys = Vec::from_iter(manifest.servers.iter().map(|server| server.box_key));
    manifest.register = Some(register.id());
    manifest.servers = register.servers_for(manifest.nonce, &box_keys);
    manifest.witnesses = register.witnesses_for(manifest.nonce);
    Arc::new(register)
}

/// A series of rounds like this one.
pub fn series_like(manifest: &Manifest) -> SeriesFile {
    let mut template = Manifest { series: None, ..manifest.clone() };
    template.form.questions.clear();
    template.servers.iter_mut().for_each(|server| server.box_key = None);
    SeriesFile {
        version: manifest.version,
        chair: Parties::chair_key().public(),
        hours: vec![[TIMES.deal_by_ms, TIMES.deal_by_ms + 3_600_000]],
        least_window_ms: WINDOW_MS,
        notice_ms: NOTICE_MS,
        announce_ms: 60_000,
        width: manifest.form.width() as u16,
        most_rounds: 100,
        template,
    }
}

/// Makes a series for a manifest, and replaces the manifest by that series' first.
pub(crate) fn put_in_series(register: &Register, manifest: &mut Manifest) -> Arc<Series> {
    let series = Series::new(series_like(manifest)).unwrap();
    let Manifest { title, description, form, times, servers, .. } = manifest.clone();
    let wording = Wording { title, description, questions: form.questions };
    let call = Call::new(series.id(), 1, times.open_ms, times.close_ms, &wording);
    let box_keys = Vec::from_iter(servers.iter().map(|server| server.box_key));
    *manifest = series.round(register, &call, &box_keys).unwrap().manifest().clone();
    Arc::new(series)
}

impl Parties {
    /// The key that proposes rounds and series.
    pub fn organiser_key() -> SigningKey {
        SigningKey::from_seed(&Self::seed("organiser", 0))
    }

    /// The key that calls and closes a series' rounds.
    pub fn chair_key() -> SigningKey {
        SigningKey::from_seed(&Self::seed("chair", 0))
    }

    /// The entry by which the chair brings the close forward, valid or not.
    pub fn close(&self, close_ms: u64) -> Bytes {
        let close = Act::Close { round: self.round.id(), close_ms };
        close.sign(self.round.manifest().register.unwrap(), &Self::chair_key()).to_entry()
    }
}
