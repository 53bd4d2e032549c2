package statement

import (
	"crypto/sha256"
	"slices"
	"sync"
)

// maxRemembered chains take about 4 MiB. With more certificates than that, only the saving is lost.
const maxRemembered = 1024

// Memo remembers the results of checks that have succeeded, since a signature takes about 0.1 ms.
// Its zero value is ready, and it is safe for concurrent use.
type Memo[K comparable, V any] struct {
	mu      sync.Mutex
	results map[K]V
}

// Get returns what was put under a key, if that is still remembered.
func (m *Memo[K, V]) Get(key K) (_ V, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	result, ok := m.results[key]
	return result, ok
}

// Put remembers a result. It forgets all others if there are too many.
func (m *Memo[K, V]) Put(key K, result V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.results == nil || len(m.results) == maxRemembered {
		m.results = map[K]V{}
	}
	m.results[key] = result
}

// Digest stands for things in DER, each of which says where it ends.
type Digest [sha256.Size]byte

// DigestOf takes a chain, or an encoded Signed.
func DigestOf(encoded ...[]byte) Digest { return sha256.Sum256(slices.Concat(encoded...)) }
