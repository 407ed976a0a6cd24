package textformat

import (
	"math"
	"math/bits"
	"strconv"
	"strings"
)

// maxMantissaDigits is the number of decimal digits that always fit in a uint64.
const maxMantissaDigits = 19

var powersOfFive = func() (powers [maxMantissaDigits + 1]uint64) {
	powers[0] = 1
	for exponent := 1; exponent < len(powers); exponent++ {
		powers[exponent] = 5 * powers[exponent-1]
	}
	return powers
}()

// ParseFloat has the result of strconv.ParseFloat, but refuses the underscores of Go's syntax. It has its own path for plain
// decimals, because strconv takes its slowest one for a float32 that is printed
// with all of its digits, which is the usual form of a sensor's value.
func ParseFloat[T string | []byte](text T) (float64, bool) {
	digits := text
	if len(text) > 0 && text[0] == '-' {
		digits = text[1:]
	}
	mantissa, index := accumulateDigits(0, digits, 0)
	digitCount, fractionLength := index, 0
	if index < len(digits) && digits[index] == '.' {
		mantissa, index = accumulateDigits(mantissa, digits, index+1)
		digitCount, fractionLength = index-1, index-1-digitCount
	}
	if index < len(digits) || digitCount == 0 || digitCount > maxMantissaDigits {
		value, err := strconv.ParseFloat(string(text), 64)
		return value, err == nil && !strings.Contains(string(text), "_")
	}
	// mantissa / 10^n = mantissa / 5^n / 2^n. The quotient of the normalized
	// operands has 63 or 64 bits; with a sticky bit, it rounds correctly to 53.
	divisor := powersOfFive[fractionLength]
	mantissaShift, divisorShift := bits.LeadingZeros64(mantissa), bits.LeadingZeros64(divisor)
	mantissa <<= mantissaShift
	quotient, remainder := bits.Div64(mantissa>>1, mantissa<<63, divisor<<divisorShift)
	const exponentBias, exponentShift = 1023, 52
	scale := math.Float64frombits(uint64(exponentBias+divisorShift-mantissaShift-63-fractionLength) << exponentShift)
	value := float64(quotient|min(remainder, 1)) * scale
	if len(digits) < len(text) {
		value = -value
	}
	return value, true
}

// ParseInt has the result of strconv.ParseInt in base 10.
func ParseInt[T string | []byte](text T) (int64, bool) {
	if magnitude, end := accumulateDigits(0, text, 0); end == len(text) && end > 0 && end <= maxMantissaDigits {
		return int64(magnitude), magnitude <= math.MaxInt64
	}
	value, err := strconv.ParseInt(string(text), 10, 64)
	return value, err == nil
}

// accumulateDigits appends the digits from text[index] on to number, modulo 2^64.
func accumulateDigits[T string | []byte](number uint64, text T, index int) (result uint64, end int) {
	for ; index < len(text) && text[index]-'0' <= 9; index++ {
		number = number*10 + uint64(text[index]-'0')
	}
	return number, index
}

// ParseWord parses an unsigned integer of at most bitSize bits: decimal, or with the prefix 0x, 0b or 0o. It refuses
// underscores, and a leading zero, which can mean octal, decimal or hexadecimal.
func ParseWord(text string, bitSize int) (uint64, bool) {
	isPadded := len(text) > 1 && text[0] == '0' && text[1]-'0' <= 9 && strings.Trim(text, "0") != ""
	value, err := strconv.ParseUint(text, 0, bitSize)
	return value, err == nil && !isPadded && !strings.Contains(text, "_")
}
