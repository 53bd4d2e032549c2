package label_test

import (
	"testing"

	"github.com/ledgerline/meridian/internal/placement/label"
)

func TestANodeThatGivesNoHostGetsTheOneInItsAddress(t *testing.T) {
	for addr, want := range map[string]string{
		"10.0.0.7:20160":           "10.0.0.7",
		"[::ffff:10.0.0.7]:20161":  "10.0.0.7",
		"[2001:DB8:0:0::7]:20160":  "2001:db8::7",
		"DB7.example.com.:20160":   "db7.example.com",
		"127.0.0.2:20160":          "",
		"[::1]:20160":              "",
		"[::ffff:127.0.0.1]:20160": "",
		"LocalHost:20160":          "",
		"":                         "",
	} {
		for _, given := range []map[string]string{nil, {"Rack": "R1"}} {
			labels := label.OfNode(given, addr)
			if labels["host"] != want || labels["rack"] != label.Fold(given["Rack"]) {
				t.Errorf("%v at %q gives %v, and its host should be %q", given, addr, labels, want)
			}
			if len(given) > 1 {
				t.Errorf("the given labels have become %v", given)
			}
		}
		if labels := label.OfNode(map[string]string{"Host": "H1"}, addr); labels["host"] != "h1" {
			t.Errorf("the address %q has overruled the given host: %v", addr, labels)
		}
	}
}
