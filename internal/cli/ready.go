package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/cmdline"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

const (
	// readyAttemptTimeout bounds one request to /readyz.
	readyAttemptTimeout = 3 * time.Second
	maxReadyAnswerBytes = 4096
)

type readyCmd struct {
	Process string        `arg:"" placeholder:"HOST:PORT" help:"A member, relay or storage node."`
	Wait    time.Duration `placeholder:"TIME" help:"Keep asking for this long, such as 2m."`
	cmdline.CertsFlag
}

func (readyCmd) Help() string {
	return `Exits with 0 if that one process is ready, and otherwise with 3 and the reason.

A member is ready if it may vote and the leader hears it. A relay is ready if it can get timestamps.
A storage node is ready if each of its replicas may vote, and either leads with a majority's
confirmation, or has heard from its leader and is not known to be behind it. Only what was heard
since the process started counts. A keeper is ready if the leader hears it.

It is the same as GET /readyz, for probes that cannot present a client certificate, such as those of
Kubernetes. The process's own certificate will do.

    meridian ready 10.0.0.1:2379 --certs certs/a --wait 2m`
}

func (c readyCmd) Run(ctx context.Context, m *machine.Machine) error {
	err := cmdline.CheckAddr("the argument", c.Process)
	if err != nil {
		return cmdline.BadInput(err)
	}
	id, err := c.Identity()
	if err != nil {
		return err
	}
	servers := []trust.Role{trust.Member, trust.Relay, trust.Store}
	dialer := port.Dialer{Machine: m, Identity: id, Expect: servers}
	web := &http.Client{Transport: dialer.HTTP(), Timeout: readyAttemptTimeout}
	deadline := time.Now().Add(c.Wait)
	for {
		err = askReady(ctx, web, c.Process)
		if err == nil {
			fmt.Println(c.Process, "is ready.")
			return nil
		}
		if time.Now().After(deadline) || !machine.Sleep(ctx, watchEvery) {
			return cmdline.Unavailable(fmt.Errorf("%s is not ready: %w", c.Process, err))
		}
	}
}

// askReady returns the reason why the process at addr is not ready, or nil.
func askReady(ctx context.Context, web *http.Client, addr string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/readyz", nil)
	if err != nil {
		return err
	}
	response, err := web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	reason, err := io.ReadAll(io.LimitReader(response.Body, maxReadyAnswerBytes))
	if err != nil {
		return err
	}
	return errors.New(strings.TrimSpace(string(reason)))
}
