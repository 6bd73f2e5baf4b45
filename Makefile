# Each target installs what it needs first (scripts/setup.sh).

TARGET := $(or $(CARGO_TARGET_DIR),target)
BATON := $(TARGET)/release/baton
CINDER := "$(abspath $(TARGET))/cinder"

# The pinned toolchain. It is used if it is installed, and nothing fetches it.
RUST := 1.95.0
ifneq ($(shell rustup toolchain list 2>/dev/null | grep '^$(RUST)-'),)
export RUSTUP_TOOLCHAIN := $(RUST)
else ifneq ($(word 2,$(shell rustc --version)),$(RUST))
$(warning Baton is tested with Rust $(RUST), and lints may differ: rustup toolchain install $(RUST))
endif

.PHONY: help build package profile demo quick test test-programs test-cases test-openstack test-kubernetes check lint deny setup samples seal-samples rehearse compare scale

help: ## List the targets
	@awk -F ':.*## ' '/^[a-z-]+:.*## / { printf "make %-14s %s\n", $$1, $$2 }' $(MAKEFILE_LIST)

build: $(TARGET)/profile.stamp ## Build target/release/baton
	@scripts/setup.sh build
	cargo build --release --locked

# Cargo doesn't know of the profile, and crates that were built with different ones don't link.
$(TARGET)/profile.stamp: .cargo/release.profdata
	cargo clean --release --quiet
	mkdir -p $(TARGET) && touch $@

package: ## Build the Debian package under target/, guided by a profile of its own
	@scripts/setup.sh package
	rm -rf $(TARGET)/guided
	scripts/train $(TARGET)/guided $(TARGET)/guided/baton.profdata
	BATON_PROFILE="$(abspath $(TARGET))/guided/baton.profdata" RUSTC_WRAPPER="$(CURDIR)/scripts/guided-rustc" \
		cargo build --release --locked --target-dir $(TARGET)/guided
	deploy/debian/build $(TARGET)/guided/release/baton $(TARGET)

profile: ## Record anew the profile that guides release builds
	@scripts/setup.sh package
	scripts/train $(TARGET) .cargo/release.profdata

demo: build ## Drain a small fleet under load, through a zombie host and a node crash
	@scripts/setup.sh demo
	$(BATON) bench workloads/demo.toml

quick: lint ## Lint, then run the fast tests of what has changed (since BASE, or the branch's start)
	scripts/quick-tests $(BASE)

test: setup ## Lint, then run the tests, those with real clusters and guests included
	$(MAKE) --jobs=6 test-programs build release-18 release-19 release-20 release-21
	cargo nextest run --workspace --all-features --locked
	cargo test --workspace --all-features --locked --doc
	python3 -m unittest discover -s check -t .
	$(MAKE) check ARGS="--minutes 1 --seed 1"

# Each build ends on a core or two, so `make test` runs them side by side.
test-programs: lint
	cargo nextest run --workspace --all-features --locked --no-run

release-%:
	nice scripts/last-release $*

test-cases: setup build release-19 release-20 ## Run the scripts that show bugs, the slow ones too; needs root
	@scripts/setup.sh kubernetes
	@scripts/setup.sh cases
	BATON="$(abspath $(BATON))" cargo nextest run --workspace --all-features --locked --test it --run-ignored all \
		-E 'test(/^cases::/) $(if $(NEWER),,- test(arrives_torn))' $(ARGS)

test-openstack: build ## Drive a real cluster through the real Cinder, installed under target/
	@scripts/setup.sh openstack
	test -x $(CINDER)/bin/pip || python3 -m venv $(CINDER)
	$(CINDER)/bin/pip install --quiet --editable './openstack[test]'
	cd openstack && BATON="$(abspath $(BATON))" BATON_TEST_LOG=$(CINDER)/test.log PYTHONPATH=.. \
		$(CINDER)/bin/python -m unittest --verbose $(ARGS)

test-kubernetes: build ## Drive a real cluster through a real API server and two kubelets; needs root
	@scripts/setup.sh kubernetes
	BATON=$(BATON) LOGS=$(TARGET)/kubernetes-logs kubernetes/tests/run $(ARGS)

check: build ## Run the independent check of the promises (ARGS=--help for options)
	@scripts/setup.sh check
	python3 -m check --baton $(BATON) $(ARGS)

lint: setup ## Check formatting, and run clippy, ruff and mypy
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --all-features --locked -- -D warnings
	scripts/lint-python

deny: ## Check the dependencies' licences, sources and advisories
	@scripts/setup.sh deny
	cargo deny --locked check $(ARGS)

samples: setup ## Rewrite the samples of the newest version's formats, unless that is released
	scripts/samples

seal-samples: setup ## Write those samples afresh, and mark their version as released
	scripts/samples seal

setup: ## Install what the tests need
	@scripts/setup.sh test

rehearse: package ## Follow the operator's guides on eight emulated machines; slow, and needs root
	@scripts/setup.sh rehearse
	deploy/rehearsal/run $(TARGET)/baton_*.deb

compare: build ## Run Baton, Ceph RBD and the bare disk in turns (ARGS=--help for options)
	@scripts/setup.sh compare
	compare/compare.py --baton $(BATON) --json $(TARGET)/compare.json $(ARGS)

scale: build ## Time what grows with the fleet, at 40,000 volumes and at 400,000 (ARGS=--help for more)
	cargo run --release --locked -p baton-bench --example fleet -- --baton $(BATON) $(or $(ARGS),costs)
