// Package naming derives the streams of a device from its configuration.
//
// Invariant: a stream has the points of one station and one definition of a channel, because its tags apply to all of
// its points. The first to create a stream owns its plain name, and any other gets a name with a suffix. Only the cluster can
// know the first for all collectors, so a Resolver asks it once for each new name, and caches the answer in the spool directory.
package naming

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	stationFileName = "stations.json"
	channelFileName = "channels.json"
	layoutFileName  = "layouts.json"
	// legacyTimesFileName has a key for each device that a release up to 0.4.0 collected with this directory.
	legacyTimesFileName = "times.json"
)

// ClaimFunc creates those of streams that do not exist. It returns the stored stream
// for each, with at least the tags of series.IsDeclaredTag.
// A stream without tags is not created, nor is any by an import. The result for those is nil if they do not exist.
type ClaimFunc func(ctx context.Context, streams []series.Stream) ([]*series.Stream, error)

// Resolver names streams. It is safe for concurrent use.
type Resolver struct {
	claimStreams ClaimFunc
	logger       *slog.Logger
	// isImport leaves a conflict with the unit or the calibration of a stored stream for the importer to report.
	// Unlike a collector, an import need not have the type of configuration frame that wrote a stream.
	isImport bool
	// legacyDevices has the keys of legacyTimesFileName.
	legacyDevices map[string]jsontext.Value

	mutex sync.Mutex
	// owners maps DEVICE/STATION to a decimal IDCODE, and definitions the first stream of each channel to its definition.
	// definitions also has the results of addPositions, and the tag definitionTag of the status stream of an equal station.
	owners, definitions map[string]string
	// histories is by the name of the device.
	histories map[string]deviceHistory
	needsSave bool
	// alternateNames has the first stream of each channel that this Resolver has given separate streams.
	alternateNames map[string]bool
}

func newResolver(claimStreams ClaimFunc, logger *slog.Logger) *Resolver {
	return &Resolver{
		claimStreams: claimStreams, logger: logger, owners: map[string]string{}, definitions: map[string]string{}, alternateNames: map[string]bool{},
		histories: map[string]deviceHistory{},
	}
}

// NewImportResolver returns a Resolver without a directory.
func NewImportResolver(claimStreams ClaimFunc) *Resolver {
	r := newResolver(claimStreams, slog.New(slog.DiscardHandler))
	r.isImport = true
	return r
}

// OpenResolver reads the files of Save from directory, including those of earlier releases.
func OpenResolver(claimStreams ClaimFunc, directory vfs.FS, logger *slog.Logger) (*Resolver, error) {
	r := newResolver(claimStreams, logger)
	var owners, definitions map[string]string
	var histories map[string]deviceHistory
	for name, state := range map[string]any{stationFileName: &owners, channelFileName: &definitions, layoutFileName: &histories, legacyTimesFileName: &r.legacyDevices} {
		content, err := vfs.ReadFile(directory, name)
		if err == nil {
			err = json.Unmarshal(content, state)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("read %s: %w", name, err)
		}
	}
	maps.Copy(r.owners, owners)
	maps.Copy(r.histories, histories)
	maps.Copy(r.definitions, definitions)
	return r, nil
}

// Save writes the new answers of the cluster to directory. It has one caller at a time.
func (r *Resolver) Save(directory vfs.FS) error {
	r.mutex.Lock()
	if !r.needsSave {
		r.mutex.Unlock()
		return nil
	}
	histories := make(map[string]deviceHistory, len(r.histories))
	for deviceName, history := range r.histories {
		history.Periods = maps.Clone(history.Periods)
		histories[deviceName] = history
	}
	states := map[string]any{stationFileName: maps.Clone(r.owners), channelFileName: maps.Clone(r.definitions), layoutFileName: histories}
	r.needsSave = false
	r.mutex.Unlock()
	for name, state := range states {
		content, err := json.Marshal(state, json.Deterministic(true), jsontext.Multiline(true))
		if err == nil {
			err = vfs.PublishDurably(directory, name, content)
		}
		if err != nil {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.needsSave = true
			return err
		}
	}
	return nil
}

// ResolveStreams returns a stream for the time quality, and then one for each value of config.AppendValues.
// start is the result of RecordConfig.
func (r *Resolver) ResolveStreams(ctx context.Context, device series.Stream, config *c37118.Config, configType c37118.FrameType, start int64) ([]series.Stream, error) {
	stationNames, err := r.assignStationNames(ctx, device, config, start)
	if err != nil {
		return nil, fmt.Errorf("look up the stations of device %q: %w", device.Name, err)
	}
	streams := describeStreams(device, config, stationNames)
	channels := listChannels(streams)
	if err = r.addOrders(ctx, device.Name, streams, channels, config, start); err == nil {
		err = r.separateChannels(ctx, channels, configType)
	}
	if err != nil {
		return nil, fmt.Errorf("look up the channels of device %q: %w", device.Name, err)
	}
	return streams, nil
}
