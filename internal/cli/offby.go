package cli

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/recovery"
)

// offByFlag is a time that the operator has read from a clock outside the cluster, in Unix
// milliseconds. Nothing in it is filled in from this machine, whose clock and time zone are what is
// in doubt.
type offByFlag int64

var (
	// typedTime has the groups date, hour and minute, seconds, and zone.
	typedTime = regexp.MustCompile(`^(\d{4}[-/]\d\d?[-/]\d\d?)(?:T|,? )(\d\d?:\d\d)` +
		`(:\d\d(?:[.,]\d+)?)? ?(.*)$`)
	// printedTime is what `date` prints. It has the groups day, time, zone and year.
	printedTime = regexp.MustCompile(`^[A-Z]{3} ([A-Z]{3} \d\d?) (\S+) (\S+) (\d{4})$`)
	// typedZone has the groups sign, hours and minutes. Go prints a name after the offset.
	typedZone = regexp.MustCompile(`^(?:Z|UTC|GMT|(?:UTC|GMT)? ?([-+])(\d\d??):?(\d\d)?(?: \w+)?)$`)
	halfOfDay = regexp.MustCompile(`^[AP]M| [AP]M$`)
)

func (f *offByFlag) UnmarshalText(text []byte) error {
	at, why := parseOffBy(strings.ToUpper(strings.Join(strings.Fields(string(text)), " ")))
	if why != "" {
		return fmt.Errorf("%.80q %s: read the time from a clock outside the cluster, and write "+
			"it in quotes as '%s', or with an offset such as +01:00 in place of UTC",
			text, why, recovery.OffByLayout)
	}
	*f = offByFlag(at.UnixMilli())
	return nil
}

// parseOffBy takes text in capitals and with single spaces, and says why it is no time, if so. A
// time without seconds stands for the end of its minute, since a later time is the safer one.
func parseOffBy(text string) (at time.Time, whyNot string) {
	if printed := printedTime.FindStringSubmatch(text); printed != nil {
		day, err := time.Parse("Jan 2 2006", printed[1]+" "+printed[4])
		if err == nil {
			text = day.Format(time.DateOnly) + " " + printed[2] + " " + printed[3]
		}
	}
	typed := typedTime.FindStringSubmatch(text)
	if text == "NOW" {
		return at, "would rest on this machine's clock, which may be slow"
	} else if typed == nil {
		return at, "is not a date with a time of day"
	}
	date := strings.ReplaceAll(typed[1], "/", "-")
	clock := typed[2] + cmp.Or(typed[3], ":59.999")
	offset, whyNot := offsetOf(typed[4])
	if whyNot != "" {
		return at, whyNot
	}
	at, err := time.Parse("2006-1-2 15:04:05 -0700", date+" "+clock+" "+offset)
	if err != nil || at.Unix() <= 0 {
		return at, "is not a possible time"
	}
	return at, ""
}

// offsetOf turns a time zone into the form -0700. Abbreviations are ambiguous, so it takes none.
func offsetOf(zone string) (offset, whyNot string) {
	typed := typedZone.FindStringSubmatch(zone)
	switch {
	case zone == "":
		return "", "has no time zone"
	case halfOfDay.MatchString(zone):
		return "", "is not by the 24-hour clock"
	case hasTwoZones(zone):
		return "", "has two time zones"
	case typed == nil:
		return "", "has a time zone that is neither UTC nor an offset"
	case typed[1] == "":
		return "+0000", ""
	}
	return fmt.Sprintf("%s%02s%02s", typed[1], typed[2], typed[3]), ""
}
