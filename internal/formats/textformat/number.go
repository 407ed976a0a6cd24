// Package textformat converts times, durations and values to and from the text
// that people type and that the HTTP API, the CLI and CSV files contain. Times
// never pass through float64.
package textformat

import (
	"math"
	"math/bits"
	"strconv"
	"strings"
)

// QuietNaN is the value of the text "NaN". Text does not preserve the sign or
// the payload of a NaN.
var QuietNaN = math.Float64frombits(0x7ff8000000000000)

// AppendFloat appends the shortest text that parses to value. The non-finite
// values are NaN, Infinity and -Infinity.
func AppendFloat(buffer []byte, value float64) []byte {
	switch magnitude := math.Abs(value); {
	case magnitude >= 1e-6 && magnitude < 1e15:
		return strconv.AppendFloat(buffer, value, 'f', -1, 64)
	case math.IsNaN(value):
		return append(buffer, "NaN"...)
	case math.IsInf(value, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(value, -1):
		return append(buffer, "-Infinity"...)
	case value == 0 && math.Signbit(value):
		return append(buffer, "-0.0"...) // Parsers that read "-0" as an integer lose the sign.
	default:
		return strconv.AppendFloat(buffer, value, 'g', -1, 64)
	}
}

// AppendJSONFloat is AppendFloat with the non-finite values as JSON strings.
func AppendJSONFloat(buffer []byte, value float64) []byte {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return append(AppendFloat(append(buffer, '"'), value), '"')
	}
	return AppendFloat(buffer, value)
}

// ParseScaled returns the decimal number text multiplied by the positive
// scale and rounded to the nearest integer. It reports false if text is not of
// the form [sign]digits[.digits], or if the result overflows.
func ParseScaled(text string, scale int64) (int64, bool) {
	unsigned, isNegative := strings.CutPrefix(text, "-")
	if !isNegative {
		unsigned = strings.TrimPrefix(text, "+")
	}
	wholeDigits, fractionDigits, _ := strings.Cut(unsigned, ".")
	whole, err := strconv.ParseUint(wholeDigits, 10, 64)
	if err != nil {
		return 0, false
	}
	numerator, denominator := uint64(0), uint64(1)
	for _, digit := range []byte(fractionDigits) {
		if digit < '0' || digit > '9' {
			return 0, false
		}
		if denominator < 1e18 {
			numerator, denominator = numerator*10+uint64(digit-'0'), denominator*10
		}
	}
	high, low := bits.Mul64(numerator, uint64(scale))
	fraction, remainder := bits.Div64(high, low, denominator)
	if 2*remainder >= denominator {
		fraction++
	}
	overflow, product := bits.Mul64(whole, uint64(scale))
	magnitude, carry := bits.Add64(product, fraction, 0)
	switch {
	case overflow != 0 || carry != 0:
		return 0, false
	case isNegative:
		return -int64(magnitude), magnitude <= 1<<63
	default:
		return int64(magnitude), magnitude < 1<<63
	}
}
