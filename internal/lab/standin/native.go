package standin

// This file implements as little of Meridian's own protocols as its client needs: timestamps over
// TCP, and routes.

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"net"
	"net/http"

	"github.com/ledgerline/meridian/client"
	"github.com/ledgerline/meridian/client/fastlane"
)

func (c *Cluster) serveFastLane(conn net.Conn) {
	defer conn.Close()
	session, _, err := fastlane.Accept(conn)
	if err != nil {
		return
	}
	session.Welcome(header.ClusterId)
	for f, err := session.Read(); err == nil; f, err = session.Read() {
		switch f.Kind {
		case fastlane.Ask:
			last := c.issue(binary.LittleEndian.Uint32(f.Body))
			body := binary.LittleEndian.AppendUint64(nil, last)
			session.Send(fastlane.Frame{Kind: fastlane.Answer, Serial: f.Serial, Body: body})
		case fastlane.Check:
			session.Send(fastlane.Frame{Kind: fastlane.Roster})
		}
	}
}

func (c *Cluster) serveRoute(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Meridian-Cluster", "1")
	position, err := hex.DecodeString(r.FormValue("key"))
	if err != nil || r.URL.Path != "/route/v1" {
		http.NotFound(w, r)
		return
	}
	c.mu.Lock()
	s := *c.ranges[c.indexOf(position)]
	c.mu.Unlock()
	route := client.Route{Range: s.id, Start: s.Start, End: s.End}
	route.Epoch.Version = s.version
	route.Replicas = []client.Replica{{ID: leader.Id, Node: leader.StoreId, Addr: c.Addrs[0]}}
	_ = json.NewEncoder(w).Encode(route) // The caller may have left.
}
