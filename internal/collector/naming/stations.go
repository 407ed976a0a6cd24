package naming

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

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
		statuses = append(statuses, listFormerStatuses(device, config, names, unowned)...)
		stored, err := r.claimStreams(ctx, statuses)
		if err != nil {
			return nil, err
		}
		r.mutex.Lock()
		for index, status := range statuses {
			name, owner := status.Tags["station"], status.Tags["id_code"]
			if stored[index] != nil {
				owner = cmp.Or(stored[index].Tags["id_code"], owner)
			}
			if name == "" {
				name = strings.TrimSuffix(strings.TrimPrefix(status.Name, getStreamPrefix(device)), "/status")
			}
			if owner == "" {
				continue
			}
			path := device.Name + "/" + name
			r.owners[path], r.needsSave = cmp.Or(r.owners[path], owner), true
		}
		r.mutex.Unlock()
	}
}

// listFormerStatuses returns, without tags, the status stream of the name that follows each one of unowned. It shows whether a station has had a duplicate.
func listFormerStatuses(device series.Stream, config *c37118.Config, names []string, unowned map[string]bool) (statuses []series.Stream) {
	isListed := map[string]bool{}
	for _, name := range names {
		isListed[name] = true
	}
	for index, name := range names {
		base := getBaseName(config.Stations[index])
		number, _ := strconv.Atoi(strings.TrimPrefix(name[len(base):], "#"))
		if next := formatStationName(base, max(number, 1)+1); unowned[name] && !isListed[next] {
			statuses, isListed[next] = append(statuses, series.Named(getStreamPrefix(device)+next+"/status")), true
		}
	}
	return statuses
}

func formatStationName(base string, number int) string {
	if number == 1 {
		return base
	}
	return base + "#" + strconv.Itoa(number)
}

// countOwnedNames returns how many of the known names of base belong to idCode, apart from those in baseNames. It requires the mutex.
func (r *Resolver) countOwnedNames(deviceName, base, idCode string, baseNames map[string]bool) (count int) {
	for number := 1; ; number++ {
		name := formatStationName(base, number)
		if owner := r.owners[deviceName+"/"+name]; owner == "" {
			return count
		} else if owner == idCode && (number == 1 || !baseNames[name]) {
			count++
		}
	}
}

// proposeStationNames returns a distinct name for each station, and the set of those whose owner is not known.
func (r *Resolver) proposeStationNames(deviceName string, stations []c37118.Station) (names []string, unowned map[string]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unowned = map[string]bool{}
	isAssigned, qualifiedNames := map[string]bool{}, nameSet{}
	type identity struct {
		base   string
		idCode uint16
	}
	totals, positions, baseNames := map[identity]int{}, map[identity]int{}, map[string]bool{}
	for _, station := range stations {
		totals[identity{getBaseName(station), station.IDCode}]++
		baseNames[getBaseName(station)] = true
	}
	for _, station := range stations {
		base, idCode := getBaseName(station), strconv.Itoa(int(station.IDCode))
		// Only their positions identify equal stations, and a configuration does not say which one was removed.
		if key := (identity{base, station.IDCode}); r.countOwnedNames(deviceName, base, idCode, baseNames) > totals[key] {
			positions[key]++
			base = fmt.Sprintf("%s#%dof%d", base, positions[key], totals[key])
		}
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
			name = formatStationName(base, number)
		}
		names, isAssigned[name] = append(names, name), true
	}
	return names, unowned
}
