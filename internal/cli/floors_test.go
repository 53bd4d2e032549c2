package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

func TestAFloorIsReadAsPeopleTypeIt(t *testing.T) {
	now := time.Date(2027, 1, 10, 5, 0, 0, 0, time.UTC)
	endOfSecond := timestamp.At(now.UnixMilli()+1000) - 1
	endOfMilli := timestamp.At(now.UnixMilli()+251) - 1
	for text, want := range map[string]timestamp.Timestamp{
		"471741308402139136":                  471741308402139136,
		" 471,741,308,402,139,136\r\n":        471741308402139136,
		`"471741308402139136"`:                471741308402139136,
		"0052000":                             52000,
		"9000000000":                          9000000000,
		"2027-01-10T05:00:00Z":                endOfSecond,
		"2027-01-10T07:00:00+02:00":           endOfSecond,
		"2027-01-10 05:00:00 UTC":             endOfSecond,
		"Sun Jan 10 05:00:00 UTC 2027":        endOfSecond,
		"2027-01-10 05:00:00 +0000 UTC":       endOfSecond,
		"20,270,110,050,000":                  20270110050000,
		"1799557200":                          endOfSecond,
		"2027-01-10T05:00:00,250000001+00:00": endOfMilli,
		"2027-01-10 13:00:00.25 +0800 CST":    endOfMilli,
		"1799557200250":                       endOfMilli,
		"1799557200250999":                    endOfMilli,
	} {
		if got, err := parseFloor(text, now); got != want || err != nil {
			t.Errorf("%q is read as %d (%v), and not as %d", text, got, err, want)
		}
	}
	for text, cause := range map[string]string{
		"1799557200250000000":           "Unix nanoseconds",
		"2027-01-10 05:00:00":           "with its zone",
		"4.717413084021391e17":          "neither",
		"":                              "neither",
		"0":                             "neither",
		"1799557200,5":                  "neither",
		"1799557200,500":                "neither",
		"1_799_557_200,500":             "neither",
		"20270110":                      "digits of a date",
		"202701100500":                  "digits of a date",
		"20270110050000":                "digits of a date",
		"20270110050000250":             "digits of a date",
		"2027-01-10 00:00:00 -0500 UTC": "two time zones",
		"2027-01-10 07:00:00 +0200 GMT": "two time zones",
		"-1":                            "neither",
		"18446744073709551616":          "neither",
		"1927-01-10T05:00:00Z":          "check the year",
		"7027-01-10T05:00:00Z":          "check the year",
	} {
		if got, err := parseFloor(text, now); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q is read as %d (%v), and should be refused for %q", text, got, err, cause)
		}
	}
}

func TestAWholeNumberHasCommasOnlyBetweenThousands(t *testing.T) {
	for text, want := range map[string]wholeNumber{
		"52,000": 52000, "1_052_000": 1052000, "52,5": 0, "5200,000": 0, "0,520": 0, "52,000,": 0,
	} {
		var got wholeNumber
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q is read as %d (%v), and not as %d", text, got, err, want)
		}
	}
}
