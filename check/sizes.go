package main

import (
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/txn"
)

// The scenarios in this file give storage nodes as many replicas, or ranges as many bytes, as they
// have in production. Their keys begin with z.

// replicasPerNode is that of 640,000 ranges with three replicas on 320 nodes.
const replicasPerNode = 6000

// awaitCensus waits for as long as what is left keeps falling.
func (l *lab) awaitCensus(what string, left func(overview) int) {
	for least := 1 << 30; least > 0; {
		l.await(what, func() string {
			var o overview
			if !l.query(&o, "status") || o.Census.Ranges == 0 || left(o) >= least {
				return fmt.Sprintf("%d are left: %s", least, o.Summary)
			}
			least = left(o)
			return ""
		})
	}
	l.note("done with %s", what)
}

// insertEverywhere writes a new key to each of the many ranges. All are read back at the end.
func (l *lab) insertEverywhere(c *txn.DB) {
	var keys [][]byte
	for i := range replicasPerNode {
		keys = append(keys, fmt.Appendf(nil, "z%04d/%d", i, l.nonces.Add(1)))
	}
	for batch := range slices.Chunk(keys, 200) {
		sent := l.now()
		l.retry("writing to many ranges", func() error {
			return c.Update(l.load, func(t *txn.Txn) error {
				for _, key := range batch {
					t.Put(key, []byte("1"))
				}
				return nil
			})
		})
		for _, key := range batch {
			l.add(op{Kind: kindInsert, Via: "batch", Key: string(key), Sent: sent, OK: true})
		}
	}
	l.note("every range has taken a write")
}

// crowdNodes puts 6,000 replicas on each node. One node is killed, all lose their power, and one
// loses its disk. Every range must take writes after each fault.
func crowdNodes(l *lab) {
	stock := l.newStockClient()
	var bounds [][]byte
	for i := range replicasPerNode {
		bounds = append(bounds, position(fmt.Sprintf("z%04d", i)))
	}
	for batch := range slices.Chunk(bounds, 100) {
		l.retry("splitting", func() error {
			answer, err := stock.SplitRegions(l.load, batch)
			if err == nil && answer.FinishedPercentage < 100 {
				return fmt.Errorf("only %d%% are done", answer.FinishedPercentage)
			}
			return err
		})
	}
	l.awaitCensus("splitting", func(o overview) int { return replicasPerNode - o.Census.Ranges })
	c := l.newDB()
	l.insertEverywhere(c)

	stores := l.shuffled(l.stores)
	stores[0].kill()
	l.insertEverywhere(c)
	stores[0].start()
	l.settleStores()

	each(l.machines, (*machine).powerOff)
	each(l.machines, (*machine).start)
	l.settleStores()
	l.insertEverywhere(c)

	stores[1].wipe()
	stores[1].start()
	l.insertEverywhere(c)
	l.hold(15*second, "6,000 replicas are lost", mustServe)
	l.awaitCensus("repairing", func(o overview) int { return o.Census.Short })
	l.settle()
	stores[2].powerOff()
	l.insertEverywhere(c)
}

// repairFullRange fills a range nearly to split_bytes, and loses one of its nodes for good. Only
// one byte in padding is random. If rate is set, no storage node can send faster. The repair gets
// several times what one copy needs, and a second node is then lost.
func repairFullRange(megabytes, padding int, rate string) func(*lab) {
	const (
		repairWithin = 5 * time.Minute
		prefix       = "z-ballast/"
	)
	return func(l *lab) {
		l.insist("range split --key z")
		c := l.newDB()
		value := make([]byte, 1_000_000)
		for i := range megabytes {
			rand.Read(value[:len(value)/padding])
			o := op{Kind: kindInsert, Via: "ballast", Key: fmt.Sprint(prefix, i), Sent: l.now()}
			l.retry("filling a range", func() error { return c.Put(l.load, []byte(o.Key), value) })
			o.OK = i%20 == 0 // Reading all of them back at once would exceed a message's size.
			l.add(o)
		}
		l.hold(15*second, "the range reports its size")
		l.settle()
		limit := func(change string) {
			for _, m := range l.stores {
				shell("nsenter --net=/run/netns/%s tc qdisc replace dev eth0 root %s", m, change)
			}
		}
		if rate != "" {
			l.fault("limit what storage nodes send to %s", rate)
			limit("tbf rate " + rate + " burst 32kb latency 20ms")
		}
		_, nodes := l.rangeAt(position(prefix))
		first := l.storeOf(nodes[0])
		next := l.storeOf(nodes[1])
		l.operate(15*second, "range list")
		first.powerOff()
		l.hold(20*second, "a full range has lost a node", mustServe)
		for end := l.now() + repairWithin - stuckAfter; l.now() < end && l.rangesLack() != ""; {
			time.Sleep(2 * second)
		}
		limit("pfifo")
		if lack := l.rangesLack(); rate != "" && lack != "" {
			l.observe("live/stuck", "no repair over slow links in time: %s", lack)
		}
		l.settle()
		next.powerOff()
		l.hold(10*second, "a second node is lost, after the repair", mustServe)
	}
}
