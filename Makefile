# The vector kernels need the simd experiment, whose API changes with each Go release. A
# later Go command therefore switches to SIMD_TOOLCHAIN. If GOTOOLCHAIN forbids that, or the
# toolchain is unavailable, the same source builds with the portable kernels only.
SIMD_TOOLCHAIN := go1.26.8
SIMD_ENVIRONMENT := $(shell \
	if go env GOVERSION | grep -q '^$(basename $(SIMD_TOOLCHAIN))'; then echo GOEXPERIMENT=simd; \
	elif go env GOTOOLCHAIN | grep -q auto && GOTOOLCHAIN=$(SIMD_TOOLCHAIN) go version >/dev/null; \
	then echo GOEXPERIMENT=simd GOTOOLCHAIN=$(SIMD_TOOLCHAIN); \
	else echo GOEXPERIMENT=nosimd; echo 'Building without the vector kernels, which need $(SIMD_TOOLCHAIN).' >&2; fi)
TUNED_GO := $(SIMD_ENVIRONMENT) CGO_ENABLED=0 go
TYPESCRIPT_VERSION := 5.9.3

.PHONY: build test test-full test-network lint install release

build:
	$(TUNED_GO) build -trimpath -o bin/meridian ./cmd/meridian

# Tests also build executables, including the releases. With -trimpath those builds share their
# compiled dependencies. Tests need no debug information, and the target lint runs go vet.
TEST_ENVIRONMENT := CGO_ENABLED=0 GOFLAGS='$(shell go env GOFLAGS) -trimpath -vet=off -gcflags=all=-dwarf=false -ldflags=-w'
TEST_GO := $(TEST_ENVIRONMENT) $(SIMD_ENVIRONMENT) go
# Go's cache of test results does not notice a change in the source of those executables.
TEST_ARGUMENTS = test -count=1 -timeout 60m $(TEST_FLAGS)
RUN_TESTS = $(TEST_GO) $(TEST_ARGUMENTS)
IDLE_PRIORITY = $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0 || echo nice -n 19)

# `make suite-NAME` runs one suite, with the flags of `go test` in TEST_FLAGS.
# A process suite runs clusters in real time. A compute suite has no real-time timeout.
PROCESS_SUITES := clients cluster console faults machines member operations wire
COMPUTE_SUITES := simulator adversary compute
packages.simulator := ./internal/sim
packages.adversary := $(addprefix ./test/,adversary collusion countleak defences)
packages.compute := ./ledger ./test/faults/history $(addprefix ./internal/,sequence storage/... crypto/... member/private/... protocol/...)
# The suite `other` has every remaining package, so that no new one is left out.
packages.other = $(filter-out $(shell go list $(PROCESS_SUITES:%=./test/%) $(foreach suite,$(COMPUTE_SUITES),$(packages.$(suite)))),$(shell go list ./...))

# The short tier. Process suites run one at a time, and compute suites use the processor time that they leave idle.
test: TEST_FLAGS := -short
test test-full: compile-tests
	@$(MAKE) --no-print-directory --keep-going --jobs=2 TEST_FLAGS='$(TEST_FLAGS)' process-suites compute-suites

# Fills the build cache, so that compilers do not compete with real-time tests.
compile-tests:
	GOGC=400 $(TEST_GO) build ./...

process-suites:
	@$(MAKE) --no-print-directory --jobs=1 $(PROCESS_SUITES:%=suite-%) suite-other

compute-suites:
	@$(IDLE_PRIORITY) $(MAKE) --no-print-directory --jobs=1 $(COMPUTE_SUITES:%=suite-%)

$(PROCESS_SUITES:%=suite-%): suite-%:
	@$(RUN_TESTS) ./test/$*

$(COMPUTE_SUITES:%=suite-%) suite-other: suite-%:
	@GOGC=400 $(RUN_TESTS) $(packages.$*)

# CI runs the simulator as two jobs: the tests with limited links and processors, and all others.
LOAD_TESTS := 'Targets|Starved|Stall|SlowServers'
suite-simulator-load: TEST_FLAGS += -run $(LOAD_TESTS)
suite-simulator-rest: TEST_FLAGS += -skip $(LOAD_TESTS)
suite-simulator-load suite-simulator-rest: suite-simulator ;

# The kernels in a build without the simd experiment.
suite-portable:
	@GOGC=400 $(TEST_ENVIRONMENT) GOEXPERIMENT=nosimd go $(TEST_ARGUMENTS) ./internal/crypto/...

# The race detector needs cgo, which the product does not use.
suite-race:
	@$(SIMD_ENVIRONMENT) go $(TEST_ARGUMENTS) -race ./client ./ledger $(addprefix ./internal/,cli/... crypto/count daemon gate \
		httpserver member/... meter parallel protocol/... server/... storage/... transport)

suite-planted:
	@GOGC=400 $(RUN_TESTS) -run TestMutationIsDetected ./internal/sim -sim.mutations

# Real processes behind emulated links. SCENARIOS selects some (docs/benchmarking.md).
test-network: build
	$(TUNED_GO) build -o bin/network-test ./test/network
	unshare --map-root-user --net bin/network-test $(SCENARIOS)

lint:
	go vet ./...
	$(TUNED_GO) vet ./...
	golangci-lint run ./...
	GOEXPERIMENT=simd golangci-lint run ./internal/crypto/...
	npx --yes --package typescript@$(TYPESCRIPT_VERSION) tsc --checkJs --strict --project internal/member/console

PREFIX ?= /usr/local
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty --abbrev=12 2>/dev/null || echo unknown)
SOURCE_DATE_EPOCH ?= $(shell git log -1 --format=%ct 2>/dev/null || echo 0)
RELEASE_DIRECTORY ?= dist/release
RELEASE_ARCHITECTURES := amd64 arm64
RELEASE_NAME = meridian-$(VERSION)-linux
# The output depends only on the source, VERSION and the Go version.
RELEASE_BUILD = GOAMD64=v1 GOARM64=v8.0 $(TUNED_GO) build -trimpath -buildvcs=false \
	-ldflags '-X meridian.example/meridian/internal/version.release=$(VERSION)'

install:
	$(RELEASE_BUILD) -o bin/meridian ./cmd/meridian
	install -D -m 755 bin/meridian "$(DESTDIR)$(PREFIX)/bin/meridian"

release: $(RELEASE_ARCHITECTURES:%=release-%)
	cd "$(RELEASE_DIRECTORY)" && sha256sum $(RELEASE_ARCHITECTURES:%=$(RELEASE_NAME)-%.tar.gz) > SHA256SUMS

# An archive includes the source, because the manual links to its specifications and vectors.
release-%: STAGING_DIRECTORY = $(RELEASE_DIRECTORY)/$(RELEASE_NAME)-$*
release-%:
	rm -rf "$(STAGING_DIRECTORY)"
	mkdir -p "$(STAGING_DIRECTORY)"
	GOOS=linux GOARCH=$* $(RELEASE_BUILD) -o "$(STAGING_DIRECTORY)/meridian" ./cmd/meridian
	git ls-files -z | xargs -0 cp --parents --target-directory "$(STAGING_DIRECTORY)"
	tar --create --file "$(STAGING_DIRECTORY).tar.gz" --use-compress-program 'gzip --no-name' --format=ustar \
		--sort=name --mtime=@$(SOURCE_DATE_EPOCH) --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX,a-s \
		--directory "$(RELEASE_DIRECTORY)" $(RELEASE_NAME)-$*
	rm -rf "$(STAGING_DIRECTORY)"
