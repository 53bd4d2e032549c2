package admin

// Patterns lists every route, so that none can be added without its rights being tested.
func Patterns() (patterns []string) {
	for _, r := range new(Server).routes() {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}
