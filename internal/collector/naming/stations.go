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

// stationIdentity is shared by equal stations, which only their order identifies.
type stationIdentity struct {
	base   string
	idCode uint16
}

func getIdentity(station c37118.Station) stationIdentity {
	return stationIdentity{getBaseName(station), station.IDCode}
}

// formatOrderedName returns the name of one of total equal stations that cannot have the plain names. position starts at 1.
func (i stationIdentity) formatOrderedName(position, total, generation int) string {
	name := fmt.Sprintf("%s#%dof%d", i.base, position, total)
	if generation > 0 {
		name += "@" + hashGeneration(fmt.Sprint(i.idCode), generation)
	}
	return name
}

// stationPlan has what the names of the stations of one configuration depend on.
type stationPlan struct {
	device    series.Stream
	config    *c37118.Config
	start     int64
	baseNames map[string]bool
	// changeCounts has the highest CFGCNT of equal stations.
	totals, changeCounts map[stationIdentity]int
	periods              map[stationIdentity]period
}

// assignStationNames gives each station the first of NAME, NAME#2, NAME#3 and so on that its IDCODE owns.
// The tag id_code of the stream DEVICE/STATION/status records the owner.
func (r *Resolver) assignStationNames(ctx context.Context, device series.Stream, config *c37118.Config, start int64) ([]string, error) {
	plan := stationPlan{device, config, start, map[string]bool{}, map[stationIdentity]int{}, map[stationIdentity]int{}, map[stationIdentity]period{}}
	for _, station := range config.Stations {
		identity := getIdentity(station)
		plan.totals[identity]++
		plan.baseNames[identity.base], plan.changeCounts[identity] = true, max(plan.changeCounts[identity], int(station.ChangeCount))
	}
	initialNames, err := r.claimStationNames(ctx, plan) // The owners show whether a single station has had an equal one.
	if err == nil {
		err = r.resolveStationGenerations(ctx, plan, initialNames)
	}
	if err != nil {
		return nil, err
	}
	names, err := r.claimStationNames(ctx, plan)
	for index, name := range names {
		if station := config.Stations[index]; name != getBaseName(station) {
			r.logger.Warn("a station has the name of another one, so its streams have a suffix", "device", device.Name, "station", name, "id_code", station.IDCode)
		}
	}
	return names, err
}

// resolveStationGenerations fills plan.periods. initialNames has the name of each station in generation 0.
func (r *Resolver) resolveStationGenerations(ctx context.Context, plan stationPlan, initialNames []string) error {
	var identities []stationIdentity
	var layouts []layout
	r.mutex.Lock()
	for identity, total := range plan.totals {
		if total == 1 && r.hasPlainNames(plan, identity) {
			continue
		}
		identities, layouts = append(identities, identity), append(layouts, layout{
			group: fmt.Sprint(identity.base, "/", identity.idCode), key: strconv.Itoa(total), changeCount: uint16(plan.changeCounts[identity]),
			formatFirstName: func(generation int) string {
				return getStreamPrefix(plan.device) + identity.formatOrderedName(1, total, generation) + "/status"
			},
			findInitialStream: func(ctx context.Context) (*series.Stream, error) {
				return r.lookUpStream(ctx, r.getInitialStatusName(plan, identity, initialNames))
			},
		})
	}
	r.mutex.Unlock()
	periods, err := r.resolveGenerations(ctx, plan.device.Name, layouts, plan.start)
	for index, resolved := range periods {
		plan.periods[identities[index]] = resolved
	}
	return err
}

// getInitialStatusName returns the first status stream that was created for the present number of stations with identity.
// That can have a plain name, although another number has since ended the use of those.
func (r *Resolver) getInitialStatusName(plan stationPlan, identity stationIdentity, initialNames []string) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	prefix := getStreamPrefix(plan.device)
	if name := prefix + identity.base + "/status"; r.definitions[name] == strconv.Itoa(plan.totals[identity]) &&
		r.owners[plan.device.Name+"/"+identity.base] == strconv.Itoa(int(identity.idCode)) {
		return name
	}
	index := slices.IndexFunc(plan.config.Stations, func(station c37118.Station) bool { return getIdentity(station) == identity })
	return prefix + initialNames[index] + "/status"
}

