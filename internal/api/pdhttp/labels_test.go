package pdhttp

import (
	"strings"
	"testing"
)

func TestOnlySmallPatternsAreCompiled(t *testing.T) {
	for pattern, small := range map[string]bool{
		`^rack-\d{1,3}$`:         true,
		"zone|rack|host":         true,
		"a{1000}":                false,
		"(a{30}){30}":            false,
		"(abc){100,}":            false,
		strings.Repeat("a", 300): false,
	} {
		if _, err := compileSmall(pattern); (err == nil) != small {
			t.Errorf("%.20s: %v", pattern, err)
		}
	}
}
