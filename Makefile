VERSION ?= $(shell packaging/version)
# The releases of format versions 1, 2, 4 and 5. A shallow clone lacks them.
RELEASES = f44568d 3c69b17 df04987 5c88988
export CGO_ENABLED = 0

.PHONY: build package test test-full test-interop test-mutations test-regression lint generate demo clean

build:
	go build -trimpath -ldflags "-X main.version=$(VERSION)" -o bin/ ./cmd/...

test:
	go test -short -timeout 20m ./cmd/... ./internal/... ./testbed/... ./test/architecture ./test/audit
	go test -short -timeout 20m -run '^TestScenarios$$' ./test/scenarios

test-full:
	go test -timeout 60m ./...

test-interop:
	go test -tags interop -count 1 -p 1 -timeout 40m $$(go list -tags interop ./test/interop/... | grep -v /mutation) ./test/audit

test-mutations:
	go test -tags interop -count 1 -parallel 6 -timeout 70m $(MUTATION_FLAGS) ./test/interop/mutation

test-regression: build $(patsubst %,.tools/%/bin,$(shell git rev-list --no-walk --ignore-missing --abbrev-commit --abbrev=7 $(RELEASES) 2>/dev/null))
	test/regression/run.py --jobs 14 $(REGRESSION_FLAGS)

.tools/%/bin:
	mkdir -p .tools/$*
	git archive $* | tar -x -C .tools/$*
	$(MAKE) -C .tools/$* build VERSION=$*

lint:
	@unformatted="$$(gofmt -l cmd internal test testbed)"; [ -z "$$unformatted" ] || { echo "gofmt: $$unformatted"; exit 1; }
	go vet -tags interop ./...
	golangci-lint run

generate:
	go generate ./...

package: build
	packaging/build $(VERSION) dist

demo: build
	bin/sitefs-testbed demo

clean:
	rm -rf bin dist
