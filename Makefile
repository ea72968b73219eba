VERSION ?= $(shell packaging/version)
export CGO_ENABLED = 0

.PHONY: build package test test-interop lint generate demo clean

build:
	go build -trimpath -ldflags "-X main.version=$(VERSION)" -o bin/ ./cmd/...

test:
	go test -timeout 30m ./...

test-interop:
	go test -tags interop -count 1 -p 1 -timeout 40m ./test/interop/... ./test/audit

lint:
	@unformatted="$$(gofmt -l cmd internal test)"; [ -z "$$unformatted" ] || { echo "gofmt: $$unformatted"; exit 1; }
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
