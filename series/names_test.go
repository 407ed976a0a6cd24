package series

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestKeyedIDs(t *testing.T) {
	t.Run("Stored", func(t *testing.T) {
		require.Equal(t, "34d6aef6-021e-8a52-abf0-72bea1b9df6a", IDFromName("north::pmu1/VA.magnitude").String())
	})
	t.Run("Inverse", func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 1000 {
			firstLane, expected := random.Uint64(), random.Uint64()
			input := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, firstLane), solveLastLane(firstLane, expected))
			require.Equal(t, expected, xxhash.Sum64(input))
		}
	})
	t.Run("RangeDependsOnlyOnTheKey", func(t *testing.T) {
		const keyCount, streamCount = 1000, 100
		isUsed := map[StreamID]bool{}
		for key := range keyCount {
			first := IDFromName(fmt.Sprint(key, "::"))
			for index := range streamCount {
				id := IDFromName(fmt.Sprint(key, "::pmu::", index))
				require.Equal(t, RangeOf(first, 1<<31), RangeOf(id, 1<<31))
				require.Equal(t, uuid.Version(8), id.Version())
				require.Equal(t, uuid.RFC4122, id.Variant())
				isUsed[id] = true
			}
		}
		require.Len(t, isUsed, keyCount*streamCount)
	})
	t.Run("KeysAreUniform", func(t *testing.T) {
		const keyCount, rangeCount = 200_000, 10
		keyCounts := make([]int, rangeCount)
		for key := range keyCount {
			keyCounts[RangeOf(IDFromName(fmt.Sprint(key, "::a")), rangeCount)]++
		}
		for _, count := range keyCounts {
			require.InEpsilon(t, keyCount/rangeCount, count, 0.03)
		}
	})
}

func TestCanonicalName(t *testing.T) {
	id := uuid.MustParse("0f8fad5b-d9cb-469f-a165-70867728950e")
	suffix := "@" + id.String()
	for _, test := range []struct {
		stream   Stream
		expected string
	}{
		{Named("a"), "a"}, {Named("k::a"), "k::a"}, {Named("STATION@7/VA@1a2b"), "STATION@7/VA@1a2b"}, {Named(suffix), suffix},
		{Stream{ID: id, Name: "a"}, "a" + suffix}, {Stream{ID: id, Name: "k::a"}, "k::a" + suffix},
		{Named("a" + suffix), "a" + suffix}, {Named("a" + strings.ToUpper(suffix)), "a" + suffix},
		{Named("a@" + IDFromName("a").String()), "a"}, {Named("a" + suffix + suffix), "a" + suffix + suffix},
		{Stream{ID: LiteralID("k::a"), Name: "k::a"}, "k::a@" + LiteralID("k::a").String()},
		{Stream{ID: LiteralID("a" + suffix), Name: "a" + suffix}, "a" + suffix + "@" + LiteralID("a"+suffix).String()},
	} {
		actual := test.stream.WithCanonicalName()
		require.Equal(t, test.expected, actual.Name)
		require.Equal(t, test.stream.ID, IDFromName(actual.Name), actual.Name)
		require.Equal(t, actual, actual.WithCanonicalName())
		require.Zero(t, CompareStreams(test.stream, actual), actual.Name)
	}
}

func BenchmarkIDFromName(b *testing.B) {
	for _, name := range []string{"north/pmu1/VA.magnitude", "north::pmu1/VA.magnitude"} {
		b.Run(name[:7], func(b *testing.B) {
			for b.Loop() {
				IDFromName(name)
			}
		})
	}
}
