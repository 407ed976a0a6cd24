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

// findUnnamedStream is layout.findInitialStream for the members of kind. Their plain names can belong to other positions.
func (r *Resolver) findUnnamedStream(ctx context.Context, kind positionGroup) (*series.Stream, error) {
	first, hash, candidates := *kind.members[0], formatHash(kind.positions), kind.listCandidates()
	first.definition += hash
	stored, err := r.claimStreams(ctx, append([]series.Stream{series.Named(first.key), series.Named(first.formatAlternateName(first.key))}, candidates...))
	if err != nil {
		return nil, err
	}
	isEarlier := kind.findPositionsOwner(candidates, stored[2:]) == earlierStreams && !kind.replacesNamedWord(candidates, stored[2:])
	if plain := stored[0]; plain != nil && (getPositionsHash(plain.Tags[definitionTag]) == hash || isEarlier) {
		return plain, nil
	}
	return stored[1], nil
}

// replacesNamedWord reports whether the stored stream at the position of a digital word of g has other bit names.
func (g positionGroup) replacesNamedWord(candidates []series.Stream, stored []*series.Stream) bool {
	return strings.HasSuffix(g.stem, "/digital") && slices.ContainsFunc(g.members, func(word *channel) bool {
		index := slices.IndexFunc(candidates, func(candidate series.Stream) bool { return candidate.Name == g.getCandidateName(word) })
		return index >= 0 && stored[index] != nil && stored[index].Tags[definitionTag] != word.definition && word.differsInTags(stored[index], word.keys...)
	})
}

// listEqualChannels returns the groups of the channels of kind that share a name, and those of formerGroups that have ceased to.
func (r *Resolver) listEqualChannels(kind positionGroup, formerGroups []string) (groups []orderedChannels) {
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
		equal := newOrderedChannels(group, key, kind.changeCount, members)
		equal.parentGroup = kind.stem
		equal.findInitialStream = func(ctx context.Context) (*series.Stream, error) { return r.lookUpStream(ctx, members[0].key) }
		groups = append(groups, equal)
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
			unnamed := newOrderedChannels(kind.stem, formatHash(kind.positions), kind.changeCount, kind.members)
			unnamed.findInitialStream = func(ctx context.Context) (*series.Stream, error) { return r.findUnnamedStream(ctx, kind) }
			groups = append(append(groups, unnamed), r.listEqualChannels(kind, formerGroups)...)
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
	layoutTime := r.formatLayoutTime(deviceName, start)
	for index, group := range groups {
		for _, member := range group.members {
			for _, stream := range member.streams {
				stream.Tags[layoutTimeTag] = layoutTime
			}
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
