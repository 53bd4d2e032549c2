package placesim

import "testing"

func TestARunningCopyFollowsARaisedBudget(t *testing.T) {
	for name, settings := range map[string]string{
		"raised": "--target 80,1000",
		"lifted": "--source 0,0 --target 0,0 --rack 0,0 --cluster 0,0",
	} {
		t.Run(name, func(t *testing.T) {
			w := play(t, 1, `
				cluster --nodes 6 --racks 3 --ranges 1 --uneven 0 --load 0 --plain
				set --target 1,1000
				run 10s`)
			from := w.ranges[0].followers()[0]
			w.then(t, "drain --node %d\nrun 5s", from.ID)
			if len(w.copies) != 1 {
				t.Fatal("the copy did not begin")
			}
			w.then(t, "set %s\nrun 30s", settings)
			if w.ranges[0].on(from) != nil {
				t.Error("the copy has kept its first rate")
			}
		})
	}
}
