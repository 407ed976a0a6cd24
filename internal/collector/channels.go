package collector

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	channelFileName = "channels.json"
	// definitionTag holds the hash of what a device declared about a stream's values. It stays when an operator corrects other tags.
	definitionTag          = "definition"
	separateStreamsMessage = "a channel has separate streams, because its quantity, scale, offset or bit names differ from those of the first ones"
)

// calibrationTags has the tags that only CFG-3 declares.
var calibrationTags = []string{"scale", "offset", "angle_offset"}

// channelRegistry gives a channel other streams when its device changes the meaning of its values.
//
// Invariant: a stream has points of one definition, because its tags apply to all its points. A collector that may not
// read the tag definitionTag, or finds a stream without it, keeps its own record in the spool directory.
type channelRegistry struct {
	catalog   Catalog
	directory vfs.FS
	logger    *slog.Logger
	// isImport leaves a conflict with the unit or the calibration of a stored stream for the importer to report.
	// Unlike a collector, an import need not have the type of configuration frame that wrote a stream.
	isImport bool
	// definitions maps the name of the first stream of each channel to its definition.
	definitions map[string]string
	needsSave   bool
	// collectedDevices is true for each device that an earlier process collected with this spool directory.
	collectedDevices map[string]bool
	// alternateNames holds the first stream of each channel to which this process has given separate streams.
	alternateNames []string
	// resolutions holds the last resolution of each device by its name.
	resolutions           map[string]resolution
	hasUnsavedResolutions bool
}

func newChannelRegistry(catalog Catalog, directory vfs.FS, logger *slog.Logger) *channelRegistry {
	return &channelRegistry{
		catalog: catalog, directory: directory, logger: logger,
		definitions: map[string]string{}, collectedDevices: map[string]bool{}, resolutions: map[string]resolution{},
	}
}

// saveDefinitions makes the resolutions durable, and the definitions that the catalog cannot be asked for.
func (r *channelRegistry) saveDefinitions() (err error) {
	if r.needsSave {
		err = writeStateFile(r.directory, channelFileName, r.definitions)
		r.needsSave = err != nil
	}
	if r.hasUnsavedResolutions && err == nil && r.directory != nil {
		err = writeStateFile(r.directory, resolutionFileName, r.resolutions)
		r.hasUnsavedResolutions = err != nil
	}
	return err
}

// channel is the two streams of a phasor, or the stream of an analog value or a digital word.
type channel struct {
	// name lacks a suffix such as ".angle", so a phasor can share it with another channel. key is the name of the first stream.
	name, key, definition string
	streams               []series.Stream
	// keys holds the tags of which definition is the hash.
	keys []string
}

// listChannels returns channels that alias streams, which is a result of describeStreams.
func listChannels(streams []series.Stream) (channels []channel) {
	for index, stream := range streams {
		keys, end := append([]string{"quantity", "user_factor"}, calibrationTags...), index+1
		switch kind := stream.Tags["kind"]; kind {
		case "magnitude", "real":
			stream.Name, end = strings.TrimSuffix(stream.Name, "."+kind), index+2
		case "digital":
			for bit := range 16 {
				keys = append(keys, fmt.Sprint("bit", bit))
			}
		case "analog":
			keys = append(keys, "integer")
		default:
			continue
		}
		var declared []byte
		for _, key := range keys {
			declared = append(append(declared, stream.Tags[key]...), 0)
		}
		channels = append(channels, channel{stream.Name, streams[index].Name, fmt.Sprintf("%08x", uint32(xxhash.Sum64(declared))), streams[index:end], keys})
	}
	return channels
}

// formatAlternateName inserts the definition in the name of c or of one of its streams.
func (c channel) formatAlternateName(name string) string {
	return c.name + "@" + c.definition + strings.TrimPrefix(name, c.name)
}

// differsInTags reports whether one of stored, which has an element for each stream of c, has another value for one of keys.
func (c channel) differsInTags(stored []*series.Stream, keys ...string) bool {
	for index, stream := range stored {
		if stream != nil && slices.ContainsFunc(keys, func(key string) bool { return stream.Tags[key] != c.streams[index].Tags[key] }) {
			return true
		}
	}
	return false
}

// statesOtherCalibration reports whether c and stored both have a unit or a calibration tag, with different values.
func (c channel) statesOtherCalibration(stored *series.Stream) bool {
	return stored != nil && slices.ContainsFunc(append([]string{"unit"}, calibrationTags...), func(key string) bool {
		declared := c.streams[0].Tags[key]
		return declared != "" && stored.Tags[key] != "" && declared != stored.Tags[key]
	})
}

