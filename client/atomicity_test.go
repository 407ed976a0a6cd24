package client_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/series"
)

// receiveFirstRuns returns, by stream name, the points in the first mutation of each of streamCount streams.
func (s *scriptedSession) receiveFirstRuns(streamCount int) map[string]series.Points {
	s.t.Helper()
	runs := map[string]series.Points{}
	for len(runs) < streamCount {
		for _, mutation := range s.receiveMutations() {
			columns := s.layouts[mutation.Layout]
			var block batch.Block
			if err := block.Parse(mutation.Points, len(columns)); err != nil {
				s.t.Fatal(err)
			}
			for index, column := range columns {
				if _, isReceived := runs[column.Stream.Name]; !isReceived {
					times, values := block.AppendColumn(nil, nil, index)
					runs[column.Stream.Name] = series.Points{Times: times, Values: values}
				}
			}
		}
	}
	return runs
}

func TestRunsOfOneStreamAreSentAsOneMutation(t *testing.T) {
	c := startScriptedCluster(t)
	first, second := series.Named("first"), series.Named("second")
	alias := series.Stream{ID: first.ID, Name: "first", Tags: map[string]string{"unit": "V"}}
	points := series.Points{Times: []int64{7, 8, 9, 7, 3}, Values: []float64{0, 1, 2, 3, 4}}
	runs := []client.Run{{Stream: alias}}
	for index, stream := range []series.Stream{first, second, first, alias, second} {
		runs = append(runs, client.Run{Stream: stream, Points: points.Slice(index, index+1)})
	}
	writer := c.client.NewWriter(client.WriterOptions{})
	misnamed := client.Run{Stream: series.Stream{ID: first.ID, Name: "other"}, Points: points}
	if _, err := writer.Write(c.ctx, runs[1], misnamed); !series.HasCode(err, series.CodeInvalid) {
		t.Errorf("Write of two names with one ID returned %v, expected the code invalid", err)
	}
	if _, err := writer.Write(c.ctx, runs...); err != nil {
		t.Fatal(err)
	}
	actual := c.acceptSession(0).receiveFirstRuns(2)
	expected := map[string]series.Points{
		"first":  {Times: []int64{7, 9, 7}, Values: []float64{0, 2, 3}},
		"second": {Times: []int64{8, 3}, Values: []float64{1, 4}},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the first mutations have %v, expected %v", actual, expected)
	}
	if !slices.Equal(points.Times, []int64{7, 8, 9, 7, 3}) || !slices.Equal(points.Values, []float64{0, 1, 2, 3, 4}) {
		t.Errorf("Write changed its argument to %v", points)
	}
}

func TestFramesThatExceedABlockAreSentAsOneMutationForEachStream(t *testing.T) {
	for streamCount, frameCount := range map[int]int{3: batch.MaxPoints, 1001: 600, 513: 512} {
		t.Run(fmt.Sprint(streamCount, "x", frameCount), func(t *testing.T) {
			c := startScriptedCluster(t)
			streams := make([]series.Stream, streamCount)
			times, values := make([]int64, frameCount), make([]float64, frameCount*streamCount)
			expected := make([][]float64, streamCount)
			for column := range streams {
				streams[column] = series.Named(fmt.Sprint(column))
			}
			for index := range values {
				frame, column := index/streamCount, index%streamCount
				times[frame], values[index] = int64(frame), float64(index)
				expected[column] = append(expected[column], values[index])
			}
			set, err := c.client.NewWriter(client.WriterOptions{}).NewStreamSet(streams)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := set.Write(c.ctx, times, values); err != nil {
				t.Fatal(err)
			}
			runs := c.acceptSession(0).receiveFirstRuns(streamCount)
			for column, stream := range streams {
				actual := runs[stream.Name]
				if !slices.Equal(actual.Times, times) || !slices.Equal(actual.Values, expected[column]) {
					t.Fatalf("the first mutation of column %d has %d points, expected the %d that were written",
						column, len(actual.Times), frameCount)
				}
			}
		})
	}
}

func TestStreamSetWithARepeatedStreamIsRefused(t *testing.T) {
	c := startScriptedCluster(t)
	streams := []series.Stream{c.streams[0], c.streams[1], {ID: c.streams[0].ID, Name: "alias"}}
	_, err := c.client.NewWriter(client.WriterOptions{}).NewStreamSet(streams)
	if !series.HasCode(err, series.CodeInvalid) {
		t.Fatalf("NewStreamSet returned %v, expected code %s", err, series.CodeInvalid)
	}
}
