package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/keycodec"
	"github.com/ledgerline/meridian/client/txn"
)

// The keys have the prefixes k0 to k7. Each prefix has a register, an account and inserted keys.
const (
	registers = 8
	tellers   = 2
)

func registerKey(i int) string { return fmt.Sprintf("k%d/register", i) }

func accountKey(i int) []byte { return fmt.Appendf(nil, "k%d/account", i) }

func tellerKey(i int) []byte { return fmt.Appendf(nil, "k%d/teller", 3*i) }

func (l *lab) newKey(prefix int) string {
	return fmt.Sprintf("k%d/insert/%09d", prefix, l.nonces.Add(1))
}

// directClient sends each transaction to one replica, so the record shows who has answered it.
type directClient struct {
	lab     *lab
	oracle  *client.Client
	reserve reserve
	writing sync.Map // It has the start timestamps of the writes that are under way.
	// writes is held for reading by each write to a register. While a scenario holds it for
	// writing, the registers are only read.
	writes sync.RWMutex
	// While isRefreshing is set, routes are looked up even if their leader still serves.
	isRefreshing atomic.Bool

	mu      sync.Mutex
	nodes   map[string]*grpc.ClientConn
	targets []target // These are the latest replicas that have served a request.
}

func (l *lab) useRegisters() {
	d := &directClient{lab: l, nodes: map[string]*grpc.ClientConn{}}
	l.direct = d
	router, err := client.NewRouter(l.seeds(), l.options("gateway")...)
	must(err)
	d.oracle, err = client.Dial(l.load, l.seeds(), l.options("gateway")...)
	must(err)
	l.every(second/4, func() { d.refill(&d.reserve, reserveSize) })
	for prefix := range registers {
		d.follow(router, prefix)
	}
	// Former leaders get requests too, with their old routes. These wait long enough to be in the
	// socket of a hung node when it wakes.
	slots := make(chan struct{}, 400)
	l.every(15*time.Millisecond, func() {
		d.mu.Lock()
		targets := d.targets
		d.mu.Unlock()
		if len(targets) == 0 {
			return
		}
		slots <- struct{}{}
		go func() {
			kinds := []kind{kindRead, kindInsert}
			d.send(targets[rand.N(len(targets))], kinds[rand.N(2)], 8*time.Second)
			<-slots
		}()
	})
}

// follow reads and writes one register. It keeps its last route while the members give none.
func (d *directClient) follow(router *client.Router, prefix int) {
	var latest atomic.Pointer[client.Route]
	var isStale atomic.Bool
	isStale.Store(true)
	d.lab.every(20*time.Millisecond, func() {
		if !isStale.Load() && !d.isRefreshing.Load() {
			return
		}
		ctx, cancel := context.WithTimeout(d.lab.load, requestTimeout)
		defer cancel()
		route, err := router.Locate(ctx, position(registerKey(prefix)))
		if err == nil {
			latest.Store(route)
			router.Forget(route)
		}
	})
	replica := 0
	d.lab.every(40*time.Millisecond, func() {
		route := latest.Load()
		if route == nil || len(route.Replicas) == 0 {
			return
		}
		t := target{prefix, route.Replicas[replica%len(route.Replicas)],
			route.Range, route.Epoch.Version, route.Epoch.ConfVer}
		isServed := d.writeUnlessHeld(t) && d.send(t, kindRead, time.Second)
		isStale.Store(!isServed)
		if !isServed {
			replica++
		}
	})
}

// writeUnlessHeld returns false only if a write was sent and failed.
func (d *directClient) writeUnlessHeld(t target) bool {
	if !d.writes.TryRLock() {
		return true
	}
	defer d.writes.RUnlock()
	return d.send(t, kindWrite, time.Second)
}

// withoutWrites runs do while no write to a register is under way.
func (d *directClient) withoutWrites(do func()) {
	d.writes.Lock()
	defer d.writes.Unlock()
	do()
}

