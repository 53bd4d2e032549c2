package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/config"
	pd "github.com/tikv/pd/client"
	"github.com/tikv/pd/client/opt"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/stockclient"
)

// requestTimeout is how long a client waits for one answer.
const requestTimeout = 2 * time.Second

// docs/pd-compatibility.md asks for this keepalive.
var keepAlive = grpc.WithKeepaliveParams(keepalive.ClientParameters{
	Time:    10 * time.Second,
	Timeout: 3 * time.Second,
})

// every calls do in the background until the load ends, with a random pause of this mean between.
func (l *lab) every(pause time.Duration, do func()) {
	go func() {
		for l.load.Err() == nil {
			do()
			time.Sleep(rand.N(2 * pause))
		}
	}()
}

func (l *lab) security(holder string) config.Security {
	if !l.tls {
		return config.Security{}
	}
	file := func(name string) string { return filepath.Join(l.certs(holder), name) }
	return config.NewSecurity(file("ca.crt"), file("tls.crt"), file("tls.key"), nil)
}

func (l *lab) tlsConfig(holder string) *tls.Config {
	security := l.security(holder)
	tlsConfig, err := security.ToTLSConfig()
	must(err)
	return tlsConfig
}

func (l *lab) options(holder string, more ...client.Option) []client.Option {
	if l.tls {
		return append(more, client.WithTLS(l.tlsConfig(holder)))
	}
	return more
}

func (l *lab) dial(addr, holder string) *grpc.ClientConn {
	transport := insecure.NewCredentials()
	if l.tls {
		transport = credentials.NewTLS(l.tlsConfig(holder))
	}
	pause := 200 * time.Millisecond
	redial := grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: pause, Multiplier: 1, MaxDelay: pause},
		MinConnectTimeout: 5 * time.Second,
	})
	conn, err := grpc.NewClient(addr, grpc.WithTransportCredentials(transport), redial, keepAlive,
		stockclient.Mark())
	must(err)
	return conn
}

// OnWrite replaces the stock clients' panic, which is how they report that time went back.
func (l *lab) OnWrite(entry *zapcore.CheckedEntry, _ []zapcore.Field) {
	l.observe("P1/stock-panic", "a stock client panicked: %s", entry.Message)
}

func (l *lab) startLoad() {
	file := log.FileLogConfig{Filename: filepath.Join(l.dir, "stock-clients.log")}
	logConfig := &log.Config{Level: "error", File: file}
	logger, properties, err := log.InitLogger(logConfig, zap.WithPanicHook(l))
	must(err)
	log.ReplaceGlobals(logger, properties)
	config.UpdateGlobal(func(c *config.Config) {
		c.Security = l.security("gateway")
		c.TiKVClient.GrpcConnectionCount = 1
	})

	l.takeTimestamps("gateway", l.seeds(), 3, l.options("gateway"))
	l.takeTimestamps("tcp", l.seeds(), 1, l.options("gateway", client.WithoutDatagrams()))
	l.takeBatches()
	l.takeStockTimestamps("stock")
	each(l.members, l.probe)
	l.probe(l.relay)
	if !l.hasData() {
		return
	}
	l.lookUpRoutes()
	l.useRegisters()
	l.insertKeys()
	l.runBank()
	l.watchStatus()
}

// takeTimestamps runs callers that share one of the project's clients.
func (l *lab) takeTimestamps(via string, addrs []string, callers int, options []client.Option) {
	go func() {
		c, err := client.Dial(l.load, addrs, options...)
		if err != nil {
			return
		}
		for range callers {
			l.every(8*time.Millisecond, func() {
				ctx, cancel := context.WithTimeout(l.load, requestTimeout)
				defer cancel()
				o := op{Kind: kindTimestamp, Via: via, Sent: l.now()}
				ts, err := c.Timestamp(ctx)
				o.Value = uint64(ts)
				o.OK = err == nil
				l.add(o)
				if errors.Is(err, client.ErrWentBack) {
					l.observe("P1/went-back", "the client %s returned: %v", via, err)
				} else if via == "gateway" && err != nil && ctx.Err() == nil {
					l.observe("live/error", "the client %s did not wait, but said: %v", via, err)
				}
			})
		}
	}()
}

// takeBatches runs callers that share one client and each ask for several timestamps in one call.
// The client merges their requests, so a mistake in dividing an answer shows as an overlap.
func (l *lab) takeBatches() {
	c, err := client.Dial(l.load, l.seeds(), l.options("gateway")...)
	must(err)
	for _, most := range []int{2, 64, 2000} {
		l.every(15*time.Millisecond, func() {
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			defer cancel()
			count := 1 + rand.N(most)
			o := op{Kind: kindTimestamp, Via: "batches", Count: uint64(count), Sent: l.now()}
			first, err := c.Timestamps(ctx, count)
			o.Value = uint64(first) + o.Count - 1
			o.OK = err == nil
			l.add(o)
			if errors.Is(err, client.ErrWentBack) {
				l.observe("P1/went-back", "the client %s returned: %v", o.Via, err)
			}
		})
	}
}

func (l *lab) newStockClient() pd.Client {
	s := l.security("gateway")
	files := pd.SecurityOption{
		CAPath:   s.ClusterSSLCA,
		CertPath: s.ClusterSSLCert,
		KeyPath:  s.ClusterSSLKey,
	}
	c, err := stockclient.Dial(l.load, l.seeds(), files,
		opt.WithGRPCDialOptions(keepAlive))
	must(err)
	return c
}

