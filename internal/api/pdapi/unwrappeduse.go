package pdapi

// Finalizing an upgrade ends timestamps for PD's unwrapped client, so the leader must know whether
// one is still in use. A frontend that has met such a caller already asks every member for its
// ruling twice a second (unwrapped.go). Each of those questions also names the last such caller.

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/ledgerline/meridian/internal/placement"
	"github.com/ledgerline/meridian/internal/trust"
)

// useKey is the gRPC metadata that holds "AGE CALLER", or nothing if no such caller was served.
const useKey = "meridian-unwrapped-use-bin"

// UnwrappedUses keeps the latest use of an unmarked stream. It is safe for concurrent use.
type UnwrappedUses struct {
	mu     sync.Mutex
	caller string
	at     time.Time
}

func (u *UnwrappedUses) note(caller string, age time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if at := time.Now().Add(-max(age, 0)); at.After(u.at) {
		u.caller = caller
		u.at = at
	}
}

// Last returns nil if there has been no use.
func (u *UnwrappedUses) Last() *placement.UnwrappedUse {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.at.IsZero() {
		return nil
	}
	return &placement.UnwrappedUse{Caller: u.caller, Age: time.Since(u.at)}
}

// tell returns a context in which a frontend's question names the last use.
func (u *UnwrappedUses) tell(ctx context.Context) context.Context {
	var told string
	if last := u.Last(); last != nil {
		told = fmt.Sprintf("%v %s", last.Age, last.Caller)
	}
	return metadata.AppendToOutgoingContext(ctx, useKey, told)
}

// hear takes what a frontend's question tells. Any other caller's word counts for nothing.
func (u *UnwrappedUses) hear(ctx context.Context) {
	if _, isOurs := agentOf(ctx); !isOurs || !trust.CallerFrom(ctx).Is(trust.Member, trust.Relay) {
		return
	}
	told := metadata.ValueFromIncomingContext(ctx, useKey)
	if len(told) == 0 { // Release 0.2.0 does not say when, but asks only if it has met one.
		u.note("a caller of "+trust.OwnerFrom(ctx).String()+", which runs 0.2.0", 0)
		return
	}
	ageText, caller, _ := strings.Cut(told[0], " ")
	if age, err := time.ParseDuration(ageText); err == nil {
		u.note(caller, age)
	}
}
