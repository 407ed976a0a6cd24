package formernames

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func makeFingerprints(prefix string, count int) (fingerprints []uint64) {
	for index := range count {
		fingerprints = append(fingerprints, ComputeFingerprint(series.IDFromName(fmt.Sprint(prefix, index))))
	}
	return fingerprints
}

func TestRecord(t *testing.T) {
	t.Run("Contains", func(t *testing.T) {
		record := NewRecord(makeFingerprints("k::", 100), nil, InfluxOrganizations)
		for index := range 200 {
			require.Equal(t, index < 100, record.Contains(series.IDFromName(fmt.Sprint("k::", index))), index)
		}
		require.True(t, record.MayHave(InfluxOrganizations))
		require.False(t, record.MayHave(OwnStatusStreams))
		require.Equal(t, None, NewRecord(nil, nil, 0))
	})
	t.Run("SuffixesNeverDisplaceFormerNames", func(t *testing.T) {
		record := NewRecord(makeFingerprints("k::", MaxNameCount-1), makeFingerprints("own", 10), 0)
		require.Equal(t, Listed, record.GetPhase())
		require.Equal(t, MaxNameCount, record.CountNames())
		require.True(t, record.Contains(series.IDFromName(fmt.Sprint("k::", MaxNameCount-2))))
	})
	t.Run("OwnStatusStreams", func(t *testing.T) {
		listed := NewRecord(makeFingerprints("k::", 1), nil, OwnIDs)
		extended := listed.WithFeatures(OwnStatusStreams)
		require.Equal(t, NewRecord(makeFingerprints("k::", 1), nil, OwnIDs|OwnStatusStreams), extended)
		confirmed := extended.WithFeatures(OwnStatusConfirmed)
		history := []Record{"", InProgress, listed, extended, confirmed}
		for index, record := range history {
			require.Equal(t, record == "" || record == confirmed, record.CheckOwnStatusWrite(series.Stream{}) == nil, index)
			for otherIndex, other := range history {
				require.Equal(t, index > otherIndex, record.Supersedes(other), "%d, %d", index, otherIndex)
			}
		}
		for name, expected := range map[string]bool{"pmu/status": true, "STAT": true, "k::Status": true, "k::a/stat": true, "thermostat": false, "pmu/state": false} {
			require.Equal(t, expected, IsOwnStatusStream(series.Stream{ID: series.StreamID{1}, Name: name}), name)
			require.False(t, IsOwnStatusStream(series.Named(name)), name)
			require.False(t, IsOwnStatusStream(series.Stream{ID: series.LiteralID(name), Name: name}), name)
		}
	})
	t.Run("LiteralWrites", func(t *testing.T) {
		stream := series.Stream{ID: series.LiteralID("k::0"), Name: "k::0"}
		require.True(t, IsFormer(stream))
		tooMany := NewRecord(makeFingerprints("other::", MaxNameCount+1), nil, 0)
		require.Equal(t, TooMany, tooMany.GetPhase())
		for record, isAccepted := range map[Record]bool{"": true, InProgress: false, None: false, NewRecord(makeFingerprints("k::", 1), nil, 0): true, tooMany: true} {
			failure := series.AsError(record.CheckLiteralWrite(stream))
			require.Equal(t, isAccepted, failure == nil, record.GetPhase())
			require.True(t, isAccepted || failure.Retryable())
		}
	})
}
