package port

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/ledgerline/meridian/internal/trust"
)

const (
	maxMessageBytes = 16 << 20
	maxStreams      = 4096 // On one connection; further calls wait at the client.
	// Fixed windows switch off gRPC's bandwidth probe, which adds a ping and its answer to nearly every
	// message of a stream that has one request in flight, as a timestamp stream does.
	streamWindowBytes = 1 << 20
	connWindowBytes   = 4 << 20
)

// NewGRPCServer returns a server for (*Port).GRPC, which holds each call against the table of rights.
func NewGRPCServer(id *trust.Identity, options ...grpc.ServerOption) *grpc.Server {
	all := []grpc.ServerOption{
		grpc.MaxRecvMsgSize(maxMessageBytes),
		grpc.MaxConcurrentStreams(maxStreams),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connWindowBytes),
		grpc.ConnectionTimeout(greetingTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionIdle: maxIdle, Time: time.Minute, Timeout: 20 * time.Second}),
		// TiKV and its clients ping every 10 s, which gRPC's default takes for abuse.
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
	if id != nil {
		all = append(all, grpc.Creds(secured{insecure.NewCredentials()}),
			grpc.ChainUnaryInterceptor(authorizeUnary), grpc.ChainStreamInterceptor(authorizeStream))
	}
	return grpc.NewServer(append(all, options...)...)
}

// secured tells gRPC who is calling on a connection whose handshake the port has already done.
type secured struct {
	credentials.TransportCredentials
}

func (secured) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, trust.CallerOf(conn), nil
}

// NewHTTPServer returns a server for (*Port).HTTP, in whose requests trust.CallerFrom finds the caller.
func NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           http.MaxBytesHandler(handler, maxMessageBytes),
		MaxHeaderBytes:    64 << 10,
		ReadHeaderTimeout: greetingTimeout,
		ReadTimeout:       time.Minute,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return trust.WithCaller(ctx, trust.CallerOf(conn))
		},
	}
}
