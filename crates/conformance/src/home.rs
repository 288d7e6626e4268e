//! The register of a played round, and its series.

use std::sync::Arc;

use parmix_crypto::{Digest, sign::SigningKey};
use parmix_protocol::{
    manifest::{Issuing, Manifest, NodeInfo, Times},
    register::{Call, Lineage, Register, RegisterFile, Seats, Series, SeriesFile, Sort, Wording},
};

const START_MS: u64 = 1_800_000_000_000;

/// The deadlines of every played round.
pub const TIMES: Times = Times {
    deal_by_ms: START_MS + 10_000,
    open_ms: START_MS + 30_000,
    early_seal_ms: 0,
    close_ms: START_MS + 80_000,
    cutoff_ms: START_MS + 90_000,
    tolerance_ms: 1000,
    latest_cutoff_ms: START_MS + 190_000,
    auto_extend_ms: 0,
    reveal_ms: 0,
};

pub(crate) fn seed(kind: &str, number: u32) -> [u8; 32] {
    Digest::tagged("parmix v3 played round", &[&number.to_le_bytes(), kind.as_bytes()]).0
}

/// Where a played round is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// On a board of its own.
    Alone,
    /// On a register, where the organiser proposed it.
    Register,
    /// The same, on a successor that has inherited no change.
    Successor,
    /// On a register, where a chair called it.
    Series,
}

/// The least window of every played series.
pub const WINDOW_MS: u64 = 10_000;
/// Its notice of a close.
pub const NOTICE_MS: u64 = 3000;

/// Makes a register for a manifest, and moves the manifest onto it.
pub(crate) fn put_on_register(manifest: &mut Manifest, home: Home) -> Arc<Register> {
    let keyless = |node: &NodeInfo| NodeInfo { box_key: None, ..node.clone() };
    let seats = (manifest.form.constituencies.iter())
        .map(|part| Seats { members: part.members, late_members: part.late_members });
    let mut register = Register::new(RegisterFile {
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
        organiser: key_of("organiser").public(),
        begin_by_ms: TIMES.deal_by_ms,
        ends_ms: TIMES.deal_by_ms + 24 * 3_600_000,
        previous: None,
    })
    .unwrap();
    if home == Home::Successor {
        let previous = Some(Lineage::new(&register).next(register.id(), &[]));
        manifest.line = Some(register.id());
        register = Register::new(RegisterFile { previous, ..register.file().clone() }).unwrap();
    }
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
        chair: key_of("chair").public(),
        hours: vec![[TIMES.deal_by_ms, TIMES.deal_by_ms + 3_600_000]],
        least_window_ms: WINDOW_MS,
        notice_ms: NOTICE_MS,
        announce_ms: 60_000,
        width: manifest.form.width() as u16,
        most_rounds: 100,
        sorts: manifest.form.questions.iter().map(Sort::of).collect(),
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

pub(crate) fn key_of(role: &str) -> SigningKey {
    SigningKey::from_seed(&seed(role, 0))
}
