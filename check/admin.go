package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// The scenarios in this file hold the HTTP API, the writes of pd-ctl and changes of members to what
// the documents say is refused. They all use TLS.

const (
	// clientsLearnWithin is how long a member must have been one before a live one is removed.
	clientsLearnWithin = 35 * second
	// electionHold is how long a read, or a request for an ID, waits for a leader.
	electionHold = 2 * second
)

// httpAnswer has the status 0 if there was no answer.
type httpAnswer struct {
	status      int
	Error, Code string
}

func (l *lab) webClient(holder string) *http.Client {
	transport := &http.Transport{TLSClientConfig: l.tlsConfig(holder)}
	return &http.Client{Transport: transport, Timeout: 10 * second}
}

// call sends one request, such as "POST /api/pause {}".
func call(web *http.Client, m *machine, line string) (answer httpAnswer) {
	method, rest, _ := strings.Cut(line, " ")
	path, body, _ := strings.Cut(rest, " ")
	request, err := http.NewRequest(method, "https://"+m.addr()+path, strings.NewReader(body))
	must(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := web.Do(request)
	if err != nil {
		return httpAnswer{Error: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_ = json.Unmarshal(text, &answer)
	answer.status = response.StatusCode
	return answer
}

func (a httpAnswer) isRefusal() bool { return a.status/100 == 4 }

// sendPD makes a write of pd-ctl at any member. It repeats one that met a change of leader.
func (l *lab) sendPD(web *http.Client, write string) (answer httpAnswer) {
	line := strings.Replace(write, " ", " /pd/api/v1/", 1)
	l.await(write, func() string {
		answer = call(web, l.shuffled(l.members)[0], line)
		l.fault("%s: status %d: %.200s", line, answer.status, answer.Error)
		if answer.status != http.StatusOK && !answer.isRefusal() {
			return answer.Error
		}
		return ""
	})
	return answer
}

// writeAsPDCtl needs three storage nodes, so that no range moves by itself.
func writeAsPDCtl(l *lab) {
	node := l.nodeID(l.stores[0])
	other := l.nodeID(l.stores[1])
	var ranges []rangeInfo
	l.query(&ranges, "range list")
	evict := `POST schedulers {"name": "evict-leader-scheduler", "store_id": %d}`
	served := []struct{ write, sign string }{
		{fmt.Sprintf(evict, node), fmt.Sprint(node, " serving 2")},
		{`POST config {"max-store-down-time": "77m"}`, "1h17m"},
		{`POST config {"halt-scheduling": "true"}`, "paused: true"},
		{`POST schedulers/planner {"delay": 0}`, "paused: false"},
	}
	refused := []string{
		// The commands that these stand for refuse them.
		fmt.Sprint("DELETE store/", other),
		fmt.Sprint("DELETE store/", other, "?force=true"),
		fmt.Sprint("POST store/", other, "/state?state=Tombstone"),
		"DELETE members/name/nobody",
		"POST leader/transfer/nobody",
		fmt.Sprintf(`POST operators {"name": "transfer-peer", "region_id": %d, `+
			`"from_store_id": %d, "to_store_id": %d}`, ranges[0].ID, node, other),
		fmt.Sprintf(`POST operators {"name": "merge-region", "source_region_id": %d, `+
			`"target_region_id": %d}`, ranges[0].ID, ranges[2].ID),
		`POST config {"max-replicas": 5}`,
		`POST config {"max-store-down-time": "9m", "no-such-option": 1}`,
		// These would lower the number of replicas.
		`POST config {"max-replicas": 1}`,
		`POST config {"max-replicas": "2"}`,
		`POST config {"max-replicas": 4294967297}`,
		`POST config {"max-replicas": -1}`,
		`POST config {"max-replicas": 3, "replication.max-replicas": 1}`,
		`POST config/replicate {"max-replicas": 1}`,
		`POST config/rule {"group_id": "pd", "id": "default", "role": "voter", "count": 1}`,
		fmt.Sprintf(`POST operators {"name": "remove-peer", "region_id": %d, "store_id": %d}`,
			ranges[0].ID, node),
		// These stand for no command.
		fmt.Sprintf(`POST admin/unsafe/remove-failed-stores {"stores": [%d, %d]}`, node, other),
		`POST admin/reset-ts {"tso": "1", "force-use-larger": true}`,
		`POST admin/base-alloc-id {"id": "1"}`,
		`POST schedulers/all {"delay": 600}`,
		"DELETE admin/cache/regions",
	}
	cluster := func() string { return l.policy() + l.layout() }

	before := cluster()
	sent := l.now()
	for _, role := range []string{"gateway", "relay", "store"} {
		l.issue(role, "some-"+role, clientsIP)
		web := l.webClient("some-" + role)
		writes := []string{"POST leader/resign", "DELETE members/name/m0", refused[0], refused[5]}
		for _, s := range served {
			writes = append(writes, s.write)
		}
		for _, write := range writes {
			l.compare(kindRight, sent, "the status of "+write+" for a "+role,
				l.sendPD(web, write).status, http.StatusForbidden)
		}
	}
	l.compare(kindRefusal, sent, "the cluster after writes without the right", cluster(), before)

	admin := l.webClient("admin")
	for _, s := range served {
		sent := l.now()
		lines := l.auditLines()
		l.sendPD(admin, s.write)
		l.compare(kindRight, sent, "whether "+s.write+" is done, and audited",
			[]bool{strings.Contains(l.policy(), s.sign), l.auditLines() > lines}, "[true true]")
	}
	l.compare(kindRefusal, l.now(), "whether a second node's maintenance is refused",
		l.sendPD(admin, fmt.Sprintf(evict, other)).isRefusal(), true)
	l.sendPD(admin, "DELETE schedulers/evict-leader-scheduler")
	before = cluster()
	for _, write := range refused {
		sent := l.now()
		l.compare(kindRefusal, sent, "whether "+write+" is refused",
			l.sendPD(admin, write).isRefusal(), true)
	}
	time.Sleep(2 * second) // A move that was accepted after all would now show.
	l.compare(kindRefusal, sent, "the cluster after writes that were refused", cluster(), before)
	l.settle()
}

// expectRefusal runs a command that must be refused for a reason that has these words in it.
func (l *lab) expectRefusal(when, line, words string) {
	l.await("an answer to "+line, func() string {
		sent := l.now()
		_, stderr, code := l.command(20*second, line)
		l.fault("meridian %s: exit %d: %.300q", line, code, stderr)
		if code != 0 && !strings.Contains(stderr, words) {
			return "it fails for another reason: " + stderr
		}
		l.compare(kindRefusal, sent, "whether "+line+" is refused "+when, code != 0, true)
		return ""
	})
}

// finalizeBesideAbsentMember leaves a member that lacks the level to upgradeAndRollBack.
func finalizeBesideAbsentMember(l *lab) {
	const line = "upgrade finalize --yes --addr "
	for _, fail := range []func(*machine){
		(*machine).kill, (*machine).pause, func(m *machine) { l.isolate(m) },
	} {
		members := l.shuffled(l.members)
		fail(members[0])
		l.hold(2*second, "a member is away")
		l.expectRefusal("beside an absent member", line+members[1].addr(),
			"hear "+members[0].name)
		members[0].resume()
		members[0].start()
		l.heal()
		l.await("the members", l.membersLack)
		l.insist("%s", line+members[1].addr())
	}
}

// swapMemberInHaste adds a member, and at once removes a live one, while the leadership moves. It
// then gives the removed one's name to another address.
func swapMemberInHaste(l *lab) {
	old := l.leaderFirst()[1]
	old.excuse()
	m := l.newMember(l.members)
	added := l.now()
	l.operate(2*second, "member add %s=%s", m.name, m.addr())
	l.expectRefusal("beside a learner that is down", "upgrade finalize --yes", "hear "+m.name)
	m.start()
	l.insist("member add %s=%s", m.name, m.addr())
	l.setMembers(append(l.shuffled(l.members), m))
	l.await("the members", l.membersLack)
	l.insist("member handover %s", m.name)
	isRemoved := l.sendPD(l.webClient("admin"), "DELETE members/name/"+old.name).status == 200
	if !isRemoved {
		l.insist("member remove --yes %s", old.name)
	}
	l.compare(kindRefusal, added, "whether a live member outlasts a new one's first 35 s",
		l.now()-added >= clientsLearnWithin, true)
	old.kill()
	l.setMembers(without(l.members, old))
	m.flags = nil
	l.settle()

	elsewhere := fmt.Sprintf("=%s200:2379", subnet)
	backup := l.newPath(l.dir, "backup")
	l.insist("backup %s", backup)
	for _, c := range []struct {
		after string
		fault func()
	}{
		{"a removal", func() {}},
		{"a power cut", l.failMembers},
		{"a restore", func() { l.restoreFrom(backup) }},
	} {
		c.fault()
		l.await("the members", l.membersLack)
		l.expectRefusal("after "+c.after, "member add "+m.name+elsewhere, "repeats a name")
		l.expectRefusal("after "+c.after, "member add "+old.name+elsewhere, "another name")
	}
}

// electionCaller asks for reads, IDs and changes while the leader fails. Each change revokes a name
// of its own, which nothing can undo, so the list at the end shows whether it was ever done.
type electionCaller struct {
	lab    *lab
	header *pdpb.RequestHeader
	admin  *http.Client
	// answers has the httpAnswer for each name.
	answers        sync.Map
	done, notBegun atomic.Int64
}

func (c *electionCaller) change(at *machine) {
	name := fmt.Sprintf("action-%d-x", c.lab.nonces.Add(1))
	answer := call(c.admin, at,
		fmt.Sprintf(`POST /api/revoke {"role": "gateway", "name": %q}`, name))
	c.answers.Store(name, answer)
	if answer.Code == "not-begun" {
		c.notBegun.Add(1)
	} else if answer.status == http.StatusOK {
		c.done.Add(1)
	}
}

// callThrough makes the calls that must be held only at frontends that do not fail.
func (c *electionCaller) callThrough(fail, mend func(leader *machine)) {
	l := c.lab
	members := l.leaderFirst()
	ctx, stop := context.WithCancel(l.load)
	var callers sync.WaitGroup
	repeat := func(pause time.Duration, do func()) {
		callers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				callers.Go(do)
			}
		})
	}
	for _, m := range append(members[1:], l.relay) {
		conn := l.dial(m.addr(), "admin")
		defer conn.Close()
		repeat(30*time.Millisecond, func() { l.makeHeldCall(m, conn, c.header) })
	}
	repeat(30*time.Millisecond, func() { c.change(anyOf(members...)) })
	time.Sleep(second / 2)
	callers.Go(func() { // Only a change that is on its way to the leader can be not begun.
		for range 60 {
			callers.Go(func() { c.change(anyOf(members[1:]...)) })
			time.Sleep(2 * time.Millisecond)
		}
	})
	time.Sleep(60 * time.Millisecond) // The fault comes amid those changes.
	fail(members[0])
	time.Sleep(3 * second / 2)
	stop()
	mend(members[0])
	callers.Wait()
	l.settle()
}