func (l *lab) takeStockTimestamps(via string) {
	c := l.newStockClient()
	l.every(10*time.Millisecond, func() {
		o := op{Kind: kindTimestamp, Via: via, Sent: l.now()}
		physical, logical, err := c.GetTS(l.load)
		o.Value = uint64(physical<<18 | logical)
		o.OK = err == nil
		l.add(o)
	})
}

// probe keeps asking one server for everything, whatever it says of who leads. It adopts any
// cluster ID that the server names, so the answers of a rival cluster enter the record too.
func (l *lab) probe(m *machine) {
	l.takeTimestamps("client@"+m.name, []string{m.addr()}, 1, l.options("gateway", client.Pinned()))
	via := "grpc@" + m.name
	server := pdpb.NewPDClient(l.dial(m.addr(), "allocator"))
	type request func(context.Context, pdpb.PDClient, *pdpb.RequestHeader, string) bool
	for _, ask := range []request{l.askTimestamps, l.askID, l.askRoutes} {
		header := &pdpb.RequestHeader{}
		l.every(80*time.Millisecond, func() {
			if m.isForeign.Load() {
				return
			}
			ctx, cancel := context.WithTimeout(l.load, requestTimeout)
			defer cancel()
			if ask(ctx, server, header, via) {
				return
			}
			members, _ := server.GetMembers(ctx, &pdpb.GetMembersRequest{})
			if id := members.GetHeader().GetClusterId(); id != 0 {
				header = &pdpb.RequestHeader{ClusterId: id}
			}
		})
	}
}

func (l *lab) askTimestamps(
	ctx context.Context, server pdpb.PDClient, header *pdpb.RequestHeader, via string,
) bool {
	return l.askBatch(ctx, server, header, via, 1+rand.Uint64N(2000))
}

func (l *lab) askBatch(
	ctx context.Context, server pdpb.PDClient, header *pdpb.RequestHeader, via string, count uint64,
) bool {
	o := op{Kind: kindTimestamp, Via: via, Count: count, Sent: l.now()}
	stream, err := server.Tso(ctx)
	if err != nil {
		return false
	}
	_ = stream.Send(&pdpb.TsoRequest{Header: header, Count: uint32(o.Count)})
	answer, err := stream.Recv()
	o.Value = uint64(answer.GetTimestamp().GetPhysical()<<18 | answer.GetTimestamp().GetLogical())
	o.OK = err == nil && answer.GetHeader().GetError() == nil
	l.add(o)
	return o.OK
}

func (l *lab) askID(
	ctx context.Context, server pdpb.PDClient, header *pdpb.RequestHeader, via string,
) bool {
	o := op{Kind: kindID, Via: via, Sent: l.now()}
	answer, err := server.AllocID(ctx, &pdpb.AllocIDRequest{Header: header})
	o.Value = answer.GetId()
	o.OK = err == nil && answer.GetHeader().GetError() == nil
	l.add(o)
	return o.OK
}

func (l *lab) askRoutes(
	ctx context.Context, server pdpb.PDClient, header *pdpb.RequestHeader, via string,
) bool {
	sent := l.now()
	//lint:ignore SA1019 Stock clients still make this call.
	answer, err := server.ScanRegions(ctx, &pdpb.ScanRegionsRequest{Header: header, Limit: 100})
	if err != nil || answer.GetHeader().GetError() != nil {
		l.add(op{Kind: kindRoute, Via: via, Sent: sent})
		return false
	}
	covered := map[string]bool{}
	for _, region := range answer.Regions {
		r := region.Region
		o := op{Kind: kindReplicas, Via: via, Key: fmt.Sprint(r.Id), Sent: sent, OK: true}
		o.Value = r.RegionEpoch.GetConfVer()
		l.add(o)
		for i := range registers {
			key := []byte(registerKey(i))
			isBeforeEnd := len(r.EndKey) == 0 || bytes.Compare(key, r.EndKey) < 0
			if bytes.Compare(key, r.StartKey) < 0 || !isBeforeEnd {
				continue
			}
			o.Kind = kindRoute
			o.Key = string(key)
			o.Value = r.RegionEpoch.GetVersion()
			l.add(o)
			if covered[o.Key] {
				l.observe("P3/overlap", "%s gave two routes for %s: %v", via, key, answer)
			}
			covered[o.Key] = true
		}
	}
	return true
}

func (l *lab) lookUpRoutes() {
	router, err := client.NewRouter(l.seeds(), l.options("gateway")...)
	must(err)
	l.every(100*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		sent := l.now()
		route, err := router.Locate(ctx, []byte(registerKey(0)))
		l.add(op{Kind: kindLookup, Via: "router", Sent: sent, OK: err == nil})
		if err == nil {
			router.Forget(route)
		}
	})
}

func (l *lab) watchStatus() {
	l.every(time.Second, func() {
		addrs := l.seeds()
		addr := addrs[rand.N(len(addrs))]
		sent := l.now()
		var o overview
		answered := l.query(&o, "status --addr "+addr)
		l.add(op{Kind: kindStatus, Via: addr, Sent: sent, OK: answered, Claim: o.claim()})
	})
}

// claim falls back on the summary's words for versions that print no separate verdicts.
func (o *overview) claim() *claim {
	c := &claim{
		Timestamps:   o.Timestamps,
		Keys:         o.Keys,
		SpareMembers: o.Survives.Members,
		SpareStores:  o.Survives.Stores,
		SparesRack:   o.Survives.Rack,
		EvidenceAge:  max(5*time.Second, time.Duration(o.Census.EvidenceAgeMs)*time.Millisecond),
	}
	if o.Keys == "" && strings.Contains(o.Summary, "all keys are served") {
		c.Keys = "served"
	}
	if o.Keys == "" && strings.Contains(o.Summary, "cannot be read or written") {
		c.Keys = "unavailable"
	}
	return c
}
