package importer

import (
	"context"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

func TestColumnWithAnID(t *testing.T) {
	id := uuid.New()
	run := Run{Name: "pmu/V@" + id.String(), Tags: tags{"status_stream": "pmu/flags@" + uuid.NewString()}}
	newTable := func(prefix string, storedTags tags) *streamTable {
		table := newTestTable(storedTags, nil)
		table.Prefix = prefix
		return table
	}
	t.Run("CopyIsAnotherStream", func(t *testing.T) {
		runs, err := newTable("copy/", tags{sourceIDTag: id.String()}).resolveRuns(t.Context(), []Run{run})
		require.NoError(t, err)
		expected := series.Named("copy/pmu/V")
		expected.Tags = tags{sourceIDTag: id.String(), "status_stream": "copy/pmu/flags"}
		require.Equal(t, expected, runs[0].Stream)
	})
	t.Run("NoPrefix", func(t *testing.T) {
		runs, err := newTable("", nil).resolveRuns(t.Context(), []Run{run})
		require.NoError(t, err)
		require.Equal(t, id, runs[0].Stream.ID)
		require.Equal(t, run.Tags, runs[0].Stream.Tags)
	})
	t.Run("UnknownName", func(t *testing.T) {
		original := series.Named("pmu/V")
		original.Tags = tags{"scale": "600"}
		runs := []Run{{Name: original.ID.String() + "@" + original.ID.String(), HasCalibration: true}}
		resolve := func(prefix string, stored *series.Stream) ([]client.Run, error) {
			describe := func(context.Context, []series.StreamID) ([]*series.Stream, error) {
				return []*series.Stream{stored}, nil
			}
			return newStreamTable(Destination{Prefix: prefix, DescribeStreams: describe}).resolveRuns(t.Context(), runs)
		}
		for _, stored := range []*series.Stream{nil, {ID: original.ID}} {
			_, err := resolve("", stored)
			require.ErrorContains(t, err, "neither the file nor the cluster has the name")
		}
		resolved, err := resolve("", &original)
		require.NoError(t, err)
		require.Equal(t, original, resolved[0].Stream)
		resolved, err = resolve("copy", nil)
		require.NoError(t, err)
		require.Equal(t, "copy/"+original.ID.String(), resolved[0].Stream.Name)
	})
	t.Run("SameBaseName", func(t *testing.T) {
		_, err := newTable("copy/", nil).resolveRuns(t.Context(), []Run{run, {Name: "pmu/V"}})
		require.ErrorContains(t, err, "both belong to the stream")
		_, err = newTable("copy/", tags{sourceIDTag: uuid.NewString()}).resolveRuns(t.Context(), []Run{run})
		require.ErrorContains(t, err, "use another --prefix")
	})
}
