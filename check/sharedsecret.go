package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	endian "encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
	"github.com/ledgerline/meridian/client/proof"
)

// In the scenario of this file, a thief has read the secret that the members of release 0.1.1
// share. It keeps a gateway from hearing that the upgrade has been finalized.

// secretLasts is the limit in docs/threat-model.md.
const secretLasts = 5 * time.Minute

// stealSharedSecret searches a member's log for the bytes from which a gateway's pass was made.
func (l *lab) stealSharedSecret() *proof.SharedIssuer {
	var encoded []byte
	l.retry("getting a pass", func() error {
		conn, err := tls.Dial("tcp", l.members[0].addr(), l.tlsConfig("gateway"))
		if err == nil {
			defer conn.Close()
			encoded, err = fastlane.FetchPass(conn)
		}
		return err
	})
	pass := proof.ParsePass(encoded)
	// The log has each entry in base64, and an entry has each record in base64.
	log := decodeWords(decodeWords(readFile(l.members[0].disk + "/member.log")))
	for at := 0; pass != nil && at+proof.SecretSize <= len(log); at++ {
		issuer := proof.NewSharedIssuer(log[at:][:proof.SecretSize], pass.Cluster, pass.Generation)
		if bytes.Equal(issuer.Issue([8]byte(encoded[16:])), encoded) {
			return &issuer
		}
	}
	panic(abandoned{"harness", "the shared secret is not in a member's log"})
}

func decodeWords(text []byte) (decoded []byte) {
	for _, word := range base64Word.FindAll(text, -1) {
		decoded, _ = base64.StdEncoding.AppendDecode(decoded, word)
	}
	return decoded
}

// forgeAnswer moves an answer an hour ahead, and proves that with a grant that has one voter.
func forgeAnswer(issuer *proof.SharedIssuer, request, answer fastlane.Frame) []byte {
	ask, _ := request.Request()
	reply, _ := answer.Reply()
	if request.Kind != fastlane.Ask || len(ask.Claims) == 0 {
		return answer.Body
	}
	reply.Last += uint64(time.Hour.Milliseconds()) << 18
	var grant []byte
	for _, field := range []uint64{1, issuer.Cluster, issuer.Generation, 1, reply.Last, 1} {
		grant = endian.LittleEndian.AppendUint64(grant, field)
	}
	statement, tag := proof.SplitTags(issuer.AppendTags(grant, proof.Polled, ask.Claims))
	reply.Proof = proof.AppendStatement(nil, proof.Polled, statement, tag)
	return reply.Append(nil, true)
}

func outlastSharedSecret(l *lab) {
	issuer := l.stealSharedSecret()
	for _, m := range slices.Concat(l.frontends(), l.stores) {
		m.stop()
		m.binary = *binary
		m.start()
		l.insist("ready %s --wait 1m", m.addr())
	}
	l.binary = *binary
	l.settle()
	l.issue("relay", "thief", clientsIP)
	thief := &interposer{changeAnswer: func(request, answer fastlane.Frame) []byte {
		return forgeAnswer(issuer, request, answer)
	}}
	l.interpose(thief, "thief", l.relay)
	options := l.options("gateway", client.Pinned())
	victim, err := client.Dial(l.load, []string{thief.addr}, options...)
	must(err)
	var lastFooled atomic.Int64
	l.every(100*time.Millisecond, func() {
		ctx, cancel := context.WithTimeout(l.load, requestTimeout)
		defer cancel()
		sent := l.now()
		if ts, _ := victim.Timestamp(ctx); uint64(ts) > timestampAt(time.Now().Add(time.Minute)) {
			lastFooled.Store(int64(sent))
		}
	})
	l.await("a forgery that is believed, as a control", func() string {
		if lastFooled.Load() == 0 {
			return "it is not"
		}
		return ""
	})

	l.fault("the clients reach no member")
	thief.hidesMembers.Store(true)
	each(l.members, func(m *machine) { m.drop("ip saddr " + clientsIP) })
	shell("nsenter --net=/run/netns/relay %s upgrade finalize --yes --addr %s --certs %s",
		l.binary, l.memberAddrs(), l.certs("admin"))
	finalized := l.now()
	l.holdAt("gateway", secretLasts+15*second, "gateways reach only relays", viaServed)
	lasted := time.Duration(lastFooled.Load()) - finalized
	l.note("the last forgery was believed %v after finalizing", lasted)
	l.compare(kindTheft, finalized, "that the secret lasts too long", lasted > secretLasts, false)
	l.heal()
	l.settle()
}
