package cluster

import "regexp"

var askedFlag = regexp.MustCompile(`add (--switched-off) ([^\s"]+)`)

// SwitchedOffFlag returns the flag that a command's refusal asks for, or nil if it asks for none.
func SwitchedOffFlag(refusal string) []string {
	if asked := askedFlag.FindStringSubmatch(refusal); asked != nil {
		return asked[1:]
	}
	return nil
}
