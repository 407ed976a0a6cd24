package naming

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

// unknownOwner is in the files of a 0.4.0 collector without the scope read. It gave each station of that name the name NAME@IDCODE.
const unknownOwner = "unknown"

func getBaseName(station c37118.Station) string {
	return cmp.Or(cleanName(station.Name), fmt.Sprint("station", station.IDCode))
}

// assignStationNames gives each station the first of NAME, NAME#2, NAME#3 and so on that its IDCODE owns.
// The tag id_code of the stream DEVICE/STATION/status records the owner.
func (r *Resolver) assignStationNames(ctx context.Context, device series.Stream, config *c37118.Config) ([]string, error) {
	for {
		names, unowned := r.proposeStationNames(device.Name, config.Stations)
		if len(unowned) == 0 {
			for index, station := range config.Stations {
				if names[index] != getBaseName(station) {
					r.logger.Warn("a station has the name of another one, so its streams have a suffix",
						"device", device.Name, "station", names[index], "id_code", station.IDCode)
				}
			}
			return names, nil
		}
		statuses := slices.DeleteFunc(describeStreams(device, config, names), func(stream series.Stream) bool {
			return stream.Tags["kind"] != "status" || !unowned[stream.Tags["station"]]
		})
		stored, err := r.claimStreams(ctx, statuses)
		if err != nil {
			return nil, err
		}
		r.mutex.Lock()
		for index, status := range statuses {
			path, owner := device.Name+"/"+status.Tags["station"], status.Tags["id_code"]
			if stored[index] != nil {
				owner = cmp.Or(stored[index].Tags["id_code"], owner)
			}
			r.owners[path], r.needsSave = cmp.Or(r.owners[path], owner), true
		}
		r.mutex.Unlock()
	}
}

// proposeStationNames returns a distinct name for each station, and the set of those whose owner is not known.
func (r *Resolver) proposeStationNames(deviceName string, stations []c37118.Station) (names []string, unowned map[string]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unowned = map[string]bool{}
	isAssigned, qualifiedNames := map[string]bool{}, nameSet{}
	for _, station := range stations {
		base, idCode := getBaseName(station), strconv.Itoa(int(station.IDCode))
		name := base
		for number := 2; ; number++ {
			owner := r.owners[deviceName+"/"+name]
			if owner == unknownOwner && name == base {
				name = qualifiedNames.claim(base + "@" + idCode)
				break
			}
			if !isAssigned[name] && (owner == "" || owner == idCode) {
				if owner == "" {
					unowned[name] = true
				}
				break
			}
			name = base + "#" + strconv.Itoa(number)
		}
		names, isAssigned[name] = append(names, name), true
	}
	return names, unowned
}
