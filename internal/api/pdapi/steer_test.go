package pdapi

import "testing"

func TestAnAdminIsSentToNoRelay(t *testing.T) {
	s := &Steering{config: SteeringConfig{Members: func() []string { return []string{"a:1"} }}}
	admin := &stockConn{needsMember: true}
	if s.maySend(admin, "relay:1") {
		t.Error("an admin may be sent to a relay")
	}
	if !s.maySend(admin, "a:1") || !s.maySend(new(stockConn), "relay:1") {
		t.Error("a client is kept from a frontend that would serve it")
	}
}
