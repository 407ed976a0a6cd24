package importfile

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// noon is 2024-02-01T12:00:00Z.
const noon = int64(1706788800e9)

type emptyCatalog struct{}

func (emptyCatalog) DescribeStreams(_ context.Context, names []string) ([]*series.Stream, error) {
	return make([]*series.Stream, len(names)), nil
}

// importResult is what an import would store and report.
type importResult struct {
	importer.Summary
	runs map[string]importer.Run
}

// formatPoints returns the points of each stream, with their times in milliseconds after noon.
func (r importResult) formatPoints() string {
	var words []string
	for _, name := range slices.Sorted(maps.Keys(r.runs)) {
		words = append(words, name)
		for index, timestamp := range r.runs[name].Points.Times {
			words = append(words, fmt.Sprintf("%v:%v", float64(timestamp-noon)/1e6, r.runs[name].Points.Values[index]))
		}
	}
	return strings.Join(words, " ")
}

// describeOutcome returns the text of err, or the points and the warnings of result.
func describeOutcome(result importResult, err error) string {
	if err != nil {
		return err.Error()
	}
	return result.formatPoints() + "\n" + strings.Join(result.Warnings, "\n")
}

func importPath(t testing.TB, path string, options Options) (importResult, error) {
	result := importResult{runs: map[string]importer.Run{}}
	options.Catalog = emptyCatalog{}
	file, err := Open(t.Context(), path, options)
	if err != nil {
		return result, err
	}
	defer file.Close()
	for fileImport := importer.New(file, nil); ; {
		runs, err := fileImport.Read()
		if errors.Is(err, io.EOF) {
			result.Summary = fileImport.Summarize()
			return result, nil
		} else if err != nil {
			return result, err
		}
		for _, run := range runs {
			earlier := result.runs[run.Name].Points
			run.Points.Times, run.Points.Values = append(earlier.Times, run.Points.Times...), append(earlier.Values, run.Points.Values...)
			result.runs[run.Name] = run
		}
	}
}

// importFiles writes pairs of a name and a content to one directory, and imports the first file.
func importFiles(t testing.TB, options Options, pairs ...string) (importResult, error) {
	directory := t.TempDir()
	for pair := range slices.Chunk(pairs, 2) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, pair[0]), []byte(pair[1]), 0o600))
	}
	return importPath(t, filepath.Join(directory, pairs[0]), options)
}

func findTestData(t *testing.T, name string) string {
	root := os.Getenv("PHASORDB_TEST_DATA")
	if root == "" {
		t.Skip("PHASORDB_TEST_DATA is not set")
	}
	return filepath.Join(root, name)
}
