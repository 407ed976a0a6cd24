package collector

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const resolutionFileName = "resolutions.json"

// resolution is the result of the lookups for a device's last configuration. It replaces them while the metadata of streams is damaged.
type resolution struct {
	// Fingerprint is a hash of the stations and the channels of that configuration.
	Fingerprint  string   `json:"fingerprint"`
	StationNames []string `json:"station_names"`
	// AlternateIndexes holds the indexes of the channels that have separate streams.
	AlternateIndexes []int `json:"alternate_indexes"`
}

func computeFingerprint(device series.Stream, config *c37118.Config) string {
	hash, baseNames := xxhash.New(), make([]string, len(config.Stations))
	for index, station := range config.Stations {
		baseNames[index] = getBaseName(station)
		fmt.Fprintln(hash, baseNames[index], station.IDCode)
	}
	for _, c := range listChannels(describeStreams(device, config, baseNames)) {
		fmt.Fprintln(hash, c.key, c.definition)
	}
	return fmt.Sprintf("%016x", hash.Sum64())
}

// lookUpNames returns the resolution of config.
func lookUpNames(
	ctx context.Context, device series.Stream, config *c37118.Config, configType c37118.FrameType, stations *stationRegistry, channels *channelRegistry,
) (result resolution, err error) {
	if result.StationNames, err = stations.assignNames(ctx, device.Name, config.Stations); err == nil {
		result.AlternateIndexes, err = channels.listAlternates(ctx, listChannels(describeStreams(device, config, result.StationNames)), configType)
	}
	result.Fingerprint = computeFingerprint(device, config)
	switch last := channels.resolutions[device.Name]; {
	case series.HasCode(err, series.CodeDataLoss) && last.Fingerprint == result.Fingerprint && len(last.StationNames) == len(config.Stations):
		channels.logger.Warn("the metadata of streams is damaged, so a device continues in its last streams", "device", device.Name, "error", err)
		return last, nil
	case err == nil && !reflect.DeepEqual(last, result):
		channels.resolutions[device.Name], channels.hasUnsavedResolutions = result, true
	}
	return result, err
}

// describeStreams returns the streams of config under the names of r, with definitionTag.
func (r resolution) describeStreams(device series.Stream, config *c37118.Config) []series.Stream {
	streams := describeStreams(device, config, r.StationNames)
	for channelIndex, c := range listChannels(streams) {
		_, isAlternate := slices.BinarySearch(r.AlternateIndexes, channelIndex)
		for index, stream := range c.streams {
			if isAlternate {
				stream.Name = c.formatAlternateName(stream.Name)
			}
			c.streams[index] = newStream(stream.Name, mergeTags(stream.Tags, definitionTag, c.definition))
		}
	}
	return streams
}
