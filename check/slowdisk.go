package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"time"
)

// slowDown freezes a machine's own file system again and again, so that a synced write takes some
// tenths of a second.
func (l *lab) slowDown(m *machine) (stop func()) {
	l.fault("the disk of %s is slow", m)
	mount := m.fileSystem()
	ctx, cancel := context.WithCancel(l.load)
	thawed := make(chan struct{})
	go func() {
		defer close(thawed)
		for ctx.Err() == nil {
			_ = exec.Command("fsfreeze", "--freeze", mount).Run()
			time.Sleep(second / 2)
			_ = exec.Command("fsfreeze", "--unfreeze", mount).Run()
		}
	}()
	return func() {
		cancel()
		<-thawed
	}
}

// holdRepairBesideSlowDisk is holdRepairBack while another node's disk is slow.
func holdRepairBesideSlowDisk(l *lab) {
	m := l.busiestStore()
	node := l.nodeID(m)
	slow := l.shuffled(without(l.stores, m))[0]
	l.giveFileSystem(slow)
	l.insist("maintenance start --for 30m %d", node)
	l.awaitLastMove()
	before := len(l.declaredSizes(m))
	sent := l.now()
	m.kill()
	l.hold(2*l.repairWait, "a node is dead in maintenance", mustServe)
	l.compare(kindPlaced, sent, "the replicas of a dead node in maintenance",
		len(l.declaredSizes(m)), before)
	defer l.slowDown(slow)()
	l.await("a node that is listed as slow, as a control", func() string {
		var nodes []nodeInfo
		l.query(&nodes, "node list")
		if !slices.ContainsFunc(nodes, func(n nodeInfo) bool { return n.State == "slow" }) {
			return fmt.Sprintf("the nodes are %+v", nodes)
		}
		return ""
	})
	l.hold(4*l.repairWait, "another node is slow")
	l.operate(10*second, "moves")
	l.compare(kindPlaced, sent, "the replicas of a dead node in maintenance, beside a slow one",
		len(l.declaredSizes(m)), before)
	m.start()
}
