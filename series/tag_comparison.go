package series

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// ComparisonOperator is the operator of a TagComparison.
type ComparisonOperator string

// The operators. Only NotEqual also compares text.
const (
	Less           ComparisonOperator = "<"
	LessOrEqual    ComparisonOperator = "<="
	Greater        ComparisonOperator = ">"
	GreaterOrEqual ComparisonOperator = ">="
	NotEqual       ComparisonOperator = "!="
)

// MaxTagComparisons limits the comparisons of a StreamFilter, each of which is applied to every stream.
const MaxTagComparisons = 64

var decimalPattern = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

// TagComparison selects the streams that have the tag Key, and whose value of it has the relation Operator to Value.
type TagComparison struct {
	Key      string
	Operator ComparisonOperator
	Value    string
}

func (c TagComparison) String() string { return c.Key + string(c.Operator) + c.Value }

func parseDecimal(text string) (number float64, isNumber bool) {
	text = strings.TrimSpace(text)
	number, err := strconv.ParseFloat(text, 64)
	return number, err == nil && decimalPattern.MatchString(text)
}

// splitDecimal takes a number that parseDecimal accepts, and returns it as sign times 0.digits times 10 to the power of exponent.
func splitDecimal(text string) (sign int, exponent int64, digits string) {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(strings.TrimSpace(text)), "e")
	exponent, _ = strconv.ParseInt(exponentText, 10, 32) // It is 0 without an exponent, and saturates.
	whole, fraction, _ := strings.Cut(strings.TrimLeft(mantissa, "+-"), ".")
	digits = strings.TrimLeft(whole+fraction, "0")
	if sign = min(len(digits), 1); mantissa[0] == '-' {
		sign = -sign
	}
	return sign, exponent + int64(len(digits)-len(fraction)), strings.TrimRight(digits, "0")
}

// compareExactly orders two decimal numbers whose float64 values can be equal, as those of long serial numbers are.
func compareExactly(first, second string) int {
	sign, exponent, digits := splitDecimal(first)
	otherSign, otherExponent, otherDigits := splitDecimal(second)
	return cmp.Or(cmp.Compare(sign, otherSign), sign*cmp.Or(cmp.Compare(exponent, otherExponent), strings.Compare(digits, otherDigits)))
}

// Validate returns an error with CodeInvalid unless c has a key, a known operator, and a value that the operator accepts.
func (c TagComparison) Validate() error {
	_, isNumber := parseDecimal(c.Value)
	switch {
	case c.Key == "" || !slices.Contains([]ComparisonOperator{Less, LessOrEqual, Greater, GreaterOrEqual, NotEqual}, c.Operator):
		return Errorf(CodeInvalid, "tag %.64q: expected a key and one of the operators =, !=, <, <=, > and >=", c)
	case len(c.Value) > MaxTagValueBytes:
		return Errorf(CodeInvalid, "tag %.64q: the value has %d bytes, limit is %d", c, len(c.Value), MaxTagValueBytes)
	case !isNumber && c.Operator != NotEqual:
		return Errorf(CodeInvalid, "tag %.64q: the operator %s needs a decimal number such as 230 or 13.8", c, c.Operator)
	}
	return nil
}

// evaluate fails if it compares a number with a tag such as "230 kV" or "13,8", which may be on either side of it.
func (c TagComparison) evaluate(stream Stream) (bool, error) {
	text, hasTag := stream.Tags[c.Key]
	bound, isNumeric := parseDecimal(c.Value)
	if !hasTag || !isNumeric {
		return hasTag && text != c.Value, nil
	}
	actual, isNumber := parseDecimal(text)
	if !isNumber && strings.ContainsFunc(text, unicode.IsDigit) {
		return false, Errorf(CodeInvalid, "tag %.64q: stream %q has the value %.64q, which is not a decimal number; correct that tag, or narrow the selection",
			c, stream.WithCanonicalName().Name, text)
	}
	order := cmp.Compare(actual, bound)
	if isNumber && order == 0 && text != c.Value {
		order = compareExactly(text, c.Value)
	}
	switch {
	case !isNumber:
		return c.Operator == NotEqual, nil
	case order < 0:
		return c.Operator == Less || c.Operator == LessOrEqual || c.Operator == NotEqual, nil
	case order > 0:
		return c.Operator == Greater || c.Operator == GreaterOrEqual || c.Operator == NotEqual, nil
	default:
		return c.Operator == LessOrEqual || c.Operator == GreaterOrEqual, nil
	}
}

// ValidateComparisons returns an error unless f.Comparisons are valid and at most MaxTagComparisons.
func (f *StreamFilter) ValidateComparisons() error {
	if len(f.Comparisons) > MaxTagComparisons {
		return Errorf(CodeTooLarge, "the filter has %d comparisons of tags, limit is %d", len(f.Comparisons), MaxTagComparisons)
	}
	for _, comparison := range f.Comparisons {
		if err := comparison.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// CheckComparable returns an error with CodeInvalid if f matches stream only because one of its tags, such as "230 kV", has no order.
func (f *StreamFilter) CheckComparable(stream Stream) error {
	for _, comparison := range f.Comparisons {
		if _, err := comparison.evaluate(stream); err != nil {
			return err
		}
	}
	return nil
}
