package register

import (
	"fmt"
	"time"

	"github.com/anishathalye/porcupine"
)

const checkTimeout = time.Minute // For one register.

type value int64

const (
	empty   value = 0
	garbled value = -1 // Never written.
)

type kind int

const (
	get kind = iota
	put
	swap // Writes only if the register holds expect, and reads it either way.
	kinds
)

type operation struct {
	kind                kind
	write, expect, read value
	call, done          time.Duration
	// unknown is a write that was not answered: it may take effect at any later time, or never.
	unknown bool
}

// after is what the register holds once the operation has taken effect.
func (op operation) after() value {
	if op.kind == put || (op.kind == swap && op.read == op.expect) {
		return op.write
	}
	return op.read
}

var model = porcupine.Model{
	Init: func() any { return empty },
	Step: func(state, input, _ any) (bool, any) {
		op := input.(operation)
		return op.kind == put || op.read == state.(value), op.after()
	},
}

func check(histories [][]operation) (report Report, err error) {
	for register, history := range histories {
		for _, op := range history {
			if op.unknown {
				report.Unknown++
			} else {
				report.Operations++
			}
		}
		switch porcupine.CheckOperationsTimeout(
			model, resolveUnknownWrites(history), checkTimeout,
		) {
		case porcupine.Illegal:
			report.Violations++
			report.Problems = append(report.Problems,
				fmt.Sprintf("register %d is not linearizable, from %v into the run",
					register, firstIllegal(history)))
		case porcupine.Unknown:
			err = fmt.Errorf("the %d operations on register %d could not be checked in %v",
				len(history), register, checkTimeout)
		}
	}
	return report, err
}

// resolveUnknownWrites converts a history for Porcupine, and leaves no write whose outcome is
// unknown, since each of those would double the search. Every write has a unique value. So if that
// value was ever read, the write had taken effect by the end of the first such read. If it was
// never read, the write can be left out.
func resolveUnknownWrites(history []operation) (operations []porcupine.Operation) {
	firstRead := map[value]time.Duration{}
	for _, op := range history {
		at, seen := firstRead[op.read]
		if op.kind != put && !op.unknown && (!seen || op.done < at) {
			firstRead[op.read] = op.done
		}
	}
	for _, op := range history {
		if op.unknown {
			at, seen := firstRead[op.write]
			if !seen {
				continue
			}
			op.read = op.expect
			op.done = max(op.call, at)
		}
		operations = append(operations, porcupine.Operation{
			Input:  op,
			Call:   int64(op.call),
			Return: int64(op.done),
		})
	}
	return operations
}

// firstIllegal estimates when a history stops being linearizable: it is the end of the latest
// operation that a partial linearization ends with.
func firstIllegal(history []operation) (at time.Duration) {
	_, info := porcupine.CheckOperationsVerbose(model, resolveUnknownWrites(history), checkTimeout)
	for _, partition := range info.PartialLinearizationsOperations() {
		for _, legal := range partition {
			if len(legal) > 0 {
				at = max(at, time.Duration(legal[len(legal)-1].Return))
			}
		}
	}
	return at.Round(time.Millisecond)
}
