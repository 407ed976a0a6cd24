package synth

import (
	"math"
	"slices"
	"testing"
)

func TestOneChannelAtAnyIndexEqualsItsColumnInSequentialFrames(t *testing.T) {
	const channelCount, frameCount, firstIndex = 23, 4000, 1777
	for _, model := range valueModels {
		fleet := Fleet{Prefix: "test", Seed: 3, RateHz: 120, Values: model, NaNFraction: 0.01}
		channels := fleet.NewChannels(5, channelCount)
		frames, generator := make([]float64, channelCount*frameCount), fleet.NewGenerator(channels...)
		for index := 0; index < frameCount; index += 4 {
			generator.Fill(int64(index), frames[index*channelCount:][:4*channelCount])
		}
		if !slices.ContainsFunc(frames, math.IsNaN) {
			t.Errorf("model=%s: no value is NaN", model)
		}
		for column, channel := range channels {
			values, single := make([]float64, frameCount-firstIndex), fleet.NewGenerator(channel)
			single.Fill(firstIndex+9, values)
			single.Fill(firstIndex, values)
			for offset, actual := range values {
				if expected := frames[(firstIndex+offset)*channelCount+column]; math.Float64bits(actual) != math.Float64bits(expected) {
					t.Fatalf("model=%s column=%d index=%d: value=%v, expected %v", model, column, firstIndex+offset, actual, expected)
				}
			}
		}
	}
}

func TestWalkHasUniformIndependentFloat32Steps(t *testing.T) {
	fleet := Fleet{Values: ValuesWalk, RateHz: 120}
	values := make([]float64, 200_000)
	fleet.NewGenerator(fleet.NewChannels(150, 1)...).Fill(0, values)
	previous, previousStep, squareSum, productSum := 250.0, 0.0, 0.0, 0.0
	for index, value := range values {
		step := value - previous
		if float64(float32(value)) != value || math.Abs(step) > 0.0501 {
			t.Fatalf("index=%d: value=%v follows %v", index, value, previous)
		}
		squareSum, productSum = squareSum+step*step, productSum+step*previousStep
		previous, previousStep = value, step
	}
	if actual, expected := math.Sqrt(squareSum/float64(len(values))), maxWalkStep/math.Sqrt(3); math.Abs(actual/expected-1) > 0.01 {
		t.Errorf("standard deviation of steps=%v, expected %v", actual, expected)
	}
	if correlation := productSum / squareSum; math.Abs(correlation) > 0.02 {
		t.Errorf("correlation of consecutive steps=%v, expected 0", correlation)
	}
}

func TestVoltageSagsOccasionally(t *testing.T) {
	fleet := Fleet{Values: ValuesFloat32, RateHz: 120, Kinds: []Kind{"voltage"}}
	values := make([]float64, 120*600)
	fleet.NewGenerator(fleet.NewChannels(0, 1)...).Fill(0, values)
	normalCount := len(slices.DeleteFunc(slices.Clone(values), func(value float64) bool { return math.Abs(value-7200) > 110 }))
	if fraction := 1 - float64(normalCount)/float64(len(values)); fraction == 0 || fraction > 0.05 {
		t.Errorf("fraction of values in sags=%v, expected (0, 0.05]", fraction)
	}
}

func TestTimestampsIncreaseStrictly(t *testing.T) {
	for _, model := range TimestampModels {
		for _, rateHz := range []int64{1, 120, 7680, 1_000_000} {
			clock := Clock{Model: model, StartNs: 1e18, RateHz: rateHz}
			for index := range 2*rateHz + 1 {
				if current, next := clock.Time(index), clock.Time(index+1); current >= next {
					t.Fatalf("%+v: Time(%d)=%d is not before %d", clock, index, current, next)
				}
			}
		}
	}
}

func BenchmarkFill(b *testing.B) {
	for _, model := range valueModels {
		b.Run(string(model), func(b *testing.B) {
			fleet := Fleet{Values: model, RateHz: 120}
			generator, values := fleet.NewGenerator(fleet.NewChannels(0, 625)...), make([]float64, 625*12)
			for index := int64(0); b.Loop(); index += 12 {
				generator.Fill(index, values)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(values)), "ns/point")
		})
	}
}
