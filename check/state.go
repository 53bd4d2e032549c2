package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// The scenarios in this file check that what the coordinator has confirmed as saved is never lost.

// anyOf is for clients. They run beside the scenario, and so cannot draw from its seed.
func anyOf[T any](choices ...T) T { return choices[rand.N(len(choices))] }

// etcd admits client-go, without which etcd's calls are refused.
func (l *lab) etcd() (servers []etcdpb.KVClient) {
	l.insist(admitClientGo)
	for _, m := range l.members {
		servers = append(servers, etcdpb.NewKVClient(l.dial(m.addr(), "admin")))
	}
	return servers
}

// saveState uses a few etcd keys as registers, each time at any member.
func saveState(l *lab) {
	servers := l.etcd()
	for i := range 3 {
		key := fmt.Sprint("/check/", i)
		l.every(60*time.Millisecond, func() { l.saveKey(anyOf(servers...), key) })
		l.every(30*time.Millisecond, func() { l.loadKey(anyOf(servers...), key) })
	}
}

func (l *lab) saveKey(server etcdpb.KVClient, key string) {
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	o := op{Kind: kindSave, Key: key, Value: l.nonces.Add(1)}
	l.write(o, func() error {
		_, err := server.Put(ctx, &etcdpb.PutRequest{Key: []byte(key), Value: digits(o.Value)})
		return err
	})
}

func (l *lab) loadKey(server etcdpb.KVClient, key string) {
	ctx, cancel := context.WithTimeout(l.load, requestTimeout)
	defer cancel()
	o := op{Kind: kindLoad, Key: key, Sent: l.now()}
	answer, err := server.Range(ctx, &etcdpb.RangeRequest{Key: []byte(key)})
	for _, pair := range answer.GetKvs() {
		o.Value = number(pair.Value)
	}
	o.OK = err == nil
	l.add(o)
}

// useBinaryNames gives etcd keys and services names that differ only in bytes that are not UTF-8. A
// name may be refused, but one that was acknowledged must be kept, through a restart too.
func useBinaryNames(l *lab) {
	names := []string{"backup-\xf1", "backup-\xf2", "backup-\ufffd"}
	keys := l.etcd()
	servers, header := l.coordinator()
	heldAt := uint64(0)
	for i, name := range names {
		l.saveKey(keys[0], name)
		request := &pdpb.UpdateServiceGCSafePointRequest{
			Header: header, ServiceId: []byte(name), SafePoint: uint64(100 * (i + 1)), TTL: 3600,
		}
		answer, err := servers[0].UpdateServiceGCSafePoint(l.load, request)
		if err == nil && answer.Header.GetError() == nil && heldAt == 0 {
			heldAt = request.SafePoint
		}
	}
	for range 2 {
		for _, name := range names {
			for _, server := range keys {
				l.loadKey(server, name)
			}
		}
		l.retry("moving the safe point", func() error {
			sent := l.now()
			answer, err := servers[0].UpdateGCSafePoint(l.load,
				&pdpb.UpdateGCSafePointRequest{Header: header, SafePoint: 1000})
			if err == nil && heldAt != 0 {
				l.compare(kindKept, sent, "whether a service holds the safe point back",
					answer.NewSafePoint <= heldAt, true)
			}
			return err
		})
		each(l.members, (*machine).powerOff)
		each(l.members, (*machine).start)
		l.settle()
	}
}

// policy returns all that an operator can set, as the commands print it.
func (l *lab) policy() (text string) {
	l.await("reading the policy", func() string {
		var settings []struct{ Name, Value string }
		var rules, revoked any
		var nodes []nodeInfo
		var o overview
		isRead := l.query(&settings, "settings") && l.query(&rules, "rule list") &&
			l.query(&nodes, "node list") && l.query(&o, "status") &&
			(!l.tls || l.query(&revoked, "cert revoked"))
		if !isRead || o.Leader == "" || o.Census.Ranges == 0 || len(nodes) == 0 {
			return "a command failed"
		}
		text = fmt.Sprintln("paused:", o.Census.Paused, rules, revoked, len(o.Members))
		for _, n := range nodes {
			text += fmt.Sprintln(n.ID, n.Intent, n.Maintenance)
		}
		text += fmt.Sprint(settings)
		return ""
	})
	return text
}

// changeAndFail lets the members fail the moment that a change has been confirmed.
func changeAndFail(l *lab) {
	node := l.nodeID(l.shuffled(l.stores)[0])
	thief := fmt.Sprint("thief", l.round)
	for _, c := range []struct{ line, sign, undo string }{
		{fmt.Sprint("maintenance start --for 30m ", node), fmt.Sprint(node, " serving 2"),
			fmt.Sprint("maintenance end ", node)},
		{"pause", "paused: true", ""},
		{fmt.Sprint("drain --yes --no-wait ", node), fmt.Sprint(node, " draining"),
			fmt.Sprint("drain --cancel ", node)},
		{"settings set repair_wait=77m", "1h17m", "settings set repair_wait=1h"},
		{"rule set saved --replicas 3 --start k1 --end k2 --yes", "name:saved",
			"rule remove saved --yes"},
		{"cert revoke --yes --role gateway --name " + thief, thief, ""},
	} {
		l.insist("%s", c.line)
		l.failMembers()
		sent := l.now()
		policy := l.policy()
		l.note("the policy is %q", policy)
		l.compare(kindKept, sent, "whether "+c.line+" outlasts a fault",
			strings.Contains(policy, c.sign), true)
		if c.undo != "" {
			l.insist("%s", c.undo)
		}
		l.await("the members", l.membersLack)
	}
	l.insist("resume")
	l.settle()
}

// failMembers cuts the power of all members. One may come back empty, or last of all.
func (l *lab) failMembers() {
	members := l.shuffled(l.members)
	each(members, (*machine).powerOff)
	if l.rand.IntN(2) == 0 {
		members[0].wipe()
	}
	each(members[1:], (*machine).start)
	time.Sleep(l.between(0, second))
	members[0].start()
}
