package scenes

import "testing"

func TestFrozenNodeMissesNewMembers(t *testing.T) {
	play(t, "frozen-node-misses-new-members", 1)
}

func TestAdminClientBesideCutLeader(t *testing.T) {
	play(t, "admin-client-beside-cut-leader", 1)
}

func TestRoutesBehindOnlyARelay(t *testing.T) {
	play(t, "routes-behind-only-a-relay", 1)
}

func TestGatewayTakesOtherFounding(t *testing.T) {
	play(t, "gateway-takes-other-founding", 1)
}
