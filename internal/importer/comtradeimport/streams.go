package comtradeimport

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/importer"
)

// stream is an imported channel.
type stream struct {
	valueIndex         int // The index in sample.values.
	multiplier, offset float64
	skew               time.Duration
}

func (s stream) scaleValue(value float64) float64 {
	if s.offset == 0 { // Adding it would change the sign of a negative zero.
		return value * s.multiplier
	}
	return float64(value*s.multiplier) + s.offset // The conversion prevents a fused operation, which only some processors have.
}

// describeStreams returns the channels whose IDs are not in excludedIDs, and an empty run for each.
func describeStreams(config *config, excludedIDs []string) (streams []stream, runs []importer.Run, err error) {
	channels := slices.Concat(config.analogs, config.digitals)
	idCounts := map[string]int{}
	for _, channel := range channels {
		idCounts[channel.id]++
	}
	for _, id := range excludedIDs {
		if idCounts[id] == 0 {
			return nil, nil, fmt.Errorf("--exclude %q: the record has no such channel", id)
		}
	}
	for index, channel := range channels {
		name := channel.id
		if name == "" || idCounts[name] > 1 {
			for name = cmp.Or(name, "channel") + "#" + strconv.Itoa(index+1); idCounts[name] > 0; {
				name += "#" + strconv.Itoa(index+1)
			}
		}
		if slices.Contains(excludedIDs, channel.id) {
			continue
		}
		next := stream{index, channel.multiplier, channel.offset, channel.skew}
		run := importer.Run{
			Name: config.formatStreamName(name), Tags: config.buildTags(channel), IsPrimary: channel.side == "P", Skew: channel.skew,
		}
		// A tag can correct the calibration of a recorder, but an export has applied the tags of its streams.
		if config.isExport() {
			run.HasCalibration, run.TimeResolution = true, time.Duration(math.Round(config.tickNanoseconds))
		}
		if index >= len(config.analogs) {
			next.multiplier, run.Kind = 1, importer.KindBoolean
		} else if !strings.EqualFold(channel.unit, "NONE") {
			run.Unit = channel.unit
		}
		streams, runs = append(streams, next), append(runs, run)
	}
	if len(runs) == 0 {
		return nil, nil, errors.New("the record has no channel to import")
	}
	return streams, runs, nil
}

// formatStreamName separates the records of different recorders, whose channels all have IDs such as IA.
func (c *config) formatStreamName(channelName string) string {
	if c.isExport() {
		return channelName
	}
	parts := slices.DeleteFunc([]string{c.station, c.device, channelName}, func(part string) bool { return part == "" })
	return strings.Join(parts, "/")
}

func (c *config) buildTags(channel channel) map[string]string {
	tags := map[string]string{"station": c.station, "phase": channel.phase, "circuit": channel.circuit}
	if !c.isExport() {
		tags["device"], tags["channel"] = c.device, channel.id
	}
	if c.lineFrequency > 0 {
		tags["nominal_frequency"] = fmt.Sprint(c.lineFrequency)
	}
	if channel.side == "S" {
		tags["side"] = "secondary"
		isUnknown := c.isExport() && channel.primary == channel.secondary // The format has no marker for that.
		if channel.primary > 0 && channel.secondary > 0 && !isUnknown {
			tags["ratio"] = fmt.Sprint(channel.primary / channel.secondary)
		}
	}
	maps.DeleteFunc(tags, func(_, value string) bool { return value == "" })
	return tags
}
