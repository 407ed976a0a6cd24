package faulttest

import (
	"context"
	"encoding/csv"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/localcluster"
	"github.com/phasordb/phasordb/series"
)

// readColumns parses an event file without the importer, and returns the points of each column.
func (s *scenario) readColumns(path string) map[string]series.Points {
	file, err := os.Open(path)
	s.require(err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	s.require(err)
	columns := map[string]series.Points{}
	for _, row := range rows[1:] {
		timestamp, err := strconv.ParseInt(row[0], 10, 64)
		s.require(err)
		for index, name := range rows[0][1:] {
			value, err := strconv.ParseFloat(strings.NewReplacer("True", "1", "False", "0").Replace(row[1+index]), 64)
			s.require(err)
			columns[name] = series.Points{Times: append(columns[name].Times, timestamp), Values: append(columns[name].Values, value)}
		}
	}
	return columns
}

func TestImportedEventsSurviveTheDeathOfTheirOwners(t *testing.T) {
	directory := os.Getenv("PHASORDB_TEST_DATA")
	if directory == "" {
		t.Skip("PHASORDB_TEST_DATA is not set")
	}
	paths := listFiles(directory, "lbnl-events/*.csv")
	if len(paths) == 0 {
		t.Fatalf("%s has no file lbnl-events/*.csv", directory)
	}
	s := startCluster(t, makeConfig(noFlushes))
	var names []string
	var ids []series.StreamID
	var expected []series.Points
	for _, path := range paths {
		prefix := filepath.Base(path)
		_, err := s.runCommand("import", path, "--prefix", prefix, "--url", s.cluster.URL())
		s.require(err)
		for column, points := range s.readColumns(path) {
			name := prefix + "/" + column
			names, ids, expected = append(names, name), append(ids, series.IDFromName(name)), append(expected, points)
		}
	}
	// A takeover after a wrong suspicion flushes too, so some ranges may have a root.
	if !slices.ContainsFunc(s.config.Snapshot().Ranges, func(r *cluster.Range) bool { return len(r.Root) == 0 }) {
		t.Fatal("every range was flushed before its owner was killed")
	}
	nodes := s.listNames(localcluster.RoleNode)
	s.kill(nodes...)
	s.restart(nodes...)

	var actual []series.Points
	s.runWithTimeout(func(ctx context.Context) (err error) {
		actual, err = s.connection.RawMany(ctx, ids, series.AllTime)
		return err
	})
	hasSameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	pointCount := 0
	for index, points := range expected {
		if !slices.Equal(actual[index].Times, points.Times) || !slices.EqualFunc(actual[index].Values, points.Values, hasSameBits) {
			t.Fatalf("stream %s has %v, expected %v", names[index], actual[index], points)
		}
		pointCount += len(points.Times)
	}
	t.Logf("compared %d points of %d streams from %d files", pointCount, len(ids), len(paths))
}
