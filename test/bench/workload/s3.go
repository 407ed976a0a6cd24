package workload

import (
	"fmt"
	"time"
)

// S3Profile describes what a proxy adds to the requests for an S3 server.
type S3Profile struct {
	// Each request is delayed by a uniformly distributed time between MinDelay and MaxDelay.
	MinDelay Duration `json:"min_delay"`
	MaxDelay Duration `json:"max_delay"`
	// OutlierFraction of the requests are also delayed by OutlierDelay.
	OutlierFraction float64  `json:"outlier_fraction"`
	OutlierDelay    Duration `json:"outlier_delay"`
	// SlowDownFraction of the requests are answered with 503 SlowDown.
	SlowDownFraction float64 `json:"slow_down_fraction"`
	// ReadsFromMemory makes the proxy keep the large objects, and answer their reads itself.
	ReadsFromMemory bool `json:"reads_from_memory"`
}

// S3Profiles holds the built-in profiles by name.
var S3Profiles = map[string]*S3Profile{"latency": newS3Profile(0), "slow-down": newS3Profile(0.3)}

func newS3Profile(slowDownFraction float64) *S3Profile {
	return &S3Profile{
		MinDelay: Duration(20 * time.Millisecond), MaxDelay: Duration(100 * time.Millisecond),
		OutlierFraction: 0.002, OutlierDelay: Duration(2 * time.Second), SlowDownFraction: slowDownFraction,
	}
}

func (p *S3Profile) validate() error {
	switch {
	case p == nil:
	case p.MinDelay < 0 || p.MaxDelay < p.MinDelay || p.OutlierDelay < 0:
		return fmt.Errorf("s3 min_delay=%s max_delay=%s outlier_delay=%s: expected an interval and no negative delay",
			p.MinDelay, p.MaxDelay, p.OutlierDelay)
	case min(p.OutlierFraction, p.SlowDownFraction) < 0 || max(p.OutlierFraction, p.SlowDownFraction) > 1:
		return fmt.Errorf("s3 outlier_fraction=%v slow_down_fraction=%v, expected 0 to 1", p.OutlierFraction, p.SlowDownFraction)
	}
	return nil
}
