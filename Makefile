# Building and testing need only Go. The rules on imports and cores are tests, in internal/house.

.PHONY: build test lint race fuzz browser alerts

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

# Every fuzzer under IN, for FUZZTIME each, JOBS at a time on two cores each. Read the counts: a low one says little.
FUZZTIME = 15s
JOBS = 1
IN = client internal
fuzz:
	@grep -ro --include='*_test.go' '^func Fuzz[A-Za-z]*' $(IN) | sed 's|/[^/]*:func | |' | xargs -L 1 -P $(JOBS) sh -c ' \
		out=$$(go test -run "^$$" -fuzz "^$$1$$" -fuzztime $(FUZZTIME) -fuzzminimizetime 10x -parallel 2 "./$$0" 2>&1) \
			&& echo "ok   $$0 $$1" $$(echo "$$out" | grep -o "execs: [0-9]*" | tail -n 1) \
			|| { echo "FAIL $$0 $$1"; echo "$$out"; exit 1; }'

# The dashboard, in Chromium.
browser:
	go test -tags browser -run Newcomer ./internal/lab/dev

# The alert rules, with Prometheus's promtool.
alerts:
	promtool check rules deploy/alerts.yml
	promtool test rules deploy/alerts_test.yml
