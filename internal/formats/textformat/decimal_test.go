package textformat

import (
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
)

func compareWithStrconv(t *testing.T, text string) {
	expected, err := strconv.ParseFloat(text, 64)
	if actual, ok := ParseFloat([]byte(text)); ok != (err == nil && !strings.Contains(text, "_")) || ok && math.Float64bits(actual) != math.Float64bits(expected) {
		t.Fatalf("ParseFloat(%q) = %v, %t, expected %v, %v", text, actual, ok, expected, err)
	}
	expectedInteger, err := strconv.ParseInt(text, 10, 64)
	if actual, ok := ParseInt(text); ok != (err == nil) || ok && actual != expectedInteger {
		t.Fatalf("ParseInt(%q) = %v, %t, expected %v, %v", text, actual, ok, expectedInteger, err)
	}
}

func TestParsersAgreeWithStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		digits := strconv.FormatUint(random.Uint64()>>random.IntN(64), 10)
		point := random.IntN(len(digits) + 1)
		// An odd number of 54 bits is halfway between two floats, and so is its quotient by a power of two.
		halfway, shift := random.Uint64()>>10|1<<53|1, random.IntN(4)
		tie := strconv.FormatUint(halfway*powersOfFive[shift], 10)
		for _, text := range []string{
			digits, digits[:point] + "." + digits[point:], tie[:len(tie)-shift] + "." + tie[len(tie)-shift:],
			strconv.FormatFloat(float64(float32(300*random.NormFloat64())), 'f', -1, 64),
		} {
			compareWithStrconv(t, text)
		}
	}
}

func FuzzParsersAgreeWithStrconv(f *testing.F) {
	for _, text := range []string{"", "-", ".", "-0", "0.0", "1e5", "+1", "1.2.3", "9223372036854775808", ".0000000000000000001", "9999999999999999999"} {
		f.Add(text)
	}
	f.Fuzz(compareWithStrconv)
}

func TestGoSyntaxIsRefused(t *testing.T) {
	for _, text := range []string{"1_0", "1_000.5", "1e1_0", "0x_1p4"} {
		if value, ok := ParseFloat(text); ok {
			t.Errorf("ParseFloat(%q) returned %v, expected an error", text, value)
		}
	}
	for text, expected := range map[string]int{"0": 0, "0000": 0, "400": 400, "0x0400": 1024, "0b11": 3, "0400": -1, "1_0": -1, "0x1_0": -1, "65536": -1} {
		if value, ok := ParseWord(text, 16); ok != (expected >= 0) || ok && int(value) != expected {
			t.Errorf("ParseWord(%q) returned %d, %v, expected %d", text, value, ok, expected)
		}
	}
}
