# Each target installs what it needs; see scripts/install.sh.
.PHONY: demo release dist check test soak renew lint structure licences test-quick test-release test-clusters test-logic \
	test-backends test-taint test-verifier test-promises test-models test-web test-console test-audit test-known-issues \
	test-new-cases check-promises check-dist check-arm mutations web wasm test-wasm bins built-tests
TARGET := $(or $(CARGO_TARGET_DIR),target)
export PATH := $(HOME)/.cargo/bin:$(abspath $(TARGET))/tools/node/bin:$(PATH):$(abspath $(TARGET))/tools/bin

# `make demo N=200000` is the large one. `make demo OPEN=1` lets you vote, for MINUTES, and opens the console.
# A small vote does not need the release, which takes several times as long to build.
DEMO_PROFILE := $(shell [ "$(or $(N),0)" -gt 2000 ] && echo release || echo demo)
demo: need-rust
	cargo build --profile $(DEMO_PROFILE) --locked --package parmix-cli --package parmix-lab
	$(TARGET)/$(DEMO_PROFILE)/parmix-lab demo \
		$(if $(N),--submissions $(N)) $(if $(OPEN),--console --open $(MINUTES))

# `parmix` as it is released. Built alone, it gets none of the features that only the lab turns on.
release: need-rust
	cargo build --release --locked --package parmix-cli

# The Debian package and the tarball, in dist/.
dist: need-rust need-python need-debhelper
	scripts/dist.sh

# For the inner loop: all that is quick.
check: lint structure licences test-quick

# One graph of jobs, which scripts/runner/stages.py lists. SOAK=1 adds those of `make soak`, as CI does.
# A heavy stage is skipped if tests/passes.txt shows that it has passed with the same inputs. ALL=1 skips none.
test: need-rust need-python
	tests/run $(if $(SOAK),--soak) $(if $(ALL),--all) $(ONLY)

# Many seeds of random faults; PARMIX_SEEDS and BOARD_SEEDS ask for more. New cases for the property tests.
# The audit page on the whole corpus, or with fewer than 16 cores on a share of it. The cases that take real processes.
soak: need-rust need-python
	tests/run seeds new-cases corpus cases

# Notes in tests/passes.txt which heavy stages have passed here with the present inputs.
renew: need-rust need-python
	tests/run --renew

# Each check is a target, so that `make --keep-going` shows every failure.
.PHONY: lint-python lint-format lint-rust check-circles check-journal check-known-issues check-runner check-mutations
lint: lint-python lint-format lint-rust
structure: check-circles check-journal check-known-issues check-runner check-mutations

lint-python: need-python
	scripts/lint-python.sh

lint-format: need-rust need-lints
	cargo fmt --all --check

# In a folder of its own, so that it need not wait for the tests' build. Macros and C libraries are not worth optimising for it.
lint-rust: need-rust need-lints
	cargo clippy --workspace --all-targets --locked --keep-going --target-dir $(TARGET)/lint \
		--config 'profile.dev.package."*".opt-level=0' -- -D warnings

check-circles: need-python
	python3 -m doctest scripts/import-circles.py
	scripts/import-circles.py

check-journal: need-python
	scripts/check-journal.py

check-known-issues: need-python
	python3 -m doctest scripts/check-known-issues.py
	scripts/check-known-issues.py

check-runner: need-rust need-python
	cd scripts && python3 -m unittest discover --start-directory runner/tests --top-level-directory .

check-mutations:
	scripts/mutations.sh --only-apply

# The crates, and the npm packages that go into the pages.
licences: need-rust need-python need-deny need-node
	cargo deny --locked check licenses bans sources
	cd web && npm query --package-lock-only --no-expect-results \
		':root *:not(.dev):not([license=MIT]):not([license*="MIT OR "])'

# Unit tests and the examples in the documentation. The board's simulations are too slow for this.
test-quick: need-rust
	cargo test --workspace --locked --quiet --lib --bins -- --skip simulation::
	cargo test --workspace --locked --quiet --doc

test-release: release bins need-python need-debhelper
	scripts/check-release.sh $(TARGET)/release/parmix $(TARGET)/debug/parmix-liar
	scripts/test-package.sh $(TARGET)/release/parmix

# Property tests try the same cases in every run. Another PROPTEST_RNG_SEED tries others, and so does cargo without make.
export PROPTEST_RNG_SEED ?= 1

# .config/nextest.toml says which tests are in each profile.
NEXTEST := cargo nextest run --workspace --locked --profile
built-tests: need-rust
	cargo test --workspace --locked --no-run

# These stages have many jobs each. `test-audit` takes every eighth record of the corpus, unless you say EVERY=1.
test-clusters test-verifier test-promises test-models test-console test-audit: test-%: need-rust need-python
	tests/run $*

