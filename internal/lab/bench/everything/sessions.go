package everything

// These events time how gateways attach to the members, and come back to them.

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/internal/lab/bench/light"
	"github.com/ledgerline/meridian/internal/lab/bench/load"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/trust"
)

func (r *run) sessionsAt(ctx context.Context, member *cluster.Node) (float64, error) {
	return r.Group.Metric(ctx, member, "meridian_frontend_sessions")
}

// awaitSessions waits until a member has nine tenths of the sessions that it had.
func (r *run) awaitSessions(ctx context.Context, member *cluster.Node, had float64) error {
	for machine.Sleep(ctx, load.MomentLength/2) {
		if has, _ := r.sessionsAt(ctx, member); has >= 0.9*had { // An error gives 0.
			return nil
		}
	}
	return context.Cause(ctx)
}

// restartMember stops a follower cleanly, as an upgrade does, and starts it again.
func (r *run) restartMember(ctx context.Context, row *Row) error {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return err
	}
	member := cluster.Except(r.Group.Members, leader)[0]
	had, err := r.sessionsAt(ctx, member)
	if err != nil {
		return err
	}
	if err := member.Stop(); err != nil {
		return err
	}
	row.addTimeSince("stopped after", row.from)
	started := time.Now()
	if err := member.Start(); err != nil {
		return err
	}
	if err := r.awaitSessions(ctx, member, had); err != nil {
		return err
	}
	row.addTimeSince("gateways back after", started)
	if err := r.Group.Settle(ctx); err != nil {
		return err
	}
	return r.Timeline.Await(ctx, time.Now().Add(time.Second), load.Flowing)
}

// loseMajority kills the leader and as many others as leave no majority, for Hold. The row begins
// when they start again.
func (r *run) loseMajority(ctx context.Context, row *Row) error {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return err
	}
	victims := append(cluster.Except(r.Group.Members, leader)[:len(r.Group.Members)/2], leader)
	for _, member := range victims {
		member.Kill()
	}
	machine.Sleep(ctx, r.config.Hold)
	row.from = time.Now()
	if err := r.Group.Start(ctx); err != nil {
		return err
	}
	if err := r.awaitCalm(ctx, row, "all served after", row.from, areAllServed); err != nil {
		return err
	}
	return r.awaitCalm(ctx, row, "usual p99 after", row.from, r.isUsual)
}

// restartFleet stops all gateways, and starts them at once. If it is to kill the leader, it does so
// half a second later, and the row ends before the victim returns.
func restartFleet(killsLeader bool) func(*run, context.Context, *Row) error {
	return func(r *run, ctx context.Context, row *Row) error {
		leader, _, err := r.Leader(ctx, nil)
		if err != nil {
			return err
		}
		stopAt := time.Now().Add(notice)
		row.from = stopAt.Add(fleetDownTime)
		before := connectionsMade()
		r.Order(ctx, load.Order{Restart: true, From: stopAt, Until: row.from})
		if killsLeader {
			machine.Sleep(ctx, time.Until(row.from)+time.Second/2)
			killed := time.Now()
			leader.Kill()
			if _, _, err := r.Leader(ctx, leader); err != nil {
				return err
			}
			row.addTimeSince("new leader seen after", killed)
		}
		err = r.awaitCalm(ctx, row, "all served after", row.from, areAllServed)
		r.addConnections(row, before)
		if err != nil || !killsLeader {
			return err
		}
		row.to = time.Now()
		return r.Group.Start(ctx)
	}
}

// revoke revokes a name that nobody has. Every gateway must then learn the new list.
func (r *run) revoke(ctx context.Context, row *Row) error {
	before := connectionsMade()
	args := []string{"cert", "revoke", "--yes", "--role=gateway", fmt.Sprint("--name=lost", r.turn)}
	command := r.Group.Command(ctx, r.Group.Members[0], append(args, r.Group.OperatorFlags()...)...)
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	row.to = row.from.Add(r.config.Hold)
	err := r.waitUntil(ctx, row.to)
	r.addConnections(row, before)
	return err
}

