package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client/zone"
	"github.com/ledgerline/meridian/internal/consensus/linkmap"
)

// zonedOverview has storage nodes in east, far and west, and its five members where zones says.
func zonedOverview(zones string) *Overview {
	o := healthyOverview()
	o.Census.Zones = []ZoneCensus{{Name: "east"}, {Name: "far"}, {Name: "west"}}
	for i, name := range strings.Split(zones, ",") {
		o.Members[i].Status.Zone = zone.Name(name)
		o.Members[0].Status.Members[i].Zone = zone.Name(name)
	}
	return o
}

func TestWhichZonesCanBeLost(t *testing.T) {
	const twoTwoOne = "east,west,far,east,west"
	for name, c := range map[string]struct {
		members string
		edit    func(*Overview)
		// want is the loss of east, far and west.
		want string
	}{
		"2+2+1":        {twoTwoOne, nil, "[survivable survivable survivable]"},
		"two zones":    {"east,west,east,east,west", nil, "[unsurvivable survivable survivable]"},
		"no zones":     {",,,,", nil, "[unknown unknown unknown]"},
		"one has none": {"east,west,far,east,", nil, "[unknown survivable survivable]"},
		"ranges need one": {twoTwoOne, func(o *Overview) { o.Census.Zones[1].NeededBy = 1 },
			"[survivable unsurvivable survivable]"},
		"ranges are unknown": {twoTwoOne, func(o *Overview) { o.Census.Unknown = 1 },
			"[unknown unknown unknown]"},
		"the far member is down": {twoTwoOne, func(o *Overview) {
			o.Members[2].Status = nil
			o.Members[0].Status.Members[2].Up = false
		}, "[unsurvivable survivable unsurvivable]"},
	} {
		o := zonedOverview(c.members)
		if c.edit != nil {
			c.edit(o)
		}
		needed := NeededZones(o.findLeader().Status, o.Census)
		o.evaluate(today)
		var got []Loss
		for _, z := range o.Zones {
			got = append(got, z.Loss)
			if needed[z.Name] != (z.Loss == Unsurvivable) {
				t.Errorf("%s: the metrics disagree about %+v", name, z)
			}
		}
		if fmt.Sprint(got) != c.want || o.Survives.Zone == strings.Contains(c.want, "un") {
			t.Errorf("%s: got %v and %+v, want %s", name, got, o.Survives, c.want)
		}
	}
}

func TestALinkWithoutDatagramsIsNoted(t *testing.T) {
	o := healthyOverview()
	o.Network.Frontends = []linkmap.Frontend{
		{Name: "a", Links: []linkmap.LinkView{{Member: "b", NoDatagrams: true}, {Member: "c"}}},
	}
	o.noteBlockedDatagrams()
	if notes := fmt.Sprint(o.Notes); !strings.Contains(notes, "on the link from a to b, so") {
		t.Errorf("the notes are %s", notes)
	}
}
