package cluster

import (
	"regexp"
	"strconv"
	"strings"
	"time"
)

var askedFlag = regexp.MustCompile(`add (--switched-off) ([^\s"]+)`)

// SwitchedOffFlag returns the flag that a command's refusal asks for, or nil if it asks for none.
func SwitchedOffFlag(refusal string) []string {
	if asked := askedFlag.FindStringSubmatch(refusal); asked != nil {
		return asked[1:]
	}
	return nil
}

// AskedFlags answers a refusal as an operator who knows that every silent machine is switched off,
// and whose clock is right. They give up the members' disks if asked, but no storage node's.
func AskedFlags(refusal string) []string {
	flags := SwitchedOffFlag(refusal)
	flags = append(flags, MembersLostFlag(refusal)...)
	if strings.Contains(refusal, "--off-by 'YYYY") {
		flags = append(flags, OffByNow()...)
	}
	return flags
}

var askedDisks = regexp.MustCompile(`add .*--disk-lost ([^\s"]+)`)

// MembersLostFlag gives up the disks of the members that a refusal asks for. It is nil if there are
// none.
func MembersLostFlag(refusal string) (flag []string) {
	asked := askedDisks.FindStringSubmatch(refusal)
	if asked == nil {
		return nil
	}
	for name := range strings.SplitSeq(asked[1], ",") {
		if _, err := strconv.ParseUint(name, 10, 64); err != nil {
			flag = append(flag, "--disk-lost", name)
		}
	}
	return flag
}

// LostForGood is the flag which says that these members, and any later ones, will never start on
// their present disks.
func LostForGood(members string) string { return "--disk-lost=" + members + ",later-members" }

// OffByNow is the flag which says that the old group has stopped by now.
func OffByNow() []string { return []string{"--off-by", time.Now().Format(time.RFC3339Nano)} }
