package frontend

// Each session keeps its gateway's latest self-report, and nothing is sent on. A member asks every
// frontend for them when an operator wants to know. See journal/gateway-reports.md.

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ledgerline/meridian/client/fastlane"
)

// GatewayReport is a gateway's latest self-report.
type GatewayReport struct {
	fastlane.SelfReport
	// Source is what the gateway cannot choose: its certificate, and the host that it calls from.
	Source string
	Age    time.Duration
}

// keptReport is a session's latest self-report. It is parsed in place, so it leaves no garbage.
type keptReport struct {
	mu      sync.Mutex
	report  fastlane.SelfReport
	isValid bool
	heardAt time.Duration
	// countedAt is when a report of this session was last counted in the fleet's waits.
	countedAt time.Duration
}

// fleetReports has what a frontend keeps of all its gateways' reports together.
type fleetReports struct {
	waits prometheus.Histogram
}

func newFleetWaits() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "meridian_gateway_p99_wait_seconds",
		Help: "The p99 wait for a timestamp that each gateway has measured since its last " +
			"report, or its wait so far if it got none. A gateway reports every few seconds.",
		Buckets: prometheus.ExponentialBuckets(250e-6, 2, 18),
	})
}

// take replaces a session's report. A CheckIn without one says that the gateway has moved to
// another frontend.
func (f *fleetReports) take(s *session, now time.Duration, encoded []byte) {
	kept := s.selfReport.Load()
	if !s.mayBeGateway || (kept == nil && len(encoded) == 0) {
		return
	}
	if kept == nil {
		kept = new(keptReport)
		s.selfReport.Store(kept)
	}
	kept.mu.Lock()
	defer kept.mu.Unlock()
	kept.isValid = len(encoded) > 0 && kept.report.Parse(encoded)
	kept.heardAt = now
	if !kept.isValid {
		return
	}
	// A report counts once, however many requests it claims, and a session once a second. So a liar
	// weighs hardly more than an honest gateway.
	if wait := kept.report.SlowWait(); wait > 0 && now-kept.countedAt >= time.Second {
		kept.countedAt = now
		f.waits.Observe(wait.Seconds())
	}
}

// GatewayWaits is the histogram of the waits that this frontend's gateways have reported.
func (fe *Frontend) GatewayWaits() prometheus.Histogram { return fe.fleetReports.waits }

// GatewayReports returns the reports of the gateways that use this frontend.
func (fe *Frontend) GatewayReports() []GatewayReport {
	return reportsOf(&fe.sessions, fe.config.Machine.Now())
}

func reportsOf(of *sessions, now time.Duration) (reports []GatewayReport) {
	// A session that its gateway has replaced stays for a while if the Goodbye was lost.
	type reporter struct {
		source string
		id     uint64
	}
	places := map[reporter]int{}
	for s := range of.all {
		if s.selfReport.Load() == nil || !s.isLive() {
			continue
		}
		report, ok := s.selfReport.Load().read(now)
		if !ok {
			continue
		}
		report.Source = s.source
		who := reporter{s.source, report.ID}
		if i, isKnown := places[who]; !isKnown || report.ID == 0 {
			places[who] = len(reports)
			reports = append(reports, report)
		} else if report.Age < reports[i].Age {
			reports[i] = report
		}
	}
	return reports
}

func (k *keptReport) read(now time.Duration) (_ GatewayReport, ok bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	report := GatewayReport{SelfReport: k.report, Age: max(now-k.heardAt, 0)}
	report.Failing = slices.Clone(report.Failing)
	return report, k.isValid && report.Age < idleTime
}
