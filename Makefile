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

.PHONY: build test test-processes test-compute test-quick test-race test-planted test-network lint install release

build:
	$(TUNED_GO) build -trimpath -o bin/meridian ./cmd/meridian

# Process tests run clusters in real time, so they run one at a time. Compute tests have
# no real-time timeout, so they can use just the processor time that those leave idle.
PROCESS_TESTS := $(addprefix ./test/,cluster console faults member operations wire)
COMPUTE_TESTS := ./ledger $(addprefix ./test/,adversary collusion countleak) \
	$(addprefix ./internal/,sim storage/... crypto/... member/private/... protocol/...)
OTHER_TESTS = $(filter-out $(shell go list $(PROCESS_TESTS) $(COMPUTE_TESTS)),$(shell go list ./...))
IDLE_PRIORITY = $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0 || echo nice -n 19)

test:
	GOGC=400 $(TUNED_GO) build ./...
	@$(MAKE) --no-print-directory --jobs=2 test-processes test-compute
	@GOGC=400 $(TUNED_GO) test -timeout 30m $(OTHER_TESTS)

test-processes:
	$(TUNED_GO) test -p 1 -timeout 30m $(PROCESS_TESTS)

test-compute:
	GOGC=400 $(IDLE_PRIORITY) env $(TUNED_GO) test -timeout 60m $(COMPUTE_TESTS)
	GOGC=400 $(IDLE_PRIORITY) go test -timeout 60m $(addprefix ./internal/crypto/,dpf/... curve count)

# The packages that start no cluster and no simulation.
test-quick:
	GOGC=400 $(TUNED_GO) test ./client ./disclosure ./ledger \
		$(addprefix ./internal/,crypto/... server/... protocol protocol/admission protocol/delivery member/mailbox)

# The race detector needs cgo, which the product does not use.
test-race:
	$(SIMD_ENVIRONMENT) go test -race -timeout 30m ./client $(addprefix ./internal/,daemon gate httpserver parallel transport \
		member member/api member/mailbox member/public member/private/archive member/private/inbox member/private/outbox \
		member/private/writer protocol/catchup protocol/submission protocol/witness server/... storage/store storage/hashindex)

test-planted:
	GOGC=400 $(TUNED_GO) test -timeout 60m ./internal/sim -sim.mutations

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
