package pdext

import (
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/nodekit/protocol/tuple"
)

// A node's request to pin routes travels in GetStore. Package pins has the rules.
const (
	routesToPinField protowire.Number = 7390 + iota
	pinsField
)

const (
	// PinsLevel is the format level from which every leader respects pins.
	PinsLevel = 2
	// MaxRoutesToPin bounds a request, so that it holds the map lock for about a millisecond.
	MaxRoutesToPin = 4096
)

// RouteVersion names a route.
type RouteVersion struct {
	ID    rangemap.RangeID
	Epoch rangemap.Epoch
}

// Delegation names a delegation. Pins that were granted under another are void.
type Delegation struct {
	Fence  leadership.Fence
	Number uint64
}

// Pins answers a request to pin routes.
type Pins struct {
	Delegation Delegation
	// EndsMillis is the last time of the oracle that the delegation covers.
	EndsMillis int64
	// IsPinned has an element for each route of the request.
	IsPinned []bool
}

// SetRoutesToPin turns a request for a node into that node's request for pins. With no routes, it
// only renews the delegation.
func SetRoutesToPin(r *pdpb.GetStoreRequest, routes []RouteVersion) {
	list := []uint64{uint64(len(routes))}
	for _, route := range routes {
		list = append(list, uint64(route.ID), route.Epoch.Version, route.Epoch.ConfVer)
	}
	r.XXX_unrecognized = tuple.Field(routesToPinField, list...)
}

// RoutesToPinOf returns false unless a request has a list of routes that is well formed.
func RoutesToPinOf(r *pdpb.GetStoreRequest) (routes []RouteVersion, ok bool) {
	list := packedUpTo(r.XXX_unrecognized, routesToPinField, 1+3*MaxRoutesToPin)
	if len(list)%3 != 1 || list[0] != uint64(len(list)/3) {
		return nil, false
	}
	for rest := list[1:]; len(rest) > 0; rest = rest[3:] {
		epoch := rangemap.Epoch{Version: rest[1], ConfVer: rest[2]}
		routes = append(routes, RouteVersion{rangemap.RangeID(rest[0]), epoch})
	}
	return routes, true
}

// SetPins adds the answer to a request for pins.
func SetPins(r *pdpb.GetStoreResponse, p Pins) {
	fence := p.Delegation.Fence
	list := []uint64{fence.Generation, fence.Term, p.Delegation.Number, uint64(p.EndsMillis)}
	for _, isPinned := range p.IsPinned {
		list = append(list, protowire.EncodeBool(isPinned))
	}
	r.XXX_unrecognized = tuple.Field(pinsField, list...)
}

// PinsOf returns false unless there is an answer about so many routes.
func PinsOf(r *pdpb.GetStoreResponse, routes int) (p Pins, ok bool) {
	const headNumbers = 4
	list := packedUpTo(r.XXX_unrecognized, pinsField, headNumbers+routes)
	if len(list) != headNumbers+routes {
		return Pins{}, false
	}
	p.Delegation = Delegation{leadership.Fence{Generation: list[0], Term: list[1]}, list[2]}
	p.EndsMillis = int64(list[3])
	for _, flag := range list[headNumbers:] {
		p.IsPinned = append(p.IsPinned, flag == 1)
	}
	return p, true
}

// packedUpTo returns nil if a field is absent, is damaged, or has more than limit numbers.
func packedUpTo(fields []byte, field protowire.Number, limit int) (list []uint64) {
	body, _ := tuple.Find(fields, field)
	for len(body) > 0 {
		number, size := protowire.ConsumeVarint(body)
		if size < 0 || len(list) == limit {
			return nil
		}
		list = append(list, number)
		body = body[size:]
	}
	return list
}
