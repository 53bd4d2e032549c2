package torture

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/api/adminclient"
	"github.com/ledgerline/meridian/internal/lab/checks/history"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/faults/hostile"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// attackTime is how long an attack runs before honest clients are timed.
	attackTime = 4 * time.Second
	// maxHoardedBytes is how much one certificate may add to the memory of one process. An attack
	// tries for four times that.
	maxHoardedBytes = 512 << 20

	// An honest gateway counts as starved if its median wait is over starvedWait, and is also over
	// starvedRatio times the wait for an HTTP server in this process. The second condition excuses
	// a machine that is merely busy. A call to a member could not serve as that control, since the
	// attack slows the member down too.
	starvedWait  = 100 * time.Millisecond
	starvedRatio = 20
	timedCalls   = 100
)

// hostileFaults has a fault for each attack of a peer with a valid certificate.
func hostileFaults() (faults []fault) {
	for _, attack := range hostile.Attacks {
		faults = append(faults, fault{
			name:        attack.Name,
			inject:      func(r *round) { r.runAttack(attack) },
			alone:       true,
			needsTLS:    true,
			needsStores: attack.NeedsStores,
		})
	}
	return faults
}

// runAttack lets a hostile peer attack a healthy cluster. During the attack every honest client
// must be served, and every range must serve. No process may exit or grow by more than
// maxHoardedBytes, and no storage node may be evicted.
func (r *round) runAttack(attack hostile.Attack) {
	if r.storage != nil {
		r.keepLedger(r.oneOf(r.nodes))
	}
	r.withGroup(func(group *round) {
		checkNoEviction := func() {}
		if r.storage != nil {
			checkNoEviction = r.expectNoEviction(attack.Name)
		}
		attacker := trust.Caller{Role: attack.Role, Name: fmt.Sprintf("hostile%d", r.Uint32())}
		dialer, err := r.cluster.DialerAs(attacker)
		r.must(err)
		target := r.target()
		if err != nil || target.Leader == "" {
			return
		}
		checkMemory := r.watchMemory(attack.Name)
		variation, stop := attack.Start(r.ctx, target, dialer, r.Rand)
		r.note("%s attacks: %s, with %s", attacker, attack.Name, variation)
		r.countReached(attack.Name + " with " + variation)
		machine.Sleep(r.ctx, attackTime)
		r.maybeHoldFaults(4)
		r.checkHonestClients(attack.Name)
		checkMemory()
		if r.coinFlip() {
			r.revoke(attacker, dialer)
		}
		outcome := stop()
		r.countOperations("hostile", outcome.Acts)
		if outcome.Breach != nil {
			r.history.Violate("rights", "%v", outcome.Breach)
		}
		if outcome.Acts == 0 && r.ctx.Err() == nil {
			r.history.Violate("lab", "%s sent nothing, and so proves nothing", attack.Name)
		}
		checkNoEviction()
		r.removeRogueNodes()
		if attack.Name == "invented-timestamp" {
			// An invented timestamp does its harm in a recovery, which starts above the highest
			// timestamp that any storage node has stored.
			group.recoverGroup()
		}
	})
}

// revoke revokes the attacker's certificate in the middle of its attack. Every process must then
// close the connections that it has open with that certificate, and refuse new ones.
func (r *round) revoke(attacker trust.Caller, dialer port.Dialer) {
	conns := map[*cluster.Node]*grpc.ClientConn{}
	for _, n := range r.cluster.Nodes() {
		conn, err := dialer.GRPC(n.Addr)
		if err != nil {
			r.must(err)
			return
		}
		defer conn.Close()
		conn.Connect()
		conns[n] = conn
	}
	c := newCommand(r.cluster.Members, "cert revoke",
		"--role", string(attacker.Role), "--name", attacker.Name, "--yes")
	r.runUntilEffective(c, func(ctx context.Context) error {
		for n, conn := range conns {
			_, err := grpc_health_v1.NewHealthClient(conn).Check(ctx, nil)
			if status.Code(err) != codes.Unavailable {
				return fmt.Errorf("%s still takes calls from the revoked %s", n.Name, attacker)
			}
		}
		return nil
	})
}

func (r *round) target() (t hostile.Target) {
	t.OwnIP = r.cluster.HomeIP()
	t.Members = r.cluster.Addrs()
	t.Lure = r.lure
	for _, n := range r.cluster.Relays {
		t.Relays = append(t.Relays, n.Addr)
	}
	r.awaitUntil(func(ctx context.Context) error {
		leader, err := r.cluster.Leader(ctx)
		if err != nil {
			return err
		}
		if r.storage != nil {
			var nodes nodesByID
			t.Ranges, nodes, err = r.storage.survey(ctx)
			if err != nil || len(t.Ranges) == 0 {
				return fmt.Errorf("no routes: %v", err)
			}
			for _, n := range r.cluster.Stores {
				t.Stores = append(t.Stores, &metapb.Store{Id: nodes.idOf(n), Address: n.Addr})
			}
		}
		t.Leader = leader.Addr
		t.Cluster = r.frontends[leader].header.ClusterId
		return nil
	})
	return t
}

