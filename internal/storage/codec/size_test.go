package codec

import (
	"strings"
	"testing"
)

func TestGeneratedValuesCompressToExpectedSize(t *testing.T) {
	// Bytes for each point, with the header and the times.
	for name, limit := range map[string]float64{
		"walk32": 1.67, "noise32": 1.63, "noise32WithNaN": 1.66, "zeroMean32": 3.5, "angle32": 1.56, "angle64": 5.2,
		"decimal": 0.7, "decimal32": 0.7, "scaled": 0.73, "scaled32": 0.85, "scaledWithOffset": 0.9,
		"constant": 0.04, "allNaN": 0.04, "status": 0.07, "randomBits": 8.2,
	} {
		if actual, _ := measureBytesPerPoint(t, generateDataset(name, 1024, getTruncatedTime, 0, valueModels[name])); actual > limit {
			t.Errorf("%s needs %.3f bytes for each point, expected at most %g", name, actual, limit)
		}
	}
}

func TestPeriodicTimesNeedAlmostNoSpace(t *testing.T) {
	for name, getTime := range timeModels {
		for gapRate, limit := range map[float64]float64{0: 0.04, 0.01: 0.11} {
			total, valuesOnly := measureBytesPerPoint(t, generateDataset(name, 1024, getTime, gapRate, valueModels["constant"]))
			if actual := total - valuesOnly; actual > limit && name != "jitter" {
				t.Errorf("%s with gapRate=%g needs %.3f bytes for each time, expected at most %g", name, gapRate, actual, limit)
			}
		}
	}
}

func TestRecordedDataRoundTripsAndCompresses(t *testing.T) {
	for _, data := range loadRecordedDatasets(t) {
		total, valuesOnly := measureBytesPerPoint(t, data)
		t.Logf("%-32s %.3f bytes for each point, %.3f without times", data.name, total, valuesOnly)
		if data.name == "lbnl/float32" && valuesOnly > 2.1 {
			t.Errorf("%s needs %.3f bytes for each value, expected at most 2.1", data.name, valuesOnly)
		}
		if strings.HasPrefix(data.name, "transmission") && total-valuesOnly > 0.04 {
			t.Errorf("%s needs %.3f bytes for each time, expected at most 0.04", data.name, total-valuesOnly)
		}
	}
}
