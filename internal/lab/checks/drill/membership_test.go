package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/internal/consensus/leadership"
	"github.com/ledgerline/meridian/internal/lab/cluster"
	"github.com/ledgerline/meridian/internal/lab/labtest"
)

// inTurn deals requests over several clients, so that one history orders them all.
func inTurn(asks ...ask) ask {
	next := make(chan ask, len(asks))
	for _, a := range asks {
		next <- a
	}
	return func(ctx context.Context) (uint64, error) {
		a := <-next
		next <- a
		return a(ctx)
	}
}

func mustRun(t *testing.T, args ...string) string {
	t.Helper()
	printed, err := labtest.Run(t, args...)
	labtest.Must(t, err)
	return printed
}

func mustFail(t *testing.T, saying string, args ...string) {
	t.Helper()
	printed, err := labtest.Run(t, args...)
	if err == nil || !strings.Contains(err.Error(), saying) {
		t.Fatalf("%v: want a failure that says %q, got %v\n%s", args, saying, err, printed)
	}
}

// awaitVoters waits until the first of the members says that exactly they vote, and are up.
func awaitVoters(t *testing.T, c *cluster.Cluster, members ...*cluster.Node) {
	t.Helper()
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), members[0])
		if err == nil &&
			(status.Leader == "" ||
				!slices.EqualFunc(status.Members, members,
					func(m leadership.MemberStatus, n *cluster.Node) bool {
						return m.Name == n.Name && m.Up && !m.Learner &&
							m.DiskState == leadership.Verified
					})) {
			err = fmt.Errorf("the group is %+v", status)
		}
		return err
	})
}

// startAsPrinted starts a member with the command that the command line gave, in the lab's
// directory.
func startAsPrinted(t *testing.T, n *cluster.Node, command string) {
	n.Args = strings.Fields(command)[1:]
	n.Args[slices.Index(n.Args, "--data")+1] = n.DataDir()
	labtest.Must(t, n.Start())
}

//suite:real Its callers run flat out, which is real load.
func TestEveryMemberIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, cluster.Config{Relays: 1, Stores: 1})
	first := slices.Clone(c.Members)
	ours := startTraffic(t,
		inTurn(ownClientAt(t, []string{first[0].Addr}),
			ownClientAt(t, []string{c.Relays[0].Addr}, client.Pinned())))
	theirs := startTraffic(t, stockClient(t, c))
	newMember := func() (n *cluster.Node, listed string) {
		n, err := c.Add(cluster.Member)
		labtest.Must(t, err)
		return n, n.Name + "=" + n.Addr
	}
	var added struct{ Command string }

	// The leader goes by add and remove.
	d, listed := newMember()
	labtest.Must(t,
		json.Unmarshal(
			[]byte(mustRun(t, "member", "add", listed, "--addr", c.AddrFlag(), "--json")), &added))
	startAsPrinted(t, d, added.Command)
	awaitVoters(t, c, c.Members...)
	labtest.Await(t, func() error { // It is refused while a is late, or its disk is.
		_, err := labtest.Run(t, "member", "handover", "a", "--addr", c.AddrFlag())
		return err
	})
	mustFail(t, "nothing was changed", "member", "remove", "a", "--addr", c.AddrFlag())
	mustRun(t, "member", "remove", "a", "--yes", "--addr", first[0].Addr)
	err := first[0].AwaitCrash(labtest.Context(t))
	if err == nil || !strings.Contains(err.Error(), "not a member") {
		t.Fatalf("the removed member does not stop and say why: %v", err)
	}

	// A live member is replaced, and stays until its successor votes.
	e, listed := newMember()
	replaced := make(chan error)
	go func() {
		_, err := labtest.Run(t, "member", "replace", "b", listed, "--yes", "--addr", c.AddrFlag())
		replaced <- err
	}()
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), d)
		if err == nil && len(status.Members) != 4 {
			err = fmt.Errorf("the group is %+v", status.Members)
		}
		return err
	})
	labtest.Must(t,
		json.Unmarshal(
			[]byte(mustRun(t, "member", "add", listed, "--addr", c.AddrFlag(), "--json")), &added))
	startAsPrinted(t, e, added.Command)
	labtest.Must(t, <-replaced)
	awaitVoters(t, c, first[2], d, e)
	theirs.awaitService()

	// A dead one is replaced.
	first[2].Kill()
	f, listed := newMember()
	labtest.Await(t, func() error {
		status, err := c.Status(t.Context(), d)
		if err != nil || status.Members[0].Up || status.Leader == "" || status.Leader == "c" {
			return fmt.Errorf("c is not missed yet (%v)", err)
		}
		return nil
	})
	labtest.Must(t,
		json.Unmarshal([]byte(mustRun(t, "member", "replace", "c", listed, "--yes",
			"--addr", c.AddrFlag(), "--json")), &added))
	startAsPrinted(t, f, added.Command)
	awaitVoters(t, c, d, e, f)

	// Nobody was given any of these addresses, and the command lines are out of date.
	labtest.Must(t, d.Reboot())
	labtest.Must(t, d.Start())
	awaitVoters(t, c, d, e, f)
	ours.expectUnnoticed()
	theirs.awaitService()
	// Its split takes IDs from the leader, so the storage node has followed too.
	swap(t, c, "key", "", "value")
}

func TestAChangeOfMembersThatWouldDoHarmIsRefused(t *testing.T) {
	t.Parallel()
	// In a group of three, a dead member loses its vote after 10 s, and removing another is then
	// harmless. A group of five keeps its votes however slow the machine is.
	c := labtest.Start(t, cluster.Config{Members: 5})
	followers := cluster.Except(c.Members, labtest.Leader(t, c))
	addr := "--addr=" + c.AddrFlag()
	mustFail(t, "NAME=HOST:PORT", "member", "add", "x", addr)
	mustFail(t, "repeats a name or address", "member", "add", "x="+c.Members[0].Addr, addr)
	mustFail(t, "not a member", "member", "remove", "z", "--yes", addr)
	mustFail(t, "a name of its own", "member", "replace", "a", "a=127.0.0.1:1", "--yes", addr)

	followers[0].Kill()
	followers[2].Kill()
	labtest.Await(t, func() error {
		if printed := mustRun(t, "member", "list", addr); strings.Count(printed, "down") < 2 {
			return fmt.Errorf("the list is %s", printed)
		}
		return nil
	})
	// While one of the three live members is late, it rightly counts as down too.
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "member", "remove", followers[1].Name, "--yes", addr)
		if err == nil {
			t.Fatal("a member was removed although that leaves no majority")
		}
		if !strings.Contains(err.Error(), "only 2 of 4 voters would be up") {
			return err
		}
		return nil
	})
	labtest.Await(t, func() error {
		_, err := labtest.Run(t, "member", "remove", followers[0].Name, "--yes", addr)
		return err
	})
	mustFail(t, "choose another name", "member", "add", followers[0].Name+"=127.0.0.1:1", addr)
}
