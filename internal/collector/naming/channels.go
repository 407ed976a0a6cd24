package naming

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const (
	// definitionTag holds the hash of what a device declared about a stream's values. It stays when an operator corrects other tags.
	definitionTag          = "definition"
	separateStreamsMessage = "a channel has separate streams, because its quantity, scale, offset, bit names or position differ from those of the first ones"
)

// calibrationTags has the tags that only CFG-3 declares.
var calibrationTags = []string{"scale", "offset", "angle_offset"}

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

// differsInTags reports whether stored has another value than the first stream of c for one of keys.
func (c channel) differsInTags(stored *series.Stream, keys ...string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return stored.Tags[key] != c.streams[0].Tags[key] })
}

// statesOtherCalibration reports whether c and stored both have a unit or a calibration tag, with different values.
func (c channel) statesOtherCalibration(stored *series.Stream) bool {
	return slices.ContainsFunc(append([]string{"unit"}, calibrationTags...), func(key string) bool {
		declared := c.streams[0].Tags[key]
		return declared != "" && stored.Tags[key] != "" && declared != stored.Tags[key]
	})
}

// hasUnknownScaling reports whether stored is an integer analog of an earlier release that the other type of configuration
// frame can have scaled. Only CFG-2 gives the tag user_factor, and only CFG-3 the tag latitude.
func (c channel) hasUnknownScaling(stored *series.Stream, configType c37118.FrameType) bool {
	declared := c.streams[0].Tags
	if stored.Tags[definitionTag] != "" || declared["integer"] == "" {
		return false
	}
	if configType == c37118.TypeConfig2 {
		return stored.Tags["user_factor"] == ""
	}
	return declared["integer"] == "scaled" && stored.Tags["latitude"] == ""
}

// separateChannels adds definitionTag to the streams of channels, and renames those whose names belong to another definition.
func (r *Resolver) separateChannels(ctx context.Context, channels []channel, configType c37118.FrameType) error {
	var unknown []channel
	var firstStreams []series.Stream
	r.mutex.Lock()
	for _, c := range channels {
		for _, stream := range c.streams {
			stream.Tags[definitionTag] = c.definition
		}
		// A channel with separate streams is not cached, so that an operator can return it to its first streams.
		if r.definitions[c.key] != c.definition {
			unknown, firstStreams = append(unknown, c), append(firstStreams, c.streams[0])
		}
	}
	r.mutex.Unlock()
	if len(unknown) == 0 {
		return nil
	}
	stored, err := r.claimStreams(ctx, firstStreams)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, c := range unknown {
		if r.ownsName(c, stored[index], configType) {
			r.definitions[c.key], r.needsSave = c.definition, true
			continue
		}
		for offset, stream := range c.streams {
			c.streams[offset] = newStream(c.formatAlternateName(stream.Name), stream.Tags)
		}
		if name := c.streams[0].Name; !r.alternateNames[name] {
			r.alternateNames[name] = true
			r.logger.Warn(separateStreamsMessage, "channel", c.name, "streams", c.formatAlternateName(c.name), definitionTag, c.definition)
		}
	}
	return nil
}

// ownsName reports whether c belongs in its plain streams, of which stored is the first, or nil. It requires the mutex.
func (r *Resolver) ownsName(c channel, stored *series.Stream, configType c37118.FrameType) bool {
	recorded := r.definitions[c.key]
	_, isLegacyDevice := r.legacyDevices[c.streams[0].Tags["device"]]
	switch {
	case stored == nil || recorded == c.definition:
		return recorded == "" || recorded == c.definition
	case getPositionsHash(stored.Tags[definitionTag]) != getPositionsHash(c.definition):
		return false
	case recorded == "" && r.isImport && c.statesOtherCalibration(stored):
		return true
	case r.isImport && c.hasUnknownScaling(stored, configType):
		return false
	case stored.Tags[definitionTag] != "" || recorded != "":
		return stored.Tags[definitionTag] == c.definition || !c.differsInTags(stored, c.keys...)
	case isLegacyDevice:
		return true // This is the first start after an upgrade, and an operator may have corrected the tags.
	default: // The stream of an earlier release shows its definition only in its other tags.
		return !c.differsInTags(stored, "quantity", "user_factor") && (configType != c37118.TypeConfig3 || !c.differsInTags(stored, calibrationTags...))
	}
}

// ListWarnings describes the channels that have separate streams.
func (r *Resolver) ListWarnings() []string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.alternateNames) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%s (count: %d, first: %s)", separateStreamsMessage, len(r.alternateNames), slices.Min(slices.Collect(maps.Keys(r.alternateNames))))}
}
