// Package fleetreads writes histories of a fleet, and times and checks queries about all of their streams.
package fleetreads

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/bench/workload"
)

const (
	rateHz = 120
	// startTime is a whole day.
	startTime            = int64(1_796_083_200e9)
	devicesPerSubstation = 10
	nominalVoltage       = 7200
	sagFrameCount        = 12
	sagDeviceDivisor     = 25
	writerCount          = 6
	// All streams advance by maxFramesPerCall at a time, so an early flush has each of them, as it does with live data.
	maxFramesPerCall = 4096
)

var channelNames = strings.Fields("VA_MAG VA_ANG VB_MAG VB_ANG VC_MAG VC_ANG V1_MAG V1_ANG " +
	"IA_MAG IA_ANG IB_MAG IB_ANG IC_MAG IC_ANG I1_MAG I1_ANG FREQ DFREQ TEMP status")

// History generates the points of a workload.History.
type History struct {
	workload.History
	prefix string
	seed   uint64
}

// NewHistory returns a history whose stream names start with prefix.
func NewHistory(description workload.History, prefix string, seed uint64) *History {
	return &History{History: description, prefix: prefix + "/" + description.Name, seed: seed}
}

func getTime(frame int64) int64 {
	return startTime + frame/rateHz*int64(time.Second) + frame%rateHz*int64(time.Second)/rateHz
}

// countFrames returns the number of frames before offset.
func countFrames(offset workload.Duration) int64 {
	seconds, rest := int64(offset)/int64(time.Second), int64(offset)%int64(time.Second)
	return seconds*rateHz + (rest*rateHz+int64(time.Second)-1)/int64(time.Second)
}

// CountPoints returns the size of the history.
func (h *History) CountPoints() int64 { return int64(h.Streams) * countFrames(h.Span) }

func (h *History) getStream(index int) series.Stream {
	device, channel, separator := index/workload.ChannelsPerDevice, index%workload.ChannelsPerDevice, "/"
	if h.Keyed {
		separator = "::"
	}
	stream := series.Named(fmt.Sprintf("%s/substation%04d%spmu%05d/%s", h.prefix, device/devicesPerSubstation, separator, device, channelNames[channel]))
	if channel < 16 {
		stream.Tags = map[string]string{"unit": [][]string{{"V", "deg"}, {"A", "deg"}}[channel/8][channel%2]}
	}
	return stream
}

func isVoltage(index int) bool { return index%workload.ChannelsPerDevice < 8 && index%2 == 0 }

// findSag returns the first frame of the sag in a period, and whether the stream has it.
func (h *History) findSag(index int, period int64) (firstFrame int64, isSeen bool) {
	periodFrames, bits := countFrames(h.SagPeriod), synth.Hash(h.seed, uint64(period))
	isSeen = isVoltage(index) && uint64(index/workload.ChannelsPerDevice)%sagDeviceDivisor == bits%sagDeviceDivisor
	return period*periodFrames + periodFrames/4 + int64(bits>>32)%(periodFrames/2), isSeen
}

// fillValues sets values to those of one stream from firstFrame on.
func (h *History) fillValues(index int, firstFrame int64, values []float64) {
	channel, seed := index%workload.ChannelsPerDevice, synth.Hash(h.seed, uint64(index))
	level, amplitude, isAngle := 60.0, 0.03, channel < 16 && channel%2 == 1
	switch {
	case isVoltage(index):
		level, amplitude = nominalVoltage, 4
	case channel == workload.ChannelsPerDevice-1:
		level, amplitude = 0, 0
	}
	for offset := range values {
		value, frame := level, firstFrame+int64(offset)
		if !h.Noiseless {
			if isAngle { // It wraps every 100 s.
				value = float64(float64((frame+int64(channel)*300)%12_000)*0.03) - 179.98
			}
			value += float64(amplitude * (synth.Uniform(seed, uint64(frame)) - 0.5))
		}
		values[offset] = float64(float32(value))
	}
	periodFrames, endFrame := countFrames(h.SagPeriod), firstFrame+int64(len(values))
	for period := firstFrame / periodFrames; period*periodFrames < endFrame; period++ {
		if start, isSeen := h.findSag(index, period); isSeen {
			for frame := max(start, firstFrame); frame < min(start+sagFrameCount, endFrame); frame++ {
				values[frame-firstFrame] /= 2
			}
		}
	}
}

// Write stores the history. It calls flush after each FlushSpan.
func (h *History) Write(ctx context.Context, connection *client.Client, flush func(context.Context) error) error {
	for offset := workload.Duration(0); offset < h.Span; offset += h.FlushSpan {
		writers, writerContext := errgroup.WithContext(ctx)
		for writerIndex := range writerCount {
			writers.Go(func() error {
				return h.writeFrames(writerContext, connection, writerIndex, countFrames(offset), countFrames(min(offset+h.FlushSpan, h.Span)))
			})
		}
		err := writers.Wait()
		if err == nil {
			err = flush(ctx)
		}
		if err != nil {
			return fmt.Errorf("write the history %q at offset=%s: %w", h.Name, offset, err)
		}
	}
	return nil
}

func (h *History) writeFrames(ctx context.Context, connection *client.Client, writerIndex int, firstFrame, endFrame int64) error {
	writer := connection.NewWriter(client.WriterOptions{MaxBufferedBytes: 32 << 20})
	defer writer.Close()
	for ; firstFrame < endFrame; firstFrame += maxFramesPerCall {
		frameCount := min(endFrame-firstFrame, maxFramesPerCall)
		points := series.Points{Times: make([]int64, frameCount), Values: make([]float64, frameCount)}
		for offset := range points.Times {
			points.Times[offset] = getTime(firstFrame + int64(offset))
		}
		for index := writerIndex; index < h.Streams; index += writerCount {
			h.fillValues(index, firstFrame, points.Values)
			if _, err := writer.Write(ctx, client.Run{Stream: h.getStream(index), Points: points}); err != nil {
				return err
			}
		}
	}
	return writer.Flush(ctx)
}
