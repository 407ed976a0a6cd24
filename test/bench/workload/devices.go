package workload

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

// Devices is Count simulated C37.118 devices, all of which send to each of Collectors `phasordb collect` processes.
type Devices struct {
	Count      int   `json:"count"`
	RateHz     int64 `json:"rate_hz"`
	Collectors int   `json:"collectors"`
	// DevicesPerKey, if positive, is the number of devices that share a placement key.
	DevicesPerKey int `json:"devices_per_key"`
	// The clocks of SteppingCount devices go back by ClockStep.Size after one ClockStep.Period, and forward after the next.
	SteppingCount int             `json:"stepping_count"`
	ClockStep     ClockStep       `json:"clock_step"`
	Kills         []CollectorKill `json:"kills"`
}

// CollectorKill sends SIGKILL to the collector with the index Collector, Delay after the start of the load or
// the end of the previous kill. The collector starts again with its spool after Duration.
type CollectorKill struct {
	Delay     Duration `json:"delay"`
	Collector int      `json:"collector"`
	Duration  Duration `json:"duration"`
}

func (d *Devices) setDefaults() {
	if d != nil {
		d.RateHz, d.Collectors = cmp.Or(d.RateHz, 120), cmp.Or(d.Collectors, 2)
	}
}

func (d *Devices) validate() error {
	switch {
	case d == nil:
		return nil
	case d.Count < 1 || d.Count >= math.MaxUint16 || d.Collectors < 1:
		return fmt.Errorf("devices count=%d collectors=%d, expected 1 to %d devices and a collector", d.Count, d.Collectors, math.MaxUint16-1)
	case d.RateHz < 1 || d.RateHz > math.MaxInt16:
		return fmt.Errorf("devices rate_hz=%d, expected 1 to %d", d.RateHz, math.MaxInt16)
	case d.SteppingCount < 0 || d.SteppingCount >= d.Count:
		return fmt.Errorf("devices stepping_count=%d, expected at least 0 and less than count=%d", d.SteppingCount, d.Count)
	case d.SteppingCount > 0 && (d.CountFrames(d.ClockStep.Size) < 1 || d.ClockStep.Size >= d.ClockStep.Period):
		return fmt.Errorf("devices clock_step size=%s, expected at least one frame and less than period=%s", d.ClockStep.Size, d.ClockStep.Period)
	}
	for index, kill := range d.Kills {
		if kill.Collector < 0 || kill.Collector >= d.Collectors || kill.Delay < 0 || kill.Duration < 0 {
			return fmt.Errorf("devices kill %d is %+v, expected no negative number and a collector below %d", index, kill, d.Collectors)
		}
	}
	return nil
}

// CountFrames returns the number of frames that one device sends in duration.
func (d *Devices) CountFrames(duration Duration) int64 {
	return int64(time.Duration(duration).Seconds() * float64(d.RateHz))
}
