package cluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
)

// foundedPath is a file that exists once the cluster in this directory has been founded.
func (c *Cluster) foundedPath() string { return filepath.Join(c.config.Dir, "founded") }

// Init does what `meridian init` does: once the members run, it founds the cluster, unless that has
// been done. Start calls it only in a new directory, so that members which a test has wiped never
// found a second cluster.
func (c *Cluster) Init(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := Await(ctx, func() error {
		for _, n := range c.Members {
			crash := n.Crash()
			if crash != nil {
				cancel()
				return crash
			}
		}
		return c.askToFound(ctx, c.Members[0])
	})
	if err != nil {
		return err
	}
	return os.WriteFile(c.foundedPath(), nil, 0o600)
}

// askToFound returns nil if the cluster has been founded. Otherwise it asks the member to found it,
// and returns an error so that the caller checks again.
func (c *Cluster) askToFound(ctx context.Context, n *Node) error {
	status, err := c.Status(ctx, n)
	if err != nil || status.Cluster != 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost,
		"http://"+n.Addr+"/api/init", nil)
	if err != nil {
		return err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	response.Body.Close()
	return fmt.Errorf("the cluster has not formed: %s answered %s, and says: %s",
		n.Name, response.Status, status.Waiting)
}
