package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/ledgerline/meridian/internal/admin"
	"github.com/ledgerline/meridian/internal/machine"
	"github.com/ledgerline/meridian/internal/port"
)

// operatorFlags are taken by every command that calls the admin API.
type operatorFlags struct {
	AddrFlag
	CertsFlag
	JSONFlag

	api *admin.Client
}

// AfterApply makes the client.
func (f *operatorFlags) AfterApply(m *machine.Machine) error {
	if err := f.AddrFlag.AfterApply(); err != nil {
		return err
	}
	id, err := f.Identity()
	f.api = admin.NewClient(f.Addr, port.Dialer{Machine: m, Identity: id})
	return err
}

// show reads a path, and prints it as JSON or for people.
func show[T any](ctx context.Context, f operatorFlags, path string, forPeople func(T)) error {
	var answer T
	if err := f.api.Get(ctx, path, &answer); err != nil {
		return err
	}
	return present(f, answer, forPeople)
}

// act posts a request, and prints the answer as JSON or for people.
func act[T any](ctx context.Context, f operatorFlags, path string, request any, forPeople func(T)) error {
	var answer T
	if err := f.api.Post(ctx, path, request, &answer); err != nil {
		return err
	}
	return present(f, answer, forPeople)
}

func present[T any](f operatorFlags, value T, forPeople func(T)) error {
	if f.JSON {
		return PrintJSON(value)
	}
	forPeople(value)
	return nil
}

// say is for an answer that is always put in the same words.
func say(format string, args ...any) func(any) {
	return func(any) { fmt.Printf(format+"\n", args...) }
}

type yesFlag struct {
	Yes bool `short:"y" help:"Do not ask first."`
}

// confirm asks before something dangerous. No answer, as in a script, is a no.
func (f yesFlag) confirm(ctx context.Context, format string, args ...any) error {
	if f.Yes {
		return nil
	}
	fmt.Fprintf(os.Stderr, format+" [y/N] ", args...)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- line
	}()
	var answer string
	select {
	case answer = <-answers:
	case <-ctx.Done():
	}
	if answer == "" || !isTerminal(os.Stdin) {
		fmt.Fprintln(os.Stderr)
	}
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer == "y" || answer == "yes" {
		return nil
	}
	return Refused(errors.New("nothing was changed: answer y, or add --yes"))
}

type waitFlag struct {
	NoWait bool `help:"Return once the work is accepted."`
}

const (
	watchEvery = 200 * time.Millisecond
	// logProgressEvery applies when progress goes to a file, where each line stays.
	logProgressEvery = 5 * time.Second
	// watchPatience is how long the cluster may be without a leader while work is watched.
	watchPatience = 30 * time.Second
)

// watch shows on stderr what look returns, until that is "" or an error. It rides through a failover.
func (f waitFlag) watch(ctx context.Context, look func() (progress string, err error)) error {
	if f.NoWait {
		return nil
	}
	live := isTerminal(os.Stderr)
	if live {
		defer fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
	for answered, logged := time.Now(), time.Now(); ; time.Sleep(watchEvery) {
		progress, err := look()
		switch {
		case ctx.Err() != nil:
			return errors.New("stopped watching; the work goes on, and `meridian moves` shows it")
		case admin.StatusOf(err) >= http.StatusBadGateway && time.Since(answered) < watchPatience:
			progress = "waiting for a leader"
		case err != nil || progress == "":
			return err
		default:
			answered = time.Now()
		}
		if live {
			fmt.Fprintf(os.Stderr, "\r\x1b[K\x1b[?7l%s\x1b[?7h", progress) // Without wrapping, or \r could not erase it.
		} else if time.Since(logged) >= logProgressEvery {
			fmt.Fprintln(os.Stderr, progress)
			logged = time.Now()
		}
	}
}
