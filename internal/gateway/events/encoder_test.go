package events

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func encodeChanges(t *testing.T, changes ...series.Change) (events []string) {
	encoder := NewEncoder("before", []series.Stream{series.Named("listed")}, func(event Event) error {
		events = append(events, fmt.Sprintf("%s %v %s", event.Cursor, event.IsDeletion, event.Data))
		return nil
	})
	require.NoError(t, encoder.EncodeBatch(series.ChangeBatch{Changes: changes, Cursor: "after"}))
	return events
}

func makeWrite(streams []series.Stream, time int64, values ...float64) series.Change {
	return series.Change{Streams: streams, Times: []int64{time}, Values: values}
}

func TestWritesAreJoinedOnlyWhereThatKeepsTheOrderOfEachStream(t *testing.T) {
	pair := []series.Stream{series.Named("a"), series.Named("b")}
	first, other := []series.Stream{series.Named("a")}, []series.Stream{series.Named("c")}
	actual := encodeChanges(t,
		makeWrite(pair, 1, 10, 11), makeWrite(other, 1, 12), makeWrite(pair, 2, 20, 21),
		makeWrite(first, 3, 30), makeWrite(pair, 3, 31, 32),
		series.Change{Kind: series.IntervalDeleted, Streams: pair, Interval: series.Interval{Start: 3, End: 5}},
		makeWrite(pair, 4, 40, 41),
	)
	require.Equal(t, []string{
		`before false {"streams":[{"name":"a","times":[1,2],"values":[10,20]},{"name":"b","times":[1,2],"values":[11,21]},` +
			`{"name":"c","times":[1],"values":[12]},{"name":"a","times":[3],"values":[30]},` +
			`{"name":"a","times":[3],"values":[31]},{"name":"b","times":[3],"values":[32]}]}`,
		`before true {"streams":[{"name":"a","start":3,"end":5},{"name":"b","start":3,"end":5}]}`,
		`after false {"streams":[{"name":"a","times":[4],"values":[40]},{"name":"b","times":[4],"values":[41]}]}`,
	}, actual)
}

func TestElementsIdentifyTheirStreams(t *testing.T) {
	custom := uuid.MustParse("00000000-0000-0000-0000-000000000001")
	streams := []series.Stream{{ID: custom, Name: `"`}, {ID: series.IDFromName("listed")}, {ID: custom}}
	actual := encodeChanges(t, series.Change{Kind: series.StreamDeleted, Streams: streams})
	expected := `after true {"streams":[{"name":"\"","id":"ID",END,{"name":"listed",END,{"name":"ID","id":"ID",END]}`
	expected = strings.NewReplacer("ID", custom.String(), "END", `"start":0,"end":0,"whole_stream":true}`).Replace(expected)
	require.Equal(t, []string{expected}, actual)
}

func TestALargeBatchHasShortEventsAndItsCursorInTheLast(t *testing.T) {
	change := series.Change{Streams: []series.Stream{series.Named("a")}}
	for index := range int64(10_000) {
		change.Times, change.Values = append(change.Times, series.MinTime+index), append(change.Values, -1.2345678901234567e-6)
	}
	events := encodeChanges(t, change)
	var actualTimes []int64
	for index, event := range events {
		require.Less(t, len(event), 64<<10)
		require.Equal(t, index == len(events)-1, strings.HasPrefix(event, "after"))
		var body struct {
			Streams []struct {
				Times []int64 `json:"times"`
			} `json:"streams"`
		}
		require.NoError(t, json.Unmarshal([]byte(strings.Fields(event)[2]), &body))
		for _, element := range body.Streams {
			actualTimes = append(actualTimes, element.Times...)
		}
	}
	require.Equal(t, change.Times, actualTimes)
}

// BenchmarkEncoder encodes the frames of one node, as they arrive and with a backlog.
func BenchmarkEncoder(b *testing.B) {
	frame := series.Change{Times: []int64{1_800_000_000_008_333_333}}
	for index := range 625 {
		frame.Streams = append(frame.Streams, series.Named(fmt.Sprintf("grid/substation-%03d/pmu-1/VA_MAG", index)))
		frame.Values = append(frame.Values, float64(float32(7200+float64(index)/7)))
	}
	frame.Values = slices.Clip(frame.Values)
	for _, frameCount := range []int{1, 6} {
		b.Run(fmt.Sprint("frames=", frameCount), func(b *testing.B) {
			sizeBytes := 0
			encoder := NewEncoder("", nil, func(event Event) error {
				sizeBytes += len(event.Data)
				return nil
			})
			batch := series.ChangeBatch{Changes: slices.Repeat([]series.Change{frame}, frameCount)}
			for b.Loop() {
				require.NoError(b, encoder.EncodeBatch(batch))
			}
			pointCount := float64(b.N * frameCount * len(frame.Streams))
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/pointCount, "ns/point")
			b.ReportMetric(float64(sizeBytes)/pointCount, "B/point")
		})
	}
}
