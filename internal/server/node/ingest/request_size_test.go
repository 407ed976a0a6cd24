package ingest

import (
	"bytes"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestRequestEstimateCoversTheDecodedMessage(t *testing.T) {
	manyTags := map[string]string{}
	for index := range series.MaxTagCount {
		manyTags[strconv.Itoa(index)] = ""
	}
	defineColumn := func(stream *pb.Stream) *pb.WriteRequest {
		return &pb.WriteRequest{Layouts: []*pb.Layout{{Columns: slices.Repeat([]*pb.Column{{Stream: stream}}, 10)}}}
	}
	for name, element := range map[string]*pb.WriteRequest{
		"empty mutations": {Mutations: []*pb.Mutation{{}}},
		"deletions":       {Mutations: []*pb.Mutation{{Interval: &pb.Interval{}}}},
		"descriptions":    {Mutations: []*pb.Mutation{{Streams: []*pb.Stream{{Tags: manyTags}}}}},
		"empty layouts":   {Layouts: []*pb.Layout{{}}},
		"empty columns":   defineColumn(nil),
		"one tag":         defineColumn(&pb.Stream{Tags: map[string]string{"": ""}}),
		"many tags":       defineColumn(&pb.Stream{Tags: manyTags}),
	} {
		t.Run(name, func(t *testing.T) {
			encoded := pb.Marshal(element)
			frame := bytes.Repeat(encoded, 2000)
			estimatedBytes, err := MeasureRequest(frame)
			require.NoError(t, err)
			before := measureHeap()
			request := new(pb.WriteRequest)
			require.NoError(t, pb.UnmarshalAliasing(frame, request))
			require.LessOrEqual(t, measureHeap()-before, estimatedBytes)
			runtime.KeepAlive(request)

			_, err = MeasureRequest(bytes.Repeat(encoded, 32<<20/len(encoded)))
			require.True(t, series.HasCode(err, series.CodeTooLarge), "err=%v", err)
		})
	}
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestSessionWithTheMostLayoutsEndsAtTheLimit(t *testing.T) {
	memory := layoutMemory{limitBytes: 100}
	var ended []string
	newAccount := func(name string) *layoutAccount {
		return &layoutAccount{endSession: func() { ended = append(ended, name) }}
	}
	small, large, growing := newAccount("small"), newAccount("large"), newAccount("growing")
	require.NoError(t, memory.reserveBytes(small, 10))
	require.NoError(t, memory.reserveBytes(large, 80))
	require.NoError(t, memory.reserveBytes(growing, 50))
	err := memory.reserveBytes(growing, 50)
	require.True(t, series.HasCode(err, series.CodeOverloaded), "err=%v", err)
	require.Equal(t, []string{"large"}, ended)
	require.Equal(t, int64(10), memory.usedBytes)
}
