package program

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// readFlagsStrictly mends three ways in which kong would silently misread a command line. It keeps
// the space after a comma as part of a list's next item. It reads 010 as eight. And if a flag that
// takes one value is repeated, it keeps only the last, so that `drain --rack r1 --rack r2` would
// drain one rack.
func readFlagsStrictly(k *kong.Kong) error {
	return kong.Visit(k.Model, func(node kong.Visitable, next kong.Next) error {
		if flag, isFlag := node.(*kong.Flag); isFlag {
			switch {
			case flag.Target.Type() == reflect.TypeFor[[]string]():
				flag.Mapper = trimmingItems(flag.Mapper)
			case !flag.IsCumulative() && !flag.IsBool():
				flag.Mapper = refusingAnotherValue(flag.Value)
			}
		}
		if value, isValue := node.(*kong.Value); isValue && isInteger(value.Target.Type()) {
			value.Mapper = refusingOctal(value.Mapper)
		}
		return next(nil)
	})
}

func isInteger(t reflect.Type) bool {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return reflect.Zero(t).CanInt() || reflect.Zero(t).CanUint()
}

var octal = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

func refusingOctal(decoder kong.Mapper) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		if text := ctx.Scan.Peek().String(); octal.MatchString(text) {
			return fmt.Errorf("%s could be octal or decimal: leave out the leading zeros", text)
		}
		return decoder.Decode(ctx, target)
	}
}

func trimmingItems(decoder kong.Mapper) kong.MapperFunc {
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		err := decoder.Decode(ctx, target)
		items := target.Interface().([]string)
		for i := range items {
			items[i] = strings.TrimSpace(items[i])
		}
		isEmpty := func(item string) bool { return item == "" }
		target.Set(reflect.ValueOf(slices.DeleteFunc(items, isEmpty)))
		return err
	}
}

func refusingAnotherValue(flag *kong.Value) kong.MapperFunc {
	decoder := flag.Mapper
	var earlier []string
	return func(ctx *kong.DecodeContext, target reflect.Value) error {
		// A default, or a value from the environment, is decoded straight into the flag's field.
		if target.Addr().Pointer() != flag.Target.Addr().Pointer() {
			earlier = slices.Compact(append(earlier, ctx.Scan.Peek().String()))
		}
		if len(earlier) > 1 {
			return fmt.Errorf("it takes one value, and is given both %q and %q",
				earlier[0], earlier[1])
		}
		return decoder.Decode(ctx, target)
	}
}
