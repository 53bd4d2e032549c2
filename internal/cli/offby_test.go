package cli

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestOffByTakesTimesAsPeopleTypeThem(t *testing.T) {
	want := time.Date(2027, 1, 4, 9, 30, 59, 0, time.UTC)
	for _, typed := range []string{
		"2027-01-04T09:30:59Z", "2027-01-04t09:30:59z", " 2027-01-04  09:30:59\u00a0utc\r",
		"2027-01-04 09:30 UTC", "2027/1/4, 9:30 GMT", "2027-01-04 09:30:59.25Z",
		"2027-01-04T10:30:59+01:00", "2027-01-04 10:30:59 +0100", "2027-01-04 10:30+01",
		"2027-01-04 10:30:59 UTC+1", "2027-01-04 15:00:59 +5:30", "2027-01-04 15:00:59 +530",
		"2027-01-04 19:30:59 +10", "2027-01-03 23:30:59 -10:00", "2027-01-04 10:30:59 +0100 CET",
		"Mon Jan  4 09:30:59 UTC 2027", "2027-1-4 9:30Z", "2027-01-04 09:30:59 +0000 UTC",
	} {
		var got offByFlag
		if err := got.UnmarshalText([]byte(typed)); err != nil || int64(got)/1000 != want.Unix() {
			t.Errorf("%q is read as %v (%v)", typed, time.UnixMilli(int64(got)).UTC(), err)
		}
	}
}

func TestOffByNamesWhatIsWrongWithATime(t *testing.T) {
	for cause, typed := range map[string][]string{
		"this machine's clock":    {"now", "Now "},
		"not a date with a time":  {"", "09:30", "2027-01-04", "04/01/2027 09:30 UTC"},
		"has no time zone":        {"2027-01-04 09:30:00", "2027-01-04T09:30"},
		"neither UTC nor an":      {"2027-01-04 09:30 CET", "Mon Jan  4 09:30:59 EST 2027"},
		"24-hour clock":           {"2027-01-04 9:30 pm UTC", "2027-01-04 9:30 +01 pm"},
		"two time zones":          {"2027-01-04 09:30:59 -0500 UTC", "2027-01-04 09:30 +1 gmt"},
		"not a possible time":     {"2027-02-30 09:30 UTC", "2027-01-04 25:00Z", "0001-1-1 0:00Z"},
		"YYYY-MM-DD HH:MM:SS UTC": {"YYYY-MM-DD HH:MM:SS UTC"},
	} {
		for _, text := range typed {
			err := new(offByFlag).UnmarshalText([]byte(text))
			if !strings.Contains(fmt.Sprint(err), cause) {
				t.Errorf("%q ends with: %v", text, err)
			}
		}
	}
}
