//! Which backend a process uses.

use std::{env, sync::OnceLock};

use crate::{Backend, known_answers};

static SELECTED: OnceLock<Backend> = OnceLock::new();

impl Backend {
    /// The backend of this process: the fastest that the processor can run.
    ///
    /// `PARMIX_SIMD=avx2` leaves IFMA unused, `PARMIX_SIMD=plain` leaves AVX2 unused too, and
    /// `PARMIX_SIMD=off` selects the portable backend. `PARMIX_LANES` is another name for that variable.
    ///
    /// # Panics
    ///
    /// The first call tests the backend against known answers, and panics if one is wrong.
    pub fn get() -> Self {
        *SELECTED.get_or_init(|| {
            // A slower backend gets round a faulty processor, and shows how a lesser machine fares.
            // Unset, since a shuffle takes 71 to 82 µs a row to verify with `off`, against 10 to 16
            // with IFMA. Set it if the self-test fails, or to measure. See journal/eight-lanes.md.
            let wish = env::var("PARMIX_SIMD").or_else(|_| env::var("PARMIX_LANES"));
            tested(choose(&wish.unwrap_or_default()))
        })
    }

    /// Makes [`Backend::get`] give the portable backend. Returns false if it has already given
    /// another.
    #[must_use]
    pub fn select_portable() -> bool {
        *SELECTED.get_or_init(|| tested(Self::PORTABLE)) == Self::PORTABLE
    }
}

fn choose(wish: &str) -> Backend {
    let allowed = |backend: &Backend| match wish {
        "off" | "portable" => false,
        "avx2" => backend.name() != "ifma",
        "plain" => backend.name() == wish,
        _ => true,
    };
    Backend::detect().find(allowed).unwrap_or(Backend::PORTABLE)
}

/// A wrong answer means a faulty processor or compiler, so no other backend is tried in silence.
fn tested(backend: Backend) -> Backend {
    assert!(
        known_answers::hold(backend),
        "the {} arithmetic fails its self-test: this processor or this build is faulty; \
         PARMIX_SIMD=off selects the portable arithmetic",
        backend.name()
    );
    backend
}

#[test]
fn a_slower_backend_can_be_asked_for() {
    let has_avx2 = Backend::detect().any(|backend| backend.name() == "avx2");
    assert_eq!(choose("off"), Backend::PORTABLE);
    assert_eq!(choose("avx2").name(), if has_avx2 { "avx2" } else { "plain" });
    assert_eq!(choose("plain").name(), "plain");
    assert_eq!(Some(choose("")), Backend::detect().next());
}
