package simos

// All processes share one address space. These few variables must differ among them, so they are
// exchanged whenever Go's scheduler turns to another process.

import (
	"log"
	"log/slog"
	"os"
	"strings"
	"sync"
	_ "unsafe" // for go:linkname

	"github.com/ledgerline/meridian/client/eventloop"
	"github.com/ledgerline/meridian/internal/logqueue"
)

var (
	//go:linkname environment syscall.envs
	environment []string
	//go:linkname environmentIndex syscall.env
	environmentIndex map[string]int
	//go:linkname defaultLog log.std
	defaultLog *log.Logger
	//go:linkname defaultSlog log/slog.defaultLogger
	defaultSlog *slog.Logger
	// Pebble refuses to lock a file that it believes its own process to have locked.
	//
	//go:linkname pebbleLocks github.com/cockroachdb/pebble/v2/vfs.lockedFiles
	pebbleLocks struct {
		_     sync.Mutex
		files map[string]bool
	}
)

// firstSlog is the logger with which a process starts. It writes to defaultLog.
var firstSlog = slog.Default()

func newGlobals(args, env []string) []global {
	index := map[string]int{}
	for i, variable := range env {
		name, _, _ := strings.Cut(variable, "=")
		index[name] = i
	}
	return []global{
		own(&os.Args, args),
		own(&environment, env),
		own(&environmentIndex, index),
		own(&defaultLog, log.New(os.Stderr, "", log.LstdFlags)),
		own(&defaultSlog, firstSlog),
		own(&pebbleLocks.files, nil),
		own(&eventloop.Shared, new(eventloop.Pool)),
		own(&logqueue.Stderr, logqueue.New(os.Stderr)),
	}
}

// global exchanges a variable's value with the one that a process keeps for it. So while that
// process runs, it keeps the test's value.
type global func()

func own[T any](variable *T, kept T) global {
	return func() { *variable, kept = kept, *variable }
}

func (p *process) swapGlobals() {
	for _, swap := range p.globals {
		swap()
	}
}
