package devserver

import (
	"context"
	"fmt"
	"path"
	"strconv"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/synth"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// DemoPrefix starts the names of the demo fleet's streams.
	DemoPrefix = "demo"

	demoStreamCount    = 240 // 3 substations with 4 devices of 20 channels.
	demoRateHz         = 120
	demoHistorySeconds = 300
	demoInterval       = 50 * time.Millisecond
	demoBufferedBytes  = 4 << 20
)

var demoFleet = synth.Fleet{Prefix: DemoPrefix, KeyScope: synth.KeyScopeSubstation, RateHz: demoRateHz, Values: synth.ValuesFloat32}

// demoQuantities has the tag quantity of a phasor's streams, by the first letter of the channel.
var demoQuantities = map[byte]string{'V': "voltage", 'I': "current"}

// writeDemoFleet writes the recent history of a fleet and then follows the wall
// clock, until ctx ends. Frame indexes count from the Unix epoch, so a later
// start continues the same signals.
func writeDemoFleet(ctx context.Context, c *client.Client) error {
	channels := demoFleet.NewChannels(0, demoStreamCount)
	streams := make([]series.Stream, len(channels))
	for index, channel := range channels {
		streams[index] = channel.Stream
		streams[index].Tags["rate"] = strconv.Itoa(demoRateHz)
		if quantity := demoQuantities[path.Base(channel.Stream.Name)[0]]; quantity != "" {
			streams[index].Tags["quantity"] = quantity
		}
	}
	writer := c.NewWriter(client.WriterOptions{MaxBufferedBytes: demoBufferedBytes})
	defer writer.Close()
	set, err := writer.NewStreamSet(streams)
	if err != nil {
		return err
	}
	generator, timestamps := demoFleet.NewGenerator(channels...), synth.Clock{Model: synth.TimestampsC37118, RateHz: demoRateHz}
	times, values := make([]int64, demoRateHz), make([]float64, demoRateHz*demoStreamCount)
	for next := int64(0); task.System.Sleep(ctx, demoInterval); {
		end := time.Now().UnixMilli() * demoRateHz / 1000
		for next = max(next, end-demoHistorySeconds*demoRateHz); next < end; {
			count := min(end-next, demoRateHz)
			timestamps.Fill(next, times[:count])
			generator.Fill(next, values[:count*demoStreamCount])
			for offset := range count {
				relatePhasors(next+offset, values[offset*demoStreamCount:][:demoStreamCount])
			}
			if _, err := set.Write(ctx, times[:count], values[:count*demoStreamCount]); err != nil && ctx.Err() == nil {
				return fmt.Errorf("write the demo fleet: %w", err)
			}
			next += count
		}
	}
	return nil
}
