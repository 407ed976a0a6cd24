package naming

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

// equalNameSeparator follows the stem of a positionGroup in the name of the group of its channels that share a name.
const equalNameSeparator = "//"

// orderedChannels is a layout, with the channels that only their order identifies.
type orderedChannels struct {
	layout
	members []*channel
}

func newOrderedChannels(group, key string, changeCount uint16, members []*channel) orderedChannels {
	created := orderedChannels{layout{group: group, key: key, changeCount: changeCount}, members}
	if len(members) > 0 {
		first := *members[0]
		created.formatFirstName = func(generation int) string {
			later := first
			later.definition += hashGeneration(key, generation)
			return later.formatAlternateName(later.key)
		}
	}
	return created
}

// listEqualChannels returns the groups of the channels of kind that share a name, and those of formerGroups that have ceased to.
func listEqualChannels(kind positionGroup, formerGroups []string) (groups []orderedChannels) {
	prefix, membersByGroup := kind.stem+equalNameSeparator, map[string][]*channel{}
	for _, group := range formerGroups {
		if strings.HasPrefix(group, prefix) {
			membersByGroup[group] = nil
		}
	}
	for _, member := range kind.named {
		group := prefix + member.streams[0].Tags["channel"]
		membersByGroup[group] = append(membersByGroup[group], member)
	}
	for _, group := range slices.Sorted(maps.Keys(membersByGroup)) {
		members := membersByGroup[group]
		key := fmt.Sprint(len(members))
		if len(members) == 1 { // Its name identifies it.
			members = nil
		}
		groups = append(groups, newOrderedChannels(group, key, kind.changeCount, members))
	}
	return groups
}

// addOrders appends a hash to the definition of each channel that only its order identifies, unless it continues its first streams.
func (r *Resolver) addOrders(ctx context.Context, deviceName string, streams []series.Stream, channels []channel, config *c37118.Config, start int64) error {
	r.mutex.Lock()
	formerGroups := slices.Collect(maps.Keys(r.histories[deviceName].Periods))
	r.mutex.Unlock()
	formerGroups = slices.DeleteFunc(formerGroups, func(group string) bool { return !strings.Contains(group, equalNameSeparator) })
	kinds := groupByPosition(streams, channels, config)
	var groups []orderedChannels
	for _, kind := range kinds {
		if !kind.isNamedWord {
			groups = append(groups, newOrderedChannels(kind.stem, formatHash(kind.positions), kind.changeCount, kind.members))
			groups = append(groups, listEqualChannels(kind, formerGroups)...)
		}
	}
	layouts := make([]layout, len(groups))
	for index, group := range groups {
		layouts[index] = group.layout
	}
	periods, err := r.resolveGenerations(ctx, deviceName, layouts, start)
	if err != nil {
		return err
	}
	for index, group := range groups {
		for _, member := range group.members {
			if periods[index].Generation > 0 {
				member.definition += hashGeneration(group.key, periods[index].Generation)
				for _, stream := range member.streams {
					stream.Tags[layoutStartTag] = periods[index].Boundary
				}
			}
		}
	}
	return r.addPositions(ctx, slices.DeleteFunc(kinds, func(kind positionGroup) bool {
		return len(kind.members) == 0 || getPositionsHash(kind.members[0].definition) != ""
	}))
}
