package cluster

import (
	"testing"
	"time"
)

func TestOneCorrectClockPreventsEarlyExpiry(t *testing.T) {
	now := time.Date(2027, 1, 7, 16, 0, 0, 0, time.UTC)
	fast := now.AddDate(10, 0, 0).UnixNano()
	actual := ComputeExpiryCutoff(730*24*time.Hour, []int64{fast, now.UnixNano(), fast})
	if expected := time.Date(2025, 1, 7, 0, 0, 0, 0, time.UTC).UnixNano(); actual != expected {
		t.Fatalf("cutoff is %v, expected %v", time.Unix(0, actual).UTC(), time.Unix(0, expected).UTC())
	}
}
