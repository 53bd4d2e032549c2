package fastlane

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/zone"
)

var exampleReport = SelfReport{
	ID: 0xB1B2B3B4B5B6B7B8, Name: "payments-7", Zone: "east", Version: "0.3.0",
	Period: 2 * time.Second, Requests: 400,
	MedianWait: 900 * time.Microsecond, P99Wait: 4 * time.Millisecond, LongestWait: time.Second,
	Failing: []FailingNode{{Node: 4, For: 12 * time.Second, Ago: time.Second, Calls: 31}},
}

func TestTheLargestSelfReportFitsAndIsReadWithoutAllocating(t *testing.T) {
	largest := exampleReport
	largest.Name = strings.Repeat("é", MaxGatewayName/2)
	largest.Zone = strings.Repeat("z", zone.MaxBytes)
	largest.Version = strings.Repeat("1", MaxGatewayVersion)
	largest.Failing = slices.Repeat(largest.Failing, MaxFailingNodes)
	encoded := largest.Append(nil)
	var read SelfReport
	if !read.Parse(encoded) || !reflect.DeepEqual(read, largest) {
		t.Fatalf("%d bytes were read as %+v", len(encoded), read)
	}
	if allocations := testing.AllocsPerRun(10, func() { read.Parse(encoded) }); allocations > 0 {
		t.Errorf("the next report took %v allocations", allocations)
	}
}

func TestAWaitTooLongForItsFieldIsSentAsTheLongestThatFits(t *testing.T) {
	report := SelfReport{LongestWait: 2 * time.Hour}
	report.Parse(report.Append(nil))
	if report.LongestWait != math.MaxUint32*time.Microsecond {
		t.Errorf("it became %v", report.LongestWait)
	}
}

func TestUnknownPartsOfASelfReportArePassedOver(t *testing.T) {
	longerID := append(le.AppendUint64([]byte{tagID, 9}, exampleReport.ID), 1)
	var read SelfReport
	ok := read.Parse(slices.Concat([]byte{200, 2, 7, 7}, exampleReport.Append(nil), longerID))
	if !ok || !reflect.DeepEqual(read, exampleReport) {
		t.Errorf("it was read as %+v", read)
	}
}

func TestAMalformedSelfReportIsRefusedWhole(t *testing.T) {
	crowded := SelfReport{Failing: make([]FailingNode, MaxFailingNodes+1)}
	for name, field := range map[string][]byte{
		"a tag alone":            {tagName},
		"a value that is cut":    {tagName, 3, 'a'},
		"a short number":         {tagWaits, 4, 0, 0, 0, 0},
		"a new line":             appendText(nil, tagName, "a\nHEALTHY"),
		"a terminal's command":   appendText(nil, tagZone, "\x1b[2J"),
		"a change of direction":  appendText(nil, tagVersion, "\u202e1"),
		"bytes that are no text": appendText(nil, tagName, "\xff"),
		"a long name":            appendText(nil, tagName, strings.Repeat("a", MaxGatewayName+1)),
		"too many nodes":         crowded.Append(nil),
		"too many bytes":         make([]byte, MaxSelfReport),
	} {
		var read SelfReport
		ok := read.Parse(append(exampleReport.Append(nil), field...))
		if ok || !reflect.DeepEqual(read, SelfReport{}) {
			t.Errorf("with %s, it was read as %+v", name, read)
		}
	}
}

func FuzzCheckIn(f *testing.F) {
	f.Add(CheckInBody{Hold: 7, RosterPlace: 3}.Append(nil))
	f.Add(CheckInBody{Report: exampleReport.Append(nil)}.Append(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		checkIn, ok := Frame{Kind: CheckIn, Body: body}.CheckIn()
		if ok && !slices.Equal(checkIn.Append(nil), body) {
			t.Fatalf("%x was read as %+v", body, checkIn)
		}
		var report, again SelfReport
		report.Parse(checkIn.Report)
		if !again.Parse(report.Append(nil)) || !reflect.DeepEqual(report, again) {
			t.Fatalf("%+v became %+v", report, again)
		}
		if !IsPrintable(report.Name + report.Zone + report.Version) {
			t.Fatalf("%+v is not printable", report)
		}
	})
}