// claimStationNames asks the cluster until the owner of each proposed name is known.
func (r *Resolver) claimStationNames(ctx context.Context, plan stationPlan) ([]string, error) {
	device, config := plan.device, plan.config
	for {
		names, unowned := r.proposeStationNames(plan)
		if len(unowned) == 0 {
			return names, nil
		}
		statuses := slices.DeleteFunc(describeStreams(device, config, names), func(stream series.Stream) bool { return stream.Tags["kind"] != "status" })
		for index, status := range statuses {
			identity := getIdentity(config.Stations[index])
			if boundary := plan.periods[identity].Boundary; boundary != "" {
				status.Tags[layoutStartTag] = boundary
			}
			if plan.totals[identity] > 1 || strings.HasPrefix(names[index], identity.formatOrderedName(1, 1, 0)) {
				status.Tags[layoutTimeTag] = r.formatLayoutTime(device.Name, plan.start)
			}
			if plan.totals[identity] > 1 {
				status.Tags[definitionTag] = strconv.Itoa(plan.totals[identity])
			}
		}
		statuses = slices.DeleteFunc(statuses, func(status series.Stream) bool { return !unowned[status.Tags["station"]] })
		statuses = append(statuses, listFormerStatuses(device, config, names, unowned)...)
		stored, err := r.claimStreams(ctx, statuses)
		if err != nil {
			return nil, err
		}
		r.mutex.Lock()
		for index, status := range statuses {
			name, owner, total := status.Tags["station"], status.Tags["id_code"], status.Tags[definitionTag]
			if stored[index] != nil {
				owner, total = cmp.Or(stored[index].Tags["id_code"], owner), stored[index].Tags[definitionTag]
			}
			if name == "" {
				name = strings.TrimSuffix(strings.TrimPrefix(status.Name, getStreamPrefix(device)), "/status")
			}
			if path := device.Name + "/" + name; owner != "" && r.owners[path] == "" {
				if r.owners[path], r.needsSave = owner, true; total != "" {
					r.definitions[status.Name] = total
				}
			}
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

// hasPlainNames reports whether the known names of identity can have been created for exactly its present stations. It requires the mutex.
// A configuration does not say which of equal stations was added or removed. The status stream of each name records their number at its creation.
func (r *Resolver) hasPlainNames(plan stationPlan, identity stationIdentity) bool {
	var totals []string
	for number := 1; ; number++ {
		name := formatStationName(identity.base, number)
		if owner := r.owners[plan.device.Name+"/"+name]; owner == "" {
			return len(totals) <= plan.totals[identity] && len(slices.Compact(totals)) <= 1
		} else if owner == strconv.Itoa(int(identity.idCode)) && (number == 1 || !plan.baseNames[name]) {
			totals = append(totals, r.definitions[getStreamPrefix(plan.device)+name+"/status"])
		}
	}
}

// proposeStationNames returns a distinct name for each station, and the set of those whose owner is not known.
func (r *Resolver) proposeStationNames(plan stationPlan) (names []string, unowned map[string]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	unowned = map[string]bool{}
	deviceName, isAssigned, qualifiedNames, positions := plan.device.Name, map[string]bool{}, nameSet{}, map[stationIdentity]int{}
	for _, station := range plan.config.Stations {
		base, idCode := getBaseName(station), strconv.Itoa(int(station.IDCode))
		if identity := getIdentity(station); plan.periods[identity].Generation > 0 || !r.hasPlainNames(plan, identity) {
			positions[identity]++
			base = identity.formatOrderedName(positions[identity], plan.totals[identity], plan.periods[identity].Generation)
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
