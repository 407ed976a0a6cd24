package naming

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/formats/c37118/c37118test"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

const testStream = "site/PMU/VA.magnitude"

// fakeCatalog has the streams of a cluster by name.
type fakeCatalog struct {
	streams   map[string]*series.Stream
	isDamaged bool
	// configStart is that of the last configuration. Each one follows the previous one.
	configStart int64
}

func newFakeCatalog() *fakeCatalog { return &fakeCatalog{streams: map[string]*series.Stream{}} }

func (c *fakeCatalog) describeStreams(_ context.Context, streams []series.Stream) (stored []*series.Stream, _ error) {
	if c.isDamaged {
		return nil, series.Errorf(series.CodeDataLoss, "the metadata is missing")
	}
	for _, stream := range streams {
		stored = append(stored, c.streams[stream.Name])
	}
	return stored, nil
}

// claimStreams returns only the tags that a write token can read.
func (c *fakeCatalog) claimStreams(ctx context.Context, streams []series.Stream) ([]*series.Stream, error) {
	for _, stream := range streams {
		if stream.Tags = maps.Clone(stream.Tags); c.streams[stream.Name] == nil && stream.Tags != nil && !c.isDamaged {
			c.streams[stream.Name] = &stream
		}
	}
	stored, err := c.describeStreams(ctx, streams)
	for index, stream := range stored {
		if stream == nil {
			continue
		}
		stored[index] = &series.Stream{Tags: maps.Clone(stream.Tags)}
		maps.DeleteFunc(stored[index].Tags, func(key, _ string) bool { return !series.IsDeclaredTag(key) })
	}
	return stored, err
}

// deleteTags makes the streams those of an earlier release.
func (c *fakeCatalog) deleteTags(keys ...string) {
	for _, stream := range c.streams {
		maps.DeleteFunc(stream.Tags, func(key, _ string) bool { return slices.Contains(keys, key) })
	}
}

func newDirectory(t testing.TB, files map[string]string) vfs.FS {
	directory, err := memfs.New().Open()
	require.NoError(t, err)
	for name, content := range files {
		require.NoError(t, vfs.Publish(directory, name, []byte(content)))
	}
	return directory
}

// transmitConfig returns what a collector parses from the frame of config.
func transmitConfig(t testing.TB, configType c37118.FrameType, config *c37118.Config) *c37118.Config {
	parsed, err := c37118.ParseConfig(configType, c37118test.EncodeConfig(configType, config))
	require.NoError(t, err)
	return parsed
}

// tryCollect starts a collector with directory, and returns the streams that it writes for config.
func (c *fakeCatalog) tryCollect(t *testing.T, directory vfs.FS, configType c37118.FrameType, config *c37118.Config) ([]series.Stream, error) {
	r, err := OpenResolver(c.claimStreams, directory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	c.configStart++
	streams, err := r.ResolveStreams(t.Context(), series.Named("site"), transmitConfig(t, configType, config), configType, c.configStart)
	require.NoError(t, r.Save(directory))
	_, _ = c.claimStreams(t.Context(), streams) // The first write creates them.
	return streams, err
}

// collect is tryCollect for CFG-3. It returns the names of the streams with the tag kind.
func (c *fakeCatalog) collect(t *testing.T, directory vfs.FS, config *c37118.Config, kind string) (names []string) {
	streams, err := c.tryCollect(t, directory, c37118.TypeConfig3, config)
	require.NoError(t, err)
	for _, stream := range streams {
		if stream.Tags["kind"] == kind {
			names = append(names, stream.Name)
		}
	}
	return names
}

func TestDamagedMetadata(t *testing.T) {
	catalog, directory := newFakeCatalog(), newDirectory(t, nil)
	catalog.collect(t, directory, buildScaledPhasors(2), "")
	catalog.isDamaged = true
	require.Equal(t, []string{testStream}, catalog.collect(t, directory, buildScaledPhasors(2), "magnitude"), "a known name needs no lookup")
	_, err := catalog.tryCollect(t, directory, c37118.TypeConfig3, buildScaledPhasors(3))
	require.True(t, series.HasCode(err, series.CodeDataLoss), "another definition must wait")
}
