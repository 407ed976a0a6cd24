package c37118_test

import (
	"testing"

	"github.com/phasordb/phasordb/internal/formats/c37118"
)

func TestFractionRoundsToNearestNanosecond(t *testing.T) {
	actual := new(c37118.Clock).ConvertTime(c37118.Frame{Seconds: 1217606730, Fraction: 2013266}, 1<<24-1)
	if expected := int64(1217606730_120000012); actual != expected {
		t.Fatalf("the time is %d, expected %d", actual, expected)
	}
}

func TestLeapSecondKeepsOrderAndMovesNoOtherFrame(t *testing.T) {
	const midnight, pending, occurred, deleted = 1483228800, 0x10, 0x20, 0x40
	type second struct {
		number     uint32
		flags      byte
		isInserted bool
	}
	for name, seconds := range map[string][]second{
		"midnight is repeated":    {{midnight - 1, pending, false}, {midnight, pending, true}, {midnight, occurred, false}},
		"last second is repeated": {{midnight - 1, pending, false}, {midnight - 1, occurred, true}, {midnight, occurred, false}},
		"second is deleted":       {{midnight - 2, pending | deleted, false}, {midnight, occurred | deleted, false}},
		"following midnight":      {{midnight + 86399, occurred, false}, {midnight + 86400, occurred, false}},
	} {
		var clock c37118.Clock
		var previous int64
		for _, second := range seconds {
			for index := range uint32(120) {
				actual := clock.ConvertTime(c37118.Frame{Seconds: second.number, TimeQuality: second.flags, Fraction: index * 1000}, 120_000)
				expected := int64(second.number)*1e9 + (int64(index)*1e9+60)/120
				isCorrect := actual == expected
				if second.isInserted {
					isCorrect = actual >= midnight*1e9-100_000 && actual < midnight*1e9
				}
				if !isCorrect || actual <= previous {
					t.Fatalf("%s: frame %d of %+v has time %d, after %d", name, index, second, actual, previous)
				}
				previous = actual
			}
		}
	}
}
