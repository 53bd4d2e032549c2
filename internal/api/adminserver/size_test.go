package adminserver

import "testing"

func TestASizeWithAFractionOfAByteIsRefused(t *testing.T) {
	const unchanged = -1
	for text, want := range map[string]int64{
		"0": 0, "0.0GB": 0, "80": 80, "0.5GB": 500e6, "1.1KiB": 1126,
		"0.5": unchanged, ".5 B": unchanged, "0.0001kB": unchanged, "1.5": unchanged,
	} {
		size := int64(unchanged)
		err := settingField{name: "size", value: &size}.set(text)
		if size != want || (err != nil) != (want == unchanged) {
			t.Errorf("%q is read as %d: %v", text, size, err)
		}
	}
}

func TestASizeThatCanBeReadInTwoWaysIsRefused(t *testing.T) {
	for text, isTaken := range map[string]bool{
		"100MB": true, "80mb": true, "80 MB": true, "0.125GB": true, "1.25GB": true, "1000": true,
		"0100MB": false, "80Mb": false, "1Gib": false, "1.000": false, "80.000 B": false,
	} {
		var size int64
		if err := (settingField{name: "size", value: &size}).set(text); (err == nil) != isTaken {
			t.Errorf("%q is read as %d: %v", text, size, err)
		}
	}
}
