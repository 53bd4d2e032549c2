package availability

import "math/bits"

// maxZones is how many zones are told apart. Any further ones count as unknown.
const maxZones = 64

// A zoneNumber is below maxZones. Zero stands for a node whose zone is unknown, and which may
// therefore be lost with any zone.
type zoneNumber uint8

// A zoneSet has one bit for each zoneNumber. That of zero stands for every zone.
type zoneSet uint64

const everyZone zoneSet = 1

type zoneNumbers map[string]zoneNumber

func (z zoneNumbers) of(name string) zoneNumber {
	if _, known := z[name]; !known && name != "" && len(z)+1 < maxZones {
		z[name] = zoneNumber(len(z) + 1)
	}
	return z[name]
}

// neededZones returns the zones that may have more than spare of a range's dependable voters.
func neededZones(voters []voter, spare int) (needed zoneSet) {
	mayBeIn := func(zone zoneNumber) (count int) {
		for i := range voters {
			if v := &voters[i]; v.dependable && (v.zone == zone || v.zone == 0) {
				count++
			}
		}
		return count
	}
	if mayBeIn(0) > spare {
		return everyZone
	}
	for i := range voters {
		if mayBeIn(voters[i].zone) > spare {
			needed |= 1 << voters[i].zone
		}
	}
	return needed
}

// ZoneTally counts, for each zone, the served ranges that might stop if it were lost.
type ZoneTally [maxZones]int

// Add counts a range.
func (t *ZoneTally) Add(r Assessment) {
	for left := uint64(r.needs); left != 0; left &= left - 1 {
		t[bits.TrailingZeros64(left)]++
	}
}

// AddUnassessed counts ranges that may need any zone.
func (t *ZoneTally) AddUnassessed(ranges int) { t[0] += ranges }

// Needing returns the count for a zone. The ranges must have been assessed against these nodes.
func (t *ZoneTally) Needing(zone string, nodes Nodes) int {
	for _, n := range nodes {
		if n.zoneName == zone && n.zone != 0 {
			return t[0] + t[n.zone]
		}
	}
	return t[0]
}
