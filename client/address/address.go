// Package address reads the addresses of servers as people write them.
package address

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"
)

// Check refuses anything but a plain HOST:PORT. The host may be empty, as it is for a listener.
func Check(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil || strings.ContainsFunc(host, isOdd) {
		return fmt.Errorf("%q is not an address: write HOST:PORT, such as 127.0.0.1:2379", addr)
	}
	return nil
}

func isOdd(r rune) bool {
	return unicode.IsSpace(r) || !unicode.IsGraphic(r) || strings.ContainsRune(`;,=/"'`, r)
}

// ParseList returns each address as HOST:PORT. It drops the white space that is left when a list
// is split, and the scheme and final slash that users of PD's tools are used to writing.
func ParseList(written []string) ([]string, error) {
	if len(written) == 0 {
		return nil, errors.New("the list of addresses is empty: give a member's HOST:PORT")
	}
	addrs := make([]string, len(written))
	for i, addr := range written {
		addr = strings.TrimSpace(addr)
		addr = strings.TrimPrefix(strings.TrimPrefix(addr, "http://"), "https://")
		addrs[i] = strings.TrimSuffix(addr, "/")
		if err := Check(addrs[i]); err != nil {
			return nil, err
		}
	}
	return addrs, nil
}
