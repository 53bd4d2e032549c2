package label

import (
	"maps"
	"strings"
	"testing"
)

func parse(lists ...string) (s Set, err error) {
	for _, list := range lists {
		if err := s.UnmarshalText([]byte(list)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func TestTheSameMeaningGivesTheSameLabels(t *testing.T) {
	want := map[string]string{"zone": "zürich-1", "rack": "r1"}
	for _, lists := range [][]string{
		{"zone=zürich-1,rack=r1"},
		{"Zone=ZÜRICH-1,RACK=R1"},
		{" zone = zürich-1 , rack=r1\r\n"},
		{"zone=zürich-1,\u00a0rack=r1,"},
		{"rack=r1,,zone=zürich-1,Rack=R1"},
		{"zone=zürich-1", "", "rack=r1"},
	} {
		got, err := parse(lists...)
		if err != nil || !maps.Equal(Folded(got), want) {
			t.Errorf("%q gives %v, %v", lists, got, err)
		}
	}
}

func TestDoubtfulLabelsAreRefusedWithTheirCause(t *testing.T) {
	for cause, lists := range map[string][]string{
		"both east and west": {"zone=east,zone=west"},
		"both r1 and r2":     {"rack=r1", "Rack=r2"},
		"no value":           {"zone=east,west"},
		`"=r1"`:              {"=r1"},
		`';'`:                {"zone=z1;rack=r1"},
		`' '`:                {"zone=z1 rack=r1"},
		`'"'`:                {`rack="r1"`},
		`'$'`:                {"rack=$(RACK)"},
		`'='`:                {"rack==r1"},
		`'/'`:                {"rack=r1/"},
		`'|'`:                {"zone=east|west"},
		`'\u200b'`:           {"rack=r\u200b1"},
		`'–'`:                {"zone=east–1"},
	} {
		got, err := parse(lists...)
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, %v, and should be refused for %s", lists, got, err, cause)
		}
	}
}

func TestLabelsThatWereStoredUncheckedAreFolded(t *testing.T) {
	stored := map[string]string{"zone": "Z1 ", " rack": "\"r1\"\r", "host": "***"}
	want := map[string]string{"zone": "z1", "rack": "r1", "host": "***"}
	if got := Folded(stored); !maps.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