func callThroughElections(l *lab) {
	l.insist(admitClientGo) // Two of the calls that are held need that.
	_, header := l.coordinator()
	c := &electionCaller{lab: l, header: header, admin: l.webClient("admin")}
	heal := func(*machine) { l.heal() }
	c.callThrough((*machine).kill, (*machine).start)
	c.callThrough((*machine).stop, (*machine).start)
	c.callThrough((*machine).pause, (*machine).resume)
	c.callThrough(func(m *machine) { l.isolate(m) }, heal)
	c.callThrough((*machine).refuseMembers, heal)
	l.await("both kinds of answer", func() string {
		c.callThrough(func(m *machine) {
			l.fault("hand over: %+v", call(c.admin, m, "POST /api/handover {}"))
		}, func(*machine) {})
		l.note("%d changes were done, and %d not begun", c.done.Load(), c.notBegun.Load())
		if c.done.Load() == 0 || c.notBegun.Load() == 0 {
			return "no change was done, or none was said to be not begun"
		}
		return ""
	})

	sent := l.now()
	policy := l.policy()
	for name, value := range c.answers.Range {
		answer := value.(httpAnswer)
		isDone := strings.Contains(policy, name.(string))
		question := fmt.Sprintf("whether %s was done, after the answer %+v", name, answer)
		if answer.Code == "not-begun" || answer.isRefusal() {
			l.compare(kindRefusal, sent, question, isDone, false)
		} else if answer.status == http.StatusOK {
			l.compare(kindKept, sent, question, isDone, true)
		}
	}
}

