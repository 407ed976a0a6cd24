package devices

import (
	"fmt"
	"math"
	"time"

	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	stationName = "PMU"
	phasorCount = 9
	// channelCount counts the time quality, STAT, both parts of each phasor, the frequency and its rate of change.
	channelCount = 2*phasorCount + 4
	// indexChannel is the first magnitude. Its value is the index of the frame, which identifies a frame whose time was repeated.
	indexChannel = 2
	// ticksPerFrame makes the time of each frame a whole number of ticks of TIME_BASE.
	ticksPerFrame = 256
)

// signal defines each frame of each device as a function of their indexes, so that the checker stores none.
type signal struct {
	workload.Devices
	prefix string
	seed   uint64
	// start is the time of the frames with index 0, and is a whole second.
	start time.Time
}

func (s *signal) getDeviceName(device int) string {
	if s.DevicesPerKey > 0 {
		return fmt.Sprintf("%s/substation-%d::device-%d", s.prefix, device/s.DevicesPerKey, device)
	}
	return fmt.Sprintf("%s/device-%d", s.prefix, device)
}

func getIDCode(device int) uint16 { return uint16(device + 1) }

// listStreamNames returns the names that the collector gives the channels of a device, in the order of getValues.
func (s *signal) listStreamNames(device int) []string {
	station := s.getDeviceName(device) + "/" + stationName
	names := []string{s.getDeviceName(device) + "/time_quality", station + "/status"}
	for _, phasor := range s.getConfig(device).Stations[0].Phasors {
		names = append(names, station+"/"+phasor.Name+".magnitude", station+"/"+phasor.Name+".angle")
	}
	return append(names, station+"/frequency", station+"/rocof")
}

func (s *signal) getConfig(device int) *c37118.Config {
	station := c37118.Station{
		Name: stationName, IDCode: getIDCode(device), NominalFrequency: 60,
		Format: c37118.FormatPolar | c37118.FormatFloatPhasors | c37118.FormatFloatAnalogs | c37118.FormatFloatFrequency,
	}
	for index := range phasorCount {
		station.Phasors = append(station.Phasors, c37118.Phasor{Name: fmt.Sprintf("V%d", index)})
	}
	return &c37118.Config{TimeBase: uint32(s.RateHz * ticksPerFrame), Stations: []c37118.Station{station}, DataRate: int16(s.RateHz)}
}

// getValues returns the values of a frame. Each phasor's noise depends on the frame, so a row that mixes two frames equals neither.
func (s *signal) getValues(device int, frameIndex int64) (values [channelCount]float32) {
	noise := synth.Hash(s.seed, uint64(device)<<32|uint64(frameIndex))
	for index := range phasorCount {
		bits := noise >> (6 * index)
		values[indexChannel+2*index] = 132_790 + float32(bits&0x3FF)/16
		values[indexChannel+2*index+1] = float32((frameIndex*7+int64(index)*2094+int64(bits&3))%6283)/1000 - math.Pi
	}
	values[indexChannel] = float32(frameIndex)
	values[channelCount-2], values[channelCount-1] = 60+float32(noise>>58)/4096, float32(noise>>52&0x3F)/1024
	return values
}

// getClockIndex returns the number of frame periods between start and the time that a frame states.
func (s *signal) getClockIndex(device int, frameIndex int64) int64 {
	if device >= s.SteppingCount {
		return frameIndex
	}
	period := s.CountFrames(s.ClockStep.Period)
	phase := period * int64(device) / int64(s.SteppingCount)
	return frameIndex - (frameIndex+phase)/period%2*s.CountFrames(s.ClockStep.Size)
}

// getTime returns the time that is index frame periods after start, rounded to the nearest nanosecond.
func (s *signal) getTime(index int64) time.Time {
	count := s.start.Unix()*s.RateHz + index
	return time.Unix(count/s.RateHz, (count%s.RateHz*int64(time.Second)+s.RateHz/2)/s.RateHz)
}
