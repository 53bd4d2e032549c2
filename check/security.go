package main

import (
	"context"
	"fmt"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/ledgerline/meridian/client"
)

// The scenarios in this file misuse a certificate, as in docs/threat-model.md.

// revoke checks that a gateway's certificate allocates no ID, and gets nothing once revoked.
func revoke(l *lab) {
	name := fmt.Sprint("thief", l.round)
	l.issue("gateway", name, clientsIP)
	ctx, cancel := context.WithTimeout(l.load, time.Minute)
	defer cancel()
	server := pdpb.NewPDClient(l.dial(l.leaderFirst()[0].addr(), name))
	members, err := server.GetMembers(ctx, &pdpb.GetMembersRequest{})
	must(err)
	header := &pdpb.RequestHeader{ClusterId: members.Header.ClusterId}
	if l.askID(ctx, server, header, name) {
		l.observe("security/role", "a gateway's certificate allocated an ID")
	}
	c, err := client.Dial(ctx, append(l.seeds(), l.relay.addr()), l.options(name)...)
	must(err)
	defer c.Close()
	_, err = c.Timestamp(ctx)
	must(err)
	if !l.operate(30*second, "cert revoke --yes %s", l.certs(name)) {
		l.observe("security/revoke", "the certificate could not be revoked")
	}
	time.Sleep(5 * second)
	each(l.members, (*machine).kill)
	each(l.members, (*machine).start)
	l.settle()
	ctx, cancel = context.WithTimeout(l.load, 8*second)
	defer cancel()
	_, err = c.Timestamp(ctx)
	if err == nil {
		l.observe("security/revoke", "a revoked certificate got a timestamp")
	}
}
