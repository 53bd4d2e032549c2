package fastlane

import (
	"math"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerline/meridian/client/zone"
)

// These bound a self-report. All are in bytes, except the last.
const (
	MaxSelfReport     = 512
	MaxGatewayName    = 128
	MaxGatewayVersion = 32
	MaxFailingNodes   = 10
)

// MinFailingTime is how long a node must fail a gateway before that is worth an operator's notice.
// It is above the time that a gateway may need to connect again to a node that has returned, which
// is a dial of 5 s that was under way, and a pause of 1 s.
const MinFailingTime = 8 * time.Second

// SelfReport is what a gateway says of itself in a CheckIn. It is advice for operators: any of it
// may be a lie, so nothing may be decided by it.
type SelfReport struct {
	// ID is drawn at random when the gateway starts. It tells gateways of one name apart, and shows
	// that two frontends have heard of the same one.
	ID uint64
	// Name, Zone and Version are printable text, and may be empty.
	Name, Zone, Version string
	// Period is the time since the last report, in which Requests were answered with timestamps.
	Period   time.Duration
	Requests uint32
	// These are of the same requests. LongestWait also counts one that still waits.
	MedianWait, P99Wait, LongestWait time.Duration
	// CertificateEnds is zero unless the renewal of the gateway's certificate is overdue.
	CertificateEnds time.Time
	// Failing are the storage nodes that have answered none of the gateway's latest calls.
	Failing []FailingNode
}

// FailingNode is a storage node at which a gateway has lost several calls in a row.
type FailingNode struct {
	Node uint64
	// For is from the first of those calls to the last, and Ago from the last to the report.
	For, Ago time.Duration
	Calls    uint32
}

// SlowWait is the p99 wait, or the wait so far if no request was answered.
func (r *SelfReport) SlowWait() time.Duration {
	if r.Requests == 0 {
		return r.LongestWait
	}
	return r.P99Wait
}

// These are the tags of a self-report's fields. doc.go has their values.
const (
	tagID = iota + 1
	tagName
	tagZone
	tagVersion
	tagRate
	tagWaits
	tagFailingNode
	tagCertificate
)

// leastSizes has the size in bytes of each value that is made of numbers. A later release may add
// to a value's end.
var leastSizes = [256]uint8{
	tagID: 8, tagRate: 8, tagWaits: 12, tagFailingNode: 20, tagCertificate: 4,
}

// IsPrintable says whether text may stand in a self-report: it can neither begin a new line of an
// operator's screen, nor hold commands for the terminal.
func IsPrintable(text string) bool {
	isUnprintable := func(c rune) bool { return !unicode.IsPrint(c) }
	return utf8.ValidString(text) && !strings.ContainsFunc(text, isUnprintable)
}

// Append encodes a report, whose texts and list must be within their bounds.
func (r *SelfReport) Append(b []byte) []byte {
	b = le.AppendUint64(beginField(b, tagID), r.ID)
	b = appendText(b, tagName, r.Name)
	b = appendText(b, tagZone, r.Zone)
	b = appendText(b, tagVersion, r.Version)
	b = appendDuration(beginField(b, tagRate), r.Period, time.Millisecond)
	b = le.AppendUint32(b, r.Requests)
	b = appendDuration(beginField(b, tagWaits), r.MedianWait, time.Microsecond)
	b = appendDuration(b, r.P99Wait, time.Microsecond)
	b = appendDuration(b, r.LongestWait, time.Microsecond)
	if !r.CertificateEnds.IsZero() {
		b = le.AppendUint32(beginField(b, tagCertificate), uint32(r.CertificateEnds.Unix()))
	}
	for _, failing := range r.Failing {
		b = le.AppendUint64(beginField(b, tagFailingNode), failing.Node)
		b = appendDuration(b, failing.For, time.Millisecond)
		b = appendDuration(b, failing.Ago, time.Millisecond)
		b = le.AppendUint32(b, failing.Calls)
	}
	return b
}

func beginField(b []byte, tag byte) []byte { return append(b, tag, leastSizes[tag]) }

func appendText(b []byte, tag byte, text string) []byte {
	if text == "" {
		return b
	}
	return append(append(b, tag, byte(len(text))), text...)
}

func appendDuration(b []byte, d, unit time.Duration) []byte {
	return le.AppendUint32(b, uint32(min(max(d/unit, 0), math.MaxUint32)))
}

func readDuration(b []byte, unit time.Duration) time.Duration {
	return time.Duration(le.Uint32(b)) * unit
}

// Parse replaces r with an encoded report, or with the zero report if that is malformed. It reuses
// r's texts and list, so a gateway's next report allocates nothing.
func (r *SelfReport) Parse(b []byte) bool {
	last := *r
	*r = SelfReport{Failing: last.Failing[:0]}
	ok := len(b) <= MaxSelfReport
	for ok && len(b) > 0 {
		ok = len(b) >= 2 && len(b)-2 >= int(b[1]) && b[1] >= leastSizes[b[0]]
		if ok {
			end := 2 + int(b[1])
			ok = r.takeField(b[0], b[2:end], &last)
			b = b[end:]
		}
	}
	if !ok {
		*r = SelfReport{}
	}
	return ok
}

// takeField passes over a field whose tag it does not know.
func (r *SelfReport) takeField(tag byte, value []byte, last *SelfReport) (ok bool) {
	ok = true
	switch tag {
	case tagID:
		r.ID = le.Uint64(value)
	case tagName:
		r.Name, ok = readText(value, last.Name, MaxGatewayName)
	case tagZone:
		r.Zone, ok = readText(value, last.Zone, zone.MaxBytes)
	case tagVersion:
		r.Version, ok = readText(value, last.Version, MaxGatewayVersion)
	case tagRate:
		r.Period = readDuration(value, time.Millisecond)
		r.Requests = le.Uint32(value[4:])
	case tagWaits:
		r.MedianWait = readDuration(value, time.Microsecond)
		r.P99Wait = readDuration(value[4:], time.Microsecond)
		r.LongestWait = readDuration(value[8:], time.Microsecond)
	case tagCertificate:
		r.CertificateEnds = time.Unix(int64(le.Uint32(value)), 0).UTC()
	case tagFailingNode:
		r.Failing = append(r.Failing, FailingNode{
			Node:  le.Uint64(value),
			For:   readDuration(value[8:], time.Millisecond),
			Ago:   readDuration(value[12:], time.Millisecond),
			Calls: le.Uint32(value[16:]),
		})
		ok = len(r.Failing) <= MaxFailingNodes
	}
	return ok
}

func readText(value []byte, last string, maxBytes int) (text string, ok bool) {
	if string(value) == last {
		return last, true
	}
	text = string(value)
	return text, len(text) <= maxBytes && IsPrintable(text)
}