// awaitReads waits until so many registers have answered a read that was sent after the call.
func (l *lab) awaitReads(count int) {
	since := l.now()
	l.await("reading the registers", func() string {
		r := l.snapshot()
		isEarlier := func(o op) bool { return o.Sent < since }
		read := byKey(slices.DeleteFunc(r.answered(kindRead), isEarlier))
		if len(read) < count {
			return fmt.Sprintf("only %d were read", len(read))
		}
		return ""
	})
}

func (d *directClient) conn(addr string) *grpc.ClientConn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.nodes[addr] == nil {
		d.nodes[addr] = d.lab.dial(addr, "gateway")
	}
	return d.nodes[addr]
}

func (d *directClient) node(addr string) tikvpb.TikvClient {
	return tikvpb.NewTikvClient(d.conn(addr))
}

func (d *directClient) send(t target, k kind, limit time.Duration) bool {
	return d.sendFrom(&d.reserve, t, k, limit)
}

func (d *directClient) sendFrom(r *reserve, t target, k kind, limit time.Duration) bool {
	l := d.lab
	ctx, cancel := context.WithTimeout(l.load, limit)
	defer cancel()
	o := op{Kind: k, Via: t.replica.Addr, Key: registerKey(t.prefix), Sent: l.now()}
	if k == kindInsert {
		o.Key = l.newKey(t.prefix)
	}
	key := d.keyAt(t, o.Key, limit)
	key.reserve = r
	if k == kindRead {
		value, err := key.get(ctx)
		o.Value = number(value)
		o.OK = err == nil
		l.add(o)
	} else {
		o.Value = l.nonces.Add(1)
		l.write(o, func() error {
			err := key.put(ctx, digits(o.Value))
			o.OK = err == nil
			return err
		})
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	if o.OK && !slices.Contains(d.targets, t) {
		d.targets = append(d.targets[max(0, len(d.targets)-3*registers):], t)
	}
	return o.OK
}

func digits(n uint64) []byte { return strconv.AppendUint(nil, n, 10) }

// number reads an absent value as 0.
func number(value []byte) uint64 {
	n, _ := strconv.ParseUint(string(value), 10, 64)
	return n
}

func (l *lab) newDB(options ...txn.Option) *txn.DB { return l.newDBAs("gateway", options...) }

func (l *lab) newDBAs(holder string, options ...txn.Option) (db *txn.DB) {
	if l.tls {
		certs, err := client.LoadCertificates(l.certs(holder))
		must(err)
		options = append(options, txn.WithCertificates(certs))
	}
	l.retry("opening a client", func() (err error) {
		db, err = txn.Open(l.load, l.seeds(), options...)
		return err
	})
	return db
}

func (l *lab) insertKeys() {
	c := l.newDB()
	for prefix := range registers {
		l.every(100*time.Millisecond, func() { l.insertWith(c, "txn", prefix) })
	}
}

func (l *lab) insertWith(c *txn.DB, via string, prefix int) {
	o := op{Kind: kindInsert, Via: via, Key: l.newKey(prefix)}
	l.write(o, func() error { return c.Put(l.load, []byte(o.Key), []byte("1")) })
}

// readBack looks for every acknowledged insert, with a new client.
func (l *lab) readBack() {
	if !l.hasData() {
		return
	}
	c := l.newDB()
	r := l.snapshot()
	for inserts := range slices.Chunk(r.answered(kindInsert), 2000) {
		var keys [][]byte
		for _, o := range inserts {
			keys = append(keys, []byte(o.Key))
		}
		l.await("reading back", func() string {
			sent := l.now()
			values, err := l.getBatch(c, keys)
			if err != nil {
				return err.Error()
			}
			for _, insert := range inserts {
				o := op{Kind: kindReadBack, Key: insert.Key, Sent: sent, OK: true}
				o.Value = uint64(min(len(values[o.Key]), 1))
				l.add(o)
			}
			return ""
		})
	}
}

// getBatch reads keys in a new snapshot.
func (l *lab) getBatch(c *txn.DB, keys [][]byte) (map[string][]byte, error) {
	t, err := c.Begin(l.load)
	if err != nil {
		return nil, err
	}
	return t.BatchGet(l.load, keys)
}

// commit sets keys in one transaction. Its arguments are a key, its value, the next key, and so on.
func (l *lab) commit(c *txn.DB, pairs ...string) error { return commitIn(l.load, c, pairs...) }

func commitIn(ctx context.Context, c *txn.DB, pairs ...string) error {
	t, err := c.Begin(ctx)
	if err != nil {
		return err
	}
	for pair := range slices.Chunk(pairs, 2) {
		t.Put([]byte(pair[0]), []byte(pair[1]))
	}
	return t.Commit(ctx)
}

func (l *lab) runBank() {
	c := l.newDB()
	var accounts []string
	for i := range registers {
		accounts = append(accounts, string(accountKey(i)), fmt.Sprint(bankTotal/registers))
	}
	l.retry("opening the accounts", func() error { return l.commit(c, accounts...) })
	for teller := range tellers {
		l.every(80*time.Millisecond, func() { l.transfer(c, tellerKey(teller)) })
	}
	l.every(200*time.Millisecond, func() { l.audit(c) })
}

// begin starts a transaction, and reads all accounts and counters in it.
func (l *lab) begin(c *txn.DB) (*txn.Txn, map[string]uint64) {
	sent := l.now()
	t, err := c.Begin(l.load)
	if err != nil {
		return nil, nil
	}
	l.add(op{Kind: kindTimestamp, Via: "bank", Value: uint64(t.StartTS()), Sent: sent, OK: true})
	var keys [][]byte
	for i := range registers {
		keys = append(keys, accountKey(i))
	}
	for i := range tellers {
		keys = append(keys, tellerKey(i))
	}
	entries, err := t.BatchGet(l.load, keys)
	if err != nil {
		return nil, nil
	}
	values := map[string]uint64{}
	for key, entry := range entries {
		values[key] = number(entry)
	}
	return t, values
}

func (l *lab) transfer(c *txn.DB, teller []byte) {
	o := op{Kind: kindTransfer, Key: string(teller), Sent: l.now()}
	t, values := l.begin(c)
	if t == nil {
		return
	}
	order := rand.Perm(registers)
	from := accountKey(order[0])
	to := accountKey(order[1])
	amount := rand.N(values[string(from)] + 1)
	o.Value = values[o.Key] + 1
	t.Put(from, digits(values[string(from)]-amount))
	t.Put(to, digits(values[string(to)]+amount))
	t.Put(teller, digits(o.Value))
	err := t.Commit(l.load)
	o.OK = err == nil
	l.add(o)
}

func (l *lab) audit(c *txn.DB) {
	sent := l.now()
	t, values := l.begin(c)
	if t == nil {
		return
	}
	total := uint64(0)
	for i := range registers {
		total += values[string(accountKey(i))]
	}
	l.add(op{Kind: kindAudit, Value: total, Sent: sent, OK: true})
	for i := range tellers {
		key := string(tellerKey(i))
		l.add(op{Kind: kindCounter, Key: key, Value: values[key], Sent: sent, OK: true})
	}
}

// awaitEveryClient checks that the clients which lived through all faults are served again.
func (l *lab) awaitEveryClient() {
	since := l.now()
	l.await("serving every client again", func() string {
		served := map[string]bool{}
		for _, o := range l.snapshot().Ops {
			if o.OK && o.Sent >= since {
				served[o.Via] = true
				served[string(o.Kind)] = true
			}
		}
		needed := []string{"gateway", "tcp", "stock", "batches", "client@relay", "grpc@relay",
			string(kindID)}
		if l.hasData() {
			needed = append(needed, "router", "txn",
				string(kindRoute), string(kindTransfer), string(kindAudit))
		}
		needed = slices.DeleteFunc(needed, func(name string) bool { return served[name] })
		if len(needed) > 0 {
			return fmt.Sprint("nothing succeeds for ", needed)
		}
		return ""
	})
}

// position returns a key in the form that the bounds of ranges have.
func position(key string) []byte { return keycodec.Encode([]byte(key)) }
