package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// Set changes one of the cluster's settings, as `meridian settings set` does.
func (c *Cluster) Set(ctx context.Context, name, value string) error {
	return c.post(ctx, "/api/settings", map[string]string{name: value})
}

// SetGCLifetime does what `meridian gc set --lifetime` does.
func (c *Cluster) SetGCLifetime(ctx context.Context, lifetime time.Duration) error {
	return c.post(ctx, "/api/gc", map[string]time.Duration{"lifetime_ns": lifetime})
}

// post repeats an operator's request until the leader has accepted it.
func (c *Cluster) post(ctx context.Context, path string, fields any) error {
	body, _ := json.Marshal(fields)
	return Await(ctx, func() error {
		leader, err := c.Leader(ctx)
		if err != nil {
			return err
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost,
			"http://"+leader.Addr+path, bytes.NewReader(body))
		if err != nil {
			return err
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := c.http.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if said, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("cannot set %s: %s: %s", body, response.Status, said)
		}
		return nil
	})
}

// foundAdmittingClientGo founds the cluster before any storage node runs, so that none of them ever
// hears that client-go is refused.
func (c *Cluster) foundAdmittingClientGo(ctx context.Context) error {
	for _, n := range c.Members {
		if err := n.Revive(); err != nil {
			return err
		}
	}
	if err := c.Init(ctx); err != nil {
		return err
	}
	return c.Set(ctx, "admit_client_go", "true")
}
