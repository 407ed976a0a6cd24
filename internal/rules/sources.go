package rules

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/series"
)

// catalog is a quantity.Source that describes each stream once, so that one query serves the expressions of all devices.
type catalog struct {
	quantity.Source
	// streams has nil for a stream that does not exist.
	streams map[series.StreamID]*series.Stream
}

func newCatalog(connection *client.Client) *catalog {
	return &catalog{connection.NewExecutor().Reader, map[series.StreamID]*series.Stream{}}
}

// Describe implements quantity.Source.
func (c *catalog) Describe(ctx context.Context, ids []series.StreamID) ([]*series.Stream, error) {
	var unknownIDs []series.StreamID
	isListed := map[series.StreamID]bool{}
	for _, id := range ids {
		if _, isKnown := c.streams[id]; !isKnown && !isListed[id] {
			unknownIDs, isListed[id] = append(unknownIDs, id), true
		}
	}
	if len(unknownIDs) > 0 {
		streams, err := c.Source.Describe(ctx, unknownIDs)
		if err != nil {
			return nil, err
		}
		for index, id := range unknownIDs {
			c.streams[id] = streams[index]
		}
	}
	streams := make([]*series.Stream, len(ids))
	for index, id := range ids {
		streams[index] = c.streams[id]
	}
	return streams, nil
}

// jobSource is a quantity.Source of the points of a job. It supports only Join.
type jobSource struct {
	quantity.Source
	*job
}

func (j *job) getPoints(id series.StreamID, interval series.Interval) series.Points {
	return slicePoints(j.points[slices.Index(j.instance.readIDs, id)], interval)
}

func slicePoints(points series.Points, interval series.Interval) series.Points {
	start, _ := slices.BinarySearch(points.Times, interval.Start)
	end, _ := slices.BinarySearch(points.Times, max(interval.Start, interval.End))
	return series.Points{Times: points.Times[start:end], Values: points.Values[start:end]}
}

// Join implements quantity.Source, whose callers apply a tolerance themselves. The rows share no memory with the job.
func (s jobSource) Join(_ context.Context, ids []series.StreamID, interval series.Interval, _ time.Duration) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		var rows series.Rows
		for _, id := range ids {
			if times := s.getPoints(id, interval).Times; !slices.Equal(rows.Times, times) {
				rows.Times = append(rows.Times, times...)
				slices.Sort(rows.Times)
				rows.Times = slices.Compact(rows.Times)
			}
		}
		for _, id := range ids {
			points := s.getPoints(id, interval)
			cells := series.Cells{Values: make([]float64, len(rows.Times)), Present: make([]bool, len(rows.Times))}
			next := 0
			for row, rowTime := range rows.Times {
				if cells.Values[row] = math.NaN(); next < len(points.Times) && points.Times[next] == rowTime {
					cells.Values[row], cells.Present[row] = points.Values[next], true
					next++
				}
			}
			rows.Columns = append(rows.Columns, cells)
		}
		if len(rows.Times) > 0 {
			yield(rows, nil)
		}
	}
}