test-logic: need-rust need-python
	tests/run logic simulations z3

test-web: need-rust need-python
	tests/run web browsers

# The cases of open bugs are expected failures, so this also fails once one of those bugs is gone.
test-known-issues: need-rust need-python
	tests/run cases

test-new-cases: need-rust need-nextest
	scripts/new-cases.sh

# The arithmetic that this processor would not choose by itself.
test-backends: need-rust need-nextest
	for backend in avx2 plain off; do \
		PARMIX_SIMD=$$backend $(NEXTEST) logic --filterset 'package(parmix-crypto)' || exit; \
	done
	cargo test --locked --package parmix-simd --features wasm-field --test against_dalek

# Optimised as a release is, since it is the compiler that might add a branch.
test-taint: need-rust need-valgrind
	cargo test --release --locked --package parmix-crypto --features taint --test taint --target-dir $(TARGET)/taint

# Earlier releases, for the tests of an upgrade.
OLD_PARMIX := $(TARGET)/tools/parmix-0.3.0/parmix
LAST_PARMIX := $(TARGET)/tools/parmix-0.4.0/parmix
PARMIX_0_5 := $(TARGET)/tools/parmix-0.5.0/parmix
$(OLD_PARMIX): | need-rust
	scripts/build-old-release.sh $(@D)

$(PARMIX_0_5): | need-rust
	scripts/build-old-release.sh $(@D) 44c34d58

$(LAST_PARMIX): | need-rust
	scripts/build-old-release.sh $(@D) 4c7c8802

# Rehearsals judged by the checker: small ones that attack the deadlines or mix faults, a federation, and four with 200,000 submissions.
# `make check-promises RUN=liars N=50000 SEED=7` runs one.
PLAY = checker/play --parmix $(TARGET)/release/parmix $(if $(N),--submissions $(N)) $(if $(SEED),--seed $(SEED))
check-promises: need-rust need-python need-namespaces need-chrony $(LAST_PARMIX) $(PARMIX_0_5)
	cargo build --release --locked
ifdef RUN
	$(PLAY) $(RUN) --flags='$(FLAGS)'
else
	failed=0; \
	$(PLAY) deadlines --jobs 4 --flags='--threads 2 $(FLAGS)' || failed=1; \
	$(PLAY) mixtures meetings federation crashes liars two-rounds --flags='$(FLAGS)' || failed=1; \
	$(PLAY) crashes-and-liars --apart --flags='$(FLAGS)' || failed=1; \
	tests/cases/run $(TARGET)/release --timed || failed=1; \
	exit $$failed
endif

# Builds the package again elsewhere, and holds a round with it in a clean Debian. The last part needs root.
check-dist: dist need-lintian need-debootstrap need-pebble
	scripts/check-dist.sh

# The arithmetic against dalek, and the cryptography against the vectors, as aarch64 code under qemu.
DEBIAN_RUST := $(abspath $(TARGET))/tools/debian-rust/usr/bin
ARM_TEST := RUSTC=$(DEBIAN_RUST)/rustc RUSTC_BOOTSTRAP=1 CC_aarch64_unknown_linux_gnu=aarch64-linux-gnu-gcc \
	CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
	CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER='qemu-aarch64 -L /usr/aarch64-linux-gnu' \
	$(DEBIAN_RUST)/cargo test -Zbuild-std --target aarch64-unknown-linux-gnu --locked --package parmix-simd --package parmix-crypto
check-arm: need-arm
	$(ARM_TEST) --test suite vectors::
	$(ARM_TEST) --test against_dalek

# Breaks each safety rule in turn, in a copy, and fails unless a test notices.
mutations: $(addprefix need-,rust curl nginx exim node z3 valgrind chromium)
	scripts/mutations.sh

# Rebuilds the pages in web/dist, which are committed so that cargo needs no Node.js.
web: web/node_modules/.package-lock.json
	cd web && npm run build

# Rebuilds the audit page's verifier, after any change to its crates. It is committed, so that cargo needs no WebAssembly toolchain.
wasm: need-rust need-wasm
	scripts/wasm.sh

# Fails if that is stale. The sources' hash says so anywhere. Only Debian 12 has the toolchain that can confirm the bytes.
test-wasm: need-rust
	scripts/wasm.sh --check-sources
	scripts/wasm.sh --check-bytes

# With an example among the targets, cargo picks the same features as for the tests, and so reuses their build.
bins: need-rust
	cargo build --workspace --bins --examples --locked

web/node_modules/.package-lock.json: web/package-lock.json | need-node
	cd web && npm ci --no-audit --no-fund

need-%:
	@scripts/install.sh $*
