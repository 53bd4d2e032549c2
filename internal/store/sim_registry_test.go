package store

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/lab/sim/seeded"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/placement/rangemap"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// simRegistry is off in the other simulations, whose coordinator grants an incarnation to almost
// anyone. That is the harder test of the nodes, since no promise may rest on a refusal. This one
// shows that the real rules keep no sound node out.
var simRegistry = flag.Bool("sim.registry", false, "for TestSimulatorWithTheRealRegistry alone")

const (
	registryRefusesARival = "the registry refuses a process"
	registryDisplaces     = "the registry displaces a node"
	registryRefusesALease = "the registry refuses a heartbeat"
)

// registrar is a coordinator in which package registry decides on every registration, shutdown and
// heartbeat. The fake coordinator's maps stand for its log, so faults and the operator edit those.
type registrar struct {
	*fakeCoordinator
	w     *world
	table *registry.Table
	heard *rangemap.Map
}

// emptyLog has no rebuild, no reservation and no revocation.
type emptyLog struct{}

func (emptyLog) Record(string) []byte             { return nil }
func (emptyLog) Records(string) map[string][]byte { return nil }

func newRegistrar(w *world) *registrar {
	w.forgetful = false
	now := func() time.Duration { return time.Hour + time.Since(w.began) }
	table := registry.New(registry.Config{Log: emptyLog{}, Now: now})
	return &registrar{w.fakeCoordinator, w, table, rangemap.New()}
}

// load gives the table what the log holds now.
func (c *registrar) load() {
	isNewTerm := c.table.Generation != c.fence.Generation
	c.table.Generation = c.fence.Generation
	for node, listed := range c.nodes {
		id := rangemap.NodeID(node)
		first := rangemap.NodeRecord{ID: id, Addr: listed.Address, State: rangemap.Serving}
		record := registry.Record{NodeRecord: first}
		if known := c.table.Nodes[id]; known != nil {
			record = known.Record
		}
		if listed.State == metapb.StoreState_Tombstone {
			record.State = rangemap.Removed
		}
		if isNewTerm {
			delete(c.table.Nodes, id)
		}
		record.Incarnations = c.grants[node]
		c.table.Put(c.heard, record)
		c.table.Stamps[id] = c.stamps[node]
	}
}

// commit writes some records, and all stamps, to the log.
func (c *registrar) commit(changed []registry.Record) {
	for _, record := range changed {
		c.table.Put(c.heard, record)
		node := uint64(record.ID)
		listed := &metapb.Store{
			Id: node, Address: record.Addr, Version: record.Version,
			State: c.nodes[node].GetState(), PhysicallyDestroyed: record.Lost,
		}
		for key, value := range record.Labels {
			listed.Labels = append(listed.Labels, &metapb.StoreLabel{Key: key, Value: value})
		}
		c.nodes[node] = listed
		c.grants[node] = record.Incarnations
		if record.Standing() == registry.Displaced {
			c.w.reach(registryDisplaces)
		}
	}
	for id, stamp := range c.table.Stamps {
		c.stamps[uint64(id)] = stamp
	}
}

func (c *registrar) headerOf(refusal error) *pdpb.ResponseHeader {
	header := c.header()
	if refusal != nil {
		c.w.note("the registry says: %v", refusal)
		header.Error = &pdpb.Error{Type: pdpb.ErrorType_UNKNOWN, Message: refusal.Error()}
	}
	if errors.Is(refusal, registry.ErrRemoved) {
		header.Error.Type = pdpb.ErrorType_STORE_TOMBSTONE
	}
	return header
}

func (c *registrar) PutStore(
	ctx context.Context, r *pdpb.PutStoreRequest,
) (*pdpb.PutStoreResponse, error) {
	j, err := registry.JoinerOf(trust.Caller{}, r.Store)
	j.Claim = pdext.DecodeRegistration(r).Claim
	c.w.must(errors.Join(err, j.Check()))
	c.load()
	if j.Claim.End != 0 {
		changed, news, err := c.table.ShutDown(j)
		c.commit(changed)
		return &pdpb.PutStoreResponse{Header: c.headerOf(cmp.Or(err, news))}, nil
	}
	grant, err := c.admit(ctx, j)
	answer := &pdpb.PutStoreResponse{Header: c.headerOf(err)}
	if err != nil {
		c.w.reach(registryRefusesARival)
	} else if j.Claim.AsksForGrant() {
		answer.XXX_unrecognized = pdext.RegistrationReply{
			Grant: grant, FormatLevel: c.formatLevel, Seating: c.seatingOf(r.Store.Id),
		}.Encode()
	}
	return answer, nil
}

// admit probes over the simulated network, so that a paused or cut-off process does not answer.
func (c *registrar) admit(ctx context.Context, j registry.Joiner) (incarnation.Grant, error) {
	dialer := port.Dialer{Machine: machine.Real()}
	dialer.Machine.Now = c.table.Now
	dialer.Machine.Dial = c.w.network.At(simCoordinator).Dial
	found, recorded, contested := c.table.PlanProbes(j)
	if recorded != "" {
		found.AtRecorded = pdext.Probe(ctx, dialer, recorded)
	}
	if contested {
		found.AtClaimed = pdext.Probe(ctx, dialer, j.Addr)
	}
	c.load()
	changed, err := c.table.Admit(c.heard, j, found)
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return incarnation.Grant{}, err
	}
	c.commit(changed)
	c.lastID = max(c.lastID, j.IDFloor)
	return c.table.Registered(j)
}

func (c *registrar) StoreHeartbeat(
	ctx context.Context, r *pdpb.StoreHeartbeatRequest,
) (*pdpb.StoreHeartbeatResponse, error) {
	h := pdext.DecodeHeartbeat(r)
	c.load()
	holding, err := c.table.TakeStamp(h.From(), trust.Caller{}, h.Stamp)
	c.commit(nil)
	reply := pdext.HeartbeatReply{FormatLevel: c.formatLevel}
	err = cmp.Or(err, c.table.CheckMayServe(h.From(), trust.Caller{}))
	if err == nil {
		c.w.must(c.heard.Heartbeat(h.From(), h.NodeStats(), true, c.table.Now()))
		c.table.Nodes[h.From()].AcceptedAt = c.table.Now()
		heard, _ := c.table.BannedRecords(c.heard)
		c.commit(heard)
		// The fake coordinator runs the real table of seats.
		answer, _ := c.fakeCoordinator.StoreHeartbeat(ctx, r)
		reply = pdext.DecodeHeartbeatReply(answer)
	} else {
		c.w.reach(registryRefusesALease)
	}
	reply.Holding = holding
	return &pdpb.StoreHeartbeatResponse{
		Header: c.headerOf(err), XXX_unrecognized: reply.Encode(),
	}, nil
}

//suite:long
func TestSimulatorWithTheRealRegistry(t *testing.T) {
	seeds := *simSeeds
	if seeds == ciSeeds {
		seeds = ciStrainedSeeds
	}
	reached := simulate(t, seeded.Build(t, "./internal/store"), seeds, "-sim.registry")
	states := []string{registryRefusesARival, registryDisplaces, registryRefusesALease}
	for _, state := range states {
		t.Logf("%6d seeds: %s", reached[state], state)
		if reached != nil && seeds >= ciStrainedSeeds && reached[state] == 0 {
			t.Errorf("no seed reached this state: %s", state)
		}
	}
}
