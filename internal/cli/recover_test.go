package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestAMalformedAddressOfAStorageNodeIsRefused(t *testing.T) {
	for addr, isRefused := range map[string]bool{
		"10.0.0.1": true, " 10.0.0.1:20160": true, "10.0.0.1:20160": false, "[::1]:20160": false,
	} {
		err := generationFlags{Stores: []string{"a:1", addr}}.Validate()
		if strings.Contains(fmt.Sprint(err), "--stores") != isRefused {
			t.Errorf("%q gives %v", addr, err)
		}
	}
}
