package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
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
	ts := l.timestamp(l.newDB())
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
		{node, "/tikvpb.Tikv/KvGet",
			&kvrpcpb.GetRequest{Context: route, Key: []byte("z"), Version: ts}, "gateway admin"},
		{node, "/tikvpb.Tikv/KvPrewrite", prewrite(route, "z", ts), "gateway admin"},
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

// listenAs accepts TLS connections on the clients' machine, with a holder's certificate.
func (l *lab) listenAs(holder string) net.Listener {
	own, err := l.tlsConfig(holder).GetClientCertificate(nil)
	must(err)
	listener, err := tls.Listen("tcp", clientsIP+":0",
		&tls.Config{Certificates: []tls.Certificate{*own}})
	must(err)
	return listener
}

// shownSerial returns the serial of the certificate that a server shows on a new connection.
func (l *lab) shownSerial(m *machine) string {
	conn, err := tls.Dial("tcp", m.addr(), l.tlsConfig("gateway"))
	if err != nil {
		return err.Error()
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

// renewCertificates spoils the files of every running server in several ways, and then renews them.
func renewCertificates(l *lab) {
	serials := map[*machine]string{}
	for _, m := range l.machines {
		serials[m] = l.shownSerial(m)
	}
	for _, spoil := range []string{
		"truncate -s 300 tls.crt", "cp ../gateway/tls.key .", "rm tls.crt", "truncate -s 0 ca.crt",
	} {
		l.fault("%s at every server", spoil)
		for _, m := range l.machines {
			shell("cd %[1]s; cp -a . ../%[2]s.sound; %[3]s", l.certs(m.name), m.name, spoil)
			sent := l.now()
			l.compare(kindRight, sent, "the certificate of "+m.name+" after "+spoil,
				l.shownSerial(m), serials[m])
		}
		l.settle() // Each of its commands makes new connections.
		for _, m := range l.machines {
			shell("cd %s; cp ../%s.sound/* .", l.certs(m.name), m.name)
		}
	}
	for _, m := range l.machines {
		l.fault("renew the certificate of %s", m)
		l.issue(m.role, m.name, m.ip)
		renewed, err := l.tlsConfig(m.name).GetClientCertificate(nil)
		must(err)
		sent := l.now()
		l.compare(kindRight, sent, "the certificate of "+m.name+" after its renewal",
			l.shownSerial(m), renewed.Leaf.SerialNumber)
	}
	l.settle()
}

// steerStockClients asks where a stock client should go. As a control, --trust-relays must then
// send some to the relay.
func steerStockClients(l *lab) {
	isSentToRelay := func() bool {
		return slices.ContainsFunc(l.members, func(m *machine) bool {
			conn := l.dial(m.addr(), "gateway")
			defer conn.Close()
			server := pdpb.NewPDClient(conn)
			_, _ = server.GetClusterInfo(l.load, &pdpb.GetClusterInfoRequest{}) // This connects.
			// A member knows a stock client's search for the leader by this deadline.
			ctx, cancel := context.WithTimeout(l.load, second)
			defer cancel()
			members, _ := server.GetMembers(ctx, &pdpb.GetMembersRequest{})
			return strings.Contains(fmt.Sprint(members.GetLeader().GetClientUrls()), l.relay.ip)
		})
	}
	for range 20 {
		sent := l.now()
		l.compare(kindRight, sent, "whether a stock client is sent to a relay",
			isSentToRelay(), false)
		time.Sleep(second / 4)
	}
	trustRelays(l)
	l.await("being sent to a relay that is trusted", func() string {
		if !isSentToRelay() {
			return "no member names it"
		}
		return ""
	})
}
