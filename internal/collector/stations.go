package collector

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	stationFileName = "stations.json"
	// spareNameCount is the number of unused names past which a search continues,
	// because the streams of some stations may have been deleted.
	spareNameCount = 4
	// unknownOwner owns a name that several IDCODEs had when a collector that may not read first received it.
	// Their order may have changed since streams were written, so each gets the name NAME@IDCODE.
	unknownOwner = "unknown"
)

// stationRegistry names the stations of each device.
//
// Invariant: a name belongs to the IDCODE that used it first, whatever the order
// of later configurations. The tag id_code of the stream DEVICE/STATION/status
// records that for all collectors. A collector that may not read streams keeps
// its own record in the spool directory.
type stationRegistry struct {
	catalog   Catalog
	directory vfs.FS
	logger    *slog.Logger
	// owners maps DEVICE/STATION to a decimal IDCODE.
	owners    map[string]string
	needsSave bool
	// isForbidden is set if the token may not read.
	isForbidden bool
}

func openStationRegistry(catalog Catalog, directory vfs.FS, logger *slog.Logger) (*stationRegistry, error) {
	r := &stationRegistry{catalog: catalog, directory: directory, logger: logger}
	if err := readStateFile(directory, stationFileName, &r.owners); err != nil {
		return nil, err
	}
	if r.owners == nil {
		r.owners = map[string]string{}
	}
	return r, nil
}

// saveNames makes the names durable that the catalog cannot be asked for.
func (r *stationRegistry) saveNames() error {
	if !r.needsSave {
		return nil
	}
	err := writeStateFile(r.directory, stationFileName, r.owners)
	r.needsSave = err != nil
	return err
}

func getBaseName(station c37118.Station) string {
	return cmp.Or(cleanName(station.Name), fmt.Sprint("station", station.IDCode))
}

// formatNumberedName returns base, base#2, base#3 and so on, for the numbers from 1.
func formatNumberedName(base string, number int) string {
	if number == 1 {
		return base
	}
	return base + "#" + strconv.Itoa(number)
}

// assignNames returns a distinct name for each of stations.
func (r *stationRegistry) assignNames(ctx context.Context, device string, stations []c37118.Station) ([]string, error) {
	candidates, err := r.listCandidates(ctx, device, stations)
	if err != nil {
		return nil, err
	}
	names, isAssigned := make([]string, len(stations)), map[string]bool{}
	findName := func(base, owner string) string {
		for _, name := range candidates[base] {
			if !isAssigned[name] && r.owners[device+"/"+name] == owner {
				return name
			}
		}
		return ""
	}
	r.markUnknownOwners(device, stations)
	qualifiedNames := nameSet{}
	for index, station := range stations {
		base, idCode := getBaseName(station), strconv.Itoa(int(station.IDCode))
		name := findName(base, idCode)
		if name == "" && r.owners[device+"/"+base] == unknownOwner {
			name = qualifiedNames.claim(base + "@" + idCode)
		}
		if name == "" {
			name = findName(base, "")
			r.owners[device+"/"+name] = idCode
		}
		if name != base {
			r.logger.Warn("a station has the name of another one, so its streams have a suffix",
				"device", device, "station", name, "id_code", idCode)
		}
		names[index], isAssigned[name] = name, true
	}
	return names, nil
}

func (r *stationRegistry) markUnknownOwners(device string, stations []c37118.Station) {
	idCodes := map[string]uint16{}
	for _, station := range stations {
		path := device + "/" + getBaseName(station)
		if idCode, exists := idCodes[path]; r.isForbidden && exists && idCode != station.IDCode && r.owners[path] == "" {
			r.owners[path] = unknownOwner
		}
		idCodes[path] = station.IDCode
	}
}

func (r *stationRegistry) hasName(device string, station c37118.Station) bool {
	idCode := strconv.Itoa(int(station.IDCode))
	for number := 1; ; number++ {
		owner := r.owners[device+"/"+formatNumberedName(getBaseName(station), number)]
		if owner == "" || owner == idCode {
			return owner == idCode
		}
	}
}

// listCandidates returns the numbered names of each base name, of which enough
// for all its stations are unused, and loads their owners if a station is new.
func (r *stationRegistry) listCandidates(ctx context.Context, device string, stations []c37118.Station) (map[string][]string, error) {
	candidates, missingCounts := map[string][]string{}, map[string]int{}
	needsLookup := false
	for _, station := range stations {
		needsLookup = needsLookup || !r.hasName(device, station)
		base := getBaseName(station)
		missingCounts[base] = max(missingCounts[base], spareNameCount) + 1
		// A station that calls itself "PMU#2" uses a candidate of "PMU".
		if index := strings.LastIndexByte(base, '#'); index > 0 {
			missingCounts[base[:index]] = max(missingCounts[base[:index]], spareNameCount) + 1
		}
	}
	for len(missingCounts) > 0 {
		var paths, bases []string
		for base, count := range missingCounts {
			for range count {
				name := formatNumberedName(base, len(candidates[base])+1)
				candidates[base] = append(candidates[base], name)
				paths, bases = append(paths, device+"/"+name), append(bases, base)
			}
		}
		if needsLookup {
			if err := r.loadOwners(ctx, paths); err != nil {
				return nil, fmt.Errorf("look up the stations of device %q: %w", device, err)
			}
		}
		clear(missingCounts)
		for index, path := range paths {
			if r.owners[path] != "" {
				missingCounts[bases[index]]++
			}
		}
	}
	return candidates, nil
}

func (r *stationRegistry) loadOwners(ctx context.Context, paths []string) error {
	ids := make([]series.StreamID, len(paths))
	for index, path := range paths {
		ids[index] = series.IDFromName(path + "/status")
	}
	streams, err := r.catalog.DescribeStreams(ctx, ids)
	if series.HasCode(err, series.CodeForbidden) {
		r.needsSave, r.isForbidden = true, true
		return nil
	}
	for index, stream := range streams {
		if stream != nil && stream.Tags["id_code"] != "" {
			r.owners[paths[index]] = stream.Tags["id_code"]
		}
	}
	return err
}
