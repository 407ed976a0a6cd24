//go:build e2e

package faulttest

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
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

// listEventFiles skips the test unless the recorded events are available.
func listEventFiles(t *testing.T) []string {
	directory := os.Getenv("PHASORDB_TEST_DATA")
	if directory == "" {
		t.Skip("PHASORDB_TEST_DATA is not set")
	}
	paths := listFiles(directory, "lbnl-events/*.csv")
	if len(paths) == 0 {
		t.Fatalf("%s has no file lbnl-events/*.csv", directory)
	}
	return paths
}

// importEvents returns the expected points by stream name.
func (s *scenario) importEvents(paths []string) map[string]series.Points {
	s.t.Helper()
	expected := map[string]series.Points{}
	for _, path := range paths {
		maps.Copy(expected, s.importFile(path, filepath.Base(path)))
	}
	return expected
}

func (s *scenario) importFile(path, prefix string) map[string]series.Points {
	s.t.Helper()
	_, err := s.runCommand("import", path, "--prefix", prefix, "--url", s.cluster.URL())
	s.require(err)
	expected := map[string]series.Points{}
	for column, points := range s.readColumns(path) {
		expected[prefix+"/"+column] = points
	}
	return expected
}

// findUnflushedOwner returns a node that owns one of streams in a range that was never flushed.
// A takeover after a wrong suspicion flushes too, so some ranges may have a root.
func (s *scenario) findUnflushedOwner(streams map[string]series.Points) string {
	s.t.Helper()
	state := s.config.Snapshot()
	for _, name := range slices.Sorted(maps.Keys(streams)) {
		if r := state.Ranges[series.RangeOf(series.IDFromName(name), len(state.Ranges))]; len(r.Root) == 0 {
			return state.Journals[r.Owner].Node
		}
	}
	s.t.Fatal("every imported stream was flushed before the fault")
	return ""
}

// importUnflushedEvents adds the events of path to expected under new names, until a range that has some has not been flushed since.
// Takeovers after wrong suspicions can have flushed all earlier events.
func (s *scenario) importUnflushedEvents(path string, expected map[string]series.Points) {
	s.t.Helper()
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		before, err := s.config.ReadState(ctx)
		if err != nil {
			return err
		}
		imported := s.importFile(path, fmt.Sprint("unflushed-", len(expected)))
		maps.Copy(expected, imported)
		after, err := s.config.ReadState(ctx)
		if err != nil {
			return err
		}
		for name := range imported {
			index := series.RangeOf(series.IDFromName(name), len(after.Ranges))
			if slices.Equal(before.Ranges[index].Root, after.Ranges[index].Root) {
				return nil
			}
		}
		return errors.New("every imported stream was flushed before the fault")
	})
}

func (s *scenario) requireSameBits(expected map[string]series.Points) {
	s.t.Helper()
	names := slices.Sorted(maps.Keys(expected))
	var ids []series.StreamID
	for _, name := range names {
		ids = append(ids, series.IDFromName(name))
	}
	var actual []series.Points
	s.runWithTimeout(func(ctx context.Context) (err error) {
		actual, err = s.connection.RawMany(ctx, ids, series.AllTime)
		return err
	})
	hasSameBits := func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }
	pointCount := 0
	for index, name := range names {
		points := expected[name]
		if !slices.Equal(actual[index].Times, points.Times) || !slices.EqualFunc(actual[index].Values, points.Values, hasSameBits) {
			s.t.Fatalf("stream %s has %v, expected %v", name, actual[index], points)
		}
		pointCount += len(points.Times)
	}
	s.t.Logf("compared %d points of %d streams", pointCount, len(ids))
}

func TestImportedEventsSurviveTheDeathOfTheirOwners(t *testing.T) {
	paths := listEventFiles(t)
	s := startCluster(t, makeConfig(noFlushes))
	expected := s.importEvents(paths)
	t.Logf("%s has unflushed events", s.findUnflushedOwner(expected))
	nodes := s.cluster.ListNames(localcluster.RoleNode)
	s.kill(nodes...)
	s.restart(nodes...)
	s.requireSameBits(expected)
}

// The crash precedes the restore, because a restore flushes every range.
func TestImportedEventsSurviveAReplacementACrashAndARestoreUnderLoad(t *testing.T) {
	paths := listEventFiles(t)
	config := makeConfig(noFlushes)
	config.ExtraArgs[localcluster.RoleCoordinator] = []string{"--ignore-load"} // A handoff would flush.
	s := startScenario(t, config)
	expected := s.importEvents(paths)

	s.runWithTimeout(func(ctx context.Context) error { return s.cluster.ReplaceReplica(ctx, replica0) })
	s.waitForCatchUp(localcluster.ReplacementName(replica0))

	s.kill(replica1) // The seal then needs the replacement.
	s.killOwner(s.findUnflushedOwner(expected))
	s.requireSameBits(expected)
	s.restart(replica1)

	s.importUnflushedEvents(paths[0], expected)
	s.runWithTimeout(s.cluster.WipeAndRestoreConfigStore)
	s.loadConfigStore()
	s.requireSameBits(expected)
	s.finish()
	s.requireSameBits(expected)
}
