package workload

import (
	"strings"
	"testing"
	"time"
)

func TestBuiltinsAreValidAtEveryScale(t *testing.T) {
	for _, name := range ListBuiltins() {
		builtin, err := Load(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, factor := range []float64{0.0001, 0.01, 4} {
			scaled := builtin.Scale(factor).WithDuration(time.Second)
			if err := scaled.validate(); err != nil {
				t.Errorf("%s at scale %v: %v", name, factor, err)
			}
		}
	}
}

func TestExtendsMergesObjectsAndReplacesArrays(t *testing.T) {
	actual, err := Parse("test", []byte(`{"extends": "fleet-crash", "cluster": {"nodes": 8}, "groups": [{"streams": 10}]}`))
	if err != nil {
		t.Fatal(err)
	}
	if actual.Cluster.Nodes != 8 || actual.Cluster.Ranges != 16384 || len(actual.Faults) != 1 {
		t.Errorf("cluster=%+v faults=%+v, expected 8 nodes with the base's ranges and fault", actual.Cluster, actual.Faults)
	}
	if len(actual.Groups) != 1 || actual.Groups[0].Collectors != 1 || actual.Groups[0].LateFraction != 0 {
		t.Errorf("groups=%+v, expected one group with default values", actual.Groups)
	}
}

func TestOnlyAShorterDurationChangesTheFaultSchedule(t *testing.T) {
	base, err := Load("smoke")
	if err != nil {
		t.Fatal(err)
	}
	for duration, expected := range map[time.Duration]time.Duration{5 * time.Second: 2 * time.Second, time.Hour: 8 * time.Second} {
		if actual := time.Duration(base.WithDuration(duration).Faults[0].Delay); actual != expected {
			t.Errorf("duration=%s: delay=%s, expected %s", duration, actual, expected)
		}
	}
}

func TestInvalidFileIsRejectedWithItsCause(t *testing.T) {
	for content, expected := range map[string]string{
		`{`:                   "unexpected end",
		`{}`:                  "groups is empty",
		`{"extends": "none"}`: "fleet-crash",
		`{"extends": "smoke", "duration": "soon"}`:                                       "soon",
		`{"extends": "smoke", "fault": []}`:                                              `unknown field "fault"`,
		`{"extends": "smoke", "faults": [{"action": "kill"}]}`:                           "need targets",
		`{"extends": "smoke", "faults": [{"action": "explode"}]}`:                        "explode",
		`{"extends": "smoke", "random_faults": [{}]}`:                                    "positive delay",
		`{"extends": "smoke", "victims": [{"name": "all", "count": 4}]}`:                 "leave none",
		`{"extends": "smoke", "queries": {"zipf_exponent": 1}}`:                          "zipf_exponent=1",
		`{"extends": "smoke", "phases": [{"load": 2, "duration": "1s"}]}`:                "needs a calibration",
		`{"extends": "smoke", "calibration": "1s"}`:                                      "in_flight",
		`{"extends": "smoke", "exports": {"concurrency": 1}}`:                            "span=0s",
		`{"extends": "smoke", "cluster": {"s3": {"min_delay": "1s"}}}`:                   "max_delay=0s",
		`{"extends": "smoke", "faults": [{"action": "degrade_link", "targets": ["a"]}]}`: "needs a link",
		`{"extends": "smoke", "faults": [{"action": "restart_loop", "targets": ["a"]}]}`: "period=0s",
		`{"groups": [{"streams": 1, "collectors": 2}]}`:                                  "streams=1",
		`{"groups": [{"streams": 1, "kinds": ["humidity"]}]}`:                            "humidity",
		`{"groups": [{"streams": 1, "values": "walk", "descending": true}]}`:             "descending",
		`{"groups": [{"streams": 1, "late_fraction": 1, "resent_fraction": 0.5}]}`:       "more than 1",
	} {
		if _, err := Parse("test", []byte(content)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%s) returned %v, expected an error with %q", content, err, expected)
		}
	}
}
