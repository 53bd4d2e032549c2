package cmdline

import (
	"fmt"
	"reflect"
	"time"

	"github.com/alecthomas/kong"
	"github.com/xhit/go-str2duration/v2"
)

// Durations makes a parser take days and weeks too, as in 7d.
var Durations = kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(
	func(ctx *kong.DecodeContext, target reflect.Value) error {
		var text string
		if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
			return err
		}
		parsed, err := str2duration.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("%q is no duration: give a number with its unit, "+
				"such as 90s, 1h30m or 7d", text)
		}
		target.SetInt(int64(parsed))
		return nil
	}))
