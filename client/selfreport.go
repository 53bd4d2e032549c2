package client

// Only a gateway knows how long it waits, and which of its calls fail. So it tells the frontend
// that it uses, in the CheckIn that it sends anyway. See journal/gateway-reports.md.

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/zone"
)

// release is this module's version. Go's build information would say "(devel)" in every program
// that is built in a workspace, as the released agent is.
const release = "0.4.0-dev"

// WithName sets the name by which `meridian status` and `meridian gateway list` know the gateway.
// It is printable text of up to 128 bytes. The default is PROGRAM@HOSTNAME.
func WithName(name string) Option { return func(o *options) { o.name = name } }

// selfReporter gathers a client's next self-report. The Client's lock guards all but calls.
type selfReporter struct {
	// report is the last one, whose texts and ID never change.
	report      fastlane.SelfReport
	reportedAt  time.Duration
	waits       waitCounts
	calls       lostCalls
	certificate ownCertificate
}

// introduce sets what the client says of itself in every report.
func (r *selfReporter) introduce(name string, in zone.Name, seed maphash.Seed) error {
	name = strings.TrimSpace(name)
	if len(name) > fastlane.MaxGatewayName || !fastlane.IsPrintable(name) {
		return fmt.Errorf("%.160q cannot name a gateway: give WithName printable text "+
			"of at most %d bytes", name, fastlane.MaxGatewayName)
	}
	r.report = fastlane.SelfReport{
		ID:      maphash.String(seed, "ID"),
		Name:    cmp.Or(name, fit(programName()+"@"+hostname, fastlane.MaxGatewayName)),
		Zone:    string(in),
		Version: release,
	}
	return nil
}

func programName() string {
	if len(os.Args) == 0 {
		return ""
	}
	return filepath.Base(os.Args[0])
}

// fit makes a text that nobody has chosen acceptable in a report.
func fit(text string, maxBytes int) string {
	text = strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
	return strings.Map(func(c rune) rune {
		if !fastlane.IsPrintable(string(c)) {
			return '?'
		}
		return c
	}, text)
}

// appendReport is for fastlane.Caller.AppendReport, so the lock is held. Only the current frontend
// gets a report, so that the cluster counts each request once.
func (c *Client) appendReport(body []byte, to *fastlane.Link) []byte {
	if current := c.gateway.Current(); current == nil || current.Session != to {
		return body
	}
	now := c.now()
	c.reporter.report.CertificateEnds = c.reporter.certificate.dueEnd(c.tls)
	return c.reporter.next(now, c.gateway.LongestWait(now)).Append(body)
}

// next ends a period. stillWaiting is how long the oldest unanswered request has waited.
func (r *selfReporter) next(now, stillWaiting time.Duration) *fastlane.SelfReport {
	r.report.Period = now - r.reportedAt
	r.report.Requests = r.waits.total
	r.report.MedianWait = r.waits.percentile(50)
	r.report.P99Wait = r.waits.percentile(99)
	r.report.LongestWait = max(r.waits.longest, stillWaiting)
	r.report.Failing = r.calls.failing(now)
	r.reportedAt = now
	r.waits.reset()
	return &r.report
}
