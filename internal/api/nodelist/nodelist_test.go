package nodelist

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/nodekit/protocol"
)

func someStores(count int) (stores []*metapb.Store) {
	for id := range uint64(count) {
		stores = append(stores, &metapb.Store{
			Id: 2*id + 1, Address: fmt.Sprint("10.0.0.1:", id), Version: "0.2.0",
			Labels: []*metapb.StoreLabel{{Key: "zone", Value: "z1"}, {Key: "rack", Value: "r1"}},
		})
	}
	return stores
}

// fetch passes the answer through its encoding, and also returns how many nodes it had.
func fetch(t testing.TB, from *List, have protocol.NodeList) (_ protocol.NodeList, sent int) {
	encoded, _ := from.Answer(have.Request(nil)).Marshal()
	answer := new(pdpb.GetAllStoresResponse)
	if err := answer.Unmarshal(encoded); err != nil {
		t.Fatal(err)
	}
	return have.With(answer), len(answer.Stores)
}

// Nodes join, move, move back and are forgotten. Some callers ask too seldom to be sent changes.
func TestEveryCallerEndsWithTheLeadersList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	stores := someStores(10)
	var list *List
	copies := make([]protocol.NodeList, 10)
	for range 5000 {
		changed := &metapb.Store{Id: random.Uint64N(30), Address: fmt.Sprint(random.IntN(2))}
		at, isListed := slices.BinarySearchFunc(stores, changed.Id, compareID)
		stores = slices.Clone(stores)
		if isListed {
			stores = slices.Delete(stores, at, at+1)
		}
		if random.IntN(700) > 0 {
			stores = slices.Insert(stores, at, changed)
		}
		list = Next(list, stores)
		for i := range copies {
			if random.IntN(1<<i) > 0 {
				continue
			}
			copies[i], _ = fetch(t, list, copies[i])
			isSame := func(a, b *metapb.Store) bool { return a.String() == b.String() }
			if !slices.EqualFunc(copies[i].Stores, stores, isSame) {
				t.Fatalf("the leader has %v, and a caller %v", stores, copies[i].Stores)
			}
		}
	}
}

func TestOnlyChangesAreSentEvenByANewLeader(t *testing.T) {
	have, _ := fetch(t, Next(nil, someStores(100)), protocol.NodeList{})
	stores := someStores(100)
	stores[3].LastHeartbeat = 1
	successor := Next(nil, stores)
	if _, sent := fetch(t, successor, have); sent != 0 {
		t.Errorf("%d nodes were sent, and none has changed", sent)
	}
	stores = someStores(101)
	stores[7].State = metapb.StoreState_Tombstone
	if _, sent := fetch(t, Next(successor, stores), have); sent != 2 {
		t.Errorf("%d nodes were sent, and 2 have changed", sent)
	}
}

func BenchmarkAThousandNodes(b *testing.B) {
	stores := someStores(1000)
	list := Next(nil, stores)
	current, _ := fetch(b, list, protocol.NodeList{})
	for name, work := range map[string]func(){
		"build":     func() { Next(list, stores) },
		"whole":     func() { _, _ = list.Answer(protocol.NodeList{}.Request(nil)).Marshal() },
		"unchanged": func() { _, _ = list.Answer(current.Request(nil)).Marshal() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