// lure starts honest gateways that prefer an attacker's address to a member's, and records what
// they get. A gateway soon leaves a liar, so each is replaced after a moment.
func (r *round) lure(ctx context.Context, addr string) {
	const victimLife = 300 * time.Millisecond
	for ctx.Err() == nil {
		life, end := context.WithTimeout(ctx, victimLife)
		addrs := append([]string{addr}, r.cluster.Addrs()...)
		call, err := r.dialOwn(life, addrs, []client.Option{client.Pinned()})
		for err == nil && machine.Sleep(life, timestampEvery) {
			call(life, r.history.Begin(history.Client{Name: "lured"}))
		}
		<-life.Done()
		end()
	}
}

// watchMemory samples the memory of every process until check is called.
func (r *round) watchMemory(attack string) (check func()) {
	ctx, stop := context.WithCancel(r.ctx)
	var watching sync.WaitGroup
	for _, n := range r.cluster.Nodes() {
		memoryBytes := n.MemoryGauge()
		before := memoryBytes()
		watching.Go(func() {
			for machine.Sleep(ctx, 250*time.Millisecond) {
				if now := memoryBytes(); now-before > maxHoardedBytes {
					r.history.Violate("hostile", "%s took %s from %d MB to %d MB",
						attack, n.Name, before/1e6, now/1e6)
					return
				}
			}
		})
	}
	return func() {
		stop()
		watching.Wait()
	}
}

// checkHonestClients is called during an attack.
func (r *round) checkHonestClients(attack string) {
	since := r.history.Now()
	// The wait for the other clients comes last. If one of them starves, that wait takes a minute,
	// by when the attack has slackened and the timing below would show nothing.
	began := time.Now()
	defer func() {
		recovered := func(ctx context.Context) error { return r.groupRecovered(ctx, since) }
		r.awaitWithin(recoveryTimeout-time.Since(began), recovered)
		if r.storage != nil {
			r.awaitRanges()
		}
	}()
	// A gateway that starts during the attack must get in, too.
	dialer, err := r.cluster.DialerAs(trust.Caller{Role: trust.Gateway, Name: "honest"})
	r.must(err)
	secured := client.WithTLS(dialer.Identity.ClientTLS())
	var honest *client.Client
	r.awaitUntil(func(ctx context.Context) (err error) {
		honest, err = client.Dial(ctx, r.cluster.Addrs(), secured)
		return err
	})
	if honest == nil {
		return
	}
	defer honest.Close()
	echo := httptest.NewServer(http.NotFoundHandler())
	defer echo.Close()
	var timestamp, control time.Duration
	var timing sync.WaitGroup
	timing.Go(func() {
		timestamp = r.medianWait(func(ctx context.Context) { _, _ = honest.Timestamp(ctx) })
	})
	timing.Go(func() {
		control = r.medianWait(func(context.Context) {
			if response, err := echo.Client().Head(echo.URL); err == nil {
				response.Body.Close()
			}
		})
	})
	timing.Wait()
	r.note("an honest gateway's median wait is %v, and an echo's %v", timestamp, control)
	if timestamp > starvedWait && timestamp > starvedRatio*control {
		r.history.Violate("hostile", "%s made an honest gateway's median wait %v, and an echo's %v",
			attack, timestamp, control)
	}
}

// medianWait times calls that start every 20 ms, whether or not the earlier ones have ended (an
// open loop).
func (r *round) medianWait(call func(context.Context)) time.Duration {
	waits := make([]time.Duration, timedCalls)
	var calling sync.WaitGroup
	for i := range waits {
		calling.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
			defer cancel()
			began := time.Now()
			call(ctx)
			waits[i] = time.Since(began)
		})
		machine.Sleep(r.ctx, 20*time.Millisecond)
	}
	calling.Wait()
	slices.Sort(waits)
	return waits[timedCalls/2]
}

// removeRogueNodes removes the storage nodes that an attacker registered, as an operator would.
func (r *round) removeRogueNodes() {
	if r.storage == nil {
		return
	}
	operator := adminclient.New(r.cluster.Addrs(), r.cluster.Dialer())
	machines := strings.Split(addrsOf(r.cluster.Machines(cluster.Store)), ",")
	r.awaitUntil(func(ctx context.Context) error {
		_, stores, err := r.storage.askLeader(ctx)
		for _, store := range stores {
			ours := slices.Contains(machines, store.Address)
			if !ours && store.State != metapb.StoreState_Tombstone {
				path := fmt.Sprintf("/api/nodes/%d/remove", store.Id)
				err = cmp.Or(err, operator.Post(ctx, path, nil, nil))
			}
		}
		return err
	})
}
