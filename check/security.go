package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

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

// tryEveryRole makes one call for each right in the table of docs/operating.md, with each role.
func tryEveryRole(l *lab) {
	_, header := l.coordinator()
	leader := l.leaderFirst()[0].addr()
	node, route := l.lastRange()
	calls := []struct {
		addr, method string
		request      message
		roles        string
	}{
		{leader, "/pdpb.PD/GetRegion", &pdpb.GetRegionRequest{Header: header},
			"gateway relay store admin"},
		{leader, "/pdpb.PD/AllocID", &pdpb.AllocIDRequest{Header: header}, "store admin"},
		{leader, "/pdpb.PD/UpdateGCSafePoint",
			&pdpb.UpdateGCSafePointRequest{Header: header, SafePoint: 1}, "admin"},
		{leader, "/pdpb.PD/SplitRegions", &pdpb.SplitRegionsRequest{Header: header}, "admin"},
		{leader, "/pdpb.PD/ScatterRegion", &pdpb.ScatterRegionRequest{Header: header}, "admin"},
		{node, "/tikvpb.Tikv/RawGet", &kvrpcpb.RawGetRequest{Context: route, Key: []byte("z")},
			"gateway admin"},
		{node, "/tikvpb.Tikv/RawPut",
			&kvrpcpb.RawPutRequest{Context: route, Key: []byte("z"), Value: []byte("1")},
			"gateway admin"},
	}
	for _, role := range []string{"gateway", "relay", "store", "admin"} {
		holder := "some-" + role
		l.issue(role, holder, clientsIP)
		l.fault("try every call as a %s", role)
		for _, c := range calls {
			request, err := c.request.Marshal()
			must(err)
			conn := l.dial(c.addr, holder)
			sent := l.now()
			err = l.sendEncoded(conn, c.method, request)
			isDenied := status.Code(err) == codes.PermissionDenied
			l.compare(kindRight, sent, fmt.Sprintf("whether a %s is denied %s", role, c.method),
				isDenied, !strings.Contains(c.roles, role))
			conn.Close()
		}
		sent := l.now()
		isDone := l.operate(20*second, "settings set rack_wait=2h --certs %s", l.certs(holder))
		l.compare(kindRight, sent, "whether a "+role+" may change a setting",
			isDone, role == "admin")
	}
	for _, c := range calls {
		request, err := c.request.Marshal()
		must(err)
		plain := grpc.WithTransportCredentials(insecure.NewCredentials())
		conn, err := grpc.NewClient(c.addr, plain)
		must(err)
		sent := l.now()
		l.compare(kindRight, sent, "whether "+c.method+" is answered without a certificate",
			l.sendEncoded(conn, c.method, request) == nil, false)
		conn.Close()
	}
}
