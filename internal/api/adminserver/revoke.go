package adminserver

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/ledgerline/meridian/internal/api/admin"
	"github.com/ledgerline/meridian/internal/api/httpjson"
	"github.com/ledgerline/meridian/internal/api/router"
	"github.com/ledgerline/meridian/internal/placement/registry"
	"github.com/ledgerline/meridian/internal/revocation"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// maxRevokedNameBytes is the longest that a whole SPIFFE ID may be.
	maxRevokedNameBytes = 2048
	// issuersLevel is the format level from which every server obeys a revocation with an issuer.
	issuersLevel = 2
)

// revoke adds a revocation to the log. Repeating it returns the first record.
func (s *Server) revoke(r *http.Request) (any, error) {
	request, err := httpjson.Decode[admin.Revoke](r)
	if err != nil {
		return nil, err
	}
	revoked, err := request.Revocation()
	if err != nil {
		return nil, httpjson.Errorf(http.StatusBadRequest, "%v", err)
	}
	if request.Serial == "" && len(request.Name) > maxRevokedNameBytes {
		return nil, httpjson.Errorf(http.StatusBadRequest,
			"a name has at most %d bytes: revoke the certificate by its file", maxRevokedNameBytes)
	}
	if s.dialer.Identity == nil {
		return nil, httpjson.Errorf(http.StatusConflict,
			"this cluster runs without TLS, so nobody needs a certificate: start it with --certs")
	}
	if request.Issuer != "" && s.member.State().ActiveFormatLevel() < issuersLevel {
		return nil, httpjson.Errorf(http.StatusConflict, "until the upgrade is finalized, a "+
			"serial number can only be revoked for all issuers: give --serial %s --any-issuer",
			request.Serial)
	}
	// All members may share this certificate. If so, revoking it would cut every member off from
	// the others.
	if revoked.Covers(s.dialer.Identity.Certificate()) {
		return nil, httpjson.Errorf(http.StatusConflict, "the leader, %s, uses this certificate: "+
			"issue it a new one first, or run `meridian member handover`", s.member.Status().Name)
	}
	term, err := s.member.Term()
	if err != nil {
		return nil, err
	}
	record := revocation.Record{
		Revoked: revoked,
		By:      router.CallerOf(r).String(),
		At:      s.dialer.Machine.Wall().UTC(),
	}
	if request.Serial != "" && request.Name != "" {
		// A handshake takes a name of any length, and the log keeps this only to show it.
		record.Holder = fmt.Sprintf("%.256s", trust.Caller{Role: request.Role, Name: request.Name})
	}
	key := revocation.RecordPrefix + string(revoked)
	encoded := s.member.State().Records[key]
	if encoded != nil {
		err = term.Confirm(r.Context())
	} else {
		encoded, _ = json.Marshal(record) // It is a plain struct.
		err = term.Commit(r.Context(), map[string][]byte{key: encoded})
	}
	if err == nil {
		s.CutOff(s.member.State().Records)
		err = s.awaitRevocationsSaved(r.Context())
	}
	return json.RawMessage(encoded), err
}

// awaitRevocationsSaved returns once no restore can forget them. They are in force meanwhile.
func (s *Server) awaitRevocationsSaved(ctx context.Context) error {
	leader, err := s.placement.Leader(ctx)
	if err != nil {
		return err
	}
	return leader.AwaitSaved(ctx, revocation.RecordPrefix)
}

// revoked lists the revocations in the log, and any others that this member remembers from before a
// recovery. Only those in the log say who made them, and when.
func (s *Server) revoked(r *http.Request) (any, error) {
	term, err := s.member.Term()
	if err != nil {
		return nil, err
	}
	records := map[trust.Revocation]revocation.Record{}
	for _, revoked := range s.dialer.Identity.Revoked() {
		records[revoked] = revocation.Record{Revoked: revoked}
	}
	for _, encoded := range s.member.Records(revocation.RecordPrefix) {
		var record revocation.Record
		if err := json.Unmarshal(encoded, &record); err != nil {
			return nil, err
		}
		records[record.Revoked] = record
	}
	list := []revocation.Record{}
	for _, revoked := range slices.Sorted(maps.Keys(records)) {
		list = append(list, records[revoked])
	}
	return list, term.Confirm(r.Context())
}

// endorsers answers admin.EndorsersPath.
func (s *Server) endorsers(r *http.Request) (any, error) {
	term, err := s.member.Term()
	if err != nil {
		return nil, err
	}
	addrs := slices.Concat(s.member.Addrs(), registry.NodeAddrs(s.member.State().Records))
	for _, frontend := range s.member.Frontend().Frontends() {
		addrs = append(addrs, frontend.Addr)
	}
	slices.Sort(addrs)
	return slices.Compact(addrs), term.Confirm(r.Context())
}