// renew gives the leader a new certificate. Every gateway then needs a new ticket, and a new key
// for proofs.
func (r *run) renew(ctx context.Context, row *Row) error {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return err
	}
	before := connectionsMade()
	if err := r.Group.Certify(leader); err != nil {
		return err
	}
	row.to = row.from.Add(r.config.Hold)
	err = r.waitUntil(ctx, row.to)
	r.addConnections(row, before)
	return err
}

func (r *run) addConnections(row *Row, before int) {
	made := float64(connectionsMade()-before) / float64(r.config.Load.Gateways)
	row.add("connections", made, "a gateway")
}

// connectionsMade counts the TCP connections that have been attempted in this network namespace,
// also by servers. It is zero if that is not known.
func connectionsMade() int {
	snmp, _ := os.ReadFile("/proc/net/snmp")
	column := -1
	for line := range strings.Lines(string(snmp)) {
		fields := strings.Fields(line)
		if column >= 0 {
			count, _ := strconv.Atoi(fields[column])
			return count
		}
		column = slices.Index(fields, "ActiveOpens")
	}
	return 0
}

// attachLight starts light gateways at all members, beside the real ones. After Hold it restarts a
// follower. The row's waits are those of the real gateways.
func (r *run) attachLight(ctx context.Context, row *Row) error {
	leader, _, err := r.Leader(ctx, nil)
	if err != nil {
		return err
	}
	members := append(cluster.Except(r.Group.Members, leader), leader)
	frontends := make([]light.Frontend, len(members))
	for i, member := range members {
		frontends[i], err = r.frontendAt(ctx, member)
		if err != nil {
			return err
		}
	}
	fleet, err := light.New(r.config.Light, frontends)
	if err != nil {
		return err
	}
	defer func() {
		fleet.Close()
		_, wrong := fleet.Answers()
		r.wrongAnswers += wrong
	}()
	// awaitServed waits until a member has served all of them, or none.
	awaitServed := func(member int, all bool) error {
		for (fleet.Served(member) == r.config.Light) != all {
			if !machine.Sleep(ctx, load.MomentLength/10) {
				return fmt.Errorf("%w: %s served %d light gateways",
					context.Cause(ctx), members[member].Name, fleet.Served(member))
			}
		}
		return nil
	}
	before := members[0].Usage()
	row.from = time.Now()
	fleet.Start(ctx)
	for member := range members {
		if err := awaitServed(member, true); err != nil {
			return err
		}
	}
	row.addTimeSince("all light ones served after", row.from)
	machine.Sleep(ctx, r.config.Hold)
	row.to = time.Now()
	grownBytes := members[0].Usage().MemoryBytes - before.MemoryBytes
	row.add("a follower grew by", float64(grownBytes>>20), "MiB")

	if err := members[0].Stop(); err != nil {
		return err
	}
	started := time.Now()
	if err := members[0].Start(); err != nil {
		return err
	}
	if err := awaitServed(0, false); err != nil {
		return err
	}
	if err := awaitServed(0, true); err != nil {
		return err
	}
	row.addTimeSince("back at it after", started)
	return r.Group.Settle(ctx)
}

// frontendAt makes tickets with a member's own key, as if the gateways had saved them.
func (r *run) frontendAt(ctx context.Context, member *cluster.Node) (light.Frontend, error) {
	addr, err := netip.ParseAddrPort(member.Addr)
	if err != nil || r.Gateway == nil {
		plain := fastlane.PlainTicket()
		issue := func() (fastlane.Ticket, error) { return plain, nil }
		return light.Frontend{Addr: addr, Issue: issue}, err
	}
	id, err := member.Identity()
	if err != nil {
		return light.Frontend{}, err
	}
	status, err := r.Group.Status(ctx, member)
	issuer := fastlane.NewIssuer(id.Secret().ForTickets, status.Cluster)
	holder := trust.CredentialIn(r.Gateway.Certificate()).Holder()
	issue := func() (fastlane.Ticket, error) {
		return issuer.Issue(holder, time.Now(), id.Secret().Ends)
	}
	return light.Frontend{Addr: addr, Issue: issue}, err
}