// hasUnknownScaling reports whether stored is an integer analog of an earlier release that the other type of configuration
// frame can have scaled. Only CFG-2 gives the tag user_factor, and only CFG-3 the tag latitude.
func (c channel) hasUnknownScaling(stored *series.Stream, configType c37118.FrameType) bool {
	declared := c.streams[0].Tags
	if stored == nil || stored.Tags[definitionTag] != "" || declared["integer"] == "" {
		return false
	}
	if configType == c37118.TypeConfig2 {
		return stored.Tags["user_factor"] == ""
	}
	return declared["integer"] == "scaled" && stored.Tags["latitude"] == ""
}

// conflictsWithStored reports whether stored has another definition. The streams of earlier releases show that only in their other tags.
func (c channel) conflictsWithStored(stored []*series.Stream, configType c37118.FrameType) bool {
	for _, stream := range stored {
		if stream != nil && stream.Tags[definitionTag] != "" {
			return stream.Tags[definitionTag] != c.definition && c.differsInTags(stored, c.keys...)
		}
	}
	return c.differsInTags(stored, "quantity", "user_factor") || configType == c37118.TypeConfig3 && c.differsInTags(stored, calibrationTags...)
}

// listAlternates returns the indexes of the channels whose names belong to another definition.
func (r *channelRegistry) listAlternates(ctx context.Context, channels []channel, configType c37118.FrameType) (indexes []int, _ error) {
	unknown := slices.DeleteFunc(slices.Clone(channels), func(c channel) bool {
		return r.definitions[c.key] == c.definition || slices.Contains(r.alternateNames, c.formatAlternateName(c.key))
	})
	stored, err := r.describeChannels(ctx, unknown)
	if err != nil {
		return nil, fmt.Errorf("look up %d channels: %w", len(unknown), err)
	}
	for _, c := range unknown {
		own, alternate := stored[:len(c.streams)], stored[len(c.streams)]
		stored = stored[len(c.streams)+1:]
		ownsName := own[0] != nil && own[0].Tags[definitionTag] == c.definition
		hasAlternate := alternate != nil || r.definitions[c.formatAlternateName(c.key)] != ""
		r.needsSave = r.needsSave || own[0] != nil && own[0].Tags[definitionTag] == ""
		if hasAlternate && !ownsName || r.isNameInUse(c, own, configType) {
			r.logger.Warn(separateStreamsMessage, "channel", c.name, "streams", c.formatAlternateName(c.name), definitionTag, c.definition)
			c.key = c.formatAlternateName(c.key)
			r.alternateNames = append(r.alternateNames, c.key)
		}
		r.definitions[c.key] = c.definition
	}
	for index, c := range channels {
		if r.definitions[c.key] != c.definition {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}

// isNameInUse reports whether the name of c belongs to another definition.
func (r *channelRegistry) isNameInUse(c channel, stored []*series.Stream, configType c37118.FrameType) bool {
	isRecorded := r.definitions[c.key] != ""
	switch {
	case stored[0] == nil && isRecorded: // The stream cannot be read, or its first write is outstanding.
		return true
	case isRecorded && stored[0].Tags[definitionTag] == "":
		return c.differsInTags(stored, c.keys...)
	case stored[0] != nil && stored[0].Tags[definitionTag] == "" && r.collectedDevices[c.streams[0].Tags["device"]]:
		return false // This is the first start after an upgrade, and an operator may have corrected the tags.
	case !isRecorded && r.isImport && c.statesOtherCalibration(stored[0]):
		return false
	case r.isImport && c.hasUnknownScaling(stored[0], configType):
		return true
	default:
		return c.conflictsWithStored(stored, configType)
	}
}

// describeChannels returns, for each of channels, its stored streams and then its first alternate stream. Absent ones are nil.
func (r *channelRegistry) describeChannels(ctx context.Context, channels []channel) ([]*series.Stream, error) {
	var ids []series.StreamID
	for _, c := range channels {
		for _, stream := range c.streams {
			ids = append(ids, stream.ID)
		}
		ids = append(ids, series.IDFromName(c.formatAlternateName(c.key)))
	}
	if len(ids) == 0 {
		return nil, nil
	}
	stored, err := r.catalog.DescribeStreams(ctx, ids)
	if series.HasCode(err, series.CodeForbidden) {
		r.needsSave = true
		return make([]*series.Stream, len(ids)), nil
	}
	return stored, err
}
