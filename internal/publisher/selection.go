package publisher

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/client"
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
}

// selectStations returns the selected streams by station. replayed is nil for a live output.
func selectStations(ctx context.Context, connection *client.Client, output *Output, replayed *series.Interval) ([]streamGroup, error) {
	streams, err := findChannels(ctx, connection, output)
	if err != nil {
		return nil, err
	}
	ids := series.ListIDs(streams)
	statuses, err := connection.FindStatusStreams(ctx, ids)
	if err != nil {
		return nil, err
	}
	activity, err := measureActivity(ctx, connection, ids, replayed)
	if err != nil {
		return nil, err
	}
	groups := groupStreams(streams, statuses)
	for index := range groups {
		groups[index].removeDiscontinuedChannels(activity)
	}
	return groups, nil
}

// findChannels returns the selected streams that a station can have, in the order of their names.
func findChannels(ctx context.Context, connection *client.Client, output *Output) ([]series.Stream, error) {
	prefixes := output.Prefixes
	if len(prefixes) == 0 {
		prefixes = []string{""}
	}
	selected := map[series.StreamID]series.Stream{}
	for _, prefix := range prefixes {
		streams, _, err := connection.FindStreams(ctx, series.StreamFilter{Prefix: prefix, Tags: output.Tags}, 0)
		if err != nil {
			return nil, err
		}
		if len(streams) == 0 {
			return nil, series.Errorf(series.CodeNotFound, "no stream has the prefix %q and the tags %v", prefix, output.Tags)
		}
		for _, stream := range streams {
			// The results of rules arrive later than their inputs, and have gaps, so they would get their station flagged.
			if stream.Tags["kind"] != "time_quality" && stream.Tags["rule"] == output.Tags["rule"] {
				selected[stream.ID] = stream
			}
		}
	}
	if len(selected) == 0 {
		return nil, errors.New("the selection has only time qualities and results of rules")
	}
	return slices.SortedFunc(maps.Values(selected), series.CompareStreams), nil
}

// measureActivity returns the end of each stream. In a replay, that is series.MinTime without a point in the interval, and otherwise 0.
func measureActivity(ctx context.Context, connection *client.Client, ids []series.StreamID, replayed *series.Interval) (map[series.StreamID]int64, error) {
	activity := map[series.StreamID]int64{}
	if replayed == nil {
		ends, err := connection.NewExecutor().Reader.Ends(ctx, ids)
		for index, end := range ends {
			activity[ids[index]] = end
		}
		return activity, err
	}
	points, err := connection.Nearest(ctx, ids, replayed.Start, series.Forward)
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
		key := getDirectory(stream)
		if status != nil {
			key = status.Name
		}
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(groups)
			groups = append(groups, streamGroup{status: status, directory: getDirectory(*cmp.Or(status, &stream))})
		}
		if group := &groups[indexes[key]]; status == nil || status.ID != stream.ID {
			group.channels = append(group.channels, stream)
		}
	}
	return groups
}

func getDirectory(stream series.Stream) string {
	name := strings.TrimSuffix(stream.BaseName(), stream.Tags["unit"])
	length := strings.LastIndex(name, "/") + 1
	if index := strings.Index(name, series.KeySeparator); index >= 0 {
		length = max(length, index+len(series.KeySeparator))
	}
	return name[:length]
}

// removeDiscontinuedChannels removes what a change of the device's configuration has left, which would be missing from every frame.
func (g *streamGroup) removeDiscontinuedChannels(activity map[series.StreamID]int64) {
	stationEnd := series.MinTime
	for _, channel := range g.channels {
		stationEnd = max(stationEnd, activity[channel.ID])
	}
	g.channels = slices.DeleteFunc(g.channels, func(channel series.Stream) bool {
		return uint64(stationEnd-activity[channel.ID]) > uint64(maxChannelLag)
	})
}
