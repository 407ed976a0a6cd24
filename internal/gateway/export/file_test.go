package export

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/series"
)

// exportRow exports one row to path, and then fails with finalError unless that is nil.
func exportRow(t *testing.T, path string, finalError error) error {
	kind := Kind{run: func(r *Request, ctx context.Context) error {
		rows := series.Rows{Times: []int64{1}, Columns: []series.Cells{{Values: []float64{2}}}}
		schema := table.Schema{Columns: []table.Column{{Name: "a"}}, IntegerTimes: true}
		require.NoError(t, r.writeTable(ctx, r.Output, schema, func(yield func(series.Rows, error) bool) { yield(rows, nil) }))
		return finalError
	}}
	return kind.RunToFile(t.Context(), Request{Client: new(client.Client), Format: table.Formats[FindFileFormat(path)], Output: io.Discard}, path)
}

func requireContent(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func TestExportReplacesTheTargetOfALinkOnlyWhenComplete(t *testing.T) {
	directory := t.TempDir()
	linkPath, targetPath := filepath.Join(directory, "latest.csv"), filepath.Join(directory, "target.csv")
	require.NoError(t, os.Symlink("target.csv", linkPath))
	require.Error(t, exportRow(t, linkPath, context.Canceled))
	require.NoFileExists(t, targetPath)

	require.NoError(t, os.WriteFile(targetPath, []byte("previous"), 0o600))
	require.Error(t, exportRow(t, linkPath, context.Canceled))
	requireContent(t, targetPath, "previous")

	require.NoError(t, exportRow(t, linkPath, nil))
	requireContent(t, targetPath, "time,a\n1,2\n")
	info, err := os.Stat(targetPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestExportKeepsTheDataFileIfTheConfigurationFails(t *testing.T) {
	directory := t.TempDir()
	configurationPath, dataPath := filepath.Join(directory, "event.cfg"), filepath.Join(directory, "event.dat")
	require.NoError(t, os.Symlink("/dev/full", configurationPath))
	require.NoError(t, os.WriteFile(dataPath, []byte("previous"), 0o600))
	require.Error(t, exportRow(t, configurationPath, nil))
	requireContent(t, dataPath, "previous")
}
