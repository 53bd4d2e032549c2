package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
)

// This file reads the values of `meridian init`. One that is misread could never be taken back.

// wholeNumber is decimal even with a leading 0, and may be grouped as in 52,000. It is never 0,
// which is what a script passes on when it has failed to read the old coordinator.
type wholeNumber uint64

// UnmarshalText reads a flag's value.
func (n *wholeNumber) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(ungrouped(string(text)), 10, 64)
	if err != nil || value == 0 {
		return fmt.Errorf("%.40q is not a whole number from 1 to 2^64-1: give all its digits", text)
	}
	*n = wholeNumber(value)
	return nil
}

// thousands matches a number in groups of three digits. Any other comma may be a decimal one.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}((,\d{3})+|(_\d{3})+)$`)

func ungrouped(number string) string {
	number = unquoted(number)
	if !thousands.MatchString(number) {
		return number
	}
	return strings.NewReplacer(",", "", "_", "").Replace(number)
}

func unquoted(text string) string { return strings.Trim(text, " \t\r\n\"") }

// timestampFloor is a timestamp, or the last one of a time.
type timestampFloor timestamp.Timestamp

// UnmarshalText reads a flag's value.
func (f *timestampFloor) UnmarshalText(text []byte) error {
	floor, err := parseFloor(string(text), time.Now())
	*f = timestampFloor(floor)
	return err
}

// timeLayouts are those of RFC 3339, `date -Ins`, `date --rfc-3339`, pd-ctl and `date -u`. Each
// also takes a fraction of a second.
var timeLayouts = []string{
	time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02 15:04:05 -0700 MST",
	"2006-01-02 15:04:05 -0700", "2006-01-02 15:04:05 UTC", "Mon Jan _2 15:04:05 UTC 2006",
}

func parseFloor(text string, now time.Time) (timestamp.Timestamp, error) {
	text = unquoted(text)
	if hasTwoZones(text) {
		return 0, fmt.Errorf("%.60q has two time zones: give either the offset or UTC", text)
	}
	if beginsWithDate(text, now) {
		return 0, fmt.Errorf("%.40q could be a counter, or the digits of a date: write a time as "+
			"2027-01-10T05:00:00Z, or a counter in groups of three digits, as 52,000", text)
	}
	for _, layout := range timeLayouts {
		if at, err := time.Parse(layout, text); err == nil {
			return lastOf(at)
		}
	}
	number, err := strconv.ParseUint(ungrouped(text), 10, 64)
	if err != nil || number == 0 {
		return 0, fmt.Errorf("%.40q is neither a timestamp nor a time with its zone: "+
			"write it as 471741308402139136 or 2027-01-10T05:00:00Z", text)
	}
	// A number may also be a Unix time. Its last timestamp is far above the number itself, so it
	// is a floor under both readings.
	earliest := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()
	latest := now.AddDate(1, 0, 0).UnixNano()
	for unit := time.Second; unit > 0; unit /= 1000 {
		if number < uint64(earliest/int64(unit)) || number > uint64(latest/int64(unit)) {
			continue
		}
		at := time.Unix(0, int64(number)*int64(unit)).UTC()
		if unit == time.Nanosecond {
			return 0, fmt.Errorf("%d looks like Unix nanoseconds, and Meridian's timestamps reach "+
				"that number only in the year %d: data with such timestamps must be rewritten "+
				"(docs/moving-in.md); if you mean the time, write %s",
				number, timestamp.Timestamp(number).Time().Year(), at.Format(time.RFC3339Nano))
		}
		return lastOf(at)
	}
	return timestamp.Timestamp(number), nil
}

// offsetBeforeUTC has the group offset.
var offsetBeforeUTC = regexp.MustCompile(`[-+]([\d:]+) (?:UTC|GMT|Z)$`)

// hasTwoZones says whether a time ends in an offset and in a name that contradicts it.
func hasTwoZones(text string) bool {
	found := offsetBeforeUTC.FindStringSubmatch(text)
	return found != nil && strings.Trim(found[1], "0:") != ""
}

// beginsWithDate says whether the first eight characters are a day within a year of now, as
// `date +%Y%m%d` prints it.
func beginsWithDate(text string, now time.Time) bool {
	const layout = "20060102"
	day, err := time.Parse(layout, text[:min(len(text), len(layout))])
	return err == nil && day.After(now.AddDate(-1, 0, 0)) && day.Before(now.AddDate(1, 0, 0))
}

// lastOf returns the last timestamp of a millisecond, or of a second that has no fraction.
func lastOf(at time.Time) (timestamp.Timestamp, error) {
	end := at.Add(time.Millisecond)
	if at.Nanosecond() == 0 {
		end = at.Add(time.Second)
	}
	last := timestamp.At(end.UnixMilli()) - 1
	if last.Millis() != end.UnixMilli()-1 {
		return 0, errors.New("no timestamp is of " + at.Format(time.RFC3339) + ": check the year")
	}
	return last, nil
}
