package main

import (
	"fmt"
	"os"
	"testing"
	"time"
)

func TestOnlyAVoteThatWasCountedMustBeRemembered(t *testing.T) {
	type line struct {
		words      string
		node, term int
	}
	vote := line{sawVote, 2, 5}
	win := line{sawWin, 1, 5}
	for name, c := range map[string]struct {
		lines    []line
		findings int
	}{
		"lost before it was sent": {[]line{vote, vote, win}, 0},
		"a later term":            {[]line{vote, win, {sawVote, 2, 6}}, 0},
		"another node learns":     {[]line{vote, win, {sawTerm, 3, 5}}, 0},
		"the term is won again":   {[]line{vote, win, vote, win}, 1},
		"the voter learns again":  {[]line{vote, win, {sawTerm, 2, 5}}, 1},
		"two winners":             {[]line{win, {sawWin, 2, 5}}, 1},
	} {
		l := &lab{dir: t.TempDir()}
		l.record.Began = time.Unix(1_800_000_000, 0)
		m := &machine{lab: l, name: "s0"}
		log, err := os.Create(m.logPath())
		if err != nil {
			t.Fatal(err)
		}
		tails := tailLogs([]*machine{m})
		for i, line := range c.lines {
			at := l.record.Began.Add(time.Duration(i) * second).Format(time.RFC3339)
			fmt.Fprintf(log, "time=%s level=DEBUG %s node=%d range=7 term=%d\n",
				at, line.words, line.node, line.term)
		}
		log.Close()
		l.recordLists(tails, 0, never)
		if found := (judge{"", judgeVotes}).run(&l.record); len(found) != c.findings {
			t.Errorf("%s: the findings are %+v", name, found)
		}
	}
}
