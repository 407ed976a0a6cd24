package main

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// registerNumberMappers replaces the parsers of kong, which accept Go's syntax: 1_0 is 10 there, and 0060 is 48.
func registerNumberMappers(parser *kong.Kong) error {
	for _, kind := range []reflect.Kind{
		reflect.Int, reflect.Int32, reflect.Int64, reflect.Uint, reflect.Uint16, reflect.Uint32, reflect.Uint64, reflect.Float64,
	} {
		if err := kong.KindMapper(kind, kong.MapperFunc(decodeNumber)).Apply(parser); err != nil {
			return err
		}
	}
	return nil
}

func decodeNumber(input *kong.DecodeContext, target reflect.Value) error {
	token, err := input.Scan.PopValue("number")
	if err != nil {
		return err
	}
	text := fmt.Sprint(token.Value)
	if target.CanFloat() {
		value, ok := textformat.ParseFloat(text)
		if !ok {
			return fmt.Errorf("expected a number but got %q", text)
		}
		target.SetFloat(value)
		return nil
	}
	digits, isNegative := strings.CutPrefix(strings.TrimPrefix(text, "+"), "-")
	bitCount := target.Type().Bits()
	if target.CanInt() {
		bitCount--
	}
	magnitude, ok := textformat.ParseWord(digits, bitCount)
	switch {
	case !ok || isNegative && target.CanUint():
		return fmt.Errorf("expected an integer of type %s, without leading zeros or underscores, but got %q", target.Kind(), text)
	case target.CanUint():
		target.SetUint(magnitude)
	case isNegative:
		target.SetInt(-int64(magnitude))
	default:
		target.SetInt(int64(magnitude))
	}
	return nil
}
