package stockclient

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc"
)

func TestOnlyAStartingClientAsksForTheModeAroundACutLink(t *testing.T) {
	member := new(grpc.ClientConn)
	relay := new(grpc.ClientConn)
	invoke := func(
		_ context.Context, _ string, _, _ any, conn *grpc.ClientConn, _ ...grpc.CallOption,
	) error {
		if conn == relay {
			return errors.New("the link is cut")
		}
		return nil
	}
	var detour startDetour
	for i, step := range []struct {
		method     string
		to         *grpc.ClientConn
		isAnswered bool
	}{
		{getMembers, member, true},
		{getMembers, relay, false},
		{getClusterInfo, relay, false},
		{getClusterInfo, relay, true},
		{getClusterInfo, relay, false},
		{getClusterInfo, relay, false},
	} {
		err := detour.intercept(t.Context(), step.method, nil, nil, step.to, invoke)
		if (err == nil) != step.isAnswered {
			t.Errorf("call %d, of %s, ends in %v", i, step.method, err)
		}
	}
}
