package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// idMapper reads the ID of a node or a range.
func idMapper(noun string) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("ID", &text); err != nil {
			return err
		}
		id, err := strconv.ParseUint(strings.TrimSpace(text), 10, 63)
		if err != nil || id == 0 {
			return fmt.Errorf("%q is not a %s's ID: give a number from `meridian %[2]s list`",
				text, noun)
		}
		target.SetUint(id)
		return nil
	}
}

// JSONFlag is taken by every command that prints a result.
type JSONFlag struct {
	// JSON gives output with stable keys. It is off because people read most output, so turn it on
	// in scripts. Nothing was measured, and there is no journal entry.
	JSON bool `name:"json" help:"Print JSON, for scripts."`
}

// PrintJSON writes a result to stdout.
func PrintJSON(value any) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	out.SetEscapeHTML(false)
	return out.Encode(value)
}
