package codec

import (
	"slices"
	"testing"
)

func TestDecodeReturnsEncodedPoints(t *testing.T) {
	times, values := []int64{-5, 7, 1 << 62}, []float64{1.5, -0.1, 1e300}
	actualTimes, actualValues, err := Decode(Append(nil, times, values), nil, nil)
	if err != nil || !slices.Equal(actualTimes, times) || !slices.Equal(actualValues, values) {
		t.Fatalf("Decode returned %v, %v, %v, expected %v, %v", actualTimes, actualValues, err, times, values)
	}
}
