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

.PHONY: build test test-full test-packages test-processes test-compute test-quick test-race test-planted test-network lint install release

build:
	$(TUNED_GO) build -trimpath -o bin/meridian ./cmd/meridian

# Tests also build executables, including both releases. With -trimpath those builds share their
# compiled dependencies. Tests need no debug information, and the target lint runs go vet.
TEST_ENVIRONMENT := CGO_ENABLED=0 GOFLAGS='$(shell go env GOFLAGS) -trimpath -vet=off -gcflags=all=-dwarf=false -ldflags=-w'
TEST_GO := $(TEST_ENVIRONMENT) $(SIMD_ENVIRONMENT) go
# Go's cache of test results does not notice a change in the source of those executables.
RUN_TESTS = $(TEST_GO) test -count=1 -timeout 60m
IDLE_PRIORITY = $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0 || echo nice -n 19) env GOGC=400
join_patterns = '$(shell echo $(1) | tr ' ' '|')'

# Process tests run clusters in real time, so they run one at a time. Compute tests have
# no real-time timeout, so they can use just the processor time that those leave idle.
PROCESS_PACKAGES := $(addprefix ./test/,cluster console faults member wire)
COMPUTE_PACKAGES := ./ledger $(addprefix ./test/,adversary collusion countleak faults/history) \
	$(addprefix ./internal/,sim sequence storage/... crypto/... member/private/... protocol/...)
OTHER_PACKAGES = $(filter-out $(shell go list ./test/operations $(PROCESS_PACKAGES) $(COMPUTE_PACKAGES)),$(shell go list ./...))

# To take about ten minutes on two cores, the target test leaves the longest runs to test-full.
# It runs QUICK_CASES of them, and three of the operator procedures (journal/test-duration.md).
LONG_TESTS := TestDefaultRange/properties_hold TestDefaultRange/recovery_is_bounded TestMutationIsDetected \
	TestResumptionWithoutIntactDisksForks TestDishonestServersCannotExcludeMemberUndetected \
	TestOnlyBacklogsOfOutagesAreHeld TestWire/planted_delay TestLongGapDoesNotShowADiskStall \
	TestNoKindOfClientStarvesAnother TestReleasedClientsStillWork TestKnownIssueOverloadExceedsRecoveryTargets \
	TestTablesLeaveRoomForFourColluders/long_repeated_pauses
QUICK_OPERATIONS := TestDiskLoss TestRolledBackReplicasLoseNothing TestRosterMoreThanDoublesInTwoChanges
QUICK_CASES := TestMutationIsDetected/replica_skips_fsync TestDishonestServersCannotExcludeMemberUndetected/false_tag
SKIP_FLAG = -skip $(call join_patterns,$(SKIPPED_TESTS))

test:
	@$(MAKE) --no-print-directory test-packages SKIPPED_TESTS='$(LONG_TESTS)' OPERATIONS_TESTS='$(QUICK_OPERATIONS)'
	@GOGC=400 $(RUN_TESTS) -run $(call join_patterns,$(QUICK_CASES)) ./internal/sim ./test/adversary

# Every test, and those of the kernels again in a build without the simd experiment.
test-full: test-packages
	GOGC=400 $(TEST_ENVIRONMENT) go test -timeout 60m $(addprefix ./internal/crypto/,dpf/... curve count)

test-packages:
	GOGC=400 $(TEST_GO) build ./...
	@$(MAKE) --no-print-directory --jobs=2 test-processes test-compute

test-processes:
	@$(RUN_TESTS) -p 1 $(SKIP_FLAG) $(PROCESS_PACKAGES)
	@$(RUN_TESTS) -run $(call join_patterns,$(OPERATIONS_TESTS)) ./test/operations
	@GOGC=400 $(RUN_TESTS) $(OTHER_PACKAGES)

test-compute:
	@$(IDLE_PRIORITY) $(RUN_TESTS) $(SKIP_FLAG) $(COMPUTE_PACKAGES)

# The packages that start no cluster and no simulation.
test-quick:
	GOGC=400 $(TEST_GO) test ./client ./disclosure ./ledger \
		$(addprefix ./internal/,crypto/... server/... protocol protocol/admission protocol/capacity protocol/delivery member/mailbox sequence)

# The race detector needs cgo, which the product does not use.
test-race:
	$(SIMD_ENVIRONMENT) go test -race -timeout 60m ./client ./ledger $(addprefix ./internal/,cli/... crypto/count daemon gate \
		httpserver member/... meter parallel protocol/... server/... storage/... transport)

test-planted:
	GOGC=400 $(RUN_TESTS) -run TestMutationIsDetected ./internal/sim -sim.mutations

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
