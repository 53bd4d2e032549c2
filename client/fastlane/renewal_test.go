package fastlane

import (
	"crypto/x509"
	"testing"
)

// Calls refuse a connection that has another certificate than their session.
func TestALinkDropsTheConnectionOfAFormerCertificate(t *testing.T) {
	r := newRig(t)
	old := r.startTicketed()
	r.do(func() { r.spread = 0 })
	if _, err := old.Calls.LookUp(t.Context(), AppendKey(nil, []byte("key"))); err != nil {
		t.Fatal(err)
	}
	connection := r.link.connected.Load()
	renewed := &x509.Certificate{Raw: []byte("renewed")}
	r.do(func() { r.ticket = &HeldTicket{Ticket: PlainTicket(), Certificate: renewed} })
	r.link.Wake()
	r.await("a session of the new certificate", func() bool {
		s := r.link.Session()
		return s != nil && s.Certificate() == renewed
	})
	r.await("the end of the old connection", connection.HasEnded)
}
