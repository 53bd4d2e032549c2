package nonce

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// TCP's sequence numbers, TLS's record numbers and HTTP/2's stream IDs are all counters, and all
// are put back with a machine's memory. So the server discards the next call as a retransmission,
// and its own retransmission of an earlier answer passes for the answer to that call.

// header carries a call's nonce, and the server's echo of it.
const header = "meridian-nonce"

var errOtherCall = status.Error(codes.Unavailable,
	"the answer is to another call, as if this machine had been put back with its memory")

// Echo returns the options with which a server repeats the nonce of each call that has one.
func Echo() []grpc.ServerOption {
	unary := func(
		ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler,
	) (any, error) {
		echo(ctx)
		return handle(ctx, request)
	}
	stream := func(
		server any, call grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler,
	) error {
		echo(call.Context())
		return handle(server, call)
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream),
	}
}

func echo(ctx context.Context) {
	if sent := metadata.ValueFromIncomingContext(ctx, header); len(sent) > 0 {
		_ = grpc.SetHeader(ctx, metadata.Pairs(header, sent[0])) // The call may have ended.
	}
}

// InCalls returns the options with which a client sends a nonce in each call, and refuses an answer
// that has another. On a stream that covers only the first answer.
//
// An answer with no nonce is taken, since PD and release 0.1.1 echo none. A server that does echo
// has done so in its late answers too.
func InCalls() []grpc.DialOption {
	madeAt := time.Now()
	begin := func(ctx context.Context) (context.Context, string) {
		sent := strconv.FormatUint(New(time.Since(madeAt)), 36)
		return metadata.AppendToOutgoingContext(ctx, header, sent), sent
	}
	unary := func(
		ctx context.Context, method string, request, answer any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		ctx, sent := begin(ctx)
		var echoed metadata.MD
		options = append([]grpc.CallOption{grpc.Header(&echoed)}, options...)
		err := invoke(ctx, method, request, answer, conn, options...)
		if isForAnother(echoed, sent) {
			return errOtherCall
		}
		return err
	}
	stream := func(
		ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string,
		open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		ctx, sent := begin(ctx)
		opened, err := open(ctx, kind, conn, method, options...)
		if err != nil {
			return nil, err
		}
		return &checkedStream{ClientStream: opened, sent: sent}, nil
	}
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(unary), grpc.WithChainStreamInterceptor(stream),
	}
}

func isForAnother(echoed metadata.MD, sent string) bool {
	return len(echoed[header]) > 0 && echoed[header][0] != sent
}

type checkedStream struct {
	grpc.ClientStream
	sent      string
	isChecked bool
}

func (s *checkedStream) RecvMsg(answer any) error {
	if !s.isChecked {
		echoed, _ := s.Header() // After a failure, RecvMsg has the better error.
		if isForAnother(echoed, s.sent) {
			return errOtherCall
		}
		s.isChecked = true
	}
	return s.ClientStream.RecvMsg(answer)
}
