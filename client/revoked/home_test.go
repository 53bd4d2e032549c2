package revoked

import (
	"slices"
	"testing"
)

const (
	ours = iota + 1
	theirs
	invented
)

// process is a screen and its tally, with the seeds a, b and c.
type process struct {
	*screen
	cluster           uint64
	confirmed, obeyed []string
}

func newProcess(onDisk bool) *process {
	p := new(process)
	tally := NewTally(Seeds{Addrs: []string{"a", "b", "c"}}, func(confirmed, unconfirmed []string) {
		p.confirmed = confirmed
		p.obeyed = slices.Concat(confirmed, unconfirmed)
	})
	home := Home{Cluster: func() uint64 { return p.cluster }, OnDisk: onDisk}
	p.screen = &screen{tally: tally, home: home, heard: map[witness]*testimony{}}
	return p
}

// says is an answer from the member that has its address for a name.
func (p *process) says(addr string, cluster uint64, list ...string) {
	p.hear(addr, member(addr, int64(addr[0])), cluster, list)
}

func TestAnotherClustersListIsNeverFinal(t *testing.T) {
	for _, onDisk := range []bool{false, true} {
		p := newProcess(onDisk)
		p.says("c", theirs, "member/a", "store/s")
		p.says("d", theirs, "member/a", "store/s")
		if len(p.confirmed) > 0 || p.hasHeardEnough() {
			t.Fatalf("the other cluster has ended the survey, or confirmed %v", p.confirmed)
		}
		p.says("a", ours, "gateway/g")
		p.says("b", ours, "gateway/g")
		want := []string{"gateway/g"}
		if !slices.Equal(p.obeyed, want) || !p.hasHeardEnough() {
			t.Fatalf("before it has chosen, it obeys %v", p.obeyed)
		}
		p.cluster = ours
		p.review()
		p.says("b", theirs, "store/s") // Most of the seeds have now changed hands.
		if !slices.Equal(p.obeyed, want) || !slices.Equal(p.confirmed, want) {
			t.Errorf("it obeys %v, and has confirmed %v", p.obeyed, p.confirmed)
		}
	}
}

func TestAThiefHidesNothingByNamingAnotherCluster(t *testing.T) {
	for _, chosen := range []uint64{0, ours, invented} {
		p := newProcess(false)
		p.cluster = chosen
		p.says("c", invented, "member/a", "member/d")
		p.says("a", ours, "member/c")
		if !slices.Contains(p.obeyed, "member/c") {
			t.Errorf("having chosen %d, it believes the thief against a member", chosen)
		}
		p.says("d", ours, "member/c")
		if !slices.Equal(p.obeyed, []string{"member/c"}) {
			t.Errorf("having chosen %d, it obeys %v", chosen, p.obeyed)
		}
	}
}

// The thief answers at most of the seeds, and names a cluster that it has made up.
func TestAThiefAtMostAddressesSilencesNoMember(t *testing.T) {
	for _, chosen := range []uint64{0, invented} {
		p := newProcess(false)
		p.cluster = chosen
		p.says("a", ours, "member/thief")
		for _, addr := range []string{"b", "c"} {
			p.hear(addr, member("thief", 1), invented, nil)
		}
		if !slices.Contains(p.obeyed, "member/thief") || p.hasHeardEnough() {
			t.Errorf("having chosen %d, it believes the thief against a member", chosen)
		}
	}
}
