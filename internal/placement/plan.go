package placement

import "github.com/ledgerline/meridian/internal/atlas"

// Command is a step for a range's leader.
type Command struct{}

type planning struct{}

func (l *Leader) loadPlanner(*atlas.View, map[string][]byte) error { return nil }

func (l *Leader) keepPlanning() {}
