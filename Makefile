# Building and testing need only Go. The rules on imports and cores are tests, in internal/house.

.PHONY: build test lint race browser alerts

build:
	go build -o bin/meridian ./cmd/meridian

# Several packages start clusters of real processes, so only a few run at a time.
test: lint
	go test -p 4 -timeout 30m ./...

lint:
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l .); \
		test -z "$$unformatted" || { echo "run gofmt -w on:" $$unformatted; exit 1; }
	go vet ./...
	go tool staticcheck ./...

# The race detector needs a C compiler too.
race:
	go test -race -p 2 -timeout 60m ./...

# The dashboard, in Chromium.
browser:
	go test -tags browser -run Newcomer ./internal/lab/dev

# The alert rules, with Prometheus's promtool.
alerts:
	promtool check rules deploy/alerts.yml
	promtool test rules deploy/alerts_test.yml
