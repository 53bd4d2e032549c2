package reports

import (
	"fmt"
	"testing"

	"github.com/ledgerline/meridian/client"
)

func layoutOf(stores, ranges int) Layout {
	l := Layout{Stores: stores, Ranges: ranges, Version: 2}
	for node := range stores {
		l.Addrs = append(l.Addrs, fmt.Sprint("node", node))
	}
	return l
}

func TestEachRangeIsInEveryZoneAndHasOneLiveLeader(t *testing.T) {
	for _, stores := range []int{3, 7, 20} {
		l := layoutOf(stores, 2000)
		for now := range era(3) {
			leaders := make([]int, l.Ranges)
			for node := range stores {
				if now.isDead(node) {
					continue
				}
				for i := range l.led(node, now) {
					leaders[i]++
					if named := l.report(i, now).Leader.StoreId; named != uint64(node+1) {
						t.Fatalf("node %d reports range %d as led by %d", node+1, i, named)
					}
				}
			}
			for i, count := range leaders {
				inZone := map[int]bool{}
				for k := range zones {
					inZone[l.holder(i, k)%zones] = l.holder(i, k) < stores
				}
				if count != 1 || !inZone[0] || !inZone[1] || !inZone[2] {
					t.Fatalf("in era %d, range %d has %d leaders and %v", now, i, count, l.peers(i))
				}
			}
		}
	}
}

func TestEveryPartOfARouteIsChecked(t *testing.T) {
	const i = 43
	l := layoutOf(7, 100)
	rightRoute := func() *client.Route {
		route := &client.Route{Range: l.rangeID(i), Start: l.Key(i), End: l.Key(i + 1)}
		route.Epoch.Version = l.Version
		for _, peer := range l.peers(i) {
			route.Replicas = append(route.Replicas,
				client.Replica{ID: peer.Id, Node: peer.StoreId, Addr: l.Addrs[peer.StoreId-1]})
		}
		return route
	}
	if !l.IsRoute(i, rightRoute()) {
		t.Fatal("the right route was refused")
	}
	for part, spoil := range map[string]func(*client.Route){
		"ID":       func(r *client.Route) { r.Range++ },
		"start":    func(r *client.Route) { r.Start = nil },
		"end":      func(r *client.Route) { r.End = nil },
		"version":  func(r *client.Route) { r.Epoch.Version-- },
		"address":  func(r *client.Route) { r.Replicas[2].Addr = r.Replicas[1].Addr },
		"replicas": func(r *client.Route) { r.Replicas = append(r.Replicas, client.Replica{}) },
		"leader":   func(r *client.Route) { r.Replicas = append(r.Replicas[1:], r.Replicas[0]) },
	} {
		route := rightRoute()
		spoil(route)
		if l.IsRoute(i, route) {
			t.Errorf("a route with the wrong %s passed", part)
		}
	}
}