// refuseMembers resets the other members' connections to a machine, also those that are open.
func (m *machine) refuseMembers() {
	m.lab.fault("%s refuses connections", m)
	m.lab.filtered[m] = true
	shell(`nsenter --net=/run/netns/%s nft 'add table ip faults
		add chain ip faults in { type filter hook input priority 0; }
		add rule ip faults in %s tcp dport 2379 reject with tcp reset'`, m, fromAny(m.lab.members))
}

// makeHeldCall makes one of the calls that must outlast an election.
func (l *lab) makeHeldCall(m *machine, conn *grpc.ClientConn, header *pdpb.RequestHeader) {
	server := pdpb.NewPDClient(conn)
	names := []string{"GetRegion", "GetAllStores", "GetGCSafePoint", "AllocID", "Range"}
	if m == l.relay {
		names = names[:2] // Under TLS, a relay serves only what a gateway may call.
	}
	ctx, cancel := context.WithTimeout(l.load, 2*electionHold)
	defer cancel()
	o := op{Kind: kindHeld, Via: m.name, Key: anyOf(names...), Sent: l.now()}
	var answer pdAnswer
	var err error
	switch o.Key {
	case "GetRegion":
		answer, err = server.GetRegion(ctx, &pdpb.GetRegionRequest{Header: header})
	case "GetAllStores":
		answer, err = server.GetAllStores(ctx, &pdpb.GetAllStoresRequest{Header: header})
	case "GetGCSafePoint":
		answer, err = server.GetGCSafePoint(ctx, &pdpb.GetGCSafePointRequest{Header: header})
	case "AllocID":
		answer, err = server.AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
	case "Range":
		_, err = etcdpb.NewKVClient(conn).Range(ctx, &etcdpb.RangeRequest{Key: []byte("/a")})
	}
	if err != nil {
		o.Saw = err.Error()
	} else if answer != nil && !isGranted(answer, nil) {
		o.Saw = answer.GetHeader().String()
	}
	o.OK = true
	l.add(o)
}

// judgeHolds refuses an error that came before the call had been held for its time.
func judgeHolds(r *record, fail failFunc) {
	for _, o := range r.answered(kindHeld) {
		if o.Saw != "" && o.Got-o.Sent < electionHold {
			fail(o.Got, "%s at %s failed after only %v: %s", o.Key, o.Via, o.Got-o.Sent, o.Saw)
		}
	}
}
