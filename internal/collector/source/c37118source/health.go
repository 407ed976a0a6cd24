package c37118source

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/phasordb/phasordb/internal/collector/source"
	"github.com/phasordb/phasordb/series"
)

const (
	// healthTimeout, plus two frame periods, is the time without a usable sample after which a device is not series.DeviceOK.
	healthTimeout = 5 * time.Second
	// healthSampleCount calls of SampleHealth form the window of the fractions.
	healthSampleCount = int(10 * time.Second / series.DeviceReportInterval)
)

// healthState is the part of a Receiver from which it derives a series.DeviceHealth.
type healthState struct {
	// These are times of arrival: of the last data frame, the last decoded one, and the last with a good status word.
	lastFrameAt, lastDecodedAt, lastUsableAt time.Time
	latency                                  time.Duration
	lastStatus                               uint16
	statusCount, flaggedCount                int64
	// lastFailure has ended a session since the last data frame.
	lastFailure string
	// samples has the totals at the last calls of SampleHealth, the newest first.
	samples [healthSampleCount]healthSample
}

type healthSample struct {
	receivedCount, missingCount, statusCount, flaggedCount, unframedBytes, foreignCount int64
}

func (h *healthState) addDecodedFrame(frame *dataFrame, frameTime int64, config *configuration) {
	if frame.isRestored {
		return
	}
	h.lastDecodedAt, h.latency = frame.arrival, time.Duration(frame.arrival.UnixNano()-frameTime)
	h.statusCount += int64(len(config.statusOffsets))
	for _, offset := range config.statusOffsets {
		if h.lastStatus = binary.BigEndian.Uint16(frame.Body[offset:]); h.lastStatus&series.BadStatusMask == 0 {
			h.lastUsableAt = frame.arrival
		} else {
			h.flaggedCount++
		}
	}
}

// recordFailure counts the error that has ended a session.
func (r *Receiver) recordFailure(err error) {
	r.counters.RecordProblem(source.ConnectionFailures, 1, err.Error())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.health.lastFailure = err.Error()
}

// SampleHealth returns the state of the device. It must be called once in each series.DeviceReportInterval.
func (r *Receiver) SampleHealth(now time.Time) series.DeviceHealth {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	h, counters := &r.health, r.counters
	newest, oldest := healthSample{
		receivedCount: counters.Get(source.ReceivedFrames), missingCount: counters.Get(source.MissingFrames), statusCount: h.statusCount,
		flaggedCount: h.flaggedCount, unframedBytes: r.unframedBytes.Load(), foreignCount: counters.Get(source.ForeignFrames),
	}, h.samples[healthSampleCount-1]
	copy(h.samples[1:], h.samples[:])
	h.samples[0] = newest

	missingCount := newest.missingCount - oldest.missingCount
	result := series.DeviceHealth{
		Name:            r.device.Name,
		MissingFraction: float64(missingCount) / float64(max(missingCount+newest.receivedCount-oldest.receivedCount, 1)),
		FlaggedFraction: float64(newest.flaggedCount-oldest.flaggedCount) / float64(max(newest.statusCount-oldest.statusCount, 1)),
	}
	if !h.lastFrameAt.IsZero() {
		result.LastFrame = new(h.lastFrameAt.UnixNano())
	}
	if !h.lastDecodedAt.IsZero() {
		result.Latency = new(int64(h.latency))
	}
	result.State, result.Detail = r.classifyHealth(now)
	result.Detail = strings.Join(strings.FieldsFunc(result.Detail, unicode.IsControl), " ")
	result.Detail = strings.ToValidUTF8(result.Detail[:min(len(result.Detail), series.MaxDeviceDetailBytes)], "")
	return result
}

func (r *Receiver) classifyHealth(now time.Time) (_ series.DeviceState, detail string) {
	h := &r.health
	isRecent := func(arrival time.Time) bool { return now.Sub(arrival) <= healthTimeout+2*r.config.FramePeriod() }
	switch newest, previous, earlier := h.samples[0], h.samples[1], h.samples[2]; {
	case isRecent(h.lastUsableAt):
		return series.DeviceOK, ""
	case isRecent(h.lastDecodedAt):
		return series.DeviceInvalid, fmt.Sprintf("every status word is bad; the last is 0x%04X", h.lastStatus)
	case isRecent(h.lastFrameAt) && len(r.matcher.held) > 0 && isRecent(r.matcher.held[0].arrival):
		return series.DeviceOK, "" // The first frames of a connection wait for the confirmation of their configuration.
	case isRecent(h.lastFrameAt):
		return series.DeviceInvalid, "no configuration frame describes the data frames yet"
	case newest.unframedBytes > previous.unframedBytes && previous.unframedBytes > earlier.unframedBytes: // A disconnection cuts only one frame.
		return series.DeviceInvalid, "bytes arrive, but no frame with a correct CRC"
	case newest.foreignCount > earlier.foreignCount && (h.lastFrameAt.IsZero() || r.device.Listen == ""): // Other devices can share a port.
		return series.DeviceInvalid, fmt.Sprintf("frames arrive, but none with id_code=%d", r.device.IDCode)
	case h.lastFrameAt.IsZero():
		return series.DeviceNeverConnected, cmp.Or(h.lastFailure, "no data frame has arrived")
	}
	return series.DeviceSilent, cmp.Or(h.lastFailure, "data frames have stopped")
}
