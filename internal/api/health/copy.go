package health

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"time"

	"github.com/ledgerline/meridian/internal/api/httpjson"
)

// askOwnAddrFor bounds the one call of CheckNotCopy. It leaves time for two lost SYNs, which Linux
// sends again after 1 s and 3 s. Nothing waits for it.
const askOwnAddrFor = 5 * time.Second

// thisProcess tells this process from any other that runs as the same member.
var thisProcess = rand.Text()

// CheckNotCopy returns an error if this member is its group's only voter, and another process of
// the same member answers at its listed address. Such a voter needs nobody's word to lead, so a
// copy of its disk would lead beside the original. But the copy still lists the original's address,
// since a name keeps its address for good.
//
// No answer proves nothing, and nor does that of a stranger. With TLS, only a member's certificate
// is believed. Call this once, at the start, and do not make the member wait for it. On another
// machine its disk is unverified, so it listens for 300 ms before it leads anyway.
// See journal/bugs/only-voter-copied.md for the copies that this misses.
func (ch *Checker) CheckNotCopy(ctx context.Context) error {
	own := ch.member.Status()
	voters := own.Peers().Voters()
	if own.Cluster == 0 || len(voters) != 1 || voters[0].Name != own.Name {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, askOwnAddrFor)
	defer cancel()
	via := ch.dialer.HTTP()
	via.DisableKeepAlives = true
	var theirs Status
	err := httpjson.Call(ctx, via, http.MethodGet, own.Addr, "/api/status", nil, &theirs)
	sameMember := err == nil && theirs.Cluster == own.Cluster && theirs.Name == own.Name
	if !sameMember || theirs.Process == thisProcess {
		return nil
	}
	return fmt.Errorf("another process runs as member %s of cluster %d at %s, and two copies of "+
		"an only voter would repeat timestamps and IDs: keep this one stopped. To move the "+
		"member, stop that one first, and then copy its directory again",
		own.Name, own.Cluster, own.Addr)
}
