package holder

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"strings"
	"testing"
)

func TestTheHolderIsInTheSubjectOrInASPIFFEID(t *testing.T) {
	const id = "spiffe://bank.example/prod/meridian/gateway/g7"
	for _, c := range []struct{ units, uris, want string }{
		{"member", "", "member/cn"},
		{"member", id, "member/cn"},
		{"", id, "gateway/g7"},
		{"payments", id, "gateway/g7"},
		{"member admin", "", "/cn"},
		{"", "spiffe://bank.example/admin/ann", "/cn"},
		{"", "spiffe://meridian/admin/ann", "/cn"},
		{"", "spiffe://bank.example/meridian/admin/ann/more", "/cn"},
		{"", "spiffe://bank.example/x%2Fmeridian/admin/ann", "/cn"},
		{"", "https://bank.example/meridian/admin/ann", "/cn"},
		{"", id + " " + id, "/cn"},
	} {
		subject := pkix.Name{CommonName: "cn", OrganizationalUnit: strings.Fields(c.units)}
		cert := &x509.Certificate{Subject: subject}
		for text := range strings.FieldsSeq(c.uris) {
			uri, err := url.Parse(text)
			if err != nil {
				t.Fatal(err)
			}
			cert.URIs = append(cert.URIs, uri)
		}
		if got := Of(cert).String(); got != c.want {
			t.Errorf("%+v is held by %s", c, got)
		}
	}
}
