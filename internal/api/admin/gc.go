package admin

import (
	"time"

	"github.com/ledgerline/meridian/client/timestamp"
	"github.com/ledgerline/meridian/internal/gc"
)

// GC is the state of garbage collection.
type GC struct {
	gc.Policy
	// No snapshot below SafePoint need be readable. Storage nodes collect at Cleared, which follows
	// it once no lock is left below it.
	SafePoint timestamp.Timestamp `json:"safe_point,string"`
	Cleared   timestamp.Timestamp `json:"cleared,string"`
	// Overdue is how long ago the lifetime ended for the oldest versions that are still kept.
	Overdue time.Duration `json:"overdue_ns"`
	// HeldBy names what is in the way, or is empty.
	HeldBy string `json:"held_by,omitempty"`
	// Holds has each service's hold and the gateways' oldest, the oldest first.
	Holds []GCHold `json:"holds"`
}

// GCHold keeps the safe point from passing a timestamp.
type GCHold struct {
	Holder    string              `json:"holder"`
	Timestamp timestamp.Timestamp `json:"timestamp,string"`
	IsService bool                `json:"service"`
	// Left is how long a service's hold still lasts. It is absent if that is for ever.
	Left *time.Duration `json:"left_ns,omitempty"`
	// HasLapsed says that a restore has brought it back, though its snapshot had been collected.
	HasLapsed bool `json:"lapsed,omitempty"`
}

// GCChange sets the fields of gc.Policy that it has.
type GCChange struct {
	Lifetime *time.Duration `json:"lifetime_ns,omitempty"`
	MaxHold  *time.Duration `json:"max_hold_ns,omitempty"`
}

// GCHoldRequest sets or renews a service's hold.
type GCHoldRequest struct {
	Service   string              `json:"service"`
	Timestamp timestamp.Timestamp `json:"timestamp,string"`
	For       time.Duration       `json:"for_ns"`
}

// GCRelease ends a service's hold.
type GCRelease struct {
	Service string `json:"service"`
}
