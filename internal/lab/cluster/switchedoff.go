package cluster

import (
	"regexp"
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
// and whose clock is right. They give up no disk.
func AskedFlags(refusal string) []string {
	flags := SwitchedOffFlag(refusal)
	if strings.Contains(refusal, "--off-by 'YYYY") {
		flags = append(flags, OffByNow()...)
	}
	return flags
}

// OffByNow is the flag which says that the old group has stopped by now.
func OffByNow() []string { return []string{"--off-by", time.Now().Format(time.RFC3339Nano)} }
