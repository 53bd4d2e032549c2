package stray

import (
	"slices"
	"testing"
)

func TestAnAddressCountsOnlyIfTwoNodesOfTheClusterNameIt(t *testing.T) {
	answers := []answer{
		{Cluster: 7, Members: []string{"a:1", "b:1"}, by: "s1"},
		{Cluster: 7, Members: []string{"a:1", "c:1"}, by: "s2"},
		{Cluster: 7, Members: []string{"thief:1", "thief:1"}, by: "s3"},
		{Cluster: 7, Members: []string{"thief:1"}, by: "s3"},
		{Cluster: 8, Members: []string{"b:1"}, by: "s4"},
		{},
	}
	if got := namedTwice(answers, 7); !slices.Equal(got, []string{"a:1"}) {
		t.Errorf("the node would call %v", got)
	}
}
