package publisher

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// logWarnings reports where the frames differ from what the selected streams suggest.
func (l *layout) logWarnings(logger *slog.Logger) {
	var withoutFrequency []string
	for _, s := range l.stations {
		if rate, isKnown := textformat.ParseFloat(s.tags["rate"]); isKnown && math.Mod(rate, float64(l.rate)) != 0 {
			logger.Warn("a station will be flagged in some frames, because its rate is no multiple of that of the output",
				"station", s.directory, "station_rate", rate, "rate", l.rate)
		}
		if len(s.omittedChannels) > 0 {
			logger.Warn("channels are omitted, because only others of their station have points", "station", s.directory, "streams", s.omittedChannels)
		}
		if len(s.unidentifiedPhasors) > 0 {
			logger.Warn("phasors are sent as unconverted analog values, because their tags do not state volts or amperes, and degrees or radians",
				"station", s.directory, "phasors", s.unidentifiedPhasors)
		}
		if s.hasDefaultFrequency {
			withoutFrequency = append(withoutFrequency, s.directory)
		}
	}
	if len(withoutFrequency) > 0 {
		logger.Warn("stations declare 60 Hz, because no stream shows whether they have 50 or 60 Hz; set the tag nominal_frequency",
			"station_count", len(withoutFrequency), "first_station", withoutFrequency[0])
	}
}

// logPartialChannels reports the channels that begin or end over a second within the replayed points of their station, as after a change of its configuration.
func logPartialChannels(ctx context.Context, connection *client.Client, groups []streamGroup, replayed series.Interval, logger *slog.Logger) error {
	var ids []series.StreamID
	for _, group := range groups {
		ids = append(ids, series.ListIDs(group.channels)...)
	}
	reader := connection.NewExecutor().Reader
	firstPoints, err := reader.FindNearestTimes(ctx, ids, replayed.Start, series.Forward)
	if err != nil {
		return err
	}
	lastPoints, err := reader.FindNearestTimes(ctx, ids, replayed.End, series.Backward)
	if err != nil {
		return err
	}
	for _, group := range groups {
		count := len(group.channels)
		group.logPartialChannels(firstPoints[:count], lastPoints[:count], logger)
		firstPoints, lastPoints = firstPoints[count:], lastPoints[count:]
	}
	return nil
}

// logPartialChannels takes the nearest points of each channel from the start of a replay on, and before its end.
func (g *streamGroup) logPartialChannels(firstPoints, lastPoints []*series.Point, logger *slog.Logger) {
	first, last, completeFrom, completeUntil := series.EndOfTime, series.MinTime, series.MinTime, series.EndOfTime
	for index := range g.channels {
		if firstPoints[index] == nil || lastPoints[index] == nil || firstPoints[index].Time > lastPoints[index].Time {
			return // The station has no points, because its channels without any are otherwise omitted.
		}
		first, completeFrom = min(first, firstPoints[index].Time), max(completeFrom, firstPoints[index].Time)
		last, completeUntil = max(last, lastPoints[index].Time), min(completeUntil, lastPoints[index].Time)
	}
	var names []string
	for index, channel := range g.channels {
		if firstPoints[index].Time-first > second || last-lastPoints[index].Time > second {
			names = append(names, channel.Name)
		}
	}
	if len(names) > 0 {
		logger.Warn("channels begin or end within the replay, so their station is flagged before complete_from and after complete_until; replay those periods separately",
			"station", g.directory, "streams", names, "complete_from", time.Unix(0, completeFrom).UTC(), "complete_until", time.Unix(0, completeUntil).UTC())
	}
}
