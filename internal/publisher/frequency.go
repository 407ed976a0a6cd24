package publisher

import (
	"cmp"
	"context"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

const (
	defaultNominalFrequency = 60
	// A frequency that is within frequencyTolerance of 50 or 60 Hz shows the nominal one.
	frequencyTolerance = 3
	// If the nearest frequency is filler, those of frequencySearchSpan around it are read.
	frequencySearchSpan = time.Hour
)

// otherFrequencyPattern matches the name of a stream in Hz that is not the frequency of the grid.
var otherFrequencyPattern = regexp.MustCompile(`(?i)deviation|(dev|mode)([^a-z]|$)|delta|error|diff|slip|nominal|setpoint|oscillation`)

// findFrequencyChannel returns the index of the channel that has unit and kind, or else of the first that has unit and no other kind, or -1.
func findFrequencyChannel(channels []series.Stream, kind, unit string) int {
	found := -1
	for index, stream := range channels {
		name := stream.BaseName()
		switch {
		case !strings.EqualFold(stream.Tags["unit"], unit) || stream.Tags["kind"] == "analog":
		case stream.Tags["kind"] == kind:
			return index
		case found < 0 && (kind == "rocof" || !otherFrequencyPattern.MatchString(name[strings.LastIndexAny(name, "/:")+1:])):
			found = index
		}
	}
	return found
}

// roundToNominal returns 50 or 60 for a frequency near that value, and otherwise 0.
func roundToNominal(frequency float64) float64 {
	for _, nominal := range []float64{50, 60} {
		if math.Abs(frequency-nominal) <= frequencyTolerance {
			return nominal
		}
	}
	return 0
}

// parseNominalFrequency returns the first tag nominal_frequency that FNOM can state, or 0.
func (g *streamGroup) parseNominalFrequency() float64 {
	for _, stream := range append(slices.Clip(g.channels), *cmp.Or(g.status, &series.Stream{})) {
		frequency, _ := textformat.ParseFloat(strings.TrimRight(stream.Tags["nominal_frequency"], " HhZz"))
		if nominal := roundToNominal(frequency); nominal != 0 {
			return nominal
		}
	}
	return 0
}

// observeFrequencies sets the observedFrequency of the groups without a tag. replayed is nil for a live output.
func observeFrequencies(ctx context.Context, connection *client.Client, groups []streamGroup, replayed *series.Interval) error {
	var ids []series.StreamID
	var untagged []*streamGroup
	for index := range groups {
		group := &groups[index]
		if channel := findFrequencyChannel(group.channels, "frequency", "Hz"); channel >= 0 && group.parseNominalFrequency() == 0 {
			ids, untagged = append(ids, group.channels[channel].ID), append(untagged, group)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	timestamp, direction := time.Now().Add(maxClockLead).UnixNano(), series.Backward
	if replayed != nil {
		timestamp, direction = replayed.Start, series.Forward
	}
	points, err := connection.NewExecutor().Reader.Nearest(ctx, ids, timestamp, direction)
	for index, point := range points {
		if point == nil || err != nil {
			continue
		}
		group := untagged[index]
		if group.observedFrequency = roundToNominal(point.Value); group.observedFrequency == 0 {
			group.observedFrequency, err = searchNominalFrequency(ctx, connection, ids[index], point.Time)
		}
	}
	return err
}

// searchNominalFrequency returns the first result of roundToNominal other than 0 around timestamp, or 0.
func searchNominalFrequency(ctx context.Context, connection *client.Client, id series.StreamID, timestamp int64) (float64, error) {
	const radius = int64(frequencySearchSpan / 2)
	interval := series.Interval{Start: max(timestamp, series.MinTime+radius) - radius, End: min(timestamp, series.EndOfTime-radius) + radius}
	for part, err := range connection.ScanRaw(ctx, []series.StreamID{id}, interval) {
		if err != nil {
			return 0, err
		}
		for _, frequency := range part.Data.Values {
			if nominal := roundToNominal(frequency); nominal != 0 {
				return nominal, nil
			}
		}
	}
	return 0, nil
}

// assignNominalFrequencies gives the stations without a nominal frequency that on which the others agree.
func (l *layout) assignNominalFrequencies() {
	var known []float64
	for _, s := range l.stations {
		if frequency := s.config.NominalFrequency; frequency != 0 && !slices.Contains(known, frequency) {
			known = append(known, frequency)
		}
	}
	for _, s := range l.stations {
		switch {
		case s.config.NominalFrequency != 0:
		case len(known) == 1:
			s.config.NominalFrequency = known[0]
		default:
			s.config.NominalFrequency, s.hasDefaultFrequency = defaultNominalFrequency, true
		}
	}
}
