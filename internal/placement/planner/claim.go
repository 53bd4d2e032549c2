package planner

// A claim is for so many bytes on any of some nodes.
type claim struct {
	bytes int64
	nodes []*node
	// replicas is how many pieces the bytes come in. Only shortfallOfWhole needs it.
	replicas int64
}

// shortfallOfWhole is how many more bytes of room would make sure that the claims fit, although a
// replica, of up to largestBytes, cannot be divided among nodes. Bin packing is NP-hard, so it
// takes the better of two sufficient conditions:
//   - The bytes fit even if every node but the last leaves room for almost a replica unused.
//   - The replicas fit even if all are as large as the largest.
func shortfallOfWhole(claims []claim, roomOf func(*node) int64, largestBytes int64) int64 {
	sureRoom := func(n *node) int64 { return max(roomOf(n)-largestBytes, 0) }
	lacking := shortfall(claims, sureRoom) - largestBytes
	if lacking <= 0 || largestBytes == 0 {
		return max(lacking, 0)
	}
	padded := make([]claim, len(claims))
	for i, c := range claims {
		padded[i] = claim{bytes: c.replicas * largestBytes, nodes: c.nodes}
	}
	wholeRoom := func(n *node) int64 { return roomOf(n) / largestBytes * largestBytes }
	return min(lacking, shortfall(padded, wholeRoom))
}

// shortfall is how many bytes of some claims find no room, if the nodes are shared out among them
// as well as can be. It is a maximum flow, by Edmonds and Karp. To serve the claims in turn would
// not do, since an early one may fill the only node that a later one can use.
func shortfall(claims []claim, roomOf func(*node) int64) (lacking int64) {
	s := sharing{claims: claims, free: map[*node]int64{}, users: map[*node][]int{}}
	for _, c := range claims {
		s.given = append(s.given, map[*node]int64{})
		for _, n := range c.nodes {
			s.free[n] = roomOf(n)
		}
	}
	for i, c := range claims {
		left := c.bytes
		for _, n := range c.nodes {
			left -= s.push([]hop{{claim: i, to: n}}, left)
		}
		for left > 0 {
			chain := s.findChain(i)
			if chain == nil {
				break
			}
			left -= s.push(chain, left)
		}
		lacking += left
	}
	return lacking
}

// sharing is the state of shortfall. It knows claims by their indexes.
type sharing struct {
	claims []claim
	free   map[*node]int64
	// given has each claim's bytes on each node, and users the claims that have had some there.
	given []map[*node]int64
	users map[*node][]int
}

// In a hop, a claim moves bytes to a node. from is nil for bytes that had no node yet.
type hop struct {
	claim    int
	from, to *node
}

// findChain returns the fewest hops that make room for a claim, or nil. The first of them goes to a
// node that has room, and each later one to the node that the one before it left.
func (s *sharing) findChain(first int) (chain []hop) {
	reachedBy := map[*node]hop{}
	isQueued := map[int]bool{first: true}
	for queue := []hop{{claim: first}}; len(queue) > 0; queue = queue[1:] {
		h := queue[0]
		for _, n := range s.claims[h.claim].nodes {
			if _, isReached := reachedBy[n]; isReached {
				continue
			}
			h.to = n
			reachedBy[n] = h
			if s.free[n] > 0 {
				for at := n; at != nil; at = reachedBy[at].from {
					chain = append(chain, reachedBy[at])
				}
				return chain
			}
			for _, user := range s.users[n] {
				if !isQueued[user] && s.given[user][n] > 0 {
					isQueued[user] = true
					queue = append(queue, hop{claim: user, from: n})
				}
			}
		}
	}
	return nil
}

// push moves up to so many bytes along a chain, and returns how many it could.
func (s *sharing) push(chain []hop, bytes int64) int64 {
	bytes = min(bytes, s.free[chain[0].to])
	for _, h := range chain[:len(chain)-1] {
		bytes = min(bytes, s.given[h.claim][h.from])
	}
	if bytes <= 0 {
		return 0
	}
	s.free[chain[0].to] -= bytes
	for _, h := range chain {
		given := s.given[h.claim]
		if _, isUser := given[h.to]; !isUser {
			s.users[h.to] = append(s.users[h.to], h.claim)
		}
		given[h.to] += bytes
		if h.from != nil {
			given[h.from] -= bytes
		}
	}
	return bytes
}
