package publisher

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/selection"
	"github.com/phasordb/phasordb/series"
)

// A live output omits a stream whose last point is over maxChannelLag older than that of its station.
const maxChannelLag = time.Minute

// streamGroup is the streams of one station.
type streamGroup struct {
	// status is nil if the streams have no status words.
	status *series.Stream
	// directory is the name of status, or else of each channel, up to its last separator.
	directory string
	channels  []series.Stream
	// omitted has the names of the discontinued channels.
	omitted []string
	// observedFrequency is the nominal frequency that the stored frequencies show, or 0.
	observedFrequency float64
}

// selectStations returns the selected streams by station. replayed is nil for a live output.
func selectStations(ctx context.Context, connection *client.Client, output *Output, replayed *series.Interval) ([]streamGroup, error) {
	streams, unmatched, err := output.FindStreams(ctx, connection)
	if err := cmp.Or(err, errors.Join(unmatched...)); err != nil {
		return nil, err
	}
	if streams = slices.DeleteFunc(streams, func(stream series.Stream) bool { return stream.Tags["kind"] == "time_quality" }); len(streams) == 0 {
		return nil, errors.New("the selection has only time qualities")
	}
	statuses, err := findStatusStreams(ctx, connection, streams)
	if err != nil {
		return nil, err
	}
	activity, err := measureActivity(ctx, connection, series.ListIDs(streams), replayed)
	if err != nil {
		return nil, err
	}
	groups := groupStreams(streams, statuses)
	for index := range groups {
		groups[index].removeDiscontinuedChannels(activity)
	}
	return groups, observeFrequencies(ctx, connection, groups, replayed)
}

// findStatusStreams returns nil for a stream without one. It refuses an ambiguous name, whose filler would be sent as valid.
func findStatusStreams(ctx context.Context, connection *client.Client, streams []series.Stream) ([]*series.Stream, error) {
	var quantities []*quantity.Quantity
	for _, stream := range streams {
		quantities = append(quantities, quantity.FromStream(stream))
	}
	if err := quantity.FindStatusStreams(ctx, connection.NewExecutor().Reader, quantities, false); err != nil {
		return nil, err
	}
	statuses := make([]*series.Stream, len(streams))
	for index, stored := range quantities {
		if _, err := stored.ListStatusStreams(); err != nil {
			return nil, err
		}
		statuses[index] = stored.GetStatusStream()
	}
	return statuses, nil
}

// measureActivity returns the time of the last point of each stream that is not in the future, and 0 in a replay.
// It is series.MinTime without such a point, or without one in the replayed interval.
func measureActivity(ctx context.Context, connection *client.Client, ids []series.StreamID, replayed *series.Interval) (map[series.StreamID]int64, error) {
	activity := map[series.StreamID]int64{}
	if replayed == nil {
		points, err := connection.NewExecutor().Reader.Nearest(ctx, ids, time.Now().Add(maxClockLead).UnixNano(), series.Backward)
		for index, point := range points {
			activity[ids[index]] = cmp.Or(point, &series.Point{Time: series.MinTime}).Time
		}
		return activity, err
	}
	points, err := connection.NewExecutor().Reader.Nearest(ctx, ids, replayed.Start, series.Forward)
	for index, point := range points {
		if point == nil || point.Time >= replayed.End {
			activity[ids[index]] = series.MinTime
		}
	}
	return activity, err
}

// groupStreams puts the streams that have one status stream into one group, and the others by their directories.
func groupStreams(streams []series.Stream, statuses []*series.Stream) (groups []streamGroup) {
	indexes := map[string]int{} // By the name of the status stream, or by directory.
	isStatus := map[series.StreamID]bool{}
	for _, status := range statuses {
		if status != nil {
			isStatus[status.ID] = true
		}
	}
	for index, stream := range streams {
		status := statuses[index]
		if isStatus[stream.ID] || stream.Tags["kind"] == "status" {
			status = &stream
		}
		key := selection.GetDevicePrefix(stream)
		if status != nil {
			key = status.Name
		}
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(groups)
			groups = append(groups, streamGroup{status: status, directory: selection.GetDevicePrefix(*cmp.Or(status, &stream))})
		}
		if group := &groups[indexes[key]]; status == nil || status.ID != stream.ID {
			group.channels = append(group.channels, stream)
		}
	}
	return groups
}

// removeDiscontinuedChannels removes what a change of the device's configuration has left, which would be missing from every frame.
func (g *streamGroup) removeDiscontinuedChannels(activity map[series.StreamID]int64) {
	stationEnd := series.MinTime
	for _, channel := range g.channels {
		stationEnd = max(stationEnd, activity[channel.ID])
	}
	g.channels = slices.DeleteFunc(g.channels, func(channel series.Stream) bool {
		hasEnded := uint64(stationEnd-activity[channel.ID]) > uint64(maxChannelLag)
		if hasEnded {
			g.omitted = append(g.omitted, channel.Name)
		}
		return hasEnded
	})
}
