//go:build simos

package machine

// PaceCollector does nothing in a simulated process, which shares its heap with all the others.
func PaceCollector(GarbageBudget) {}
