package revocation

// An operator's command calls whichever member answers first, and the thief of a revoked member's
// certificate could be that one. It could then call the cluster healthy, confirm a revocation that
// it drops, or hand out a false backup. So a command first asks all its addresses who is revoked.
//
// Unlike a gateway, it needs no second word. It must work with the last survivor of a disaster.

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

// SurveyTime is how long a silent address can delay a command, if the others do not suffice.
const SurveyTime = 2 * time.Second

// memberList is what the member at one address has said. Its certificate is nil if none answered.
type memberList struct {
	addr    string
	member  *x509.Certificate
	revoked []string
}

// Survey asks the members at addrs who is revoked, and returns a check of a server's certificate.
// It waits until members of two names have answered and none is accused, or else for all addresses.
func Survey(
	ctx context.Context, m *machine.Machine, id *trust.Identity, addrs []string,
) (isRevoked func(*x509.Certificate) bool) {
	tally := revoked.NewTally(revoked.Seeds{Addrs: addrs}, func(_, _ []string) {})
	if id == nil || len(addrs) < 2 {
		return tally.Refuses
	}
	ctx, cancel := context.WithTimeout(ctx, SurveyTime)
	defer cancel()
	lists := make(chan memberList, len(addrs))
	for _, addr := range addrs {
		go func() { lists <- askMember(ctx, m, id, addr) }()
	}
	var heard []*x509.Certificate
	names := map[string]bool{}
	for range addrs {
		list := <-lists
		if list.member == nil {
			continue
		}
		tally.Hear(list.addr, list.member, list.revoked)
		heard = append(heard, list.member)
		names[list.member.Subject.CommonName] = true
		if len(names) >= 2 && !slices.ContainsFunc(heard, tally.Refuses) {
			break
		}
	}
	return tally.Refuses
}

func askMember(
	ctx context.Context, m *machine.Machine, id *trust.Identity, addr string,
) memberList {
	dialer := port.Dialer{Machine: m, Identity: id, Expect: []trust.Role{trust.Member}}
	conn, err := dialer.Dial(ctx, addr)
	if err != nil {
		return memberList{}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request, err := http.NewRequest(http.MethodGet, "http://"+addr+revoked.Path, nil)
	if err != nil || request.Write(conn) != nil {
		return memberList{}
	}
	bounded := io.LimitReader(conn, revoked.MaxAnswerBytes)
	response, err := http.ReadResponse(bufio.NewReader(bounded), request)
	if err != nil || response.StatusCode != http.StatusOK {
		return memberList{}
	}
	var answer revoked.Answer
	if json.NewDecoder(response.Body).Decode(&answer) != nil {
		return memberList{}
	}
	return memberList{addr, trust.CertificateOf(conn), answer.Revoked}
}
