package reports

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/internal/incarnation"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/pdext"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/rollkeeper"
	"github.com/ledgerline/meridian/internal/seats"
	"github.com/ledgerline/meridian/internal/store/keeperdisk"
	"github.com/ledgerline/meridian/internal/version"
)

// Machine is a node's own certificate, and a port on which the members can call it.
type Machine struct {
	Dialer port.Dialer
	Port   *port.Port
}

// process is what a node has if it has a Machine: an incarnation, stamps, seats of notaries, and a
// real keeper of the roll. One goroutine at a time may call its methods.
type process struct {
	home   Machine
	web    *http.Server
	keeper *rollkeeper.Keeper
	// disk is in memory. It is opened on the first call, since only a few nodes are keepers.
	disk     *pebble.DB
	openDisk sync.Once
	// bootDir has the keeper's rollback marker, which must not outlast that disk.
	bootDir string

	secret  incarnation.Secret
	current incarnation.Incarnation
	writes  uint64
	consent seats.Consent
}

func startProcess(home Machine, cluster, node uint64) *process {
	p := &process{home: home, secret: incarnation.Secret(rand.Text())}
	p.current.Run = mathrand.Uint64() | 1
	whose := func(*pebble.DB) pdext.Addressee {
		return pdext.Addressee{Cluster: cluster, Node: node}
	}
	p.bootDir = filepath.Join(os.TempDir(), "meridian-keeper-"+rand.Text())
	host := home.Dialer.Machine
	keeper := rollkeeper.New(home.Dialer.Identity,
		&machine.Machine{Now: host.Now, Wall: host.Wall, BootDir: p.bootDir})
	mux := http.NewServeMux()
	keeper.Handle(mux)
	p.web = port.NewHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.openDisk.Do(func() {
			// If this fails, the keeper tells its callers that it has no disk.
			p.disk, _ = pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: hushed{}})
			if p.disk != nil {
				keeper.Use(keeperdisk.Disk{DB: p.disk, Whose: whose})
			}
		})
		mux.ServeHTTP(w, r)
	}))
	p.keeper = keeper
	reply := pdext.ProbeReply{Run: p.current.Run, Node: node}
	go p.web.Serve(home.Port.HTTP())
	go port.Accept(home.Port.Magic(pdext.ProbeMagic), func(conn net.Conn) {
		pdext.AnswerProbe(conn, reply)
	})
	go home.Port.Serve()
	return p
}

// hushed drops Pebble's notes on opening a database.
type hushed struct{}

func (hushed) Infof(string, ...any) {}

func (hushed) Errorf(format string, args ...any) { pebble.DefaultLogger.Errorf(format, args...) }

func (hushed) Fatalf(format string, args ...any) { pebble.DefaultLogger.Fatalf(format, args...) }

func (p *process) close() {
	p.web.Close()
	p.home.Port.Close()
	p.openDisk.Do(func() {})
	if p.disk != nil {
		p.keeper.Use(nil)
		p.disk.Close()
		os.RemoveAll(p.bootDir)
	}
}

// addClaim makes a registration ask for an incarnation.
func (p *process) addClaim(request *pdpb.PutStoreRequest) {
	*request = *pdext.Registration{
		Store:          request.Store,
		Claim:          pdext.Claim{Incarnation: incarnation.Incarnation{Run: p.current.Run}},
		MaxFormatLevel: version.MaxFormatLevel,
	}.Encode(request.Header)
}

func (p *process) takeGrant(answer *pdpb.PutStoreResponse) {
	grant := pdext.DecodeRegistrationReply(answer).Grant
	p.current = grant.Incarnation
}

// addStamp completes a heartbeat.
func (p *process) addStamp(h *pdext.Heartbeat) {
	h.Stamp = p.secret.Sign(p.current, p.writes)
	h.MaxFormatLevel = version.MaxFormatLevel
	h.Consent = p.consent
}

// takeSeating takes the answer to a heartbeat that was accepted. A busy node writes between any two
// heartbeats, and has had a change of its seats countersigned by the next one.
func (p *process) takeSeating(answer *pdpb.StoreHeartbeatResponse) {
	p.writes++
	p.consent = seats.Consent{}
	if seating := pdext.DecodeHeartbeatReply(answer).Seating; seating.IsChanging() {
		p.consent = seats.Consent{Version: seating.Version, ByBoth: true}
	}
}
