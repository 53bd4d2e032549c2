package admin

import (
	"fmt"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/trust"
	"strings"
	"unicode"
)

// InitPath is the route that founds a cluster.
const InitPath = "/api/init"

// OriginPath founds a cluster from a leadership.Origin, and tells that of one which exists. It is
// not InitPath with a body, which a member of an earlier release would ignore.
const OriginPath = "/api/origin"

// Founded is the outcome of `meridian init`.
type Founded struct {
	// Existed means that the cluster had been founded before, so nothing was changed.
	Existed bool   `json:"existed"`
	Cluster uint64 `json:"cluster,string"`
	Peers   string `json:"peers"`
}

// FinalizePath is the route that finalizes an upgrade.
const FinalizePath = "/api/upgrade/finalize"

// Finalized is the outcome of `meridian upgrade finalize`: the group's format level before and
// after it.
type Finalized struct {
	PreviousLevel int `json:"previous_format_level"`
	Level         int `json:"format_level"`
	// EndedUnwrappedPD says that the setting admit_unwrapped_pd has been turned off.
	EndedUnwrappedPD bool `json:"ended_unwrapped_pd,omitempty"`
}

// Preference says where the leader should be, in one of two ways. With neither, it may be anywhere.
type Preference struct {
	// Member should lead while it is healthy.
	Member string `json:"member"`
	// Zones is a list such as "east,west", the best first.
	Zones string `json:"zones,omitempty"`
}

// Handover names the member that should lead. Empty leaves the choice to the leader.
type Handover struct {
	To string `json:"to"`
}

// Recover is the request of `meridian recover`. The member that gets it starts a new generation.
type Recover struct {
	DryRun bool `json:"dry_run"`
	// Members and Nodes are addresses to ask, in addition to all those in the members' logs.
	Members []string `json:"members"`
	Nodes   []string `json:"nodes"`
	// Ignored are certificate names or addresses of storage nodes whose answers are to be ignored.
	Ignored []string `json:"ignored,omitempty"`
	// GivenUp are nodes that the operator confirms were given up by `meridian range recover`. It is
	// needed if only one certificate reports that, since that certificate might be stolen.
	GivenUp []rangemap.NodeID `json:"given_up,omitempty"`
	// Revoked are revocations that the operator confirms, and is needed in the same case.
	Revoked []trust.Revocation `json:"revoked,omitempty"`
	// SwitchedOff are the names of members, and the IDs of storage nodes, that the operator knows
	// not to run. The refusal says whom it needs.
	SwitchedOff []string `json:"switched_off,omitempty"`
	// DiskLost are the storage nodes whose disks the operator knows to be gone for good.
	DiskLost []rangemap.NodeID `json:"disk_lost,omitempty"`
	// MembersLost are the members that the operator knows will never start on their present disks.
	MembersLost []string `json:"members_lost,omitempty"`
	// OffByMillis is a Unix time by which the operator knows the old group to have stopped.
	OffByMillis int64 `json:"off_by_ms,omitempty"`
}

// Revoke names one certificate by its serial number. Without a serial number, it names every
// certificate with that role and name.
type Revoke struct {
	Serial string `json:"serial,omitempty"`
	// Issuer is a revoked.IssuerTag. If it is empty, the number is revoked for every issuer.
	Issuer string     `json:"issuer,omitempty"`
	Role   trust.Role `json:"role,omitempty"`
	Name   string     `json:"name,omitempty"`
}

// EndorsersPath lists the addresses of the members, storage nodes and running relays. Any of them
// would endorse or serve a thief until it has heard of the revocation.
const EndorsersPath = "/api/revoked/endorsers"

// Revocation checks the request, and returns what it revokes.
func (r Revoke) Revocation() (trust.Revocation, error) {
	if r.Serial != "" {
		return trust.RevocationOfSerial(r.Serial, r.Issuer)
	}
	// Another authority may allow more in a name than ours, so only what cannot be seen is refused.
	isInvisible := func(c rune) bool { return !unicode.IsGraphic(c) }
	if r.Name != strings.TrimSpace(r.Name) || strings.ContainsFunc(r.Name, isInvisible) {
		return "", fmt.Errorf("the name %q has a stray space or an invisible character: take that "+
			"out, or revoke the certificate by its file or serial number", r.Name)
	}
	return trust.RevocationOfHolder(trust.Caller{Role: r.Role, Name: r.Name})
}
