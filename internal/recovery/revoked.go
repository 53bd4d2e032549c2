package recovery

// A backup or a log may be older than a revocation, and a generation that started from it would
// accept that certificate again. But every storage node keeps the list on its own disk, so the new
// generation takes the later revocations from them.
//
// A revocation cannot be undone, and the thief of one certificate can list whatever it likes. So an
// entry is kept only if it is listed under two certificate names, or if the operator confirms it.
// Any other is shown in the plan, and causes no refusal.

import (
	"crypto/x509"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerline/meridian/client/revoked"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

// revocationSet is a set of revocations.
type revocationSet map[trust.Revocation]bool

func (r revocationSet) covers(cert *x509.Certificate) bool {
	if cert == nil {
		return false
	}
	return slices.ContainsFunc(trust.RevocationsOf(cert),
		func(covering trust.Revocation) bool { return r[covering] })
}

// listsByHolder merges the lists of a cluster's storage nodes that share a certificate name.
func (s Survey) listsByHolder(cluster uint64, without revocationSet) map[string]revocationSet {
	lists := map[string]revocationSet{}
	for addr, holder := range s.Holders {
		n := s.Nodes[addr]
		if n.Cluster != cluster || without.covers(s.nodeCerts[addr]) {
			continue
		}
		if lists[holder] == nil {
			lists[holder] = revocationSet{}
		}
		for _, entry := range n.Revoked {
			if revoked.HasRoom(string(entry), len(lists[holder])) {
				lists[holder][entry] = true
			}
		}
	}
	return lists
}

func listedTwice(lists map[string]revocationSet) revocationSet {
	once := revocationSet{}
	twice := revocationSet{}
	for _, listed := range lists {
		for entry := range listed {
			if once[entry] {
				twice[entry] = true
			}
			once[entry] = true
		}
	}
	return twice
}

// learnRevocations works out which revocations are beyond doubt, and then treats those that they
// cover as silent. A revoked member could otherwise supply the best log, and a revoked storage node
// could stop the command. The asker's own list is believed, since the operator has chosen it.
func (s *Survey) learnRevocations(cluster uint64, own []trust.Revocation) {
	// Whoever is accused cannot be one of the two, or a theft that has been dealt with would add up
	// with the next one.
	accused := listedTwice(s.listsByHolder(cluster, nil))
	learned := listedTwice(s.listsByHolder(cluster, accused))
	maps.Copy(learned, s.revoked)
	for _, entry := range own {
		learned[entry] = true
	}
	for _, listed := range s.listsByHolder(cluster, nil) {
		for _, entry := range s.Confirmed {
			if listed[entry] {
				learned[entry] = true
			}
		}
	}
	s.revoked = learned
	for addr, cert := range s.memberCerts {
		if learned.covers(cert) {
			s.Members[addr] = nil
		}
	}
	for addr, cert := range s.nodeCerts {
		if learned.covers(cert) {
			s.Nodes[addr] = nil
			delete(s.Holders, addr)
		}
	}
}

// keepRevocations adds to the plan the revocations that its state lacks.
func (s Survey) keepRevocations(p *Plan) {
	records := map[string][]byte{}
	maps.Copy(records, p.State.Records)
	for _, entry := range slices.Sorted(maps.Keys(s.revoked)) {
		key := revocation.RecordPrefix + string(entry)
		if records[key] != nil {
			continue
		}
		at := time.UnixMilli(p.State.ClockMillis).UTC()
		record := revocation.Record{Revoked: entry, By: "a recovery", At: at}
		records[key], _ = json.Marshal(record) // It is a plain struct.
		p.Revoked = append(p.Revoked, entry)
	}
	if len(p.Revoked) > 0 {
		p.State.Records = records
	}
	lists := s.listsByHolder(p.Cluster, nil)
	for _, holder := range slices.Sorted(maps.Keys(lists)) {
		var doubted []string
		for _, entry := range slices.Sorted(maps.Keys(lists[holder])) {
			if records[revocation.RecordPrefix+string(entry)] == nil {
				doubted = append(doubted, fmt.Sprintf("%q", entry)) // The node may lie.
			}
		}
		if len(doubted) > 0 {
			p.caveat("The storage nodes with the certificate named %s say that %s had been "+
				"revoked, but no second certificate bears that out, so the members will accept "+
				"those. Start another node, or confirm the true ones with --revoked.",
				holder, list(doubted))
		}
	}
}
