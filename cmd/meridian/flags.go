package main

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/ledgerline/meridian/internal/port"
	"github.com/ledgerline/meridian/internal/trust"
)

type logFlags struct {
	LogLevel  slog.Level `default:"info" env:"MERIDIAN_LOG_LEVEL" placeholder:"LEVEL" help:"Log at debug, info, warn or error."`
	LogFormat string     `default:"text" env:"MERIDIAN_LOG_FORMAT" placeholder:"FORMAT" enum:"text,json" help:"Log as text or json."`
}

func (f logFlags) logger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

// addrFlag says where the cluster is.
type addrFlag struct {
	Addr []string `env:"MERIDIAN_ADDR" default:"127.0.0.1:2379" placeholder:"HOST:PORT" help:"One or more members, separated by commas."`
}

// AfterApply drops the scheme that PD's tools put before an address, and refuses what is no address.
func (f *addrFlag) AfterApply() error {
	if len(f.Addr) == 0 {
		return fmt.Errorf("--addr is empty: give a member's HOST:PORT")
	}
	for i, addr := range f.Addr {
		addr = strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(addr), "http://"), "https://")
		f.Addr[i] = strings.TrimSuffix(addr, "/")
		if err := checkAddr("--addr", f.Addr[i]); err != nil {
			return err
		}
	}
	return nil
}

func checkAddr(flag, addr string) error {
	_, number, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = strconv.ParseUint(number, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s %q is not an address: write HOST:PORT, such as 127.0.0.1:2379", flag, addr)
	}
	return nil
}

// idMapper reads the ID of a node or a range.
func idMapper(noun string) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("ID", &text); err != nil {
			return err
		}
		id, err := strconv.ParseUint(text, 10, 63)
		if err != nil || id == 0 {
			return fmt.Errorf("%q is not a %s's ID: give a number from `meridian %[2]s list`", text, noun)
		}
		target.SetUint(id)
		return nil
	}
}

type jsonFlag struct {
	JSON bool `name:"json" help:"Print JSON, for scripts."`
}

func printJSON(value any) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	out.SetEscapeHTML(false)
	return out.Encode(value)
}

type certsFlag struct {
	Certs string `env:"MERIDIAN_CERTS" placeholder:"DIR" help:"Use mutual TLS, with a directory made by 'meridian cert'."`
}

// identity is nil without --certs.
func (f certsFlag) identity() (*trust.Identity, error) {
	if f.Certs == "" {
		return nil, nil
	}
	id, err := trust.Load(f.Certs)
	return id, badInput(err)
}

// serverFlags are taken by every command that listens.
type serverFlags struct {
	certsFlag
	Insecure bool `help:"Allow listening beyond loopback without TLS."`
}

// listen opens the one port of a server that acts in the given role.
func (f serverFlags) listen(addr string, role trust.Role) (*port.Port, *trust.Identity, error) {
	if err := checkAddr("--listen", addr); err != nil {
		return nil, nil, badInput(err)
	}
	id, err := f.identity()
	if err != nil {
		return nil, nil, err
	}
	if self := id.Self(); !self.Is(role) {
		return nil, nil, badInput(fmt.Errorf("the certificate in %s has the role %s: make one with `meridian cert issue --role %s`",
			f.Certs, self.Role, role))
	}
	if id == nil && !f.Insecure && !port.IsLoopback(addr) {
		return nil, nil, badInput(fmt.Errorf("%s can be reached from other machines, and anyone there could change the cluster: "+
			"add --certs DIR (see `meridian cert --help`), or accept that with --insecure", addr))
	}
	p, err := port.Listen(addr, id)
	return p, id, err
}
