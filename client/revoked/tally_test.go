package revoked

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"math/big"
	"testing"
)

func member(name string, serial int64) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(serial),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{"member"}},
	}
}

func TestTheThiefIsRefusedAndItsListUndoneInEveryOrder(t *testing.T) {
	seeds := []string{"a:1", "b:1", "c:1"}
	for name, certs := range map[string][]*x509.Certificate{
		"own names":     {member("a", 1), member("b", 2), member("c", 3)},
		"a shared name": {member("m", 1), member("m", 2), member("m", 3)},
	} {
		const thief = 2
		lists := [][]string{{"serial/3"}, {"serial/3"}, {"serial/1", "serial/2", "admin/root"}}
		orders := [][]int{{0, 1, 2}, {0, 2, 1}, {2, 0, 1}, {2, 2, 0, 2, 1, 2}}
		for _, order := range orders {
			var obeyed []string
			given := Seeds{Addrs: seeds, TrustsLoneMember: name == "a shared name"}
			tally := NewTally(given, func(confirmed, unconfirmed []string) {
				obeyed = append(confirmed, unconfirmed...)
			})
			for _, i := range order {
				tally.Hear(seeds[i], certs[i], lists[i])
				if i != thief && !tally.Refuses(certs[thief]) {
					t.Errorf("%s, order %v: the thief is believed against a member", name, order)
				}
			}
			if len(obeyed) != 1 || tally.Refuses(certs[0]) || !tally.Refuses(certs[thief]) {
				t.Errorf("%s, order %v: it obeys %v", name, order, obeyed)
			}
		}
	}
}

func TestAThiefConfirmsNothingWithOldCertificatesOrInventedAddresses(t *testing.T) {
	tally := NewTally(Seeds{Addrs: []string{"a:1", "b:1", "c:1"}}, func(confirmed, _ []string) {
		if len(confirmed) > 0 {
			t.Errorf("one holder has confirmed %v", confirmed)
		}
	})
	for serial, addr := range []string{"c:1", "c:2", "c:3", "a:1", "b:1"} {
		tally.Hear(addr, member("c", int64(serial)), []string{"member/a"})
	}
}
