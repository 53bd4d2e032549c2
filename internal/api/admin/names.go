package admin

import (
	"fmt"
	"net"
	"strings"
	"unicode"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
)

// MaxNameBytes bounds the name of a new member or rule. Any host's name fits.
const MaxNameBytes = 255

// CheckNewMembers refuses a wildcard address, which clients and peers would dial, and a name that
// could not be given again to remove its member. Stored lists may have either, and must still open.
func CheckNewMembers(members leadership.Members) error {
	isInvisible := func(r rune) bool { return !unicode.IsPrint(r) }
	for _, m := range members {
		vanishesFromURL := m.Name == "." || m.Name == ".." || m.Name == "/"
		isTooLong := len(m.Name) > MaxNameBytes
		if vanishesFromURL || isTooLong || strings.ContainsFunc(m.Name, isInvisible) {
			return fmt.Errorf("%.40q cannot name a member: use up to %d letters and digits",
				m.Name, MaxNameBytes)
		}
		if host, _, _ := net.SplitHostPort(m.Addr); net.ParseIP(host).IsUnspecified() {
			return fmt.Errorf("others cannot reach member %s at %s, and its address is for good: "+
				"give a name or an IP address of its machine", m.Name, m.Addr)
		}
	}
	return nil
}
