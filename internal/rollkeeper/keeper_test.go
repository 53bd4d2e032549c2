package rollkeeper_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/roll"
	"github.com/ledgerline/meridian/internal/rollkeeper"
	"github.com/ledgerline/meridian/internal/store/keeperdisk"
	"github.com/ledgerline/meridian/internal/trust"
	"github.com/ledgerline/meridian/internal/trust/trusttest"
	"github.com/ledgerline/meridian/nodekit/protocol"
)

var (
	self    = pdext.Addressee{Cluster: 7, Node: 1}
	records = map[string][]byte{"key": []byte("value")}
)

type node struct {
	*rollkeeper.Keeper
	t         *testing.T
	authority trusttest.Authority
	fs        *vfs.MemFS
	host      *machine.Machine
	// exclusions go into the rolls that it is offered.
	exclusions roll.Exclusions
	founding   protocol.Founding
}

func newNode(t *testing.T) *node {
	n := &node{t: t, authority: trusttest.New(t), fs: vfs.NewCrashableMem()}
	n.host = machine.Real()
	n.host.BootDir = t.TempDir()
	n.Keeper = rollkeeper.New(n.authority.Identity(trust.Store, "store1"), n.host)
	n.cutPower()
	return n
}

// cutPower opens the database anew, with only what had been synced.
func (n *node) cutPower() {
	n.fs = n.fs.CrashClone(vfs.CrashCloneCfg{})
	db, err := pebble.Open("", &pebble.Options{FS: n.fs})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { db.Close() })
	n.Use(keeperdisk.Disk{DB: db, Whose: func(*pebble.DB) pdext.Addressee {
		owner := self
		owner.Founding = n.founding
		return owner
	}})
}

func (n *node) put(as trust.Role, path string, body any) (holding roll.Holding, status int) {
	encoded, _ := json.Marshal(body)
	ctx := trust.WithCaller(n.t.Context(), trust.Caller{Role: as, Name: "caller"})
	request := httptest.NewRequestWithContext(ctx, http.MethodPut, path, bytes.NewReader(encoded))
	mux := http.NewServeMux()
	n.Handle(mux)
	answer := httptest.NewRecorder()
	mux.ServeHTTP(answer, request)
	_ = json.Unmarshal(answer.Body.Bytes(), &holding) // A refusal leaves it zero.
	return holding, answer.Code
}

func (n *node) offer(signer trust.Role, generation, serial uint64) pdext.Offer {
	r := roll.Roll{Cluster: self.Cluster, Digest: roll.DigestOf(records)}
	r.Version = roll.Version{Fence: leadership.Fence{Generation: generation}, Serial: serial}
	r.Exclusions = n.exclusions
	signed, err := n.authority.Identity(signer, "signer").Sign(r.Statement())
	if err != nil {
		n.t.Fatal(err)
	}
	return pdext.Offer{Addressee: self, SignedRoll: pdext.SignedRoll{Signed: signed}}
}

func (n *node) mustHold(serial uint64, offer pdext.Offer, why string) {
	n.t.Helper()
	n.put(trust.Member, pdext.OfferPath, offer)
	n.cutPower()
	holding, _ := n.put(trust.Member, pdext.OfferPath, pdext.Offer{Addressee: self})
	if holding.Version.Serial != serial {
		n.t.Fatalf("%s, the keeper holds %+v", why, holding)
	}
}

func TestAKeeperStoresOnlyLaterRollsAndKeepsItsPromise(t *testing.T) {
	n := newNode(t)
	first := n.offer(trust.Member, 1, 5)
	n.mustHold(0, first, "without the records")
	first.Records = records
	n.mustHold(5, first, "with the records")
	n.mustHold(6, n.offer(trust.Member, 1, 6), "with records that it has")
	n.mustHold(6, first, "after a late offer")
	n.mustHold(6, n.offer(trust.Store, 1, 7), "after a storage node's roll")
	misdirected := n.offer(trust.Member, 1, 7)
	misdirected.Node = 2
	n.mustHold(6, misdirected, "after another node's offer")

	n.put(trust.Admin, pdext.PromisePath, pdext.Promise{Addressee: self, Generation: 3})
	n.put(trust.Admin, pdext.PromisePath, pdext.Promise{Addressee: self, Generation: 2})
	n.cutPower()
	n.mustHold(6, n.offer(trust.Member, 2, 7), "after a promise")
	n.mustHold(1, n.offer(trust.Member, 3, 1), "in the generation that it has promised")
	if kept, err := n.Kept(); err != nil || string(kept.Records["key"]) != "value" {
		t.Errorf("it tells a recovery %+v (%v)", kept, err)
	}
}

func TestAKeeperRefusesARollThatErasesAnExclusion(t *testing.T) {
	n := newNode(t)
	revoked := roll.Exclusions{Digest: "thief", Index: 9}
	n.exclusions = revoked
	first := n.offer(trust.Member, 1, 5)
	first.Records = records
	n.mustHold(5, first, "at first")
	n.exclusions = roll.Exclusions{}
	n.mustHold(5, n.offer(trust.Member, 1, 6), "after a roll without the exclusion")
	n.exclusions = revoked
	n.mustHold(7, n.offer(trust.Member, 1, 7), "after a roll with it")
}

func TestOnlyMembersAndAdminsCanEndAGeneration(t *testing.T) {
	n := newNode(t)
	for _, role := range []trust.Role{trust.Store, trust.Gateway, trust.Relay} {
		_, promised := n.put(role, pdext.PromisePath, pdext.Promise{Addressee: self, Generation: 9})
		_, offered := n.put(role, pdext.OfferPath, n.offer(trust.Member, 1, 1))
		if promised != http.StatusForbidden || offered != http.StatusForbidden {
			t.Errorf("a %s gets the answers %d and %d", role, promised, offered)
		}
	}
}

// The disk is put back, and the machine does not reboot.
func TestAKeeperOnAnOldDiskIsBoundByWhatItForgot(t *testing.T) {
	n := newNode(t)
	first := n.offer(trust.Member, 1, 5)
	first.Records = records
	n.mustHold(5, first, "at first")
	old := n.fs.CrashClone(vfs.CrashCloneCfg{})
	putBack := func() {
		n.fs = old
		n.cutPower()
	}

	n.mustHold(7, n.offer(trust.Member, 1, 7), "after a later roll")
	putBack()
	n.mustHold(5, n.offer(trust.Member, 1, 6), "after a roll below the one that it forgot")
	if kept, err := n.Kept(); err != nil || !kept.HasOldDisk {
		t.Errorf("it vouches for an old roll: %+v (%v)", kept, err)
	}
	n.mustHold(7, n.offer(trust.Member, 1, 7), "after the roll that it forgot")
	if kept, err := n.Kept(); err != nil || kept.HasOldDisk {
		t.Errorf("it has caught up, and tells a recovery %+v (%v)", kept, err)
	}

	n.put(trust.Admin, pdext.PromisePath, pdext.Promise{Addressee: self, Generation: 3})
	putBack()
	n.mustHold(5, n.offer(trust.Member, 1, 8), "after a promise that it forgot")
	n.host.BootDir = t.TempDir()
	n.cutPower()
	n.mustHold(5, n.offer(trust.Member, 1, 8), "after that and a reboot")
	n.mustHold(1, n.offer(trust.Member, 3, 1), "in the generation that it has promised")
}
